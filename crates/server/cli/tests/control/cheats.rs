//! Players who try to gain by assignments, signals and forks, and a backend that retries through faults.

use crate::lab::{Lab, until};
use crate::openapi::Api;
use crate::player::sit;
use crate::saves::{assert_refused, post, two_cells};
use ironfield_client::{Client, Game, Options, Request, adjudicate};
use ironfield_demo_game::World;
use ironfield_protocol::api::{Assigned, Created, InputSaved, Pass};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{MatchId, MatchSpec, SeatSet, StateHash, TurnNumber};
use serde_json::json;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

struct Refereed(World);

impl Game for Refereed {
    fn begin(spec: &MatchSpec) -> Refereed {
        Refereed(World::new(spec))
    }

    fn step(&mut self, turn: &Turn) {
        self.0.step(turn);
    }

    fn hash(&self) -> StateHash {
        self.0.hash()
    }

    fn save(&self) -> Vec<u8> {
        self.0.encode()
    }

    fn load(_: &[u8]) -> Option<Refereed> {
        None
    }
}

/// Plays and reports the true world, but vouches for a false one.
fn forge_snapshots(pass: &Pass) {
    let mut client = Client::connect(pass.clone(), Options::default()).unwrap();
    let mut world = World::new(&Default::default());
    while !client.is_over() {
        match client.next_request() {
            Some(Request::Begin { spec }) => world = World::new(&spec),
            Some(Request::Play(saved)) => world.step(&saved.turn()),
            Some(Request::Hash { turn }) => client.report(turn, world.hash()),
            Some(Request::Save { turn }) => {
                let mut forged = World::decode(&world.encode()).unwrap();
                forged.corrupt();
                client.save(turn, forged.hash(), forged.encode());
            }
            _ => client.wait(Duration::from_millis(50)),
        }
    }
}

fn end(api: &Api, id: MatchId) -> Replay {
    post(api, id, "end", None, json!({})).bytes();
    let line = format!("GET /v1/matches/{id}/replay?version=2");
    let file = until(&line, || api.try_send(&line, None, vec![]).filter(|it| it.status == 200));
    Replay::read(&file.bytes(), BODY_BYTES_MAX).unwrap()
}

#[test]
fn colluders_who_plant_a_snapshot_on_a_newcomer_forfeit_and_the_newcomer_does_not() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let spec = json!({ "turn_hz": 50, "snapshot_every_turns": 150 });
    let Created { status, passes } =
        api.create("duel", json!({ "spec": spec, "players": ["ann", "bob"] }));
    passes.into_iter().for_each(|pass| _ = std::thread::spawn(move || forge_snapshots(&pass)));
    api.status_once(status.id, |it| !it.room.snapshots.is_empty());
    let bob = post(&api, status.id, "passes", None, json!({ "seat": 1 }));
    let bob = bob.json::<ironfield_protocol::api::Passes>().passes.remove(0);
    let mut bob = Client::connect(bob, Options::default()).unwrap();
    bob.leave();
    until("bob has left", || {
        while bob.next_request().is_some() {}
        api.status_once(status.id, |_| true).room.seats[1].vacant.then_some(())
    });
    let Assigned { pass, turn, .. } =
        post(&api, status.id, "seats/1/assign", Some("cat"), json!({ "player": "cat" })).json();
    let cat = std::thread::spawn(sit(&pass, Options::default(), true));
    api.status_once(status.id, |it| it.room.seats[1].reported_turn > Some(turn + 20));
    let ruling = adjudicate(&end(&api, status.id), |_: &Refereed| None).unwrap();
    assert!(cat.join().unwrap().restored.is_some());
    assert_eq!((ruling.forfeits, ruling.honest), (SeatSet::all(1), SeatSet::EMPTY));
    assert!(ruling.former_occupants[0].dishonest);
}

#[test]
fn a_fork_gives_no_new_player_a_seat_that_cannot_be_played() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let id = api.create("duel", json!({ "players": ["ann", "bob"] })).status.id;
    for verb in ["start", "seats/1/remove"] {
        post(&api, id, verb, None, json!({})).bytes();
    }
    let fork = |players| post(&api, id, "fork", None, json!({ "players": players }));
    assert_refused(fork(["ann", "cat"]), 400, "`players`");
    let fork = fork(["dan", "bob"]).json::<Created>().status.id;
    post(&api, fork, "seats/1/assign", None, json!({ "player": "cat" })).bytes();
}

