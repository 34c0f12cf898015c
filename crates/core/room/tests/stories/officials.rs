use crate::table::{Table, seats, spec};
use ironfield_core_room::{Order, OrderError};
use ironfield_protocol::api::{PauseCause, Phase, Presence};
use ironfield_protocol::client::Action;
use ironfield_protocol::registration::Policy;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{MatchSpec, PassGeneration, Seat};

fn remove(seat: u8) -> Order {
    Order::Remove(Seat(seat), PassGeneration(0))
}

fn reissue(seat: u8, generation: u32, player: &str) -> Order {
    let (seat, generation) = (Seat(seat), PassGeneration(generation));
    Order::Reissue { seat, generation, player: Some(player.into()), token: generation.0.into() }
}

fn input(seq: u32) -> Action<'static> {
    Action::Input { seq, payload: b"move", not_before: 0 }
}

/// A duel whose players report their hashes, and that waits this long for one who does not.
fn duel(disconnect_pause_s: u32) -> Table {
    let mut table = Table::registered(spec(2), Policy { disconnect_pause_s, ..Policy::default() });
    table.seat_everyone();
    table.reporting = seats(&[0, 1]);
    table.run(20);
    table
}

fn paused_by(table: &Table) -> Option<PauseCause> {
    table.room.status().paused_by
}

/// Runs until the match is paused or is not, and returns how many ticks that took.
fn ticks_until(table: &mut Table, paused: bool) -> u32 {
    let reached = |_: &u32| {
        table.run(1);
        paused_by(table).is_some() == paused
    };
    (1..10_000).find(reached).unwrap()
}

/// Reconnects a seat, which then catches up.
fn come_back(table: &mut Table, seat: u8) {
    table.join(seat);
    table.reporting.insert(Seat(seat));
    table.report(seat, (table.room.turns() - 1) / 10 * 10, crate::table::TRUE);
}

#[test]
fn a_new_leader_carries_out_a_saved_order_and_the_players_cannot_undo_it() {
    let mut table = duel(0);
    table.pause().unwrap();
    assert!(table.room.has_pending_order());
    table.fail_over();
    table.seat_everyone();
    table.run(1);
    assert!(!table.room.has_pending_order());
    [0, 1].into_iter().for_each(|seat| table.act(seat, Action::WantPause(false)));
    table.act(0, input(1));
    // This is longer than the players' own `pause_limit_s`.
    table.run(4000);
    assert_eq!((paused_by(&table), table.room.turns()), (Some(PauseCause::Official), 21));

    table.resume().unwrap();
    assert!(table.room.has_pending_order());
    table.run(1);
    assert_eq!(table.events()[1..], [(20, Event::Paused), (21, Event::Resumed)]);
    assert_eq!(table.inputs(), [(21, 0, 1)]);
    [0, 1].into_iter().for_each(|seat| table.act(seat, Action::WantPause(true)));
    table.run(100);
    assert_eq!(paused_by(&table), Some(PauseCause::Players), "their allowance is untouched");
}

#[test]
fn an_officials_pause_ends_at_its_limit_and_until_then_no_timer_ends_the_match() {
    let mut table = duel(0);
    table.finish_with(0, b"0 won");
    table.pause().unwrap();
    [0, 1].into_iter().for_each(|seat| table.vanish(seat));
    table.run(3000);
    table.fail_over();
    assert!((3000..3020).contains(&ticks_until(&mut table, false)));
    table.run(50);
    assert_eq!(table.room.phase(), Phase::Playing);
}

#[test]
fn no_seat_plays_through_an_officials_pause_by_taking_back_its_finish() {
    for fails_over in [false, true] {
        let mut table = duel(0);
        table.pause().unwrap();
        table.run(1);
        (1..=60).for_each(|seq| {
            table.act(1, Action::Input { seq, payload: &[0; 1000], not_before: 0 })
        });
        [0, 1].into_iter().for_each(|seat| table.act(seat, Action::Finish));
        table.run(1);
        if fails_over {
            table.fail_over();
        }
        for seq in 100..200 {
            table.join(1);
            table.act(1, input(seq));
            if !fails_over {
                table.act(1, Action::Finish);
            }
            table.run(1);
        }
        // Its later inputs get into no turn but those that let out the last of the earlier ones.
        let inputs = table.inputs();
        let last_earlier = inputs.iter().rfind(|input| input.2 <= 60).unwrap().0;
        assert!(inputs.iter().all(|input| input.0 <= last_earlier + 1));
        let earlier = inputs.iter().filter(|input| input.2 <= 60).count();
        assert!(if fails_over { inputs.len() - earlier <= 1 } else { earlier == 60 });
        assert_eq!(table.room.phase(), if fails_over { Phase::Paused } else { Phase::Ended });
    }
}

