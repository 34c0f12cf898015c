mod faults;
mod overfilling;
mod spectators;
mod transports;

use crate::admission::capacity::Capacity;
use crate::admission::costs::{Costs, RAW_UDP, STREAM, UDP};
use crate::admission::demand::{Amount, Demand, RequestId, Watched};
use crate::admission::effort::{EffortMeter, Reading};
use crate::admission::headroom::Headroom;
use crate::admission::limit::Limit;
use crate::admission::reservations::{MATCH_SHOWS_WITHIN, Reservations};
use ironfield_core_host::GroupSize;
use ironfield_core_membership::load::{Effort, GroupLoad, Load, NodeLimits, NodeLoad};
use ironfield_protocol::limits::packets_per_s;
use ironfield_protocol::{CellId, Time};
use ironfield_protocol::{EdgeAddress, GroupId, NodeInfo};
use std::sync::Arc;
use std::time::Duration;

/// What a process with 20,000 descriptors and the default flags takes.
const SOCKETS: u64 = 18_122;
const ROOMS: u64 = 30_000;

fn node(machine: usize, clients: u64, rooms: u64) -> NodeLoad {
    let (machine, peer_address) = (machine.to_string(), (rooms > 0).then(String::new));
    let limits = NodeLimits {
        clients,
        socket_clients: clients.min(SOCKETS),
        rooms,
        edge_threads: 2,
        cores: 4,
        ..NodeLimits::default()
    };
    let load = Some(Arc::new(Load { limits, ..Load::default() }));
    let edge = EdgeAddress { tls: (clients > 0).then(String::new), ..EdgeAddress::default() };
    NodeLoad {
        info: NodeInfo { machine, peer_address, edge, ..NodeInfo::default() },
        serving: true,
        load,
    }
}

/// Each machine has a host and that many gateways, none of which take UDP.
fn cell(machines: usize, gateways_each: usize) -> Vec<NodeLoad> {
    let hosts = (0..machines).map(|machine| node(machine, SOCKETS, ROOMS));
    hosts.chain((0..machines * gateways_each).map(|n| node(n % machines, SOCKETS, 0))).collect()
}

fn load(node: &mut NodeLoad) -> &mut Load {
    Arc::make_mut(node.load.as_mut().unwrap())
}

fn limits(nodes: &[NodeLoad]) -> (u64, u64) {
    let capacity = Capacity::of(nodes).unwrap();
    (capacity.clients_max.unwrap(), capacity.rooms_max.unwrap())
}

#[test]
fn the_largest_machine_is_kept_in_reserve() {
    assert_eq!(limits(&cell(3, 0)), (2 * SOCKETS, ROOMS));
    assert_eq!(limits(&cell(5, 1)), (8 * SOCKETS, 4 * ROOMS / 3));
    let mut uneven = cell(3, 0);
    uneven.push(node(0, SOCKETS, 0));
    assert_eq!(limits(&uneven).0, 2 * SOCKETS);
}

/// A host for each letter, which names its zone.
fn zoned(zones: &str) -> Vec<NodeLoad> {
    let mut nodes = cell(zones.len(), 0);
    nodes.iter_mut().zip(zones.chars()).for_each(|(node, zone)| node.info.zone = zone.into());
    nodes
}

#[test]
fn the_largest_of_three_zones_or_more_is_kept_in_reserve() {
    assert_eq!(limits(&zoned("aabbcc")), (4 * SOCKETS, 4 * ROOMS / 3));
    assert_eq!(limits(&zoned("aaabbccd")), (5 * SOCKETS, 5 * ROOMS / 3));
    assert_eq!(limits(&zoned("aabc")), (2 * SOCKETS, ROOMS));
    assert_eq!(limits(&zoned("aaabbbc")), (4 * SOCKETS, ROOMS), "c has a replica of each room");
    assert_eq!(limits(&zoned("aaabbb")), limits(&cell(6, 0)));
    let seat_turns = |nodes: &[NodeLoad]| headroom_with(nodes, 0).seat_turns_max.unwrap().0;
    assert_eq!(seat_turns(&zoned("aabbcc")) / 2, seat_turns(&cell(3, 0)));

    let mut nodes = zoned("aabbcc");
    nodes[..2].iter_mut().for_each(|node| node.serving = false);
    assert_eq!(limits(&nodes), limits(&zoned("aabbcc")), "the reserve is there to be used");
}

