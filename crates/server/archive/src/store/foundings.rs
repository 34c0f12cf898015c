//! Each founding of a cell leaves an empty object in its archive, which may outlast all of its disks.

use super::Store;
use crate::{Result, layout};

impl Store {
    /// The foundings that the archive has known.
    pub(crate) async fn foundings(&self) -> Result<Vec<u64>> {
        self.list_numbers(layout::foundings_path(self.cell), "").await
    }

    pub(crate) async fn record_founding(&self, founding: u64) -> Result<()> {
        if self.foundings().await?.contains(&founding) {
            return Ok(());
        }
        self.create_empty(format!("{}/{founding}", layout::foundings_path(self.cell))).await
    }
}
