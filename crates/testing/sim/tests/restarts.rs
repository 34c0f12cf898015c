//! Restarts beside a dead host. A disk that is provably current resumes with no operator, and no
//! other disk does: P19 (stale nodes wait).

mod script;

use ironfield_sim::{
    Damage, Fault, Harm, MatchPlan, Planned, Scenario, Tally, Target, repeat_command, run,
};
use script::*;

const A: Target = Target::Machine(0);
const B: Target = Target::Machine(1);
const C: Target = Target::Machine(2);

fn assert_unaided(tally: Tally) {
    assert_eq!(tally.get("calls for an operator"), 0);
}

#[test]
fn the_fixed_seeds_full_of_restarts_keep_every_promise() {
    cov_mark::check!(marker_is_ahead_of_the_disk);
    let mut total = Tally::default();
    for seed in 0..100 {
        match run(&Scenario::with_restarts(seed)) {
            Ok(tally) => total.merge(&tally),
            Err(violation) => panic!("{violation}\n{} --restarts", repeat_command(seed)),
        }
    }
    assert!(total.get("restarts beside a dead host that need no operator") >= 50, "{total}");
}

/// A cell of three loses A for good, and then B restarts twice in this way.
fn restart_twice(restart: Fault) -> Tally {
    sweep(3, 6, |cell, step| {
        cell.config.compact_every = ms(700);
        cell.faults = vec![
            fault(3000, Fault::Destroy, A, 0),
            fault(6000 + 17 * step, restart, B, 300 * step),
            fault(13_000 + 31 * step, restart, B, 100),
        ];
        cell.heal_at = ms(17_000);
    })
}

#[test]
fn a_killed_host_resumes_beside_a_dead_one() {
    cov_mark::check!(disk_was_proven_current);
    assert_unaided(restart_twice(Fault::Kill));
}

#[test]
fn a_cleanly_restarted_host_resumes_beside_a_dead_one() {
    cov_mark::check!(disk_was_proven_current);
    assert_unaided(restart_twice(Fault::Drain));
}

#[test]
fn a_rebooted_host_waits_for_an_operator_beside_a_dead_one() {
    cov_mark::check!(recovered_without_a_host);
    assert!(restart_twice(Fault::Reboot).get("calls for an operator") > 0);
}

#[test]
fn a_reboot_needs_no_operator_once_the_dead_host_has_been_replaced() {
    for restart in [Fault::Reboot, Fault::PowerCutOfAll] {
        assert_unaided(sweep(4, 6, |cell, step| {
            (cell.config.replace_after, cell.edges) = (ms(2000), vec![4]);
            let restart = fault(9000, restart, replica(step as usize % 3), 100);
            cell.faults = vec![fault(3000, Fault::Destroy, LEADER, 0), restart];
        }));
    }
}

/// Until its second removal is saved, the dead host could have been elected, so it is waited for.
#[test]
fn a_power_cut_at_any_moment_of_a_replacement_needs_an_operator_only_until_it_is_finished() {
    let needs_an_operator = |step: u64| {
        let tally = sweep(4, 1, |cell, _| {
            (cell.config.replace_after, cell.edges, cell.sync_time) = (ms(2000), vec![4], ms(40));
            let cut = fault(4900 + 50 * step, Fault::PowerCutOfAll, A, 100);
            cell.faults = vec![fault(3000, Fault::Destroy, FOLLOWER, 0), cut];
            cell.heal_at = ms(9000);
        });
        tally.get("calls for an operator") > 0
    };
    let needs: Vec<_> = (0..40).map(needs_an_operator).collect();
    assert!(needs[0] && !needs[39] && needs.is_sorted_by_key(|&need| !need), "{needs:?}");
}

#[test]
fn a_mute_host_still_counts_as_lost_when_one_of_its_links_is_cut_too() {
    let tally = sweep(5, 4, |cell, _| {
        cell.edges = vec![5];
        cell.faults = vec![
            lasting(3000, Fault::Mute, A),
            fault(4000, Fault::PowerCutOfAll, A, 100),
            lasting(8000, Fault::CutOneLink, A),
        ];
    });
    assert!(tally.get("calls for an operator") > 0);
}

#[test]
fn both_survivors_restart_at_once_and_again_within_their_first_syncs() {
    cov_mark::check!(disk_was_proven_current);
    assert_unaided(sweep(3, 12, |cell, step| {
        cell.sync_time = ms(15);
        cell.faults = vec![
            fault(3000, Fault::Destroy, A, 0),
            fault(5000, Fault::Drain, B, 500),
            fault(6900, Fault::Kill, C, 100),
            fault(7001 + 4 * step, Fault::Kill, B, 10),
            fault(7001 + 9 * step, Fault::Kill, C, 10),
        ];
    }));
}

#[test]
fn a_founding_that_a_restart_cut_short_does_not_wait_for_the_dead_host() {
    // A create looks its key up first, which needs C. The later steps freeze C just after that.
    assert_unaided(sweep(3, 36, |cell, step| {
        let frozen_at = if step < 4 { 5990 } else { 6152 + step % 8 };
        cell.config.rooms_per_group = 1;
        cell.matches.extend(vec![MatchPlan { created_at: ms(6000), ..duel(10) }; 6]);
        // B bootstraps groups, and C dies with the invitations unread.
        cell.faults = vec![
            fault(3000, Fault::Destroy, A, 0),
            fault(frozen_at, Fault::Freeze, C, 300),
            fault(6200, Fault::Kill, B, 300),
            fault(6200, Fault::Kill, C, 300),
        ];
        cell.edges = vec![3];
    }));
}

