//! One match at one origin. This file answers its requests, and `sources` finds out what they need.

mod sources;

use crate::allowance::Allowance;
use crate::files::body;
use crate::tail::{Gathered, Tail};
use crate::view::View;
use crate::{Context, Effect, Refusal, Request, RequestId};
use bytes::Bytes;
use ironfield_protocol::broadcast::{Chunk, File, Head, Offer, Stage, step};
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::{MatchId, MatchSpec, Time, TurnNumber, frame};
use std::collections::BTreeMap;
use std::task::{Poll, ready};
use std::time::Duration;

/// A request waits this long at most, so that a cache can tell a slow origin from a dead one. What it waited for goes on.
const WAIT_MAX: Duration = Duration::from_secs(1);
const WAITERS_MAX: usize = 256;

/// A match that nobody has asked about for this long is forgotten.
const IDLE_AFTER: Duration = Duration::from_secs(30);

/// Half of the origin's, so that a flood for one match leaves some for the others.
const BYTES_PER_S: u32 = crate::BYTES_PER_S / 2;

/// What a connection to the edge is for. A broadcast has at most one for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Tail,
    Offer,
    OldSnapshot,
    OldTurns,
}

/// How a match is over. A cut-off may yet turn out to have kept more, so this is looked up again now and then.
#[derive(Clone, Copy)]
struct End {
    turns: TurnNumber,
    stage: Stage,
    is_from_replay: bool,
    good_until: Time,
}

pub struct Broadcast {
    id: MatchId,
    /// The requests that wait, each with the time at which it came.
    waiters: Vec<(RequestId, Request, Time)>,
    asked_at: Time,
    allowance: Allowance,

    views: BTreeMap<Purpose, View>,
    /// No connection is made before this, since one has just failed.
    dial_at: Time,
    /// When the replay may next be looked for.
    find_replay_at: Time,
    spec: Option<MatchSpec>,
    tail: Option<Tail>,
    end: Option<End>,
    /// An end that is being looked up again is waited for until this, and the match is not called live.
    end_awaited_until: Time,
    /// Whether the edge's last word was that the match, or its turns, are no longer there.
    is_gone_from_edge: bool,
    /// The turn at which the tail was last told that turns are lost. The match is not called live until it gets further.
    lost_at: Option<TurnNumber>,
    withdrawn: Vec<TurnNumber>,
    /// Whether the edge has told of the match's end, and so of every withdrawal before it.
    has_seen_end: bool,
    offer: Option<Offer>,
    offer_good_until: Time,
    /// When the edge last made the offer, if that was since the tail began.
    offered_at: Option<Time>,
    download: Option<(SnapshotHeader, Vec<u8>)>,
    /// The turn of the snapshot that was last asked for by a part's name, and its bytes while they come.
    old_snapshot: Option<TurnNumber>,
    /// The offer that this is meant to serve, unless it is an older snapshot.
    refetched: Option<Offer>,
    old_download: Option<(SnapshotHeader, Vec<u8>)>,
    /// When another may be asked for.
    old_snapshot_at: Time,
    /// The old chunk that is being read, from the edge or the replay.
    reading: Option<Gathered>,
}

impl Broadcast {
    pub fn new(id: MatchId) -> Broadcast {
        Broadcast {
            id,
            waiters: Vec::new(),
            asked_at: Time::ZERO,
            allowance: Allowance::new(BYTES_PER_S),
            views: BTreeMap::new(),
            dial_at: Time::ZERO,
            find_replay_at: Time::ZERO,
            spec: None,
            tail: None,
            end: None,
            end_awaited_until: Time::ZERO,
            is_gone_from_edge: false,
            lost_at: None,
            withdrawn: Vec::new(),
            has_seen_end: false,
            offer: None,
            offer_good_until: Time::ZERO,
            offered_at: None,
            download: None,
            old_snapshot: None,
            refetched: None,
            old_download: None,
            old_snapshot_at: Time::ZERO,
            reading: None,
        }
    }

    pub fn request(&mut self, id: RequestId, request: Request, cx: &mut Context) {
        self.asked_at = cx.now;
        // This process may just have woken, and the head must not be one from before it froze.
        self.lose_silent_views(cx);
        self.serve(id, request, cx.now, cx);
    }

