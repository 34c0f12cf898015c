//! One player or spectator: its own socket, its own SDK session and its own simulation.
//!
//! `hands` sends its inputs, `meter` times what it gets, `chain` checks it, `mischief` makes it
//! misbehave and `record` writes its history.

mod chain;
mod hands;
mod meter;
mod mischief;
mod play;
mod record;

use crate::clock;
use crate::history::Pen;
use crate::plan::MatchPlan;
use crate::shard::{Job, Stage};
use crate::tally::{ClientLog, Counts};
use chain::Chain;
use hands::Hands;
use ironfield_client::{Config, Dialer, Failure, Notice, Session, Sockets};
use ironfield_demo_game::World;
use ironfield_protocol::api::Pass;
use ironfield_protocol::client::CloseReason;
use ironfield_protocol::{MatchId, Seat, Time};
use meter::Meter;
use mischief::Mischief;
use std::sync::Arc;
use std::time::Duration;

/// After the measured time, bots that are level and owed nothing leave this much later. A witness
/// stays longer, so that it has seen whatever the others saw.
const LINGER: Duration = Duration::from_millis(1500);
const WITNESS_LINGER: Duration = Duration::from_millis(2500);
/// The rest get as long as the promises give a lost majority to come back, and a little more.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(35);

/// What a bot is made from.
#[derive(Clone)]
pub struct Entry {
    pub game: Arc<MatchPlan>,
    pub pass: Pass,
    /// `None` for a player.
    pub visit: Option<Visit>,
    pub recorded: bool,
    /// How often this seat has lost its state and come back.
    pub life: u32,
}

#[derive(Clone, Copy)]
pub struct Visit {
    pub number: u32,
    pub asked_at: Time,
    pub leaves_at: Time,
}

/// What a bot's thread lends it for one step.
pub struct Surroundings<'a> {
    pub stage: &'a Stage,
    pub counts: &'a mut Counts,
    pub dialer: &'a mut Dialer,
}

pub enum Next {
    At(Time),
    /// It has turns waiting that it had no time for.
    Busy,
    Gone(Exit),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exit {
    /// It played the match's last turn.
    Ended,
    /// Its script was over.
    Left,
    /// Its script has it lose its state, and join again.
    Restarts,
    /// It never got back in.
    Dropped,
}

pub struct Bot {
    pub sockets: Sockets,
    session: Session,
    game: Arc<MatchPlan>,
    id: MatchId,
    seat: Option<Seat>,
    visit: Option<Visit>,
    life: u32,
    world: Option<World>,
    hands: Option<Hands>,
    meter: Meter,
    chain: Chain,
    mischief: Option<Box<Mischief>>,
    pen: Option<Box<Pen>>,
    caught_up: bool,
    /// It has lost its edge, and has no other yet.
    adrift: bool,
    asked_for_end: bool,
    exit: Option<Exit>,
}

impl Bot {
    pub fn new(entry: Entry, token: mio::Token, stage: &Stage) -> Bot {
        let (now, seat, id) = (clock::now(), entry.pass.seat, entry.pass.match_id);
        let mischief = Mischief::of(&entry).map(Box::new);
        let pen = entry.recorded.then(|| Box::new(record::join(now, &entry, &stage.history)));
        let Entry { game, pass, visit, life, .. } = entry;
        let config = Config {
            seed: game.spec.seed,
            // Times are to when a bot holds a turn, not to when a game would show it.
            jitter_buffer: false,
            from_seed: seat.is_some() && life == 0,
            trace: pen.is_some(),
        };
        Bot {
            sockets: Sockets::new(token),
            session: Session::new(now, pass, config),
            hands: seat.map(|seat| Hands::new(&game, seat, life, stage)),
            meter: Meter::new(&game, id, seat, mischief.is_none()),
            chain: Chain::new(&game, seat, life, stage),
            world: None,
            caught_up: false,
            adrift: false,
            asked_for_end: false,
            exit: None,
            game,
            id,
            seat,
            visit,
            life,
            mischief,
            pen,
        }
    }

