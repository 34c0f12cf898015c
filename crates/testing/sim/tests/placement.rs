//! A faulty host costs only itself: the others go on recovering, bootstrapping groups and taking
//! matches.

mod script;

use ironfield_sim::{Damage, Fault, MatchPlan, Target};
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

#[test]
fn a_host_whose_disk_seems_dead_only_now_and_then_is_replaced_too() {
    let tally = sweep(4, 3, |cell, _| {
        cell.config.replace_after = ms(2000);
        cell.faults = vec![lasting(5000, Fault::SlowSync(ms(1200)), FOLLOWER)];
    });
    assert!(tally.get("replicas replaced") >= 3, "{tally}");
}

#[test]
fn a_replacement_that_is_no_longer_needed_is_abandoned_though_neither_host_keeps_up() {
    sweep(6, 18, |cell, step| {
        (cell.matches, cell.edges) = (vec![duel(60)], vec![6]);
        cell.config.replace_after = ms(4000);
        cell.faults = vec![
            lasting(2000, Fault::SlowLink(ms(190)), FOLLOWER),
            lasting(2000, Fault::SlowLink(ms(190)), Target::Machine(step as usize % 6)),
            fault(5000, Fault::IsolateFromServers, FOLLOWER, 5500),
        ];
    });
}

#[test]
fn matches_are_created_while_one_host_of_three_is_out_for_good() {
    cov_mark::check!(bootstrapped_with_an_absent_voter);
    for out in [Fault::PowerLoss, Fault::DiskFull, Fault::Undiallable, Fault::IsolateFromServers] {
        sweep(3, 3, |cell, host| {
            cell.config.rooms_per_group = 1;
            cell.matches = (0..4).map(|at| duel_created_at(5000 + 300 * at)).collect();
            cell.faults = vec![lasting(5000, out, Target::Machine(host as usize))];
        });
    }
}

#[test]
fn a_new_cell_whose_third_host_never_came_up_needs_init_and_no_accepted_loss() {
    cov_mark::check!(joined_by_invitation);
    let tally = sweep(3, 3, |cell, host| {
        cell.faults = vec![lasting(0, Fault::PowerLoss, Target::Machine(host as usize))];
    });
    assert_eq!((tally.get("calls for init"), tally.get("calls for an operator")), (3, 0));
}

#[test]
fn a_group_founded_by_two_outlives_its_founder_before_the_third_has_heard_of_it() {
    cov_mark::check!(bootstrapped_with_an_absent_voter);
    let tally = sweep(3, 6, |cell, _| {
        (cell.matches, cell.edges) = (vec![duel_created_at(3000)], vec![3]);
        let third_is_out = fault(2000, Fault::IsolateFromServers, Target::Machine(2), 4000);
        cell.faults = vec![third_is_out, fault(5000, Fault::Destroy, LEADER, 0)];
    });
    assert_eq!(tally.get("calls for an operator"), 0);
}

#[test]
fn a_group_founded_by_two_gets_its_third_copy_and_then_outlives_its_founder() {
    cov_mark::check!(bootstrapped_with_an_absent_voter);
    for out in [Fault::PowerLoss, Fault::DiskFull, Fault::Undiallable] {
        sweep(3, 4, |cell, _| {
            (cell.matches, cell.config.compact_every) = (vec![duel_created_at(3000)], ms(700));
            let third_is_out = fault(2000, out, Target::Machine(2), 4000);
            cell.faults = vec![third_is_out, fault(10_000, Fault::Destroy, LEADER, 0)];
            cell.edges = vec![2, 3];
        });
    }
}

/// The third voter has nothing, so together with a wiped second it must not pass for a majority.
#[test]
fn a_group_founded_by_two_waits_for_its_founder_if_the_other_is_wiped() {
    cov_mark::check!(bootstrapped_with_an_absent_voter);
    for damage in [Damage::Wipe, Damage::Rollback] {
        sweep(3, 6, |cell, _| {
            cell.matches = vec![duel_created_at(3000)];
            cell.faults = vec![
                fault(2000, Fault::IsolateFromServers, Target::Machine(2), 4100),
                fault(6000, Fault::PowerLoss, LEADER, 6000),
                fault(6000, Fault::Damage(damage), FOLLOWER, 50),
            ];
        });
    }
}

#[test]
fn a_host_that_slept_through_a_disbanding_does_not_bring_the_group_back() {
    cov_mark::check!(asked_about_a_disbanded_group);
    for away in [Fault::PowerLoss, Fault::IsolateFromServers, Fault::Freeze] {
        sweep(3, 4, |cell, _| {
            (cell.config.linger, cell.config.disband_after) = (ms(4000), ms(3000));
            cell.matches = vec![MatchPlan { end_at: Some(ms(4000)), ..duel(10) }];
            cell.matches.push(duel_created_at(17_000));
            cell.faults = vec![fault(3000, away, OTHER_FOLLOWER, 13_000)];
            cell.heal_at = ms(20_000);
        });
    }
}

#[test]
fn a_spectator_of_a_match_whose_group_is_disbanded_is_told_that_it_is_gone() {
    cov_mark::check!(feed_of_a_disbanded_group_refused);
    sweep(3, 3, |cell, _| {
        (cell.config.linger, cell.config.disband_after) = (ms(4000), ms(2000));
        // One more spectator comes at the end of every script.
        cell.matches = vec![MatchPlan { end_at: Some(ms(2000)), ..duel(10) }];
    });
}

#[test]
fn a_host_on_a_slow_link_founds_no_groups_without_end() {
    cov_mark::check!(joined_by_invitation);
    let tally = sweep(3, 12, |cell, step| {
        cell.matches = (0..6).map(|at| duel_created_at(5000 + 100 * at)).collect();
        cell.faults = vec![lasting(1000, Fault::SlowLink(ms(60 * step)), Target::Machine(1))];
        cell.edges = vec![0, 3];
    });
    assert!(tally.get("groups held at most") <= 4, "{tally}");
}