#[test]
fn a_gateway_is_lost_with_a_zone_only_if_it_names_it() {
    let with_gateways = |zone: &str| {
        let mut nodes = zoned("abc");
        nodes.extend((3..6).map(|machine| node(machine, SOCKETS, 0)));
        nodes[3..].iter_mut().for_each(|gateway| gateway.info.zone = zone.into());
        limits(&nodes)
    };
    assert_eq!(["", "a", "d"].map(with_gateways), [5, 2, 3].map(|left| (left * SOCKETS, ROOMS)));
}

#[test]
fn the_reserve_is_used_while_one_machine_is_down_and_a_second_lowers_the_limit() {
    let mut nodes = cell(5, 0);
    let whole = limits(&nodes);
    nodes[0].serving = false;
    assert_eq!(limits(&nodes), whole);
    nodes[0].load = None;
    assert_eq!(limits(&nodes), whole, "it is the same for a host that never saw it alive");
    nodes[1].serving = false;
    assert_eq!(limits(&nodes), (3 * SOCKETS, ROOMS));
}

#[test]
fn a_lone_gateway_is_used_in_full_and_an_unknown_load_switches_admission_off() {
    let mut nodes = [node(0, 0, ROOMS), node(1, 0, ROOMS), node(2, 0, ROOMS), node(3, 500, 0)];
    assert_eq!(limits(&nodes), (500, ROOMS));
    nodes[1].load = None;
    assert!(Capacity::of(&nodes).is_none());
}

#[test]
fn descriptors_limit_a_cell_as_far_as_its_clients_use_sockets() {
    let mut nodes = [0, 1, 2].map(|machine| node(machine, 100_000, ROOMS));
    load(&mut nodes[0]).players = 1000;
    for (socket_clients, most) in [(0, 200_000), (500, 4 * SOCKETS), (1000, 2 * SOCKETS)] {
        load(&mut nodes[0]).socket_clients = socket_clients;
        assert_eq!(limits(&nodes).0, most);
    }
}

/// A group of this many seats, which have all been measured at ten turns a second.
fn playing(seats: u32) -> GroupLoad {
    GroupLoad { rooms: seats / 6, seats, seat_turns: 10 * seats, seat_turns_measured: 10 * seats }
}

/// The seats of ten turns a second at which matches stop, and what stops them.
fn seats_max(headroom: Headroom) -> Option<(u64, &'static str)> {
    headroom.seat_turns_max.map(|(max, resource)| (max / 10, resource))
}

fn headroom_with(nodes: &[NodeLoad], seats: u64) -> Headroom {
    Headroom::of(nodes, Amount { seats, seat_turns: 10 * seats, ..Amount::default() }, 10 * seats)
}

/// A cell of three machines with 3,000 players, each of whose nodes makes this effort.
fn busy_cell(gateways_each: usize, edge: u64, host: u64) -> Capacity {
    let mut nodes = cell(3, gateways_each);
    let players = 3000 / nodes.len() as u64;
    for node in &mut nodes {
        let host = host * load(node).limits.rooms.min(1);
        load(node).effort = Effort { edge, host, link: 0, players, ..Effort::default() };
    }
    load(&mut nodes[0]).groups.insert(GroupId([1; 6]), playing(3000));
    Capacity::of(&nodes).unwrap()
}

#[test]
fn seats_stop_where_the_scarcest_resource_could_just_carry_a_failover() {
    let seats_max = |gateways, edge, host| seats_max(busy_cell(gateways, edge, host).headroom);
    assert!(seats_max(0, 300, 100).unwrap().0 > 15_000, "fixed costs draw no limit");
    assert_eq!(seats_max(0, 800, 100), Some((3750, "edge threads")));
    assert_eq!(seats_max(0, 300, 400), Some((4000, "replica threads")));
    assert_eq!(seats_max(3, 400, 0), Some((3000, "processors")));
}

