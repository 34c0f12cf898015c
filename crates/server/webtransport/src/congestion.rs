//! The library's congestion control, with a floor under its window.
//!
//! Steady random loss takes CUBIC's window down to two packets. That is less than a round trip of turns with
//! their duplicates, so copies would queue on just the paths that need them.

use quinn::congestion::{Controller, ControllerFactory, CubicConfig};
use quinn_proto::RttEstimator;
use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

/// Makes controllers whose window is never less than it was at first, which is ten packets.
/// A connection keeps its factory until it has drained, and so it keeps whatever the factory holds.
pub struct WithFloor<T>(pub T);

impl<T> ControllerFactory for WithFloor<T> {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(Floored(Arc::new(CubicConfig::default()).build(now, mtu)))
    }
}

struct Floored(Box<dyn Controller>);

impl Controller for Floored {
    fn window(&self) -> u64 {
        self.0.window().max(self.initial_window())
    }

    fn initial_window(&self) -> u64 {
        self.0.initial_window()
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, len: u64, is_idle: bool, rtt: &RttEstimator) {
        self.0.on_ack(now, sent, len, is_idle, rtt);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, persists: bool, lost: u64) {
        self.0.on_congestion_event(now, sent, persists, lost);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.0.on_mtu_update(mtu);
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Floored(self.0.clone_box()))
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
