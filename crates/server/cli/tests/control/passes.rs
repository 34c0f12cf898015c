//! The edges that a pass lists, and what issuing one costs.

use crate::lab::{Lab, until};
use ironfield_protocol::api::ProblemCode::Conflict;
use ironfield_protocol::api::{MatchStatus, NodeStatus, Passes};
use serde_json::json;

#[test]
fn the_leaders_edge_comes_first_even_from_a_host_whose_gossip_is_out_of_date() {
    let lab = Lab::new(false).with_cell("");
    let (stale, other) = (lab.api(3), lab.api(1));
    let ids: Vec<_> = (0..12).map(|n| other.create_running(&format!("m{n}"))).collect();

    lab.switch(3, "isolate_peers on");
    lab.await_timeouts(3, 2);
    let led_elsewhere = |status: &MatchStatus| status.leader.is_some_and(|host| host.0 != 3);
    let leaders: Vec<_> =
        ids.iter().map(|&id| other.status_once(id, led_elsewhere).leader).collect();
    lab.switch(3, "isolate_peers off");

    for (&id, leader) in ids.iter().zip(leaders) {
        let Passes { passes } =
            stale.post(&format!("/v1/matches/{id}/passes"), json!({ "seat": 0 })).json();
        let has_moved = other.status_once(id, |status| status.leader.is_some()).leader != leader;
        assert!(Some(passes[0].edges[0].node) == leader || has_moved, "{:?}", passes[0].edges);
    }
}

#[test]
fn a_host_that_remembers_a_match_refuses_a_removed_seat_and_an_archived_match_at_once() {
    let lab = Lab::new(false).with_cell("--linger-s 2");
    let (issuer, other) = (lab.api(3), lab.api(1));
    let id = other.create_running("final");
    let ask = |body| issuer.post(&format!("/v1/matches/{id}/passes"), body);
    ask(json!({ "spectators": 1 })).json::<Passes>();

    other.post(&format!("/v1/matches/{id}/seats/0/remove"), json!({})).bytes();
    ask(json!({ "seat": 0, "spectators": 1 })).assert_refused(409, Conflict, "has removed");

    other.post(&format!("/v1/matches/{id}/end"), json!({})).bytes();
    until("the match has left its replicas", || {
        let status: MatchStatus = other.call(&format!("GET /v1/matches/{id}")).json();
        let answer = ask(json!({ "spectators": 1 }));
        status.replicas.is_empty().then(|| answer.assert_refused(409, Conflict, "archive"))
    });
}

#[test]
fn spectators_passes_add_no_entries_to_the_log_and_are_issued_at_the_lowest_priority() {
    let mut lab = Lab::new(false).with_cell("");
    let api = lab.api(3);
    let id = api.create("final", json!({ "spec": { "start_timeout_s": 600 } })).status.id;
    until("the cell uses format 4", || {
        lab.metric(3, "ironfield_format_in_use").filter(|&it| it >= 4.0)
    });
    let commits = |lab: &Lab| -> u64 {
        (1..=3).map(|host| lab.api(host).call("GET /v1/node").json::<NodeStatus>().commits).sum()
    };
    let pid = lab.server(3).process.as_ref().unwrap().0.id();
    let (commits_before, runs_before) = (commits(&lab), runs_at_lowest_priority(pid));
    for _ in 0..300 {
        api.post(&format!("/v1/matches/{id}/passes"), json!({ "spectators": 1 })).json::<Passes>();
    }
    assert!(commits(&lab) - commits_before < 100);
    assert!(runs_at_lowest_priority(pid) - runs_before >= 150);
}

/// How many times a process's background thread has been given a core.
fn runs_at_lowest_priority(pid: u32) -> u64 {
    let mut threads =
        std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().map(|it| it.unwrap().path());
    let read = |path: std::path::PathBuf| std::fs::read_to_string(path).unwrap_or_default();
    let thread = threads.find(|it| read(it.join("comm")).trim() == "api-background").unwrap();
    assert_eq!(read(thread.join("stat")).split(' ').nth(18), Some("19"));
    read(thread.join("schedstat")).split_whitespace().nth(2).unwrap().parse().unwrap()
}
