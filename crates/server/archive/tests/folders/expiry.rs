//! Who may delete old replays.

use crate::cell::*;
use std::time::Duration;

/// The others may have lengthened their retention since, or removed it from the cell.
#[tokio::test]
async fn a_host_that_is_cut_off_expires_nothing_until_it_hears_the_others_again() {
    let root = tempfile::tempdir().unwrap();
    Cell::run(root.path(), async |_| {}).await;
    let leave_stray = |index: usize| {
        let stray = root.path().join(format!("{index}/replays/0/stray"));
        std::fs::create_dir_all(stray.parent().unwrap()).unwrap();
        std::fs::write(&stray, "").unwrap();
        stray
    };
    let archives = open_archives_that_keep(root.path(), Duration::from_secs(1));
    Cell::run_with(root.path(), archives, async |cell| {
        cell.apart.lock().unwrap().insert(2);
        let kept = leave_stray(2);
        for _ in 0..3 {
            let stray = leave_stray(0);
            until("the majority has swept", async || !stray.exists()).await;
        }
        assert!(kept.exists(), "it went by what the others said before the cut");
        cell.apart.lock().unwrap().clear();
        until("it has swept too", async || !kept.exists()).await;
    })
    .await;
}
