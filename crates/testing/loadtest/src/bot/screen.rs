//! What a predicting player sees: its frames, its shown world, and how long a key takes to appear there.

use super::{Bot, BotEnv};
use crate::histogram::tenths_of_ms;
use ironfield_client::{Guess, PredictionStats};
use ironfield_demo_game::World;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{InputSeq, StateHash, Time, TurnNumber};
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
}

impl Bot {
    /// Brings the shown world up to date, and checks it against the saved one.
    pub(super) fn guess(&mut self, now: Time, env: &mut BotEnv) {
        while self.screen.is_some()
            && let Some(guess) = self.session.next_guess(now)
        {
            let Some(screen) = &mut self.screen else { return };
            match &guess {
                Guess::RollBack => {
                    (screen.world, screen.hashes) = (self.world.clone(), VecDeque::new())
                }
                Guess::Play(guess) => screen.world.iter_mut().for_each(|it| it.step(&guess.turn())),
            }
            screen.hashes.extend(screen.world.as_ref().map(|it| (it.turns(), it.hash())));
            if let Guess::Play(guess) = guess {
                self.draw(now, &guess.turn(), env);
            }
        }
        let (Some(screen), Some(saved)) = (&mut self.screen, &self.world) else { return };
        let stats = self.session.prediction_stats();
        let before = std::mem::replace(&mut screen.counted, stats);
        if env.context.window.measures(now) {
            env.counts.inputs_on_target +=
                u64::from(stats.inputs_on_target - before.inputs_on_target);
            env.counts.inputs_misplaced +=
                u64::from(stats.inputs_misplaced - before.inputs_misplaced);
            env.counts.turns_ahead.record(stats.turns_ahead);
        }
        while screen.hashes.pop_front_if(|(turns, _)| *turns < saved.turns()).is_some() {}
        if screen.hashes.front() != Some(&(saved.turns(), saved.hash())) {
            self.violation(
                env.counts,
                format!("a guess that stood is wrong at turn {}", saved.turns()),
            );
        }
    }

    /// Times the player's keys that appear for the first time in this turn, which is guessed or saved.
    pub(super) fn draw(&mut self, now: Time, turn: &Turn, env: &mut BotEnv) {
        let (Some(screen), Some(sender)) = (&mut self.screen, &self.sender) else { return };
        for input in turn.inputs().filter(|it| Some(it.seat) == self.seat) {
            if Some(input.seq) > screen.newest_drawn {
                screen.newest_drawn = Some(input.seq);
                let pressed =
                    sender.intended_at(input.seq).filter(|&at| env.context.window.measures(at));
                pressed.into_iter().for_each(|at| env.counts.keys.record(tenths_of_ms(now - at)));
            }
        }
    }
}
