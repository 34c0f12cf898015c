//! The types of Ironfield's protocol that a game meets.
//!
//! To speak the protocol yourself, depend on the crate `ironfield-protocol`, which has the
//! messages.

pub use ironfield_protocol::client::{CloseReason, Refusal};
pub use ironfield_protocol::{
    Agreement, CutOff, CutOffReason, Digest, EdgeAddress, Exit, InputSeq, Link, MatchId,
    MatchResult, MatchSpec, NodeId, Occupant, Outcome, Pass, PassGeneration, Remarks, Seat,
    SeatResult, SeatSet, StateHash, Time, TurnNumber, UnlistedSnapshots, WonSnapshot,
};

/// Turns, and the inputs and events in them.
pub mod turn {
    pub use ironfield_protocol::turn::{Divergence, EndReason, Event, Input, Item, Turn};
}

/// Replay files, which hold a match's settings and all of its turns.
pub mod replay {
    pub use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec, Header, Replay, ReplayError};
}

/// The limits that a game must keep to.
pub mod limits {
    pub use ironfield_protocol::limits::{
        INPUT_BYTES_MAX, OUTCOME_BYTES_MAX, SEATS_MAX, SEATS_MIN, SETUP_BYTES_MAX, TURN_HZ_MAX,
    };
    pub use ironfield_protocol::parts::{PART_NAME_BYTES_MAX, PARTS_MAX};
    pub use ironfield_protocol::signal::SIGNAL_BYTES_MAX;
}
