//! A game whose world goes wrong: its parts, and its reload.

use crate::rig::{Rig, SEAT};
use crate::snapshots::serve;
use ironfield_client::{Config, Notice, PartsError};
use ironfield_protocol::client::{Action, Aside, ServerMessage, Start};
use ironfield_protocol::turn::{Divergence, EndReason, Event};
use ironfield_protocol::{Seat, SeatSet, StateHash, parts};

/// Spoils the world, and plays to the next hash turn. Returns that turn, the true hash and the game's own.
fn go_wrong(rig: &mut Rig) -> (u32, StateHash, StateHash) {
    rig.world.as_mut().unwrap().corrupt();
    let turn = rig.log.len().next_multiple_of(10);
    rig.live(rig.newest(), (turn + 1 - rig.log.len()) as u32);
    (turn as u32, rig.world_after(turn).hash(), rig.world.as_ref().unwrap().hash())
}

/// Like `Rig::playing(5)`, in a match of so many seats.
fn playing_among(seats: u8) -> Rig {
    let mut rig = Rig::new(Some(SEAT));
    rig.spec.seats = seats;
    rig.welcome(0);
    rig.live(0, 5);
    rig
}

pub fn flag(turn: u32, hashes: &[StateHash]) -> Event {
    let count = |hash| hashes.iter().filter(|&&it| it == hash).count();
    let majority = hashes.iter().copied().find(|&it| 2 * count(it) > hashes.len());
    let hashes = Vec::from_iter((0..).map(Seat).zip(hashes.iter().copied()));
    let outvoted = hashes.iter().filter(|it| majority.is_some_and(|hash| hash != it.1));
    Event::Diverged(Divergence { turn, minority: outvoted.map(|it| it.0).collect(), hashes })
}

fn serve_the_truth(rig: &mut Rig, turn: usize) {
    let world = rig.world_after(turn);
    serve(rig, turn, world.hash(), &world.encode(), &world.encode());
}

/// It was outvoted at turn 10, and has loaded the snapshot of turn 11.
fn reloaded() -> Rig {
    let mut rig = Rig::playing(5);
    let (turn, truth, own) = go_wrong(&mut rig);
    rig.turn(0, &[], &[flag(turn, &[truth, own, truth]), Event::SnapshotDue]);
    assert!(rig.notices.ends_with(&[Notice::OutOfSync { turn }, Notice::Resyncing]));
    assert!(rig.conns[0].actions().iter().any(|it| matches!(it, Action::Vouch(_))));
    rig.live(0, 30);
    rig.send(b"meanwhile");
    rig.say(0, ServerMessage::Receipt { reports: 6 });
    assert_eq!(rig.conns.len(), 1, "the vote may still be open");
    rig.live(0, 1);
    assert_eq!(rig.conns[1].start(), Start::Snapshot { before: 43 });
    serve_the_truth(&mut rig, 11);
    rig
}

#[test]
fn an_outvoted_player_reloads_keeps_its_inputs_and_gives_no_second_hash() {
    let mut rig = reloaded();
    rig.live(1, 30);
    assert_eq!(
        (rig.notices.last(), &rig.world),
        (Some(&Notice::CaughtUp), &Some(rig.world_after(72)))
    );
    assert_eq!((rig.conns[1].input_seqs(), rig.conns[1].reported_turns()), (vec![500], vec![60]));
    rig.say(1, ServerMessage::UploadWanted { turn: 11 });
    assert!(matches!(rig.conns[1].actions().last(), Some(Action::Upload { turn: 11, .. })));
}

#[test]
fn a_world_that_goes_wrong_again_waits_for_a_newer_snapshot() {
    let mut rig = reloaded();
    let (turn, truth, own) = go_wrong(&mut rig);
    rig.turn(1, &[], &[flag(turn, &[truth, own, truth])]);
    rig.live(1, 100);
    assert_eq!(rig.conns.len(), 2);
    rig.turn(1, &[], &[Event::SnapshotDue]);
    rig.live(1, 31);
    serve_the_truth(&mut rig, 152);
    assert_eq!(rig.world, Some(rig.world_after(183)));
}

