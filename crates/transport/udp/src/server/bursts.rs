//! Keeps packets that overtake each other from passing for lost.
//!
//! A large write leaves as a burst of packets, which any jitter shuffles, and so are their acknowledgements. Half
//! way through it many seem to be missing, at all the clients of a large match at once. So such a connection's
//! runs of packets are added up, and count only when the burst is over.

use crate::loss::{Loss, Losses};
use ironfield_protocol::Time;
use std::time::Duration;

/// A burst is over once its client has been silent for this long.
const OVER_AFTER: Duration = Duration::from_millis(50);
/// A client that is never silent still has its losses counted this often.
const HELD_FOR_MAX: Duration = Duration::from_millis(200);
/// How long after a large write its packets may be reported.
const REPORTED_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Bursts {
    has_written: bool,
    held: Option<Box<Held>>,
}

struct Held {
    losses: Losses,
    first_at: Time,
    last_at: Time,
    /// Until when further runs are held too.
    until: Time,
}

impl Bursts {
    /// Notes a write that takes more than one packet.
    pub fn note_large_write(&mut self) {
        self.has_written = true;
    }

    /// Takes what a packet has shown, and returns the runs that count now.
    pub fn sift(&mut self, now: Time, losses: Losses) -> Option<Losses> {
        let until = std::mem::take(&mut self.has_written).then(|| now + REPORTED_WITHIN);
        let Some(held) = &mut self.held else {
            self.held =
                until.map(|until| Box::new(Held { losses, first_at: now, last_at: now, until }));
            return until.is_none().then_some(losses);
        };
        held.until = until.unwrap_or(held.until);
        let silence = now - std::mem::replace(&mut held.last_at, now);
        if now < held.until && (silence >= OVER_AFTER || now - held.first_at >= HELD_FOR_MAX) {
            held.first_at = now;
            return Some(std::mem::replace(&mut held.losses, losses));
        }
        extend(&mut held.losses.inbound, losses.inbound);
        extend(&mut held.losses.outbound, losses.outbound);
        self.held.take_if(|held| now >= held.until).map(|held| held.losses)
    }
}

/// A packet that was overtaken reports nothing, so `next` may be empty, and so may `run`.
fn extend(run: &mut Loss, next: Loss) {
    if run.packets == 0 && run.missed == 0 {
        run.since = next.since;
    }
    if next.packets > 0 {
        run.passed_at = next.passed_at;
    }
    run.packets = run.packets.saturating_add(next.packets);
    run.missed = run.missed.saturating_add(next.missed);
    run.queueing = next.queueing.or(run.queueing);
}
