//! A cell is founded once, and never ties one idempotency key to two matches by itself, whichever of its hosts
//! are away.

use crate::cell::{Cell, Disk, create_call};
use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::{CellId, Digest, FoundingId, GroupId, MatchId, MatchSpec, NodeId};

/// Ties one fixed key to a match that depends on `serial`, at whichever of these hosts can.
fn claim(cell: &mut Cell, hosts: &[NodeId], serial: u64) -> Option<MatchId> {
    let candidate = MatchId::new(CellId(0), GroupId([1; _]), serial);
    let call = Call::Claim { key: Digest::of(b"key"), request: Digest::of(b""), candidate };
    hosts.iter().find_map(|&host| match cell.call(host, call.clone()) {
        Ok(Reply::Id(id)) => Some(id),
        Err(Refusal::Unavailable | Refusal::NotLeader { .. }) => None,
        other => panic!("{other:?}"),
    })
}

fn new_cell(running: &[NodeId]) -> Cell {
    let mut cell = Cell::default();
    cell.disks.extend((1..=3).map(|id| (NodeId(id), Disk::default())));
    running.iter().for_each(|&host| cell.start(host));
    cell
}

/// `a` and `b` have been given a key. Now `a` is down, `b` is wiped, and `c` runs with an empty
/// disk.
fn assert_key_is_kept(mut cell: Cell, [a, b, c]: [NodeId; 3]) {
    let first = claim(&mut cell, &[a, b], 1);
    cell.stop(a);
    cell.disks.extend([b, c].map(|host| (host, Disk::default())));
    [b, c].into_iter().for_each(|host| cell.start(host));
    cell.run_ms(8000);
    let second = claim(&mut cell, &[b, c], 2);
    cell.start(a);
    cell.run_ms(5000);
    // For all that `a` can tell, the two went on without it before their disks were emptied.
    let group = cell.overview(a).groups.remove(0);
    assert!(group.log_lost);
    let stopped = Call::Claim {
        key: Digest::of(b"key"),
        request: Digest::of(b""),
        candidate: first.unwrap(),
    };
    assert_eq!((second, cell.call(a, stopped)), (None, Err(Refusal::LogLost(group.id))));

    // Only this command gives the keys up.
    assert_eq!(cell.call(a, Call::AcceptDamage(group.id)), Ok(Reply::Done));
    cell.run_ms(5000);
    assert!(claim(&mut cell, &[a, b, c], 3).is_some(), "{a} {b} {c}");
}

#[test]
fn a_wiped_host_and_one_that_never_ran_do_not_pass_for_a_new_cell() {
    for order in [[1, 2, 3], [2, 1, 3], [1, 3, 2], [3, 1, 2], [2, 3, 1], [3, 2, 1]] {
        let hosts = order.map(NodeId);
        let mut cell = new_cell(&hosts[..2]);
        cell.run_ms(5000);
        assert_eq!(cell.call(hosts[0], Call::Init), Ok(Reply::Done));
        cell.run_ms(1000);
        assert_key_is_kept(cell, hosts);
    }
}

#[test]
fn a_host_that_dies_just_after_its_vote_does_not_hide_the_founding() {
    let [first, second, third] = [1, 2, 3].map(NodeId);
    let mut cell = new_cell(&[first, second, third]);
    cell.run_ms(50);
    cell.stop(second);
    cell.run_ms(5000);
    assert_eq!(cell.overview(first).groups.len(), 1);
    assert_key_is_kept(cell, [third, first, second]);
}

#[test]
fn a_new_cell_that_lacks_a_host_waits_for_init_or_for_its_loss_to_be_accepted() {
    for order in [Call::Init, Call::AcceptLoss(NodeId(1))] {
        let running = [NodeId(2), NodeId(3)];
        let mut cell = new_cell(&running);
        cell.run_ms(5000);
        let waiting = cell.overview(running[0]);
        assert!(waiting.awaits_init && !waiting.ready);
        assert_eq!(cell.call(running[0], Call::Allocate), Err(Refusal::Unavailable));
        assert_eq!(claim(&mut cell, &running, 1), None);

        assert_eq!(cell.call(running[1], order), Ok(Reply::Done));
        cell.run_ms(1000);
        assert!(running.iter().all(|&host| cell.overview(host).ready));
        assert!(claim(&mut cell, &running, 1).is_some());
        assert!(matches!(cell.call(running[0], Call::Init), Err(Refusal::NoEffect(_))));
    }
}

