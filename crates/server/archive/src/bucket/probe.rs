//! Tries out whether a bucket keeps the first version of an object, since not every service does.

use super::Bucket;
use crate::Result;
use anyhow::{Context, bail};
use futures_util::future::join_all;
use object_store::Error::{AlreadyExists, NotModified, Precondition};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use std::sync::atomic::Ordering;

/// How many pairs of writes race. A bucket that checks a name and then writes it, with no lock, loses only some races.
const RACES: usize = 24;

impl Bucket {
    /// Fails until the bucket has been seen to take a write, and to refuse a second under the same name.
    pub async fn ensure_writable(&self) -> Result<()> {
        let probe = async || {
            let (verdict, has_two_winners) =
                tokio::join!(self.write_probe_twice(), self.has_lost_a_race());
            // One that ignores the condition altogether loses every race, and may be mended while this host runs.
            self.loses_races.fetch_or(has_two_winners && verdict.is_ok(), Ordering::Relaxed);
            self.objects.delete(&self.probe).await.ok();
            verdict
        };
        self.honours_condition.get_or_try_init(probe).await.copied()
    }

    /// Whether it has taken both of two writes of one name that were sent together. That is for the rest of this run,
    /// since another try could pass by chance.
    pub fn loses_races(&self) -> bool {
        self.loses_races.load(Ordering::Relaxed)
    }

    async fn has_lost_a_race(&self) -> bool {
        let race = async |_| {
            let path = format!("{}-race-{}", self.probe, crate::random()).into();
            let (first, second) = tokio::join!(self.put_probe(&path), self.put_probe(&path));
            self.objects.delete(&path).await.ok();
            first.is_ok() && second.is_ok()
        };
        join_all((0..RACES).map(race)).await.contains(&true)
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
