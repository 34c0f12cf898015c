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

#[cfg(test)]
mod tests {
    use crate::group::command::Command;
    use crate::group::hold::Hold;
    use crate::raft::consensus::rig::{Rig, at, entries, message};
    use crate::recovery::caveats::Caveats;
    use crate::wire::{Kind, RaftMessage};

    /// Host 1 has won term 3 with a vote that calls for a hold. Its log had two entries of term 2, and host 2 has saved
    /// those and the empty one.
    fn leader_that_owes_a_hold() -> Rig {
        let mut rig = Rig::follower(1, &[2, 2]);
        rig.consensus.campaign(&mut rig.cx);
        rig.hear(2, message(Kind::PreVote, 3, at(0, 0)));
        let caveats = Some(Box::new(Caveats { hold_from: 3, ..Caveats::default() }));
        rig.hear(2, RaftMessage { caveats, ..message(Kind::Vote, 3, at(0, 0)) });
        rig.hear(2, message(Kind::Appended, 3, at(0, 4)));
        rig
    }

    #[test]
    fn a_leader_that_owes_a_hold_tells_no_follower_of_a_commit_until_the_hold_is_saved() {
        let mut rig = leader_that_owes_a_hold();
        // This follower has only the older term's entries.
        rig.hear(3, message(Kind::Appended, 3, at(0, 3)));
        rig.wait_ms(300);
        let sent = [rig.take(Kind::Heartbeat), rig.take(Kind::Append)];
        assert!(sent[0].iter().any(|(to, _)| *to == 3));
        assert!(sent.iter().flatten().all(|(_, it)| it.commit.index <= 1));
        assert_eq!(rig.consensus.committed(), 1);

        let (hold, known) = (Hold { term: 3, id: 1 }, Default::default());
        rig.consensus.propose(&Command::Hold { hold, hold_from: 3, known }, &rig.cx).unwrap();
        rig.settle();
        rig.hear(2, message(Kind::Appended, 3, at(0, 5)));
        assert_eq!(rig.consensus.committed(), 5);
    }

    #[test]
    fn once_deposed_it_believes_the_next_leader_alone_though_that_logs_no_hold() {
        let mut rig = leader_that_owes_a_hold();
        let append = message(Kind::Append, 4, at(3, 4));
        rig.hear(3, RaftMessage { entries: entries(5, &[4]), ..append });
        assert_eq!(rig.consensus.committed(), 1);
        rig.hear(3, RaftMessage { commit: at(0, 5), ..message(Kind::Heartbeat, 4, at(0, 0)) });
        assert_eq!(rig.consensus.committed(), 5);
    }
}
