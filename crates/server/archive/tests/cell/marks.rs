//! A request that the store carries out late undoes no later one.

use crate::rig::*;
use bytes::Bytes;
use futures_util::future::join_all;
use ironfield_protocol::{FoundingId, NodeId};
use ironfield_server_archive::Attachment;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

const FOUNDING: FoundingId = FoundingId([7; 6]);

/// Every file in this folder and below, with its contents.
fn files(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let below = |it: PathBuf| match fs::read(&it) {
        Ok(bytes) => vec![(it, bytes)],
        Err(_) => files(&it),
    };
    paths.flat_map(below).collect()
}

#[tokio::test]
async fn late_writes_of_a_high_water_mark_hide_no_later_one_and_are_cleared_by_the_next_run() {
    let site = Site::new().await;
    let (store, folder, mut written) = (site.open_store(1), site.object("witness"), Vec::new());
    for record in ["first", "second", "third"] {
        written.extend(folder.exists().then(|| files(&folder)).into_iter().flatten());
        store.witness(FOUNDING, Some(record.into())).await.unwrap();
        assert_eq!(files(&folder).len(), 2);
    }
    written.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());

    let store = site.open_store(1);
    assert!(store.witness(FOUNDING, None).await.unwrap().contains(&Bytes::from("third")));
    store.witness(FOUNDING, Some("fourth".into())).await.unwrap();
    assert_eq!(store.witness(FOUNDING, None).await.unwrap(), ["fourth"; 2]);
}

#[tokio::test]
async fn a_high_water_mark_that_an_older_build_has_written_since_is_read_too() {
    let site = Site::new().await;
    site.open_store(1).witness(FOUNDING, Some("ours".into())).await.unwrap();
    let plain = format!("witness/0/{FOUNDING}/1");
    assert_eq!(fs::read(site.object(&plain)).unwrap(), b"ours");
    site.plant(&plain, "theirs");
    assert_eq!(site.open_store(1).witness(FOUNDING, None).await.unwrap(), ["ours", "theirs"]);
}

const HOSTS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

/// From then on, what the hosts find in an emptied store does not change.
async fn all_have_noticed(cell: &Cell<'_>) {
    let says_so = |it: String| it.contains("does not find the cell's archive");
    for host in cell.hosts() {
        until("it has noticed", async || host.archive().problem().is_some_and(says_so)).await;
    }
}

#[tokio::test]
async fn a_mark_that_lands_after_a_later_order_stops_no_host() {
    in_a_cell(async |cell| {
        let (path, mut written) = (cell.site.object("cells/0/mark"), Vec::new());
        for _ in 0..2 {
            // The store loses a write, and its writer voids the mark.
            let before = fs::read(&path).unwrap();
            cell.host(0).archive().attach(ID, Attachment::Network, "lost".into()).await.unwrap();
            fs::remove_dir_all(cell.site.object("replays/0")).unwrap();
            until("the mark is void", async || fs::read(&path).unwrap() != before).await;
            written.push(fs::read(&path).unwrap());
            cell.accept_archive().await;
            written.push(fs::read(&path).unwrap());
        }
        let right = written.pop().unwrap();
        for late in written {
            cell.site.plant("cells/0/mark", late);
            for host in cell.hosts() {
                assert!(host.denies(ID).await, "a late write has undone the order");
            }
            assert_eq!(fs::read(&path).unwrap(), right);
        }
    })
    .await;
}

#[tokio::test]
async fn a_backup_with_an_earlier_mark_does_not_pass_for_a_late_write() {
    in_a_cell(async |cell| {
        cell.site.restore();
        cell.accept_archive().await;
        let earlier = fs::read(cell.site.object("cells/0/mark")).unwrap();
        fs::remove_file(cell.site.object("cells/0/mark")).unwrap();
        cell.accept_archive().await;
        fs::remove_dir_all(cell.site.object("cells/0/receipts")).unwrap();
        cell.site.plant("cells/0/mark", earlier);
        assert!(!cell.host(1).denies(ID).await);
    })
    .await;
}

