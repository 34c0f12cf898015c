mod stale_views;

use crate::forged_records::Intruder;
use crate::lab::{Lab, tool, until};
use crate::openapi::Answer;
use crate::player::play;
use ironfield_loadtest::cluster::ChildGuard;
use ironfield_protocol::api::{Cluster, MatchPage, Passes, ProblemCode};
use ironfield_protocol::{CellId, MatchId, NodeId};
use serde_json::json;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

pub fn start_etcd(lab: &Lab, data: &str, [clients, peers]: [SocketAddr; 2]) -> ChildGuard {
    let line = format!(
        "--data-dir {data} --listen-client-urls http://{clients} --advertise-client-urls \
         http://{clients} --listen-peer-urls http://{peers}"
    );
    let mut etcd = tool("etcd");
    etcd.args(line.split_whitespace());
    lab.spawn(etcd, "etcd")
}

pub fn await_cells(lab: &Lab, node: u32, count: usize) {
    let api = lab.api(node);
    until("the cells are known", || {
        api.try_get::<Cluster>("/v1/cluster").filter(|c| c.cells.len() == count)
    });
}

/// Tells the cell of `node` that it is the cluster's first.
pub fn init(lab: &Lab, node: u32) {
    until("it is well", || {
        lab.api(node).try_get::<Cluster>("/v1/cluster").filter(|it| it.problems.is_empty())
    });
    lab.run_ok(node, "admin init");
}

/// Node `n` is in cell `n / 10`. All hosts share one archive.
pub fn join(lab: &mut Lab, id: u32, role: &str, etcd: SocketAddr) {
    let hasty = if role == "host" { "--linger-s 0.2" } else { "" };
    lab.plan(id, role, &format!("--etcd http://{etcd} --cell {} {hasty}", id / 10));
    lab.start(id);
}

#[test]
fn cells_find_each_other_through_etcd_and_go_on_without_it() {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let etcd = start_etcd(&lab, "etcd", ports);
    let hosts = [11, 12, 13, 21, 22, 23];
    hosts.into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    join(&mut lab, 24, "gateway", ports[0]);
    init(&lab, 11);
    lab.await_members(11, 3);
    lab.await_members(21, 4);
    hosts.into_iter().chain([24]).for_each(|id| await_cells(&lab, id, 2));
    let cache = lab.path("data-13/registry");
    until("the registry is on disk", || {
        let saved = std::fs::read_to_string(&cache).ok()?;
        [11, 12, 21].iter().all(|&id| saved.contains(&lab.url(id))).then_some(())
    });

    drop(etcd);
    lab.kill(13);
    lab.start(13);
    lab.await_members(13, 3);
    let (here, there) = (lab.api(13), lab.api(22));
    let ids: Vec<_> = (0..24).map(|n| here.create_running(&format!("m{n}"))).collect();
    assert_eq!(ids.iter().map(|id| id.cell().0).collect::<BTreeSet<_>>(), [1, 2].into());
    for (n, &id) in ids.iter().enumerate() {
        assert_eq!(there.create_running(&format!("m{n}")), id);
    }
    // A host that has lost its disk too is told of both cells by its peers.
    lab.kill(12);
    std::fs::remove_dir_all(lab.path("data-12")).unwrap();
    lab.start(12);
    let wiped = lab.api(12);
    for (n, &id) in ids.iter().enumerate() {
        assert_eq!(wiped.create_running(&format!("m{n}")), id);
    }
    lab.await_members(12, 3);
    until("all are listed", || {
        there.try_get::<MatchPage>("/v1/matches").filter(|page| page.matches.len() == 24)
    });

    // A crowd is sent to the other cell's gateway, which finds its way to the match.
    let created = there.create("final", json!({ "cell": 1, "spec": { "turn_hz": 50 } }));
    let id = created.status.id;
    assert_eq!(id.cell(), CellId(1));
    let players: Vec<_> = created.passes.iter().map(|pass| play(pass, true)).collect();
    let request = json!({ "spectators": 100, "audience": 100_000 });
    let Passes { passes } = here.post(&format!("/v1/matches/{id}/passes"), request).json();
    let mut overflow = passes.into_iter().find(|pass| pass.edges[0].node == NodeId(24)).unwrap();
    overflow.edges.truncate(1);
    let spectator = play(&overflow, true);
    let leader = there.status_once(id, |status| status.room.turns > 50).leader.unwrap();
    lab.kill(leader.0);
    let turns = there.status_once(id, |status| status.leader != Some(leader)).room.turns;
    there.status_once(id, |status| status.room.turns > turns + 50);
    there.call(&format!("POST /v1/matches/{id}/end")).bytes();
    let hash = spectator.join().unwrap().hash();
    players.into_iter().for_each(|player| assert_eq!(player.join().unwrap().hash(), hash));

    // An etcd that has lost everything is filled again, and a new host finds its way in by it.
    let _etcd = start_etcd(&lab, "etcd-anew", ports);
    lab.start(leader.0);
    join(&mut lab, 14, "host", ports[0]);
    lab.await_members(11, 4);
    await_cells(&lab, 14, 2);
    let api = lab.api(14);
    ids.iter().for_each(|&id| drop(api.status_once(id, |status| status.leader.is_some())));
}

