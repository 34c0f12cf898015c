//! Suspending and forking matches, on real processes.

use crate::archive::{HASTY, follow, plan_s3, replay, result_of, start_s3};
use crate::cells::{await_cells, init, start_etcd};
use crate::lab::{Lab, until};
use crate::openapi::{Answer, Api};
use crate::player::{Sitting, sit};
use ironfield_client::{Notice, Options};
use ironfield_demo_game::World;
use ironfield_loadtest::cluster::{ChildGuard, disk};
use ironfield_protocol::api::{Created, FeedEvent, Forks, MatchPage, MatchStatus, Phase, Relative};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec, Header, Replay};
use ironfield_protocol::turn::{Event, Input, TurnWriter};
use ironfield_protocol::{Agreement, CellId, MatchId, MatchResult, Seat, SeatResult, TurnNumber};
use ironfield_server_net::keys::Scope;
use serde_json::{Value, json};
use std::thread::JoinHandle;

pub struct Game {
    pub id: MatchId,
    players: Vec<JoinHandle<Sitting>>,
}

impl Game {
    pub fn join(created: &Created) -> Game {
        let players = created.passes.iter().map(|pass| sit(pass, Options::default(), true));
        Game { id: created.status.id, players: players.map(std::thread::spawn).collect() }
    }

    /// A duel that has agreed on two snapshots.
    pub fn begin(api: &Api, cell: Option<u16>) -> Game {
        let setup = ironfield_demo_game::setup(1_500_000);
        let spec = json!({ "turn_hz": 50, "snapshot_every_turns": 100, "setup": setup });
        let body =
            json!({ "spec": spec, "players": ["ann", "bob"], "label": "final", "cell": cell });
        let game = Game::join(&api.create("final", body));
        api.status_once(game.id, |it| it.room.snapshots.len() >= 2);
        game
    }

    /// Plays for a while and ends the match. Its players must have begun from `snapshot`, and have come to the state
    /// that its replay gives from the seed.
    pub fn play_out(self, api: &Api, snapshot: Option<TurnNumber>) -> Replay {
        let began = api.status_once(self.id, |it| it.room.phase == Phase::Playing).room.turns;
        api.status_once(self.id, |it| it.room.turns > began + 20);
        post(api, self.id, "end", None, json!({})).bytes();
        let replay = Replay::read(&replay(api, self.id), BODY_BYTES_MAX).unwrap();
        let mut world = World::new(&replay.header().spec);
        replay.turns().for_each(|turn| world.step(&turn));
        for sitting in self.players.into_iter().map(|it| it.join().unwrap()) {
            assert_eq!((sitting.restored, sitting.world.hash()), (snapshot, world.hash()));
            assert!(!sitting.notices.contains(&Notice::Suspended));
        }
        replay
    }
}

/// Retries as a backend should.
pub fn post(api: &Api, id: MatchId, verb: &str, key: Option<&str>, body: Value) -> Answer {
    let line = format!("POST /v1/matches/{id}/{verb}");
    until(&line, || api.try_send(&line, key, body.to_string().into()).filter(|it| it.status != 503))
}

fn forks(api: &Api, id: MatchId) -> Vec<Relative> {
    until("its forks are listed", || api.try_get::<Forks>(&format!("/v1/matches/{id}/forks"))).forks
}

fn newest_snapshot(status: &MatchStatus) -> Option<TurnNumber> {
    status.archived_snapshots.last().map(|it| it.claim.turn)
}

/// Suspends a duel, restarts the whole cell once `meanwhile` has run, and plays its fork.
fn outlive_a_sitting(lab: &mut Lab, meanwhile: impl FnOnce(&mut Lab)) {
    let api = lab.api(1);
    let game = Game::begin(&api, None);
    let parent: MatchStatus = post(&api, game.id, "suspend", None, json!({})).json();
    assert!(parent.suspended && parent.room.phase == Phase::Ended);
    for player in game.players {
        assert!(player.join().unwrap().notices.ends_with(&[Notice::Suspended, Notice::Ended]));
    }
    let events = follow(&api, &mut String::new(), result_of(parent.id));
    assert!(matches!(events.last(), Some(FeedEvent::Result { status }) if status.suspended));
    api.status_once(parent.id, |it| it.replicas.is_empty());
    assert!(post(&api, parent.id, "suspend", None, json!({})).json::<MatchStatus>().suspended);
    meanwhile(lab);
    let restart = |lab: &mut Lab| {
        (1..=3).for_each(|host| lab.kill(host));
        (1..=3).for_each(|host| lab.start(host));
    };
    restart(lab);

    let body = json!({ "spec": { "start_timeout_s": 600 }, "policy": { "end_on_no_show": true } });
    let fork: Created = post(&api, parent.id, "fork", Some("tomorrow"), body).json();
    let (status, last) = (&fork.status, newest_snapshot(&parent).unwrap());
    assert_eq!(status.parent, Some(Relative { id: parent.id, turns: last + 1 }));
    assert_eq!(forks(&lab.api(2), parent.id), [Relative { id: status.id, turns: last + 1 }]);
    assert_eq!((status.spec.start_timeout_s, status.spec.snapshot_every_turns), (600, 100));
    assert!(status.policy.end_on_no_show && status.label == "final");
    assert_eq!(status.result.as_ref().unwrap().seats[1].player.as_deref(), Some("bob"));
    restart(lab);
    lab.await_members(1, 3);
    Game::join(&fork).play_out(&api, Some(last));
}

