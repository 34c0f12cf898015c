//! A gateway reaches only some of the hosts.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, EdgeId, Health, Input, Reply};
use ironfield_protocol::format::Format;
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{MatchId, MatchSpec, NodeId, frame};
use std::time::Duration;

const HOSTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Every host's own edge pings every host. A gateway that once had a player pings only `reached`.
/// Returns the cell, and how many of five matches could be created.
fn create_matches(reached: &[NodeId]) -> (Cell, usize) {
    let (mut cell, mut ping, mut created) = (Cell::new(3), Vec::new(), 0);
    Format::NEWEST.scope(|| frame::put_value(&mut ping, &ToHost::Ping));
    let edge_of = |node: NodeId| EdgeId((100 + node.0).into());
    let links = || HOSTS.into_iter().flat_map(|host| HOSTS.map(|node| (host, node)));
    for (host, node) in links() {
        let (edge, format) = (edge_of(node), Format::NEWEST);
        cell.give(host, Input::EdgeOpened { edge, node, format, foreign: false });
    }
    for round in 0..200 {
        for (host, node) in links() {
            cell.give(host, Input::Edge { from: edge_of(node), frame: &ping });
        }
        for &host in reached {
            cell.tell(host, &ToHost::Ping);
            if round == 0 {
                cell.tell(host, &ToHost::Heartbeat);
            }
        }
        cell.run_ms(100);
        if round >= 50
            && round % 30 == 0
            && let Ok(Reply::Id(id)) = cell.call(HOSTS[0], Call::Allocate)
        {
            let create = create_call(id, MatchSpec::default());
            created += usize::from(cell.call(HOSTS[0], create).is_ok());
        }
    }
    (cell, created)
}

#[test]
fn matches_are_created_when_a_gateway_reaches_every_host_or_none() {
    assert_eq!((create_matches(&[]).1, create_matches(&HOSTS).1), (5, 5));
}

#[test]
fn hosts_that_a_gateway_cannot_reach_take_replicas_but_do_not_lead() {
    let (mut cell, created) = create_matches(&HOSTS[..1]);
    assert_eq!(created, 5, "matches cannot be created");
    assert_eq!(HOSTS.map(|host| cell.stats(host).rooms_followed), [0, 5, 5]);
    for host in HOSTS {
        assert_eq!(cell.call(host, Call::Place), Ok(Reply::Host(HOSTS[0])));
    }
    let shown: Vec<_> = cell.overview(HOSTS[0]).hosts.iter().map(|host| host.health).collect();
    assert_eq!(shown, [Health::Up, Health::Degraded, Health::Degraded]);
}

/// Lets `seconds` pass, in which a gateway with players pings only `reached`.
pub fn ping_for(cell: &mut Cell, reached: &[NodeId], seconds: u32) {
    reached.iter().for_each(|&host| cell.tell(host, &ToHost::Heartbeat));
    for _ in 0..seconds * 10 {
        reached.iter().for_each(|&host| cell.tell(host, &ToHost::Ping));
        cell.run_ms(100);
    }
}

