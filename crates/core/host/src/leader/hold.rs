//! Takes the claims about each held room to its hearing, and logs them and the verdict.

use crate::group::command::{Command, Slot};
use crate::group::hold::Place;
use crate::group::state::Hosted;
use crate::interface::InArchive;
use crate::leader::hearing::{Hearing, Verdict};
use crate::leader::state::{Leader, Leading, Led, Retirement};
use crate::leader::subscribers::Holder;
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{Link, MatchId, PassGeneration, Seat, Time, TurnNumber};
use std::time::Duration;

/// A link is written with its `Hello`, but may arrive in a later packet.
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

    /// Notes how many turns an edge has had from hosts.
    pub(super) fn hear_edge(&mut self, hosted: &Hosted, turns: TurnNumber) {
        if let Some(hearing) = self.hearing(hosted) {
            hearing.claims.is_an_edge_ahead |= turns > hosted.room.turns();
        }
    }

    /// The hearing of a room that is held, or has closed no turn since it was.
    fn hearing(&mut self, hosted: &Hosted) -> Option<&mut Hearing> {
        if let Some(held) = hosted.lifted_hold() {
            self.hearings.entry(hosted.id).or_insert(Hearing::new(held.claims, Time::ZERO));
        }
        self.hearings.get_mut(&hosted.id)
    }

    /// Takes the archive's answer, and returns whether it is about a held room.
    pub(super) fn hear_archive(&mut self, now: Time, id: MatchId, answer: InArchive) -> bool {
        self.hearings.get_mut(&id).map(|hearing| hearing.on_archive_answer(now, answer)).is_some()
    }
}

impl Leading<'_> {
    /// Notes the claim of a seat that attaches.
    pub(super) fn hear_seat(
        &mut self,
        hosted: &Hosted,
        seat: Seat,
        generation: PassGeneration,
        next_turn: Option<TurnNumber>,
        link: Option<Link>,
    ) {
        let Some(held) = hosted.held.as_ref().or(hosted.lifted_hold()) else { return };
        let (room, known_turns) = (&hosted.room, held.known_turns);
        let place = if generation > room.pass_generation(seat) {
            // A substitute's pass proves that an order was saved which this log lacks.
            Place::Ahead
        } else if room.has_left_within(seat, known_turns) {
            // It is a spectator in every history.
            return;
        } else {
            Place::of(next_turn, link, room, known_turns, &self.state.turns(hosted).last_links())
        };
        let Some(Hearing { claims, owing_links, .. }) = self.leader.hearing(hosted) else {
            return;
        };

        if let Some(turns) = next_turn.filter(|&it| it > known_turns && it <= room.turns()) {
            let highest =
                if link.is_some() { &mut claims.linked_turns } else { &mut claims.unlinked_turns };
            *highest = turns.max(*highest);
        }
        let is_in_doubt = next_turn > Some(known_turns);
        if is_in_doubt && link.is_some() && owing_links.contains(seat) {
            // This completes its first claim.
            claims.attached.remove(seat);
        }
        let is_first = !claims.attached.contains(seat);
        claims.note(seat, place);
        if is_in_doubt && link.is_none() && is_first {
            owing_links.insert(seat);
            self.leader.links_due.insert(hosted.id, self.cx.now + LINK_FOLLOWS_WITHIN);
        }
    }

    /// Compares the claim of a seat that has just attached with the log, if it is too late for a hold.
    pub(super) fn check_latecomer(
        &mut self,
        slot: Slot,
        seat: Seat,
        holder: Holder,
        next_turn: Option<TurnNumber>,
        link: Option<Link>,
    ) {
        if let Some(hosted) = self.state.get(slot).filter(|it| it.latecomers().is_some())
            && let Some(Led { sequencer: Some(sequencer), subscribers, .. }) = self.leader.led(slot)
            && subscribers.places[seat].holder == Some(holder)
            && let Some(next_turn) = next_turn
        {
            let (links, lacks) =
                (self.state.turns(hosted).last_links(), hosted.room.turns().checked_sub(next_turn));
            let ours = lacks.and_then(|lacks| links.iter().nth_back(lacks as usize));
            if next_turn > sequencer.turns_closed()
                || link.zip(ours).is_some_and(|(theirs, &ours)| theirs != ours)
            {
                self.on_other_history(slot, seat);
            }
        }
    }

    /// Records that the seat's player has turns which a hold did not hear of, and has it sent away.
    pub(super) fn on_other_history(&mut self, slot: Slot, seat: Seat) {
        let Some(hosted) = self.state.get(slot) else { return };
        let Some(known) = hosted.latecomers() else {
            return;
        };
        if !known.contains(seat) {
            tracing::warn!(id = %hosted.id, seat = seat.0, "a seat claims turns that its match has lost");
            self.consensus.propose(&Command::OtherHistory(hosted.id, seat), self.cx);
        }
        if let Some(Holder { feed, conn }) =
            self.leader.led(slot).and_then(|led| led.subscribers.places[seat].holder)
        {
            self.tell_once_confirmed(
                feed,
                slot,
                ToEdge::OtherHistory { feed: feed.id, seat, conn },
            );
        }
    }

    /// Logs new claims, the time that has passed, and each verdict that is due.
    pub(super) fn tick_hearings(&mut self) {
        let Leading { leader, consensus, state, cx } = self;

        leader.hearings.retain(|&id, &mut Hearing { claims, .. }| {
            let Ok((_, hosted)) = state.find(id) else { return false };
            match hosted.lifted_hold() {
                Some(_) if claims.is_anyone_ahead() => {
                    consensus.propose(&Command::CutOffLate(id, claims), cx).is_none()
                }
                _ => hosted.held.is_some(),
            }
        });
        leader.links_due.retain(|_, until| cx.now < *until);
        for (&id, hearing) in leader.hearings.iter_mut().filter(|(_, it)| !it.is_decided) {
            let Ok((slot, Hosted { room, held: Some(held), .. })) = state.find(id) else {
                continue;
            };
            if hearing.pass_time(cx.now, room, held) {
                consensus.propose(&Command::Waited(id, hearing.waited), cx);
            }
            if hearing.claims != hearing.logged {
                if consensus.propose(&Command::Heard(id, hearing.claims), cx).is_none() {
                    return;
                }
                hearing.logged = hearing.claims;
            }
            let verdict = hearing.verdict(cx.now, room, held);
            if let Some(verdict) = verdict.filter(|_| !leader.links_due.contains_key(&id)) {
                tracing::info!(%id, ?verdict, claims = ?hearing.claims, "a match's recovery check has ended");
                let command = match verdict {
                    Verdict::PlayOn => Command::PlayOn(id),
                    Verdict::CutOff(reason) => Command::CutOff(id, reason),
                    Verdict::Release => Command::FoundInArchive(id),
                };
                hearing.is_decided = consensus.propose(&command, cx).is_some();
                if hearing.is_decided
                    && let Verdict::Release = verdict
                    && let Some(Some(led)) = leader.rooms.get_mut(slot.0 as usize)
                {
                    led.retirement = Retirement::Released;
                }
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
