//! Snapshots that take a while to upload, suspension, and forks.

use crate::table::{TRUE, Table, claim, seats, spec};
use ironfield_core_room::{Announcement, Order, OrderError, Room, UploadPolicy, heritable};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::turn::{EndReason, Event, Turn};
use ironfield_protocol::{Agreement, Digest, MatchSpec, PassGeneration, Seat, SeatSet, TurnNumber};
use std::sync::LazyLock;
use std::task::Poll;

/// A state of 1.5 MB that does not compress, and its packed form.
static LARGE: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| with_packing(1_500_000));
static SMALL: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| with_packing(1000));

fn with_packing(len: usize) -> [Vec<u8>; 2] {
    let state = Vec::from_iter((0u32..).flat_map(|at| Digest::of(&at.to_le_bytes()).0).take(len));
    let packed = lz4_flex::block::compress(&state);
    [state, packed]
}

fn vouch(table: &mut Table, voters: impl IntoIterator<Item = u8>, state: &[u8]) {
    let claim = claim(table.room.turns() - 1, TRUE, state);
    voters.into_iter().for_each(|seat| table.act(seat, Action::Vouch(claim)));
}

/// A match in which every seat has vouched for `state` at turn 600.
fn with_snapshot(count: u8, state: &[u8]) -> Table {
    let mut table = Table::playing(spec(count));

    table.run_through(600);
    vouch(&mut table, 0..count, state);
    table.run(10);
    table
}

/// Runs until `is_done`, and returns the ticks that took. In each, a seat that has been asked sends as many bytes as
/// `rate` says, given its place among those asked and what it has sent so far.
fn upload_until(
    table: &mut Table,
    packed: &[u8],
    rate: impl Fn(usize, usize) -> usize,
    is_done: impl Fn(&Table) -> bool,
) -> u32 {
    let mut offsets = Vec::new();
    for ticks in 0..10_000 {
        if is_done(table) {
            return ticks;
        }
        offsets.resize(table.asked.len(), 0);
        for (place, offset) in offsets.iter_mut().enumerate() {
            let ((seat, turn), packed_len) = (table.asked[place], packed.len() as u32);
            let bytes = &packed[*offset..packed.len().min(*offset + rate(place, *offset))];
            if !bytes.is_empty() {
                table.act(seat, Action::Upload { turn, packed_len, offset: *offset as u32, bytes });
            }
            *offset += bytes.len();
        }
        table.run(1);
    }
    panic!("it never got there");
}

/// What a joiner gets, and after how many ticks.
fn join_beside(count: u8, rate: impl Fn(usize, usize) -> usize) -> (Option<TurnNumber>, u32) {
    let mut table = with_snapshot(count, &LARGE[0]);
    table.find_snapshot(TurnNumber::MAX);
    let ticks = upload_until(&mut table, &LARGE[1], rate, |it| !it.found.is_empty());
    (table.found[0], ticks)
}

#[test]
fn a_joiner_waits_for_an_upload_that_is_on_course() {
    assert_eq!(join_beside(2, |_, _| 25_000), (Some(600), 61));
}

/// A known issue. The room cannot tell whether this game would play 600 turns from the seed any sooner.
#[test]
#[should_panic(expected = "the joiner waited")]
fn a_joiner_starts_within_ten_seconds_though_uploads_run_at_a_megabit() {
    let (_, ticks) = join_beside(2, |_, _| 12_500);
    assert!(ticks < 100, "the joiner waited for {ticks} ticks");
}

/// Otherwise an outvoted game would never reload.
#[test]
fn a_snapshot_whose_upload_outlasts_its_vote_is_served_until_it_is_withdrawn() {
    let mut table = Table::playing(MatchSpec { snapshot_every_turns: 30, ..spec(2) });

    table.run_through(30);
    vouch(&mut table, 0..2, &LARGE[0]);
    table.run(10);
    table.find_snapshot(TurnNumber::MAX);
    table.run(1);
    let ((seat, turn), packed_len) = (table.asked[0], LARGE[1].len() as u32);
    for (bytes, offset) in LARGE[1].chunks(5000).zip((0..).step_by(5000)) {
        table.act(seat, Action::Upload { turn, packed_len, offset, bytes });
        table.run(1);
        if table.room.turns() % 30 == 1 {
            vouch(&mut table, 0..2, &LARGE[0]);
        }
    }
    for expected in [Some(30), None] {
        table.found.clear();
        table.find_snapshot(TurnNumber::MAX);
        table.run(200);
        assert_eq!(table.found, [expected]);
        _ = table.order(Order::Remove(Seat(1), PassGeneration(0)));
        table.run(1);
    }
}

