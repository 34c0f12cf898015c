//! What becomes of a match once its group must hold.

use crate::cell::{Cell, Disk, create_call};
use ironfield_core_host::{Announcement, Call, CallId, Input, Order, Refusal, Reply, Vacancy};
use ironfield_protocol::api::{MatchStatus, Phase};
use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::registration::{Policy, Registration};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{
    CutOff, CutOffReason, Link, MatchId, MatchSpec, NodeId, PassGeneration, Seat, frame,
};
use std::collections::BTreeMap;

const HOSTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// A cell with one match, by default of three seats, whose players do only what the story says.
struct Story {
    cell: Cell,
    id: MatchId,
}

impl Story {
    fn unstarted() -> Story {
        Story::unstarted_in(Cell::new(3))
    }

    fn unstarted_in(cell: Cell) -> Story {
        Story::registered(cell, Registration::default())
    }

    fn registered(cell: Cell, registration: Registration) -> Story {
        Story::with_seats(3, cell, registration)
    }

    fn with_every_seat_open() -> Story {
        let players = vec![String::new(); 3];
        Story::registered(Cell::new(3), Registration { players, ..Registration::default() })
    }

    fn with_one_of_four_seats_out() -> Story {
        let mut story = Story::with_seats(4, Cell::new(3), Registration::default()).started();
        story.give_outcome(3);
        story
    }

    fn with_seats(seats: u8, mut cell: Cell, registration: Registration) -> Story {
        cell.players_stay_away = true;
        let Ok(Reply::Id(id)) = cell.call(HOSTS[0], Call::Allocate) else { panic!("no id") };
        let spec = MatchSpec { seats, start_timeout_s: 20, ..MatchSpec::default() };
        let create = Call::Create { id, spec, label: String::new(), recorded: false, registration };
        cell.call(HOSTS[0], create).unwrap();
        cell.watch(id, HOSTS[0]);
        Story { cell, id }
    }

    fn playing() -> Story {
        Story::unstarted().started()
    }

    fn started(mut self) -> Story {
        let (feed, leader, generation) = (self.cell.feed(), self.leader(), Default::default());
        for seat in (0..self.status().room.seats.len() as u8).map(Seat) {
            let (conn, epoch, next_turn) = (seat.0.into(), None, Some(0));
            self.cell.tell(
                leader,
                &ToHost::Attach {
                    feed,
                    seat,
                    conn,
                    epoch,
                    generation,
                    next_turn,
                    login: None,
                    link: None,
                },
            );
            self.act(seat.0, Action::Ready);
        }
        self.cell.run_ms(8000);
        self
    }

    fn leader(&self) -> NodeId {
        self.cell.raft_leaders(self.id)[0]
    }

    fn act(&mut self, seat: u8, action: Action) {
        let (feed, seat) = (self.cell.feed(), Seat(seat));
        self.cell.tell(self.leader(), &ToHost::Act { feed, seat, action });
    }

    fn call(&mut self, call: Call) -> Result<Reply, Refusal> {
        self.cell.call(self.leader(), call)
    }

    fn status(&mut self) -> MatchStatus {
        match self.call(Call::Inspect(self.id)) {
            Ok(Reply::Status(status)) => *status,
            other => panic!("no status, but {other:?}"),
        }
    }

    /// How many turns the edge has had.
    fn seen(&self) -> u32 {
        self.cell.turns.len() as u32
    }

    /// Reboots every machine, and waits for a leader.
    fn reboot(&mut self) {
        let opened = self.cell.heads.len();
        HOSTS.into_iter().for_each(|host| self.cell.start(host));
        while self.cell.heads.len() == opened {
            self.cell.run_ms(10);
        }
    }

    /// The same, and returns how many turns the held room's log has.
    fn cut_power(&mut self) -> u32 {
        self.reboot();
        let status = self.status();
        assert!(status.held);
        status.room.turns
    }

    /// One host never returns, so no majority of disks shows what only it and one other had saved.
    fn cut_power_and_lose(&mut self, lost: NodeId) {
        self.cell.stop(lost);
        let others = HOSTS.into_iter().filter(|&host| host != lost);
        others.clone().for_each(|host| self.cell.start(host));
        self.cell.run_ms(3000);
        self.cell.call(others.min().unwrap(), Call::AcceptLoss(lost)).unwrap();
        self.cell.run_ms(3000);
    }

    fn restore(&mut self, backups: BTreeMap<NodeId, Disk>) -> u32 {
        self.cell.disks = backups;
        self.cut_power()
    }

    /// Plays on for five seconds after a backup of every disk, and then reboots on those backups.
    fn restored() -> (Story, u32) {
        let mut story = Story::playing();
        let backups = story.cell.disks.clone();
        story.cell.run_ms(5000);
        let end = story.restore(backups);
        assert!(end + 40 < story.seen());
        (story, end)
    }

    fn claim(&mut self, seat: u8, next_turn: Option<u32>) {
        self.cell.claim(self.leader(), Seat(seat), next_turn);
        self.cell.run_ms(10);
    }

    /// Connects a seat, which stays.
    fn attach(&mut self, seat: u8, next_turn: Option<u32>, link: Option<Link>) {
        let (feed, seat, generation) = (self.cell.feed(), Seat(seat), Default::default());
        let (epoch, login) = (None, None);
        let attach =
            ToHost::Attach { feed, seat, conn: 7, epoch, generation, next_turn, link, login };
        self.cell.tell(self.leader(), &attach);
        self.cell.run_ms(10);
    }

    fn give_outcome(&mut self, seat: u8) {
        let (feed, seat, outcome) = (self.cell.feed(), Seat(seat), b"0 won");
        let outcome = ToHost::Outcome { feed, seat, outcome, is_early: false, played: None };
        self.cell.tell(self.leader(), &outcome);
        self.cell.run_ms(300);
    }

    fn assign(&mut self, seat: Seat) -> Result<Reply, Refusal> {
        let player = Some("ann".into());
        let announcement = Announcement::Assignment { seat, player, data: vec![] };
        let vacancy = Some(Vacancy { generation: PassGeneration(0), turns: 0 });
        let order = Order::Announce { key: 1, announcement, vacancy };
        self.call(Call::Officiate(self.id, order))
    }

    fn paused() -> Story {
        let mut story = Story::playing();
        story.call(Call::Officiate(story.id, pause())).unwrap();
        story.cell.run_ms(300);
        story
    }

    #[track_caller]
    fn assert_goes_on_within(&mut self, seconds: u32) {
        self.cell.idle_s(seconds);
        let status = self.status();
        assert_eq!((status.held, status.cut_off), (false, None));
    }

    #[track_caller]
    fn assert_held_for(&mut self, seconds: u32) {
        let (seen, turns) = (self.seen(), self.status().room.turns);
        self.cell.idle_s(seconds);
        let status = self.status();
        assert_eq!((status.held, status.room.turns, self.seen()), (true, turns, seen));
        assert_eq!(self.cell.stats(self.leader()).rooms_on_hold, 1);
    }

