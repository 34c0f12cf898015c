//! The part of a session that faces the game. It hands out requests, and takes inputs and hashes.

use super::resync::FormerWorld;
use super::{Position, Session, SessionState};
use crate::outbox::Report;
use crate::playback::World;
use crate::saved_states::claim;
use crate::trace::Trace;
use crate::{Failure, Notice, Request, SavedState, SendError};
use ironfield_protocol::client::{NO_DATE, SnapshotClaim, Start};
use ironfield_protocol::limits::OUTCOME_BYTES_MAX;
use ironfield_protocol::{InputSeq, StateHash, Time, TurnNumber};
use std::time::Duration;

/// A hash report waits this many turns for an input, so that the two can share a packet. Even with
/// the jitter buffer and the round trip it arrives by the tenth turn, which the room counts as on
/// time.
const PIGGYBACK_TURNS: u32 = 7;
const PIGGYBACK_MAX: Duration = Duration::from_millis(700);

/// Hashes are not reported for turns more than this many before the join, since the room has
/// already compared them.
const RECENT_TURNS: TurnNumber = 40;

/// After this many bad snapshots, the client plays the match from the seed instead.
const REJECTIONS_MAX: u8 = 3;

impl Session {
    /// Returns the next thing that the game must do. Once a frame, call it until it returns `None`.
    pub fn next_request(&mut self, now: Time) -> Option<Request> {
        if self.state == SessionState::Ended {
            return None;
        }
        self.keep_in_sync(now);
        if self.has_just_caught_up() {
            (self.caught_up, self.outbox.intents.ready) = (true, true);
            self.out.notify(Notice::CaughtUp);
            self.flush(now);
        }
        if self.is_played_out() {
            self.free_buffers();
            if let Some(turns) = self.cut_off_at.take() {
                self.fail(Failure::CutOff { turns });
            } else {
                self.state = SessionState::Ended;
                if self.playback.is_suspended {
                    self.out.notify(Notice::Suspended);
                }
                self.out.notify(Notice::Ended);
            }
        }
        let request = self.playback.next(now, self.spec.as_ref()?, self.seat)?;
        if let Some(predictor) = &mut self.predictor {
            predictor.follow(&request, self.seat);
        }
        Some(request)
    }

    /// When `next_request` should next be called, unless bytes arrive first.
    pub fn next_request_at(&self) -> Time {
        if self.state == SessionState::Ended {
            return Time::NEVER;
        }
        let at_once = self.has_news_of_sync() || self.has_just_caught_up() || self.is_played_out();
        if at_once { Time::ZERO } else { self.playback.next_at() }
    }

    fn has_just_caught_up(&self) -> bool {
        !self.caught_up
            && self.playback.is_between_turns()
            && self.playback.played >= self.playback.goal
    }

    fn is_played_out(&self) -> bool {
        self.state == SessionState::Complete && self.playback.is_empty()
    }

    /// The hash that the server records. See [`Client::final_hash`](crate::Client::final_hash).
    pub fn final_hash(&self) -> Option<StateHash> {
        self.resync.final_hash.or(self.playback.final_hash)
    }

    /// Answers [`Request::Restore`] with the loaded world's hash, or `None` if it did not load.
    pub fn restored(&mut self, now: Time, loaded: Option<StateHash>) {
        let World::Loading { turn, hash } = self.playback.world else { return };
        self.out.loaded(loaded);
        if loaded == Some(hash) {
            self.playback.world = World::Restored { turn, hash };
        } else {
            self.reject_snapshot(now, turn);
        }
    }

    pub(super) fn reject_snapshot(&mut self, now: Time, turn: TurnNumber) {
        self.start_again(now, turn, turn);
    }

    /// Gives up the snapshot of `turn`, and starts again from one of a turn below `before`.
    pub(super) fn start_again(&mut self, now: Time, turn: TurnNumber, before: TurnNumber) {
        self.rejections += 1;
        let start = if self.rejections < REJECTIONS_MAX {
            Start::Snapshot { before }
        } else {
            Start::Turn(0)
        };
        self.out.notify(Notice::SnapshotRejected { turn });
        self.give_up_world(now, start);
    }

    /// Makes way for a new stream, which the next connection asks for.
    pub(super) fn set_world_aside(&mut self, now: Time, start: Start) -> FormerWorld {
        self.played_before = self.played_before.max(self.playback.played);
        self.chain_breaks = 0;
        self.smoothness.expect_no_turn();
        let undecided = Position::Undecided { start, download: None };
        FormerWorld {
            position: std::mem::replace(&mut self.position, undecided),
            playback: std::mem::take(&mut self.playback),
            caught_up: std::mem::take(&mut self.caught_up),
            set_aside_at: now,
            waiting_since: None,
        }
    }

    fn give_up_world(&mut self, now: Time, start: Start) {
        self.commit_to_reload();
        self.resync.forget_world();
        let former = self.set_world_aside(now, start);
        if self.seat.is_some() && former.caught_up {
            self.resync.final_hash = self.resync.final_hash.or(former.playback.final_hash);
        }
        if self.state == SessionState::Complete {
            (self.state, self.cut_off_at) = (SessionState::Receiving, None);
        }
        self.out.loaded(None);
        self.out.trace(now, || Trace::Restarted);
        self.reconnect(now);
    }

