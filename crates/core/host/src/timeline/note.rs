//! What a leader adds to a timeline, and what replicas tell each other of theirs. Times are Unix milliseconds.

use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::line::Sample;
use ironfield_protocol::{NodeId, Seat, TurnNumber};
use serde::{Deserialize, Serialize};

/// The second of the wall clock's minute at which a match started, and so at which its minutes begin.
pub type StartSecond = u8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Note {
    /// It has a `start` only if the match is being played.
    Sample {
        at_ms: u64,
        seat: Seat,
        conn: u16,
        sample: Sample,
        start: Option<StartSecond>,
    },
    SeatStalled {
        seat: Seat,
        stall: SeatStall,
        start: StartSecond,
    },
    RoomStalled(Wait),
    Led(Leadership),
}

/// A wait for this turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Wait {
    pub from_ms: u64,
    pub until_ms: u64,
    pub turn: TurnNumber,
}

impl Wait {
    pub fn len_ms(&self) -> u64 {
        self.until_ms.saturating_sub(self.from_ms)
    }

    pub(super) fn overlap_ms(&self, other: &Wait) -> u64 {
        self.until_ms.min(other.until_ms).saturating_sub(self.from_ms.max(other.from_ms))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SeatStall {
    pub wait: Wait,
    /// Whether the turn left the player's edge late, or that edge fell silent.
    pub is_edge_at_fault: bool,
    /// Whether it left late while the leader was waiting for its disk. Other edges may have had it relayed.
    #[serde(default, with = "OptionalSince::<3>")]
    pub is_leader_at_fault: bool,
}

/// A host began to lead the match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Leadership {
    pub term: u64,
    pub at_ms: u64,
    pub host: NodeId,
    /// Whether the last leader was lost. Otherwise it handed over, or the match is new.
    pub is_failover: bool,
    /// The next turn, if the match was running and went on under this leader.
    pub turn: Option<TurnNumber>,
}
