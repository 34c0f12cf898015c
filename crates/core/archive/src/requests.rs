//! Decides when to stop waiting for a request to the store.
//!
//! A request may never be answered although the store is up, as when a proxy's backend dies. Its upload cannot be
//! watched, since buffers on the way hide how far it has got. So a write counts as *stuck* once it has taken
//! unusually long, and one that began later has been answered. It is then sent again on a new connection. Each
//! further try is allowed four times as long, so a request that is merely slow gets through in the end.
//!
//! A read is never sent again. It fails soon enough, and its caller has no time for a second wait.

use ironfield_protocol::Time;
use std::time::Duration;

/// A request fails after this much silence, beyond the time for its upload. A caller of the API allows 30 s, which
/// must also cover the search for a leader.
pub const SILENCE_MAX: Duration = Duration::from_secs(20);

/// An upload fails once it has taken longer than if all of this host's together had this rate.
const BYTES_PER_S_MIN: f64 = (32 << 10) as f64;

/// The first try of a request is stuck after this long, and `RATE_MARGIN` times what its upload should take.
const STUCK_AFTER: Duration = Duration::from_secs(3);
const RATE_MARGIN: f64 = 3.0;

/// The rate that is expected until an upload has been measured. No higher one is ever expected.
const BYTES_PER_S_MAX: f64 = (16 << 20) as f64;

/// A smaller upload shows the store's latency, and not its rate.
const MEASURED_BYTES_MIN: usize = 256 << 10;

/// What one host's requests to the store have shown.
#[derive(Debug)]
pub struct Requests {
    begun: u64,
    /// The number of the newest request that has been answered.
    newest_answered: u64,
    /// How many open requests have a body.
    uploads: u32,
    /// The rate of all uploads together, when the last large one was answered.
    bytes_per_s: f64,
}

/// One try of a request. Hand it back to [`Requests::end`].
#[derive(Debug)]
pub struct Try {
    number: u64,
    began: Time,
    bytes: usize,
    /// It is `None` for a read.
    earlier_tries: Option<u32>,
    /// The most uploads that it has been seen to share the link with, itself included.
    sharers: u32,
}

/// What to do about a request that has no answer yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    Wait,
    /// Close its connection, and send it again.
    Resend,
    /// Fail it, since the store seems to be down.
    Fail,
}

impl Default for Requests {
    fn default() -> Requests {
        Requests { begun: 0, newest_answered: 0, uploads: 0, bytes_per_s: BYTES_PER_S_MAX }
    }
}

impl Requests {
    /// Notes a request with a body of this many bytes, and for a write how many `earlier_tries` have been stuck.
    pub fn begin(&mut self, now: Time, bytes: usize, earlier_tries: Option<u32>) -> Try {
        self.begun += 1;
        self.uploads += u32::from(bytes > 0);
        Try { number: self.begun, began: now, bytes, earlier_tries, sharers: self.uploads }
    }

    /// Judges a request that is still open. Call it a few times a second.
    pub fn review(&self, now: Time, open: &mut Try) -> Patience {
        open.sharers = open.sharers.max(self.uploads);
        let (waited, bytes) = ((now - open.began).as_secs_f64(), open.shared_bytes());
        let usual = STUCK_AFTER.as_secs_f64() + RATE_MARGIN * bytes / self.bytes_per_s;
        if waited >= SILENCE_MAX.as_secs_f64() + bytes / BYTES_PER_S_MIN {
            Patience::Fail
        } else if self.newest_answered > open.number
            && open.earlier_tries.is_some_and(|it| waited >= usual * 4f64.powf(it.into()))
        {
            Patience::Resend
        } else {
            Patience::Wait
        }
    }

    /// Notes that a request has been answered. A refusal says nothing of the rate, since it may come before the body has gone.
    pub fn on_answer(&mut self, now: Time, open: &Try, is_success: bool) {
        self.newest_answered = self.newest_answered.max(open.number);
        if is_success && open.bytes >= MEASURED_BYTES_MIN {
            let rate = open.shared_bytes() / (now - open.began).as_secs_f64();
            self.bytes_per_s = rate.clamp(BYTES_PER_S_MIN, BYTES_PER_S_MAX);
        }
    }

    /// Notes that a request is over, whether or not it was answered.
    pub fn end(&mut self, open: &Try) {
        self.uploads -= u32::from(open.bytes > 0);
    }
}

impl Try {
    /// How many bytes the link carries before this request's have all gone, if it is shared evenly.
    fn shared_bytes(&self) -> f64 {
        self.bytes as f64 * f64::from(self.sharers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a request that needs `takes`, beside others that are answered at once if `is_store_up`. Returns how many
    /// seconds each try lasted, and whether the last was answered.
    fn send(all: &mut Requests, bytes: usize, takes: u64, is_store_up: bool) -> (Vec<u64>, bool) {
        let (at, mut tries) = (|s| Time::ZERO + Duration::from_secs(s), Vec::new());
        loop {
            let mut open = all.begin(at(0), bytes, Some(tries.len() as u32));
            if is_store_up {
                let other = all.begin(at(0), 0, None);
                all.on_answer(at(0), &other, true);
                all.end(&other);
            }
            let verdict = (0..takes)
                .map(|s| (s, all.review(at(s), &mut open)))
                .find(|(_, verdict)| *verdict != Patience::Wait);
            if verdict.is_none() {
                all.on_answer(at(takes), &open, true);
            }
            all.end(&open);
            tries.push(verdict.map_or(takes, |(s, _)| s));
            if !matches!(verdict, Some((_, Patience::Resend))) {
                return (tries, verdict.is_none());
            }
        }
    }

    #[test]
    fn a_write_is_sent_again_only_if_a_later_one_has_been_answered() {
        assert_eq!(send(&mut Requests::default(), 0, 99, false), (vec![20], false));
        assert_eq!(send(&mut Requests::default(), 0, 99, true), (vec![3, 12, 20], false));
        assert_eq!(send(&mut Requests::default(), 2 << 20, 999, false), (vec![84], false));
    }

    #[test]
    fn a_part_gets_through_the_slowest_link_and_the_next_is_not_interrupted() {
        let mut all = Requests::default();
        assert_eq!(send(&mut all, 5 << 20, 140, true), (vec![4, 16, 63, 140], true));
        assert_eq!(send(&mut all, 5 << 20, 140, true), (vec![140], true));
    }
}
