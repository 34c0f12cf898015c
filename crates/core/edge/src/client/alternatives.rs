//! Tells clients of the cell's new edges, once those that they know have been replaced.
//!
//! A client learns addresses only from its pass and from `Move`. If the other nodes of its pass are
//! replaced during a match, a crash of this edge would leave it nowhere to go. So when a third of the
//! other edges that offer some transport have gone for good, or to another address, every client is asked to
//! move. That costs it no turn. The edge cannot tell which clients need it, because it does not know what their
//! passes list.

use crate::client::conn::Cursor;
use crate::client::other_edges::{Alternatives, OtherEdge, move_to};
use crate::overload::scheduler::{Class, Work};
use crate::{ConnId, Edge};
use ironfield_protocol::{NodeId, Time};
use std::time::Duration;

/// An edge has gone for good once it is removed, or has not served for this long. Clients are not
/// moved for a failover or a restart.
const GONE_AFTER: Duration = Duration::from_secs(60);

/// How many clients are asked to move in each sweep, which makes 200 a second.
pub const MOVES_PER_SWEEP: usize = 10;

impl Edge {
    /// Gives the edge the cell's other edges. Call it about once a second.
    pub fn set_other_edges(&mut self, now: Time, mut edges: Vec<OtherEdge>) {
        let it = &mut self.alternatives;
        let is_member = |node| edges.iter().any(|edge| edge.address.node == node);
        let has_gone = |&node: &NodeId, at: &mut Time| !is_member(node) || now - *at >= GONE_AFTER;
        for (node, _) in it.served_at.extract_if(.., has_gone) {
            it.gone.entry(node).or_insert_with(|| it.addresses[&node].clone());
        }
        it.addresses.retain(|&node, _| is_member(node));
        for OtherEdge { address, is_serving, .. } in &edges {
            let known = it.addresses.entry(address.node).or_insert_with(|| address.clone());
            if *is_serving {
                it.served_at.insert(address.node, now);
                let former = std::mem::replace(known, address.clone());
                if it.gone.entry(address.node).or_insert(former) == address {
                    it.gone.remove(&address.node);
                }
            }
        }
        it.members.clone_from(&edges);
        edges.retain(|edge| edge.is_serving);
        it.serving = edges;
        if it.are_clients_out_of_date() {
            it.gone.clear();
            let span = self.conns.span();
            let serial = |id| Some((id, self.conns.client(id)?.claim.serial));
            it.untold = (0..span).map(ConnId).filter_map(serial).collect();
        }
    }

    /// Asks a few of the clients that have yet to be told to move. The sweep calls this.
    pub(crate) fn tell_of_alternatives(&mut self, now: Time) {
        let Alternatives { serving, untold, .. } = &mut self.alternatives;
        if serving.is_empty() {
            return;
        }
        for (id, serial) in untold.split_off(untold.len().saturating_sub(MOVES_PER_SWEEP)) {
            let Some(conn) = self.conns.get_mut(id) else { continue };
            match conn
                .client()
                .filter(|client| client.claim.serial == serial)
                .map(|it| it.stored_cursor)
            {
                Some(Cursor::Turn(_)) => {
                    serving.rotate_left(1);
                    conn.notify(&move_to(serving, 0));
                    self.scheduler.push(Class::Spectator, Work::Write(id), now);
                }
                // A move would begin its snapshot again.
                Some(_) => untold.insert(0, (id, serial)),
                None => {}
            }
        }
    }
}