#[test]
fn a_joiner_gets_a_seats_copy_of_a_snapshot_while_the_archive_is_silent() {
    let mut table = with_snapshot(2, &SMALL[0]);
    _ = table.sequencer.archive_snapshot(table.now, &table.room, 601);
    upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| !archived(&it.room).is_empty());
    table.sequencer.snapshot_evicted(table.archive[0].name);
    table.asked.clear();
    table.ignores_reads = true;
    table.find_snapshot(TurnNumber::MAX);
    let ticks = upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| !it.found.is_empty());
    assert!(table.found == [Some(600)] && ticks < 30, "{:?} after {ticks} ticks", table.found);
}

#[test]
fn a_joiner_plays_a_short_match_from_its_seed_while_the_archive_is_silent() {
    let mut table = with_snapshot(2, &SMALL[0]);
    _ = table.sequencer.archive_snapshot(table.now, &table.room, 601);
    upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| !archived(&it.room).is_empty());
    table.sequencer.snapshot_evicted(table.archive[0].name);
    table.ignores_reads = true;
    table.find_snapshot(TurnNumber::MAX);
    // Its seats no longer have the snapshot, as in a fork.
    let ticks = upload_until(&mut table, &SMALL[1], |_, _| 0, |it| !it.found.is_empty());
    assert!(table.found == [None] && ticks < 60, "{:?} after {ticks} ticks", table.found);
}

#[test]
fn a_joiner_does_not_wait_for_seats_that_stall_drip_or_slow_down() {
    let slows_down = |_, sent| if sent < 1_400_000 { 200_000 } else { 1 };
    for rate in [|_, _| 0, |_, _| 4000, slows_down] {
        let (found, ticks) = join_beside(2, rate);
        assert!(found.is_none() && ticks <= 45, "{found:?} after {ticks} ticks");
    }
}

#[test]
fn a_joiner_gets_its_snapshot_past_a_crowd_of_seats_that_drip() {
    for (count, drippers) in [(2, 1), (8, 3), (160, 15)] {
        let rate = |place, _| if place < drippers { 4000 } else { 250_000 };
        assert_eq!(join_beside(count, rate).0, Some(600), "{drippers} of {count}");
    }
}

#[test]
fn a_seat_that_reconnects_to_be_asked_again_cannot_hold_a_joiner() {
    let mut table = with_snapshot(2, &LARGE[0]);
    table.vanish(1);
    table.find_snapshot(TurnNumber::MAX);
    for _ in 0..11 {
        table.join(0);
        table.run(10);
    }
    assert_eq!(table.found, [None]);
}

fn suspend(table: &mut Table) -> Result<(), OrderError> {
    table.sequencer.suspend(table.now)?;
    table.run(1);
    Ok(())
}

/// Has every seat upload what it is asked for, until the match has ended. Returns the ticks until `Ending`.
fn conclude(table: &mut Table) -> u32 {
    let ticks = upload_until(table, &SMALL[1], |_, _| 2000, |it| it.room.phase() != Phase::Paused);
    table.run(30);
    assert!(table.room.is_ended() && table.room.is_suspended());
    ticks
}

fn archived(room: &Room) -> Vec<TurnNumber> {
    room.archived_snapshots().iter().map(|it| it.claim.turn).collect()
}

/// A match that was suspended at turn 611, for which every seat has vouched.
fn suspended(count: u8) -> Table {
    let mut table = with_snapshot(count, &SMALL[0]);
    suspend(&mut table).unwrap();
    vouch(&mut table, 0..count, &SMALL[0]);
    conclude(&mut table);
    table
}

