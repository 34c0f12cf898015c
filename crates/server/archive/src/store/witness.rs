//! The object in which a host tells the bucket how far its disk has come. Only the host's core can read it.

use super::Store;
use crate::bucket::cause_of;
use crate::{Result, layout};
use bytes::Bytes;
use ironfield_protocol::FoundingId;
use object_store::ObjectStoreExt;

impl Store {
    /// Replaces this host's record, or else reads it. Returns what the bucket then holds, unless that fails.
    pub async fn witness(&self, founding: FoundingId, to_store: Option<Bytes>) -> Option<Bytes> {
        let held = match to_store {
            Some(_) if !self.is_confirmed() => return None,
            Some(record) => self.write_age_record(founding, record.clone()).await.map(|()| record),
            None => self.read_age_record(founding).await,
        };
        if let Err(error) = &held {
            metrics::counter!("ironfield_witness_failures_total").increment(1);
            tracing::warn!(
                cause = cause_of(error),
                "the bucket cannot bear witness to this disk's age"
            );
        }
        held.ok()
    }

    /// This host's record, or no bytes if there is none. A record is true wherever it is found, so this does not wait
    /// until the bucket is known to be the cell's.
    async fn read_age_record(&self, founding: FoundingId) -> Result<Bytes> {
        let path = layout::age_record_path(self.cell, founding, self.host).into();
        match self.bucket()?.objects.get(&path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(Bytes::new()),
            found => Ok(found?.bytes().await?),
        }
    }

    async fn write_age_record(&self, founding: FoundingId, record: Bytes) -> Result<()> {
        let path = layout::age_record_path(self.cell, founding, self.host).into();
        self.bucket()?.replace(&path, record).await
    }
}
