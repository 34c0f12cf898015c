//! One run of a process on a machine, to which its events belong.

use crate::event_queue::Event;
use crate::events::ProcessEvent;
use crate::world::World;
use ironfield_protocol::Time;
use std::time::Duration;

/// One run of the process on a machine. Its drivers use it to tell the time and to schedule events.
#[derive(Clone, Copy)]
pub struct Process {
    pub machine: usize,
    pub(crate) start: u32,
    /// What the process's clock would have read at true time 0.
    pub(crate) origin: Duration,
    /// The clock runs slow by one part in this many. No clock runs fast, because no host could then
    /// keep P9 (never faster).
    pub(crate) loses_one_in: u64,
}

impl Process {
    pub fn now(self, world: &World) -> Time {
        let nanos = world.events.now.as_nanos();
        Time::from_nanos(nanos - nanos / self.loses_one_in) + self.origin + world.skipped
    }

    pub fn schedule(self, wait: Duration, event: ProcessEvent, world: &mut World) {
        let Process { machine, start, .. } = self;
        world.events.after(wait, Event::Process { machine, start, event });
    }
}
