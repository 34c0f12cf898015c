//! What a leader does about a revoked pass, whatever an edge that has not heard of it sends.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, CallId, Input, Order, Reply};
use ironfield_protocol::client::Action;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{InputSeq, MatchId, NodeId, PassGeneration, Seat};

const FEED: FeedId = FeedId(1000);
const SEAT: Seat = Seat(0);

fn reissue(room: MatchId) -> Call {
    let order =
        Order::Reissue { seat: SEAT, generation: PassGeneration(1), player: None, token: 1 };
    Call::Officiate(room, order)
}

fn open(cell: &mut Cell, leader: NodeId, match_id: MatchId) {
    cell.tell(leader, &ToHost::Open { feed: FEED, match_id, from: None, urgency: Urgency::Player });
}

fn attach(generation: u32) -> ToHost<'static> {
    let generation = PassGeneration(generation);
    ToHost::Attach {
        feed: FEED,
        seat: SEAT,
        conn: generation.0.into(),
        epoch: None,
        generation,
        next_turn: None,
        login: None,
        link: None,
    }
}

fn input(seq: InputSeq) -> ToHost<'static> {
    ToHost::Act {
        feed: FEED,
        seat: SEAT,
        action: Action::Input { seq, payload: &[], not_before: 0 },
    }
}

fn forward(generation: u32, seq: InputSeq, payload: &[u8]) -> ToHost<'_> {
    let generation = PassGeneration(generation);
    ToHost::Forward {
        feed: FEED,
        seat: SEAT,
        generation,
        action: Action::Input { seq, payload, not_before: 0 },
    }
}

/// A match whose first seat has had input 1 saved.
fn playing() -> (Cell, MatchId, [NodeId; 3]) {
    let mut cell = Cell::new(3);
    let (room, hosts) = cell.play();
    cell.run_ms(4000);
    open(&mut cell, hosts[0], room);
    [attach(0), input(1)].iter().for_each(|message| cell.tell(hosts[0], message));
    cell.run_ms(300);
    (cell, room, hosts)
}

#[test]
fn no_leader_takes_anything_from_a_revoked_pass_or_from_its_standby() {
    takes_no_input_and_gives_no_seat();
    takes_nothing_in_the_substitutes_name(false);
    takes_nothing_in_the_substitutes_name(true);
}

/// The old pass says all that a client can, while a substitute holds its seat through another feed.
fn takes_nothing_in_the_substitutes_name(after_a_failover: bool) {
    let (mut cell, room, [mut leader, successor, _]) = playing();
    cell.call(leader, reissue(room)).unwrap();
    if after_a_failover {
        cell.stop(std::mem::replace(&mut leader, successor));
        cell.run_ms(2000);
        open(&mut cell, leader, room);
    }
    let (feed, rival) = (FeedId(1001), Seat(1));
    cell.tell(leader, &ToHost::Open { feed, match_id: room, from: None, urgency: Urgency::Player });
    for (seat, generation) in [(SEAT, PassGeneration(1)), (rival, PassGeneration(0))] {
        cell.tell(
            leader,
            &ToHost::Attach {
                feed,
                seat,
                conn: 7,
                epoch: None,
                generation,
                next_turn: None,
                login: None,
                link: None,
            },
        );
    }
    let status = |cell: &mut Cell| {
        cell.run_ms(3000);
        let Ok(Reply::Status(mut status)) = cell.call(leader, Call::Inspect(room)) else {
            panic!()
        };
        // Leave out what moves on with time, and with the honest reports.
        status.room.turns = 0;
        status.room.seats.iter_mut().for_each(|it| (it.lagging, it.reported_turn) = (false, None));
        status
    };
    let before = status(&mut cell);
    let due_turn = |cell: &Cell| (cell.turns.len() as u32 - 1) / 10 * 10;
    let report =
        |cell: &Cell, hash: u64| Action::Report { turn: due_turn(cell), hash: hash.into() };
    let act = |feed, seat, action| ToHost::Act { feed, seat, action };

    let forged = [report(&cell, 666), Action::WantPause(true), Action::Finish, Action::Leave];
    for action in forged {
        cell.tell(leader, &attach(0));
        cell.tell(leader, &act(FEED, SEAT, action));
        let generation = PassGeneration(0);
        cell.tell(leader, &ToHost::Forward { feed: FEED, seat: SEAT, generation, action });
    }
    cell.tell(
        leader,
        &ToHost::Outcome {
            feed: FEED,
            seat: SEAT,
            outcome: b"forged",
            is_early: false,
            played: None,
        },
    );
    cell.tell(leader, &ToHost::Detach { feed: FEED, seat: SEAT, conn: 7, silent_ms: 0 });
    for seat in [SEAT, rival] {
        cell.tell(leader, &act(feed, seat, report(&cell, 1)));
    }
    assert_eq!(status(&mut cell), before);

    // The same report and outcome do count when the substitute sends them.
    for (seat, hash) in [(SEAT, 666), (rival, 1)] {
        cell.tell(leader, &act(feed, seat, report(&cell, hash)));
    }
    cell.tell(
        leader,
        &ToHost::Outcome { feed, seat: SEAT, outcome: b"honest", is_early: false, played: None },
    );
    let after = status(&mut cell);
    assert_eq!(after.room.divergences.len(), 1);
    assert_eq!(after.result.unwrap().seats[0].outcome.as_ref().unwrap().0, b"honest");
}

