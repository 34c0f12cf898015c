//! The queues of connections that may have something to be sent. A connection is in each at most
//! once, and being there for no reason is harmless.

use crate::{ConnId, Lane};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Lanes {
    queues: [VecDeque<ConnId>; Lane::ALL.len()],
    /// For each connection, a bit for each lane that it is in.
    queued: Vec<u8>,
}

impl Lanes {
    pub fn push(&mut self, lane: Lane, conn: ConnId) {
        if self.queued.len() <= conn.0 {
            self.queued.resize(conn.0 + 1, 0);
        }
        let bit = 1 << lane as u8;
        if self.queued[conn.0] & bit == 0 {
            self.queued[conn.0] |= bit;
            self.queues[lane as usize].push_back(conn);
        }
    }

    pub fn pop(&mut self, lane: Lane) -> Option<ConnId> {
        let conn = self.queues[lane as usize].pop_front()?;
        self.queued[conn.0] &= !(1 << lane as u8);
        Some(conn)
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }
}
