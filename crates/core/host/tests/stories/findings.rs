//! What the answer about a match's timeline says after each kind of trouble, and that it says nothing else.

mod reloads;

use crate::cell::Cell;
use ironfield_core_host::timeline::survey::{Answer, Survey};
use ironfield_core_host::{Call, Reply};
use ironfield_core_room::Order;
use ironfield_protocol::client::{Action, Stall};
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::line::{Endpoint, Sample, Transport};
use ironfield_protocol::registration::{Policy, Registration};
use ironfield_protocol::timeline::{Cause, Finding, FindingKind as Kind, TimelineReport};
use ironfield_protocol::upstream::{FeedId, ToHost};
use ironfield_protocol::{
    CellId, MatchId, MatchSpec, NodeId, PassGeneration, Seat, StateHash, Time,
};

const HOSTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const BOB: Seat = Seat(1);

/// One player, and its edge's side of its connection.
#[derive(Clone, Copy, Default)]
struct Player {
    conn: Option<u64>,
    generation: PassGeneration,
    /// Whether its hashes have stopped, though its edge still has the connection.
    is_silent: bool,
    next_report: u32,
    attached_to: Option<FeedId>,
}

/// A match of Ann and Bob, who report hashes and are sampled as real players are.
struct Story {
    cell: Cell,
    id: MatchId,
    players: [Player; 2],
    steps: u32,
    conns: u64,
}

impl Story {
    fn new() -> Story {
        Story::of(&["ann", "bob"], Policy::default())
    }

    /// The seats after the first two never connect. An empty id leaves one open.
    fn of(players: &[&str], policy: Policy) -> Story {
        let mut story = Story::lobby(players, policy);
        story.connect(Seat(0));
        story.connect(BOB);
        story.run_ms(10_000);
        story
    }

    fn lobby(players: &[&str], policy: Policy) -> Story {
        let mut cell = Cell::new(3);
        let Ok(Reply::Id(id)) = cell.call(HOSTS[0], Call::Allocate) else { panic!("no id") };
        let (seats, label) = (players.len() as u8, String::new());
        let spec = MatchSpec {
            seats,
            start_timeout_s: 2,
            drop_after_s: 10,
            abandon_after_s: 86_400,
            ..Default::default()
        };
        let players = players.iter().map(|&it| it.into()).collect();
        let registration = Registration { players, policy, ..Default::default() };
        cell.call(HOSTS[0], Call::Create { id, spec, label, recorded: false, registration })
            .unwrap();
        cell.watch(id, HOSTS[0]);
        Story { cell, id, players: Default::default(), steps: 0, conns: 0 }
    }

    fn leader(&self) -> Option<NodeId> {
        self.cell.raft_leaders(self.id).first().copied()
    }

    fn tell(&mut self, message: impl FnOnce(FeedId) -> ToHost<'static>) {
        if let Some(leader) = self.leader() {
            self.cell.tell(leader, &message(self.cell.feed()));
        }
    }

    fn now_ms(&self) -> u64 {
        1000 * self.cell.unix_s + (self.cell.now - Time::ZERO).as_millis() as u64
    }

    fn turns(&self) -> u32 {
        self.cell.turns.len() as u32
    }

    /// Gives the seat a new connection. A new game reports only the turns from here on.
    fn connect(&mut self, seat: Seat) {
        self.conns += 1;
        let (generation, next_report) = (self.players[seat.index()].generation, self.turns());
        self.players[seat.index()] =
            Player { conn: Some(self.conns), generation, next_report, ..Player::default() };
    }

    fn disconnect(&mut self, seat: Seat, silent_ms: u32) {
        let conn = self.players[seat.index()].conn.take().unwrap();
        self.tell(|feed| ToHost::Detach { feed, seat, conn, silent_ms });
    }

    /// Has the seat's client report that it has waited this long, until now, for `turn`.
    fn report_stall(&mut self, seat: Seat, turn: u32, wait_ms: u32) {
        let stall = Stall { turn, wait_ms, ago_ms: 0 };
        self.tell(|feed| ToHost::Stall { feed, seat, stall, left_late: false });
    }