    pub fn game(&self) -> &MatchPlan {
        &self.game
    }

    pub fn edge(&self) -> Option<ironfield_protocol::NodeId> {
        self.session.edge()
    }

    /// Whether it is replaying its way into the match. On a machine of its own that would hold up no
    /// other player, so here it waits for those who are in.
    pub fn is_catching_up(&self) -> bool {
        !self.caught_up && self.session.spec().is_some()
    }

    /// Whether it was in its match and is shaking hands with a new edge, of which the same is true.
    pub fn is_adrift(&self) -> bool {
        self.adrift && self.caught_up
    }

    pub fn turns_replayed(&self) -> u32 {
        if self.caught_up { 0 } else { self.session.played_turns() }
    }

    /// Does whatever is due, playing at most `requests_max` of the SDK's requests.
    pub fn step(&mut self, requests_max: usize, around: &mut Surroundings) -> Next {
        let mut now = clock::now();
        self.misbehave(now, around.stage);
        if let Some(hands) = self.hands.as_mut().filter(|_| self.meter.is_live()) {
            hands.send_due(now, &self.game, &mut self.session, around.stage);
        }
        now = self.exchange(now, around.dialer);
        self.heed(now, around);
        let finished = self.play(now, requests_max, around);
        self.heed(now, around);
        if self.session.has_effects() {
            now = self.exchange(clock::now(), around.dialer);
        }
        self.pen.iter_mut().for_each(|pen| pen.flush());
        let leaves_at = self.leaves_at(now, around.stage);
        match self.exit {
            Some(exit) => Next::Gone(exit),
            None if now >= leaves_at.0 => Next::Gone(leaves_at.1),
            None if !finished => Next::Busy,
            None => Next::At(self.wakes_at(now, around.stage).min(leaves_at.0)),
        }
    }

    /// Reads and writes its sockets, and returns the time after that.
    fn exchange(&mut self, before: Time, dialer: &mut Dialer) -> Time {
        self.sockets.drive(before, &mut self.session, dialer);
        let after = clock::now();
        if let Some(pen) = &mut self.pen {
            record::traffic(pen, &mut self.session, before, after);
        }
        after
    }

    fn heed(&mut self, now: Time, around: &mut Surroundings) {
        while let Some(notice) = self.session.next_notice() {
            let trusts_snapshots = !self.game.liars_can_win();
            match notice {
                Notice::Connected { node, .. } => {
                    self.adrift = false;
                    self.meter.connected(now, node, around.stage);
                }
                Notice::Interrupted => {
                    self.adrift = true;
                    self.meter.interrupted();
                }
                Notice::CaughtUp => self.caught_up = true,
                Notice::InputRefused { .. } if self.mischief.is_none() => {
                    around.counts.inputs_refused += u64::from(around.stage.timetable.measures(now));
                }
                Notice::SnapshotRejected { turn } if trusts_snapshots => {
                    self.violation(
                        around.counts,
                        format!("P15: was served a bad snapshot of turn {turn}"),
                    );
                }
                Notice::OutOfSync { turn } if !self.game.has_liars() => {
                    self.violation(around.counts, format!("P14: was outvoted at turn {turn}"));
                }
                Notice::Ended => self.exit = Some(Exit::Ended),
                Notice::Failed(failure) => self.failed(failure, around),
                _ => {}
            }
        }
        let level = self.caught_up && self.session.played_turns() == self.session.received_turns();
        if let Some(visit) = self.visit.filter(|_| level && !self.meter.has_joined()) {
            self.meter.joined(now, visit.asked_at, around);
        }
    }

