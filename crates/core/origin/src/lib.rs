//! The *origin* of broadcasts: it answers caches' requests for a match's files.
//!
//! It learns a live match by watching it as a spectator of its own node's edge. So it can serve no turn that is unsaved
//! or within the spectators' delay, and no snapshot that lacks backing. It stores nothing, and every node's origin
//! gives the same bytes for one name. `journal/broadcast.md` has the reasoning.
//!
//! This crate does no I/O and reads no clock. The server's API and the simulator both drive an [`Origin`].

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod allowance;
mod broadcast;
mod files;
mod request;
mod tail;
mod view;

pub use request::{Answer, Refusal, Request, ticket};

use allowance::Allowance;
use broadcast::Broadcast;
use files::Files;
use ironfield_protocol::broadcast::{Chunk, Stage};
use ironfield_protocol::ticket::TicketKeys;
use ironfield_protocol::{MatchId, MatchSpec, Time, TurnNumber};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How often [`Origin::tick`] must be called, unless the origin is idle.
pub const TICK: Duration = Duration::from_millis(50);

const BROADCASTS_MAX: usize = 256;

/// The most that one origin sends, so that no flood of requests crowds turns off its machine's link.
const BYTES_PER_S: u32 = 32 << 20;

/// The rate at which an origin fetches again the snapshots that it has offered and dropped. It is less than it sends,
/// so that each is sent before the next few push it out.
const REFETCHED_BYTES_PER_S: u32 = BYTES_PER_S / 2;

/// The driver's number for one HTTP request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(pub u64);

/// Names one connection to the edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ViewId {
    match_id: MatchId,
    serial: u64,
}

/// Something that the driver must do.
#[derive(Debug)]
pub enum Effect {
    Answer(RequestId, Answer),
    /// Connect to this node's edge and send these bytes. Report with [`Origin::received`] and [`Origin::closed`].
    Dial(ViewId, Vec<u8>),
    Close(ViewId),
    /// Find out whether the match is over, and report with [`Origin::replay_found`].
    FindReplay(MatchId),
    /// Read from that match's replay, and report with [`Origin::replay_read`].
    ReadReplay(MatchId, Chunk),
    /// Nobody is watching this match any more.
    ForgetReplay(MatchId),
}

/// What the status of a match that is over says of its replay.
#[derive(Clone, Debug)]
pub struct Replay {
    pub spec: MatchSpec,
    pub turns: TurnNumber,
    pub stage: Stage,
    /// Whether the status came from the archive, and not from the match's leader.
    pub is_archived: bool,
}

/// What all of an origin's broadcasts share.
struct Context {
    now: Time,
    unix_s: u64,
    keys: TicketKeys,
    serial: u64,
    files: Files,
    allowance: Allowance,
    refetching: Allowance,
    effects: VecDeque<Effect>,
}

/// One node's origin.
pub struct Origin {
    broadcasts: BTreeMap<MatchId, Broadcast>,
    cx: Context,
}

impl Origin {
    /// The serials of its own spectator's tickets count from `seed`.
    pub fn new(keys: TicketKeys, seed: u64) -> Origin {
        let cx = Context {
            now: Time::ZERO,
            unix_s: 0,
            keys,
            serial: seed,
            files: Files::default(),
            allowance: Allowance::new(BYTES_PER_S),
            refetching: Allowance::new(REFETCHED_BYTES_PER_S),
            effects: VecDeque::new(),
        };
        Origin { broadcasts: BTreeMap::new(), cx }
    }

    /// Sets the keys and the date with which it signs its own tickets.
    pub fn set_keys(&mut self, keys: TicketKeys, unix_s: u64) {
        (self.cx.keys, self.cx.unix_s) = (keys, unix_s);
    }

    /// Takes a request, which gets exactly one [`Effect::Answer`].
    pub fn request(&mut self, now: Time, id: RequestId, request: Request) {
        let match_id = request.match_id;
        if self.broadcasts.len() >= BROADCASTS_MAX && !self.broadcasts.contains_key(&match_id) {
            return self.cx.effects.push_back(Effect::Answer(id, Refusal::Busy.into()));
        }
        self.cx.now = now;
        let broadcast = self.broadcasts.entry(match_id).or_insert_with(|| Broadcast::new(match_id));
        broadcast.request(id, request, &mut self.cx);
    }

    pub fn received(&mut self, now: Time, view: ViewId, bytes: &[u8]) {
        self.update(now, view.match_id, |it, cx| it.received(view, bytes, cx));
    }

    pub fn closed(&mut self, now: Time, view: ViewId) {
        self.update(now, view.match_id, |it, cx| it.lose(view, cx));
    }

    pub fn replay_found(&mut self, now: Time, id: MatchId, replay: Result<Replay, Refusal>) {
        self.update(now, id, |it, cx| it.replay_found(replay, cx));
    }

    /// Takes the contents of a chunk's file.
    pub fn replay_read(
        &mut self,
        now: Time,
        id: MatchId,
        chunk: Chunk,
        turns: Result<Vec<u8>, Refusal>,
    ) {
        self.update(now, id, |it, cx| it.finish_read(chunk, turns, cx));
    }

    fn update(&mut self, now: Time, id: MatchId, with: impl FnOnce(&mut Broadcast, &mut Context)) {
        self.cx.now = now;
        if let Some(broadcast) = self.broadcasts.get_mut(&id) {
            with(broadcast, &mut self.cx);
            broadcast.serve_waiters(&mut self.cx);
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.cx.now = now;
        self.broadcasts.retain(|_, broadcast| broadcast.tick(&mut self.cx));
    }

    pub fn is_idle(&self) -> bool {
        self.broadcasts.is_empty()
    }

    pub fn next_effect(&mut self) -> Option<Effect> {
        self.cx.effects.pop_front()
    }
}
