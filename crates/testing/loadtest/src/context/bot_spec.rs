//! What the matchmaker hands to a thread of bots in order to start one.

use crate::plan::MatchPlan;
use ironfield_protocol::Time;
use ironfield_protocol::api::Pass;
use std::sync::Arc;

/// Everything that is needed to start a bot.
#[derive(Clone)]
pub struct BotSpec {
    pub match_plan: Arc<MatchPlan>,
    pub pass: Pass,
    /// A spectator's visit, or `None` for a player.
    pub visit: Option<Visit>,
    /// Whether the bot's traffic goes into the history.
    pub recorded: bool,
    /// How many times this seat has lost its state and rejoined.
    pub incarnation: u32,
}

/// When a spectator asked to watch and when it leaves. `number` is its place in the match's
/// audience.
#[derive(Clone, Copy)]
pub struct Visit {
    pub number: u32,
    pub asked_at: Time,
    pub leaves_at: Time,
}