#[test]
fn a_founding_is_not_announced_until_it_is_on_disk() {
    let hosts = [1, 2, 3].map(NodeId);
    let mut cell = new_cell(&hosts);
    cell.full_disks.insert(hosts[0]);
    cell.run_ms(2000);
    assert!(hosts.iter().all(|&host| cell.overview(host).groups.is_empty()));
    cell.full_disks.clear();
    cell.restart(hosts[0]);
    cell.run_ms(1000);
    assert!(hosts.iter().all(|&host| cell.overview(host).ready));
}

/// The power fails once the key group has been proposed, which voids its invitations. Before the cell replaces it,
/// two disks are wiped, one after the other.
fn cell_whose_key_group_never_ran() -> (Cell, [NodeId; 3]) {
    let hosts = [1, 2, 3].map(NodeId);
    let mut cell = new_cell(&hosts);
    cell.sync_time = std::time::Duration::from_millis(20);
    let has_proposed = (0..2000).any(|_| {
        cell.run_ms(1);
        cell.has_proposal(hosts[0])
    });
    assert!(has_proposed);
    hosts.into_iter().for_each(|host| cell.stop(host));
    hosts.into_iter().for_each(|host| cell.start(host));
    for host in [hosts[1], hosts[2]] {
        cell.run_ms(2000);
        assert!(hosts.iter().all(|&host| cell.overview(host).groups.is_empty()));
        cell.disks.insert(host, Disk::default());
        cell.start(host);
    }
    cell.run_ms(30_000);
    (cell, hosts)
}

#[test]
#[should_panic(expected = "the cell takes no key")]
fn a_cell_whose_key_group_never_ran_needs_no_order_after_two_wipes() {
    let (mut cell, hosts) = cell_whose_key_group_never_ran();
    assert!(claim(&mut cell, &hosts, 1).is_some(), "the cell takes no key");
}

#[test]
fn a_cell_whose_key_group_never_ran_asks_for_init_and_then_makes_matches() {
    let (mut cell, hosts) = cell_whose_key_group_never_ran();
    assert!(cell.overview(hosts[0]).awaits_init);
    assert_eq!(cell.call(hosts[0], Call::Init), Ok(Reply::Done));
    cell.run_ms(2000);
    assert!(claim(&mut cell, &hosts, 1).is_some());
    cell.play();
    cell.run_ms(1000);
    assert!(!cell.turns.is_empty());
}

#[test]
fn init_does_not_replace_a_key_group_whose_hosts_are_only_silent() {
    let mut cell = Cell::new(6);
    let holders = cell.overview(NodeId(1)).groups.remove(0).replicas;
    holders.iter().for_each(|&host| cell.stop(host));
    cell.run_ms(10_000);
    for host in (1..=6).map(NodeId).filter(|host| !holders.contains(host)) {
        assert!(matches!(cell.call(host, Call::Init), Err(Refusal::NoEffect(_))));
    }
}

#[test]
fn hosts_that_lack_the_key_group_found_no_other_while_its_holders_are_silent() {
    let mut cell = Cell::new(7);
    let holders = cell.overview(NodeId(1)).groups.remove(0).replicas;
    (1..=7).for_each(|host| cell.stop(NodeId(host)));
    cell.disks.insert(NodeId(1), Disk::default());
    let early = (1..=7).map(NodeId).filter(|host| *host == NodeId(1) || !holders.contains(host));
    early.for_each(|host| cell.start(host));
    cell.run_ms(10_000);
    assert!(cell.overview(NodeId(1)).groups.is_empty());
}

