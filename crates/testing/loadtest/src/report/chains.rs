//! Compares the fingerprints of all clients of each match, on whichever shards they ran, to find
//! any that received different turns or reached different states.

use super::results::RunResults;
use crate::tally::{Fingerprint, Violations};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use std::collections::hash_map::Entry;

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Coverage {
    pub matches: usize,
    pub clients_compared: usize,
    /// The clients that stopped at a turn for which no other surviving client has a fingerprint.
    pub clients_not_compared: usize,
}

/// Adds each disagreement to `violations`, which has one entry for each population, and returns how
/// many clients could be compared.
pub fn compare(results: &RunResults, violations: &mut [Violations]) -> Coverage {
    let clients = || results.shards.iter().flat_map(|shard| &shard.tally.clients);
    let mut seen: FxHashMap<_, (Fingerprint, u32)> = FxHashMap::default();
    let mut diverged = FxHashSet::default();
    for (client, &fingerprint) in
        clients().flat_map(|it| it.fingerprints.iter().map(move |fingerprint| (it, fingerprint)))
    {
        let (known, count) = match seen.entry((client.key, fingerprint.turn)) {
            Entry::Vacant(place) => place.insert((fingerprint, 0)),
            Entry::Occupied(place) => place.into_mut(),
        };
        *count += 1;
        known.state = known.state.or(fingerprint.state);
        let broken = match fingerprint {
            _ if fingerprint.link != known.link => "P2: its clients got different turns",
            Fingerprint { state: Some(_), .. } if fingerprint.state != known.state => {
                "P14: its clients' states differ"
            }
            _ => continue,
        };
        if diverged.insert(client.key) {
            let what = format!("{broken} by turn {}, in match {}", fingerprint.turn, client.key);
            violations[results.population_of(client.key)].note(what);
        }
    }
    let shares = |key, fingerprint: &Fingerprint| seen[&(key, fingerprint.turn)].1 > 1;
    let compared = clients()
        .filter(|it| it.fingerprints.iter().any(|fingerprint| shares(it.key, fingerprint)))
        .count();
    Coverage {
        matches: clients().map(|client| client.key).collect::<FxHashSet<_>>().len(),
        clients_compared: compared,
        clients_not_compared: clients().count() - compared,
    }
}
