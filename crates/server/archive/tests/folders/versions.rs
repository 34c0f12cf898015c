//! A folder comes back with a match that has been archived again without it.

use crate::cell::{Cell, ID, SILENT_AFTER, bytes, in_a_cell, results, until, version};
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

#[tokio::test]
async fn a_folder_that_turns_up_under_another_id_gives_way_too() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        cell.silent.lock().unwrap().insert(2);
        hosts[0].add(9).await.unwrap();
        hosts[2].archive().store().put(Name::Replay(ID), version(5).1, 0).await.unwrap();
        // The folder is that of the lost host 7, and so has no note of host 2.
        hosts[2].archive().write_off(&[NodeId(7)], &[], 1).await.unwrap();
        let note = cell.root.join("2/hosts/0/2.reconciled");
        let is_renewed = || fs::read_to_string(&note).is_ok_and(|it| it.contains(r#""losses":1"#));
        until("the note will not be written again", async || is_renewed()).await;
        fs::remove_file(&note).unwrap();
        cell.silent.lock().unwrap().clear();
        let later = bytes(&version(9).1);
        assert!(served(cell, 2).await.found().is_none_or(|it| it == later), "it serves its own");
        let has_later = || fs::read(hosts[2].file("replay")).is_ok_and(|it| it == later);
        until("it has the later version", async || has_later()).await;
    })
    .await;
}

#[tokio::test]
async fn a_read_from_a_folder_that_has_returned_does_not_wait_for_a_machine_that_is_off() {
    in_a_cell(async |cell| {
        cell.host(0).add(5).await.unwrap();
        [&cell.silent, &cell.off].iter().for_each(|hosts| _ = hosts.lock().unwrap().insert(0));
        cell.host(2).archive().write_off(&[NodeId(2)], &[], 1).await.unwrap();
        until("it is served", async || served(cell, 2).await.found().is_some()).await;
    })
    .await;
}

// These are known bugs: see `journal/bug-a-returned-folder-keeps-another-version.md`.

#[tokio::test]
#[should_panic(expected = "the later ending is lost")]
async fn a_folder_that_returns_just_after_the_later_ending_gives_way() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        hosts[2].archive().store().put(Name::Replay(ID), version(5).1, 0).await.unwrap();
        // No host says that the match is live, since it has ended and waits to be archived.
        hosts[2].archive().write_off(&[NodeId(2)], &[], 1).await.unwrap();
        hosts[2].archive().write_off(&[NodeId(7)], &[], 2).await.unwrap();
        until("it is copied", async || hosts.iter().all(|it| it.file("replay").exists())).await;
        hosts[0].add(9).await.unwrap();
        let is_later = served(cell, 0).await == Lookup::Found(bytes(&version(9).1));
        assert!(is_later, "the later ending is lost");
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "the earlier version is served")]
async fn a_folder_that_returns_waits_for_the_one_holder_of_a_later_version() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        cell.silent.lock().unwrap().insert(0);
        hosts[0].archive().store().put(Name::Replay(ID), version(9).1, 0).await.unwrap();
        hosts[2].archive().store().put(Name::Replay(ID), version(5).1, 0).await.unwrap();
        hosts[2].archive().write_off(&[NodeId(2)], &[], 1).await.unwrap();
        until("it is judged", async || {
            let is_earlier = served(cell, 2).await == Lookup::Found(bytes(&version(5).1));
            assert!(!is_earlier, "the earlier version is served");
            false
        })
        .await;
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "the feed has two results")]
async fn the_feed_keeps_no_result_of_a_version_that_has_given_way() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        hosts[0].add(5).await.unwrap();
        // As the setting aside does, this takes the match's two files and leaves the feed.
        for path in hosts.iter().flat_map(|it| [it.file("replay"), it.file("json")]) {
            fs::remove_file(path).unwrap();
        }
        hosts[0].add(9).await.unwrap();
        let results = results(hosts[0].archive().store()).await;
        assert!(results.iter().all(|it| it.room.turns == 9), "the feed has two results");
    })
    .await;
}
