//! The mark that tells a cell's archive from any other, and from an empty place.

use super::{Place, Standing, Store};
use crate::folder::Folder;
use crate::{Blob, Lookup, Name, Result, layout};
use object_store::{Attribute, Attributes, ObjectStore, ObjectStoreExt, PutMode, PutOptions};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// A watch is in the mark's metadata, so it comes and goes with the mark, and costs no request.
const WATCH: Attribute = Attribute::Metadata(Cow::Borrowed("watch"));

/// The batch on whose evidence a bucket's mark was put back. The mark is void without it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Watch {
    pub batch: Name,
    pub stored_unix_s: u64,
    pub until_unix_s: u64,
}

pub struct BucketMark {
    pub text: String,
    pub written_unix_s: u64,
    pub watch: Option<Watch>,
}

impl Store {
    pub(crate) async fn read_mark(&self) -> Result<Option<String>> {
        Ok(match self.reach()? {
            Place::Folder(..) => self.in_folder(Folder::read_mark).await?.map(String::from),
            Place::Bucket(_) => self.read_bucket_mark().await?.map(|mark| mark.text),
        })
    }

    pub(crate) async fn read_bucket_mark(&self) -> Result<Option<BucketMark>> {
        let found = match self.bucket()?.objects.get(&layout::mark_path(self.cell).into()).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found?,
        };
        self.record_access.lock().unwrap().on_mark_read();
        Ok(Some(BucketMark {
            written_unix_s: found.meta.last_modified.timestamp() as u64,
            watch: found.attributes.get(&WATCH).map(|it| serde_json::from_str(it)).transpose()?,
            text: String::from_utf8_lossy(&found.bytes().await?).into(),
        }))
    }

    /// Writes a bucket's foundings again as they are, and replaces its mark.
    pub(crate) async fn renew_mark(&self, text: String, watch: Option<Watch>) -> Result<()> {
        let (objects, foundings) = (&self.bucket()?.objects, layout::foundings_path(self.cell));
        for founding in self.foundings().await? {
            objects.put(&format!("{foundings}/{founding}").into(), "".into()).await?;
        }
        self.put_mark(text, watch, PutMode::Overwrite).await
    }

    /// Puts back a bucket's mark, unless it has one.
    pub(crate) async fn restore_mark(&self, text: String, watch: Watch) -> Result<()> {
        self.put_mark(text, Some(watch), PutMode::Create).await
    }

    async fn put_mark(&self, text: String, watch: Option<Watch>, mode: PutMode) -> Result<()> {
        let watch = watch.as_ref().map(serde_json::to_string).transpose()?;
        let attributes = Attributes::from_iter(watch.map(|json| (WATCH, json)));
        let options = PutOptions { mode, attributes, ..PutOptions::default() };
        let path = layout::mark_path(self.cell).into();
        self.bucket()?.objects.put_opts(&path, text.into(), options).await?;
        Ok(())
    }

    /// Marks the store. A bucket that has a mark keeps it, and a folder's mark has no text.
    pub(crate) async fn write_mark(&self, text: String) -> Result<()> {
        match self.reach()? {
            Place::Folder(..) => self.in_folder(Folder::mark).await,
            Place::Bucket(bucket) => {
                bucket.create(&layout::mark_path(self.cell).into(), Blob::Memory(text.into())).await
            }
        }
    }

    pub(crate) fn note_expiry(&self, watch: Watch) {
        *self.expired_watch.lock().unwrap() = Some(watch.batch);
    }

    /// Whether the watched batch has gone before its time.
    pub(crate) async fn has_lost(&self, watch: Watch) -> Result<bool> {
        let has_expired = *self.expired_watch.lock().unwrap() == Some(watch.batch);
        Ok(!has_expired && matches!(self.read(watch.batch, 0).await?, Lookup::Absent))
    }

    /// Whether this is the cell's archive at this moment. A volume that has been unmounted, or a proxy
    /// with no bucket behind it, finds no object and so no mark either.
    pub(crate) async fn is_in_place(&self) -> Result<bool> {
        let standing = self.standing().clone();
        Ok(match standing {
            Standing::Alone => true,
            Standing::Confirmed(own) if self.is_folder() => self.read_mark().await? == Some(own),
            Standing::Confirmed(own) => {
                match self.read_bucket_mark().await?.filter(|mark| mark.text == own) {
                    Some(BucketMark { watch: Some(watch), .. }) => !self.has_lost(watch).await?,
                    mark => mark.is_some(),
                }
            }
            Standing::Filling { .. } | Standing::Doubted => false,
        })
    }
}
