//! Keeping the cell's register: saving it, spreading it, and shutting out the processes that it
//! shows to be foreign or superseded.

use crate::api::call::{CallId, Reply};
use crate::cell::register::Register;
use crate::host::state::{Host, UnsavedOrder};
use crate::storage::doubt::Doubt;
use crate::wire::{PeerMessage, Sender};
use ironfield_protocol::NodeId;
use std::time::Duration;

/// How long the answer to an operator's order waits for the disk. After that the host answers
/// anyway, since its peers save the order too.
const SAVE_TIMEOUT: Duration = Duration::from_secs(2);

impl Host {
    /// Whether a message counts as coming from host `from`. It does not if its sender belongs to
    /// another cell, or if that host is known to have a later incarnation.
    pub(super) fn admits(&mut self, from: NodeId, sender: Sender, message: &PeerMessage) -> bool {
        self.note_founding_shown(from, sender.founding);
        let register = &mut self.cx.cell.register;
        if register.is_foreign_to(sender.founding) {
            cov_mark::hit!(message_from_another_cell_dropped);
            return false;
        }
        // A late frame of a superseded incarnation may be the only sign that its successor's disk is old.
        register.ages.note(from, sender.incarnation, sender.age);
        if sender.incarnation < register.incarnations.of(from) {
            cov_mark::hit!(message_from_a_superseded_incarnation_dropped);
            let me = self.cx.config.id;
            match message {
                PeerMessage::Status(..) => {
                    self.cx.out.peer(from, &PeerMessage::Register(Box::new(register.clone())))
                }
                // This host may be superseded too, and neither would ever learn it from the other.
                PeerMessage::Register(other) if !register.is_foreign_to(other.founding) => {
                    register.incarnations.merge([(me, other.incarnations.of(me))])
                }
                _ => {}
            }
            return false;
        }
        register.note_incarnation(from, sender.incarnation);
        register.first_heard.entry(from).or_insert(sender.incarnation);
        register.on_heard(from);
        self.disk_checked_by.extend(matches!(message, PeerMessage::Register(_)).then_some(from));
        // A blank host may have passed over the last copy, while it could not tell which cell to join.
        if matches!(message, PeerMessage::Status(..)) && sender.founding < register.founding {
            self.cx.out.peer(from, &PeerMessage::Register(Box::new(register.clone())));
        }
        true
    }

    /// Adds what another copy of the register knows to this host's.
    pub(super) fn on_register(&mut self, other: Register) {
        if self.cx.cell.register.is_foreign_to(other.founding) {
            cov_mark::hit!(register_of_another_cell_ignored);
            return;
        }
        // The disk must not learn of its removal, or it would pass for one that had joined since.
        if self.is_removed_by(&other) {
            cov_mark::hit!(removed_host_stopped);
            self.is_removed = true;
            return;
        }
        let register = &mut self.cx.cell.register;
        let former = register.key_group_id();
        let (me, running) = (self.cx.config.id, self.cx.wal.notes.incarnation());
        let forgotten = register.ages.of(me).forgotten(other.ages.of(me), running);
        let first = other.first_heard.get(&me).copied();
        register.merge(other);
        self.cx.out.sender.founding = register.founding;
        self.cx.cell.pass_over_removed_hosts();
        self.reuse_id(former.is_none());
        self.bury_held_groups();
        if let Some((first, doubt)) = first.zip(self.cx.wal.doubt())
            && !doubt.since.contains(&first)
            && first >= self.cx.wal.notes.owned_up()
        {
            self.cx.wal.amend_doubt(Doubt::confirm_loss);
        }
        if forgotten.iter().any(|&it| it >= self.cx.wal.notes.owned_up()) {
            self.start_over_if_superseded();
            self.own_up();
        }
        if self.cx.cell.register.key_group_id() != former {
            self.review_doubt();
            // A host whose loss was accepted may come back with the former key group after all.
            // A sealed one cannot run again, and has keys to hand on.
            let unsealed = former.filter(|&id| !self.cx.cell.is_sealed(id));
            self.on_tombstones(unsealed.into_iter().collect());
            self.join_key_group();
        }
    }

    /// Begins a new incarnation if the register names a later one than this process's own. That one
    /// may have promised more than this disk holds, so every replica must recover again.
    ///
    /// A host with an old or empty disk meets this just after its start. Two processes with one id
    /// would take turns for ever, which is safe, and the driver stops one of them.
    pub(super) fn start_over_if_superseded(&mut self) {
        let cx = &mut self.cx;
        let latest = cx.cell.incarnation_of(cx.me());
        if latest <= cx.wal.notes.incarnation() {
            return;
        }
        cov_mark::hit!(incarnation_was_superseded);
        tracing::warn!("this host has run from another disk; recovering as a new incarnation");
        cx.speak_as(latest.successor(cx.config.seed));
        let groups: Vec<_> = self.replicas.iter().map(|(id, _)| id).collect();
        groups.into_iter().for_each(|id| self.replicas.recover_again(id, cx));
        self.broadcast_register();
    }

    pub(super) fn broadcast_register(&mut self) {
        let register = PeerMessage::Register(Box::new(self.cx.cell.register.clone()));
        self.cx.cell.broadcast(&mut self.cx.out, &register);
    }

    /// Writes the register to the log and tells the peers, if it has changed.
    pub(super) fn save_register(&mut self) {
        if self.cx.cell.register.differs_from(self.cx.wal.notes.register()) {
            self.cx.wal.set_register(self.cx.cell.register.clone());
            self.broadcast_register();
        }
    }

    /// Answers `call`, which has just changed the register, once the change is on disk.
    pub(super) fn answer_when_saved(&mut self, call: CallId) {
        self.save_register();
        let (batch, deadline) = (self.cx.wal.newest_batch(), self.cx.now + SAVE_TIMEOUT);
        self.unsaved_orders.push(UnsavedOrder { call, batch, deadline });
    }

    pub(super) fn answer_saved_orders(&mut self) {
        let cx = &mut self.cx;
        let is_due =
            |order: &mut UnsavedOrder| cx.wal.is_logged(order.batch) || cx.now >= order.deadline;
        for order in self.unsaved_orders.extract_if(.., is_due) {
            cx.out.reply(order.call, Ok(Reply::Done));
        }
    }
}
