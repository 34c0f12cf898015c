//! Matches that name their game's build, on real processes.

use crate::archive::replay;
use crate::lab::{Lab, until};
use crate::player::{play_over, sit};
use crate::saves::{assert_refused, post};
use ironfield_client::{Client, Failure, Notice, Options};
use ironfield_protocol::api::{Created, Pass, Passes, Phase};
use ironfield_protocol::client::CloseReason;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use serde_json::json;

/// The longest name that a build can have.
const BUILD: &str = "1.4.2+0123456789abcdef0123456789abcdef0123456789abcdef0123456789";

fn options(lab: &Lab, build: Option<&'static str>) -> Options {
    let mut options = Options { trust: lab.keys.trust(), ..Options::default() };
    options.config.build = build;
    options
}

/// Why a client gives up. It must have been given nothing to play.
fn failure(pass: &Pass, options: Options) -> Failure {
    let mut client = Client::connect(pass.clone(), options).unwrap();
    until("the client gives up", || {
        assert_eq!(client.next_request(), None);
        let Notice::Failed(why) = client.next_notice()? else { return None };
        Some(why)
    })
}

#[test]
fn only_the_build_that_a_match_names_plays_it_watches_it_or_joins_its_fork() {
    let mut lab = Lab::new(true).with_cell("");
    let api = lab.api(1);
    let spec = json!({ "turn_hz": 50, "snapshot_every_turns": 50, "build": BUILD });
    let Created { status, passes } = api.create("final", json!({ "spec": spec }));
    let (id, leader) = (status.id, status.leader.unwrap().0);
    let survivor = leader % 3 + 1;
    let players = [0, 1].map(|seat| play_over(&passes[seat], options(&lab, Some(BUILD)), true));
    api.status_once(id, |it| !it.room.snapshots.is_empty());

    let spectator: Passes = post(&api, id, "passes", None, json!({ "spectators": 1 })).json();
    let viewer: Pass =
        post(&api, id, "broadcast", None, json!({ "caches": [lab.url(survivor)] })).json();
    let watchers = [&spectator.passes[0], &viewer];
    for pass in watchers.into_iter().chain(&passes) {
        assert_eq!(pass.build(), Some(BUILD));
        for build in [None, Some("1.4.3")] {
            assert_eq!(failure(pass, options(&lab, build)), Failure::OtherBuild);
        }
        // The servers refuse a client that does not check for itself.
        let unchecked = Pass { ticket: format!("{}1.4.3", pass.ticket), ..pass.clone() };
        let why =
            if pass.caches.is_empty() { CloseReason::BadVersion } else { CloseReason::BadTicket };
        assert_eq!(failure(&unchecked, options(&lab, Some(BUILD))), Failure::Closed(why));
    }
    lab.kill(leader);
    let api = lab.api(survivor);
    let turns = api.status_once(id, |it| it.leader.is_some_and(|it| it.0 != leader)).room.turns;
    api.status_once(id, |it| it.room.turns > turns + 100);
    let watchers = watchers.map(|it| std::thread::spawn(sit(it, options(&lab, Some(BUILD)), true)));
    api.status_once(id, |it| it.room.turns > turns + 300);
    post(&api, id, "suspend", None, json!({})).bytes();
    let hash = players.map(|it| it.join().unwrap().hash())[0];
    assert_eq!(watchers.map(|it| it.join().unwrap().world.hash()), [hash; 2]);
    let replay = Replay::read(&replay(&api, id), BODY_BYTES_MAX).unwrap();
    assert_eq!(replay.header().spec.build.as_deref(), Some(BUILD));

    let patched = json!({ "spec": { "build": "1.4.3" } });
    assert_refused(post(&api, id, "fork", None, patched), 400, "`spec.build` must be the parent's");
    let Created { status, passes } = post(&api, id, "fork", None, json!({})).json();
    assert_eq!(failure(&passes[0], options(&lab, Some("1.4.3"))), Failure::OtherBuild);
    let players = passes.iter().map(|it| sit(it, options(&lab, Some(BUILD)), true));
    let players = Vec::from_iter(players.map(std::thread::spawn));
    api.status_once(status.id, |it| it.room.phase == Phase::Playing);
    post(&api, status.id, "end", None, json!({})).bytes();
    assert!(players.into_iter().all(|it| it.join().unwrap().restored.is_some()));
}

#[test]
fn a_cell_of_format_3_refuses_a_match_that_names_a_build_and_takes_any_other() {
    let lab = Lab::new(false).with_unwell_hosts(["", "", "--format-max=3"]);
    lab.api(1).create("plain", json!({}));
    for host in 1..=3 {
        let create =
            |build| lab.api(host).post("/v1/matches", json!({ "spec": { "build": build } }));
        assert_refused(create("1.4.2"), 409, "`build`");
        assert_refused(create("1 4"), 400, "`build` must be");
    }
}

#[test]
fn a_node_that_is_kept_to_format_3_shows_the_build_of_another_cells_match() {
    let (lab, _etcd) = crate::retirement::two_cells("--format-max=3");
    crate::upgrades::await_format(&lab, 21..=23, ironfield_protocol::format::Format::NEWEST);
    let (kept, own) = (lab.api(11), lab.api(21));
    let spec = json!({ "build": BUILD, "turn_hz": 50, "start_timeout_s": 0 });
    let id = own.create("named", json!({ "cell": 2, "spec": spec })).status.id;
    assert_eq!(kept.status_once(id, |it| it.room.turns > 5).spec.build.as_deref(), Some(BUILD));
    assert_refused(post(&own, id, "fork", None, json!({ "cell": 1 })), 409, "`build`");
    post(&own, id, "end", None, json!({})).bytes();
    let file = replay(&kept, id);
    let upload = |cell| {
        let line = format!("POST /v1/matches/from-replay?cell={cell}");
        crate::lab::until(&line, || {
            own.try_send(&line, None, file.clone()).filter(|it| it.status != 503)
        })
    };
    assert_refused(upload(1), 409, "`build`");
    assert_eq!(upload(2).json::<Created>().passes[0].build(), Some(BUILD));
}
