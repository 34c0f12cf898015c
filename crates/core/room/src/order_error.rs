//! Why an official's order is refused.

use ironfield_protocol::Seat;
use ironfield_protocol::limits::INPUT_BYTES_MAX;
use ironfield_protocol::registration::RegistrationError;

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
