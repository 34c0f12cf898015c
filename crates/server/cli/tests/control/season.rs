//! A small ranked season on real processes: results, officials and the example referee.

#[expect(dead_code, reason = "its `main` only reads the environment")]
#[path = "../../../../sdk/rust/examples/referee.rs"]
mod referee;

mod cut_offs;

use crate::lab::{Lab, until};
use crate::openapi::Api;
use ironfield_client::{Client, Failure, Game, Notice, Options, Request};
use ironfield_protocol::api::ProblemCode::*;
use ironfield_protocol::api::*;
use ironfield_protocol::client::{ClientMessage, CloseReason, ServerMessage, Start, VERSION};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec, Header, Replay};
use ironfield_protocol::turn::{EndReason, Event, Input, TurnWriter};
use ironfield_protocol::{Agreement, MatchId, PassGeneration, Seat, frame};
use referee::Referee;
use referee::first_match::Tug;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

/// How many times a player pulls before it waits for the test. It takes 100 to decide a match.
const OPENING_PULLS: u32 = 10;

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Honest,
    Liar,
    NeverFinishes,
}

/// Plays the guide's tug of war, in which seat 0 pulls harder and so wins. It returns why it was
/// sent away, if it was.
fn play(pass: &Pass, conduct: Conduct, play_on: &Arc<AtomicBool>) -> JoinHandle<Option<Failure>> {
    let mut client = Client::connect(pass.clone(), Options::default()).unwrap();
    let (strength, play_on) = (if pass.seat.unwrap().0 == 0 { 3 } else { 1 }, play_on.clone());
    std::thread::spawn(move || {
        let (mut world, mut pulls) = (Tug::default(), 0);
        while !client.is_over() {
            match client.next_request() {
                Some(Request::Play(saved)) => {
                    world.step(&saved.turn());
                    let _ = match (world.outcome(), conduct) {
                        (Some(outcome), Conduct::Honest) => client.finish_with(&outcome),
                        (Some(_), Conduct::Liar) => client.finish_with(b"right wins"),
                        (None, _)
                            if pulls < OPENING_PULLS || strength == 3 && play_on.load(Relaxed) =>
                        {
                            pulls += 1;
                            client.send(&[strength]).map(drop)
                        }
                        _ => Ok(()),
                    };
                }
                Some(Request::Hash { turn }) => client.report(turn, world.hash()),
                Some(Request::Begin { .. }) => {}
                Some(other) => panic!("these matches have no snapshots, but got {other:?}"),
                None => client.wait(Duration::from_millis(50)),
            }
        }
        std::iter::from_fn(|| client.next_notice()).find_map(|notice| match notice {
            Notice::Failed(failure) => Some(failure),
            _ => None,
        })
    })
}

/// Gives an order as a backend should, again after a 503.
pub fn order<T: serde::de::DeserializeOwned>(api: &Api, id: MatchId, what: &str, body: Value) -> T {
    let attempt = || api.post(&format!("/v1/matches/{id}/{what}"), body.clone());
    until("the order is answered", || Some(attempt()).filter(|it| it.status != 503)).json()
}

/// Tries a pass at each edge, as a player and as a standby. Every one must refuse it for good, and
/// send it no turn.
fn assert_dead_at_every_edge(pass: &Pass) {
    let ticket = &pass.ticket[..];
    let hello = [ClientMessage::Hello { version: VERSION, ticket, start: Start::Turn(0) }];
    let fetch = ClientMessage::Fetch { from: 0, until: u32::MAX };
    let standby = [ClientMessage::Standby { version: VERSION, ticket }, fetch];
    assert_eq!(pass.edges.len(), 3);
    for (edge, messages) in pass.edges.iter().flat_map(|it| [(it, &hello[..]), (it, &standby)]) {
        let why = until("the edge gives a final answer", || {
            let mut stream = TcpStream::connect(edge.tcp.as_ref()?).ok()?;
            stream.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
            let mut bytes = Vec::new();
            messages.iter().for_each(|message| frame::put(&mut bytes, message));
            stream.write_all(&bytes).ok()?;
            read_until_bye(stream).filter(|why| !why.is_temporary())
        });
        assert_eq!(why, CloseReason::BadTicket, "at node {}", edge.node);
    }
}

