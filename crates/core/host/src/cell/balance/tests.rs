use super::*;
use crate::Config;
use crate::cell::incarnation::Incarnation;
use crate::cell::status::Status;
use crate::ids::EdgeId;
use crate::interface::Member;
use fastrand::Rng;
use ironfield_protocol::CellId;
use std::time::Duration;

/// Each host has a machine of its own, and they are dealt to the zones in turn.
fn cell(hosts: u32, zones: u32) -> Cell {
    let mut cell = Cell::new(&Config::new(NodeId(1), CellId(0), 0));
    let member =
        |id| Member { id: NodeId(id), machine: format!("m{id}"), zone: format!("z{}", id % zones) };
    cell.set_roster(Time::ZERO, (1..=hosts).map(member).collect());
    for id in (1..=hosts).map(NodeId) {
        cell.register.incarnations.merge([(id, Incarnation::default().successor(1))]);
        cell.on_status(Time::ZERO, id, Status::default());
    }
    cell
}

/// Groups with this work, all on the first three hosts.
fn groups(work: impl Iterator<Item = u64>) -> Vec<LedGroup> {
    let group = |(at, work): (u32, u64)| {
        let voters = Vec::from_iter((0..3).map(|place| NodeId((at + place) % 3 + 1)));
        let (id, leader, heirs) = (GroupId([at as u8; 6]), voters[0], voters[1..].to_vec());
        LedGroup { id, work, voters, leader, moving: None, is_movable: true, heirs }
    };
    (0..).zip(work).map(group).collect()
}

/// Carries out plans until there is none. Returns how many moves that took.
fn settle(cell: &Cell, groups: &mut [LedGroup], percent: u64) -> usize {
    let mut count = 0;
    while let moves = plan(cell, groups, percent)
        && !moves.is_empty()
    {
        count += moves.len();
        assert!(count < 10 * groups.len(), "the moves do not end");
        for group in groups.iter_mut() {
            match moves.get(&group.id) {
                Some(&Move::Home(to)) => group.leader = to,
                Some(&Move::Replica { from, to }) => {
                    assert!(from != group.leader && !group.voters.contains(&to));
                    group.voters.iter_mut().filter(|it| **it == from).for_each(|it| *it = to);
                }
                None => {}
            }
            group.heirs = group.voters.iter().copied().filter(|&it| it != group.leader).collect();
        }
    }
    count
}

/// The busiest host's load in percent of the mean, as a replica and as a leader.
fn skews(cell: &Cell, groups: &[LedGroup]) -> [u64; 2] {
    let skew = |has: fn(&LedGroup, NodeId) -> bool| {
        let load = |host| groups.iter().filter(|it| has(it, host)).map(|it| it.work).sum::<u64>();
        let loads = Vec::from_iter(cell.working_hosts().map(load));
        100 * loads.iter().max().unwrap() * loads.len() as u64 / loads.iter().sum::<u64>()
    };
    [skew(|it, host| it.voters.contains(&host)), skew(|it, host| it.leader == host)]
}

#[test]
fn equal_groups_spread_exactly_in_few_moves() {
    let (cell, mut groups) = (cell(6, 3), groups([750; 24].into_iter()));
    // Half of the 72 replicas must move. So must 12 leaders, each perhaps by way of another zone.
    let moves = settle(&cell, &mut groups, ENDS_AT_PERCENT);
    assert!(moves <= 36 + 2 * 12, "{moves} moves");
    assert_eq!(skews(&cell, &groups), [100, 100]);
}

#[test]
fn uneven_groups_spread_over_any_cell_keep_their_zones_and_stay_put_while_their_work_wavers() {
    let rng = &mut Rng::with_seed(1);
    for (hosts, zones) in [(4, 1), (5, 1), (6, 3), (9, 3), (15, 3), (16, 1)].repeat(20) {
        let work =
            (0..8 * hosts).map(|_| rng.u64(500..1500) * if rng.u8(..16) == 0 { 5 } else { 1 });
        let (cell, mut groups) = (cell(hosts, zones), groups(work));
        settle(&cell, &mut groups, ENDS_AT_PERCENT);
        assert!(skews(&cell, &groups).iter().all(|&it| it <= 120), "{:?}", skews(&cell, &groups));
        for group in &mut groups {
            let spanned = BTreeSet::from_iter(group.voters.iter().map(|it| it.0 % zones));
            assert_eq!(spanned.len() as u32, zones);
            group.work = group.work * rng.u64(990..=1010) / 1000;
        }
        let before = skews(&cell, &groups);
        let moves = settle(&cell, &mut groups, BEGINS_AT_PERCENT);
        assert!(moves <= 2, "{moves} moves from {before:?}");
    }
}

