//! Conclusions that need the word of every host: that a match does not exist, and that the key group
//! is lost.

use crate::cell::Cell;
use ironfield_core_host::{Call, Input, Member, Refusal, Reply};
use ironfield_protocol::{CellId, Digest, GroupId, MatchId, NodeId};

fn start_knowing(cell: &mut Cell, host: NodeId, known: &[NodeId]) {
    cell.start(host);
    let member = |&id: &NodeId| Member { id, machine: id.to_string(), zone: String::new() };
    cell.give(host, Input::Roster(known.iter().map(member).collect()));
}

pub fn claim(cell: &mut Cell, hosts: &[NodeId], serial: u64) -> Option<MatchId> {
    let candidate = MatchId::new(CellId(0), GroupId([1; _]), serial);
    let call = Call::Claim { key: Digest::of(b"key"), request: Digest::of(b""), candidate };
    hosts.iter().find_map(|&host| match cell.call(host, call.clone()) {
        Ok(Reply::Id(id)) => Some(id),
        _ => None,
    })
}

/// Every log is whole, and every register names all six hosts. Only the rosters are short.
#[test]
fn hosts_with_short_rosters_replace_no_key_group() {
    let mut cell = Cell::new(6);
    let all: Vec<_> = (1..=6).map(NodeId).collect();
    let holders = cell.overview(NodeId(1)).groups.remove(0).replicas;
    let others: Vec<_> = all.iter().copied().filter(|host| !holders.contains(host)).collect();
    let first = claim(&mut cell, &all, 1);
    all.iter().for_each(|&host| cell.stop(host));
    others.iter().for_each(|&host| start_knowing(&mut cell, host, &others));
    cell.run_ms(10_000);
    all.iter().for_each(|&host| cell.start(host));
    cell.run_ms(10_000);
    assert_eq!(claim(&mut cell, &all, 2), first);
}

#[test]
fn hosts_with_short_rosters_deny_no_match() {
    let mut cell = Cell::new(6);
    let all: Vec<_> = (1..=6).map(NodeId).collect();
    let (id, holders) = cell.play();
    let others: Vec<_> = all.iter().copied().filter(|host| !holders.contains(host)).collect();
    all.iter().for_each(|&host| cell.stop(host));
    others.iter().for_each(|&host| start_knowing(&mut cell, host, &others));
    cell.run_ms(2000);
    assert_ne!(cell.call(others[0], Call::Inspect(id)), Err(Refusal::NoSuchMatch));
}

/// Two hosts each propose a replacement for a lost key group, and the first proposal arrives late.
#[test]
fn a_late_proposal_replaces_no_key_group_that_is_in_use() {
    for seed in 0..8 {
        let mut cell = Cell::new(7);
        let all: Vec<_> = (1..=7).map(NodeId).collect();
        let holders = cell.overview(NodeId(1)).groups.remove(0).replicas;
        let others: Vec<_> = all.iter().copied().filter(|host| !holders.contains(host)).collect();
        let (proposer, rest) = (others[0], &others[1..]);
        cell.run_ms(seed);
        cell.start(proposer);
        holders.iter().for_each(|&host| cell.stop(host));
        cell.run_ms(2000);
        holders.iter().for_each(|&host| _ = cell.call(proposer, Call::AcceptLoss(host)).unwrap());
        cell.run_ms(3000);
        cell.cut_off.insert(proposer);
        cell.call(proposer, Call::Init).unwrap();
        assert!(cell.has_proposal(proposer));
        cell.run_ms(2000);
        cell.call(rest[0], Call::AcceptLoss(proposer)).unwrap();
        cell.run_ms(2000);
        cell.call(rest[0], Call::Init).unwrap();
        cell.run_ms(10_000);
        let first = claim(&mut cell, rest, 1);
        assert!(first.is_some());
        cell.cut_off.clear();
        cell.start(proposer);
        cell.run_ms(10_000);
        assert_eq!(claim(&mut cell, &others, 2), first, "seed {seed}");
    }
}

/// Hosts 3 and 4 hear every vote, but only host 1 may propose.
#[test]
fn a_sealed_key_group_is_replaced_though_the_lowest_host_cannot_reach_another() {
    let takes_a_key = |is_cut: bool| {
        let (mut cell, all) = (Cell::new(4), [1, 2, 3, 4].map(NodeId));
        let keys = cell.overview(all[0]).groups.remove(0);
        assert!(claim(&mut cell, &all, 1).is_some());
        for &host in &keys.replicas[1..] {
            cell.disks.insert(host, Default::default());
            cell.start(host);
        }
        cell.run_ms(5000);
        cell.cut_links.extend(is_cut.then_some([all[0], all[1]]));
        cell.run_ms(5000);
        cell.call(all[2], Call::AcceptDamage(keys.id)).unwrap();
        cell.run_ms(30_000);
        let is_taken = claim(&mut cell, &all, 2).is_some();
        cell.cut_links.clear();
        cell.run_ms(10_000);
        assert!(claim(&mut cell, &all, 2).is_some(), "the link is not the cause");
        is_taken
    };
    assert!(takes_a_key(false));
    assert!(takes_a_key(true), "one cut link keeps the cell without keys");
}
