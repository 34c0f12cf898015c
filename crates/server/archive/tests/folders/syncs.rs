//! What the archive reports stored has really been synced.

use crate::cell::{Cell, ID, bytes, open_store, results, version};
use crate::platter::{PLATTER, after_a_power_cut};
use ironfield_server_archive::Name;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;
use tokio::task::spawn_blocking;

/// Runs a story with all its disk work on one thread, because each thread has its own platter.
fn on_one_platter(story: impl AsyncFnOnce(&Arc<TempDir>)) {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().max_blocking_threads(1).thread_keep_alive(Duration::from_secs(3600));
    runtime.build().unwrap().block_on(async {
        let root = Arc::new(tempfile::tempdir().unwrap());
        let path = root.path().to_owned();
        spawn_blocking(move || (0..3).for_each(|host| drop(open_store(&path, host))))
            .await
            .unwrap();
        story(&root).await;
    });
}

async fn cut_power(root: &Arc<TempDir>) -> TempDir {
    let root = root.clone();
    spawn_blocking(move || after_a_power_cut(&root)).await.unwrap()
}

#[test]
fn a_match_that_is_reported_safe_outlasts_a_power_cut_of_every_host() {
    on_one_platter(async |root| {
        Cell::run(root.path(), async |cell| cell.host(0).add(5).await.unwrap()).await;
        let (left, (status, replay)) = (cut_power(root).await, version(5));
        for store in [0, 1, 2].map(|host| open_store(left.path(), host)) {
            let stored = store.get(Name::Replay(ID)).await.unwrap().found().unwrap();
            assert_eq!(bytes(&stored), bytes(&replay));
            assert!(store.get(Name::Status(ID)).await.unwrap().found().is_some());
            assert_eq!(results(&store).await, std::slice::from_ref(&status));
        }
    });
}

#[test]
fn a_new_or_repaired_copy_is_synced_before_it_is_reported_stored_even_if_a_sync_fails() {
    for fails_after in 0..14 {
        on_one_platter(async |root| {
            let (store, name, replay) =
                (open_store(root.path(), 0), Name::Replay(ID), version(5).1);
            let fail = move || PLATTER.with_borrow_mut(|it| it.fails_after = Some(fails_after));
            spawn_blocking(fail).await.unwrap();
            for _new_and_then_repaired in 0..2 {
                if store.put(name, replay.clone(), 0).await.is_err() {
                    store.put(name, replay.clone(), 0).await.unwrap();
                }
                let left = cut_power(root).await;
                let stored = open_store(left.path(), 0).get(name).await.unwrap().found();
                assert!(stored.is_some(), "lost, with sync {fails_after} failing");
                // The damage reaches the platter, so only a synced repair can undo it.
                let file = root.path().join(format!("0/replays/0/{}/{ID}.replay", ID.group()));
                std::fs::write(&file, b"rot").unwrap();
                let sync = move || while std::fs::File::open(&file).unwrap().sync_all().is_err() {};
                spawn_blocking(sync).await.unwrap();
            }
        });
    }
}
