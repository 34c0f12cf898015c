//! A report about a turn that is only on disk differs, and the leader cannot read just now.

use crate::cell::Cell;
use ironfield_protocol::client::Action;
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::upstream::{FeedId, ToHost};
use ironfield_protocol::{NodeId, Seat};
use std::time::Duration;

const LEADER: NodeId = NodeId(1);

fn report(cell: &mut Cell, seat: u8, hash: u64) {
    let (feed, seat, generation) = (FeedId(1), Seat(seat), Default::default());
    let attach = ToHost::Attach { feed, seat, conn: seat.0.into(), epoch: None, generation };
    cell.tell(LEADER, &attach);
    let action = Action::Report { turn: 0, hash: hash.into() };
    cell.tell(LEADER, &ToHost::Act { feed, seat, action });
}

#[test]
fn followers_answer_for_a_leader_whose_scan_hangs() {
    let mut cell = Cell::new(3);
    cell.play();
    report(&mut cell, 0, 7);
    cell.run_ms(60_000);
    cell.hung_scans.insert(LEADER);
    report(&mut cell, 1, 8);
    let reported_at = cell.turns.len();
    cell.run_ms(3900);
    let is_flag = |event| matches!(event, Event::Diverged(_));
    let mut since = cell.turns[reported_at..].iter().map(|(_, turn)| Turn::parse(turn).unwrap());
    assert!(since.any(|turn| turn.events().any(is_flag)), "the flag is overdue");
    assert!(cell.longest_gap_since(reported_at) < Duration::from_millis(150));
}
