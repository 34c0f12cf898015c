//! Files that pass their checksum, or cannot be opened, and are not good copies.

use crate::cell::{ID, bytes, in_a_cell, until, version};
use ironfield_protocol::CellId;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_server_archive::{Archive, Blob, Home, Lookup, Name};
use std::fs;

#[tokio::test]
async fn a_file_with_another_objects_contents_is_damaged() {
    in_a_cell(async |cell| {
        let (host, other) = (cell.host(0), MatchId::new(ID.cell(), ID.group(), 1));
        host.add(9).await.unwrap();
        let replay = Replay::new(Header { match_id: other, ..Header::default() });
        let replay = Blob::Memory(replay.write(Codec::Zstd).into());
        let status = MatchStatus { id: other, ..version(0).0 };
        host.archive().ingest.add_match(&host, status, Some(replay)).await.unwrap();
        let store = host.archive().store();
        let stream = store.streams(CellId(0)).await.unwrap()[0];
        let [first, second] = [0, 1].map(|number| Name::Batch { stream, number });
        for (name, source) in [
            (Name::Replay(ID), Name::Replay(other)),
            (Name::Status(ID), Name::Status(other)),
            (Name::Status(ID), first),
            (first, second),
            (first, Name::Status(ID)),
        ] {
            let read =
                async |name| bytes(&host.archive().finder.find(&host, name).await.found().unwrap());
            let right = read(name).await;
            fs::write(host.path(name), read(source).await).unwrap();
            assert_eq!(store.checksum_of(name).await.unwrap(), Lookup::Unreadable, "{name:?}");
            assert_eq!(read(name).await, right);
        }
    })
    .await;
}

#[tokio::test]
async fn a_file_that_cannot_be_opened_is_found_by_the_scrub_and_replaced() {
    in_a_cell(async |cell| {
        cell.host(0).add(9).await.unwrap();
        // A link to itself can be listed, but neither opened nor dated.
        let files = [cell.host(0).file("replay"), cell.host(0).file("json")];
        for file in &files {
            fs::remove_file(file).unwrap();
            std::os::unix::fs::symlink(file, file).unwrap();
        }
        until("both are replaced", async || files.iter().all(|it| fs::read(it).is_ok())).await;
        assert_eq!(fs::read(&files[0]).unwrap(), bytes(&version(9).1));
    })
    .await;
}

#[tokio::test]
async fn a_directory_that_cannot_be_listed_is_a_problem_until_it_can() {
    in_a_cell(async |cell| {
        let host = cell.host(0);
        host.add(9).await.unwrap();
        let directory = host.file("replay").parent().unwrap().with_file_name("ffffffffffff");
        std::os::unix::fs::symlink(&directory, &directory).unwrap();
        until("it is reported", async || host.archive().problem(&host).is_some()).await;
        fs::remove_file(directory).unwrap();
        until("all is well", async || host.archive().problem(&host).is_none()).await;
    })
    .await;
}

#[tokio::test]
async fn a_batch_that_is_listed_and_cannot_be_found_is_reported_until_it_is_no_longer_listed() {
    in_a_cell(async |cell| {
        let (host, name) = (cell.host(0), Name::Batch { stream: 1, number: 0 });
        assert!(host.archive().feed.find_batch(&host, name, None).await.is_err());
        assert!(host.archive().problem(&host).unwrap().contains("feed/0/1/0/0.json"));
        until("it is forgotten", async || host.archive().problem(&host).is_none()).await;
    })
    .await;
}

#[tokio::test]
async fn a_damaged_batch_is_dropped_if_the_next_one_shows_that_it_never_counted() {
    in_a_cell(async |cell| {
        let host = cell.host(0);
        let store = host.archive().store();
        // Batch 0 of both streams is on this host alone, and only the second stream's was stored.
        for (stream, previous) in [(1, "null"), (2, "0")] {
            let next = format!(r#"{{"previous":{previous},"events":[]}}"#);
            store
                .put(Name::Batch { stream, number: 1 }, Blob::Memory(next.into()), u32::MAX.into())
                .await
                .unwrap();
            let name = Name::Batch { stream, number: 0 };
            fs::write(host.path(name), b"torn").unwrap();
            assert_eq!(store.checksum_of(name).await.unwrap(), Lookup::Unreadable);
        }
        let exists = |stream| host.path(Name::Batch { stream, number: 0 }).exists();
        until("it is dropped", async || !exists(1)).await;
        let is_named = async || {
            host.archive().problem(&host).unwrap().contains("1, such as feed/0/2/0/0.json")
        };
        until("the other is named", is_named).await;
        assert!(exists(2));
    })
    .await;
}

#[tokio::test]
async fn a_store_that_is_not_known_to_be_the_cells_archive_takes_no_token() {
    let root = tempfile::tempdir().unwrap();
    let home = Home { cluster: String::new(), data: root.path().into(), reserve_bytes: 0 };
    let archive = Archive::new(crate::cell::open_store(root.path(), 0), home, None);
    assert!(archive.store().leave_token(1).await.is_err());
}

#[tokio::test]
async fn nothing_is_stored_under_the_mount_point_of_a_volume_that_has_just_gone() {
    let root = tempfile::tempdir().unwrap();
    crate::cell::Cell::run(root.path(), async |cell| {
        for folder in ["0", "1", "2"].map(|it| root.path().join(it)) {
            fs::rename(&folder, folder.with_extension("volume")).unwrap();
        }
        let host = cell.host(0);
        let stored = host.archive().store().put(Name::Replay(ID), version(9).1, 0).await;
        assert!(stored.is_err(), "the replicas would let the match go");
    })
    .await;
}