#[test]
fn idle_hosts_are_no_relief_until_load_has_moved_to_them() {
    let headroom = |zones, efforts: &[u64]| {
        let mut nodes = zoned(zones);
        for (node, &edge) in nodes.iter_mut().zip(efforts) {
            load(node).effort = Effort { edge, host: edge / 4, players: edge, ..Effort::default() };
        }
        let headroom = headroom_with(&nodes, 2400);
        (headroom.used_percent, headroom.skew_percent, seats_max(headroom).unwrap().0)
    };
    assert_eq!(headroom("abc", &[800; 3]), (64, 100, 3000));
    assert_eq!(headroom("abcabc", &[800; 3]), (64, 200, 3000));
    assert_eq!(headroom("abcabc", &[400; 6]), (32, 100, 6000));
}

#[test]
fn seats_stop_while_the_edges_are_short_of_packets() {
    let mut nodes = cell(3, 0);
    let effort = Effort { link: 1000, players: 1000, ..Effort::default() };
    nodes.iter_mut().for_each(|node| load(node).effort = effort);
    assert_eq!(seats_max(headroom_with(&nodes, 3000)), Some((1600, "network")));
}

#[test]
fn a_cell_without_headroom_refuses_matches_and_still_takes_spectators() {
    let capacity = busy_cell(0, 1200, 100);
    let refusal =
        capacity.check(capacity.used, Demand::Match { seats: 2, turn_hz: 10 }).unwrap_err();
    assert!(refusal.contains("edge threads"), "{refusal}");
    assert_eq!(capacity.check(capacity.used, Demand::Spectators(100)), Ok(()));
}

/// The seats at which a cell of 3,000 stops in each of these spans. Each has its seconds, whether the cell is whole, and
/// its edges' effort.
fn limits_after(spans: &[(u64, bool, u64)]) -> Vec<u64> {
    let (mut limit, mut nodes, mut now) = (Limit::default(), cell(3, 0), Time::ZERO);
    let after = |&(seconds, is_whole, edge): &(u64, bool, u64)| {
        nodes[1].serving = is_whole;
        let each_second = (0..seconds).map(|_| {
            let mut capacity = busy_cell(0, edge, 0);
            now += Duration::from_secs(1);
            limit.apply(now, &nodes, &mut capacity);
            seats_max(capacity.headroom).unwrap().0
        });
        each_second.fold(0, |_, max| max)
    };
    spans.iter().map(after).collect()
}

#[test]
fn the_limit_does_not_rise_until_a_fault_has_been_over_for_a_while() {
    let spans =
        [(1, true, 800), (600, false, 400), (29, true, 400), (10, true, 400), (40, true, 400)];
    assert_eq!(limits_after(&spans), [3750, 3750, 3750, 4500, 7500]);
}

#[test]
fn a_peak_stops_matches_while_it_lasts_and_lowers_the_limit_only_if_it_is_long_and_no_faults() {
    let around = |seconds, is_whole| {
        limits_after(&[
            (1, true, 800),
            (seconds, is_whole, 1500),
            (1, is_whole, 800),
            (70, true, 800),
        ])
    };
    assert_eq!([around(9, true), around(600, false)], [[3750, 2000, 3750, 3750]; 2]);
    assert_eq!(around(20, true), [3750, 2000, 2000, 3750]);
}

/// Five small hosts are 40% busy with 5,000 seats, of which half are still loading or catching up for half a minute.
#[test]
fn a_low_estimate_while_matches_are_being_joined_is_forgotten_as_soon_as_they_play() {
    let (mut limit, mut now) = (Limit::default(), Time::ZERO);
    let [_, joining, playing] = [(1, 0, 0, 0), (30, 5000, 2400, 320), (1, 5000, 5000, 240)].map(
        |(seconds, seats, measured, edge)| {
            let mut nodes = with_cores(cell(5, 0), 1, 2);
            let effort = Effort { edge, players: u64::from(measured) / 5, ..Effort::default() };
            nodes.iter_mut().for_each(|node| load(node).effort = effort);
            let group = GroupLoad { seat_turns_measured: 10 * measured, ..playing(seats) };
            load(&mut nodes[0]).groups.insert(GroupId([1; 6]), group);
            (0..seconds).fold(0, |_, _| {
                let mut capacity = Capacity::of(&nodes).unwrap();
                now += Duration::from_secs(1);
                limit.apply(now, &nodes, &mut capacity);
                seats_max(capacity.headroom).unwrap().0
            })
        },
    );
    assert!(joining < 5000 && playing > 9500, "{joining}, and then {playing}");
}

