//! Players who predict. Every frame, `bot/shown.rs` checks the shown world against the saved one.

mod script;

use ironfield_sim::{Behaviour, Fault, FaultMode, Scenario, Tally, Transport, repeat_command, run};
use script::*;

const ON_TARGET: &str = "inputs saved where they were shown";
const MISPLACED: &str = "inputs saved elsewhere";

fn play(mix: &str, seeds: u64) -> Tally {
    let mut total = Tally::default();
    for seed in 0..seeds {
        total.merge(&run(&Scenario::mixed(seed, mix).unwrap()).unwrap_or_else(|violation| {
            panic!("seed {seed}: {violation}\n{} --mix {mix}", repeat_command(seed))
        }));
    }
    assert!(total.get("guesses that stood") > 0 && total.get(ON_TARGET) > 0, "{total}");
    total
}

#[test]
fn a_guess_that_stands_has_the_saved_hash_through_pauses_rejoins_and_reloads() {
    assert!(play("plain,desyncs,predict", 12).get("seats that reloaded") > 0);
}

#[test]
fn a_guess_that_stands_has_the_saved_hash_through_changes_of_seat_and_officials_orders() {
    play("plain,drop-in,predict", 8);
    play("churn,officials,predict", 4);
}

#[test]
fn a_guess_that_stands_has_the_saved_hash_through_holds_and_upgrades() {
    play("restarts,backups,predict", 8);
    play("upgrade,predict", 4);
}

#[test]
fn under_two_inputs_in_a_hundred_are_misplaced_on_a_lossy_path_whose_leader_dies() {
    for turn_hz in [10, 30, 60] {
        let tally = sweep(3, 4, |cell, step| {
            (cell.fault_mode, cell.transport) =
                (FaultMode::Overlapping, Transport::Udp { loss: 0.02 });
            (cell.predicts, cell.standbys, cell.heal_at) = (true, true, ms(60_000));
            cell.matches = vec![duel(turn_hz)];
            (cell.matches[0].spec.seats, cell.matches[0].players) = (4, vec![Behaviour::Honest; 4]);
            cell.faults = vec![fault(30_000 + 7 * step, Fault::PowerLoss, LEADER, 5000)];
        });
        let (on_target, misplaced) = (tally.get(ON_TARGET), tally.get(MISPLACED));
        assert!(
            on_target > 1500 && misplaced * 50 < on_target,
            "{misplaced} beside {on_target} at {turn_hz} Hz"
        );
    }
}
