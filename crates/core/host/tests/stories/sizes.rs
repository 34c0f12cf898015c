//! Matches whose seats or announcements format 1 cannot hold.

use crate::cell::*;
use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::format::Format;
use ironfield_protocol::{MatchId, MatchSpec, NodeId};

const LEADER: NodeId = NodeId(1);

fn create(cell: &mut Cell, seats: u8) -> Result<MatchId, Refusal> {
    let Ok(Reply::Id(id)) = cell.call(LEADER, Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { start_timeout_s: 0, ..MatchSpec::with_seats(seats) };
    cell.call(LEADER, create_call(id, spec)).map(|_| id)
}

#[test]
fn a_page_of_large_matches_is_short() {
    let mut cell = Cell::new(3);
    (0..40).for_each(|_| _ = create(&mut cell, 250).unwrap());
    let list = Call::List { after: None, search: String::new(), phase: None, limit: 1000 };
    let Ok(Reply::Matches(listing)) = cell.call(LEADER, list) else { panic!("no listing") };
    assert_eq!(listing.matches.len(), 32);
}

/// The dead host has voted, and has not yet said that it has adopted the format.
#[test]

fn a_cell_uses_the_newest_format_though_a_host_died_as_it_was_founded() {
    let (mut cell, hosts) = (Cell::default(), [1, 2, 3, 4].map(NodeId));
    cell.disks.extend(hosts.map(|host| (host, Default::default())));
    hosts.iter().for_each(|&host| cell.start(host));
    cell.run_ms(50);
    cell.stop(hosts[3]);
    cell.run_ms(40_000);
    create(&mut cell, 9).unwrap();
    assert!(hosts[..3].iter().all(|&host| cell.format(host) == Format::NEWEST));
}