    #[track_caller]
    fn assert_plays_within(&mut self, seconds: u32) {
        let seen = self.seen();
        self.cell.idle_s(seconds);
        assert!(self.seen() > seen && !self.status().held && self.cell.cut_offs.is_empty());
        assert_eq!(self.cell.stats(self.leader()).rooms_on_hold, 0);
    }

    #[track_caller]
    fn cut_off_within(&mut self, seconds: u32) -> CutOff {
        let seen = self.seen();
        self.cell.idle_s(seconds);
        let status = self.status();
        let cut_off = status.cut_off.expect("a cut-off");
        assert_eq!((status.held, status.room.phase, self.seen()), (false, Phase::CutOff, seen));
        assert_eq!(self.cell.cut_offs.last(), Some(&cut_off.turns));
        cut_off
    }

    /// Kills the leader, and starts it again once another leads.
    fn change_leader(&mut self) {
        let leader = self.leader();
        self.cell.stop(leader);
        self.cell.run_ms(1000);
        self.cell.avoid_leading = [leader].into();
        self.cell.restart(leader);
        self.cell.run_ms(2000);
        assert_ne!(self.leader(), leader);
    }
}

#[test]
fn a_match_plays_on_as_soon_as_every_seat_is_back() {
    let mut story = Story::playing();
    let end = story.cut_power();
    story.claim(0, Some(end));
    story.claim(1, None);
    story.assert_held_for(5);
    story.claim(2, Some(0));
    story.assert_plays_within(1);
}

#[test]
fn a_match_plays_on_half_a_minute_after_its_first_confirming_seat() {
    for lacks in [0, 30] {
        let mut story = Story::playing();
        let end = story.cut_power();
        story.assert_held_for(500);
        story.claim(0, Some(end - lacks));
        story.assert_held_for(29);
        story.assert_plays_within(2);
    }
}

#[test]
fn a_seat_that_is_done_is_not_waited_for() {
    let mut story = Story::playing();
    story.act(2, Action::Finish);
    story.cell.run_ms(1000);
    let end = story.cut_power();
    (0..2).for_each(|seat| story.claim(seat, Some(end)));
    story.assert_plays_within(1);
}

#[test]
fn a_match_that_no_seat_confirms_is_cut_off_after_ten_minutes() {
    let mut story = Story::playing();
    let end = story.cut_power();
    story.claim(0, Some(end - 31));
    story.claim(1, None);
    // By now they have been sent the log that they would confirm.
    (0..2).for_each(|seat| story.claim(seat, Some(end)));
    story.assert_held_for(598);
    let CutOff { reason, ahead, confirming, .. } = story.cut_off_within(4);
    assert_eq!((reason, ahead, confirming), (CutOffReason::Unconfirmed, vec![], vec![]));
}

#[test]
fn a_seat_that_is_ahead_cuts_the_match_off_though_another_has_confirmed_it() {
    let (mut story, end) = Story::restored();
    story.claim(0, Some(end));
    story.assert_held_for(25);
    story.claim(1, Some(end + 1));
    let CutOff { turns, reason, ahead, confirming, .. } = story.cut_off_within(3);
    assert_eq!((reason, ahead, confirming), (CutOffReason::Ahead, vec![Seat(1)], vec![Seat(0)]));
    assert!((end - 3..=end).contains(&turns));
    assert_eq!(story.cell.archived, [story.id].into());
    assert_eq!(story.cell.stats(story.leader()).matches_cut_off, 1);
}

#[test]
fn a_seat_that_lies_is_named_beside_those_that_come_just_after_it() {
    let mut story = Story::playing();
    let end = story.cut_power();
    story.claim(1, Some(9999));
    story.cell.run_ms(1000);
    [0, 2].into_iter().for_each(|seat| story.claim(seat, Some(end)));
    let CutOff { ahead, confirming, .. } = story.cut_off_within(1);
    assert_eq!((ahead, confirming), (vec![Seat(1)], vec![Seat(0), Seat(2)]));
}

/// A known issue. The claims are the same if the others lost contact just as backups were made.
#[test]
#[should_panic(expected = "a lie has cost the match")]
fn a_lone_seat_that_lies_cannot_have_the_match_cut_off() {
    let mut story = Story::playing();
    let end = story.cut_power();
    (0..3).for_each(|seat| story.claim(seat, Some(end + u32::from(seat == 1))));
    story.cell.idle_s(3);
    assert_eq!(story.status().cut_off, None, "a lie has cost the match");
}

#[test]
fn a_lone_seat_that_is_ahead_is_not_outvoted() {
    let (mut story, end) = Story::restored();
    [0, 2].into_iter().for_each(|seat| story.claim(seat, Some(end)));
    story.claim(1, Some(story.seen()));
    assert_eq!(story.cut_off_within(1).ahead, [Seat(1)]);
}

#[test]
fn seats_that_are_ahead_need_no_proof() {
    let (mut story, _) = Story::restored();
    (0..3).for_each(|seat| story.attach(seat, Some(story.seen()), None));
    assert_eq!(story.cut_off_within(3).reason, CutOffReason::Ahead);
}

#[test]
fn an_edge_that_has_had_more_turns_cuts_the_match_off() {
    let (mut story, end) = Story::restored();
    let feed = story.cell.feed();
    story.cell.tell(story.leader(), &ToHost::Had { feed, turns: end + 1 });
    (0..3).for_each(|seat| story.claim(seat, Some(end)));
    let CutOff { reason, ahead, .. } = story.cut_off_within(1);
    assert_eq!((reason, ahead), (CutOffReason::Ahead, vec![]));
}

#[test]
fn a_claim_counts_only_while_its_room_is_held() {
    let mut story = Story::playing();
    story.claim(0, Some(9999));
    let end = story.cut_power();
    (0..3).for_each(|seat| story.claim(seat, Some(end)));
    while story.seen() <= end {
        story.cell.run_ms(1);
    }
    story.claim(0, Some(9999));
    story.assert_plays_within(5);
}

#[test]
fn a_hold_and_its_claims_outlast_a_leader() {
    let mut story = Story::playing();
    let end = story.cut_power();
    let hold = story.cell.hold;
    (0..2).for_each(|seat| story.claim(seat, Some(end)));
    story.cell.run_ms(200);
    story.change_leader();
    story.assert_held_for(5);
    story.claim(2, Some(end));
    story.assert_plays_within(1);
    story.change_leader();
    story.assert_plays_within(1);
    assert_eq!(story.cell.hold, hold);
}