/// The end of P19's experiment. C has been cut off while A and B saved turns. At `at`, A stops, B
/// suffers `harm`, and C is let back in. If B passes as current, the match splits.
fn spring(cell: &mut Scenario, at: u64, harm: Fault) {
    cell.edges = vec![3];
    cell.faults.push(fault(at, Fault::PowerLoss, A, 6000));
    cell.faults.push(fault(at, harm, B, 50));
    cell.heal_at = ms(at + 6000);
}

fn cut_off(target: Target, from: u64, to: u64) -> Planned {
    fault(from, Fault::IsolateFromServers, target, to - from)
}

#[test]
fn a_disk_that_is_swapped_while_its_machine_stays_up_waits_at_its_second_start_too() {
    cov_mark::check!(marker_is_ahead_of_the_disk);
    for damage in [Damage::Rollback, Damage::Wipe, Damage::Corruption] {
        sweep(3, 6, |cell, _| {
            // By its second start, the marker matches the old disk again.
            cell.faults = vec![cut_off(C, 3000, 9100), fault(11_000, Fault::Kill, B, 50)];
            spring(cell, 9000, Fault::Swap(damage));
        });
    }
}

#[test]
fn a_copy_from_the_end_of_a_run_does_not_pass_once_the_host_has_gone_on() {
    cov_mark::check!(stale_replica_waits_for_an_absent_voter);
    for restart in [Fault::Drain, Fault::Reboot] {
        sweep(3, 12, |cell, _| {
            // B stops cleanly while A is away, returns, and goes on with A alone.
            cell.faults = vec![
                cut_off(A, 2000, 6500),
                fault(4000, restart, B, 100),
                cut_off(C, 8000, 11_100),
            ];
            spring(cell, 11_000, Fault::Damage(Damage::Rollback));
        });
    }
}

#[test]
fn a_host_that_went_on_with_one_peer_does_not_show_the_other_an_old_disk() {
    cov_mark::check!(stale_replica_waits_for_an_absent_voter);
    sweep(3, 12, |cell, _| {
        // B's marker matches and it goes on with A. C last saw the disk as B left it.
        cell.faults = vec![
            cut_off(A, 2000, 5600),
            fault(4000, Fault::Drain, B, 500),
            cut_off(C, 5600, 11_100),
        ];
        spring(cell, 11_000, Fault::Damage(Damage::Rollback));
    });
}

#[test]
fn a_marker_does_not_pass_once_its_host_has_run_elsewhere() {
    cov_mark::check!(incarnation_was_superseded);
    sweep(3, 6, |cell, step| {
        cell.faults = vec![fault(3000, Fault::MoveAway, B, 100), cut_off(C, 6000, 9100)];
        // C remembers the move through a restart of its own, and B learns nothing by trying again.
        cell.faults.extend((step % 2 == 0).then(|| fault(7000, Fault::Kill, C, 100)));
        cell.faults.push(fault(11_000, Fault::Kill, B, 50));
        spring(cell, 9000, Fault::MoveBack);
    });
}

#[test]
fn a_loss_is_accepted_once_however_often_the_survivors_lose_power() {
    cov_mark::check!(recovered_without_a_host);
    assert_unaided(sweep(3, 6, |cell, step| {
        cell.faults = vec![
            fault(3000, Fault::Destroy, A, 0),
            fault(5000, Fault::AcceptLoss, A, 0),
            fault(5050 + 100 * step, Fault::PowerCutOfAll, B, 100),
            fault(10_000, Fault::PowerCutOfAll, B, 100),
        ];
    }));
}

#[test]
fn a_leader_that_was_taken_for_lost_with_its_follower_plays_on_when_it_is_heard_again() {
    cov_mark::check!(incarnation_was_superseded);
    let tally = sweep(5, 8, |cell, step| {
        (cell.edges, cell.harm) = (vec![5], Harm::WrongCommands);
        if step >= 4 {
            cell.config.failure_timeout = ironfield_core_host::FAILURE_TIMEOUT_MAX;
        }
        // Frozen, the two save no turn that the others lack, but they wake as a majority.
        cell.faults = vec![
            fault(5000, Fault::Freeze, LEADER, 6000),
            fault(5000, Fault::Freeze, FOLLOWER, 6000),
            fault(6000, Fault::AcceptLoss, LEADER, 0),
            fault(6000, Fault::AcceptLoss, FOLLOWER, 0),
        ];
    });
    assert_eq!(tally.get("groups that stopped for accept-damage"), 0);
}

#[test]
fn a_match_is_cut_off_and_resumed_when_two_of_its_three_hosts_are_lost() {
    cov_mark::check!(group_sealed);
    let tally = sweep(5, 12, |cell, step| {
        cell.harm = Harm::WrongCommands;
        cell.config.compact_every = ms(700);
        cell.edges = vec![5];
        let (first, second) = (replica(step as usize % 3), replica((step as usize + 1) % 3));
        cell.faults =
            vec![lasting(5000, Fault::PowerLoss, first), lasting(5000, Fault::PowerLoss, second)];
        cell.faults.extend((step % 2 == 0).then(|| fault(6000, Fault::PowerCutOfAll, A, 100)));
        cell.heal_at = ms(9000);
    });
    assert_eq!(tally.get("matches resumed under a new id"), 12);
}