#[test]
fn a_match_ends_if_its_players_finish_in_an_officials_pause_and_walk_away() {
    let mut table = duel(0);
    table.pause().unwrap();
    table.act(0, Action::Finish);
    table.vanish(0);
    table.run(400);
    table.order(remove(1)).unwrap();
    table.run(1300);
    assert!(table.room.is_ended());
}

#[test]
fn removing_the_only_seat_in_play_leaves_its_dropped_opponent_time_to_come_back() {
    let mut table = duel(0);
    table.vanish(0);
    table.run(400);
    table.order(remove(1)).unwrap();
    table.run(100);
    come_back(&mut table, 0);
    table.run(1);
    assert_eq!(table.when(|event| *event == Event::Joined { seat: Seat(0) }).len(), 1);
}

#[test]
fn a_stall_of_the_leader_uses_up_none_of_the_time_for_which_a_seat_is_awaited() {
    let mut table = duel(20);
    table.vanish(1);
    ticks_until(&mut table, true);
    table.stall(60);
    assert!((195..=205).contains(&ticks_until(&mut table, false)));
}

#[test]
fn what_a_revoked_pass_reported_about_later_turns_is_not_held_against_its_substitute() {
    let mut table = duel(0);
    table.report(1, 50, crate::table::TRUE + 1);
    table.order(reissue(1, 1, "substitute")).unwrap();
    table.join(1);
    table.run(100);
    assert_eq!(table.flagged(), [0; 0]);
}

#[test]
fn an_official_can_end_the_players_own_pause() {
    let mut table = duel(0);
    [0, 1].into_iter().for_each(|seat| table.act(seat, Action::WantPause(true)));
    table.run(5);
    table.resume().unwrap();
    table.run(50);
    assert_eq!(table.events()[1..], [(20, Event::Paused), (21, Event::Resumed)]);
}

#[test]
fn a_removed_seat_leaves_without_its_waiting_inputs_or_its_outcome() {
    let mut table = Table::playing(spec(3));
    table.act(2, input(1));
    table.finish_with(2, b"2 won");
    table.order(remove(2)).unwrap();
    table
        .sequencer
        .act_by_standby(Seat(2), Action::Input { seq: 1, payload: b"move", not_before: 0 });
    table.run(1);
    table.order(remove(2)).unwrap();
    assert_eq!(
        (table.events().pop(), table.inputs()),
        (Some((1, Event::Left { seat: Seat(2) })), vec![])
    );
    let seat = &table.room.result().seats[2];
    assert_eq!(
        (seat.removed, &seat.outcome, seat.pass_generation),
        (true, &None, PassGeneration(1))
    );
    assert_eq!(table.room.status().seats[2].presence, Presence::Left);
    assert_eq!(table.order(reissue(2, 1, "late")), Err(OrderError::SeatGone(Seat(2))));
}

#[test]
fn a_match_starts_without_a_seat_that_was_removed_and_does_not_end_for_it() {
    let mut table =
        Table::registered(spec(3), Policy { end_on_no_show: true, ..Policy::default() });
    [0, 1].into_iter().for_each(|seat| table.join(seat));
    table.order(remove(2)).unwrap();
    table.fail_over();
    [0, 1].into_iter().for_each(|seat| table.join(seat));
    table.run(5);
    let started = Event::Started { present: seats(&[0, 1]) };
    assert_eq!(table.events(), [(0, started), (0, Event::Left { seat: Seat(2) })]);
}

#[test]
fn a_substitute_inherits_nothing_that_the_old_player_said() {
    let mut table = duel(0);
    table.finish_with(1, b"1 won");
    table.act(1, Action::WantPause(true));
    table.run(1);
    table.act(1, input(1));
    table.act(1, Action::Leave);
    table.order(reissue(1, 1, "substitute")).unwrap();
    table.act(1, input(2));
    table.join(1);
    table.act(0, Action::WantPause(true));
    table.run(200);
    assert_eq!((table.room.phase(), table.inputs()), (Phase::Playing, vec![]));
    let seat = &table.room.result().seats[1];
    assert_eq!(
        (seat.player.as_deref(), seat.finished, &seat.outcome),
        (Some("substitute"), false, &None)
    );
    assert_eq!(table.room.status().seats[1].presence, Presence::Connected);
}

#[test]
fn a_revocation_outlives_the_leader_and_a_late_copy_of_its_order_changes_nothing() {
    let mut table = duel(0);
    table.order(reissue(1, 1, "second")).unwrap();
    table.order(reissue(1, 2, "third")).unwrap();
    table.fail_over();
    table.join(1);
    assert_eq!(table.order(reissue(1, 1, "second")), Err(OrderError::Overtaken));
    table.order(reissue(1, 2, "third")).unwrap();
    let revoked = [0, 1, 2].map(|it| table.sequencer.is_revoked(Seat(1), PassGeneration(it)));
    assert_eq!(revoked, [true, true, false]);
    table.act(1, input(1));
    table.run(1);
    assert_eq!(table.inputs(), [(20, 1, 1)]);
}