#[test]
fn a_suspension_archives_the_last_turns_snapshot_and_only_then_ends_the_match() {
    let mut table = with_snapshot(2, &SMALL[0]);
    table.is_archive_down = true;
    table.act(0, Action::Input { seq: 0, payload: b"in time", not_before: 0 });
    suspend(&mut table).unwrap();
    vouch(&mut table, 0..2, &SMALL[0]);
    table.act(0, Action::Input { seq: 1, payload: b"too late", not_before: 0 });
    (0..2).for_each(|seat| table.act(seat, Action::Finish));
    let began = table.now;
    upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| (it.now - began).as_secs() > 60);
    assert_eq!((table.room.phase(), table.room.turns()), (Phase::Paused, 612));
    assert_eq!((table.resume(), suspend(&mut table)), (Err(OrderError::Over), Ok(())));

    table.is_archive_down = false;
    conclude(&mut table);
    assert_eq!((archived(&table.room), table.inputs()), (vec![611], vec![(611, 0, 0)]));
    assert_eq!(table.room.status().end_reason, Some(EndReason::Requested));
    let marked = table.turns.iter().position(|it| Turn::parse(it).unwrap().suspends());
    assert_eq!(marked, Some(612));
}

#[test]
fn only_a_match_under_way_can_be_suspended_and_a_paused_one_gets_one_more_turn() {
    assert_eq!(suspend(&mut Table::waiting(spec(2))), Err(OrderError::NotStarted));
    let mut table = Table::playing(spec(2));
    table.sequencer.request_end();
    table.run(1);
    assert_eq!(suspend(&mut table), Err(OrderError::Over));

    let mut table = with_snapshot(2, &SMALL[0]);
    table.pause().unwrap();
    upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| archived(&it.room) == [600]);
    table.run(50);
    suspend(&mut table).unwrap();
    let last = table.events().into_iter().filter(|(turn, _)| *turn == 612).map(|(_, it)| it);
    assert_eq!(Vec::from_iter(last), [Event::Resumed, Event::Paused, Event::SnapshotDue]);
    vouch(&mut table, 0..2, &SMALL[0]);
    conclude(&mut table);
    assert_eq!(archived(&table.room), [600, 612]);
}

#[test]
fn a_seat_that_does_not_vouch_delays_a_suspension_only_so_long() {
    for (count, kept, ticks_max) in [(3, vec![600, 611], 40), (2, vec![600], 110)] {
        let mut table = with_snapshot(count, &SMALL[0]);
        suspend(&mut table).unwrap();
        vouch(&mut table, 1..count, &SMALL[0]);
        assert!(conclude(&mut table) <= ticks_max);
        assert_eq!(archived(&table.room), kept);
    }
}

#[test]
fn a_suspension_outlives_its_leader_at_every_step() {
    for ticks in 0..4 {
        let mut table = with_snapshot(2, &SMALL[0]);
        suspend(&mut table).unwrap();
        vouch(&mut table, 0..2, &SMALL[0]);
        let until = table.now + table.room.spec().period() * ticks;
        upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| it.now >= until);
        table.fail_over();
        table.asked.clear();
        table.run(20);
        table.seat_everyone();
        vouch(&mut table, 0..2, &SMALL[0]);
        conclude(&mut table);
        assert_eq!(archived(&table.room), [600, 611], "after {ticks} ticks");
    }
}

/// A fork of a match that was suspended at turn 611.
fn fork(parent: &Table) -> Table {
    let mut room = Room::new(MatchSpec { start_timeout_s: 5, ..parent.room.spec().clone() }, true);
    parent.turns[..612].iter().for_each(|turn| room.preload(turn, Format::NEWEST).unwrap());
    room.inherit(*parent.room.archived_snapshots().last().unwrap(), Format::NEWEST);
    room.finish_loading();
    let mut table = Table::around(room, UploadPolicy::OnDemand);
    table.archive = parent.archive.clone();
    table
}

#[test]
fn a_fork_serves_its_parents_snapshot_from_the_archive_or_does_without() {
    let mut table = fork(&suspended(2));
    table.find_snapshot(612);
    table.find_snapshot(611);
    assert_eq!((&table.found[..], table.asked.len()), (&[Some(611), None][..], 0));
    for (outage_ticks, found) in [(30, Some(611)), (70, None)] {
        table.fail_over();
        (table.found, table.is_archive_down) = (vec![], true);
        table.find_snapshot(612);
        table.run(outage_ticks);
        table.is_archive_down = false;
        table.run(5);
        assert_eq!(table.found, [found]);
    }
}

