use crate::rig::{Rig, SEAT};
use ironfield_client::{Failure, Notice};
use ironfield_protocol::client::{Action, ServerMessage, Start};
use ironfield_protocol::lean::Encoder;
use ironfield_protocol::turn::{EndReason, Event, Input, Turn, TurnWriter};
use ironfield_protocol::{Link, frame};

#[test]
fn a_match_with_no_turns_yet_is_begun_and_told_ready() {
    let rig = Rig::playing(0);
    assert!(rig.world.is_some());
    assert_eq!(rig.conns[0].actions(), [Action::Ready]);
}

#[test]
fn a_stream_may_be_cut_anywhere() {
    for piece in [1, 2, 7, 300] {
        let (mut rig, mut wire) = (Rig::playing(0), Vec::new());
        for seq in 0..20 {
            let number = rig.close(&[(seq, &[9; 200])], &[]);
            frame::put(&mut wire, &ServerMessage::Turn(&rig.log[number]));
        }
        wire.chunks(piece).for_each(|bytes| rig.feed(0, bytes));
        assert_eq!(rig.world, Some(rig.world_after(19)));
    }
}

#[test]
fn a_gap_or_a_split_never_reaches_the_game() {
    let mut rig = Rig::playing(3);
    rig.close(&[], &[]);
    rig.close(&[], &[]);
    rig.deliver(0, 4);
    assert!(!rig.conns[0].open);

    rig.log.truncate(2);
    rig.close(&[(1, b"another history")], &[]);
    rig.close(&[], &[]);
    for _ in 0..3 {
        rig.wait(100);
        rig.welcome(rig.newest());
        rig.deliver(rig.newest(), 3);
    }
    assert_eq!(rig.played, [0, 1, 2]);
    assert_eq!(rig.notices.last(), Some(&Notice::Failed(Failure::BrokenChain { turn: 3 })));
}

#[test]
fn a_lean_turn_that_continues_another_history_never_reaches_the_game() {
    let lean = |rig: &Rig, number: usize| {
        let mut wire = Vec::new();
        Encoder::default().put(&Turn::parse(&rig.log[number]).unwrap(), &mut wire);
        wire
    };
    let mut rig = Rig::playing(3);
    let number = rig.close(&[], &[]);
    rig.feed(0, &lean(&rig, number));
    assert_eq!(rig.played, [0, 1, 2, 3]);

    // A repeat is not checked against the chain, but the connection's next lean turn rests on it.
    rig.log.truncate(3);
    rig.turn(0, &[(1, b"another history")], &[]);
    assert!(rig.conns[0].open);
    let number = rig.close(&[], &[]);
    rig.feed(0, &lean(&rig, number));
    assert_eq!(rig.played, [0, 1, 2, 3]);
    assert!(!rig.conns[0].open);
}

#[test]
fn a_match_that_has_ended_short_of_the_clients_turn_is_a_split() {
    let mut rig = Rig::playing(3);
    rig.bye(0, ironfield_protocol::client::CloseReason::Ended);
    assert_eq!(rig.notices.last(), Some(&Notice::Failed(Failure::BrokenChain { turn: 3 })));
}

#[test]
fn a_game_is_told_of_a_cut_off_and_of_the_turns_that_were_kept() {
    let mut rig = Rig::playing(3);
    let why = ironfield_protocol::client::CloseReason::Ended;
    rig.say(0, ServerMessage::Bye { why, detail: &ironfield_protocol::client::cut_off_detail(2) });
    assert_eq!(rig.notices.last(), Some(&Notice::Failed(Failure::CutOff { turns: 2 })));
    assert!(rig.session.is_over() && !rig.notices.contains(&Notice::Ended));
}

#[test]
fn a_game_is_told_of_a_cut_off_that_kept_no_turn_though_it_gets_no_welcome() {
    let mut rig = Rig::playing(3);
    rig.hang_up(0);
    let why = ironfield_protocol::client::CloseReason::Ended;
    rig.say(1, ServerMessage::Bye { why, detail: &ironfield_protocol::client::cut_off_detail(0) });
    assert_eq!(rig.notices.last(), Some(&Notice::Failed(Failure::CutOff { turns: 0 })));
}

#[test]
fn a_report_rides_on_an_input_but_does_not_wait_long_or_at_the_end() {
    let mut rig = Rig::playing(3);
    assert_eq!(rig.conns[0].reported_turns(), [0u32; 0]);
    rig.send(b"a");
    assert_eq!(rig.conns[0].reported_turns(), [0]);
    rig.live(0, 14);
    assert_eq!(rig.conns[0].reported_turns(), [0]);
    rig.live(0, 1);
    assert_eq!(rig.conns[0].reported_turns(), [0, 10]);
    rig.turn(0, &[], &[Event::Ending { reason: EndReason::Requested }]);
    assert_eq!(rig.conns[0].reported_turns(), [0, 10, 18]);
}

