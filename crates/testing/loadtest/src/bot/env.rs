//! What a bot is given for one step of its event loop, and what it answers.

use crate::context::ShardContext;
use crate::tally::Counts;
use ironfield_client::Dialer;
use ironfield_protocol::Time;

/// What a bot borrows from its thread for one step.
pub struct BotEnv<'a> {
    pub context: &'a ShardContext,
    pub counts: &'a mut Counts,
    pub dialer: &'a mut Dialer,
}

/// When a bot needs its next step.
pub enum Next {
    At(Time),
    /// As soon as possible, because it has turns that it had no time to play.
    Busy,
    Gone(Exit),
}

/// Why a bot stopped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exit {
    /// It played the match's last turn.
    Ended,
    /// It left at the time that the workload planned.
    Left,
    /// The workload has it lose its state and join again.
    Restarts,
    /// It lost its connection, or never had one, and did not get back in.
    Dropped,
}
