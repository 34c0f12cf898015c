//! Seats change hands, the backend sends inputs and players send signals, amid faults and cheats.

use ironfield_sim::{Scenario, Tally, repeat_command, run};

fn sweep(mix: &str, seeds: u64) {
    let mut total = Tally::default();
    for seed in 0..seeds {
        match run(&Scenario::mixed(seed, mix).unwrap()) {
            Ok(tally) => total.merge(&tally),
            Err(violation) => panic!("{violation}\n{} --mix {mix}", repeat_command(seed)),
        }
    }
    for what in ["announcements made", "revoked passes refused", "signals delivered in a pause"] {
        assert!(total.get(what) > 0, "no seed reached \"{what}\":\n{total}");
    }
}

#[test]
fn seats_change_hands_amid_faults() {
    sweep("plain,drop-in", 30);
}

#[test]
fn no_seat_changes_hands_before_an_upgrade_is_final() {
    sweep("upgrade,drop-in", 10);
}

#[test]
fn matches_whose_seats_have_changed_hands_are_forked() {
    sweep("plain,drop-in,saves", 35);
}