fn read_until_bye(mut stream: TcpStream) -> Option<CloseReason> {
    let mut frame_so_far = Vec::new();
    loop {
        let mut byte = [0];
        stream.read_exact(&mut byte).ok()?;
        frame_so_far.extend(byte);
        let Some(body) = frame::take(&mut &frame_so_far[..], usize::MAX).unwrap() else { continue };
        match frame::decode(body).unwrap() {
            ServerMessage::Alive => frame_so_far.clear(),
            ServerMessage::Bye { why, .. } => return Some(why),
            other => panic!("a revoked pass was sent {other:?}"),
        }
    }
}

fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

#[test]
fn a_season_is_played_and_refereed_through_the_failure_of_every_host() {
    use Conduct::*;
    let mut lab = Lab::new(false).with_cell("");
    let (api, began, play_on) = (lab.api(1), unix_s(), Arc::new(AtomicBool::new(false)));
    let create = |label: &str, players: [&str; 2], policy: Value, start_timeout_s: u32| {
        let spec =
            json!({ "turn_hz": 50, "snapshot_every_turns": 0, "start_timeout_s": start_timeout_s });
        api.create(
            label,
            json!({ "label": label, "players": players, "policy": policy, "spec": spec }),
        )
    };
    let fixtures = [
        ("agreed", ["ann", "bob"], Honest, 60),
        ("lied", ["cat", "dan"], Liar, 60),
        ("stalled", ["eve", "fay"], NeverFinishes, 1),
        ("paused", ["gus", "hal"], Honest, 60),
        ("substituted", ["ida", "jon"], Honest, 60),
    ];
    let mut players = Vec::new();
    let [agreed, lied, stalled, paused, substituted] =
        fixtures.map(|(label, names, second, finish_timeout_s)| {
            let created =
                create(label, names, json!({ "finish_timeout_s": finish_timeout_s }), 600);
            players.push(play(&created.passes[0], Honest, &play_on));
            players.push(play(&created.passes[1], second, &play_on));
            api.status_once(created.status.id, |status| status.room.turns > 2 * OPENING_PULLS);
            created
        });
    let no_show = create("no-show", ["kim", "lee"], json!({ "end_on_no_show": true }), 10);
    let replaced = players.pop().unwrap();
    players.push(play(&no_show.passes[0], Honest, &play_on));

    let held: MatchStatus = order(&api, paused.status.id, "pause", json!({}));
    assert_eq!((held.room.phase, held.room.paused_by), (Phase::Paused, Some(PauseCause::Official)));
    let Reissued { pass, .. } =
        order(&api, substituted.status.id, "seats/1/reissue", json!({ "player": "max" }));
    assert_eq!(replaced.join().unwrap(), Some(Failure::Closed(CloseReason::BadTicket)));
    assert_dead_at_every_edge(&substituted.passes[1]);
    players.push(play(&pass, Honest, &play_on));

    // Whichever host leads a match, that match loses its leader.
    for host in 1..=3 {
        lab.kill(host);
        for created in [&agreed, &lied, &stalled, &paused, &substituted] {
            let has_moved = |status: &MatchStatus| status.leader.is_some_and(|it| it.0 != host);
            lab.api(host % 3 + 1).status_once(created.status.id, has_moved);
        }
        lab.start(host);
        lab.await_members(host, 3);
    }
    assert_dead_at_every_edge(&substituted.passes[1]);
    let retried = create("substituted", ["ida", "jon"], json!({ "finish_timeout_s": 60 }), 600);
    assert_dead_at_every_edge(&retried.passes[1]);
    let still_held = api.status_once(paused.status.id, |_| true).room;
    assert_eq!((still_held.paused_by, still_held.turns), (held.room.paused_by, held.room.turns));
    let resumed: MatchStatus = order(&api, paused.status.id, "resume", json!({}));
    assert_eq!(resumed.room.phase, Phase::Playing);

    play_on.store(true, Relaxed);
    players.into_iter().for_each(|player| assert_eq!(player.join().unwrap(), None));
    let mut referee = Referee::new(&lab.url(2), &api.key, &lab.keys.trust()).unwrap();
    until("the referee has ruled on every match", || {
        referee.read_feed().ok().filter(|()| referee.rulings.len() == 6)
    });
    let expected = [
        (&agreed, Agreement::Agreed, "left wins, as agreed"),
        (
            &lied,
            Agreement::Disagreed,
            r#"left wins, by replay; honest: ["cat"], dishonest: ["dan"]"#,
        ),
        (&stalled, Agreement::Unconfirmed, r#"left wins, by replay; honest: ["eve""#),
        (&paused, Agreement::Agreed, "left wins, as agreed"),
        (&substituted, Agreement::Agreed, "left wins, as agreed"),
        (
            &no_show,
            Agreement::NoShow,
            r#"undecided, by replay; honest: ["kim"], dishonest: []; forfeited by ["lee"]"#,
        ),
    ];
    for (Created { status: MatchStatus { id, .. }, .. }, agreement, ruling) in expected {
        assert!(referee.rulings[id].starts_with(ruling), "{}", referee.rulings[id]);
        let result = api.status_once(*id, |_| true).result.unwrap();
        assert_eq!(result.agreement, Some(agreement), "{ruling}");
        let times = [result.created_unix_s, result.started_unix_s, result.ended_unix_s];
        assert!([&[Some(began)], &times[..], &[Some(unix_s())]].concat().is_sorted(), "{times:?}");
        for (query, in_file) in [("", None), ("?version=2&codec=plain", Some(&result))] {
            let file = api.call(&format!("GET /v1/matches/{id}/replay{query}")).bytes();
            assert_eq!(Replay::read(&file, BODY_BYTES_MAX).unwrap().result(), in_file);
        }
    }
    let FeedPage { events, .. } = api.call("GET /v1/feed?search=max").json();
    let is_substituted = |event: &FeedEvent| matches!(event, FeedEvent::Result { status } if status.id == substituted.status.id);
    assert!(!events.is_empty() && events.iter().all(is_substituted), "{events:?}");
}

#[test]
fn a_removed_player_is_out_for_good_and_bad_orders_are_refused_in_words() {
    let lab = Lab::new(false).with_cell("");
    let (api, play_on) = (lab.api(1), Arc::default());
    let spec = json!({ "seats": 3, "snapshot_every_turns": 0, "start_timeout_s": 600 });
    let created = api.create("a", json!({ "spec": spec, "players": ["ann", "bob", "cat"] }));
    let id = created.status.id;
    let post = |what: &str, body| api.post(&format!("/v1/matches/{id}/{what}"), body);
    post("pause", json!({})).assert_refused(409, Conflict, "has not started");
    let mut players: Vec<_> =
        created.passes.iter().map(|pass| play(pass, Conduct::Honest, &play_on)).collect();
    api.status_once(id, |status| status.room.turns > 0);

    // A request that names the state which its caller saw has no effect in a later one.
    let _: MatchStatus = order(&api, id, "resume", json!({ "pause_orders": 0 }));
    post("pause", json!({ "pause_orders": 0 })).assert_refused(409, Conflict, "came first");
    post("pause", json!({ "pause_orders": 2 })).assert_refused(409, Conflict, "as many orders");
    let _: MatchStatus = order(&api, id, "seats/2/remove", json!({ "pass_generation": 0 }));
    let sent_away = players.pop().unwrap().join().unwrap();
    assert_eq!(sent_away, Some(Failure::Closed(CloseReason::BadTicket)));
    assert_dead_at_every_edge(&created.passes[2]);
    api.status_once(id, |status| status.room.seats[2].presence == Presence::Left);
    post("passes", json!({ "seat": 2 })).assert_refused(409, Conflict, "removed");
    post("seats/2/reissue", json!({})).assert_refused(409, Conflict, "for good");
    post("seats/3/remove", json!({})).assert_refused(400, BadRequest, "3 seats");
    post("seats/x/remove", json!({})).assert_refused(400, BadRequest, "x");
    post("seats/0/reissue", json!({ "player": "" })).assert_refused(400, BadRequest, "player's id");
    for misplaced in ["pause?limit_s=2", "seats/0/reissue?player=max", "passes?seat=0"] {
        post(misplaced, json!({})).assert_refused(400, BadRequest, "unknown field");
    }
    post("pause", json!({ "limit_s": 0 })).assert_refused(400, BadRequest, "`limit_s`");
    api.post("/v1/matches", json!({ "players": ["ann"] }))
        .assert_refused(400, BadRequest, "2 seats");
    let other_players = json!({ "spec": spec, "players": ["ann", "bob", "dan"] }).to_string();
    api.send("POST /v1/matches", Some("a"), other_players.into()).assert_refused(
        409,
        Conflict,
        "different",
    );
    let unknown = MatchId::new(id.cell(), id.group(), 1);
    api.call(&format!("POST /v1/matches/{unknown}/pause")).assert_refused(404, NotFound, "no such");
    until("the list finds the match by a player's id", || {
        api.try_get::<MatchPage>("/v1/matches?search=bob")?.matches.pop()
    });

    post("end", json!({})).bytes();
    players.into_iter().for_each(|player| assert_eq!(player.join().unwrap(), None));
    post("resume", json!({})).assert_refused(409, Conflict, "over");
    let file = api.call(&format!("GET /v1/matches/{id}/replay?version=2")).bytes();
    let Created { status, .. } =
        api.send("POST /v1/matches/from-replay?disconnect_pause_s=9", None, file).json();
    let first_player = status.result.unwrap().seats.remove(0).player;
    assert_eq!((first_player.as_deref(), status.policy.disconnect_pause_s), (Some("ann"), 9));
}

#[test]
fn a_seat_that_was_removed_is_no_no_show_in_a_match_that_goes_on_from_the_replay() {
    let lab = Lab::new(false).with_cell("");
    let (api, spec) = (lab.api(1), json!({ "seats": 2, "turn_hz": 30, "start_timeout_s": 1 }));
    let id = api.create("first", json!({ "spec": spec })).status.id;
    api.status_once(id, |status| status.room.turns > 5);
    api.post(&format!("/v1/matches/{id}/seats/1/remove"), json!({})).bytes();
    let turns = api.status_once(id, |_| true).room.turns;
    api.status_once(id, |status| status.room.turns > turns + 5);
    api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    let file = api.call(&format!("GET /v1/matches/{id}/replay?version=2")).bytes();
    for (turns, is_removed) in [(turns + 5, true), (5, false)] {
        let route = format!("POST /v1/matches/from-replay?turns={turns}");
        let Created { status, .. } = api.send(&route, None, file.clone()).json();
        let seats = status.result.unwrap().seats;
        assert_eq!(
            (seats[0].removed, seats[1].removed),
            (false, is_removed),
            "after {turns} turns"
        );
        assert_eq!(seats[1].pass_generation.0 > 0, is_removed, "its passes are revoked");
    }
}

#[test]
fn a_seat_that_was_removed_in_the_last_pause_stays_out_of_the_match_that_goes_on() {
    let lab = Lab::new(false).with_cell("");
    let (api, spec) = (lab.api(1), json!({ "seats": 2, "turn_hz": 30, "start_timeout_s": 1 }));
    let id = api.create("first", json!({ "spec": spec })).status.id;
    api.status_once(id, |status| status.room.turns > 5);
    api.post(&format!("/v1/matches/{id}/pause"), json!({})).bytes();
    let turns = api.status_once(id, |status| status.room.paused_by.is_some()).room.turns;
    api.post(&format!("/v1/matches/{id}/seats/1/remove"), json!({})).bytes();
    api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    let file = api.call(&format!("GET /v1/matches/{id}/replay?version=2")).bytes();
    for (query, is_removed) in [("", true), (&format!("?turns={turns}"), true), ("?turns=5", false)]
    {
        let route = format!("POST /v1/matches/from-replay{query}");
        let Created { status, .. } = api.send(&route, None, file.clone()).json();
        let seat = &status.result.unwrap().seats[1];
        assert_eq!((seat.removed, seat.pass_generation.0 > 0), (is_removed, is_removed), "{route}");
        api.status_once(status.id, |now| now.room.turns > status.room.turns);
        api.call(&format!("POST /v1/matches/{}/end", status.id)).bytes();
        let file = api.call(&format!("GET /v1/matches/{}/replay", status.id)).bytes();
        let (replay, left) =
            (Replay::read(&file, BODY_BYTES_MAX).unwrap(), Event::Left { seat: Seat(1) });
        assert_eq!(replay.turns().any(|turn| turn.events().any(|it| it == left)), is_removed);
    }
}

#[test]
fn a_reissue_that_is_sent_again_with_its_key_gets_its_pass() {
    let lab = Lab::new(false).with_cell("");
    let line = format!("POST /v1/matches/{}/seats/1/reissue", lab.api(1).create_running("m"));
    let reissue = |host, key, player| {
        let body = json!({ "pass_generation": 0, "player": player }).to_string();
        let attempt = || lab.api(host).try_send(&line, key, body.clone().into());
        until("it is answered", || attempt().filter(|it| it.status != 503))
    };
    for host in 1..=2 {
        let Reissued { status, .. } = reissue(host, Some("k"), "max").json();
        assert_eq!(status.result.unwrap().seats[1].pass_generation.0, 1);
    }
    for (key, player) in [(None, "max"), (Some("other"), "max"), (Some("k"), "eve")] {
        reissue(3, key, player).assert_refused(409, Conflict, "another order came first");
    }
}

#[test]
fn a_seat_whose_numbers_a_thief_had_used_up_plays_on_in_a_match_from_its_replay() {
    let lab = Lab::new(false).with_cell("");
    let (mut old, mut bytes) = (Replay::new(Header::default()), Vec::new());
    let mut turn = TurnWriter::new(&mut bytes, 0);
    turn.input(Input { seat: Seat(1), seq: PassGeneration(0).last_input() + 512, payload: &[1] });
    turn.finish(old.link());
    old.push(&bytes).unwrap();
    let Created { status, passes } = {
        let line = "POST /v1/matches/from-replay";
        let attempt = || lab.api(1).try_send(line, Some("k"), old.write(Codec::Zstd));
        until("it is answered", || attempt().filter(|it| it.status != 503)).json::<Created>()
    };
    let play_on = Arc::new(AtomicBool::new(true));
    let players = Vec::from_iter(passes.iter().map(|it| play(it, Conduct::Honest, &play_on)));
    players.into_iter().for_each(|player| assert_eq!(player.join().unwrap(), None));
    lab.api(1).status_once(status.id, |status| status.room.phase == Phase::Ended);
    let file = crate::archive::replay(&lab.api(1), status.id);
    let played = Replay::read(&file, BODY_BYTES_MAX).unwrap();
    let has_pulled = played.turns().skip(1).any(|it| it.inputs().any(|it| it.seat == Seat(1)));
    assert!(has_pulled, "every input of the seat was refused");
}

/// A referee of one cell, whose requests get these answers, in order.
fn referee_with(answers: Vec<(u16, impl AsRef<[u8]> + Send + 'static)>) -> Referee {
    let mut answers = answers.into_iter().map(|(status, body)| (status, body.as_ref().to_vec()));
    referee_of(move |path| match path {
        "/v1/cluster" => (200, json!({ "cells": [0] }).to_string().into()),
        _ => answers.next().unwrap(),
    })
}

fn referee_of(mut answer: impl FnMut(&str) -> (u16, Vec<u8>) + Send + 'static) -> Referee {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let request = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let (status, body) = answer(request[0].split(' ').nth(1).unwrap());
            let head = format!("Connection: close\r\nContent-Length: {}", body.len());
            write!(stream, "HTTP/1.1 {status} \r\n{head}\r\n\r\n").unwrap();
            stream.write_all(&body).unwrap();
        }
    });
    Referee::new(&url, "key", &Default::default()).unwrap()
}

