//! Tries out whether a bucket keeps the first version of an object, since not every service does.

use super::Bucket;
use crate::Result;
use anyhow::{Context, bail};
use object_store::Error::{AlreadyExists, NotModified, Precondition};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};

impl Bucket {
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
        let put = async || is_taken(self.put_probe(&self.probe).await).context("it takes no write");
        put().await?;
        // Some services honour the condition only on a write in one piece.
        if put().await?
            || is_taken(self.put_probe_in_parts().await).context("it takes no upload in parts")?
        {
            bail!(
                "it ignores the condition `If-None-Match` on writes, so a result could be replaced"
            );
        }
        Ok(())
    }

    async fn put_probe(&self, path: &Path) -> object_store::Result<()> {
        self.objects.put_opts(path, "".into(), PutMode::Create.into()).await.map(drop)
    }

    async fn put_probe_in_parts(&self) -> object_store::Result<()> {
        let (objects, path) = (&self.objects, &self.probe);
        let upload = objects.create_multipart(path).await?;
        let send = async {
            let part = objects.put_part(path, &upload, 0, "-".into()).await?;
            objects.complete_multipart(path, &upload, vec![part]).await.map(drop)
        };
        let outcome = send.await;
        if outcome.is_err() {
            objects.abort_multipart(path, &upload).await.ok();
        }
        outcome
    }
}

/// Whether the bucket has taken a write, or else refused it because the name is in use.
fn is_taken(answer: object_store::Result<()>) -> object_store::Result<bool> {
    match answer {
        Err(Precondition { .. } | AlreadyExists { .. } | NotModified { .. }) => Ok(false),
        other => other.map(|()| true),
    }
}
