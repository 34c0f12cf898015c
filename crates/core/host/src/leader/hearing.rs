//! Decides whether a held room plays on or is cut off.
//!
//! The claims are logged, so they outlast this leader. Its timers do not, so a change of leader can
//! put a verdict off but never bring one forward.

use crate::group::hold::Claims;
use crate::interface::InArchive;
use ironfield_core_room::Room;
use ironfield_protocol::{CutOffReason, Time};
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
pub enum Verdict {
    PlayOn,
    CutOff(CutOffReason),
    /// The match was archived in a history that this log has lost.
    Release,
}

/// This leader's hearing of one held room.
pub struct Hearing {
    pub claims: Claims,
    /// The claims as they were last proposed.
    pub logged: Claims,
    began: Time,
    confirmed_at: Option<Time>,
    ahead_at: Option<Time>,
    /// The archive's last answer about the match, and when to ask if that was not final.
    in_archive: Option<InArchive>,
    ask_archive_at: Time,
    pub is_decided: bool,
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

    pub fn on_archive_answer(&mut self, now: Time, answer: InArchive) {
        (self.in_archive, self.ask_archive_at) = (Some(answer), now + ASK_ARCHIVE_AGAIN_AFTER);
    }

    /// A confirmed room does not wait for the answer, but one that comes in time can still expose a backup.
    pub fn should_ask_archive(&self, now: Time) -> bool {
        self.in_archive != Some(InArchive::No) && now >= self.ask_archive_at
    }

    /// Whether the archive's answer is needed, and it has been unreadable.
    pub fn waits_for_archive(&self) -> bool {
        self.needs_the_archive() && self.in_archive.is_some()
    }

    fn needs_the_archive(&self) -> bool {
        self.claims.confirming.is_empty() && self.in_archive != Some(InArchive::No)
    }

    /// What becomes of the room, if that can be said by now.
    pub fn verdict(&mut self, now: Time, room: &Room) -> Option<Verdict> {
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
