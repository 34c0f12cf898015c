//! Tells clients of the cell's new edges, once those that they know have been replaced.
//!
//! A client learns addresses only from its pass and from `Move`. If the other nodes of its pass are
//! replaced during a match, a crash of this edge would leave it nowhere to go. So when few of the edges
//! that clients know still serve, and there are new ones, every client is asked to move. That costs it
//! no turn.

use crate::conn::Cursor;
use crate::scheduler::{Class, Work};
use crate::{ConnId, Edge};
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::{EdgeAddress, NodeId, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// Clients should know this many other edges that serve, so that one is left whichever node fails.
const KNOWN_MIN: usize = 2;

/// How long they must have known too few. A failover is over by then, and a restart often is.
const TOO_FEW_FOR: Duration = Duration::from_secs(5);

/// How many clients are asked to move in each sweep, which makes 200 a second.
const MOVES_PER_SWEEP: usize = 10;

/// The most edges that a `Move` lists. The SDKs keep no more.
const LISTED_MAX: usize = 16;

#[derive(Default)]
pub struct Alternatives {
    /// The other edges that every client knows, or is about to be told of.
    known: BTreeSet<NodeId>,
    too_few_since: Option<Time>,
    /// The other edges that serve. The list is rotated for each client, which spreads them.
    serving: Vec<EdgeAddress>,
    /// The clients that have yet to be told, each with the serial number of its claim.
    untold: Vec<(ConnId, u64)>,
}

impl Edge {
    /// Gives the edge the cell's other edges, and whether each is serving. Call it about once a second.
    pub fn set_other_edges(&mut self, now: Time, edges: Vec<(EdgeAddress, bool)>) {
        let it = &mut self.alternatives;
        let all = edges.iter().map(|(edge, _)| edge.node).collect();
        it.serving =
            edges.into_iter().filter(|(_, serves)| *serves).map(|(edge, _)| edge).collect();
        let known = it.serving.iter().filter(|edge| it.known.contains(&edge.node)).count();
        if self.counts.welcomed == 0 {
            // Until the first client comes, the node may still be learning who its cell's members are.
            it.known = all;
        } else if known >= KNOWN_MIN.min(it.serving.len()) {
            it.too_few_since = None;
        } else if now - *it.too_few_since.get_or_insert(now) >= TOO_FEW_FOR {
            (it.known, it.too_few_since) =
                (it.serving.iter().map(|edge| edge.node).collect(), None);
            let span = self.conns.span();
            let serial = |id| Some((id, self.conns.client(id)?.claim.serial));
            it.untold = (0..span).map(ConnId).filter_map(serial).collect();
        }
    }

    /// Asks a few of the clients that know too few edges to move. The sweep calls this.
    pub(crate) fn tell_of_alternatives(&mut self, now: Time) {
        let Alternatives { serving, untold, .. } = &mut self.alternatives;
        if serving.is_empty() {
            return;
        }
        for (id, serial) in untold.split_off(untold.len().saturating_sub(MOVES_PER_SWEEP)) {
            let Some(conn) = self.conns.get_mut(id) else { continue };
            match conn.client().filter(|client| client.claim.serial == serial).map(|it| it.cursor) {
                Some(Cursor::Turn(_)) => {
                    serving.rotate_left(1);
                    let edges = serving.iter().take(LISTED_MAX).cloned().collect();
                    conn.notify(&ServerMessage::Move { edges });
                    self.scheduler.push(Class::Spectator, Work::Write(id), now);
                }
                // A move would begin its snapshot again.
                Some(_) => untold.insert(0, (id, serial)),
                None => {}
            }
        }
    }
}
