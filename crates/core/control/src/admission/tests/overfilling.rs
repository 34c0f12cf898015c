//! A cell that could not fail over what it has must take no more.

use super::*;

const DUEL: Demand = Demand::Match { seats: 2, turn_hz: 10 };
const GROUP: GroupId = GroupId([1; 6]);

/// Two gateways on machines of their own have every player, and are each 90% busy.
fn admits_beside_full_gateways(hosts_take_clients: bool) -> bool {
    let mut nodes = cell(3, 0);
    nodes.extend([3, 4].map(|machine| node(machine, SOCKETS, 0)));
    let mut nodes = with_cores(nodes, 1, 2);
    for gateway in nodes[3..].iter_mut().map(load) {
        gateway.players = 5000;
        gateway.effort = Effort { edge: 900, players: 5000, ..Effort::default() };
    }
    for host in nodes[..3].iter_mut().map(load) {
        let (seat_turns, seat_turns_measured) = (100_000, 100_000);
        let group = GroupLoad { rooms: 5000, seats: 10_000, seat_turns, seat_turns_measured };
        host.groups.insert(GROUP, group);
        host.effort.host = 100;
        if !hosts_take_clients {
            host.limits =
                NodeLimits { clients: 0, socket_clients: 0, edge_threads: 0, ..host.limits };
        }
    }
    let capacity = Capacity::of(&nodes).unwrap();
    capacity.check(capacity.used, DUEL).is_ok()
}

#[test]
fn a_cell_whose_players_all_go_to_two_full_gateways_takes_no_match() {
    assert!(!admits_beside_full_gateways(false));
    assert!(!admits_beside_full_gateways(true), "the hosts' idle edges count as room");
}

/// Three hosts of a third of a core each, beside two large gateways. The nodes of each kind make this effort, and the
/// gateways have the players.
fn estimate_beside_gateways(hosts: Effort, edge: u64, gateways_serve: bool) -> (u64, &'static str) {
    let mut nodes = cell(3, 0);
    nodes.extend([3, 4].map(|machine| node(machine, SOCKETS, 0)));
    for host in nodes[..3].iter_mut().map(load) {
        (host.limits.millicores, host.effort) = (333, hosts);
    }
    for gateway in &mut nodes[3..] {
        load(gateway).effort = Effort { edge, players: 1500, ..Effort::default() };
        gateway.serving = gateways_serve;
    }
    seats_max(headroom_with(&nodes, 3000)).unwrap()
}

#[test]
fn gateways_cores_are_no_room_for_replicas() {
    let full = Effort { host: 150, other: 50, ..Effort::default() };
    assert_eq!(estimate_beside_gateways(full, 100, true), (2660, "processors"));
}

#[test]
fn hosts_are_charged_for_players_only_while_no_gateway_serves() {
    let [beside, without] =
        [true, false].map(|it| estimate_beside_gateways(Effort::default(), 0, it).0);
    assert!(beside > 12_000 && without < 7500, "{beside} beside gateways, and {without} without");
}

/// Three hosts carry as many seats as they may, and are all frozen for `stall_s` once.
/// Returns whether they would take a match in any of the twenty seconds that follow.
fn admits_after_a_stall(stall_s: u64) -> bool {
    let (mut nodes, mut meter, mut limit) = (cell(3, 0), EffortMeter::default(), Limit::default());
    let size = GroupSize {
        id: GROUP,
        rooms: 1500,
        seats: 3000,
        seat_turns: 30_000,
        seat_turns_sent: 30_000,
    };
    let admits = |worked_s: u64| {
        let at = Time::ZERO + Duration::from_secs(worked_s + stall_s * u64::from(worked_s > 60));
        let edge = Duration::from_secs(worked_s);
        let effort =
            meter.measure(at, || Reading { at, edge, players: 1000, ..Reading::default() });
        let groups = meter.measure_groups(at, &[size]);
        for load in nodes.iter_mut().map(load) {
            (load.effort, load.players, load.groups) = (effort, 1000, groups.clone());
        }
        let mut capacity = Capacity::of(&nodes).unwrap();
        limit.apply(at, &nodes, &mut capacity);
        capacity.check(capacity.used, DUEL).is_ok()
    };
    (0..80).map(admits).skip(60).any(|is_admitted| is_admitted)
}

#[test]
fn a_full_cell_takes_no_match_after_a_stall_of_two_seconds() {
    assert!(!admits_after_a_stall(0));
    assert!(!admits_after_a_stall(2), "a stall makes a full cell look idle");
}
