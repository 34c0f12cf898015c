//! The replicas of a sealed group offer prefixes of one match, in any order.

use crate::cell::{
    Cell, Host, ID, bytes, in_a_cell, open_archives_that_keep, results, until, version,
};
use ironfield_protocol::api::{FeedEvent, MatchStatus, Phase};
use ironfield_protocol::{CellId, CutOff, CutOffReason};
use ironfield_server_archive::{Batch, Blob, Lookup, Name, Part, read_json};
use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

fn prefix(turns: u32, reason: CutOffReason) -> (MatchStatus, Blob) {
    let (mut status, replay) = version(turns);
    status.room.phase = Phase::CutOff;
    status.cut_off = Some(CutOff { turns, reason, ahead: vec![], confirming: vec![] });
    (status, replay)
}

async fn cut(host: &Host<'_>, turns: u32) -> anyhow::Result<()> {
    let (status, replay) = prefix(turns, CutOffReason::Sealed);
    host.archive().add_match(host, status, Some(replay)).await
}

/// The phase and the turns of the status that this host serves, once its replay is seen to agree.
async fn served(host: &Host<'_>) -> Lookup<(Phase, u32)> {
    let status: MatchStatus = match host.archive().find_match(host, ID, Part::Status).await {
        Lookup::Found(file) => read_json(file).await.unwrap(),
        Lookup::Absent => return Lookup::Absent,
        Lookup::Unreadable => return Lookup::Unreadable,
    };
    let replay = host.archive().find_match(host, ID, Part::Replay).await.found().unwrap();
    assert_eq!(bytes(&replay), bytes(&version(status.room.turns).1));
    Lookup::Found((status.room.phase, status.room.turns))
}

/// The turns of each `cut_off` event in host 0's part of the feed.
async fn announced(cell: &Cell) -> Vec<u32> {
    let (host, mut turns) = (cell.host(0), Vec::new());
    let store = host.archive().store();
    for stream in store.streams(CellId(0)).await.unwrap() {
        for number in store.batches(CellId(0), stream, 0, usize::MAX).await.unwrap() {
            let file = store.get(Name::Batch { stream, number }).await.unwrap().found().unwrap();
            for event in read_json::<Batch>(file).await.unwrap().cut_offs {
                let FeedEvent::CutOff { status } = event else { panic!("{event:?}") };
                turns.push(status.cut_off.unwrap().turns);
            }
        }
    }
    turns.sort_unstable();
    turns
}

#[tokio::test]
async fn a_longer_prefix_outranks_a_shorter_one_and_a_result_outranks_both() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        assert_eq!(served(&hosts[0]).await, Lookup::Absent);
        for (host, offered, best) in [(0, 5, 5), (1, 10, 10), (2, 9, 10)] {
            cut(&hosts[host], offered).await.unwrap();
            assert_eq!(served(&hosts[0]).await, Lookup::Found((Phase::CutOff, best)));
        }
        assert_eq!(announced(cell).await, [5, 10, 10]);
        assert_eq!(results(hosts[0].archive().store()).await, []);

        hosts[1].add(12).await.unwrap();
        cut(&hosts[2], 11).await.unwrap();
        assert_eq!(served(&hosts[0]).await, Lookup::Found((Phase::Ended, 12)));
        assert_eq!(announced(cell).await, [5, 10, 10]);
        assert!(hosts[0].path(Name::of_cut_off(ID, 5)[0]).exists());
    })
    .await;
}

#[tokio::test]
async fn a_prefix_is_not_served_while_silent_hosts_may_have_something_better() {
    in_a_cell(async |cell| {
        cut(&cell.host(0), 5).await.unwrap();
        *cell.silent.lock().unwrap() = [2].into();
        assert_eq!(served(&cell.host(0)).await, Lookup::Found((Phase::CutOff, 5)));
        *cell.silent.lock().unwrap() = [1, 2].into();
        assert_eq!(served(&cell.host(0)).await, Lookup::Unreadable);
        *cell.off.lock().unwrap() = [1, 2].into();
        assert_eq!(served(&cell.host(0)).await, Lookup::Found((Phase::CutOff, 5)));
    })
    .await;
}

#[tokio::test]
async fn a_prefix_does_not_pass_for_the_replay_of_a_result_whose_turns_are_lost() {
    in_a_cell(async |cell| {
        let host = cell.host(0);
        cut(&host, 5).await.unwrap();
        let status = MatchStatus { turns_lost: true, ..version(9).0 };
        host.archive().add_match(&host, status, None).await.unwrap();
        assert!(matches!(host.archive().find_match(&host, ID, Part::Replay).await, Lookup::Absent));
    })
    .await;
}

#[tokio::test]
async fn two_replicas_that_keep_the_same_turns_for_different_reasons_both_succeed() {
    in_a_cell(async |cell| {
        *cell.silent.lock().unwrap() = [1, 2].into();
        cut(&cell.host(0), 5).await.unwrap_err();
        *cell.silent.lock().unwrap() = [2].into();
        let hosts = [0, 1].map(|index| cell.host(index));
        let (status, replay) = prefix(5, CutOffReason::Ahead);
        let other = hosts[1].archive().add_match(&hosts[1], status, Some(replay));
        let (first, second) = tokio::join!(cut(&hosts[0], 5), other);
        assert!(first.is_ok() && second.is_ok(), "{first:?} {second:?}");
        assert_eq!(announced(cell).await, [5, 5]);
    })
    .await;
}

#[tokio::test]
async fn a_group_on_an_old_log_is_told_that_its_match_was_cut_off() {
    in_a_cell(async |cell| {
        let host = cell.host(0);
        cut(&cell.host(1), 5).await.unwrap();
        assert!(host.archive().complete_match(&host, ID, &[]).await.unwrap());
    })
    .await;
}

