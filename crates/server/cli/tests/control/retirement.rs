//! Retiring a cell by the runbook, and every short cut that would lose a replay or a result.

use crate::archive::{HASTY, plan_s3, start_s3};
use crate::archive_faults::objects;
use crate::archive_place::restart;
use crate::cells::{await_cells, init, join, start_etcd};
use crate::desyncs::leave_evidence_aside;
use crate::lab::{Lab, text, until};
use crate::openapi::Api;
use crate::search::{Page, labels};
use crate::upgrades::await_format;
use ironfield_loadtest::cluster::{ChildGuard, disk};
use ironfield_protocol::api::{FeedEvent, FeedPage, MatchPage, ProblemCode};
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, MatchId};
use serde_json::json;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

const LEAVING: [u32; 3] = [21, 22, 23];

/// Cells 1 and 2. `flags` are for the hosts of cell 1, and `STORE` in them is the URL of the lab's store.
pub fn two_cells(flags: &str) -> (Lab, ChildGuard) {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let (etcd, flags) = (start_etcd(&lab, "etcd", ports), flags.replace("STORE", &lab.store.url()));
    lab.store.restart().unwrap();
    for id in [11, 12, 13] {
        lab.plan(id, "host", &format!("--etcd http://{} --cell 1 {flags}", ports[0]));
        lab.start(id);
    }
    LEAVING.into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    init(&lab, 11);
    [11, 12, 21, 22, 23].into_iter().for_each(|id| await_cells(&lab, id, 2));
    (lab, etcd)
}

#[track_caller]
fn assert_refused(lab: &Lab, command: &str, words: &str) {
    let output = lab.run(11, command);
    assert!(!output.status.success() && text(&output).contains(words), "{}", text(&output));
}

fn close(lab: &Lab) {
    until("the cell is empty", || {
        lab.run(11, "admin close-cell 2 --forget-keys").status.success().then_some(())
    });
}

pub fn close_and_stop(lab: &mut Lab) {
    close(lab);
    LEAVING.into_iter().for_each(|id| lab.kill(id));
}

fn feed(lab: &Lab, query: &str) -> (Vec<MatchId>, String) {
    let page: FeedPage = until("a page", || lab.api(12).try_get(&format!("/v1/feed?{query}")));
    let result = |event| match event {
        FeedEvent::Result { status } => Some(status.id),
        _ => None,
    };
    (page.events.into_iter().filter_map(result).collect(), page.cursor)
}

#[test]
fn a_cell_is_retired_only_once_it_has_archived_every_match_and_its_heir_serves_them() {
    let (mut lab, _etcd) = two_cells("");
    let api = lab.api(11);
    let id = api.create("last", json!({ "cell": 2 })).status.id;
    let ((_, heirs_cursor), (_, cursor)) = (feed(&lab, "cell=1"), feed(&lab, "cell=2"));
    assert_eq!(labels(&api, "").len(), 1);
    LEAVING.into_iter().for_each(|id| lab.kill(id));
    assert_eq!(api.call("GET /v1/search").json::<Page>().incomplete_cells, [2]);
    assert_refused(&lab, "admin retire-cell 2", "may hold matches");
    LEAVING.into_iter().for_each(|id| lab.start(id));
    LEAVING.into_iter().for_each(|id| lab.await_members(id, 3));

    assert_refused(&lab, "admin close-cell 2", "holds 1 match");
    assert_eq!(api.create("last", json!({ "cell": 2 })).status.id, id, "a retry still works");
    let mut made = (0..12).map(|key| lab.api(21).create(&key.to_string(), json!({})).status.id);
    assert!(made.all(|id| id.cell() == CellId(1)));
    let named = api.post("/v1/matches", json!({ "cell": 2 }));
    named.assert_refused(503, ProblemCode::Overloaded, "closed");
    lab.run_ok(11, "admin close-cell 2 --undo");
    let second = api.create("second", json!({ "cell": 2 })).status.id;

    LEAVING.into_iter().for_each(|host| lab.switch(host, "archive_down on"));
    for id in [id, second] {
        api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    }
    assert_refused(&lab, "admin close-cell 2", "wait for the archive");
    LEAVING.into_iter().for_each(|host| lab.switch(host, "archive_down off"));
    close_and_stop(&mut lab);
    lab.run_ok(11, "admin retire-cell 2");
    await_cells(&lab, 12, 1);

    // A backend may go on with the retired cell's feed, or read only the cells that are listed.
    for query in [format!("cell=2&cursor={cursor}"), format!("cell=1&cursor={heirs_cursor}")] {
        let (results, cursor) = feed(&lab, &query);
        assert!(results.contains(&id) && results.contains(&second), "{query}: {results:?}");
        assert_eq!(feed(&lab, &format!("{}&cursor={cursor}", &query[..6])).0, []);
    }
    lab.api(12).call(&format!("GET /v1/matches/{id}/replay")).bytes();
    let found = ["cell=2", "over=true", "limit=5"].map(|query| labels(&api, query).len());
    assert_eq!(found, [2, 2, 14]);
    let unknown = MatchId::new(CellId(2), id.group(), 1);
    assert_eq!(lab.api(12).call(&format!("GET /v1/matches/{unknown}")).status, 404);
    // An order about one of its matches is answered as for any that has ended.
    let order = |(verb, body)| lab.api(12).post(&format!("/v1/matches/{id}/{verb}"), body).status;
    let orders = [("end", json!({})), ("pause", json!({})), ("passes", json!({ "seat": 0 }))];
    assert_eq!(orders.map(order), [200, 409, 409]);
}

