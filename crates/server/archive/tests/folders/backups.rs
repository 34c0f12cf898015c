//! Folders that are restored with their data directories, and so have the right stamps.

use crate::cell::{Cell, ID, check_disk, open_archive, until};
use ironfield_protocol::NodeId;
use ironfield_server_archive::{Archive, Comparers, Lookup, Name};
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// Returns only once the hosts' last writes have ended too.
fn finish<T>(run: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(run)
}

/// Runs a cell until every host has saved that it has no doubt.
fn settle(root: &Path) {
    let is_saved = |index| {
        let record = fs::read_to_string(root.join(format!("data-{index}/archive-id")));
        record.is_ok_and(|it| it.contains(r#""comparers":"All""#))
    };
    finish(Cell::run(root, async |_| until("it is saved", async || (0..3).all(is_saved)).await));
}

#[test]
fn a_doubt_that_cannot_be_saved_in_the_record_outlasts_a_restart() {
    for is_old in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let root = root.path();
        settle(root);
        let (archive, record) = (open_archive(root, 0, 0), root.join("data-0/archive-id"));
        // As on a full disk, the record cannot be replaced.
        fs::rename(&record, root.join("record")).unwrap();
        fs::create_dir(&record).unwrap();
        archive.doubt_folder(is_old).unwrap();
        fs::remove_dir(&record).unwrap();
        fs::rename(root.join("record"), &record).unwrap();

        let doubt = Comparers::Only { hosts: [].into(), is_old };
        assert_eq!(open_archive(root, 0, 0).comparers(), doubt, "the doubt is forgotten");
        let is_over = async || open_archive(root, 0, 0).comparers().include(NodeId(1));
        finish(Cell::run(root, async |_| until("the doubt is over", is_over).await));
    }
}

/// What becomes of the two hosts, 1 and 2, that have a match.
#[derive(Default)]
struct Harm {
    /// The directories that come back as they were before it, and those that come back empty.
    restored: &'static [&'static str],
    emptied: &'static [&'static str],
    /// Whether the hosts know their disks to be old.
    is_old: bool,
    /// Whether the loss of host 2 is accepted first.
    is_after_loss: bool,
    /// Whether their machines have stayed up, which shows that their data directories are no backups.
    is_without_reboot: bool,
}

/// Archives a match, and opens the archives again after the harm.
fn suffer(root: &Path, harm: Harm) -> [Archive; 3] {
    let Harm { restored, emptied, is_old, is_after_loss, is_without_reboot } = harm;
    let backup = tempfile::tempdir().unwrap();
    let backup = backup.path();
    let copy = |from: &Path, to: &Path, part: &str| {
        fs::remove_dir_all(to.join(part)).ok();
        assert!(
            Command::new("cp").arg("-a").arg(from.join(part)).arg(to).status().unwrap().success()
        );
    };
    settle(root);
    restored.iter().for_each(|part| copy(root, backup, part));
    finish(Cell::run(root, async |cell| {
        cell.silent.lock().unwrap().insert(0);
        cell.host(1).add(3).await.unwrap();
        if is_after_loss {
            cell.host(0).archive().write_off(&[NodeId(2)], &[], 1).await.unwrap();
        }
    }));
    restored.iter().for_each(|part| copy(backup, root, part));
    emptied.iter().for_each(|part| fs::remove_dir_all(root.join(part)).unwrap());
    let archives = [0, 1, 2].map(|index| open_archive(root, index, 0));
    if !is_without_reboot {
        archives[1..].iter().for_each(|it| it.doubt_folder(is_old).unwrap());
    }
    archives
}

async fn accept_archive(cell: &Cell) {
    let host = cell.host(0);
    let hosts = [0, 1, 2].map(NodeId);
    // The order is refused if another host ends a doubt meanwhile.
    while let Some(as_of) = host.archive().pending_move(&host, &hosts).await.unwrap()
        && host.archive().accept_move(&host, &hosts, as_of).await.is_err()
    {}
    until("the order has ended the wait", async || cell.is_well()).await;
}

