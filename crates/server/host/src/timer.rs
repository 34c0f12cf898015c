//! Wakes the replica thread on time.
//!
//! A poll's own timeout is rounded up to a millisecond, a quarter of the slack that a turn's pace
//! has, and is armed again at every wait. This one is exact, and is set only when its time changes.

use ironfield_protocol::Time;
use ironfield_server_net::clock;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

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

    /// Sees to it that a poll with the timeout returned ends by `deadline`.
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
