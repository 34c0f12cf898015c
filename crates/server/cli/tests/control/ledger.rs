//! The ledger of seats, through failovers, the archive and an uploaded replay.

use crate::archive::{HASTY, end};
use crate::lab::{Lab, until};
use crate::openapi::Api;
use crate::saves::{assert_refused, post};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::{Cluster, Created, MatchStatus};
use ironfield_protocol::format::Format;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec, Replay};
use ironfield_protocol::{MatchId, TurnNumber};
use serde_json::{Value, json};

/// Each seat's former occupants and its player, with `!` if it is removed and `?` if it has no pass.
fn cast(Created { status, passes }: &Created) -> String {
    let seats =
        status.result.clone().unwrap().seats.into_iter().enumerate().map(|(at, mut seat)| {
            seat.occupants.pop_if(|_| !seat.open);
            let former = seat.occupants.into_iter().map(|it| it.player.unwrap() + ">");
            let has_pass = passes.iter().any(|it| it.seat.unwrap().index() == at);
            let marks =
                [("!", seat.removed), ("?", !has_pass)].map(|(it, is)| it.repeat(is.into()));
            former.chain(seat.player).chain(marks).collect::<String>()
        });
    Vec::from_iter(seats).join(" ")
}

/// Repeats a request until a failover is over.
fn insist(api: &Api, path: &str, key: &str, body: Vec<u8>) -> Created {
    let attempt = || api.try_send(&format!("POST /v1/matches/{path}"), Some(key), body.clone());
    until("it is answered", || attempt().filter(|it| it.status != 503)).json()
}

fn fork(api: &Api, id: MatchId, body: Value) -> Created {
    insist(api, &format!("{id}/fork"), &format!("{id} {body}"), body.to_string().into())
}

fn play_a_turn(api: &Api, id: MatchId) -> TurnNumber {
    let turns = api.status_once(id, |_| true).room.turns;
    api.status_once(id, |it| it.room.turns > turns).room.turns
}

fn archive(api: &Api, id: MatchId) -> MatchStatus {
    end(api, id);
    api.status_once(id, |it| it.replicas.is_empty())
}

fn running(api: &Api, players: Value) -> MatchId {
    let spec = json!({ "seats": 4, "turn_hz": 50, "start_timeout_s": 0 });
    api.create("first", json!({ "spec": spec, "players": players })).status.id
}

#[test]
fn a_line_of_forks_is_rewound_to_its_ancestors_seats_while_live_archived_or_uploaded() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let api = lab.api(1);
    let first = running(&api, json!(["ann", "bob", "cat", null]));
    let early = play_a_turn(&api, first);
    play_a_turn(&api, first);
    post(&api, first, "seats/1/remove", None, json!({})).bytes();
    let removed = play_a_turn(&api, first);
    play_a_turn(&api, first);
    post(&api, first, "seats/1/assign", Some("dan"), json!({ "player": "dan" })).bytes();
    play_a_turn(&api, first);
    let second = fork(&api, first, json!({ "players": ["ann", "dan", null, "eve"] }));
    assert_eq!(cast(&second), "ann bob>dan cat>? eve");
    let opened = play_a_turn(&api, second.status.id);
    play_a_turn(&api, second.status.id);
    let third = fork(&api, second.status.id, json!({ "players": ["ann", "dan", "fay", "eve"] }));
    assert_eq!(cast(&third), "ann bob>dan cat>fay eve");
    let id = third.status.id;

    let expected =
        [(early, "ann bob cat ?"), (removed, "ann bob! cat ?"), (opened, "ann bob>dan cat>? eve")];
    let check = |api: &Api, label: &str| {
        for (turns, seats) in expected {
            assert_eq!(cast(&fork(api, id, json!({ "turns": turns, "label": label }))), seats);
        }
    };
    let leader = api.status_once(id, |it| it.leader.is_some()).leader.unwrap().0;
    lab.kill(leader);
    let api = lab.api(leader % 3 + 1);
    check(&api, "after a failover");
    lab.start(leader);
    archive(&api, id);
    check(&api, "from the archive");
    let file = api.call(&format!("GET /v1/matches/{id}/replay?version=2")).bytes();
    let file = Replay::read(&file, BODY_BYTES_MAX).unwrap().write(Codec::Plain);
    for (turns, seats) in expected {
        let made = insist(&api, &format!("from-replay?turns={turns}"), seats, file.clone());
        assert_eq!(cast(&made), seats);
    }
}

