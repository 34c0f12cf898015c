//! `ironfield archive`: works on a cell's archive, with no host running.

use anyhow::Result;
use ironfield_server_archive::import::{Fate, Outcome, import};
use ironfield_server_net::Keys;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the archive folders of an earlier release into a store
    ///
    /// It never changes the folders, replaces nothing in the store, and is safe to repeat. It exits with 1 if an
    /// object needs your attention.
    Import {
        /// Every host's folder, so that one can make up for what another lacks
        #[arg(required = true, value_name = "FOLDER")]
        folders: Vec<PathBuf>,
        /// The store, as hosts will be given it: ironfield://HOST:PORT, or s3://BUCKET/PREFIX with the usual
        /// AWS_* variables
        #[arg(long, value_name = "URL")]
        archive: String,
        /// The cluster's keys folder, which ironfield:// needs
        #[arg(long, env = "IRONFIELD_KEYS", value_name = "DIR")]
        keys: Option<PathBuf>,
    },
}

pub async fn run(Command::Import { folders, archive, keys }: Command) -> Result<ExitCode> {
    ironfield_server_api::install_crypto();
    let keys = keys.as_deref().map(Keys::open).transpose()?;
    let (mut stored, mut already_there, mut problems) = (0, 0, 0);
    let report = |Outcome { key, fate, damaged }| {
        damaged.iter().for_each(|path: &PathBuf| println!("{} is damaged.", path.display()));
        let problem = match fate {
            Fate::Stored => return stored += 1,
            Fate::AlreadyThere => return already_there += 1,
            Fate::NotAnObject => {
                return println!("{key} is not an archive's object, and is skipped.");
            }
            Fate::NoSoundCopy => {
                "has no sound copy. Add a backup of a folder, if you have one".into()
            }
            Fate::CopiesDiffer => {
                "differs between the folders, and is not stored. Import the folder that you trust \
                 by itself"
                    .into()
            }
            Fate::StoreDiffers(paths) => {
                let paths = Vec::from_iter(paths.iter().map(|path| path.display().to_string()));
                format!("stays as it is in the store, which differs from {}", paths.join(", "))
            }
            Fate::DamagedInStore => {
                "is damaged in the store. Delete it there, and import again".into()
            }
        };
        println!("{key} {problem}.");
        problems += 1;
    };
    import(&folders, &archive, keys.as_ref(), report).await?;
    println!(
        "Objects stored: {stored}. Already there: {already_there}. With a problem: {problems}."
    );
    Ok(if problems == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
