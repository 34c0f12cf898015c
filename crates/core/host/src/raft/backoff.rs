//! How long a replica waits between attempts to hand its group over.

use ironfield_protocol::Time;
use std::time::Duration;

/// The wait after an attempt doubles from the first of these to the second.
const BACKOFF_MIN: Duration = Duration::from_secs(1);

const BACKOFF_MAX: Duration = Duration::from_secs(3600);

/// The backoff starts afresh once no attempt has been wanted for this long.
const BACKOFF_RESET_AFTER: Duration = Duration::from_secs(60);

/// How soon one replica may next try a handover, for each reason. It outlives the leader's term,
/// since a handover ends the term whether it works or not.
#[derive(Default)]
pub struct HandoverBackoff(pub [Backoff; 4]);

#[derive(Default)]
pub struct Backoff {
    wait: Duration,
    pub until: Time,
}

impl Backoff {
    pub fn note_attempt(&mut self, now: Time) {
        if now - self.until > BACKOFF_RESET_AFTER {
            self.wait = Duration::ZERO;
        }
        self.wait = (2 * self.wait).clamp(BACKOFF_MIN, BACKOFF_MAX);
        self.until = now + self.wait;
    }
}
