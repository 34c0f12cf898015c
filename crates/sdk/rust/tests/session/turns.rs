use crate::rig::{Rig, SEAT};
use ironfield_protocol::client::{Action, ServerMessage};
use ironfield_protocol::frame;
use ironfield_protocol::turn::Event;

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
fn a_slow_game_stops_reading_keeps_its_edge_and_still_reports() {
    let mut rig = Rig::playing(0);
    rig.playing = false;
    while rig.session.wants_bytes() {
        rig.turn(0, &[(0, &[0; 1000])], &[]);
    }
    rig.wait(3000);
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
