//! What every machine, bot and matchmaker of a run shares.

use crate::event_queue::{Event, EventQueue};
use crate::fault::{Planned, Target};
use crate::load::Capacity;
use crate::net::Net;
use crate::operator::knowledge::Operator;
use crate::oracle::Oracle;
use crate::scenario::{FaultMode, MatchPlan, Scenario};
use crate::wire::{MACHINES_MAX, node};
use ironfield_core_host::Member;
use ironfield_core_origin::Answer;
use ironfield_protocol::Time;
use ironfield_protocol::format::Format;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The state that machines, bots and matchmakers share.
pub struct World<'a> {
    pub scenario: &'a Scenario,
    /// The scenario's matches, and then their forks and those that resume one that was cut off.
    pub plans: Vec<MatchPlan>,
    pub events: EventQueue,
    pub net: Net,
    pub cache: Cache,
    /// The one-way delay of each bot's paths.
    pub bot_delays: Vec<Duration>,
    pub capacity: Capacity,
    pub oracle: Oracle,
    pub operator: Operator,
    pub builds: Builds,
    pub archive_down: bool,
    pub a_disk_has_filled: bool,
    /// How far every server's clock has jumped through [`Fault::SkipTime`](crate::Fault::SkipTime).
    pub skipped: Duration,
    /// A fault that waits for a [`Target::Busy`].
    pub armed_fault: Option<Planned>,
}

impl World<'_> {
    /// How many of the hosts have joined the cell by now.
    pub fn roster(&self) -> usize {
        self.scenario.hosts - usize::from(self.events.now < Time::ZERO + self.scenario.last_host_at)
    }

    /// Those of them that are on the list of members.
    pub fn listed(&self) -> impl Iterator<Item = usize> {
        (0..self.roster()).filter(|at| !self.operator.departures.unlisted.contains(at))
    }

    /// How the list of members describes a host.
    pub fn member(&self, at: usize) -> Member {
        Member {
            id: node(at),
            machine: format!("m{at}"),
            zone: format!("z{}", at % self.scenario.zones),
        }
    }

    /// Draws the delay of a new connection between servers. When faults overlap, a few connections
    /// are slow, so that messages overtake each other.
    pub fn upstream_delay(&mut self) -> Duration {
        let stormy = self.scenario.fault_mode == FaultMode::Overlapping;
        let slow = stormy && self.events.one_in(12);
        self.scenario.upstream_delay
            + if slow { self.events.some_ms(0..60) } else { Duration::ZERO }
    }

    pub fn trigger_armed_fault(&mut self, machine: usize) {
        let at = self.events.now + self.events.some_ms(0..4);
        if let Some(planned) =
            self.armed_fault.take().filter(|_| at < Time::ZERO + self.scenario.heal_at)
        {
            self.events
                .at(at, Event::Fault(Planned { target: Target::Machine(machine), ..planned }));
        }
    }
}

/// What has been seen of the machines' builds, from outside their cores.
pub struct Builds {
    /// The host that was last given `init`. It uses a format at once, if all that it has heard speak it.
    pub founder: Option<usize>,
    /// The build that each machine runs, or last ran.
    pub(crate) running: [Format; MACHINES_MAX],
    /// The build that each machine will run from its next start on.
    pub(crate) installed: [Format; MACHINES_MAX],
    /// The newest build that each machine has ever run.
    pub(crate) ever_run: [Format; MACHINES_MAX],
    /// The newest format that each host has adopted, and that any host has used.
    pub(crate) adopted: [Format; MACHINES_MAX],
    pub in_use: Format,
    /// The build that the cell is founded with, whose format it takes up at once.
    pub(crate) first: Format,
    /// The format that each host found on its disk at its last start, as adopted already.
    pub(crate) restored: [Format; MACHINES_MAX],
    /// Whether each machine has ever had a frame from each other one.
    pub(crate) has_heard: [[bool; MACHINES_MAX]; MACHINES_MAX],
    /// The hosts whose loss has been accepted, which hold no format back.
    pub written_off: BTreeSet<usize>,
}

#[derive(Default)]
pub struct Cache {
    pub(crate) kept: BTreeMap<String, (Answer, Time)>,
    /// Every file that an origin has called immutable.
    pub(crate) immutable: BTreeMap<String, Vec<u8>>,
}
