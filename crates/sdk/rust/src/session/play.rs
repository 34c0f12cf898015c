//! The side of a session that faces the game: requests out; inputs, hashes and wishes in.

use super::{Position, Session, Stage};
use crate::outbox::Report;
use crate::playback::{Desync, Playback, World};
use crate::vault::claim;
use crate::{Notice, Request, SavedState, SendError, Trace};
use ironfield_protocol::client::{SnapshotClaim, Start};
use ironfield_protocol::{InputSeq, StateHash, Time, TurnNumber};
use std::time::Duration;

/// A report waits this long for an input to ride on. With the jitter buffer and the trip, it is
/// still in by the tenth turn, which is when the room counts it as prompt.
const RIDE_TURNS: u32 = 7;
const RIDE_MAX: Duration = Duration::from_millis(700);

/// Hashes of turns further than this before the join are history, and are not reported.
const RECENT_TURNS: TurnNumber = 40;

/// After this many bad snapshots the log is the surer way.
const REJECTIONS_MAX: u8 = 3;

impl Session {
    /// Call it until it gives `None`, once a frame. A game that is behind may stop early.
    pub fn next_request(&mut self, now: Time) -> Option<Request> {
        if let Some(Desync { turn, is_outvoted }) = self.playback.desync.take()
            && !(is_outvoted && self.distrust_snapshot(now))
        {
            self.out.notify(Notice::OutOfSync { turn });
        }
        if self.is_newly_level() {
            (self.caught_up, self.outbox.wishes.ready) = (true, true);
            self.out.notify(Notice::CaughtUp);
            self.flush(now);
        }
        if self.is_played_out() {
            self.stage = Stage::Ended;
            self.out.notify(Notice::Ended);
        }
        if self.playback.is_full() {
            self.route.excuse_silence(now);
        }
        self.playback.next(now, self.spec.as_ref()?, self.seat)
    }

    /// When `next_request` should next be called, unless bytes arrive first.
    pub fn next_request_at(&self) -> Time {
        let at_once =
            self.playback.desync.is_some() || self.is_newly_level() || self.is_played_out();
        if at_once { Time::ZERO } else { self.playback.next_at() }
    }

    fn is_newly_level(&self) -> bool {
        !self.caught_up
            && self.playback.is_between_turns()
            && self.playback.played >= self.playback.goal
    }

    fn is_played_out(&self) -> bool {
        self.stage == Stage::Complete && self.playback.is_empty()
    }

    /// The hash that the game gave for the turn that held `Ending`, once it has played that turn.
    /// This is the hash that the server records in `final_hashes`. A few more turns follow it, so
    /// the hash of the world after the last turn is a different one in any game with a clock.
    pub fn final_hash(&self) -> Option<StateHash> {
        self.playback.final_hash
    }

    /// The answer to `Request::Restore`: the hash of the loaded world, or `None` if it did not load.
    pub fn restored(&mut self, now: Time, loaded: Option<StateHash>) {
        let World::Loading { turn, hash } = self.playback.world else { return };
        self.out.loaded(loaded);
        if loaded == Some(hash) {
            self.playback.world = World::Restored { turn };
            self.playback.remember(turn, hash);
        } else {
            self.reject_snapshot(now, turn);
        }
    }

    /// If the world came from a snapshot, starts again from before it. Returns whether it did.
    pub(super) fn distrust_snapshot(&mut self, now: Time) -> bool {
        let (World::Loading { turn, .. } | World::Restored { turn }) = self.playback.world else {
            return false;
        };
        self.reject_snapshot(now, turn);
        true
    }

    pub(super) fn reject_snapshot(&mut self, now: Time, turn: TurnNumber) {
        self.rejections += 1;
        let start = if self.rejections < REJECTIONS_MAX {
            Start::Snapshot { before: turn }
        } else {
            Start::Turn(0)
        };
        self.position = Position::Undecided { start, download: None };
        self.playback = Playback::default();
        (self.caught_up, self.chain_breaks) = (false, 0);
        if self.stage == Stage::Complete {
            self.stage = Stage::Receiving;
        }
        self.out.loaded(None);
        self.out.trace(now, || Trace::Restarted);
        self.out.notify(Notice::SnapshotRejected { turn });
        self.reconnect(now);
    }

    /// The answer to `Request::Hash`.
    pub fn report(&mut self, now: Time, turn: TurnNumber, hash: StateHash) {
        self.playback.remember(turn, hash);
        let Some(spec) = self.seat.and(self.spec.as_ref()) else { return };
        if self.playback.ending == Some(turn) {
            self.outbox.push_report(Report::Hash(turn, hash), now);
            self.flush(now);
        } else if turn.saturating_add(RECENT_TURNS) >= self.playback.goal {
            let ride = RIDE_MAX.min(spec.period() * RIDE_TURNS);
            self.outbox.push_report(Report::Hash(turn, hash), now + ride);
        }
    }

    /// The answer to `Request::Save`. The state is kept, in case the room asks for it.
    pub fn save(
        &mut self,
        now: Time,
        turn: TurnNumber,
        hash: StateHash,
        state: impl Into<SavedState>,
    ) {
        let state = state.into();
        let claim = claim(turn, hash, &state.bytes());
        self.vouch(now, claim, state);
    }

    /// Like `save`, for a game that has made the claim itself, perhaps on another thread.
    pub fn vouch(&mut self, now: Time, claim: SnapshotClaim, state: impl Into<SavedState>) {
        let Some(spec) = self.seat.and(self.spec.as_ref()) else { return };
        if claim.len > spec.snapshot_bytes_max {
            self.out.notify(Notice::StateTooLarge { turn: claim.turn });
            return self.report(now, claim.turn, claim.hash);
        }
        self.vault.keep(claim, state.into(), spec);
        self.playback.remember(claim.turn, claim.hash);
        self.outbox.push_report(Report::Vouch(Box::new(claim)), now);
        self.flush(now);
    }

    /// Queues an input. It lands in one turn at most, after all earlier ones, whatever fails.
    pub fn send(&mut self, now: Time, payload: &[u8]) -> Result<InputSeq, SendError> {
        if self.seat.is_none() {
            return Err(SendError::Spectator);
        }
        if self.stage != Stage::Receiving || self.outbox.wishes.leave {
            return Err(SendError::Over);
        }
        if self.spec.is_none() {
            return Err(SendError::NotJoined);
        }
        let seq = self.outbox.push_input(payload)?;
        self.flush(now);
        Ok(seq)
    }

    /// Asks for a pause, or for its end. It takes the other players' agreement.
    pub fn want_pause(&mut self, now: Time, paused: bool) {
        self.outbox.wish_pause(Some(paused));
        self.flush(now);
    }

    /// Says that the game is over. The match ends when the other players say so too.
    pub fn finish(&mut self, now: Time) {
        self.outbox.wishes.finish = true;
        self.flush(now);
    }

    /// Gives up the seat for good, or stops watching. `Notice::Ended` says when that is done.
    pub fn leave(&mut self, now: Time) {
        self.outbox.wishes.leave = true;
        if self.seat.is_none() && self.stage == Stage::Receiving {
            self.complete();
        }
        self.flush(now);
    }
}
