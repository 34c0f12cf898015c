//! Matches whose seats or announcements format 1 cannot hold.

use crate::cell::*;
use ironfield_core_host::{Announcement, Call, Input, Order, Refusal, Reply};
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::{MatchId, MatchSpec, NodeId};

const LEADER: NodeId = NodeId(1);

fn create(cell: &mut Cell, seats: u8) -> Result<MatchId, Refusal> {
    let Ok(Reply::Id(id)) = cell.call(LEADER, Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { start_timeout_s: 0, ..MatchSpec::with_seats(seats) };
    cell.call(LEADER, create_call(id, spec)).map(|_| id)
}

#[test]
fn a_cell_that_uses_format_1_takes_only_two_to_eight_seats() {
    let mut cell = Cell::configured(3, |config| config.format_max = Format::FIRST);
    for seats in [1, 9, 250] {
        let refusal = create(&mut cell, seats).unwrap_err().to_string();
        assert!(refusal.contains("`seats`") && refusal.contains("format 2"), "{refusal}");
    }
    create(&mut cell, 8).unwrap();
}

#[test]
fn an_edge_that_speaks_format_1_is_sent_no_match_that_it_cannot_read() {
    for (seats, format, is_served) in
        [(1, Format::FIRST, false), (9, Format::FIRST, false), (9, Format(2), true)]
    {
        let mut cell = Cell::new(3);
        let id = create(&mut cell, seats).unwrap();
        cell.give(LEADER, Input::EdgeOpened { edge: EDGE, node: NodeId(9), format, foreign: true });
        cell.watch(id, LEADER);
        cell.run_ms(1000);
        assert_eq!(!cell.turns.is_empty(), is_served, "{seats} seats in format {format}");
    }
}

#[test]
fn a_page_of_large_matches_is_short() {
    let mut cell = Cell::new(3);
    (0..40).for_each(|_| _ = create(&mut cell, 250).unwrap());
    let list = Call::List { after: None, search: String::new(), phase: None, limit: 1000 };
    let Ok(Reply::Matches(listing)) = cell.call(LEADER, list) else { panic!("no listing") };
    assert_eq!(listing.matches.len(), 32);
}

fn backend_input(id: MatchId) -> Call {
    let (needs, announcement) =
        (Needs::met_by(Format::NEWEST).unwrap(), Announcement::Input(vec![]));
    Call::Officiate(id, Order::Announce { needs, key: 1, announcement, vacancy: None })
}

#[test]
fn a_cell_that_uses_format_1_takes_no_open_seat_and_no_new_order() {
    let mut cell = Cell::configured(3, |config| config.format_max = Format::FIRST);
    let id = create(&mut cell, 2).unwrap();
    let mut open = create_call(id, MatchSpec::default());
    if let Call::Create { registration, .. } = &mut open {
        registration.players = vec!["ann".into(), String::new()];
    }
    let start = Call::Officiate(id, Order::Start(Needs::met_by(Format::NEWEST).unwrap()));
    for call in [open, start, backend_input(id)] {
        let refusal = cell.call(LEADER, call).unwrap_err().to_string();
        assert!(refusal.contains("format 2"), "{refusal}");
    }
}

#[test]
fn an_edge_that_speaks_format_1_loses_its_feed_before_the_first_announcement() {
    let (mut cell, format) = (Cell::new(3), Format::FIRST);
    let id = create(&mut cell, 2).unwrap();
    cell.give(LEADER, Input::EdgeOpened { edge: EDGE, node: NodeId(9), format, foreign: true });
    cell.watch(id, LEADER);
    cell.run_ms(1000);
    let Ok(Reply::Announced(_, turn, _)) = cell.call(LEADER, backend_input(id)) else { panic!() };
    cell.run_ms(1000);
    cell.watch(id, LEADER);
    cell.run_ms(1000);
    assert!(turn > 0 && cell.turns.len() == turn as usize, "{} of {turn}", cell.turns.len());
}

/// A known issue. The dead host has voted, and has not yet said that it has adopted the format.
#[test]
#[should_panic(expected = "the cell is still in format 1")]
fn a_cell_takes_nine_seats_though_a_host_died_as_it_was_founded() {
    let (mut cell, hosts) = (Cell::default(), [1, 2, 3, 4].map(NodeId));
    cell.disks.extend(hosts.map(|host| (host, Default::default())));
    hosts.iter().for_each(|&host| cell.start(host));
    cell.run_ms(50);
    cell.stop(hosts[3]);
    cell.run_ms(40_000);
    let unaided = create(&mut cell, 9);
    cell.call(LEADER, Call::AcceptLoss(hosts[3])).unwrap();
    cell.run_ms(5000);
    create(&mut cell, 9).unwrap();
    assert!(unaided.is_ok(), "the cell is still in format 1");
}
