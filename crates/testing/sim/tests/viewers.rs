//! Viewers watch through a faulty cache beside the connected spectators, and the oracle checks both alike.

use ironfield_sim::{Scenario, Tally, repeat_command, run};

fn sweep(mix: &str, seeds: u64, must_reach: &[&str]) {
    let mut total = Tally::default();
    for seed in 0..seeds {
        total.merge(&run(&Scenario::mixed(seed, mix).unwrap()).unwrap_or_else(|violation| {
            panic!("seed {seed}: {violation}\n{} --mix {mix}", repeat_command(seed))
        }));
    }
    for what in must_reach {
        assert!(total.get(what) > 0, "no seed reached \"{what}\":\n{total}");
    }
}

#[test]
fn viewers_get_every_turn_and_none_early_amid_faults() {
    sweep("plain,viewers", 20, &["files from the cache", "responses spoiled by the cache"]);
}

#[test]
fn viewers_give_up_a_snapshot_that_is_withdrawn() {
    sweep("late-votes,viewers", 28, &["withdrawn snapshots given up by viewers"]);
}

#[test]
fn viewers_are_told_of_a_cut_off() {
    sweep("plain,gentle,backups,viewers", 10, &["viewers told of a cut-off"]);
}
