//! A store that has been emptied or restored from a backup denies nothing, and takes nothing, until that is accepted.

use crate::rig::*;
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_archive::{Attachment, Lookup, Name};
use std::fs;

/// Checks every kind of denial, and that no match could be released.
async fn assert_nothing_is_denied(host: &Host<'_>) {
    let archive = host.archive();
    assert!(!host.denies(ID).await, "the match gets a 404");
    assert!(archive.complete_match(ID).await.is_err(), "a held match would play on");
    assert!(archive.forks(host, ID).await.is_err(), "it has no forks");
    assert!(host.feed().await.is_err(), "the feed has an end");
    assert!(archive.store().ensure_in_place().await.is_err(), "a missing record would count");
    assert!(host.offer(other(99)).await.is_err(), "a match would be released");
}

async fn assert_an_order_ends_the_doubt(cell: &Cell<'_>) {
    cell.accept_archive().await;
    for (number, host) in (100..).zip(cell.hosts()) {
        assert!(host.denies(ID).await);
        host.offer(other(number)).await.unwrap();
        assert!(host.results().await.contains(&other(number).0));
    }
}

#[tokio::test]
async fn an_emptied_store_denies_nothing_from_the_first_request_on() {
    in_a_cell(async |cell| {
        cell.host(0).add(9).await.unwrap();
        cell.site.restore();
        for host in cell.hosts() {
            assert_nothing_is_denied(&host).await;
        }
        assert_an_order_ends_the_doubt(cell).await;
    })
    .await;
}

/// A batch in the emptied store would name one that is lost, and leave a gap in the feed after the order.
#[tokio::test]
async fn a_store_that_has_just_failed_its_check_is_not_written_to_before_the_review() {
    let site = Site::new().await;
    let cell = site.idle([None; 3]);
    cell.work_during(async {
        until("the cell is well", async || cell.is_well()).await;
        cell.host(0).add(9).await.unwrap();
    })
    .await;
    // The hosts do no work of their own from here on, so no review follows.
    site.restore();
    let (host, replays) = (cell.host(0), site.object("replays"));
    assert!(host.archive().store().ensure_in_place().await.is_err());
    assert!(host.archive().store().mark_number().is_some(), "the review has come already");
    let (status, replay) = other(1);
    assert!(host.archive().store().put(Name::Replay(status.id), replay).await.is_err());
    assert!(!replays.exists(), "the emptied store has been written to");
}

#[tokio::test]
async fn a_store_that_has_lost_a_result_of_a_moment_ago_denies_nothing_at_any_host() {
    in_a_cell(async |cell| {
        cell.site.back_up();
        cell.host(0).add(9).await.unwrap();
        let mark = cell.host(2).archive().store().mark_number();
        cell.site.restore();
        // A host that has written nothing since the backup goes first, and its write must not hide the loss.
        assert!(cell.host(2).offer(other(1)).await.is_err(), "a match would be released");
        for host in cell.hosts().iter().rev() {
            assert_nothing_is_denied(host).await;
        }
        assert_an_order_ends_the_doubt(cell).await;
        assert_ne!(cell.host(2).archive().store().mark_number(), mark);
    })
    .await;
}

/// The batch then goes to the restored store, which has every earlier batch and check-in.
#[tokio::test]
async fn a_match_is_not_released_if_the_store_goes_back_between_its_replay_and_its_batch() {
    in_a_cell(async |cell| {
        cell.site.back_up();
        let (host, replay) = (cell.host(0), cell.site.file("replay"));
        let restore = async {
            while !replay.exists() {
                tokio::task::yield_now().await;
            }
            cell.site.restore();
        };
        let (added, ()) = tokio::join!(host.add(9), restore);
        assert!(added.is_err() || replay.exists(), "it is released with no replay");
        until("its replicas have archived it", async || host.add(9).await.is_ok()).await;
        assert!(replay.exists() && cell.site.file("json").exists());
    })
    .await;
}

#[tokio::test]
async fn a_founding_that_could_not_be_recorded_at_first_is_recorded_later() {
    let site = Site::new().await;
    let foundings = site.plant("cells/0/foundings", "in the way");
    let cell = &site.idle([None; 3]);
    cell.work_during(async {
        let has_failed = |it: String| it.contains("cannot write");
        until("it has failed", async || cell.host(0).archive().problem().is_some_and(has_failed))
            .await;
        fs::remove_file(&foundings).unwrap();
        until("it is recorded", async || foundings.join("0").exists()).await;
    })
    .await;
}

#[tokio::test]
async fn a_store_that_was_restored_while_every_host_was_down_denies_nothing() {
    let site = Site::new().await;
    site.run(async |cell| {
        site.back_up();
        cell.host(0).add(9).await.unwrap();
    })
    .await;
    site.restore();
    let cell = &site.idle([None; 3]);
    cell.work_during(async {
        let says_so = |it: String| it.contains("restored from a backup");
        for host in cell.hosts() {
            until("it has noticed", async || {
                assert!(!host.denies(ID).await, "the match gets a 404");
                host.archive().problem().is_some_and(says_so)
            })
            .await;
        }
        assert_nothing_is_denied(&cell.host(1)).await;
        assert_an_order_ends_the_doubt(cell).await;
    })
    .await;
}

