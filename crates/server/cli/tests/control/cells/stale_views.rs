//! What nodes answer while they, or etcd, have yet to hear of a change of cells.

use super::{await_cells, init, start_etcd};
use crate::forged_records::Intruder;
use crate::hung_watches::path_with_hung_watches;
use crate::lab::{Lab, text, until};
use crate::openapi::Answer;
use crate::search::{Page, labels};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ironfield_loadtest::cluster::ChildGuard;
use ironfield_protocol::api::{Created, FeedPage, MatchPage, ProblemCode};
use ironfield_protocol::{CellId, Digest, MatchId};
use serde_json::{Value, json};
use std::net::SocketAddr;

/// Starts the hosts `10 * cell + 1` to `10 * cell + 3`.
fn start_cell(lab: &mut Lab, cell: u32, etcd: SocketAddr, flags: &str) {
    let flags = format!("--etcd=http://{etcd} --cell {cell} --linger-s 0.2 {flags}");
    for id in 10 * cell + 1..=10 * cell + 3 {
        lab.plan(id, "host", &flags);
        lab.start(id);
    }
}

/// Cells 1, 2 and so on, each with its flags, and etcd's addresses.
fn league(cells: &[&str]) -> (Lab, ChildGuard, [SocketAddr; 2]) {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let etcd = start_etcd(&lab, "etcd", ports);
    (1..).zip(cells).for_each(|(cell, flags)| start_cell(&mut lab, cell, ports[0], flags));
    init(&lab, 11);
    lab.servers.keys().for_each(|&id| await_cells(&lab, id, cells.len()));
    lab.servers.keys().for_each(|&id| lab.await_members(id, 3));
    (lab, etcd, ports)
}

fn restart_cut_off_from_etcd(lab: &mut Lab, id: u32) {
    let nowhere = format!("--etcd=http://{}", lab.ports.claim().unwrap());
    lab.kill(id);
    *lab.server(id).arguments.iter_mut().find(|it| it.starts_with("--etcd=")).unwrap() = nowhere;
    lab.start(id);
}

fn await_saved_contact(lab: &Lab, id: u32, contact: u32) {
    until("the record is on disk", || {
        let saved = std::fs::read_to_string(lab.path(&format!("data-{id}/registry"))).ok()?;
        saved.split_once("\"cells\"")?.1.contains(&lab.url(contact)).then_some(())
    });
}

fn create_once(lab: &Lab, node: u32, key: u32, body: &Value) -> Answer {
    let (api, key) = (lab.api(node), key.to_string());
    until("it answers", || api.try_send("POST /v1/matches", Some(&key), body.to_string().into()))
}

fn archive(lab: &Lab, id: MatchId) {
    lab.api(11).call(&format!("POST /v1/matches/{id}/end")).bytes();
    lab.api(11).status_once(id, |status| status.replicas.is_empty());
}

#[test]
fn a_lone_cell_that_has_read_etcd_and_is_not_yet_listed_makes_no_second_match() {
    let mut lab = Lab::new(false).with_cell("--region eu");
    let body = json!({ "region": "eu" });
    (0..16).for_each(|key| _ = lab.api(1).create(&key.to_string(), body.clone()));
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let _etcd = start_etcd(&lab, "etcd", ports);
    start_cell(&mut lab, 1, ports[0], "--region eu");
    lab.await_members(11, 3);
    let read_only = path_with_hung_watches(ports[0], usize::MAX);
    lab.kill(3);
    lab.server(3).arguments.push(format!("--etcd=http://{read_only}"));
    lab.start(3);
    await_cells(&lab, 3, 2);
    (0..16).for_each(|key| assert_eq!(create_once(&lab, 3, key, &body).status, 503));
}

#[test]
fn creates_at_a_cell_that_etcd_never_lists_stop_no_other_cell() {
    let (mut lab, _etcd, ports) = league(&[""]);
    start_cell(&mut lab, 2, path_with_hung_watches(ports[0], usize::MAX), "");
    lab.await_problem(21, "yet to be written");
    create_once(&lab, 21, 0, &json!({ "cell": 1 }));
    create_once(&lab, 21, 1, &json!({}));
    create_once(&lab, 11, 2, &json!({})).bytes();
}