#[test]
fn nobody_reloads_in_a_duel_or_off_the_record_or_for_a_majority_that_was_only_quick() {
    for case in 0..3 {
        let mut rig = playing_among(if case == 0 { 2 } else { 3 });
        let (turn, other, own) = go_wrong(&mut rig);
        let flags: &[&[_]] = match case {
            0 => &[&[other, own]],
            1 => &[&[other, other, other]],
            _ => &[&[other, own, other], &[other, own, other, own, own]],
        };
        flags.iter().for_each(|it| rig.turn(0, &[], &[flag(turn, it), Event::SnapshotDue]));
        rig.live(0, 100);
        assert!(rig.notices.contains(&Notice::OutOfSync { turn }));
        assert_eq!(rig.conns.len(), 1, "case {case}");
        assert_ne!(rig.notices.last(), Some(&Notice::Resyncing));
    }
}

#[test]
fn a_joiner_forgets_an_old_flag_that_later_reports_overturned_and_no_other() {
    for has_another in [false, true] {
        let (mut rig, other) = (Rig::new(None), 1.into());
        (0..21).for_each(|_| _ = rig.close(&[], &[]));
        let own = rig.world_after(10).hash();
        rig.close(&[], &[flag(10, &[other, own, other]), Event::SnapshotDue]);
        rig.close(&[], &[flag(20, &[other, other])][..has_another.into()]);
        rig.close(&[], &[flag(10, &[other, own, other, own, own])]);
        rig.welcome(0);
        rig.deliver(0, 0);
        rig.live(0, 1);
        assert!(rig.notices.contains(&Notice::CaughtUp));
        assert!(!rig.notices.contains(&Notice::OutOfSync { turn: 10 }));
        assert_eq!(rig.notices.contains(&Notice::OutOfSync { turn: 20 }), has_another);
        assert_eq!(rig.notices.contains(&Notice::Resyncing), has_another);
    }
}

/// Seats 3 and 4 have each given two hashes, so the room sees no majority. A flag lists only one second hash.
#[test]
fn nobody_reloads_for_a_majority_that_the_room_has_not_recorded() {
    let mut rig = Rig::playing(5);
    let (turn, other, own) = go_wrong(&mut rig);
    let hashes = [(0, other), (1, own), (2, other), (3, other), (4, other), (4, 9.into())];
    let hashes = hashes.map(|(seat, hash)| (Seat(seat), hash)).into();
    let flag = Divergence { turn, minority: SeatSet::EMPTY, hashes };
    rig.turn(0, &[], &[Event::Diverged(flag), Event::SnapshotDue]);
    rig.live(0, 32);
    assert_eq!((rig.conns.len(), rig.notices.last()), (1, Some(&Notice::OutOfSync { turn })));
}

#[test]
fn parts_are_sent_only_when_the_room_asks() {
    let mut rig = Rig::new(Some(SEAT));
    rig.welcome(0);
    rig.live(0, 20);
    assert_eq!(rig.conns[0].asides()[1..], []);
    for turn in [10, 20] {
        let given = [("Einheiten ⚔", u64::from(turn).into()), ("map", 2.into())];
        rig.session.report_parts(turn, 7.into(), &given).unwrap();
        rig.live(0, 1);
    }
    assert_eq!(rig.session.report_parts(30, 7.into(), &[("", 0.into())]), Err(PartsError::BadName));
    assert_eq!(rig.conns[0].asides()[1..], [Aside::HasParts]);
    rig.hang_up(0);
    rig.welcome(1);
    [0, 10].into_iter().for_each(|turn| rig.say(1, ServerMessage::PartsWanted { turn }));
    let [.., Aside::HasParts, Aside::Parts { turn: 10, parts, .. }] = rig.conns[1].asides()[..]
    else {
        panic!("{:?}", rig.conns[1].asides())
    };
    let sent = parts::decode(parts).unwrap();
    assert_eq!((&*sent[0].name, sent[0].hash, sent.len()), ("Einheiten ⚔", 10.into(), 2));
}