#[test]
fn players_who_have_just_moved_do_not_make_the_others_look_costly() {
    let with_lately = |players| {
        seats_max_with(0, |it| {
            (it.limits.cores, it.players, it.effort.players) = (1, 1000, players)
        })
    };
    assert_eq!(with_lately(500), with_lately(1000));
}

#[test]
fn a_limit_from_before_a_fault_does_not_bind_a_cell_that_has_gone_idle() {
    let (mut limit, mut nodes, start) = (Limit::default(), cell(3, 0), Time::ZERO);
    limit.apply(start, &nodes, &mut busy_cell(0, 1000, 0));
    nodes[1].serving = false;
    let mut idle = Capacity::of(&nodes).unwrap();
    let estimate = idle.headroom;
    limit.apply(start + Duration::from_secs(3600), &nodes, &mut idle);
    assert_eq!(idle.headroom, estimate);
}

#[test]
fn effort_counts_only_once_it_has_lasted_for_five_seconds() {
    let (mut meter, start, mut edge) = (EffortMeter::default(), Time::ZERO, Duration::ZERO);
    let reported = [0, 100, 100, 100, 100, 900, 900, 900, 900, 900, 100].into_iter().zip(0..).map(
        |(ms, s)| {
            edge += Duration::from_millis(ms);
            let at = start + Duration::from_secs(s);
            meter.measure(at, || Reading { at, edge, ..Reading::default() }).edge
        },
    );
    assert_eq!(reported.collect::<Vec<_>>(), [0, 0, 0, 0, 0, 100, 100, 100, 100, 900, 100]);
}

#[test]
fn a_group_counts_once_however_many_of_its_replicas_report_it() {
    let mut nodes = cell(3, 0);
    for (node, rooms) in nodes.iter_mut().zip([99, 100, 98]) {
        load(node)
            .groups
            .insert(GroupId([1; 6]), GroupLoad { rooms, seats: 6 * rooms, ..Default::default() });
    }
    let used = Capacity::of(&nodes).unwrap().used;
    assert_eq!(used, Amount { seats: 600, rooms: 100, ..Amount::default() });
}

#[test]
fn a_reservation_counts_until_it_shows_in_the_load_or_expires() {
    let (mut reservations, start) = (Reservations::default(), Time::ZERO);
    let capacity = Capacity::of(&cell(3, 0)).unwrap();
    for demand in
        [Demand::Spectators(100), Demand::Spectators(50), Demand::Match { seats: 4, turn_hz: 10 }]
    {
        reservations.reserve(start, &capacity, demand, None, RequestId(0)).unwrap();
    }
    let mut promised = |after, spectators| {
        let mut capacity = Capacity::of(&cell(3, 0)).unwrap();
        capacity.used.spectators = spectators;
        reservations.promised(start + after, &capacity)
    };
    assert_eq!(
        promised(Duration::ZERO, 0),
        Amount { seats: 4, seat_turns: 40, rooms: 1, spectators: 150, spectator_packets: 0 }
    );
    assert_eq!(promised(Duration::ZERO, 120).spectators, 150);
    assert_eq!(promised(MATCH_SHOWS_WITHIN, 110), Amount { spectators: 140, ..Amount::default() });
    assert_eq!(promised(Duration::from_secs(30), 110).spectators, 110);
}

#[test]
fn a_failed_request_gives_back_its_own_places_and_no_others() {
    let (mut reservations, now) = (Reservations::default(), Time::ZERO);
    let capacity = Capacity::of(&cell(3, 0)).unwrap();
    for (count, request) in [(100, 1), (50, 2), (7, 1)] {
        reservations
            .reserve(now, &capacity, Demand::Spectators(count), None, RequestId(request))
            .unwrap();
    }
    for _ in 0..2 {
        reservations.passes.release(RequestId(1));
        assert_eq!(reservations.promised(now, &capacity).spectators, 50);
    }
}

/// Whether all of it is admitted at the same moment, with none of it yet in any report.
fn admits(nodes: &[NodeLoad], (matches, seats): (u32, u8), spectators: u32) -> bool {
    let (mut reservations, now) = (Reservations::default(), Time::ZERO);
    let capacity = Capacity::of(nodes).unwrap();
    let demands = (0..matches).map(|_| Demand::Match { seats, turn_hz: 10 });
    let mut demands = demands.chain([Demand::Spectators(spectators)]);
    demands.all(|demand| reservations.reserve(now, &capacity, demand, None, RequestId(0)).is_ok())
}