#[test]
fn an_archived_snapshot_is_withdrawn_like_any_other_in_the_parent_and_in_its_fork() {
    let mut table = with_snapshot(2, &SMALL[0]);
    suspend(&mut table).unwrap();
    vouch(&mut table, 0..2, &SMALL[0]);
    upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| archived(&it.room) == [611]);
    table.report(1, 611, 666);
    conclude(&mut table);
    assert_eq!(archived(&table.room), [600]);

    let remove =
        |table: &mut Table| table.order(Order::Remove(Seat(0), PassGeneration(0))).unwrap();
    for withdraw in [remove, |table: &mut Table| table.report(1, 611, 666)] {
        let mut table = fork(&suspended(2));
        table.find_snapshot(612);
        table.sequencer.attach(table.now, Seat(1));
        withdraw(&mut table);
        table.run(1);
        table.find_snapshot(612);
        assert_eq!((table.found, table.withdrawn), (vec![Some(611), None], vec![611]));
        assert_eq!(archived(&table.room), [0u32; 0]);
    }
}

#[test]
fn a_fork_does_not_count_the_word_of_players_whom_it_has_replaced() {
    let parent = suspended(3).room;
    let snapshot = *parent.archived_snapshots().last().unwrap();
    let backers = |reseated| heritable(snapshot, parent.spec(), reseated).map(|it| it.backers);
    assert_eq!((backers(seats(&[0])), backers(seats(&[0, 1]))), (Some(seats(&[1, 2])), None));
    let small = MatchSpec { snapshot_bytes_max: 999, ..spec(3) };
    assert_eq!(heritable(snapshot, &small, SeatSet::EMPTY), None);
}

#[test]
fn a_fork_waits_for_a_player_who_is_loading_but_not_for_ever_nor_for_one_who_never_came() {
    let parent = suspended(2);
    for (has_come, ready_after, waited_s, present) in
        [(true, 900, 90, &[0, 1][..]), (true, 9999, 125, &[0]), (false, 9999, 5, &[0])]
    {
        let mut table = fork(&parent);
        table.join(0);
        has_come.then(|| table.sequencer.attach(table.now, Seat(1)));
        let ticks = (0..).find(|&tick| {
            (tick == ready_after).then(|| table.act(1, Action::Ready));
            table.run(1);
            table.room.phase() == Phase::Playing
        });
        assert_eq!((ticks.unwrap() + 1) / 10, waited_s);
        assert_eq!(table.events()[0], (612, Event::Started { present: seats(present) }));
    }
}

#[test]
fn a_fork_withholds_its_snapshot_from_a_seat_that_disputed_it_but_not_from_a_silent_one() {
    let mut parent = with_snapshot(5, &SMALL[0]);
    suspend(&mut parent).unwrap();
    vouch(&mut parent, 0..3, &SMALL[0]);
    parent.act(3, Action::Vouch(claim(611, 666, b"the true world")));
    conclude(&mut parent);
    let mut table = fork(&parent);
    table.find_snapshot(612);
    assert_eq!((table.found, table.dissenters), (vec![Some(611)], seats(&[3])));
    assert_eq!(table.room.archived_snapshots()[0].dissenters, seats(&[3]));
}

#[test]
fn players_who_all_quit_in_an_officials_pause_come_back_to_a_snapshot() {
    let mut table = with_snapshot(2, &SMALL[0]);
    table.pause().unwrap();
    upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| archived(&it.room) == [600]);
    table.fail_over();
    table.run(100);
    table.find_snapshot(TurnNumber::MAX);
    assert_eq!(table.found, [Some(600)]);
}

#[test]
fn a_game_that_takes_a_suspension_for_its_whistle_gets_no_agreed_result() {
    let mut table = with_snapshot(2, &SMALL[0]);
    suspend(&mut table).unwrap();
    vouch(&mut table, 0..2, &SMALL[0]);
    upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| it.room.phase() == Phase::Ending);
    (0..2).for_each(|seat| table.finish_with(seat, b"seat 0 is ahead"));
    table.run(30);
    assert_eq!(table.room.result().agreement, Some(Agreement::Unconfirmed));
}

/// The events of the last turn that a fork of the ended match has.
fn last_of_play(table: &Table) -> Vec<Event> {
    let ending = table.when(|it| matches!(it, Event::Ending { .. }))[0];
    table.events().into_iter().filter(|(turn, _)| turn + 1 == ending).map(|(_, it)| it).collect()
}

