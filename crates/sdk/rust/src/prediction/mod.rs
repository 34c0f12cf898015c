//! Guesses the turns that follow the last one played, so that a game can show its player's inputs at once.
//!
//! `clock` says how far the guesses should have come. An input is *aimed* at the next turn to be guessed: the room holds
//! it until that turn. `lead` learns how early it must leave to be there in time.

mod clock;
mod lead;

use crate::{Request, SavedTurn};
use clock::Clock;
use ironfield_protocol::turn::{Event, Input, Turn, TurnWriter};
use ironfield_protocol::{InputSeq, Link, Seat, Time, TurnNumber};
use lead::Lead;
use std::collections::VecDeque;
use std::time::Duration;

/// Something that a predicting game must do to its *shown* world.
///
/// Such a game keeps two worlds. The *saved* one carries out every [`Request`], and alone gives hashes, snapshots and
/// outcomes. The shown one is a copy that has also played some guessed turns, and is only drawn. It equals the saved
/// world whenever nothing can be guessed: for a spectator, while catching up, in a pause and at the end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Guess {
    /// Replace the shown world with a copy of the saved one. This always comes first.
    RollBack,
    /// Advance the shown world by this turn.
    Play(GuessedTurn),
}

/// A turn as it will be if it has only this player's inputs. The saved turn of that number may differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GuessedTurn(SavedTurn);

impl GuessedTurn {
    /// The turn's number and inputs. It has no events, and its link means nothing.
    pub fn turn(&self) -> Turn<'_> {
        self.0.turn()
    }
}

/// Measurements of prediction, for a game's network display.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct PredictionStats {
    /// How many guessed turns the shown world has played beyond the saved one.
    pub turns_ahead: u32,
    /// How many inputs were saved in the turn in which they were first shown.
    pub inputs_on_target: u32,
    /// How many were saved in another, so that the player saw their effect jump.
    pub inputs_misplaced: u32,
}

/// What the session knows, at a moment when the saved world is between two turns.
pub(crate) struct Outlook {
    /// The player's seat, if it is live and in play. Nothing is guessed otherwise.
    pub seat: Option<Seat>,
    pub played: TurnNumber,
    pub period: Duration,
    pub round_trip: Option<Duration>,
}

/// An input that is in no turn which the saved world has played.
struct Unsaved {
    seq: InputSeq,
    payload: Box<[u8]>,
    /// The turn in which it is shown, unless the saved world has played that already.
    turn: TurnNumber,
    is_aimed: bool,
}

#[derive(Default)]
pub(crate) struct Predictor {
    clock: Clock,
    lead: Lead,
    /// Whether the saved world has played a turn since it was made or loaded.
    pub has_played: bool,
    /// The guesses that the shown world has played beyond the saved one. `None` if it must roll back.
    shown: Option<VecDeque<GuessedTurn>>,
    /// The first turn that has not been guessed. After a rollback the shown world plays up to here again.
    unguessed: TurnNumber,
    unsaved: VecDeque<Unsaved>,
    stats: PredictionStats,
}

impl Predictor {
    /// Notes a turn as it arrives. Only a live one tells the time, but any may be the last before a pause.
    pub fn arrived(&mut self, now: Time, turn: &Turn, period: Duration, is_live: bool) {
        if turn.events().any(|event| event == Event::Paused) {
            self.clock = Clock::default();
        } else if is_live {
            self.clock.arrived(now, turn.number(), period);
        }
    }

    /// Notes a request that the saved world is about to carry out.
    pub fn follow(&mut self, request: &Request, seat: Option<Seat>) {
        match request {
            Request::Begin { .. } | Request::Restore { .. } => {
                self.has_played = false;
                self.stop_guessing(0);
            }
            Request::Play(turn) => self.played(&turn.turn(), seat),
            Request::Hash { .. } | Request::Save { .. } => {}
        }
    }

