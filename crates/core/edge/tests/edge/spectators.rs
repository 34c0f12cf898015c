use crate::rig::*;

const NEWEST: Start = Start::Snapshot { before: TurnNumber::MAX };

fn delayed(turns: usize) -> Rig {
    let mut rig = Rig::new();
    rig.spec.spectator_delay_turns = 100;
    rig.save_empty(turns);
    rig
}

#[test]
fn the_delay_holds_whatever_is_asked_for_until_the_match_ends() {
    let mut rig = delayed(300);
    rig.hosts[0].snapshot = Some((250, vec![1; 1000]));
    let player = rig.hello(match_id(), Grant::Seat(Seat(0)), NEWEST);
    rig.wait_ms(100);
    let viewers = [Start::Turn(0), Start::Turn(290), NEWEST].map(|start| rig.spectator(start));
    rig.play(10);
    rig.wait_ms(200);
    assert_eq!(rig.clients[player].turns(), run(251..310));
    assert_eq!(viewers.map(|v| rig.clients[v].turns()), [run(0..210), vec![], run(0..210)]);
    assert_eq!(rig.clients[viewers[2]].snapshot(), [0u8; 0]);

    rig.save(|turn| turn.event(Event::Ended { hashes: Vec::new() }));
    rig.wait_ms(300);
    assert_eq!(viewers.map(|v| rig.clients[v].turns()), [run(0..311), run(290..311), run(0..311)]);
}

#[test]
fn a_snapshot_just_inside_the_delay_is_not_shared_with_a_spectator() {
    let mut rig = Rig::new();
    rig.spec.spectator_delay_turns = 10;
    rig.save_empty(300);
    rig.hosts[0].snapshot = Some((290, vec![1; 1000]));
    let (player, viewer) =
        (rig.hello(match_id(), Grant::Seat(Seat(0)), NEWEST), rig.spectator(NEWEST));
    rig.wait_ms(100);
    assert_eq!([player, viewer].map(|client| rig.clients[client].snapshot().len()), [1000, 0]);
}

#[test]
fn a_crowd_costs_the_host_what_one_spectator_does() {
    let asked = |crowd: usize| {
        let mut rig = delayed(1000);
        let packed: Vec<u8> = (0..100_000).map(|i| (i % 251) as u8).collect();
        rig.hosts[0].snapshot = Some((600, packed.clone()));
        let viewers: Vec<usize> = (0..crowd).map(|_| rig.spectator(NEWEST)).collect();
        rig.wait_ms(100);
        rig.play(300);
        rig.wait_ms(200);
        for client in viewers.into_iter().map(|viewer| &rig.clients[viewer]) {
            assert!(client.snapshot() == packed && client.turns() == run(601..1200));
        }
        rig.hosts[0].count(|message| *message != ToHost::Ping)
    };
    // Open, FindSnapshot, three parts, Confirm, and the four pages before the feed opened.
    assert_eq!((asked(1), asked(50)), (10, 10));
}

#[test]
fn parts_of_a_snapshot_from_two_leaders_are_never_joined() {
    let mut rig = delayed(1000);
    rig.hosts[0].snapshot = Some((600, vec![1; 100_000]));
    rig.hosts[1].snapshot = Some((600, vec![2; 100_000]));
    rig.hosts[0].parts_left = Some(2);
    let viewer = rig.spectator(NEWEST);
    rig.wait_ms(400);
    rig.elect(1);
    rig.wait_ms(200);
    assert!(rig.clients[viewer].snapshot() == [2; 100_000]);
}

#[test]
fn bytes_that_are_not_those_which_the_leader_named_reach_nobody() {
    let mut rig = delayed(1000);
    rig.hosts[0].snapshot = Some((600, vec![1; 400_000]));
    rig.hosts[0].repacked = Some(vec![2; 400_000]);
    let viewer = rig.spectator(NEWEST);
    rig.wait_ms(500);
    assert!(rig.clients[viewer].snapshot() == [2; 400_000]);
}

#[test]
fn a_cached_snapshot_is_not_served_once_another_has_won_its_vote() {
    let mut rig = delayed(1000);
    for winner in [vec![1; 1000], vec![2; 1000]] {
        rig.hosts[0].snapshot = Some((600, winner.clone()));
        rig.play(30);
        let viewer = rig.spectator(NEWEST);
        rig.wait_ms(100);
        assert!(rig.clients[viewer].snapshot() == winner);
    }
}

