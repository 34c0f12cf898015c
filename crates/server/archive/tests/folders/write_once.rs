//! A match is offered in a second version, with some of the first stored.

use crate::cell::{Cell, ID, bytes, in_a_cell, open_store, results, version};
use ironfield_protocol::NodeId;
use ironfield_server_archive::{Lookup, Name};
use std::fs;

/// The number of turns in each result of this host's part of the feed.
async fn announced(cell: &Cell, host: usize) -> Vec<u32> {
    results(cell.host(host).archive().store()).await.iter().map(|it| it.room.turns).collect()
}

fn has_replay(cell: &Cell, host: usize, turns: u32) -> bool {
    fs::read(cell.host(host).file("replay")).ok() == Some(bytes(&version(turns).1))
}

#[tokio::test]
async fn only_a_damaged_copy_is_ever_replaced() {
    let root = tempfile::tempdir().unwrap();
    let (store, name) = (open_store(root.path(), 0), Name::Replay(ID));
    let put = async |turns| store.put(name, version(turns).1, 0).await.is_ok();
    assert_eq!([put(9).await, put(9).await, put(5).await], [true, true, false]);
    let file = root.path().join(format!("0/replays/0/{}/{ID}.replay", ID.group()));
    assert_eq!(fs::read(&file).unwrap(), bytes(&version(9).1));
    fs::write(&file, b"rot").unwrap();
    assert_eq!(store.checksum_of(name).await.unwrap(), Lookup::Unreadable);
    assert!(put(9).await);
    assert_eq!(fs::read(&file).unwrap(), bytes(&version(9).1));
}

#[tokio::test]
async fn a_host_that_missed_a_match_copies_the_archived_version_and_not_its_own() {
    in_a_cell(async |cell| {
        cell.silent.lock().unwrap().insert(2);
        cell.host(0).add(9).await.unwrap();
        cell.silent.lock().unwrap().clear();
        cell.host(2).add(5).await.unwrap();
        assert!((0..3).all(|host| has_replay(cell, host, 9)));
        assert_eq!(announced(cell, 0).await, [9, 9]);
    })
    .await;
}

#[tokio::test]
async fn a_version_that_reached_one_folder_is_never_announced_after_another() {
    in_a_cell(async |cell| {
        *cell.silent.lock().unwrap() = [1, 2].into();
        cell.host(0).add(5).await.unwrap_err();
        *cell.silent.lock().unwrap() = [0].into();
        cell.host(1).add(9).await.unwrap();
        cell.silent.lock().unwrap().clear();
        cell.host(0).add(5).await.unwrap();
        assert!(has_replay(cell, 1, 9) && has_replay(cell, 2, 9));
        assert_eq!(announced(cell, 1).await, [9, 9]);
    })
    .await;
}

#[tokio::test]
async fn a_replay_without_a_status_gets_one_that_agrees_with_it() {
    for offered in [Some(9), Some(5), None] {
        in_a_cell(async |cell| {
            let host = cell.host(0);
            cell.host(1).archive().store().put(Name::Replay(ID), version(9).1, 0).await.unwrap();
            match offered {
                Some(turns) => host.add(turns).await.unwrap(),
                None => {
                    assert!(host.archive().ingest.complete_match(&host, ID, &[]).await.unwrap())
                }
            }
            let [status] = &results(host.archive().store()).await[..] else { panic!() };
            assert_eq!((status.room.turns, status.result.is_some()), (9, offered == Some(9)));
            assert!((0..3).all(|host| has_replay(cell, host, 9)));
        })
        .await;
    }
}

#[tokio::test]
async fn a_match_is_absent_only_if_every_host_that_is_not_lost_has_looked() {
    in_a_cell(async |cell| {
        let (host, other) = (cell.host(0), cell.host(2));
        let has_it = async |lost| host.archive().ingest.complete_match(&host, ID, lost).await.ok();
        let is_absent = async || {
            matches!(host.archive().finder.find(&host, Name::Replay(ID)).await, Lookup::Absent)
        };
        assert_eq!((has_it(&[]).await, is_absent().await), (Some(false), true));
        cell.silent.lock().unwrap().insert(2);
        assert_eq!((has_it(&[]).await, is_absent().await), (None, false));
        assert_eq!(has_it(&[NodeId(2)]).await, Some(false));
        cell.silent.lock().unwrap().clear();
        fs::create_dir_all(other.file("replay").parent().unwrap()).unwrap();
        fs::write(other.file("replay"), b"rot").unwrap();
        assert_eq!((has_it(&[]).await, is_absent().await), (None, false));
    })
    .await;
}