#[test]
fn a_cell_whose_logs_were_all_erased_by_damage_takes_keys_only_after_init() {
    let (mut cell, hosts) = (Cell::new(3), [1, 2, 3].map(NodeId));
    assert!(claim(&mut cell, &hosts, 1).is_some());
    hosts.iter().for_each(|&host| cell.stop(host));
    cell.disks.extend(hosts.map(|host| (host, Disk { has_gap: host.0 > 1, ..Disk::default() })));
    hosts.iter().for_each(|&host| cell.start(host));
    cell.run_ms(20_000);
    assert_eq!(claim(&mut cell, &hosts, 2), None);

    assert!(hosts.iter().all(|&host| cell.overview(host).awaits_init));
    assert_eq!(cell.call(hosts[1], Call::Init), Ok(Reply::Done));
    cell.run_ms(2000);
    assert!(claim(&mut cell, &hosts, 2).is_some());
}

#[test]
fn hosts_that_kept_only_their_founding_take_keys_only_after_init_though_the_last_that_knew_them_is_lost()
 {
    let (mut cell, hosts) = (Cell::new(4), [1, 2, 3].map(NodeId));
    assert!(claim(&mut cell, &[1, 2, 3, 4].map(NodeId), 1).is_some());
    (1..=4).for_each(|host| cell.stop(NodeId(host)));
    cell.disks.extend(hosts.map(|host| (host, Disk::default())));
    cell.configure = Some(|config| config.founding = Some(FoundingId([1; _])));
    hosts.iter().for_each(|&host| cell.start(host));
    cell.run_ms(2000);
    assert_eq!(cell.call(hosts[0], Call::AcceptLoss(NodeId(4))), Ok(Reply::Done));
    cell.run_ms(20_000);
    assert_eq!(claim(&mut cell, &hosts, 2), None);

    assert_eq!(cell.call(hosts[1], Call::Init), Ok(Reply::Done));
    cell.run_ms(2000);
    assert!(claim(&mut cell, &hosts, 2).is_some());
}

#[test]
fn one_damaged_disk_does_not_keep_a_new_cell_from_taking_keys() {
    let hosts = [1, 2, 3].map(NodeId);
    for damaged in hosts {
        let mut cell = new_cell(&[]);
        cell.disks.insert(damaged, Disk { has_gap: true, ..Disk::default() });
        hosts.iter().for_each(|&host| cell.start(host));
        cell.run_ms(10_000);
        assert!(claim(&mut cell, &hosts, 1).is_some(), "{damaged}");
        assert!(cell.overview(damaged).ready, "{damaged}");
    }
}

#[test]
fn a_damaged_disk_is_not_taken_for_the_only_one_while_a_host_is_silent() {
    let (mut cell, hosts) = (Cell::new(3), [1, 2, 3].map(NodeId));
    assert!(claim(&mut cell, &hosts, 1).is_some());
    hosts.iter().for_each(|&host| cell.stop(host));
    cell.disks.extend(hosts.map(|host| (host, Disk { has_gap: host.0 > 1, ..Disk::default() })));
    hosts[..2].iter().for_each(|&host| cell.start(host));
    cell.run_ms(20_000);
    assert_eq!(claim(&mut cell, &hosts[..2], 2), None);
}

#[test]
fn a_founded_cell_whose_logs_are_all_blank_takes_keys_only_after_init() {
    let (hosts, mut cell) = ([1, 2, 3].map(NodeId), Cell::default());
    cell.configure = Some(|config| config.founding = Some(FoundingId([1; _])));
    cell.disks.extend(hosts.map(|host| (host, Disk::default())));
    hosts.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(10_000);
    assert_eq!(claim(&mut cell, &hosts, 1), None);
    assert_eq!(cell.call(hosts[0], Call::Init), Ok(Reply::Done));
    cell.run_ms(1000);
    assert!(claim(&mut cell, &hosts, 1).is_some());
}