#[test]
fn a_snapshot_that_the_leader_withdraws_is_not_served_to_the_very_next_joiner() {
    let mut rig = delayed(1000);
    rig.hosts[0].snapshot = Some((600, vec![1; 1000]));
    let before = rig.spectator(NEWEST);
    rig.wait_ms(100);
    rig.hosts[0].snapshot = None;
    withdraw(&mut rig, 600);
    let after = rig.spectator(NEWEST);
    rig.wait_ms(100);
    assert_eq!([before, after].map(|viewer| rig.clients[viewer].snapshot().len()), [1000, 0]);
}

#[test]
fn an_edge_that_cannot_hear_of_a_withdrawal_serves_no_new_joiner_from_its_cache() {
    let mut rig = delayed(1000);
    rig.hosts[0].snapshot = Some((600, vec![1; 1000]));
    let before = rig.spectator(NEWEST);
    rig.wait_ms(100);
    // A leader that has been deposed still answers pings.
    rig.hosts[0].ignores = Some(|message| *message != ToHost::Ping);
    let after = rig.spectator(NEWEST);
    rig.wait_ms(1000);
    assert_eq!([before, after].map(|viewer| rig.clients[viewer].snapshot().len()), [1000, 0]);
}

/// Withdraws a snapshot that only seat 0 still backs.
fn withdraw(rig: &mut Rig, turn: TurnNumber) {
    let (feed, withdrawal) =
        (rig.hosts[0].feed.unwrap(), Withdrawal { turn, backers: SeatSet::from_bits(1) });
    rig.host_says(0, &ToEdge::SnapshotWithdrawn { feed, withdrawal });
}

#[test]
fn a_player_keeps_a_withdrawn_snapshot_that_its_own_seat_still_backs() {
    let mut rig = delayed(1000);
    let players = [0, 1].map(|seat| rig.player(seat, 1000));
    players.into_iter().for_each(|player| rig.says(player, &ClientMessage::Loaded { turn: 600 }));
    rig.play(1);
    withdraw(&mut rig, 600);
    rig.play(1);
    let notice = ServerMessage::Withdrawn { turn: 600 };
    assert_eq!(players.map(|it| rig.clients[it].messages().contains(&notice)), [false, true]);
}

#[test]
fn only_those_who_say_that_they_loaded_a_snapshot_are_told_of_its_withdrawal() {
    let mut rig = delayed(1000);
    let [loaded, other, silent, moved] = [(); 4].map(|()| rig.spectator(Start::Turn(900)));
    rig.says(loaded, &ClientMessage::Loaded { turn: 600 });
    rig.says(other, &ClientMessage::Loaded { turn: 300 });
    rig.play(2);
    withdraw(&mut rig, 600);
    rig.play(2);
    rig.says(moved, &ClientMessage::Loaded { turn: 600 });
    rig.play(2);
    let is_notice = |it: &&ServerMessage| **it == ServerMessage::Withdrawn { turn: 600 };
    let told = |viewer: usize| rig.clients[viewer].messages().iter().filter(is_notice).count();
    assert_eq!([loaded, other, silent, moved].map(told), [1, 0, 0, 1]);
}

#[test]
fn a_snapshot_named_with_the_hello_is_withdrawn_between_the_welcome_and_the_turns() {
    let mut rig = delayed(1000);
    rig.spectator(Start::Turn(900));
    rig.play(2);
    withdraw(&mut rig, 600);
    let player = rig.player(1, 990);
    rig.says(player, &ClientMessage::Loaded { turn: 600 });
    // The answer to this is written before the leader has given the player its seat.
    rig.says(player, &ClientMessage::Ping { token: 0 });
    rig.wait_ms(100);
    use ServerMessage::{Pong, Turn, Welcome, Withdrawn};
    let heard = rig.clients[player].messages();
    let is_in_order = matches!(heard[..], [Pong { .. }, Welcome(_), Withdrawn { .. }, Turn(_), ..]);
    assert!(is_in_order, "{heard:?}");
}

/// The delay is longer than a page, and a page lasts for longer than the edge keeps it.
#[test]
fn a_delayed_spectators_next_turn_does_not_wait_for_its_page() {
    for (turn_hz, turns) in [(10, 250), (1, 60)] {
        let mut rig = delayed(1000);
        (rig.spec.turn_hz, rig.spec.spectator_delay_turns) = (turn_hz, 300);
        let viewer = rig.spectator(Start::Turn(690));
        rig.wait_ms(100);
        for next in 700..700 + turns {
            rig.save_empty(1);
            rig.wait_ms(5);
            assert_eq!(rig.clients[viewer].turns().last(), Some(&next), "at {turn_hz} Hz");
            rig.wait_ms(rig.spec.period().as_millis() as u64 - 5);
        }
        assert!(rig.hosts[0].count(|it| matches!(it, ToHost::Fetch { .. })) <= 5);
    }
}

