//! What a predicting player sees: its frames, its shown world, and how long a key takes to appear there.

use super::env::BotEnv;
use super::sender::InputSender;
use crate::histogram::tenths_of_ms;
use ironfield_client::{Guess, PredictionStats, Session};
use ironfield_demo_game::World;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{InputSeq, Seat, StateHash, Time, TurnNumber};
use std::collections::VecDeque;
use std::time::Duration;

const FRAME: Duration = Duration::from_nanos(1_000_000_000 / 60);

#[derive(Default)]
pub struct Screen {
    pub next_frame: Time,
    world: Option<World>,
    /// The shown world's hash after the last rollback and after each guess since, beside its count of turns.
    hashes: VecDeque<(TurnNumber, StateHash)>,
    /// The newest of the player's inputs that has been drawn.
    newest_drawn: Option<InputSeq>,
    counted: PredictionStats,
}

impl Screen {
    /// Whether a frame is due. A game does nothing between two.
    pub fn begins_frame(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_frame;
        if is_due {
            self.next_frame = (self.next_frame + FRAME).max(now + FRAME / 2);
        }
        is_due
    }

    /// Brings the shown world up to date, and checks it against the saved one.
    pub fn guess(
        &mut self,
        now: Time,
        session: &mut Session,
        saved: Option<&World>,
        sender: Option<&InputSender>,
        env: &mut BotEnv,
    ) -> Result<(), String> {
        while let Some(guess) = session.next_guess(now) {
            match guess {
                Guess::RollBack => (self.world, self.hashes) = (saved.cloned(), VecDeque::new()),
                Guess::Play(guess) => {
                    self.world.iter_mut().for_each(|world| world.step(&guess.turn()));
                    self.draw(now, &guess.turn(), session.seat(), sender, env);
                }
            }
            self.hashes.extend(self.world.as_ref().map(|it| (it.turns(), it.hash())));
        }
        let stats = session.prediction_stats();
        let before = std::mem::replace(&mut self.counted, stats);
        if env.context.window.measures(now) {
            env.counts.inputs_on_target +=
                u64::from(stats.inputs_on_target - before.inputs_on_target);
            env.counts.inputs_misplaced +=
                u64::from(stats.inputs_misplaced - before.inputs_misplaced);
            env.counts.turns_ahead.record(stats.turns_ahead);
        }
        let Some(saved) = saved else { return Ok(()) };
        while self.hashes.pop_front_if(|(turns, _)| *turns < saved.turns()).is_some() {}
        match self.hashes.front() == Some(&(saved.turns(), saved.hash())) {
            true => Ok(()),
            false => Err(format!("a guess that stood is wrong after {} turns", saved.turns())),
        }
    }

    /// Times the player's keys that appear for the first time in this turn, which is guessed or saved.
    pub fn draw(
        &mut self,
        now: Time,
        turn: &Turn,
        seat: Option<Seat>,
        sender: Option<&InputSender>,
        env: &mut BotEnv,
    ) {
        for input in turn.inputs().filter(|it| Some(it.seat) == seat) {
            if Some(input.seq) > self.newest_drawn {
                self.newest_drawn = Some(input.seq);
                let pressed = sender.and_then(|sender| sender.intended_at(input.seq));
                if let Some(at) = pressed.filter(|&at| env.context.window.measures(at)) {
                    env.counts.keys.record(tenths_of_ms(now - at));
                }
            }
        }
    }
}