#[test]
fn a_retry_gets_the_same_match_after_a_cell_is_added_and_after_it_is_retired() {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let etcd = start_etcd(&lab, "etcd", ports);
    let create = |lab: &Lab, node, keys: std::ops::Range<u32>| -> Vec<MatchId> {
        let api = lab.api(node);
        keys.map(|key| api.create(&key.to_string(), json!({})).status.id).collect()
    };
    [11, 12, 13].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    init(&lab, 11);
    let first = create(&lab, 11, 0..20);

    [21, 22, 23].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    [11, 21].into_iter().for_each(|id| await_cells(&lab, id, 2));
    assert_eq!(create(&lab, 11, 0..20), first);
    assert_eq!(create(&lab, 21, 0..20), first);
    assert!(create(&lab, 11, 20..40).iter().any(|id| id.cell() == CellId(2)));

    let ended = lab.api(11).create("ended", json!({ "cell": 2 })).status.id;
    lab.api(11).call(&format!("POST /v1/matches/{ended}/end")).bytes();
    lab.api(11).status_once(ended, |status| status.replicas.is_empty());
    let retire = |lab: &Lab| lab.api(11).call("POST /v1/cells/2/retire");
    retire(&lab).assert_refused(409, ProblemCode::Conflict, "still running");
    [21, 22, 23].into_iter().for_each(|id| lab.kill(id));
    lab.run_ok(11, "admin retire-cell 2 --accept-loss");
    retire(&lab).assert_refused(409, ProblemCode::Conflict, "already retired");
    await_cells(&lab, 12, 1);
    assert_eq!(create(&lab, 11, 0..20), first);
    assert!(create(&lab, 11, 40..60).iter().all(|id| id.cell() == CellId(1)));
    for route in ["", "/replay"] {
        lab.api(12).call(&format!("GET /v1/matches/{ended}{route}")).bytes();
    }

    // The retirement outlives etcd's data, and keeps the number from being used again.
    drop(etcd);
    let _etcd = start_etcd(&lab, "etcd-anew", ports);
    join(&mut lab, 24, "host", ports[0]);
    lab.await_error(24, "cell 2 has been retired");
    assert!(create(&lab, 11, 60..70).iter().all(|id| id.cell() == CellId(1)));

    // Only a recorded retirement gives a final answer, which here says that the cell was lost.
    // A cell that is not listed may yet exist.
    let in_cell =
        |cell| format!("GET /v1/matches/{}", MatchId::new(CellId(cell), first[0].group(), 1));
    assert_eq!([2, 3].map(|cell| lab.api(11).call(&in_cell(cell)).status), [409, 503]);
}

