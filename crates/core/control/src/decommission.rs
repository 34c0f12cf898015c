//! Decommissioning a host: it is given up, hands everything over, is drained and is removed.
//!
//! The command only puts the request in the cell's register. The hosts that stay take each further step
//! when it is safe, so nothing depends on the caller, or on any one host, staying alive.

use crate::drain;
use crate::removal::Inquiry;
use ironfield_core_host::{Health, Overview};
use ironfield_protocol::NodeId;
use ironfield_protocol::api::{Decommission, DecommissionState, NodeState};
use std::time::Duration;

/// Every host but the lowest only stands in for that one, and looks this seldom.
const STAND_IN_EVERY: Duration = Duration::from_secs(15);

/// The hosts that are leaving, if it is the turn of host `me` to look after them. It has not for `waited`.
pub fn due(me: NodeId, own: &Overview, waited: Duration) -> Option<Vec<NodeId>> {
    let mut staying = own.hosts.iter().filter(|it| it.heard && it.health != Health::GivenUp);
    let rank = staying.position(|it| it.id == me)?;
    let leaving = own.departures.requested.iter().chain(&own.departures.removed);
    (rank == 0 || waited >= STAND_IN_EVERY).then(|| leaving.copied().collect())
}

/// What to do next about a host that is leaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Wait,
    /// Drain it, and hold a new inquiry.
    Drain,
    /// Have the register record its removal, and then go on as for `Forget`.
    Record,
    /// Once it has stopped, take it out of the archive's roster and the list of members.
    Forget,
}

impl Inquiry {
    /// It is never [`Step::Drain`] for a host that `was_just_drained`, though a client may have stayed.
    pub fn next_step(&self, was_just_drained: bool) -> Step {
        let (case, own) = (self.case(), self.evidence.report_of(self.id));
        let needs_drain =
            own.is_some_and(|it| it.status.state != NodeState::Draining || it.status.clients > 0);
        // So it is, too, when a removed host has been started on its old disk, and has joined the list before it stopped.
        if case.is_surely_removed() {
            Step::Forget
        } else if !case.is_requested() || self.waits_for().is_some() {
            Step::Wait
        } else if needs_drain && !was_just_drained {
            Step::Drain
        } else {
            Step::Record
        }
    }

    /// How far the host has come, given what the list of members says. It is `None` for an id that nobody knows.
    pub fn progress(&self, is_member: bool, has_tombstone: bool) -> Option<Decommission> {
        let departures = || self.evidence.cores().map(|(_, core)| &core.departures);
        let is_recorded = departures().any(|it| it.removed.contains(&self.id));
        let (state, waits_for) = match is_member {
            false if is_recorded || has_tombstone => (DecommissionState::Removed, None),
            false => return None,
            true if is_recorded => (DecommissionState::Leaving, None),
            true if departures().any(|it| it.requested.contains(&self.id)) => {
                (DecommissionState::Leaving, self.waits_for())
            }
            true => (DecommissionState::InService, None),
        };
        Some(Decommission { state, waits_for })
    }

    fn waits_for(&self) -> Option<String> {
        let is_serving = self.evidence.report_of(self.id).is_some_and(|it| !it.is_leaving);
        self.objection()
            .or_else(|| drain::objection(&self.evidence, self.id).filter(|_| is_serving))
    }
}
