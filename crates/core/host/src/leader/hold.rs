//! Hears the players of each held room, and decides whether it plays on or is cut off.
//!
//! The claims are logged, so they outlast this leader. Its timers do not, so a change of leader can
//! put a verdict off but never bring one forward.

use crate::group::command::{Command, Slot};
use crate::group::hold::Claims;
use crate::group::state::Hosted;
use crate::interface::InArchive;
use crate::leader::state::{Leader, Leading, Led};
use ironfield_core_room::{Room, Sequencer};
use ironfield_protocol::format::Needs;
use ironfield_protocol::{CutOffReason, MatchId, Seat, Time, TurnNumber};
use std::time::Duration;

/// How long the other seats have to object, once one has confirmed the log or if none need do so.
const OBJECTIONS_WITHIN: Duration = Duration::from_secs(30);

/// How long a room waits for a confirming seat.
const UNCONFIRMED_FOR_MAX: Duration = Duration::from_secs(600);

/// How long a room that will be cut off still hears its other seats. The league needs their claims to
/// tell a loss from a lie.
const LAST_CLAIMS_WITHIN: Duration = Duration::from_secs(2);

const ASK_ARCHIVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// What becomes of a held room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    PlayOn,
    CutOff(CutOffReason),
    /// The match was archived in a history that this log has lost.
    Release,
}

/// This leader's hearing of one held room.
pub(super) struct Hearing {
    claims: Claims,
    /// The claims as they were last proposed.
    logged: Claims,
    began: Time,
    confirmed_at: Option<Time>,
    ahead_at: Option<Time>,
    /// The archive's last answer about the match, and when to ask if that was not final.
    in_archive: Option<InArchive>,
    ask_archive_at: Time,
    is_decided: bool,
}

impl Hearing {
    pub fn new(claims: Claims, now: Time) -> Hearing {
        Hearing {
            claims,
            logged: claims,
            began: now,
            confirmed_at: None,
            ahead_at: None,
            in_archive: None,
            ask_archive_at: now,
            is_decided: false,
        }
    }

    fn needs_the_archive(&self) -> bool {
        self.claims.confirming.is_empty() && self.in_archive != Some(InArchive::No)
    }

    fn verdict(&mut self, now: Time, room: &Room) -> Option<Verdict> {
        let has_heard_all = self.claims.attached.covers(room.seats_to_hear());
        if self.in_archive == Some(InArchive::Yes) {
            return Some(Verdict::Release);
        }
        if self.claims.is_anyone_ahead() {
            let waited = now - *self.ahead_at.get_or_insert(now);
            let is_due = has_heard_all || waited >= LAST_CLAIMS_WITHIN;
            return is_due.then_some(Verdict::CutOff(CutOffReason::Ahead));
        }
        if !self.claims.confirming.is_empty() {
            self.confirmed_at.get_or_insert(now);
        }
        let objections_from =
            if room.may_be_deserted() { Some(self.began) } else { self.confirmed_at };
        if has_heard_all || objections_from.is_some_and(|from| now - from >= OBJECTIONS_WITHIN) {
            // Nobody returns to a match that has ended, so an old backup could end it again.
            return (!self.needs_the_archive()).then_some(Verdict::PlayOn);
        }
        let is_hopeless = objections_from.is_none() && now - self.began >= UNCONFIRMED_FOR_MAX;
        is_hopeless.then_some(Verdict::CutOff(CutOffReason::Unconfirmed))
    }
}

impl Leader {
    /// How many of the group's rooms are held.
    pub fn rooms_on_hold(&self) -> usize {
        self.hearings.len()
    }

    /// Whether some held room cannot go on because the archive is unreadable.
    pub fn waits_for_archive(&self) -> bool {
        let waits = |it: &Hearing| it.needs_the_archive() && it.in_archive.is_some();
        self.hearings.values().any(waits)
    }

    /// Notes the claim of a seat that attaches, if its room is held.
    pub(super) fn hear_seat(&mut self, hosted: &Hosted, seat: Seat, next_turn: Option<TurnNumber>) {
        if let Some(hearing) = self.hearings.get_mut(&hosted.id) {
            hearing.claims.note(seat, next_turn, hosted.room.turns(), hosted.room.spec().turn_hz);
        }
    }

    /// Notes how many turns an edge has had from hosts, if their room is held.
    pub(super) fn hear_edge(&mut self, hosted: &Hosted, turns: TurnNumber) {
        if let Some(hearing) = self.hearings.get_mut(&hosted.id) {
            hearing.claims.is_an_edge_ahead |= turns > hosted.room.turns();
        }
    }

    /// Takes the archive's answer, and returns whether it is about a held room.
    pub(super) fn hear_archive(&mut self, now: Time, id: MatchId, answer: InArchive) -> bool {
        let Some(hearing) = self.hearings.get_mut(&id) else { return false };
        (hearing.in_archive, hearing.ask_archive_at) =
            (Some(answer), now + ASK_ARCHIVE_AGAIN_AFTER);
        true
    }
}

impl Leading<'_> {
    /// Logs new claims, and each verdict that is due.
    pub(super) fn tick_hearings(&mut self) {
        let Leading { leader, consensus, state, cx } = self;
        let Some(needs) = Needs::met_by(cx.formats.in_use) else { return };
        leader.hearings.retain(|&id, _| state.find(id).is_ok_and(|(_, it)| it.held.is_some()));
        for (&id, hearing) in leader.hearings.iter_mut().filter(|(_, it)| !it.is_decided) {
            let Ok((_, hosted)) = state.find(id) else { continue };
            if hearing.claims != hearing.logged {
                if consensus.propose(&Command::Heard(needs, id, hearing.claims), cx).is_none() {
                    return;
                }
                hearing.logged = hearing.claims;
            }
            if let Some(verdict) = hearing.verdict(cx.now, &hosted.room) {
                tracing::info!(%id, ?verdict, claims = ?hearing.claims, "a hold ends");
                let command = match verdict {
                    Verdict::PlayOn => Command::PlayOn(needs, id),
                    Verdict::CutOff(reason) => Command::CutOff(needs, id, reason),
                    Verdict::Release => Command::FoundInArchive(id),
                };
                hearing.is_decided = consensus.propose(&command, cx).is_some();
            } else if hearing.needs_the_archive() && cx.now >= hearing.ask_archive_at {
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
            let withdrawals = sequencer.iter().flat_map(Sequencer::withdrawn_snapshots);
            feed.tell_of_match(self.state, hosted, Some(served), None, withdrawals, self.cx);
        }
    }
}
