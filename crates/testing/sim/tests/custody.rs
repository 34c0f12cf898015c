//! What becomes of matches once they are in the archive. No reader may be denied one, unless an operator has
//! accepted its loss.

use ironfield_core_archive::Storage::{Bucket, Folders};
use ironfield_sim::Tally;
use ironfield_sim::custody::Step::*;
use ironfield_sim::custody::{Story, play};

/// Plays the story with many timings.
fn sweep(story: Story) -> Tally {
    let mut total = Tally::default();
    for seed in 0..100 {
        let tally = play(&Story { seed, ..story.clone() });
        total.merge(&tally.unwrap_or_else(|it| panic!("seed {seed}: {}", it.what)));
    }
    total
}

#[test]
fn no_seed_denies_an_archived_match() {
    let mut total = Tally::default();
    for seed in 0..600 {
        let tally = play(&Story::from_seed(seed));
        total.merge(&tally.unwrap_or_else(|it| panic!("seed {seed} of --custody: {}", it.what)));
    }
    for what in [
        "archive copies restored",
        "archive folders that a witness showed to be backups",
        "ends of a feed given",
        "ends of a feed refused",
        "losses of an archive's host accepted",
        "marks put back in a bucket",
        "moves of an archive accepted",
    ] {
        assert!(total.get(what) > 0);
    }
}

#[test]
fn a_host_may_lose_power_and_another_its_disk_as_soon_as_health_has_passed() {
    for harm in [Wipe, WipeData, Restore] {
        let first = [BackUp(1), Archive(0), harm(1), Start(1), PounceOnHealth];
        let second = [PowerOff(1), Wipe(2), Start(2), Start(1)];
        sweep(Story::new("aaa", Folders, &[&first[..], &second].concat()));
    }
}

#[test]
fn a_folder_that_was_just_replaced_does_not_vouch_for_a_backup() {
    let steps = [BackUp(0), Split(0b011), Archive(1), EmptyFolder(1), Restore(0)];
    sweep(Story { commands_max: 1, ..Story::new("aaa", Folders, &steps) });
}

#[test]
fn a_bare_mount_point_does_not_pass_for_a_folder_whose_copies_are_checked() {
    let steps = [Split(0b110), Archive(1), Split(0), Wipe(1), Start(1), Unmount(2), Wait(200)];
    sweep(Story { commands_max: 1, ..Story::new("aaa", Folders, &steps) });
}

#[test]
fn an_accepted_loss_outlasts_the_disk_of_the_host_that_took_the_command() {
    let steps = [
        Split(0b011),
        Archive(0),
        PowerOff(0),
        Split(0),
        AcceptLoss(0),
        Wipe(1),
        Start(1),
        Wait(3000),
    ];
    sweep(Story { commands_max: 1, ..Story::new("abc", Folders, &steps) });
}

#[test]
fn a_backup_that_has_yet_to_be_exposed_does_not_count_as_having_passed_on_its_last_copies() {
    let loss = [
        BackUp(1),
        Split(0b0011),
        Archive(0),
        PowerOff(0),
        Split(0),
        Archive(2),
        AcceptLoss(0),
        PowerOff(1),
    ];
    let steps = [&loss[..], &[MuteLogs(2000), Restore(1), Wipe(0)]].concat();
    sweep(Story { commands_max: 1, ..Story::new("aaaa", Folders, &steps) });
}

#[test]
fn a_backup_that_has_yet_to_be_exposed_does_not_vouch_for_another() {
    let before = [BackUp(0), BackUp(1), Split(0b011), Archive(0), Split(0), Archive(1)];
    let steps = [&before[..], &[PowerOff(1), Restore(1), Restore(0)]].concat();
    sweep(Story { commands_max: 1, ..Story::new("aaa", Folders, &steps) });
}

#[test]
fn a_backup_that_is_wiped_before_it_is_exposed_has_not_vouched_for_another() {
    let before = [BackUp(0), BackUp(1), Split(0b011), Archive(0), MuteLogs(2700)];
    let first = [Restore(1), Start(1), Split(0), Archive(2)];
    let second = [PowerOff(0), Restore(0), Start(0), Wait(1200), Wipe(0)];
    let steps = [&before[..], &first, &second].concat();
    sweep(Story { commands_max: 1, ..Story::new("aaa", Folders, &steps) });
}

#[test]
fn a_known_backup_does_not_vouch_for_a_host_that_has_yet_to_fill_it() {
    // The first match lets host 2 show both backups to be old.
    let before = [BackUp(0), BackUp(1), Archive(2), Split(0b011), Archive(1), Split(0)];
    let first = [Restore(1), Start(1), Wait(200), Wipe(0), Start(0), Wait(1450)];
    let steps = [&before[..], &first, &[Restore(0)]].concat();
    sweep(Story { commands_max: 1, ..Story::new("aaa", Folders, &steps) });
}