#[test]
fn a_majority_of_those_who_have_reported_so_far_puts_no_game_out_of_sync() {
    let mut rig = playing_among(5);
    let (turn, other, own) = go_wrong(&mut rig);
    let hashes = (0..).map(Seat).zip([other, own, other]).collect();
    rig.turn(0, &[], &[Event::Diverged(Divergence { turn, minority: SeatSet::EMPTY, hashes })]);
    rig.live(0, 300);
    assert!(rig.notices.ends_with(&[Notice::CaughtUp, Notice::Disputed { turn }]));
    rig.turn(0, &[], &[flag(turn, &[other, own, other, other])]);
    assert!(rig.notices.contains(&Notice::OutOfSync { turn }));
}

#[test]
fn an_outnumbered_game_is_told_though_a_silent_seat_keeps_the_flag_undecided() {
    let mut rig = Rig::playing(5);
    let (turn, other, own) = go_wrong(&mut rig);
    let hashes = (0..).map(Seat).zip([other, own, other]).collect();
    rig.turn(0, &[], &[Event::Diverged(Divergence { turn, minority: SeatSet::EMPTY, hashes })]);
    (0..30).for_each(|_| rig.turn(0, &[], &[]));
    assert!(rig.notices.contains(&Notice::OutOfSync { turn }));
    assert!(!rig.notices.contains(&Notice::Resyncing));
}

#[test]
fn a_game_is_told_of_a_tie_that_a_silent_seat_never_breaks() {
    let mut rig = Rig::playing(5);
    let (turn, other, own) = go_wrong(&mut rig);
    rig.turn(0, &[], &[flag(turn, &[other, own])]);
    assert_eq!(rig.notices.last(), Some(&Notice::Disputed { turn }));
    rig.turn(0, &[], &[Event::Dropped { seat: Seat(2) }]);
    assert!(rig.notices.contains(&Notice::OutOfSync { turn }));
    assert!(!rig.notices.contains(&Notice::Resyncing));
}

/// Has one quick liar tie with the game, and a third seat back it this many turns later.
fn is_alarmed_by_a_tie(backed_after: u32) -> bool {
    let mut rig = Rig::playing(5);
    let (turn, lie, own) = go_wrong(&mut rig);
    rig.turn(0, &[], &[flag(turn, &[lie, own])]);
    (0..backed_after).for_each(|_| rig.turn(0, &[], &[]));
    rig.turn(0, &[], &[flag(turn, &[lie, own, own])]);
    (0..30).for_each(|_| rig.turn(0, &[], &[]));
    rig.notices.contains(&Notice::OutOfSync { turn })
}

#[test]
fn a_quick_liar_that_ties_with_a_game_does_not_alarm_it() {
    assert!(!is_alarmed_by_a_tie(20));
}

#[test]
fn a_quick_liar_does_not_alarm_a_game_whose_backers_are_very_late() {
    assert!(!is_alarmed_by_a_tie(30), "an honest game was alarmed");
    assert!(!is_alarmed_by_a_tie(1000), "an honest game was alarmed");
}

#[test]
fn seats_that_are_out_of_play_are_not_waited_for() {
    let (left, dropped) = (|| Event::Left { seat: Seat(3) }, || Event::Dropped { seat: Seat(2) });
    for (events, is_told) in [
        (vec![Event::Started { present: SeatSet::all(2) }], true),
        (vec![left(), dropped()], true),
        (vec![left(), dropped(), Event::Joined { seat: Seat(2) }], false),
    ] {
        let mut rig = playing_among(4);
        rig.turn(0, &[], &events);
        let (turn, other, own) = go_wrong(&mut rig);
        rig.turn(0, &[], &[flag(turn, &[other, own])]);
        let told = if is_told { Notice::OutOfSync { turn } } else { Notice::Disputed { turn } };
        assert!(rig.notices.ends_with(&[Notice::CaughtUp, told]), "{events:?}");
    }
}

#[test]
fn two_false_final_hashes_of_five_put_no_game_out_of_sync() {
    let mut rig = playing_among(5);
    rig.turn(0, &[], &[Event::Ending { reason: EndReason::Requested }]);
    let (lie, own) = (1.into(), rig.session.final_hash().unwrap());
    rig.turn(0, &[], &[Event::Ended { hashes: (0..).map(Seat).zip([lie, own, lie]).collect() }]);
    assert!(rig.notices.ends_with(&[Notice::Disputed { turn: 5 }, Notice::Ended]));
}

