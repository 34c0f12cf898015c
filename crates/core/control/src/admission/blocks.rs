//! Lets a node issue spectators' passes without asking the coordinator about each.
//!
//! While a cell has plenty of room, its coordinator sets a *block* of places aside for each node that asks. The node
//! issues passes from its block, and reports them when it renews the block. So every pass is counted at all times:
//! first as part of a block, and then by itself. A cell that is nearly full grants no block, and counts exactly.

use crate::admission::demand::{RequestId, Watched};
use ironfield_protocol::{NodeId, Time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The places in a block.
pub const PLACES: u32 = 256;

/// A larger request asks the coordinator, which then costs little for each pass.
const REQUEST_MAX: u32 = 16;

/// A node that is issuing passes renews its block this often, or when half of it is used.
pub const RENEW_EVERY: Duration = Duration::from_secs(1);

/// A node uses a block for this long after it asked for it.
const USABLE_FOR: Duration = Duration::from_secs(2);

/// The coordinator counts a block for longer, which leaves time to report its last passes.
pub const COUNTED_FOR: Duration = Duration::from_secs(4);

/// The passes of one request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub count: u32,
    pub watched: Watched,
    pub request: RequestId,
}

/// A node's report of the passes that it has issued from its block, and its request for a new one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    pub node: NodeId,
    pub issued: Vec<Grant>,
    /// Of the matches that spectators have lately asked for, the one that sends each the most packets.
    pub costliest: Watched,
}

/// One node's block.
#[derive(Default)]
pub struct Block {
    left: u32,
    packets_per_s: u32,
    until: Time,
    unreported: Vec<Grant>,
    costliest: Option<Watched>,
}

impl Block {
    /// Takes places from the block, if it has them. Otherwise the caller must ask the coordinator.
    pub fn take(&mut self, now: Time, grant: Grant) -> bool {
        if grant.count > REQUEST_MAX {
            return false;
        }
        let asked_for = self.costliest.into_iter().chain([grant.watched]);
        self.costliest = asked_for.max_by_key(|it| it.packets_per_s);
        let fits = now < self.until
            && grant.count <= self.left
            && grant.watched.packets_per_s <= self.packets_per_s;
        if fits {
            self.left -= grant.count;
            self.unreported.push(grant);
        }
        fits
    }

    /// Gives up the unreported places of a request that has failed.
    pub fn release(&mut self, request: RequestId) {
        self.unreported.retain(|it| it.request != request);
    }

    /// Whether the block should be renewed at once, before it runs out.
    pub fn is_half_used(&self) -> bool {
        2 * self.unreported_places() >= PLACES
    }

    /// Begins a renewal, unless no pass has been asked for since the last. Only one may be under way.
    pub fn renew(&mut self, node: NodeId) -> Option<Renewal> {
        let costliest = self.costliest.take()?;
        Some(Renewal { node, issued: std::mem::take(&mut self.unreported), costliest })
    }

    /// Takes the answer to a renewal that was sent at `asked_at`.
    pub fn on_renewed(&mut self, asked_at: Time, renewal: &Renewal, is_granted: bool) {
        // Passes that were issued meanwhile are part of the new block, since that has replaced the old one.
        self.left = if is_granted { PLACES - self.unreported_places() } else { 0 };
        (self.packets_per_s, self.until) = (renewal.costliest.packets_per_s, asked_at + USABLE_FOR);
    }

    fn unreported_places(&self) -> u32 {
        let places = self.unreported.iter().map(|it| it.count).sum();
        assert!(places <= PLACES, "a node has issued more passes than its block has places");
        places
    }
}
