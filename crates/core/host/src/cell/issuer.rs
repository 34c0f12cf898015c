//! Group ids that show whether this cell issued them.
//!
//! Hosts that know nothing of a group cannot tell that it never existed: its own hosts may be gone, or
//! unknown to them. But the id can tell, with no disk at all, since the cluster's id is in its keys.
//!
//! An id has 2 bits of series, 30 random bits, and a check of 16 bits over those, the cluster's id and the
//! cell's number. A cell begins a new *series* when an operator gives up every group that has left no trace.
//! The check only guards against chance: passing it gains a caller nothing but a 503.

use crate::cell::Cell;
use fastrand::Rng;
use ironfield_protocol::{CellId, ClusterId, Digest, GroupId};

const RANDOM_BITS: u32 = 30;

/// One cell of one cluster, as the source of group ids.
#[derive(Clone, Copy)]
pub struct Issuer {
    pub cluster: ClusterId,
    pub cell: CellId,
}

impl Issuer {
    fn draw(self, series: u8, rng: &mut Rng) -> GroupId {
        self.checked((u32::from(series) << RANDOM_BITS | rng.u32(..1 << RANDOM_BITS)).to_be_bytes())
    }

    /// The series of an id that this cell issued. One other id in 65,536 passes for such an id.
    fn series_of(self, id: GroupId) -> Option<u8> {
        let [head @ .., _, _] = id.0;
        (self.checked(head) == id).then_some((u32::from_be_bytes(head) >> RANDOM_BITS) as u8)
    }

    fn checked(self, head @ [a, b, c, d]: [u8; 4]) -> GroupId {
        let check = Digest::of(&[&self.cluster.0[..], &self.cell.0.to_be_bytes(), &head].concat());
        GroupId([a, b, c, d, check.0[0], check.0[1]])
    }
}

impl Cell {
    /// Draws the id of a new group of rooms. With so few random bits, it must avoid those in use.
    pub fn issue_group_id(&self, rng: &mut Rng) -> GroupId {
        let untraced = &self.register.untraced;
        loop {
            let id = self.issuer.draw(untraced.series(), rng);
            let is_taken = self.tombstones.contains(id)
                || self.leaders.contains_key(&id)
                || untraced.given_up.contains(&id);
            if !is_taken {
                return id;
            }
        }
    }

    /// Whether the id shows that this cell issued it, and no operator has given up it or its series.
    pub fn stands_by(&self, group: GroupId) -> bool {
        let untraced = &self.register.untraced;
        self.issuer.series_of(group) >= Some(untraced.series())
            && !untraced.given_up.contains(&group)
    }

    /// Whether a group that no host knows may have existed, so that its matches must not be denied.
    pub fn may_have_lost(&self, group: GroupId) -> bool {
        (self.stands_by(group) || self.register.untraced.may_include(group))
            && !self.tombstones.contains(group)
            && !self.is_sealed(group)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cell::untraced::SERIES_MAX;

    const ISSUER: Issuer = Issuer { cluster: ClusterId([7; 8]), cell: CellId(1) };

    #[test]
    fn only_its_own_cell_recognises_an_id() {
        let mut rng = Rng::with_seed(1);
        for series in 0..=SERIES_MAX {
            let id = ISSUER.draw(series, &mut rng);
            assert_eq!(ISSUER.series_of(id), Some(series));
            assert_eq!(Issuer { cell: CellId(2), ..ISSUER }.series_of(id), None);
            assert_eq!(Issuer { cluster: ClusterId([8; 8]), ..ISSUER }.series_of(id), None);
            for bit in 0..48 {
                let mut mistyped = id;
                mistyped.0[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(ISSUER.series_of(mistyped), None);
            }
        }
    }

    /// Ids outlive builds.
    #[test]
    fn the_check_never_changes() {
        assert_eq!(ISSUER.checked([1, 2, 3, 4]).to_string(), "010203049f9c");
    }
}