#[test]
fn an_empty_folder_beside_an_earlier_copy_on_a_blank_host_waits_for_an_order() {
    let root = tempfile::tempdir().unwrap();
    let harm = Harm { restored: &["1"], emptied: &["data-1", "2"], ..Harm::default() };
    finish(Cell::run_at_once(root.path(), suffer(root.path(), harm), async |cell| {
        let (host, emptied) = (cell.host(0), cell.host(2));
        let waits =
            || emptied.archive().problem(&emptied).is_some_and(|it| it.contains("so does another"));
        until("it is judged", async || waits() || cell.is_well()).await;
        // The wait must outlast the hosts' next round of asking each other.
        tokio::time::sleep(Duration::from_secs(6)).await;
        let found = host.archive().find(&host, Name::Replay(ID)).await;
        assert!(!matches!(found, Lookup::Absent), "a replay is denied with no order");
        accept_archive(cell).await;
    }));
}

#[test]
fn a_blank_host_beside_whole_folders_needs_no_order() {
    for (emptied, is_without_reboot) in [
        (&["data-1"][..], false),
        (&["data-1", "data-2"], false),
        (&["data-1"], true),
        (&["data-1", "1"], true),
    ] {
        assert_no_order_is_needed(Harm { emptied, is_without_reboot, ..Harm::default() });
    }
}

fn asks_for_an_order(cell: &Cell) -> bool {
    let mut problems = (0..3).filter_map(|it| cell.host(it).archive().problem(&cell.host(it)));
    problems.any(|it| it.contains("has lost its archive folder") && it.contains("accept-archive"))
}

/// Fails if the cell asks for an order, but only once that has been seen to mend it.
async fn assert_it_mends_itself(cell: &Cell) {
    until("it is judged", async || asks_for_an_order(cell) || cell.is_well()).await;
    let is_asked = asks_for_an_order(cell);
    if is_asked {
        accept_archive(cell).await;
    }
    let has_it = |index| cell.host(index).file("replay").exists();
    until("every folder has the match", async || (0..3).all(has_it)).await;
    assert!(!is_asked, "an operator is asked");
}

fn assert_no_order_is_needed(harm: Harm) {
    let root = tempfile::tempdir().unwrap();
    finish(Cell::run_at_once(root.path(), suffer(root.path(), harm), assert_it_mends_itself));
}

/// A known issue: see `journal/bugs/an-empty-folder-trusted-a-rebooted-one.md`.
#[test]
#[should_panic(expected = "an operator is asked")]
fn a_power_cut_that_breaks_one_disk_needs_no_order() {
    assert_no_order_is_needed(Harm { emptied: &["data-1", "1"], ..Harm::default() });
}