#[test]
fn four_machines_take_84_000_players_but_three_hosts_do_not_take_41_000_clients() {
    let cell = |machines, gateways_each| with_cores(cell(machines, gateways_each), 8, 16);
    let mut nodes = cell(4, 1);
    assert!(admits(&nodes, (12_000, 7), 3000));
    [0, 4].into_iter().for_each(|at| nodes[at].serving = false);
    assert!(admits(&nodes, (12_000, 7), 3000));
    assert!(admits(&cell(3, 0), (6600, 5), 0));
    assert!(!admits(&cell(3, 0), (6600, 5), 8000));
}

#[test]
fn spectators_take_no_room_from_a_match_since_they_make_way_for_its_players() {
    let mut nodes = cell(3, 0);
    nodes.iter_mut().for_each(|node| load(node).spectators = SOCKETS * 85 / 100);
    assert!(admits(&nodes, (1000, 8), 0));
    assert!(!admits(&nodes, (0, 0), 1));
}

fn with_cores(mut nodes: Vec<NodeLoad>, edge_threads: u64, cores: u64) -> Vec<NodeLoad> {
    for limits in nodes.iter_mut().map(|node| &mut load(node).limits) {
        (limits.edge_threads, limits.cores) = (edge_threads, cores);
    }
    nodes
}

/// Offers a cell this many five-seat matches a second for five minutes, and returns the seats that it took.
/// A seat's turn costs the edges `edge_us` and the replicas a fifth as much, once its player has come.
fn fill(mut nodes: Vec<NodeLoad>, per_s: u64, come_after_s: usize, hz: u64, edge_us: u64) -> u64 {
    let (mut reservations, start) = (Reservations::default(), Time::ZERO);
    let (mut taken, count, mut limit) = (vec![0], nodes.len() as u64, Limit::default());
    let hosts = nodes.iter().filter(|node| node.info.peer_address.is_some()).count() as u64;
    for second in 0..300 {
        let ago = |s: usize| taken[taken.len().saturating_sub(1 + s)];
        // Gossip takes a second, and effort is the least of five more.
        let (seats, players, measured) = (ago(1), ago(1 + come_after_s), ago(6 + come_after_s));
        let millicores = measured * hz * edge_us / 1000;
        for load in nodes.iter_mut().map(load) {
            let host = millicores / 5 / hosts * load.limits.rooms.min(1);
            load.effort = Effort {
                edge: millicores / count,
                host,
                link: 0,
                players: measured / count,
                ..Effort::default()
            };
            load.players = players / count;
            load.socket_clients = load.players.min(load.limits.socket_clients);
        }
        let [seat_turns, seat_turns_measured] =
            [seats, measured].map(|it| it as u32 * packets_per_s(5, hz as u8));
        let group = GroupLoad { rooms: 0, seats: seats as u32, seat_turns, seat_turns_measured };
        load(&mut nodes[0]).groups.insert(GroupId([1; 6]), group);
        let (mut capacity, now) =
            (Capacity::of(&nodes).unwrap(), start + Duration::from_secs(second));
        limit.apply(now, &nodes, &mut capacity);
        let demand = Demand::Match { seats: 5, turn_hz: hz as u8 };
        let is_admitted =
            |_: &u64| reservations.reserve(now, &capacity, demand, None, RequestId(0)).is_ok();
        taken.push(ago(0) + 5 * (0..per_s).take_while(is_admitted).count() as u64);
    }
    taken[300]
}

/// The share of two cores that these seats would take, at the costs of [`fill`].
fn percent_of_two_cores(seats: u64, hz: u64, edge_us: u64) -> u64 {
    seats * hz * edge_us * 6 / 5 / 20_000
}

#[test]
fn three_small_hosts_keep_two_fifths_of_their_cores_for_a_failover_however_they_are_filled() {
    let ways =
        [(10, 0, 10, 12), (57, 0, 10, 12), (57, 0, 10, 36), (1000, 0, 10, 13), (57, 60, 10, 13)];
    let other_rates = [(57, 60, 60, 10), (1000, 0, 2, 10), (1000, 0, 20, 13), (1000, 0, 60, 10)];
    for way @ (per_s, come_after_s, hz, edge_us) in ways.into_iter().chain(other_rates) {
        let mut nodes = with_cores(cell(3, 0), 1, 1);
        for limits in nodes.iter_mut().map(|node| &mut load(node).limits) {
            (limits.clients, limits.socket_clients) = (200_000, 200_000);
        }
        let used = percent_of_two_cores(fill(nodes, per_s, come_after_s, hz, edge_us), hz, edge_us);
        assert!((57..=62).contains(&used), "{used}% used, when filled by {way:?}");
    }
}

