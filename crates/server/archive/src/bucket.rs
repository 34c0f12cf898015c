//! An archive in an S3 bucket. Every new object is written on the condition that its name is still free.

mod client;
mod own_store;
mod signing;
mod transport;

use crate::{Blob, Result, streaming};
use anyhow::{Context, bail};
use client::{Client, Clients};
use futures_util::TryStreamExt;
use ironfield_server_net::Keys;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use std::pin::pin;
use tokio::sync::{OnceCell, Semaphore};

/// A large object goes to S3 in parts of this size, which is the least that S3 takes.
const PART_BYTES: usize = 5 << 20;

/// The most large objects that are uploaded at once. Each upload holds one part in memory.
const LARGE_UPLOADS_MAX: usize = 4;

/// The most characters of an error that are passed on.
const CAUSE_CHARS_MAX: usize = 600;

pub struct Bucket {
    pub objects: Client,
    /// The service that it is reached at, or nothing for Amazon's.
    pub endpoint: String,
    parts: Client,
    large_uploads: Semaphore,
    /// The object on which the condition is tried out.
    probe: Path,
    honours_condition: OnceCell<()>,
}

impl Bucket {
    /// Opens `s3://bucket/prefix` with the usual `AWS_*` variables, or `ironfield://host:port/prefix` with the keys.
    pub fn at(url: &str, keys: Option<&Keys>, probe: Path) -> Result<Bucket> {
        let Clients { objects, parts, endpoint } = client::clients(url, keys)?;
        let (large_uploads, honours_condition) =
            (Semaphore::new(LARGE_UPLOADS_MAX), OnceCell::new());
        Ok(Bucket { objects, endpoint, parts, large_uploads, probe, honours_condition })
    }

    /// Fails until the bucket has been seen to take a write, and to refuse a second under the same name.
    pub async fn ensure_writable(&self) -> Result<()> {
        let probe = async || {
            let verdict = self.write_probe_twice().await;
            self.objects.delete(&self.probe).await.ok();
            verdict
        };
        self.honours_condition.get_or_try_init(probe).await.copied()
    }

    async fn write_probe_twice(&self) -> Result<()> {
        use object_store::Error::{AlreadyExists, NotModified, Precondition};
        let put = async || match self
            .objects
            .put_opts(&self.probe, "".into(), PutMode::Create.into())
            .await
        {
            Err(AlreadyExists { .. }) => Ok(false),
            other => other.map(|_| true).context("it takes no write"),
        };
        put().await?;
        // Some services honour the condition only on a write in one piece.
        let put_in_parts =
            async || match self.create_in_parts(&self.probe, Blob::Memory("-".into())).await {
                Err(error)
                    if matches!(
                        error.downcast_ref(),
                        Some(Precondition { .. } | AlreadyExists { .. } | NotModified { .. })
                    ) =>
                {
                    Ok(false)
                }
                other => other.map(|()| true).context("it takes no upload in parts"),
            };
        if put().await? || put_in_parts().await? {
            bail!(
                "it ignores the condition `If-None-Match` on writes, so a result could be replaced"
            );
        }
        Ok(())
    }

    /// Stores a new object, and fails if its name is taken.
    pub async fn create(&self, path: &Path, blob: Blob) -> Result<()> {
        self.ensure_writable().await?;
        let Blob::Memory(bytes) = blob else { return self.create_in_parts(path, blob).await };
        Ok(self.objects.put_opts(path, bytes.into(), PutMode::Create.into()).await.map(drop)?)
    }

    /// Stores a small object, in the place of any that has its name.
    pub async fn replace(&self, path: &Path, bytes: bytes::Bytes) -> Result<()> {
        Ok(self.objects.put(path, bytes.into()).await.map(drop)?)
    }

    async fn create_in_parts(&self, path: &Path, blob: Blob) -> Result<()> {
        let _slot = self.large_uploads.acquire().await?;
        let upload = self.objects.create_multipart(path).await?;
        let send = async {
            let (mut parts, mut sent) =
                (pin!(streaming::chunks_of(blob.reader(), PART_BYTES)), vec![]);
            while let Some(part) = parts.try_next().await? {
                sent.push(self.parts.put_part(path, &upload, sent.len(), part.into()).await?);
            }
            anyhow::Ok(self.parts.complete_multipart(path, &upload, sent).await.map(drop)?)
        };
        let sent = send.await;
        if sent.is_err() {
            self.objects.abort_multipart(path, &upload).await.ok();
        }
        sent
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
