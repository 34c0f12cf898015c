//! What the oracle notes for the checks in `evidence`, `signals` and `stops`.

use ironfield_core_host::EvidenceId;
use ironfield_core_host::inspect::Incarnation;
use ironfield_protocol::{
    GroupId, MatchId, PassGeneration, Seat, SeatSet, StateHash, Time, TurnNumber,
};
use std::collections::{BTreeMap, BTreeSet};

type Parts = Vec<(String, StateHash)>;

#[derive(Default)]
pub struct Postmortems {
    pub(super) given: BTreeSet<(usize, Seat, TurnNumber, StateHash, Parts)>,
    pub(super) archived: BTreeSet<(MatchId, EvidenceId)>,
    /// The seat of the first match whose game has a bug, and when the faults end.
    pub(super) planted: Option<(Seat, Time)>,
    /// When the cell left format 1, which has no postmortems.
    pub(super) allowed_from: Option<Time>,
}

/// A client of a match. A spectator has no seat.
#[derive(Clone, Copy, Debug)]
pub struct Party {
    pub room: usize,
    pub seat: Option<Seat>,
    pub generation: PassGeneration,
}

pub struct SentSignal {
    pub(super) from: Party,
    pub(super) at: Time,
    /// The seats that it is for, and has not reached yet.
    pub(super) due: SeatSet,
}

/// What has happened that may stop a group.
#[derive(Default)]
pub struct Causes {
    /// The hosts that have begun an incarnation or been called lost, since the cell was last whole.
    pub unproven: BTreeSet<usize>,
    incarnations: BTreeMap<usize, Incarnation>,
    /// The term of each group's latest hold.
    pub(super) holds: BTreeMap<GroupId, u64>,
    /// The groups that an operator has named in `accept-damage`.
    pub given_up: BTreeSet<GroupId>,
    /// The groups that have gone on from backups which no host could tell from current disks.
    pub rolled_back: BTreeSet<GroupId>,
}

impl Causes {
    pub fn has_run(&self, machine: usize) -> bool {
        self.incarnations.contains_key(&machine)
    }

    pub fn on_incarnation(&mut self, machine: usize, incarnation: Incarnation) {
        if self.incarnations.insert(machine, incarnation) != Some(incarnation) {
            self.unproven.insert(machine);
        }
    }
}
