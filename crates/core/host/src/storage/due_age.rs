//! The least age that the store's record of this disk must have.
//!
//! A backup that was made during an outage of the store is newer than the record, and so is the true disk. The record
//! then says nothing about either. So the disk keeps a note of the age that it had two minutes earlier, whether or not
//! the store works, and a record that lacks that age is *overdue*.

use crate::cell::ages::Age;
use crate::cell::incarnation::Incarnation;
use ironfield_protocol::{Digest, GroupId, Time};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;

/// The due age is raised this many times within its lag. Each time rewrites the host's note.
const STEPS: u32 = 12;

/// In format 3 a host's note has no field for the due age. So that follows the note as a tablet with this name, which
/// no checkpoint has, and which older builds therefore pass over.
pub const AS_TABLET: (GroupId, Digest) =
    (GroupId([0; 6]), Digest(*b"the due age of this host's mark."));

/// The part of a host's note that says what its record must have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DueAge {
    /// The store's mark, while replicas wait because the record is overdue.
    overdue_under: Option<u64>,
    latest: (Incarnation, Age),
    /// What `latest` was when the present incarnation began. The record is needed only for the replicas that have not
    /// taken part since, so a restart during a long wait for the store does not make it overdue.
    pub at_start: (Incarnation, Age),
}

impl DueAge {
    pub fn begin_incarnation(&mut self) {
        self.at_start = self.latest;
    }

    pub fn raised_to(self, age: (Incarnation, Age)) -> DueAge {
        DueAge { latest: self.latest.max(age), ..self }
    }

    pub fn with_overdue_under(self, mark: Option<u64>) -> DueAge {
        DueAge { overdue_under: mark, ..self }
    }

    /// Whether nothing is due in the store that has this mark. `accept-archive` draws a new mark, which excuses the record
    /// only if that was overdue already. An order that accepts an emptied or restored store says nothing about this disk.
    pub fn is_excused_under(self, mark: u64) -> bool {
        self.overdue_under.is_some_and(|it| it != mark)
    }
}

/// The ages that this run has saved lately, each with its time.
#[derive(Default)]
pub struct RecentAges(VecDeque<(Time, (Incarnation, Age))>);

impl RecentAges {
    /// Takes the age that is saved now, and returns one that has just become `lag` old.
    pub fn advance(
        &mut self,
        now: Time,
        saved: (Incarnation, Age),
        lag: Duration,
    ) -> Option<(Incarnation, Age)> {
        if saved.1 > 0 && self.0.back().is_none_or(|&(at, _)| now - at >= lag / STEPS) {
            self.0.push_back((now, saved));
        }
        self.0.pop_front_if(|(at, _)| now - *at >= lag).map(|(_, age)| age)
    }
}
