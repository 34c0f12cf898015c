use crate::rig::{Rig, SEAT, WITH_JOIN};
use ironfield_client::{Failure, Notice, SendError, Trace, claim};
use ironfield_protocol::client::{Action, ClientMessage, ServerMessage, SnapshotHeader, Start};
use ironfield_protocol::turn::{Divergence, Event};
use ironfield_protocol::{Seat, SeatSet, StateHash};

fn spectator() -> Rig {
    let mut rig = Rig::new(None);
    (0..100).for_each(|seq| _ = rig.close(&[(seq, b"order")], &[]));
    rig
}

/// Serves `state` on the newest connection under a claim of `hash` and of the bytes `claimed`.
pub fn serve(rig: &mut Rig, turn: usize, hash: StateHash, claimed: &[u8], state: &[u8]) {
    let (conn, packed) = (rig.newest(), lz4_flex::block::compress(state));
    let (claim, link) = (claim(turn as u32, hash, claimed), rig.link_before(turn + 1));
    rig.welcome(conn);
    rig.say(
        conn,
        ServerMessage::Snapshot(SnapshotHeader { claim, link, packed_len: packed.len() as u32 }),
    );
    packed.chunks(16_384).for_each(|chunk| rig.say(conn, ServerMessage::Chunk(chunk)));
    rig.deliver(conn, turn + 1);
}

fn flag(rig: &Rig, turn: usize) -> Event {
    let hash = rig.world_after(turn).hash();
    let hashes = vec![(Seat(0), hash), (Seat(1), StateHash([9; 8])), (Seat(2), hash)];
    Event::Diverged(Divergence { turn: turn as u32, minority: SeatSet::from_bits(0b010), hashes })
}

#[test]
fn a_joiner_plays_on_from_a_snapshot() {
    let mut rig = spectator();
    let world = rig.world_after(80);
    rig.playing = false;
    serve(&mut rig, 80, world.hash(), &world.encode(), &world.encode());
    rig.playing = true;
    rig.settle();
    rig.turn(0, &[], &[flag(&rig, 90)]);
    assert_eq!((rig.played[0], &rig.world), (81, &Some(rig.world_after(100))));
    assert!(rig.notices.contains(&Notice::CaughtUp));
    assert_eq!(rig.conns[0].messages()[1..], [ClientMessage::Loaded { turn: 80 }]);
    assert!(matches!(rig.traces[2], Trace::Snapshot { hash, .. } if hash == Some(world.hash())));
}

#[test]
fn a_player_whose_snapshot_has_skipped_its_left_is_told() {
    let mut rig = Rig::new(Some(SEAT));
    (0..100).for_each(|_| _ = rig.close(&[], &[]));
    let world = rig.world_after(80);
    serve(&mut rig, 80, world.hash(), &world.encode(), &world.encode());
    rig.say(0, ServerMessage::Departure { turn: 100 });
    assert_eq!(rig.session.send(rig.now, b"a"), Err(SendError::Over));
    rig.session.leave(rig.now);
    rig.settle();
    assert_eq!(rig.notices.last(), Some(&Notice::Ended));
}

#[test]
fn each_kind_of_bad_snapshot_leads_to_an_older_one_and_then_to_the_log() {
    let mut rig = spectator();
    let worlds = |rig: &Rig, turn| {
        let (true_world, mut forged) = (rig.world_after(turn), rig.world_after(turn));
        forged.corrupt();
        (true_world, forged)
    };
    let (world, forged) = worlds(&rig, 80);
    serve(&mut rig, 80, world.hash(), &world.encode(), &forged.encode());
    assert_eq!((rig.conns[1].start(), &rig.world), (Start::Snapshot { before: 80 }, &None));

    let (world, forged) = worlds(&rig, 60);
    serve(&mut rig, 60, world.hash(), &forged.encode(), &forged.encode());
    assert_eq!((rig.conns[2].start(), rig.played.len()), (Start::Snapshot { before: 60 }, 0));

    // This one is sound in itself. Only a later hash gives it away.
    let (_, forged) = worlds(&rig, 40);
    serve(&mut rig, 40, forged.hash(), &forged.encode(), &forged.encode());
    rig.turn(2, &[], &[flag(&rig, 90)]);
    assert_eq!(rig.conns[3].start(), Start::Turn(0));

    rig.welcome(3);
    rig.deliver(3, 0);
    assert_eq!(rig.world, Some(rig.world_after(100)));
}

#[test]
fn a_snapshot_is_given_up_if_its_own_turn_is_disputed_however_late_and_even_in_a_tie() {
    let mut rig = spectator();
    let (true_hash, mut forged) = (rig.world_after(80).hash(), rig.world_after(80));
    forged.corrupt();
    serve(&mut rig, 80, forged.hash(), &forged.encode(), &forged.encode());
    rig.live(0, 200);
    let hashes =
        (0..).map(Seat).zip([forged.hash(), forged.hash(), true_hash, true_hash]).collect();
    rig.turn(0, &[], &[Event::Diverged(Divergence { turn: 80, minority: SeatSet::EMPTY, hashes })]);
    assert!(rig.notices.contains(&Notice::SnapshotRejected { turn: 80 }));
}

