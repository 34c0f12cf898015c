//! When a cell may move load, and which groups it moves.
//!
//! Replicas are evened out first, and then leaders. Each move lowers the sum of the squares of the hosts' loads, and no
//! leader's move changes who holds what. So while the matches stay the same, no move is undone and the moves come to an end.

pub mod players;
#[cfg(test)]
mod tests;

use crate::cell::moves::{LedGroup, Move};
use crate::cell::{Cell, placement};
use ironfield_protocol::beat::SLOW_FROM;
use ironfield_protocol::{GroupId, NodeId, Time};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Moves begin once two hosts differ by this share of the mean, in percent. They go on until none differ by the second.
pub const BEGINS_AT_PERCENT: u64 = 15;
pub const ENDS_AT_PERCENT: u64 = 5;

/// A move shifts at most this share of the gap between its hosts, in percent. So the loads must change by a quarter of
/// that gap before the way back gains anything. A group below the second share is not worth its copy.
const SHIFT_MAX_PERCENT: u64 = 75;
const SHIFT_MIN_PERMILLE: u64 = 2;

/// A node that is this late is waiting for its cores. A sound one has up to two thirds as many late beats.
const LATE_FROM: u32 = SLOW_FROM / 2;

impl Cell {
    /// The hosts that share the load, lowest first. Those that are lost or have never run hold nothing that counts.
    pub fn working_hosts(&self) -> impl Iterator<Item = NodeId> {
        self.hosts_not_lost().filter(|&host| self.register.incarnations.has(host))
    }

    /// Whether no node is away, unwell, shunned, recovering or about to leave. Only then does any load move.
    pub fn is_calm(&self, now: Time) -> bool {
        let is_well = |host| {
            self.is_settled(now, host)
                && !self.awaits_admission(host)
                && self.get(host).is_some_and(|peer| !peer.status.out_of_room)
        };
        self.working_hosts().all(is_well)
            && self.shunning.shunned.is_empty()
            && self.register.departures.requested().next().is_none()
    }

    /// Whether this node has lately had no time to spare, so that its players would feel any more work.
    pub fn is_short_of_time(&self, node: NodeId) -> bool {
        u32::from(self.shunning.worst(&node)) >= LATE_FROM || self.shunning.is_merely_busy(node)
    }
}

/// The hosts' shares of one kind of work, and those of them that are in a move already.
struct Loads {
    of: BTreeMap<NodeId, u64>,
    busy: BTreeSet<NodeId>,
}

impl Loads {
    fn new(hosts: impl Iterator<Item = NodeId>) -> Loads {
        Loads { of: hosts.map(|host| (host, 0)).collect(), busy: BTreeSet::new() }
    }

    fn add(&mut self, host: NodeId, work: u64) {
        self.of.entry(host).and_modify(|load| *load += work);
    }

    /// The pairs of a fuller and an emptier host that differ by more than `percent` of the mean, each with its gap. The
    /// fullest host comes first, and with the emptiest.
    fn uneven_pairs(&self, percent: u64) -> Vec<(NodeId, NodeId, u64)> {
        let least = self.of.values().sum::<u64>() * percent / 100 / self.of.len().max(1) as u64;
        let mut pairs = Vec::new();
        for (&from, &full) in &self.of {
            let emptier = self.of.iter().filter(|&(_, &load)| load + least < full);
            pairs.extend(emptier.map(|(&to, &load)| (from, to, full - load)));
        }
        pairs.sort_by_key(|&(from, _, gap)| Reverse((self.of[&from], gap)));
        pairs
    }

    fn are_free(&self, hosts: &[NodeId]) -> bool {
        hosts.iter().all(|host| !self.busy.contains(host))
    }
}

