//! The order in which a client tries edges that are equally good.

use crate::{Digest, MatchId, NodeId};
use std::collections::BTreeMap;

/// One shuffle of a cell's edges, in which each comes first in proportion to its threads.
#[derive(Clone, Copy)]
pub struct EdgeRanking([u8; 16]);

impl EdgeRanking {
    /// The order that all of a match's players share, so that they stay together even after their
    /// edge has died. A turn then crosses one upstream connection, and a failover opens one feed.
    pub fn for_players_of(id: MatchId) -> EdgeRanking {
        EdgeRanking(id.0)
    }

    /// A random order. Each spectator has its own, so that a crowd spreads over the edges.
    pub fn drawn(random: u128) -> EdgeRanking {
        EdgeRanking(random.to_le_bytes())
    }

    /// The place of an edge that has this many threads. The edge with the lowest rank is tried
    /// first.
    pub fn rank(self, edge: NodeId, threads: usize) -> u64 {
        let Digest([a, b, c, d, ..]) = Digest::of(&[&self.0[..], &edge.0.to_le_bytes()].concat());
        let chance = f64::from(u32::from_le_bytes([a, b, c, d])) / f64::from(u32::MAX);
        (-chance.ln() / threads.max(1) as f64 * 1e12) as u64
    }
}

/// Moves `rest` to the end of `list`, so that as few neighbours as possible share a zone, and then a machine.
/// `place` gives an edge's zone and machine. The first edge counts as following the last. The others of its zone
/// come late, and otherwise the order of `rest` is kept.
///
/// A client keeps its standby connection at the edge after its own, so the two must not fail
/// together.
pub fn keep_neighbours_apart<T, M: Ord + Copy>(
    list: &mut Vec<T>,
    mut rest: Vec<T>,
    place: impl Fn(&T) -> [M; 2],
) {
    const ZONE: usize = 0;
    const MACHINE: usize = 1;
    while !rest.is_empty() {
        let best = list.first().zip(list.last()).and_then(|(first, last)| {
            let (first, last) = (place(first), place(last));
            let unplaced = [ZONE, MACHINE].map(|level| {
                let mut counts = BTreeMap::<M, usize>::new();
                rest.iter().for_each(|edge| *counts.entry(place(edge)[level]).or_default() += 1);
                counts
            });
            (0..rest.len()).min_by_key(|&at| {
                let next = place(&rest[at]);
                let repeats = |level: usize| {
                    let later = unavoidable_repeats(next[level], &unplaced[level], first[level]);
                    usize::from(next[level] == last[level]) + later
                };
                let is_in_zone_of = |other: [M; 2]| next[ZONE] == other[ZONE];
                (is_in_zone_of(last), repeats(ZONE), repeats(MACHINE), is_in_zone_of(first))
            })
        });
        list.push(rest.remove(best.unwrap_or(0)));
    }
}

/// The fewest neighbours that must share a machine in the rest of a list, which begins on machine
/// `next` and is followed by machine `first`. `unplaced` counts its edges on each machine. It is the same for zones.
fn unavoidable_repeats<M: Ord + Copy>(next: M, unplaced: &BTreeMap<M, usize>, first: M) -> usize {
    let total: usize = unplaced.values().sum();
    let repeats = unplaced.iter().map(|(&machine, &count)| {
        let own = count + usize::from(machine == first);
        // Every edge of another machine can separate two of these, unless it is the one in front.
        let separators = total - count - usize::from(machine != next);
        own.saturating_sub(separators + 1)
    });
    repeats.max().unwrap_or(0)
}
