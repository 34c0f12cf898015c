//! Host 0 leads and host 1 follows. What the follower relays is up to each story.

use crate::rig::*;
use ironfield_protocol::format::Format;

const LEADER: usize = 0;
const FOLLOWER: usize = 1;

fn playing() -> (Rig, usize) {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    rig.wait_ms(20);
    rig.play(3);
    (rig, player)
}

fn relay_requests(rig: &Rig, host: usize) -> Vec<(FeedId, TurnNumber)> {
    let ask = |message| match message {
        ToHost::Relay { feed, from, .. } => Some((feed, from)),
        _ => None,
    };
    rig.hosts[host].received().into_iter().filter_map(ask).collect()
}

fn relay(rig: &mut Rig, turn: usize) {
    let (feed, bytes) = (rig.hosts[LEADER].feed.unwrap(), rig.log[turn].clone());
    rig.host_says(FOLLOWER, &ToEdge::Relayed { feed, bytes: &bytes });
}

fn play_relayed(rig: &mut Rig, turns: usize) {
    for _ in 0..turns {
        rig.save_empty(1);
        relay(rig, rig.log.len() - 1);
        rig.wait_ms(100);
    }
}

/// Another room of the group, with a spectator, whose first turn has just come.
fn open_sibling(rig: &mut Rig, serial: u64) {
    let feed = FeedId(rig.edge.stats().feeds_opened + 1);
    rig.hello(MatchId::new(CellId(0), GROUP, serial), Grant::View { serial }, Start::Turn(0));
    let (spec, bytes) = (rig.spec.clone(), rig.log[0].clone());
    rig.host_says(
        LEADER,
        &ToEdge::Opened { feed, spec, head: 0, from: 0, ended: false, hold: 0, due_in_ms: None },
    );
    rig.host_says(LEADER, &ToEdge::Turn { feed, bytes: &bytes });
}

#[test]
fn a_follower_is_asked_early_at_every_rate() {
    for turn_hz in [1, 10, 60] {
        let mut rig = Rig::new();
        rig.spec.turn_hz = turn_hz;
        let period_ms = rig.spec.period().as_millis() as u64;
        rig.player(0, 0);
        rig.wait_ms(20);
        for _ in 0..5 {
            rig.wait_ms(period_ms);
            rig.save_empty(1);
        }
        rig.hosts[LEADER].silent = true;
        rig.wait_ms(period_ms + 40);
        assert_eq!(relay_requests(&rig, FOLLOWER), [], "at {turn_hz} Hz");
        rig.wait_ms(70);
        assert_eq!(relay_requests(&rig, FOLLOWER), [(FeedId(1), 5)], "at {turn_hz} Hz");
    }
}

#[test]
fn a_follower_is_asked_for_the_first_live_turn_of_a_new_feed() {
    let mut rig = Rig::new();
    (rig.spec.turn_hz, rig.due_in_ms) = (1, Some(400));
    rig.save_empty(5);
    let player = rig.player(0, 5);
    rig.wait_ms(20);
    rig.hosts[LEADER].silent = true;
    rig.wait_ms(420);
    assert_eq!(relay_requests(&rig, FOLLOWER), []);
    rig.wait_ms(80);
    assert_eq!(relay_requests(&rig, FOLLOWER), [(FeedId(1), 5)]);
    play_relayed(&mut rig, 1);
    assert_eq!(rig.clients[player].turns(), [5]);
}

#[test]
fn each_turn_is_taken_once_from_whoever_has_it_first() {
    let (mut rig, player) = playing();
    rig.hosts[LEADER].silent = true;
    play_relayed(&mut rig, 8);
    assert_eq!(rig.clients[player].turns(), run(0..11));

    rig.hosts[LEADER].silent = false;
    rig.host_says(LEADER, &ToEdge::Pong { connected: true });
    for bytes in &rig.log.clone()[3..] {
        rig.host_says(LEADER, &ToEdge::Turn { feed: FeedId(1), bytes });
    }
    let asked = relay_requests(&rig, FOLLOWER).len();
    play_relayed(&mut rig, 20);
    assert_eq!((rig.clients[player].turns(), rig.clients[player].bye()), (run(0..31), None));
    assert_eq!((rig.edge.stats().turns_relayed, relay_requests(&rig, FOLLOWER).len()), (8, asked));
}

#[test]
fn a_group_costs_one_ask_until_a_follower_proves_to_be_ahead() {
    let (mut rig, _) = playing();
    rig.hosts[LEADER].silent = true;
    (2..=20).for_each(|serial| open_sibling(&mut rig, serial));
    rig.save_empty(1);
    rig.wait_ms(250);
    relay(&mut rig, 2);
    rig.wait_ms(10);
    assert_eq!(relay_requests(&rig, FOLLOWER).len(), 1);

    relay(&mut rig, 3);
    rig.wait_ms(10);
    assert_eq!(relay_requests(&rig, FOLLOWER).len(), 1 + 20);
}

#[test]
fn a_follower_that_stays_ahead_is_asked_again_within_its_lease() {
    let (mut rig, _) = playing();
    rig.hosts[LEADER].silent = true;
    rig.wait_ms(120);
    play_relayed(&mut rig, 8);
    assert_eq!(relay_requests(&rig, FOLLOWER), [3, 4, 7, 10].map(|from| (FeedId(1), from)));
}

