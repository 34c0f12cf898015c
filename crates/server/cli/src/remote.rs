//! How the tools reach a running cluster.

use anyhow::{Context, Result, ensure};
use ironfield_server_api::Client;
use ironfield_server_net::{Keys, Trust, text};
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(next_help_heading = "Reaching the cluster")]
pub struct Remote {
    /// Any node's API, such as https://10.0.0.1:7000
    #[arg(long, global = true, env = "IRONFIELD_URL")]
    url: Option<reqwest::Url>,
    /// The cluster's keys folder, in place of --key and --trust
    #[arg(long, global = true, env = "IRONFIELD_KEYS", value_name = "DIR")]
    keys: Option<PathBuf>,
    /// An API key. `admin` needs the operator's, except for `health`
    #[arg(long, global = true, env = "IRONFIELD_KEY", hide_env_values = true)]
    key: Option<String>,
    /// The cluster's trust.pem
    #[arg(long, global = true, env = "IRONFIELD_TRUST", value_name = "FILE")]
    trust: Option<PathBuf>,
}

impl Remote {
    /// The keys folder, if one was given.
    pub fn keys(&self) -> Result<Option<Keys>> {
        Ok(self.keys.as_deref().map(Keys::open).transpose()?)
    }

    pub fn client(&self) -> Result<Client> {
        let url = self.url.as_ref().context("say where the cluster is, with --url")?;
        let keys = self.keys()?;
        let key = self.key.as_deref().map(text::trim);
        let is_plain = key.is_none_or(|key| key.bytes().all(|it| it.is_ascii_graphic()));
        ensure!(is_plain, "--key, or IRONFIELD_KEY, has a character that no API key has");
        let key = key.map(String::from).or(keys.as_ref().map(Keys::api_key));
        let trust = self.trust.as_deref().map(|path| {
            let trust = text::read(path).and_then(Trust::from_pem);
            trust.with_context(|| path.display().to_string())
        });
        let trust = trust.transpose()?;
        let trust = trust.or(keys.as_ref().map(Keys::trust));
        Ok(Client::new(url.as_str(), &key.context("give --keys or --key")?, trust.as_ref())?)
    }
}
