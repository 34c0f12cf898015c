//! Proving, after a restart, that the disk holds everything that this host ever promised.
//!
//! A replica whose disk may be an old one must hear from both of the others before it votes: P19
//! (stale nodes wait). With one of them dead it would wait for ever. A replica that can prove its
//! disk *current* has forgotten nothing, so it counts towards the majority that it waits for.
//!
//! Nothing on a disk can prove that, because it would be rolled back with the disk. Each proof
//! therefore compares the disk with something that is kept in memory:
//!
//! - The [`Marker`] is kept in the machine's own memory, and names the last batch that was synced.
//!   It outlives the process, however that ends, but not a reboot.
//! - A [`Goodbye`] is kept in a peer's memory, and covers a clean reboot.
//!
//! [`Incarnation`]s guard the marker against a host that has run somewhere else in between.
//! `journal/safe-restart.md` has the argument for why an old disk passes neither proof.

mod notes;
mod peers;

pub use notes::{FoundNotes, HostNote, Marker, Note, Notes};
pub use peers::{Incarnation, Incarnations, Receipt, Receipts};

use crate::log::Log;
use crate::wire::Holding;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What is known about one replica's log on this disk. The default is that nothing is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The replica has been through recovery, and the marker has matched at every start since.
    pub current: bool,
    /// Set if the replica said goodbye, and has not taken part in its group since.
    pub goodbye: Option<Goodbye>,
}

/// A stopping replica's promise that it will not take part again before it has asked `witness`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Goodbye {
    pub witness: NodeId,
    /// The witness's acknowledgement. It is the last thing that a stopping host writes.
    pub receipt: Option<Receipt>,
}

impl Standing {
    /// That of a replica that takes part in its group.
    pub const CURRENT: Standing = Standing { current: true, goodbye: None };

    /// Whether `log` is proven current, given the answers to its replica's survey so far.
    pub fn proves(self, log: &Log, answers: &BTreeMap<NodeId, Option<Holding>>) -> bool {
        let Some(Goodbye { witness, receipt }) = self.goodbye else { return self.current };
        // The witness must be asked even if the marker matches. Asking uses up the receipt, with
        // which a copy of this disk could otherwise pass as current after the replica had gone on.
        let Some(answer) = answers.get(&witness) else { return false };
        let vouches = |holding: &Holding| {
            // Under other voters, the replica could have recovered without asking the witness.
            let set = |voters: &[NodeId]| voters.iter().copied().collect::<BTreeSet<_>>();
            let same_voters = set(&holding.members.voters) == set(&log.possible_members().voters);
            receipt.is_some() && holding.receipt == receipt && same_voters
        };
        self.current || answer.as_ref().is_some_and(vouches)
    }
}
