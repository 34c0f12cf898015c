//! What a league's backend sees of a match that is cut off, from the status to the match that resumes it.

use super::referee::Referee;
use crate::archive::{HASTY, end, follow, plan_s3, replay, result_of, start_s3};
use crate::lab::{Lab, text, until};
use crate::openapi::Api;
use ironfield_client::{Client, Options, Request};
use ironfield_demo_game::World;
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::ProblemCode::{Conflict, NotFound};
use ironfield_protocol::api::{Created, FeedEvent, FeedPage, MatchPage, MatchStatus, Pass, Phase};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec, Header, Replay};
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{CutOffReason, MatchId, Seat, SeatSet};
use serde_json::json;
use std::fs;
use std::thread::JoinHandle;
use std::time::Duration;

/// Plays until the client is over, and returns the turns that it got.
fn play(pass: &Pass) -> JoinHandle<Vec<Vec<u8>>> {
    let mut client = Client::connect(pass.clone(), Options::default()).unwrap();
    std::thread::spawn(move || {
        let (mut world, mut turns) = (World::new(&Default::default()), Vec::new());
        while !client.is_over() {
            match client.next_request() {
                Some(Request::Begin { spec }) => world = World::new(&spec),
                Some(Request::Play(saved)) => {
                    world.step(&saved.turn());
                    turns.push(saved.turn().bytes().to_vec());
                }
                Some(Request::Hash { turn }) => client.report(turn, world.hash()),
                _ => client.wait(Duration::from_millis(20)),
            }
        }
        turns
    })
}

/// Restarts every host and the store, after `meanwhile` has been given the name of each of their disks.
fn restart_all(lab: &mut Lab, meanwhile: impl Fn(&Lab, &str)) {
    (1..=3).for_each(|host| lab.kill(host));
    lab.store.kill();
    let disks = ["data-1", "data-2", "data-3", "store"].into_iter();
    disks.filter(|name| lab.path(name).exists()).for_each(|name| meanwhile(lab, name));
    lab.store.restart().unwrap();
    (1..=3).for_each(|host| lab.start(host));
}

/// Reboots every machine on the backup that [`play_past_a_backup`] made.
fn restore(lab: &mut Lab) {
    restart_all(lab, |lab, name| {
        lab.markers.lose().unwrap();
        disk::copy(&lab.path(&format!("{name}.backup")), &lab.path(name)).unwrap();
    });
}

/// Starts a ranked match, backs every host up, and waits until the players have gone further.
fn play_past_a_backup(lab: &mut Lab) -> (Created, Vec<JoinHandle<Vec<Vec<u8>>>>) {
    let spec = json!({ "turn_hz": 50, "snapshot_every_turns": 0 });
    let api = lab.api(1);
    let created =
        api.create("final", json!({ "label": "final", "spec": spec, "players": ["ann", "bob"] }));
    let (status, players) = (&created.status, Vec::from_iter(created.passes.iter().map(play)));
    api.status_once(status.id, |it| it.room.turns > 100);
    restart_all(lab, |lab, name| {
        disk::copy(&lab.path(name), &lab.path(&format!("{name}.backup"))).unwrap();
    });
    let backed_up = api.status_once(status.id, |_| true).room.turns;
    api.status_once(status.id, |it| {
        it.room.seats.iter().all(|it| it.reported_turn > Some(backed_up))
    });
    (created, players)
}

fn assert_it_is_answered_as_cut_off(api: &Api, status: &MatchStatus, played: &[Vec<u8>]) {
    let (id, turns) = (status.id, status.room.turns as usize);
    let now = api.status_once(id, |_| true);
    assert_eq!((&now.room, &now.cut_off), (&status.room, &status.cut_off));
    let orders = ["end", "pause", "resume", "seats/0/remove", "seats/0/reissue"];
    let requests = orders.map(|order| (order, json!({}))).into_iter();
    for (path, body) in requests.chain([("passes", json!({ "seat": 0 }))]) {
        let answer = api.post(&format!("/v1/matches/{id}/{path}"), body);
        answer.assert_refused(409, Conflict, &format!("was cut off after {turns} turns"));
    }
    let prefix = Replay::read(&replay(api, id), BODY_BYTES_MAX).unwrap();
    assert!(prefix.turns().map(|turn| turn.bytes()).eq(&played[..turns]));
}

