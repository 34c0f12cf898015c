//! Who may delete old replays, and what the search index forgets.

use crate::rig::*;
use ironfield_core_search::Filter;
use ironfield_protocol::{CellId, NodeId};
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// An object of this cell that is so old.
fn plant_old(site: &Site, cell: u16, name: &str, days: u64) -> PathBuf {
    let path = site.plant(&format!("replays/{cell}/{name}"), "");
    set_date(&path, SystemTime::now() - Duration::from_secs(days * 24 * 3600));
    path
}

/// In this time each host with a brief retention tries several sweeps. A busy machine can only make that fewer.
async fn let_sweeps_be_tried() {
    tokio::time::sleep(Duration::from_secs(3)).await;
}

#[tokio::test]
async fn a_retention_that_only_the_store_has_heard_of_prevails_until_its_host_is_removed() {
    let site = Site::new().await;
    site.plant("cells/0/hosts/9.1.1.77.ever", "");
    let kept = plant_old(&site, 0, "old", 1);
    site.run_keeping([BRIEFLY; 3], async |cell| {
        let_sweeps_be_tried().await;
        assert!(kept.exists(), "it went by the hosts that it knows");
        cell.host(0).archive().record_removal(NodeId(9)).await.unwrap();
        until("it has expired", async || !kept.exists()).await;
    })
    .await;
}

#[tokio::test]
async fn a_host_that_is_cut_off_expires_nothing_once_another_keeps_replays_for_ever() {
    let site = Site::new().await;
    site.run_keeping([BRIEFLY; 3], async |cell| {
        site.await_sweep().await;
        cell.apart.lock().unwrap().insert(2);
        // Host 0 has restarted with a new setting, and could not tell host 2.
        site.plant("cells/0/hosts/0.1000.1.77.ever", "");
        let_sweeps_be_tried().await;
        let kept = plant_old(&site, 0, "old", 1);
        let_sweeps_be_tried().await;
        assert!(kept.exists(), "it deletes by a retention that was lifted");
    })
    .await;
}

#[tokio::test]
async fn an_heir_keeps_each_retired_cells_replays_by_that_cells_retention_or_else_for_ever() {
    let site = Site::new().await;
    let thirty_days_ms = 30 * 24 * 3600 * 1000_u64;
    site.plant(&format!("cells/1/hosts/1.1.1.77.{thirty_days_ms}"), "");
    site.plant("cells/1/hosts/2.1.2.78.1000", "");
    let [young, old] = [29, 31].map(|days| plant_old(&site, 1, &days.to_string(), days));
    let unrecorded = plant_old(&site, 2, "old", 1000);
    site.run_keeping([BRIEFLY; 3], async |cell| {
        *cell.inherited.lock().unwrap() = vec![CellId(1), CellId(2)];
        until("the older has expired", async || !old.exists()).await;
        site.await_sweep().await;
        assert!(young.exists() && unrecorded.exists());
    })
    .await;
}

/// The number of matches that a whole search of the index finds.
async fn found(host: &Host<'_>) -> usize {
    let mut count = 0;
    until("a search is whole", async || {
        let searched = host.archive().search(host, Filter::default(), 100).await;
        searched.is_ok_and(|(found, is_whole)| {
            count = found.hits.len();
            is_whole
        })
    })
    .await;
    count
}

#[tokio::test]
async fn the_index_forgets_no_match_that_has_passed_its_retention_and_has_not_been_swept() {
    let site = Site::new().await;
    let index_files = || fs::read_dir(site.object("index/0")).map_or(0, |it| it.count());
    // No sweep can raise the horizon, so none begins.
    let obstacle = site.plant("cells/0/horizon/begun", "");
    site.run_keeping([BRIEFLY; 3], async |cell| {
        // These fill one file of the index, and begin the next.
        for number in 0..36 {
            let (mut status, replay) = other(number);
            let result = status.result.as_mut().unwrap();
            result.ended_unix_s = Some(UNIX_EPOCH.elapsed().unwrap().as_secs());
            result.seats = vec![Default::default(); 250];
            let seats = result.seats.iter_mut().enumerate();
            seats.for_each(|(seat, it)| it.player = Some(format!("{seat:064}")));
            cell.host(0).offer((status, replay)).await.unwrap();
        }
        assert_eq!(found(&cell.host(0)).await, 36);
        let_sweeps_be_tried().await;
        assert_eq!((found(&cell.host(0)).await, index_files()), (36, 2));
    })
    .await;
    site.run(async |cell| assert_eq!(found(&cell.host(0)).await, 36, "a kept match is omitted"))
        .await;

    fs::remove_file(obstacle).unwrap();
    site.run_keeping([BRIEFLY; 3], async |_| {
        until("only the manifest is left", async || index_files() == 1).await;
    })
    .await;
}
