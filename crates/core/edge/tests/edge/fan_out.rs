//! A room's turn is one piece of work, and a player that is served that way misses nothing else.

use crate::rig::*;
use std::time::Duration;

/// A room whose players are all being served together.
fn settled<const N: usize>(settings: Settings) -> (Rig, [usize; N]) {
    let mut rig = Rig::with(settings);
    let players = std::array::from_fn(|seat| rig.player(seat as u8, 0));
    for player in players {
        rig.says(player, &ClientMessage::WantReceipts);
        rig.says(player, &ClientMessage::WantAdvice);
    }
    rig.wait_ms(50);
    rig.play(2);
    assert_eq!(players.map(|it| rig.clients[it].fanned_out), [2; N]);
    (rig, players)
}

fn kinds(client: &Client) -> Vec<&'static str> {
    client.pick(|message| match message {
        ServerMessage::Turn(_) => Some("turn"),
        ServerMessage::Receipt { .. } => Some("receipt"),
        ServerMessage::Refused { .. } => Some("refused"),
        ServerMessage::Advice { .. } => Some("advice"),
        ServerMessage::Bye { .. } => Some("bye"),
        _ => None,
    })
}

fn give_receipt(rig: &mut Rig, player: usize, seat: Seat) {
    rig.acts(player, Action::Report { turn: 0, hash: 7.into() });
    rig.wait_ms(10);
    let attach = rig.hosts[0].received().into_iter().find_map(|message| match message {
        ToHost::Attach { feed, seat: taken, conn, .. } if taken == seat => Some((feed, conn)),
        _ => None,
    });
    let (feed, conn) = attach.unwrap();
    rig.host_says(0, &ToEdge::Receipt { feed, seat, conn, reports: 1, departure: None });
}

#[test]
fn the_seats_of_a_room_share_one_task_and_one_copy_of_its_turn() {
    let (mut rig, players) = settled::<8>(Settings::default());
    players.into_iter().for_each(|player| rig.acts(player, input(1)));
    rig.save_empty(1);
    let mut out = Vec::new();
    assert_eq!(rig.edge.next_task(rig.now, &mut out), Some(Task::WriteEach));
    let expected = players.map(|it| SeatWrite { conn: ConnId(it), bytes: 0..out.len() });
    assert_eq!(rig.seat_writes(), expected);
    assert_eq!(rig.edge.next_task(rig.now, &mut out), None);
}

#[test]
fn what_one_seat_is_owed_reaches_it_alone_and_ahead_of_the_turn() {
    let (mut rig, [reporter, refused, other]) = settled(Settings::default());
    give_receipt(&mut rig, reporter, Seat(0));
    rig.save_empty(1);
    rig.acts(refused, input(5));
    rig.acts(refused, input(3));
    rig.wait_ms(5);
    assert_eq!(kinds(&rig.clients[reporter])[2..], ["receipt", "turn"]);
    assert_eq!(kinds(&rig.clients[refused])[2..], ["refused", "turn"]);
    assert_eq!(kinds(&rig.clients[other])[2..], ["turn"]);
    rig.play(1);
    assert_eq!([reporter, refused, other].map(|it| rig.clients[it].fanned_out), [4, 3, 4]);
}

#[test]
fn a_receipt_goes_to_the_player_that_is_leaving_and_not_to_the_seats_next() {
    let (mut rig, [old]) = settled(Settings::default());
    give_receipt(&mut rig, old, Seat(0));
    let new = rig.player(0, 2);
    rig.play(1);
    assert_eq!(kinds(&rig.clients[old])[2..], ["receipt", "bye"]);
    assert_eq!(kinds(&rig.clients[new]), ["turn"]);
}

#[test]
fn new_advice_goes_with_the_next_turn_however_the_room_is_split() {
    let (mut rig, players) = settled::<8>(Settings { seats_per_task: 3, ..Settings::default() });
    rig.edge.note_short_of_time(rig.now);
    rig.wait_ms(55);
    rig.play(2);
    for player in players {
        assert_eq!(kinds(&rig.clients[player])[2..], ["turn", "advice", "turn"]);
        assert_eq!(rig.clients[player].fanned_out, 4);
    }
}

#[test]
fn the_last_seats_are_served_even_if_a_turn_comes_after_every_task() {
    let (mut rig, _) = settled::<8>(Settings { seats_per_task: 3, ..Settings::default() });
    let mut served = Vec::new();
    for _ in 0..4 {
        rig.save_empty(1);
        assert_eq!(rig.edge.next_task(rig.now, &mut Vec::new()), Some(Task::WriteEach));
        served.extend(rig.seat_writes().iter().map(|it| it.conn.0));
    }
    assert_eq!(served, [0, 1, 2, 3, 4, 5, 6, 7, 0, 1, 2, 3]);
}

#[test]
fn a_seat_whose_socket_was_full_catches_up_by_itself_and_joins_the_others_again() {
    let (mut rig, [slow, other]) = settled(Settings::default());
    rig.edge.blocked(rig.now, ConnId(slow));
    rig.play(50);
    assert_eq!(rig.clients[slow].turns(), run(0..2));
    rig.edge.unblocked(rig.now, ConnId(slow));
    rig.wait_ms(50);
    rig.play(3);
    assert_eq!([slow, other].map(|it| rig.clients[it].turns()), [run(0..55), run(0..55)]);
    assert_eq!([slow, other].map(|it| rig.clients[it].fanned_out), [5, 55]);
}

#[test]
fn players_hear_from_the_edge_in_time_when_the_turns_stop() {
    let (mut rig, players) = settled::<3>(Settings::default());
    rig.wait_ms(2000);
    for player in players {
        let writes = [&rig.clients[player].writes[..], &[rig.now]].concat();
        let silence = writes.windows(2).map(|it| it[1] - it[0]).max();
        assert!(silence <= Some(Duration::from_millis(255)), "{silence:?}");
    }
}

#[test]
fn a_new_leader_is_told_how_far_the_fan_out_has_brought_a_player() {
    let (mut rig, [_]) = settled(Settings::default());
    rig.elect(1);
    rig.wait_ms(10);
    let is_attach = |it: &ToHost| matches!(it, ToHost::Attach { next_turn: Some(2), .. });
    assert_eq!(rig.hosts[1].count(is_attach), 1);
}

#[test]
fn a_player_that_floods_is_soon_read_only_through_the_scheduler() {
    let (mut rig, [flooder, other]) = settled(Settings::default());
    let stranger = rig.connect();
    let mut offer = |client, seq| {
        let mut bytes = Vec::new();
        frame::put(&mut bytes, &ClientMessage::Act(input(seq)));
        rig.edge.offer(rig.now, ConnId(client), &bytes)
    };
    let taken = (1..200).take_while(|&seq| offer(flooder, seq)).count();
    assert!((10..30).contains(&taken), "{taken}");
    assert!(offer(other, 1) && !offer(stranger, 1));
    rig.wait_ms(10);
    assert_eq!(rig.hosts[0].actions().len(), taken + 1);
}

/// The sweep finds them owed a turn, and silent for long enough to be due an `Alive`.
#[test]
fn players_stay_together_though_the_sweep_comes_while_their_turn_is_queued() {
    let (mut rig, players) = settled::<4>(Settings::default());
    rig.says(players[0], &ClientMessage::WantReceipts);
    rig.save_empty(1);
    for _ in 0..6 {
        rig.now += Duration::from_millis(25);
        rig.edge.tick(rig.now);
    }
    rig.wait_ms(5);
    assert_eq!(players.map(|it| rig.clients[it].fanned_out), [3; 4]);
}