    fn run_ms(&mut self, ms: u32) {
        for _ in 0..ms / 100 {
            [Seat(0), BOB].into_iter().for_each(|seat| self.act(seat));
            self.cell.run_ms(100);
            self.steps += 1;
        }
    }

    fn act(&mut self, seat: Seat) {
        let (mut player, turns) = (self.players[seat.index()], self.turns());
        let Player { conn: Some(conn), generation, .. } = player else { return };
        let former_feed = player.attached_to.replace(self.cell.feed());
        let is_new = former_feed != Some(self.cell.feed());
        if is_new {
            let (epoch, login, link) = Default::default();
            let next_turn = former_feed.map(|_| turns);
            self.tell(|feed| ToHost::Attach {
                feed,
                seat,
                conn,
                epoch,
                generation,
                next_turn,
                login,
                link,
            });
            self.tell(|feed| ToHost::Act { feed, seat, action: Action::Ready });
        }
        if is_new || self.steps.is_multiple_of(50) {
            let endpoint =
                Endpoint { cell: CellId(0), edge: NodeId(99), transport: Transport::Udp };
            let sample = Sample { endpoint, round_trip_ms: 9, lost_per_mille: 0, lag_turns: 0 };
            self.tell(|feed| ToHost::Sample { feed, seat, sample, wants_pings: false });
        }
        while !player.is_silent && player.next_report.next_multiple_of(10) < turns {
            let turn = player.next_report.next_multiple_of(10);
            let action = Action::Report { turn, hash: StateHash::default() };
            self.tell(|feed| ToHost::Act { feed, seat, action });
            player.next_report = turn + 1;
        }
        self.players[seat.index()] = player;
    }

    fn order(&mut self, order: Order) {
        self.cell.call(self.leader().unwrap(), Call::Officiate(self.id, order)).unwrap();
    }

    /// Gives Bob's seat to Cat, who connects.
    fn substitute(&mut self) {
        let (generation, player) = (PassGeneration(1), Some("cat".into()));
        self.order(Order::Reissue { seat: BOB, generation, player, token: 1 });
        self.players[BOB.index()] = Player { generation, ..Player::default() };
    }

    /// Stops the leader for a second. The election is held up, so that the room stalls.
    fn kill_the_leader(&mut self) {
        let leader = self.leader().unwrap();
        self.cell.stop(leader);
        self.cell.stalled.extend(HOSTS);
        self.run_ms(400);
        self.cell.release();
        self.run_ms(600);
        self.cell.restart(leader);
    }

    fn report(&mut self) -> TimelineReport {
        let answers = HOSTS.map(|host| match self.cell.call(host, Call::Timeline(self.id)) {
            Ok(Reply::Timeline(copy)) => Answer::Copy(copy),
            other => panic!("{other:?}"),
        });
        let Survey::Live { timeline, standing_since_ms, .. } = Survey::of(answers) else {
            panic!()
        };
        timeline.report(standing_since_ms, self.now_ms())
    }

    /// Asserts that the findings are of just these kinds, in this order, and returns them.
    #[track_caller]
    fn found<const N: usize>(&mut self, kinds: [Kind; N]) -> [Finding; N] {
        let findings = self.report().findings;
        assert_eq!(Vec::from_iter(findings.iter().map(|it| it.kind)), kinds, "{findings:#?}");
        findings.try_into().unwrap()
    }
}

fn needs() -> Needs<4> {
    Needs::met_by(Format::NEWEST).unwrap()
}

#[track_caller]
fn assert_near(at_ms: Option<u64>, expected_ms: u64, within_ms: u64) {
    assert!(at_ms.unwrap().abs_diff(expected_ms) <= within_ms, "{at_ms:?} is not {expected_ms}");
}

fn len_ms(it: &Finding) -> Option<u64> {
    Some(it.until_unix_ms? - it.from_unix_ms?)
}

