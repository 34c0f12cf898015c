//! Bugs that seeds found, retold as scripts: a seed's meaning drifts as the code changes.
//!
//! Each needs a fault at just the wrong moment, so each is played with that moment swept along.
//! Scripts drift too, so each also asserts that it reached the branch that it aims at: the code
//! there says `cov_mark::hit!(name)`, and the script says `cov_mark::check!(name)`.

mod script;

use ironfield_protocol::MatchSpec;
use ironfield_sim::{Behaviour, Damage, Fault, FaultMode, Harm, MatchPlan, Scenario, Target};
use script::*;

#[test]
fn a_wiped_or_rolled_back_replica_does_not_outvote_the_one_that_is_away() {
    cov_mark::check!(stale_replica_waits_for_an_absent_voter);
    for damage in [Damage::Wipe, Damage::Rollback] {
        sweep(3, 6, |cell, _| {
            cell.faults = vec![fault(5000, Fault::StaleMajority(damage), LEADER, 3000)]
        });
    }
}

#[test]
fn a_proposal_that_vanishes_with_its_founder_leaves_the_cell_one_key_group() {
    let cut_off = |cut, from| {
        sweep(3, 8, |cell, step| {
            let wipe = fault(600, Fault::Damage(Damage::Wipe), FOUNDER, 100);
            cell.faults = vec![fault(from + step, cut, FOUNDER, 550), wipe];
        })
    };
    // The proposal of a deaf founder still arrives, so only a mute one takes its proposal along.
    for tally in [cut_off(Fault::Deafen, 100), cut_off(Fault::Mute, 95)] {
        assert_eq!(tally.get("key groups founded at most"), 1);
    }
}

#[test]
fn a_key_group_that_outlives_its_founder_is_not_founded_again() {
    let tally = sweep(3, 40, |cell, step| {
        cell.sync_time = ms(15);
        cell.matches = vec![duel(10); 4];
        let wipe = fault(200 + 5 * step, Fault::Damage(Damage::Wipe), FOUNDER, 10);
        cell.faults = vec![wipe];
        cell.heal_at = ms(2000);
    });
    assert_eq!(tally.get("key groups founded at most"), 1);
}

#[test]
fn a_key_group_whose_founding_was_cut_short_does_not_displace_the_one_in_use() {
    cov_mark::check!(register_of_another_cell_ignored);
    // The others found a key group without their founder only once its loss is accepted, or after
    // `init`. Otherwise they must wait for it.
    let orders = [(Fault::AcceptLoss, FOUNDER), (Fault::Init, Target::Machine(1))];
    let orders = orders.map(|(order, target)| Some(fault(1500, order, target, 0)));
    for taken_for_lost in [None].into_iter().chain(orders) {
        let tally = sweep(4, 30, |cell, _| {
            let created = |at: u64| MatchPlan { created_at: ms(5000 + 25 * at), ..duel(10) };
            cell.matches = (0..20).map(created).collect();
            cell.faults = vec![fault(99, Fault::IsolateFromServers, FOUNDER, 5000)];
            cell.faults.extend(taken_for_lost);
            (cell.sync_time, cell.heal_at) = (ms(15), ms(5500));
        });
        assert_eq!(tally.get("key groups founded at most"), 1);
    }
}

#[test]
fn a_damaged_segment_is_cut_again_from_the_entries_of_a_replica_that_never_wrote_it() {
    cov_mark::check!(copied_log_grafted);
    sweep(3, 30, |cell, step| {
        cell.config.compact_every = ms(700);
        let at = 6000 + 25 * step;
        cell.faults = vec![
            fault(5000, Fault::IsolateFromServers, OTHER_FOLLOWER, 4000),
            fault(at, Fault::PowerLoss, FOLLOWER, 3000),
            fault(at + 100, Fault::BitRot, LEADER, 0),
            fault(at + 100, Fault::BitRot, LEADER, 0),
            fault(at + 100, Fault::Kill, LEADER, 100),
        ];
        cell.heal_at = ms(10_000);
    });
}

#[test]
fn a_group_does_not_go_on_without_the_only_replica_that_can_cut_a_segment_again() {
    cov_mark::check!(segment_awaited_from_an_absent_host);
    sweep(3, 30, |cell, step| {
        cell.config.compact_every = ms(700);
        let at = 6000 + 25 * step;
        let mut faults = vec![fault(at + 100, Fault::BitRot, LEADER, 0); 4];

        faults.push(fault(2000, Fault::IsolateFromServers, OTHER_FOLLOWER, 12_000));
        faults.push(fault(at, Fault::PowerLoss, FOLLOWER, 14_000));

        (cell.faults, cell.heal_at) = (faults, ms(22_000));
    });
}