#[test]
fn a_page_that_is_about_to_expire_is_fetched_again_only_once() {
    let mut rig = delayed(1000);
    rig.spec.spectator_delay_turns = 300;
    let viewer = rig.spectator(Start::Turn(700));
    for _ in 0..250 {
        rig.says(viewer, &ClientMessage::Ping { token: 1 });
        rig.wait_ms(100);
    }
    assert_eq!(rig.hosts[0].count(|it| matches!(it, ToHost::Fetch { .. })), 2);
}

#[test]
fn a_snapshot_that_is_withdrawn_while_it_is_sent_is_not_finished() {
    let mut rig = delayed(1000);
    rig.hosts[0].snapshot = Some((600, vec![1; 400_000]));
    let viewer = rig.spectator(NEWEST);
    rig.fills_up.push(viewer);
    rig.wait_ms(300);
    withdraw(&mut rig, 600);
    rig.edge.unblocked(rig.now, ConnId(viewer));
    rig.wait_ms(100);
    assert!((1..400_000).contains(&rig.clients[viewer].snapshot().len()));
    assert_eq!(rig.clients[viewer].bye(), Some(CloseReason::Overloaded));
}

#[test]
fn a_snapshot_that_the_host_has_lost_gives_way_to_the_seed() {
    let mut rig = delayed(1000);
    rig.hosts[0].snapshot = Some((600, vec![1; 400_000]));
    let viewer = rig.spectator(NEWEST);
    while rig.hosts[0].count(|m| matches!(m, ToHost::FindSnapshot { .. })) == 0 {
        rig.wait_ms(5);
    }
    rig.hosts[0].snapshot = None;
    rig.wait_ms(500);
    assert_eq!(
        (rig.clients[viewer].snapshot(), rig.clients[viewer].turns()),
        (vec![], run(0..900))
    );
}

/// A joiner of another match than the usual one, whose snapshot has `len` bytes.
fn joiner(rig: &mut Rig, serial: u8, grant: Grant, len: usize) -> usize {
    rig.hosts[0].snapshot = Some((600, vec![serial; len]));
    rig.hello(MatchId::new(CellId(0), GROUP, serial.into()), grant, NEWEST)
}

#[test]
fn slow_readers_of_other_snapshots_keep_no_joiner_waiting() {
    const VIEW: Grant = Grant::View { serial: 0 };
    // The lengths that are being read, the joiner, its snapshot's length, and whether it gets that.
    for (in_use, grant, len, is_served) in [
        (&[3_000_000][..], VIEW, 900_000, true),
        (&[1_000_000; 2], VIEW, 1000, true),
        (&[1_000_000; 2], Grant::Seat(Seat(0)), 900_000, true),
        (&[3_000_000], Grant::Seat(Seat(0)), 3_000_000, true),
        (&[1_000_000; 2], VIEW, 900_000, false),
        (&[3_000_000], VIEW, 3_000_000, false),
    ] {
        let mut rig =
            Rig::with(Settings { snapshot_cache_bytes: 2_000_000, ..Settings::default() });
        rig.has_every_match = true;
        rig.save_empty(1000);
        for (serial, &len) in (2..).zip(in_use) {
            let slow = joiner(&mut rig, serial, VIEW, len);
            rig.fills_up.push(slow);
            while rig.clients[slow].snapshot().is_empty() {
                rig.wait_ms(5);
            }
            rig.fills_up.clone().into_iter().for_each(|it| rig.edge.unblocked(rig.now, ConnId(it)));
        }
        let newcomer = joiner(&mut rig, 9, grant, len);
        for _ in 0..10 {
            rig.fills_up.clone().into_iter().for_each(|it| rig.edge.unblocked(rig.now, ConnId(it)));
            rig.wait_ms(300);
        }
        let got = &rig.clients[newcomer];
        let expected = if is_served { (len, run(601..1000)) } else { (0, run(0..1000)) };
        assert!((got.snapshot().len(), got.turns()) == expected, "{len} beside {in_use:?}");
        assert!(rig.fills_up.iter().all(|&slow| rig.clients[slow].bye().is_none()));
    }
}

