//! Reaches an `ironfield store`. The cluster's keys give the access key and the authority to trust, and each
//! request takes the current ones, so a rotation needs no restart.

use anyhow::Result;
use anyhow::{Context, ensure};
use async_trait::async_trait;
use ironfield_server_net::Keys;
use ironfield_server_net::keys::STORE_BUCKET;
use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientOptions, CredentialProvider};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct OwnStore {
    keys: Keys,
    /// The HTTP client, and the version of the keys that it was made from.
    http: Arc<Mutex<Option<(u64, reqwest::Client)>>>,
}

impl OwnStore {
    pub fn new(keys: Keys) -> OwnStore {
        OwnStore { keys, http: Arc::default() }
    }

    /// Points `s3` at the store at `address`, which is `HOST:PORT`.
    pub fn configure(&self, s3: AmazonS3Builder, address: &str) -> Result<AmazonS3Builder> {
        const FORM: &str = "expected a host and a port, such as ironfield://10.0.0.1:7004";
        let authority: http::uri::Authority = address.parse().context(FORM)?;
        let has_host = !authority.host().is_empty() && !address.contains('@');
        ensure!(has_host && authority.port_u16().is_some(), FORM);
        let endpoint = format!("https://{address}");
        reqwest::Url::parse(&endpoint).context(FORM)?;
        let s3 = s3.with_endpoint(endpoint).with_bucket_name(STORE_BUCKET);
        Ok(s3.with_credentials(Arc::new(self.clone())))
    }

    fn http(&self) -> reqwest::Result<reqwest::Client> {
        let (mut made, version) =
            (self.http.lock().expect("no holder panics"), self.keys.version());
        if let Some((_, http)) = made.as_ref().filter(|(made_for, _)| *made_for == version) {
            return Ok(http.clone());
        }
        let http = self.keys.http_client(&[]).connect_timeout(CONNECT_TIMEOUT).build()?;
        Ok(made.insert((version, http)).1.clone())
    }
}

#[async_trait]
impl CredentialProvider for OwnStore {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let key = self.keys.store_keys().swap_remove(0);
        Ok(Arc::new(AwsCredential { key_id: key.id, secret_key: key.secret, token: None }))
    }
}

impl HttpConnector for OwnStore {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for OwnStore {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let http = self.http().map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        HttpService::call(&http, request).await
    }
}
