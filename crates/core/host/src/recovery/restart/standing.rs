//! Whether a replica's log on this disk is known to be current.

use crate::raft::log::Log;
use crate::recovery::restart::peers::Receipt;
use crate::wire::Holding;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What is known about whether one replica's log on this disk is current. By default nothing is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The replica has been through recovery, and the marker has matched at every start since.
    pub current: bool,
    /// Set if the replica said goodbye, and has not taken part in its group since.
    pub goodbye: Option<Goodbye>,
}

impl Standing {
    /// The standing of a replica that takes part in its group.
    pub const CURRENT: Standing = Standing { current: true, goodbye: None };

    /// Whether `log` is proven current, given the answers to its replica's recovery query so far.
    pub fn proves(self, log: &Log, answers: &BTreeMap<NodeId, Option<Holding>>) -> bool {
        let Some(Goodbye { witness, receipt }) = self.goodbye else { return self.current };
        // The witness must be asked even if the marker matches. Asking uses up the receipt, with
        // which a copy of this disk could otherwise pass as current after the replica had gone on.
        let Some(answer) = answers.get(&witness) else { return false };
        let vouches = |holding: &Holding| {
            // Under other members, the replica could have recovered without asking the witness.
            let same_members = holding.last_change <= log.hard_state.commit;
            receipt.is_some() && holding.receipt == receipt && same_members
        };
        self.current || answer.as_ref().is_some_and(vouches)
    }
}

/// A stopping replica's promise that it will not take part again before it has asked `witness`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Goodbye {
    pub witness: NodeId,
    /// The witness's acknowledgement. It is the last thing that a stopping host writes.
    pub receipt: Option<Receipt>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::log::{Checkpoint, HardState, Image, Position};
    use crate::raft::members::Members;
    use crate::recovery::restart::peers::Receipts;

    #[test]
    fn a_receipt_proves_nothing_once_the_members_have_changed_even_back_to_the_same() {
        let members = Members { voters: [1, 2, 3].map(NodeId).into(), learners: Vec::new() };
        let (at, witness) = (Position { term: 2, index: 40 }, NodeId(3));
        let (segments, state) = Default::default();
        let checkpoint =
            Checkpoint { at, members: members.clone(), key_group: false, segments, state };
        let image = Image { hard_state: HardState::default(), checkpoint, entries: Vec::new() };
        let log = Log::from_image(image).unwrap();
        let receipt =
            Some(Receipts::default().issue(NodeId(2), 1, &mut fastrand::Rng::with_seed(1)));
        let standing = Standing { current: false, goodbye: Some(Goodbye { witness, receipt }) };

        for (last_change, proves) in [(40, true), (41, false)] {
            let (last, members) = (Position { term: 3, index: 90 }, members.clone());
            let holding = Holding { term: 3, last, members, last_change, trusted: true, receipt };
            assert_eq!(standing.proves(&log, &[(witness, Some(holding))].into()), proves);
        }
    }
}
