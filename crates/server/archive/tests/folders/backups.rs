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

/// Hosts 1 and 2 archive a match. Host 1 then starts on a backup, which it may know to be old, and so does host 2
/// unless its folder `is_emptied`.
fn lose_both_copies(is_old: bool, is_emptied: bool) {
    let [root, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (root, backup) = (root.path(), backup.path());
    let copy = |from: &Path, to: &Path, part: &str| {
        fs::remove_dir_all(to.join(part)).ok();
        assert!(
            Command::new("cp").arg("-a").arg(from.join(part)).arg(to).status().unwrap().success()
        );
    };
    settle(root);
    let parts = ["1", "data-1", "2", "data-2"];
    parts.iter().for_each(|part| copy(root, backup, part));
    finish(Cell::run(root, async |cell| {
        cell.silent.lock().unwrap().insert(0);
        cell.host(1).add(3).await.unwrap();
    }));
    parts[..2].iter().for_each(|part| copy(backup, root, part));
    match is_emptied {
        true => fs::remove_dir_all(root.join("2")).unwrap(),
        false => parts[2..].iter().for_each(|part| copy(backup, root, part)),
    }
    let archives = [0, 1, 2].map(|index| open_archive(root, index, 0));
    archives[1..].iter().for_each(|it| it.doubt_folder(is_old).unwrap());
    let story = Cell::run_with(root, archives, async |cell| {
        let found = cell.host(0).archive().find(&cell.host(0), Name::Replay(ID)).await;
        assert!(!matches!(found, Lookup::Absent), "a replay is denied with no order");
    });
    // Hosts that wait for an order never begin the story.
    finish(async { tokio::time::timeout(std::time::Duration::from_secs(60), story).await.ok() });
}

/// A known bug: see `journal/bug-an-old-disk-vouched-for-its-folder.md`.
#[test]
#[should_panic(expected = "a replay is denied with no order")]
fn two_disks_that_are_known_to_be_old_deny_no_replay() {
    lose_both_copies(true, false);
}

/// The same.
#[test]
#[should_panic(expected = "a replay is denied with no order")]
fn an_empty_folder_beside_a_backup_that_nobody_knows_to_be_old_denies_no_replay() {
    lose_both_copies(false, true);
}
