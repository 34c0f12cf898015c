//! Open seats, assignments, the backend's inputs and signals, on real hosts and with the real SDK.

use crate::lab::{Lab, until};
use crate::openapi::{Answer, Api};
use crate::sizes::assert_refuses_version_1;
use ironfield_client::{Client, Failure, Notice, Options, Request, SignalError};
use ironfield_protocol::api::{
    Assigned, Created, InputSaved, MatchStatus, Pass, Passes, Phase, ProblemCode,
};
use ironfield_protocol::client::{Aside, CloseReason};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::signal::Recipients;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Exit, MatchId, Seat, SeatSet, TurnNumber};
use serde_json::{Value, json};
use std::time::Instant;

/// A client whose world never changes, and all that it has been given.
struct Game {
    client: Client,
    events: Vec<(TurnNumber, Event)>,
    notices: Vec<Notice>,
    signals: Vec<(u8, String)>,
}

impl Game {
    /// Joins at this node's edge, unless that fails.
    fn join(pass: &Pass, node: u32) -> Game {
        let mut pass = pass.clone();
        pass.edges.sort_by_key(|edge| edge.node.0 != node);
        let client = Client::connect(pass, Options::default()).unwrap();
        Game { client, events: Vec::new(), notices: Vec::new(), signals: Vec::new() }
    }

    fn frame(&mut self) {
        while let Some(request) = self.client.next_request() {
            match request {
                Request::Play(saved) => {
                    self.events.extend(saved.turn().events().map(|it| (saved.turn().number(), it)))
                }
                Request::Hash { turn } => self.client.report(turn, 0),
                _ => {}
            }
        }
        self.notices.extend(std::iter::from_fn(|| self.client.next_notice()));
        let signals = std::iter::from_fn(|| self.client.next_signal());
        self.signals.extend(signals.map(|it| (it.from.0, String::from_utf8(it.payload).unwrap())));
    }

    fn announcements(&self) -> Vec<(TurnNumber, Event)> {
        let is_one =
            |it: &&(_, Event)| matches!(it.1, Event::Assigned { .. } | Event::BackendInput { .. });
        self.events.iter().filter(is_one).cloned().collect()
    }
}

fn play_until(games: &mut [Game], what: &str, is_so: impl Fn(&[Game]) -> bool) {
    until(what, || {
        games.iter_mut().for_each(Game::frame);
        is_so(games).then_some(())
    });
}

fn all_caught_up(games: &[Game]) -> bool {
    games.iter().all(|it| it.notices.contains(&Notice::CaughtUp))
}

/// Retries as a backend should.
fn order(api: &Api, id: MatchId, what: &str, key: Option<&str>, body: Value) -> Answer {
    let attempt =
        || api.try_send(&format!("POST /v1/matches/{id}/{what}"), key, body.to_string().into());
    until("an order is answered", || attempt().filter(|it| it.status != 503))
}

fn view(api: &Api, id: MatchId) -> Pass {
    order(api, id, "passes", None, json!({ "spectators": 1 })).json::<Passes>().passes.remove(0)
}

