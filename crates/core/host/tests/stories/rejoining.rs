//! A seat is dropped and comes straight back, while something befalls its rival's edge.

use crate::cell::{Cell, EDGE, create_call};
use ironfield_core_host::{Call, EdgeId, Input, Reply};
use ironfield_protocol::api::Presence;
use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{MatchId, MatchSpec, NodeId, Seat};

const LEADER: NodeId = NodeId(1);
const RIVALS_EDGE: EdgeId = EdgeId(2);
const RIVALS_NODE: NodeId = NodeId(98);
const QUITTER: Seat = Seat(1);

pub fn join(cell: &mut Cell, edge: EdgeId, feed: u64, match_id: MatchId, seat: Seat) {
    let (feed, conn, generation) = (FeedId(feed), feed, Default::default());
    let open = ToHost::Open { feed, match_id, from: None, urgency: Urgency::Player };
    let attach = ToHost::Attach {
        feed,
        seat,
        conn,
        epoch: None,
        generation,
        next_turn: None,
        login: None,
        link: None,
    };
    for message in [open, attach, ToHost::Act { feed, seat, action: Action::Ready }] {
        cell.tell_from(edge, LEADER, &message);
    }
}

fn beat_for_ms(cell: &mut Cell, ms: u32) {
    for _ in 0..ms / 25 {
        cell.tell_from(RIVALS_EDGE, LEADER, &ToHost::Heartbeat);
        cell.run_ms(25);
    }
}

/// Whether the quitter is in play again once `befall` is over. That begins 0.4 s after its drop.
fn is_back_after(foreign: bool, befall: fn(&mut Cell)) -> bool {
    let mut cell = Cell::new(3);
    let (edge, node, format) = (RIVALS_EDGE, RIVALS_NODE, Format::NEWEST);
    cell.give(LEADER, Input::EdgeOpened { edge, node, format, foreign });
    let Ok(Reply::Id(id)) = cell.call(LEADER, Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { seats: 2, drop_after_s: 5, ..Default::default() };
    cell.call(LEADER, create_call(id, spec)).unwrap();
    let is_dropped = |cell: &mut Cell| match cell.call(LEADER, Call::Inspect(id)) {
        Ok(Reply::Status(status)) => status.room.seats[1].presence == Presence::Dropped,
        other => panic!("{other:?}"),
    };
    join(&mut cell, RIVALS_EDGE, 1000, id, Seat(0));
    join(&mut cell, EDGE, 1001, id, QUITTER);
    beat_for_ms(&mut cell, 1000);
    cell.tell(LEADER, &ToHost::Close { feed: FeedId(1001) });
    while !is_dropped(&mut cell) {
        beat_for_ms(&mut cell, 25);
    }
    join(&mut cell, EDGE, 1002, id, QUITTER);
    beat_for_ms(&mut cell, 400);
    befall(&mut cell);
    !is_dropped(&mut cell)
}

fn stays_out_while_the_edge_is_frozen_or_dead(foreign: bool) {
    assert!(is_back_after(foreign, |cell| beat_for_ms(cell, 1000)));
    assert!(!is_back_after(foreign, |cell| cell.run_ms(2000)), "the quitter is back");
    let kill = |cell: &mut Cell| {
        cell.give(LEADER, Input::EdgeClosed(RIVALS_EDGE));
        cell.run_ms(2000);
    };
    assert!(!is_back_after(foreign, kill), "the quitter is back");
    let stall = |cell: &mut Cell| {
        cell.run_ms(300);
        beat_for_ms(cell, 800);
    };
    assert!(is_back_after(foreign, stall), "a short stall kept it out");
}

#[test]
fn a_dropped_seat_stays_out_while_its_rivals_edge_is_frozen_or_dead() {
    stays_out_while_the_edge_is_frozen_or_dead(false);
}

/// Ids are a cell's own, so that edge's heartbeats must not pass for those of this cell's node.
#[test]
fn the_same_holds_for_an_edge_of_another_cell_whose_node_has_the_id_of_one_here() {
    stays_out_while_the_edge_is_frozen_or_dead(true);
    let namesake_beats = |cell: &mut Cell| {
        let (edge, node, format) = (EdgeId(3), RIVALS_NODE, Format::NEWEST);
        cell.give(LEADER, Input::EdgeOpened { edge, node, format, foreign: false });
        for _ in 0..80 {
            cell.tell_from(edge, LEADER, &ToHost::Heartbeat);
            cell.run_ms(25);
        }
    };
    assert!(!is_back_after(true, namesake_beats), "the quitter is back");
}
