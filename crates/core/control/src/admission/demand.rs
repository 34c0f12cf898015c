//! What a request asks of a cell.

use ironfield_protocol::MatchId;
use ironfield_protocol::limits::packets_per_s;
use serde::{Deserialize, Serialize};

/// What a request would add to a cell.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Demand {
    Match { seats: u8, turn_hz: u8 },
    Spectators(u32),
}

impl Demand {
    /// Every value of the label `kind` of the metric of refusals.
    pub const KINDS: [&str; 2] = ["match", "spectators"];

    pub fn kind(self) -> &'static str {
        Demand::KINDS[usize::from(matches!(self, Demand::Spectators(_)))]
    }

    pub fn amount(self) -> Amount {
        match self {
            Demand::Match { seats, turn_hz } => {
                let seat_turns = u64::from(seats) * u64::from(packets_per_s(seats, turn_hz));
                Amount { seats: seats.into(), seat_turns, rooms: 1, ..Amount::default() }
            }
            Demand::Spectators(count) => Amount { spectators: count.into(), ..Amount::default() },
        }
    }
}

/// Names the reservations of one request, so that giving them back twice does no harm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// What some spectators' passes are for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watched {
    pub id: MatchId,
    /// What each of them is sent.
    pub packets_per_s: u32,
    pub lifetime_s: u32,
}

/// A quantity of each thing that a cell can run out of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Amount {
    /// Each seat counts as one connection, whether or not its player is there. A player's standby
    /// is not counted: it gives way to any other client, and in a failover it replaces the first.
    pub seats: u64,
    /// The turns that those seats would be sent in a second. One that fills several packets counts
    /// once for each.
    pub seat_turns: u64,
    pub spectators: u64,
    /// The packets a second that they need.
    pub spectator_packets: u64,
    pub rooms: u64,
}

impl Amount {
    pub fn clients(self) -> u64 {
        self.seats + self.spectators
    }
}