/// Creates a match on the first host, and returns its id and its replicas.
pub fn create_match(cell: &mut Cell) -> (MatchId, Vec<NodeId>) {
    let Ok(Reply::Id(id)) = cell.call(HOSTS[0], Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { start_timeout_s: 0, abandon_after_s: 86_400, ..Default::default() };
    let Ok(Reply::Status(status)) = cell.call(HOSTS[0], create_call(id, spec)) else {
        panic!("no match")
    };
    (id, status.replicas.to_vec())
}

#[test]
fn groups_are_founded_on_hosts_that_the_gateway_reaches_while_there_are_enough() {
    let mut cell = Cell::configured(5, |config| config.rooms_per_group = 1);
    ping_for(&mut cell, &HOSTS, 5);
    for _ in 0..12 {
        let (_, replicas) = create_match(&mut cell);
        assert!(replicas.iter().all(|host| HOSTS.contains(host)), "founded on {replicas:?}");
        ping_for(&mut cell, &HOSTS, 1);
    }
}

fn assert_unreached_leader_hands_over(sync_ms: u64, within_s: u32) {
    let mut cell = Cell::new(3);
    ping_for(&mut cell, &HOSTS, 3);
    let (id, _) = create_match(&mut cell);
    cell.sync_time = Duration::from_millis(sync_ms);
    ping_for(&mut cell, &HOSTS, 30);
    assert_eq!(cell.raft_leaders(id), [HOSTS[0]]);
    ping_for(&mut cell, &HOSTS[1..], within_s);
    let leaders = cell.raft_leaders(id);
    assert!(leaders.len() == 1 && leaders != [HOSTS[0]], "led by {leaders:?}");
}

#[test]
fn a_leader_that_the_gateway_cannot_reach_hands_over_though_every_disk_is_slow() {
    assert_unreached_leader_hands_over(120, 4);
}

#[test]
fn a_leader_that_the_gateway_cannot_reach_hands_over_to_a_degraded_follower() {
    assert_unreached_leader_hands_over(500, 60);
}

#[test]
fn a_degraded_host_keeps_the_group_until_the_gateway_reaches_a_better_one() {
    let mut cell = Cell::new(3);
    ping_for(&mut cell, &HOSTS, 3);
    let (id, _) = create_match(&mut cell);
    cell.slow_disks.insert(HOSTS[2], Duration::from_millis(500));
    ping_for(&mut cell, &HOSTS, 5);
    ping_for(&mut cell, &HOSTS[2..], 6);
    for _ in 0..20 {
        assert_eq!(cell.raft_leaders(id), [HOSTS[2]]);
        ping_for(&mut cell, &HOSTS[2..], 1);
    }
    ping_for(&mut cell, &HOSTS, 10);
    assert_eq!(cell.raft_leaders(id), [HOSTS[0]]);
}

#[test]
fn a_group_is_not_handed_back_to_a_host_that_one_of_two_edges_cannot_hear() {
    let mut cell = Cell::new(3);
    ping_for(&mut cell, &HOSTS, 3);
    let (id, _) = create_match(&mut cell);
    cell.stop(HOSTS[0]);
    ping_for(&mut cell, &HOSTS[1..], 2);
    cell.start(HOSTS[0]);
    assert_ne!(cell.raft_leaders(id), [HOSTS[0]]);

    let (edge, format, mut frames) = (EdgeId(102), Format::NEWEST, [Vec::new(), Vec::new()]);
    format.scope(|| frame::put_value(&mut frames[0], &ToHost::Ping));
    format.scope(|| frame::put_value(&mut frames[1], &ToHost::Heartbeat));
    for host in HOSTS {
        cell.give(host, Input::EdgeOpened { edge, node: HOSTS[1], format, foreign: false });
    }
    for _ in 0..60 {
        for (host, frame) in
            HOSTS.into_iter().flat_map(|host| frames.iter().map(move |it| (host, it)))
        {
            cell.give(host, Input::Edge { from: edge, frame });
        }
        ping_for(&mut cell, &HOSTS[1..], 1);
        let is_back = cell.raft_leaders(id) == [HOSTS[0]];
        assert!(!is_back, "handed back to a host that the gateway cannot hear");
    }
}

/// Lets `seconds` pass, in which host 2's edge, which has players, pings every host. A gateway that has
/// never had a player pings only `reached`.
fn ping_beside_another_edge(cell: &mut Cell, reached: &[NodeId], seconds: u32) {
    let (edge, format, mut frames) = (EdgeId(102), Format::NEWEST, [Vec::new(), Vec::new()]);
    format.scope(|| frame::put_value(&mut frames[0], &ToHost::Ping));
    format.scope(|| frame::put_value(&mut frames[1], &ToHost::Heartbeat));
    for host in HOSTS {
        cell.give(host, Input::EdgeOpened { edge, node: HOSTS[1], format, foreign: false });
    }
    for _ in 0..seconds * 10 {
        for host in HOSTS {
            frames.iter().for_each(|frame| cell.give(host, Input::Edge { from: edge, frame }));
        }
        reached.iter().for_each(|&host| cell.tell(host, &ToHost::Ping));
        cell.run_ms(100);
    }
}

#[test]
fn a_group_goes_home_once_its_spectators_edge_hears_the_home() {
    let mut cell = Cell::new(3);
    let (id, _) = cell.play();
    cell.stop(HOSTS[0]);
    ping_beside_another_edge(&mut cell, &HOSTS[1..], 2);
    cell.start(HOSTS[0]);
    cov_mark::check!(an_edge_cannot_hear_the_home);
    ping_beside_another_edge(&mut cell, &HOSTS[1..], 20);
    assert_ne!(cell.raft_leaders(id), [HOSTS[0]]);
    ping_beside_another_edge(&mut cell, &HOSTS, 2);
    assert_eq!(cell.raft_leaders(id), [HOSTS[0]]);
}

#[test]
fn an_edge_that_never_had_a_client_keeps_no_group_from_its_home() {
    let mut cell = Cell::new(3);
    let (id, _) = create_match(&mut cell);
    cell.stop(HOSTS[0]);
    ping_beside_another_edge(&mut cell, &HOSTS[1..], 2);
    cell.start(HOSTS[0]);
    ping_beside_another_edge(&mut cell, &HOSTS[1..], 10);
    assert_eq!(cell.raft_leaders(id), [HOSTS[0]]);
}

#[test]
fn a_degraded_leader_hands_over_to_the_follower_that_every_edge_hears() {
    let mut cell = Cell::new(3);
    let (id, [leader, _, last]) = cell.play();
    ping_beside_another_edge(&mut cell, &[leader, last], 3);
    cell.slow_disks.insert(leader, Duration::from_millis(500));
    ping_beside_another_edge(&mut cell, &[leader, last], 5);
    assert_eq!(cell.raft_leaders(id), [last]);
}
