//! Regions, and what the other cells suffer when one is closed, retired or dead.

use crate::cells::{await_cells, init, start_etcd};
use crate::lab::{Lab, text, until};
use ironfield_loadtest::cluster::ChildGuard;
use ironfield_protocol::CellId;
use ironfield_protocol::api::{Cells, Created, MatchPage, Passes, Problem, ProblemCode};
use serde_json::json;
use std::collections::BTreeSet;

/// Cell `n` is in the `n`th of `regions`, and has the hosts `10 * n + 1` to `10 * n + 3`.
fn cluster(regions: &[&str]) -> (Lab, ChildGuard) {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let etcd = start_etcd(&lab, "etcd", ports);
    for (cell, region) in (1..).zip(regions) {
        for id in 10 * cell + 1..=10 * cell + 3 {
            let place = format!("--etcd http://{} --cell {cell} --region {region}", ports[0]);
            lab.plan(id, "host", &format!("{place} --linger-s 0.2"));
            lab.start(id);
        }
    }
    init(&lab, 11);
    lab.servers.keys().for_each(|&id| await_cells(&lab, id, regions.len()));
    until("all are well", || lab.run(11, "admin health --all").status.success().then_some(()));
    (lab, etcd)
}

#[test]
fn a_match_goes_to_the_region_that_is_named_or_else_to_that_of_its_parent_or_the_node() {
    let (mut lab, _etcd) = cluster(&["eu", "us", "us"]);
    let (eu, us) = (lab.api(11), lab.api(21));
    let mut in_us = BTreeSet::new();
    for key in 0..20 {
        let near = eu.create(&format!("near-{key}"), json!({})).status.id;
        assert_eq!(near.cell(), CellId(1));
        assert_eq!(us.create(&format!("near-{key}"), json!({})).status.id, near);
        let named = eu.create(&format!("named-{key}"), json!({ "region": "us" })).status.id;
        assert_eq!(us.create(&format!("named-{key}"), json!({ "region": "us" })).status.id, named);
        in_us.insert(named.cell().0);
        assert_ne!(us.post("/v1/matches", json!({})).json::<Created>().status.id.cell(), CellId(1));
    }
    assert_eq!(in_us, [2, 3].into());
    let fork = format!("/v1/matches/{}/fork", eu.create("near-0", json!({})).status.id);
    assert_eq!(us.post(&fork, json!({})).json::<Created>().status.id.cell(), CellId(1));
    assert_ne!(
        eu.post(&fork, json!({ "region": "us" })).json::<Created>().status.id.cell(),
        CellId(1)
    );
    for (body, words) in [
        (json!({ "region": "EU" }), r#"["eu", "us"]"#),
        (json!({ "region": "eu", "cell": 2 }), "not both"),
    ] {
        eu.post("/v1/matches", body).assert_refused(400, ProblemCode::BadRequest, words);
    }

    let retry = |key| eu.create(&format!("named-{key}"), json!({ "region": "us" })).status.id;
    let before = Vec::from_iter((0..20).map(retry));
    lab.kill(31);
    lab.server(31).arguments.push("--region=asia".into());
    lab.start(31);
    until("the cell has moved", || {
        let said = text(&lab.run(11, "admin health --all"));
        said.contains(r#"Node 32 has the `region` "us", but the cell is in "asia""#).then_some(())
    });
    assert_eq!(Vec::from_iter((0..20).map(retry)), before);
    assert!((20..40).all(|key| retry(key).cell() == CellId(2)));
}

#[test]
fn a_dead_cell_fails_only_its_own_keys_and_no_listing_though_another_was_just_retired() {
    let (mut lab, _etcd) = cluster(&["eu"; 4]);
    let api = lab.api(11);
    (1..=3).for_each(|cell| _ = api.create(&format!("named-{cell}"), json!({ "cell": cell })));
    until("it is closed", || lab.run(11, "admin close-cell 4").status.success().then_some(()));
    let first =
        Vec::from_iter((0..60).map(|key| api.create(&key.to_string(), json!({})).status.id));
    (41..=43).for_each(|id| lab.kill(id));
    lab.run_ok(11, "admin retire-cell 4");
    (31..=33).for_each(|id| lab.signal(id, libc::SIGSTOP));

    let page = until("the others are listed", || {
        let page: MatchPage = api.call("GET /v1/matches").json();
        let is_whole = page.unreachable.is_empty() && page.leaderless_groups == 0;
        (is_whole && page.unreachable_cells == [CellId(3)]).then_some(page)
    });
    assert_eq!(page.matches.len(), 2 + first.iter().filter(|id| id.cell() != CellId(3)).count());
    for (key, id) in first.into_iter().enumerate() {
        let answer =
            api.unchecked("POST /v1/matches", Some(&key.to_string()), b"{}".into()).unwrap();
        match id.cell() {
            CellId(3) => {
                let problem: Problem = serde_json::from_slice(&answer.body).unwrap();
                assert_eq!((answer.status, problem.unreachable_cell), (503, Some(CellId(3))));
            }
            _ => assert_eq!(answer.json::<Created>().status.id, id),
        }
        assert_eq!(api.unchecked("POST /v1/matches", None, b"{}".into()).unwrap().status, 201);
    }
    let is_made = |key: &u32| {
        api.unchecked("POST /v1/matches", Some(&key.to_string()), b"{}".into()).unwrap().status
            == 201
    };
    assert!((100..190).filter(is_made).count() > 50, "two thirds of new keys have a live home");

    let Cells { cells } = api.call("GET /v1/cells").json();
    let has_room =
        |it: &ironfield_protocol::api::CellLoad| it.seats_free > Some(0) && it.matches > 0;
    let seen = Vec::from_iter(
        cells.iter().map(|it| (it.cell.0, it.reachable, it.load.as_ref().map(has_room))),
    );
    assert_eq!(seen, [(1, true, Some(true)), (2, true, Some(true)), (3, false, None)]);
    let output = lab.run(11, "admin health --all");
    assert!(!output.status.success() && text(&output).contains("unreachable"), "{}", text(&output));
}

#[test]
fn no_spectator_is_sent_to_a_cell_that_is_known_to_be_dead() {
    let (mut lab, _etcd) = cluster(&["eu"; 2]);
    let api = lab.api(11);
    let path =
        format!("/v1/matches/{}/passes", api.create("final", json!({ "cell": 1 })).status.id);
    let overflows = || {
        let Passes { passes } =
            api.post(&path, json!({ "spectators": 50, "audience": 1000 })).json();
        passes.iter().any(|pass| pass.edges[0].node.0 > 20)
    };
    until("some overflow", || overflows().then_some(()));
    (21..=23).for_each(|id| lab.kill(id));
    api.call("GET /v1/cells").bytes();
    assert!(!overflows());
}
