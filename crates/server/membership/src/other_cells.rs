//! Caches the members of other cells. A cell is asked for them only when a request needs them, so
//! an idle node sends nothing beyond its own cell.

use crate::shared::Membership;
use crate::sync::lock;
use ironfield_core_membership::Member;
use ironfield_protocol::CellId;
use std::sync::Arc;
use std::time::{Duration, Instant};

const FRESH_FOR: Duration = Duration::from_secs(10);

impl Membership {
    /// Returns true to one caller in each period. The others use the old list while it fetches.
    fn claim_lookup(&self, cell: CellId) -> bool {
        let mut asked_at = lock(&self.0.lookups);
        let is_due = asked_at.get(&cell).is_none_or(|at| at.elapsed() >= FRESH_FOR);
        if is_due {
            asked_at.insert(cell, Instant::now());
        }
        is_due
    }

    /// The members of another cell. `fetch` runs only if there is no fresh list here, and if it
    /// fails, an old list is returned rather than its error.
    pub async fn members_of_other_cell<E>(
        &self,
        cell: CellId,
        fetch: impl Future<Output = Result<Vec<Member>, E>>,
    ) -> Result<Arc<[Member]>, E> {
        let cached = self.view().members_of_other_cell(cell);
        if let (Some(members), false) = (&cached, self.claim_lookup(cell)) {
            return Ok(members.clone());
        }
        let members: Arc<[Member]> = match fetch.await {
            Ok(members) => members.into(),
            Err(error) => return cached.ok_or(error),
        };
        self.update(|view| view.set_members_of_other_cell(cell, members.clone()));
        Ok(members)
    }
}
