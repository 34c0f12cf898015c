//! The newest matches that fit, and where to look for more.

use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{MatchId, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A match's place in a search. The greatest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// When it ended, or else when it was created.
    pub unix_s: u64,
    pub id: MatchId,
}

impl Key {
    pub fn new(id: MatchId, created_unix_s: Option<u64>, ended_unix_s: Option<u64>) -> Key {
        Key { unix_s: ended_unix_s.or(created_unix_s).unwrap_or(0), id }
    }

    pub fn of(status: &MatchStatus) -> Key {
        let (created, ended) =
            status.result.as_ref().map(|it| (it.created_unix_s, it.ended_unix_s)).unzip();
        Key::new(status.id, created.flatten(), ended.flatten())
    }
}

/// In what state a match was found. The greater of two prevails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Version {
    OnReplicas,
    /// The archive has a cut-off with this many turns.
    CutOff(TurnNumber),
    /// The archive has its result.
    Result,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// Every match that fits, and whose key is greater than `next`.
    pub hits: BTreeMap<Key, Version>,
    /// The greatest key that may fit and is not among those.
    pub next: Option<Key>,
}

impl Findings {
    /// Adds a hit, and keeps the newest `limit`.
    pub fn add(&mut self, key: Key, version: Version, limit: usize) {
        if self.wants(key) {
            self.hits.entry(key).and_modify(|it| *it = version.max(*it)).or_insert(version);
        }
        if self.hits.len() > limit {
            self.next = self.hits.pop_first().map(|(key, _)| key);
        }
    }

    /// Whether a match with this key would be a hit.
    pub fn wants(&self, key: Key) -> bool {
        Some(key) > self.next
    }

    /// Notes that this key and all older ones have yet to be searched.
    pub fn stop_at(&mut self, next: Key) {
        self.next = self.next.max(Some(next));
        self.hits.retain(|&key, _| key > next);
    }

    pub fn merge(&mut self, other: Findings, limit: usize) {
        other.next.into_iter().for_each(|next| self.stop_at(next));
        other.hits.into_iter().for_each(|(key, version)| self.add(key, version, limit));
    }
}
