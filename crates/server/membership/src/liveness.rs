//! The outcomes of this node's calls, shared by its threads.

use crate::sync::Timed;
use ironfield_core_membership::Calls;
use ironfield_protocol::NodeInfo;
use std::time::Duration;

/// [`Calls`] at the present time.
#[derive(Default)]
pub struct Liveness(Timed<Calls>);

impl Liveness {
    pub fn on_call(&self, url: &str, answered: bool) {
        self.0.with(|calls, now| calls.on_call(now, url, answered));
    }

    pub fn on_answer_after(&self, url: &str, took: Duration) {
        self.0.with(|calls, now| calls.on_answer_after(now, url, took));
    }

    pub fn suspects_url(&self, url: &str) -> bool {
        self.0.with(|calls, now| calls.suspects(now, url))
    }

    /// The same for a node's advertised API.
    pub fn suspects(&self, node: &NodeInfo) -> bool {
        node.api.as_deref().is_none_or(|url| self.suspects_url(url))
    }

    pub fn round_trip(&self, urls: &[String]) -> Option<Duration> {
        self.0.with(|calls, now| calls.round_trip(now, urls))
    }

    pub fn have_all_failed(&self, urls: &[String]) -> bool {
        self.0.with(|calls, _| calls.have_all_failed(urls))
    }

    pub fn put_failed_last(&self, urls: &mut [String]) {
        self.0.with(|calls, _| calls.put_failed_last(urls));
    }
}
