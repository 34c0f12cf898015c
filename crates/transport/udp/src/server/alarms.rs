//! When each connection next needs attention. Nearly every packet moves a deadline and nearly none
//! is reached, so setting one is a store, and finding those that are due is a scan of the lot.

use ironfield_protocol::Time;

#[derive(Default)]
pub struct Alarms {
    by_slot: Vec<Time>,
    /// No later than any of them.
    earliest: Time,
}

impl Alarms {
    pub fn set(&mut self, slot: usize, at: Time) {
        self.by_slot.resize(self.by_slot.len().max(slot + 1), Time::NEVER);
        self.by_slot[slot] = at;
        self.earliest = self.earliest.min(at);
    }

    pub fn earliest(&self) -> Time {
        self.earliest
    }

    /// Clears the alarms that are due, and names their slots.
    pub fn ring(&mut self, now: Time, mut due: impl FnMut(usize)) {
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
