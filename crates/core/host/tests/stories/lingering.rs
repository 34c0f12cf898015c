//! How long an ended match stays on its replicas.

use crate::cell::Cell;
use ironfield_core_host::{Call, Input};
use ironfield_protocol::NodeId;
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};

const READER: FeedId = FeedId(1000);

/// A match that lingers for a second, and ended five seconds ago. One client is still reading it.
fn ended_with_a_reader() -> (Cell, [NodeId; 3]) {
    let mut cell = Cell::configured(3, |config| config.linger = crate::ms(1000));
    let (match_id, hosts @ [leader, ..]) = cell.play();
    cell.call(leader, Call::End(match_id)).unwrap();
    let urgency = Urgency::Spectator;
    cell.tell(leader, &ToHost::Open { feed: READER, match_id, from: None, urgency });
    cell.run_ms(5000);
    assert!(cell.archived.contains(&match_id));
    assert!(!cell.closed.contains(&READER), "the reader has been cut off");
    (cell, hosts)
}

#[test]
fn an_ended_match_stays_until_its_last_client_has_gone() {
    let (mut cell, [leader, ..]) = ended_with_a_reader();
    cell.tell(leader, &ToHost::Close { feed: READER });
    cell.run_ms(400);
    assert_eq!(cell.stats(leader).rooms_led, 1, "it may be back on another connection");
    cell.run_ms(1600);
    assert_eq!(cell.stats(leader).rooms_led, 0);
}

#[test]
fn a_client_cannot_keep_an_ended_match_for_ever() {
    let (mut cell, _) = ended_with_a_reader();
    cell.run_ms(57_000);
    assert!(cell.closed.contains(&READER));
}

#[test]
fn a_client_cannot_keep_an_ended_match_on_a_disk_that_is_out_of_room() {
    let (mut cell, [_, follower, _]) = ended_with_a_reader();
    cell.give(follower, Input::OutOfRoom(true));
    cell.run_ms(1000);
    assert!(cell.closed.contains(&READER));
}
