//! The record in which a host tells the bucket how far its disk has come. Only the host's core can read it.
//!
//! A bucket may carry out a write long after its sender has given up on it. So each *version* of the record has a name of
//! its own, and is deleted once a later one is stored. The core finds the latest by their contents.
//!
//! The record is also kept under one plain name, which is the only one that versions 0.3 and 0.4 read and write. A host
//! may be rolled back to them, or its machine to an image that has them.

use super::Store;
use crate::bucket::cause_of;
use crate::{Result, layout};
use anyhow::Context;
use bytes::Bytes;
use futures_util::future::try_join_all;
use ironfield_protocol::FoundingId;

/// How the latest requests for the record have fared.
#[derive(Debug, Default, PartialEq)]
pub(super) enum Access {
    #[default]
    Working,
    /// They fail, perhaps in an outage of the whole bucket.
    Failing,
    /// The last one failed, and the bucket has since served its mark.
    Suspect,
    /// They fail for this reason, though the bucket is up.
    Refused(String),
}

impl Access {
    pub(super) fn on_mark_read(&mut self) {
        if *self == Access::Failing {
            *self = Access::Suspect;
        }
    }

    fn on_failure(&mut self, cause: String) {
        if matches!(self, Access::Working | Access::Suspect) {
            tracing::warn!(cause, "the bucket's record of this disk cannot be read or written");
        }
        *self = match self {
            Access::Working | Access::Failing => Access::Failing,
            Access::Suspect | Access::Refused(_) => Access::Refused(cause),
        };
    }
}

impl Store {
    /// Replaces this host's record, or else reads it. Returns that record or every copy, unless that fails.
    pub async fn witness(
        &self,
        founding: FoundingId,
        to_store: Option<Bytes>,
    ) -> Option<Vec<Bytes>> {
        let held = match to_store {
            _ if !self.is_confirmed() => return None,
            Some(record) => {
                self.write_age_record(founding, record.clone()).await.map(|()| vec![record])
            }
            None => self.read_age_record(founding).await,
        };
        let mut access = self.record_access.lock().unwrap();
        match &held {
            Ok(_) => *access = Access::Working,
            Err(error) => {
                metrics::counter!("ironfield_witness_failures_total").increment(1);
                access.on_failure(cause_of(error));
            }
        }
        held.ok()
    }

    /// The end of a sentence about this host, if a bucket that works refuses its record. An outage is not named,
    /// since hosts must be restarted during one too.
    pub(crate) fn witness_problem(&self) -> Option<String> {
        let Access::Refused(cause) = &*self.record_access.lock().unwrap() else { return None };
        Some(format!(
            "cannot keep the record of its disk under `witness/` in the bucket, so backups could pass \
             unnoticed: {cause}"
        ))
    }

    /// Every copy of this host's record. Only the cell's own store can say that there is none.
    async fn read_age_record(&self, founding: FoundingId) -> Result<Vec<Bytes>> {
        let read_versions = async {
            let read =
                async |path| self.read_file(path).await?.context("it has just been replaced");
            try_join_all(self.versions(founding).await?.into_iter().map(read)).await
        };
        let plain = self.read_file(layout::age_record_path(self.cell, founding, self.host));
        let (mut copies, plain) = tokio::try_join!(read_versions, plain)?;
        copies.extend(plain);
        if copies.is_empty() {
            self.ensure_in_place().await?;
        }
        Ok(copies)
    }

    async fn write_age_record(&self, founding: FoundingId, record: Bytes) -> Result<()> {
        let plain = layout::age_record_path(self.cell, founding, self.host).into();
        let version = format!("{}/{}", self.versions_path(founding), crate::random());
        // If anything below fails, the next write lists what has been left behind.
        let last = self.record_version.lock().unwrap().take();
        let (bucket, path) = (self.bucket()?, version[..].into());
        tokio::try_join!(bucket.replace(&path, record.clone()), bucket.replace(&plain, record))?;
        let older = match last {
            Some(last) => vec![last],
            None => self.versions(founding).await?,
        };
        try_join_all(older.into_iter().filter(|it| *it != version).map(|it| self.delete(it)))
            .await?;
        *self.record_version.lock().unwrap() = Some(version);
        Ok(())
    }

    async fn versions(&self, founding: FoundingId) -> Result<Vec<String>> {
        let folder = self.versions_path(founding);
        let numbers = self.numbers_in(folder.clone(), "").await?;
        Ok(numbers.iter().map(|number| format!("{folder}/{number}")).collect())
    }

    fn versions_path(&self, founding: FoundingId) -> String {
        format!("{}.versions", layout::age_record_path(self.cell, founding, self.host))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_an_outage_nor_its_end_passes_for_a_refusal() {
        let mut access = Access::default();
        access.on_mark_read();
        (0..100).for_each(|_| access.on_failure("down".into()));
        assert_eq!(access, Access::Failing);
        access.on_mark_read();
        assert_eq!(access, Access::Suspect);
        access.on_failure("denied".into());
        access.on_mark_read();
        assert_eq!(access, Access::Refused("denied".into()));
    }
}
