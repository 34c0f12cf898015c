//! An archive in an S3 bucket. Every new object is written on the condition that its name is still free.

use crate::{Blob, Result, streaming};
use anyhow::{Context, bail};
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, HeaderMap, HeaderValue, ObjectStore, ObjectStoreExt};
use object_store::{PutMode, RetryConfig};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OnceCell, Semaphore};

/// A large object goes to S3 in parts of this size, which is the least that S3 takes.
const PART_BYTES: usize = 5 << 20;

/// The most large objects that are uploaded at once. Each upload holds one part in memory.
const LARGE_UPLOADS_MAX: usize = 4;

/// An upload fails once it has taken longer than if all of this host's together had this rate. Its silence cannot be
/// timed, since buffers on the way hide how far it has got.
const UPLOAD_BYTES_PER_S_MIN: usize = 32 << 10;

/// Any other request fails after this much silence. A large object may take far longer as a whole. A caller
/// of the API allows 30 s, which must also cover the search for a leader.
const SILENCE_MAX: Duration = Duration::from_secs(20);

/// The most characters of an error that are passed on.
const CAUSE_CHARS_MAX: usize = 600;

pub struct Bucket {
    pub objects: PrefixStore<AmazonS3>,
    /// The service that it is reached at, or nothing for Amazon's.
    pub endpoint: String,
    /// A client that has no timeouts of its own.
    patient: PrefixStore<AmazonS3>,
    /// Each upload that is under way holds a copy.
    uploads: Arc<()>,
    /// A client that puts the condition on every request. `object_store` has no other way to put it
    /// on the request that completes an upload in parts.
    conditional: PrefixStore<AmazonS3>,
    large_uploads: Semaphore,
    /// The object on which the condition is tried out.
    probe: Path,
    honours_condition: OnceCell<()>,
}

impl Bucket {
    /// Opens `bucket/prefix`, with the settings in the usual `AWS_*` variables.
    pub fn open(place: &str, probe: Path) -> Result<Bucket> {
        let mut condition = HeaderMap::new();
        condition.insert("if-none-match", HeaderValue::from_static("*"));
        let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        let settings = AmazonS3Builder::from_env();
        let timed = ClientOptions::new().with_read_timeout(SILENCE_MAX);
        Ok(Bucket {
            endpoint: endpoint
                .iter()
                .find_map(|key| settings.get_config_value(key))
                .unwrap_or_default(),
            objects: client(place, timed.clone())?,
            patient: client(place, ClientOptions::new())?,
            uploads: Arc::default(),
            conditional: client(place, timed.with_default_headers(condition))?,
            large_uploads: Semaphore::new(LARGE_UPLOADS_MAX),
            probe,
            honours_condition: OnceCell::new(),
        })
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
        let put = self.patient.put_opts(path, bytes.clone().into(), PutMode::Create.into());
        self.upload(bytes.len(), put).await.map(drop)
    }

    /// Stores a small object, in the place of any that has its name.
    pub async fn replace(&self, path: &Path, bytes: bytes::Bytes) -> Result<()> {
        self.upload(bytes.len(), self.patient.put(path, bytes.into())).await.map(drop)
    }

    /// Makes a request that sends this many bytes.
    async fn upload<T>(
        &self,
        mut bytes: usize,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let counted = self.uploads.clone();
        let overdue = async {
            let share = || UPLOAD_BYTES_PER_S_MIN.div_ceil(Arc::strong_count(&counted) - 1);
            while let Some(left) = bytes.checked_sub(share()) {
                bytes = left;
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            tokio::time::sleep(SILENCE_MAX).await;
        };
        tokio::select! {
            answer = request => Ok(answer?),
            () = overdue => bail!("an upload timed out"),
        }
    }

    async fn create_in_parts(&self, path: &Path, blob: Blob) -> Result<()> {
        let _slot = self.large_uploads.acquire().await?;
        let upload = self.objects.create_multipart(path).await?;
        let send = async {
            let (mut parts, mut sent) =
                (pin!(streaming::chunks_of(blob.reader(), PART_BYTES)), vec![]);
            while let Some(part) = parts.try_next().await? {
                let put = self.patient.put_part(path, &upload, sent.len(), part.clone().into());
                sent.push(self.upload(part.len(), put).await?);
            }
            anyhow::Ok(self.conditional.complete_multipart(path, &upload, sent).await.map(drop)?)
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

fn client(place: &str, options: ClientOptions) -> Result<PrefixStore<AmazonS3>> {
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    let options = options.with_timeout_disabled();
    // The options go in first, because they would replace those that the variables set. Not every service deletes in bulk.
    let mut s3 = AmazonS3Builder::new().with_client_options(options).with_disable_bulk_delete(true);
    for (name, value) in std::env::vars_os() {
        if let (Some(name), Some(value)) = (name.to_str(), value.to_str())
            && name.starts_with("AWS_")
            && let Ok(key) = name.to_ascii_lowercase().parse()
        {
            s3 = s3.with_config(key, value);
        }
    }
    // Archiving is retried anyway, and a download should fail while someone still waits.
    let retry_timeout = Duration::from_secs(3);
    let retry = RetryConfig { max_retries: 2, retry_timeout, ..RetryConfig::default() };
    Ok(PrefixStore::new(s3.with_bucket_name(bucket).with_retry(retry).build()?, prefix))
}
