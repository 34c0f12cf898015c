//! Open seats, starting now, assignments and the backend's inputs.

use crate::table::{TRUE, Table, claim, seats, spec};
use ironfield_core_room::{Announcement, Order, OrderError, Room, UploadPolicy, Vacancy};
use ironfield_protocol::api::{ArchivedSnapshot, Phase, Presence};
use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::limits::TURN_BYTES_MAX;
use ironfield_protocol::registration::{Policy, Registration};
use ironfield_protocol::turn::{EndReason, Event, Turn};
use ironfield_protocol::{Agreement, Exit, MatchSpec, PassGeneration, Seat, TurnNumber};

const STRICT: Policy =
    Policy { end_on_no_show: true, disconnect_pause_s: 20, finish_timeout_s: 10 };

/// A waiting match, in which a seat with an empty id is open.
fn lobby(players: &[&str]) -> Table {
    let mut room = Room::new(spec(players.len() as u8), false);
    let players = players.iter().map(|&id| id.into()).collect();
    room.register(Registration { players, policy: STRICT, ..Registration::default() }, None);
    Table::around(room, UploadPolicy::OnDemand)
}

/// The same after 100 turns.
fn playing(players: &[&str]) -> Table {
    let mut table = lobby(players);
    (0..)
        .zip(players)
        .filter(|(_, id)| !id.is_empty())
        .for_each(|(seat, _)| come(&mut table, seat));
    table.run(100);
    table
}

pub fn come(table: &mut Table, seat: u8) {
    table.join(seat);
    table.reporting.insert(Seat(seat));
}

fn leave(table: &mut Table, seat: u8) {
    table.act(seat, Action::Leave);
    table.vanish(seat);
    table.run(1);
}

fn remove(table: &mut Table, seat: u8) {
    table.order(Order::Remove(Seat(seat), table.room.pass_generation(Seat(seat)))).unwrap();
}

/// The order that the API would give now. Its data is the player's id.
pub fn assignment(table: &Table, key: u64, seat: u8, player: &str) -> Order {
    let (seat, status) = (Seat(seat), table.room.status());
    let vacancy = Vacancy { generation: table.room.pass_generation(seat), turns: status.turns };
    let vacancy = status.seats.get(seat.index()).is_some_and(|it| it.vacant).then_some(vacancy);
    let announcement =
        Announcement::Assignment { seat, player: Some(player.into()), data: player.into() };
    Order::Announce { key, announcement, vacancy }
}

fn assign(table: &mut Table, seat: u8, player: &str) -> Result<(), OrderError> {
    let key = 1 << 40 | u64::from(table.room.pass_generation(Seat(seat)).0) << 8 | u64::from(seat);
    table.order(assignment(table, key, seat, player))
}

fn input(key: u64, payload: &[u8]) -> Order {
    Order::Announce { key, announcement: Announcement::Input(payload.into()), vacancy: None }
}

fn assigned(seat: u8, player: &str) -> Event {
    Event::Assigned { seat: Seat(seat), data: player.into() }
}

fn events_of(table: &Table, turn: TurnNumber) -> Vec<Event> {
    table.events().into_iter().filter(|it| it.0 == turn).map(|it| it.1).collect()
}

fn end(table: &mut Table, finishers: &[u8]) -> Option<Agreement> {
    finishers.iter().for_each(|&seat| table.finish_with(seat, b"won"));
    table.run(60);
    table.room.result().agreement
}

#[test]
fn an_open_seat_delays_no_start_and_no_vote_and_is_no_no_show() {
    let mut table = playing(&["ann", "", "bob"]);
    assert_eq!(events_of(&table, 0), [Event::Started { present: seats(&[0, 2]) }]);
    assert_eq!((table.room.turns(), table.room.status().seats[1].presence), (100, Presence::Open));
    table.run_through(600);
    [0, 2].into_iter().for_each(|seat| table.act(seat, Action::Vouch(claim(600, TRUE, b"state"))));
    table.run(1);
    assert_eq!(table.room.status().snapshots, [600]);
    assert_eq!(end(&mut table, &[0, 2]), Some(Agreement::Agreed));
    let open = &table.room.result().seats[1];
    assert!(open.open && !open.no_show && open.player.is_none());
}

#[test]
fn a_match_of_open_seats_waits_for_its_first_player_who_may_pause_alone() {
    let mut table = lobby(&["", "", ""]);
    table.run(50);
    assign(&mut table, 1, "ann").unwrap();
    remove(&mut table, 1);
    table.run(5);
    assign(&mut table, 1, "bob").unwrap();
    table.run(5);
    assert_eq!(table.room.phase(), Phase::Waiting);
    come(&mut table, 1);
    table.run(1);
    let (left, started) = (Event::Left { seat: Seat(1) }, Event::Started { present: seats(&[1]) });
    assert_eq!(events_of(&table, 0), [assigned(1, "ann"), left, assigned(1, "bob"), started]);
    table.act(1, Action::WantPause(true));
    table.run(1);
    assert_eq!(table.room.phase(), Phase::Paused);
}