#[test]
fn a_player_who_was_removed_from_a_lobby_stays_out_of_its_fork() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let id = api.create("duel", json!({ "players": ["ann", "bob"] })).status.id;
    post(&api, id, "seats/1/remove", None, json!({})).bytes();
    let fork: Created = post(&api, id, "fork", None, json!({})).json();
    let seat = &fork.status.result.unwrap().seats[1];
    assert!(seat.removed && seat.pass_generation.0 > 0);
}

/// Sends inputs, and gives `seat` to one player after another, with each request repeated at a second node. Returns
/// what it was told.
fn announce(
    apis: &[Api; 3],
    id: MatchId,
    seat: u8,
    rounds: &AtomicU32,
    is_done: &AtomicBool,
) -> Vec<(TurnNumber, Vec<u8>)> {
    let mut told = Vec::new();
    for round in (0..4000u16).take_while(|_| !is_done.load(Relaxed)) {
        let (api, key) =
            (|at| &apis[(usize::from(round) + at) % 3], format!("{seat:02x}{round:04x}"));
        let is_assignment = round % 10 == 0;
        let ask = |at| match is_assignment {
            true => {
                let body = json!({ "player": key, "data": key });
                post(api(at), id, &format!("seats/{seat}/assign"), Some(&key), body)
                    .json::<Assigned>()
                    .turn
            }
            false => {
                post(api(at), id, "inputs", Some(&key), json!({ "payload": key }))
                    .json::<InputSaved>()
                    .turn
            }
        };
        let turn = ask(0);
        assert_eq!(ask(1), turn);
        told.push((turn, [&[seat][..], &round.to_be_bytes()].concat()));
        if is_assignment {
            post(api(0), id, &format!("seats/{seat}/remove"), None, json!({})).bytes();
        }
        rounds.fetch_add(1, Relaxed);
    }
    told
}

#[test]
fn busy_backends_are_heard_exactly_once_through_deaths_and_a_power_cut() {
    let (mut lab, _etcd) = two_cells();
    let api = lab.api(11);
    let body = json!({ "cell": 1, "spec": { "seats": 5, "turn_hz": 30 }, "players": ["ann", "bob", null, null, null] });
    let matches = ["a", "b", "c", "d"].map(|key| api.create(key, body.clone()));
    for pass in matches.iter().flat_map(|it| &it.passes) {
        std::thread::spawn(sit(pass, Options::default(), true));
    }
    let (rounds, is_done) = (AtomicU32::new(0), AtomicBool::new(false));
    let (rounds, is_done) = (&rounds, &is_done);
    let advance = || {
        let before = rounds.load(Relaxed);
        until("the backends are heard", || (rounds.load(Relaxed) > before + 200).then_some(()));
    };
    let told = std::thread::scope(|scope| {
        let backends = matches.each_ref().map(|it| {
            [2, 3, 4].map(|seat| {
                let apis = [11, 12, 21].map(|host| lab.api(host));
                scope.spawn(move || announce(&apis, it.status.id, seat, rounds, is_done))
            })
        });
        for host in 11..=13 {
            advance();
            lab.kill(host);
            lab.start(host);
        }
        advance();
        (11..=13).for_each(|host| lab.switch(host, "power_loss"));
        (11..=13).for_each(|host| lab.kill(host));
        lab.markers.lose().unwrap();
        (11..=13).for_each(|host| lab.start(host));
        advance();
        is_done.store(true, Relaxed);
        backends.map(|all| all.map(|it| it.join().unwrap()).concat())
    });
    for (created, mut told) in matches.iter().zip(told) {
        let mut held = Vec::new();
        for turn in end(&api, created.status.id).turns() {
            held.extend(turn.events().filter_map(|event| match event {
                Event::Assigned { data, .. } | Event::BackendInput { payload: data } => {
                    Some((turn.number(), data))
                }
                _ => None,
            }));
        }
        held.sort();
        told.sort();
        assert_eq!(held, told);
    }
}

#[test]
fn a_pass_counts_the_players_who_have_had_its_seat() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let Created { status, passes } = api.create("duel", json!({ "players": ["ann", "bob"] }));
    let order = |path, body| post(&api, status.id, path, None, body).json::<serde_json::Value>();
    assert_eq!(passes[1].occupancy, Some(0));
    assert_eq!(order("seats/1/reissue", json!({}))["pass"]["occupancy"], 0);
    order("seats/1/remove", json!({}));
    assert_eq!(order("seats/1/assign", json!({ "player": "bob" }))["pass"]["occupancy"], 1);
    assert_eq!(order("passes", json!({ "seat": 1 }))["passes"][0]["occupancy"], 1);
    assert_eq!(order("seats/1/reissue", json!({ "player": "cat" }))["pass"]["occupancy"], 2);
}
