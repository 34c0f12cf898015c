//! A precise timer for a thread that polls.
//!
//! A poll's own timeout is rounded up to a millisecond, which is a quarter of the lateness that a
//! group's schedule tolerates. It is also armed again at every wait. This timer is exact, and is
//! set only when its time changes.

use crate::clock;
use ironfield_protocol::Time;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

/// A `timerfd` that is registered with a thread's poll.
pub struct Timer {
    fd: OwnedFd,
    set_for: Time,
}

impl Timer {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Timer> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let fd = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        registry.register(&mut SourceFd(&fd.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Timer { fd, set_for: Time::ZERO })
    }

    /// Sets the timer for `deadline`, and returns the timeout to poll with. That is `None` whenever
    /// the timer will end the poll.
    pub fn timeout_for(&mut self, deadline: Time) -> Option<Duration> {
        let wait = clock::until(deadline);
        if wait.is_zero() {
            return Some(wait);
        }
        if self.set_for != deadline {
            let it_value =
                Timespec { tv_sec: wait.as_secs() as _, tv_nsec: wait.subsec_nanos() as _ };
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            if rustix::time::timerfd_settime(&self.fd, TimerfdTimerFlags::empty(), &once).is_err() {
                return Some(wait);
            }
            self.set_for = deadline;
        }
        None
    }
}
