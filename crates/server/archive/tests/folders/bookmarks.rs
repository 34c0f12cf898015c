//! What a reader of the feed can make the folders store.

use crate::cell::{Cell, in_a_cell, open_archive};
use ironfield_server_archive::Positions;

#[tokio::test]
async fn a_bookmark_takes_nothing_of_a_disks_reserve() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    let archives = [(0, 0), (1, 0), (2, u64::MAX / 4)]
        .map(|(index, reserve)| open_archive(root, index, reserve));
    Cell::run_with(root, archives, async |cell| {
        let host = cell.host(0);
        host.archive().feed.save_bookmark(&host, "key", Positions::from([(1, 1)])).await.unwrap();
        let has_it = [0, 1, 2].map(|index| root.join(format!("{index}/feed/0/0")).exists());
        assert_eq!(has_it, [true, true, false]);
    })
    .await;
}

#[tokio::test]
async fn the_bookmarks_of_earlier_readers_do_not_shut_out_the_next() {
    in_a_cell(async |cell| {
        let host = cell.host(0);
        let save = async |key: &str, next| {
            host.archive().feed.save_bookmark(&host, key, Positions::from([(1, next)])).await
        };
        for reader in 0..30 {
            assert!(save(&format!("key {reader}"), reader).await.is_ok(), "a reader is refused");
        }
        for next in 100..130 {
            assert_eq!(
                save("greedy", next).await.is_ok(),
                next < 120,
                "one key saves only so many"
            );
        }
        assert!(save("key 0", 200).await.is_ok(), "a reader is refused");
    })
    .await;
}
