//! What an official can order, and the saved state that orders and imposed pauses leave behind.
//!
//! Clients learn of most orders through events that they have always known: `Started`, `Paused`,
//! `Resumed` and `Left`. Only an announcement needs a client of version 2.

use crate::Announcement;
use ironfield_protocol::limits::INPUT_BYTES_MAX;
use ironfield_protocol::registration::RegistrationError;
use ironfield_protocol::{PassGeneration, PerSeat, Seat, SeatSet, TurnNumber};
use serde::{Deserialize, Serialize};

/// An official's order about one match.
///
/// A copy of an order can be held up in the network until long after another copy was answered. So
/// each order names the state that it is meant for, and is not carried out in any later one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Pause the match until `Resume`, or for `limit_s` at most. The players cannot end this pause.
    /// `after` is how many orders to pause or resume the match has had.
    Pause { limit_s: u32, after: u32 },
    /// End the present pause, whatever its cause.
    Resume { after: u32 },
    /// Take this seat out of the match for good, and revoke its passes, which are of this generation.
    Remove(Seat, PassGeneration),
    /// Revoke the seat's passes below `generation`, and name its new player if there is one. The
    /// `token` tells a copy of this order from another order that names the same generation.
    Reissue { seat: Seat, generation: PassGeneration, player: Option<String>, token: u64 },
    /// Start the match with whoever is ready.
    Start,
    /// Put this in the next turn, unless an order with the same `key` has. An assignment that names no
    /// `vacancy` can only be a copy.
    Announce { key: u64, announcement: Announcement, vacancy: Option<Vacancy> },
}

impl Order {
    /// The seat whose passes the order revokes.
    pub fn seat(&self) -> Option<Seat> {
        match self {
            Order::Remove(seat, _) | Order::Reissue { seat, .. } => Some(*seat),
            Order::Announce { announcement, .. } => announcement.seat(),
            _ => None,
        }
    }
}

/// The state in which a seat was seen to be vacant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vacancy {
    /// The generation of the seat's passes.
    pub generation: PassGeneration,
    /// How many turns the match had.
    pub turns: TurnNumber,
}

/// Why an [`Order`] was not carried out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    /// A value in the order is outside its limits.
    #[error(transparent)]
    Invalid(#[from] RegistrationError),
    /// The order names a seat beyond this number of seats.
    #[error("`seat`: the match has {0} seats, from 0")]
    NoSuchSeat(u8),
    /// There is nothing to pause or resume yet.
    #[error("the match has not started")]
    NotStarted,
    /// The match is ending, or has ended.
    #[error("the match is over")]
    Over,
    /// The seat can be assigned, but not reissued.
    #[error("seat {0} has left the match for good")]
    SeatGone(Seat),
    /// The match is no longer in the state that the order was meant for.
    #[error("another order came first: look at the match again before you repeat this one")]
    Overtaken,
    /// The seat has never had a player, so it cannot be reissued.
    #[error("`seat` {0} is open: assign it")]
    SeatOpen(Seat),
    /// The seat is not vacant.
    #[error("`seat` {0} has a player: remove that one first, or reissue the seat")]
    SeatTaken(Seat),
    /// The seat's player has said how the game ended.
    #[error(
        "the player of `seat` {0} has given an outcome: to discard that, remove the seat first"
    )]
    HasOutcome(Seat),
    /// A new player of the seat could soon send no more inputs.
    #[error("earlier players have used up the input numbers of `seat` {0}")]
    NumbersUsedUp(Seat),
    /// An assignment lacks its player's id.
    #[error("`player` is needed, since the match names its players")]
    NoPlayer,
    /// The named field has too many bytes.
    #[error("`{0}` is over {INPUT_BYTES_MAX} bytes")]
    TooLong(&'static str),
    /// Another announcement has the same key.
    #[error("that `Idempotency-Key` was used for a different request about this match")]
    KeyReused,
    /// The match has had as many announcements of this kind as it may.
    #[error("a match may have {0} {1} at most")]
    TooMany(u32, &'static str),
    /// The announcements that wait fill a turn.
    #[error("the next turn can hold no more assignments and inputs: ask again once it has closed")]
    TurnFull,
}

/// A pause that the players did not ask for. Its time does not count against `pause_limit_s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ImposedPause {
    /// An official's pause. An order to resume sets `left_ms` to 0.
    Official { left_ms: u32 },
    /// The match is waiting for these seats.
    Disconnection(SeatSet),
}

/// What has been done to a match other than by its players.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Officials {
    /// The pause that is under way, or that the next turn will begin.
    pub pause: Option<ImposedPause>,
    /// How many orders to pause or resume there have been, even if they changed nothing.
    pub pause_orders: u32,
    /// The limit that the last of those gave, if it was to pause.
    pub last_limit_s: Option<u32>,
    /// How many there had been before the orders that were all the same as the last.
    pub orders_before_last_run: u32,
    pub pass_generations: PerSeat<PassGeneration>,
    /// For each seat, the token of its last reissue, or the key of an assignment since.
    pub reissue_tokens: PerSeat<u64>,
    /// For each seat, how much of its `disconnect_pause_s` is used up.
    pub waited_for_ms: PerSeat<u32>,
}

impl Officials {
    pub fn pass_generation(&self, seat: Seat) -> PassGeneration {
        self.pass_generations[seat]
    }

    pub fn is_last_reissue(&self, seat: Seat, generation: PassGeneration, token: u64) -> bool {
        token == self.reissue_tokens[seat] && generation == self.pass_generation(seat)
    }

    pub fn revoke_passes_below(&mut self, seat: Seat, generation: PassGeneration) {
        self.pass_generations[seat] = generation;
    }

    /// Revokes the seat's passes, and gives its next player a clean record.
    pub fn hand_over(&mut self, seat: Seat, key: u64) {
        self.pass_generations[seat].0 = self.pass_generations[seat].0.saturating_add(1);
        (self.reissue_tokens[seat], self.waited_for_ms[seat]) = (key, 0);
    }

    pub fn has_paused(&self) -> bool {
        matches!(self.pause, Some(ImposedPause::Official { .. }))
    }

    /// Whether the match has waited for `seat` for less than `allowance_s` so far.
    pub fn may_wait_for(&self, seat: Seat, allowance_s: u32) -> bool {
        self.waited_for_ms[seat] / 1000 < allowance_s
    }

    /// Counts time against the imposed pause that is under way.
    pub fn spend_pause(&mut self, ms: u32) {
        match &mut self.pause {
            Some(ImposedPause::Official { left_ms }) => *left_ms = left_ms.saturating_sub(ms),
            &mut Some(ImposedPause::Disconnection(seats)) => self.charge(seats, ms),
            None => {}
        }
    }

    /// Uses up this much of the time for which the match will wait for each of `seats`.
    pub fn charge(&mut self, seats: SeatSet, ms: u32) {
        for seat in seats.iter() {
            let waited_ms = &mut self.waited_for_ms[seat];
            *waited_ms = waited_ms.saturating_add(ms);
        }
    }
}
