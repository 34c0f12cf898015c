//! Modes in combination, and disks that forget at once.

use ironfield_sim::{Scenario, Tally, repeat_command, run};

fn play(mix: &str, seeds: impl IntoIterator<Item = u64>) -> Tally {
    let mut total = Tally::default();
    for seed in seeds {
        total.merge(&run(&Scenario::mixed(seed, mix).unwrap()).unwrap_or_else(|violation| {
            panic!("seed {seed}: {violation}\n{} --mix {mix}", repeat_command(seed))
        }));
    }
    total
}

#[test]
fn no_turn_changes_however_many_disks_forget() {
    let total = play("plain,forget", 0..30);
    assert!(total.get("groups that stopped for accept-damage") > 0);
    assert!(total.get("matches resumed under a new id") > 0);
    let rollbacks = total.get("groups that went on from unnoticed backups");
    assert!(rollbacks <= 1, "{rollbacks} groups went on from unnoticed backups");
    assert_eq!(total.get("runs that ended at backups that no player could notice"), 0);
}

#[test]
fn an_old_disk_beside_a_damaged_one_loses_no_committed_entry() {
    let total = play("restarts,corrupt", [6_000_233, 8_000_708, 8_000_836]);
    assert_eq!(total.get("groups that went on from unnoticed backups"), 0);
}

#[test]
fn hosts_that_return_after_their_loss_was_accepted_change_no_turn() {
    play("plain,gentle,losses", [2_000_099, 2_000_119, 3_000_206]);
}

#[test]
fn the_modes_keep_every_promise_together() {
    play("restarts,upgrade,snapshots", 0..5);
    play("churn,damage,officials", 0..3);
}

#[test]
fn a_desync_amid_faults_gets_its_postmortem_and_its_seat_plays_on() {
    let total = play("plain,desyncs", 0..12);
    assert!(total.get("whole postmortems") > total.get("seats that reloaded"), "{total}");
    assert!(total.get("seats that reloaded") > 0, "{total}");
}

#[test]
fn a_mix_with_an_unknown_name_is_refused() {
    assert!(Scenario::mixed(0, "plain,nonsense").is_err());
}

#[test]
fn a_group_whose_last_copy_is_on_a_former_host_goes_on_after_the_order() {
    play("churn,forget", [32_089_327]);
}

#[test]
fn hosts_that_are_given_up_beside_disks_that_forget_change_no_turn() {
    play("plain,losses,forget", [41_014_284, 90_122_174, 980_010_777]);
    play("plain,forget", [41_021_452]);
    play("restarts,forget,losses", [88_100_419, 88_103_634, 88_104_087]);
}

#[test]
fn no_second_disk_forgets_beside_one_that_is_blank_or_has_yet_to_be_heard() {
    play("damage,gray", [41_056_546]);
    run(&Scenario::with_officials(41_012_254)).unwrap();
}

#[test]
fn keys_are_given_up_by_an_init_that_comes_during_the_faults() {
    play("restarts,forget,losses", [340_010_875, 340_011_218]);
    play("churn,forget", [1_060_022_882]);
}

#[test]
fn a_witness_that_was_cut_off_heeds_the_late_frames_of_a_restored_host() {
    play("restarts,forget,losses", [970_022_095]);
}

#[test]
fn a_survivor_does_not_wait_for_a_segment_from_a_host_that_it_has_removed() {
    play("plain,losses,forget", [980_023_543]);
}

#[test]
fn voters_do_not_wait_for_a_segment_from_a_host_that_they_have_replaced() {
    play("churn,damage,officials", [1_010_006_499]);
}

#[test]
fn a_cell_becomes_whole_after_a_match_has_lost_both_its_end_and_a_segment() {
    play("plain,losses,forget", [1_040_019_983]);
}

#[test]
fn a_group_goes_on_after_one_rollback_beside_a_host_that_was_deaf() {
    play("upgrade", [1_030_032_570]);
}

#[test]
fn a_create_succeeds_once_its_cell_has_gone_on_after_a_loss() {
    run(&Scenario::with_quitters(1_040_036_067)).unwrap();
}

#[test]
fn no_turn_is_called_lost_once_a_disk_that_has_it_is_back() {
    play("churn,forget", [1_070_047_218]);
}

#[test]
fn a_cell_becomes_whole_after_many_rollbacks_of_one_host() {
    play("plain,forget", [1_110_002_937]);
}

#[test]
fn matches_of_one_seat_and_of_many_keep_every_promise() {
    let total = play("plain,sizes", 0..12);
    assert!(total.get("snapshots served") > 0 && total.get("divergences flagged in time") > 0);
    assert!(play("plain,sizes,officials", 12..18).get("orders obeyed") > 0);
}

#[test]
fn hosts_are_decommissioned_and_their_ids_used_again_amid_other_faults() {
    let mut total = play("plain,departures", 0..20);
    total.merge(&play("churn,departures", 0..10));
    for what in ["ids used again", "removals of silent hosts", "removed hosts started on old disks"]
    {
        assert!(total.get(what) > 0, "{total}");
    }
}

#[test]
fn a_cell_is_founded_amid_partitions_and_restarts() {
    play("plain,gentle,founding", 0..12);
}
