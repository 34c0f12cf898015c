//! An archive in an S3 bucket. Every new object is written on the condition that its name is still free.

mod client;
mod own_store;
mod parts;
mod prefix;
mod probe;
mod rules;
mod signing;
mod transport;

pub use client::{Clients, Objects, clients};
pub use parts::Uploads;

use crate::{Blob, Result, Source};
use bytes::Bytes;
use client::Client;
use ironfield_server_net::Keys;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use std::sync::atomic::AtomicBool;
use tokio::sync::OnceCell;

/// The most characters of an error that are passed on.
const CAUSE_CHARS_MAX: usize = 600;

pub struct Bucket {
    pub objects: Client,
    pub rules: Option<rules::Rules>,
    /// The service that it is reached at, or nothing for Amazon's.
    pub endpoint: String,
    parts: Client,
    pub uploads: Uploads,
    /// The object on which the condition is tried out.
    probe: Path,
    honours_condition: OnceCell<()>,
    loses_races: AtomicBool,
}

impl Bucket {
    pub fn new(clients: Clients, probe: Path, uploads: Uploads) -> Bucket {
        let Clients { objects, parts, rules, endpoint } = clients;
        let (honours_condition, loses_races) = Default::default();
        Bucket { objects, rules, endpoint, parts, uploads, probe, honours_condition, loses_races }
    }

    /// Opens `s3://bucket/prefix` with the usual `AWS_*` variables, or `ironfield://host:port/prefix` with the keys.
    pub fn at(url: &str, keys: Option<&Keys>, probe: Path, uploads: Uploads) -> Result<Bucket> {
        Ok(Bucket::new(clients(url, keys)?, probe, uploads))
    }

    /// Stores a new object, and fails if its name is taken.
    pub async fn create(&self, path: &Path, source: impl Into<Source>) -> Result<()> {
        self.ensure_writable().await?;
        match source.into() {
            Source::Blob(Blob::Memory(bytes)) => self.create_whole(path, bytes).await,
            source => self.create_from(path, source).await,
        }
    }

    async fn create_whole(&self, path: &Path, bytes: Bytes) -> Result<()> {
        Ok(self.objects.put_opts(path, bytes.into(), PutMode::Create.into()).await.map(drop)?)
    }

    /// Stores a small object, in the place of any that has its name.
    pub async fn replace(&self, path: &Path, bytes: Bytes) -> Result<()> {
        Ok(self.objects.put(path, bytes.into()).await.map(drop)?)
    }
}

pub fn unless_missing<T>(answer: object_store::Result<T>) -> Result<Option<T>> {
    match answer {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        other => Ok(Some(other?)),
    }
}

/// One line that says why a request failed. It leaves out what follows the message in a service's answer, since
/// that may quote the request, with its session token.
pub fn cause_of(error: &anyhow::Error) -> String {
    let mut text = String::new();
    for cause in error.chain().map(|it| it.to_string()) {
        if !text.contains(&cause) {
            text += &format!("{}{cause}", if text.is_empty() { "" } else { ": " });
        }
    }
    let end = ["</Message>", "</Code>"].iter().find_map(|tag| Some(text.find(tag)? + tag.len()));
    text.truncate(end.unwrap_or(text.len()));
    if text.contains("URL scheme is not allowed") {
        text = "an `AWS_ENDPOINT` that begins with http:// needs `AWS_ALLOW_HTTP=true`".into();
    }
    text.chars().map(|it| if it.is_control() { ' ' } else { it }).take(CAUSE_CHARS_MAX).collect()
}