#[test]
fn a_cell_that_has_only_a_copy_of_the_archive_inherits_it_only_if_loss_is_accepted() {
    let (mut lab, _etcd) = two_cells("--archive=STORE/other");
    let id = lab.api(11).create("last", json!({ "cell": 2 })).status.id;
    lab.api(11).call(&format!("POST /v1/matches/{id}/end")).bytes();
    close(&lab);
    for section in ["replays", "feed", "cells"] {
        let [from, to] =
            ["", "other/"].map(|it| lab.store.objects().join(format!("{it}{section}/2")));
        std::fs::create_dir_all(to.parent().unwrap()).unwrap();
        disk::copy(&from, &to).unwrap();
    }
    close_and_stop(&mut lab);
    assert_refused(&lab, "admin retire-cell 2", "does not share the archive");
    lab.run_ok(11, "admin retire-cell 2 --accept-loss");
    await_cells(&lab, 12, 1);
    assert!(feed(&lab, "cell=2").0.contains(&id));
}

#[test]
fn an_heir_expires_what_it_has_inherited_by_the_retired_cells_retention() {
    let (mut lab, _etcd) = two_cells("--retention-days 0.00005");
    for id in LEAVING {
        lab.kill(id);
        lab.server(id).arguments.push("--retention-days=0.0003".into());
        lab.start(id);
        lab.await_members(id, 3);
    }
    let began = Instant::now();
    let id = lab.api(11).create("last", json!({ "cell": 2 })).status.id;
    lab.api(11).call(&format!("POST /v1/matches/{id}/end")).bytes();
    close_and_stop(&mut lab);
    assert_refused(&lab, "admin retire-cell 2", "less long");
    let replay = lab.store.objects().join(format!("replays/2/{}/{id}.replay", id.group()));
    assert!(replay.exists());
    lab.run_ok(11, "admin retire-cell 2 --accept-loss");
    until("the replay has expired", || (!replay.exists()).then_some(()));
    // That retention is 26 s, and dates are whole seconds. A busy machine can only make the replay last longer.
    assert!(began.elapsed() >= Duration::from_secs(24), "it went by the heir's retention");
}

#[test]
fn an_heir_that_has_changed_since_the_cell_was_closed_is_refused() {
    let (mut lab, _etcd) = two_cells("");
    close_and_stop(&mut lab);
    lab.kill(13);
    lab.server(13).arguments.push("--retention-days=30".into());
    lab.start(13);
    until("the order is refused for the retention", || {
        let output = lab.run(11, "admin retire-cell 2");
        assert!(!output.status.success(), "the cell was retired");
        text(&output).contains("less long").then_some(())
    });
}