fn one_of_a_crowd(rig: &mut Rig) -> usize {
    (0..40).map(|_| rig.spectator(Start::Turn(0))).max().unwrap()
}

#[test]
fn a_few_spectators_get_each_turn_as_it_comes() {
    let mut rig = Rig::new();
    let viewer = rig.spectator(Start::Turn(0));
    rig.wait_ms(35);
    for saved in 1..=20 {
        rig.save_empty(1);
        rig.wait_ms(10);
        assert_eq!(rig.clients[viewer].turns().len(), saved);
        rig.wait_ms(90);
    }
}

#[test]
fn a_turn_that_came_late_is_not_held_for_a_batch() {
    let mut rig = Rig::new();
    let viewer = one_of_a_crowd(&mut rig);
    rig.play(3);
    rig.wait_ms(150);
    for saved in 4..=8 {
        rig.play(1);
        assert_eq!(rig.clients[viewer].turns().len(), saved);
    }
}

#[test]
fn turns_go_in_batches_that_keep_none_waiting_long() {
    let mut rig = Rig::new();
    let viewer = one_of_a_crowd(&mut rig);
    rig.wait_ms(35);
    for saved in 1..=100 {
        rig.play(1);
        assert!(rig.clients[viewer].turns().len() + 1 >= saved);
    }
    assert!(rig.clients[viewer].writes.len() <= 55, "{}", rig.clients[viewer].writes.len());
}

#[test]
fn a_crowd_gets_the_delayed_turns_a_few_at_a_time_when_the_match_ends() {
    let mut rig = delayed(110);
    let viewers: Vec<usize> = (0..1000).map(|_| rig.spectator(Start::Turn(0))).collect();
    rig.wait_ms(200);
    rig.save(|turn| turn.event(Event::Ended { hashes: Vec::new() }));
    rig.wait_ms(300);
    let has = |rig: &Rig, viewer: usize| rig.clients[viewer].turns();
    assert!(viewers.iter().all(|&viewer| (12..=81).contains(&has(&rig, viewer).len())));
    rig.wait_ms(600);
    assert!(viewers.iter().all(|&viewer| has(&rig, viewer) == run(0..111)));
    assert!(viewers.iter().all(|&viewer| rig.clients[viewer].bye() == Some(CloseReason::Ended)));
}

/// A crowd that has had every turn that the delay allows, when the match ends.
fn crowd_at_the_end(delay: TurnNumber) -> (Rig, Vec<usize>) {
    let mut rig = Rig::new();
    rig.spec.spectator_delay_turns = delay;
    let viewers = (0..2000).map(|_| rig.spectator(Start::Turn(0))).collect();
    rig.wait_ms(200);
    rig.save_empty(delay as usize + 10);
    rig.save(|turn| turn.event(Event::Ended { hashes: Vec::new() }));
    (rig, viewers)
}

#[test]
fn a_long_delay_is_lifted_in_seconds_however_large_the_crowd() {
    let (mut rig, viewers) = crowd_at_the_end(1500);
    rig.wait_ms(6000);
    for client in viewers.into_iter().map(|viewer| &rig.clients[viewer]) {
        assert!(client.turns() == run(0..1511) && client.bye() == Some(CloseReason::Ended));
    }
}

#[test]
fn a_crowd_gets_the_end_of_a_match_that_its_host_has_let_go() {
    let (mut rig, viewers) = crowd_at_the_end(300);
    rig.wait_ms(100);
    let feed = rig.hosts[0].feed.unwrap();
    rig.host_says(0, &ToEdge::Closed { feed, why: FeedCloseReason::NoSuchMatch });
    let latecomer = rig.spectator(NEWEST);
    rig.wait_ms(4000);
    assert_eq!(rig.clients[latecomer].bye(), Some(CloseReason::NoSuchMatch));
    for client in viewers.into_iter().map(|viewer| &rig.clients[viewer]) {
        assert!(client.turns() == run(0..311) && client.bye() == Some(CloseReason::Ended));
    }
}

#[test]
fn no_delay_holds_for_one_who_comes_after_the_end() {
    let mut rig = delayed(1000);
    rig.hosts[0].snapshot = Some((950, vec![1; 1000]));
    rig.save(|turn| turn.event(Event::Ended { hashes: Vec::new() }));
    let viewer = rig.spectator(NEWEST);
    rig.wait_ms(200);
    assert_eq!(rig.clients[viewer].turns(), run(951..1001));
}

