//! A client skips the edges that lack its transport, so those are neither charged for it nor room for it.

use super::*;

const WEBSOCKET: [bool; 2] = [true, false];
const ONLY_UDP: [bool; 2] = [false, true];
const BOTH: [bool; 2] = [true, true];

/// Three hosts of three cores, and gateways on machines of their own with these transports and millicores.
fn cell_of(hosts: [bool; 2], gateways: &[([bool; 2], u64)]) -> Vec<NodeLoad> {
    let all = [(hosts, 3000); 3].into_iter().chain(gateways.iter().copied());
    let make = |(machine, ([websocket, udp], millicores)): (usize, ([bool; 2], u64))| {
        let mut node = node(machine, SOCKETS, if machine < 3 { ROOMS } else { 0 });
        let edge = &mut node.info.edge;
        (edge.tls, edge.websocket, edge.udp) =
            (None, websocket.then(String::new), udp.then(String::new));
        let limits = &mut load(&mut node).limits;
        (limits.millicores, limits.edge_threads) = (millicores, millicores.div_ceil(1500));
        node
    };
    all.enumerate().map(make).collect()
}

/// Each player costs its edge a tenth of a millicore.
fn connect(node: &mut NodeLoad, browsers: u64, over_udp: u64) {
    let (load, players) = (load(node), browsers + over_udp);
    (load.players, load.socket_clients) = (players, browsers);
    load.effort = Effort { edge: players / 10, players, ..Effort::default() };
}

fn seats_free(nodes: &[NodeLoad]) -> u64 {
    let seats = nodes.iter().map(|it| it.load.as_ref().unwrap().players).sum();
    seats_max(headroom_with(nodes, seats)).unwrap().0.saturating_sub(seats)
}

#[test]
fn a_small_gateway_for_browsers_does_not_limit_players_who_use_udp() {
    for (hosts, each, browsers) in [(ONLY_UDP, 0, 0), (BOTH, 0, 1), (BOTH, 2000, 50)] {
        let mut nodes = cell_of(hosts, &[(WEBSOCKET, 250)]);
        nodes[..3].iter_mut().for_each(|host| connect(host, 0, each));
        connect(&mut nodes[3], browsers, 0);
        load(&mut nodes[3]).spectators = 5000;
        load(&mut nodes[3]).socket_clients += 5000;
        let (with, without) = (seats_free(&nodes), seats_free(&nodes[..3]));
        assert!(with >= without * 9 / 10, "{with} seats with it, and {without} without");
    }
}

#[test]
fn a_gateway_for_browsers_is_charged_for_their_share_of_the_players() {
    let free = |at_host, at_gateway, over_udp| {
        let mut nodes = cell_of(BOTH, &[(WEBSOCKET, 250)]);
        connect(&mut nodes[0], at_host, over_udp);
        connect(&mut nodes[3], at_gateway, 0);
        seats_free(&nodes)
    };
    assert_eq!(free(0, 2000, 0), 0, "it is full");
    assert!((700..1000).contains(&free(0, 1000, 0)));
    assert!((1400..2000).contains(&free(0, 1000, 1000)));
    assert!(free(2000, 0, 0) < 1600, "it is new, and the next browsers will go to it");
}

#[test]
fn a_gateway_for_browsers_is_not_the_reserve_of_one_for_udp() {
    for large in [ONLY_UDP, BOTH] {
        let mut nodes = cell_of(BOTH, &[(large, 3000), (WEBSOCKET, 250)]);
        connect(&mut nodes[3], 0, 5000);
        assert!(seats_free(&nodes) > 5000);
    }
}

#[test]
fn idle_gateways_for_browsers_are_no_room_for_the_hosts_players() {
    let mut nodes = cell_of(ONLY_UDP, &[(WEBSOCKET, 12_000); 3]);
    nodes[..3].iter_mut().for_each(|host| connect(host, 0, 12_000));
    assert_eq!(seats_free(&nodes), 0);
}

#[test]
fn full_gateways_stop_a_cell_though_its_hosts_offer_more_transports() {
    let mut nodes = cell_of(BOTH, &[(ONLY_UDP, 1000), (BOTH, 1000)]);
    nodes[..3].iter_mut().for_each(|host| host.info.edge.tcp = Some(String::new()));
    nodes[3..].iter_mut().for_each(|gateway| connect(gateway, 0, 5000));
    assert_eq!(seats_free(&nodes), 0);
}

/// Passes send every player to it. They must stop doing so before admission can count the hosts.
#[test]
#[should_panic(expected = "the gateway limits the cell")]
fn a_small_gateway_for_every_transport_leaves_the_hosts_room_in_use() {
    let nodes = cell_of(BOTH, &[(BOTH, 250)]);
    assert!(seats_free(&nodes) >= seats_free(&nodes[..3]), "the gateway limits the cell");
}
