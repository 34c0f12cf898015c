//! Disks that earlier builds wrote, one set for each format. This build must carry on from them.

use crate::lab::{Lab, root};
use crate::openapi::Api;
use ironfield_client::{Client, Options, Request};
use ironfield_layout_test::{folder, is_frozen};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::{FeedEvent, FeedPage, MatchStatus, Passes};
use ironfield_protocol::format::Format;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::{Digest, MatchId};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

const FLAGS: &str = "--compact-every-s 1 --linger-s 0.2";
const DISKS: &str = "disks.tar.gz";
const EXPECTED: &str = "expected.json";

/// Two seconds and a half: some are in segments, and the rest only in the log.
const LIVE_TURNS: usize = 125;

/// What clients were told before the hosts were killed.
#[derive(Serialize, Deserialize)]
struct Expected {
    archived: MatchStatus,
    archived_replay: Digest,
    live: MatchId,
    live_turns: Digest,
    /// A match with players, a reissued seat and an official's pause.
    officiated: MatchStatus,
}

fn tar(lab: &Lab, mode: &str, file: &Path, members: impl Iterator<Item = String>) {
    let mut tar = Command::new("tar");
    tar.arg(mode).arg(file).args(members).current_dir(lab.path(""));
    assert!(tar.status().unwrap().success(), "scripts/record-formats makes the fixture");
}

pub fn unpack(lab: &Lab, format: Format) {
    tar(lab, "-xzf", &folder(format).join(DISKS), std::iter::empty());
}

/// Copies to the lab's store whatever archive folders were unpacked, and returns whether there were any.
pub fn import_folders(lab: &Lab) -> bool {
    let folders = [1, 2, 3].map(|id| lab.path(&format!("data-{id}.archive")));
    for folder in &folders {
        let sections = ["replays", "feed", "cells/0/foundings"].map(|it| folder.join(it));
        for file in sections.iter().flat_map(|it| disk::files(it)) {
            let copy = lab.store.objects().join(file.strip_prefix(folder).unwrap());
            fs::create_dir_all(copy.parent().unwrap()).unwrap();
            fs::copy(file, copy).unwrap();
        }
    }
    folders.iter().any(|it| it.exists())
}

/// Starts the cell on the disks that were unpacked, as an operator would who has not moved its archive before.
pub fn start_unpacked(lab: &mut Lab, flags: &str) {
    let had_folders = import_folders(lab);
    lab.start_hosts([flags; 3]);
    let order = || lab.run(1, "admin accept-archive").status.success().then_some(());
    if had_folders {
        lab.await_problem(1, "`ironfield archive import`");
    }
    // The store has a new address, even if it was unpacked too.
    crate::lab::until("the archive is accepted", order);
    lab.await_ready_hosts();
    (1..=3).for_each(|id| lab.await_members(id, 3));
}

fn replay(api: &Api, id: MatchId) -> Vec<u8> {
    let route = format!("GET /v1/matches/{id}/replay");
    let attempt = || api.try_send(&route, None, vec![]).filter(|answer| answer.status != 503);
    crate::lab::until("the replay can be had", attempt).bytes()
}

fn has_result(api: &Api, id: MatchId) -> Option<()> {
    let is_it =
        |event: &FeedEvent| matches!(event, FeedEvent::Result { status } if status.id == id);
    api.try_get::<FeedPage>("/v1/feed")?.events.iter().any(is_it).then_some(())
}

/// Plays a seat from the first turn, and returns the bytes of the first `LIVE_TURNS`.
fn play_first_turns(api: &Api, id: MatchId) -> Vec<u8> {
    let Passes { passes } =
        api.post(&format!("/v1/matches/{id}/passes"), json!({ "seat": 0 })).json();
    let mut client = Client::connect(passes[0].clone(), Options::default()).unwrap();
    let (mut world, mut turns) = (ironfield_demo_game::World::new(&Default::default()), Vec::new());
    while turns.len() < LIVE_TURNS {
        match client.next_request() {
            Some(Request::Begin { spec }) => world = ironfield_demo_game::World::new(&spec),
            Some(Request::Play(saved)) => {
                world.step(&saved.turn());
                turns.push(saved.turn().bytes().to_vec());
            }
            Some(Request::Hash { turn }) => client.report(turn, world.hash()),
            _ => client.wait(Duration::from_millis(20)),
        }
    }
    turns.concat()
}