#[test]
fn only_those_who_need_a_lost_turn_are_sent_away_and_they_are_told_why() {
    let mut rig = delayed(1000);
    rig.hosts[0].ignores = Some(|message| matches!(message, ToHost::Fetch { from: 0, .. }));
    let [early, late] = [0, 500].map(|turn| rig.spectator(Start::Turn(turn)));
    rig.wait_ms(200);
    let feed = rig.hosts[0].feed.unwrap();
    rig.host_says(0, &ToEdge::TurnsLost { feed, from: 0 });
    rig.wait_ms(200);
    let detail = "turns lost: turn 0 is damaged or missing on every disk";
    let bye = ServerMessage::Bye { why: CloseReason::Unreachable, detail };
    assert_eq!(rig.clients[early].messages().last(), Some(&bye));
    assert_eq!(rig.clients[late].bye(), None);
}

#[test]
fn the_pages_of_those_who_have_gone_are_not_fetched() {
    let mut rig = Rig::new();
    rig.save_empty(3000);
    rig.player(0, 3000);
    rig.wait_ms(50);
    // The host is slow, so the fetches queue up at the edge.
    rig.hosts[0].ignores = Some(|message| matches!(message, ToHost::Fetch { .. }));
    for from in 0..60 {
        rig.hello(match_id(), Grant::View { serial: u64::MAX }, Start::Turn(from));
        rig.wait_ms(5);
    }
    rig.hosts[0].ignores = None;
    let honest = rig.spectator(Start::Turn(2900));
    rig.play(40);
    assert_eq!(rig.clients[honest].turns(), run(2900..3040));
    let is_early = |message: &ToHost| matches!(message, ToHost::Fetch { from: 6..59, .. });
    assert_eq!(rig.hosts[0].count(is_early), 0);
}

#[test]
fn only_those_who_ask_for_advice_hear_of_congestion_and_of_edges_that_are_down() {
    let mut rig = Rig::new();
    let [asking, silent] = [(); 2].map(|()| rig.spectator(Start::Turn(0)));
    rig.says(asking, &ClientMessage::WantAdvice);
    let other = |node, is_serving| {
        let address = EdgeAddress { node: NodeId(node), ..EdgeAddress::default() };
        OtherEdge { address, is_serving, is_gateway: true, ..OtherEdge::default() }
    };
    rig.play(3);
    rig.edge.set_other_edges(rig.now, vec![other(7, false), other(8, true)]);
    rig.host_says(0, &ToEdge::Suspects { node: NodeId(8) });
    rig.edge.note_short_of_time(rig.now);
    rig.play(160);
    let advice = |viewer: usize| {
        rig.clients[viewer].pick(|message| match message {
            ServerMessage::Advice { is_congested, down } => Some((is_congested, down.len())),
            _ => None,
        })
    };
    assert_eq!([asking, silent].map(advice), [vec![(true, 2), (false, 2), (false, 1)], vec![]]);
}

#[test]
fn the_leader_is_told_of_a_client_whose_socket_stays_full() {
    let mut rig = Rig::new();
    let viewer = rig.spectator(Start::Turn(0));
    let told = |rig: &Rig| rig.hosts[0].count(|it| matches!(it, ToHost::SlowReader { .. }));
    rig.play(100);
    rig.edge.blocked(rig.now, ironfield_core_edge::ConnId(viewer));
    rig.play(40);
    assert_eq!(told(&rig), 0);
    rig.play(20);
    assert_eq!(told(&rig), 1);
    rig.elect(1);
    rig.play(60);
    assert_eq!(rig.hosts[1].count(|it| matches!(it, ToHost::SlowReader { .. })), 1);
}

#[test]
fn few_pages_are_asked_for_at_once_if_they_are_long() {
    let mut rig = Rig::new();
    let input = Input { seat: Seat(0), seq: 0, payload: &[0; 1000] };
    (0..800).for_each(|_| rig.save(|turn| (0..5).for_each(|_| turn.input(input))));
    rig.spectator(Start::Turn(700));
    rig.wait_ms(100);
    let is_fetch: fn(&ToHost) -> bool = |it| matches!(it, ToHost::Fetch { .. });
    rig.hosts[0].ignores = Some(is_fetch);
    (0..6).for_each(|page| _ = rig.spectator(Start::Turn(100 * page)));
    rig.wait_ms(100);
    assert_eq!(rig.hosts[0].count(is_fetch), 1 + 3);
}
