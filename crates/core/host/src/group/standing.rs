//! Whether a match may go on, is held or is over, and which of its turns may be served.

use crate::group::hold::{Claims, Held, KnownTurns, Lifted, Waited};
use crate::group::state::Hosted;
use ironfield_protocol::api::Phase;
use ironfield_protocol::format::Format;
use ironfield_protocol::{CutOff, CutOffReason, SeatSet, TurnNumber};

impl Hosted {
    /// Whether the match has ended, and no hold has put that in doubt.
    pub fn has_ended(&self) -> bool {
        self.room.is_ended() && self.held.is_none() && self.cut_off.is_none()
    }

    /// Whether the match will never have another turn, because it has ended or been cut off.
    pub fn is_over(&self) -> bool {
        self.cut_off.is_some() || self.has_ended()
    }

    /// Whether the match may close turns.
    pub fn may_go_on(&self) -> bool {
        !self.room.is_ended() && self.held.is_none() && self.cut_off.is_none()
    }

    /// Whether its players are waiting for turns: it has started, and is neither paused nor over.
    pub fn expects_turns(&self) -> bool {
        self.cut_off.is_none() && matches!(self.room.phase(), Phase::Playing | Phase::Ending)
    }

    /// How many of its turns may leave the host.
    pub fn turns_served(&self) -> TurnNumber {
        let kept = self.cut_off.as_ref().map(|cut_off| cut_off.turns);
        kept.or(self.held.as_ref().map(|held| held.known_turns)).unwrap_or(self.history.len())
    }

    /// Holds the room, unless it was over before the hold. One that is held already hears its seats
    /// anew, since it may have played on in a history that is lost.
    pub(super) fn hold(&mut self, known: &KnownTurns) {
        let known_turns = known.get(&self.id).copied();
        if self.cut_off.is_some() || known_turns.is_none() && self.has_ended() {
            return;
        }
        let known_turns = known_turns.unwrap_or(0).min(self.turns_served());
        let Held { claims, .. } = self.held.take().unwrap_or_default();
        let claims = Claims { attached: SeatSet::EMPTY, confirming: SeatSet::EMPTY, ..claims };
        self.held = Some(Held { known_turns, claims, waited: Waited::default() });
    }

    /// Lets a held room go on.
    pub(super) fn play_on(&mut self, format: Format) {
        let held = self.held.take().filter(|_| format >= Format(3));
        let other_history = self.lifted.take().map_or(SeatSet::EMPTY, |it| it.other_history);
        self.lifted =
            held.map(|held| Box::new(Lifted { turns: self.room.turns(), held, other_history }));
    }

    /// The seats that have come with another history, if the room is live and has closed a turn since a hold.
    pub fn latecomers(&self) -> Option<SeatSet> {
        let lifted = self.lifted.as_ref().filter(|it| it.turns < self.room.turns())?;
        self.may_go_on().then_some(lifted.other_history)
    }

    /// The hold that has let the room go on, if that has closed no turn since.
    pub fn lifted_hold(&self) -> Option<&Held> {
        let lifted = self.lifted.as_ref().filter(|it| it.turns == self.room.turns())?;
        self.may_go_on().then_some(&lifted.held)
    }

    /// Cuts the match off at the turns that it may serve, unless it is over.
    pub(super) fn cut(&mut self, reason: CutOffReason) {
        if !self.is_over() {
            let turns = self.turns_served();
            let Claims { ahead, confirming, .. } = self.held.take().unwrap_or_default().claims;
            let (ahead, confirming) = (ahead.iter().collect(), confirming.iter().collect());
            self.cut_off =
                Some(CutOff { turns, reason, ahead, confirming, may_have_had_result: false });
        }
    }
}
