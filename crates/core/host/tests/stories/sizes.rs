//! Matches of many seats.

use crate::cell::*;
use ironfield_core_host::{Call, Refusal, Reply};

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
