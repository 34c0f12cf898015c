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
#[should_panic(expected = "it deletes by a retention that was lifted")]
async fn a_host_expires_nothing_once_another_beyond_a_cut_link_keeps_replays_for_ever() {
    let root = tempfile::tempdir().unwrap();
    Cell::run(root.path(), async |_| {}).await;
    let sweep_thrice = async || {
        for _ in 0..3 {
            let stray = leave_stray(root.path(), 0);
            let sweep = until("host 0 has swept", async || !stray.exists());
            // The limit is reached only if host 0 stops deleting.
            tokio::time::timeout(Duration::from_secs(39), sweep).await.ok()?;
        }
        Some(())
    };
    let archives = open_archives_that_keep(root.path(), Duration::from_secs(1));
    let cell = Cell::idle(root.path(), archives);
    let run = async |index| {
        let host = cell.host(index);
        check_disk(host.archive(), &[0, 1, 2], false);
        Box::pin(host.archive().run(&host)).await
    };
    let after_the_restart = async {
        // Meanwhile host 1 hears of it, and any sweep that it had begun ends.
        sweep_thrice().await?;
        let kept = leave_stray(root.path(), 1);
        sweep_thrice().await?;
        assert!(kept.exists(), "host 1 has not heard of the change");
        Some(())
    };
    let story = async {
        tokio::select! { swept = sweep_thrice() => swept.unwrap(), _ = run(2) => unreachable!() }
        cell.cut_link.lock().unwrap().extend([0, 2]);
        cell.restarted[2].get_or_init(|| open_archive(root.path(), 2, 0).into());
        tokio::select! { swept = after_the_restart => swept.is_some(), _ = run(2) => unreachable!() }
    };
    tokio::select! {
        has_swept = story => assert!(!has_swept, "it deletes by a retention that was lifted"),
        _ = run(0) => unreachable!(),
        _ = run(1) => unreachable!(),
    }
}