#[test]
fn smooth_play_has_no_findings_though_a_player_finishes_leaves_or_is_removed() {
    for way in 0..3 {
        let mut story = Story::of(&["ann", "bob", ""], Policy::default());
        match way {
            0 => story.tell(|feed| ToHost::Act { feed, seat: BOB, action: Action::Finish }),
            1 => story.tell(|feed| ToHost::DatedLeave { feed, seat: BOB, played: 50 }),
            _ => story.order(Order::Remove(BOB, PassGeneration(0))),
        }
        story.disconnect(BOB, 0);
        story.run_ms(15_000);
        story.found([]);
    }
}

#[test]
fn a_line_that_dies_is_found_with_its_time_and_its_drop_and_outlasts_every_leader() {
    for silent_ms in [0, 16_000] {
        let mut story = Story::new();
        let lost_ms = story.now_ms();
        story.players[1].is_silent = true;
        story.run_ms(silent_ms);
        story.disconnect(BOB, silent_ms);
        story.run_ms(15_000);
        let [lost] = story.found([Kind::ConnectionLost]);
        assert_eq!((lost.player.as_deref(), lost.server_fault), (Some("bob"), false));
        assert_eq!((lost.until_unix_ms, lost.reconnected, lost.paused), (None, false, false));
        assert_near(lost.from_unix_ms, lost_ms, 1);
        assert_near(lost.dropped_unix_ms, lost_ms + u64::from(silent_ms.max(10_000)), 1200);
        let seat = &story.report().seats[1];
        assert_eq!((seat.stall_count, seat.rough_minutes, seat.rough_by_servers), (1, 1, 0));

        for _ in 0..10 {
            story.kill_the_leader();
            story.run_ms(5000);
        }
        let later =
            Vec::from_iter(story.report().findings.into_iter().filter(|it| it.seat.is_some()));
        assert_eq!(later, [Finding { cost_ms: later[0].cost_ms, ..lost }]);
    }
}

#[test]
fn a_player_who_comes_back_with_a_new_client_is_found_to_have_been_away() {
    for away_ms in [400, 2000, 15_000] {
        let mut story = Story::new();
        story.disconnect(BOB, 0);
        story.run_ms(away_ms);
        story.connect(BOB);
        story.run_ms(8000);
        let [lost] = story.found([Kind::ConnectionLost]);
        assert_near(len_ms(&lost), away_ms.into(), 1);
        assert_eq!((lost.reconnected, lost.dropped_unix_ms.is_some()), (true, away_ms > 10_000));
    }
}

#[test]
fn a_dead_line_is_found_though_a_new_client_replaces_it_before_its_edge_gives_it_up() {
    let mut story = Story::new();
    let conn = story.players[1].conn.unwrap();
    story.players[1].is_silent = true;
    story.run_ms(15_000);
    story.found([Kind::Silent]);
    story.connect(BOB);
    story.run_ms(100);
    story.tell(|feed| ToHost::Detach { feed, seat: BOB, conn, silent_ms: 15_100 });
    story.run_ms(8000);
    let [lost] = story.found([Kind::ConnectionLost]);
    assert_near(len_ms(&lost), 15_000, 1);
}

#[test]
fn a_player_for_whom_the_match_pauses_is_found_during_that_pause_and_after_it() {
    let mut story =
        Story::of(&["ann", "bob"], Policy { disconnect_pause_s: 60, ..Policy::default() });
    story.disconnect(BOB, 0);
    story.run_ms(15_000);
    assert!(story.found([Kind::ConnectionLost])[0].paused);
    story.connect(BOB);
    story.run_ms(8000);
    let [lost] = story.found([Kind::ConnectionLost]);
    assert_eq!((lost.paused, lost.dropped_unix_ms), (true, None));
    assert_near(len_ms(&lost), 15_000, 10);
}

