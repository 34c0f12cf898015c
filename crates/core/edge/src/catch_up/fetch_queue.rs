//! The queue of pages and snapshot parts that an edge needs from one host. Only a few are requested
//! at a time, because live turns share the upstream connection and would wait behind the answers.

use crate::ConnId;
use crate::upstream::connection::ANSWER_TIMEOUT;
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{PackedDigest, Time, TurnNumber};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// The most fetches that may be unanswered, for players and for spectators. At worst, their answers
/// put about 1.5 MiB in front of a live turn.
const IN_FLIGHT_MAX: [usize; 2] = [16, 6];

/// Fewer may be, while the host's pages are longer than this. Their answers then come to about 4 MiB.
const ANSWER_BYTES: usize = 192 << 10;

/// The most fetches that may wait to be sent. Any more are dropped, and the next sweep adds them
/// again.
const WAITING_MAX: usize = 32 * 1024;

/// A page of old turns, or one part of a snapshot, to be requested from a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fetch {
    Page { feed: FeedId, from: TurnNumber },
    Part { feed: FeedId, name: PackedDigest, offset: u32 },
}

impl Fetch {
    pub fn feed(self) -> FeedId {
        let (Fetch::Page { feed, .. } | Fetch::Part { feed, .. }) = self;
        feed
    }

    fn message(self, urgency: Urgency) -> ToHost<'static> {
        match self {
            Fetch::Page { feed, from } => ToHost::Fetch { feed, from, urgency },
            Fetch::Part { feed, name, offset } => ToHost::FetchSnapshot { feed, name, offset },
        }
    }
}

/// A client that needs a fetch. Connections' ids are used again, so it has the time when it joined.
#[derive(Clone, Copy)]
pub struct Asker {
    pub conn: ConnId,
    pub since: Time,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Fetch>,
    in_flight: Vec<(Fetch, Time)>,
    /// Every fetch that is waiting or in flight, so that clients who need the same one share it,
    /// and the last of those to ask. The later parts of a snapshot are the edge's own.
    known: FxHashMap<Fetch, Option<Asker>>,
    last_answer_bytes: usize,
}

/// One host's fetches, with a queue for players and another for spectators.
#[derive(Default)]
pub struct FetchQueue {
    queues: [Queue; 2],
}

const URGENCIES: [Urgency; 2] = [Urgency::Player, Urgency::Spectator];

impl FetchQueue {
    pub fn add(&mut self, fetch: Fetch, urgency: Urgency, asker: Option<Asker>) {
        let queue = &mut self.queues[urgency as usize];
        if queue.waiting.len() < WAITING_MAX && queue.known.insert(fetch, asker).is_none() {
            queue.waiting.push_back(fetch);
        }
    }

    /// Records that a fetch has been answered, and returns the urgency that it was made with.
    pub fn answered(&mut self, fetch: Fetch, bytes: usize) -> Urgency {
        for (queue, urgency) in self.queues.iter_mut().zip(URGENCIES) {
            if let Some(index) =
                queue.in_flight.iter().position(|&(in_flight, _)| in_flight == fetch)
            {
                queue.in_flight.swap_remove(index);
                queue.known.remove(&fetch);
                queue.last_answer_bytes = bytes;
                return urgency;
            }
        }
        Urgency::Spectator
    }

    /// Forgets the fetches that have timed out or whose feed has closed, which frees their places.
    pub fn give_up(&mut self, now: Time, is_open: impl Fn(FeedId) -> bool) {
        for Queue { in_flight, known, .. } in &mut self.queues {
            in_flight.retain(|&(fetch, sent)| {
                let is_expected = now - sent < ANSWER_TIMEOUT && is_open(fetch.feed());
                if !is_expected {
                    known.remove(&fetch);
                }
                is_expected
            });
        }
    }

    /// Returns the next request to send, taking players' first. Unless `limited`, there is no limit
    /// on how many are in flight.
    ///
    /// A fetch whose asker has gone is dropped, or one pass could fill the queue by coming and going.
    /// Anybody else who needs it asks again at the next sweep.
    pub fn next(
        &mut self,
        now: Time,
        limited: bool,
        is_open: impl Fn(FeedId) -> bool,
        is_present: impl Fn(Asker) -> bool,
    ) -> Option<ToHost<'static>> {
        for (queue, urgency) in self.queues.iter_mut().zip(URGENCIES) {
            let bytes_max = ANSWER_BYTES * IN_FLIGHT_MAX[urgency as usize];
            while !limited
                || queue.in_flight.len() < IN_FLIGHT_MAX[urgency as usize]
                    && queue.in_flight.len() * queue.last_answer_bytes < bytes_max
            {
                let Some(fetch) = queue.waiting.pop_front() else { break };
                if is_open(fetch.feed()) && queue.known[&fetch].is_none_or(&is_present) {
                    queue.in_flight.push((fetch, now));
                    return Some(fetch.message(urgency));
                }
                queue.known.remove(&fetch);
            }
        }
        None
    }
}
