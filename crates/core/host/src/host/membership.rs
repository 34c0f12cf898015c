//! How a host comes to hold a replica of a group that exists, and how it stops holding one.
//!
//! Only an active replica draws a host in, and the host then takes part only if its survey finds it
//! among the members. A replica that has been replaced is dropped, and leaves a tombstone.

use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::ids::SegmentNumber;
use crate::raft::position::Position;
use crate::recovery::Recovery;
use crate::recovery::answer::Tombstone;
use crate::wire::GroupMessage;
use ironfield_protocol::{GroupId, NodeId};

impl Host {
    /// An active replica takes this host for a member of a group of which it holds nothing. The host
    /// has just been invited, or its disk was wiped, or the sender is out of date.
    pub(super) fn on_addressed_as_member(&mut self, from: NodeId, id: GroupId) {
        if let Some(Tombstone { at, .. }) = self.cx.wal.notes.tombstone(id) {
            // The sender may need this host's vote only because it does not know that the host's
            // removal is committed.
            self.cx.out.group(from, id, GroupMessage::Committed(at));
        }
        // A full host takes no new replica. It will be asked again, and catch up once it has room.
        if !self.is_full() {
            let recovery = Recovery::new(id, None, None, &mut self.cx);
            self.replicas.insert(id, Replica::Recovering(recovery));
        }
    }

    /// Tells a host that acts as a replica of the group that it is none, if this replica knows that.
    pub(super) fn dismiss_if_no_member(&mut self, host: NodeId, id: GroupId) {
        if let Some(group) = self.replicas.get(id).and_then(Replica::active)
            && !group.consensus.members.contains(host)
        {
            let at = group.applied();
            let lineage = group.consensus.log().checkpoint.lineage.clone();
            self.cx.out.group(host, id, GroupMessage::NotAMember { at, lineage });
        }
    }

    /// Drops this host's replica, unless it was invited after `at`.
    pub(super) fn on_dismissed(&mut self, id: GroupId, at: Position) {
        let Some(replica) = self.replicas.get(id) else { return };
        let is_out_by_its_log = replica.log().map(|log| {
            let invitation = log.possible_members().invitations.remove(&self.cx.me());
            invitation.is_none_or(|it| it.number < at)
        });
        // The part of a log that is lost may have held a later invitation.
        let is_out_by_its_damage = replica.damage().map(|damage| damage.extent.last <= at);
        let verdicts = [is_out_by_its_log, is_out_by_its_damage];
        if verdicts.contains(&Some(true)) && !verdicts.contains(&Some(false)) {
            cov_mark::hit!(replaced_replica_dropped);
            tracing::info!(group = %id, "this host's replica has been replaced; dropping it");
            self.bury(id, at);
        }
    }

    /// Drops this host's replica of a group that may go on elsewhere, and leaves a tombstone.
    pub(super) fn bury(&mut self, id: GroupId, at: Position) {
        let term = self.replicas.get(id).map_or(0, Replica::term);
        self.cx.wal.add_tombstone(self.cx.now, id, Tombstone { at, term });
        self.drop_replica(id);
    }

    /// Drops this host's replica of a group, with its log and its segments.
    pub(super) fn drop_replica(&mut self, id: GroupId) {
        self.drop_replica_but_for(id, &[]);
    }

    /// The same, except that these segments stay until the sweep for orphans.
    pub(super) fn drop_replica_but_for(&mut self, id: GroupId, kept: &[SegmentNumber]) {
        let cx = &mut self.cx;
        if let Some(Replica::Active(mut group)) = self.replicas.remove(id) {
            group.resign(cx);
        }
        cx.budgets.transfers.release(id);
        cx.wal.forget(id);
        cx.segments.delete(id, &mut cx.out, |number| !kept.contains(&number));
    }
}

#[cfg(test)]
mod tests;