fn a_cut_off_is_told_archived_and_resumed(mut lab: Lab, archive: &str) {
    let (created, players) = play_past_a_backup(&mut lab);
    restore(&mut lab);
    let (api, id) = (lab.api(2), created.status.id);
    let status = api.status_once(id, |it| it.cut_off.is_some());
    let played = players.into_iter().map(|it| it.join().unwrap()).min_by_key(Vec::len).unwrap();
    let cut_off = status.cut_off.clone().unwrap();
    assert_eq!((status.room.phase, status.room.turns), (Phase::CutOff, cut_off.turns));
    assert_eq!(cut_off.reason, CutOffReason::Ahead);
    assert!(!cut_off.ahead.is_empty() && cut_off.ahead.iter().all(|&seat| seat <= Seat(1)));
    assert_eq!(status.result.as_ref().unwrap().agreement, None);
    let listed = api.call("GET /v1/matches?phase=cut_off").json::<MatchPage>().matches;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.id)), [id]);
    assert_it_is_answered_as_cut_off(&api, &status, &played);

    let archived = api.status_once(id, |it| it.replicas.is_empty());
    assert_it_is_answered_as_cut_off(&api, &status, &played);
    let file = format!("{archive}/replays/0/{}/cut-off/{id}.{}.cut", id.group(), cut_off.turns);
    assert!(until("it is there", || fs::read(lab.path(&file)).ok()) == replay(&api, id));
    let feed = |query: &str| until("a page", || api.try_get::<FeedPage>(query)).events;
    assert_eq!(feed("/v1/feed"), []);
    let events = feed("/v1/feed?cut_off=true&search=bob");
    let event = FeedEvent::CutOff { status: archived };
    assert!(!events.is_empty() && events.iter().all(|it| *it == event), "{events:?}");
    let mut referee = Referee::new(&lab.url(2), &api.key, &lab.keys.trust()).unwrap();
    referee.read_feed().unwrap();
    assert_eq!((referee.cut_offs.get(&id), referee.rulings.len()), (Some(&cut_off), 0));

    let fetched = lab.run_ok(2, &format!("replay fetch {id} --with-result --out kept"));
    assert!(fetched.contains("was cut off"), "{fetched}");
    assert!(lab.run_ok(2, "replay inspect kept").contains("the match's end is missing"));
    let verified = lab.run(2, "replay verify kept");
    assert!(!verified.status.success() && text(&verified).contains("turns are sound"));

    let kept = fs::read(lab.path("kept")).unwrap();
    for (way, body) in [("from-replay".into(), kept), (format!("{id}/fork"), vec![])] {
        let route = format!("POST /v1/matches/{way}");
        let attempt =
            || api.try_send(&route, Some(&way), body.clone()).filter(|it| it.status != 503);
        let Created { status: resumed, passes } = until("it is resumed", attempt).json();
        let players = resumed.result.unwrap().seats.into_iter().flat_map(|seat| seat.player);
        assert!(resumed.id != id && players.eq(["ann", "bob"]));
        let again = Vec::from_iter(passes.iter().map(play));
        api.status_once(resumed.id, |it| it.room.turns > cut_off.turns + 10);
        end(&api, resumed.id);
        let kept = ..cut_off.turns as usize;
        again.into_iter().for_each(|it| assert!(it.join().unwrap()[kept] == played[kept]));
        assert!(!follow(&api, &mut String::new(), result_of(resumed.id)).iter().any(result_of(id)));
    }
}

/// A cut-off stays on its replicas for 60 times the linger, which is long enough to ask about it there.
const LINGERING: &str = "--linger-s 0.3 --compact-every-s 0.5";

#[test]
fn a_cut_off_is_told_archived_in_the_store_and_resumed() {
    a_cut_off_is_told_archived_and_resumed(Lab::new(false).with_cell(LINGERING), "store/archive");
}

#[test]
fn a_cut_off_is_told_archived_in_a_bucket_and_resumed() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let lab = lab.with_cell(&format!("{LINGERING} --archive s3://bucket/league"));
    a_cut_off_is_told_archived_and_resumed(lab, "s3/bucket/league");
}

#[test]
fn a_cut_off_expires_like_a_replay() {
    let mut lab = Lab::new(false).with_cell(LINGERING);
    let (created, _players) = play_past_a_backup(&mut lab);
    restore(&mut lab);
    let (api, id) = (lab.api(1), created.status.id);
    api.status_once(id, |it| it.replicas.is_empty());
    let replays = lab.store.objects().join("replays");
    assert!(!disk::files(&replays).is_empty());
    for host in 1..=3 {
        lab.kill(host);
        lab.server(host).arguments.push("--retention-days=0.00001".into());
        lab.start(host);
    }
    until("it has expired", || disk::files(&replays).is_empty().then_some(()));
    let ask = || api.try_send(&format!("GET /v1/matches/{id}"), None, vec![]);
    until("an answer", || ask().filter(|it| it.status != 503)).assert_refused(404, NotFound, "");
}

