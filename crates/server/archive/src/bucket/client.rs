//! Builds the S3 clients of one bucket.

use super::own_store::OwnStore;
use super::rules::Rules;
use super::transport::{Connector, Transport};
use crate::Result;
use anyhow::{Context, bail};
use ironfield_server_net::Keys;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::ReqwestConnector;
use object_store::multipart::MultipartStore;
use object_store::{BackoffConfig, ClientOptions, ObjectStore, RetryConfig};
use std::sync::Arc;
use std::time::Duration;

/// All that the archive asks of a store.
pub trait Objects: ObjectStore + MultipartStore {}

impl<T: ObjectStore + MultipartStore> Objects for T {}

pub type Client = Arc<dyn Objects>;

pub struct Clients {
    /// It soon gives up, since writes are retried anyway, and a download should fail while someone still waits.
    pub objects: Client,
    /// It retries however long a request has taken, since one failed part would waste all that came before it.
    pub parts: Client,
    pub rules: Option<Rules>,
    /// The service that they reach, or nothing for Amazon's.
    pub endpoint: String,
}

/// Makes the clients of the store that `url` names.
pub fn clients(url: &str, keys: Option<&Keys>) -> Result<Clients> {
    let (scheme, place) = url.split_once("://").unwrap_or_default();
    let (top, prefix) = place.split_once('/').unwrap_or((place, ""));
    let transport = Arc::new(Transport::new());
    // The transport times requests. These options go in first, because they would replace those that the variables set.
    let s3 = AmazonS3Builder::new()
        .with_client_options(ClientOptions::new().with_timeout_disabled())
        // Not every service deletes in bulk.
        .with_disable_bulk_delete(true);
    let s3 = match scheme {
        "s3" => {
            let inner = ReqwestConnector::default();
            let s3 = with_variables(s3).with_bucket_name(top);
            s3.with_http_connector(Connector { inner, transport: transport.clone() })
        }
        "ironfield" => {
            let inner = OwnStore::new(keys.context("ironfield:// needs --keys")?.clone());
            let s3 = inner.configure(s3, top)?;
            s3.with_http_connector(Connector { inner, transport: transport.clone() })
        }
        _ => bail!("a store's URL begins with s3:// or ironfield://"),
    };
    let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    let endpoint = endpoint.iter().find_map(|key| s3.get_config_value(key)).unwrap_or_default();

    let retry_timeout = Duration::from_secs(3);
    let briefly = RetryConfig { max_retries: 2, retry_timeout, ..RetryConfig::default() };
    let objects = s3.clone().with_retry(briefly).build()?;
    let credentials = transport.signer.credentials.get_or_init(|| objects.credentials().clone());

    let backoff = BackoffConfig { init_backoff: Duration::from_millis(500), ..Default::default() };
    let patiently = RetryConfig { max_retries: 5, retry_timeout: Duration::MAX, backoff };
    let parts = s3.with_credentials(credentials.clone()).with_retry(patiently).build()?;
    let rules = Some(Rules::of(objects.clone()));
    let [objects, parts] = super::prefix::under(prefix, [objects, parts])?;
    Ok(Clients { objects, parts, rules, endpoint })
}

/// Adds the settings in the usual `AWS_*` variables.
fn with_variables(mut s3: AmazonS3Builder) -> AmazonS3Builder {
    for (name, value) in std::env::vars_os() {
        if let (Some(name), Some(value)) = (name.to_str(), value.to_str())
            && name.starts_with("AWS_")
            && let Ok(key) = name.to_ascii_lowercase().parse()
        {
            s3 = s3.with_config(key, value);
        }
    }
    s3
}
