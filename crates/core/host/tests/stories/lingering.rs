//! How long an ended match stays on its replicas.

use crate::cell::Cell;
use ironfield_core_host::{Call, Input, Reply};
use ironfield_protocol::client::Action;
use ironfield_protocol::parts::Part;
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{MatchId, MatchSpec, NodeId, Seat, StateHash, frame};

const READER: FeedId = FeedId(1000);

/// A match that lingers for a second, and has just ended. One client is connected to it.
fn ended_with_a_client(mut cell: Cell) -> (Cell, MatchId, [NodeId; 3]) {
    let (match_id, hosts @ [leader, ..]) = cell.play();
    cell.call(leader, Call::End(match_id)).unwrap();
    let urgency = Urgency::Spectator;
    cell.tell(leader, &ToHost::Open { feed: READER, match_id, from: None, urgency });
    (cell, match_id, hosts)
}

fn hasty_cell() -> Cell {
    Cell::configured(3, |config| config.linger = crate::ms(1000))
}

fn read_a_page(cell: &mut Cell, leader: NodeId) {
    cell.tell(leader, &ToHost::Fetch { feed: READER, from: 0, urgency: Urgency::Spectator });
}

/// The same five seconds later, with a client that is still reading.
fn ended_with_a_reader() -> (Cell, [NodeId; 3]) {
    let (mut cell, match_id, hosts @ [leader, ..]) = ended_with_a_client(hasty_cell());
    read_a_page(&mut cell, leader);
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
    let (mut cell, [leader, ..]) = ended_with_a_reader();
    for _ in 0..19 {
        assert!(!cell.closed.contains(&READER));
        read_a_page(&mut cell, leader);
        cell.run_ms(3000);
    }
    assert!(cell.closed.contains(&READER));
}

#[test]
fn a_client_that_reads_nothing_does_not_keep_an_ended_match() {
    let (mut cell, ..) = ended_with_a_client(hasty_cell());
    cell.run_ms(5000);
    assert!(cell.closed.contains(&READER));
}

#[test]
fn a_client_cannot_keep_an_ended_match_on_a_host_that_is_half_full() {
    let (mut cell, _, [leader, ..]) = ended_with_a_client(Cell::configured(3, |config| {
        (config.linger, config.rooms_max) = (crate::ms(1000), 2);
    }));
    read_a_page(&mut cell, leader);
    cell.run_ms(5000);
    assert!(cell.closed.contains(&READER));
}

#[test]
fn an_ended_match_waits_for_a_client_that_is_still_playing_its_buffer() {
    let (mut cell, hosts @ [leader, ..]) = ended_with_a_reader();
    let rooms_led =
        |cell: &mut Cell| hosts.map(|host| cell.stats(host).rooms_led).iter().sum::<u64>();
    // Its edge hangs up, since its socket has stayed full.

    cell.tell(leader, &ToHost::SlowReader { feed: READER });
    cell.tell(leader, &ToHost::Close { feed: READER });
    cell.run_ms(4000);
    assert_eq!(cell.stats(leader).rooms_led, 1, "the match is gone");
    cell.call(leader, Call::Drain(true)).unwrap();
    cell.run_ms(20_000);
    assert_eq!(rooms_led(&mut cell), 1, "the next leader has not waited");
    cell.run_ms(45_000);
    assert_eq!(rooms_led(&mut cell), 0);
}

#[test]
fn a_client_cannot_keep_an_ended_match_on_a_disk_that_is_out_of_room() {
    let (mut cell, [_, follower, _]) = ended_with_a_reader();
    cell.give(follower, Input::OutOfRoom(true));
    cell.run_ms(1000);
    assert!(cell.closed.contains(&READER));
}