#[test]
fn a_cell_is_neither_forgotten_with_etcds_data_nor_confused_with_the_next_at_its_addresses() {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let etcd = start_etcd(&lab, "etcd", ports);
    [11, 12, 13, 21, 22, 23].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    init(&lab, 11);
    [11, 12, 13].into_iter().for_each(|id| await_cells(&lab, id, 2));
    let api = lab.api(11);
    let mut made = (0..).map(|key: u32| (key, api.create(&key.to_string(), json!({})).status.id));
    let (key, id) = made.find(|(_, id)| id.cell() == CellId(2)).unwrap();
    let assert_unavailable = |lab: &Lab, node| {
        let api = lab.api(node);
        assert_eq!(api.call(&format!("GET /v1/matches/{id}")).status, 503);
        assert_eq!(api.call("GET /v1/feed?cell=2").status, 503);
        let retry = api.unchecked("POST /v1/matches", Some(&key.to_string()), b"{}".into());
        assert_eq!(retry.unwrap().status, 503);
    };

    [21, 22, 23].into_iter().for_each(|id| lab.kill(id));
    drop(etcd);
    let _etcd = start_etcd(&lab, "etcd-anew", ports);
    join(&mut lab, 14, "gateway", ports[0]);
    lab.await_members(14, 4);
    assert_unavailable(&lab, 14);

    let address = lab.servers[&21].api;
    lab.plan(15, "host", &format!("--cell 1 {}", lab.as_peer(11)));
    lab.server(15).arguments.push(format!("--api={address}"));
    lab.start(15);
    lab.await_members(11, 5);
    assert_unavailable(&lab, 11);
}

#[test]
fn a_cell_is_reached_through_a_host_that_it_gained_after_its_founding() {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let _etcd = start_etcd(&lab, "etcd", ports);
    [11, 21, 22, 23].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    await_cells(&lab, 11, 2);
    join(&mut lab, 24, "host", ports[0]);
    lab.await_members(24, 4);

    [21, 22, 23].into_iter().for_each(|id| lab.kill(id));
    until("the cell is reached", || lab.api(11).try_get::<Cluster>("/v1/cluster?cell=2"));
    let retirement = lab.api(11).call("POST /v1/cells/2/retire");
    retirement.assert_refused(409, ProblemCode::Conflict, "still running");
}

#[test]
fn a_gateway_without_etcd_learns_of_other_cells_from_its_hosts_and_denies_none() {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let _etcd = start_etcd(&lab, "etcd", ports);
    lab.plan(11, "host", &format!("--etcd http://{} --cell 1", ports[0]));
    lab.plan(14, "gateway", &format!("--cell 1 {}", lab.as_peer(11)));
    lab.start(14);
    let gateway = lab.api(14);
    let status =
        || until("it answers", || gateway.try_send("GET /v1/feed?cell=2", None, vec![])).status;
    assert_eq!(status(), 503, "before it has heard from a host");
    lab.start(11);
    [12, 13].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    lab.await_members(14, 4);
    assert_eq!(status(), 503, "before the cell exists");

    [21, 22, 23].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    await_cells(&lab, 11, 2);
    let id = lab.api(11).create("k", json!({ "cell": 2 })).status.id;
    gateway.status_once(id, |_| true);
}

#[test]
fn an_edge_serves_the_matches_of_two_cells_whose_hosts_have_the_same_ids() {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let _etcd = start_etcd(&lab, "etcd", ports);
    for slot in [11, 12, 13, 21, 22, 23] {
        let (id, cell) = (slot % 10, slot / 10);
        lab.plan(slot, "host", &format!("--etcd http://{} --cell {cell} --id {id}", ports[0]));
        lab.start(slot);
    }
    [11, 21].into_iter().for_each(|id| await_cells(&lab, id, 2));
    let api = lab.api(11);
    let create = |cell: u16| {
        api.create(&cell.to_string(), json!({ "cell": cell, "spec": { "start_timeout_s": 600 } }))
    };
    let matches = [1, 2].map(create);
    let edge = matches[1].passes[0].edges[0].clone();
    let passes = matches.iter().flat_map(|created| created.passes.clone());
    let players = Vec::from_iter(passes.map(|mut pass| {
        pass.edges = vec![edge.clone()];
        play(&pass, true)
    }));
    for id in matches.map(|created| created.status.id) {
        api.status_once(id, |status| status.room.turns > 0);
        api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    }
    players.into_iter().for_each(|player| assert!(player.join().is_ok()));
}