/// No batch of the feed is lost, so only the writer's check-in shows it.
#[tokio::test]
async fn a_store_that_has_lost_only_an_attachment_is_exposed_by_its_writer_to_every_host() {
    in_a_cell(async |cell| {
        let names = || {
            let check_ins = fs::read_dir(cell.site.object("cells/0/hosts")).unwrap();
            Vec::from_iter(check_ins.map(|it| it.unwrap().file_name()))
        };
        let before = names();
        cell.site.back_up();
        cell.host(0).archive().attach(ID, Attachment::Network, "lost".into()).await.unwrap();
        until("it has checked in", async || before.iter().any(|it| !names().contains(it))).await;
        cell.site.restore();
        let host = cell.host(1);
        until("another host has noticed", async || host.archive().problem().is_some()).await;
        let found = host.archive().find_attachment(&host, ID, Attachment::Network).await;
        assert_eq!(found.unwrap(), Lookup::Unreadable);
        assert_an_order_ends_the_doubt(cell).await;
    })
    .await;
}

/// A write that is under way during a swap goes to the wrong store, and that would need an order. So none is.
#[tokio::test]
async fn a_store_that_is_put_right_again_needs_no_order() {
    let site = Site::new().await;
    let cell = site.idle([None; 3]);
    let host = cell.host(0);
    cell.work_during(async {
        until("the cell is well", async || cell.is_well()).await;
        site.back_up();
        host.add(9).await.unwrap();
    })
    .await;
    site.restore();
    cell.work_during(async {
        assert_nothing_is_denied(&host).await;
        until("it has judged the store", async || host.archive().store().mark_number().is_none())
            .await;
        // A restore leaves what it has replaced in the backup's place.
        site.restore();
        until("the cell is well", async || cell.is_well()).await;
        assert_eq!(cell.host(1).results().await, [version(9).0]);
    })
    .await;
}

#[tokio::test]
async fn a_host_on_a_backup_or_an_empty_disk_does_not_take_a_sound_store_for_restored() {
    let site = Site::new().await;
    site.run(async |cell| cell.host(0).add(9).await.unwrap()).await;
    let record = site.data(0).join("archive-id");
    let old = fs::read(&record).unwrap();
    site.run(async |cell| cell.host(0).offer(other(1)).await.unwrap()).await;
    fs::write(record, old).unwrap();
    fs::remove_dir_all(site.data(1)).unwrap();
    site.run(async |cell| assert!(cell.host(0).denies(other(2).0.id).await)).await;
}

#[tokio::test]
async fn a_store_that_is_not_known_to_be_the_cells_takes_no_token() {
    let site = Site::new().await;
    assert!(site.idle([None; 3]).host(0).archive().store().leave_token(1).await.is_err());
}

#[tokio::test]
async fn a_removed_host_finds_that_in_the_store_and_a_new_host_with_its_id_does_not() {
    let site = Site::new().await;
    site.run(async |cell| {
        cell.apart.lock().unwrap().insert(2);
        cell.host(0).archive().record_removal(NodeId(2)).await.unwrap();
        until("it has noticed", async || cell.host(2).archive().is_removed()).await;
        // Its results still count, and its absence of a check-in did not pass for a restore.
        cell.apart.lock().unwrap().clear();
        until("it has archived its match", async || cell.host(2).add(9).await.is_ok()).await;
        assert_eq!(cell.host(0).results().await[0], version(9).0);
    })
    .await;
    let cell = &site.idle([None; 3]);
    cell.work_during(until("it remembers", async || cell.host(2).archive().is_removed())).await;
    fs::remove_dir_all(site.data(2)).unwrap();
    site.run(async |cell| assert!(!cell.host(2).archive().is_removed())).await;
}

#[tokio::test]
async fn a_store_that_has_lost_an_attachment_of_a_moment_ago_is_exposed_to_every_host() {
    in_a_cell(async |cell| {
        cell.site.back_up();
        cell.host(0).archive().attach(ID, Attachment::Network, "lost".into()).await.unwrap();
        cell.site.restore();
        assert!(cell.host(0).archive().store().ensure_in_place().await.is_err());
        until("another has noticed", async || cell.host(1).archive().problem().is_some()).await;
        assert_an_order_ends_the_doubt(cell).await;
    })
    .await;
}