/// The groups that are worth moving across this gap, with the one that would best halve it first.
fn by_fit<'a>(groups: impl Iterator<Item = &'a LedGroup>, gap: u64) -> Vec<&'a LedGroup> {
    let fits = |it: &&LedGroup| {
        100 * it.work <= SHIFT_MAX_PERCENT * gap && 1000 * it.work > SHIFT_MIN_PERMILLE * gap
    };
    let mut fitting = Vec::from_iter(groups.filter(|it| it.is_movable).filter(fits));
    fitting.sort_by_key(|it| it.work.abs_diff(gap / 2));
    fitting
}

/// The moves to begin now, between hosts that differ by more than `percent` of the mean. Each host is in one at a time.
pub fn plan(cell: &Cell, groups: &[LedGroup], percent: u64) -> BTreeMap<GroupId, Move> {
    let moves = plan_replicas(cell, groups, percent);
    if moves.is_empty() && groups.iter().all(|it| it.moving.is_none()) {
        return plan_leaders(cell, groups, percent);
    }
    moves
}

fn plan_replicas(cell: &Cell, groups: &[LedGroup], percent: u64) -> BTreeMap<GroupId, Move> {
    let (mut loads, mut moves) = (Loads::new(cell.working_hosts()), BTreeMap::new());
    for group in groups {
        let mut holders = BTreeSet::from_iter(group.voters.iter().copied());
        if let Some(Move::Replica { from, to }) = group.moving {
            holders.remove(&from);
            holders.insert(to);
            loads.busy.extend([from, to]);
        }
        holders.into_iter().for_each(|host| loads.add(host, group.work));
    }
    for (from, to, gap) in loads.uneven_pairs(percent) {
        if !loads.are_free(&[from, to]) || cell.is_full(to) {
            continue;
        }
        let followed = groups.iter().filter(|it| it.leader != from && it.voters.contains(&from));
        let may_go = |it: &&LedGroup| {
            !moves.contains_key(&it.id) && placement::is_as_safe(cell, &it.voters, from, to)
        };
        if let Some(group) = by_fit(followed, gap).into_iter().find(may_go) {
            moves.insert(group.id, Move::Replica { from, to });
            loads.busy.extend([from, to]);
        }
    }
    moves
}

fn plan_leaders(cell: &Cell, groups: &[LedGroup], percent: u64) -> BTreeMap<GroupId, Move> {
    let mut loads = Loads::new(cell.working_hosts().filter(|&host| !cell.avoids_leading(host)));
    let mut offers = BTreeMap::<_, Vec<_>>::new();
    for group in groups {
        loads.add(group.leader, group.work);
        group
            .heirs
            .iter()
            .for_each(|&to| offers.entry((group.leader, to)).or_default().push(group));
    }
    let mut moves = BTreeMap::new();
    for (from, to, gap) in loads.uneven_pairs(percent) {
        if !loads.are_free(&[from, to]) {
            continue;
        }
        let best =
            |from, to| by_fit(offers.get(&(from, to))?.iter().copied(), gap).first().copied();
        // Two hosts of one zone share no group. So a third takes a group from one, and gives another to the other.
        let by_way_of = |(&via, &load): (&NodeId, &u64)| {
            let (taken, given) = (best(from, via)?, best(via, to)?);
            let before = [loads.of[&from], load, loads.of[&to]];
            let after =
                [before[0] - taken.work, load + taken.work - given.work, before[2] + given.work];
            let squares =
                |loads: [u64; 3]| loads.iter().map(|&it| u128::from(it).pow(2)).sum::<u128>();
            (loads.are_free(&[via]) && squares(after) < squares(before) && after[1] < before[0])
                .then(|| vec![(taken.id, via), (given.id, to)])
        };
        let direct = best(from, to).map(|group| vec![(group.id, to)]);
        for (id, heir) in direct.or_else(|| loads.of.iter().find_map(by_way_of)).unwrap_or_default()
        {
            moves.insert(id, Move::Home(heir));
            loads.busy.extend([from, heir]);
        }
    }
    moves
}