fn paused(count: u8) -> Table {
    let mut table = Table::playing(spec(count));
    table.pause().unwrap();
    table.run(2);
    table
}

#[test]
fn an_end_that_follows_a_suspension_at_once_leaves_the_fork_every_answered_input() {
    let mut table = paused(2);
    let announcement = Announcement::Input(vec![9]);
    table.order(Order::Announce { key: 1, announcement, vacancy: None }).unwrap();
    table.sequencer.suspend(table.now).unwrap();
    table.sequencer.request_end();
    table.run(2);
    assert!(last_of_play(&table).contains(&Event::BackendInput { payload: vec![9] }));
}

#[test]
fn seats_that_go_in_the_pause_before_a_suspension_leave_in_its_last_turn_and_have_no_vote() {
    let mut table = paused(4);
    table.act(2, Action::Leave);
    table.order(Order::Remove(Seat(3), PassGeneration(0))).unwrap();
    table.run(1);
    suspend(&mut table).unwrap();
    vouch(&mut table, 0..2, &SMALL[0]);
    conclude(&mut table);
    assert_eq!(last_of_play(&table)[1..3], [2, 3].map(|it| Event::Left { seat: Seat(it) }));
    assert_eq!(archived(&table.room), [2]);
}

#[test]
fn a_fork_of_an_early_turn_waits_for_no_later_snapshot() {
    let mut table = Table::playing(MatchSpec { snapshot_every_turns: 15, ..spec(2) });
    table.run_through(15);
    vouch(&mut table, 0..2, &SMALL[0]);
    table.run(2);
    assert!(table.sequencer.archive_snapshot(table.now, &table.room, 10).is_ready());
}

#[test]
fn the_remarks_have_digests_only_if_the_match_ended_in_a_format_that_carries_them() {
    for (format, has_digest) in [(Format(2), false), (Format(3), true)] {
        let mut table = Table::waiting(spec(3));
        table.use_format(format);
        table.seat_everyone();
        table.run_through(600);
        vouch(&mut table, 0..2, &SMALL[0]);
        table.run(40);
        table.sequencer.request_end();
        table.run(100);
        assert_eq!(table.room.status().remarks.snapshots[0].digest.is_some(), has_digest);
    }
}

#[test]
fn a_save_whose_vote_is_forgotten_in_an_outage_of_the_archive_waits_for_a_later_snapshot() {
    let mut table = Table::playing(MatchSpec { snapshot_every_turns: 15, ..spec(2) });
    let is_saved = |table: &mut Table, turn| {
        table.run_through(turn);
        vouch(table, 0..2, &SMALL[0]);
        table.run(2);
        table.asked.clear();
        let is_ready = table.sequencer.archive_snapshot(table.now, &table.room, 16).is_ready();
        upload_until(table, &SMALL[1], |_, _| 2000, |it| it.room.turns() > turn + 10);
        is_ready
    };
    table.is_archive_down = true;
    assert!(!(15..=600).step_by(15).any(|turn| is_saved(&mut table, turn)), "nothing is saved");
    table.is_archive_down = false;
    assert!((615..=660).step_by(15).any(|turn| is_saved(&mut table, turn)));
    assert!(!archived(&table.room).is_empty());
}

#[test]
fn a_save_does_not_wait_out_the_votes_of_a_slow_match_with_a_seat_away() {
    let mut table = Table::playing(MatchSpec { turn_hz: 1, snapshot_every_turns: 5, ..spec(3) });
    table.vanish(2);
    for turn in (5..=50).step_by(5) {
        table.run_through(turn);
        vouch(&mut table, 0..2, &SMALL[0]);
    }
    let is_saved_in_time = (0..15).any(|_| {
        let next = table.now + table.room.spec().period();
        upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| it.now >= next);
        table.sequencer.archive_snapshot(table.now, &table.room, 51).is_ready()
    });
    assert!(is_saved_in_time && !archived(&table.room).is_empty());
}

#[test]
fn the_snapshot_of_an_officials_pause_is_archived_by_the_next_leader_whenever_its_players_find_it()
{
    for ticks_away in [0, 100] {
        let mut table = with_snapshot(2, &SMALL[0]);
        table.pause().unwrap();
        table.fail_over();
        table.run(ticks_away);
        table.seat_everyone();
        upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| archived(&it.room) == [600]);
        assert_eq!(table.room.phase(), Phase::Paused);
    }
}

