//! Decides whether a held room plays on or is cut off.
//!
//! The claims and the time that has passed are logged, so they outlast this leader.

use crate::group::hold::{Claims, Held, Waited};
use crate::interface::InArchive;
use ironfield_core_room::Room;
use ironfield_protocol::{CutOffReason, SeatSet, Time};
use std::time::Duration;

/// How long the other seats have to object, once one has confirmed the log or if none need do so.
const OBJECTIONS_WITHIN: Duration = Duration::from_secs(30);

/// How often the time is logged. A change of leader forgets no more than this much of it.
const LOG_TIME_EVERY: Duration = Duration::from_secs(2);

/// How long a room waits for a confirming seat, or for one without which it would end.
const HELD_FOR_MAX: Duration = Duration::from_secs(600);

/// How long a room that will be cut off still hears its other seats. The league needs their claims to
/// tell a loss from a lie.
const LAST_CLAIMS_WITHIN: Duration = Duration::from_secs(2);

const ASK_ARCHIVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// `health` names a group whose hold has waited this long for the archive.
const ARCHIVE_IS_LATE_AFTER: Duration = Duration::from_secs(3);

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
    /// The seats whose first claim was of a turn in doubt, and came without its link.
    pub owing_links: SeatSet,
    unlinked_at: Option<Time>,
    /// How long the room had waited by `timed_at`.
    pub waited: Waited,
    timed_at: Time,
    log_time_at: Time,
    ahead_at: Option<Time>,
    in_archive: InArchive,
    ask_archive_at: Time,
    began: Time,
    pub is_decided: bool,
}

impl Hearing {
    pub fn new(claims: Claims, now: Time) -> Hearing {
        Hearing {
            claims,
            logged: claims,
            owing_links: SeatSet::EMPTY,
            unlinked_at: None,
            waited: Waited::default(),
            timed_at: now,
            log_time_at: now + LOG_TIME_EVERY,
            ahead_at: None,
            in_archive: InArchive::Unknown,
            ask_archive_at: now,
            began: now,
            is_decided: false,
        }
    }

    pub fn on_archive_answer(&mut self, now: Time, answer: InArchive) {
        (self.in_archive, self.ask_archive_at) = (answer, now + ASK_ARCHIVE_AGAIN_AFTER);
    }

    pub fn should_ask_archive(&self, now: Time) -> bool {
        self.in_archive == InArchive::Unknown && now >= self.ask_archive_at
    }

    /// Whether the archive has been too slow to say that the match has not ended, or cannot be read.
    pub fn waits_for_archive(&self) -> bool {
        self.in_archive == InArchive::Unknown && self.timed_at - self.began >= ARCHIVE_IS_LATE_AFTER
    }

    /// Adds the time since the last call to what is logged, and returns whether the total should be.
    pub fn pass_time(&mut self, now: Time, room: &Room, held: &Held) -> bool {
        let passed = now - std::mem::replace(&mut self.timed_at, now);
        self.waited = self.waited.max(held.waited);
        self.waited.in_all += passed;
        if awaits_only_objections(&self.logged, room, held) {
            self.waited.for_objections += passed;
        }
        let is_due =
            now >= self.log_time_at && held.waited.in_all < HELD_FOR_MAX + OBJECTIONS_WITHIN;
        if is_due {
            self.log_time_at = now + LOG_TIME_EVERY;
        }
        is_due
    }

    /// What becomes of the room, if that can be said by now.
    pub fn verdict(&mut self, now: Time, room: &Room, held: &Held) -> Option<Verdict> {
        // If the disks are backups, the match may have ended since, and no player need come back to say so.
        match self.in_archive {
            InArchive::Yes => return Some(Verdict::Release),
            InArchive::Unknown => return None,
            InArchive::No => {}
        }
        let has_heard_all = self.claims.attached.covers(room.seats_to_hear());
        if self.claims.is_anyone_ahead() {
            let waited = now - *self.ahead_at.get_or_insert(now);
            let is_due = has_heard_all || waited >= LAST_CLAIMS_WITHIN;
            return is_due.then_some(Verdict::CutOff(CutOffReason::Ahead));
        }
        let Waited { in_all, for_objections } = self.waited;
        let is_unconfirmed = !awaits_only_objections(&self.claims, room, held);
        let is_overdue = in_all >= HELD_FOR_MAX;
        if is_unconfirmed && is_overdue && !has_heard_all && !room.may_be_deserted() {
            return Some(Verdict::CutOff(CutOffReason::Unconfirmed));
        }
        let has_waited = match is_unconfirmed {
            true => is_overdue,
            false => {
                for_objections >= OBJECTIONS_WITHIN
                    && (is_overdue || !room.would_end_with_only(self.claims.attached))
            }
        };
        if !(has_heard_all || has_waited) {
            return None;
        }
        // No majority of disks has that turn, so the seat may have had another in its place.
        if self.claims.unlinked_turns > self.claims.linked_turns {
            let waited = now - *self.unlinked_at.get_or_insert(now);
            return (waited >= LAST_CLAIMS_WITHIN)
                .then_some(Verdict::CutOff(CutOffReason::Unconfirmed));
        }
        Some(Verdict::PlayOn)
    }
}

/// Whether these claims confirm the log, or nobody need do so.
fn awaits_only_objections(claims: &Claims, room: &Room, held: &Held) -> bool {
    // A match that has not started has no turn of its own to confirm.
    let confirming = if room.has_started() { claims.confirming } else { claims.attached };
    !confirming.is_empty() || room.expects_nobody(held.known_turns)
}