#[test]
fn a_match_that_is_started_now_forfeits_nobody_and_a_new_leader_starts_it() {
    let mut table = lobby(&["ann", "bob"]);
    come(&mut table, 0);
    table.run(5);
    table.order(Order::Start).unwrap();
    assert!(table.room.has_pending_order());
    table.fail_over();
    table.run(5);
    come(&mut table, 0);
    table.run(50);
    assert_eq!(table.events(), [(0, Event::Started { present: seats(&[0]) })]);
    assert_eq!(table.order(Order::Start), Ok(()));
    come(&mut table, 1);
    table.run(20);
    assert_eq!(end(&mut table, &[0, 1]), Some(Agreement::Agreed));
}

#[test]
fn announcements_are_in_one_turn_once_and_in_order_whatever_comes_between() {
    let mut table = playing(&["ann", "bob", ""]);
    table.pause().unwrap();
    table.run(1);
    leave(&mut table, 1);
    let orders = [input(1, b"gold"), assignment(&table, 2, 1, "cat"), input(3, b"gold")];
    for _ in 0..2 {
        orders.iter().for_each(|order| table.order(order.clone()).unwrap());
        table.fail_over();
    }
    [0, 1].into_iter().for_each(|seat| come(&mut table, seat));
    table.resume().unwrap();
    table.run(30);
    assert_eq!(end(&mut table, &[0, 1]), Some(Agreement::Agreed));
    orders.iter().for_each(|order| table.order(order.clone()).unwrap());

    let (gold, seat) = (Event::BackendInput { payload: b"gold".into() }, Seat(1));
    let expected = [
        Event::Resumed,
        gold.clone(),
        Event::Left { seat },
        assigned(1, "cat"),
        gold.clone(),
        Event::Joined { seat },
    ];
    assert_eq!(events_of(&table, 101), expected);
    assert_eq!(table.when(|it| *it == gold), [101, 101]);
    assert_eq!(table.room.announced_turn(3, None), Ok(101));
    assert_eq!(table.order(input(4, b"late")), Err(OrderError::Over));
}

#[test]
fn a_saved_input_is_in_a_turn_even_if_the_match_ends_first() {
    let mut table = lobby(&["ann", "bob"]);
    table.order(input(1, b"gold")).unwrap();
    table.sequencer.request_end();
    table.run(1);
    let events = events_of(&table, 0);
    assert!(matches!(events[..], [Event::BackendInput { .. }, .., Event::Ending { .. }]));
}

#[test]
fn a_refused_announcement_changes_nothing() {
    let mut table = playing(&["ann", "bob", "cat", ""]);
    table.order(input(1, b"gold")).unwrap();
    table.say_outcome(2, b"lost");
    leave(&mut table, 2);
    let mut nameless = assignment(&table, 2, 3, "dan");
    if let Order::Announce { announcement: Announcement::Assignment { player, .. }, .. } =
        &mut nameless
    {
        *player = None;
    }
    let reissue =
        Order::Reissue { seat: Seat(3), generation: PassGeneration(1), player: None, token: 1 };
    let before = table.room.clone();
    for (order, error) in [
        (input(1, b"wood"), OrderError::KeyReused),
        (assignment(&table, 1, 3, "dan"), OrderError::KeyReused),
        (input(2, &[0; 1025]), OrderError::TooLong("payload")),
        (assignment(&table, 2, 1, "dan"), OrderError::SeatTaken(Seat(1))),
        (assignment(&table, 2, 2, "dan"), OrderError::HasOutcome(Seat(2))),
        (assignment(&table, 2, 4, "dan"), OrderError::NoSuchSeat(4)),
        (nameless, OrderError::NoPlayer),
        (reissue, OrderError::SeatOpen(Seat(3))),
    ] {
        assert_eq!(table.order(order), Err(error));
    }
    table.save_notes();
    assert_eq!(table.room, before);
    assert_eq!(end(&mut table, &[0, 1]), Some(Agreement::Disagreed));
}

#[test]
fn a_late_copy_of_an_assignment_takes_no_seat_and_gets_no_pass() {
    let mut table = Table::playing(MatchSpec { drop_after_s: 4, ..spec(3) });
    let drop_out = |table: &mut Table| {
        table.vanish(2);
        table.run(60);
    };
    drop_out(&mut table);
    let outrun = assignment(&table, 1, 2, "dan");
    table.join(2);
    table.run(20);
    drop_out(&mut table);
    assert_eq!(table.order(outrun), Err(OrderError::SeatTaken(Seat(2))));

    let (winner, loser) = (assignment(&table, 2, 2, "eve"), assignment(&table, 3, 2, "fay"));
    table.order(winner.clone()).unwrap();
    assert_eq!(table.order(loser.clone()), Err(OrderError::SeatTaken(Seat(2))));
    assert_eq!(table.room.announced_turn(2, Some(Seat(2))), Ok(table.room.turns()));
    remove(&mut table, 2);
    assert_eq!((table.order(winner), table.order(loser)), (Ok(()), Err(OrderError::Overtaken)));
    assert_eq!(table.room.announced_turn(2, Some(Seat(2))), Err(OrderError::Overtaken));
}

