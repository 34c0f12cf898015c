//! All disks are damaged at once, again and again, and often while the last damage is being
//! repaired.

use ironfield_sim::{Scenario, Tally, repeat_command, run};

const SEEDS: u64 = 120;

#[test]
fn damage_to_every_disk_is_repaired_or_reported_and_splits_nothing() {
    cov_mark::check!(log_assembled_from_pieces);
    cov_mark::check!(log_lost_on_every_disk);
    let mut total = Tally::default();
    for seed in 0..SEEDS {
        match run(&Scenario::with_damage(seed)) {
            Ok(tally) => total.merge(&tally),
            Err(violation) => panic!("seed {seed}: {violation}\n{} --damage", repeat_command(seed)),
        }
    }
    for what in ["runs that ended with a loss reported", "segments repaired", "replays checked"] {
        assert!(total.get(what) > 0, "no seed reached \"{what}\":\n{total}");
    }
}

/// A few matches never fill a tablet of the real size.
#[test]
fn damage_to_every_disk_breaks_no_promise_when_every_key_is_in_a_tablet() {
    let mut stopped = Vec::new();
    for seed in SEEDS..2 * SEEDS {
        let mut scenario = Scenario::with_damage(seed);
        scenario.config.tablet_rows_min = 1;
        if let Err(violation) = run(&scenario) {
            assert!(violation.to_string().contains("have stopped"), "seed {seed}: {violation}");
            assert!(run(&Scenario::with_damage(seed)).is_ok(), "seed {seed} needs no tablet");
            stopped.push(seed);
        }
    }
    assert!(stopped.is_empty(), "groups stopped in seeds {stopped:?}");
}
