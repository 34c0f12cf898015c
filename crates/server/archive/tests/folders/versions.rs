//! A folder comes back with a match that has been archived again without it.

use crate::cell::{Cell, ID, SILENT_AFTER, bytes, in_a_cell, results, until, version};
use ironfield_protocol::NodeId;
use ironfield_server_archive::{Lookup, Name};
use std::fs;
use std::sync::atomic::Ordering::Relaxed;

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

/// As after a move, the folder has yet to be reconciled. The match is live only on disks that are backups.
#[tokio::test]
async fn a_live_match_does_not_displace_the_replay_of_a_folder_that_was_never_given_up() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        cell.is_live.store(true, Relaxed);
        hosts[2].archive().write_off(&[NodeId(7)], &[], 1).await.unwrap();
        let note = cell.root.join("2/hosts/0/2.reconciled");
        let is_renewed = || fs::read_to_string(&note).is_ok_and(|it| it.contains(r#""losses":1"#));
        until("the note will not be written again", async || is_renewed()).await;
        until("all is well", async || cell.is_well()).await;
        hosts[2].archive().store().put(Name::Replay(ID), version(5).1, 0).await.unwrap();
        fs::remove_file(&note).unwrap();
        until("it is served", async || {
            assert!(!cell.root.join("2/superseded").exists(), "the only replay is set aside");
            served(cell, 2).await == Lookup::Found(bytes(&version(5).1))
        })
        .await;
    })
    .await;
}

#[tokio::test]
async fn two_folders_that_return_together_give_way_to_a_match_that_is_played_again() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        let has_note =
            |index| cell.root.join(format!("{index}/hosts/0/{index}.reconciled")).exists();
        until("each folder has a note", async || (0..3).all(has_note)).await;
        cell.is_live.store(true, Relaxed);
        *cell.silent.lock().unwrap() = [0, 1, 2].into();
        // The files come before the order, since a folder that is empty is reconciled at once.
        for host in &hosts[1..] {
            host.archive().store().put(Name::Replay(ID), version(5).1, 0).await.unwrap();
        }
        for host in &hosts {
            host.archive().write_off(&[NodeId(1), NodeId(2)], &[], 1).await.unwrap();
        }
        cell.silent.lock().unwrap().clear();
        until("both have given way", async || {
            assert!(
                served(cell, 1).await.found().is_none(),
                "the version that was given up is served"
            );
            hosts.iter().all(|it| !it.file("replay").exists())
        })
        .await;
    })
    .await;
}

// These are known bugs: see `journal/bugs/a-returned-folder-keeps-another-version.md`.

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

#[tokio::test]
#[should_panic(expected = "two versions are served")]
async fn a_version_that_is_copied_in_by_hand_gives_way() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        hosts[0].add(9).await.unwrap();
        until("each has a copy", async || hosts.iter().all(|it| it.file("replay").exists())).await;
        fs::write(hosts[2].file("replay"), bytes(&version(5).1)).unwrap();
        let later = bytes(&version(9).1);
        let is_right = served(cell, 2).await.found().is_none_or(|it| it == later);
        assert!(is_right, "two versions are served");
    })
    .await;
}
