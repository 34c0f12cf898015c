//! Group ids that show whether this cell issued them.
//!
//! Hosts that know nothing of a group cannot tell that it never existed: its own hosts may be gone, or
//! unknown to them. But the id can tell, with no disk at all, since the cluster's id is in its keys.
//!
//! An id has 2 bits of series, 30 random bits, and a check of 16 bits over those, the cluster's id and the
//! cell's number. A cell begins a new *series* when an operator gives up every group that has left no trace.
//! The check only guards against chance: passing it gains a caller nothing but a 503.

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
    pub fn draw(self, series: u8, rng: &mut Rng) -> GroupId {
        self.checked((u32::from(series) << RANDOM_BITS | rng.u32(..1 << RANDOM_BITS)).to_be_bytes())
    }

    /// The series of an id that this cell issued. One other id in 65,536 passes for such an id.
    pub fn series_of(self, id: GroupId) -> Option<u8> {
        let [head @ .., _, _] = id.0;
        (self.checked(head) == id).then_some((u32::from_be_bytes(head) >> RANDOM_BITS) as u8)
    }

    fn checked(self, head @ [a, b, c, d]: [u8; 4]) -> GroupId {
        let check = Digest::of(&[&self.cluster.0[..], &self.cell.0.to_be_bytes(), &head].concat());
        GroupId([a, b, c, d, check.0[0], check.0[1]])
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