#[test]
fn a_result_lists_each_occupant() {
    let mut table = playing(&["ann", "bob", "cat"]);
    leave(&mut table, 2);
    assign(&mut table, 2, "dan").unwrap();
    assert!(table.sequencer.is_revoked(Seat(2), PassGeneration(0)));
    table.run(700);
    assert!(table.room.result().seats[2].no_show && table.room.phase() == Phase::Playing);
    remove(&mut table, 2);
    assign(&mut table, 2, "eve").unwrap();
    come(&mut table, 2);
    table.run(9);
    let (generation, player) = (PassGeneration(4), Some("fay".into()));
    table.order(Order::Reissue { seat: Seat(2), generation, player, token: 1 }).unwrap();
    table.run(400);
    let last_from = table.room.turns();
    assign(&mut table, 2, "gus").unwrap();
    // The match ends before the last one has had time to come.
    assert_eq!(end(&mut table, &[0, 1]), Some(Agreement::Agreed));

    let seat = table.room.result().seats.remove(2);
    let listed = seat
        .occupants
        .iter()
        .map(|it| (it.player.as_deref().unwrap(), it.from_turn, it.exit, it.no_show));
    let expected = [
        ("cat", None, Some(Exit::Left), false),
        ("dan", Some(101), Some(Exit::Removed), true),
        ("eve", Some(801), Some(Exit::Substituted), false),
        ("fay", Some(810), Some(Exit::Dropped), false),
        ("gus", Some(last_from), None, false),
    ];
    assert_eq!(Vec::from_iter(listed), expected);
    assert!(!seat.removed && !seat.no_show && seat.player.as_deref() == Some("gus"));
}

#[test]
fn a_newcomer_inherits_no_request_and_no_waiting_input() {
    let mut table = playing(&["ann", "bob"]);
    table.act(1, Action::Finish);
    table.pause().unwrap();
    table.run(1);
    table.act(1, Action::Input { seq: 1, payload: b"sell everything", not_before: 0 });
    remove(&mut table, 1);
    assign(&mut table, 1, "cat").unwrap();
    table.resume().unwrap();
    table.run(20);
    assert_eq!(table.room.status().seats[1].presence, Presence::Expected);
    let seq = table.sequencer.attach(table.now, Seat(1));
    table.act(1, Action::Input { seq, payload: b"build", not_before: 0 });
    table.run(1);
    table.act(0, Action::Finish);
    table.run(5);
    assert_eq!((table.inputs(), table.room.phase()), (vec![(121, 1, seq)], Phase::Playing));
    assert_eq!(table.sequencer.departure(Seat(1)), None);
}

#[test]
fn a_newcomer_can_neither_frame_its_forerunner_nor_take_back_its_vote() {
    let mut table = playing(&["ann", "bob"]);
    table.run_through(600);
    [0, 1].into_iter().for_each(|seat| table.act(seat, Action::Vouch(claim(600, TRUE, b"state"))));
    leave(&mut table, 1);
    assign(&mut table, 1, "cat").unwrap();
    come(&mut table, 1);
    table.run(1);
    table.report(1, 590, 666);
    table.act(1, Action::Vouch(claim(600, 666, b"forged")));
    table.sequencer.act_by_standby(Seat(1), Action::Report { turn: 600, hash: 666.into() });
    table.run(50);
    assert_eq!((table.flagged(), table.room.status().snapshots), (vec![], vec![600]));
    table.report(1, 650, 666);
    table.run(20);
    assert_eq!(table.flagged(), [650]);
    // It may have loaded that snapshot, so it must be told when the other backer is revoked.
    remove(&mut table, 0);
    let told = table
        .sequencer
        .withdrawn_snapshots()
        .chain(table.room.new_withdrawals(&mut 0))
        .map(|it| (it.turn, it.backers))
        .collect::<Vec<_>>();
    assert_eq!(told, [(600, seats(&[])); 2]);
}

#[test]
fn open_seats_keep_no_match_going() {
    let mut table = playing(&["ann", ""]);
    leave(&mut table, 0);
    assert_eq!(table.room.status().end_reason, Some(EndReason::Finished));
    let mut table = lobby(&["", ""]);
    table.run(1900);
    assert_eq!(table.room.status().end_reason, Some(EndReason::Abandoned));
}

#[test]
fn announcements_and_inputs_share_a_turn_without_overfilling_it() {
    let mut table = Table::playing(spec(8));
    let taken = (0..).take_while(|&key| table.order(input(key, &[7; 1024])).is_ok()).count();
    assert_eq!((taken, table.order(input(999, b""))), (250, Err(OrderError::TurnFull)));
    for (seat, seq) in (0..8).flat_map(|seat| (1..=30).map(move |seq| (seat, seq))) {
        table.act(seat, Action::Input { seq, payload: &[1; 1024], not_before: 0 });
    }
    table.run(2);
    assert!(table.turns.iter().all(|turn| turn.len() < TURN_BYTES_MAX - 45_000));
    assert_eq!((events_of(&table, 1).len(), table.inputs().len()), (250, 240));
}

