//! Limits how many bookmarks a host saves for each key.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A host saves this many for a key at once, and then one in each period. A reader needs one for every
/// 3,000 streams.
const BURST: u32 = 20;
const PERIOD: Duration = Duration::from_secs(300);

/// For each key that has used some of its burst, when all of that is allowed again.
#[derive(Default)]
pub struct Allowance(Mutex<BTreeMap<String, Instant>>);

impl Allowance {
    pub fn is_left(&self, key: &str) -> bool {
        let whole_at = self.0.lock().expect("no holder panics");
        whole_at.get(key).is_none_or(|&it| it <= Instant::now() + PERIOD * (BURST - 1))
    }

    pub fn spend(&self, key: &str) {
        let (mut whole_at, now) = (self.0.lock().expect("no holder panics"), Instant::now());
        whole_at.retain(|_, &mut it| it > now);
        *whole_at.entry(key.into()).or_insert(now) += PERIOD;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_saves_only_so_many_bookmarks_at_once() {
        let allowance = Allowance::default();
        let saved =
            (0..100).take_while(|_| allowance.is_left("key")).map(|_| allowance.spend("key"));
        assert_eq!(saved.count(), BURST as usize);
    }
}