#[test]
fn a_quick_failover_is_found_by_the_stalls_of_its_players() {
    let mut story = Story::new();
    let (leader, turn) = (story.leader().unwrap(), story.turns());
    story.cell.call(leader, Call::Drain(true)).unwrap();
    story.run_ms(200);
    [Seat(0), BOB].into_iter().for_each(|seat| story.connect(seat));
    story.run_ms(100);
    [Seat(0), BOB].into_iter().for_each(|seat| story.report_stall(seat, turn, 290));
    story.run_ms(3000);
    assert_eq!(story.report().stalls, [], "the room itself has not stalled");
    let [handover] = story.found([Kind::Handover]);
    assert_eq!((len_ms(&handover), handover.times, handover.node), (Some(290), 1, story.leader()));

    story.kill_the_leader();
    story.run_ms(3000);
    let [failover, _] = story.found([Kind::Failover, Kind::Handover]);
    // The draining host has won the election, and handed over again before it could confirm its note.
    assert_eq!((failover.server_fault, failover.node), (true, Some(leader)));
    assert_ne!(story.leader(), Some(leader));
}

#[test]
fn a_players_own_outage_stays_its_own_whenever_the_leader_changes_during_it() {
    for (change_ms, is_reported) in
        [1200, 2000, 3000, 7500, 8000].into_iter().flat_map(|ms| [(ms, true), (ms, false)])
    {
        let mut story = Story::new();
        let turn = story.turns();
        story.disconnect(BOB, 0);
        story.run_ms(change_ms);
        story.kill_the_leader();
        story.run_ms(8000 - change_ms);
        story.connect(BOB);
        story.run_ms(100);
        if is_reported {
            story.report_stall(BOB, turn, 9100);
        }
        story.run_ms(500);
        story.cell.call(story.leader().unwrap(), Call::Drain(true)).unwrap();
        story.run_ms(5000);
        let [lost, _] = story.found([Kind::ConnectionLost, Kind::Failover]);
        assert!(!lost.server_fault);
        assert_near(len_ms(&lost), 9000, 100);
        assert_eq!(story.report().seats[1].stall_count, 1);
    }
}

#[test]
fn a_stop_of_all_hosts_is_a_freeze_of_its_whole_length() {
    for has_lost_power in [false, true] {
        let mut story = Story::new();
        HOSTS.into_iter().for_each(|host| story.cell.stop(host));
        let turns = story.cell.turns.len();
        story.run_ms(10_600);
        for host in HOSTS {
            if has_lost_power { story.cell.start(host) } else { story.cell.restart(host) }
        }
        story.run_ms(10_000);
        let [outage, _] = story.found([Kind::Outage, Kind::RecordLost]);
        let gap = story.cell.longest_gap_since(turns);
        assert_near(len_ms(&outage), gap.as_millis() as u64, 200);
    }
}

#[test]
fn a_game_that_hangs_is_found_whether_or_not_it_says_so() {
    for (phase_ms, says_so) in (0..5000).step_by(700).flat_map(|ms| [(ms, true), (ms, false)]) {
        let mut story = Story::new();
        story.run_ms(phase_ms);
        story.players[1].is_silent = true;
        story.run_ms(4000);
        story.players[1].is_silent = false;
        if says_so {
            story.tell(|feed| ToHost::Lag { needs: needs(), feed, seat: BOB, turns: 40 });
        }
        story.run_ms(8000);
        let [lag] = story.found([if says_so { Kind::GameBehind } else { Kind::Silent }]);
        assert_eq!((lag.player.as_deref(), lag.times), (Some("bob"), 1));
        assert_near(lag.lag_ms, 4000, if says_so { 0 } else { 1600 });
    }
}

#[test]
fn trouble_is_put_down_to_the_player_who_had_the_seat_then() {
    let mut story = Story::new();
    story.report_stall(BOB, story.turns() - 10, 900);
    story.run_ms(5000);
    story.disconnect(BOB, 0);
    story.run_ms(4000);
    story.substitute();
    // Nobody has lost a connection while the substitute is on the way.
    story.run_ms(4000);
    story.kill_the_leader();
    story.run_ms(4000);
    story.connect(BOB);
    story.run_ms(6000);
    story.tell(|feed| ToHost::Lag { needs: needs(), feed, seat: BOB, turns: 20 });
    story.run_ms(2000);
    let found =
        story.found([Kind::ConnectionLost, Kind::GameBehind, Kind::ShortStall, Kind::Failover]);
    let players = found.each_ref().map(|it| it.player.as_deref());
    assert_eq!(players, [Some("bob"), Some("cat"), Some("bob"), None]);
    assert_eq!((found[0].until_unix_ms, found[0].reconnected), (None, false));
    assert_eq!(story.report().seats[1].players, ["bob", "cat"]);
}