/// Has a new player of seat 1 send the highest number that the room will take, to within a factor of two, and leave.
fn waste_numbers(table: &mut Table) -> Result<(), OrderError> {
    assign(table, 1, "thief")?;
    let first = table.sequencer.attach(table.now, Seat(1));
    let last = table.room.pass_generation(Seat(1)).last_input();
    for seq in (0..32).map(|bit| first.saturating_add(1 << bit).min(last)) {
        table.act(1, Action::Input { seq, payload: b"", not_before: 0 });
    }
    table.run(1);
    assert!(Turn::parse(table.turns.last().unwrap()).unwrap().inputs().count() > 16);
    leave(table, 1);
    Ok(())
}

#[test]
fn a_cheat_cannot_close_a_seat_by_skipping_its_input_numbers() {
    let mut table = playing(&["ann", ""]);
    (0..200).for_each(|_| waste_numbers(&mut table).unwrap());
}

#[test]
fn a_seat_whose_numbers_are_used_up_is_not_assigned() {
    let mut table = playing(&["ann", "thief"]);
    table
        .act(1, Action::Input { seq: PassGeneration(0).last_input(), payload: b"", not_before: 0 });
    table.run(1);
    leave(&mut table, 1);
    let refusal = (0..2000).find_map(|_| waste_numbers(&mut table).err());
    assert_eq!(refusal, Some(OrderError::NumbersUsedUp(Seat(1))));
}

#[test]
fn a_recorded_assignment_lets_its_seat_play_on() {
    let mut first = playing(&["ann", "bob"]);
    leave(&mut first, 1);
    assign(&mut first, 1, "cat").unwrap();
    first.run(1);
    let mut room = Room::new(spec(2), true);
    first.turns.iter().for_each(|turn| room.preload(turn, Format::NEWEST).unwrap());
    room.finish_loading();
    assert!(room.status().needs_version_2);
    let mut table = Table::around(room, UploadPolicy::OnDemand);
    table.seat_everyone();
    table.run(1);
    assert_eq!(table.events(), [(102, Event::Started { present: seats(&[0, 1]) })]);
}

#[test]
fn a_newcomer_is_asked_to_upload_though_its_forerunner_sent_wrong_bytes() {
    let mut table = playing(&["ann", "bob"]);
    for turn in [600, 1200] {
        table.run_through(turn);
        [0, 1].into_iter().for_each(|it| table.act(it, Action::Vouch(claim(turn, TRUE, b"state"))));
        table.run(1);
        table.find_snapshot(TurnNumber::MAX);
        table.act(0, Action::CannotUpload { turn });
        assert!(table.asked.contains(&(1, turn)), "{:?}", table.asked);
        table.act(1, Action::Upload { turn, packed_len: 6, offset: 0, bytes: b"\x50wrong" });
        leave(&mut table, 1);
        assign(&mut table, 1, "cat").unwrap();
        come(&mut table, 1);
    }
}

#[test]
fn a_quitter_is_not_excused_by_the_removal_that_its_outcome_forces() {
    for (has_outcome, exit) in [(true, Exit::Left), (false, Exit::Removed)] {
        let mut table = playing(&["ann", "bob", "cat"]);
        has_outcome.then(|| table.say_outcome(2, b"junk"));
        leave(&mut table, 2);
        remove(&mut table, 2);
        table.fail_over();
        assign(&mut table, 2, "dan").unwrap();
        remove(&mut table, 2);
        assign(&mut table, 2, "eve").unwrap();
        let exits = table.room.result().seats.remove(2).occupants.into_iter().map(|it| it.exit);
        assert_eq!(Vec::from_iter(exits), [Some(exit), Some(Exit::Removed), None]);
    }
}

#[test]
fn a_player_who_leaves_the_lobby_at_the_last_moment_makes_no_no_show_of_the_next() {
    for (comes_after, phase) in [(590, Phase::Playing), (650, Phase::Ended)] {
        let mut table = lobby(&["ann", "bob", "cat"]);
        come(&mut table, 0);
        (1..3).for_each(|seat| _ = table.sequencer.attach(table.now, Seat(seat)));
        table.run(595);
        leave(&mut table, 2);
        assign(&mut table, 2, "dan").unwrap();
        come(&mut table, 1);
        table.run(comes_after);
        come(&mut table, 2);
        table.run(1);
        assert_eq!(table.room.phase(), phase);
    }
}

#[test]
fn a_match_that_is_started_now_and_left_at_once_makes_no_no_show_of_a_player_who_had_time_left() {
    for (ticks, is_no_show) in [(1, false), (480, false), (520, true)] {
        let mut table = lobby(&["ann", "bob"]);
        come(&mut table, 0);
        table.run(100);
        table.order(Order::Start).unwrap();
        table.run(ticks);
        leave(&mut table, 0);
        table.run(50);
        assert_eq!(table.room.result().seats[1].no_show, is_no_show, "after {ticks} ticks");
    }
}