/// The second reboot may be on a backup from during the first hold.
#[test]
fn a_second_power_cut_hears_every_seat_again() {
    let mut story = Story::playing();
    let end = story.cut_power();
    (0..2).for_each(|seat| story.claim(seat, Some(end)));
    story.cell.run_ms(3000);
    let hold = story.cell.hold;
    assert_eq!(story.cut_power(), end);
    assert_ne!(story.cell.hold, hold);
    story.claim(2, None);
    story.assert_held_for(60);
    (0..2).for_each(|seat| story.claim(seat, Some(end)));
    story.assert_plays_within(1);
}

#[test]
fn the_same_backups_get_another_hold_each_time_that_they_are_restored() {
    let mut story = Story::playing();
    let backups = story.cell.disks.clone();
    story.restore(backups.clone());
    let hold = story.cell.hold;
    story.restore(backups);
    assert_ne!(story.cell.hold, hold);
}

#[test]
fn a_cut_off_is_for_good_and_is_told_to_those_who_come_later() {
    let (mut story, end) = Story::restored();
    story.claim(0, Some(end + 1));
    let cut_off = story.cut_off_within(3);
    HOSTS.into_iter().for_each(|host| story.cell.start(host));
    story.cell.idle_s(600);
    story.cell.cut_offs.clear();
    story.cell.open(story.leader());
    (0..3).for_each(|seat| story.claim(seat, Some(end)));
    assert_eq!(story.cut_off_within(40), cut_off);
    for call in [Call::End(story.id), Call::Officiate(story.id, pause())] {
        assert!(matches!(story.call(call), Err(Refusal::NoEffect(_))));
    }
}

fn pause() -> Order {
    Order::Pause { limit_s: 3600, after: 0 }
}

#[test]
fn a_held_room_takes_no_order_and_its_timers_stand_still() {
    let mut story = Story::playing();
    let end = story.cut_power();
    for call in [Call::End(story.id), Call::Officiate(story.id, pause())] {
        assert!(matches!(story.call(call), Err(Refusal::Held)));
    }
    story.assert_held_for(400);
    story.claim(0, Some(end));
    story.assert_plays_within(35);
    let room = story.status().room;
    assert_eq!(room.phase, Phase::Playing, "the match was abandoned");
    assert!(room.seats.iter().all(|it| it.presence != ironfield_protocol::api::Presence::Dropped));
}

#[test]
fn a_room_whose_players_may_all_have_gone_waits_ten_minutes_for_them_and_then_goes_on() {
    let (mut decided, mut dropped) = (Story::playing(), Story::playing());
    (0..2).for_each(|seat| decided.give_outcome(seat));
    (0..3).for_each(|seat| dropped.claim(seat, None));
    dropped.cell.idle_s(MatchSpec::default().drop_after_s + 1);
    for mut story in [decided, dropped, Story::paused(), Story::unstarted()] {
        story.cut_power();
        story.assert_held_for(598);
        story.assert_goes_on_within(3);
    }
}

#[test]
fn a_match_that_started_with_nobody_and_to_which_nobody_came_goes_on_after_half_a_minute() {
    let mut story = Story::unstarted();
    story.cell.run_ms(21_050);
    story.cut_power();
    story.assert_held_for(28);
    story.assert_goes_on_within(3);
}

#[test]
fn a_seat_that_is_out_does_not_end_the_match_of_those_who_return_later() {
    for does_it_return in [false, true] {
        let mut story = Story::playing();
        story.give_outcome(2);
        let end = story.cut_power();
        if does_it_return {
            story.claim(2, Some(end));
        }
        story.assert_held_for(100);
        (0..2).for_each(|seat| story.claim(seat, Some(end)));
        story.assert_plays_within(1);
        assert_eq!(story.status().room.phase, Phase::Playing);
    }
}

#[test]
fn backups_from_after_one_outcome_change_no_turn_of_players_who_return_late() {
    let mut story = Story::playing();
    story.give_outcome(2);
    let backups = story.cell.disks.clone();
    story.cell.run_ms(3000);
    story.restore(backups);
    story.assert_held_for(100);
    story.claim(0, Some(story.seen()));
    assert_eq!(story.cut_off_within(3).ahead, [Seat(0)]);
}

#[test]
fn a_match_with_one_outcome_to_which_nobody_returns_is_cut_off_after_ten_minutes() {
    let mut story = Story::playing();
    story.give_outcome(0);
    let end = story.cut_power();
    story.assert_held_for(598);
    let CutOff { turns, reason, ahead, confirming, .. } = story.cut_off_within(4);
    assert_eq!((reason, ahead, confirming), (CutOffReason::Unconfirmed, vec![], vec![]));
    assert!((end - 3..=end).contains(&turns));
    assert_eq!(story.cell.archived, [story.id].into());
}

#[test]
fn a_duel_with_one_outcome_to_which_nobody_returns_goes_on_after_ten_minutes_and_ends() {
    let mut story = Story::with_seats(2, Cell::new(3), Registration::default()).started();
    story.give_outcome(0);
    story.cut_power();
    story.assert_held_for(598);
    story.assert_plays_within(3);
    story.assert_goes_on_within(16);
    assert_eq!(story.status().room.phase, Phase::Ended);
    assert_eq!(story.cell.archived, [story.id].into());
}

/// A known issue. The hosts see the same as in the next story.
#[test]
#[should_panic(expected = "a power cut has cost the match")]
fn seats_that_restart_from_snapshots_play_on_though_one_is_out_and_one_is_gone() {
    let mut story = Story::with_one_of_four_seats_out();
    story.cut_power();
    (0..2).for_each(|seat| story.attach(seat, None, None));
    story.cell.idle_s(602);
    assert_eq!(story.status().cut_off, None, "a power cut has cost the match");
    story.assert_plays_within(1);
}

#[test]
fn seats_that_restart_from_snapshots_do_not_confirm_backups_from_after_one_outcome() {
    let mut story = Story::with_one_of_four_seats_out();
    let backups = story.cell.disks.clone();
    story.act(2, Action::Leave);
    story.cell.run_ms(3000);
    story.restore(backups);
    (0..2).for_each(|seat| story.attach(seat, None, None));
    story.assert_held_for(598);
    assert_eq!(story.cut_off_within(4).reason, CutOffReason::Unconfirmed);
}

/// A known issue. The hosts see the same as in the next story, until its player returns.
#[test]
#[should_panic(expected = "an empty lobby is still held")]
fn a_lobby_whose_seats_are_all_open_takes_a_player_half_a_minute_after_a_power_cut() {
    let mut story = Story::with_every_seat_open();
    story.cut_power();
    story.cell.idle_s(31);
    let answer = story.assign(Seat(0));
    assert!(!matches!(answer, Err(Refusal::Held)), "an empty lobby is still held");
    answer.unwrap();
}