    /// Answers [`Request::Hash`] with the world's hash after `turn`.
    pub fn report(&mut self, now: Time, turn: TurnNumber, hash: StateHash) {
        self.playback.remember(turn, hash);
        let Some(spec) = self.seat.and(self.spec.as_ref()) else { return };
        // After a reload one report is left out. The room then flags anew a world that goes wrong again at once.
        let is_said =
            self.resync.spoken_below > 0 && turn < self.resync.spoken_below + spec.hash_every_turns;
        if self.playback.ending == Some(turn) {
            self.outbox.push_report(Report::Hash(turn, hash), now);
            self.flush(now);
        } else if turn.saturating_add(RECENT_TURNS) >= self.playback.goal && !is_said {
            let delay = PIGGYBACK_MAX.min(spec.period() * PIGGYBACK_TURNS);
            self.outbox.push_report(Report::Hash(turn, hash), now + delay);
        }
    }

    /// Answers [`Request::Save`]. The state is kept in case the room asks for it.
    pub fn save(
        &mut self,
        now: Time,
        turn: TurnNumber,
        hash: StateHash,
        state: impl Into<SavedState>,
    ) {
        let state = state.into();
        let claim = claim(turn, hash, &state.bytes());
        self.save_with_claim(now, claim, state);
    }

    /// Keeps `state`, and sends `claim` to the room as this seat's vote for a snapshot.
    pub(super) fn save_with_claim(&mut self, now: Time, claim: SnapshotClaim, state: SavedState) {
        let Some(spec) = self.seat.and(self.spec.as_ref()) else { return };
        if claim.turn < self.resync.spoken_below {
            return self.report(now, claim.turn, claim.hash);
        }
        if claim.len > spec.snapshot_bytes_max {
            self.out.notify(Notice::StateTooLarge { turn: claim.turn });
            return self.report(now, claim.turn, claim.hash);
        }
        self.saved_states.keep(claim, state, spec);
        self.playback.remember(claim.turn, claim.hash);
        self.outbox.push_report(Report::Vouch(Box::new(claim)), now);
        self.flush(now);
    }

    /// Queues an input. Whatever fails, it appears in at most one turn, after all earlier inputs.
    pub fn send(&mut self, now: Time, payload: &[u8]) -> Result<InputSeq, SendError> {
        if self.seat.is_none() {
            return Err(SendError::Spectator);
        }
        if self.has_no_say() || self.outbox.intents.leave {
            return Err(SendError::Over);
        }
        if !self.has_joined {
            return Err(SendError::NotJoined);
        }
        let not_before = self.aim(now);
        let seq = self.outbox.push_input(payload, not_before)?;
        if let Some(predictor) = &mut self.predictor {
            predictor.sent(seq, payload, not_before);
        }
        self.flush(now);
        Ok(seq)
    }

    /// Whether this is a player in a match that still takes inputs. It stays true during a failover.
    pub fn can_send(&self) -> bool {
        self.seat.is_some() && self.has_joined && !self.has_no_say() && !self.outbox.intents.leave
    }

    /// Whether the next request is to play the turn that holds `Ending`.
    pub fn is_ending_next(&self) -> bool {
        self.playback.is_ending_next()
    }

    pub(super) fn has_no_say(&self) -> bool {
        self.state != SessionState::Receiving || self.departure.is_some()
    }

    /// Votes to pause the match, or to resume it. The other players must agree.
    pub fn want_pause(&mut self, now: Time, paused: bool) {
        self.outbox.set_pause_vote(Some(paused));
        self.flush(now);
    }

    /// Says that the game is over. The match ends when the other players say so too.
    pub fn finish(&mut self, now: Time) {
        self.outbox.intents.finish = true;
        self.flush(now);
    }

    /// Says that the whole game is decided, and how. The match's result shows `outcome`, which may
    /// be 1,024 bytes long, and whether the other players gave the same bytes. Only the first one
    /// counts.
    ///
    /// Once enough players have called this, the match ends after its `finish_timeout_s`. If it goes
    /// on, a loser is holding it open, and `leave` ends that.
    pub fn finish_with(&mut self, now: Time, outcome: &[u8]) -> Result<(), SendError> {
        if self.seat.is_none() {
            return Err(SendError::Spectator);
        }
        if outcome.len() > OUTCOME_BYTES_MAX {
            return Err(SendError::TooLarge);
        }
        // A first outcome would come behind the `Leave`. A game may repeat one on every frame.
        let intents = self.outbox.intents;
        if self.has_no_say() || (intents.leave && !intents.has_outcome) {
            return Err(SendError::Over);
        }
        // The outcome may come from a world that has been given up, or with none from another client.
        let played = self.playback.played.max(self.played_before);
        self.outbox.set_outcome(outcome, if played > 0 { played } else { NO_DATE });
        self.finish(now);
        Ok(())
    }

    /// Gives up the seat for good, or stops watching. `Notice::Ended` says when that is done, or
    /// `Notice::LeaveRefused` that the player's rivals have come back meanwhile.
    pub fn leave(&mut self, now: Time) {
        self.playback.stop_pacing();
        // A game that is catching up is not answering the turns that it plays.
        self.outbox.set_leave(if self.caught_up { self.playback.played } else { NO_DATE });
        self.complete_if_left();
        self.flush(now);
    }
}
