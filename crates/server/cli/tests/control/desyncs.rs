//! The postmortem of a divergence, and the reload that follows it, on real processes.

use crate::archive::{HASTY, plan_s3, start_s3};
use crate::lab::{Lab, until};
use crate::openapi::{Answer, Api};
use crate::player::sit;
use crate::saves::post;
use ironfield_client::{Notice, Options};
use ironfield_demo_game::{World, setup};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::{DivergenceReport, MatchStatus, ProblemCode};
use ironfield_protocol::{Agreement, MatchId};
use serde_json::json;
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

/// Waits for both sides' parts and states, and checks that they show the corruption of turn 0.
fn check_postmortem(api: &Api, id: MatchId) {
    let path = format!("/v1/matches/{id}/divergences/0");
    let is_whole =
        |it: &DivergenceReport| it.sides.iter().all(|it| it.parts.is_some() && it.state.is_some());
    let report = until("the evidence is in", || api.try_get(&path).filter(is_whole));
    assert_eq!(report.first_differing_part.as_deref(), Some("players"));
    assert!(report.sides.iter().all(|it| it.senders.iter().map(|it| it.seat).eq(it.seats.iter())));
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

#[test]
fn the_evidence_of_an_ended_match_outlasts_its_leader_in_an_outage_of_the_archive() {
    for is_silent in [false, true] {
        let mut lab = Lab::new(false);
        let address = plan_s3(&mut lab);
        let mut s3 = start_s3(&lab, address);
        let mut lab = lab.with_cell(&format!("{HASTY} --archive s3://bucket"));
        match is_silent {
            true => s3.signal(libc::SIGSTOP),
            false => (1..=3).for_each(|host| lab.switch(host, "archive_down on")),
        }
        let spec = json!({ "seats": 2, "turn_hz": 50, "setup": setup(1_500_000) });
        let created = lab.api(1).create("duel", json!({ "spec": spec }));
        let (id, players) = (created.status.id, created.passes.iter().zip([true, false]));
        let play = |(pass, is_sound)| std::thread::spawn(sit(pass, Options::default(), is_sound));
        let players = Vec::from_iter(players.map(play));
        let folders = [1, 2, 3].map(|host| lab.path(&format!("data-{host}/unarchived/replays")));
        let waiting = || folders.iter().flat_map(|it| disk::files(it));
        until("two hosts have both sides' parts, claims and states", || {
            let mut copies = BTreeMap::<_, u32>::new();
            waiting()
                .for_each(|it| *copies.entry(it.file_name().unwrap().to_owned()).or_default() += 1);
            (copies.values().filter(|&&it| it >= 2).count() == 6).then_some(())
        });
        let ended: MatchStatus = post(&lab.api(1), id, "end", None, json!({})).json();
        players.into_iter().for_each(|player| drop(player.join().unwrap()));

        let leader = ended.leader.unwrap().0;
        (1..=3).for_each(|host| lab.kill(host));
        std::fs::remove_dir_all(lab.path(&format!("data-{leader}"))).unwrap();
        s3.signal(libc::SIGCONT);
        (1..=3).for_each(|host| lab.start(host));
        lab.await_members(leader, 3);
        check_postmortem(&lab.api(leader), id);
        until("nothing waits any more", || waiting().next().is_none().then_some(()));
    }
}

/// Archives a duel that has diverged, and leaves one of its states as an outage does: only in what `host` has set
/// aside. A directory takes its place among the files in `archive`. Returns that directory's path.
pub fn leave_evidence_aside(lab: &Lab, host: u32, cell: u16, archive: &str) -> PathBuf {
    let (api, archive) = (lab.api(host), lab.path(archive));
    let spec = json!({ "seats": 2, "turn_hz": 50, "setup": setup(1_500_000) });
    let created = api.create("duel", json!({ "spec": spec, "cell": cell }));
    let (id, players) = (created.status.id, created.passes.iter().zip([true, false]));
    let play = |(pass, is_sound)| std::thread::spawn(sit(pass, Options::default(), is_sound));
    let players = Vec::from_iter(players.map(play));
    check_postmortem(&api, id);
    post(&api, id, "end", None, json!({})).bytes();
    players.into_iter().for_each(|player| drop(player.join().unwrap()));
    api.status_once(id, |status| status.replicas.is_empty());
    let aside = |host: &u32| lab.path(&format!("data-{host}/unarchived"));
    let is_clear = |host| disk::files(&aside(host).join("replays")).is_empty();
    until("nothing waits any more", || lab.servers.keys().all(is_clear).then_some(()));

    let is_state = |it: &PathBuf| it.to_string_lossy().contains(".state-");
    let state = disk::files(&archive).into_iter().find(is_state).unwrap();
    // Until its writer has checked in again, that would rightly take the loss of this object for a restored store.
    let modified = |it: &PathBuf| fs::metadata(it).and_then(|it| it.modified()).ok();
    let check_ins = archive.join(format!("cells/{cell}/hosts"));
    until("the state's writer has checked in", || {
        disk::files(&check_ins).into_iter().find(|it| modified(it) > modified(&state))
    });
    let (draft, kept) =
        (lab.path("draft"), aside(&host).join(state.strip_prefix(&archive).unwrap()));
    fs::rename(&state, &draft).unwrap();
    fs::create_dir(&state).unwrap();
    fs::create_dir_all(kept.parent().unwrap()).unwrap();
    fs::rename(draft, kept).unwrap();
    state
}

/// The states are too large to be collected, so none can arrive while the test asks.
#[test]
fn a_sides_state_is_denied_only_once_its_match_has_left_its_hosts() {
    let lab = Lab::new(false).with_cell(HASTY);
    let spec = json!({ "turn_hz": 50, "setup": setup(1_500_000), "snapshot_bytes_max": 100_000 });
    let api = lab.api(1);
    let created = api.create("duel", json!({ "spec": spec }));
    let (id, players) = (created.status.id, created.passes.iter().zip([true, false]));
    let play = |(pass, is_sound)| std::thread::spawn(sit(pass, Options::default(), is_sound));
    let _players = Vec::from_iter(players.map(play));
    let room = api.status_once(id, |it| !it.room.postmortems.is_empty()).room;
    let get = |side: &str| {
        let line = format!("GET /v1/matches/{id}/divergences/0/states/{side}");
        until(&line, || Some(api.call(&line)).filter(|it| it.status != 503))
    };
    let side = room.postmortems[0].sides[0].hash.to_string();
    get(&side).assert_refused(409, ProblemCode::Conflict, "may still come");
    get("0123456789abcdef").assert_refused(404, ProblemCode::NotFound, "no state");
    post(&api, id, "end", None, json!({})).bytes();
    api.status_once(id, |it| it.replicas.is_empty());
    let is_final = |it: &Answer| it.status != 409;
    let last = until("the answer is final", || Some(get(&side)).filter(is_final));
    last.assert_refused(404, ProblemCode::NotFound, "no state");
}