#[test]
fn the_referee_keeps_the_longest_cut_off_of_a_match_until_its_result_comes() {
    let id = MatchId([1; 16]);
    let page = |turns: Option<u32>| {
        let result = json!({ "agreement": turns.map_or(Some("agreed"), |_| None), "seats": [{ "player": "ann" }] });
        let cut_off = turns
            .map(|it| json!({ "turns": it, "reason": "ahead", "ahead": [0], "confirming": [] }));
        let status = json!({ "id": id, "result": result, "cut_off": cut_off });
        (200, json!({ "events": [{ "status": status }], "cursor": "1" }).to_string())
    };
    let mut referee = referee_with([Some(9), Some(5), None, Some(12)].map(page).into());
    for (kept, rulings) in [(Some(9), 0), (Some(9), 0), (None, 1), (None, 1)] {
        referee.read_feed().unwrap();
        assert_eq!(referee.cut_offs.get(&id).map(|it| it.turns), kept);
        assert_eq!(referee.rulings.len(), rulings);
    }
}

/// What the referee says of a match with these three seats, which ended undecided in its first turn.
fn ruling_on(seats: Value) -> String {
    ruling_after(vec![vec![Event::Ending { reason: EndReason::Finished }]], seats)
}

fn ruling_after(mut turns: Vec<Vec<Event>>, seats: Value) -> String {
    let id = MatchId([1; 16]);
    let result = json!({ "agreement": "unconfirmed", "seats": seats });
    let spec = ironfield_protocol::MatchSpec::with_seats(3);
    let mut replay = Replay::new(Header { spec, ..Header::default() });
    // Seat 0's true final hash shows that the referee has the players' rules.
    let hash = (turns.len() as u64) << 48;
    turns.push(vec![Event::Ended { hashes: vec![(Seat(0), hash.into())] }]);
    for (number, events) in (0..).zip(turns) {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, number);
        events.into_iter().for_each(|event| turn.event(event));
        turn.finish(replay.link());
        replay.push(&bytes).unwrap();
    }
    replay.set_result(serde_json::from_value(result.clone()).unwrap());
    let page = json!({ "events": [{ "status": { "id": id, "result": result } }], "cursor": "1" });
    let answers = vec![(200, page.to_string().into_bytes()), (200, replay.write(Codec::Plain))];
    let mut referee = referee_with(answers);
    referee.read_feed().unwrap();
    referee.rulings.remove(&id).expect("the match has no ruling")
}