#[test]
fn a_cell_is_not_closed_while_a_group_may_be_gone_without_a_trace() {
    let (mut lab, _etcd) = two_cells("");
    let id = lab.api(11).create("gone", json!({ "cell": 2 })).status.id;
    lab.api(11).call(&format!("POST /v1/matches/{id}/end")).bytes();
    close_and_stop(&mut lab);
    for id in LEAVING {
        std::fs::remove_dir_all(lab.path(&format!("data-{id}/wal"))).unwrap();
        lab.start(id);
    }
    until("it asks for the order", || {
        lab.run(21, "admin init");
        let output = lab.run(11, "admin close-cell 2");
        assert!(!output.status.success(), "it has closed");
        text(&output).contains("accept-damage --untraced").then_some(())
    });
    until("it is accepted, and the cell is empty", || {
        lab.run(21, "admin accept-damage --untraced");
        lab.run(11, "admin close-cell 2").status.success().then_some(())
    });
}

/// Such a host leaves the same record and tokens as one that was told to forget the keys, but it never checks in.
#[test]
fn a_cell_that_a_host_of_0_3_may_have_closed_is_retired_only_once_its_keys_have_expired() {
    let (mut lab, _etcd) = two_cells("");
    close_and_stop(&mut lab);
    let files = |folder| disk::files(&lab.store.objects().join("cells/2").join(folder));
    let of_host_23 = |it: &PathBuf| it.file_name().unwrap().to_string_lossy().starts_with("23.");
    files("hosts").into_iter().filter(of_host_23).for_each(|it| std::fs::remove_file(it).unwrap());
    let date_back = |minutes: u64| {
        let date = SystemTime::now() - Duration::from_secs(60 * minutes);
        for token in files("tokens") {
            std::fs::File::open(token).unwrap().set_modified(date).unwrap();
        }
    };
    for minutes in [0, 50] {
        date_back(minutes);
        assert_refused(&lab, "admin retire-cell 2", "does not wait for idempotency keys");
    }
    date_back(61);
    lab.run_ok(11, "admin retire-cell 2");
}

#[test]
fn two_cells_that_are_closed_at_once_leave_one_open() {
    let ((lab, _etcd), start) = (two_cells(""), std::sync::Barrier::new(2));
    let order = |method: &str, cell: u32| {
        let api = lab.api(10 * cell + 1);
        start.wait();
        api.call(&format!("{method} /v1/cells/{cell}/close")).status
    };
    let to_both = |method| {
        std::thread::scope(|scope| {
            [1, 2].map(|cell| scope.spawn(move || order(method, cell))).map(|it| it.join().unwrap())
        })
    };
    for _ in 0..5 {
        to_both("POST");
        assert_ne!(to_both("DELETE"), [200, 200], "both were closed");
    }
}