    fn failed(&mut self, failure: Failure, around: &mut Surroundings) {
        let gone = failure == Failure::Dismissed(CloseReason::NoSuchMatch);
        if gone && self.seat.is_some() {
            around.stage.post(Job::Enter(self.game.key.next()));
        }
        match (failure, &mut self.mischief) {
            (Failure::BrokenChain { .. }, _) => {
                self.violation(around.counts, format!("P2: {failure}"))
            }
            // It kept away until its match had been archived.
            (_, Some(_)) if gone => return self.exit = Some(Exit::Left),
            (_, Some(mischief)) if mischief.earned(failure) => return,
            _ => eprintln!("{}: {failure}", self.name()),
        }
        self.exit = Some(Exit::Dropped);
    }

    fn name(&self) -> String {
        match self.seat {
            Some(seat) => format!("seat {seat} of match {} ({})", self.game.key, self.id),
            None => format!("a spectator of match {} ({})", self.game.key, self.id),
        }
    }

    fn violation(&self, counts: &mut Counts, what: String) {
        counts.violations.note(format!("{what}, at {}", self.name()));
    }

    fn wakes_at(&self, now: Time, stage: &Stage) -> Time {
        let sends_at = self.hands.as_ref().map_or(Time::NEVER, |hands| hands.wakes_at(now, stage));
        let acts_at = self.mischief.as_ref().map_or(Time::NEVER, |it| it.wakes_at(now));
        self.sockets.deadline(&self.session).min(sends_at).min(acts_at)
    }

    /// When it will go if its match does not end first, as things stand.
    fn leaves_at(&self, now: Time, stage: &Stage) -> (Time, Exit) {
        let end = stage.timetable.end();
        let stays_until = self.visit.map_or(Time::NEVER, |visit| visit.leaves_at);
        if now < end.min(stays_until) {
            return (end.min(stays_until), Exit::Left);
        }
        let delayed = self.visit.is_some() && self.game.spec.spectator_delay_turns > 0;
        // A sampled match is ended, and then its whole crowd is owed the delay.
        let awaits_last_turn = self.pen.is_some() || delayed && stage.is_sampled(self.game.key);
        let owed = self.hands.as_ref().is_some_and(|hands| hands.is_owed(stage));
        let is_in = self.session.edge().is_some() && self.caught_up;
        if stays_until <= now.min(end) && self.meter.has_joined() {
            (now, Exit::Left)
        } else if is_in && !awaits_last_turn && !owed && (delayed || self.meter.had_turn_since(end))
        {
            (end + if self.chain.is_witness() { WITNESS_LINGER } else { LINGER }, Exit::Left)
        } else {
            (end + GIVE_UP_AFTER, Exit::Dropped)
        }
    }

    /// Closes its accounts. A bot that restarts also gives what its next life is made from.
    pub fn finish(mut self, exit: Exit, around: &mut Surroundings) -> (ClientLog, Option<Entry>) {
        let (now, stage) = (clock::now(), around.stage);
        if let Some(pen) = &mut self.pen {
            record::leave(pen, now, exit);
        }
        if let Some(hands) = self.hands.take().filter(|_| exit != Exit::Ended) {
            hands
                .never_arrived(&self.game, stage)
                .for_each(|at| self.meter.command(at, None, around));
        }
        match self.visit.filter(|_| !self.meter.has_joined()) {
            Some(visit) if exit == Exit::Ended => self.meter.joined(now, visit.asked_at, around),
            Some(_) => around.counts.joins_failed += 1,
            None => {}
        }
        if self.seat.is_some() && self.game.key.generation == 0 && self.life == 0 {
            stage.progress.seated(!self.meter.has_joined());
        }
        let reborn = self.mischief.as_mut().and_then(|mischief| {
            mischief.settle(self.session.played_turns(), self.game.key, around.counts);
            (exit == Exit::Restarts).then(|| mischief.next_life())
        });
        let log = self.meter.finish(now, exit == Exit::Dropped, self.chain.into_marks(), around);
        (log, reborn)
    }
}