#[test]
fn a_suspended_match_goes_on_after_a_restart_from_a_snapshot_in_a_bucket() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    outlive_a_sitting(&mut lab.with_cell(&format!("{HASTY} --archive s3://bucket/saves")), |_| {});
}

#[test]
fn a_live_match_is_forked_once_for_each_key_though_it_plays_on_and_its_leader_dies() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let game = Game::begin(&lab.api(1), None);
    let saved: MatchStatus = post(&lab.api(1), game.id, "save", None, json!({})).json();
    let forking = [1, 2, 3].map(|host| {
        let (api, id) = (lab.api(host), game.id);
        std::thread::spawn(move || {
            post(&api, id, "fork", Some("once"), json!({})).json::<Created>()
        })
    });
    let [first, second, third] = forking.map(|it| it.join().unwrap());
    let leader = saved.leader.unwrap().0;
    lab.kill(leader);
    let api = lab.api(leader % 3 + 1);
    let late: Created = post(&api, game.id, "fork", Some("once"), json!({ "spec": {} })).json();
    for other in [second, third, late] {
        assert_eq!((other.status.id, other.status.parent), (first.status.id, first.status.parent));
    }
    assert_eq!(post(&api, game.id, "fork", Some("once"), json!({ "turns": 5 })).status, 409);
    assert_eq!(forks(&api, game.id).len(), 1);
    assert!(newest_snapshot(&first.status) >= newest_snapshot(&saved));
    Game::join(&first).play_out(&api, newest_snapshot(&first.status));

    let (id, early) = (game.id, newest_snapshot(&saved).unwrap());
    let whole = game.play_out(&api, None);
    for (key, body, snapshot) in [
        ("rewind", json!({ "turns": early + 7 }), Some(early)),
        ("before", json!({ "turns": early }), None),
        ("rematch", json!({ "turns": 0 }), None),
        ("substitute", json!({ "turns": early + 7, "players": ["ann", "cat"] }), None),
    ] {
        let turns = body["turns"].as_u64().unwrap() as usize;
        let fork =
            Game::join(&post(&api, id, "fork", Some(key), body).json()).play_out(&api, snapshot);
        let links =
            |replay: &Replay| Vec::from_iter(replay.turns().take(turns).map(|it| it.link()));
        assert_eq!(links(&fork), links(&whole));
    }
}

/// Hosts 11 to 13 in cell 1 and 21 to 23 in cell 2, and their etcd.
pub fn two_cells() -> (Lab, ChildGuard) {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let etcd = start_etcd(&lab, "etcd", ports);
    let hosts = [11, 12, 13, 21, 22, 23];
    for id in hosts {
        lab.plan(id, "host", &format!("--etcd http://{} --cell {}", ports[0], id / 10));
        lab.start(id);
    }
    init(&lab, 11);
    [11, 21].into_iter().for_each(|id| lab.await_members(id, 3));
    hosts.into_iter().for_each(|id| await_cells(&lab, id, 2));
    (lab, etcd)
}

#[test]
fn a_fork_in_another_cell_takes_its_snapshot_along() {
    let (mut lab, _etcd) = two_cells();
    let id = Game::begin(&lab.api(11), Some(1)).id;
    let parent: MatchStatus = post(&lab.api(21), id, "suspend", None, json!({})).json();
    let moved = [12, 22].map(|host| {
        post(&lab.api(host), id, "fork", Some(&host.to_string()), json!({ "cell": 2 }))
            .json::<Created>()
    });
    assert_eq!(forks(&lab.api(23), id).len(), 2);
    [11, 12, 13].into_iter().for_each(|id| lab.kill(id));
    for fork in moved {
        assert_eq!(fork.status.id.cell(), CellId(2));
        Game::join(&fork).play_out(&lab.api(21), Some(newest_snapshot(&parent).unwrap()));
    }
}