#[test]
fn a_substitution_is_no_lost_connection_though_the_leader_changes_before_the_substitute_comes() {
    let mut story = Story::new();
    story.substitute();
    story.run_ms(1000);
    story.kill_the_leader();
    story.run_ms(5000);
    story.connect(BOB);
    story.run_ms(6000);
    story.found([Kind::Failover]);
}

#[test]
fn a_substitute_for_whom_the_match_pauses_in_vain_is_found() {
    let mut story =
        Story::of(&["ann", "bob"], Policy { disconnect_pause_s: 2, ..Policy::default() });
    story.substitute();
    story.run_ms(13_000);
    let [found] = story.found([Kind::ConnectionLost]);
    assert_eq!((found.player.as_deref(), found.server_fault), (Some("cat"), false));
    assert!(found.paused && found.dropped_unix_ms.is_some(), "{found:?}");
}

#[test]
fn a_player_who_was_ready_and_lost_its_connection_in_the_lobby_is_found() {
    let policy = Policy { end_on_no_show: true, disconnect_pause_s: 2, ..Policy::default() };
    let mut story = Story::lobby(&["ann", "bob"], policy);
    story.connect(BOB);
    story.run_ms(300);
    story.disconnect(BOB, 0);
    story.connect(Seat(0));
    story.run_ms(14_000);
    let [found] = story.found([Kind::ConnectionLost]);
    assert_eq!((found.player.as_deref(), found.server_fault), (Some("bob"), false));
    assert!(found.paused && found.dropped_unix_ms.is_some(), "{found:?}");
}

#[test]
fn players_who_never_came_are_found_and_open_seats_are_not() {
    let mut story = Story::of(&["ann", "bob", "", "dan", ""], Policy::default());
    let [absent] = story.found([Kind::NeverCame]);
    assert_eq!((absent.seat, absent.player.as_deref()), (Some(Seat(3)), Some("dan")));
    let open = Vec::from_iter(story.report().seats.iter().map(|it| it.open));
    assert_eq!(open, [false, false, true, false, true]);
}

/// The edge has handed the turn to its machine on time, which sends no packet for a moment. Both players use that edge.
/// The servers hear just the same if a line that the two share drops out, so they may name neither side.
#[test]
fn players_are_not_blamed_when_their_edges_machine_briefly_sends_nothing() {
    for (seats, wait_ms, kind) in [
        (&[Seat(0), BOB][..], 300, Kind::ShortStall),
        (&[BOB], 300, Kind::ShortStall),
        (&[Seat(0), BOB], 4000, Kind::LongStall),
    ] {
        let mut story = Story::new();
        let turn = story.turns();
        story.run_ms(wait_ms);
        seats.iter().for_each(|&seat| story.report_stall(seat, turn, wait_ms));
        story.run_ms(3000);
        let found =
            story.report().findings.into_iter().map(|it| (it.seat, it.kind, it.server_fault));
        let expected = seats.iter().map(|&seat| (Some(seat), kind, false));
        assert_eq!(Vec::from_iter(found), Vec::from_iter(expected));
    }
}

#[test]
fn a_long_stall_of_one_player_at_a_sound_edge_is_no_server_fault() {
    let mut story = Story::new();
    let turn = story.turns();
    story.run_ms(4000);
    story.report_stall(BOB, turn, 4000);
    story.run_ms(3000);
    assert!(!story.found([Kind::LongStall])[0].server_fault);
}