#[test]
fn a_snapshot_is_named_on_each_connection_and_given_up_when_it_is_withdrawn() {
    let mut rig = spectator();
    let world = rig.world_after(80);
    serve(&mut rig, 80, world.hash(), &world.encode(), &world.encode());
    rig.hang_up(0);
    rig.welcome(1);
    assert_eq!(rig.conns[1].messages()[1..], [ClientMessage::Loaded { turn: 80 }]);
    rig.say(1, ServerMessage::Withdrawn { turn: 80 });
    assert!(rig.notices.contains(&Notice::SnapshotRejected { turn: 80 }));
    assert_eq!(rig.conns[2].start(), Start::Snapshot { before: 100 });
}

/// The edge may send the rest of the match with its `Welcome`, and then no later word is in time.
#[test]
fn a_snapshot_is_named_before_the_welcome() {
    let mut rig = spectator();
    let world = rig.world_after(80);
    serve(&mut rig, 80, world.hash(), &world.encode(), &world.encode());
    rig.hang_up(0);
    assert_eq!(rig.conns[1].messages()[1..], [ClientMessage::Loaded { turn: 80 }]);
}

#[test]
fn a_joiner_asks_at_once_to_be_told_if_its_snapshot_is_withdrawn() {
    assert_eq!(Rig::new(None).conns[0].all_messages().last(), Some(&WITH_JOIN));
}

#[test]
fn a_split_is_not_blamed_on_a_snapshot_that_later_turns_have_followed() {
    let mut rig = spectator();
    let world = rig.world_after(80);
    serve(&mut rig, 80, world.hash(), &world.encode(), &world.encode());
    rig.hang_up(0);
    rig.log.truncate(98);
    (0..3).for_each(|_| _ = rig.close(&[], &[]));
    for _ in 0..4 {
        rig.wait(100);
        rig.welcome(rig.newest());
        rig.deliver(rig.newest(), 100);
    }
    assert_eq!(rig.notices.last(), Some(&Notice::Failed(Failure::BrokenChain { turn: 100 })));
}

#[test]
fn a_download_outlasts_a_short_stall_and_each_one_that_is_begun_again_a_longer_one() {
    let mut rig = spectator();
    let (claim, link) = (claim(80, StateHash::default(), &[0; 1000]), rig.link_before(81));
    for (conn, stall_ms) in [1200, 2200, 4200].into_iter().enumerate() {
        rig.welcome(conn);
        rig.say(conn, ServerMessage::Snapshot(SnapshotHeader { claim, link, packed_len: 100 }));
        rig.wait(stall_ms);
        assert_eq!(rig.newest(), conn, "it left after {stall_ms} ms");
        rig.wait(350);
        assert_eq!(rig.newest(), conn + 1, "it stayed at a dead edge");
    }
    rig.welcome(3);
    rig.deliver(3, 0);
    rig.wait(600);
    assert_eq!(rig.newest(), 4, "once turns flow, it is as quick as ever");
}

#[test]
fn a_snapshot_larger_than_the_match_allows_is_not_downloaded() {
    let mut rig = spectator();
    rig.spec.snapshot_bytes_max = 1000;
    serve(&mut rig, 80, StateHash::default(), &[0; 1001], &[0; 1001]);
    assert!(rig.notices.contains(&Notice::SnapshotRejected { turn: 80 }));
    assert!(!rig.traces.iter().any(|trace| matches!(trace, Trace::Snapshot { .. })));
}

#[test]
fn a_game_that_went_wrong_by_itself_is_told_so() {
    let mut rig = Rig::playing(5);
    rig.world.as_mut().unwrap().corrupt();
    rig.live(0, 10);
    rig.turn(0, &[], &[flag(&rig, 10)]);
    assert_eq!((rig.notices.last(), rig.conns.len()), (Some(&Notice::OutOfSync { turn: 10 }), 1));
}

#[test]
fn an_upload_is_paced_by_its_answers_and_lets_inputs_pass() {
    let mut rig = Rig::playing(5);
    rig.turn(0, &[], &[Event::SnapshotDue]);
    rig.say(0, ServerMessage::UploadWanted { turn: 5 });
    let uploaded = |rig: &Rig| -> Vec<u8> {
        let bytes =
            |action| if let Action::Upload { bytes, .. } = action { bytes } else { &[][..] };
        rig.conns[0].actions().into_iter().flat_map(bytes).copied().collect()
    };
    // Slow answers mean a queue on the way, so only one chunk may be ahead of an input.
    for answered in 0..5 {
        let seq = rig.send(b"a");
        assert_eq!(uploaded(&rig).len(), (answered + 1) * 8192);
        assert_eq!(rig.conns[0].input_seqs().last(), Some(&seq));
        rig.wait(100);
        rig.say(0, ServerMessage::Pong { token: 1 });
    }
    for answered in 5.. {
        let messages = rig.conns[0].messages();
        if messages.iter().filter(|sent| matches!(sent, ClientMessage::Ping { .. })).count()
            == answered
        {
            break;
        }
        rig.say(0, ServerMessage::Pong { token: 1 });
    }
    let state = rig.world_after(5).encode();
    assert_eq!(lz4_flex::block::decompress(&uploaded(&rig), state.len()).unwrap(), state);
}