#[test]
fn a_cell_of_which_no_record_is_left_is_named_and_can_be_retired() {
    let (mut lab, etcd, ports) = league(&["--region eu"; 2]);
    let body = json!({ "region": "eu" });
    let mut made = (100..).map(|key: u32| lab.api(11).create(&key.to_string(), body.clone()));
    made.find(|it| it.status.id.cell() == CellId(1));
    [11, 12, 13, 21, 22, 23].into_iter().for_each(|id| lab.kill(id));
    drop(etcd);
    let _etcd = start_etcd(&lab, "etcd-anew", ports);
    for id in 11..=13 {
        std::fs::remove_file(lab.path(&format!("data-{id}/registry"))).unwrap();
        lab.start(id);
    }
    init(&lab, 11);
    until("the refusal names it", || {
        let answer = create_once(&lab, 11, 0, &body);
        String::from_utf8(answer.body).unwrap().contains("cell 2").then_some(())
    });
    lab.await_problem(12, "retire-cell 2 --accept-loss");
    assert!(!lab.run(12, "admin retire-cell 2").status.success());
    assert!(!lab.run(12, "admin retire-cell 3 --accept-loss").status.success());
    lab.run_ok(12, "admin retire-cell 2 --accept-loss");
    lab.api(11).create("0", body);
    lab.await_members(11, 3);
}

#[test]
fn a_cell_that_is_cut_off_from_etcd_denies_no_region_and_is_told_of_a_new_cell() {
    let (mut lab, _etcd, ports) = league(&["--region eu"]);
    let body = json!({ "region": "us" });
    for id in 11..=13 {
        await_saved_contact(&lab, id, 11);
        restart_cut_off_from_etcd(&mut lab, id);
        lab.await_members(id, 3);
    }
    assert_eq!(create_once(&lab, 11, 0, &body).status, 503);
    start_cell(&mut lab, 2, ports[0], "--region us");
    lab.await_members(21, 3);
    let id = lab.api(21).create("0", body.clone()).status.id;
    assert_eq!(lab.api(11).create("0", body).status.id, id);
}

