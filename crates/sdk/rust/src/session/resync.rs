//! Decides what a client does once its world differs from the others'.
//!
//! One that a majority has outvoted plays on until the next snapshot has had time to win its vote, and then
//! loads that. An older one would only lead through the same bug again. So it keeps its world until the new
//! one has come, and if an edge has nothing new enough, it plays on and asks again later.

use super::{Position, Session, SessionState};
use crate::Notice;
use crate::playback::{Desync, Playback};
use crate::trace::Trace;
use ironfield_protocol::client::Start;
use ironfield_protocol::limits::voting_turns;
use ironfield_protocol::{StateHash, Time, TurnNumber};
use std::time::Duration;

/// After this many reloads in a row whose snapshot was bad, the client keeps its own world.
const VAIN_RELOADS_MAX: u8 = 3;

/// The most votes' time between two requests for the awaited snapshot.
const RETRY_VOTES_MAX: u32 = 20;

/// How long a game stands still for the offer of that snapshot.
const OFFER_WITHIN: Duration = Duration::from_secs(1);
/// After so many such waits it stands still for the offer. They span over a minute, so it may be the edge that is slow.
const SLOW_OFFERS_MAX: u8 = 9;

/// The stream of a world that has been set aside.
pub(super) struct FormerWorld {
    pub position: Position,
    pub playback: Playback,
    pub caught_up: bool,
    pub set_aside_at: Time,
    /// When an edge first had nothing to offer in its place.
    pub waiting_since: Option<Time>,
}

#[derive(Default)]
pub(super) struct Resync {
    /// The turn at which the world was outvoted, while a reload is to come.
    outvoted_at: Option<TurnNumber>,
    /// The turn of the snapshot that the reload waits for, once that has been due.
    awaited: Option<TurnNumber>,
    /// The same for the last reload.
    last_awaited: Option<TurnNumber>,
    vain_reloads: u8,
    /// How many requests for the awaited snapshot have found an upload under way.
    slow_offers: u8,
    /// The `before` of the last request, unless that was answered. A later one could begin another upload each time.
    asked_before: Option<TurnNumber>,
    /// How many turns had been played when the awaited snapshot was last asked for.
    asked_at: TurnNumber,
    /// The outvoted world, while that request is open.
    pub kept: Option<Box<FormerWorld>>,
    /// The final hash that a player has reported of a world since given up. The room keeps the first.
    pub final_hash: Option<StateHash>,
    /// How many turns the world had played that was last given up. The seat has had its say about those.
    pub spoken_below: TurnNumber,
}

impl Session {
    /// Acts on what the last turn has shown.
    pub(super) fn keep_in_sync(&mut self, now: Time) {
        // The flag's own turn may ask for the world's state, or its final hash.
        if !self.playback.is_between_turns() {
            return;
        }
        // Reports that came later have shown the majority to be none.
        if let Some(turn) = self.playback.upheld.take()
            && self.resync.outvoted_at.take_if(|it| *it == turn).is_some()
        {
            (self.resync.awaited, self.resync.asked_before, self.caught_up) = (None, None, false);
        }
        if let Some(turn) = self.playback.disputed.take() {
            self.out.notify(Notice::Disputed { turn });
        }
        if let Some(desync) = self.playback.desync.take() {
            self.on_desync(now, desync);
        }
        if let Some(outvoted_at) = self.resync.outvoted_at {
            let next = self.playback.snapshot_due.filter(|&it| it >= outvoted_at);
            self.resync.awaited = self.resync.awaited.or(next);
        }
        if self.is_time_to_reload() {
            self.resync.asked_at = self.playback.played;
            // A later snapshot could skip a turn that holds one of our inputs.
            let received = self.received_turns();
            let start =
                Start::Snapshot { before: *self.resync.asked_before.get_or_insert(received) };
            self.resync.kept = Some(self.set_world_aside(now, start).into());
            self.reconnect(now);
        }
    }

    /// Goes back to the outvoted world if its reload is offered an old snapshot, or `None`. Returns whether it did.
    pub(super) fn decline_if_old(&mut self, now: Time, offered: Option<TurnNumber>) -> bool {
        let Resync { kept, awaited, .. } = &mut self.resync;
        let Some(former) = kept.take_if(|_| offered < *awaited) else { return false };
        self.resync.asked_before = None;
        (self.position, self.playback) = (former.position, former.playback);
        (self.caught_up, self.route.download_patience) = (former.caught_up, Duration::ZERO);
        self.reconnect(now);
        true
    }

    /// Likewise if the edge is still waiting for the snapshot, whose upload goes on without this client.
    pub(super) fn decline_if_slow(&mut self, now: Time) {
        if matches!(self.position, Position::Undecided { download: None, .. })
            && self.resync.slow_offers < SLOW_OFFERS_MAX
            && let Some(kept) = &mut self.resync.kept
            && now - *kept.waiting_since.get_or_insert(now) >= OFFER_WITHIN
        {
            self.resync.slow_offers += 1;
            let before = self.resync.asked_before;
            self.decline_if_old(now, None);
            self.resync.asked_before = before;
        }
    }

    /// Gives up the outvoted world, if one is still kept.
    pub(super) fn commit_to_reload(&mut self) {
        let resync = &mut self.resync;
        let Some(former) = resync.kept.take() else { return };
        (resync.last_awaited, resync.spoken_below) = (resync.awaited, former.playback.played);
        resync.vain_reloads += 1;
        resync.forget_world();
        self.out.trace(former.set_aside_at, || Trace::Restarted);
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
        // A game that is still catching up has no world of its own yet.
        let is_live = playback.played > playback.goal;
        let has_had_last_word = self.seat.is_some() && playback.ending.is_some();
        let keeps_world = is_live && (!config.resync || has_had_last_word);
        let is_suspect = |&it: &_| it == turn || !(was_reloaded || has_newer || keeps_world);
        if discredits_snapshot && let Some(origin) = origin.filter(is_suspect) {
            if is_live {
                resync.spoken_below = resync.spoken_below.max(playback.played);
            }
            if is_live && origin != turn {
                self.out.notify(Notice::OutOfSync { turn });
                self.out.notify(Notice::Resyncing);
            }
            return self.reject_snapshot(now, origin);
        }
        self.out.notify(Notice::OutOfSync { turn });
        if may_reload && self.resync.outvoted_at.is_none() {
            self.resync.outvoted_at = Some(turn);
            self.out.notify(Notice::Resyncing);
        }
    }

    fn is_time_to_reload(&self) -> bool {
        let (Some(awaited), Some(spec)) = (self.resync.awaited, &self.spec) else { return false };
        let (vote, since) = (voting_turns(spec.turn_hz), self.resync.asked_at.max(awaited));
        let pause = ((since - awaited) / 2).clamp(vote, RETRY_VOTES_MAX * vote);
        self.playback.played.saturating_sub(since) > pause + 1
            && self.playback.is_between_turns()
            && self.playback.ending.is_none()
            && self.state == SessionState::Receiving
            && !self.outbox.intents.leave
    }

    /// Whether `keep_in_sync` has something to do.
    pub(super) fn has_news_of_sync(&self) -> bool {
        let Playback { desync, upheld, disputed, .. } = &self.playback;
        desync.is_some() || upheld.is_some() || disputed.is_some() || self.is_time_to_reload()
    }
}

impl Resync {
    /// Notes that the world which was outvoted has gone.
    pub fn forget_world(&mut self) {
        (self.outvoted_at, self.awaited, self.asked_at, self.slow_offers) = (None, None, 0, 0);
        self.asked_before = None;
    }
}
