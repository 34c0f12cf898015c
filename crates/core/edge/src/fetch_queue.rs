//! The pages and snapshot parts that an edge wants from one host. Only a few are asked for at once,
//! because live turns share the upstream connection and would queue behind the answers.

use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{Time, TurnNumber};
use rustc_hash::FxHashSet;
use std::collections::VecDeque;
use std::time::Duration;

/// Unanswered asks, for players and for spectators: about 1.5 MiB ahead of a live turn at worst.
const IN_FLIGHT_MAX: [usize; 2] = [16, 6];

/// An ask that finds the queue full is dropped. Its client asks again at the next sweep.
const WAITING_MAX: usize = 32 * 1024;

const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fetch {
    Page { feed: FeedId, from: TurnNumber },
    Part { feed: FeedId, turn: TurnNumber, offset: u32 },
}

impl Fetch {
    pub fn feed(self) -> FeedId {
        let (Fetch::Page { feed, .. } | Fetch::Part { feed, .. }) = self;
        feed
    }

    fn message(self, urgency: Urgency) -> ToHost<'static> {
        match self {
            Fetch::Page { feed, from } => ToHost::Fetch { feed, from, urgency },
            Fetch::Part { feed, turn, offset } => ToHost::FetchSnapshot { feed, turn, offset },
        }
    }
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Fetch>,
    in_flight: Vec<(Fetch, Time)>,
    /// All that are waiting or in_flight.
    known: FxHashSet<Fetch>,
}

#[derive(Default)]
pub struct FetchQueue {
    queues: [Queue; 2],
}

const URGENCIES: [Urgency; 2] = [Urgency::Player, Urgency::Spectator];

impl FetchQueue {
    pub fn add(&mut self, fetch: Fetch, urgency: Urgency) {
        let queue = &mut self.queues[urgency as usize];
        if queue.waiting.len() < WAITING_MAX && queue.known.insert(fetch) {
            queue.waiting.push_back(fetch);
        }
    }

    /// Notes the answer, and says who was waiting for it.
    pub fn answered(&mut self, fetch: Fetch) -> Urgency {
        for (queue, urgency) in self.queues.iter_mut().zip(URGENCIES) {
            if let Some(index) =
                queue.in_flight.iter().position(|&(in_flight, _)| in_flight == fetch)
            {
                queue.in_flight.swap_remove(index);
                queue.known.remove(&fetch);
                return urgency;
            }
        }
        Urgency::Spectator
    }

    /// Frees the places of asks that will never be answered.
    pub fn give_up(&mut self, now: Time, is_open: impl Fn(FeedId) -> bool) {
        for Queue { in_flight, known, .. } in &mut self.queues {
            in_flight.retain(|&(fetch, sent)| {
                let hopeful = now - sent < FETCH_TIMEOUT && is_open(fetch.feed());
                hopeful || !known.remove(&fetch)
            });
        }
    }

    pub fn next(
        &mut self,
        now: Time,
        limited: bool,
        is_open: impl Fn(FeedId) -> bool,
    ) -> Option<ToHost<'static>> {
        for (queue, urgency) in self.queues.iter_mut().zip(URGENCIES) {
            while !limited || queue.in_flight.len() < IN_FLIGHT_MAX[urgency as usize] {
                let Some(fetch) = queue.waiting.pop_front() else { break };
                if is_open(fetch.feed()) {
                    queue.in_flight.push((fetch, now));
                    return Some(fetch.message(urgency));
                }
                queue.known.remove(&fetch);
            }
        }
        None
    }
}