/// Both seats of a duel have diverged and given their parts, and it has ended, all while the archive is down.
fn ended_with_evidence_in_hand() -> (Cell, NodeId) {
    let mut cell = hasty_cell();
    let ((id, [leader, ..]), feed) = (cell.play(), cell.feed());
    cell.archive_is_down = true;
    let seats = [0, 1].map(|it| (Seat(it), StateHash::from(u64::from(it))));
    for (seat, hash) in seats {
        let ((epoch, generation, next_turn, login, link), conn) =
            (Default::default(), seat.0.into());
        cell.tell(
            leader,
            &ToHost::Attach { feed, seat, conn, epoch, generation, next_turn, login, link },
        );
        cell.tell(leader, &ToHost::Act { feed, seat, action: Action::Report { turn: 0, hash } });
    }
    cell.run_ms(1000);
    for (seat, hash) in seats {
        let mut parts = Vec::new();
        frame::put_value(&mut parts, &vec![Part { name: "units".into(), hash }]);
        cell.tell(leader, &ToHost::Parts { feed, seat, turn: 0, hash, parts: &parts });
    }
    cell.call(leader, Call::End(id)).unwrap();
    (cell, leader)
}

#[test]
fn the_evidence_of_an_ended_match_outlasts_an_outage_of_the_archive() {
    for outage_s in [90, 100, 700] {
        let (mut cell, leader) = ended_with_evidence_in_hand();
        cell.idle_s(outage_s);
        cell.archive_is_down = false;
        cell.idle_s(5);
        assert_eq!((cell.evidence.len(), cell.stats(leader).rooms_led), (2, 0), "{outage_s} s");
    }
}

#[test]
fn the_evidence_of_an_ended_match_outlasts_a_handover_in_an_outage_of_the_archive() {
    let (mut cell, leader) = ended_with_evidence_in_hand();
    cell.call(leader, Call::Drain(true)).unwrap();
    cell.idle_s(5);
    assert_eq!(cell.stats(leader).rooms_led, 0);
    cell.archive_is_down = false;
    cell.idle_s(12);
    assert_eq!(cell.evidence.len(), 2);
}

#[test]
fn matches_that_end_together_are_archived_as_fast_as_the_store_takes_them() {
    let mut cell = Cell::new(3);
    let spec = MatchSpec { start_timeout_s: 0, abandon_after_s: 5, ..Default::default() };
    for _ in 0..100 {
        let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
        cell.call(NodeId(1), crate::cell::create_call(id, spec.clone())).unwrap();
    }
    while cell.archived.is_empty() {
        cell.run_ms(10);
    }
    cell.run_ms(1100);
    assert_eq!(cell.archived.len(), 100);
}

/// A match that the store has taken, and whose leader has doubted that store for a long time since.
fn lingering_beside_a_doubted_store() -> (Cell, MatchId, NodeId) {
    let mut cell = Cell::configured(3, |config| config.linger = crate::ms(5000));
    let (id, [leader, ..]) = cell.play();
    cell.give(leader, Input::StoreMark(Some(1)));
    cell.call(leader, Call::End(id)).unwrap();
    cell.run_ms(2000);
    assert!(std::mem::take(&mut cell.archived).contains(&id));
    cell.give(leader, Input::StoreMark(None));
    cell.run_ms(30_000);
    assert_eq!(cell.stats(leader).rooms_led, 1, "its last copies are gone");
    (cell, id, leader)
}

#[test]
fn a_match_stays_while_its_store_is_doubted_and_goes_once_that_is_put_right() {
    let (mut cell, id, leader) = lingering_beside_a_doubted_store();
    cell.give(leader, Input::StoreMark(Some(1)));
    cell.run_ms(2000);
    assert_eq!((cell.stats(leader).rooms_led, cell.archived.contains(&id)), (0, false));
}

#[test]
fn a_match_that_lingers_is_archived_again_in_a_store_with_a_new_mark() {
    let (mut cell, id, leader) = lingering_beside_a_doubted_store();
    cell.give(leader, Input::StoreMark(Some(2)));
    cell.run_ms(2000);
    assert_eq!((cell.stats(leader).rooms_led, cell.archived.contains(&id)), (0, true));
}
