//! The part of a session that tells the predictor what it needs to know.

use super::Session;
use crate::playback::World;
use crate::prediction::Outlook;
use crate::{Guess, PredictionStats};
use ironfield_protocol::{Time, TurnNumber};

impl Session {
    /// Returns the next thing that a predicting game must do to its shown world. See [`Guess`].
    ///
    /// Once a frame, after the requests and that frame's inputs, call this until it returns `None`.
    /// The first call turns prediction on.
    pub fn next_guess(&mut self, now: Time) -> Option<Guess> {
        self.predictor.get_or_insert_default();
        let outlook = self.outlook()?;
        let predictor = self.predictor.as_mut()?;
        // The outbox knows best which inputs are lost, but it has also forgotten those in turns that wait.
        if self.playback.turns_waiting() == 0 {
            predictor.forget_below(self.outbox.oldest_waiting());
        }
        predictor.next(now, &outlook)
    }

    /// How well prediction is doing.
    pub fn prediction_stats(&self) -> PredictionStats {
        self.predictor.as_ref().map(|it| it.stats()).unwrap_or_default()
    }

    /// The `not_before` of an input that is sent now.
    pub(super) fn aim(&mut self, now: Time) -> TurnNumber {
        let outlook = self.predictor.as_ref().and_then(|_| self.outlook());
        self.predictor.as_mut().zip(outlook).map_or(0, |(it, outlook)| it.aim(now, &outlook))
    }

    /// `None` while the game has no saved world, or has yet to answer for its last turn.
    fn outlook(&self) -> Option<Outlook> {
        // A world that the session has given up is still the game's, until another replaces it.
        let is_given_up =
            self.playback.world == World::Missing && self.predictor.as_ref()?.has_played;
        let spec =
            self.spec.as_ref().filter(|_| self.playback.is_between_turns() || is_given_up)?;
        let is_in_play = self.caught_up && self.playback.ending.is_none() && !self.has_no_say();
        let round_trips = [Some(self.route.round_trip()), self.standby.round_trip()];
        Some(Outlook {
            seat: self.seat.filter(|_| is_in_play),
            played: self.playback.played,
            period: spec.period(),
            round_trip: round_trips.into_iter().flatten().filter(|it| !it.is_zero()).min(),
        })
    }
}
