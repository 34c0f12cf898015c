//! The replicas of a sealed group offer prefixes of one match, in any order.

use crate::rig::*;
use ironfield_protocol::CutOffReason;
use ironfield_protocol::api::{FeedEvent, MatchStatus, Phase};
use ironfield_server_archive::{Attachments, Blob, Lookup, Part, read_json};
use serde_json::json;
use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

fn prefix(turns: u32, reason: CutOffReason) -> (MatchStatus, Blob) {
    let (mut status, replay) = version(turns);
    let cut_off = json!({ "turns": turns, "reason": reason, "ahead": [], "confirming": [] });
    (status.room.phase, status.cut_off) = (Phase::CutOff, serde_json::from_value(cut_off).unwrap());
    (status, replay)
}

async fn cut(host: &Host<'_>, turns: u32) -> anyhow::Result<()> {
    host.offer(prefix(turns, CutOffReason::Sealed)).await
}

async fn status(host: &Host<'_>) -> Lookup<MatchStatus> {
    match host.archive().find_match(host, ID, Part::Status).await.unwrap() {
        Lookup::Found(file) => Lookup::Found(read_json(file).await.unwrap()),
        Lookup::Absent => Lookup::Absent,
        Lookup::Unreadable => Lookup::Unreadable,
    }
}

/// The phase and the turns of the status that this host serves, once its replay is seen to agree.
async fn served(host: &Host<'_>) -> (Phase, u32) {
    let room = status(host).await.found().unwrap().room;
    let replay = host.archive().find_match(host, ID, Part::Replay).await.unwrap().found().unwrap();
    assert_eq!(bytes(&replay), bytes(&version(room.turns).1));
    (room.phase, room.turns)
}

/// The turns of each `cut_off` event in the feed.
async fn announced(cell: &Cell<'_>) -> Vec<u32> {
    let turns = |event| match event {
        FeedEvent::CutOff { status } => Some(status.cut_off.unwrap().turns),
        _ => None,
    };
    let mut all = Vec::from_iter(cell.host(0).feed().await.unwrap().into_iter().filter_map(turns));
    all.sort_unstable();
    all
}

#[tokio::test]
async fn a_longer_prefix_outranks_a_shorter_one_and_a_result_outranks_both() {
    in_a_cell(async |cell| {
        let hosts = cell.hosts();
        assert_eq!(status(&hosts[0]).await, Lookup::Absent);
        for (host, offered, best) in [(0, 5, 5), (1, 10, 10), (2, 9, 10)] {
            cut(&hosts[host], offered).await.unwrap();
            assert_eq!(served(&hosts[0]).await, (Phase::CutOff, best));
        }
        assert_eq!(announced(cell).await, [5, 10, 10]);
        assert_eq!(hosts[0].results().await, []);

        hosts[1].add(12).await.unwrap();
        cut(&hosts[2], 11).await.unwrap();
        assert_eq!(served(&hosts[0]).await, (Phase::Ended, 12));
        assert_eq!(announced(cell).await, [5, 10, 10]);
        assert!(cell.site.cut_off(5)[0].exists());
    })
    .await;
}

#[tokio::test]
async fn a_prefix_is_not_served_in_place_of_a_result_that_is_damaged_or_was_lost_in_a_restore() {
    in_a_cell(async |cell| {
        cut(&cell.host(0), 5).await.unwrap();
        cell.site.back_up();
        cell.host(0).add(9).await.unwrap();
        fs::write(cell.site.file("json"), "rot").unwrap();
        assert_eq!(status(&cell.host(0)).await, Lookup::Unreadable);
        cell.site.restore();
        assert_eq!(status(&cell.host(0)).await, Lookup::Unreadable);
    })
    .await;
}

