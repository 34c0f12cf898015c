//! Caches the members of other cells. A cell is asked for them only when a request needs them, so
//! an idle node sends nothing beyond its own cell.

use crate::{Member, Membership, lock};
use ironfield_protocol::CellId;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::Instant;

const FRESH_FOR: Duration = Duration::from_secs(10);

/// When each cell last gave its members, and the version of its record then. That rises when a host joins or moves.
#[derive(Default)]
pub(crate) struct Lookups(Mutex<HashMap<CellId, (Instant, Option<u64>)>>);

impl Membership {
    /// The members of another cell. `fetch` runs unless there is a fresh list here. An older one is never
    /// returned, since all the edges in it may be gone.
    pub async fn members_of_other_cell<E>(
        &self,
        cell: CellId,
        fetch: impl Future<Output = Result<Vec<Member>, E>>,
    ) -> Result<Arc<[Member]>, E> {
        let (last, view) = (lock(&self.0.lookups.0).get(&cell).copied(), self.view());
        let version = view.record(cell).map(|it| it.version);
        let is_fresh = last.is_some_and(|(at, then)| at.elapsed() < FRESH_FOR && then == version);
        if let Some(members) = view.members_of_other_cell(cell).filter(|_| is_fresh) {
            return Ok(members);
        }
        let asked_at = Instant::now();
        let members: Arc<[Member]> = fetch.await?.into();
        self.update(|view| view.set_members_of_other_cell(cell, members.clone()));
        lock(&self.0.lookups.0).insert(cell, (asked_at, version));
        Ok(members)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CellRecord;
    use futures_util::FutureExt;
    use ironfield_protocol::{Identity, NodeInfo};
    use std::future::{pending, ready};

    #[test]
    fn nobody_is_given_a_list_from_before_the_cells_hosts_moved() {
        let (membership, cell) = (Membership::new(NodeInfo::default()), CellId(1));
        let after = |fetched| membership.members_of_other_cell(cell, ready(fetched)).now_or_never();
        let is_cached =
            || membership.members_of_other_cell::<()>(cell, pending()).now_or_never().is_some();
        after(Ok(Vec::new()));
        assert!(is_cached());
        let identity = Identity { cell, ..Identity::default() };
        let moved = CellRecord { identity, version: 2, ..CellRecord::default() };
        membership.update(|view| view.merge_record(moved));
        assert_eq!([is_cached(), is_cached()], [false; 2]);
        assert!(matches!(after(Err(())), Some(Err(()))));
    }
}
