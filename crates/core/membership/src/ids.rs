//! The ids that a cell gives to nodes which join it without one.
//!
//! Each join takes the next number of a sequence, by a write to the cell's store that only one writer can make. That
//! *claim* stands for an id in the cell's own range. The range is gone through again and again, so the records that hosts
//! keep of each id stay few, and an id is used again as late as possible.

use ironfield_protocol::{CellId, NodeId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Operators choose the ids below this one.
const FIRST_ID: u32 = 1_000_000;
const IDS_OF_A_CELL: u32 = 1000;
const IDS_OF_HOSTS: u32 = 100;

/// An id is kept for this long for a node that has yet to show itself.
const RESERVED_FOR: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Host,
    Gateway,
}

/// One join's place in the sequence.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub number: u64,
    pub age: Duration,
}

/// The ids of one kind of node in one cell.
#[derive(Clone, Copy)]
pub struct Ids {
    first: u32,
    count: u64,
}

impl Ids {
    pub fn new(cell: CellId, kind: Kind) -> Ids {
        let first = FIRST_ID + u32::from(cell.0) * IDS_OF_A_CELL;
        match kind {
            Kind::Host => Ids { first, count: IDS_OF_HOSTS.into() },
            Kind::Gateway => {
                Ids { first: first + IDS_OF_HOSTS, count: (IDS_OF_A_CELL - IDS_OF_HOSTS).into() }
            }
        }
    }

    pub fn of(self, number: u64) -> NodeId {
        NodeId(self.first + (number % self.count) as u32)
    }

    /// The number to claim next, unless every id is a member's or is reserved.
    ///
    /// The sequence begins again in a new store. So its first round also leaves out the ids of `former` members.
    pub fn next(self, claims: &[Claim], members: &[NodeId], former: &[NodeId]) -> Option<u64> {
        let last = claims.iter().map(|it| it.number).max().unwrap_or(0);
        let is_reserved =
            |id| claims.iter().any(|it| self.of(it.number) == id && it.age < RESERVED_FOR);
        let is_free = |&number: &u64| {
            let id = self.of(number);
            !members.contains(&id)
                && !is_reserved(id)
                && (number > self.count || !former.contains(&id))
        };
        (1..=2 * self.count).filter_map(|step| last.checked_add(step)).find(is_free)
    }

    /// Whether a claim is so far behind the `latest` that it may be deleted.
    pub fn is_spent(self, claim: Claim, latest: u64) -> bool {
        claim.age >= RESERVED_FOR && latest.saturating_sub(claim.number) > 2 * self.count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn an_id_is_given_again_only_when_no_member_has_it_and_its_reservation_is_over() {
        let (ids, mut claims) = (Ids::new(CellId(3), Kind::Host), Vec::new());
        let members = [NodeId(1_003_001), NodeId(1_003_050)];
        while let Some(number) = ids.next(&claims, &members, &[]) {
            claims.push(Claim { number, age: Duration::ZERO });
        }
        let given = BTreeSet::from_iter(claims.iter().map(|it| ids.of(it.number)));
        assert_eq!((claims.len(), given.len()), (98, 98));
        assert!(members.iter().all(|it| !given.contains(it)));
        claims[5].age = RESERVED_FOR;
        assert_eq!(ids.next(&claims, &members, &[]), Some(claims[5].number + 100));
    }

    #[test]
    fn a_new_store_gives_a_former_members_id_only_when_no_other_is_left() {
        let ids = Ids::new(CellId(0), Kind::Host);
        let former = Vec::from_iter((1..=100).map(|number| ids.of(number)));
        assert_eq!(ids.next(&[], &[], &former[..7]), Some(8));
        assert_eq!(ids.next(&[], &former[..2], &former).map(|it| ids.of(it)), Some(former[2]));
    }

    #[test]
    fn no_two_cells_or_kinds_share_an_id() {
        let mut seen = BTreeSet::new();
        for cell in [0, 1, u16::MAX] {
            for ids in [Kind::Host, Kind::Gateway].map(|kind| Ids::new(CellId(cell), kind)) {
                assert!((0..ids.count).all(|number| seen.insert(ids.of(number))));
            }
        }
    }
}
