//! A queue of jobs, ordered by when they are due, that a pool of threads serves.

use crate::{clock, lock};
use ironfield_protocol::Time;
use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::Duration;

pub struct JobQueue<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
}

struct State<T> {
    jobs: BTreeMap<(Time, u64), T>,
    posted: u64,
    running: usize,
    /// Whether some thread is waiting for the first job's time. The rest sleep until they are
    /// woken.
    timed: bool,
    closed: bool,
}

impl<T> JobQueue<T> {
    pub fn new() -> JobQueue<T> {
        let state =
            State { jobs: BTreeMap::new(), posted: 0, running: 0, timed: false, closed: false };
        JobQueue { state: Mutex::new(state), changed: Condvar::new() }
    }

    pub fn post(&self, due: Time, job: T) {
        let mut state = lock(&self.state);
        state.posted += 1;
        let key = (due, state.posted);
        state.jobs.insert(key, job);
        if state.jobs.first_key_value().is_some_and(|(first, _)| *first == key) {
            state.timed = false;
            self.changed.notify_one();
        }
    }

    /// Does each job as it falls due, until the queue is closed.
    pub fn serve(&self, mut work: impl FnMut(T)) {
        let mut state = lock(&self.state);
        while !state.closed {
            let due = state.jobs.first_key_value().map(|((due, _), _)| *due);
            let wait = due.map_or(Duration::MAX, |due| due - clock::now());
            if wait.is_zero()
                && let Some((_, job)) = state.jobs.pop_first()
            {
                state.running += 1;
                drop(state);
                self.changed.notify_one();
                work(job);
                state = lock(&self.state);
                state.running -= 1;
            } else if due.is_none() || std::mem::replace(&mut state.timed, true) {
                state = self.changed.wait(state).unwrap_or_else(PoisonError::into_inner);
            } else {
                (state, _) =
                    self.changed.wait_timeout(state, wait).unwrap_or_else(PoisonError::into_inner);
                state.timed = false;
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        let state = lock(&self.state);
        state.jobs.is_empty() && state.running == 0
    }

    pub fn close(&self) {
        lock(&self.state).closed = true;
        self.changed.notify_all();
    }
}
