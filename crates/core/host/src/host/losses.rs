//! What a host does about replicas and data that are gone for good.

use crate::cell::Cell;
use crate::group::Group;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::raft::position::era;
use crate::recovery::lost_majority;
use ironfield_protocol::{GroupId, NodeId};

impl Host {
    /// Sends replicas back into recovery if they are stranded: their group has lost its majority
    /// for good, or has gone on without them.
    pub(super) fn recover_stranded_replicas(&mut self) {
        let stranded = self.replicas.active().filter(|group| is_stranded(group, &self.cx.cell));
        let stranded: Vec<_> = stranded.map(|group| group.consensus.group).collect();
        for id in stranded {
            cov_mark::hit!(replica_was_stranded);
            self.replicas.recover_again(id, &mut self.cx);
        }
    }

    /// Sends a replica back into recovery because `peer` is in a later era, or has a rival log. Raft cannot
    /// take it to that era, which may lack entries which this replica has committed.
    pub(super) fn catch_up_with_era(&mut self, id: GroupId, peer: NodeId) {
        if !self.cx.cell.can_answer(self.cx.now, peer) {
            return;
        }
        self.replicas.recover_again(id, &mut self.cx);
        if let Some(Replica::Recovering(recovery)) = self.replicas.wake(id) {
            recovery.also_ask(peer);
        }
    }
}

fn is_stranded(group: &Group, cell: &Cell) -> bool {
    let consensus = &group.consensus;
    // This host was taken for lost while it was only cut off, and the group has gone on without it.
    let is_left_behind = consensus.leader().is_some()
        && era(cell.last_term(consensus.group)) > era(consensus.term());
    if is_left_behind {
        cov_mark::hit!(replica_was_left_behind_by_an_era);
        return true;
    }
    let is_lost = |voters: Vec<_>| lost_majority::is_lost(&voters, cell);
    cell.register.decisions.is_any_host_lost()
        && (is_lost(consensus.log().possible_members().voters)
            || is_lost(consensus.log().committed_voters()))
}
