//! Officials pause matches, reissue seats and remove players, and players give their outcomes, all
//! amid the faults of the ordinary seeds.

use ironfield_sim::{Scenario, Tally, repeat_command, run};

const SEEDS: u64 = 60;

#[test]
fn orders_and_outcomes_amid_faults_keep_every_promise() {
    cov_mark::check!(leader_ignores_a_revoked_pass);
    cov_mark::check!(edge_refuses_a_revoked_pass);
    cov_mark::check!(edge_closes_a_revoked_connection);
    let mut total = Tally::default();
    for seed in 0..SEEDS {
        match run(&Scenario::with_officials(seed)) {
            Ok(tally) => total.merge(&tally),
            Err(violation) => {
                panic!("seed {seed}: {violation}\n{} --officials", repeat_command(seed))
            }
        }
    }
    for what in ["orders obeyed", "revoked passes refused", "outcomes in one result at most"] {
        assert!(total.get(what) > 0, "no seed reached \"{what}\":\n{total}");
    }
}

#[test]
fn no_quitter_or_thief_gets_round_an_order_or_an_ending() {
    for seed in 0..SEEDS / 2 {
        if let Err(violation) = run(&Scenario::with_quitters(seed)) {
            panic!("seed {seed}: {violation}\n{} --officials --quitters", repeat_command(seed));
        }
    }
}

/// A player starts again from a snapshot, and the turn that holds its input comes before that has loaded.
#[test]
fn an_input_that_is_saved_while_a_snapshot_loads_is_found_in_its_turn() {
    run(&Scenario::with_officials(32_057_787)).unwrap();
}