#[test]
fn nobody_is_asked_for_turns_of_a_match_that_is_not_running() {
    let stories: [fn(&mut Rig); 3] = [
        |_| {},
        |rig| rig.save(|turn| turn.event(Event::Paused)),
        |rig| rig.save(|turn| turn.event(Event::Ended { hashes: Vec::new() })),
    ];
    for story in stories {
        let mut rig = Rig::new();
        let player = rig.player(0, 0);
        rig.wait_ms(20);
        rig.edge.blocked(rig.now, ConnId(player));
        story(&mut rig);
        rig.wait_ms(3000);
        assert_eq!(rig.edge.stats().relays_sought, 0);
    }
}

#[test]
fn old_turns_do_not_show_that_a_match_is_running() {
    let mut rig = Rig::new();
    rig.save_empty(1);
    rig.player(0, 0);
    let (feed, spec, bytes) = (FeedId(1), rig.spec.clone(), rig.log[0].clone());
    rig.hosts[LEADER].silent = true;
    rig.host_says(
        LEADER,
        &ToEdge::Opened { feed, spec, head: 1, from: 0, ended: false, hold: 0, due_in_ms: None },
    );
    rig.host_says(LEADER, &ToEdge::Turn { feed, bytes: &bytes });
    rig.wait_ms(500);
    assert_eq!(rig.edge.stats().relays_sought, 0);
}

#[test]
fn asking_stops_if_a_match_stands_still_without_saying_why() {
    let (mut rig, _) = playing();
    rig.wait_ms(1600);
    let sought = rig.edge.stats().relays_sought;
    assert!(sought > 0);
    rig.wait_ms(5000);
    assert_eq!(rig.edge.stats().relays_sought, sought);
}

#[test]
fn nobody_is_asked_while_a_late_leader_is_heard() {
    let (mut rig, _) = playing();
    for _ in 0..50 {
        rig.host_says(LEADER, &ToEdge::Pong { connected: true });
        rig.wait_ms(20);
    }
    assert_eq!(rig.edge.stats().relays_sought, 0);
}

#[test]
fn an_edge_that_was_held_up_and_reads_the_follower_first_asks_for_no_more() {
    let (mut rig, _) = playing();
    rig.now += std::time::Duration::from_millis(300);
    rig.hosts[LEADER].silent = true;
    rig.save_empty(1);
    relay(&mut rig, 3);
    rig.hosts[LEADER].silent = false;
    rig.play(5);
    assert_eq!(relay_requests(&rig, FOLLOWER), []);
}

#[test]
fn a_host_of_another_cell_is_neither_asked_nor_believed() {
    let (mut rig, player) = playing();
    rig.edge.upstream_opened(rig.now, node(FOLLOWER), CellId(1), Format::NEWEST);
    rig.hosts[LEADER].silent = true;
    rig.wait_ms(200);
    play_relayed(&mut rig, 2);
    assert_eq!((relay_requests(&rig, FOLLOWER), rig.clients[player].turns()), (vec![], run(0..3)));
}

#[test]
fn a_relayed_turn_out_of_order_is_dropped() {
    let (mut rig, player) = playing();
    rig.hosts[LEADER].silent = true;
    rig.save_empty(2);
    relay(&mut rig, 4);
    rig.wait_ms(20);
    assert_eq!(rig.clients[player].turns(), run(0..3));
}

#[test]
fn large_turns_that_are_relayed_together_need_no_page_from_the_leader() {
    let (mut rig, player) = playing();
    rig.play(10);
    rig.hosts[LEADER].silent = true;
    for turn in 13..16 {
        let input = |seq| Input { seat: Seat(1), seq, payload: &[0; 1000] };
        rig.save(|writer| (0..20).for_each(|n| writer.input(input(turn * 20 + n))));
        relay(&mut rig, turn as usize);
    }
    rig.wait_ms(20);
    assert_eq!(rig.clients[player].turns(), run(0..16));
}

#[test]
fn relayed_turns_keep_the_spectators_delay() {
    let mut rig = Rig::new();
    rig.spec.spectator_delay_turns = 5;
    let spectator = rig.spectator(Start::Turn(0));
    rig.wait_ms(20);
    rig.play(3);
    rig.hosts[LEADER].silent = true;
    play_relayed(&mut rig, 6);
    assert_eq!(rig.clients[spectator].turns(), run(0..4));
}

#[test]
fn relayed_turns_do_not_show_that_a_report_was_saved() {
    let (mut rig, player) = playing();
    let report = Action::Report { turn: 1, hash: 9.into() };
    rig.hosts[LEADER].silent = true;
    rig.acts(player, report);
    for _ in 0..12 {
        rig.host_says(LEADER, &ToEdge::Pong { connected: true });
        play_relayed(&mut rig, 1);
    }
    rig.elect(FOLLOWER);
    rig.wait_ms(20);
    assert_eq!(rig.hosts[FOLLOWER].actions(), [report]);
}

#[test]
fn a_relayed_player_sits_out_a_long_stall_but_not_a_lasting_cut() {
    let (mut rig, player) = playing();
    rig.hosts[LEADER].silent = true;
    play_relayed(&mut rig, 13);
    assert_eq!(rig.clients[player].bye(), None);
    play_relayed(&mut rig, 3);
    assert_eq!(rig.clients[player].bye(), Some(CloseReason::Unreachable));
}

#[test]
fn a_relay_that_stops_buys_no_time() {
    let (mut rig, player) = playing();
    rig.hosts[LEADER].silent = true;
    play_relayed(&mut rig, 5);
    rig.wait_ms(800);
    assert_eq!(rig.clients[player].bye(), Some(CloseReason::Unreachable));
}