#[test]
fn an_ordinary_match_is_backfilled_once_through_the_death_of_its_leader() {
    let mut lab = Lab::new(false).with_cell("");
    let Created { status, passes } =
        lab.api(1).create("duel", json!({ "players": ["ann", "bob"] }));
    let (id, leader) = (status.id, status.leader.unwrap().0);
    let api = lab.api(leader % 3 + 1);
    let mut early_view = view(&api, id);
    early_view.edges.retain(|edge| edge.node.0 != leader);
    let mut games =
        vec![Game::join(&passes[0], 1), Game::join(&view(&api, id), 2), Game::join(&passes[1], 3)];
    play_until(&mut games, "it starts", |games| games.iter().all(|it| !it.events.is_empty()));
    order(&api, id, "pause", None, json!({})).bytes();
    order(&api, id, "seats/1/remove", None, json!({})).bytes();
    let ask = || {
        let InputSaved { turn } =
            order(&api, id, "inputs", Some("gold"), json!({ "payload": "C0de" })).json();
        let body = json!({ "player": "cat", "data": "07" });
        let assigned: Assigned = order(&api, id, "seats/1/assign", Some("cat"), body).json();
        ((turn, assigned.turn), assigned.pass)
    };
    let ((turn, _), _) = ask();
    lab.kill(leader);
    let (turns, pass) = ask();
    assert_eq!(turns, (turn, turn));
    let refused = Notice::Failed(Failure::Closed(CloseReason::BadTicket));
    play_until(&mut games, "the old pass is refused", |games| games[2].notices.contains(&refused));
    games[2] = Game::join(&pass, 3);
    order(&api, id, "resume", None, json!({})).bytes();
    play_until(&mut games, "the newcomer catches up", all_caught_up);
    let seq = games[2].client.send(b"build").unwrap();
    play_until(&mut games, "it plays", |games| {
        games[2].notices.contains(&Notice::InputSaved { seq })
    });
    [&early_view, &view(&api, id)]
        .into_iter()
        .filter(|it| it.edges[0].node.0 != leader)
        .for_each(assert_refuses_version_1);
    games.iter_mut().for_each(|it| it.client.finish());
    play_until(&mut games, "it ends", |games| {
        games.iter().all(|it| it.notices.contains(&Notice::Ended))
    });

    let expected = [
        Event::BackendInput { payload: vec![0xc0, 0xde] },
        Event::Assigned { seat: Seat(1), data: vec![7] },
    ];
    games
        .iter()
        .for_each(|it| assert_eq!(it.announcements(), expected.clone().map(|it| (turn, it))));
    let result = api.status_once(id, |_| true).result.unwrap();
    let listed =
        result.seats[1].occupants.iter().map(|it| (it.player.as_deref(), it.from_turn, it.exit));
    assert!(listed.eq([(Some("bob"), None, Some(Exit::Removed)), (Some("cat"), Some(turn), None)]));
    let file = api.call(&format!("GET /v1/matches/{id}/replay?version=2")).bytes();
    assert_eq!(Replay::read(&file, BODY_BYTES_MAX).unwrap().result(), Some(&result));
    for (turns, player) in [(turn, "bob"), (turn + 1, "cat")] {
        let line = format!("POST /v1/matches/from-replay?turns={turns}");
        let resumed: Created = until("it is resumed", || {
            api.try_send(&line, None, file.clone()).filter(|it| it.status != 503)
        })
        .json();
        let seat = &resumed.status.result.unwrap().seats[1];
        assert_eq!((seat.player.as_deref(), seat.removed), (Some(player), false));
        assert_eq!(resumed.passes[0].ticket.starts_with("2."), player == "cat");
    }
}

#[test]
fn an_open_seat_has_no_pass_and_a_bad_request_names_its_field() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let body =
        json!({ "spec": { "seats": 3, "start_timeout_s": 600 }, "players": ["ann", null, "bob"] });
    let before = api.create("lobby", body.clone()).status;
    let created: Value =
        api.send("POST /v1/matches", Some("lobby"), body.to_string().into()).json();
    assert_eq!((&created["passes"][1], &created["passes"][2]["seat"]), (&Value::Null, &json!(2)));
    for (what, body, status, field) in [
        ("inputs", json!({}), 400, "`payload`"),
        ("inputs", json!({ "payload": "gold" }), 400, "`payload`"),
        ("inputs", json!({ "payload": "00".repeat(1025) }), 400, "`payload`"),
        ("seats/1/assign", json!({ "player": "cat", "data": "0" }), 400, "`data`"),
        ("seats/1/assign", json!({ "player": "" }), 400, "`player`"),
        ("seats/1/assign", json!({}), 400, "`player`"),
        ("seats/1/assign", json!({ "player": "cat", "ticket_ttl_s": 0 }), 400, "`ticket_ttl_s`"),
        ("seats/3/assign", json!({ "player": "cat" }), 400, "`seat`: the match has 3 seats"),
        ("seats/256/assign", json!({ "player": "cat" }), 400, "`seat`"),
        ("seats/0/assign", json!({ "player": "cat" }), 409, "`seat` 0 has a player"),
        ("seats/1/reissue", json!({}), 409, "`seat` 1 is open"),
        ("passes", json!({ "seat": 1 }), 409, "`seat` 1 is open"),
        ("start", json!({ "now": true }), 400, "`now`"),
    ] {
        let line = format!("POST /v1/matches/{}/{what}", before.id);
        let code = if status == 400 { ProblemCode::BadRequest } else { ProblemCode::Conflict };
        api.unchecked(&line, None, body.to_string().into())
            .unwrap()
            .assert_refused(status, code, field);
    }
    let after = api.status_once(before.id, |_| true);
    assert_eq!((after.room, after.result), (before.room, before.result));
    let started: MatchStatus = order(&api, before.id, "start", None, json!({})).json();
    assert_eq!(started.room.phase, Phase::Playing);
}

