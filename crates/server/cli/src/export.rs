//! `ironfield export`: copies the results feeds into PostgreSQL.

use crate::remote::Remote;
use anyhow::Result;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The database, such as postgres://user:password@host/league?sslmode=require
    #[arg(long, env = "IRONFIELD_POSTGRES", hide_env_values = true, value_name = "URL")]
    postgres: String,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    ironfield_server_export::run(|| args.remote.client(), &args.postgres).await?;
    Ok(ExitCode::SUCCESS)
}
