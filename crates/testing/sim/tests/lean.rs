//! Lean turns amid everything that gives a seat a new connection. One bot in four speaks version 2, and the
//! oracle fails any run in which a client cannot rebuild a turn.

use ironfield_sim::{Scenario, repeat_command, run};

#[test]
fn every_lean_turn_is_rebuilt_through_restarts_reissues_and_reloads() {
    for mix in ["restarts,officials", "plain,drop-in", "churn,desyncs", "upgrade,sizes"] {
        cov_mark::check!(own_input_left_out);
        for seed in 0..4 {
            if let Err(violation) = run(&Scenario::mixed(seed, mix).unwrap()) {
                panic!("seed {seed}: {violation}\n{} --mix {mix}", repeat_command(seed));
            }
        }
    }
}
