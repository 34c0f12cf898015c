//! How far each host's disk is known to have come. This is a part of the cell's register.
//!
//! A backup looks healthy, and after a reboot no restart marker shows that it is old. But every
//! frame says how much its sender has saved, so the other hosts are witnesses.

use crate::cell::incarnation::Incarnation;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How many batches one incarnation of a host has synced. Only those count that change a replica
/// which has taken part. So a host that is idle, or has yet to recover, does not age.
pub type Age = u64;

/// How many of a host's incarnations are always remembered. Earlier ones are kept for as long as a
/// replica has not taken part since, up to [`INCARNATIONS_MAX`] in all.
pub const INCARNATIONS_KEPT: usize = 8;
const INCARNATIONS_MAX: usize = 256;

/// The age that each of one host's latest incarnations reached.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past(BTreeMap<Incarnation, Age>);

impl Past {
    pub fn age_of(&self, incarnation: Incarnation) -> Age {
        self.0.get(&incarnation).copied().unwrap_or(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Incarnation, Age)> {
        self.0.iter().map(|(&incarnation, &age)| (incarnation, age))
    }

    /// The last incarnation that saved anything, and its age.
    pub fn latest(&self) -> (Incarnation, Age) {
        self.iter().last().unwrap_or_default()
    }

    /// Notes that this incarnation has reached `age`. Returns whether that is news.
    pub fn note(&mut self, incarnation: Incarnation, age: Age) -> bool {
        if age <= self.age_of(incarnation) || incarnation < self.horizon() {
            return false;
        }
        self.0.insert(incarnation, age);
        if self.0.len() > INCARNATIONS_MAX {
            self.0.pop_first();
        }
        true
    }

    /// Drops the incarnations before `needed`, except those that are always remembered.
    fn trim(&mut self, needed: Incarnation) {
        while self.0.len() > INCARNATIONS_KEPT
            && let Some(oldest) = self.0.first_entry().filter(|it| *it.key() < needed)
        {
            oldest.remove();
        }
    }

    /// The incarnations before this one may have been dropped, so no witness can speak of them.
    pub fn horizon(&self) -> Incarnation {
        let oldest = self.0.keys().next().filter(|_| self.0.len() >= INCARNATIONS_KEPT);
        oldest.copied().unwrap_or_default()
    }

    /// The incarnations that saved more than this past has, by what a witness has `heard`. The
    /// `running` one is left out, since it may have aged meanwhile.
    pub fn forgotten(&self, heard: &Past, running: Incarnation) -> Vec<Incarnation> {
        let ahead = heard.0.iter().filter(|&(&it, &age)| age > self.age_of(it));
        ahead.map(|(&it, _)| it).filter(|it| *it != running && *it >= self.horizon()).collect()
    }
}

/// The past of every host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ages(BTreeMap<NodeId, Past>);

impl Ages {
    pub fn of(&self, host: NodeId) -> &Past {
        static NONE: Past = Past(BTreeMap::new());
        self.0.get(&host).unwrap_or(&NONE)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Incarnation, Age)> {
        self.0.iter().flat_map(|(&host, past)| past.iter().map(move |(it, age)| (host, it, age)))
    }

    /// Notes that this incarnation of that host has reached `age`. Returns whether that is news.
    pub fn note(&mut self, host: NodeId, incarnation: Incarnation, age: Age) -> bool {
        age > 0 && self.0.entry(host).or_default().note(incarnation, age)
    }

    /// Drops what that host no longer needs, since each of its replicas has taken part in the
    /// incarnation `needed` or a later one. Only the host itself can tell.
    pub fn trim(&mut self, host: NodeId, needed: Incarnation) {
        self.0.entry(host).and_modify(|past| past.trim(needed));
    }

    /// Drops the incarnations that `other` has dropped.
    pub fn trim_like(&mut self, other: &Ages) {
        self.0.iter_mut().for_each(|(&host, past)| past.trim(other.of(host).horizon()));
    }

    pub fn merge(&mut self, other: &Ages) {
        other.iter().for_each(|(host, incarnation, age)| _ = self.note(host, incarnation, age));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: NodeId = NodeId(1);

    fn incarnation(number: usize) -> Incarnation {
        (0..number).fold(Incarnation::default(), |last, _| last.successor(0))
    }

    fn past(ages: impl IntoIterator<Item = (usize, Age)>) -> Past {
        let mut all = Ages::default();
        ages.into_iter().for_each(|(number, age)| _ = all.note(HOST, incarnation(number), age));
        all.of(HOST).clone()
    }

    #[test]
    fn a_backup_is_found_out_however_far_its_later_incarnations_have_come() {
        let (own, running) = (past([(1, 10), (2, 500), (3, 900)]), incarnation(3));
        assert_eq!(own.forgotten(&past([(1, 11)]), running), [incarnation(1)]);
        assert_eq!(own.forgotten(&past([(4, 1)]), running), [incarnation(4)]);
        assert_eq!(own.forgotten(&past([(1, 10), (2, 7), (3, 901)]), running), []);
    }

    #[test]
    fn an_incarnation_is_kept_while_it_is_needed_and_stays_dropped_afterwards() {
        let mut own = past((1..20).map(|number| (number, 10)));
        own.trim(incarnation(2));
        assert_eq!(own.forgotten(&past([(2, 11)]), incarnation(19)), [incarnation(2)]);
        own.trim(incarnation(19));
        assert!(!own.note(incarnation(2), 11));
        assert_eq!(own.iter().count(), INCARNATIONS_KEPT);
        assert_eq!(past((1..1000).map(|number| (number, 10))).iter().count(), INCARNATIONS_MAX);
    }

    #[test]
    fn a_witness_that_has_been_away_for_many_reboots_accuses_nobody() {
        let mut own = past((1..20).map(|number| (number, 10)));
        own.trim(incarnation(19));
        assert_eq!(own.forgotten(&past([(1, 10), (2, 10)]), incarnation(19)), []);
    }
}
