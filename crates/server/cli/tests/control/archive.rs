use crate::lab::{BINARY, Lab, text, until};
use crate::openapi::Api;
use crate::player::play;
use ironfield_loadtest::cluster::ChildGuard;
use ironfield_protocol::api::ProblemCode::{Conflict, NotFound};
use ironfield_protocol::api::{FeedEvent, FeedPage, MatchStatus};
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::turn::{EndReason, Event, TurnWriter};
use ironfield_protocol::{MatchId, Seat};
use serde_json::json;
use std::net::{SocketAddr, TcpStream};

pub const HASTY: &str = "--linger-s 0.5 --compact-every-s 0.5";

pub fn end(api: &Api, id: MatchId) -> MatchStatus {
    api.status_once(id, |status| status.room.turns > 40);
    api.call(&format!("POST /v1/matches/{id}/end")).json()
}

pub fn replay(api: &Api, id: MatchId) -> Vec<u8> {
    api.call(&format!("GET /v1/matches/{id}/replay")).bytes()
}

/// Reads on from `cursor` until a wanted event comes, and returns all that came.
pub fn follow(
    api: &Api,
    cursor: &mut String,
    wanted: impl Fn(&FeedEvent) -> bool,
) -> Vec<FeedEvent> {
    let mut events = Vec::new();
    until("the feed has the event", || {
        let page: FeedPage = api.try_get(&format!("/v1/feed?cursor={cursor}"))?;
        *cursor = page.cursor;
        events.extend(page.events);
        events.iter().any(&wanted).then_some(())
    });
    events
}

fn replace_machine(lab: &mut Lab, host: u32) {
    lab.kill(host);
    std::fs::remove_dir_all(lab.path(&format!("data-{host}"))).unwrap();
    lab.start(host);
    lab.await_members(host, 3);
}

pub fn result_of(id: MatchId) -> impl Fn(&FeedEvent) -> bool {
    move |event| matches!(event, FeedEvent::Result { status } if status.id == id)
}

/// Points the servers at an S3 server, which is not started yet.
pub fn plan_s3(lab: &mut Lab) -> SocketAddr {
    let address = lab.ports.claim().unwrap();
    let variables = [
        ("AWS_ENDPOINT", &*format!("http://{address}")),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", "id"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
    ];
    lab.environment = variables.map(|(name, value)| (name, value.into())).into();
    address
}

pub fn start_s3(lab: &Lab, address: SocketAddr) -> ChildGuard {
    serve_s3(lab, address, "s3")
}

pub fn serve_s3(lab: &Lab, address: SocketAddr, folder: &str) -> ChildGuard {
    std::fs::create_dir_all(lab.path(folder).join("bucket")).unwrap();
    let mut s3 = std::process::Command::new(BINARY);
    s3.args(["store", "--plaintext", "--keys=keys", "--listen", &address.to_string()]);
    s3.args(["--access-key", "id", "--secret-key", "secret", "--data", folder]);
    let s3 = lab.spawn(s3, folder);
    until("S3 listens", || TcpStream::connect(address).ok());
    s3
}

#[test]
fn a_match_outlasts_a_dead_archive_and_then_the_machine_that_archived_it() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let api = lab.api(1);
    (1..=3).for_each(|host| lab.switch(host, "archive_down on"));
    let (id, later) = (api.create_running("kept"), api.create_running("later"));
    let ended = end(&api, id);
    let file = replay(&api, id);
    let turns = api.status_once(later, |_| true).room.turns;
    api.status_once(later, |status| status.room.turns > turns + 100);
    assert!(!api.status_once(id, |_| true).replicas.is_empty(), "it left its replicas");

    (1..=3).for_each(|host| lab.switch(host, "archive_down off"));
    api.status_once(id, |status| status.replicas.is_empty());
    let gone = ended.leader.unwrap().0;
    replace_machine(&mut lab, gone);

    let (api, mut cursor) = (lab.api(gone), String::new());
    assert_eq!(replay(&api, id), file);
    assert_eq!(api.status_once(id, |_| true).room, ended.room);
    assert_eq!(api.create_running("kept"), id);
    api.post(&format!("/v1/matches/{id}/passes"), json!({ "seat": 0 }))
        .assert_refused(409, Conflict, "archive");
    follow(&api, &mut cursor, result_of(id));
    end(&api, later);
    let events = follow(&lab.api(gone % 3 + 1), &mut cursor, result_of(later));
    assert!(!events.iter().any(result_of(id)), "the cursor did not move");
}