#[test]
fn backups_of_a_lobby_whose_seats_were_all_open_change_no_turn_of_a_player_who_returns_late() {
    let mut story = Story::with_every_seat_open();
    let (backups, seat, generation) = (story.cell.disks.clone(), Seat(0), PassGeneration(1));
    let come = |story: &mut Story| {
        let (feed, next_turn) = (story.cell.feed(), Some(story.seen()));
        let (epoch, link, login) = (None, None, None);
        let attach =
            ToHost::Attach { feed, seat, conn: 7, epoch, generation, next_turn, link, login };
        story.cell.tell(story.leader(), &attach);
    };
    story.assign(seat).unwrap();
    come(&mut story);
    story.act(0, Action::Ready);
    story.assert_plays_within(5);
    story.restore(backups);
    story.assert_held_for(590);
    come(&mut story);
    assert_eq!(story.cut_off_within(3).ahead, [seat]);
}

#[test]
fn a_lobby_whose_seats_are_all_open_is_held_for_no_more_than_ten_minutes() {
    let mut story = Story::with_every_seat_open();
    story.cut_power();
    story.assert_goes_on_within(601);
    story.assign(Seat(0)).unwrap();
}

#[test]
fn a_lobby_waits_longer_for_a_seat_that_was_loading_only_if_that_would_forfeit() {
    for end_on_no_show in [false, true] {
        let policy = Policy { end_on_no_show, ..Policy::default() };
        let mut story =
            Story::registered(Cell::new(3), Registration { policy, ..Registration::default() });
        (0..3).for_each(|seat| story.attach(seat, None, None));
        story.cell.run_ms(1000);
        story.cut_power();
        story.attach(0, None, None);
        story.assert_held_for(28);
        if end_on_no_show {
            story.assert_held_for(100);
            (1..3).for_each(|seat| story.attach(seat, None, None));
        }
        story.assert_goes_on_within(3);
    }
}

#[test]
fn an_open_seat_is_not_waited_for() {
    let players = ["ann", "bob", ""].map(String::from).into();
    let mut story =
        Story::registered(Cell::new(3), Registration { players, ..Registration::default() });
    story.cut_power();
    (0..2).for_each(|seat| story.claim(seat, Some(0)));
    story.assert_goes_on_within(1);
}

#[test]
fn a_claim_counts_until_the_first_turn_after_a_hold_has_closed() {
    let mut story = Story::paused();
    let backups = story.cell.disks.clone();
    story.call(Call::Officiate(story.id, Order::Resume { after: 1 })).unwrap();
    story.cell.run_ms(3000);
    let end = story.restore(backups);
    story.claim(0, Some(end));
    story.assert_goes_on_within(31);
    story.change_leader();
    story.claim(1, Some(story.seen()));
    let CutOff { turns, ahead, confirming, .. } = story.cut_off_within(1);
    assert_eq!((turns <= end, ahead, confirming), (true, vec![Seat(1)], vec![Seat(0)]));
}

#[test]
fn changes_of_leader_do_not_prolong_a_hold() {
    for (is_confirmed, leader_lasts_s) in [(true, 10), (false, 200)] {
        let mut story = Story::playing();
        let end = story.cut_power();
        story.claim(0, is_confirmed.then_some(end));
        for _ in 0..2 {
            story.assert_held_for(leader_lasts_s);
            story.change_leader();
        }
        match is_confirmed {
            true => story.assert_plays_within(12),
            false => assert_eq!(story.cut_off_within(202).reason, CutOffReason::Unconfirmed),
        }
    }
}

#[test]
fn a_seat_that_has_left_cannot_have_the_match_cut_off() {
    let mut story = Story::playing();
    story.act(0, Action::Leave);
    story.cell.run_ms(2000);
    let end = story.cut_power();
    story.claim(0, Some(end + 1));
    (1..3).for_each(|seat| story.claim(seat, Some(end)));
    story.assert_plays_within(3);
}

#[test]
fn a_false_link_for_a_turn_that_is_known_to_be_saved_cuts_nothing_off() {
    let mut story = Story::playing();
    let end = story.cut_power();
    story.attach(0, Some(end - 10), Some(Link([7; 8])));
    story.assert_held_for(40);
    (1..3).for_each(|seat| story.claim(seat, Some(end)));
    story.assert_plays_within(3);
}

#[test]
fn a_claim_beyond_the_last_turn_that_an_ending_allows_voids_no_result() {
    let mut story = Story::playing();
    story.cell.archive_is_down = true;
    story.cell.stop(HOSTS[2]);
    (0..3).for_each(|seat| story.give_outcome(seat));
    let has_ended = |story: &Story| {
        let turn = Turn::parse(&story.cell.turns.last().unwrap().1).unwrap();
        turn.events().any(|event| matches!(event, Event::Ended { .. }))
    };
    while !has_ended(&story) {
        story.cell.run_ms(1);
    }
    story.cut_power_and_lose(HOSTS[1]);
    story.cell.archive_is_down = false;
    assert!(matches!(story.call(Call::Inspect(story.id)), Err(Refusal::Held)));
    story.claim(1, Some(9999));
    story.assert_goes_on_within(31);
    assert_eq!(story.status().room.phase, Phase::Ended);
}

#[test]
fn a_seat_confirms_a_turn_that_is_in_doubt_only_with_its_link() {
    let mut story = Story::playing();
    story.cell.stop(HOSTS[2]);
    story.cell.run_ms(1000);
    story.cut_power_and_lose(HOSTS[1]);
    let next_turn = story.seen();
    assert!(next_turn > story.cell.heads.last().unwrap().0, "no turn is in doubt");
    story.attach(0, Some(next_turn), None);
    story.assert_held_for(60);
    let link = Turn::parse(&story.cell.turns.last().unwrap().1).unwrap().link();
    let (feed, seat) = (story.cell.feed(), Seat(0));
    story.cell.tell(story.leader(), &ToHost::LateLink { feed, seat, next_turn, link });
    story.assert_plays_within(31);
}

#[test]
fn a_backup_from_before_the_start_does_not_start_the_match_again() {
    let story = Story::unstarted();
    let backups = story.cell.disks.clone();
    let mut story = story.started();
    assert_eq!(story.restore(backups), 0);
    story.claim(0, Some(story.seen()));
    assert_eq!(story.cut_off_within(3).turns, 0);
}

#[test]
fn a_backup_does_not_end_an_archived_match_again_however_long_the_archive_is_down() {
    let mut story = Story::playing();
    story.call(Call::Officiate(story.id, pause())).unwrap();
    let backups = story.cell.disks.clone();
    story.call(Call::End(story.id)).unwrap();
    story.cell.run_ms(2000);
    assert_eq!(story.cell.archived, [story.id].into());
    story.cell.archive_is_down = true;
    story.restore(backups);
    story.assert_held_for(700);
    let views = story.cell.overview(story.leader()).groups;
    assert!(views.iter().any(|view| view.waits_for_archive));
    story.cell.archive_is_down = false;
    story.cell.run_ms(2000);
    assert_eq!(story.call(Call::Inspect(story.id)), Err(Refusal::Archived));
}

