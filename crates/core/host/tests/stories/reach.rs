//! A gateway reaches only some of the hosts.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, EdgeId, Health, Input, Reply};
use ironfield_protocol::format::Format;
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{MatchSpec, NodeId, frame};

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