#[test]
fn a_majority_that_forged_the_snapshot_is_still_disputed_in_the_fork() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let Created { status, passes } =
        api.create("forged", json!({ "spec": { "seats": 3, "turn_hz": 50 } }));
    for (pass, is_honest) in passes.iter().zip([false, false, true]) {
        crate::player::play(pass, is_honest);
    }
    api.status_once(status.id, |it| it.room.turns > 20);
    let last = newest_snapshot(&post(&api, status.id, "suspend", None, json!({})).json());
    let fork = Game::join(&post(&api, status.id, "fork", Some("next"), json!({})).json());
    api.status_once(fork.id, |it| it.room.phase == Phase::Playing);
    let ended: MatchStatus = post(&api, fork.id, "end", None, json!({})).json();
    let restored = Vec::from_iter(fork.players.into_iter().map(|it| it.join().unwrap().restored));
    assert!(last.is_some() && restored == [last, last, None], "{restored:?}");
    assert_eq!(ended.result.unwrap().agreement, Some(Agreement::Disagreed));
}

#[test]
fn a_fork_has_the_seats_and_the_backends_inputs_of_its_turn() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let spec = json!({ "seats": 4, "turn_hz": 50, "start_timeout_s": 0 });
    let id = api
        .create("open", json!({ "spec": spec, "players": ["ann", "bob", null, null] }))
        .status
        .id;
    let early = api.status_once(id, |it| it.room.turns > 0).room.turns;
    post(&api, id, "seats/2/assign", Some("cat"), json!({ "player": "cat" })).bytes();
    post(&api, id, "pause", None, json!({})).bytes();
    post(&api, id, "inputs", Some("gift"), json!({ "payload": "0102" })).bytes();
    post(&api, id, "seats/1/remove", None, json!({})).bytes();
    post(&api, id, "suspend", None, json!({})).bytes();
    for (turns, players, gifts) in [(Some(early), "ann bob - -", 0), (None, "ann bob! cat -", 1)] {
        let body = turns.map_or(json!({}), |turns| json!({ "turns": turns }));
        let Created { status, passes } = post(&api, id, "fork", Some(players), body).json();
        let seats = status.result.unwrap().seats.into_iter();
        let seats =
            seats.map(|it| it.player.unwrap_or("-".into()) + if it.removed { "!" } else { "" });
        assert_eq!((&*Vec::from_iter(seats).join(" "), passes.len()), (players, 2 + gifts));
        assert!(passes.iter().all(|pass| pass.ticket.starts_with("2.")));
        post(&api, status.id, "end", None, json!({})).bytes();
        let replay = Replay::read(&replay(&api, status.id), BODY_BYTES_MAX).unwrap();
        let events = replay.turns().flat_map(|turn| turn.events());
        assert_eq!(events.filter(|it| matches!(it, Event::BackendInput { .. })).count(), gifts);
    }
}

#[test]
fn snapshots_and_the_notes_of_forks_expire_with_the_replays() {
    let lab = Lab::new(false).with_cell(&format!("{HASTY} --retention-days=0.00005"));
    let api = lab.api(1);
    let id = Game::begin(&api, None).id;
    let fork: Created = post(&api, id, "fork", Some("brief"), json!({})).json();
    let files = || disk::files(&lab.store.objects().join("replays")).len();
    assert!(files() > 0);
    for id in [id, fork.status.id] {
        post(&api, id, "end", None, json!({})).bytes();
    }
    until("they have expired", || (files() == 0).then_some(()));
}

#[track_caller]
pub fn assert_refused(answer: Answer, status: u16, words: &str) {
    let text = String::from_utf8_lossy(&answer.body);
    assert!(answer.status == status && text.contains(words), "{}: {text}", answer.status);
}