#[test]
fn a_referee_is_told_of_each_occupants_last_reissue() {
    let mut table = playing(&["ann", "bob"]);
    let reissue = |table: &mut Table| {
        let generation = PassGeneration(table.room.pass_generation(Seat(1)).0 + 1);
        table.order(Order::Reissue { seat: Seat(1), generation, player: None, token: 1 }).unwrap();
        table.room.status().remarks.reissued_at.iter().map(|it| it.1).collect::<Vec<_>>()
    };
    assert_eq!(reissue(&mut table), [100]);
    table.run(10);
    remove(&mut table, 1);
    assign(&mut table, 1, "cat").unwrap();
    // This one covers no turn, and would pass for the former occupant's.
    assert_eq!(reissue(&mut table), [100]);
    table.run(10);
    assert_eq!(reissue(&mut table), [100, 120]);
}

#[test]
fn a_newcomers_late_lie_is_flagged_though_its_forerunner_used_up_the_seats_late_reports() {
    let mut table = playing(&["ann", "bob"]);
    table.run(900);
    for lie in 0..6000 {
        table.report(1, lie * 397 % 900, lie.into());
        table.run(u32::from(lie % 50 == 0));
    }
    leave(&mut table, 1);
    assign(&mut table, 1, "cat").unwrap();
    let first = table.room.turns().next_multiple_of(10);
    table.run(400);
    table.join(1);
    table.report(1, first, 666);
    table.run(40);
    assert!(table.flagged().contains(&first));
}

#[test]
fn a_fork_does_not_take_a_newcomer_for_the_backer_whose_seat_it_has() {
    let mut parent = playing(&["ann", "bob"]);
    parent.run_through(600);
    leave(&mut parent, 1);
    assign(&mut parent, 1, "cat").unwrap();
    parent.run(1);
    let mut room = Room::new(spec(2), true);
    parent.turns.iter().for_each(|turn| room.preload(turn, Format::NEWEST).unwrap());
    room.inherit(
        ArchivedSnapshot {
            claim: claim(600, TRUE, b"state"),
            link: Turn::parse(&parent.turns[600]).unwrap().link(),
            backers: seats(&[0, 1]),
            against: seats(&[]),
            dissenters: seats(&[]),
            second_hand: seats(&[]),
        },
        Format::NEWEST,
    );
    room.finish_loading();
    let mut table = Table::around(room, UploadPolicy::OnDemand);
    table.join(1);
    table.report(1, 600, 666);
    table.run(1);
    assert_eq!(table.withdrawn, [0; 0]);
    remove(&mut table, 0);
    let told = table.sequencer.withdrawn_snapshots().map(|it| (it.turn, it.backers));
    assert_eq!(Vec::from_iter(told), [(600, seats(&[]))]);
}

#[test]
fn a_referee_is_shown_a_forged_snapshot_however_many_have_followed_it() {
    let mut table = Table::playing(spec(3));
    for turn in (1..300).map(|count| 600 * count) {
        table.run_through(turn);
        let backers = if turn == 600 { 0..2 } else { 0..3 };
        backers.for_each(|seat| table.act(seat, Action::Vouch(claim(turn, 666, b"forged"))));
    }
    assert!(end(&mut table, &[0, 1, 2]).is_some());
    assert!(!table.room.status().remarks.snapshots.is_empty(), "the forgery is forgotten");
}

fn reissue(table: &mut Table, seat: u8, player: Option<&str>) {
    let (seat, player) = (Seat(seat), player.map(String::from));
    let generation = PassGeneration(table.room.pass_generation(seat).0 + 1);
    table.order(Order::Reissue { seat, generation, player, token: 1 }).unwrap();
}

#[test]
fn a_backfill_does_not_make_a_match_with_an_outvoted_seat_agreed() {
    for is_newcomer_removed in [false, true] {
        let mut table = playing(&["ann", "bob", "cat"]);
        table.reporting = seats(&[0, 1]);
        table.report(2, 100, 666);
        table.run(5);
        leave(&mut table, 2);
        assign(&mut table, 2, "dan").unwrap();
        if is_newcomer_removed {
            table.run(700);
            remove(&mut table, 2);
        }
        assert_eq!(end(&mut table, &[0, 1]), Some(Agreement::Disagreed));
    }
}

#[test]
fn an_agreed_result_lists_no_other_outcome_of_a_newcomer_who_never_joined() {
    for (said, agreement) in [(&b"won"[..], Agreement::Agreed), (b"lost", Agreement::Disagreed)] {
        let mut table = playing(&["", "bob", "cat"]);
        assign(&mut table, 0, "dan").unwrap();
        table.sequencer.attach(table.now, Seat(0));
        table.say_outcome(0, said);
        assert_eq!(end(&mut table, &[1, 2]), Some(agreement));
    }
}

/// The agreement of a match that ends in this format, after a newcomer has given another outcome.
fn agreement_beside_a_newcomer(format: Format) -> Agreement {
    let mut table = lobby(&["", "bob", "cat"]);
    table.use_format(format);
    (1..3).for_each(|seat| come(&mut table, seat));
    table.run(100);
    assign(&mut table, 0, "dan").unwrap();
    table.sequencer.attach(table.now, Seat(0));
    table.say_outcome(0, b"lost");
    (1..3).for_each(|seat| table.finish_with(seat, b"won"));
    while !table.room.is_ended() {
        table.run(1);
    }
    table.room.result().agreement.unwrap()
}

