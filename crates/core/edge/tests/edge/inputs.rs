use crate::rig::*;
use ironfield_protocol::limits::{INPUT_BYTES_MAX, WINDOW_BYTES, WINDOW_INPUTS};

const WINDOW: InputSeq = WINDOW_INPUTS as InputSeq;

#[test]
fn a_refused_input_reaches_no_leader_and_holds_up_no_other() {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    rig.acts(player, Action::Input { seq: 1, payload: &[0; INPUT_BYTES_MAX + 1], not_before: 0 });
    [5, 3, 5, 6, 5].into_iter().for_each(|seq| rig.acts(player, input(seq)));
    rig.wait_ms(20);
    rig.elect(1);
    rig.wait_ms(20);
    assert_eq!(rig.clients[player].refusals(), [(1, Refusal::TooLarge), (3, Refusal::OutOfOrder)]);
    for host in &rig.hosts {
        assert_eq!(host.actions(), [input(5), input(6)]);
    }
}

#[test]
fn the_window_holds_so_many_inputs_until_a_turn_shows_them() {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    (1..=WINDOW + 1).for_each(|seq| rig.acts(player, input(seq)));
    rig.wait_ms(20);
    rig.save_input(1, WINDOW);
    rig.acts(player, input(WINDOW + 1));
    rig.save_input(0, 1);
    rig.acts(player, input(WINDOW + 1));
    rig.wait_ms(20);
    assert_eq!(rig.clients[player].refusals(), [(WINDOW + 1, Refusal::WindowFull); 2]);
    assert_eq!(rig.hosts[0].actions().len(), WINDOW_INPUTS + 1);
}

#[test]
fn the_window_holds_so_many_bytes() {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    let fit = (WINDOW_BYTES / INPUT_BYTES_MAX) as InputSeq;
    for seq in 1..=fit + 1 {
        rig.acts(player, Action::Input { seq, payload: &[0; INPUT_BYTES_MAX], not_before: 0 });
    }
    rig.wait_ms(20);
    assert_eq!(rig.clients[player].refusals(), [(fit + 1, Refusal::WindowFull)]);
}

#[test]
fn resent_inputs_that_were_saved_before_the_feed_opened_free_the_window() {
    let mut rig = Rig::new();
    rig.save_input(0, WINDOW);
    let player = rig.player(0, 0);
    (1..=WINDOW).for_each(|seq| rig.acts(player, input(seq)));
    rig.wait_ms(50);
    rig.acts(player, input(WINDOW + 1));
    rig.wait_ms(20);
    assert_eq!(rig.clients[player].refusals(), []);
}

#[test]
fn a_flood_is_left_unread_for_a_while() {
    let mut rig = Rig::new();
    let (flooder, honest) = (rig.player(0, 0), rig.player(1, 0));
    (0..6000).for_each(|_| rig.acts(flooder, Action::Ready));
    (1..=WINDOW).for_each(|seq| rig.acts(honest, input(seq)));
    assert!(!rig.is_read(flooder));
    assert!(rig.is_read(honest));
    rig.wait_ms(1000);
    assert!(rig.is_read(flooder));
}

#[test]
fn a_new_connection_brings_a_seat_no_new_allowance() {
    let mut rig = Rig::new();
    let flooder = rig.player(0, 0);
    (0..4500).for_each(|_| rig.acts(flooder, Action::Ready));
    let again = rig.player(0, 0);
    (0..4500).for_each(|_| rig.acts(again, Action::Ready));
    assert!(!rig.is_read(again));

    let (attempts, honest) = ([(); 2].map(|()| rig.player(0, 0)), rig.player(1, 0));
    rig.wait_ms(20);
    assert_eq!(rig.clients[attempts[1]].bye(), Some(CloseReason::Overloaded));
    assert_eq!(rig.clients[honest].bye(), None);
    rig.wait_ms(1000);
    let later = rig.player(0, 0);
    rig.wait_ms(20);
    assert_eq!(rig.clients[later].bye(), None);
}

#[test]
fn an_upload_is_free_of_the_allowance_only_if_it_was_asked_for() {
    let mut rig = Rig::new();
    let (asked, unasked) = (rig.player(0, 0), rig.player(1, 0));
    rig.wait_ms(20);
    let feed = rig.hosts[0].feed.unwrap();
    rig.host_says(0, &ToEdge::UploadWanted { feed, seat: Seat(0), turn: 5 });
    let chunk = Action::Upload { turn: 5, packed_len: 1 << 20, offset: 0, bytes: &[0; 16_384] };
    for player in [asked, unasked] {
        (0..64).for_each(|_| rig.acts(player, chunk));
        assert_eq!(rig.is_read(player), player == asked);
    }
}

#[test]
fn a_number_that_is_held_back_for_a_reissue_is_refused() {
    let (mut rig, last) = (Rig::new(), PassGeneration(0).last_input());
    let player = rig.player(0, 0);
    rig.wait_ms(20);
    [InputSeq::MAX, last + 1, last].into_iter().for_each(|seq| rig.acts(player, input(seq)));
    rig.wait_ms(20);
    let refusals = [InputSeq::MAX, last + 1].map(|seq| (seq, Refusal::OutOfOrder));
    assert_eq!(rig.clients[player].refusals(), refusals);
    assert_eq!(rig.hosts[0].actions(), [input(last)]);
}
