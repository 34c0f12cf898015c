//! A leader that owes a hold commits nothing before that hold.
//!
//! The crate commits a new leader's whole log with the empty entry that opens its term. After backups, that log may end
//! with a turn which a lost history had replaced. The hold says which turns were known to be committed before it. But if
//! this leader never logged one, its successor would take the whole log for known.
//!
//! So the replica neither saves, applies nor sends such a commit index. It still believes any later leader's, since a
//! majority may have gone on without hearing of the hold that this replica wants.

use super::Consensus;
use crate::group::command::Command;
use crate::raft::log::{Body, Entry};
use crate::wire;

impl Consensus {
    /// Whether a hold is called for that the group has not applied. The replica then serves nothing.
    pub fn is_hold_due(&self) -> bool {
        self.held_in < self.hold_from
    }

    /// Records the term of the last hold that the group has applied.
    pub fn set_held_in(&mut self, term: u64) {
        self.held_in = term;
        if !self.is_hold_due() {
            self.owed_hold_in = 0;
        }
    }

    /// Whether the crate's commit index is one that must not be shown.
    pub(super) fn withholds_commit(&self) -> bool {
        let log = &self.node.raft.raft_log;
        let unapplied = self.log().after(self.applied);
        let mut committed = unapplied.take_while(|it| it.at.index <= log.committed);
        self.owed_hold_in > 0
            && log.term(log.committed).is_ok_and(|term| term <= self.owed_hold_in)
            && !committed.any(|it| it.at.term >= self.hold_from && is_hold(it))
    }
}

fn is_hold(entry: &Entry) -> bool {
    let Body::Command(encoded) = &entry.body else { return false };
    matches!(wire::decode(encoded), Ok(Command::Hold { .. }))
}
