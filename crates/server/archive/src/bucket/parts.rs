//! Uploads large objects in parts, and aborts the uploads that were abandoned.
//!
//! S3 keeps and bills an unfinished upload's parts, and no listing of objects shows them. To list uploads needs a
//! permission of its own, and not every service can. So each upload has a small object, its *note*, for as long as it
//! may have parts.

use super::{Bucket, unless_missing};
use crate::{Result, Source, streaming};
use futures_util::{StreamExt, TryStreamExt, stream};
use ironfield_server_net::clock;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use tokio::sync::{Notify, Semaphore};

/// The size of a part, which is the least that S3 takes.
const PART_BYTES: usize = 5 << 20;

/// The most objects that are read and uploaded at once. Each holds one part in memory.
const UPLOADS_MAX: usize = 4;

/// Another host's upload counts as abandoned at this age. The largest replay takes ten hours on the slowest link.
const ABANDONED_AFTER_S: i64 = 24 * 3600;

/// One host's uploads in parts.
pub struct Uploads {
    /// The folder of the notes, which all cells share. Each is named after its writer, and a random number.
    notes: Path,
    writer: String,
    slots: Semaphore,
    /// The notes of those that are under way.
    under_way: Mutex<BTreeSet<Path>>,
    /// It is notified when one of them leaves its note behind.
    pub abandoned: Notify,
}

#[derive(Serialize, Deserialize)]
struct Note {
    object: String,
    upload: String,
}

/// An upload that is under way, with the path of its note. Its caller may drop it at any time.
struct UnderWay<'a> {
    uploads: &'a Uploads,
    note: Path,
    is_cleared: bool,
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.uploads.under_way().remove(&self.note);
        if !self.is_cleared {
            self.uploads.abandoned.notify_one();
        }
    }
}

impl Uploads {
    pub fn new(notes: Path, writer: String) -> Uploads {
        let (under_way, abandoned) = Default::default();
        Uploads { notes, writer, slots: Semaphore::new(UPLOADS_MAX), under_way, abandoned }
    }

    fn under_way(&self) -> MutexGuard<'_, BTreeSet<Path>> {
        self.under_way.lock().expect("no holder panics")
    }

    fn begin(&self) -> UnderWay<'_> {
        let note = self.notes.clone().join(format!("{}-{}", self.writer, crate::random()));
        self.under_way().insert(note.clone());
        UnderWay { uploads: self, note, is_cleared: false }
    }
}

impl Bucket {
    /// Stores a new object that is not in memory. It goes in parts, unless it turns out to fit in one.
    pub(super) async fn create_from(&self, path: &Path, source: Source) -> Result<()> {
        let _slot = self.uploads.slots.acquire().await?;
        let mut rest = pin!(streaming::chunks_of(source.reader()?, PART_BYTES));
        let first = rest.try_next().await?.unwrap_or_default();
        if first.len() < PART_BYTES {
            return self.create_whole(path, first).await;
        }
        let note =
            Note { object: path.to_string(), upload: self.objects.create_multipart(path).await? };
        let mut under_way = self.uploads.begin();
        let send = async {
            self.objects.put(&under_way.note, serde_json::to_vec(&note)?.into()).await?;
            let (mut parts, mut sent) = (pin!(stream::iter([Ok(first)]).chain(rest)), Vec::new());
            while let Some(part) = parts.try_next().await? {
                sent.push(self.parts.put_part(path, &note.upload, sent.len(), part.into()).await?);
            }
            anyhow::Ok(self.parts.complete_multipart(path, &note.upload, sent).await.map(drop)?)
        };
        let outcome = send.await;
        under_way.is_cleared = (outcome.is_ok() || self.abort(&note).await.is_ok())
            && self.objects.delete(&under_way.note).await.is_ok();
        outcome
    }

    async fn abort(&self, Note { object, upload }: &Note) -> Result<()> {
        unless_missing(self.objects.abort_multipart(&object[..].into(), upload).await).map(drop)
    }

    /// Aborts this host's uploads that are not under way, those of earlier runs included, and the old ones of any other
    /// host. It goes on past one that fails, and fails afterwards.
    pub async fn abort_abandoned_uploads(&self) -> Result<()> {
        let (own, mut outcome) = (format!("{}-", self.uploads.writer), Ok(()));
        let notes: Vec<_> = self.objects.list(Some(&self.uploads.notes)).try_collect().await?;
        for note in notes {
            let is_abandoned = match note.location.filename().is_some_and(|it| it.starts_with(&own))
            {
                true => !self.uploads.under_way().contains(&note.location),
                false => {
                    note.last_modified.timestamp() + ABANDONED_AFTER_S
                        < clock::unix_s().cast_signed()
                }
            };
            if is_abandoned {
                outcome = outcome.and(self.abort_by_note(&note.location).await);
            }
        }
        outcome
    }

    async fn abort_by_note(&self, path: &Path) -> Result<()> {
        let Some(found) = unless_missing(self.objects.get(path).await)? else { return Ok(()) };
        if let Ok(note) = serde_json::from_slice(&found.bytes().await?) {
            self.abort(&note).await?;
        }
        unless_missing(self.objects.delete(path).await).map(drop)
    }
}
