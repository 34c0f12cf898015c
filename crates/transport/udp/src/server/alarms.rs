//! The time at which each connection next needs attention.
//!
//! Nearly every packet moves a deadline, and very few deadlines are reached. So they are kept in a
//! plain array, where setting one is a single store. A block of the array is scanned when one of its
//! alarms may be due.

use ironfield_protocol::Time;

const BLOCK: usize = 16;

#[derive(Default)]
pub struct Alarms {
    by_slot: Vec<Time>,
    /// A time that is no later than any alarm.
    earliest: Time,
    /// The same for each block.
    by_block: Vec<Time>,
}

impl Alarms {
    pub fn set(&mut self, slot: usize, at: Time) {
        if slot >= self.by_slot.len() {
            self.by_slot.resize(slot + 1, Time::NEVER);
            self.by_block.resize(slot / BLOCK + 1, Time::NEVER);
        }
        self.by_slot[slot] = at;
        self.by_block[slot / BLOCK] = self.by_block[slot / BLOCK].min(at);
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
        for (block, earliest) in self.by_block.iter_mut().enumerate() {
            if *earliest <= now {
                *earliest = Time::NEVER;
                let first = block * BLOCK;
                for (slot, at) in (first..first + BLOCK).zip(&mut self.by_slot[first..]) {
                    if *at <= now {
                        *at = Time::NEVER;
                        due(slot);
                    }
                    *earliest = (*earliest).min(*at);
                }
            }
            self.earliest = self.earliest.min(*earliest);
        }
    }
}