/// The power fails when only host 1 has saved the key group's founding. Host 1 tells host 2 of the
/// cell, and is wiped before the group has had a leader. Hosts 1 to `hosts` run afterwards.
fn assert_an_unused_key_group_is_replaced(hosts: u32) {
    let founders @ [first, second, third] = [1, 2, 3].map(NodeId);
    let mut cell = new_cell(&founders);
    while !cell.has_proposal(first) {
        cell.run_ms(1);
    }
    cell.full_disks.extend([second, third]);
    cell.run_ms(500);
    founders.iter().for_each(|&host| cell.stop(host));
    cell.full_disks.clear();
    [first, second].into_iter().for_each(|host| cell.start(host));
    cell.run_ms(2000);
    assert_eq!([first, second].map(|host| cell.overview(host).groups.len()), [1, 0]);
    cell.stop(first);
    cell.start(third);
    for host in [1].into_iter().chain(4..=hosts).map(NodeId) {
        cell.disks.insert(host, Disk::default());
        cell.start(host);
    }
    cell.run_ms(30_000);
    let needs_init = cell.overview(first).awaits_init;
    if needs_init {
        assert_eq!(claim(&mut cell, &founders, 1), None);
        assert_eq!(cell.call(first, Call::Init), Ok(Reply::Done));
        cell.run_ms(2000);
    }
    assert!(claim(&mut cell, &founders, 1).is_some());
    assert!(!needs_init, "a key group that never had a key needed an order");
}

#[test]
fn a_key_group_that_only_a_wiped_disk_had_is_replaced() {
    assert_an_unused_key_group_is_replaced(3);
}

/// The new host's blank disk counts as a second one that may have been wiped.
#[test]
fn a_key_group_that_only_a_wiped_disk_had_is_replaced_beside_a_new_host() {
    assert_an_unused_key_group_is_replaced(4);
}

#[test]
fn a_host_that_died_before_the_founding_does_not_keep_the_cell_in_the_first_format() {
    let [first, second, third] = [1, 2, 3].map(NodeId);
    let mut cell = new_cell(&[first, second]);
    cell.run_ms(1000);
    cell.stop(first);
    cell.run_ms(5000);
    cell.start(third);
    cell.run_ms(5000);
    assert_eq!(cell.call(second, Call::Init), Ok(Reply::Done));
    cell.run_ms(5000);
    for host in [second, third] {
        let Ok(Reply::Id(id)) = cell.call(host, Call::Allocate) else { panic!("no id") };
        let large = MatchSpec { seats: 9, ..MatchSpec::default() };
        assert_eq!(cell.call(host, create_call(id, large)).err(), None);
    }
}

/// It may have said that it holds nothing, so its removal may be on its way.
#[test]
fn a_host_that_is_being_decommissioned_founds_the_key_group_on_the_others() {
    let (mut cell, hosts) = (Cell::new(4), [1, 2, 3, 4].map(NodeId));
    cell.run_ms(3000);
    let leaving = hosts[0];
    cell.call(hosts[1], Call::Decommission(leaving)).unwrap();
    cell.run_ms(8000);
    assert!(cell.overview(leaving).groups.is_empty());

    cell.disks.extend(hosts[1..].iter().map(|&host| (host, Disk::default())));
    hosts[1..].iter().for_each(|&host| cell.start(host));
    cell.run_ms(8000);
    cell.call(leaving, Call::Init).unwrap();
    for _ in 0..300 {
        cell.run_ms(10);
        assert!(cell.overview(leaving).groups.is_empty(), "it has taken a replica");
    }
    assert!(claim(&mut cell, &hosts, 1).is_some());
}

#[test]
fn a_key_group_whose_hosts_are_all_lost_is_replaced_only_by_an_init() {
    let mut cell = Cell::new(7);
    cell.run_ms(5000);
    let all = Vec::from_iter((1..=7).map(NodeId));
    assert!(claim(&mut cell, &all, 1).is_some());
    let (staying, holders): (Vec<_>, Vec<_>) =
        all.iter().partition(|&&it| cell.overview(it).groups.is_empty());
    holders.iter().for_each(|&it| cell.stop(it));
    cell.run_ms(2000);
    holders.iter().for_each(|&it| drop(cell.call(staying[0], Call::AcceptLoss(it)).unwrap()));
    cell.run_ms(30_000);
    assert_eq!(claim(&mut cell, &staying, 2), None);
    assert!(cell.overview(staying[0]).awaits_init);

    assert_eq!(cell.call(staying[0], Call::Init), Ok(Reply::Done));
    cell.run_ms(5000);
    assert!(claim(&mut cell, &staying, 3).is_some());
}