#[test]
fn a_bad_request_to_fork_or_suspend_names_its_field_and_changes_nothing() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let (waiting, id) = (api.create("waiting", json!({})).status.id, api.create_running("over"));
    crate::archive::end(&api, id);
    for (body, field) in [
        (json!({ "turns": 100_000 }), "`turns`"),
        (json!({ "turns": -1 }), "turns"),
        (json!({ "turn": 5 }), "`turn`"),
        (json!({ "spec": { "seed": 1 } }), "spec.seed"),
        (json!({ "spec": { "seats": 3 } }), "spec.seats"),
        (json!({ "spec": { "turn_hz": 10 } }), "spec.turn_hz"),
        (json!({ "spec": { "setup": "other" } }), "spec.setup"),
        (json!({ "spec": { "drop_after_s": 0 } }), "drop_after_s"),
        (json!({ "spec": [3] }), "spec"),
        (json!({ "policy": { "finish_timeout_s": 0 } }), "finish_timeout_s"),
        (json!({ "players": ["ann"] }), "`players`"),
        (json!({ "label": "x".repeat(200) }), "`label`"),
    ] {
        assert_refused(post(&api, id, "fork", Some("key"), body), 400, field);
    }
    for verb in ["suspend", "save"] {
        assert_refused(post(&api, waiting, verb, None, json!({})), 409, "has not started");
        assert_refused(post(&api, id, verb, None, json!({})), 409, "is over");
    }
    assert_eq!(api.call("GET /v1/matches").json::<MatchPage>().matches.len(), 2);
    assert_eq!(forks(&api, id), []);
    assert_eq!(post(&api, id, "fork", Some("key"), json!({ "spec": { "seats": 2 } })).status, 201);

    let line = "POST /v1/matches/from-replay?start_timeout_s=600";
    let resumed: Created = api.send(line, None, replay(&api, id)).json();
    assert_eq!(resumed.status.spec.start_timeout_s, 600);
}

#[test]
fn a_forks_retry_gets_the_first_answer_whatever_has_become_of_the_parents_seats() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let spec = json!({ "seats": 3, "turn_hz": 50, "start_timeout_s": 0 });
    let id = api.create("open", json!({ "spec": spec, "players": ["ann", "bob", null] })).status.id;
    api.status_once(id, |it| it.room.turns > 0);
    let fork_twice = || {
        [("same", json!({})), ("other", json!({ "players": ["ann", "max", null] }))].map(
            |(key, body)| {
                let Created { status, passes } = post(&api, id, "fork", Some(key), body).json();
                (status.id, passes.len())
            },
        )
    };
    let first = fork_twice();
    post(&api, id, "seats/2/assign", Some("cat"), json!({ "player": "cat" })).bytes();
    let removed: MatchStatus = post(&api, id, "seats/1/remove", None, json!({})).json();
    api.status_once(id, |it| it.room.turns > removed.room.turns);
    assert_eq!(fork_twice(), first);
    let body = json!({ "players": ["ann", "max", null] });
    assert_refused(post(&api, id, "fork", Some("new"), body), 400, "cannot fill seat 1");
}

#[test]
fn a_read_only_key_gets_no_replay_that_begins_with_the_turns_of_a_live_match() {
    let lab = Lab::new(false).with_cell("");
    let (api, reader) = (lab.api(1), crate::scopes::client(&lab, Scope::ReadOnly));
    let live = api.create_running("live");
    api.status_once(live, |it| it.room.turns > 0);
    let ended_fork = |id, key| {
        let id = post(&api, id, "fork", Some(key), json!({})).json::<Created>().status.id;
        post(&api, id, "end", None, json!({})).bytes();
        id
    };
    let child = ended_fork(live, "child");
    let line = [child, ended_fork(child, "grandchild")];
    for id in line {
        replay(&api, id);
        assert_refused(
            reader.call(&format!("GET /v1/matches/{id}/replay")),
            409,
            &live.to_string(),
        );
    }
    post(&api, live, "end", None, json!({})).bytes();
    line.into_iter().for_each(|id| assert_eq!(replay(&reader, id), replay(&api, id)));
}

/// Uploads a replay of one turn, which must be refused before any match is made.
fn assert_upload_refused(api: &Api, write: fn(&mut TurnWriter), status: u16, words: &str) {
    let (mut replay, mut turn) = (Replay::new(Header::default()), Vec::new());
    let mut writer = TurnWriter::new(&mut turn, 0);
    write(&mut writer);
    writer.finish(replay.link());
    replay.push(&turn).unwrap();
    let answer = api.send("POST /v1/matches/from-replay", None, replay.write(Codec::Plain));
    assert_refused(answer, status, words);
    assert_eq!(api.call("GET /v1/matches").json::<MatchPage>().matches.len(), 0);
}

#[test]
fn a_replay_whose_turns_are_refused_leaves_no_match() {
    let lab = Lab::new(false).with_cell("");
    let out_of_order = |turn: &mut TurnWriter| {
        [2, 1].into_iter().for_each(|seq| turn.input(Input { seat: Seat(0), seq, payload: b"" }));
    };
    assert_upload_refused(&lab.api(1), out_of_order, 400, "out of order");
}

