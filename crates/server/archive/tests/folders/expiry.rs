//! Who may delete old replays.

use crate::cell::*;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A file that this host's sweep deletes once it is old.
fn leave_stray(root: &Path, index: usize) -> PathBuf {
    let stray = root.join(format!("{index}/replays/0/stray"));
    std::fs::create_dir_all(stray.parent().unwrap()).unwrap();
    std::fs::write(&stray, "").unwrap();
    stray
}

/// The others may have lengthened their retention since, or removed it from the cell.
#[tokio::test]
async fn a_host_that_is_cut_off_expires_nothing_until_it_hears_the_others_again() {
    let root = tempfile::tempdir().unwrap();
    Cell::run(root.path(), async |_| {}).await;
    let archives = open_archives_that_keep(root.path(), Duration::from_secs(1));
    Cell::run_with(root.path(), archives, async |cell| {
        cell.apart.lock().unwrap().insert(2);
        let kept = leave_stray(root.path(), 2);
        for _ in 0..3 {
            let stray = leave_stray(root.path(), 0);
            until("the majority has swept", async || !stray.exists()).await;
        }
        assert!(kept.exists(), "it went by what the others said before the cut");
        cell.apart.lock().unwrap().clear();
        until("it has swept too", async || !kept.exists()).await;
    })
    .await;
}

#[tokio::test]
async fn a_host_expires_nothing_once_another_beyond_a_cut_link_keeps_replays_for_ever() {
    let root = tempfile::tempdir().unwrap();
    Cell::run(root.path(), async |_| {}).await;
    let archives = open_archives_that_keep(root.path(), Duration::from_secs(1));
    let cell = Cell::idle(root.path(), archives);
    let run = async |index| {
        let host = cell.host(index);
        check_disk(host.archive(), &[0, 1, 2], false);
        Box::pin(host.archive().run(&host)).await
    };
    let sweep = async {
        let stray = leave_stray(root.path(), 0);
        until("host 0 has swept", async || !stray.exists()).await;
    };
    let ten_inquiries = async |from, to| {
        cell.inquiries.lock().unwrap().clear();
        let count =
            || cell.inquiries.lock().unwrap().iter().filter(|it| **it == (from, to)).count();
        until("it has asked", async || count() >= 10).await;
    };
    let after_the_restart = async {
        // Each sweep begins with an inquiry. So host 1 hears of the change, and then any earlier sweep ends.
        ten_inquiries(1, 2).await;
        ten_inquiries(0, 1).await;
        let kept = [0, 1].map(|index| leave_stray(root.path(), index));
        for stray in &kept {
            std::fs::File::open(stray).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        ten_inquiries(0, 1).await;
        ten_inquiries(0, 1).await;
        assert!(kept[1].exists(), "host 1 has not heard of the change");
        assert!(kept[0].exists(), "it deletes by a retention that was lifted");
    };
    let story = async {
        tokio::select! { () = sweep => {}, _ = run(2) => unreachable!() }
        cell.cut_link.lock().unwrap().extend([0, 2]);
        cell.restarted[2].get_or_init(|| open_archive(root.path(), 2, 0).into());
        tokio::select! { () = after_the_restart => {}, _ = run(2) => unreachable!() }
    };
    tokio::select! {
        () = story => {}
        _ = run(0) => unreachable!(),
        _ = run(1) => unreachable!(),
    }
}
