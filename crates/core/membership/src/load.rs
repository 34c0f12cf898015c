//! How much a node carries, and how much it can. Gossip takes this to the hosts of its cell,
//! which decide from it whether the cell has room for more.

use ironfield_protocol::beat::ProcessorUse;
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::{GroupId, NodeInfo};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A member of this node's cell, with its latest load.
#[derive(Clone, Debug)]
pub struct NodeLoad {
    pub info: NodeInfo,
    pub serving: bool,
    /// This is `None` if the member has not been heard yet.
    /// Of a member that has stopped answering, only the limits are kept.
    pub load: Option<Arc<Load>>,
}

/// One node's report. Standby connections are left out, because they give way to any other client.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub limits: NodeLimits,
    pub effort: Effort,
    pub players: u64,
    pub spectators: u64,
    /// How many of those players and spectators have a socket of their own, as all but UDP's do.
    pub socket_clients: u64,
    /// The groups that it has a replica of. Followers report them too, so a group is still counted
    /// while its leader is dead, out of reach or changing.
    pub groups: BTreeMap<GroupId, GroupLoad>,
    /// The packets a second that its spectators need.
    #[serde(default, with = "OptionalSince::<2>")]
    pub spectator_packets: u64,
    /// How many spectators have begun to watch there since it started.
    #[serde(default, with = "OptionalSince::<2>")]
    pub spectators_arrived: u64,
    /// Shunning goes by this, which counts all of a node's work.
    #[serde(default, with = "OptionalSince::<5>")]
    pub processors: ProcessorUse,
    /// The limit that it keeps for its cell's seats' turns a second, if it is a host and the cell is not idle.
    #[serde(default, with = "OptionalSince::<5>")]
    pub seat_turns_max: Option<u64>,
}

/// The most that one node takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLimits {
    /// Players and spectators, over all transports.
    pub clients: u64,
    /// Players and spectators with a socket of their own.
    pub socket_clients: u64,
    /// Replicas of rooms. It is 0 on a gateway.
    pub rooms: u64,
    pub edge_threads: u64,
    /// The whole cores that it may use. Only a node of format 3 goes by this, and not by `millicores`.
    pub cores: u64,
    /// Whether it sends UDP as whole frames, which costs less.
    #[serde(default, with = "OptionalSince::<2>")]
    pub has_raw_sender: bool,
    /// The thousandths of a core that it may use.
    #[serde(default, with = "OptionalSince::<4>")]
    pub millicores: u64,
    /// Whether those are set aside for it. Otherwise it shares them with the other nodes of its machine.
    #[serde(default, with = "OptionalSince::<4>")]
    pub has_own_cores: bool,
}

impl NodeLimits {
    /// The thousandths of a core that it may use, in whichever format it has said so.
    pub fn processor(&self) -> u64 {
        if self.millicores > 0 { self.millicores } else { 1000 * self.cores }
    }
}

/// What a node spends on live matches. Processor time is in thousandths of a core.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effort {
    /// On all its edge threads together.
    pub edge: u64,
    /// On its one replica thread.
    pub host: u64,
    /// The share of its network in use, in thousandths. That is known only if it is short of packets, or lately was.
    pub link: u64,
    /// The players that it had at the time, who may be fewer than it has now.
    pub players: u64,
    /// On all its other threads, such as those of the log and the API.
    #[serde(default, with = "OptionalSince::<4>")]
    pub other: u64,
    /// The time that its edge threads were ready to run, and waited for a core.
    #[serde(default, with = "OptionalSince::<4>")]
    pub waiting: u64,
}

impl Effort {
    /// The processor time on all threads.
    pub fn total(self) -> u64 {
        self.edge + self.host + self.other
    }
}

/// What one group holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupLoad {
    /// All of its rooms, including those that have ended and wait for the archive.
    pub rooms: u32,
    /// The seats of its matches that have not ended, whether or not their players have connected.
    pub seats: u32,
    /// The turns that all those seats would be sent in a second, each counted once for each packet.
    pub seat_turns: u32,
    /// Those of them that have been sent for long enough to show in the nodes' [`Effort`].
    pub seat_turns_measured: u32,
}
