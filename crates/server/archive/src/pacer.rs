//! A rate limit that several tasks can share.

use std::sync::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// Spaces out pieces of work. Each reserves the time that it takes at the allowed rate, and waits
/// until the earlier reservations have passed.
#[derive(Default)]
pub struct Pacer {
    booked_until: Mutex<Option<Instant>>,
}

impl Pacer {
    pub async fn book(&self, worth: Duration) {
        let now = Instant::now();
        let start = {
            let mut booked_until = self.booked_until.lock().expect("no holder panics");
            let start = booked_until.map_or(now, |until| until.max(now));
            *booked_until = Some(start + worth);
            start
        };
        if start > now {
            tokio::time::sleep_until(start).await;
        }
    }
}
