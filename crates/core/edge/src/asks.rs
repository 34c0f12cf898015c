//! The pages and snapshot parts that an edge wants from one host. Only a few are asked for at once,
//! because live turns share the upstream connection and would queue behind the answers.

use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{Time, TurnNumber};
use rustc_hash::FxHashSet;
use std::collections::VecDeque;
use std::time::Duration;

/// Unanswered asks, for players and for spectators: about 1.5 MiB ahead of a live turn at worst.
const FLYING_MAX: [usize; 2] = [16, 6];

/// An ask that finds the queue full is dropped. Its client asks again at the next sweep.
const WAITING_MAX: usize = 32 * 1024;

const GIVEN_UP_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ask {
    Page { feed: FeedId, from: TurnNumber },
    Part { feed: FeedId, turn: TurnNumber, offset: u32 },
}

impl Ask {
    pub fn feed(self) -> FeedId {
        let (Ask::Page { feed, .. } | Ask::Part { feed, .. }) = self;
        feed
    }

    fn message(self, urgency: Urgency) -> ToHost<'static> {
        match self {
            Ask::Page { feed, from } => ToHost::Fetch { feed, from, urgency },
            Ask::Part { feed, turn, offset } => ToHost::FetchSnapshot { feed, turn, offset },
        }
    }
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Ask>,
    flying: Vec<(Ask, Time)>,
    /// All that are waiting or flying.
    known: FxHashSet<Ask>,
}

#[derive(Default)]
pub struct Asks {
    queues: [Queue; 2],
}

const URGENCIES: [Urgency; 2] = [Urgency::Player, Urgency::Spectator];

impl Asks {
    pub fn add(&mut self, ask: Ask, urgency: Urgency) {
        let queue = &mut self.queues[urgency as usize];
        if queue.waiting.len() < WAITING_MAX && queue.known.insert(ask) {
            queue.waiting.push_back(ask);
        }
    }

    /// Notes the answer, and says who was waiting for it.
    pub fn answered(&mut self, ask: Ask) -> Urgency {
        for (queue, urgency) in self.queues.iter_mut().zip(URGENCIES) {
            if let Some(index) = queue.flying.iter().position(|&(flying, _)| flying == ask) {
                queue.flying.swap_remove(index);
                queue.known.remove(&ask);
                return urgency;
            }
        }
        Urgency::Spectator
    }

    /// Frees the places of asks that will never be answered.
    pub fn give_up(&mut self, now: Time, is_open: impl Fn(FeedId) -> bool) {
        for Queue { flying, known, .. } in &mut self.queues {
            flying.retain(|&(ask, sent)| {
                let hopeful = now - sent < GIVEN_UP_AFTER && is_open(ask.feed());
                hopeful || !known.remove(&ask)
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
            while !limited || queue.flying.len() < FLYING_MAX[urgency as usize] {
                let Some(ask) = queue.waiting.pop_front() else { break };
                if is_open(ask.feed()) {
                    queue.flying.push((ask, now));
                    return Some(ask.message(urgency));
                }
                queue.known.remove(&ask);
            }
        }
        None
    }
}