#[test]
fn a_replica_cuts_a_missing_segment_though_no_leader_told_it_of_the_commit() {
    cov_mark::check!(commit_learned_from_a_recovering_peer);
    // Only a power loss reaches that branch, since a killed leader's kernel still delivers the news
    // of the commit when the link heals. A kill must keep the promises too.
    for stop in [Fault::PowerLoss, Fault::Kill] {
        sweep(3, 120, |cell, step| {
            cell.config.compact_every = ms(700);
            let at = 6000 + 25 * step;
            let mut faults = vec![fault(at, Fault::BitRot, LEADER, 0); 4];
            faults.push(fault(2000, Fault::IsolateFromServers, OTHER_FOLLOWER, at - 2000));
            // The leader's log is then the longest, so the other follower copies it.
            faults.push(fault(at - 100, Fault::IsolateFromServers, FOLLOWER, 3500));
            faults.push(fault(at, stop, LEADER, 100));
            faults.push(fault(at, Fault::Kill, OTHER_FOLLOWER, 100));
            (cell.faults, cell.heal_at) = (faults, ms(12_000));
        });
    }
}

#[test]
fn a_report_is_not_taken_for_saved_because_a_stalled_turn_arrives_long_after_it() {
    sweep(3, 20, |cell, step| {
        cell.matches[0].spec.hash_every_turns = 1;
        cell.matches[0].players[1] = Behaviour::Equivocating;
        cell.edges = vec![0, 1];
        let at = 5000 + 5 * step;
        cell.faults = vec![
            fault(at, Fault::Isolate, Target::Machine(0), 5000),
            fault(at, Fault::Isolate, Target::Machine(1), 5000),
        ];
    });
    // Above, the edges live and resend the reports themselves. Here the only edge dies while it is
    // cut off, so the client has the only copy when the stalled turn reaches it.
    sweep(3, 40, |cell, step| {
        cell.matches = vec![duel(60)];
        cell.matches[0].spec.hash_every_turns = 1;
        cell.matches[0].players[1] = Behaviour::Equivocating;
        cell.edges = vec![3];
        let (at, gateway) = (3000 + 5 * step, Target::Machine(3));
        cell.faults = vec![
            fault(at, Fault::Isolate, gateway, 4000),
            fault(at + 100, Fault::Kill, gateway, 4500),
        ];
        cell.heal_at = ms(8000);
    });
}

#[test]
fn a_wiped_host_that_hears_nobody_denies_no_match() {
    cov_mark::check!(isolated_host_asked_about_an_unknown_group);
    sweep(3, 3, |cell, _| {
        cell.config.replace_after = ms(2000);
        let wipe = fault(2000, Fault::Damage(Damage::Wipe), FOLLOWER, 100);
        cell.faults = vec![fault(2000, Fault::IsolateFromServers, FOLLOWER, 12_000), wipe];
    });
}

#[test]
fn a_handover_costs_a_slow_match_no_turn() {
    cov_mark::check!(leadership_handed_over);
    sweep(3, 8, |cell, step| {
        cell.fault_mode = FaultMode::OneAtATime;
        cell.matches = vec![duel(1)];
        cell.faults = vec![fault(5000 + 130 * step, Fault::Drain, LEADER, 500)];
    });
}

#[test]
fn a_leader_hands_over_though_its_turns_take_longer_to_save_than_a_period() {
    cov_mark::check!(handover_begun_while_turns_overlap);
    sweep(3, 3, |cell, _| {
        (cell.fault_mode, cell.sync_time) = (FaultMode::OneAtATime, ms(20));
        cell.matches = vec![duel(60)];
        cell.faults = vec![fault(5000, Fault::Drain, LEADER, 0)];
    });
}

#[test]
fn an_old_lie_is_flagged_in_time_though_many_of_the_leaders_segments_are_damaged() {
    cov_mark::check!(report_scan_probes_for_more_damage);
    sweep(3, 10, |cell, _| {
        (cell.config.compact_every, cell.upstream_delay) = (ms(700), ms(8));
        cell.matches = vec![MatchPlan { misbehaves_from: ms(20_000), ..duel(60) }];
        cell.matches[0].players[1] = Behaviour::Equivocating;
        cell.faults = vec![fault(20_000, Fault::BitRot, LEADER, 0); 3];
        cell.heal_at = ms(23_000);
    });
}

/// Some ninety segments are damaged here, and repairing them takes longer than a flag may.
#[test]
fn an_old_lie_is_flagged_in_time_without_waiting_for_the_leaders_repair() {
    cov_mark::check!(follower_scanned_reports_for_its_leader);
    sweep(3, 4, |cell, _| {
        (cell.config.compact_every, cell.upstream_delay) = (ms(700), ms(8));
        cell.matches = vec![MatchPlan { misbehaves_from: ms(90_000), ..duel(60) }];
        cell.matches[0].players[1] = Behaviour::Equivocating;
        cell.faults = vec![fault(90_000, Fault::BitRot, LEADER, 0); 3];
        cell.heal_at = ms(93_000);
    });
}

