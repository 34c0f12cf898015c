//! The jobs of a shard's matchmaker, and what it remembers between them.

use super::job_queue::JobQueue;
use crate::api::ApiError;
use crate::plan::{MatchKey, MatchPlan, Spectator};
use ironfield_protocol::{Link, MatchId, StateHash, Time, TurnNumber};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// One piece of work for the matchmaker's threads.
#[derive(Clone, Copy)]
pub enum Job {
    /// Puts this shard's players into the match, and creates the match if need be.
    Enter(MatchKey),
    /// Gets ready for a spectator that will soon ask to watch the match in this slot.
    Prepare(u32),
    /// Starts a spectator.
    Watch(Spectator),
    /// Asks the API to end the match.
    End(MatchKey, MatchId),
    /// Notes how a match ended, and starts the next one in its slot.
    Replace(Finished),
    /// Checks the replay of a finished match, chosen at random.
    Replay,
    /// Puts a sampled match's replay into the history.
    Record(MatchKey, MatchId),
}

/// A job, with when it was first tried and how often it has failed.
pub struct Attempt {
    pub job: Job,
    pub since: Time,
    pub failures: u32,
}

impl Attempt {
    pub fn first(job: Job) -> Attempt {
        Attempt { job, since: Time::NEVER, failures: 0 }
    }
}

/// The jobs that are waiting. Spectators have a queue of their own, with its own threads: behind a backlog of
/// creates they would wait for the load tester, and that wait would count as the servers'.
pub struct Jobs {
    pub queues: [JobQueue<Attempt>; 2],
}

impl Jobs {
    pub fn new() -> Jobs {
        Jobs { queues: [JobQueue::new(), JobQueue::new()] }
    }

    pub fn post(&self, due: Time, attempt: Attempt) {
        let is_for_a_spectator = matches!(attempt.job, Job::Prepare(_) | Job::Watch(_));
        self.queues[usize::from(is_for_a_spectator)].post(due, attempt);
    }

    pub fn is_idle(&self) -> bool {
        self.queues.iter().all(JobQueue::is_idle)
    }

    pub fn close(&self) {
        self.queues.iter().for_each(JobQueue::close);
    }
}

/// Why a job has to be tried again.
pub enum RetryReason {
    NotYet,
    Api(ApiError),
}

impl From<ApiError> for RetryReason {
    fn from(error: ApiError) -> RetryReason {
        RetryReason::Api(error)
    }
}

/// How a match ended, as one of its players saw it.
#[derive(Clone, Copy)]
pub struct Finished {
    pub key: MatchKey,
    pub id: MatchId,
    pub turns: TurnNumber,
    pub link: Link,
    /// The final state's hash, or `None` from a player whose state may be wrong.
    pub hash: Option<StateHash>,
}

/// What the matchmaker remembers about this shard's matches.
#[derive(Default)]
pub struct KnownMatches {
    /// For each slot, the newest generation that this shard has entered or is entering.
    pub entered: FxHashMap<u32, u32>,
    /// For each slot, the match to send spectators to, and the time until which it cannot have
    /// ended.
    pub spectated: FxHashMap<u32, (Arc<MatchPlan>, MatchId, Time)>,
    /// For each slot, when the shard last prepared for its spectators.
    pub prepared: FxHashMap<u32, Time>,
    /// This shard's sampled matches that are still to be ended.
    pub sampled: BTreeMap<MatchKey, Sampled>,
    pub finished: VecDeque<Finished>,
    /// The key under which each live match was created, if the cluster chose its cell.
    pub idempotency_keys: FxHashMap<MatchKey, String>,
}

pub struct Sampled {
    pub id: MatchId,
    pub asked_at: Time,
    pub created_at: Time,
}