#[tokio::test]
async fn a_prefix_does_not_pass_for_the_replay_of_a_result_whose_turns_are_lost() {
    in_a_cell(async |cell| {
        let host = cell.host(0);
        cut(&host, 5).await.unwrap();
        let status = MatchStatus { turns_lost: true, ..version(9).0 };
        host.archive().add_match(status, None, Attachments::new()).await.unwrap();
        let replay = host.archive().find_match(&host, ID, Part::Replay).await;
        assert!(matches!(replay, Ok(Lookup::Absent)));
    })
    .await;
}

#[tokio::test]
async fn two_replicas_that_keep_the_same_turns_for_different_reasons_both_succeed() {
    in_a_cell(async |cell| {
        let hosts = cell.hosts();
        let other = hosts[1].offer(prefix(5, CutOffReason::Ahead));
        tokio::try_join!(cut(&hosts[0], 5), other).unwrap();
        assert_eq!(announced(cell).await, [5, 5]);
    })
    .await;
}

#[tokio::test]
async fn a_group_on_an_old_log_is_told_that_its_match_was_cut_off() {
    in_a_cell(async |cell| {
        cut(&cell.host(1), 5).await.unwrap();
        assert!(cell.host(0).archive().complete_match(ID).await.unwrap());
    })
    .await;
}

#[tokio::test]
async fn nothing_expires_before_a_cut_off_that_it_outranks() {
    let site = Site::new().await;
    let (long, short) = (site.cut_off(9), site.cut_off(5));
    site.run(async |cell| {
        cut(&cell.host(1), 5).await.unwrap();
        cut(&cell.host(1), 9).await.unwrap();
        cell.host(1).add(12).await.unwrap();
    })
    .await;
    short.iter().for_each(|it| set_date(it, SystemTime::now() + Duration::from_secs(3600)));
    site.run_keeping([BRIEFLY; 3], async |cell| {
        site.await_sweep().await;
        assert_eq!(served(&cell.host(0)).await, (Phase::Ended, 12));
        assert!(long[1].exists());
        short.iter().for_each(|it| set_date(it, UNIX_EPOCH));
        let all = [[site.file("replay"), site.file("json")], long, short].concat();
        until("all have expired", async || !all.iter().any(|it| it.exists())).await;
    })
    .await;
}

/// A cut-off of the match, which was created at this time.
fn prefix_from(created: SystemTime) -> (MatchStatus, Blob) {
    let (mut status, replay) = prefix(5, CutOffReason::Sealed);
    let created_unix_s = created.duration_since(UNIX_EPOCH).unwrap().as_secs();
    status.result.as_mut().unwrap().created_unix_s = Some(created_unix_s);
    (status, replay)
}

#[tokio::test]
async fn a_cut_off_that_turns_up_after_its_result_has_expired_says_that_there_may_have_been_one() {
    let (site, created) = (Site::new().await, SystemTime::now());
    site.run(async |cell| cell.host(0).add(12).await.unwrap()).await;
    site.run_keeping([BRIEFLY; 3], async |_| {
        until("the result has expired", async || !site.file("json").exists()).await;
    })
    .await;
    // The retention has been lifted since, so only the store remembers the sweep.
    site.run(async |cell| {
        cell.host(2).offer(prefix_from(created)).await.unwrap();
        let status = status(&cell.host(0)).await.found().expect("its turns are kept");
        assert!(status.cut_off.as_ref().unwrap().may_have_had_result, "it passes for the end");
        assert!(cell.host(1).feed().await.unwrap().contains(&FeedEvent::CutOff { status }));
    })
    .await;
}

#[tokio::test]
async fn a_cut_off_of_a_match_from_after_the_horizon_had_no_result() {
    in_a_cell(async |cell| {
        let yesterday = UNIX_EPOCH.elapsed().unwrap().as_secs() - 24 * 3600;
        cell.site.plant(&format!("cells/0/horizon/begun/{yesterday}"), "");
        cell.host(2).offer(prefix_from(SystemTime::now())).await.unwrap();
        assert!(!status(&cell.host(0)).await.found().unwrap().cut_off.unwrap().may_have_had_result);
    })
    .await;
}
