//! An archive in an S3 bucket. Every new object is written on the condition that its name is still free.

use crate::{Blob, Result, streaming};
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, HeaderMap, HeaderValue, ObjectStore, PutMode, RetryConfig};
use std::pin::pin;
use std::time::Duration;
use tokio::sync::Semaphore;

/// A large object goes to S3 in parts of this size, which is the least that S3 takes.
const PART_BYTES: usize = 5 << 20;

/// The most large objects that are uploaded at once. Each upload holds one part in memory.
const LARGE_UPLOADS_MAX: usize = 4;

/// A request fails after this much silence. A large object may take far longer as a whole. A caller
/// of the API allows 30 s, which must also cover the search for a leader.
const SILENCE_MAX: Duration = Duration::from_secs(20);

pub struct Bucket {
    pub objects: PrefixStore<AmazonS3>,
    /// The service that it is reached at, or nothing for Amazon's.
    pub endpoint: String,
    /// A client that puts the condition on every request. `object_store` has no other way to put it
    /// on the request that completes an upload in parts.
    conditional: PrefixStore<AmazonS3>,
    large_uploads: Semaphore,
}

impl Bucket {
    /// Opens `bucket/prefix`, with the settings in the usual `AWS_*` variables.
    pub fn open(place: &str) -> Result<Bucket> {
        let mut condition = HeaderMap::new();
        condition.insert("if-none-match", HeaderValue::from_static("*"));
        let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        let settings = AmazonS3Builder::from_env();
        Ok(Bucket {
            endpoint: endpoint
                .iter()
                .find_map(|key| settings.get_config_value(key))
                .unwrap_or_default(),
            objects: client(place, ClientOptions::new())?,
            conditional: client(place, ClientOptions::new().with_default_headers(condition))?,
            large_uploads: Semaphore::new(LARGE_UPLOADS_MAX),
        })
    }

    /// Stores a new object, and fails if its name is taken.
    pub async fn create(&self, path: &Path, blob: Blob) -> Result<()> {
        if let Blob::Memory(bytes) = blob {
            self.objects.put_opts(path, bytes.into(), PutMode::Create.into()).await?;
            return Ok(());
        }
        let _slot = self.large_uploads.acquire().await?;
        let upload = self.objects.create_multipart(path).await?;
        let send = async {
            let (mut parts, mut sent) =
                (pin!(streaming::chunks_of(blob.reader(), PART_BYTES)), vec![]);
            while let Some(part) = parts.try_next().await? {
                sent.push(self.objects.put_part(path, &upload, sent.len(), part.into()).await?);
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

fn client(place: &str, options: ClientOptions) -> Result<PrefixStore<AmazonS3>> {
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    let options = options.with_timeout_disabled().with_read_timeout(SILENCE_MAX);
    // The options go in first, because they would replace those that the variables set.
    let mut s3 = AmazonS3Builder::new().with_client_options(options);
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
