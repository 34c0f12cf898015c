//! What a store shows of another cell that has used it.

use crate::{Result, Store};
use futures_util::TryStreamExt;
use ironfield_protocol::CellId;

impl Store {
    /// When a host of `cell` last stored its high-water mark here, if that cell has used this store. A move leaves the old
    /// store with all that it had, so only this date tells that from the cell's present one. No move copies those marks.
    pub async fn last_used_by(&self, cell: CellId) -> Result<Option<u64>> {
        let mut last = self.is_marked_by(cell).await?.then_some(0);
        let mut listing = self.list_after(format!("witness/{cell}"), String::new())?;
        while let Some((_, unix_s)) = listing.try_next().await? {
            last = last.max(Some(unix_s));
        }
        self.ensure_in_place().await.map(|()| last)
    }
}