#[test]
fn a_fork_keeps_its_seats_between_cells_of_formats_3_and_4() {
    let (lab, _etcd) = crate::retirement::two_cells("--format-max=3");
    crate::upgrades::await_format(&lab, 21..=23, Format::NEWEST);
    let (kept, own) = (lab.api(11), lab.api(21));
    let spec = json!({ "seats": 4, "turn_hz": 50, "start_timeout_s": 0 });
    for (cell, other) in [(1, 2), (2, 1)] {
        let body = json!({ "cell": cell, "spec": spec, "players": ["ann", "bob", "cat", null] });
        let id = own.create(&format!("in {cell}"), body).status.id;
        let early = play_a_turn(&own, id);
        for (verb, body) in [
            ("seats/1/remove", json!({})),
            ("seats/1/assign", json!({ "player": "dan" })),
            ("seats/2/remove", json!({})),
        ] {
            play_a_turn(&own, id);
            post(&own, id, verb, Some(verb), body).bytes();
            play_a_turn(&own, id);
        }
        for (api, label) in [(&kept, "through format 3"), (&own, "through format 4")] {
            let there = fork(api, id, json!({ "cell": other, "label": label }));
            assert_eq!(cast(&there), "ann bob>dan cat! ?", "from cell {cell}, {label}");
            let back = fork(api, there.status.id, json!({ "cell": cell, "turns": early }));
            assert_eq!(cast(&back), "ann bob cat ?", "to cell {cell}, {label}");
        }
    }
}

#[test]
fn a_forks_retry_is_answered_though_neither_match_can_give_its_turns() {
    let lab = Lab::new(false).with_cell(HASTY);
    let api = lab.api(1);
    let parent = running(&api, json!(["ann", "bob", "cat", null]));
    play_a_turn(&api, parent);
    let body = json!({ "players": ["ann", "max", null, "dan"] });
    let first = fork(&api, parent, body.clone());
    let id = first.status.id;
    post(&api, id, "seats/2/assign", Some("eve"), json!({ "player": "eve" })).bytes();
    [parent, id].into_iter().for_each(|id| _ = archive(&api, id));
    let files = disk::files(&lab.path("")).into_iter();
    let replays = files.filter(|it| it.extension().is_some_and(|it| it == "replay"));
    assert!(replays.inspect(|it| std::fs::write(it, "damaged").unwrap()).count() >= 2);
    let again: Created = post(&api, parent, "fork", Some(&format!("{parent} {body}")), body).json();
    assert_eq!((again.status.id, cast(&again)), (id, "ann bob>max cat>eve? dan".into()));
}

#[test]
fn a_sealed_match_is_forked_only_with_its_players_named() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let api = lab.api(1);
    let id = running(&api, json!(["ann", "bob", "cat", null]));
    play_a_turn(&api, id);
    post(&api, id, "seats/1/remove", None, json!({})).bytes();
    play_a_turn(&api, id);
    for host in [2, 3] {
        lab.kill(host);
        disk::wipe(&lab.path(&format!("data-{host}"))).unwrap();
    }
    [2, 3].into_iter().for_each(|host| lab.start(host));
    until("it is sealed", || {
        lab.run(1, "admin accept-damage --all --yes");
        // The fork has a key, so it needs the key group too, which may be sealed later.
        let groups = api.try_get::<Cluster>("/v1/cluster")?.groups;
        groups.iter().all(|it| it.stopped.is_none() && !it.stalled).then_some(())?;
        api.try_get::<MatchStatus>(&format!("/v1/matches/{id}"))?.cut_off
    });
    let attempt = || Some(post(&api, id, "fork", None, json!({}))).filter(|it| it.status != 503);
    assert_refused(until("it is answered", attempt), 400, "give the fork's `players`");
    let named = fork(&api, id, json!({ "players": ["ann", "bob", null, null] }));
    assert_eq!(cast(&named), "ann bob! cat>? ?");
}
