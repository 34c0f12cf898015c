//! The parts that a scenario can give to a bot or an official.

use ironfield_protocol::Seat;

/// How a bot plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    Honest,
    /// The bot's game state goes wrong, and it reports and uploads that state. Two such seats
    /// collude.
    Diverging,
    /// The bot follows some true hash reports with a false one, about any turn however old.
    Equivocating,
    /// Now and then the bot sends more than a window of reports at once, with a false one at each end.
    Bursting,
    /// The bot vouches for the true snapshot, but uploads other bytes.
    BadBytes,
    /// The bot plays truly, but vouches for a false state under that state's hash.
    Forging,
    /// The bot forges as above, and vouches for the true state once the vote has closed.
    Recanting,
    /// The bot vouches for a few false bytes under the true hash.
    ForgingBytes,
    /// The bot uploads the true state in a packing of its own, just as another such seat finishes.
    Repacking,
    /// The bot is honest, but vouches only after the vote has closed.
    Tardy,
    Silent,
    /// The bot plays at half speed.
    Slow,
    Flaky,
    /// The bot loses all its state now and then, and joins again.
    Restarting,
    Flooding,
    Garbling,
    /// The bot gives up its seat.
    Leaving,
    /// The bot is honest, but never returns from a power cut of all.
    Deserting,
    /// The bot is honest, but for the moves in its match's script.
    Cued,
    /// There is no bot until the seat is assigned.
    Open,
}

/// Something that a player does at a step of its match's script.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// It closes its game. The step lasts until the seat is dropped.
    Vanish,
    /// It starts its game again.
    Return,
    /// It gives its outcome.
    Finish,
    /// The step lasts until the seat has left, unless the match is paused.
    Leave,
    /// It reports false hashes for turns that do not exist yet.
    Guess,
}

/// One step of an official's script.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OfficialStep {
    Pause,
    Resume,
    Remove(Seat),
    /// A substitute then joins, and the old player keeps trying its revoked pass.
    Reissue(Seat),
    Start,
    /// A player of this kind then joins, and any earlier one keeps trying its revoked pass.
    Assign(Seat, Behaviour),
    /// An input of the backend's.
    Input,
    /// No order: the game is decided, and the players give their outcomes.
    Decide,
    /// No order: this seat's player makes a move.
    Cue(Seat, Move),
}
