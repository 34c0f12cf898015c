//! The simulation's true time, the queue of events that are due in it, and the one random number
//! generator. Machines' clocks differ from true time, but everything happens in its order.

use crate::commands::{CommandEvent, Step};
use crate::datagram::InFlight;
use crate::fault::{Planned, Undo};
use crate::machine::ProcessEvent;
use crate::matchmaker::MatchmakerEvent;
use crate::net::Socket;
use crate::official::OfficialEvent;
use fastrand::Rng;
use ironfield_protocol::Time;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;

pub enum Event {
    /// The oldest packet on its way to this socket has arrived.
    Arrival(Socket),
    Datagram(Box<InFlight>),
    /// An event for the process on a machine. It is dropped if that process has since been
    /// restarted.
    Process {
        machine: usize,
        start: u32,
        event: ProcessEvent,
    },
    Bot(usize),
    Matchmaker(usize, MatchmakerEvent),
    Official(usize, OfficialEvent),
    /// An event for that step of an operator's command.
    Command(usize, Step, Box<CommandEvent>),
    /// It is time for the periodic tasks: connections between servers are redialled or timed out,
    /// and the operator looks at the cell.
    Periodic,
    Fault(Planned),
    Undo(Undo),
    Heal,
}

pub struct EventQueue {
    pub now: Time,
    pub rng: Rng,
    /// Each pending event's time, its rank among events at the same time, and its slot in `events`.
    due: BinaryHeap<Reverse<(Time, u32, u32)>>,
    events: Vec<Option<Event>>,
    vacant: Vec<u32>,
    pub planned: u32,
}

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl EventQueue {
    pub fn new(seed: u64) -> EventQueue {
        let (due, events, vacant) = Default::default();
        EventQueue { now: Time::ZERO, rng: Rng::with_seed(seed), due, events, vacant, planned: 0 }
    }

    pub fn at(&mut self, time: Time, event: Event) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[slot as usize] = Some(event);
        self.planned += 1;
        self.due.push(Reverse((time.max(self.now), self.planned, slot)));
    }

    pub fn after(&mut self, wait: Duration, event: Event) {
        self.at(self.now + wait, event);
    }

    /// Moves time on to the next event, and returns that event.
    pub fn advance(&mut self) -> Option<Event> {
        let Reverse((time, _, slot)) = self.due.pop()?;
        self.now = time;
        self.vacant.push(slot);
        self.events[slot as usize].take()
    }

    pub fn one_in(&mut self, chances: u32) -> bool {
        self.rng.u32(..chances) == 0
    }

    /// Returns a random duration from this range of milliseconds.
    pub fn some_ms(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.rng.u64(range.start * 1000..range.end * 1000))
    }

    /// Returns a random duration between `typical` and one and a half times that.
    pub fn about(&mut self, typical: Duration) -> Duration {
        typical + Duration::from_nanos(self.rng.u64(..=typical.as_nanos() as u64 / 2))
    }
}