#[test]
fn newcomers_are_charged_for_the_transports_that_the_cells_clients_use() {
    let mut nodes = cell(3, 0);
    assert_eq!(Costs::of(&nodes), STREAM);
    (load(&mut nodes[0]).players, load(&mut nodes[0]).socket_clients) = (1900, 900);
    assert_eq!(Costs::of(&nodes).edge, (STREAM.edge + UDP.edge) / 2);
    load(&mut nodes[0]).socket_clients = 0;
    nodes.iter_mut().for_each(|node| load(node).limits.socket_clients = 0);
    for at in 0..3 {
        assert_eq!(Costs::of(&nodes), UDP);
        load(&mut nodes[at]).limits.has_raw_sender = true;
    }
    assert_eq!(Costs::of(&nodes), RAW_UDP);
}

#[test]
fn a_udp_cell_takes_as_many_seats_at_once_as_their_cost_allows() {
    for costs in [UDP, RAW_UDP] {
        let mut nodes = with_cores(cell(3, 0), 1, 1);
        for limits in nodes.iter_mut().map(|node| &mut load(node).limits) {
            (limits.clients, limits.socket_clients) = (200_000, 0);
            limits.has_raw_sender = costs == RAW_UDP;
        }
        let (never, edge_us) = (300, costs.edge / 1000);
        let used = percent_of_two_cores(fill(nodes, 1000, never, 10, edge_us), 10, edge_us);
        assert!((57..=62).contains(&used), "{used}% would be used, at {costs:?}");
    }
}

#[test]
fn a_large_cell_keeps_less_for_reconnects_and_one_machine_keeps_nothing() {
    let seats = |nodes| fill(with_cores(nodes, 1, 1), 1000, 0, 10, 10);
    assert!((53_000..55_000).contains(&seats(cell(10, 0))));
    assert!((6500..6800).contains(&seats(cell(1, 0))));
}

/// The shapes of `burst-udp.toml` and `burst-tls.toml`, whose matches come at a thousand a second.
#[test]
fn the_cells_of_the_bursts_take_their_82_000_players() {
    for gateways_each in [1, 2] {
        let mut nodes = with_cores(cell(4, gateways_each), 4 - gateways_each as u64, 16);
        nodes[..4].iter_mut().for_each(|host| load(host).limits.edge_threads -= 1);
        assert!(fill(nodes, 1400, 0, 10, 14) >= 82_000);
    }
}

#[test]
fn new_matches_are_charged_by_their_own_rate_and_by_what_costly_players_have_cost() {
    // 3,000 seats have been measured at two turns a second.
    let fits = |edge, matches, turn_hz| {
        let mut nodes = cell(3, 0);
        nodes
            .iter_mut()
            .for_each(|it| load(it).effort = Effort { edge, players: 1000, ..Effort::default() });
        let group =
            GroupLoad { rooms: 600, seats: 3000, seat_turns: 6000, seat_turns_measured: 6000 };
        load(&mut nodes[0]).groups.insert(GroupId([1; 6]), group);
        let (capacity, now) = (Capacity::of(&nodes).unwrap(), Time::ZERO);
        let (mut reservations, demand) =
            (Reservations::default(), Demand::Match { seats: 5, turn_hz });
        (0..matches)
            .all(|_| reservations.reserve(now, &capacity, demand, None, RequestId(0)).is_ok())
    };
    assert!(fits(30, 690, 60) && !fits(30, 700, 60) && fits(30, 6000, 2));
    assert!(fits(400, 30, 60) && !fits(400, 31, 60));
}

