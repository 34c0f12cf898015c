//! Folders that are restored with their data directories, and so have the right stamps.

use crate::cell::{Cell, ID, open_archive, until};
use ironfield_protocol::NodeId;
use ironfield_server_archive::{Comparers, Lookup, Name};
use std::fs;
use std::path::Path;
use std::process::Command;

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
}

fn assert_no_replay_is_denied(Harm { restored, emptied, is_old, is_after_loss }: Harm) {
    let [root, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (root, backup) = (root.path(), backup.path());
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
    archives[1..].iter().for_each(|it| it.doubt_folder(is_old).unwrap());
    let story = Cell::run_with(root, archives, async |cell| {
        let found = cell.host(0).archive().find(&cell.host(0), Name::Replay(ID)).await;
        assert!(!matches!(found, Lookup::Absent), "a replay is denied with no order");
    });
    // Hosts that wait for an order never begin the story.
    finish(async { tokio::time::timeout(std::time::Duration::from_secs(60), story).await.ok() });
}

// These are known bugs: see `journal/bug-an-old-disk-vouched-for-its-folder.md`.

#[test]
#[should_panic(expected = "a replay is denied with no order")]
fn two_disks_that_are_known_to_be_old_deny_no_replay() {
    assert_no_replay_is_denied(Harm {
        restored: &["1", "data-1", "2", "data-2"],
        is_old: true,
        ..Harm::default()
    });
}

#[test]
#[should_panic(expected = "a replay is denied with no order")]
fn an_empty_folder_beside_a_backup_that_nobody_knows_to_be_old_denies_no_replay() {
    assert_no_replay_is_denied(Harm {
        restored: &["1", "data-1"],
        emptied: &["2"],
        ..Harm::default()
    });
}

#[test]
#[should_panic(expected = "a replay is denied with no order")]
fn an_empty_folder_beside_an_earlier_copy_on_a_blank_host_denies_no_replay() {
    assert_no_replay_is_denied(Harm {
        restored: &["1"],
        emptied: &["data-1", "2"],
        ..Harm::default()
    });
}

#[test]
#[should_panic(expected = "a replay is denied with no order")]
fn an_old_disk_that_had_the_last_copy_denies_no_replay() {
    assert_no_replay_is_denied(Harm {
        restored: &["1", "data-1"],
        emptied: &["2", "data-2"],
        is_old: true,
        is_after_loss: true,
    });
}
