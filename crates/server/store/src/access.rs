//! Which access keys open the store. They change while it runs, as the cluster's keys are rotated.

use ironfield_server_listener::Visitor;
use ironfield_server_net::Keys;
use ironfield_server_net::keys::StoreKey;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{Credentials, S3Auth, SecretKey};
use s3s::{S3Result, s3_error};
use std::sync::Arc;

/// Who may use the store, and how they reach it.
#[derive(Clone)]
pub struct Access {
    /// The cluster's keys, which give the store its certificate and the hosts their access key.
    pub keys: Keys,
    /// A further access key, for a client that cannot read the keys folder.
    pub extra_key: Option<StoreKey>,
    pub tls: bool,
}

impl Access {
    fn secret_of(&self, id: &str) -> S3Result<SecretKey> {
        let mut accepted = self.keys.store_keys().into_iter().chain(self.extra_key.clone());
        let key = accepted.find(|key| key.id == id).map(|key| key.secret.into());
        key.ok_or_else(|| s3_error!(InvalidAccessKeyId, "the store does not have this access key"))
    }

    /// Fails if a request's key has been retired since its head arrived. Its body may come any time later.
    pub(crate) fn confirm(&self, signer: &Option<Credentials>) -> S3Result<()> {
        self.secret_of(signer.as_ref().map_or("", |it| &it.access_key)).map(drop)
    }
}

#[async_trait::async_trait]
impl S3Auth for Access {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        self.secret_of(id)
    }
}

#[async_trait::async_trait]
impl S3Access for Access {
    /// Refuses a request that is not signed. `s3s` has checked the signature of any other, whose connection is then kept.
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let signer = request
            .credentials()
            .ok_or_else(|| s3_error!(AccessDenied, "Signature is required"))?;
        let (access, id) = (self.clone(), signer.access_key.clone());
        let visitor: &Arc<Visitor> = request.extensions_mut().get().expect("each request has one");
        visitor.keep_while(move || access.secret_of(&id).is_ok());
        Ok(())
    }
}
