//! A folder comes back with a match that has been archived again without it.

use crate::cell::{Cell, ID, SILENT_AFTER, bytes, in_a_cell, until, version};
use ironfield_protocol::NodeId;
use ironfield_server_archive::{Lookup, Name};
use std::fs;

/// Host 2 keeps a version of 5 turns, and is accepted as lost. The others archive one of 9. It stays silent.
async fn archive_twice(cell: &Cell) {
    let hosts = [0, 1, 2].map(|index| cell.host(index));
    *cell.silent.lock().unwrap() = [2].into();
    hosts[0].add(9).await.unwrap();
    hosts[2].archive().store().put(Name::Replay(ID), version(5).1, 0).await.unwrap();
    tokio::time::sleep(SILENT_AFTER).await;
    hosts[0].archive().write_off(&[NodeId(2)], &[], 1).await.unwrap();
}

async fn served(cell: &Cell, index: usize) -> Lookup<Vec<u8>> {
    let host = cell.host(index);
    match host.archive().find(&host, Name::Replay(ID)).await {
        Lookup::Found(blob) => Lookup::Found(bytes(&blob)),
        Lookup::Absent => Lookup::Absent,
        Lookup::Unreadable => Lookup::Unreadable,
    }
}

#[tokio::test]
async fn a_folder_that_returns_gives_way_and_gets_the_later_version() {
    in_a_cell(async |cell| {
        archive_twice(cell).await;
        cell.silent.lock().unwrap().clear();
        let later = bytes(&version(9).1);
        until("it has the later version", async || {
            for index in 0..3 {
                let found = served(cell, index).await.found();
                assert!(found.is_none_or(|it| it == later), "the earlier version is served");
            }
            fs::read(cell.host(2).file("replay")).is_ok_and(|it| it == later)
        })
        .await;
        until("all is well", async || cell.is_well()).await;
    })
    .await;
}

#[tokio::test]
async fn a_folder_that_returns_serves_nothing_while_a_later_version_may_be_out_of_sight() {
    in_a_cell(async |cell| {
        archive_twice(cell).await;
        *cell.silent.lock().unwrap() = [0, 1].into();
        let has_heard = async || cell.host(2).archive().may_have_last_copies(NodeId(0));
        until("it has heard of its loss", has_heard).await;
        assert_eq!(served(cell, 2).await, Lookup::Unreadable);
    })
    .await;
}

#[tokio::test]
async fn a_damaged_copy_is_no_later_version() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        hosts[0].add(5).await.unwrap();
        hosts[..2].iter().for_each(|it| fs::write(it.file("replay"), b"rot").unwrap());
        hosts[0].archive().write_off(&[NodeId(2)], &[], 1).await.unwrap();
        let sound = Lookup::Found(bytes(&version(5).1));
        until("all serve it", async || {
            served(cell, 0).await == sound && served(cell, 1).await == sound
        })
        .await;
        until("all is well", async || cell.is_well()).await;
        assert_eq!(served(cell, 2).await, sound);
    })
    .await;
}
