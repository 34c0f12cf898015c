//! Admission control: a cell takes only as many matches and spectators as it could carry with one
//! machine gone, or with one zone gone if its hosts are in three or more.
//!
//! Every host knows the load of every node from gossip. From that follow the limits on connections and
//! rooms (see `capacity`), and the limit that processor time sets (see `headroom` and `spectators`). A load is up to two
//! seconds old, and a spectator takes a while to use a pass, so what has just been admitted is
//! remembered until it shows in the loads (see `reservations`). One host, the *coordinator*, does
//! that for the whole cell, so that requests at different nodes cannot all take the same room. It
//! is the serving host with the lowest id.
//!
//! This is a safety margin, and nothing that is saved depends on it. So it fails open: if the
//! coordinator does not answer, a host decides alone. `journal/admission.md` has the reasoning.

mod capacity;
mod costs;
mod demand;
mod effort;
mod headroom;
mod reservations;
mod spectators;
mod supply;
#[cfg(test)]
mod tests;

pub use capacity::Capacity;
pub use demand::{Amount, Demand, RequestId};
pub use effort::{EffortMeter, Reading};
pub use reservations::Reservations;
pub use spectators::Watched;

use headroom::Ratchet;
use ironfield_core_membership::NodeLoad;
use ironfield_protocol::{NodeInfo, Time};

/// All that one node remembers for admission.
#[derive(Default)]
pub struct Admission {
    is_off: bool,
    ratchet: Ratchet,
    pub reservations: Reservations,
    pub effort: EffortMeter,
}

impl Admission {
    pub fn new(admits_all: bool) -> Admission {
        Admission { is_off: admits_all, ..Admission::default() }
    }

    /// What a request must fit into now. If this is `None`, everything is admitted.
    pub fn limit(&mut self, now: Time, nodes: &[NodeLoad]) -> Option<Capacity> {
        if self.is_off {
            return None;
        }
        let mut capacity = Capacity::of(nodes)?;
        self.ratchet.apply(now, nodes, &mut capacity.headroom);
        Some(capacity)
    }
}

/// The host that decides for the cell, if any serves.
pub fn coordinator(nodes: &[NodeLoad]) -> Option<&NodeInfo> {
    debug_assert!(nodes.is_sorted_by_key(|node| node.info.id), "all hosts must pick the same one");
    nodes.iter().find(|it| it.serving && it.info.peer_address.is_some()).map(|it| &it.info)
}
