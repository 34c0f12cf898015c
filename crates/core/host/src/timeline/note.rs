//! What a leader adds to a timeline, and what replicas tell each other of theirs. Times are Unix milliseconds.

use ironfield_protocol::format::{Needs, OptionalSince};
use ironfield_protocol::line::Sample;
use ironfield_protocol::{NodeId, PassGeneration, Seat, TurnNumber};
use serde::{Deserialize, Serialize};

/// The second of the wall clock's minute at which a match started, and so at which its minutes begin.
pub type StartSecond = u8;

#[derive(Clone, Debug, Serialize, Deserialize)]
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
    Arrived(Needs<4>, Seat, Box<Arrival>),
    /// It is noted again whenever more is known. It `is_felt` once it is a stall, unless the match was paused for some other reason.
    Absent {
        needs: Needs<4>,
        seat: Seat,
        absence: Box<Absence>,
        is_felt: bool,
    },
    Lagged(Needs<4>, Seat, Lag),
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

impl SeatStall {
    /// Adds the faults that another witness of the same stall has seen.
    pub(super) fn absorb_faults(&mut self, other: SeatStall) {
        self.is_edge_at_fault |= other.is_edge_at_fault;
        self.is_leader_at_fault |= other.is_leader_at_fault;
    }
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

impl Leadership {
    /// Ends a wait of the room's at this leader's start, if it had that turn by then. A leader that was deposed
    /// without knowing dates a stall's end by when it learnt that the turn was saved. Returns whether any of the
    /// wait is left: it may even have begun after this leader did.
    pub(super) fn cut_short(&self, wait: &mut Wait) -> bool {
        let had_the_turn = self.turn > Some(wait.turn);
        if had_the_turn && (wait.from_ms..wait.until_ms).contains(&self.at_ms) {
            wait.until_ms = self.at_ms;
        }
        !(had_the_turn && self.at_ms < wait.from_ms)
    }
}

/// The first connection with a pass of this generation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Arrival {
    pub generation: PassGeneration,
    pub at_ms: u64,
    pub player: Option<String>,
}

/// A time in which a player whom the match expected had no connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    /// When the player was last heard, and the match's next turn then.
    pub from_ms: u64,
    pub turn: TurnNumber,
    /// Whether the player was gone already when this leader took over, which is then the time in `from_ms`.
    pub began_earlier: bool,
    /// When the leader saw the connection end. A dead line is sampled until then.
    pub noticed_ms: u64,
    pub is_edge_at_fault: bool,
    /// When the seat was connected again, perhaps by another player.
    pub until_ms: Option<u64>,
    pub dropped_ms: Option<u64>,
    pub has_paused_the_match: bool,
    /// Whether nobody saw the connection end. The absence then shows only in the client that came back.
    pub is_inferred: bool,
    pub comeback: Comeback,
}

/// What the client was like that ended an absence. Each says more than the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Comeback {
    /// It went on where it had stopped, as far as the leader knows.
    #[default]
    Resumed,
    /// It lacked turns that its player had played. It is a new game, or one that reloads.
    WithoutWorld,
}

/// A time in which a game was behind its match, by at most this many turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    pub from_ms: u64,
    pub until_ms: u64,
    pub turns: u16,
    /// Whether the game said so. Otherwise its hashes were overdue, as they also are on a dead line.
    pub is_told: bool,
}

pub(super) fn earlier(a: Option<u64>, b: Option<u64>) -> Option<u64> {
    a.into_iter().chain(b).min()
}

impl Absence {
    pub(super) fn covers(&self, at_ms: u64) -> bool {
        self.from_ms <= at_ms && self.until_ms.is_none_or(|until_ms| at_ms < until_ms)
    }

    /// The stall that this is, if it lasts until `end_ms` at the most.
    pub(super) fn stall(&self, end_ms: u64) -> SeatStall {
        let Absence { from_ms, turn, is_edge_at_fault, until_ms, .. } = *self;
        let wait = Wait { from_ms, until_ms: until_ms.unwrap_or(end_ms).max(from_ms), turn };
        SeatStall { wait, is_edge_at_fault, is_leader_at_fault: false }
    }

    /// Adds what a later note of the same absence says.
    pub(super) fn absorb(&mut self, later: Absence) {
        self.until_ms = earlier(self.until_ms, later.until_ms);
        self.dropped_ms = earlier(self.dropped_ms, later.dropped_ms);
        self.has_paused_the_match |= later.has_paused_the_match;
        self.comeback = self.comeback.max(later.comeback);
    }
}
