//! Counts the bytes that wait for clients' sockets.
//!
//! One pass can leave any number of displaced connections behind, each with bytes that it never reads.
//! So the connections that are closing have a budget apart, and cannot have anybody refused.

use ironfield_core_edge::ConnId;
use std::collections::BTreeSet;

/// What one connection has been counted for.
#[derive(Clone, Copy, Default)]
pub struct Counted {
    pub bytes: usize,
    pub is_closing: bool,
}

pub struct Unsent {
    /// The budget of the open connections. Those that are closing have a quarter as much.
    bytes_max: usize,
    open_bytes: usize,
    closing_bytes: usize,
    closing: BTreeSet<(usize, ConnId)>,
}

impl Unsent {
    pub fn new(bytes_max: usize) -> Unsent {
        Unsent { bytes_max, open_bytes: 0, closing_bytes: 0, closing: BTreeSet::new() }
    }

    /// Replaces what a connection is counted for.
    pub fn count(&mut self, id: ConnId, counted: &mut Counted, new: Counted) {
        let old = std::mem::replace(counted, new);
        if old.is_closing {
            self.closing_bytes -= old.bytes;
            self.closing.remove(&(old.bytes, id));
        } else {
            self.open_bytes -= old.bytes;
        }
        if new.is_closing {
            self.closing_bytes += new.bytes;
            self.closing.insert((new.bytes, id));
        } else {
            self.open_bytes += new.bytes;
        }
    }

    pub fn is_over_budget(&self) -> bool {
        self.open_bytes > self.bytes_max
    }

    /// The closing connection that holds most, if those are over their budget.
    pub fn victim(&self) -> Option<ConnId> {
        self.closing.last().filter(|_| self.closing_bytes > self.bytes_max / 4).map(|&(_, id)| id)
    }
}