/// A folder archive is often unreadable for a moment after every machine has booted.
#[test]
fn a_seat_that_confirms_a_backup_does_not_revive_a_match_that_the_archive_has() {
    let mut story = Story::playing();
    let backups = story.cell.disks.clone();
    story.cell.run_ms(3000);
    story.call(Call::End(story.id)).unwrap();
    story.cell.run_ms(2000);
    assert_eq!(story.cell.archived, [story.id].into());
    story.cell.archive_is_down = true;
    let end = story.restore(backups);
    story.claim(0, Some(end));
    story.cell.archive_is_down = false;
    story.cell.idle_s(35);
    assert_eq!(story.call(Call::Inspect(story.id)), Err(Refusal::Archived));
}

#[test]
fn backups_from_before_an_upgrade_change_no_turn() {
    let old_cell = Cell::configured(3, |config| config.format_max = Format::FLOOR);
    let mut story = Story::unstarted_in(old_cell).started();
    let backups = story.cell.disks.clone();
    story.cell.configure = None;
    for host in HOSTS {
        story.cell.restart(host);
        story.cell.run_ms(3000);
    }
    story.cell.run_ms(5000);
    story.restore(backups);
    story.claim(0, Some(story.seen()));
    assert_eq!(story.cut_off_within(3).reason, CutOffReason::Ahead);
}

#[test]
fn an_archived_match_still_lingers_for_its_readers_after_a_power_cut() {
    let mut story = Story::playing();
    (0..3).for_each(|seat| story.act(seat, Action::Leave));
    while story.cell.archived.is_empty() {
        story.cell.run_ms(10);
    }
    HOSTS.into_iter().for_each(|host| story.cell.start(host));
    story.cell.run_ms(5000);
    let answer = story.call(Call::Inspect(story.id));
    assert!(answer.is_ok(), "the match has left its replicas: {answer:?}");
}

#[test]
fn a_match_that_was_said_to_have_ended_is_not_held() {
    let mut story = Story::playing();
    story.cell.archive_is_down = true;
    let Ok(Reply::Status(ended)) = story.call(Call::End(story.id)) else { panic!() };
    story.reboot();
    assert_eq!(story.status().room, ended.room);
}

#[test]
fn a_seat_that_had_other_turns_than_a_deposed_leaders_cuts_the_match_off_though_it_had_no_more() {
    for is_same in [true, false] {
        let input = |it: &mut Story| {
            it.act(0, Action::Input { seq: 5000, payload: b"unsaved", not_before: 0 })
        };
        let (mut story, saved) = with_a_deposed_leaders_turns(Story::playing(), input);
        // By now the log's last turns are in a segment.
        story.cell.idle_s(20);
        let next = if is_same { saved } else { saved + 2 };
        let link = Some(Turn::parse(&story.cell.turns[next as usize - 1].1).unwrap().link());
        let (feed, seat, generation) = (story.cell.feed(), Seat(0), Default::default());
        let (epoch, next_turn, login) = (None, Some(next), None);
        let attach =
            ToHost::Attach { feed, seat, conn: 7, epoch, generation, next_turn, link, login };
        story.cell.tell(story.leader(), &attach);
        match is_same {
            true => story.assert_held_for(5),
            false => assert_eq!(story.cut_off_within(3).ahead, [seat]),
        }
    }
}

#[test]
fn seats_that_send_no_link_do_not_confirm_a_deposed_leaders_turns() {
    let input =
        |it: &mut Story| it.act(0, Action::Input { seq: 5000, payload: b"unsaved", not_before: 0 });
    let (mut story, saved) = with_a_deposed_leaders_turns(Story::playing(), input);
    let (feed, generation, next_turn) = (story.cell.feed(), Default::default(), Some(saved + 2));
    for seat in (0..3).map(Seat) {
        let (epoch, link, login) = (None, None, None);
        let attach =
            ToHost::Attach { feed, seat, conn: 7, epoch, generation, next_turn, link, login };
        story.cell.tell(story.leader(), &attach);
    }
    assert!(story.cut_off_within(3).turns <= saved);
}

#[test]
fn a_seat_that_confirms_an_earlier_turn_does_not_vouch_for_one_that_sends_no_link() {
    let input =
        |it: &mut Story| it.act(0, Action::Input { seq: 5000, payload: b"unsaved", not_before: 0 });
    let (mut story, saved) = with_a_deposed_leaders_turns(Story::playing(), input);
    story.claim(0, Some(saved - 2));
    story.attach(1, Some(saved + 2), None);
    assert!(story.cut_off_within(35).turns <= saved);
}

#[test]
fn a_new_leader_knows_that_seats_have_claimed_a_turn_in_doubt_without_a_link() {
    let input =
        |it: &mut Story| it.act(0, Action::Input { seq: 5000, payload: b"unsaved", not_before: 0 });
    let (mut story, saved) = with_a_deposed_leaders_turns(Story::playing(), input);
    story.claim(0, Some(saved - 2));
    story.attach(1, Some(saved + 2), None);
    story.assert_held_for(3);
    story.change_leader();
    story.claim(0, Some(saved - 2));
    assert!(story.cut_off_within(35).turns <= saved);
}

/// The hosts see the same beside a deposed leader's turns, where playing on would change turns.
#[test]
fn a_match_is_cut_off_with_its_turns_unchanged_if_no_seat_gives_the_link_of_a_turn_in_doubt() {
    let mut story = Story::playing();
    story.cell.stop(HOSTS[2]);
    story.cell.run_ms(1000);
    story.cut_power_and_lose(HOSTS[1]);
    let next_turn = story.seen();
    let seen = story.cell.turns.clone();
    (0..3).for_each(|seat| story.attach(seat, Some(next_turn), None));
    let cut_off = story.cut_off_within(5);
    assert_eq!(cut_off.reason, CutOffReason::Unconfirmed);
    assert!(cut_off.turns <= next_turn && story.cell.turns == seen);
}

#[test]
fn after_a_true_power_cut_a_seat_confirms_its_last_turn_without_a_link() {
    for rebooted in [&HOSTS[..], &HOSTS[..2], &HOSTS[1..]] {
        for gap_ms in [0, 700] {
            let mut story = Story::playing();
            rebooted.iter().for_each(|&host| story.cell.stop(host));
            for &host in rebooted.iter().rev() {
                story.cell.run_ms(gap_ms);
                story.cell.start(host);
            }
            story.cell.run_ms(5000);
            assert!(story.status().held);
            assert!(story.cell.heads.last().unwrap().0 >= story.seen(), "a saved turn is in doubt");
            story.attach(0, Some(story.seen()), None);
            story.cell.tell(story.leader(), &ToHost::Close { feed: story.cell.feed() });
            story.assert_goes_on_within(31);
        }
    }
}

