//! Each founding of a cell leaves an empty object in its archive, which may outlast all of its disks.

use super::Store;
use anyhow::Result;
use ironfield_core_archive::layout;

impl Store {
    /// Records this founding, and returns whether the archive has known another.
    pub(crate) async fn record_founding(&self, founding: u64) -> Result<bool> {
        let path = layout::foundings_path(self.cell);
        let known = self.list_numbers(path.clone(), "").await?;
        if !known.contains(&founding) {
            // A full archive can still be read. Every host tries this at every start.
            self.create_empty(format!("{path}/{founding}")).await.ok();
        }
        Ok(known.iter().any(|&other| other != founding))
    }
}