#[tokio::test]
async fn a_cut_off_is_copied_to_a_host_that_missed_it_and_mended_when_it_is_wrong() {
    in_a_cell(async |cell| {
        cut(&cell.host(0), 4).await.unwrap();
        *cell.silent.lock().unwrap() = [2].into();
        cut(&cell.host(0), 5).await.unwrap();
        cell.silent.lock().unwrap().clear();
        for (shorter, name) in Name::of_cut_off(ID, 4).into_iter().zip(Name::of_cut_off(ID, 5)) {
            let (host, good) = (cell.host(2), fs::read(cell.host(0).path(name)).unwrap());
            let is_good = async || fs::read(host.path(name)).is_ok_and(|file| file == good);
            until("the copy is made", is_good).await;
            fs::copy(host.path(shorter), host.path(name)).unwrap();
            assert_eq!(served(&host).await, Lookup::Found((Phase::CutOff, 5)));
            until("the copy is mended", is_good).await;
        }
    })
    .await;
}

#[tokio::test]
async fn nothing_expires_before_a_cut_off_that_it_outranks() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    let [result, long, short] =
        [[Name::Replay(ID), Name::Status(ID)], Name::of_cut_off(ID, 9), Name::of_cut_off(ID, 5)];
    let set_date = |cell: &Cell, date| {
        for path in [1, 2].iter().flat_map(|&it| short.map(|name| cell.host(it).path(name))) {
            fs::File::open(path).unwrap().set_modified(date).unwrap();
        }
    };
    Cell::run(root, async |cell| {
        cell.silent.lock().unwrap().insert(0);
        cut(&cell.host(1), 5).await.unwrap();
        cut(&cell.host(1), 9).await.unwrap();
        cell.host(1).add(12).await.unwrap();
        set_date(cell, SystemTime::now() + Duration::from_secs(3600));
    })
    .await;
    Cell::run_after_sweeps(root, async |cell| {
        assert_eq!(served(&cell.host(0)).await, Lookup::Found((Phase::Ended, 12)));
        assert!(cell.host(1).path(long[1]).exists());
        until("host 0 has its copies", async || cell.is_well()).await;
        set_date(cell, UNIX_EPOCH);
        for name in short {
            fs::File::open(cell.host(0).path(name)).unwrap().set_modified(UNIX_EPOCH).unwrap();
        }
        let is_left = |&name: &Name| (0..3).any(|index| cell.host(index).path(name).exists());
        until("all have expired", async || ![result, long, short].concat().iter().any(is_left))
            .await;
    })
    .await;
}

#[tokio::test]
async fn a_match_is_unlikely_to_be_archived_only_if_the_silent_hosts_cannot_have_every_copy() {
    in_a_cell(async |cell| {
        let host = cell.host(0);
        *cell.silent.lock().unwrap() = [1, 2].into();
        assert!(!host.archive().is_unlikely_to_have(&host, ID).await);
        *cell.silent.lock().unwrap() = [2].into();
        assert!(host.archive().is_unlikely_to_have(&host, ID).await);
        let (status, replay) = version(5);
        host.archive().add_match(&host, status, Some(replay)).await.unwrap();
        assert!(!host.archive().is_unlikely_to_have(&host, ID).await);
    })
    .await;
}

#[tokio::test]
async fn a_cut_off_that_missed_a_sweep_is_not_served_in_place_of_its_expired_result() {
    let root = tempfile::tempdir().unwrap();
    let archives = open_archives_that_keep(root.path(), Duration::from_secs(30 * 24 * 3600));
    Cell::run_with(root.path(), archives, async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        cut(&hosts[0], 5).await.unwrap();
        assert_eq!(served(&hosts[1]).await, Lookup::Found((Phase::CutOff, 5)));
        hosts[0].add(12).await.unwrap();
        let [result, cut_off] = [[Name::Replay(ID), Name::Status(ID)], Name::of_cut_off(ID, 5)];
        let names = [result, cut_off].concat();
        let paths =
            Vec::from_iter(hosts.iter().flat_map(|host| names.iter().map(|&it| host.path(it))));
        until("all have their copies", async || paths.iter().all(|it| it.exists())).await;
        paths.iter().for_each(|it| fs::File::open(it).unwrap().set_modified(UNIX_EPOCH).unwrap());
        let swept = paths.iter().filter(|it| !cut_off.map(|name| hosts[0].path(name)).contains(it));
        swept.for_each(|it| fs::remove_file(it).unwrap());
        for host in &hosts {
            for part in [Part::Status, Part::Replay] {
                let find = || host.archive().find_match(host, ID, part);
                until("it counts as expired", async || matches!(find().await, Lookup::Absent))
                    .await;
            }
        }
    })
    .await;
}

/// A known issue. Nothing is left to show that the match had a result.
#[tokio::test]
#[should_panic(expected = "it is served as cut off")]
async fn a_cut_off_that_turns_up_after_its_result_has_expired_is_not_served() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    Cell::run(root, async |cell| cell.host(0).add(12).await.unwrap()).await;
    Cell::run_after_sweeps(root, async |cell| {
        let is_left = |name| (0..3).any(|index| cell.host(index).path(name).exists());
        let result = [Name::Replay(ID), Name::Status(ID)];
        until("the result has expired", async || !result.into_iter().any(is_left)).await;
    })
    .await;
    Cell::run(root, async |cell| {
        cut(&cell.host(2), 5).await.unwrap();
        assert_eq!(served(&cell.host(0)).await, Lookup::Absent, "it is served as cut off");
    })
    .await;
}
