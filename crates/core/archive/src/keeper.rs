//! The hosts that keep copies, and how many copies there should be.

use ironfield_protocol::NodeId;

/// The number of machines, and of zones, that should have each object.
pub const COPIES_WANTED: usize = 3;

/// The number of copies with which a write succeeds. It is below `COPIES_WANTED` so that one dead
/// host of three does not stop archiving.
pub const COPIES_NEEDED: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storage {
    /// Each host has a folder, which may die with its machine.
    Folders,
    /// All hosts share a bucket, which keeps copies of its own.
    Bucket,
}

/// A host that can keep copies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keeper {
    pub id: NodeId,
    /// The machine that it runs on. Hosts on one machine fail together, so their copies count as
    /// one.
    pub machine: String,
    /// Its availability zone. The hosts that name none count as one zone.
    pub zone: String,
    /// Whether it has lately failed to answer or had no room, in which case it is tried last.
    pub is_suspect: bool,
    /// Whether an operator has given it up. It is soon to go, so it gets a copy only if no other host
    /// can, and repair does not count the copies that it has.
    pub is_leaving: bool,
}

impl Keeper {
    /// A sound host on a machine of its own, with no zone.
    pub fn alone(id: NodeId) -> Keeper {
        let (machine, zone) = (id.to_string(), String::new());
        Keeper { id, machine, zone, is_suspect: false, is_leaving: false }
    }
}

/// Counts each host as a machine of its own if the whole cell is on one machine. Such a cell has
/// nowhere safer to put a copy, and must still be able to release its matches.
pub fn with_failure_domains(mut keepers: Vec<Keeper>) -> Vec<Keeper> {
    if keepers.windows(2).all(|pair| pair[0].machine == pair[1].machine) {
        keepers.iter_mut().for_each(|keeper| keeper.machine = keeper.id.to_string());
    }
    keepers
}