#[test]
fn snapshots_are_kept_for_as_long_as_a_delayed_spectator_could_want_them() {
    let mut rig = Rig::new(Some(SEAT));
    (rig.spec.snapshot_every_turns, rig.spec.spectator_delay_turns) = (100, 300);
    rig.welcome(0);
    for _ in 0..10 {
        rig.turn(0, &[], &[Event::SnapshotDue]);
        rig.live(0, 99);
    }
    rig.say(0, ServerMessage::UploadWanted { turn: 300 });
    assert_eq!(rig.conns[0].actions().last(), Some(&Action::CannotUpload { turn: 300 }));
    rig.say(0, ServerMessage::UploadWanted { turn: 400 });
    assert!(matches!(rig.conns[0].actions().last(), Some(Action::Upload { turn: 400, .. })));
}

/// A player that has played turn 10 of a match with this many seats.
fn after_turn_10(seats: u8) -> Rig {
    let mut rig = Rig::new(Some(SEAT));
    rig.spec.seats = seats;
    rig.welcome(0);
    rig.live(0, 11);
    rig
}

/// The notices of a player whose hash of turn 10 is `votes[1]`, when the room flags these votes.
fn notices_of_a_split(votes: &[u8], turns_later: u32) -> Vec<Notice> {
    let mut rig = after_turn_10(votes.len() as u8);
    let own = rig.world_after(10).hash();
    let hash = |vote| if vote == votes[SEAT.index()] { own } else { StateHash([vote; 8]) };
    let hashes = Vec::from_iter(votes.iter().copied().map(hash));
    rig.live(0, turns_later);
    rig.notices.clear();
    rig.turn(0, &[], &[crate::resync::flag(10, &hashes)]);
    rig.notices
}

#[test]
fn every_player_outside_a_majority_is_told_even_if_there_is_none_or_the_flag_is_late() {
    for turns_later in [0, 300] {
        for votes in [&[1, 2][..], &[1, 2, 3], &[1, 1, 2, 2], &[1, 1, 2, 3], &[2, 1, 2]] {
            let notices = notices_of_a_split(votes, turns_later);
            let told = [Notice::OutOfSync { turn: 10 }, Notice::Resyncing];
            assert_eq!(notices, told[..1 + usize::from(votes == [2, 1, 2])], "{votes:?}");
        }
        assert_eq!(notices_of_a_split(&[1, 1, 2], turns_later), []);
    }
}

#[test]
fn every_hello_names_version_3() {
    let mut rig = Rig::playing(3);
    rig.wait(600);
    for conn in &rig.conns[..2] {
        assert!(matches!(conn.messages()[0], ClientMessage::Hello { version: 3, .. }));
    }
}

#[test]
fn a_joiner_is_told_of_an_old_flag_unless_it_was_raised_before_the_match_started_again() {
    for is_resumed in [false, true] {
        let mut rig = Rig::new(Some(SEAT));
        rig.spec.seats = 2;
        (0..11).for_each(|_| _ = rig.close(&[], &[]));
        let hashes = vec![(Seat(0), 1.into()), (SEAT, rig.world_after(10).hash())];
        rig.close(
            &[],
            &[Event::Diverged(Divergence { turn: 10, minority: SeatSet::EMPTY, hashes })],
        );
        rig.welcome(0);
        for turn in rig.log.clone() {
            rig.say(0, ServerMessage::Turn(&turn));
        }
        assert!(rig.notices.contains(&Notice::CaughtUp));
        let started = [Event::Started { present: SeatSet::all(2) }];
        rig.turn(0, &[], &started[..usize::from(is_resumed)]);
        assert_eq!(rig.notices.contains(&Notice::OutOfSync { turn: 10 }), !is_resumed);
    }
}

#[test]
fn a_seat_that_gave_two_hashes_counts_once_and_backs_neither() {
    let is_told = |votes: &[(u8, u8)]| {
        let mut rig = after_turn_10(votes.last().unwrap().0 + 1);
        let own = rig.world_after(10).hash();
        let hash = |vote| if vote == 1 { own } else { StateHash([vote; 8]) };
        let hashes = votes.iter().map(|&(seat, vote)| (Seat(seat), hash(vote))).collect();
        let flag = Divergence { turn: 10, minority: SeatSet::EMPTY, hashes };
        rig.turn(0, &[], &[Event::Diverged(flag)]);
        rig.notices.contains(&Notice::OutOfSync { turn: 10 })
    };
    assert!(!is_told(&[(0, 1), (1, 1), (2, 2), (2, 3)]), "two seats of three are a majority");
    assert!(is_told(&[(0, 1), (0, 2), (1, 1)]), "a duel has none");
}