#[test]
fn the_feed_does_not_end_without_last_copies_that_were_passed_on_after_its_listing() {
    let losses = [Archive(1), Wipe(0), AcceptLoss(0), Wipe(2), AcceptLoss(2)];
    let back = [Start(0), Start(2), Wait(3000), Split(0b101), Archive(2), Wait(1500)];
    sweep(Story::new("aaa", Folders, &[&losses[..], &back].concat()));
}

#[test]
fn a_batch_from_after_a_bucket_was_emptied_does_not_bring_its_mark_back() {
    for unaware in [0, 0b100] {
        let steps = [Split(unaware), Archive(0), DeleteMark, DeleteObjects, Archive(1)];
        sweep(Story { commands_max: 2, ..Story::new("aaa", Bucket, &steps) });
    }
}

#[test]
fn a_bucket_that_is_emptied_slowly_denies_nothing_though_hosts_restart_or_die() {
    let restarts = [Kill(0), Kill(1), Kill(2), Start(0), Start(1), Start(2)];
    for meanwhile in [&restarts[..], &[PowerOff(0)], &[Wipe(0), Start(0)], &[]] {
        let (before, after) = (
            [Archive(0), Wait(6000), DeleteMark, Wait(12_000)],
            [Wait(1000), DeleteObjects, Wait(8000)],
        );
        let story = Story::new("aaa", Bucket, &[&before, meanwhile, &after].concat());
        assert!(sweep(Story { commands_max: 2, ..story }).get("marks put back in a bucket") > 0);
    }
}

#[test]
fn one_command_accepts_an_emptied_bucket_whichever_host_announces_the_next_match() {
    for next in [0, 1] {
        let steps = [
            Archive(0),
            Wait(6000),
            DeleteMark,
            DeleteObjects,
            Wait(6000),
            AcceptArchive,
            Wait(4000),
            Archive(next),
        ];
        let tally = sweep(Story::new("aaa", Bucket, &steps));
        assert_eq!(tally.get("matches in an archive's custody"), 2 * tally.runs());
    }
}

/// The known issue `wipe-after-accepted-loss`.
#[test]
#[should_panic(expected = "host 0 has lost its archive folder")]
fn a_host_whose_loss_was_accepted_beside_a_silent_one_may_be_wiped_as_it_returns() {
    let steps =
        [Archive(0), PowerOff(0), PowerOff(1), AcceptLoss(0), Start(0), Wait(1300), Wipe(0)];
    sweep(Story::new("aaaa", Folders, &steps));
}

/// The known issue `archive-backup-unnoticed`.
#[test]
#[should_panic(expected = "which was archived")]
fn no_match_is_denied_though_the_only_witness_of_a_backup_is_wiped() {
    let steps = [BackUp(0), Split(0b011), Archive(0), PowerOff(0), Restore(0), Wipe(1)];
    sweep(Story { commands_max: 1, ..Story::new("aaa", Folders, &steps) });
}

/// The same known issue.
#[test]
#[should_panic(expected = "which was archived")]
fn no_match_is_denied_though_two_blank_hosts_are_given_backups_of_their_folders() {
    let steps = [
        BackUp(0),
        BackUp(1),
        Split(0b011),
        Archive(0),
        Wipe(0),
        RestoreFolder(0),
        Wipe(1),
        RestoreFolder(1),
    ];
    sweep(Story { commands_max: 1, ..Story::new("aaa", Folders, &steps) });
}

/// The same known issue.
#[test]
#[should_panic(expected = "which was archived")]
fn no_match_is_denied_though_a_blank_host_with_last_copies_is_given_a_backup_of_its_folder() {
    let loss = [BackUp(0), Split(0b011), Archive(1), PowerOff(1), Split(0), AcceptLoss(1)];
    let steps = [&loss[..], &[Restore(0), WipeData(0), Start(0), Wait(3000)]].concat();
    sweep(Story { commands_max: 1, ..Story::new("aaa", Folders, &steps) });
}

/// The known issue `two-volumes-return`.
#[test]
#[should_panic(expected = "finds its folder empty, and so does another host")]
fn two_volumes_that_come_back_together_need_no_command() {
    let steps = [Archive(0), Unmount(0), AwaitHealth, Unmount(1), AwaitHealth];
    sweep(Story::new("aaa", Folders, &steps));
}

/// The known issue `lone-zone-gives-up-another`.
#[test]
#[should_panic(expected = "denies Result")]
fn the_feed_waits_for_a_zone_that_alone_has_given_the_others_up() {
    let steps = [Split(0b0011), GiveUp(0, 2), GiveUp(0, 3), Archive(0), Wait(10_000)];
    sweep(Story::new("aabc", Folders, &steps));
}

/// The known issue `lost-hosts-run-on`.
#[test]
#[should_panic(expected = "denies Result")]
fn the_feed_has_what_two_lost_hosts_archive_while_they_are_cut_off() {
    let steps = [Split(0b0011), AcceptLoss(0), AcceptLoss(1), Archive(0), Wait(10_000)];
    sweep(Story::new("aaaa", Folders, &steps));
}