#[test]
fn a_match_keeps_the_agreement_that_the_leader_which_ended_it_has_published() {
    assert_eq!(agreement_beside_a_newcomer(Format(2)), Agreement::Agreed);
    assert_eq!(agreement_beside_a_newcomer(Format::NEWEST), Agreement::Disagreed);
}

#[test]
fn a_new_games_divergence_is_flagged_though_the_seats_last_game_had_diverged_too() {
    let changes: [fn(&mut Table); 3] = [
        |table| {
            remove(table, 2);
            assign(table, 2, "dan").unwrap();
        },
        |table| reissue(table, 2, Some("dan")),
        |table| {
            let login = table.sequencer.attach(table.now, Seat(2));
            table.sequencer.log_in(Seat(2), login);
        },
    ];
    for (at, change) in changes.into_iter().enumerate() {
        for (late_by, fails_over) in [(0, false), (0, true), (700, false), (700, true)] {
            let mut table = Table::playing(spec(3));
            table.reporting = seats(&[0, 1]);
            for turn in [10, 20, 30] {
                table.run_through(turn);
                table.report(2, turn, 666);
            }
            table.run(3);
            change(&mut table);
            table.run(1);
            if fails_over {
                table.fail_over();
            }
            table.seat_everyone();
            table.run_through(50 + late_by);
            [40, 50].into_iter().for_each(|turn| table.report(2, turn, 999));
            table.run(30);
            assert_eq!(table.flagged(), [10, 40], "change {at}, {late_by} late, {fails_over}");
        }
    }
}

#[test]
fn forgers_cannot_crowd_their_forgery_out_by_missing_later_votes() {
    let mut table = Table::playing(MatchSpec { snapshot_every_turns: 40, ..spec(3) });
    for count in 1..900 {
        table.run_through(40 * count);
        let backers = if count == 1 { [0, 1] } else { [count as u8 % 2, 2] };
        let claim = claim(40 * count, 666, b"forged");
        backers.into_iter().for_each(|seat| table.act(seat, Action::Vouch(claim)));
    }
    table.fail_over();
    table.seat_everyone();
    end(&mut table, &[0, 1, 2]);
    let listed = table.room.status().remarks.snapshots;
    assert!(listed[0].turn == 40 && listed.len() < 520, "{} from {:?}", listed.len(), listed[0]);
}

#[test]
fn a_referee_is_shown_the_bytes_that_a_seat_has_not_vouched_for_though_it_gave_their_hash() {
    for later in [0, 9] {
        let mut table = playing(&["ann", "bob", "cat"]);
        let forgery = claim(600, TRUE, b"forged");
        for turn in (600..).step_by(600).take(1 + later) {
            table.run_through(turn);
            let backers = if turn == 600 { 0..2 } else { 0..3 };
            backers.for_each(|it| table.act(it, Action::Vouch(claim(turn, TRUE, b"forged"))));
        }
        table.run(40);
        end(&mut table, &[0, 1, 2]);
        let [won] = table.room.status().remarks.snapshots[..] else { panic!("it is not listed") };
        assert_eq!((won.seats, won.digest), (seats(&[0, 1]), Some(forgery.digest)));
    }
}

#[test]
fn a_result_shows_the_exit_of_a_quitter_whose_outcome_forced_its_removal() {
    let mut table = playing(&["ann", "bob", "cat"]);
    table.say_outcome(2, b"junk");
    leave(&mut table, 2);
    remove(&mut table, 2);
    let seat = table.room.result().seats.remove(2);
    let listed = Vec::from_iter(seat.occupants.iter().map(|it| (it.player.as_deref(), it.exit)));
    assert_eq!((seat.removed, listed), (true, vec![(Some("cat"), Some(Exit::Left))]));
}

#[test]
fn an_assignment_stands_through_a_reissue_until_its_player_is_replaced() {
    let mut table = playing(&["ann", ""]);
    table.order(assignment(&table, 77, 1, "bob")).unwrap();
    for (player, stands) in [(None, true), (Some("bob"), true), (Some("cat"), false), (None, false)]
    {
        reissue(&mut table, 1, player);
        table.fail_over();
        assert_eq!(table.room.announced_turn(77, Some(Seat(1))).ok(), stands.then_some(100));
    }
}

fn lobby_with_a_late_substitute(format: Format) -> Table {
    let mut table = lobby(&["ann", "bob"]);
    table.use_format(format);
    come(&mut table, 0);
    table.run(580);
    reissue(&mut table, 1, Some("max"));
    table
}

#[test]
fn a_substitute_in_a_lobby_has_its_own_time_to_come() {
    for format in Format::runnable() {
        let mut table = lobby_with_a_late_substitute(format);
        for (ticks, is_no_show) in [(590, false), (20, true)] {
            table.run(ticks);
            assert_eq!(table.room.result().seats[1].no_show, is_no_show);
        }
    }
}

