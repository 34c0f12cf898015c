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
        host.archive().save_bookmark(&host, Positions::from([(1, 1)])).await.unwrap();
        let has_it = [0, 1, 2].map(|index| root.join(format!("{index}/feed/0/0")).exists());
        assert_eq!(has_it, [true, true, false]);
    })
    .await;
}

/// A known bug: see `journal/bug-one-key-uses-up-the-bookmarks.md`.
#[tokio::test]
#[should_panic(expected = "a reader is refused")]
async fn the_bookmarks_of_earlier_readers_do_not_shut_out_the_next() {
    in_a_cell(async |cell| {
        let host = cell.host(0);
        for reader in 0..30 {
            let saved = host.archive().save_bookmark(&host, Positions::from([(1, reader)])).await;
            assert!(saved.is_ok(), "a reader is refused");
        }
    })
    .await;
}
