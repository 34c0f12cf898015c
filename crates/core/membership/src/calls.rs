//! Which nodes have been answering this one's calls.
//!
//! This only guides which node to try first. Nothing that is saved depends on it, so being out of date costs time and
//! no more.

use ironfield_protocol::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// How long an address is suspected after a call to it has failed, unless another succeeds.
const SUSPECT_FOR: Duration = Duration::from_secs(10);

/// How long such an address is tried after the others. A request has time for only a few dead hosts, so
/// the next must not begin with the same ones, however much later it comes.
const TRIED_LAST_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

/// For this long after an answer, the network will not hold up a first packet to the same place.
const PATH_WARM_FOR: Duration = Duration::from_secs(15);

/// The outcomes of this node's latest calls. The keys are APIs' URLs, because nodes of other cells are known only
/// by those.
#[derive(Default)]
pub struct Calls {
    failed_at: BTreeMap<String, Time>,
    /// When each last answered, and its quickest answer since the path became warm.
    answers: BTreeMap<String, (Time, Duration)>,
}

impl Calls {
    /// Records whether a call to the API at `url` got an answer.
    pub fn on_call(&mut self, now: Time, url: &str, answered: bool) {
        if answered {
            self.failed_at.remove(url);
        } else {
            self.failed_at.retain(|_, at| now - *at < TRIED_LAST_FOR);
            self.failed_at.insert(url.into(), now);
        }
    }

    /// Whether the latest call to `url` failed, and was recent.
    pub fn suspects(&self, now: Time, url: &str) -> bool {
        self.failed_at.get(url).is_some_and(|&at| now - at < SUSPECT_FOR)
    }

    pub fn on_answer_after(&mut self, now: Time, url: &str, took: Duration) {
        match self.answers.get_mut(url).filter(|(at, _)| now - *at < PATH_WARM_FOR) {
            Some(known) => *known = (now, took.min(known.1)),
            None => {
                self.answers.retain(|_, (at, _)| now - *at < PATH_WARM_FOR);
                self.answers.insert(url.into(), (now, took));
            }
        }
    }

    /// An upper bound on the round trip to one cell's `urls`, if any of them has just answered.
    pub fn round_trip(&self, now: Time, urls: &[String]) -> Option<Duration> {
        let known = urls.iter().filter_map(|url| self.answers.get(url));
        known.filter(|(at, _)| now - *at < PATH_WARM_FOR).map(|&(_, took)| took).min()
    }

    /// Whether the latest call to each of `urls` failed, however long ago.
    pub fn have_all_failed(&self, urls: &[String]) -> bool {
        !urls.is_empty() && urls.iter().all(|url| self.failed_at.contains_key(url))
    }

    /// Moves the URLs whose latest call failed to the end, and the latest to fail to the very end.
    pub fn put_failed_last(&self, urls: &mut [String]) {
        urls.sort_by_key(|url| self.failed_at.get(url).copied());
    }
}

#[test]
fn hosts_that_failed_are_tried_last_even_when_they_are_no_longer_suspected() {
    let (mut calls, now) = (Calls::default(), Time::ZERO + SUSPECT_FOR);
    calls.on_call(Time::ZERO, "b", false);
    calls.on_call(now, "a", false);
    assert!(calls.suspects(now, "a") && !calls.suspects(now, "b"));
    let mut urls = ["a", "b", "c", "d"].map(String::from);
    calls.put_failed_last(&mut urls);
    assert_eq!(urls, ["c", "d", "b", "a"]);
}