#[tokio::test]
async fn a_store_that_goes_back_to_before_a_retirement_denies_nothing() {
    in_a_cell(async |cell| {
        let names = || {
            let check_ins = fs::read_dir(cell.site.object("cells/0/hosts")).unwrap();
            Vec::from_iter(check_ins.map(|it| it.unwrap().file_name()))
        };
        let before = names();
        cell.site.back_up();
        cell.inherited.lock().unwrap().push(CellId(1));
        until("all have checked in", async || before.iter().all(|it| !names().contains(it))).await;
        cell.site.restore();
        for host in cell.hosts() {
            assert!(!host.denies(ID).await);
        }
    })
    .await;
}

#[tokio::test]
async fn a_store_that_is_being_copied_back_denies_nothing_until_it_is_whole() {
    for last in ["replays", "whole"] {
        let site = Site::new().await;
        let cell = site.idle([None; 3]);
        cell.work_during(async {
            until("the cell is well", async || cell.is_well()).await;
            cell.host(0).add(9).await.unwrap();
        })
        .await;
        let aside = site.data(0).join("aside");
        fs::rename(site.object(last), &aside).unwrap();
        site.restore();
        cell.work_during(async {
            for host in cell.hosts() {
                until("it has noticed", async || host.archive().problem().is_some()).await;
            }
            site.restore();
            let says_so = |it: String| it.contains(&format!("cannot find {last}/"));
            for host in cell.hosts() {
                until("it has looked", async || {
                    assert!(!host.denies(ID).await, "the match gets a 404");
                    host.archive().problem().is_some_and(says_so)
                })
                .await;
            }
            fs::rename(&aside, site.object(last)).unwrap();
            until("the cell is well", async || cell.is_well()).await;
        })
        .await;
    }
}

#[tokio::test]
async fn a_copy_that_no_host_saw_begin_denies_nothing_until_it_is_whole() {
    in_a_cell(async |cell| {
        let (end, aside) = (cell.site.object("whole"), cell.site.data(0).join("aside"));
        fs::rename(&end, &aside).unwrap();
        for host in cell.hosts() {
            assert!(!host.denies(ID).await, "the match gets a 404");
        }
        let says_so = |it: String| it.contains("cannot find whole/");
        for host in cell.hosts() {
            until("it says why", async || host.archive().problem().is_some_and(says_so)).await;
        }
        fs::rename(&aside, &end).unwrap();
        until("the cell is well", async || cell.is_well()).await;
        assert!(cell.host(0).denies(ID).await);
    })
    .await;
}

#[tokio::test]
async fn a_store_of_an_older_release_does_not_pass_for_part_of_a_copy() {
    let site = Site::new().await;
    // Like that release, the hosts then neither store the object nor record that they have.
    let obstacle = site.plant("whole", "in the way");
    site.run(async |cell| {
        cell.host(0).add(9).await.unwrap();
        assert!(cell.host(0).denies(other(1).0.id).await);
    })
    .await;
    fs::remove_file(obstacle).unwrap();
    site.run(async |cell| assert!(cell.host(0).denies(other(1).0.id).await)).await;
}

/// Hosts of an older release do not miss `whole/`, and learn of the restore only from the mark.
#[tokio::test]
async fn a_backup_from_before_an_upgrade_has_its_mark_voided() {
    in_a_cell(async |cell| {
        let path = cell.site.object("cells/0/mark");
        let before = fs::read(&path).unwrap();
        for younger in ["whole", "cells/0/hosts"] {
            fs::remove_dir_all(cell.site.object(younger)).unwrap();
        }
        until("the mark is void", async || fs::read(&path).unwrap() != before).await;
    })
    .await;
}

/// The known issue `archive-misses-a-late-change`, as is the next.
#[tokio::test]
#[should_panic(expected = "the match gets a 404")]
async fn a_store_that_is_copied_back_with_an_old_match_last_denies_nothing() {
    let site = Site::new().await;
    let files = ["json", "replay"].map(|it| site.file(it));
    site.run(async |cell| {
        cell.host(0).add(9).await.unwrap();
        cell.host(0).offer(other(1)).await.unwrap();
    })
    .await;
    // Everything else has arrived.
    files.iter().for_each(|it| fs::remove_file(it).unwrap());
    site.run(async |cell| assert!(!cell.host(0).denies(ID).await, "the match gets a 404")).await;
}

#[tokio::test]
#[should_panic(expected = "the attachment gets a 404")]
async fn a_store_that_has_lost_the_last_attachment_of_a_host_that_has_stopped_denies_nothing() {
    let site = Site::new().await;
    site.run(async |cell| {
        cell.host(0).archive().attach(ID, Attachment::Network, "lost".into()).await.unwrap();
    })
    .await;
    // That is all that a store goes back by, if the host has stopped before its next check-in.
    fs::remove_dir_all(site.object("replays")).unwrap();
    site.run(async |cell| {
        let host = cell.host(0);
        let found = host.archive().find_attachment(&host, ID, Attachment::Network).await;
        assert_ne!(found.unwrap(), Lookup::Absent, "the attachment gets a 404");
    })
    .await;
}
