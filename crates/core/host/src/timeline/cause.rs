//! Decides whether a fault that the servers recorded explains a seat's stall.
//!
//! No stall is ever put down to a player. A server cannot tell a packet that its own machine dropped from one that the
//! player's line lost, so a lack of recorded faults proves nothing. `journal/timeline-blame.md` has the reasons.

use super::data::Timeline;
use super::note::{Absence, Leadership, SeatStall, Wait};
use ironfield_protocol::TurnNumber;
use ironfield_protocol::timeline::Cause;
use std::time::Duration;

/// Two who speak of one moment may differ by this many turns: half a second of unsaved ones at the highest rate.
const TURNS_APART_MAX: TurnNumber = 32;

/// They may also differ by this much time. So the stalls that one fault causes begin within it of each other.
const APART_MS_MAX: u64 = 700;

/// The fault that changes a leader may take this much longer to reach a player.
const AFTERMATH_MS: u64 = 500;

/// A stall's report may wait this long for a packet to share.
const REPORT_WAIT_MS: u64 = 1500;

/// A player whose edge is lost has turns from another within this time.
const EDGE_CHANGE_MS_MAX: u64 = 2000;

/// A fault of the servers explains a stall that outlasts it by no more than this.
const RECOVERY_MS_MAX: u64 = 3000;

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

impl Absence {
    /// When the leader saw the connection end, if its edge said so and was sound.
    pub(super) fn witnessed_ms(&self) -> Option<u64> {
        (!self.is_edge_at_fault && !self.began_earlier && !self.is_inferred)
            .then_some(self.noticed_ms)
    }
}

impl Timeline {
    /// The match's period. It is 0 until the copy has its roster.
    pub(super) fn period(&self) -> Duration {
        let turn_hz = self.roster.as_ref().map_or(0, |it| it.turn_hz.into());
        Duration::from_secs(1).checked_div(turn_hz).unwrap_or_default()
    }

    /// A stall that the leader has `witnessed` as a lost connection is not put down to anything that came later.
    pub(super) fn cause(&self, stall: &SeatStall, witnessed_ms: Option<u64>) -> Cause {
        let SeatStall { wait, is_edge_at_fault, is_leader_at_fault } = stall;
        let is_in_time = |at_ms: u64| witnessed_ms.is_none_or(|seen_ms| at_ms <= seen_ms);
        let stalls = self.stalls.iter().filter(|it| is_in_time(it.from_ms) && it.led_to(wait));
        let changes = self.leaders.iter().filter(|it| is_in_time(it.at_ms) && it.led_to(wait));
        let is_rooms = *is_leader_at_fault || stalls.count() + changes.count() > 0;

        let shared_ms: u64 = self.stalls.iter().map(|stall| stall.overlap_ms(wait)).sum();
        let is_explained = wait.len_ms() <= shared_ms + RECOVERY_MS_MAX;
        if 2 * shared_ms > wait.len_ms() || is_rooms && is_explained {
            Cause::Room
        } else if *is_edge_at_fault && is_explained {
            Cause::Edge
        } else {
            Cause::Unknown
        }
    }
}
