//! The time at which each connection next needs attention.
//!
//! Nearly every packet moves a deadline, and very few deadlines are reached. So they are kept in a
//! plain array, where setting one is a single store, and the whole array is scanned when one is
//! due.

use ironfield_protocol::Time;

#[derive(Default)]
pub struct Alarms {
    by_slot: Vec<Time>,
    /// A time that is no later than any alarm.
    earliest: Time,
}

impl Alarms {
    pub fn set(&mut self, slot: usize, at: Time) {
        if slot >= self.by_slot.len() {
            self.by_slot.resize(slot + 1, Time::NEVER);
        }
        self.by_slot[slot] = at;
        self.earliest = self.earliest.min(at);
    }

    pub fn prefetch(&self, slot: usize) {
        self.by_slot.get(slot).into_iter().for_each(ironfield_prefetch::value);
    }

    pub fn earliest(&self) -> Time {
        self.earliest
    }

    /// Clears the alarms that are due, and calls `due` with the slot of each.
    pub fn take_due(&mut self, now: Time, mut due: impl FnMut(usize)) {
        if now < self.earliest {
            return;
        }
        self.earliest = Time::NEVER;
        for (slot, at) in self.by_slot.iter_mut().enumerate() {
            if *at <= now {
                *at = Time::NEVER;
                due(slot);
            }
            self.earliest = self.earliest.min(*at);
        }
    }
}