    fn played(&mut self, turn: &Turn, seat: Option<Seat>) {
        self.has_played = true;
        let guess = self.shown.as_mut().and_then(VecDeque::pop_front);
        if !guess.is_some_and(|guess| guess.turn().items().eq(turn.items())) {
            self.shown = None;
        }
        for input in turn.inputs().filter(|input| Some(input.seat) == seat) {
            while let Some(own) = self.unsaved.pop_front_if(|own| own.seq <= input.seq) {
                if own.is_aimed && own.seq == input.seq {
                    self.landed(&own, turn.number());
                }
            }
        }
    }

    fn landed(&mut self, input: &Unsaved, turn: TurnNumber) {
        if turn == input.turn {
            self.stats.inputs_on_target += 1;
        } else {
            self.stats.inputs_misplaced += 1;
        }
        if turn > input.turn {
            self.lead.was_late(input.seq, self.unsaved.back().map_or(input.seq, |it| it.seq));
        } else {
            self.lead.was_in_time();
        }
    }

    /// The turn that an input which is sent now should wait for, or 0 if nothing is being guessed.
    pub fn aim(&mut self, now: Time, outlook: &Outlook) -> TurnNumber {
        // After a long frame several guesses are due at once, and only the last can still be reached.
        self.due(now, outlook)
            .map_or(0, |due| self.first_free().max(due.saturating_sub(1)).max(outlook.played))
    }

    /// The first turn in which a new input can be shown. The room keeps inputs in order.
    fn first_free(&self) -> TurnNumber {
        self.unsaved.back().map_or(0, |last| last.turn).max(self.unguessed)
    }

    pub fn sent(&mut self, seq: InputSeq, payload: &[u8], not_before: TurnNumber) {
        let turn = not_before.max(self.first_free());
        self.unsaved.push_back(Unsaved {
            seq,
            payload: payload.into(),
            turn,
            is_aimed: not_before > 0,
        });
    }

    /// Forgets the inputs below `seq`, which no turn that is still to be played can hold.
    pub fn forget_below(&mut self, seq: InputSeq) {
        while self.unsaved.pop_front_if(|own| own.seq < seq).is_some() {
            self.shown = None;
        }
    }

    pub fn next(&mut self, now: Time, outlook: &Outlook) -> Option<Guess> {
        match self.due(now, outlook) {
            Some(due) => self.unguessed = self.unguessed.max(due).max(outlook.played),
            None if self.shown.as_ref().is_some_and(VecDeque::is_empty) => return None,
            None => self.stop_guessing(outlook.played),
        }
        let Some(shown) = &mut self.shown else {
            self.shown = Some(VecDeque::new());
            return Some(Guess::RollBack);
        };
        let number = outlook.played + shown.len() as TurnNumber;
        let seat = outlook.seat.filter(|_| number < self.unguessed)?;
        let mut bytes = Vec::new();
        let mut writer = TurnWriter::new(&mut bytes, number);
        for own in self.unsaved.iter().filter(|own| own.turn.max(outlook.played) == number) {
            writer.input(Input { seat, seq: own.seq, payload: &own.payload });
        }
        writer.finish(Link::default());
        let guess = GuessedTurn(SavedTurn::new(&Turn::parse(&bytes).expect("a writer made them")));
        shown.push_back(guess.clone());
        Some(Guess::Play(guess))
    }

    fn stop_guessing(&mut self, played: TurnNumber) {
        (self.shown, self.unguessed) = (None, played);
    }

    /// How many turns the shown world should have played by now, unless nothing can be guessed.
    fn due(&mut self, now: Time, outlook: &Outlook) -> Option<TurnNumber> {
        outlook.seat?;
        self.clock.due(now, self.lead.get(outlook.round_trip), outlook.played, outlook.period)
    }

    pub fn stats(&self) -> PredictionStats {
        PredictionStats {
            turns_ahead: self.shown.as_ref().map_or(0, |it| it.len() as u32),
            ..self.stats
        }
    }
}
