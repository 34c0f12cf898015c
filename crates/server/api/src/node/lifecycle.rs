//! How far this process has come: it starts, catches up, may ask to drain, and drains.

use super::readiness::Readiness;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// Only asking is ever undone. A node that asks and then drains counts as leaving throughout.
pub struct Lifecycle {
    /// The program's version and commit.
    pub build: &'static str,
    pub readiness: Readiness,
    started: Instant,
    has_caught_up: AtomicBool,
    drains_asked: AtomicUsize,
    is_draining: AtomicBool,
}

/// Counts one request to drain this node, for as long as it lives.
pub struct Asking<'a>(&'a Lifecycle);

impl Lifecycle {
    pub fn start(build: &'static str) -> Lifecycle {
        let (readiness, has_caught_up, drains_asked, is_draining) = Default::default();
        Lifecycle {
            build,
            readiness,
            started: Instant::now(),
            has_caught_up,
            drains_asked,
            is_draining,
        }
    }

    pub fn uptime(&self) -> Duration {
        self.started.elapsed()
    }

    /// Whether each of this host's groups has counted it as current since it started.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(SeqCst)
    }

    pub fn note_caught_up(&self) {
        let had_caught_up = self.has_caught_up.swap(true, SeqCst);
        debug_assert!(!had_caught_up, "a host catches up once after each start");
    }

    pub fn ask_to_drain(&self) -> Asking<'_> {
        self.drains_asked.fetch_add(1, SeqCst);
        Asking(self)
    }

    pub fn begin_draining(&self) {
        self.is_draining.store(true, SeqCst);
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(SeqCst)
    }

    /// Whether this node is draining, or is asking whether it may.
    pub fn is_leaving(&self) -> bool {
        // A request ends only after its drain has begun, so the requests must be read first.
        self.drains_asked.load(SeqCst) > 0 || self.is_draining()
    }
}

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        let asked = self.0.drains_asked.fetch_sub(1, SeqCst);
        debug_assert!(asked > 0, "each request is counted until it ends");
    }
}

#[test]
fn a_node_is_leaving_while_any_request_lasts_and_for_good_once_it_drains() {
    let node = Lifecycle::start("");
    let (first, second) = (node.ask_to_drain(), node.ask_to_drain());
    drop(first);
    assert!(node.is_leaving() && !node.is_draining());
    drop(second);
    assert!(!node.is_leaving());
    let granted = node.ask_to_drain();
    node.begin_draining();
    drop(granted);
    assert!(node.is_leaving());
}