#[test]
fn a_cell_whose_number_is_in_use_is_refused() {
    let mut lab = Lab::new(false).with_cell("");
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let _etcd = start_etcd(&lab, "etcd", ports);
    [4, 5, 6].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    // A node of another cell shows when cell 0 has been published.
    join(&mut lab, 10, "host", ports[0]);
    await_cells(&lab, 10, 2);

    lab.kill(1);
    lab.server(1).arguments.push(format!("--etcd=http://{}", ports[0]));
    lab.start(1);
    lab.await_error(1, "the cell number 0 is in use");
    lab.await_members(4, 3);
}

#[test]
fn a_refused_request_for_passes_leaves_another_cell_its_room() {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let _etcd = start_etcd(&lab, "etcd", ports);
    for (id, places) in [(11, 20), (12, 20), (13, 20), (21, 450), (22, 450), (23, 450)] {
        let flags =
            format!("--etcd http://{} --cell {} --connections-max {places}", ports[0], id / 10);
        lab.plan(id, "host", &flags);
        lab.start(id);
    }
    for id in [11, 21] {
        lab.await_members(id, 3);
        await_cells(&lab, id, 2);
    }
    for (id, least) in [(11, 1.0), (21, 800.0)] {
        let limit = || lab.metric(id, "ironfield_cell_clients_max");
        until("the cell knows its limit", || {
            limit().filter(|&limit| limit.is_finite() && limit >= least)
        });
    }
    let id = lab.api(11).create("final", json!({ "cell": 1 })).status.id;
    let crowd = json!({ "spectators": 1000, "audience": 1200 });
    // Cell 2 has its share of the first draw, and refuses the second.
    until("cell 2 has been asked", || {
        let answer = lab.api(11).post(&format!("/v1/matches/{id}/passes"), crowd.clone());
        let refusals = lab.metric(11, "ironfield_admission_refusals_total{kind=\"spectators\"}");
        (answer.status == 503 && refusals >= Some(3.0)).then_some(())
    });
    let own = lab.api(21).create("other", json!({ "cell": 2 })).status.id;
    lab.api(21).post(&format!("/v1/matches/{own}/passes"), json!({ "spectators": 500 })).bytes();
}

/// Cell 2 begins while etcd is down, or `after_its_return` with no data. Cell 1 is the slower to find it.
fn retry_at_a_new_cell_beside_an_empty_etcd(after_its_return: bool) {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let etcd = start_etcd(&lab, "etcd", ports);
    let (old, new) = ([11, 12, 13], [21, 22, 23]);
    old.into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    init(&lab, 11);
    let first = lab.api(11).create("k", json!({})).status.id;
    Intruder(ports[0]).await_record("cells/1", |_| true);
    drop(etcd);
    old.into_iter().for_each(|id| lab.signal(id, libc::SIGSTOP));
    if !after_its_return {
        new.into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
        new.into_iter().for_each(|id| drop(until("it runs", || retry(&lab, id))));
        // A shorter outage passes for an etcd that was started along with its first cell.
        std::thread::sleep(Duration::from_secs(2));
    }
    let _etcd = start_etcd(&lab, "etcd-anew", ports);
    if after_its_return {
        until("etcd is back", || Intruder(ports[0]).call("range", b"cells/1", json!({})));
        new.into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    }
    until("the new cell has read etcd, and waits", || {
        assert!(retry(&lab, 21).is_none_or(|it| it.status == 503), "a second match was made");
        let is_well = lab.api(21).try_get::<Cluster>("/v1/cluster")?.problems.is_empty();
        (if after_its_return { is_well } else { waits_for_other_cells(&lab, 21) }).then_some(())
    });
    let words = if after_its_return { "admin init" } else { "takes no match" };
    retry(&lab, 21).unwrap().assert_refused(503, ProblemCode::Unavailable, words);
    old.into_iter().for_each(|id| lab.signal(id, libc::SIGCONT));
    assert_eq!(lab.api(21).create("k", json!({})).status.id, first);
}