#[test]
fn a_late_copy_of_an_order_to_pause_or_resume_undoes_no_later_order() {
    let mut table = duel(0);
    // The first resume changes nothing, and must shut out the pause before it all the same.
    let (lost, idle) = (Order::Pause { limit_s: 5, after: 0 }, Order::Resume { after: 0 });
    table.order(idle.clone()).unwrap();
    assert_eq!(table.order(lost), Err(OrderError::Overtaken));
    table.run(5);
    assert_eq!(paused_by(&table), None);

    let pause = Order::Pause { limit_s: 10, after: 1 };
    table.order(pause.clone()).unwrap();
    table.run(50);
    table.fail_over();
    assert_eq!(table.order(idle), Err(OrderError::Overtaken));
    assert_eq!(table.order(Order::Pause { limit_s: 10, after: 0 }), Err(OrderError::Overtaken));
    table.order(pause).unwrap();
    assert!((50..=61).contains(&ticks_until(&mut table, false)), "a repeat begins no new pause");
}

/// A caller that gets no answer asks another node, which reads the count that the first try has raised.
#[test]
fn an_order_that_was_carried_out_is_not_called_overtaken_by_its_own_retry() {
    let mut table = duel(0);
    let pause = |after| Order::Pause { limit_s: 10, after };
    (0..3).for_each(|after| table.order(pause(after)).unwrap());
    table.fail_over();
    assert_eq!(table.order(pause(0)), Ok(()));
    for after in [3, 4, 3] {
        table.order(Order::Resume { after }).unwrap();
    }
    assert_eq!(table.order(Order::Resume { after: 2 }), Err(OrderError::Overtaken));
    assert_eq!(table.order(pause(2)), Err(OrderError::Overtaken));
    assert_eq!(table.room.status().pause_orders, 5);
}

#[test]
fn an_order_that_names_an_old_count_is_no_repeat_once_its_pause_has_run_out() {
    let mut table = duel(0);
    for after in 0..2 {
        table.order(Order::Pause { limit_s: 5, after }).unwrap();
        table.run(100);
    }
    assert_eq!(table.order(Order::Pause { limit_s: 5, after: 0 }), Err(OrderError::Overtaken));
}

#[test]
fn a_late_order_to_remove_a_player_does_not_remove_its_substitute() {
    let mut table = duel(0);
    table.order(reissue(1, 1, "substitute")).unwrap();
    assert_eq!(table.order(remove(1)), Err(OrderError::Overtaken));
    assert!(!table.room.result().seats[1].removed);
}

#[test]
fn of_two_reissues_at_once_only_one_succeeds_however_often_each_is_sent() {
    let mut table = duel(0);
    let (seat, generation) = (Seat(1), PassGeneration(1));
    let [first, second] =
        [7, 8].map(|token| Order::Reissue { seat, generation, player: None, token });
    for _ in 0..2 {
        assert_eq!(table.order(first.clone()), Ok(()));
        assert_eq!(table.order(second.clone()), Err(OrderError::Overtaken));
        table.fail_over();
    }
}

#[test]
fn an_order_that_makes_no_sense_is_refused_and_changes_nothing() {
    let mut table = Table::waiting(spec(2));
    let before = table.room.clone();
    assert_eq!(table.pause(), Err(OrderError::NotStarted));
    assert_eq!(table.order(remove(9)), Err(OrderError::NoSuchSeat(2)));
    assert!(matches!(table.order(reissue(0, 1, "")), Err(OrderError::Invalid(_))));
    assert!(matches!(
        table.order(Order::Pause { limit_s: u32::MAX, after: 0 }),
        Err(OrderError::Invalid(_))
    ));
    assert_eq!(table.room, before);
    table.sequencer.request_end();
    table.run(1);
    assert_eq!(table.order(reissue(0, 1, "late")), Err(OrderError::Over));
}

#[test]
fn a_match_waits_for_a_disconnected_player_until_it_has_caught_up() {
    let mut table = duel(20);
    table.vanish(1);
    assert!((30..=36).contains(&ticks_until(&mut table, true)));
    let last = table.room.turns() - 1;
    let events = [(last, Event::Lagging { seats: seats(&[1]) }), (last, Event::Paused)];
    assert_eq!(table.events()[1..], events);
    table.join(1);
    table.run(20);
    assert_eq!(paused_by(&table), Some(PauseCause::Disconnection));
    come_back(&mut table, 1);
    assert_eq!(ticks_until(&mut table, false), 1);
    table.run(100);
    assert_eq!(table.when(|event| *event == Event::Paused), [last]);
}

