//! A predicting bot's shown world, and the checks on what the SDK tells it to do.

use super::{Behaviour, Bot};
use crate::event_queue::ms;
use crate::sim::World;
use ironfield_client::{Guess, GuessedTurn, PredictionStats};
use ironfield_demo_game::World as Game;
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{InputSeq, Seat, StateHash, TurnNumber};
use std::collections::VecDeque;
use std::time::Duration;

pub const FRAME: Duration = ms(16);

#[derive(Default)]
pub struct Shown {
    game: Option<Game>,
    /// The world's hash after the last rollback, and after each guess since. Each is beside its count of turns.
    hashes: VecDeque<(TurnNumber, StateHash)>,
    /// The seat's newest input in the shown world, and in the saved one.
    newest_shown: Option<InputSeq>,
    newest_saved: Option<InputSeq>,
    /// Whether the saved world's last turn paused the match, and whether any began its end.
    is_paused: bool,
    is_ending: bool,
    counted: PredictionStats,
}

impl Shown {
    /// Notes that the saved world has been made anew.
    pub fn began(&mut self) {
        *self = Shown { counted: self.counted, ..Shown::default() };
    }

    pub fn saved(&mut self, turn: &Turn, seat: Option<Seat>) {
        let own = turn.inputs().filter(|input| Some(input.seat) == seat);
        self.newest_saved = own.map(|input| input.seq).max().or(self.newest_saved);
        self.is_paused = turn.events().any(|event| event == Event::Paused);
        self.is_ending |= turn.events().any(|event| matches!(event, Event::Ending { .. }));
    }

    fn roll_back(&mut self, saved: &Game) {
        (self.game, self.newest_shown) = (Some(saved.clone()), self.newest_saved);
        self.hashes = [(saved.turns(), saved.hash())].into();
    }

    fn play(&mut self, guess: &GuessedTurn, seat: Option<Seat>) -> Result<(), &'static str> {
        let (game, turn) =
            (self.game.as_mut().ok_or("a guess came before any rollback")?, guess.turn());
        if turn.number() != game.turns() {
            return Err("a guess does not follow the shown world's last turn");
        }
        for input in turn.inputs() {
            if Some(input.seat) != seat || self.newest_shown.replace(input.seq) >= Some(input.seq) {
                return Err("a guess has an input twice, out of order or of another seat");
            }
        }
        game.step(&turn);
        self.hashes.push_back((game.turns(), game.hash()));
        Ok(())
    }

    /// Compares the two worlds, once there is nothing more to do to either.
    fn check(&mut self, saved: &Game, may_guess: bool, turn_hz: u8) -> Result<(), &'static str> {
        while self.hashes.pop_front_if(|(turns, _)| *turns < saved.turns()).is_some() {}
        let turns_max = if may_guess && !self.is_paused && !self.is_ending { turn_hz } else { 0 };
        match self.hashes.len() {
            0 => Err("the shown world is behind the saved one"),
            _ if self.hashes[0] != (saved.turns(), saved.hash()) => {
                Err("a guess that stood has another hash")
            }
            len if len - 1 > usize::from(turns_max) => Err("the shown world is too far ahead"),
            _ => Ok(()),
        }
    }
}

impl Bot {
    /// Does a frame's guesses, if this bot predicts.
    pub(super) fn guess(&mut self, world: &mut World) {
        let (now, seat) = (world.events.now, self.seat());
        let Some(shown) = &mut self.shown else { return };
        let (mut outcome, mut has_rolled_back) = (Ok(()), false);
        while let Some(guess) = self.session.next_guess(now) {
            match (guess, &self.game) {
                (Guess::RollBack, Some(saved)) => {
                    shown.roll_back(saved);
                    has_rolled_back = true;
                }
                (Guess::RollBack, None) => outcome = Err("a rollback came before any saved world"),
                (Guess::Play(turn), _) => outcome = outcome.and(shown.play(&turn, seat)),
            }
        }
        // A slow bot stops between two requests, and a diverging one changes its saved world.
        let is_comparable = !matches!(self.behaviour, Behaviour::Slow | Behaviour::Diverging);
        if let (Some(saved), Some(spec), true) = (&self.game, self.session.spec(), is_comparable) {
            let stood =
                !has_rolled_back && shown.hashes.front().is_some_and(|it| it.0 < saved.turns());
            world.oracle.tally.add("guesses that stood", stood.into());
            outcome = outcome.and(shown.check(
                saved,
                seat.is_some() && !self.session.is_over(),
                spec.turn_hz,
            ));
        }
        let (stats, tally) = (self.session.prediction_stats(), &mut world.oracle.tally);
        let before = std::mem::replace(&mut shown.counted, stats);
        tally.add("rollbacks of a shown world", has_rolled_back.into());
        tally.add(
            "inputs saved where they were shown",
            (stats.inputs_on_target - before.inputs_on_target).into(),
        );
        tally.add(
            "inputs saved elsewhere",
            (stats.inputs_misplaced - before.inputs_misplaced).into(),
        );
        tally.peak("turns that a shown world was ahead at most", stats.turns_ahead.into());
        if let Err(what) = outcome {
            world.oracle.fail("prediction", format!("{}: {what}", self.checker));
        }
    }
}