#[test]
fn signals_cross_edges_before_the_start_and_in_a_pause_and_reach_nobody_else() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let spec = json!({ "seats": 10, "start_timeout_s": 600 });
    let Created { status, passes } = api.create("teams", json!({ "spec": spec }));
    let joining = [(&passes[0], 1), (&passes[9], 2), (&passes[1], 2), (&view(&api, status.id), 2)];
    let mut games = joining.map(|(pass, node)| Game::join(pass, node));
    play_until(&mut games, "all have joined", all_caught_up);
    let team = SeatSet::from_iter([Seat(9)]);
    games[0].client.signal(team, b"ready?").unwrap();
    play_until(&mut games, "it arrives", |games| !games[1].signals.is_empty());
    ["start", "pause"]
        .into_iter()
        .for_each(|it| _ = order(&api, status.id, it, None, json!({})).bytes());
    games[0].client.signal(team, b"left flank").unwrap();
    play_until(&mut games, "it arrives in the pause", |games| games[1].signals.len() > 1);
    assert_eq!(games[1].signals, [(0, "ready?".into()), (0, "left flank".into())]);
    assert_eq!(games[3].client.signal(team, b""), Err(SignalError::Spectator));

    let (began, mut flood) = (Instant::now(), Vec::new());
    (0..1000)
        .for_each(|_| Aside::Signal { to: Recipients(team), payload: b"spam" }.put(&mut flood));
    games[2].client.with_session(|session, now| session.send_raw(now, &flood));
    let seq = games[2].client.send(b"after the flood").unwrap();
    order(&api, status.id, "resume", None, json!({})).bytes();
    play_until(&mut games, "the flood is read", |games| {
        games[2].notices.contains(&Notice::InputSaved { seq })
    });
    let most = 30 + began.elapsed().as_millis() as usize / 100;
    order(&api, status.id, "end", None, json!({})).bytes();
    play_until(&mut games, "it ends", |games| games.iter().all(|it| it.client.is_over()));
    assert!((30..=most).contains(&(games[1].signals.len() - 2)), "{}", games[1].signals.len());
    assert!([0, 2, 3].iter().all(|&at| games[at].signals.is_empty()));
}

#[test]
fn neither_a_former_occupant_nor_a_spectator_sends_or_gets_a_signal() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let Created { status, passes } = api.create("duel", json!({}));
    order(&api, status.id, "seats/1/remove", None, json!({})).bytes();
    let assigned: Assigned = order(&api, status.id, "seats/1/assign", None, json!({})).json();
    let mut games = Vec::from([&passes[0], &assigned.pass].map(|pass| Game::join(pass, 1)));
    play_until(&mut games, "both have joined", all_caught_up);
    games.extend([&passes[1], &view(&api, status.id)].map(|pass| Game::join(pass, 1)));
    until("the intruders are closed", || {
        for (game, name) in games.iter_mut().zip(["ann", "cat", "bob", "spectator"]) {
            let (to, mut raw) = (Recipients((0..=255).map(Seat).collect()), Vec::new());
            Aside::Signal { to, payload: name.as_bytes() }.put(&mut raw);
            game.client.with_session(|session, now| session.send_raw(now, &raw));
            game.frame();
        }
        let has_heard = |seat| games[0].signals.iter().any(|it| it.0 == seat);
        (games[2..].iter().all(|it| it.client.is_over()) && (0..2).all(has_heard)).then_some(())
    });
    assert!(games[0].signals.iter().all(|(seat, name)| ["ann", "cat"][usize::from(*seat)] == name));
    assert!(games[2..].iter().all(|it| it.signals.is_empty()));
}