/// Its last report is then so recent that the seat does not count as far behind.
#[test]
fn a_match_waits_for_a_restarted_game_to_load_though_it_has_missed_few_turns() {
    for is_loaded in [Action::Ready, input(1)] {
        let spec = MatchSpec { turn_hz: 2, ..spec(2) };
        let mut table =
            Table::registered(spec, Policy { disconnect_pause_s: 20, ..Policy::default() });
        table.seat_everyone();
        table.reporting = seats(&[0, 1]);
        table.run_through(20);
        table.vanish(1);
        ticks_until(&mut table, true);
        table.sequencer.attach(table.now, Seat(1));
        table.run(10);
        assert_eq!(table.when(|event| *event == Event::Resumed), [0u32; 0], "it has yet to load");
        table.act(1, is_loaded);
        assert_eq!(ticks_until(&mut table, false), 1);
    }
}

#[test]
fn each_seat_has_its_own_limited_time_whatever_leaders_come_and_go() {
    let mut table = duel(20);
    table.vanish(1);
    ticks_until(&mut table, true);
    table.run(150);
    come_back(&mut table, 1);
    table.run(10);
    table.fail_over();
    table.join(0);
    table.reporting.remove(Seat(1));
    ticks_until(&mut table, true);
    assert!((45..=55).contains(&ticks_until(&mut table, false)));
    table.run(100);
    assert_eq!(table.when(|event| *event == Event::Paused).len(), 2);

    // This one keeps its connection and falls silent, as when a cable is pulled.
    table.reporting.remove(Seat(0));
    ticks_until(&mut table, true);
    assert!((195..=205).contains(&ticks_until(&mut table, false)));
}

#[test]
fn nobody_is_waited_for_once_an_official_resumes() {
    let mut table = duel(60);
    table.vanish(1);
    ticks_until(&mut table, true);
    table.resume().unwrap();
    assert_eq!(ticks_until(&mut table, false), 1);
    table.run(90);
    assert_eq!(table.when(|event| *event == Event::Paused).len(), 1);
}

#[test]
fn an_opponent_cannot_cut_a_seats_time_short_by_giving_an_outcome_or_going_away() {
    let claims: fn(&mut Table) = |table| table.finish_with(0, b"0 won");
    let goes_away: fn(&mut Table) = |table| table.vanish(0);
    for cheat in [claims, goes_away] {
        let mut table = duel(600);
        table.vanish(1);
        ticks_until(&mut table, true);
        cheat(&mut table);
        table.run(5900);
        assert_eq!(paused_by(&table), Some(PauseCause::Disconnection));
    }
}

#[test]
fn a_reissue_saves_a_seat_whose_thief_has_used_up_its_input_numbers() {
    let mut table = duel(0);
    for generation in 1..=3 {
        // The thief tries ever higher numbers, and reconnects to push the next first number on.
        for seq in (0..32).rev().map(|bits| u32::MAX - (1 << bits)).chain([u32::MAX]) {
            table.act(1, input(seq));
        }
        table.act(1, input(PassGeneration(generation - 1).last_input()));
        table.run(1);
        (0..100_000).for_each(|_| table.join(1));
        table.order(reissue(1, generation, "substitute")).unwrap();
        let first_seq = table.sequencer.attach(table.now, Seat(1));
        table.act(1, input(first_seq));
        table.run(1);
        assert_eq!(table.inputs().pop(), Some((table.room.turns() - 1, 1, first_seq)));
    }
}

#[test]
fn by_default_a_match_waits_for_nobody() {
    let mut table = Table::playing(MatchSpec::default());
    table.vanish(1);
    table.run(400);
    assert_eq!(table.room.turns(), 401);
}

#[test]
fn a_repeated_removal_calls_off_an_assignment_that_is_on_its_way() {
    let mut table = Table::playing(spec(3));
    table.order(remove(2)).unwrap();
    table.run(2);
    let (held_up, again) = (
        crate::seating::assignment(&table, 1, 2, "dan"),
        Order::Remove(Seat(2), PassGeneration(1)),
    );
    // Each copy of either removal succeeds, and only the first of each counts.
    [again.clone(), again, remove(2)].into_iter().for_each(|it| table.order(it).unwrap());
    assert_eq!(table.order(held_up), Err(OrderError::Overtaken));
    assert_eq!(table.room.pass_generation(Seat(2)), PassGeneration(2));
    table.sequencer.request_end();
    table.run(2);
    assert_eq!(table.order(Order::Remove(Seat(2), PassGeneration(2))), Ok(()));
    assert_eq!(table.when(|it| matches!(it, Event::Left { .. })).len(), 1);
}