#[test]
fn the_servers_are_blamed_for_the_same_stalls_if_the_edge_owns_up() {
    let mut story = Story::new();
    let turn = story.turns();
    story.tell(|feed| ToHost::Overdue { feed, turn });
    story.run_ms(300);
    [Seat(0), BOB].into_iter().for_each(|seat| story.report_stall(seat, turn, 300));
    story.run_ms(3000);
    assert_eq!(story.found([Kind::EdgeStall; 2]).map(|it| it.server_fault), [true; 2]);
}

/// No leader has seen the player go, so its edge may have been lost with the leader.
#[test]
fn a_long_outage_that_begins_unseen_in_a_failover_is_put_down_to_nobody() {
    let mut story = Story::new();
    let turn = story.turns();
    story.players[1].conn = None;
    story.kill_the_leader();
    story.run_ms(8000);
    story.connect(BOB);
    story.run_ms(100);
    story.report_stall(BOB, turn, 9100);
    story.run_ms(5000);
    let [lost, _] = story.found([Kind::ConnectionLost, Kind::Failover]);
    assert!(!lost.server_fault);
    assert_near(len_ms(&lost), 9100, 100);
}

#[test]
fn a_players_own_outage_stays_its_own_though_the_leader_dies_just_after_it_begins() {
    let mut story = Story::new();
    let turn = story.turns();
    story.disconnect(BOB, 0);
    story.run_ms(200);
    story.kill_the_leader();
    story.run_ms(7800);
    story.connect(BOB);
    story.run_ms(100);
    story.report_stall(BOB, turn, 9100);
    story.run_ms(5000);
    let report = story.report();
    let [stall] = &report.seats[1].stalls[..] else { panic!("{report:#?}") };
    assert_eq!(stall.cause, Cause::Unknown, "the servers are blamed for a player's outage");
    let [lost, _] = story.found([Kind::ConnectionLost, Kind::Failover]);
    assert!(!lost.server_fault);
}

#[test]
fn a_dead_line_is_found_though_a_new_client_replaces_it_within_two_seconds() {
    let mut story = Story::new();
    let conn = story.players[1].conn.unwrap();
    story.players[1].is_silent = true;
    story.run_ms(1500);
    story.connect(BOB);
    story.run_ms(100);
    // An edge reports no silence that is too short for a missed ping.
    story.tell(|feed| ToHost::Detach { feed, seat: BOB, conn, silent_ms: 0 });
    story.run_ms(8000);
    assert_ne!(story.report().findings, [], "a dead line has no finding");
    assert!(!story.found([Kind::ConnectionLost])[0].server_fault);
}

/// A report may wait for a packet to share, so the leader may hear of later trouble first.
#[test]
fn an_edge_is_not_blamed_for_a_stall_that_was_over_before_it_was_late() {
    let mut story = Story::new();
    let stall = Stall { turn: story.turns(), wait_ms: 300, ago_ms: 1500 };
    story.run_ms(1500);
    let turn = story.turns();
    story.tell(|feed| ToHost::Overdue { feed, turn });
    story.run_ms(300);
    story.tell(|feed| ToHost::Stall { feed, seat: BOB, stall, left_late: false });
    story.run_ms(3000);
    assert!(
        !story.report().findings[0].server_fault,
        "the servers are blamed for an earlier stall"
    );
}

#[test]
fn an_edge_that_is_still_late_when_a_stall_is_reported_is_blamed_for_it() {
    let mut story = Story::new();
    let stall = Stall { turn: story.turns(), wait_ms: 300, ago_ms: 1500 };
    for _ in 0..4 {
        let turn = story.turns();
        story.tell(|feed| ToHost::Overdue { feed, turn });
        story.run_ms(450);
    }
    story.tell(|feed| ToHost::Stall { feed, seat: BOB, stall, left_late: false });
    story.run_ms(3000);
    story.found([Kind::EdgeStall]);
}

#[test]
fn a_game_is_not_called_silent_for_the_hashes_that_its_edge_has_held_back() {
    let mut story = Story::new();
    let turn = story.turns();
    story.tell(|feed| ToHost::Overdue { feed, turn });
    story.players[1].is_silent = true;
    story.run_ms(5000);
    story.players[1].is_silent = false;
    story.run_ms(8000);
    story.found([]);
}
