//! Compares every client of every match with the others, wherever each ran.

use super::Evening;
use crate::tally::{Mark, Violations};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use std::collections::hash_map::Entry;

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Coverage {
    pub matches: usize,
    pub clients_compared: usize,
    /// These stopped at a turn that no other surviving client has a mark for.
    pub clients_not_compared: usize,
}

/// `violations` has one entry for each population.
pub fn compare(evening: &Evening, violations: &mut [Violations]) -> Coverage {
    let clients = || evening.shards.iter().flat_map(|shard| &shard.tally.clients);
    let mut seen: FxHashMap<_, (Mark, u32)> = FxHashMap::default();
    let mut spoilt = FxHashSet::default();
    for (client, &mark) in clients().flat_map(|it| it.marks.iter().map(move |mark| (it, mark))) {
        let (known, count) = match seen.entry((client.key, mark.turn)) {
            Entry::Vacant(place) => place.insert((mark, 0)),
            Entry::Occupied(place) => place.into_mut(),
        };
        *count += 1;
        known.state = known.state.or(mark.state);
        let broken = match mark {
            _ if mark.link != known.link => "P2: its clients got different turns",
            Mark { state: Some(_), .. } if mark.state != known.state => {
                "P14: its clients' states differ"
            }
            _ => continue,
        };
        if spoilt.insert(client.key) {
            let what = format!("{broken} by turn {}, in match {}", mark.turn, client.key);
            violations[evening.population_of(client.key)].note(what);
        }
    }
    let shares = |key, mark: &Mark| seen[&(key, mark.turn)].1 > 1;
    let compared = clients().filter(|it| it.marks.iter().any(|mark| shares(it.key, mark))).count();
    Coverage {
        matches: clients().map(|client| client.key).collect::<FxHashSet<_>>().len(),
        clients_compared: compared,
        clients_not_compared: clients().count() - compared,
    }
}