#[test]
fn a_suspension_does_not_override_an_end_that_came_first() {
    let mut table = Table::playing(spec(2));
    table.sequencer.request_end();
    suspend(&mut table).unwrap();
    assert_eq!((table.room.phase(), table.room.is_suspended()), (Phase::Ending, false));
}

#[test]
fn an_ended_match_names_second_hand_backers_only_if_every_node_can_be_told_them() {
    for (format, named) in [(Format(2), seats(&[])), (Format(3), seats(&[2]))] {
        let mut table = Table::playing(spec(3));
        table.use_format(format);
        table.run_through(600);
        vouch(&mut table, 0..2, &SMALL[0]);
        table.run(50);
        suspend(&mut table).unwrap();
        vouch(&mut table, 0..3, &SMALL[0]);
        conclude(&mut table);
        assert_eq!(table.room.archived_snapshots().last().unwrap().second_hand, named);
    }
}

fn save(table: &mut Table) -> Poll<Option<TurnNumber>> {
    table.sequencer.archive_snapshot(table.now, &table.room, 601)
}

#[test]
fn a_suspension_waits_for_the_backers_whose_edge_dies_during_the_upload() {
    for ticks_away in [3, 60] {
        let mut table = with_snapshot(2, &SMALL[0]);
        suspend(&mut table).unwrap();
        vouch(&mut table, 0..2, &SMALL[0]);
        upload_until(&mut table, &SMALL[1], |_, _| 0, |it| !it.asked.is_empty());
        (0..2).for_each(|seat| table.vanish(seat));
        table.run(ticks_away);
        table.asked.clear();
        table.seat_everyone();
        conclude(&mut table);
        assert_eq!(archived(&table.room).last(), Some(&611), "after {ticks_away} ticks");
    }
}

#[test]
fn a_save_waits_for_the_backers_whose_edge_has_died_or_is_silent() {
    let fall_silent = |it: &mut Table, seat| it.sequencer.note_edge(it.now, Seat(seat), false);
    for lose in [Table::vanish, fall_silent] {
        let mut table = with_snapshot(2, &SMALL[0]);
        (0..2).for_each(|seat| lose(&mut table, seat));
        for _ in 0..50 {
            assert_eq!(save(&mut table), Poll::Pending);
            table.run(1);
        }
        table.asked.clear();
        table.seat_everyone();
        upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| archived(&it.room) == [600]);
        assert_eq!(save(&mut table), Poll::Ready(Some(600)));
    }
}

#[test]
fn a_save_asks_the_backers_that_have_come_since_the_last_one_found_nobody() {
    let mut table = with_snapshot(2, &SMALL[0]);
    (0..2).for_each(|seat| table.vanish(seat));
    table.run(100);
    _ = save(&mut table);
    table.run(1);
    assert_eq!(save(&mut table), Poll::Ready(None));
    table.seat_everyone();
    assert_eq!(save(&mut table), Poll::Pending);
    upload_until(&mut table, &SMALL[1], |_, _| 2000, |it| archived(&it.room) == [600]);
}

/// It comes back just before the save asks again, so it also meets every search that has just ended.
#[test]
fn a_backer_that_comes_and_goes_delays_a_save_only_so_long() {
    for ticks_away in [1, 20, 99, 100, 101] {
        let mut table = with_snapshot(2, &SMALL[0]);
        table.vanish(1);
        let is_answered = (0..700).any(|tick| {
            if tick % ticks_away == 0 {
                table.join(0);
                table.vanish(0);
            }
            let answer = save(&mut table);
            table.run(1);
            answer.is_ready()
        });
        assert!(is_answered, "away for {ticks_away} ticks at a time");
    }
}

#[test]
fn a_suspension_waits_for_the_players_who_lost_their_edge_a_few_seconds_before() {
    let mut table = Table::playing(spec(2));
    table.run_through(610);
    (0..2).for_each(|seat| table.vanish(seat));
    table.run(35);
    suspend(&mut table).unwrap();
    table.run(45);
    assert_eq!(table.room.phase(), Phase::Paused);
    table.seat_everyone();
    vouch(&mut table, 0..2, &SMALL[0]);
    conclude(&mut table);
    assert_eq!(archived(&table.room).last(), Some(&646));
}
