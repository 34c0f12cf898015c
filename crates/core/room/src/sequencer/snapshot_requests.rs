//! How long a request for a snapshot waits, before it makes do with an older one or with none.
//!
//! No fixed time suits every game and link. So a request waits for as long as an upload is *on course* to finish
//! while it is still worth having. A seat that drips or stalls is not, and keeps nobody waiting.

use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::{MatchSpec, Time, TurnNumber};
use std::time::Duration;

/// How long every request may wait.
pub(super) const BRIEF_WAIT: Duration = Duration::from_millis(900);

/// How long one seat after another may be tried, for a joiner. Later on only the uploads of that time count.
const SEARCH_TIME: Duration = Duration::from_secs(10);

/// A joiner waits for an upload at this rate, which is that of a 2 Mbit/s uplink, whatever its size.
const BYTES_PER_S_AWAITED: u32 = 240 * 1024;

/// A game is taken to play old turns this many times as fast as they closed.
const CATCH_UP_SPEED: u32 = 50;

/// The archive waits this many times as long as a joiner, since it may get no second chance.
const ARCHIVE_PATIENCE: u32 = 4;

/// How often an edge is told that its request is still being worked on.
pub(super) const REASSURE_EVERY: Duration = Duration::from_millis(500);

/// An upload's rate is measured over one to two times this long.
const RATE_WINDOW: Duration = Duration::from_secs(1);

/// Who wants a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Asker {
    /// An edge, for its joiners.
    Edge {
        requester: u64,
    },
    Archive,
}

/// A request for the newest snapshot of a turn below `before`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub asker: Asker,
    pub before: TurnNumber,
    /// It waits only for a snapshot of a turn below this one. Newer ones may win faster than they can be uploaded.
    pub sought: TurnNumber,
    pub since: Time,
    /// When the time for trying one seat after another began.
    pub searching_since: Time,
    pub reassured_at: Time,
}

impl Request {
    /// Until when seats that have yet to show their rate are waited for.
    pub fn search_ends(&self) -> Time {
        self.searching_since + SEARCH_TIME * self.patience()
    }

    /// The time by which the `wanted` snapshot must come to be worth the wait, if the one of turn `held` is at hand.
    pub fn deadline(
        &self,
        spec: &MatchSpec,
        wanted: SnapshotClaim,
        held: Option<TurnNumber>,
    ) -> Time {
        let turns_skipped = wanted.turn.saturating_sub(held.unwrap_or(0));
        let is_nearly_as_good = held.is_some() && turns_skipped <= spec.snapshot_every_turns;
        if is_nearly_as_good && self.asker != Asker::Archive {
            return self.since;
        }
        self.since
            + upload_awaited_for(wanted.len).max(time_to_play(spec, turns_skipped))
                * self.patience()
    }

    /// Whether its joiners could by now have played the turns that the `wanted` snapshot would spare them.
    pub fn could_have_played(
        &self,
        now: Time,
        spec: &MatchSpec,
        wanted: SnapshotClaim,
        held: Option<TurnNumber>,
    ) -> bool {
        let turns_skipped = wanted.turn.saturating_sub(held.unwrap_or(0));
        self.asker != Asker::Archive && now - self.since >= time_to_play(spec, turns_skipped)
    }

    fn patience(&self) -> u32 {
        match self.asker {
            Asker::Edge { .. } => 1,
            Asker::Archive => ARCHIVE_PATIENCE,
        }
    }
}

/// How long a snapshot of `len` bytes may take to come from players whose links are good enough.
pub fn upload_awaited_for(len: u32) -> Duration {
    SEARCH_TIME + time_to_upload(len)
}

fn time_to_upload(len: u32) -> Duration {
    Duration::from_secs(len.into()) / BYTES_PER_S_AWAITED
}

fn time_to_play(spec: &MatchSpec, turns: TurnNumber) -> Duration {
    spec.period() * turns / CATCH_UP_SPEED
}

/// How many bytes of an upload had come at two recent times. A mean over the whole upload would let a seat send
/// most of it at once, and drip the rest.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress([(Time, u32); 2]);

impl Progress {
    pub fn new(now: Time) -> Progress {
        Progress([(now, 0); 2])
    }

    pub fn note(&mut self, now: Time, len: u32) {
        if now - self.0[1].0 >= RATE_WINDOW {
            self.0 = [self.0[1], (now, len)];
        }
    }

    /// How long an upload that has `len` of its `whole_len` bytes will take to get the rest, at its present rate.
    pub fn time_left(&self, now: Time, len: u32, whole_len: u32) -> Duration {
        let (then, len_then) = self.0[0];
        let (gained, missing) = (len.saturating_sub(len_then), whole_len.saturating_sub(len));
        ((now - then) * missing).checked_div(gained).unwrap_or(Duration::MAX)
    }

    /// Whether an upload that has `len` bytes is coming at a rate for which everybody waits.
    pub fn is_steady(&self, now: Time, len: u32) -> bool {
        let (then, len_then) = self.0[0];
        time_to_upload(len.saturating_sub(len_then)) >= now - then
    }
}