fn officiated_match(api: &Api) -> MatchStatus {
    let body = json!({ "spec": { "start_timeout_s": 0 }, "players": ["ann", "bob"], "policy": { "finish_timeout_s": 7 } });
    let id = api.create("officiated", body).status.id;
    api.status_once(id, |status| status.room.turns > 0);
    api.post(&format!("/v1/matches/{id}/seats/1/reissue"), json!({ "player": "cat" })).bytes();
    api.call(&format!("POST /v1/matches/{id}/pause")).json()
}

#[test]
#[ignore = "scripts/record-formats runs it"]
fn record() {
    assert!(!is_frozen(Format::NEWEST), "a frozen format keeps its fixture");
    let mut lab = Lab::new(true).with_cell(FLAGS);
    let api = lab.api(1);
    crate::upgrades::await_format(&lab, 1..=3, Format::NEWEST);
    let id = api.create_running("archived");
    api.status_once(id, |status| status.room.turns > 20);
    api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    let archived = api.status_once(id, |status| status.replicas.is_empty());
    let archived_replay = Digest::of(&replay(&api, id));
    crate::lab::until("the feed has its result", || has_result(&api, id));
    let officiated = officiated_match(&api);
    let live = api.create_running("live");
    let live_turns = Digest::of(&play_first_turns(&api, live));
    (1..=3).for_each(|host| lab.kill(host));

    let expected = Expected { archived, archived_replay, live, live_turns, officiated };
    fs::write(lab.path(EXPECTED), serde_json::to_vec_pretty(&expected).unwrap()).unwrap();
    lab.store.kill();
    let disks = (1..=3).map(|id| format!("data-{id}")).chain(["store".into()]);
    tar(
        &lab,
        "-czf",
        &folder(Format::NEWEST).join(DISKS),
        disks.chain([EXPECTED.into(), "keys/cluster.id".into()]),
    );
}

#[test]
fn a_cell_carries_on_from_the_disks_of_every_format() {
    for format in Format::all() {
        // With TLS, so that the old addresses on these disks cannot lead into another test's cell.
        let mut lab = Lab::new(true);
        unpack(&lab, format);
        let expected: Expected =
            serde_json::from_slice(&fs::read(lab.path(EXPECTED)).unwrap()).unwrap();
        start_unpacked(&mut lab, FLAGS);
        let (api, id) = (lab.api(2), expected.archived.id);

        assert_eq!(api.status_once(id, |_| true), expected.archived);
        assert_eq!(Digest::of(&replay(&api, id)), expected.archived_replay);
        crate::lab::until("the feed has the old result", || has_result(&api, id));
        assert_eq!(crate::search::labels(&api, &format!("search={id}")).len(), 1);

        let MatchStatus { id, room, policy, result, .. } = expected.officiated;
        let now = api.status_once(id, |_| true);
        assert_eq!((now.room, now.policy, now.result), (room, policy, result));
        assert_eq!(api.create_running("live"), expected.live, "its idempotency key is remembered");
        // The hosts cannot prove these disks, so the match is held until its player returns.
        assert_eq!(Digest::of(&play_first_turns(&api, expected.live)), expected.live_turns);
        let turns = api.status_once(expected.live, |_| true).room.turns;
        api.status_once(expected.live, |status| status.room.turns > turns);
        api.call(&format!("POST /v1/matches/{}/end", expected.live)).bytes();
        let replay = Replay::read(&replay(&api, expected.live), BODY_BYTES_MAX).unwrap();
        let first: Vec<_> = replay.turns().take(LIVE_TURNS).map(|turn| turn.bytes()).collect();
        assert_eq!(Digest::of(&first.concat()), expected.live_turns);
    }
}

/// The fixture has the three archive folders of a cell of that commit, and what its API served of three matches.
#[test]
fn a_new_cell_opens_an_archive_from_before_the_first_release() {
    let lab = Lab::new(true);
    let fixture = root().join("crates/server/cli/tests/control/archive-523b1cd.tar.gz");
    tar(&lab, "-xzf", &fixture, std::iter::empty());
    import_folders(&lab);
    let lab = lab.with_cell(FLAGS);
    let served = disk::files(&lab.path("served"));
    let statuses = Vec::from_iter(served.iter().filter(|it| it.extension().unwrap() == "json"));
    assert_eq!(statuses.len(), 3);
    for (host, path) in (1..).zip(statuses) {
        let status: MatchStatus = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        let api = lab.api(host);
        assert_eq!(api.status_once(status.id, |_| true), status);
        assert!(replay(&api, status.id) == fs::read(path.with_extension("replay")).unwrap());
        crate::lab::until("the feed has the old result", || has_result(&api, status.id));
    }
    crate::archive_faults::archive_a_match(&lab, "new");
    lab.await_members(1, 3);
}