    /// Returns whether the broadcast is still wanted.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        self.lose_silent_views(cx);
        self.serve_waiters(cx);
        let is_wanted = cx.now - self.asked_at < IDLE_AFTER;
        if !is_wanted {
            std::mem::take(&mut self.views).into_values().for_each(|view| view.close(cx));
            cx.files.forget(self.id, |_| true);
            cx.effects.push_back(Effect::ForgetReplay(self.id));
        }
        is_wanted
    }

    pub fn serve_waiters(&mut self, cx: &mut Context) {
        for (id, request, since) in std::mem::take(&mut self.waiters) {
            self.serve(id, request, since, cx);
        }
    }

    /// Answers a request, or has it wait.
    fn serve(&mut self, id: RequestId, request: Request, since: Time, cx: &mut Context) {
        let is_bulky = matches!(request.file, File::Turns(_) | File::Part { .. });
        let is_busy =
            is_bulky && (self.allowance.is_spent(cx.now) || cx.allowance.is_spent(cx.now));
        let waited = cx.now - since;
        let answer = match if is_busy { Poll::Pending } else { self.file(request.file, cx) } {
            Poll::Ready(Ok(body)) => {
                self.spend(body.len(), cx);
                request.answer(waited, body)
            }
            Poll::Ready(Err(refusal)) => refusal.into(),
            Poll::Pending if waited < WAIT_MAX && self.waiters.len() < WAITERS_MAX => {
                return self.waiters.push((id, request, since));
            }
            Poll::Pending if is_busy || waited < WAIT_MAX => Refusal::Busy.into(),
            Poll::Pending => Refusal::Unavailable.into(),
        };
        cx.effects.push_back(Effect::Answer(id, answer));
    }

    fn refuse_waiters(&mut self, why: Refusal, cx: &mut Context, which: impl Fn(File) -> bool) {
        let refused = self.waiters.extract_if(.., |(_, request, _)| which(request.file));
        cx.effects.extend(refused.map(|(id, ..)| Effect::Answer(id, why.into())));
    }

    fn spend(&mut self, bytes: usize, cx: &mut Context) {
        self.allowance.spend(cx.now, bytes);
        cx.allowance.spend(cx.now, bytes);
    }

    /// Returns a file's body, or sets about getting it.
    fn file(&mut self, file: File, cx: &mut Context) -> Poll<Result<Bytes, Refusal>> {
        let (turns, stage) = ready!(self.progress(cx));
        let is_stuck = self.tail.as_ref().is_some_and(|tail| Some(tail.next) <= self.lost_at);
        if file == File::Head && stage == Stage::Live && is_stuck {
            return Poll::Ready(Err(Refusal::TurnsLost));
        }
        let mut contents = Vec::new();
        match file {
            File::Head => {
                let is_known = self.has_seen_end || self.end.is_none();
                let withdrawn = is_known.then(|| self.withdrawn.clone());
                frame::put_value(&mut contents, &Head { turns, stage, withdrawn });
            }
            File::Offer => frame::put_value(&mut contents, &ready!(self.fresh_offer(cx))),
            File::Spec => {
                frame::put_value(&mut contents, self.spec.as_ref().ok_or(Refusal::NotNamed)?);
            }
            File::Turns(chunk) => return self.chunk(chunk, turns, cx),
            File::Part { turn, .. } => {
                if cx.files.get(self.id, file).is_none()
                    && let Some(offer) = ready!(self.fresh_offer(cx))
                {
                    if offer.parts().any(|part| part == file) {
                        self.refetch(offer, cx);
                        return Poll::Pending;
                    }
                    // Another origin may have made the offer, perhaps before there was a newer snapshot.
                    if turn < offer.header.claim.turn {
                        ready!(self.fetch_old_snapshot(turn, cx));
                    } else if turn > offer.header.claim.turn {
                        ready!(self.confirmed_offer(cx));
                    }
                }
                return Poll::Ready(cx.files.get(self.id, file).ok_or(Refusal::NotNamed));
            }
        }
        Poll::Ready(Ok(body(self.id, file, &contents)))
    }

    fn chunk(
        &mut self,
        chunk: Chunk,
        named: TurnNumber,
        cx: &mut Context,
    ) -> Poll<Result<Bytes, Refusal>> {
        let file = File::Turns(chunk);
        let live = self.tail.as_ref().zip(self.spec.as_ref()).filter(|_| self.end.is_none());
        if chunk.end() > live.map_or(named, |(tail, _)| tail.next) {
            // Another origin's head may be a little ahead.
            let is_near = live.is_some_and(|(tail, spec)| chunk.end() - tail.next <= step(spec));
            return if is_near { Poll::Pending } else { Poll::Ready(Err(Refusal::NotNamed)) };
        }
        if let Some(body) = cx.files.get(self.id, file) {
            return Poll::Ready(Ok(body));
        }
        if let Some(contents) = self.tail.as_ref().and_then(|tail| tail.contents(chunk)) {
            return Poll::Ready(Ok(cx.files.add(self.id, file, &contents)));
        }
        self.begin_read(chunk, cx);
        Poll::Pending
    }
}
