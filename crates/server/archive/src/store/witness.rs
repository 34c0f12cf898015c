//! The object in which a host tells the bucket how far its disk has come. Only the host's core can read it.

use super::Store;
use crate::bucket::cause_of;
use crate::{Result, layout};
use bytes::Bytes;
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
    /// Replaces this host's record, or else reads it. Returns what the bucket then holds, unless that fails.
    pub async fn witness(&self, founding: FoundingId, to_store: Option<Bytes>) -> Option<Bytes> {
        let held = match to_store {
            _ if !self.is_confirmed() => return None,
            Some(record) => self.write_age_record(founding, record.clone()).await.map(|()| record),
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

    /// This host's record, or no bytes if there is none. Only the cell's own store can say that.
    async fn read_age_record(&self, founding: FoundingId) -> Result<Bytes> {
        match self.read_file(layout::age_record_path(self.cell, founding, self.host)).await? {
            Some(record) => Ok(record),
            None => self.ensure_in_place().await.map(|()| Bytes::new()),
        }
    }

    async fn write_age_record(&self, founding: FoundingId, record: Bytes) -> Result<()> {
        let path = layout::age_record_path(self.cell, founding, self.host).into();
        self.bucket()?.replace(&path, record).await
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