#[test]
fn a_seat_that_was_removed_from_a_lobby_stays_out_though_the_match_never_played() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let body = json!({ "spec": { "start_timeout_s": 600 }, "players": ["ann", "bob"] });
    let id = api.create("lobby", body).status.id;
    for verb in ["seats/1/remove", "end"] {
        post(&api, id, verb, None, json!({})).bytes();
    }
    let file = api.call(&format!("GET /v1/matches/{id}/replay?version=2")).bytes();
    for answer in [
        post(&api, id, "fork", Some("again"), json!({})),
        api.send("POST /v1/matches/from-replay", Some("upload"), file),
    ] {
        let status = answer.json::<Created>().status;
        assert!(status.room.phase == Phase::Waiting && status.result.unwrap().seats[1].removed);
    }
}

#[test]
fn a_forks_retry_needs_nothing_of_its_parent() {
    let (mut lab, _etcd) = two_cells();
    let api = lab.api(21);
    let id = api.create("old", json!({ "spec": { "start_timeout_s": 0 }, "cell": 1 })).status.id;
    api.status_once(id, |it| it.room.turns > 0);
    let body = json!({ "spec": { "start_timeout_s": 600 }, "cell": 2 });
    let fork = || post(&api, id, "fork", Some("away"), body.clone()).json::<Created>().status.id;
    let first = fork();
    [11, 12, 13].into_iter().for_each(|id| lab.kill(id));
    assert_eq!(fork(), first);
}

#[test]
fn a_save_whose_snapshot_is_replaced_while_the_archive_is_down_does_not_succeed() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let s3 = start_s3(&lab, address);
    let lab = lab.with_cell("--archive s3://bucket/saves");
    let (api, spec) = (lab.api(1), json!({ "turn_hz": 50, "snapshot_every_turns": 10 }));
    let id = Game::join(&api.create("hasty", json!({ "spec": spec }))).id;
    api.status_once(id, |it| !it.room.snapshots.is_empty());
    drop(s3);
    assert_refused(api.call(&format!("POST /v1/matches/{id}/save")), 503, "ask again");
}

#[test]
fn a_save_whose_match_ends_while_the_archive_is_down_does_not_succeed() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let s3 = start_s3(&lab, address);
    let lab = lab.with_cell("--archive s3://bucket/saves");
    let id = Game::begin(&lab.api(1), None).id;
    drop(s3);
    let api = lab.api(1);
    let saving = std::thread::spawn(move || post(&api, id, "save", None, json!({})));
    let has_it = |&host: &u32| lab.metric(host, "ironfield_snapshots_accepted_total") > Some(0.0);
    until("the save has got a snapshot", || (1..=3).find(has_it));
    post(&lab.api(1), id, "end", None, json!({})).bytes();
    assert_refused(saving.join().unwrap(), 409, "over");
}

#[test]
fn a_fork_that_has_a_note_from_an_earlier_try_is_listed_once_with_its_own_turns() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let id = api.create_running("live");
    api.status_once(id, |it| it.room.turns > 7);
    let fork: Created = post(&api, id, "fork", Some("slow"), json!({ "turns": 7 })).json();
    let files = disk::files(&lab.store.objects().join("replays")).into_iter();
    let notes = files.filter(|it| it.parent().unwrap().ends_with("forks"));
    let copies = notes.inspect(|note| {
        let earlier = note
            .to_str()
            .unwrap()
            .replace(&format!("7.{}", fork.status.id), &format!("3.{}", fork.status.id));
        std::fs::hard_link(note, earlier).unwrap();
    });
    assert!(copies.count() > 0);
    assert_eq!(forks(&api, id), [Relative { id: fork.status.id, turns: 7 }]);
}

#[test]
fn a_replay_that_does_not_say_who_had_a_seat_is_not_rewound_to_that_turn() {
    let lab = Lab::new(false).with_cell("");
    let mut replay = Replay::new(Header::default());
    for number in 0..4 {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, number);
        if number == 3 {
            turn.event(Event::Left { seat: Seat(1) });
            turn.event(Event::Assigned { seat: Seat(1), data: vec![] });
        }
        turn.finish(replay.link());
        replay.push(&bytes).unwrap();
    }
    let seat = |name: &str| SeatResult { player: Some(name.into()), ..SeatResult::default() };
    let seats = ["ann", "bob"].map(seat).into();
    replay.set_result(Some(MatchResult { seats, ..MatchResult::default() }));
    let (line, file) = ("POST /v1/matches/from-replay?turns=3", replay.write(Codec::Zstd));
    assert_refused(lab.api(1).send(line, Some("new"), file), 400, "who had seat 1");
}