#[test]
fn the_retry_of_an_interrupted_create_puts_no_match_in_a_cell_that_was_found_empty() {
    let (lab, _etcd) = two_cells("");
    let create = |api: &Api, key: u64| {
        api.unchecked("POST /v1/matches", Some(&key.to_string()), r#"{"cell": 2}"#.into())
    };
    let (api, mut hasty) = (lab.api(21), lab.api(21));
    api.create("first", json!({ "cell": 2 }));
    let began = Instant::now();
    api.create("second", json!({ "cell": 2 }));
    let step = began.elapsed().min(Duration::from_millis(100)) / 100;
    // Some of these hang up once the key is tied, and before the match is made.
    for key in 0..150 {
        let patience = step * key as u32;
        hasty.http = reqwest::blocking::Client::builder().timeout(patience).build().unwrap();
        create(&hasty, key);
    }
    let live = || until("a list", || api.try_get::<MatchPage>("/v1/matches?cell=2")).matches;
    until("the cell is empty", || {
        live().iter().for_each(|it| drop(api.call(&format!("POST /v1/matches/{}/end", it.id))));
        lab.run(11, "admin close-cell 2 --forget-keys").status.success().then_some(())
    });
    (0..150).for_each(|key| drop(create(&api, key).unwrap()));
    assert_eq!(live().len(), 0);
}

#[test]
fn a_cell_is_not_retired_to_an_heir_that_does_not_speak_its_format() {
    let (mut lab, _etcd) = two_cells("--format-max=3");
    await_format(&lab, LEAVING.into_iter(), Format::NEWEST);
    until("it names the upgrade", || {
        let output = lab.run(21, "admin close-cell 2");
        assert!(!output.status.success());
        text(&output).contains("until every node is upgraded").then_some(())
    });
    for id in [11, 12, 13] {
        lab.kill(id);
        lab.server(id).arguments.retain(|it| it != "--format-max=3");
        lab.start(id);
    }
    close_and_stop(&mut lab);
    lab.run_ok(11, "admin retire-cell 2");
}

#[test]
fn a_cell_is_not_closed_while_its_readers_wait_for_a_missing_batch() {
    let (lab, _etcd) = two_cells("");
    // With more matches than hosts, some stream has a second batch, which names the first.
    for key in ["a", "b", "c", "d"] {
        let id = lab.api(21).create(key, json!({ "cell": 2 })).status.id;
        lab.api(21).call(&format!("POST /v1/matches/{id}/end")).bytes();
        until("it is in the feed", || feed(&lab, "cell=2").0.contains(&id).then_some(()));
    }
    close(&lab);
    let is_second = |it: &PathBuf| it.starts_with("./feed/2") && it.ends_with("0/1.json");
    let second = objects(&lab.store.objects()).into_keys().find(is_second).unwrap();
    std::fs::remove_file(lab.store.objects().join(second.with_file_name("0.json"))).unwrap();
    until("health names the batch", || {
        lab.api(21).call("GET /v1/feed?cell=2");
        text(&lab.run(21, "admin health")).contains("cannot find batches").then_some(())
    });
    assert_refused(&lab, "admin close-cell 2", "feed");
}

#[test]
fn a_cell_is_not_closed_while_a_host_has_evidence_that_the_archive_lacks() {
    let (lab, _etcd) = two_cells("");
    let state = leave_evidence_aside(&lab, 21, 2, "store/archive");
    until("the evidence keeps the cell open", || {
        text(&lab.run(11, "admin close-cell 2")).contains("evidence").then_some(())
    });
    assert_refused(&lab, "admin close-cell 2", "may not be stopped yet");
    std::fs::remove_dir(&state).unwrap();
    close(&lab);
    assert!(state.is_file());
}

/// Cells 1 and 2 in one bucket, and a match of cell 2 that has ended.
fn two_cells_in_a_bucket() -> (Lab, [ChildGuard; 2], MatchId) {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let servers = [start_s3(&lab, address), start_etcd(&lab, "etcd", ports)];
    for id in [11, 12, 13].into_iter().chain(LEAVING) {
        let cell = format!("--etcd http://{} --cell {}", ports[0], id / 10);
        lab.plan(id, "host", &format!("{cell} {HASTY} --archive s3://bucket"));
        lab.start(id);
    }
    init(&lab, 11);
    [11, 12, 21, 22, 23].into_iter().for_each(|id| await_cells(&lab, id, 2));
    let id = lab.api(21).create("last", json!({ "cell": 2 })).status.id;
    lab.api(21).call(&format!("POST /v1/matches/{id}/end")).bytes();
    (lab, servers, id)
}

#[test]
fn an_heir_misses_a_last_batch_that_vanished_before_anybody_read_it() {
    let (mut lab, _servers, id) = two_cells_in_a_bucket();
    close_and_stop(&mut lab);
    std::fs::rename(lab.path("s3/bucket/feed/2"), lab.path("lost")).unwrap();
    lab.run_ok(11, "admin retire-cell 2");
    until("health names the batch", || {
        let page = lab.api(12).try_get::<FeedPage>("/v1/feed?cell=2");
        assert!(page.is_none(), "the cursor passed a missing batch");
        text(&lab.run(11, "admin health")).contains("cannot find batches").then_some(())
    });
    std::fs::rename(lab.path("lost"), lab.path("s3/bucket/feed/2")).unwrap();
    assert!(feed(&lab, "cell=2").0.contains(&id));
}

/// Closes cell 2, and moves it to the prefix `new`, short of `accept-archive`.
fn close_and_copy(lab: &mut Lab) {
    close(lab);
    LEAVING.into_iter().for_each(|host| restart(lab, host, "s3://bucket/new"));
    for section in ["replays", "feed"] {
        let [from, to] = ["s3/bucket", "s3/bucket/new"].map(|it| lab.path(it).join(section));
        std::fs::create_dir_all(&to).unwrap();
        disk::copy(&from.join("2"), &to.join("2")).unwrap();
    }
}

fn accept_archive(lab: &Lab) {
    until("it is accepted", || lab.run(21, "admin accept-archive").status.success().then_some(()));
}

#[test]
fn a_cell_that_has_moved_its_archive_since_it_was_closed_is_not_retired() {
    let (mut lab, _servers, _) = two_cells_in_a_bucket();
    close_and_copy(&mut lab);
    accept_archive(&lab);
    LEAVING.into_iter().for_each(|id| lab.kill(id));
    assert_refused(&lab, "admin retire-cell 2", "run `close-cell`");
}

#[test]
fn a_cell_that_has_lengthened_its_retention_since_it_was_closed_is_not_retired() {
    let (mut lab, _etcd) = two_cells("--retention-days=30");
    for id in LEAVING {
        lab.kill(id);
        lab.server(id).arguments.push("--retention-days=30".into());
        lab.start(id);
        lab.await_members(id, 3);
    }
    close(&lab);
    lab.kill(22);
    lab.server(22).arguments.pop();
    lab.start(22);
    let log = || std::fs::read_to_string(lab.path("node-22.log")).unwrap();
    until("the closing is void", || log().contains("run `close-cell` again").then_some(()));
    LEAVING.into_iter().for_each(|id| lab.kill(id));
    assert_refused(&lab, "admin retire-cell 2", "run `close-cell`");
}

#[test]
fn accepting_a_cells_loss_does_not_shorten_the_life_of_its_replays() {
    let (mut lab, _etcd) = two_cells("--retention-days 0.00005");
    let replay_in = |lab: &Lab, cell: u32, key: &str| {
        let id = lab.api(11).create(key, json!({ "cell": cell })).status.id;
        lab.api(11).call(&format!("POST /v1/matches/{id}/end")).bytes();
        let replay = lab.store.objects().join(format!("replays/{cell}/{}/{id}.replay", id.group()));
        until("it is archived", || replay.exists().then_some(()));
        replay
    };
    let inherited = replay_in(&lab, 2, "last");
    LEAVING.into_iter().for_each(|id| lab.kill(id));
    lab.run(11, "admin retire-cell 2 --accept-loss");
    // The sweep that takes the first has ended by the time that the second is due.
    for key in ["first", "second"] {
        let own = replay_in(&lab, 1, key);
        until("the heir's own has expired", || (!own.exists()).then_some(()));
        assert!(inherited.exists(), "the heir has deleted the replay");
    }
}

#[test]
fn a_cell_is_not_stopped_while_it_has_the_keys_of_its_matches() {
    let (mut lab, _etcd) = two_cells("");
    let api = lab.api(11);
    let create = |key: u32| api.create(&key.to_string(), json!({})).status.id;
    let (key, id) = (0..).map(|key| (key, create(key))).find(|it| it.1.cell().0 == 2).unwrap();
    api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    until("only the keys are left", || {
        let output = lab.run(11, "admin close-cell 2");
        assert!(!output.status.success(), "a retry could make a second match");
        text(&output).contains("idempotency keys").then_some(())
    });
    assert_eq!(create(key), id);
    LEAVING.into_iter().for_each(|id| lab.kill(id));
    assert_refused(&lab, "admin retire-cell 2", "run `close-cell`");
}

#[test]
fn a_cell_that_has_only_the_keys_of_other_cells_matches_is_retired_and_they_still_hold() {
    let (mut lab, _etcd) = two_cells("");
    until("the cell is empty", || lab.run(11, "admin close-cell 2").status.success().then_some(()));
    let api = lab.api(21);
    let create = |api: &Api, key: u32| api.create(&key.to_string(), json!({})).status.id;
    let ids = Vec::from_iter((0..16).map(|key| create(&api, key)));
    until("the cell is empty", || lab.run(11, "admin close-cell 2").status.success().then_some(()));
    LEAVING.into_iter().for_each(|id| lab.kill(id));
    lab.run_ok(11, "admin retire-cell 2");
    await_cells(&lab, 11, 1);
    assert_eq!(Vec::from_iter((0..16).map(|key| create(&lab.api(11), key))), ids);
}