#[test]
fn an_archived_match_outlasts_every_machine_if_they_are_replaced_one_at_a_time() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = lab.api(1).create_running("kept");
    end(&lab.api(1), id);
    let file = replay(&lab.api(1), id);
    lab.api(1).status_once(id, |status| status.replicas.is_empty());
    (1..=3).for_each(|host| replace_machine(&mut lab, host));
    assert_eq!(replay(&lab.api(1), id), file);
    follow(&lab.api(2), &mut String::new(), result_of(id));
}

#[test]
fn a_divergence_reaches_the_feed_at_once_and_the_replay_shows_who_was_wrong() {
    let lab = Lab::new(false).with_cell(HASTY);
    let api = lab.api(1);
    let created = api.create("k", json!({ "spec": { "seats": 3, "turn_hz": 50 } }));
    let players: Vec<_> =
        created.passes.iter().map(|pass| play(pass, pass.seat != Some(Seat(2)))).collect();
    follow(
        &api,
        &mut String::new(),
        |event| matches!(event, FeedEvent::Divergence { match_id, .. } if *match_id == created.status.id),
    );
    end(&api, created.status.id);
    players.into_iter().for_each(|player| drop(player.join()));

    lab.run_ok(2, &format!("replay fetch {} --out it", created.status.id));
    let shown = lab.run_ok(2, "replay inspect it");
    assert!(shown.contains("DIVERGED at turn") && shown.contains("seat 2: "), "{shown}");
    let judged = lab.run_ok(2, "replay verify it --simulate");
    assert!(judged.contains("seats [2] reported otherwise"), "{judged}");
    let file = std::fs::read(lab.path("it")).unwrap();
    std::fs::write(lab.path("it"), &file[..file.len() - 1]).unwrap();
    let verdict = lab.run(2, "replay verify it");
    assert!(verdict.status.code() == Some(1) && text(&verdict).contains("checksum"));
}

#[test]
fn s3_takes_matches_once_it_is_up_and_gives_them_up_when_they_expire() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let mut lab = lab.with_unwell_hosts([&format!("{HASTY} --archive s3://bucket/league"); 3]);
    lab.await_problem(1, "Connection refused");
    let api = lab.api(1);
    let id = api.create_running("in s3");
    end(&api, id);
    let file = replay(&api, id);

    let _s3 = start_s3(&lab, address);
    api.status_once(id, |status| status.replicas.is_empty());
    let object = lab.path(&format!("s3/bucket/league/replays/0/{}/{id}.replay", id.group()));
    assert_eq!(std::fs::read(&object).unwrap(), file);
    assert_eq!(replay(&lab.api(2), id), file);
    follow(&lab.api(3), &mut String::new(), result_of(id));

    for host in 1..=3 {
        lab.kill(host);
        lab.server(host).arguments.push("--retention-days=0.00001".into());
        lab.start(host);
        lab.await_members(host, 3);
    }
    until("the replay has expired", || (!object.exists()).then_some(()));
    let answer = until("the status has too", || {
        Some(lab.api(2).call(&format!("GET /v1/matches/{id}"))).filter(|a| a.status != 200)
    });
    answer.assert_refused(404, NotFound, "retention");
}

#[test]
fn a_cell_that_is_all_on_one_machine_archives_too() {
    let lab = Lab::new(false).with_cell(&format!("{HASTY} --machine laptop"));
    let api = lab.api(1);
    let id = api.create_running("alone");
    end(&api, id);
    api.status_once(id, |status| status.replicas.is_empty());
}

#[test]
fn no_seat_of_another_game_is_judged_by_the_reference_game() {
    let mut replay = Replay::new(Header::default());
    let hashes = vec![(Seat(0), 1.into()), (Seat(1), 1.into())];
    let events = [Event::Ending { reason: EndReason::Finished }, Event::Ended { hashes }];
    for (number, event) in (0..).zip(events) {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, number);
        turn.event(event);
        turn.finish(replay.link());
        replay.push(&bytes).unwrap();
    }
    let lab = Lab::new(false).with_cell("");
    std::fs::write(lab.path("other"), replay.write(Codec::Plain)).unwrap();
    lab.run_ok(1, "replay verify other");
    let verdict = lab.run(1, "replay verify other --simulate");
    let said = text(&verdict);
    assert!(said.contains("another game") && !said.contains("reported otherwise"), "{said}");
    assert_eq!(verdict.status.code(), Some(1));
}