#[test]
fn a_gateway_with_no_settings_of_its_own_knows_which_regions_there_are() {
    let (league, _etcd, _) = league(&["--region eu"]);
    for (mut lab, host) in [(Lab::new(false).with_cell("--region eu"), 1), (league, 11)] {
        lab.plan(5, "gateway", &format!("--cell {} {}", host / 10, lab.as_peer(host)));
        lab.start(5);
        lab.await_members(5, 4);
        lab.api(5).create("k", json!({ "region": "eu" }));
        let elsewhere = create_once(&lab, 5, 0, &json!({ "region": "us" }));
        elsewhere.assert_refused(400, ProblemCode::BadRequest, r#"["eu"]"#);
    }
}

#[test]
fn the_fork_of_a_match_in_no_region_goes_to_a_cell_in_none() {
    let (lab, _etcd, _) = league(&["", "--region us"]);
    let parent = lab.api(11).create("k", json!({})).status.id;
    let fork: Created = lab.api(21).post(&format!("/v1/matches/{parent}/fork"), json!({})).json();
    assert_eq!([parent.cell(), fork.status.id.cell()], [CellId(1); 2]);
}

#[test]
fn a_regions_former_name_serves_only_retries() {
    let (mut lab, _etcd, _) = league(&["--region eu"]);
    let body = json!({ "region": "eu" });
    let id = lab.api(11).create("0", body.clone()).status.id;
    lab.kill(11);
    lab.server(11).arguments.push("--region=europe".into());
    lab.start(11);
    until("it has moved", || {
        let cells: Value = lab.api(12).try_get("/v1/cells")?;
        (cells["cells"][0]["region"] == "europe").then_some(())
    });
    assert_eq!(lab.api(12).create("0", body.clone()).status.id, id);
    create_once(&lab, 12, 1, &body).assert_refused(400, ProblemCode::BadRequest, "europe");
}

#[test]
fn a_retry_whose_key_outlives_its_matchs_cell_gets_the_match() {
    let (mut lab, _etcd, _) = league(&["--region eu", "--region us"]);
    let create = |key: u32| lab.api(21).create(&key.to_string(), json!({})).status.id;
    let ids = Vec::from_iter((0..6).map(create));
    ids.iter().for_each(|&id| archive(&lab, id));
    (21..=23).for_each(|id| lab.kill(id));
    lab.run_ok(11, "admin retire-cell 2 --accept-loss");
    let retry = |key: u32| lab.api(11).create(&key.to_string(), json!({})).status.id;
    assert!((0..6).map(retry).any(|id| ids.contains(&id)));
    assert!(lab.api(11).call("GET /v1/matches?cell=2").json::<MatchPage>().matches.is_empty());
}

#[test]
fn a_lost_cell_is_not_given_to_a_cell_with_another_store_while_one_shares_its_own() {
    let (mut lab, _etcd, ports) = league(&[""; 2]);
    let elsewhere = format!("--archive={}/other", lab.store.url());
    start_cell(&mut lab, 3, ports[0], &elsewhere);
    [11, 31].into_iter().for_each(|id| await_cells(&lab, id, 3));
    lab.await_members(31, 3);
    (21..=23).for_each(|id| lab.kill(id));
    let output = lab.run(31, "admin retire-cell 2 --accept-loss");
    assert!(!output.status.success() && text(&output).contains("ask a node of cell 1"));
    lab.run_ok(11, "admin retire-cell 2 --accept-loss");
}

#[test]
fn an_heir_that_lacks_a_host_seeks_no_leader_for_an_inherited_match() {
    let (mut lab, _etcd, _) = league(&[""; 2]);
    let id = lab.api(21).create("k", json!({ "cell": 2 })).status.id;
    archive(&lab, id);
    [13, 21, 22, 23].into_iter().for_each(|id| lab.kill(id));
    lab.run_ok(11, "admin retire-cell 2 --accept-loss");
    assert_eq!(lab.api(11).call(&format!("POST /v1/matches/{id}/pause")).status, 409);
}

#[test]
fn hosts_that_do_not_know_that_they_are_heirs_give_no_page_as_whole() {
    let (mut lab, _etcd, _) = league(&[""; 3]);
    archive(&lab, lab.api(21).create("k", json!({ "cell": 2 })).status.id);
    [21, 31].into_iter().for_each(|contact| await_saved_contact(&lab, 11, contact));
    [11, 12, 21, 22, 23].into_iter().for_each(|id| lab.kill(id));
    lab.run_ok(13, "admin retire-cell 2 --accept-loss");
    await_cells(&lab, 31, 2);
    lab.kill(13);
    [11, 12].into_iter().for_each(|id| restart_cut_off_from_etcd(&mut lab, id));
    until("they call their own cell whole", || {
        let _feed: FeedPage = lab.api(11).try_get("/v1/feed")?;
        let _reached: MatchPage = lab.api(31).try_get("/v1/matches?cell=1")?;
        lab.api(11)
            .try_get::<Page>("/v1/search?cell=1&over=false")
            .filter(|it| it.incomplete_cells.is_empty())
    });
    for cell in [2, 1] {
        assert_eq!(lab.api(31).call(&format!("GET /v1/feed?cell={cell}")).status, 503);
    }
    assert!(lab.api(31).call("GET /v1/search").json::<Page>().incomplete_cells.contains(&1));
}

/// A new cell that read only some of them could take itself for the home of another's keys.
#[test]
fn an_emptied_etcd_gets_all_its_cells_back_at_once() {
    let (lab, etcd, ports) = league(&[""; 2]);
    drop(etcd);
    let _etcd = start_etcd(&lab, "etcd-anew", ports);
    let [first, second] = [b"cells/1", b"cells/2"].map(|key| {
        until("it is back", || {
            Intruder(ports[0]).call("range", key, json!({}))?["kvs"][0]
                .get("create_revision")
                .cloned()
        })
    });
    assert_eq!(first, second);
}

/// Has a host that knows `count` cells write them back to an empty etcd, and returns the keys once it has `keys`.
fn write_back(count: u16, keys: usize) -> Vec<Value> {
    let (mut lab, etcd, ports) = league(&[""]);
    await_saved_contact(&lab, 11, 11);
    (11..=13).for_each(|id| lab.kill(id));
    drop(etcd);
    let file = std::fs::read_to_string(lab.path("data-11/registry")).unwrap();
    let mut saved: Value = serde_json::from_str(file.split_once('\n').unwrap().1).unwrap();
    let cells = saved["value"]["cells"].as_array_mut().unwrap();
    for cell in 2..=count {
        let mut record = cells[0].clone();
        (record["identity"]["cell"], record["retired"]) = (cell.into(), true.into());
        cells.push(record);
    }
    let file = format!("{}\n{saved}", Digest::of(saved.to_string().as_bytes()));
    std::fs::write(lab.path("data-11/registry"), file).unwrap();

    let _etcd = start_etcd(&lab, "etcd-anew", ports);
    lab.start(11);
    let range = json!({ "range_end": BASE64.encode("/ironfield/cells0"), "keys_only": true });
    until("they are back", || {
        let found = Intruder(ports[0]).call("range", b"cells/", range.clone())?;
        found["kvs"].as_array().filter(|it| it.len() == keys).cloned()
    })
}

#[test]
fn a_write_back_of_several_requests_begins_with_a_roster() {
    let revision = |it: &Value| it["create_revision"].as_str().unwrap().parse::<u64>().unwrap();
    let keys = write_back(5000, 5001);
    let (roster, records) = keys.split_last().unwrap();
    assert_eq!(roster["key"], BASE64.encode("/ironfield/cells/roster"));
    assert_eq!(records.iter().map(revision).min(), Some(revision(roster)));
}

#[test]
fn an_emptied_etcd_gets_a_thousand_cells_back_at_once() {
    let records = write_back(1000, 1000);
    assert!(records.iter().all(|it| it["create_revision"] == records[0]["create_revision"]));
}

/// The search, the listing and `health --all` at `node` must each say that other cells may exist.
fn assert_cells_are_unconfirmed(lab: &Lab, node: u32) {
    let api = lab.api(node);
    let search: Value = until("a search", || api.try_get("/v1/search"));
    assert_eq!(search["cells_unconfirmed"], true, "a cell is left out in silence");
    assert_ne!(search["incomplete_cells"], json!([]));
    let listing: Value = until("a listing", || api.try_get("/v1/matches"));
    assert_eq!(listing["cells_unconfirmed"], true);
    let health = lab.run(node, "admin health --all");
    assert!(!health.status.success() && text(&health).contains("CellsUnconfirmed"));
}

#[test]
fn a_cell_that_was_added_beside_an_emptied_etcd_gives_no_answer_as_whole() {
    let (mut lab, etcd, ports) = league(&[""]);
    lab.api(11).create_running("old");
    // Otherwise `admin init` would be lost with etcd, and the cluster would rightly ask for it again.
    until("the old cell has saved that it is confirmed", || {
        let saved = |id| std::fs::read_to_string(lab.path(&format!("data-{id}/registry")));
        let is_confirmed = |id| saved(id).is_ok_and(|it| it.contains("\"is_provisional\": false"));
        (11..=13).all(is_confirmed).then_some(())
    });
    (11..=13).for_each(|id| lab.kill(id));
    drop(etcd);
    let _etcd = start_etcd(&lab, "emptied-etcd", ports);
    start_cell(&mut lab, 2, ports[0], "");
    await_saved_contact(&lab, 21, 21);
    assert_cells_are_unconfirmed(&lab, 21);

    (11..=13).for_each(|id| lab.start(id));
    assert_eq!(labels(&lab.api(21), "").len(), 1);
}

#[test]
fn a_cell_that_was_added_beside_a_restored_etcd_gives_no_answer_as_whole() {
    let (mut lab, _etcd, ports) = league(&["--region eu", "--region us"]);
    let in_the_us = json!({ "region": "us" });
    let first = lab.api(21).create("k", in_the_us.clone()).status.id;
    (11..=13).for_each(|id| await_saved_contact(&lab, id, 21));
    let older = [11, 12, 13, 21, 22, 23];
    older.into_iter().for_each(|id| lab.kill(id));
    Intruder(ports[0]).call("deleterange", b"cells/2", json!({})).unwrap();
    start_cell(&mut lab, 3, ports[0], "--region us");
    await_saved_contact(&lab, 31, 31);
    let retry = lab.api(31).try_send("POST /v1/matches", Some("k"), in_the_us.to_string().into());
    assert!(retry.is_none_or(|it| it.status == 503), "a second match was made");
    assert_cells_are_unconfirmed(&lab, 31);

    older.into_iter().for_each(|id| lab.start(id));
    assert_eq!(lab.api(31).create("k", in_the_us).status.id, first);
}

#[test]
fn a_new_cell_does_not_go_by_an_older_one_that_has_missed_a_cell() {
    let (mut lab, _etcd, ports) = league(&["--region eu"; 2]);
    until("the second cell is confirmed", || {
        let saved = std::fs::read_to_string(lab.path("data-21/registry")).ok()?;
        (saved.matches("\"is_provisional\": false").count() == 2).then_some(())
    });
    (11..=13).for_each(|id| lab.kill(id));
    start_cell(&mut lab, 3, ports[0], "--region us");
    let in_the_us = json!({ "region": "us" });
    (21..=23).for_each(|id| await_saved_contact(&lab, id, 31));
    (31..=33).for_each(|id| lab.kill(id));
    (21..=23).for_each(|id| restart_cut_off_from_etcd(&mut lab, id));
    lab.await_members(21, 3);
    Intruder(ports[0]).call("deleterange", b"cells/3", json!({})).unwrap();
    (11..=13).for_each(|id| restart_cut_off_from_etcd(&mut lab, id));
    lab.await_members(11, 3);
    start_cell(&mut lab, 4, ports[0], "--region us");
    await_saved_contact(&lab, 41, 41);
    // Its health may rightly name the missing cell.
    until("it takes a match with no key", || {
        let body = json!({ "cell": 4 }).to_string();
        lab.api(41).try_send("POST /v1/matches", None, body.into()).filter(|it| it.status == 201)
    });
    let create = lab.api(41).try_send("POST /v1/matches", Some("k"), in_the_us.to_string().into());
    assert!(create.is_none_or(|it| it.status == 503), "cell 3 may have that key");
}

#[test]
fn a_cell_that_has_reached_neither_etcd_nor_a_new_cell_gives_no_search_as_whole() {
    let (mut lab, _etcd, ports) = league(&["--region eu"]);
    (11..=13).for_each(|id| await_saved_contact(&lab, id, 11));
    (11..=13).for_each(|id| lab.kill(id));
    start_cell(&mut lab, 2, ports[0], "--region us");
    lab.await_members(21, 3);
    until("it takes a match", || {
        let body = json!({ "region": "us" }).to_string();
        lab.api(21).try_send("POST /v1/matches", None, body.into()).filter(|it| it.status == 201)
    });
    (21..=23).for_each(|id| lab.kill(id));
    (11..=13).for_each(|id| restart_cut_off_from_etcd(&mut lab, id));
    until("the old cell is searched", || {
        lab.api(11).try_get::<Page>("/v1/search?cell=1").filter(|it| it.incomplete_cells.is_empty())
    });
    assert_cells_are_unconfirmed(&lab, 11);
}
