//! A change of leader, or a stall, neither starts a seat's absence again nor cuts its chance to return.

use crate::forks::{assign, gather, lobby};
use crate::rulings::{Stalemate, replay_of};
use crate::table::{Table, seats, spec};
use ironfield_client::adjudicate_regardless;
use ironfield_core_room::Order;
use ironfield_protocol::api::Phase;
use ironfield_protocol::registration::Policy;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{MatchSpec, PassGeneration, Seat};
use std::time::Duration;

/// A duel that has had ten seconds of play. Seats are dropped after 30 s, and it is abandoned after 120 s.
fn duel(policy: Policy) -> Table {
    let mut table = lobby(spec(2), &["ann", "bob"], policy);
    gather(&mut table);
    table.run(100);
    table
}

/// Changes the leader, whom the seats that report hashes find at once.
fn change_leader(table: &mut Table) {
    table.fail_over();
    table.reporting.iter().for_each(|seat| table.join(seat.0));
}

/// The whole seconds until an event like this is saved, with this `fault` after each `every_s` of them.
fn seconds_until(
    table: &mut Table,
    like: fn(&Event) -> bool,
    every_s: u32,
    fault: fn(&mut Table),
) -> u32 {
    for seconds in 1..300 {
        table.run(10);
        if !table.when(like).is_empty() {
            return seconds;
        }
        if seconds % every_s == 0 {
            fault(table);
        }
    }
    panic!("it never came");
}

fn is_drop(event: &Event) -> bool {
    matches!(event, Event::Dropped { .. })
}

fn is_ending(event: &Event) -> bool {
    matches!(event, Event::Ending { .. })
}

#[test]
fn a_quitter_is_dropped_on_time_however_often_the_leader_changes_in_play_or_in_a_pause() {
    for disconnect_pause_s in [0, 20] {
        let mut table = duel(Policy { disconnect_pause_s, ..Policy::default() });
        table.vanish(1);
        let seconds = seconds_until(&mut table, is_drop, 8, change_leader);
        assert!(
            (30..=33).contains(&seconds),
            "{seconds} s, with a pause of {disconnect_pause_s} s"
        );
    }
}

#[test]
fn the_first_to_quit_forfeits_though_both_drops_fall_due_in_a_failover() {
    for (apart, later) in [(120, 30), (15, 275)] {
        let mut table = duel(Policy::default());
        table.vanish(0);
        table.run(apart);
        table.vanish(1);
        table.run(later);
        table.fail_over();
        table.run(2000);
        let ruling = adjudicate_regardless(&replay_of(&table), |_: &Stalemate| None).unwrap();
        assert_eq!(ruling.forfeits, seats(&[0]), "{apart} turns apart");
    }
}

#[test]
fn an_outage_counts_against_no_seat_and_each_gets_three_seconds_after_it() {
    let mut table = duel(Policy::default());
    (0..2).for_each(|seat| table.vanish(seat));
    table.run(295);
    table.stall(600);
    table.fail_over();
    table.run(28);
    table.seat_everyone();
    table.run(20);
    assert_eq!(table.when(is_drop), [0; 0]);
}

#[test]
fn a_return_or_a_substitute_begins_a_new_absence_though_the_leader_fails_at_once() {
    let comes_back: fn(&mut Table) = |table| {
        table.join(1);
        table.save_notes();
    };
    let is_replaced: fn(&mut Table) = |table| {
        let (seat, generation, player) = (Seat(1), PassGeneration(1), Some("max".into()));
        table.order(Order::Reissue { seat, generation, player, token: 1 }).unwrap();
    };
    for change in [comes_back, is_replaced] {
        let mut table = duel(Policy::default());
        table.vanish(1);
        table.run(250);
        change(&mut table);
        change_leader(&mut table);
        assert_eq!(seconds_until(&mut table, is_drop, 20, change_leader), 31);
    }
}

#[test]
fn a_match_is_abandoned_on_time_after_a_failover_or_a_stall_though_a_seat_was_never_filled() {
    for fault in [change_leader, |table: &mut Table| table.stall(2)] {
        let mut table = lobby(spec(3), &["ann", "bob", ""], Policy::default());
        gather(&mut table);
        (0..2).for_each(|seat| table.vanish(seat));
        let seconds = seconds_until(&mut table, is_ending, 80, fault);
        assert!((120..=121).contains(&seconds), "{seconds} s");
    }
}

#[test]
fn neither_an_officials_pause_nor_a_newcomers_wait_is_lost_to_a_failover() {
    let is_paused: fn(&mut Table) = |table| {
        table.pause().unwrap();
        table.run(1000);
        table.resume().unwrap();
    };
    for wait in [is_paused, |table: &mut Table| assign(table, 1, "cat").unwrap()] {
        let mut table = duel(Policy::default());
        (0..2).for_each(|seat| table.vanish(seat));
        table.run(1000);
        wait(&mut table);
        table.run(10);
        table.fail_over();
        table.run(1150);
        assert_eq!(table.room.phase(), Phase::Playing);
        table.run(100);
        assert!(table.room.is_ended());
    }
}

/// The edge reports the silence after 16 s. An outage in that time is not the player's doing.
#[test]
fn a_dead_line_is_away_from_its_last_word_though_its_edge_has_attached_it_to_a_new_leader() {
    for (outage_s, expected_s) in [(0, 14), (10, 24)] {
        let mut table =
            lobby(MatchSpec { hash_every_turns: 1, ..spec(2) }, &["ann", "bob"], Policy::default());
        gather(&mut table);
        table.run(300);
        table.reporting = seats(&[0]);
        table.run(10 * (15 - outage_s));
        table.stall(outage_s.into());
        table.fail_over();
        table.seat_everyone();
        table.run(10);
        table.sequencer.detach(table.now - Duration::from_secs(16), Seat(1));
        let seconds = seconds_until(&mut table, is_drop, 100, change_leader);
        assert!((expected_s..=expected_s + 1).contains(&seconds), "{seconds} s");
    }
}
