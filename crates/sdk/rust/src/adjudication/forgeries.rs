//! From which turn on a false snapshot may have misled a player.

use crate::determinism::Game;
use ironfield_protocol::replay::Replay;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Digest, TurnNumber, WonSnapshot};

pub(super) struct Forgeries<'a> {
    /// The match's first turn after its recorded ones.
    pub start: TurnNumber,
    /// The turn of the first false snapshot that this match had.
    pub first: Option<TurnNumber>,
    /// The same for the matches that played its recorded turns. Their worlds ended with them, so it excuses nobody who
    /// came to this one.
    first_recorded: Option<TurnNumber>,
    recorded: &'a [WonSnapshot],
}

impl<'a> Forgeries<'a> {
    pub fn new(replay: &'a Replay) -> Forgeries<'a> {
        let starts =
            replay.turns().filter(|it| it.events().any(|it| matches!(it, Event::Started { .. })));
        Forgeries {
            start: starts.last().map_or(0, |it| it.number()),
            first: None,
            first_recorded: None,
            recorded: &replay.remarks().recorded_snapshots,
        }
    }

    /// Takes the true world after `turn`.
    pub fn check_recorded(&mut self, turn: TurnNumber, world: &impl Game) {
        let is_false = |won: &WonSnapshot| {
            won.hash != world.hash() || won.digest.is_some_and(|it| it != Digest::of(&world.save()))
        };
        if turn < self.start
            && self.first_recorded.is_none()
            && self.recorded.iter().filter(|it| it.turn == turn).any(is_false)
        {
            self.first_recorded = Some(turn);
        }
    }

    /// Whether one may have misled a player after so many `turns`, in this match or, if it `is_recorded`, an earlier one.
    pub fn precede(&self, turns: TurnNumber, is_recorded: bool) -> bool {
        let recorded = self.first_recorded.filter(|_| is_recorded);
        self.first.into_iter().chain(recorded).any(|it| it < turns)
    }
}
