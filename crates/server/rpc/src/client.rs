//! A small client of the API, for the command line and for tests.

use bytes::Bytes;
use ironfield_protocol::api::Problem;
use ironfield_server_net::{Keys, Trust};
use reqwest::redirect::Policy;
use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::time::Duration;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// The limit on a whole request. It leaves time for a drain, which is the longest.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(70);

/// Why a request did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("{}", .0.message)]
    Refused(Problem),
    #[error(transparent)]
    Http(#[from] reqwest::Error),
    #[error("the answer is not what the API sends")]
    Garbled(#[from] serde_json::Error),
}

/// Calls one node's API with one key.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    url: String,
    key: String,
}

impl Client {
    /// Makes a client of the node at `url`. Without `trust` it uses the system's certificate
    /// authorities.
    pub fn new(url: &str, key: &str, trust: Option<&Trust>) -> Result<Client, ClientError> {
        let http = Client::builder(trust).timeout(REQUEST_TIMEOUT);
        // A bare machine has no authorities to load, and plain HTTP needs none.
        let http = if url.starts_with("http:") { http.tls_certs_only([]) } else { http }.build()?;
        Ok(Client { http, url: url.trim_end_matches('/').into(), key: key.into() })
    }

    /// The client with which a new node calls the cell at `url`. Only a node of the same cluster is sent the key.
    pub fn of_a_node(url: &str, keys: &Keys) -> Result<Client, ClientError> {
        let http = keys.http_client(&[]).connect_timeout(CONNECT_TIMEOUT).timeout(REQUEST_TIMEOUT);
        Ok(Client { http: http.build()?, url: url.into(), key: keys.api_key() })
    }

    /// A client of another node, with the same key and trust.
    pub fn at(&self, url: &str) -> Client {
        Client { url: url.trim_end_matches('/').into(), ..self.clone() }
    }

    /// The settings for a tool, or for etcd. They follow no redirect, which could carry a secret elsewhere.
    pub fn builder(trust: Option<&Trust>) -> reqwest::ClientBuilder {
        install_crypto();
        let builder = reqwest::Client::builder().no_proxy().redirect(Policy::none());
        let builder = builder.connect_timeout(CONNECT_TIMEOUT);
        match trust {
            Some(trust) => builder.tls_backend_preconfigured((*trust.tls()).clone()),
            None => builder,
        }
    }

    /// Starts a request that carries the key. Send it with [`Client::json`] or [`Client::bytes`].
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.request_without_key(method, path).bearer_auth(&self.key)
    }

    /// Starts a request on behalf of somebody else, who must not get the use of this client's key.
    pub fn request_without_key(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url))
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        Client::json(self.request(Method::GET, path)).await
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        Client::json(self.request(Method::POST, path).json(body)).await
    }

    pub async fn json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, ClientError> {
        Ok(serde_json::from_slice(&Client::bytes(request).await?)?)
    }

    pub async fn bytes(request: RequestBuilder) -> Result<Bytes, ClientError> {
        let response = request.send().await?;
        if response.status().is_success() {
            return Ok(response.bytes().await?);
        }
        Err(ClientError::Refused(serde_json::from_slice(&response.bytes().await?)?))
    }
}

/// Installs the default TLS provider of the process, which the HTTP clients for S3 and etcd use.
pub fn install_crypto() {
    // See `ironfield_transport_tls` for why it is ring.
    #[allow(deprecated)]
    let _already_installed = rustls::crypto::ring::default_provider().install_default();
}
