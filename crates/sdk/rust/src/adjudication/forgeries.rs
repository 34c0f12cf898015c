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
    /// For each false one of the matches that played its recorded turns, its turn and the end of the last sitting that
    /// had it. Their worlds ended with them, so it excuses nobody who came to a later one.
    recorded_spans: Vec<(TurnNumber, TurnNumber)>,
    /// The first turn of each recorded sitting.
    recorded_starts: Vec<TurnNumber>,
    /// A snapshot is listed once for each sitting that had it.
    recorded: &'a [WonSnapshot],
}

impl<'a> Forgeries<'a> {
    pub fn new(replay: &'a Replay) -> Forgeries<'a> {
        let starts =
            replay.turns().filter(|it| it.events().any(|it| matches!(it, Event::Started { .. })));
        let mut starts = Vec::from_iter(starts.map(|it| it.number()));
        Forgeries {
            start: starts.pop().unwrap_or(0),
            first: None,
            recorded_spans: Vec::new(),
            recorded_starts: starts,
            recorded: &replay.remarks().recorded_snapshots,
        }
    }

    /// Takes the true world after `turn`.
    pub fn check_recorded(&mut self, turn: TurnNumber, world: &impl Game) {
        let is_false = |won: &WonSnapshot| {
            won.hash != world.hash() || won.digest.is_some_and(|it| it != Digest::of(&world.save()))
        };
        let of_turn = self.recorded.iter().filter(|it| it.turn == turn && turn < self.start);
        let forged =
            Vec::from_iter(of_turn.filter(|it| is_false(it)).map(|it| (it.hash, it.digest)));
        let times_listed = forged.iter().map(|won| forged.iter().filter(|&it| it == won).count());
        if let Some(sittings) = times_listed.max() {
            let end = self.recorded_starts.iter().filter(|&&it| it > turn).nth(sittings - 1);
            self.recorded_spans.push((turn, end.copied().unwrap_or(TurnNumber::MAX)));
        }
    }

    /// Whether one may have misled a player after so many `turns`, in this match or, if it `is_recorded`, an earlier one.
    pub fn precede(&self, turns: TurnNumber, is_recorded: bool) -> bool {
        self.first.is_some_and(|it| it < turns)
            || is_recorded
                && self.recorded_spans.iter().any(|&(at, end)| at < turns && turns <= end)
    }
}