/// A player that has begun from the snapshot of turn 2, and has caught up.
fn restored(resync: bool) -> Rig {
    let config = Config { resync, standby: false, ..Config::default() };
    let mut rig = Rig::configured(Some(SEAT), config);
    (0..5).for_each(|_| _ = rig.close(&[], &[]));
    serve_the_truth(&mut rig, 2);
    rig.notices.clear();
    rig
}

fn vouched_hashes(rig: &Rig, conn: usize) -> Vec<StateHash> {
    let hash = |it| if let Action::Vouch(claim) = it { Some(claim.hash) } else { None };
    rig.conns[conn].actions().into_iter().filter_map(hash).collect()
}

#[test]
fn a_restored_game_with_resync_off_is_told_and_keeps_its_world_as_evidence() {
    let mut rig = restored(false);
    let (turn, truth, own) = go_wrong(&mut rig);
    rig.turn(0, &[], &[flag(turn, &[truth, own, truth]), Event::SnapshotDue]);
    assert_eq!(rig.notices, [Notice::OutOfSync { turn }]);
    assert_eq!(vouched_hashes(&rig, 0), [rig.world.as_ref().unwrap().hash()]);
}

#[test]
fn a_game_that_blames_its_snapshot_is_told_and_gives_no_second_hash() {
    let mut rig = restored(true);
    let (turn, truth, own) = go_wrong(&mut rig);
    rig.live(0, 8);
    rig.say(0, ServerMessage::Receipt { reports: 1 });
    rig.turn(0, &[], &[flag(turn, &[truth, own, truth])]);
    let rejected = Notice::SnapshotRejected { turn: 2 };
    assert_eq!(rig.notices, [Notice::OutOfSync { turn }, Notice::Resyncing, rejected]);
    serve_the_truth(&mut rig, 1);
    rig.live(1, 20);
    assert_eq!(rig.conns[1].reported_turns(), [30]);
}

#[test]
fn a_world_is_saved_for_the_postmortem_before_its_snapshot_is_blamed() {
    let mut rig = restored(true);
    let (other, own) = (1.into(), rig.world_after(2).hash());
    rig.world.as_mut().unwrap().corrupt();
    rig.turn(0, &[], &[flag(2, &[other, own, other]), Event::SnapshotDue]);
    let wrong = rig.world.as_ref().unwrap().hash();
    serve_the_truth(&mut rig, 1);
    assert_eq!(vouched_hashes(&rig, 1), [wrong]);
}

#[test]
fn a_restored_player_that_is_outvoted_at_the_end_is_told_and_keeps_its_final_hash() {
    let mut rig = restored(true);
    rig.world.as_mut().unwrap().corrupt();
    rig.turn(0, &[], &[Event::Ending { reason: EndReason::Requested }]);
    let (truth, own) = (rig.world_after(5).hash(), rig.session.final_hash().unwrap());
    let hashes = (0..).map(Seat).zip([truth, own, truth]).collect();
    rig.turn(0, &[], &[Event::Ended { hashes }]);
    assert_eq!(rig.notices, [Notice::OutOfSync { turn: 5 }, Notice::Ended]);
    assert_eq!(rig.session.final_hash(), Some(own));
}

#[test]
fn the_final_hash_that_a_player_has_reported_outlives_its_world() {
    let mut rig = restored(true);
    rig.world.as_mut().unwrap().corrupt();
    rig.turn(0, &[], &[Event::Ending { reason: EndReason::Requested }]);
    let reported = rig.session.final_hash().unwrap();
    rig.say(0, ServerMessage::Withdrawn { turn: 2 });
    serve_the_truth(&mut rig, 1);
    assert_eq!(rig.session.final_hash(), Some(reported));
}