#[test]
fn the_referee_keeps_the_forfeits_of_a_match_that_is_to_be_resumed() {
    let cheat = json!({ "player": "cat", "outcome": "00", "turns_at_outcome": 1 });
    let ruling = ruling_on(json!([{ "player": "ann" }, { "player": "bob" }, cheat]));
    assert!(ruling.contains("resume") && ruling.ends_with(r#"forfeited by ["cat"]"#), "{ruling}");
}

#[test]
fn the_referee_rules_beside_an_open_seat_and_names_a_quitter_who_was_replaced() {
    let occupants =
        json!([{ "player": "bob", "exit": "left" }, { "player": "dan", "from_turn": 0 }]);
    let backfilled = json!({ "player": "dan", "occupants": occupants });
    let ruling = ruling_on(json!([{ "player": "ann" }, backfilled, { "open": true }]));
    assert!(ruling.ends_with(r#"forfeited by ["bob"]"#), "{ruling}");
}

#[test]
fn the_referee_reads_on_past_a_match_whose_replay_is_gone() {
    let id = MatchId([1; 16]);
    let result = json!({ "agreement": "unconfirmed", "seats": [{ "player": "ann" }] });
    let page = json!({ "events": [{ "status": { "id": id, "result": result } }], "cursor": "1" });
    let mut referee = referee_with(vec![(200, page.to_string()), (404, String::new())]);
    referee.read_feed().unwrap();
    assert!(referee.rulings[&id].starts_with("void"));
}

/// A read-only key gets a 409 for a fork while its parent is live.
#[test]
fn the_referee_asks_again_for_a_replay_that_is_withheld() {
    let id = MatchId([1; 16]);
    let result = json!({ "agreement": "unconfirmed", "seats": [{ "player": "ann" }] });
    let page = |events: Value| (200, json!({ "events": events, "cursor": "1" }).to_string());
    let first = page(json!([{ "status": { "id": id, "result": result } }]));
    let answers = vec![first, (409, String::new()), page(json!([])), (404, String::new())];
    let mut referee = referee_with(answers);
    for rulings in [0, 1] {
        referee.read_feed().unwrap();
        assert_eq!(referee.rulings.len(), rulings);
    }
}

/// A fork's replay gets a 503 while its parent's cell is down.
#[test]
fn the_referee_reads_on_past_a_match_whose_replay_is_unavailable() {
    let event = |id: u8, agreement: &str| {
        let result = json!({ "agreement": agreement, "seats": [{ "player": "ann" }] });
        json!({ "status": { "id": MatchId([id; 16]), "result": result } })
    };
    let page = |events: Value| (200, json!({ "events": events, "cursor": "1" }).to_string());
    let first = page(json!([event(1, "unconfirmed"), event(2, "agreed")]));
    let mut referee =
        referee_with(vec![first, (503, String::new()), page(json!([])), (404, String::new())]);
    for rulings in [1, 2] {
        referee.read_feed().unwrap();
        assert_eq!(referee.rulings.len(), rulings);
    }
}

#[test]
fn the_referee_counts_no_forfeit_in_a_lobby_that_was_cancelled() {
    let seats =
        json!([{ "player": "ann" }, { "player": "bob", "no_show": true }, { "open": true }]);
    let started = Event::Started { present: ironfield_protocol::SeatSet::all(1) };
    let events = [started, Event::Ending { reason: EndReason::Requested }];
    let cancelled = ruling_after(vec![events.to_vec()], seats.clone());
    assert!(cancelled.starts_with("void") && !cancelled.contains("bob"), "{cancelled}");
    let ended_later = ruling_after(events.map(|it| vec![it]).into(), seats);
    assert!(ended_later.ends_with(r#"forfeited by ["bob"]"#), "{ended_later}");
}

#[test]
fn the_referee_follows_every_cells_feed_though_one_is_down() {
    let mut referee = referee_of(|path| {
        let asks = |pair: String| path.split(['?', '&']).any(|it| it == pair);
        let cell = (1..=3).find(|it| asks(format!("cell={it}"))).unwrap_or(2);
        let page = if asks(format!("cursor=of-{cell}")) { 20 } else { 10 };
        let result = json!({ "agreement": "agreed", "seats": [{ "player": "ann" }] });
        let events = json!([{ "status": { "id": MatchId([page + cell; 16]), "result": result } }]);
        let body = match path {
            "/v1/cluster" => json!({ "cells": [1, 2, 3] }),
            _ => json!({ "events": events, "cursor": format!("of-{cell}") }),
        };
        (if cell == 1 { 503 } else { 200 }, body.to_string().into())
    });
    let rounds = [referee.read_feed(), referee.read_feed()];
    assert_eq!(Vec::from_iter(referee.rulings.keys().map(|id| id.0[0])), [12, 13, 22, 23]);
    assert!(rounds.iter().all(Result::is_err));
}
