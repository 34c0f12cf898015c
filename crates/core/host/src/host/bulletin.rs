//! Exchanging bulletins: a host tells its peers its incarnation and the cell's decisions, and saves
//! what they tell it.

use crate::api::call::{CallId, Reply};
use crate::host::replicas::Replica;
use crate::host::state::{Host, UnsavedOrder};
use crate::ids::BatchNumber;
use crate::recovery::restart::peers::Incarnation;
use crate::recovery::restart::standing::Standing;
use crate::wire::{Bulletin, PeerMessage};
use ironfield_protocol::NodeId;
use std::time::Duration;

/// How long the answer to an operator's order waits for the disk. After that the host answers
/// anyway, since its peers save the order too.
const SAVE_TIMEOUT: Duration = Duration::from_secs(2);

impl Host {
    pub(super) fn bulletin(&self) -> PeerMessage<'static> {
        let incarnation = self.cx.wal.notes.host.incarnation;
        PeerMessage::Bulletin(Bulletin { incarnation, decisions: self.cx.cell.decisions.clone() })
    }

    pub(super) fn broadcast_bulletin(&mut self) {
        let bulletin = self.bulletin();
        self.cx.cell.broadcast(&mut self.cx.out, &bulletin);
    }

    pub(super) fn on_bulletin(&mut self, from: NodeId, bulletin: Bulletin) {
        self.cx.cell.decisions.merge(bulletin.decisions);
        self.hear_incarnation(from, bulletin.incarnation);
    }

    /// Records the incarnation that a peer says it is. Returns false, and tells the peer, if the
    /// peer has run from another disk since that incarnation began.
    pub(super) fn hear_incarnation(&mut self, from: NodeId, incarnation: Incarnation) -> bool {
        let cx = &mut self.cx;
        cx.cell.decisions.on_heard(from);
        let mut note = cx.wal.notes.host.clone();
        let is_latest = note.peers.hear(from, incarnation);
        cx.wal.set_host_note(note);
        if !is_latest {
            cx.out.peer(from, &PeerMessage::Superseded(incarnation));
        }
        is_latest
    }

    /// Stops trusting this disk, because `peer` has heard of a later incarnation of this host,
    /// which may have promised more than the disk holds.
    pub(super) fn on_superseded(&mut self, peer: NodeId, incarnation: Incarnation) {
        let cx = &mut self.cx;
        if incarnation != cx.wal.notes.host.incarnation {
            return;
        }
        let mut others_rely_on_it = false;
        for (group, replica) in self.replicas.iter() {
            let (Replica::Recovering(_), Some(log)) = (replica, replica.log()) else { continue };
            if !cx.wal.notes.standing(group).current {
                continue;
            }
            if log.possible_members().contains(peer) {
                cov_mark::hit!(marker_was_superseded);
                tracing::warn!(%group, %peer, "a peer has heard this host run from another disk");
                cx.wal.set_standing(group, Standing::default());
            } else {
                others_rely_on_it = true;
            }
        }
        // Peers accept any new incarnation. So one must not begin while some group still relies on
        // the old one, and has yet to have it checked by its own peers.
        if !others_rely_on_it {
            let mut note = cx.wal.notes.host.clone();
            note.incarnation = Incarnation { id: cx.rng.u64(..), inherited: false };
            cx.wal.set_host_note(note);
            self.broadcast_bulletin();
        }
    }

    /// Answers `call`, which has just changed the decisions, once the change is on disk.
    pub(super) fn answer_when_saved(&mut self, call: CallId) {
        let batch = self.save_decisions().unwrap_or_default();
        let deadline = self.cx.now + SAVE_TIMEOUT;
        self.unsaved_orders.push(UnsavedOrder { call, batch, deadline });
    }

    /// If the decisions have changed, writes them to the log and tells the peers.
    fn save_decisions(&mut self) -> Option<BatchNumber> {
        let cx = &mut self.cx;
        if cx.cell.decisions == cx.wal.notes.host.decisions {
            return None;
        }
        let mut note = cx.wal.notes.host.clone();
        note.decisions.clone_from(&cx.cell.decisions);
        let batch = cx.wal.set_host_note(note);
        self.broadcast_bulletin();
        batch
    }

    /// Saves any changed decisions, and answers the orders that are now on disk.
    pub(super) fn tick_decisions(&mut self) {
        self.save_decisions();
        let cx = &mut self.cx;
        let is_due =
            |order: &mut UnsavedOrder| cx.wal.is_logged(order.batch) || cx.now >= order.deadline;
        for order in self.unsaved_orders.extract_if(.., is_due) {
            cx.out.reply(order.call, Ok(Reply::Done));
        }
    }
}
