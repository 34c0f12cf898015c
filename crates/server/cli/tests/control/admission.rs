//! A cell takes only what it could carry with one machine gone.

use crate::lab::{Lab, until};
use crate::openapi::Answer;
use crate::player::play;
use ironfield_protocol::api::Passes;
use ironfield_protocol::api::ProblemCode::Overloaded;
use serde_json::json;
use std::time::{Duration, Instant};

fn await_metric(lab: &Lab, hosts: &[u32], name: &str, total: u32) {
    let sum = || hosts.iter().map(|&host| lab.metric(host, name)).sum::<Option<f64>>();
    until(&format!("{name} is {total}"), || (sum() == Some(total.into())).then_some(()));
}

/// Makes a request that a full cell must refuse. A host may decide alone if the coordinator takes
/// 250 ms, as it may on a busy machine, so only an answer that was that slow may admit it.
fn first_refusal(request: impl Fn() -> Answer) -> Answer {
    const COORDINATOR_TIMEOUT: Duration = Duration::from_millis(250);
    until("it is refused", || {
        let (began, answer) = (Instant::now(), request());
        let is_refused = answer.status >= 300;
        assert!(is_refused || began.elapsed() >= COORDINATOR_TIMEOUT, "a full cell admitted more");
        is_refused.then_some(answer)
    })
}

#[test]
fn a_full_cell_refuses_more_and_still_seats_every_player_when_a_host_dies() {
    // Each host takes 40 clients, so two carry 80. Spectators stop at 68, and matches at 76.
    let mut lab = Lab::new(false).with_cell("--connections-max 42");
    (1..=3).for_each(|host| await_metric(&lab, &[host], "ironfield_cell_clients_max", 80));
    let eight = json!({ "spec": { "seats": 8, "start_timeout_s": 600 } });
    let create = |lab: &Lab, host, key: u32| lab.api(host).create(&key.to_string(), eight.clone());
    let mut matches: Vec<_> = (0..7).map(|key| create(&lab, 1 + key % 3, key)).collect();
    let id = matches[0].status.id;
    let watch = |lab: &Lab, host, count: u32| {
        lab.api(host).post(&format!("/v1/matches/{id}/passes"), json!({ "spectators": count }))
    };
    await_metric(&lab, &[1], "ironfield_cell_clients", 56);

    // Nobody has connected, so only what was promised can make the cell full.
    let Passes { passes } = watch(&lab, 1, 12).json();
    for host in 1..=3 {
        let refusal = first_refusal(|| watch(&lab, host, 1));
        refusal.assert_refused(503, Overloaded, "has promised 68 connections, and stops at 68");
        await_metric(&lab, &[host], r#"ironfield_admission_refusals_total{kind="spectators"}"#, 1);
    }
    let _spectators: Vec<_> = passes.iter().map(|pass| play(pass, true)).collect();
    await_metric(&lab, &[1, 2, 3], "ironfield_edge_spectators", 12);
    // Spectators make way for players, so matches go on until the seats alone fill the cell.
    matches.extend([7, 8].map(|key| create(&lab, 1, key)));
    let one_more = |lab: &Lab, host| lab.api(host).post("/v1/matches", eight.clone());
    one_more(&lab, 1).assert_refused(503, Overloaded, "no room for a match of 8 seats");
    assert_eq!(lab.metric(1, r#"ironfield_admission_refusals_total{kind="match"}"#), Some(1.0));
    for host in [2, 3] {
        first_refusal(|| one_more(&lab, host)).assert_refused(
            503,
            Overloaded,
            "no room for a match",
        );
    }
    assert_eq!(create(&lab, 2, 0).status.id, id, "a retry needs no room");
    lab.api(2).post(&format!("/v1/matches/{id}/passes"), json!({ "seat": 0 })).bytes();

    let seats = matches.iter().flat_map(|created| &created.passes);
    let _players: Vec<_> = seats.map(|pass| play(pass, true)).collect();
    await_metric(&lab, &[1, 2, 3], "ironfield_edge_players", 72);
    await_metric(&lab, &[1], "ironfield_cell_clients", 84);

    // Host 1 is also the coordinator. The two that are left keep no further reserve.
    lab.kill(1);
    await_metric(&lab, &[2, 3], "ironfield_edge_players", 72);
    assert_eq!(lab.metric(2, "ironfield_cell_clients_max"), Some(80.0));
    lab.api(2).call(&format!("POST /v1/matches/{id}/end")).bytes();
    create(&lab, 3, 9);
}

#[test]
fn a_cell_keeps_room_for_the_replicas_of_a_lost_host() {
    // Four hosts could hold 40 rooms of three replicas each, but three hosts only 30.
    let mut lab = Lab::new(false).with_cell("--rooms-max 30");
    lab.plan(4, "host", &format!("--rooms-max 30 {}", lab.as_peer(1)));
    lab.start(4);
    lab.await_members(1, 4);
    await_metric(&lab, &[1], "ironfield_cell_rooms_max", 30);
    let api = lab.api(1);
    let body = json!({ "spec": { "start_timeout_s": 600 } });
    (0..30).for_each(|key| drop(api.create(&key.to_string(), body.clone())));
    api.post("/v1/matches", body).assert_refused(503, Overloaded, "has promised 30 rooms");
}

#[test]
fn a_host_that_was_cut_off_does_not_take_a_full_cell_for_an_empty_one() {
    let lab = Lab::new(false).with_cell("--connections-max 42");
    let eight = json!({ "spec": { "seats": 8, "start_timeout_s": 600 } });
    let create = |key: u32| lab.api(1).create(&key.to_string(), eight.clone()).status.id;
    let ids: Vec<_> = (0..8).map(create).collect();
    await_metric(&lab, &[3], "ironfield_cell_clients", 64);

    lab.switch(3, "isolate_peers on");
    lab.await_timeouts(3, 2);
    lab.switch(3, "isolate_peers off");
    let answer =
        lab.api(3).post(&format!("/v1/matches/{}/passes", ids[0]), json!({ "spectators": 8 }));
    answer.assert_refused(503, Overloaded, "has promised 64 connections");
}