#[test]
fn a_loading_that_a_power_cut_has_interrupted_is_given_up_after_ten_minutes() {
    let mut story = Story::playing();
    let Ok(Reply::Id(id)) = story.call(Call::Allocate) else { panic!("no id") };
    let (spec, (label, registration)) = (story.status().spec, Default::default());
    story.call(Call::Create { id, spec, label, recorded: true, registration }).unwrap();
    story.cut_power();
    story.cell.idle_s(580);
    assert!(story.call(Call::Inspect(id)).is_ok());
    story.cell.idle_s(30);
    assert!(story.call(Call::Inspect(id)).is_err(), "it is still loading");
    let refusal = story.call(Call::Inspect(id)).unwrap_err();
    assert!(refusal.to_string().contains("had not finished loading"), "{refusal}");
    let (spec, (label, registration)) = (story.status().spec, Default::default());
    let retry = story.call(Call::Create { id, spec, label, recorded: true, registration });
    assert!(retry.unwrap_err().to_string().contains("had not finished loading"));
}

#[test]
fn recorded_turns_are_never_in_doubt() {
    let mut story = Story::playing();
    let (leader, mut turns) = (story.leader(), Vec::new());
    story.cell.turns.truncate(50);
    story.cell.turns.iter().for_each(|(_, turn)| frame::put_bytes(&mut turns, turn));
    let Ok(Reply::Id(id)) = story.call(Call::Allocate) else { panic!("no id") };
    let (spec, (label, registration)) = (story.status().spec, Default::default());
    story.cell.stop_watching();
    story.call(Call::Create { id, spec, label, recorded: true, registration }).unwrap();
    story.cell.stop(HOSTS[2]);
    story.call(Call::Preload { id, turns: turns.into(), last: true }).unwrap();
    story.cell.watch(id, leader);
    story.id = id;
    story.cut_power_and_lose(HOSTS[1]);
    assert!(story.status().held);
    assert_eq!(story.cell.heads.last().unwrap().0, 50);
}

#[test]
fn one_player_does_not_start_a_lobby_again_while_the_store_is_down() {
    let mut story = Story::unstarted();
    story.cell.archive_is_down = true;
    story.cut_power();
    story.attach(0, Some(0), None);
    story.assert_held_for(700);
    story.cell.archive_is_down = false;
    story.assert_goes_on_within(2);
}

#[test]
fn an_ended_match_is_not_revived_while_the_store_is_down_whoever_returns() {
    for from_where_the_backups_end in [false, true] {
        let mut story = Story::paused();
        let backups = story.cell.disks.clone();
        story.call(Call::End(story.id)).unwrap();
        story.cell.run_ms(2000);
        story.cell.archive_is_down = true;
        let next_turn = Some(story.restore(backups)).filter(|_| from_where_the_backups_end);
        (0..3).for_each(|seat| story.claim(seat, next_turn));
        story.assert_held_for(700);
        story.cell.archive_is_down = false;
        story.cell.idle_s(2);
        assert_eq!(story.call(Call::Inspect(story.id)), Err(Refusal::Archived));
    }
}

#[test]
fn a_seat_that_comes_with_lost_turns_after_the_hold_is_sent_away_and_named_in_the_status() {
    for late_by_s in [1, 7] {
        let mut story = Story::playing();
        let backups = story.cell.disks.clone();
        story.cell.run_ms(5000);
        let had = story.seen();
        let end = story.restore(backups);
        story.cell.turns.truncate(end as usize);
        story.attach(0, Some(end - 5), None);
        story.assert_plays_within(30 + late_by_s);
        assert_eq!(story.seen() > had, late_by_s == 7);
        story.claim(2, Some(story.seen()));
        story.attach(1, Some(had), Some(Link([7; 8])));
        story.cell.run_ms(200);
        assert_eq!(story.status().other_history, [Seat(1)]);
        assert_eq!(story.cell.with_other_history, [Seat(1)]);
    }
}

#[test]
fn a_confirmed_match_waits_for_the_store_and_then_plays_at_once() {
    let mut story = Story::playing();
    story.cell.archive_is_down = true;
    let end = story.cut_power();
    (0..3).for_each(|seat| story.claim(seat, Some(end)));
    story.assert_held_for(700);
    story.cell.archive_is_down = false;
    story.assert_plays_within(2);
}

#[test]
fn no_follower_relays_a_held_room_or_to_an_edge_from_before_the_hold() {
    let mut story = Story::playing();
    let end = story.cut_power();
    let relayed = |story: &mut Story, hold| {
        for host in HOSTS {
            story.cell.ask_for_relay_since(host, story.id, story.cell.turns.len() - 1, hold);
        }
        story.cell.run_ms(300);
        story.cell.relayed.len()
    };
    let hold = story.cell.hold;
    assert_eq!(relayed(&mut story, hold), 0);
    (0..3).for_each(|seat| story.claim(seat, Some(end)));
    assert_eq!(relayed(&mut story, 0), 0);
    assert!(relayed(&mut story, hold) > 0);
}

/// The leader is cut off with turns that nobody else has saved, and the others put theirs in the same
/// places. They then reboot on backups, so that the old leader's log is the best. `last_words` are
/// what it heard alone.
fn with_a_deposed_leaders_turns(mut story: Story, last_words: impl Fn(&mut Story)) -> (Story, u32) {
    let leader = story.leader();
    story.cell.cut_off.insert(leader);
    story.cell.run_ms(5);
    let (saved, mut backups) = (story.seen(), story.cell.disks.clone());
    last_words(&mut story);
    story.cell.run_ms(400);
    story.cell.stop(leader);
    story.cell.run_ms(1500);
    backups.insert(leader, story.cell.disks[&leader].clone());
    story.cell.cut_off.clear();
    story.cell.disks = backups;
    story.reboot();
    (story, saved)
}

#[test]
fn turns_that_only_a_deposed_leader_had_are_neither_served_nor_kept() {
    let input =
        |it: &mut Story| it.act(0, Action::Input { seq: 5000, payload: b"unsaved", not_before: 0 });
    let (mut story, saved) = with_a_deposed_leaders_turns(Story::playing(), input);
    story.cell.run_ms(3000);
    assert!(story.cut_power() > saved && story.cell.heads.last().unwrap().0 <= saved);
    story.claim(0, Some(story.seen()));
    assert!((saved - 3..=saved).contains(&story.cut_off_within(3).turns));
}

#[test]
fn an_ending_that_only_a_deposed_leader_had_is_no_result() {
    let leave = |story: &mut Story| (0..3).for_each(|seat| story.act(seat, Action::Leave));
    let (mut story, saved) = with_a_deposed_leaders_turns(Story::playing(), leave);
    story.cell.idle_s(5);
    assert!(!story.cell.heads.last().unwrap().1 && story.cell.archived.is_empty());
    for call in [Call::Inspect, Call::Recording] {
        assert!(matches!(story.call(call(story.id)), Err(Refusal::Held)));
    }
    story.claim(0, Some(story.seen()));
    assert!(story.cut_off_within(3).turns <= saved);
}