#[test]
fn an_old_lie_is_sent_to_the_followers_again_if_their_segments_were_damaged_too() {
    cov_mark::check!(report_scan_delegated_again);
    sweep(3, 4, |cell, _| {
        (cell.config.compact_every, cell.config.replace_after) = (ms(700), ms(60_000));
        cell.upstream_delay = ms(8);
        cell.matches = vec![MatchPlan { misbehaves_from: ms(20_000), ..duel(60) }];
        cell.matches[0].spec.hash_every_turns = 1;
        cell.matches[0].players[1] = Behaviour::Equivocating;
        cell.faults = vec![fault(20_000, Fault::DamageAllDisks, LEADER, 100)];
        cell.heal_at = ms(23_000);
    });
}

#[test]
fn a_host_is_back_in_its_groups_soon_though_its_first_copied_log_is_lost() {
    cov_mark::check!(copied_log_timed_out);
    sweep(3, 4, |cell, _| {
        cell.fault_mode = FaultMode::OneAtATime;
        let blink = fault(5000, Fault::PowerLoss, FOLLOWER, 300);
        cell.faults = vec![blink, fault(7400, Fault::Kill, LEADER, 6000)];
    });
}

#[test]
fn a_host_is_back_in_its_groups_soon_though_its_first_segment_is_lost() {
    cov_mark::check!(segment_fetch_timed_out);
    for (at, target) in [(9500, LEADER), (10_500, OTHER_FOLLOWER)] {
        sweep(3, 40, |cell, _| {
            (cell.fault_mode, cell.config.compact_every) = (FaultMode::OneAtATime, ms(700));
            let blink = fault(5000, Fault::Damage(Damage::Wipe), LEADER, 1500);
            cell.faults = vec![blink, fault(at, Fault::Kill, target, 13_900 - at)];
        });
    }
}

#[test]
fn a_host_that_fell_far_behind_is_not_forgotten_by_a_busy_group() {
    cov_mark::check!(follower_told_that_it_is_behind);
    sweep(3, 30, |cell, step| {
        (cell.fault_mode, cell.config.compact_every) = (FaultMode::OneAtATime, ms(700));
        let away = fault(2000, Fault::IsolateFromServers, LEADER, 7000 + 31 * step);
        cell.faults = vec![away];
    });
}

#[test]
fn a_deposed_leader_gives_a_restarted_player_no_used_input_numbers() {
    cov_mark::check!(welcome_waits_for_confirmed_leadership);
    sweep(3, 30, |cell, step| {
        // The old leader thaws as the only edge returns, and neither hears of the new one.
        cell.edges = vec![3];
        cell.matches[0].players[1] = Behaviour::Restarting;
        let gateway = Target::Machine(3);
        cell.faults = vec![
            fault(3000, Fault::Freeze, LEADER, 8990),
            fault(9000, Fault::Kill, gateway, 2700 + 10 * step),
            fault(9000, Fault::Isolate, LEADER, 4000),
            fault(9000, Fault::Kill, OTHER_FOLLOWER, 1000),
        ];
    });
}

#[test]
fn old_lies_are_flagged_in_time_at_a_high_rate() {
    cov_mark::check!(report_scan_is_rate_limited);
    sweep(3, 8, |cell, _| {
        cell.matches = vec![duel(30)];
        cell.matches[0].spec.hash_every_turns = 1;
        cell.matches[0].players[1] = Behaviour::Equivocating;
        cell.heal_at = ms(40_000);
    });
}

#[test]
fn losing_a_host_for_good_halfway_through_a_replacement_does_not_stop_the_group() {
    cov_mark::check!(second_voter_lost_during_a_replacement);
    let destroy_at = |cell: &mut Scenario, at| {
        cell.config.replace_after = ms(2000);
        let away = fault(3000, Fault::IsolateFromServers, OTHER_FOLLOWER, 8000);
        cell.faults = vec![away, fault(at, Fault::Destroy, FOLLOWER, 0)];
    };
    sweep(4, 12, |cell, step| destroy_at(cell, 5000 + 150 * step));
    // Four voters last for one commit. Slow syncs and finer steps make sure that some step hits it.
    sweep(4, 30, |cell, step| {
        cell.sync_time = ms(60);
        destroy_at(cell, 5400 + 25 * step);
    });
    sweep(4, 40, |cell, step| destroy_at(cell, 5000 + 15 * step));
}