fn retry(lab: &Lab, node: u32) -> Option<Answer> {
    lab.api(node).try_send("POST /v1/matches", Some("k"), b"{}".into())
}

#[test]
fn a_new_cell_that_has_waited_for_etcd_lets_the_others_write_themselves_back() {
    retry_at_a_new_cell_beside_an_empty_etcd(false);
}

#[test]
fn a_cell_that_begins_beside_an_emptied_etcd_does_not_take_itself_for_the_first() {
    retry_at_a_new_cell_beside_an_empty_etcd(true);
}

#[test]
fn a_cell_that_etcd_has_never_listed_takes_no_match_and_fails_health() {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    (1..=3).for_each(|id| lab.plan(id, "host", &format!("--etcd http://{}", ports[0])));
    let peers = Vec::from_iter((1..=3).map(|id| lab.as_peer(id)));
    lab.servers.values_mut().for_each(|server| server.arguments.extend(peers.clone()));
    (1..=3).for_each(|id| lab.start(id));
    lab.await_problem(1, "it has yet to read etcd");
    for (key, body) in [(None, "{}"), (Some("k"), r#"{"cell":0}"#)] {
        let answer = lab.api(1).try_send("POST /v1/matches", key, body.into()).unwrap();
        answer.assert_refused(503, ProblemCode::Unavailable, "takes no match");
    }
    assert!(!lab.run(1, "admin init").status.success());

    let _etcd = start_etcd(&lab, "etcd", ports);
    lab.await_members(1, 3);
    lab.api(1).try_send("POST /v1/matches", None, b"{}".into()).unwrap().bytes();
    lab.api(1).create("named", json!({ "cell": 0 }));
    retry(&lab, 1).unwrap().assert_refused(503, ProblemCode::Unavailable, "admin init");
    init(&lab, 2);
    lab.api(1).create("k", json!({}));
}

#[test]
fn a_cell_that_began_without_etcd_is_the_first_with_no_command() {
    let mut lab = Lab::new(false).with_cell("");
    let first = lab.api(1).create("k", json!({})).status.id;
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let _etcd = start_etcd(&lab, "etcd", ports);
    for id in 1..=3 {
        lab.kill(id);
        lab.server(id).arguments.push(format!("--etcd=http://{}", ports[0]));
        lab.start(id);
        lab.await_members(id, 3);
    }
    [11, 12, 13].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    lab.await_members(11, 3);
    assert_eq!(lab.api(11).create("k", json!({})).status.id, first);
}

#[test]
fn a_waiting_cell_takes_no_number_whose_record_is_the_second_to_be_written_back() {
    let mut lab = Lab::new(false).with_cell("");
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let (etcd, by_hand) = (start_etcd(&lab, "etcd", ports), Intruder(ports[0]));
    let old = [4, 5, 6, 11, 12, 13];
    old.into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    let records =
        ["cells/1", "cells/0"].map(|key| (key, until("it is there", || by_hand.get(key))));
    old.into_iter().for_each(|id| lab.kill(id));
    drop(etcd);
    lab.kill(1);
    lab.server(1).arguments.push(format!("--etcd=http://{}", ports[0]));
    lab.start(1);
    until("it runs", || retry(&lab, 1));
    std::thread::sleep(Duration::from_secs(2));
    let _etcd = start_etcd(&lab, "etcd-anew", ports);
    until("it has read etcd", || waits_for_other_cells(&lab, 1).then_some(()));
    records.iter().for_each(|(key, record)| by_hand.put(key, record));
    lab.await_error(1, "the cell number 0 is in use");
}

fn waits_for_other_cells(lab: &Lab, node: u32) -> bool {
    let log = std::fs::read_to_string(lab.path(&format!("node-{node}.log")));
    log.unwrap().contains("waiting for other cells")
}
