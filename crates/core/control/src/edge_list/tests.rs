use super::*;
use ironfield_core_membership::member::Status;
use ironfield_protocol::{CellId, GroupId, MatchId, NodeInfo};
use std::collections::BTreeSet;

/// A serving node with one edge thread. Ids below 10 are hosts.
fn member(id: u32, machine: &str) -> Member {
    let (id, peer_address) = (NodeId(id), (id < 10).then(String::new));
    let edge = EdgeAddress { node: id, tcp: Some(String::new()), ..EdgeAddress::default() };
    let info = NodeInfo { id, machine: machine.into(), peer_address, edge, ..NodeInfo::default() };
    Member { info, status: Status { serving: true, edge_threads: 1, shunned: false } }
}

fn of_match(serial: u64) -> EdgeOrder {
    EdgeOrder::for_players_of(MatchId::new(CellId(0), GroupId([1; 6]), serial))
}

/// The different lists that 500 matches get, when host 1 leads them.
fn lists(members: &[Member]) -> BTreeSet<Vec<u32>> {
    let edges = (0..500).map(|n| edges(members, Some(NodeId(1)), of_match(n)));
    edges.map(|edges| edges.iter().map(|edge| edge.node.0).collect()).collect()
}

#[test]
fn the_leaders_machine_comes_first_and_an_edge_that_is_not_serving_comes_last() {
    let mut members =
        [member(1, "a"), member(11, "a"), member(2, "b"), member(3, "c"), member(4, "d")];
    members[4].status.serving = false;
    let expected = [[1, 2, 11, 3, 4], [1, 3, 11, 2, 4], [11, 2, 1, 3, 4], [11, 3, 1, 2, 4]];
    assert_eq!(lists(&members), expected.map(Vec::from).into());
}

#[test]
fn a_shunned_edge_comes_after_the_others_that_serve_though_its_host_leads() {
    let mut members = [member(1, "a"), member(2, "b"), member(3, "c"), member(4, "d")];
    (members[0].status.shunned, members[3].status.serving) = (true, false);
    assert_eq!(lists(&members), [vec![2, 3, 1, 4], vec![3, 2, 1, 4]].into());
}

#[test]
fn an_edge_with_three_times_the_threads_comes_first_three_times_as_often() {
    let mut members = [member(11, "g"), member(12, "h")];
    members[1].status.edge_threads = 3;
    let first = |n| edges(&members, None, of_match(n))[0].node;
    let firsts = (0..10_000).filter(|&n| first(n) == NodeId(12)).count();
    assert!((7200..7800).contains(&firsts), "{firsts}");
}

#[test]
fn a_gateway_with_its_own_machine_comes_before_any_host() {
    let members = [member(1, "a"), member(2, "b"), member(11, "g")];
    assert_eq!(lists(&members), [vec![11, 1, 2]].into());
}

#[test]
fn dedicated_gateways_that_share_a_machine_are_kept_apart() {
    let members = [member(1, "a"), member(2, "b"), member(11, "g"), member(12, "g")];
    assert_eq!(lists(&members), [vec![11, 1, 12, 2], vec![12, 1, 11, 2]].into());
}

/// In a ring, only a machine with more than half of the edges must have two side by side.
#[test]
fn neighbours_share_a_machine_only_where_no_order_could_avoid_it() {
    let mut rng = fastrand::Rng::with_seed(1);
    for serial in 0..3000 {
        let machines = rng.u32(2..6);
        let mut draw = |id| member(id, &rng.u32(..machines).min(rng.u32(..machines)).to_string());
        let members: Vec<_> = (8..10 + serial as u32 % 12).map(&mut draw).collect();
        let machine = |edge: &EdgeAddress| &members[edge.node.0 as usize - 8].info.machine;
        let list = edges(&members, Some(NodeId(8)), of_match(serial));
        let list: Vec<_> = list.iter().map(machine).collect();

        let repeats = (0..list.len()).filter(|&at| list[at] == list[(at + 1) % list.len()]).count();
        let most = list.iter().map(|one| list.iter().filter(|&other| other == one).count()).max();
        assert_eq!(list.len(), members.len());
        assert_eq!(repeats, (2 * most.unwrap()).saturating_sub(list.len()), "{list:?}");
    }
}

#[test]
fn a_standby_is_in_another_zone_and_the_rest_of_the_first_zone_comes_late() {
    for zones in ["aabbcc", "aabbc", "aaaab", "aaabbbccc", "abbbc"] {
        let mut members = Vec::new();
        for (id, zone) in (1..).zip(zones.chars()) {
            members.push(member(id, &id.to_string()));
            members.last_mut().unwrap().info.zone = zone.into();
        }
        let most = zones.chars().map(|zone| zones.matches(zone).count()).max().unwrap();
        for list in lists(&members) {
            let list = Vec::from_iter(list.iter().map(|&id| zones.as_bytes()[id as usize - 1]));
            let repeats = (0..list.len()).filter(|&at| list[at] == list[(at + 1) % list.len()]);
            assert_eq!(repeats.count(), (2 * most).saturating_sub(list.len()), "{zones}");
            assert!(list[1] != list[0] && (list[2] != list[0] || !zones.contains('c')), "{zones}");
        }
    }
}

#[test]
fn a_pass_lists_an_edge_of_every_transport_however_many_gateways_lack_one() {
    let mut members = Vec::from_iter((9..70).map(|id| member(id, &id.to_string())));
    members[0].info.edge.udp = Some(String::new());
    let list = edges(&members, None, of_match(0));
    assert_eq!((list.len(), list.iter().filter(|it| it.udp.is_some()).count()), (49, 1));
}
