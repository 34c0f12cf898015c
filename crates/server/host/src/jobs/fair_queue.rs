//! A queue in which the room that has used least time goes first.
//!
//! Any player can cause scans of its room's reports, and all rooms share one thread for them. In order
//! of arrival, a few hostile matches could keep an honest match's scan waiting past its deadline.

use ironfield_protocol::MatchId;
use std::collections::HashMap;
use std::time::Duration;

/// Every room's use is halved each time that the rooms together have used this much.
const HALF_LIFE: Duration = Duration::from_secs(60);

pub struct FairQueue<T> {
    waiting: Vec<(MatchId, T)>,
    used: HashMap<MatchId, Duration>,
    used_since_halving: Duration,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        FairQueue { waiting: Vec::new(), used: HashMap::new(), used_since_halving: Duration::ZERO }
    }
}

impl<T> FairQueue<T> {
    pub fn push(&mut self, room: MatchId, job: T) {
        self.waiting.push((room, job));
    }

    /// Takes the oldest job of the room that has used least time.
    pub fn pop(&mut self) -> Option<(MatchId, T)> {
        let at = (0..self.waiting.len()).min_by_key(|&at| self.used.get(&self.waiting[at].0))?;
        Some(self.waiting.remove(at))
    }

    /// Notes how long a job of this room took.
    pub fn charge(&mut self, room: MatchId, took: Duration) {
        *self.used.entry(room).or_default() += took;
        self.used_since_halving += took;
        if self.used_since_halving >= HALF_LIFE {
            self.used_since_halving = Duration::ZERO;
            self.used.values_mut().for_each(|used| *used /= 2);
            self.used.retain(|_, used| *used >= Duration::from_millis(1));
        }
    }
}

#[test]
fn an_honest_rooms_scan_does_not_wait_behind_those_of_hostile_rooms() {
    let (mut queue, honest) = (FairQueue::default(), MatchId([0; 16]));
    (1..=200).map(|n| MatchId([n; 16])).for_each(|hostile| queue.push(hostile, ()));
    // Each scan takes 50 ms. A hostile room asks again at once, and the honest one once a minute.
    for scan in 1..=12_000 {
        let is_due = scan % 1200 == 0;
        if is_due {
            queue.push(honest, ());
        }
        let (room, ()) = queue.pop().unwrap();
        assert_eq!(room == honest, is_due, "scan {scan}");
        queue.charge(room, Duration::from_millis(50));
        if room != honest {
            queue.push(room, ());
        }
    }
}