#[test]
fn a_groups_turns_count_as_measured_once_they_have_been_sent_for_five_seconds() {
    let (mut meter, start, id) = (EffortMeter::default(), Time::ZERO, GroupId([1; 6]));
    let sent = [10, 10, 10, 10, 10, 10, 90, 90, 90, 90, 90, 90, 20].into_iter().zip(0..);
    let measured = sent.map(|(seat_turns_sent, s)| {
        let size = GroupSize { id, rooms: 1, seats: 9, seat_turns: 90, seat_turns_sent };
        meter.measure_groups(start + Duration::from_secs(s), &[size])[&id].seat_turns_measured
    });
    assert_eq!(measured.collect::<Vec<_>>(), [0, 0, 0, 0, 0, 10, 10, 10, 10, 10, 10, 90, 20]);
}

/// The seats at which a cell of three machines stops, if each node has 1,000 players and this change to its load.
fn seats_max_with(gateways_each: usize, change: impl Fn(&mut Load)) -> Option<(u64, &'static str)> {
    let mut nodes = cell(3, gateways_each);
    for node in &mut nodes {
        load(node).effort = Effort { edge: 400, host: 100, players: 1000, ..Effort::default() };
        change(load(node));
    }
    seats_max(headroom_with(&nodes, 1000 * nodes.len() as u64))
}

#[test]
fn the_threads_that_carry_no_turns_count_against_the_cores() {
    let with_other =
        |other| seats_max_with(0, |it| (it.limits.cores, it.effort.other) = (1, other));
    assert_eq!([0, 100].map(with_other), [2400, 2000].map(|it| Some((it, "processors"))));
}

#[test]
fn a_flood_of_requests_counts_for_only_half_as_much_as_the_matches() {
    let mut meter = EffortMeter::default();
    let efforts = (0..10).map(|s| {
        let (other, at) = (Duration::from_secs(s), Time::ZERO + Duration::from_secs(s));
        meter.measure(at, || Reading { at, edge: other / 10, other, ..Reading::default() })
    });
    assert_eq!(efforts.last().map(|it| (it.edge, it.other)), Some((100, 50)));
}

#[test]
fn a_container_has_only_its_own_share_of_a_large_machine() {
    let with_share = |gateways_each, millicores, has_own_cores| {
        seats_max_with(gateways_each, |it| {
            it.limits = NodeLimits { cores: 32, millicores, has_own_cores, ..it.limits }
        })
    };
    assert_eq!(with_share(0, 500, true), Some((1200, "processors")));
    assert_eq!(with_share(1, 500, true), Some((2400, "processors")), "the shares add up");
    assert_eq!(with_share(1, 500, false), Some((1200, "processors")), "but limits may overlap");
}

/// The figures are those of a sound machine and of a full one, in `journal/where-the-time-goes.md`.
#[test]
fn a_cell_is_full_when_its_edge_threads_mostly_wait_for_a_core() {
    let with_times = |edge, waiting, players| {
        seats_max_with(0, |it| {
            it.limits.edge_threads = 1;
            it.effort = Effort { edge, waiting, players, ..Effort::default() };
        })
    };
    assert_eq!(with_times(230, 160, 1000), with_times(230, 0, 1000));
    assert_eq!(with_times(270, 600, 1000), Some((1724, "busy machines")));
    assert_eq!(
        with_times(10, 600, 20),
        with_times(10, 0, 20),
        "a busy neighbour does not stop a nearly empty cell"
    );
}

/// Six two-core hosts of `journal/thirty-machines.md` with 10,500 players, as edge, waiting and players. Two are shunned.
fn starved_cell(edge_percent: u64) -> Vec<NodeLoad> {
    let mut nodes = with_cores(zoned("aabbcc"), 1, 2);
    let times = [
        (50, 200, 0),
        (60, 70, 0),
        (300, 290, 2600),
        (250, 430, 1100),
        (340, 430, 3300),
        (280, 470, 3500),
    ];
    for (node, (edge, waiting, players)) in nodes.iter_mut().zip(times) {
        let [edge, waiting] = [edge, waiting].map(|it| it * edge_percent / 100);
        load(node).effort = Effort { edge, waiting, players, ..Effort::default() };
    }
    nodes
}

#[test]
fn beside_a_busy_machine_the_sound_and_the_shunned_count_too() {
    let (max, resource) = seats_max(headroom_with(&starved_cell(100), 10_500)).unwrap();
    assert!(max < 11_500 && resource == "busy machines", "{max} on its {resource}");
}

