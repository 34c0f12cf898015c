//! The steps of decommissioning a host: it is given up, hands everything over, is drained and is removed.

use crate::drain;
use crate::removal::Inquiry;
use ironfield_core_host::{Health, Overview};
use ironfield_core_membership::view::View;
use ironfield_protocol::NodeId;
use ironfield_protocol::api::{Decommission, DecommissionState, NodeState};
use std::time::Duration;

/// Every host but the lowest only stands in for that one, and looks this seldom.
const STAND_IN_EVERY: Duration = Duration::from_secs(15);

/// Whether host `me` should take the next step for the hosts that are leaving, having `waited` since it last did.
pub fn is_due_to_act(own: &Overview, me: NodeId, waited: Duration) -> bool {
    let mut staying = own.hosts.iter().filter(|it| it.heard && it.health != Health::GivenUp);
    let rank = staying.position(|it| it.id == me);
    rank.is_some_and(|rank| rank == 0 || waited >= STAND_IN_EVERY)
}

/// Why a node's progress cannot be reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoProgress {
    /// A new host may have that id, unknown to the hosts that answered.
    CannotTell,
    NoSuchNode,
}

impl Inquiry {
    /// Whether the host's decommissioning was requested, and nothing stands in its way.
    pub fn may_go(&self) -> bool {
        self.case().is_requested() && self.obstacle().is_none()
    }

    /// Whether the host is running, and has yet to hand over all its clients.
    pub fn needs_drain(&self) -> bool {
        let report = self.evidence.report_of(self.id);
        report.is_some_and(|it| it.status.state != NodeState::Draining || it.status.clients > 0)
    }

    /// Whether any host has recorded the removal of a host with this id.
    pub fn has_a_removal(&self) -> bool {
        self.evidence.cores().any(|(_, core)| core.departures.removed.contains(&self.id))
    }

    /// How far the decommissioning has come, for a node that has this `view`.
    pub fn progress(&self, view: &View) -> Result<Decommission, NoProgress> {
        let (id, case, evidence) = (self.id, self.case(), &self.evidence);
        let is_unknown_to_all =
            case.sees_every_newcomer() && evidence.hosts_that_hear(id).is_empty();
        let is_member = view.members().iter().any(|member| member.id == id);
        let (state, waits_for) = match is_member {
            false if case.is_recorded() => (DecommissionState::Removed, None),
            false if !is_unknown_to_all || self.has_a_removal() => {
                return Err(NoProgress::CannotTell);
            }
            false if view.removed().any(|it| it == id) => (DecommissionState::Removed, None),
            false => return Err(NoProgress::NoSuchNode),
            true if self.has_a_removal() => (DecommissionState::Leaving, None),
            true if evidence.cores().any(|(_, core)| core.departures.requested.contains(&id)) => {
                (DecommissionState::Leaving, self.obstacle())
            }
            true => (DecommissionState::InService, None),
        };
        Ok(Decommission { state, waits_for })
    }

    fn obstacle(&self) -> Option<String> {
        let is_serving = self.evidence.report_of(self.id).is_some_and(|it| !it.is_leaving);
        let is_destroyed =
            self.evidence.cores().any(|(_, core)| core.departures.destroyed.contains(&self.id));
        if is_destroyed && !self.would_three_stay() {
            return Some("fewer than three hosts would stay; add one".into());
        }
        self.objection()
            .or_else(|| drain::objection(&self.evidence, self.id).filter(|_| is_serving))
    }
}