#[test]
fn the_report_that_a_reload_leaves_out_does_not_make_its_seat_lag() {
    let mut table = Table::playing(MatchSpec { turn_hz: 5, hash_every_turns: 20, ..spec(3) });
    table.reporting = [Seat(0), Seat(1)].into_iter().collect();
    let lags = |table: &Table| table.when(|it| matches!(it, Event::Lagging { .. }));
    for (turn, hash) in [(20, crate::table::TRUE + 1), (60, crate::table::TRUE)] {
        table.run_through(turn);
        table.report(2, turn, hash);
    }
    table.run(30);
    assert_eq!(lags(&table), [0; 0]);
    table.run(30);
    assert_eq!(lags(&table).len(), 1, "it has left out two");
}

#[test]
fn the_substitute_of_a_no_show_has_its_own_time_to_come() {
    let mut table = lobby(&["ann", "bob"]);
    come(&mut table, 0);
    table.order(Order::Start).unwrap();
    table.run(700);
    reissue(&mut table, 1, Some("max"));
    for (ticks, is_no_show) in [(590, false), (20, true)] {
        table.run(ticks);
        let seat = table.room.result().seats.remove(1);
        assert_eq!((seat.occupants[0].no_show, seat.no_show), (true, is_no_show));
    }
}

#[test]
fn nobody_is_a_no_show_before_its_time_however_a_match_that_was_started_now_ends() {
    let endings: [fn(&mut Table); 3] = [
        |table| table.finish_with(0, b"ann won"),
        |table| table.vanish(0),
        |table| table.sequencer.suspend(table.now).unwrap(),
    ];
    for end in endings {
        let spec = MatchSpec { start_timeout_s: 300, abandon_after_s: 10, ..spec(2) };
        let mut table = Table::waiting(spec);
        come(&mut table, 0);
        table.order(Order::Start).unwrap();
        table.run(1);
        end(&mut table);
        table.run(600);
        assert!(table.room.is_ended() && !table.room.result().seats[1].no_show);
    }
}

#[test]
fn reissues_do_not_let_two_liars_outvote_a_snapshots_last_backer() {
    let mut table = Table::playing(spec(7));
    table.run_through(600);
    for seat in 0..7 {
        table.act(seat, Action::Vouch(claim(600, if seat < 2 { 666 } else { TRUE }, b"state")));
    }
    table.run(2);
    (3..7).for_each(|seat| reissue(&mut table, seat, None));
    table.run(2);
    let minorities = Vec::from_iter(table.flags().into_iter().map(|it| it.1.minority));
    assert_eq!((minorities, table.withdrawn[0]), (vec![seats(&[0, 1])], 600));
}

#[test]
fn a_newcomers_desync_gets_a_postmortem_though_its_forerunners_had_one() {
    let mut table = playing(&["ann", "bob", "cat"]);
    for turn in [100, 130] {
        table.reporting = seats(&[0, 1]);
        table.run_through(turn);
        table.report(2, turn, 666);
        table.run(2);
        leave(&mut table, 2);
        assign(&mut table, 2, "dan").unwrap();
        table.join(2);
    }
    assert_eq!(table.room.status().postmortems.len(), 2);
}

#[test]
fn a_seat_that_a_held_goodbye_keeps_out_is_no_no_show() {
    for (goodbye, gives_up) in
        [(Action::Leave, false), (Action::Finish, false), (Action::Leave, true)]
    {
        let spec = MatchSpec { start_timeout_s: 10, seat_bytes_per_s: 2048, ..spec(2) };
        let mut table = Table::waiting(spec);
        come(&mut table, 1);
        table.order(Order::Start).unwrap();
        table.run(1);
        (1..=32).for_each(|seq| {
            table.act(1, Action::Input { seq, payload: &[0; 1000], not_before: 0 })
        });
        table.act(1, goodbye);
        table.run(7);
        come(&mut table, 0);
        table.run(50);
        gives_up.then(|| leave(&mut table, 0));
        table.run(200);
        assert!(table.when(|it| matches!(it, Event::Ending { .. }))[0] > 100);
        assert!(!table.room.result().seats[0].no_show);
    }
}

/// The lobby of a fork, which starts from its parent's newest archived snapshot if there is one.
fn fork_of(parent: &Table) -> Table {
    let mut room = Room::new(parent.room.spec().clone(), true);
    room.register(Registration { policy: STRICT, ..Registration::default() }, None);
    parent.turns.iter().for_each(|turn| room.preload(turn, Format::NEWEST).unwrap());
    parent
        .room
        .archived_snapshots()
        .pop()
        .into_iter()
        .for_each(|it| room.inherit(it, parent.format));
    room.finish_loading();
    Table::around(room, UploadPolicy::OnDemand)
}

#[test]
fn a_newcomer_who_never_played_in_the_parent_does_not_end_its_fork() {
    for has_left in [true, false] {
        let mut parent = playing(&["ann", "bob", ""]);
        assign(&mut parent, 2, "cat").unwrap();
        parent.sequencer.attach(parent.now, Seat(2));
        has_left.then(|| leave(&mut parent, 2));
        parent.run(5);
        let mut fork = fork_of(&parent);
        (0..2).for_each(|seat| come(&mut fork, seat));
        fork.run(700);
        assert_eq!(fork.room.phase(), Phase::Playing);
    }
}