#[test]
fn a_reload_that_is_offered_an_old_snapshot_or_none_plays_on_and_asks_again() {
    let mut rig = Rig::playing(5);
    let (turn, truth, own) = go_wrong(&mut rig);
    rig.turn(0, &[], &[flag(turn, &[truth, own, truth]), Event::SnapshotDue]);
    rig.notices.clear();
    let play_until_it_asks = |rig: &mut Rig| {
        let conn = rig.newest();
        while rig.newest() == conn {
            assert!(rig.log.len() < 1000, "it has given up");
            rig.live(conn, 1);
        }
        assert_eq!(rig.conns[conn + 1].start(), Start::Snapshot { before: rig.log.len() as u32 });
    };
    for has_snapshot in [true, false, true, true, false] {
        play_until_it_asks(&mut rig);
        let (seq, turns) = (rig.send(b"meanwhile"), rig.log.len() as u32);
        assert_eq!(rig.session.played_turns(), turns);
        if has_snapshot {
            serve_the_truth(&mut rig, 2);
        } else {
            rig.welcome(rig.newest());
            rig.deliver(rig.newest(), 0);
        }
        assert_eq!(rig.conns[rig.newest()].start(), Start::Turn(turns));
        rig.welcome(rig.newest());
        assert_eq!(rig.conns[rig.newest()].input_seqs().last(), Some(&seq));
        assert_eq!(rig.played, Vec::from_iter(0..turns));
    }
    play_until_it_asks(&mut rig);
    serve_the_truth(&mut rig, 11);
    rig.notices.retain(|it| !matches!(it, Notice::Connected { .. }));
    assert_eq!(rig.notices, [Notice::CaughtUp]);
    assert_eq!(rig.world, Some(rig.world_after(rig.log.len() - 1)));
}

/// An outvoted player that has just been welcomed on the connection on which it asks for a snapshot.
fn asking() -> Rig {
    let mut rig = Rig::playing(5);
    let (turn, truth, own) = go_wrong(&mut rig);
    rig.turn(0, &[], &[flag(turn, &[truth, own, truth]), Event::SnapshotDue]);
    while rig.newest() == 0 {
        rig.live(0, 1);
    }
    rig.welcome(1);
    rig
}

#[test]
fn a_reload_does_not_stand_still_while_its_snapshot_is_uploaded() {
    let mut rig = asking();
    let began = rig.now_ms();
    while rig.newest() == 1 {
        assert!(rig.now_ms() - began < 1500, "the game stands still");
        rig.wait(200);
        rig.say(1, ServerMessage::Alive);
    }
    assert_eq!(rig.conns[2].start(), Start::Turn(rig.log.len() as u32));
}

#[test]
fn a_reload_keeps_asking_for_the_upload_under_way_and_waits_for_it_only_after_a_minute() {
    let mut rig = asking();
    for waits in (1..=10).map(|request| request == 10) {
        let (conn, began) = (rig.newest(), rig.now_ms());
        assert_eq!(rig.conns[conn].start(), rig.conns[1].start());
        assert!(!waits || began > 60_000);
        while rig.newest() == conn && rig.now_ms() - began < 5000 {
            rig.wait(200);
            rig.say(conn, ServerMessage::Alive);
        }
        assert_eq!(rig.newest() == conn, waits);
        if !waits {
            rig.welcome(conn + 1);
            while rig.newest() == conn + 1 {
                rig.live(conn + 1, 1);
            }
            rig.welcome(conn + 2);
        }
    }
}

#[test]
fn a_declined_reload_leaves_no_patience_for_a_silent_edge() {
    let mut declined = asking();
    declined.deliver(1, 0);
    declined.welcome(2);
    let [after_it, usually] = [declined, Rig::playing(5)].map(|mut rig| {
        let conn = rig.newest();
        rig.live(conn, 10);
        let began = rig.now_ms();
        while rig.newest() == conn {
            rig.wait(50);
        }
        rig.now_ms() - began
    });
    assert!(after_it <= usually + 100, "{after_it} ms, and usually {usually}");
}

#[test]
fn a_slow_reload_is_not_reported_as_a_stall_of_the_players_line() {
    let mut rig = Rig::playing(5);
    let (turn, truth, own) = go_wrong(&mut rig);
    rig.turn(0, &[], &[flag(turn, &[truth, own, truth]), Event::SnapshotDue]);
    rig.live(0, 31);
    rig.wait(300);
    serve_the_truth(&mut rig, 11);
    for (wait_ms, stalls) in [(0, 0), (160, 1)] {
        rig.wait(wait_ms);
        rig.live(1, 5);
        rig.send(b"move");
        let asides = rig.conns[1].asides();
        assert_eq!(asides.iter().filter(|it| matches!(it, Aside::Stall(_))).count(), stalls);
    }
}
