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
