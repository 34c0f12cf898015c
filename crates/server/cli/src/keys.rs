//! `ironfield keys`: makes and rotates the secrets in a cluster's keys folder.

use anyhow::{Context, Result};
use ironfield_server_net::Keys;
use ironfield_server_net::keys::{self, Kind, RotationStep, Scope};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make all of a new cluster's keys
    New {
        dir: PathBuf,
        /// A host name or address by which browsers or matchmakers will reach it; repeat it
        #[arg(long)]
        name: Vec<String>,
    },
    /// Add host names or addresses to the nodes' certificate, as a new host needs
    AddName {
        dir: PathBuf,
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Print a key for the HTTP API
    Show {
        dir: PathBuf,
        /// read-only, matchmaker or operator
        #[arg(long, default_value = "operator")]
        scope: Scope,
    },
    /// Print the names of the accepted API keys, as audit lines show them
    List { dir: PathBuf },
    /// Take one kind of key through one step of its replacement
    Rotate {
        dir: PathBuf,
        /// authority, ticket, datagram, or the scope of an API key: operator (or api), matchmaker
        /// or read-only
        kind: Kind,
        /// add, then use, then retire
        step: RotationStep,
    },
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::New { dir, name } => {
            Keys::generate(&dir, &name)?;
            let dir = dir.display();
            println!("Made {dir}. Copy it to every server, without authority.key.");
            println!(
                "Clients need only {}; `ironfield keys show {dir} --scope SCOPE` prints an API key.",
                keys::TRUST_FILE
            );
        }
        Command::AddName { dir, names } => {
            let names = keys::add_names(&dir, &names)?;
            println!("The certificate now bears the names {}.", names.join(", "));
            println!(
                "Copy {} to every server, without authority.key. No restart is needed, and clients \
                 can keep their {}.",
                dir.display(),
                keys::TRUST_FILE
            );
        }
        Command::Show { dir, scope } => {
            let key = Keys::open(&dir)?.scoped_api_key(scope).with_context(|| {
                let dir = dir.display();
                format!(
                    "{dir} has no {scope} key; `ironfield keys rotate {dir} {scope} add` makes one"
                )
            })?;
            println!("{key}");
        }
        Command::List { dir } => {
            for of_scope in Keys::open(&dir)?.api_key_names().chunk_by(|a, b| a.scope == b.scope) {
                println!("{}  is what `keys show` prints", of_scope[0]);
                of_scope[1..].iter().for_each(|name| println!("{name}  is also accepted"));
            }
        }
        Command::Rotate { dir, kind, step } => {
            keys::rotate(&dir, kind, step)?;
            let next = match (step, kind) {
                (RotationStep::Add, Kind::Api(scope)) if is_only_key(&dir, scope)? => {
                    "hand out the key that `keys show --scope` prints"
                }
                (RotationStep::Add, Kind::Authority | Kind::Datagram) => {
                    "give clients the new trust.pem, and go on with `use`"
                }
                (RotationStep::Add, _) => "go on with `use`",
                (RotationStep::Use, Kind::Ticket) => "`retire` once the old tickets have expired",
                (RotationStep::Use, _) => "`retire` once nobody uses the old key",
                (RotationStep::Retire, Kind::Authority) => {
                    "give clients the new trust.pem, so that they refuse the old authority too"
                }
                (RotationStep::Retire, _) => "the rotation is done",
            };
            println!(
                "Copy {} to every server, without authority.key; no restart is needed. Check that \
                 `admin health` passes. Then {next}.",
                dir.display()
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Whether `scope` has a single key. After the step `add`, that means that it had none before.
fn is_only_key(dir: &Path, scope: Scope) -> Result<bool> {
    Ok(Keys::open(dir)?.api_key_names().iter().filter(|name| name.scope == scope).count() == 1)
}