#[test]
fn full_machines_take_no_more_in_a_moment_in_which_they_look_cheaper() {
    let (mut limit, mut now) = (Limit::default(), Time::ZERO);
    let [full, cheaper, later] = [(1, 110), (10, 80), (30, 80)].map(|(seconds, edge_percent)| {
        let mut nodes = starved_cell(edge_percent);
        load(&mut nodes[0]).groups.insert(GroupId([1; 6]), playing(10_500));
        (0..seconds).fold(0, |_, _| {
            let mut capacity = Capacity::of(&nodes).unwrap();
            now += Duration::from_secs(1);
            limit.apply(now, &nodes, &mut capacity);
            seats_max(capacity.headroom).unwrap().0
        })
    });
    assert!(full < 10_500 && cheaper == full && later > 13_000, "{full} {cheaper} {later}");
}

/// A node goes through these spans, each of seconds, players and spectators, and whether it is short of packets.
/// Returns the share of its link that it then reports.
fn link_after(spans: &[(u64, u64, u64, bool)]) -> u64 {
    let (mut meter, mut at, mut link) = (EffortMeter::default(), Time::ZERO, 0);
    for &(seconds, players, spectators, is_short) in spans {
        for _ in 0..seconds {
            at += Duration::from_secs(1);
            let short = 1000 * u64::from(is_short);
            let read = || Reading { at, players, spectators, link: short, ..Reading::default() };
            link = meter.measure(at, read).link;
        }
    }
    link
}

#[test]
fn a_link_that_has_been_full_is_remembered_for_thirty_times_as_long() {
    let after = |short_s, calm_s| {
        let (rise, fall) = ((10, 9000, 0, false), (calm_s, 8000, 0, false));
        link_after(&[rise, (short_s, 13_000, 0, true), (5, 10_000, 0, true), fall])
    };
    assert_eq!([after(55, 10), after(55, 1400), after(55, 1500)], [800, 800, 0]);
    assert_eq!([after(5000, 3000), after(5000, 3600)], [800, 0]);
    assert_eq!(after(5, 10), 0, "the burst of a failover says nothing");
}

#[test]
fn a_link_is_not_taken_for_less_than_it_has_carried() {
    let calm = (10, 2000, 0, false);
    assert_eq!(link_after(&[(10, 20_000, 0, false), (60, 2000, 0, true), calm]), 100);
    assert_eq!(link_after(&[(60, 2000, 18_000, true), calm]), 100, "a crowd had filled it");
    assert_eq!(link_after(&[(60, 200, 0, true), (10, 200, 0, false)]), 0);
}

#[test]
fn a_full_link_counts_only_for_its_players_share() {
    assert_eq!(link_after(&[(8, 2000, 18_000, true)]), 100);
    assert_eq!(link_after(&[(8, 2000, 0, true)]), 1000);
}

#[test]
fn a_wait_for_a_core_counts_only_for_the_live_share_of_the_work() {
    let mut meter = EffortMeter::default();
    let efforts = (0..10).map(|s| {
        let (second, at) = (Duration::from_secs(s), Time::ZERO + Duration::from_secs(s));
        let (edge, sheddable, waiting) = (second / 10, second * 4 / 10, second / 2);
        meter.measure(at, || Reading { at, edge, sheddable, waiting, ..Reading::default() })
    });
    assert_eq!(efforts.last().map(|it| (it.edge, it.waiting)), Some((100, 100)));
}

#[test]
fn a_link_that_a_flood_had_filled_takes_as_many_players_as_before() {
    let calm = (600, 5000, 0, false);
    let link = link_after(&[calm, (120, 5000, 0, true), calm]);
    assert!(link < 500, "a flood is remembered as the link's limit");
}

/// The cell refuses matches during the shortage, so it has fewer players afterwards.
#[test]
fn a_shortage_is_remembered_only_if_the_node_sends_nearly_as_much_as_ever() {
    let link_after_sending = |while_short| {
        let (mut meter, mut at, mut share) = (EffortMeter::default(), Time::ZERO, 0);
        for (players, packets, link) in
            [(5000, 50_000, 0), (4900, while_short, 1000), (4000, 40_000, 0)]
        {
            for _ in 0..120 {
                at += Duration::from_secs(1);
                share = meter
                    .measure(at, || Reading { at, players, packets, link, ..Reading::default() })
                    .link;
            }
        }
        share
    };
    assert_eq!([41_000, 17_000].map(link_after_sending), [800, 0]);
}