/// A known issue. It may have served the only copy of a match since its return.
#[test]
#[should_panic(expected = "an operator is asked")]
fn a_lost_host_that_is_wiped_just_after_its_return_needs_no_further_order() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    let archives = suffer(root, Harm { is_without_reboot: true, ..Harm::default() });
    finish(async {
        archives[0].write_off(&[NodeId(1), NodeId(7)], &[], 1).await.unwrap();
        Cell::run_at_once(root, archives, async |cell| {
            // So it cannot find its objects on the others.
            cell.silent.lock().unwrap().insert(2);
            let record = || fs::read_to_string(root.join("data-0/archive-id")).unwrap();
            until("it is back", async || record().contains(r#""1":[1,"Used"]"#)).await;
        })
        .await;
    });
    ["1", "data-1"].iter().for_each(|part| fs::remove_dir_all(root.join(part)).unwrap());
    let archives = [0, 1, 2].map(|index| open_archive(root, index, 0));
    finish(Cell::run_at_once(root, archives, assert_it_mends_itself));
}

#[test]
fn a_disk_that_a_witness_shows_to_be_old_saves_that_without_waiting_for_other_hosts() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    finish(Cell::run_at_once(root, suffer(root, Harm::default()), async |cell| {
        // The hosts have yet to begin, so no round of probes ever ends.
        cell.drops_probes.store(true, Relaxed);
        cell.expose(1);
        let record = || fs::read_to_string(root.join("data-1/archive-id")).unwrap();
        until("it is saved", async || record().contains(r#""is_old":true"#)).await;
    }));
}

/// Host 1 must ask for an order and deny nothing, until `accept-archive` ends that.
async fn assert_it_takes_an_order(cell: &Cell) {
    let (host, old) = (cell.host(0), cell.host(1));
    let is_denied =
        async || matches!(host.archive().find(&host, Name::Replay(ID)).await, Lookup::Absent);
    let waits = || old.archive().problem(&old).is_some_and(|it| it.contains("accept-archive"));
    until("it asks for an order", async || {
        assert!(!is_denied().await, "a replay is denied with no order");
        waits()
    })
    .await;
    // The wait must outlast the comparison of the folders, and the time for which a restore lingers.
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(4) {
        assert!(!is_denied().await && waits(), "a replay is denied with no order");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    accept_archive(cell).await;
    assert!(is_denied().await);
}

const TWO_OLD_DISKS: Harm = Harm {
    restored: &["1", "data-1", "2", "data-2"],
    emptied: &[],
    is_old: true,
    is_after_loss: false,
    is_without_reboot: false,
};

#[test]
fn two_disks_that_are_known_to_be_old_deny_no_replay() {
    let root = tempfile::tempdir().unwrap();
    let archives = suffer(root.path(), TWO_OLD_DISKS);
    finish(Cell::run_at_once(root.path(), archives, assert_it_takes_an_order));

    // That order does not cover the next restore.
    let archives = [0, 1, 2].map(|index| open_archive(root.path(), index, 0));
    archives[1..].iter().for_each(|it| it.doubt_folder(true).unwrap());
    drop(archives);
    // Nor does a restart end the wait.
    let archives = [0, 1, 2].map(|index| open_archive(root.path(), index, 0));
    finish(Cell::run_at_once(root.path(), archives, assert_it_takes_an_order));
}

#[test]
fn two_disks_that_a_late_witness_shows_to_be_old_deny_no_replay_from_then_on() {
    let root = tempfile::tempdir().unwrap();
    let archives = suffer(root.path(), Harm { is_old: false, ..TWO_OLD_DISKS });
    finish(Cell::run_with(root.path(), archives, async |cell| {
        (1..3).for_each(|index| cell.expose(index));
        let old = cell.host(1);
        let waits = || old.archive().problem(&old).is_some_and(|it| it.contains("accept-archive"));
        until("it asks for an order", async || waits()).await;
        assert_it_takes_an_order(cell).await;
    }));
}

const BACKUP_BESIDE_EMPTY_FOLDER: Harm =
    Harm { restored: &["1", "data-1"], emptied: &["2"], is_old: false, ..TWO_OLD_DISKS };

/// It outlasts the comparison of the folders, and the time for which a restore lingers.
async fn assert_nothing_is_denied_for_a_while(cell: &Cell) {
    let (host, began) = (cell.host(0), Instant::now());
    while began.elapsed() < Duration::from_secs(7) {
        let found = host.archive().find(&host, Name::Replay(ID)).await;
        assert!(!matches!(found, Lookup::Absent), "a replay is denied with no order");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[test]
fn an_empty_folder_denies_no_replay_before_a_host_that_knows_of_a_backup_has_said_so() {
    // The host that lost its folder may be the one that knows.
    for ignorant in [0, 2] {
        let root = tempfile::tempdir().unwrap();
        let archives = suffer(root.path(), BACKUP_BESIDE_EMPTY_FOLDER);
        for (archive, hosts) in archives.iter().zip([&[1, 2][..], &[ignorant], &[0, 1]]) {
            check_disk(archive, hosts, false);
        }
        finish(Cell::run_unchecked(root.path(), archives, async |cell| {
            assert_nothing_is_denied_for_a_while(cell).await;
            cell.expose(1);
            assert_nothing_is_denied_for_a_while(cell).await;
            accept_archive(cell).await;
        }));
    }
}

#[test]
fn two_backups_deny_no_replay_before_each_has_been_exposed() {
    let root = tempfile::tempdir().unwrap();
    let archives = suffer(root.path(), Harm { is_old: false, ..TWO_OLD_DISKS });
    archives.iter().for_each(|archive| check_disk(archive, &[1, 2], false));
    finish(Cell::run_unchecked(root.path(), archives, async |cell| {
        for index in [1, 2] {
            assert_nothing_is_denied_for_a_while(cell).await;
            cell.expose(index);
        }
        assert_it_takes_an_order(cell).await;
    }));
}

#[test]
fn a_host_that_crashes_as_its_disk_is_exposed_denies_no_replay() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    check_disk(&suffer(root, BACKUP_BESIDE_EMPTY_FOLDER)[1], &[0], true);
    // Its log has taken the other's word in, so the next run is shown nothing.
    let archives = [0, 1, 2].map(|index| open_archive(root, index, 0));
    finish(Cell::run_at_once(root, archives, async |cell| {
        assert_nothing_is_denied_for_a_while(cell).await;
        accept_archive(cell).await;
    }));
}

#[test]
fn an_old_disk_that_had_the_last_copy_denies_no_replay() {
    let root = tempfile::tempdir().unwrap();
    let harm = Harm {
        restored: &["1", "data-1"],
        emptied: &["2", "data-2"],
        is_old: true,
        is_after_loss: true,
        is_without_reboot: false,
    };
    finish(Cell::run_at_once(root.path(), suffer(root.path(), harm), assert_it_takes_an_order));
}

#[test]
fn disks_that_are_restored_one_at_a_time_need_no_order() {
    let root = tempfile::tempdir().unwrap();
    settle(root.path());
    for restored in [1, 2] {
        let archives = [0, 1, 2].map(|index| open_archive(root.path(), index, 0));
        archives[restored].doubt_folder(true).unwrap();
        // The first has been filled, and still remembers its restore, when the second begins.
        let record = root.path().join(format!("data-{restored}/archive-id"));
        let is_filled =
            async || fs::read_to_string(&record).unwrap().contains(r#""comparers":"All""#);
        finish(Cell::run_at_once(root.path(), archives, async |cell| {
            until("it is filled", is_filled).await;
            until("all is well", async || restored == 1 || cell.is_well()).await;
        }));
    }
}

#[test]
fn an_earlier_copy_that_is_mounted_under_a_blank_host_denies_no_replay() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    let harm = Harm { restored: &["1"], emptied: &["data-1", "2"], ..Harm::default() };
    drop(suffer(root, harm));
    let mount = |directory: &str| {
        fs::create_dir_all(root.join(directory)).unwrap();
        std::os::unix::fs::symlink(directory, root.join("link")).unwrap();
        fs::rename(root.join("link"), root.join("1")).unwrap();
    };
    fs::rename(root.join("1"), root.join("volume")).unwrap();
    mount("bare");
    let archives = [0, 1, 2].map(|index| open_archive(root, index, 0));
    finish(Cell::run_at_once(root, archives, async |cell| {
        let is_saved = async || root.join("data-1/archive-id").exists();
        until("the blank host has a record", is_saved).await;
        mount("volume");
        // The wait must outlast the hosts' next round of asking each other.
        tokio::time::sleep(Duration::from_secs(7)).await;
        let found = cell.host(0).archive().find(&cell.host(0), Name::Replay(ID)).await;
        assert!(!matches!(found, Lookup::Absent), "a replay is denied with no order");
        accept_archive(cell).await;
    }));
}

#[test]
fn a_restore_is_forgotten_though_a_lost_host_never_compares_folders() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    settle(root);
    let archives = [0, 1, 2].map(|index| open_archive(root, index, 0));
    archives[1].doubt_folder(true).unwrap();
    finish(Cell::run_at_once(root, archives, async |cell| {
        [&cell.silent, &cell.off].iter().for_each(|hosts| _ = hosts.lock().unwrap().insert(0));
        let is_old =
            || matches!(cell.host(1).archive().comparers(), Comparers::Only { is_old: true, .. });
        until("it no longer counts as old", async || !is_old()).await;
    }));
}

#[test]
fn a_lost_host_that_reboots_on_a_backup_needs_no_further_order() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    settle(root);
    let archives = [0, 1, 2].map(|index| open_archive(root, index, 0));
    archives[1].doubt_folder(false).unwrap();
    finish(async {
        archives[0].write_off(&[NodeId(1), NodeId(7)], &[], 1).await.unwrap();
        Cell::run_at_once(root, archives, async |cell| {
            // It cannot find its objects on the others, and so may have last copies when the witness speaks.
            cell.silent.lock().unwrap().insert(2);
            let record = || fs::read_to_string(root.join("data-1/archive-id")).unwrap();
            until("it is back", async || record().contains(r#""1":[1,"Used"]"#)).await;
            cell.expose(1);
            until("it knows", async || record().contains(r#""is_late":true"#)).await;
            cell.silent.lock().unwrap().clear();
            until("all is well", async || cell.is_well()).await;
        })
        .await;
    });
}

fn has_vouched(cell: &Cell, host: usize, other: usize) -> bool {
    cell.vouchings.lock().unwrap().contains(&(host, other))
}

#[test]
fn a_folder_that_was_just_emptied_does_not_vouch_for_a_backup() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    let harm = Harm { restored: &["1", "data-1"], is_without_reboot: true, ..Harm::default() };
    let archives = suffer(root, harm);
    archives[1].doubt_folder(true).unwrap();
    finish(Cell::run_at_once(root, archives, async |cell| {
        cell.refuses_comparisons.store(true, Relaxed);
        let is_in_use = async || cell.host(2).archive().store().cut_offs(ID).await.is_ok();
        until("host 2 has found its folder right", is_in_use).await;
        assert_nothing_is_denied_for_a_while(cell).await;
        // The canary stays, so the host notices only when it next judges its folder.
        for part in ["2/cells", "2/replays", "2/feed"] {
            fs::remove_dir_all(root.join(part)).unwrap();
        }
        cell.refuses_comparisons.store(false, Relaxed);
        for _ in 0..2 {
            assert_nothing_is_denied_for_a_while(cell).await;
        }
        accept_archive(cell).await;
    }));
}

#[test]
fn a_backup_that_has_yet_to_be_exposed_does_not_count_as_having_passed_on_its_last_copies() {
    let root = tempfile::tempdir().unwrap();
    let harm =
        Harm { emptied: &["2", "data-2"], is_after_loss: true, ..BACKUP_BESIDE_EMPTY_FOLDER };
    let archives = suffer(root.path(), harm);
    archives.iter().for_each(|archive| check_disk(archive, &[1, 2], false));
    finish(Cell::run_unchecked(root.path(), archives, async |cell| {
        assert_nothing_is_denied_for_a_while(cell).await;
        assert!(cell.host(1).archive().may_have_last_copies(NodeId(1)));
        cell.expose(1);
        assert_it_takes_an_order(cell).await;
    }));
}

#[test]
fn a_known_backup_and_one_that_has_yet_to_be_exposed_do_not_vouch_for_each_other() {
    let root = tempfile::tempdir().unwrap();
    let archives = suffer(root.path(), Harm { is_old: false, ..TWO_OLD_DISKS });
    archives[2].doubt_folder(true).unwrap();
    for (archive, hosts) in archives.iter().zip([&[1, 2][..], &[2], &[0, 1]]) {
        check_disk(archive, hosts, false);
    }
    finish(Cell::run_unchecked(root.path(), archives, async |cell| {
        assert_nothing_is_denied_for_a_while(cell).await;
        assert_eq!([has_vouched(cell, 1, 2), has_vouched(cell, 2, 1)], [false; 2]);
        cell.expose(1);
        assert_it_takes_an_order(cell).await;
    }));
}

#[test]
fn a_known_backup_does_not_vouch_for_a_host_that_has_yet_to_fill_it() {
    let root = tempfile::tempdir().unwrap();
    let harm = Harm { emptied: &["2", "data-2"], is_old: true, ..BACKUP_BESIDE_EMPTY_FOLDER };
    finish(Cell::run_at_once(root.path(), suffer(root.path(), harm), async |cell| {
        until("it vouches for the sound host", async || has_vouched(cell, 1, 0)).await;
        assert_nothing_is_denied_for_a_while(cell).await;
        // If host 2 were now given a backup, the two restores would seem not to overlap.
        assert!(!has_vouched(cell, 1, 2));
        accept_archive(cell).await;
    }));
}

#[test]
fn a_host_that_has_been_filled_is_not_well_until_its_record_says_so() {
    let root = tempfile::tempdir().unwrap();
    let (root, record) = (root.path(), root.path().join("data-1/archive-id"));
    settle(root);
    let archives = [0, 1, 2].map(|index| open_archive(root, index, 0));
    archives[1].doubt_folder(true).unwrap();
    // No file can replace a directory.
    fs::remove_file(&record).unwrap();
    fs::create_dir(&record).unwrap();
    finish(Cell::run_at_once(root, archives, async |cell| {
        let host = cell.host(1);
        until("only its record is left", async || {
            let problem = host.archive().problem(&host);
            problem.expect("a power cut would make it old again").contains("has yet to record")
        })
        .await;
        fs::remove_dir(&record).unwrap();
        until("all is well", async || cell.is_well()).await;
        assert_eq!(open_archive(root, 1, 0).comparers(), Comparers::All);
    }));
}

#[test]
fn an_accepted_loss_outlasts_the_disk_of_the_host_that_took_the_order() {
    let root = tempfile::tempdir().unwrap();
    settle(root.path());
    let cell = Cell::idle(root.path(), [0, 1, 2].map(|index| open_archive(root.path(), index, 0)));
    let (host, other) = (cell.host(0), cell.host(1));
    finish(host.archive().write_off_everywhere(&host, &[NodeId(2)], &[], 1)).unwrap();
    assert!(other.archive().may_have_last_copies(NodeId(0)));
}

#[test]
fn a_founding_that_could_not_be_recorded_at_first_is_recorded_later() {
    let root = tempfile::tempdir().unwrap();
    let foundings = root.path().join("0/cells/0/foundings");
    fs::create_dir_all(foundings.parent().unwrap()).unwrap();
    fs::write(&foundings, "in the way").unwrap();
    finish(Cell::run(root.path(), async |_| {
        fs::remove_file(&foundings).unwrap();
        until("it is recorded", async || foundings.join("0").exists()).await;
    }));
}

#[test]
fn an_empty_folder_beside_a_backup_that_nobody_knows_to_be_old_denies_no_replay() {
    for emptied in [&["2"][..], &["2", "data-2"]] {
        let root = tempfile::tempdir().unwrap();
        let archives = suffer(root.path(), Harm { emptied, ..BACKUP_BESIDE_EMPTY_FOLDER });
        finish(Cell::run_at_once(root.path(), archives, async |cell| {
            let host = cell.host(2);
            let waits = || host.archive().problem(&host).is_some_and(|it| it.contains("reboot"));
            until("it asks for an order", async || waits() || cell.is_well()).await;
            assert_nothing_is_denied_for_a_while(cell).await;
            accept_archive(cell).await;
        }));
    }
}

/// A known bug: see `journal/bugs/an-empty-folder-trusted-a-rebooted-one.md`.
#[test]
#[should_panic(expected = "a replay is denied with no order")]
fn two_backups_that_nobody_knows_to_be_old_deny_no_replay() {
    let root = tempfile::tempdir().unwrap();
    let archives = suffer(root.path(), Harm { is_old: false, ..TWO_OLD_DISKS });
    finish(Cell::run_with(root.path(), archives, assert_nothing_is_denied_for_a_while));
}