#[test]
fn a_leader_on_a_backup_does_not_hide_what_the_archive_has_behind_its_own_cut_off() {
    let mut lab = Lab::new(false).with_cell("--compact-every-s 0.5");
    let (created, players) = play_past_a_backup(&mut lab);
    let (api, id) = (lab.api(2), created.status.id);
    restore(&mut lab);
    let cut = api.status_once(id, |it| it.cut_off.is_some());
    let played = players.into_iter().map(|it| it.join().unwrap()).min_by_key(Vec::len).unwrap();

    // As from a history that these disks have lost, the archive turns out to have a result.
    let mut whole =
        Replay::new(Header { match_id: id, label: cut.label.clone(), spec: cut.spec.clone() });
    played.iter().for_each(|turn| whole.push(turn).unwrap());
    let mut ended = MatchStatus { cut_off: None, leader: None, replicas: vec![], ..cut };
    (ended.room.phase, ended.room.turns) = (Phase::Ended, whole.turn_count());
    let path = lab.store.objects().join(format!("replays/0/{}/{id}.json", id.group()));
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path.with_extension("replay"), whole.write(Codec::Zstd)).unwrap();
    fs::write(path, serde_json::to_vec(&ended).unwrap()).unwrap();
    assert_eq!(api.status_once(id, |_| true), ended);
    assert!(replay(&api, id) == whole.write(Codec::Zstd));
    (1..=3).for_each(|host| lab.switch(host, "archive_down on"));
    for route in [format!("GET /v1/matches/{id}"), format!("GET /v1/matches/{id}/replay")] {
        assert_eq!(api.call(&route).status, 503, "the cut-off is served after the result");
    }
}

#[test]
fn a_reader_that_wants_no_cut_offs_is_not_told_that_it_has_caught_up_among_them() {
    // One listing gives a whole shelf of 256 batches.
    const CUT_OFFS: u64 = 300;
    let lab = Lab::new(false).with_cell(HASTY);
    let api = lab.api(1);
    let status = api.status_once(api.create_running("any"), |_| true);
    let divergence = Divergence { turn: 0, minority: SeatSet::EMPTY, hashes: vec![] };
    let last = FeedEvent::Divergence { match_id: MatchId::default(), label: "".into(), divergence };
    for number in 0..=CUT_OFFS {
        let shelf = lab.store.objects().join(format!("feed/0/7/{}", number / 256));
        fs::create_dir_all(&shelf).unwrap();
        let (events, cut_offs) = match number {
            CUT_OFFS => (json!([last]), json!([])),
            _ => (json!([]), json!([FeedEvent::CutOff { status: status.clone() }])),
        };
        let previous = json!(number.checked_sub(1));
        let batch = format!(r#"{{"previous":{previous},"events":{events},"cut_offs":{cut_offs}}}"#);
        fs::write(lab.path("batch"), batch).unwrap();
        fs::rename(lab.path("batch"), shelf.join(format!("{number}.json"))).unwrap();
    }
    assert_eq!(until("a page", || api.try_get::<FeedPage>("/v1/feed")).events, [last]);
}

#[test]
fn the_retry_of_a_held_fork_gets_the_passes_of_the_players_whom_it_waits_for() {
    let mut lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let parent = api.create("parent", json!({}));
    let (id, players) = (parent.status.id, Vec::from_iter(parent.passes.iter().map(play)));
    api.status_once(id, |it| it.room.turns > 5);
    let fork = || {
        until("the fork is answered", || {
            let line = format!("POST /v1/matches/{id}/fork");
            let answer = api.try_send(&line, Some("fork"), "{}".into())?;
            (answer.status != 503).then(|| answer.json::<Created>())
        })
    };
    let first = fork().status;
    restart_all(&mut lab, |lab, _| lab.markers.lose().unwrap());
    api.status_once(id, |it| !it.held && it.room.turns > first.room.turns);
    api.status_once(first.id, |it| it.held);
    let again = fork();
    assert_eq!((again.status.id, again.status.held, again.passes.len()), (first.id, true, 2));
    end(&api, id);
    players.into_iter().for_each(|player| drop(player.join().unwrap()));
}
