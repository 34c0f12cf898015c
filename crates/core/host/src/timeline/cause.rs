//! Decides whether a seat's stall is the room's, its edge's or its player's.
//!
//! The room is to blame only for a stall that it began, or of which it shared the greater part. A failover in the
//! middle of a player's own outage is neither.

use super::data::Timeline;
use super::note::{Leadership, SeatStall, Wait};
use ironfield_protocol::TurnNumber;
use ironfield_protocol::timeline::Cause;

/// Two who speak of one moment may differ by this many turns: half a second of unsaved ones at the highest rate.
const TURNS_APART_MAX: TurnNumber = 32;

/// They may also differ by this much time. So the stalls that one fault causes begin within it of each other.
const APART_MS_MAX: u64 = 700;

/// A new leader cannot know whose edge was lost. So a stall that begins this soon after a change of leader is the room's.
const AFTERMATH_MS: u64 = 500;

/// So is a short one that ends this soon before it, since its report waits for a packet to share.
const REPORT_WAIT_MS: u64 = 1500;

/// A player whose edge is lost has turns from another within this time.
const EDGE_CHANGE_MS_MAX: u64 = 2000;

impl Wait {
    /// Whether the two waits are for about the same turn, from about the same time.
    pub(super) fn began_with(&self, other: &Wait) -> bool {
        self.turn.abs_diff(other.turn) <= TURNS_APART_MAX
            && self.from_ms.abs_diff(other.from_ms) <= APART_MS_MAX
    }

    /// Whether this wait of the room's began that of a player. It did if the player lacks no turn from before it.
    fn led_to(&self, felt: &Wait) -> bool {
        let lacks_none =
            (self.turn.saturating_sub(1)..=self.turn + TURNS_APART_MAX).contains(&felt.turn);
        let touches = (felt.from_ms..=felt.until_ms).contains(&self.until_ms);
        touches && (lacks_none || self.began_with(felt))
    }
}

impl Leadership {
    /// Whether this change of leader is close enough to a wait to have caused it.
    pub(super) fn is_around(&self, wait: &Wait) -> bool {
        let is_short = wait.len_ms() <= EDGE_CHANGE_MS_MAX;
        let last_ms = wait.until_ms + if is_short { REPORT_WAIT_MS } else { 0 };
        (wait.from_ms.saturating_sub(AFTERMATH_MS)..=last_ms).contains(&self.at_ms)
    }

    fn led_to(&self, felt: &Wait) -> bool {
        let aftermath =
            |turn| Wait { from_ms: self.at_ms, until_ms: self.at_ms.max(felt.from_ms), turn };
        self.is_around(felt) && self.turn.is_some_and(|turn| aftermath(turn).led_to(felt))
    }
}

impl Timeline {
    /// Whether the room may have stalled during this wait with no record of it. All its hosts have stopped since the
    /// wait began, or a leader was elected during it and lost before it could confirm its notes.
    fn may_have_missed(&self, wait: &Wait) -> bool {
        let is_unconfirmed = |it: &Leadership| {
            it.is_failover
                && it.turn.is_none()
                && (wait.from_ms..=wait.until_ms).contains(&it.at_ms)
        };
        self.leaders.iter().any(is_unconfirmed)
            || self.first_leader().is_some_and(|it| it.is_failover && wait.from_ms < it.at_ms)
    }

    pub fn cause(&self, stall: &SeatStall) -> Cause {
        let SeatStall { wait, is_edge_at_fault, is_leader_at_fault } = stall;
        let shared_ms: u64 = self.stalls.iter().map(|stall| stall.overlap_ms(wait)).sum();
        let is_short = wait.len_ms() <= EDGE_CHANGE_MS_MAX;
        // A player that was sent away meanwhile may take much longer to come back than the room did.
        if *is_leader_at_fault
            || 2 * shared_ms > wait.len_ms()
            || self.stalls.iter().any(|it| it.led_to(wait))
            || self.leaders.iter().any(|it| it.led_to(wait))
            || self.may_have_missed(wait)
        {
            Cause::Room
        } else if *is_edge_at_fault {
            Cause::Edge
        } else if is_short
            && self.leaders.iter().any(|it| it.is_around(wait) && it.at_ms >= wait.from_ms)
        {
            Cause::Room
        } else {
            Cause::Player
        }
    }
}
