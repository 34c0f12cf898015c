//! The object in which a host tells the bucket how far its disk has come. Only the host's core can read it.

use super::Store;
use crate::{Result, layout};
use bytes::Bytes;
use ironfield_protocol::FoundingId;
use object_store::ObjectStoreExt;

impl Store {
    /// This host's record, or no bytes if there is none. A record is true wherever it is found, so this does not wait
    /// until the bucket is known to be the cell's.
    pub async fn read_age_record(&self, founding: FoundingId) -> Result<Bytes> {
        let path = layout::age_record_path(self.cell, founding, self.host).into();
        match self.bucket()?.objects.get(&path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(Bytes::new()),
            found => Ok(found?.bytes().await?),
        }
    }

    pub async fn write_age_record(&self, founding: FoundingId, record: Bytes) -> Result<()> {
        self.reach_own()?;
        let path = layout::age_record_path(self.cell, founding, self.host).into();
        self.bucket()?.replace(&path, record).await
    }
}