#[test]
fn a_host_elected_with_its_own_removal_in_its_log_steps_down() {
    cov_mark::check!(leader_applied_its_own_removal);
    // Few runs get there, since the power must fail within a millisecond of the removal.
    sweep(4, 240, |cell, step| {
        (cell.upstream_delay, cell.sync_time) = (ms(1) / 10, ms(1) / 5);
        cell.config.replace_after = ms(2000);
        // It hears of its removal, but not that the removal was saved, and is then first in line.
        let unheard = fault(3000, Fault::Mute, FOLLOWER, 2600 + 20 * (step % 60));
        cell.faults = vec![unheard, fault(4900, Fault::PowerLoss, Target::Busy, 3000)];
        cell.heal_at = ms(8000);
    });
}

#[test]
fn segments_are_deleted_though_compactions_fall_in_step_with_their_cooling() {
    cov_mark::check!(compact_cooled_while_a_newer_one_was_unsaved);
    sweep(3, 10, |cell, _| {
        (cell.config.compact_every, cell.config.linger) = (ms(5000), ms(4000));
        cell.matches[0].end_at = Some(ms(6000));
        // Only a file that is damaged shows: the cell is not whole while it is there.
        cell.faults = vec![fault(13_900, Fault::BitRot, FOLLOWER, 0); 4];
    });
}

#[test]
fn a_spectator_returns_to_an_edge_that_said_move_and_then_lost_power() {
    cov_mark::check!(edge_that_said_move_dialled_again);
    sweep(4, 2, |cell, _| {
        cell.matches[0].spectators_at = vec![ms(1000)];
        let (edge, gateway) = (Target::Machine(0), Target::Machine(4));
        cell.faults = vec![
            fault(3000, Fault::Destroy, gateway, 0),
            fault(5000, Fault::Drain, edge, 100),
            fault(5500, Fault::PowerLoss, edge, 2000),
        ];
    });
}

#[test]
fn a_match_stays_on_its_hosts_for_as_long_as_the_archive_is_down() {
    let tally = sweep(3, 3, |cell, _| {
        cell.config.linger = ms(4000);
        cell.matches[0].end_at = Some(ms(3000));
        cell.faults = vec![fault(2000, Fault::ArchiveDown, LEADER, 12_000)];
    });
    assert!(tally.get("archive jobs failed") > 0);
}

#[test]
fn a_player_who_moves_during_a_handover_keeps_its_old_connection_until_it_is_welcomed() {
    cov_mark::check!(displacement_waits_for_the_welcome);
    sweep(3, 60, |cell, step| {
        (cell.fault_mode, cell.upstream_delay, cell.sync_time) =
            (FaultMode::OneAtATime, ms(8), ms(15));
        cell.edges = vec![0, 1, 2];
        let spec = MatchSpec { seats: 6, turn_hz: [20, 60][step as usize % 2], ..duel(10).spec };
        cell.matches = vec![MatchPlan { spec, players: vec![Behaviour::Honest; 6], ..duel(10) }];
        cell.faults = vec![fault(3000 + 7 * step, Fault::Drain, LEADER, 0)];
        cell.heal_at = ms(6000);
    });
}

/// Both seats are dropped in an outage. The one that is back first leaves, which by the rules ends the match.
#[test]
fn a_match_that_its_last_seat_in_play_has_left_need_not_resume() {
    sweep(3, 24, |cell, step| {
        cell.edges = vec![3];
        let plan = &mut cell.matches[0];
        (plan.spec.drop_after_s, plan.players[1]) = (2, Behaviour::Leaving);
        plan.misbehaves_from = ms(if step % 2 == 0 { 5000 } else { 9000 + 40 * step });
        cell.faults = vec![fault(3000, Fault::PowerLoss, Target::Machine(3), 6000)];
    });
}

/// The store is down, and the witness is cut off early. In some steps it could tell that the first backup is old, but not the second.
#[test]
fn a_second_restore_that_goes_beyond_every_witness_changes_no_turn() {
    let [wiped, restored, witness] = [0, 1, 2].map(Target::Machine);
    let total = sweep(3, 30, |cell, _| {
        cell.harm = Harm::Anything;
        cell.faults = vec![
            fault(1000, Fault::ArchiveDown, LEADER, 8600),
            fault(5000, Fault::IsolateFromServers, witness, 6000),
            fault(9000, Fault::Damage(Damage::Wipe), wiped, 2500),
            fault(9000, Fault::Damage(Damage::Rollback), restored, 100),
            fault(9500, Fault::Damage(Damage::Rollback), restored, 100),
        ];
    });
    assert!(total.get("groups that went on from unnoticed backups") > 0);
    assert_eq!(total.get("runs that ended at backups that no player could notice"), 0);
}
