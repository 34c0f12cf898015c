use crate::lab::{Lab, until};
use crate::openapi::DESCRIPTION;
use crate::player::play;
use ironfield_protocol::api::ProblemCode::*;
use ironfield_protocol::api::*;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec, Header, Replay};
use ironfield_protocol::turn::{Input, TurnWriter};
use ironfield_protocol::{MatchId, Seat};
use serde_json::json;
use std::collections::BTreeSet;

fn recorded(turns: u32) -> Replay {
    let mut replay = Replay::new(Header { label: "old".into(), ..Header::default() });
    for number in 0..turns {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, number);
        turn.input(Input { seat: Seat(0), seq: number, payload: &[number as u8; 40] });
        turn.finish(replay.link());
        replay.push(&bytes).unwrap();
    }
    replay
}

#[test]
fn every_operation_works_over_tls_as_it_is_described() {
    let mut lab = Lab::new(true).with_cell("");
    let api = lab.api(1);
    let created = api.create("a", json!({ "label": "first", "spec": { "turn_hz": 50 } }));
    let id = created.status.id;
    let more: Passes =
        api.post(&format!("/v1/matches/{id}/passes"), json!({ "seat": 1, "spectators": 1 })).json();
    let clients =
        [&created.passes[0], &more.passes[0], &more.passes[1]].map(|pass| play(pass, true));
    api.status_once(id, |status| status.room.turns > 30);
    let caches = json!({ "caches": [lab.url(1)] });
    let Pass { ticket, .. } = api.post(&format!("/v1/matches/{id}/broadcast"), caches).json();
    api.call(&format!("GET /v1/broadcasts/{id}/{ticket}/head.bin")).bytes();
    api.call(&format!("GET /v1/matches/{id}/replay")).assert_refused(409, Conflict, "not ended");
    let ended: MatchStatus = api.call(&format!("POST /v1/matches/{id}/end")).json();
    assert_eq!(ended.room.phase, Phase::Ended);
    let hashes = clients.map(|client| client.join().unwrap().hash());
    assert_eq!(hashes, [hashes[0]; 3]);

    let file = api.call(&format!("GET /v1/matches/{id}/replay?codec=plain")).bytes();
    assert_eq!(Replay::read(&file, BODY_BYTES_MAX).unwrap().turn_count(), ended.room.turns);
    let resumed: Created = api.send("POST /v1/matches/from-replay?turns=20", None, file).json();
    assert_eq!((resumed.status.room.turns, &*resumed.status.label), (20, "first"));

    let running_id = api.create_running("officiated");
    api.status_once(running_id, |status| status.room.phase == Phase::Playing);
    api.post(&format!("/v1/matches/{running_id}/inputs"), json!({ "payload": "00" })).bytes();
    for order in ["pause", "resume", "seats/0/reissue", "seats/1/remove", "seats/1/assign", "start"]
    {
        api.call(&format!("POST /v1/matches/{running_id}/{order}")).bytes();
    }

    // It is given a wrong address for its only peer, so it cannot add itself.
    let nowhere = lab.ports.claim().unwrap();
    lab.plan(4, "gateway", &format!("--peer=2@{nowhere}@{nowhere}"));
    lab.start(4);
    until("the gateway is up", || lab.api(4).try_get::<NodeStatus>("/v1/node"));
    api.post("/v1/nodes", json!({ "api": lab.url(4) })).bytes();
    let gets = [
        "healthz",
        "readyz",
        "metrics",
        "v1/matches",
        "v1/feed",
        "v1/search",
        "v1/node",
        "v1/cluster",
    ];
    gets.iter().for_each(|path| drop(api.call(&format!("GET /{path}")).bytes()));
    for line in ["GET /4/metrics", "POST /3/give-up", "DELETE /3/give-up", "POST /4/drain"] {
        api.call(&line.replace(" /", " /v1/nodes/")).bytes();
    }
    assert_eq!(lab.api(4).call("GET /readyz").status, 503);
    api.call("DELETE /v1/nodes/4").assert_refused(409, Conflict, "still running");
    api.call("POST /v1/nodes/3/accept-loss").assert_refused(409, Conflict, "still running");
    api.call("GET /v1/key").bytes();
    api.call("GET /v1/cells").bytes();
    api.call("GET /v1/nodes/3/decommission").bytes();
    api.call("POST /v1/nodes/4/decommission").assert_refused(409, Conflict, "leaves by itself");
    // This one succeeds only once every disk is damaged, which the cluster tests arrange.
    let sound_group = api.call("POST /v1/groups/0123456789ab/accept-damage");
    sound_group.assert_refused(409, Conflict, "nothing changed");
    let saved = api.create_running("saved");
    api.status_once(saved, |status| status.room.turns > 0);
    for (method, verb) in [
        ("POST", "save"),
        ("POST", "suspend"),
        ("POST", "fork"),
        ("GET", "forks"),
        ("GET", "timeline"),
    ] {
        api.call(&format!("{method} /v1/matches/{saved}/{verb}")).bytes();
    }
    // These only once players have diverged, which `desyncs.rs` arranges.
    api.covered.borrow_mut().extend(["getDivergence", "downloadDivergedState"].map(String::from));
    // This one only once the archive has moved, or has lost something.
    api.call("POST /v1/cluster/accept-archive").assert_refused(409, Conflict, "nothing changed");
    api.covered.borrow_mut().insert("acceptArchive".into());
    // This one only once two disks have forgotten together.
    api.call("POST /v1/cluster/accept-damage").assert_refused(409, Conflict, "nothing changed");
    api.covered.borrow_mut().insert("acceptUntraced".into());
    // This one only in a new cell that lacks a host, and the next only with a second cell.
    api.call("POST /v1/cluster/init").assert_refused(409, Conflict, "already founded");
    api.call("POST /v1/cells/0/retire").assert_refused(409, Conflict, "still running");
    api.call("POST /v1/cells/0/close").assert_refused(409, Conflict, "no other cell");
    api.call("DELETE /v1/cells/0/close").assert_refused(409, Conflict, "not closed");
    let refused = ["acceptDamage", "initCell", "closeCell", "reopenCell", "retireCell"];
    api.covered.borrow_mut().extend(refused.map(String::from));
    api.try_send("POST /v1/nodes/join", None, br#"{"is_host": true}"#.into()).unwrap().bytes();
    [3, 4].into_iter().for_each(|id| lab.kill(id));
    api.call("DELETE /v1/nodes/4").bytes();
    api.call("POST /v1/nodes/4/decommission").bytes();
    api.call("POST /v1/nodes/3/accept-loss").bytes();
    api.call("POST /v1/nodes/3/destroyed").bytes();

    let paths = DESCRIPTION["paths"].as_object().unwrap().values();
    let operations = paths.flat_map(|path| path.as_object().unwrap().values());
    let described = operations.map(|operation| operation["operationId"].as_str().unwrap().into());
    assert_eq!(api.covered.into_inner(), described.collect());
}

#[test]
fn bad_requests_are_refused_in_words_and_leave_nothing_behind() {
    let lab = Lab::new(false).with_cell("");
    let mut api = lab.api(2);
    let id = api.create_running("sound");
    let creates = [
        (json!({ "spec": { "seats": 251 } }), "`seats` is 251"),
        (json!({ "spec": { "seets": 2 } }), "unknown field `seets`"),
        (json!({ "label": "x".repeat(200) }), "`label`"),
        (json!({ "ticket_ttl_s": 0 }), "`ticket_ttl_s`"),
    ];
    for (body, words) in creates {
        api.post("/v1/matches", body).assert_refused(400, BadRequest, words);
    }
    for list in [json!({ "spec": [2] }), json!([{ "seed": 7 }])] {
        api.post("/v1/matches", list).assert_refused(400, BadRequest, "object");
    }
    api.post("/v1/matches", json!({ "cell": 9 })).assert_refused(404, NotFound, "cell 9");
    api.send("POST /v1/matches", None, vec![b' '; 140_000]).assert_refused(413, TooLarge, "over");
    api.send("POST /v1/matches", Some("sound"), vec![]).assert_refused(409, Conflict, "different");
    api.post(&format!("/v1/matches/{id}/passes"), json!({ "seat": 2 }))
        .assert_refused(400, BadRequest, "2 seats");
    api.call("GET /v1/matches/xyz").assert_refused(400, BadRequest, "not an id");
    api.call("GET /v1/feed?cursor=junk").assert_refused(400, BadRequest, "cursor");
    for absent in [MatchId::default(), MatchId::new(id.cell(), id.group(), 1)] {
        api.call(&format!("GET /v1/matches/{absent}")).assert_refused(404, NotFound, "no such");
        api.call(&format!("GET /v1/matches/{absent}/replay"))
            .assert_refused(404, NotFound, "no such");
    }
    let mut file = recorded(10).write(Codec::Zstd);
    api.send("POST /v1/matches/from-replay?turns=11", None, file.clone())
        .assert_refused(400, BadRequest, "only 10");
    file.pop();
    api.send("POST /v1/matches/from-replay", None, file)
        .assert_refused(400, BadRequest, "checksum");
    assert_eq!(api.call("GET /v1/matches").json::<MatchPage>().matches.len(), 1);

    // The matchmaker's key is no server's key, nor the other way round.
    assert_eq!(api.unchecked("POST /internal/rpc/members", None, vec![]).unwrap().status, 401);
    for key in [lab.keys.peer_key(), "0".repeat(64), "x".into()] {
        api.key = key;
        for line in ["GET /v1/matches", "GET /metrics", "POST /v1/nodes/1/drain"] {
            api.call(line).assert_refused(401, Unauthorized, "Bearer");
        }
    }
}

#[test]
fn retries_at_any_host_make_one_match_even_while_its_leader_is_frozen() {
    let mut lab = Lab::new(false).with_cell("--rooms-per-group 4");
    let create_all = |lab: &Lab, hosts: &[u32]| -> Vec<MatchId> {
        let at = |host| {
            let api = lab.api(host);
            std::thread::spawn(move || {
                (0..12).map(|n| api.create_running(&format!("m{n}"))).collect()
            })
        };
        let racers: Vec<_> = hosts.iter().copied().map(at).collect();
        let mut ids: Vec<Vec<_>> = racers.into_iter().map(|racer| racer.join().unwrap()).collect();
        ids.dedup();
        assert_eq!(ids.len(), 1, "{ids:?}");
        ids.remove(0)
    };
    let ids = create_all(&lab, &[1, 2, 3]);
    let frozen = lab.api(1).status_once(ids[0], |_| true).leader.unwrap().0;
    lab.signal(frozen, libc::SIGSTOP);
    let others: Vec<_> = (1..=3).filter(|&id| id != frozen).collect();
    let status: MatchStatus =
        lab.api(others[0]).call(&format!("GET /v1/matches/{}", ids[0])).json();
    assert_ne!(status.leader.unwrap().0, frozen);
    assert_eq!(create_all(&lab, &others), ids);
    lab.signal(frozen, libc::SIGCONT);
    lab.await_members(frozen, 3);

    let (api, wanted) = (lab.api(frozen), ids.iter().copied().collect::<BTreeSet<_>>());
    until("the pages hold each match once, in order", || {
        let (mut listed, mut after) = (Vec::new(), Some(MatchId::default()));
        while let Some(id) = after {
            let page: MatchPage = api.call(&format!("GET /v1/matches?limit=5&after={id}")).json();
            assert!(page.matches.len() <= 5);
            listed.extend(page.matches.iter().map(|status| status.id));
            after = page.next;
        }
        listed.iter().eq(&wanted).then_some(())
    });
    until("m1, m10 and m11 are found", || {
        (api.call("GET /v1/matches?search=m1").json::<MatchPage>().matches.len() == 3).then_some(())
    });
}

#[test]
fn a_long_recorded_log_comes_back_unchanged_and_a_full_cell_says_so() {
    let lab = Lab::new(false).with_cell("--rooms-max 3");
    let old = recorded(12_000);
    let resume = |host| {
        lab.api(host).send("POST /v1/matches/from-replay", Some("k"), old.write(Codec::Zstd))
    };
    let [first, again] = [1, 2].map(|host| resume(host).json::<Created>().status);
    assert_eq!((first.id, first.room.turns), (again.id, 12_000));
    let api = lab.api(3);
    api.call(&format!("POST /v1/matches/{}/end", first.id)).bytes();
    let file = api.call(&format!("GET /v1/matches/{}/replay", first.id)).bytes();
    assert!(Replay::read(&file, BODY_BYTES_MAX).unwrap().framed().starts_with(old.framed()));

    let refusal = until("the cell is full", || {
        Some(api.post("/v1/matches", json!({}))).filter(|a| a.status != 201)
    });
    refusal.assert_refused(503, Overloaded, "no room");
}

#[test]
fn a_seed_that_is_left_out_is_random_and_the_same_for_every_retry() {
    let lab = Lab::new(false).with_cell("");
    let seed = |host, key, body| lab.api(host).create(key, body).status.spec.seed;
    let bodies = [("a", json!({})), ("b", json!({})), ("c", json!({ "spec": { "seats": 3 } }))];
    let at = |host| bodies.clone().map(|(key, body)| seed(host, key, body));
    let seeds = at(1);
    assert_eq!(BTreeSet::from(seeds).len(), 3, "{seeds:?}");
    assert!(seeds.iter().all(|&seed| seed < 1 << 53), "JavaScript would round one of {seeds:?}");
    assert_eq!([at(2), at(3)], [seeds; 2]);

    let zero = json!({ "spec": { "seed": 0 } });
    assert_eq!(seed(1, "zero", zero.clone()), 0);
    assert_eq!(lab.api(1).send("POST /v1/matches", Some("a"), zero.to_string().into()).status, 409);
}
