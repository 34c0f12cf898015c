//! `ironfield keys`: makes and rotates the secrets in a cluster's keys folder.

use anyhow::Result;
use ironfield_server_net::Keys;
use ironfield_server_net::keys::{self, Kind, RotationStep};
use std::path::PathBuf;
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
    /// Print the key for the HTTP API
    Show { dir: PathBuf },
    /// Take one kind of key through one step of its replacement
    Rotate {
        dir: PathBuf,
        /// authority, ticket, api or datagram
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
                "Clients need only {}; `ironfield keys show {dir}` prints the API key.",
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
        Command::Show { dir } => println!("{}", Keys::open(&dir)?.api_key()),
        Command::Rotate { dir, kind, step } => {
            keys::rotate(&dir, kind, step)?;
            let next = match (step, kind) {
                (RotationStep::Add, Kind::Authority | Kind::Datagram) => {
                    "give clients the new trust.pem, and go on with `use`"
                }
                (RotationStep::Add, _) => "go on with `use`",
                (RotationStep::Use, Kind::Ticket) => "`retire` once the old tickets have expired",
                (RotationStep::Use, _) => "`retire` once nobody uses the old key",
                (RotationStep::Retire, _) => "the rotation is done",
            };
            println!(
                "Copy {} to every server, without authority.key; no restart is needed. Then {next}.",
                dir.display()
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}
