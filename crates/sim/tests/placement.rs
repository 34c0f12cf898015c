//! One sick host costs only itself: the others go on recovering, founding groups and taking matches.

mod script;

use ironfield_sim::{Fault, MatchPlan, Target};
use script::*;

fn duel_created_at(at_ms: u64) -> MatchPlan {
    MatchPlan { created_at: ms(at_ms), ..duel(10) }
}

#[test]
fn a_host_that_cannot_be_dialled_holds_up_no_recovery() {
    cov_mark::check!(status_of_a_deaf_host_ignored);
    sweep(5, 6, |cell, _| {
        cell.faults = vec![
            lasting(0, Fault::Undiallable, Target::Machine(4)),
            fault(6000, Fault::Kill, LEADER, 500),
            fault(9000, Fault::Kill, FOLLOWER, 500),
        ];
    });
}

#[test]
fn a_host_that_cannot_be_dialled_holds_up_no_new_group() {
    cov_mark::check!(status_of_a_deaf_host_ignored);
    sweep(5, 4, |cell, _| {
        cell.config.rooms_per_group = 1;
        cell.matches = (0..6).map(|at| duel_created_at(5000 + 500 * at)).collect();
        cell.faults = vec![lasting(0, Fault::Undiallable, Target::Machine(4))];
    });
}

#[test]
fn a_host_whose_disk_has_died_is_replaced() {
    cov_mark::check!(disk_declared_dead);
    for target in [LEADER, FOLLOWER] {
        sweep(4, 3, |cell, _| {
            cell.config.replace_after = ms(3000);
            cell.faults = vec![lasting(5000, Fault::DiskFull, target)];
        });
    }
}