/// Creates a match, and reboots on backups from before that.
fn with_a_match_lost(after: impl Fn(&mut Story, MatchId)) -> (Story, MatchId) {
    let mut story = Story::playing();
    let backups = story.cell.disks.clone();
    let Ok(Reply::Id(id)) = story.call(Call::Allocate) else { panic!("no id") };
    assert_eq!(id.group(), story.id.group());
    story.call(create_call(id, MatchSpec::default())).unwrap();
    after(&mut story, id);
    story.restore(backups);
    // The leader asks the archive first.
    assert_eq!(story.call(Call::Inspect(id)), Err(Refusal::Unavailable));
    story.cell.run_ms(100);
    (story, id)
}

#[test]
fn a_match_that_was_created_after_the_backups_is_said_to_be_cut_off_and_is_not_denied() {
    let (mut story, id) = with_a_match_lost(|_, _| {});
    let answer = story.call(Call::Inspect(id));
    assert!(
        matches!(&answer, Err(Refusal::NoEffect(why)) if why.contains("cut off")),
        "{answer:?}"
    );
    let (feed, from, urgency) = (FeedId(1000), Some(5), Urgency::Player);
    story.cell.tell(story.leader(), &ToHost::Open { feed, match_id: id, from, urgency });
    story.cell.run_ms(100);
    assert_eq!(story.cell.cut_offs, [0]);
    let Ok(Reply::Id(never_made)) = story.call(Call::Allocate) else { panic!("no id") };
    assert_eq!(never_made.group(), id.group());
    assert_eq!(story.call(Call::Inspect(never_made)), Err(Refusal::NoSuchMatch));
    let retry = story.call(create_call(id, MatchSpec::default()));
    assert!(matches!(retry, Err(Refusal::NoEffect(_))), "it is made again after its cut-off");
}

#[test]
fn a_lost_match_is_not_made_again_once_a_backend_has_heard_that_it_is_cut_off() {
    let (mut story, id) = with_a_match_lost(|_, _| {});
    for call in [Call::Inspect(id), create_call(id, MatchSpec::default()), Call::Inspect(id)] {
        let answer = story.call(call);
        assert!(matches!(answer, Err(Refusal::NoEffect(_))), "{answer:?}");
    }
}

#[test]
fn a_lost_match_that_is_made_again_before_any_player_has_asked_for_it_is_held() {
    let (mut story, id) = with_a_match_lost(|_, _| {});
    let Ok(Reply::Status(again)) = story.call(create_call(id, MatchSpec::default())) else {
        panic!()
    };
    assert!(again.held, "a retry started it afresh without hearing its players");
    story.cell.idle_s(601);
    assert!(matches!(story.call(Call::Inspect(id)), Ok(Reply::Status(status)) if !status.held));
}

#[test]
fn no_player_hears_of_a_cut_off_while_a_retry_is_making_its_lost_match_again() {
    let (mut story, id) = with_a_match_lost(|_, _| {});
    let (leader, create) = (story.leader(), create_call(id, MatchSpec::default()));
    story.cell.give(leader, Input::Call(CallId(0), create));
    let (feed, from, urgency) = (FeedId(1000), Some(5), Urgency::Player);
    story.cell.tell(leader, &ToHost::Open { feed, match_id: id, from, urgency });
    assert!(matches!(story.cell.next_reply(), Ok(Reply::Status(again)) if again.held));
    story.cell.run_ms(100);
    assert!(story.cell.cut_offs.is_empty());
}

#[test]
fn a_match_that_was_created_and_archived_after_the_backups_is_not_said_to_be_cut_off() {
    let (mut story, id) = with_a_match_lost(|story, id| {
        story.call(Call::End(id)).unwrap();
        story.cell.run_ms(2000);
    });
    assert_eq!(story.call(Call::Inspect(id)), Err(Refusal::Archived));
}

#[test]
fn a_substitute_of_whom_the_log_knows_nothing_cuts_the_match_off() {
    for is_restored in [true, false] {
        let mut story = Story::playing();
        story.call(Call::Officiate(story.id, pause())).unwrap();
        let (backups, seat, generation) = (story.cell.disks.clone(), Seat(0), PassGeneration(1));
        let reissue = Order::Reissue { seat, generation, player: None, token: 1 };
        story.call(Call::Officiate(story.id, reissue)).unwrap();
        let next_turn = Some(if is_restored { story.restore(backups) } else { story.cut_power() });
        let (feed, epoch, link, login) = (story.cell.feed(), None, None, None);
        let attach =
            ToHost::Attach { feed, seat, conn: 7, epoch, generation, next_turn, link, login };
        story.cell.tell(story.leader(), &attach);
        match is_restored {
            true => assert_eq!(story.cut_off_within(3).ahead, [seat]),
            false => story.assert_held_for(5),
        }
    }
}

/// A known issue. The order is on no disk.
#[test]
#[should_panic(expected = "a revoked pass was heard")]
fn a_pass_that_was_revoked_after_the_backups_stays_dead() {
    let mut story = Story::playing();
    story.call(Call::Officiate(story.id, pause())).unwrap();
    let (backups, seat, generation) = (story.cell.disks.clone(), Seat(0), PassGeneration(1));
    let reissue = Order::Reissue { seat, generation, player: None, token: 1 };
    story.call(Call::Officiate(story.id, reissue)).unwrap();
    let end = story.restore(backups);
    (0..3).for_each(|seat| story.claim(seat, Some(end)));
    story.cell.run_ms(1000);
    assert!(story.status().held, "a revoked pass was heard");
}

/// The same known issue. No turn had followed the order.
#[test]
#[should_panic(expected = "it is paused again")]
fn a_match_that_was_resumed_after_the_backups_is_not_paused_again() {
    let mut story = Story::playing();
    story.call(Call::Officiate(story.id, pause())).unwrap();
    let backups = story.cell.disks.clone();
    story.call(Call::Officiate(story.id, Order::Resume { after: 1 })).unwrap();
    let end = story.restore(backups);
    (0..3).for_each(|seat| story.claim(seat, Some(end)));
    story.cell.run_ms(1000);
    let status = story.status();
    assert!(status.held || status.room.paused_by.is_none(), "it is paused again");
}

/// The old pass is dead, so without the answer nobody could take the seat.
#[test]
fn a_held_room_answers_the_retry_of_a_reissue_that_it_has_saved() {
    let mut story = Story::playing();
    let (id, seat, generation) = (story.id, Seat(0), PassGeneration(1));
    let reissue = |generation, token| {
        Call::Officiate(id, Order::Reissue { seat, generation, player: None, token })
    };
    story.call(reissue(generation, 1)).unwrap();
    story.cut_power();
    for other in [reissue(generation, 2), reissue(PassGeneration(2), 1)] {
        assert!(matches!(story.call(other), Err(Refusal::Held)));
    }
    let answer = story.call(reissue(generation, 1));
    assert!(matches!(&answer, Ok(Reply::Status(status)) if status.held), "{answer:?}");
    (1..3).for_each(|seat| story.claim(seat, None));
    story.assert_held_for(5);
    let (feed, epoch, next_turn, link, login) = (story.cell.feed(), None, None, None, None);
    let attach = ToHost::Attach { feed, seat, conn: 7, epoch, generation, next_turn, link, login };
    story.cell.tell(story.leader(), &attach);
    story.assert_plays_within(1);
}

