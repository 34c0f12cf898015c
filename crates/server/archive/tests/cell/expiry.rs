//! Who may delete old replays, and what the search index forgets.

use crate::rig::*;
use ironfield_core_search::Filter;
use ironfield_protocol::api::FeedEvent;
use ironfield_protocol::{CellId, NodeId};
use serde_json::json;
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

const DAY_S: u64 = 24 * 3600;

#[tokio::test]
async fn a_second_heir_keeps_replays_for_as_long_as_the_first_would_have() {
    let site = Site::new().await;
    site.plant(&format!("cells/1/hosts/1.1.1.77.{}", 365 * DAY_S * 1000), "");
    site.plant(&format!("cells/2/hosts/2.1.2.78.{}", 30 * DAY_S * 1000), "");
    let [young, old] = [364, 366].map(|days| plant_old(&site, 2, &days.to_string(), days));
    site.run_keeping([BRIEFLY; 3], async |cell| {
        *cell.inherited.lock().unwrap() = vec![CellId(1), CellId(2)];
        until("the older has expired", async || !old.exists()).await;
        site.await_sweep().await;
        assert!(young.exists(), "it went by the first and the last cell alone");
    })
    .await;
}

fn days_ago(days: u64) -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs() - days * DAY_S
}

/// Gives every object in this folder the date of a store whose clock was never set, and returns their files.
fn misdate(folder: PathBuf) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(folder).into_iter().map(Result::unwrap);
    let files = entries.filter(|it| it.file_type().is_file()).map(|it| it.into_path());
    files.inspect(|it| set_date(it, UNIX_EPOCH)).collect()
}

#[tokio::test]
async fn a_match_that_the_store_has_dated_too_early_is_kept_for_its_retention() {
    let site = Site::new().await;
    let (mut young, mut old, mut cut) = (other(1), other(2), other(3));
    young.0.result.as_mut().unwrap().ended_unix_s = Some(days_ago(29));
    old.0.result.as_mut().unwrap().ended_unix_s = Some(days_ago(31));
    cut.0.result.as_mut().unwrap().created_unix_s = Some(days_ago(29));
    let cut_off = json!({ "turns": 3, "reason": "sealed", "ahead": [], "confirming": [] });
    cut.0.room.phase = ironfield_protocol::api::Phase::CutOff;
    cut.0.cut_off = serde_json::from_value(cut_off).unwrap();
    let expired = old.0.id.to_string();
    site.run(async |cell| {
        for ending in [young, old, cut] {
            cell.host(0).offer(ending).await.unwrap();
        }
    })
    .await;
    let files = misdate(site.object("replays"));
    assert_eq!(files.len(), 6);
    site.plant(&format!("cells/0/hosts/9.1.1.77.{}", 30 * DAY_S * 1000), "");
    site.run_keeping([BRIEFLY; 3], async |_| {
        let (old, kept): (Vec<_>, Vec<_>) =
            files.iter().partition(|it| it.to_string_lossy().contains(&expired));
        until("the old match has expired", async || !old.iter().any(|it| it.exists())).await;
        let_sweeps_be_tried().await;
        assert!(kept.iter().all(|it| it.exists()), "it went by the store's date alone");
    })
    .await;
}

/// The known issue `archive-misses-a-late-change`.
#[tokio::test]
#[should_panic(expected = "it expired on the day that it was stored")]
async fn an_old_match_that_the_store_has_dated_too_early_is_kept_from_when_it_was_stored() {
    let (site, mut imported) = (Site::new().await, other(1));
    imported.0.result.as_mut().unwrap().ended_unix_s = Some(days_ago(31));
    site.run(async |cell| cell.host(0).offer(imported).await.unwrap()).await;
    let files = misdate(site.object("replays"));
    site.plant(&format!("cells/0/hosts/9.1.1.77.{}", 30 * DAY_S * 1000), "");
    site.run_keeping([BRIEFLY; 3], async |_| {
        // The first sweep comes within moments, and the next only in hours.
        for _ in 0..600 {
            assert!(files.iter().all(|it| it.exists()), "it expired on the day that it was stored");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
}

/// Returns once the feed has been swept. The hosts sleep for hours before a sweep, and those are skipped.
async fn sweep_feed(site: &Site) {
    // The second sweep begins after the first has ended.
    for _ in 0..2 {
        let stray = site.plant("feed/0/stray", "");
        set_date(&stray, UNIX_EPOCH);
        for patience_s in 1.. {
            assert!(patience_s < 15, "the feed is never swept");
            tokio::time::pause();
            tokio::time::advance(Duration::from_secs(9 * 3600)).await;
            tokio::time::resume();
            tokio::time::sleep(Duration::from_secs(patience_s)).await;
            if !stray.exists() {
                break;
            }
            // Only a listing finds the stray.
            fs::remove_dir_all(site.object("expiry")).ok();
        }
    }
}

/// A batch with the result of a match that ended so many days ago, which dates the batch before it.
fn plant_batch(site: &Site, stream: u64, number: u64, days: u64, previous_unix_s: u64) -> PathBuf {
    let mut status = other(10 * stream + number).0;
    status.result.as_mut().unwrap().ended_unix_s = Some(days_ago(days));
    let (previous, events) = (json!(number.checked_sub(1)), json!([FeedEvent::Result { status }]));
    let batch = format!(
        r#"{{"previous":{previous},"previous_unix_s":{previous_unix_s},"events":{events}}}"#
    );
    site.plant(&format!("feed/0/{stream}/0/{number}.json"), batch)
}

async fn count_results(host: Host<'_>) -> usize {
    until("the feed can be read", async || host.feed().await.is_ok()).await;
    host.results().await.len()
}

#[tokio::test]
async fn a_batch_that_the_store_has_dated_too_early_stays_in_the_feed() {
    let site = Site::new().await;
    // Only its result dates the first stream, and only its head dates the one that a host writes.
    plant_batch(&site, 1, 0, 1, 0);
    let expired = plant_batch(&site, 2, 0, 20, 0);
    misdate(site.object("feed"));
    site.run(async |cell| {
        cell.host(1).offer(other(0)).await.unwrap();
        misdate(site.object("feed"));
        sweep_feed(&site).await;
        until("the old batch has expired", async || !expired.exists()).await;
        assert_eq!(count_results(cell.host(0)).await, 2);
    })
    .await;
}

#[tokio::test]
async fn a_batch_that_its_host_has_dated_too_late_stays_for_as_long_as_readers_would_wait_for_it() {
    let site = Site::new().await;
    plant_batch(&site, 1, 0, 20, 0);
    misdate(site.object("feed"));
    plant_batch(&site, 1, 1, 1, days_ago(20) + 100 * DAY_S);
    site.run(async |cell| {
        sweep_feed(&site).await;
        assert_eq!(count_results(cell.host(0)).await, 2);
    })
    .await;
}

#[tokio::test]
async fn a_store_that_takes_no_horizon_loses_its_old_replays_and_keeps_their_results() {
    let site = Site::new().await;
    site.run(async |cell| cell.host(0).add(3).await.unwrap()).await;
    let obstacle = site.plant("cells/0/horizon/begun", "");
    site.run_keeping([BRIEFLY; 3], async |_| {
        until("the replay has expired", async || !site.file("replay").exists()).await;
        site.await_sweep().await;
        assert!(site.file("json").exists(), "nothing would record that there was a result");
        fs::remove_file(obstacle).unwrap();
        until("the result has expired", async || !site.file("json").exists()).await;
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
    // No sweep can raise the horizon, so none deletes a result.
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
