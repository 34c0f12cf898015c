//! What `ironfield admin` tells an operator: whether the cell is safe, and what a command did.

use crate::lab::{Lab, text, until};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::MatchPage;
use ironfield_protocol::api::ProblemCode::{Conflict, NotFound};
use serde_json::json;
use std::fs;

#[test]
fn health_never_passes_after_a_start_with_a_segment_that_is_damaged_everywhere() {
    let mut lab = Lab::new(false).with_cell("--compact-every-s 1");
    lab.api(1).create_running("k");
    let segments = |lab: &Lab, host| {
        let mut files = disk::files(&lab.path(&format!("data-{host}/segments")));
        files.sort();
        files
    };
    until("segments are written", || (1..=3).all(|h| segments(&lab, h).len() >= 4).then_some(()));
    (1..=3).for_each(|host| lab.kill(host));
    for host in 1..=3 {
        let oldest = &segments(&lab, host)[0];
        fs::write(oldest, vec![0; fs::read(oldest).unwrap().len()]).unwrap();
        lab.start(host);
    }
    until("every host says that it lacks the segment", || {
        let health = lab.run(1, "admin health");
        assert!(!health.status.success(), "{}", text(&health));
        let said = text(&health);
        (said.matches("Segments that host").count() == 3 && !said.contains("ready:")).then_some(())
    });
}

#[test]
fn the_heading_counts_stalled_matches_even_when_no_replica_has_recovered() {
    let mut lab = Lab::new(false).with_cell("");
    let ids = ["a", "b"].map(|key| lab.api(1).create_running(key));
    ids.iter().for_each(|&id| drop(lab.api(1).status_once(id, |status| status.room.turns > 20)));
    lab.await_members(1, 3);
    (1..=3).for_each(|host| lab.kill(host));
    lab.start(1);
    let health = until("host 1 answers", || {
        Some(text(&lab.run(1, "admin health"))).filter(|said| said.starts_with("Cell"))
    });
    assert!(
        health.contains("2 matches in") && health.contains("2 matches are stalled"),
        "{health}"
    );
    let page: MatchPage = lab.api(1).call("GET /v1/matches").json();
    assert!(page.matches.is_empty() && page.leaderless_groups > 0, "{page:?}");
}

#[test]
fn an_order_that_changes_nothing_says_so() {
    let mut lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let is_idle = |line: &str, why| api.call(line).assert_refused(409, Conflict, why);
    for verb in ["accept-loss", "give-up", "drain"] {
        api.call(&format!("POST /v1/nodes/99/{verb}")).assert_refused(404, NotFound, "no node 99");
    }
    is_idle("DELETE /v1/nodes/3/give-up", "nothing changed: no operator has given host 3 up");
    let add = api.post("/v1/nodes", json!({ "api": lab.url(2) }));
    add.assert_refused(409, Conflict, "already a member");

    api.call("POST /v1/nodes/3/drain").bytes();
    is_idle("POST /v1/nodes/3/drain", "already drained");
    api.call("POST /v1/nodes/3/give-up").bytes();
    is_idle("POST /v1/nodes/3/give-up", "already given up");

    lab.kill(3);
    api.call("POST /v1/nodes/3/accept-loss").bytes();
    let again = lab.run(1, "admin accept-loss 3");
    assert!(!again.status.success() && text(&again).contains("already accepted"));
}

#[test]
fn a_node_that_started_with_a_wrong_clock_goes_by_its_cells() {
    let mut lab = Lab::new(false).with_cell("");
    lab.restart_with_wrong_clock(1, -46800);
    let assert_passes_are_good = |key| {
        lab.await_members(2, 3);
        let created = lab.api(1).create(key, serde_json::json!({}));
        let now = ironfield_server_net::clock::unix_s();
        assert!(lab.keys.tickets().verify(&created.passes[0].ticket, now).is_ok());
    };
    assert_passes_are_good("before the system's clock is put right");
    lab.switch(1, "clock_jump 46800");
    assert_passes_are_good("after");
}

#[test]
fn a_cell_that_started_with_one_wrong_time_follows_its_systems() {
    let mut lab = Lab::new(false).with_cell("");
    (1..=3).for_each(|id| lab.kill(id));
    lab.restart_with_wrong_clock(1, -46800);
    [2, 3].into_iter().for_each(|id| lab.start(id));
    lab.await_members(1, 3);
    (1..=3).for_each(|id| lab.switch(id, "clock_jump 46800"));
    for id in 1..=3 {
        until("its passes are good elsewhere", || {
            let created = lab.api(id).create(&fastrand::u64(..).to_string(), serde_json::json!({}));
            let now = ironfield_server_net::clock::unix_s();
            lab.keys.tickets().verify(&created.passes[0].ticket, now).ok()
        });
    }
}

#[test]
fn a_node_that_started_in_1970_joins_its_cell() {
    let mut lab = Lab::new(true).with_cell("");
    lab.restart_with_wrong_clock(1, 1000 - ironfield_server_net::clock::unix_s() as i32);
    lab.await_members(2, 3);
}