#[tokio::test]
async fn the_same_order_at_every_host_at_once_is_in_effect() {
    in_a_cell(async |cell| {
        cell.site.restore();
        let (hosts, mut orders) = (cell.hosts(), Vec::new());
        all_have_noticed(cell).await;
        for host in &hosts {
            let (as_of, _) = host.archive().pending_move(host, &HOSTS).await.unwrap();
            orders.push((host, host.archive().check_move(host, &HOSTS, as_of).await.unwrap()));
        }
        let orders =
            orders.into_iter().map(|(host, it)| host.archive().accept_move(host, &HOSTS, it));
        join_all(orders).await.into_iter().for_each(Result::unwrap);
        until("the cell is well", async || cell.is_well()).await;
    })
    .await;
}

#[tokio::test]
async fn an_order_that_a_host_has_not_heard_of_does_not_succeed() {
    in_a_cell(async |cell| {
        cell.site.restore();
        all_have_noticed(cell).await;
        let host = cell.host(0);
        let (as_of, _) = host.archive().pending_move(&host, &HOSTS).await.unwrap();
        let order = host.archive().check_move(&host, &HOSTS, as_of).await.unwrap();
        cell.apart.lock().unwrap().insert(2);
        assert!(host.archive().accept_move(&host, &HOSTS, order).await.is_err());
    })
    .await;
}

#[tokio::test]
async fn a_move_is_recorded_and_reported_as_read_back_for_hosts_of_format_3() {
    in_a_cell(async |cell| {
        cell.site.restore();
        cell.accept_archive().await;
        let answer = cell.host(0).archive().whereabouts(Default::default()).await;
        let saved = fs::read(cell.site.data(0).join("archive-id")).unwrap();
        let all: [serde_json::Value; 2] =
            [serde_json::to_value(answer).unwrap(), serde_json::from_slice(&saved).unwrap()];
        for roster in all.map(|it| it["roster"].clone()) {
            assert!(roster["moves"] == 1 && roster["is_read_back"] == true, "{roster}");
        }
    })
    .await;
}

#[tokio::test]
async fn a_cell_leaves_no_founding_and_no_check_in_until_etcd_has_listed_it() {
    let site = Site::new().await;
    let cell = site.idle([None; 3]);
    cell.awaits_listing.store(true, Ordering::Relaxed);
    cell.work_during(async {
        for host in cell.hosts() {
            until("it says that it waits", async || {
                assert!(!site.object("cells/0/foundings").exists());
                assert!(!site.object("cells/0/hosts").exists());
                host.archive().problem().is_some_and(|it| it.contains("etcd"))
            })
            .await;
        }
        // The hosts go through more rounds meanwhile.
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        cell.awaits_listing.store(false, Ordering::Relaxed);
        until("the cell is well", async || cell.is_well()).await;
    })
    .await;
}

/// Its hosts have recorded no move, though their mark counts two.
#[tokio::test]
async fn a_cell_that_is_set_up_again_on_its_archive_counts_on_from_its_mark() {
    let site = Site::new().await;
    let path = site.object("cells/0/mark");
    site.run(async |cell| {
        for _ in 0..2 {
            fs::remove_file(&path).unwrap();
            cell.accept_archive().await;
        }
    })
    .await;
    (0..3).for_each(|host| fs::remove_dir_all(site.data(host)).unwrap());
    site.run(async |cell| {
        let before = fs::read(&path).unwrap();
        cell.host(0).archive().attach(ID, Attachment::Network, "lost".into()).await.unwrap();
        fs::remove_dir_all(site.object("replays/0")).unwrap();
        until("the mark is void", async || fs::read(&path).unwrap() != before).await;
        for host in cell.hosts().iter().rev() {
            assert!(!host.denies(ID).await, "the mark has been put back");
        }
        cell.accept_archive().await;
        assert!(fs::read_to_string(&path).unwrap().ends_with(" move 3\n"));
    })
    .await;
}
