//! Takes the claims about each held room to its hearing, and logs them and the verdict.

use crate::api::call::Refusal;
use crate::group::command::{Command, Slot};
use crate::group::hold::Place;
use crate::group::state::Hosted;
use crate::interface::InArchive;
use crate::leader::hearing::{Hearing, Verdict};
use crate::leader::state::{Leader, Leading, Led};
use ironfield_protocol::format::Needs;
use ironfield_protocol::{Link, MatchId, PassGeneration, Seat, Time, TurnNumber};
use std::time::Duration;

/// A link is written with its `Hello`, but may arrive in a later packet. Older clients send none.
const LINK_FOLLOWS_WITHIN: Duration = Duration::from_millis(500);

impl Leader {
    /// How many of the group's rooms are held.
    pub fn rooms_on_hold(&self) -> usize {
        self.hearings.len()
    }

    /// Whether some held room cannot go on because the archive is unreadable.
    pub fn waits_for_archive(&self) -> bool {
        self.hearings.values().any(Hearing::waits_for_archive)
    }

    /// Notes how many turns an edge has had from hosts, if their room is held.
    pub(super) fn hear_edge(&mut self, hosted: &Hosted, turns: TurnNumber) {
        if let Some(hearing) = self.hearings.get_mut(&hosted.id) {
            hearing.claims.is_an_edge_ahead |= turns > hosted.room.turns();
        }
    }

    /// Takes the archive's answer, and returns whether it is about a held room.
    pub(super) fn hear_archive(&mut self, now: Time, id: MatchId, answer: InArchive) -> bool {
        self.hearings.get_mut(&id).map(|hearing| hearing.on_archive_answer(now, answer)).is_some()
    }
}

impl Leading<'_> {
    /// Notes the claim of a seat that attaches, if its room is held.
    pub(super) fn hear_seat(
        &mut self,
        hosted: &Hosted,
        seat: Seat,
        generation: PassGeneration,
        next_turn: Option<TurnNumber>,
        link: Option<Link>,
    ) {
        if let Some(hearing) = self.leader.hearings.get_mut(&hosted.id) {
            let (turns, hz) = (hosted.room.turns(), hosted.room.spec().turn_hz);
            let links = &self.state.turns(hosted).last_links();
            // A substitute's pass proves that an order was saved which this log lacks.
            let place = match generation > hosted.room.pass_generation(seat) {
                true => Place::Ahead,
                false => Place::of(next_turn, link, turns, links, hz),
            };
            let is_in_doubt =
                hosted.held.as_ref().is_some_and(|it| next_turn > Some(it.known_turns));
            if link.is_none() && is_in_doubt && !hearing.claims.attached.contains(seat) {
                self.leader.links_due.insert(hosted.id, self.cx.now + LINK_FOLLOWS_WITHIN);
            }
            hearing.claims.note(seat, place);
        }
    }

    /// The answer to a call that a held room cannot take.
    pub(super) fn held(&self) -> Refusal {
        Needs::met_by(self.cx.formats.in_use).map_or(Refusal::Unavailable, Refusal::Held)
    }

    /// Logs new claims, and each verdict that is due.
    pub(super) fn tick_hearings(&mut self) {
        let Leading { leader, consensus, state, cx } = self;
        let Some(needs) = Needs::met_by(cx.formats.in_use) else { return };
        leader.hearings.retain(|&id, _| state.find(id).is_ok_and(|(_, it)| it.held.is_some()));
        leader.links_due.retain(|_, until| cx.now < *until);
        for (&id, hearing) in leader.hearings.iter_mut().filter(|(_, it)| !it.is_decided) {
            let Ok((_, hosted)) = state.find(id) else { continue };
            if hearing.claims != hearing.logged {
                if consensus.propose(&Command::Heard(needs, id, hearing.claims), cx).is_none() {
                    return;
                }
                hearing.logged = hearing.claims;
            }
            let verdict = hearing.verdict(cx.now, &hosted.room);
            if let Some(verdict) = verdict.filter(|_| !leader.links_due.contains_key(&id)) {
                tracing::info!(%id, ?verdict, claims = ?hearing.claims, "a hold ends");
                let command = match verdict {
                    Verdict::PlayOn => Command::PlayOn(needs, id),
                    Verdict::CutOff(reason) => Command::CutOff(needs, id, reason),
                    Verdict::Release => Command::FoundInArchive(id),
                };
                hearing.is_decided = consensus.propose(&command, cx).is_some();
            } else if hearing.should_ask_archive(cx.now) {
                cx.ask_archive(id, leader.term);
            }
        }
    }

    /// Tells a room's feeds that its hold has ended. They have had its turns up to `served`.
    pub(super) fn on_hold_ended(&mut self, slot: Slot, served: TurnNumber) {
        let Some(hosted) = self.state.get(slot) else { return };
        self.cx.stats.matches_cut_off += u64::from(hosted.cut_off.is_some());
        let Some(Led { sequencer, subscribers, .. }) = self.leader.led(slot) else { return };
        for feed in subscribers.feeds() {
            let withdrawals = sequencer.iter().flat_map(|it| it.withdrawn_snapshots());
            feed.tell_of_match(self.state, hosted, Some(served), None, withdrawals, self.cx);
        }
    }
}