#[test]
fn a_fork_that_is_started_now_leaves_a_loading_player_its_time() {
    let mut fork = fork_of(&playing(&["ann", "bob"]));
    come(&mut fork, 0);
    fork.sequencer.attach(fork.now, Seat(1));
    fork.run(700);
    fork.order(Order::Start).unwrap();
    fork.run(1);
    leave(&mut fork, 0);
    assert!(!fork.room.result().seats[1].no_show);
}

/// Has the seats vouch for these states after `turn`, all with the true hash, and archives seat 0's.
fn vote_and_archive(table: &mut Table, turn: TurnNumber, states: &[&[u8]]) {
    table.run_through(turn);
    (0..).zip(states).for_each(|(seat, it)| table.act(seat, Action::Vouch(claim(turn, TRUE, it))));
    table.run(40);
    table.asked.clear();
    _ = table.sequencer.archive_snapshot(table.now, &table.room, turn + 1);
    table.run(1);
    let bytes = &lz4_flex::block::compress(states[0]);
    let upload = Action::Upload { turn, packed_len: bytes.len() as u32, offset: 0, bytes };
    table.act(table.asked[0].0, upload);
    table.run(2);
}

fn dissenters(table: &Table) -> Vec<ironfield_protocol::SeatSet> {
    table.room.archived_snapshots().iter().map(|it| it.dissenters).collect()
}

#[test]
fn a_fork_sends_no_bytes_to_the_seat_that_vouched_for_others_with_the_same_hash() {
    let mut table = playing(&["ann", "bob", "cat"]);
    vote_and_archive(&mut table, 600, &[b"forged", b"forged", b"state"]);
    for _ in 0..2 {
        assert_eq!(dissenters(&fork_of(&table)), [seats(&[2])]);
        for turn in (1..8)
            .map(|count| table.room.turns().next_multiple_of(600) + 600 * count)
            .collect::<Vec<_>>()
        {
            table.run_through(turn);
            (0..3).for_each(|seat| table.act(seat, Action::Vouch(claim(turn, TRUE, b"state"))));
        }
    }
}

#[test]
fn a_fork_sends_a_newcomer_its_snapshot_though_its_forerunner_was_outvoted() {
    let mut table = playing(&["ann", "bob", "cat"]);
    table.report(2, 90, 666);
    vote_and_archive(&mut table, 600, &[&b"state"[..]; 3]);
    leave(&mut table, 2);
    assign(&mut table, 2, "dan").unwrap();
    come(&mut table, 2);
    vote_and_archive(&mut table, 1200, &[&b"state"[..]; 3]);
    assert_eq!(dissenters(&table), [seats(&[2]), seats(&[])]);
    table.report(2, 1240, 666);
    table.run(2);
    assert_eq!(dissenters(&table), [seats(&[2]); 2]);
}

#[test]
fn a_forks_referee_is_not_told_that_a_seat_which_may_have_been_misled_vouched_for_its_snapshot() {
    let mut parent = playing(&["ann", "bob", "cat"]);
    vote_and_archive(&mut parent, 600, &[&b"forged"[..]; 2]);
    vote_and_archive(&mut parent, 1200, &[&b"forged"[..]; 3]);
    let mut fork = fork_of(&parent);
    fork.seat_everyone();
    fork.run(1);
    end(&mut fork, &[0, 1, 2]);
    let listed = fork.room.status().remarks.snapshots.into_iter().map(|it| (it.turn, it.seats));
    assert_eq!(Vec::from_iter(listed), [(1200, seats(&[0, 1]))]);
}

#[test]
fn a_substitute_is_not_dropped_for_the_time_that_its_forerunner_was_away() {
    let mut table = Table::playing(MatchSpec { drop_after_s: 10, ..spec(2) });
    table.vanish(1);
    table.run(90);
    reissue(&mut table, 1, Some("max"));
    table.run(200);
    assert!(table.when(|it| matches!(it, Event::Dropped { .. }))[0] >= 190);
}

/// Seat 2 is outvoted, and the others vouch for the snapshot that it will reload. Seat 1 then gets a new pass.
fn assert_a_reissue_flags_no_healed_desync(mut table: Table) {
    table.reporting = seats(&[0, 1]);
    table.run_through(100);
    table.report(2, 100, 666);
    table.run(5);
    let turn = table.when(|it| *it == Event::SnapshotDue)[0];
    (0..2).for_each(|seat| table.act(seat, Action::Vouch(claim(turn, TRUE, b"sound"))));
    table.act(2, Action::Vouch(claim(turn, 666, b"diverged")));
    table.reporting = seats(&[0, 1, 2]);
    table.run(100);
    let flagged = table.flagged();
    reissue(&mut table, 1, None);
    table.run(50);
    assert_eq!(table.flagged(), flagged, "sound players are alarmed");
}

#[test]
fn a_reissue_flags_no_healed_desync_of_a_ranked_match() {
    let mut table = crate::forks::lobby(spec(3), &["ann", "bob", "cat"], Policy::default());
    crate::forks::gather(&mut table);
    assert_a_reissue_flags_no_healed_desync(table);
}

#[test]

fn a_reissue_flags_no_healed_desync_of_an_unranked_match() {
    assert_a_reissue_flags_no_healed_desync(Table::playing(spec(3)));
}