#[test]
fn a_replay_reports_and_vouches_only_for_its_end() {
    let mut rig = Rig::new(Some(SEAT));
    for number in 0..6010 {
        rig.close(&[], &[Event::SnapshotDue][..usize::from(number % 600 == 0)]);
    }
    rig.welcome(0);
    rig.deliver(0, 0);
    let vouch = |action| if let Action::Vouch(claim) = action { Some(claim.turn) } else { None };
    let vouched: Vec<_> = rig.conns[0].actions().into_iter().filter_map(vouch).collect();
    assert_eq!(
        (vouched, rig.conns[0].reported_turns()),
        (vec![4800, 5400, 6000], vec![5970, 5980, 5990])
    );
    assert_eq!(rig.conns[0].actions().last(), Some(&Action::Ready));
}

#[test]
fn a_slow_game_keeps_its_edge_and_still_reports() {
    let mut rig = far_behind(Some(SEAT));
    rig.live(0, 30);
    rig.playing = true;
    rig.settle();
    rig.live(0, 10);
    assert_eq!(rig.conns.len(), 1);
    assert!(rig.conns[0].reported_turns().starts_with(&[0, 10, 20]));
}

#[test]
fn no_bytes_from_an_edge_cause_a_panic_or_a_wrong_turn() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let (mut rig, mut wire) = (Rig::playing(2), Vec::new());
        for seq in 0..4 {
            let number = rig.close(&[(seq, b"order")], &[Event::Joined { seat: SEAT }]);
            frame::put(&mut wire, &ServerMessage::Turn(&rig.log[number]));
        }
        for _ in 0..rng.usize(1..4) {
            let at = rng.usize(..wire.len());
            wire[at] = if rng.bool() { rng.u8(..12) } else { rng.u8(..) };
        }
        rig.feed(0, &wire);
        assert_eq!(rig.world, Some(rig.world_after(rig.played.len() - 1)));
    }
}

#[test]
fn a_client_stops_when_it_is_told_that_its_next_turn_is_lost() {
    use ironfield_protocol::client::{CloseReason, ServerMessage};
    let mut rig = Rig::playing(3);
    rig.say(0, ServerMessage::Bye { why: CloseReason::Unreachable, detail: "turns lost: turn 3" });
    assert_eq!(rig.notices.last(), Some(&Notice::Failed(Failure::TurnsLost)));
}

/// A client whose game has a MiB of turns to play.
fn far_behind(seat: Option<ironfield_protocol::Seat>) -> Rig {
    let mut rig = Rig::new(seat);
    rig.welcome(0);
    rig.playing = false;
    for _ in 0..1024 {
        rig.turn(0, &[(0, &[0; 1000])], &[]);
    }
    rig
}

#[test]
fn a_slow_game_that_loses_its_edge_takes_its_seat_at_another() {
    let mut rig = far_behind(Some(SEAT));
    rig.hang_up(0);
    assert!(rig.conns.len() == 2 && rig.session.wants_bytes());
    rig.welcome(1);
    let seq = rig.send(b"go");
    assert_eq!(rig.conns[1].input_seqs(), [seq]);
}

#[test]
fn a_slow_game_replaces_an_edge_that_has_gone_silent() {
    for seat in [Some(SEAT), None] {
        let mut rig = far_behind(seat);
        rig.wait(1000);
        assert!(rig.conns.len() > 1, "it has stayed with a dead edge");
    }
}

#[test]
fn a_game_that_stops_playing_holds_a_bounded_number_of_turns_and_misses_none() {
    let config = ironfield_client::Config { from_seed: true, ..Default::default() };
    let mut rig = Rig::configured(None, config);
    // Traces would keep a second copy of each turn.
    rig.session = ironfield_client::Session::new(rig.now, crate::rig::pass(None), config);
    rig.conns.clear();
    rig.settle();
    rig.welcome(0);
    rig.playing = false;
    let (mut link, mut count, payload) = (Link::genesis(&rig.spec), 0, vec![0; 256 << 10]);
    while rig.conns[0].open {
        assert!(count < 2600, "it holds over 650 MiB");
        let (mut turn, mut bytes) = (Vec::new(), Vec::new());
        let mut writer = TurnWriter::new(&mut turn, count);
        writer.input(Input { seat: SEAT, seq: count, payload: &payload });
        (link, count) = (writer.finish(link), count + 1);
        frame::put(&mut bytes, &ServerMessage::Turn(&turn));
        rig.feed(0, &bytes);
    }
    rig.wait(2000);
    assert_eq!(rig.conns.len(), 1);
    while rig.session.next_request(rig.now).is_some() {}
    rig.wait(20);
    assert_eq!((rig.session.played_turns(), rig.conns[1].start()), (count, Start::Turn(count)));
}

#[test]
fn nothing_is_guessed_in_a_pause_that_began_while_the_player_was_away() {
    let turns_ahead = |rig: &mut Rig| {
        while rig.session.next_guess(rig.now).is_some() {}
        rig.session.prediction_stats().turns_ahead
    };
    let mut rig = Rig::playing(1);
    turns_ahead(&mut rig);
    rig.live(0, 3);
    rig.wait(150);
    assert!(turns_ahead(&mut rig) > 0);
    rig.hang_up(0);
    let paused = rig.close(&[], &[Event::Paused]);
    rig.welcome(1);
    rig.deliver(1, paused);
    rig.wait(300);
    assert_eq!((rig.played.len(), turns_ahead(&mut rig)), (paused + 1, 0));
}
