//! Threads that take turns at a process's crowds.
//!
//! On a full machine a thread often waits for its core while another core is idle. Its bots would wait
//! with it, and the servers would be blamed. Here it holds up one small crowd, and others serve the rest.
//!
//! A crowd is looked at once a tick, and takes all that has arrived: waking for each packet would cost
//! more than the bots do.

use super::crowd::{Crowd, Pass};
use crate::clock;
use crate::tally::Tally;
use anyhow::Result;
use ironfield_protocol::Time;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Replays take part of the spare time. With all of it they would fill the machine.
const REST_AFTER_REPLAYING: Duration = Duration::from_millis(1);

pub struct Pool<'a> {
    tick: Duration,
    berths: Vec<Berth<'a>>,
}

struct Berth<'a> {
    crowd: Mutex<Crowd<'a>>,
    /// In nanoseconds, or one of the two below. Only the thread that has taken it locks the crowd.
    due: AtomicU64,
}

const TAKEN: u64 = u64::MAX - 1;
const OVER: u64 = u64::MAX;

impl<'a> Pool<'a> {
    pub fn new(crowds: Vec<Crowd<'a>>, tick: Duration) -> Pool<'a> {
        let berth = |crowd| Berth { crowd: Mutex::new(crowd), due: AtomicU64::new(0) };
        Pool { tick, berths: crowds.into_iter().map(berth).collect() }
    }

    /// One thread's work, until every crowd has gone home.
    pub fn serve(&self) -> Result<()> {
        let mut rests_until = None;
        while self.berths.iter().any(|berth| berth.due.load(Relaxed) != OVER) {
            let began = clock::now();
            let Some(berth) = self.take_most_overdue(began) else {
                clock::sleep_until(rests_until.unwrap_or(began + self.tick));
                rests_until = None;
                continue;
            };
            let pass = crate::lock(&berth.crowd).pass(began);
            let due = match pass {
                Ok(Pass::Level) => (began + self.tick).as_nanos(),
                Ok(Pass::Behind | Pass::Replaying) => clock::now().as_nanos(),
                Ok(Pass::Over) | Err(_) => OVER,
            };
            berth.due.store(due, Relaxed);
            rests_until = rests_until.filter(|&at| at > began).or(Some(began + self.tick));
            if pass? == Pass::Replaying {
                std::thread::sleep(REST_AFTER_REPLAYING);
            }
        }
        Ok(())
    }

    fn take_most_overdue(&self, now: Time) -> Option<&Berth<'a>> {
        loop {
            let dues = self.berths.iter().map(|berth| (berth.due.load(Relaxed), berth));
            let (due, berth) =
                dues.min_by_key(|&(due, _)| due).filter(|it| it.0 <= now.as_nanos())?;
            if berth.due.compare_exchange(due, TAKEN, Relaxed, Relaxed).is_ok() {
                return Some(berth);
            }
        }
    }

    pub fn into_tallies(self) -> impl Iterator<Item = Tally> {
        let crowd = |berth: Berth<'a>| berth.crowd.into_inner().expect("a panic has been reported");
        self.berths.into_iter().map(crowd).map(Crowd::into_tally)
    }
}
