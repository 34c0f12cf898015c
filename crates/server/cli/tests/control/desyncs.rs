//! The postmortem of a divergence, and the reload that follows it, on real processes.

use crate::archive::HASTY;
use crate::lab::{Lab, until};
use crate::openapi::Api;
use crate::player::sit;
use crate::saves::post;
use ironfield_client::{Notice, Options};
use ironfield_demo_game::{World, setup};
use ironfield_protocol::api::{DivergenceReport, ProblemCode};
use ironfield_protocol::{Agreement, MatchId};
use serde_json::json;

/// Waits for both sides' parts and states, and checks that they show the corruption of turn 0.
fn check_postmortem(api: &Api, id: MatchId) {
    let path = format!("/v1/matches/{id}/divergences/0");
    let is_whole =
        |it: &DivergenceReport| it.sides.iter().all(|it| it.parts.is_some() && it.state.is_some());
    let report = until("the evidence is in", || api.try_get(&path).filter(is_whole));
    assert_eq!(report.first_differing_part.as_deref(), Some("players"));
    let gold = Vec::from_iter(report.sides.iter().map(|side| {
        let world =
            World::decode(&api.call(&format!("GET {path}/states/{}", side.hash)).bytes()).unwrap();
        assert_eq!(Some(world.turns() - 1), report.state_turn);
        world.players()[0].gold
    }));
    assert_eq!(gold, [gold[0], gold[0] + 1000]);
}

#[test]
fn a_desyncs_evidence_outlasts_its_leader_and_its_match_and_only_an_outvoted_seat_reloads() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    for seats in [2, 3] {
        let spec = json!({ "seats": seats, "turn_hz": 50, "setup": setup(1_500_000) });
        let created = lab.api(1).create(&format!("{seats} seats"), json!({ "spec": spec }));
        let (id, leader) = (created.status.id, created.status.leader.unwrap().0);
        let players = created.passes.iter().zip([true, false, true]);
        let players =
            Vec::from_iter(players.map(|(pass, is_sound)| {
                std::thread::spawn(sit(pass, Options::default(), is_sound))
            }));
        let api = lab.api(leader % 3 + 1);
        api.status_once(id, |it| !it.room.postmortems.is_empty());
        lab.kill(leader);
        lab.start(leader);
        check_postmortem(&api, id);

        api.status_once(id, |it| it.room.seats[1].reported_turn > Some(200));
        post(&api, id, "end", None, json!({})).bytes();
        let sittings = Vec::from_iter(players.into_iter().map(|it| it.join().unwrap()));
        assert_eq!(sittings[1].notices.contains(&Notice::Resyncing), seats > 2);
        assert_eq!(sittings[1].world == sittings[0].world, seats > 2);
        let status = api.status_once(id, |it| it.leader.is_none());
        assert_eq!(status.result.unwrap().agreement, Some(Agreement::Disagreed));
        check_postmortem(&lab.api(leader), id);

        let get = |rest| api.call(&format!("GET /v1/matches/{id}/divergences/{rest}"));
        get("7").assert_refused(404, ProblemCode::NotFound, "no divergence at turn 7");
        get("0/states/0123456789abcdef").assert_refused(404, ProblemCode::NotFound, "no state");
        get("-1").assert_refused(400, ProblemCode::BadRequest, "turn");
        get("0/states/1").assert_refused(400, ProblemCode::BadRequest, "hash");
    }
}
