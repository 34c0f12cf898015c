//! A bot is one player or spectator, with its own socket, SDK session and copy of the game.
//!
//! `step` is its event loop and `play` is its game loop. `sender` sends its inputs, `timings`
//! measures its waits, `checker` verifies its turns, `adversary` makes it misbehave, `screen` makes it predict,
//! and `record` writes its lines of the history.

mod adversary;
mod checker;
mod env;
mod play;
mod record;
mod screen;
mod sender;
mod step;
pub mod timings;

pub use env::{BotEnv, Next};

use crate::clock;
use crate::context::{BotSpec, Edges, ShardContext, Visit};
use crate::history::ClientRecorder;
use crate::plan::MatchPlan;
use crate::tally::Counts;
use adversary::Adversary;
use checker::TurnChecker;
use env::Exit;
use ironfield_client::{Config, Session, Sockets};
use ironfield_demo_game::World;
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::{MatchId, Seat};
use sender::InputSender;
use std::sync::Arc;
use std::time::Duration;
use timings::Timings;

/// How long after the measured time a bot that is still missing turns or inputs waits before it
/// counts as dropped. It is a little more than the 30 s that the promises allow for recovery from a
/// lost majority.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(35);

pub struct Bot {
    pub sockets: Sockets,
    session: Session,
    match_plan: Arc<MatchPlan>,
    id: MatchId,
    seat: Option<Seat>,
    visit: Option<Visit>,
    incarnation: u32,
    world: Option<World>,
    screen: Option<Box<screen::Screen>>,
    sender: Option<InputSender>,
    timings: Timings,
    checker: TurnChecker,
    adversary: Option<Box<Adversary>>,
    recorder: Option<Box<ClientRecorder>>,
    caught_up: bool,
    /// Whether it has lost its connection to an edge and has no new one yet.
    reconnecting: bool,
    asked_for_end: bool,
    exit: Option<Exit>,
}

impl Bot {
    pub fn new(bot_spec: BotSpec, token: mio::Token, context: &ShardContext) -> Bot {
        let (now, seat, id) = (clock::now(), bot_spec.pass.seat, bot_spec.pass.match_id);
        let adversary = Adversary::of(&bot_spec).map(Box::new);
        let recorder = bot_spec.recorded.then(|| Box::new(record::join(now, &bot_spec, context)));
        let BotSpec { match_plan, pass, visit, incarnation, .. } = bot_spec;
        let config = Config {
            build: None,
            browser: false,
            seed: match_plan.spec.seed,
            // Latency is measured until the bot holds a turn, not until a game would display it.
            jitter_buffer: false,
            from_seed: seat.is_some() && incarnation == 0,
            standby: context.plan.workload.cluster.standby,
            // The workload says for how long a bot's world is wrong.
            resync: false,
            trace: recorder.is_some(),
        };
        let begins_at_home = matches!(context.assignment.edges, Edges::Nearest | Edges::Home)
            && (seat.is_none() || !context.placement.roams(match_plan.key.slot))
            && context.is_in_own_cell(id);
        let roams = seat.is_some() && config.standby && pass.edges.len() > 1 && !begins_at_home;
        let mut timings = Timings::new(&match_plan, id, seat, adversary.is_none(), roams);
        timings.predicts = context.plan.workload.matches[match_plan.population].predict
            && seat.is_some()
            && adversary.is_none();
        let mut session = Session::new(now, pass, config);
        if begins_at_home && context.assignment.edges == Edges::Home {
            session.stay();
        }
        Bot {
            sockets: Sockets::new(token),
            session,
            sender: seat.map(|seat| InputSender::new(&match_plan, seat, incarnation, context)),
            screen: timings.predicts.then(Box::default),
            timings,
            checker: TurnChecker::new(&match_plan, seat, incarnation, context),
            world: None,
            caught_up: false,
            reconnecting: false,
            asked_for_end: false,
            exit: None,
            match_plan,
            id,
            seat,
            visit,
            incarnation,
            adversary,
            recorder,
        }
    }

    pub fn match_plan(&self) -> &MatchPlan {
        &self.match_plan
    }

    /// Starts to load what the bot points to. The bot itself should have been loaded already.
    pub fn prefetch(&self, depth: Depth, may_send: bool) {
        self.sockets.prefetch(&self.session, depth);
        if depth == Depth::Entry {
            prefetch::value(&*self.match_plan);
            if let Some(world) = self.world.as_ref().filter(|_| !may_send) {
                prefetch::value(world.players());
                prefetch::large_value(world.units());
            }
            self.session.prefetch(may_send);
            self.sender.iter().for_each(|sender| sender.prefetch(may_send));
        }
    }

    pub fn edge(&self) -> Option<ironfield_protocol::NodeId> {
        self.session.edge()
    }

    /// Returns whether the bot is still replaying old turns to reach the live one. Its thread gives
    /// that work a low priority, since a real client would do it on its own machine and delay
    /// nobody.
    pub fn is_catching_up(&self) -> bool {
        !self.caught_up && self.session.spec().is_some()
    }

    /// Returns whether the bot was in its match and is now connecting to another edge. That work
    /// has a low priority for the same reason.
    pub fn is_reconnecting(&self) -> bool {
        self.reconnecting && self.caught_up
    }

    pub fn turns_replayed(&self) -> u32 {
        if self.caught_up { 0 } else { self.session.played_turns() }
    }

    fn name(&self) -> String {
        match self.seat {
            Some(seat) => format!("seat {seat} of match {} ({})", self.match_plan.key, self.id),
            None => format!("a spectator of match {} ({})", self.match_plan.key, self.id),
        }
    }

    fn violation(&self, counts: &mut Counts, what: String) {
        counts.violations.note(format!("{what}, at {}", self.name()));
    }
}