fn takes_no_input_and_gives_no_seat() {
    let (mut cell, room, [leader, successor, _]) = playing();
    cell.call(leader, reissue(room)).unwrap();
    let try_the_old_pass = |cell: &mut Cell, host| {
        for message in [input(2), forward(0, 2, b"old"), attach(0), input(2)] {
            cell.tell(host, &message);
        }
        cell.run_ms(300);
    };
    try_the_old_pass(&mut cell, leader);
    cell.stop(leader);
    cell.run_ms(2000);
    open(&mut cell, successor, room);
    try_the_old_pass(&mut cell, successor);
    cell.tell(successor, &forward(1, 2, b"new"));
    cell.run_ms(300);

    let inputs = cell.turns.iter().flat_map(|(_, turn)| Turn::parse(turn).unwrap().inputs());
    let inputs: Vec<_> = inputs.map(|input| (input.seq, input.payload)).collect();
    assert_eq!(inputs, [(1, &b""[..]), (2, b"new")]);
    assert_eq!(cell.attached.len(), 1);
    assert_eq!(cell.revoked.iter().filter(|&&feed| feed == FEED).count(), 2);
}

#[test]
fn edges_hear_of_a_revocation_only_once_it_is_saved() {
    let (mut cell, room, [leader, followers @ ..]) = playing();
    cell.stalled.extend(followers);
    cell.give(leader, Input::Call(CallId(0), reissue(room)));
    cell.run_ms(20);
    assert_eq!(cell.revoked, []);
    cell.release();
    cell.next_reply().unwrap();
    assert!(cell.revoked.contains(&FEED));
}

#[test]
fn a_leader_gives_receipts_and_confirms_only_while_it_can_save_even_in_a_pause() {
    let (mut cell, room, [leader, followers @ ..]) = playing();
    cell.call(leader, Call::Officiate(room, Order::Pause { limit_s: 60, after: 0 })).unwrap();
    for is_cut_off in [false, false, true] {
        cell.cut_off.extend(followers.into_iter().filter(|_| is_cut_off));
        let action = Action::Report { turn: 0, hash: 7.into() };
        cell.tell(leader, &ToHost::Act { feed: FEED, seat: SEAT, action });
        cell.run_ms(150);
        cell.tell(leader, &ToHost::Confirm { feed: FEED });
        cell.run_ms(150);
    }
    assert_eq!((&cell.receipts[..], cell.confirmations), (&[1, 2][..], 2));
}

#[test]
fn an_edge_hears_of_a_departure_in_a_pause_only_once_it_is_saved() {
    let (mut cell, room, [leader, followers @ ..]) = playing();
    cell.call(leader, Call::Officiate(room, Order::Pause { limit_s: 60, after: 0 })).unwrap();
    cell.run_ms(200);
    cell.stalled.extend(followers);
    cell.tell(leader, &ToHost::Act { feed: FEED, seat: SEAT, action: Action::Leave });
    cell.run_ms(150);
    assert_eq!(cell.departures, 0);
    cell.release();
    cell.run_ms(300);
    assert_eq!(cell.departures, 1);
}

#[test]
fn a_follower_tells_of_a_revocation_once_and_ahead_of_the_later_turns_that_it_relays() {
    for is_relaying_already in [true, false] {
        let (mut cell, room, [leader, follower, _]) = playing();
        let from = cell.turns.len();
        if is_relaying_already {
            cell.ask_for_relay(follower, room, from);
        }
        let Ok(Reply::Status(status)) = cell.call(leader, reissue(room)) else { panic!("refused") };
        cell.run_ms(500);
        cell.ask_for_relay(follower, room, from);
        cell.run_ms(500);
        let [relayed] = cell.relayed_before_revocations[..] else { panic!("not told once") };
        assert!(from + relayed <= status.room.turns as usize && relayed < cell.relayed.len());
    }
}

#[test]
fn nobody_is_attached_to_an_open_seat() {
    let (mut cell, leader) = (Cell::new(3), NodeId(1));
    let Ok(Reply::Id(room)) = cell.call(leader, Call::Allocate) else { panic!("no id") };
    let mut create = create_call(room, Default::default());
    let Call::Create { registration, .. } = &mut create else { unreachable!() };
    registration.players = vec![String::new(), "bob".into()];
    cell.call(leader, create).unwrap();
    open(&mut cell, leader, room);
    (0..2).for_each(|generation| cell.tell(leader, &attach(generation)));
    cell.run_ms(200);
    assert_eq!((cell.attached.len(), cell.displaced.len()), (0, 2));
}

#[test]
fn a_signal_does_not_wait_for_a_turn() {
    let (mut cell, room, [leader, ..]) = playing();
    cell.call(
        leader,
        Call::Officiate(room, Order::Pause { limit_s: 60, after: Default::default() }),
    )
    .unwrap();
    cell.run_ms(1000);

    let to = [SEAT].into_iter().collect();
    cov_mark::check_count!(signal_is_passed_on, 5);
    for _ in 0..5 {
        cell.tell(leader, &ToHost::Signal { feed: FEED, seat: SEAT, to, payload: b"hi" });
        cell.run_ms(30);
    }
    cell.run_ms(40);
}

#[test]
fn a_deposed_leader_passes_on_no_signal_of_a_revoked_pass() {
    let (mut cell, room, [deposed, successor, _]) = playing();
    let frozen = cell.set_aside(deposed);
    cell.run_ms(2000);
    cell.call(successor, reissue(room)).unwrap();
    cell.cut_off.insert(deposed);
    cell.wake(deposed, frozen);

    let to = [SEAT].into_iter().collect();
    cov_mark::check_count!(signal_is_passed_on, 0);
    cell.tell(deposed, &ToHost::Signal { feed: FEED, seat: SEAT, to, payload: b"hello" });
    cell.run_ms(1000);
}
