//! Decides what a client does once its world differs from the others'.
//!
//! One that a majority has outvoted plays on until the next snapshot has had time to win its vote, and then
//! loads that. An older one would only lead through the same bug again.

use super::state::{Session, SessionState};
use crate::notice::Notice;
use crate::playback::Desync;
use ironfield_protocol::Time;
use ironfield_protocol::client::Start;
use ironfield_protocol::limits::voting_turns;

/// After this many reloads in a row that found no new snapshot, the client keeps its own world.
const VAIN_RELOADS_MAX: u8 = 3;

impl Session {
    /// Acts on what the last turn has shown.
    pub(super) fn keep_in_sync(&mut self, now: Time) {
        // Reports that came later have shown the majority to be none.
        if let Some(turn) = self.playback.upheld.take()
            && self.resync.outvoted_at.take_if(|it| *it == turn).is_some()
        {
            (self.resync.awaited, self.caught_up) = (None, false);
        }
        if let Some(desync) = self.playback.desync.take() {
            self.on_desync(now, desync);
        }
        if let Some(outvoted_at) = self.resync.outvoted_at {
            let next = self.playback.snapshot_due.filter(|&it| it >= outvoted_at);
            self.resync.awaited = self.resync.awaited.or(next);
        }
        if self.is_time_to_reload() {
            let resync = &mut self.resync;
            (resync.last_awaited, resync.spoken_below) = (resync.awaited, self.playback.played);
            resync.vain_reloads += 1;
            // A later snapshot could skip a turn that holds one of our inputs.
            self.give_up_world(now, Start::Snapshot { before: self.received_turns() });
        }
    }

    fn on_desync(&mut self, now: Time, Desync { turn, discredits_snapshot, is_outvoted }: Desync) {
        let Session { config, playback, resync, spec, .. } = self;
        let origin = playback.snapshot_turn();
        let was_reloaded = resync.last_awaited.is_some() && origin >= resync.last_awaited;
        if was_reloaded {
            resync.vain_reloads = 0;
        }
        let may_reload = is_outvoted
            && config.resync
            && !config.from_seed
            && spec.as_ref().is_some_and(|it| it.snapshot_every_turns > 0)
            && playback.ending.is_none()
            && resync.vain_reloads < VAIN_RELOADS_MAX;
        let has_newer = may_reload && turn >= playback.goal && playback.snapshot_due >= Some(turn);
        let blames_snapshot =
            discredits_snapshot && (origin == Some(turn) || !(was_reloaded || has_newer));
        if blames_snapshot && self.distrust_snapshot(now) {
            return;
        }
        self.out.notify(Notice::OutOfSync { turn });
        if may_reload && self.resync.outvoted_at.is_none() {
            self.resync.outvoted_at = Some(turn);
            self.out.notify(Notice::Resyncing);
        }
    }

    fn is_time_to_reload(&self) -> bool {
        let (Some(awaited), Some(spec)) = (self.resync.awaited, &self.spec) else { return false };
        self.playback.played - awaited > voting_turns(spec.turn_hz) + 1
            && self.playback.is_between_turns()
            && self.playback.ending.is_none()
            && self.state == SessionState::Receiving
            && !self.outbox.intents.leave
    }

    /// Whether `keep_in_sync` has something to do.
    pub(super) fn has_news_of_sync(&self) -> bool {
        self.playback.desync.is_some() || self.playback.upheld.is_some() || self.is_time_to_reload()
    }
}
