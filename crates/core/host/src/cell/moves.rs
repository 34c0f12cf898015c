//! What hosts tell each other in order to even out their load.

use ironfield_protocol::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

/// A change to one group that shifts load from one host to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    /// A follower's replica goes to a host that has none.
    Replica { from: NodeId, to: NodeId },
    /// This voter becomes the group's home, and so its leader.
    Home(NodeId),
}

impl Move {
    /// The host that gets the work.
    pub fn receiver(self) -> NodeId {
        let (Move::Replica { to, .. } | Move::Home(to)) = self;
        to
    }
}

/// What a leader says of its group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedGroup {
    pub id: GroupId,
    /// What its live matches cost, in turns a second to one seat.
    pub work: u64,
    pub voters: Vec<NodeId>,
    /// The voter that leads it, or is about to.
    pub leader: NodeId,
    pub moving: Option<Move>,
    /// Whether it would begin a move now.
    pub is_movable: bool,
    /// The voters that it would be handed to now, if they were its home.
    pub heirs: Vec<NodeId>,
}