#[test]
fn a_lone_host_of_its_zone_keeps_every_replica_and_a_full_one_gets_none() {
    let (mut cell, mut groups) = (cell(5, 3), groups([750; 24].into_iter()));
    cell.on_status(Time::ZERO, NodeId(5), Status { full: true, ..Status::default() });
    settle(&cell, &mut groups, ENDS_AT_PERCENT);
    let held = |host| groups.iter().filter(|it| it.voters.contains(&NodeId(host))).count();
    assert_eq!([1, 2, 3, 4, 5].map(held), [12, 24, 24, 12, 0]);
}

#[test]
fn a_move_that_is_under_way_counts_as_made_and_keeps_its_hosts_out_of_others() {
    let (cell, mut groups) = (cell(6, 3), groups([750; 24].into_iter()));
    (groups[1].moving, groups[1].is_movable) =
        (Some(Move::Replica { from: NodeId(1), to: NodeId(4) }), false);
    let moves = plan(&cell, &groups, BEGINS_AT_PERCENT);
    let pairs = [2, 3].map(|from| Move::Replica { from: NodeId(from), to: NodeId(from + 3) });
    assert!(moves.len() == 2 && pairs.iter().all(|it| moves.values().any(|order| order == it)));
}

/// The node that has no room for more players.
const FULL: u32 = 9;

/// Plays `seconds` of edges that write these turns a second, each with its node. Returns the orders with their times.
fn orders(rates: impl Fn(u64) -> Vec<(u32, u64)>, seconds: u64) -> Vec<(u64, players::Orders)> {
    let (mut balance, mut counts) = (players::PlayerBalance::default(), [0; 8]);
    let mut all = Vec::new();
    for second in 0..seconds {
        let now = Time::ZERO + Duration::from_secs(second);
        for (at, (node, rate)) in rates(second).into_iter().enumerate() {
            counts[at] += rate;
            balance.on_report(now, EdgeId(at as _), NodeId(node), counts[at]);
        }
        all.push((second, balance.review(now, |node| node.0 < 10, |node| node.0 != FULL, 500)));
    }
    all.into_iter().filter(|it| !it.1.is_empty()).collect()
}

#[test]
fn players_go_to_nodes_of_their_own_kind_in_proportion_to_their_threads() {
    let all = orders(|_| vec![(1, 9000), (2, 0), (2, 0), (11, 50_000), (12, 48_000)], 119);
    assert_eq!(all, [(60, [(EdgeId(0), vec![(NodeId(2), 6000)])].into())]);
}

#[test]
fn players_stay_if_they_are_few_or_nearly_even_or_an_edge_has_lately_gone() {
    assert_eq!(orders(|_| vec![(1, 900), (2, 0)], 200), []);
    assert_eq!(orders(|_| vec![(1, 54_000), (2, 46_000)], 200), []);
    let with_a_loss =
        |second| [(1, 9000), (2, 0), (3, 0)][..if second < 55 { 3 } else { 2 }].to_vec();
    assert!(orders(with_a_loss, 130).first().is_some_and(|it| it.0 >= 115));
}

#[test]
fn players_wait_a_minute_after_trouble_that_no_edge_has_felt() {
    let mut balance = players::PlayerBalance::default();
    let has_orders = |&second: &u64| {
        let now = Time::ZERO + Duration::from_secs(second);
        balance.on_report(now, EdgeId(1), NodeId(1), 9000 * second);
        balance.on_report(now, EdgeId(2), NodeId(2), 0);
        if (20..=40).contains(&second) {
            balance.wait(now);
            return false;
        }
        !balance.review(now, |_| (), |_| true, 500).is_empty()
    };
    assert_eq!((0..200).find(has_orders), Some(100));
}

#[test]
fn a_node_without_room_is_sent_no_player_and_does_not_keep_its_own() {
    assert_eq!(orders(|_| vec![(1, 9000), (FULL, 0)], 200), []);
    let to_the_one_with_room = [(60, [(EdgeId(0), vec![(NodeId(2), 3000)])].into())];
    assert_eq!(orders(|_| vec![(1, 9000), (2, 0), (FULL, 0)], 100), to_the_one_with_room);
    assert_eq!(orders(|_| vec![(FULL, 6000), (2, 0)], 100), to_the_one_with_room);
}
