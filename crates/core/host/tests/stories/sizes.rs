//! Matches whose number of seats format 1 cannot hold.

use crate::cell::*;
use ironfield_core_host::{Call, Input, Refusal, Reply};
use ironfield_protocol::format::Format;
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