#[test]
fn a_held_room_answers_the_retry_of_an_assignment_that_it_has_saved() {
    let mut story = Story::with_every_seat_open();
    story.assign(Seat(0)).unwrap();
    story.cut_power();
    for other in [Seat(1), Seat(9)] {
        assert!(matches!(story.assign(other), Err(Refusal::Held)));
    }
    let answer = story.assign(Seat(0));
    assert!(matches!(&answer, Ok(Reply::Announced(0, status)) if status.held), "{answer:?}");
}

#[test]
fn a_late_create_does_not_make_a_match_again_that_was_archived_after_the_backups() {
    let mut story = Story::playing();
    let backups = story.cell.disks.clone();
    let [forgotten, never_made] = [(); 2].map(|()| match story.call(Call::Allocate) {
        Ok(Reply::Id(id)) => id,
        other => panic!("no id, but {other:?}"),
    });
    let create = |id| create_call(id, MatchSpec::default());
    story.call(create(forgotten)).unwrap();
    story.call(Call::End(forgotten)).unwrap();
    story.cell.run_ms(2000);
    story.cell.archive_is_down = true;
    story.restore(backups);
    for is_down in [true, true, false] {
        story.cell.archive_is_down = is_down;
        for id in [forgotten, never_made] {
            assert_eq!(story.call(create(id)), Err(Refusal::Unavailable));
        }
        story.cell.run_ms(100);
    }
    assert_eq!(story.call(create(forgotten)), Err(Refusal::Archived));
    assert!(story.call(create(never_made)).is_ok());
}

/// The id has the mark of a hold that no disk remembers, and so looks like a made-up one.
#[test]
fn a_match_that_was_created_after_the_backups_and_a_later_power_cut_is_not_denied() {
    let mut story = Story::playing();
    let backups = story.cell.disks.clone();
    story.cut_power();
    let Ok(Reply::Id(id)) = story.call(Call::Allocate) else { panic!("no id") };
    assert_eq!(id.group(), story.id.group());
    story.call(create_call(id, MatchSpec::default())).unwrap();
    story.restore(backups);
    assert_ne!(story.call(Call::Inspect(id)), Err(Refusal::NoSuchMatch), "the match is denied");
}

#[test]
fn a_match_that_was_created_after_the_backups_is_not_denied_once_its_group_is_disbanded() {
    let (mut story, id) = with_a_match_lost(|_, _| {});
    (0..3).for_each(|seat| story.claim(seat, None));
    story.cell.stop_watching();
    story.cell.run_ms(100);
    story.call(Call::End(story.id)).unwrap();
    let Ok(Reply::Id(never_made)) = story.call(Call::Allocate) else { panic!("no id") };
    assert_eq!(never_made.group(), id.group());
    let cell = &mut story.cell;
    cell.idle_s(300);
    assert_eq!(cell.raft_leaders(id), [], "the group is not disbanded");
    for _before_and_after_a_reboot_and_a_wipe in 0..2 {
        for host in HOSTS {
            let answer = cell.call(host, Call::Inspect(id));
            assert!(matches!(answer, Err(Refusal::MayBeLost)), "the match is denied: {answer:?}");
            assert_eq!(cell.call(host, Call::Inspect(never_made)), Err(Refusal::NoSuchMatch));
            cell.cut_offs.clear();
            cell.tell(host, &ToHost::CheckGroup { group: id.group() });
            // The first try has the archive asked.
            for match_id in [id, id, never_made, never_made] {
                let (feed, from, urgency) = (FeedId(1000), Some(5), Urgency::Player);
                cell.tell(host, &ToHost::Open { feed, match_id, from, urgency });
                cell.run_ms(100);
            }
            assert_eq!((&cell.cut_offs[..], cell.denied_groups.len()), (&[0][..], 0));
        }
        cell.disks.insert(HOSTS[0], Disk::default());
        HOSTS.into_iter().for_each(|host| cell.start(host));
        cell.run_ms(3000);
    }
}

#[test]
fn a_seal_during_a_hold_keeps_no_turn_that_only_a_deposed_leader_had() {
    for held_for_ms in [0, 3000] {
        let input = |it: &mut Story| {
            it.act(0, Action::Input { seq: 5000, payload: b"unsaved", not_before: 0 })
        };
        let (mut story, saved) = with_a_deposed_leaders_turns(Story::playing(), input);
        story.cell.run_ms(held_for_ms);
        let leader = story.leader();
        for host in HOSTS.into_iter().filter(|&host| host != leader) {
            story.cell.disks.insert(host, Disk::default());
        }
        HOSTS.into_iter().for_each(|host| story.cell.start(host));
        story.cell.run_ms(5000);
        assert!(crate::sealing::seal(&mut story.cell, &HOSTS, story.id) <= saved);
    }
}

#[test]
fn a_new_match_gets_no_note_of_the_released_one_whose_slot_it_takes() {
    let mut story = Story::playing();
    let backups = story.cell.disks.clone();
    story.call(Call::End(story.id)).unwrap();
    story.cell.run_ms(2000);
    story.cell.archive_is_down = true;
    story.restore(backups);
    story.attach(0, None, None);
    story.cell.archive_is_down = false;
    let (leader, feed, seat) = (story.leader(), story.cell.feed(), Seat(0));
    let Ok(Reply::Id(id)) = story.call(Call::Allocate) else { panic!("no id") };
    assert_eq!(id.group(), story.id.group());

    story.cell.sync_time = std::time::Duration::from_millis(80);
    let asked = story.cell.archive_questions;
    while story.cell.archive_questions == asked {
        story.cell.run_ms(1);
    }
    story.attach(2, None, None);
    cov_mark::check!(archived_match_was_not_revived);
    let spec = MatchSpec { seats: 3, ..MatchSpec::default() };
    story.cell.give(leader, Input::Call(CallId(0), create_call(id, spec)));
    story.cell.run_ms(5);
    let outcome = ToHost::Outcome { feed, seat, outcome: b"old", is_early: false, played: None };
    story.cell.tell(leader, &outcome);
    story.attach(1, None, None);
    story.cell.next_reply().unwrap();
    story.cell.run_ms(300);

    let Ok(Reply::Status(ended)) = story.call(Call::End(id)) else { panic!("no end") };
    assert_eq!(ended.result.unwrap().seats[0].outcome, None);
}
