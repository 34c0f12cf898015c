//! Decides whether a seat's stall is the room's, its edge's or its player's, or that this is not known.
//!
//! Each party is named only on evidence against it. The servers are named for a fault that they recorded, which began
//! the stall and explains its length. The player is named if one leader watched the stall begin and recorded no fault.
//! A lack of evidence against one side is no evidence against the other. `journal/timeline-blame.md` has the reasons.

use super::data::{SeatTimeline, Timeline};
use super::note::{Absence, Lag, Leadership, SeatStall, Wait};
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

/// A leader notices every fault of an edge that lasts this long. It is over twice the greatest failure timeout.
const NOTICED_FAULT_MS: u64 = 1000;

/// A game that gets many turns at once may be behind for this long, and take as long again to say so.
const CATCH_UP_MS: u64 = 3000;

/// What the room's record shows of how a stall began.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Onset {
    /// A recorded fault of the room or of the edge began it, and explains its length.
    Fault(Cause),
    /// One leader watched it begin, and saw no fault. A brief one of the edge may still have passed unnoticed.
    Sound,
    /// The record may lack a fault, or has one that explains too little.
    Unclear,
}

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

    /// Whether this wait is too long for a fault of an edge that passed unnoticed. An edge cannot tell its own lost
    /// packets from a player's, so unless the wait `began_by_closing`, it must have outlasted a change of edge.
    pub(super) fn is_long(&self, wait: &Wait, began_by_closing: bool) -> bool {
        let least_ms = if began_by_closing { NOTICED_FAULT_MS } else { RECOVERY_MS_MAX };
        wait.len_ms() >= self.period().as_millis() as u64 + least_ms
    }

    /// Whether a game was behind at a time when it had been getting its turns one by one, on one connection.
    pub(super) fn is_own_lag(&self, line: &SeatTimeline, lag: &Lag) -> bool {
        let is_calm = |from_ms: u64, until_ms: u64| {
            let mut connected = line.connections.iter().map(|it| it.from_ms);
            let mut waits = self.stalls.iter().chain(line.stalls.iter().map(|it| &it.wait));
            self.was_watched(from_ms, until_ms)
                && !waits.any(|it| it.from_ms <= until_ms && it.until_ms >= from_ms)
                && !connected.any(|at_ms| (from_ms..=until_ms).contains(&at_ms))
        };
        // A lag is dated back by its size. So it was first told of, at the latest, that long after its start.
        let told_ms = lag.from_ms + (self.period() * lag.turns.into()).as_millis() as u64;
        is_calm(lag.until_ms.saturating_sub(2 * CATCH_UP_MS), lag.until_ms)
            || is_calm(
                lag.from_ms.saturating_sub(CATCH_UP_MS),
                lag.until_ms.min(told_ms + CATCH_UP_MS),
            )
    }

    /// Whether one leader led from shortly before `from_ms` until `until_ms`, so that it would have seen any fault.
    fn was_watched(&self, from_ms: u64, until_ms: u64) -> bool {
        let before_ms = from_ms.saturating_sub(AFTERMATH_MS);
        // The first leader of a new match follows no fault.
        let is_change = |it: &&Leadership| it.is_failover || Some(*it) != self.first_leader();
        self.leaders.iter().any(|it| it.at_ms <= from_ms)
            && !self
                .leaders
                .iter()
                .filter(is_change)
                .any(|it| (before_ms..=until_ms).contains(&it.at_ms))
    }

    /// A stall that the leader has `witnessed` as a lost connection is not put down to anything that came later.
    pub(super) fn onset(&self, stall: &SeatStall, witnessed_ms: Option<u64>) -> Onset {
        let SeatStall { wait, is_edge_at_fault, is_leader_at_fault } = stall;
        let is_in_time = |at_ms: u64| witnessed_ms.is_none_or(|seen_ms| at_ms <= seen_ms);
        let stalls = self.stalls.iter().filter(|it| is_in_time(it.from_ms) && it.led_to(wait));
        let changes = self.leaders.iter().filter(|it| is_in_time(it.at_ms) && it.led_to(wait));
        let is_rooms = *is_leader_at_fault || stalls.count() + changes.count() > 0;

        let shared_ms: u64 = self.stalls.iter().map(|stall| stall.overlap_ms(wait)).sum();
        let is_explained = wait.len_ms() <= shared_ms + RECOVERY_MS_MAX;
        let known_ms = witnessed_ms.unwrap_or(wait.until_ms + REPORT_WAIT_MS);
        if 2 * shared_ms > wait.len_ms() || is_rooms && is_explained {
            Onset::Fault(Cause::Room)
        } else if *is_edge_at_fault && is_explained {
            Onset::Fault(Cause::Edge)
        } else if !is_rooms && !is_edge_at_fault && self.was_watched(wait.from_ms, known_ms) {
            Onset::Sound
        } else {
            Onset::Unclear
        }
    }

    /// The cause of a stall by the room's record alone. `episodes.rs` adds what the seats' records show.
    pub fn cause(&self, stall: &SeatStall) -> Cause {
        match self.onset(stall, None) {
            Onset::Fault(cause) => cause,
            Onset::Sound if self.is_long(&stall.wait, false) => Cause::Player,
            Onset::Sound | Onset::Unclear => Cause::Unknown,
        }
    }
}
