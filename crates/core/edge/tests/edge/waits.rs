//! A client that the edge keeps waiting is sent elsewhere within 5 s, and no other client is.

use crate::rig::*;

const NEWEST: Start = Start::Snapshot { before: TurnNumber::MAX };

fn with_snapshot(settings: Settings) -> Rig {
    let mut rig = Rig::with(settings);
    rig.save_empty(1000);
    rig.hosts[0].snapshot = Some((600, vec![1; 400_000]));
    rig
}

fn assert_sent_away_in_time(rig: &mut Rig, client: usize) {
    rig.play(40);
    assert_eq!(rig.clients[client].bye(), None);
    rig.play(9);
    assert_eq!(rig.clients[client].bye(), Some(CloseReason::Overloaded));
}

#[test]
fn a_client_is_sent_away_whichever_answer_the_host_withholds() {
    let withheld: [fn(&ToHost) -> bool; 4] = [
        |it| matches!(it, ToHost::Attach { .. }),
        |it| matches!(it, ToHost::FindSnapshot { .. }),
        |it| matches!(it, ToHost::FetchSnapshot { .. }),
        |it| matches!(it, ToHost::Fetch { .. }),
    ];
    for ignores in withheld {
        let mut rig = with_snapshot(Settings::default());
        rig.hosts[0].ignores = Some(ignores);
        let player = rig.hello(match_id(), Grant::Seat(Seat(0)), NEWEST);
        assert_sent_away_in_time(&mut rig, player);
    }
}

#[test]
fn a_joiner_is_kept_for_as_long_as_the_leader_says_that_its_snapshot_is_coming() {
    let mut rig = with_snapshot(Settings::default());
    let is_query = |it: &ToHost| matches!(it, ToHost::FindSnapshot { .. });
    rig.hosts[0].ignores = Some(is_query);
    let player = rig.hello(match_id(), Grant::Seat(Seat(0)), NEWEST);
    for _ in 0..20 {
        rig.play(5);
        let feed = rig.hosts[0].feed.unwrap();
        let Some(ToHost::FindSnapshot { before, .. }) =
            rig.hosts[0].received().into_iter().find(is_query)
        else {
            panic!("the edge has not asked");
        };
        rig.host_says(0, &ToEdge::StillFinding { feed, before });
    }
    assert_eq!(rig.hosts[0].count(is_query), 1);
    assert_sent_away_in_time(&mut rig, player);
}

#[test]
fn empty_pages_are_no_progress() {
    let mut rig = with_snapshot(Settings::default());
    rig.player(0, 1000);
    rig.wait_ms(50);
    rig.log.clear();
    let viewer = rig.spectator(Start::Turn(0));
    rig.wait_ms(4900);
    assert!(rig.hosts[0].count(|it| matches!(it, ToHost::Fetch { .. })) > 10);
    assert_eq!(rig.clients[viewer].bye(), Some(CloseReason::Overloaded));
}

#[test]
fn a_client_starts_from_the_seed_if_the_cache_stays_too_full_for_its_snapshot() {
    let mut rig = with_snapshot(Settings { snapshot_cache_bytes: 500_000, ..Settings::default() });
    rig.hosts[0].ignores = Some(|it| matches!(it, ToHost::FetchSnapshot { .. }));
    rig.spectator(NEWEST);
    rig.wait_ms(50);
    rig.hosts[0].snapshot = Some((300, vec![2; 400_000]));
    let viewer = rig.spectator(Start::Snapshot { before: 400 });
    rig.play(20);
    // This one keeps the first snapshot in use.
    rig.hosts[0].snapshot = Some((600, vec![1; 400_000]));
    rig.spectator(NEWEST);
    rig.play(29);
    assert_eq!(rig.clients[viewer].turns(), run(0..rig.log.len() as u32));
}

#[test]
fn a_snapshot_that_reaches_the_edge_slowly_is_progress() {
    let mut rig = with_snapshot(Settings::default());
    rig.hosts[0].ignores = Some(|it| matches!(it, ToHost::FetchSnapshot { .. }));
    let viewer = rig.spectator(NEWEST);
    let name = stored(rig.hosts[0].snapshot.clone().unwrap()).name;
    for offset in (0..400_000).step_by(50_000) {
        rig.play(20);
        let feed = rig.hosts[0].feed.unwrap();
        rig.host_says(0, &ToEdge::SnapshotPart { feed, name, offset, bytes: &[1; 50_000] });
    }
    rig.wait_ms(100);
    assert_eq!((rig.clients[viewer].snapshot().len(), rig.clients[viewer].bye()), (400_000, None));
}

#[test]
fn a_slow_reader_and_those_who_are_owed_nothing_are_kept() {
    let mut rig = Rig::new();
    rig.spec.spectator_delay_turns = 1000;
    let [slow, ahead] = [rig.player(0, 0), rig.player(1, 500)];
    let delayed = rig.spectator(NEWEST);
    // The match has not started, then plays for a while, and then stands still.
    rig.wait_ms(5100);
    rig.edge.blocked(rig.now, ConnId(slow));
    rig.play(51);
    rig.wait_ms(5100);
    rig.edge.unblocked(rig.now, ConnId(slow));
    rig.wait_ms(100);
    assert_eq!([slow, ahead, delayed].map(|it| rig.clients[it].bye()), [None; 3]);
    assert_eq!(rig.clients[slow].turns(), run(0..51));
}
