//! Disks that earlier builds wrote, in every format. This build must carry on from them, both after a restart of the
//! processes and after a reboot, which loses the restart markers.

mod record;

use crate::lab::{Lab, root, until};
use crate::openapi::Api;
use crate::player::sit;
use crate::saves::post;
use ironfield_client::{Client, Options};
use ironfield_core_host::Stamp;
use ironfield_demo_game::World;
use ironfield_layout_test::folder;
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::{Created, FeedEvent, FeedPage, MatchStatus, Pass, Passes, Phase};
use ironfield_protocol::format::Format;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::{Digest, MatchId, NodeId, frame};
use ironfield_server_storage::DataDir;
use ironfield_server_storage::wal::Found;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

const FLAGS: &str = "--compact-every-s 1 --linger-s 0.2";
const EXPECTED: &str = "expected.json";

/// Two seconds and a half: some are in segments, and the rest only in the log.
const LIVE_TURNS: usize = 125;

/// What clients were told before the hosts were killed. The fixtures with folders have only the first five fields.
#[derive(Serialize, Deserialize)]
struct Expected {
    archived: MatchStatus,
    archived_replay: Digest,
    live: MatchId,
    live_turns: Digest,
    /// A match with players, a reissued seat and an official's pause.
    officiated: MatchStatus,
    /// The [`answer`] at each of these paths.
    #[serde(default)]
    answers: BTreeMap<String, Value>,
    #[serde(default)]
    events: Vec<Value>,
    #[serde(default)]
    keyed: Vec<Request>,
    /// A paused match in which seats have changed hands.
    eventful: Option<MatchId>,
}

/// A request that has made a match.
#[derive(Serialize, Deserialize)]
struct Request {
    route: String,
    key: String,
    body: Value,
    id: Option<MatchId>,
}

impl Request {
    fn send(&self, api: &Api) -> Value {
        let attempt = || api.try_send(&self.route, Some(&self.key), self.body.to_string().into());
        until(&self.key, || attempt().filter(|it| it.status != 503)).json()
    }
}

fn tar(lab: &Lab, mode: &str, file: &Path, members: &[&str]) {
    let mut tar = Command::new("tar");
    tar.arg(mode).arg(file).args(members).current_dir(lab.path(""));
    assert!(tar.status().unwrap().success(), "scripts/record-formats makes the fixture");
}

pub fn unpack(lab: &Lab, format: Format) {
    tar(lab, "-xzf", &folder(format).join("disks.tar.gz"), &[]);
}

/// Starts the store, and copies to it the archive folders that were unpacked.
fn start_store(lab: &Lab) {
    lab.store.restart().unwrap();
    let folders = ["data-1.archive", "data-2.archive", "data-3.archive"];
    if lab.path(folders[0]).exists() {
        let (status, output) = crate::import::import(lab, &folders);
        assert_eq!(status, 0, "{output}");
    }
}

/// Gives each host the restart marker that its last run left, which names the last batch of its log.
fn restore_markers(lab: &mut Lab) -> tempfile::TempDir {
    let markers = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::set_permissions(markers.path(), fs::Permissions::from_mode(0o700)).unwrap();
    lab.environment.push(("RUNTIME_DIRECTORY", markers.path().display().to_string()));
    let read = |path: &Path| fs::read_to_string(path).unwrap().trim().to_owned();
    let boot = read("/proc/sys/kernel/random/boot_id".as_ref());
    let cluster = read(&lab.path("keys/cluster.id"));
    for host in 1..=3 {
        let (copy, mut last) = (lab.path(&format!("copy-{host}")), None);
        disk::copy(&lab.path(&format!("data-{host}")), &copy).unwrap();
        fs::remove_file(copy.join("identity")).unwrap();
        let copy = DataDir::open(&copy, NodeId(host), Default::default()).unwrap();
        let note_stamp = |found: Found| {
            let Found::Batch { bytes, .. } = found else { panic!("the log is damaged") };
            // A batch ends with its stamp, after the numbers of the record's and the note's variants.
            let record = frame::each(bytes).last().unwrap().unwrap();
            last = Some(Format::NEWEST.read_tagged::<(u32, u32, Stamp)>(record).unwrap().1.2);
        };
        copy.recover().unwrap().replay(note_stamp).unwrap();
        let Stamp { run, batch } = last.unwrap();
        let file = markers.path().join(format!("host-{host}-0-{cluster}.marker"));
        fs::write(file, format!("{boot} {run:016x} {batch:016x} {run:016x} {batch:016x}\n"))
            .unwrap();
    }
    markers
}

/// The answer is not checked against `openapi.json`, since the recorder may be asking an earlier release.
fn get(api: &Api, path: &str) -> Vec<u8> {
    let attempt = || api.unchecked(&format!("GET {path}"), None, vec![]);
    until(path, || attempt().filter(|answer| answer.status != 503)).bytes()
}

fn replay(api: &Api, id: MatchId) -> Vec<u8> {
    get(api, &format!("/v1/matches/{id}/replay"))
}

/// The JSON at `path`, or else the digest of the file there.
fn answer(api: &Api, path: &str) -> Value {
    until(path, || {
        let bytes = get(api, path);
        let value: Value = serde_json::from_slice(&bytes).unwrap_or(json!(Digest::of(&bytes)));

        value.get("incomplete_cells").is_none_or(|it| *it == json!([])).then_some(value)
    })
}

/// The fields that a restart changes.
const UNSETTLED: [&str; 4] = ["leader", "replicas", "held", "presence"];

/// Where `now` lacks something of `recorded`, if it does. It may have more fields.
fn difference(recorded: &Value, now: &Value) -> Option<String> {
    match (recorded, now) {
        (Value::Object(fields), Value::Object(_)) => fields
            .iter()
            .filter(|it| !UNSETTLED.contains(&it.0.as_str()))
            .find_map(|(key, it)| Some(format!(".{key}{}", difference(it, &now[key])?))),
        (Value::Array(old), Value::Array(new)) if old.len() == new.len() => {
            (0..old.len()).find_map(|at| Some(format!("[{at}]{}", difference(&old[at], &new[at])?)))
        }
        _ => (recorded != now).then(|| format!(" was {recorded}, and is {now}")),
    }
}

/// Every event in the feed.
fn feed(api: &Api) -> Vec<Value> {
    let (mut events, mut cursor) = (Vec::new(), String::new());
    loop {
        let path = format!("/v1/feed?cut_off=true&cursor={cursor}");
        let page: Value = serde_json::from_slice(&get(api, &path)).unwrap();
        match page["events"].as_array().unwrap().as_slice() {
            [] => return events,
            more => events.extend_from_slice(more),
        }
        cursor = page["cursor"].as_str().unwrap().into();
    }
}

fn await_result(api: &Api, id: MatchId) {
    let is_it =
        |event: &FeedEvent| matches!(event, FeedEvent::Result { status } if status.id == id);
    let has_it = |page: &FeedPage| page.events.iter().any(is_it);
    until("the feed has the old result", || api.try_get("/v1/feed").filter(has_it));
}

fn pass(api: &Api, id: MatchId, seat: u8) -> Pass {
    post(api, id, "passes", None, json!({ "seat": seat })).json::<Passes>().passes.remove(0)
}

/// Plays a seat from the first turn, and returns the bytes of the first `LIVE_TURNS`.
fn play_first_turns(api: &Api, id: MatchId) -> Vec<u8> {
    use ironfield_client::Request::{Begin, Hash, Play};
    let mut client = Client::connect(pass(api, id, 0), Options::default()).unwrap();
    let (mut world, mut turns) = (World::new(&Default::default()), Vec::new());
    while turns.len() < LIVE_TURNS {
        match client.next_request() {
            Some(Begin { spec }) => world = World::new(&spec),
            Some(Play(saved)) => {
                world.step(&saved.turn());
                turns.push(saved.turn().bytes().to_vec());
            }
            Some(Hash { turn }) => client.report(turn, world.hash()),
            _ => client.wait(Duration::from_millis(20)),
        }
    }
    turns.concat()
}

/// Has these players begin from a stored snapshot, and play on. They must come to the state that the replay gives.
fn play_out(api: &Api, id: MatchId, passes: &[Pass], first: impl FnOnce()) -> MatchStatus {
    let sit_down = |pass| std::thread::spawn(sit(pass, Options::default(), true));
    let players = Vec::from_iter(passes.iter().map(sit_down));
    let from = api.status_once(id, |it| !it.held).room.turns;
    first();
    let has_reported = |status: &MatchStatus, pass: &Pass| {
        status.room.seats[pass.seat.unwrap().index()].reported_turn > Some(from + 20)
    };
    api.status_once(id, |status| passes.iter().all(|pass| has_reported(status, pass)));
    let ended = post(api, id, "end", None, json!({})).json();
    let replay = get(api, &format!("/v1/matches/{id}/replay?version=2"));
    let replay = Replay::read(&replay, BODY_BYTES_MAX).unwrap();
    let mut world = World::new(&replay.header().spec);
    replay.turns().for_each(|turn| world.step(&turn));
    for sitting in players.into_iter().map(|it| it.join().unwrap()) {
        assert_eq!((sitting.restored.is_some(), sitting.world.hash()), (true, world.hash()));
    }
    ended
}

/// Up to format 4, a fork's status wrongly showed no `second_hand` backers of the snapshot that it took over.
fn as_its_parent_says(recorded: &Value, expected: &Expected) -> Value {
    let mut answer = recorded.clone();
    for status in answer.get_mut("matches").and_then(Value::as_array_mut).into_iter().flatten() {
        *status = as_its_parent_says(status, expected);
    }
    let statuses = expected.answers.values().filter(|it| it["id"].is_string());
    let parents = statuses.filter(|it| it["id"] == recorded["parent"]["id"]);
    for snapshot in parents.filter_map(|it| it["archived_snapshots"].as_array()).flatten() {
        if snapshot["claim"] == recorded["archived_snapshots"][0]["claim"]
            && let Some(shown) = answer.pointer_mut("/archived_snapshots/0/second_hand")
        {
            *shown = snapshot["second_hand"].clone();
        }
    }
    answer
}

fn assert_it_answers_as_before(api: &Api, expected: &Expected) {
    let id = expected.archived.id;
    assert_eq!(api.status_once(id, |_| true), expected.archived);
    assert_eq!(Digest::of(&replay(api, id)), expected.archived_replay);
    await_result(api, id);
    assert_eq!(crate::search::labels(api, &format!("search={id}")).len(), 1);
    let (old, now) = (&expected.officiated, api.status_once(expected.officiated.id, |_| true));
    assert_eq!((&now.room, now.policy, &now.result), (&old.room, old.policy, &old.result));
    for (path, recorded) in &expected.answers {
        let mut now = answer(api, path);
        if path.ends_with("/timeline") {
            // Format 3 left out the last seats, if they never connected.
            now["seats"]
                .as_array_mut()
                .unwrap()
                .truncate(recorded["seats"].as_array().unwrap().len());
        }
        assert_eq!(difference(&as_its_parent_says(recorded, expected), &now), None, "{path}");
    }
    let events = feed(api);
    for recorded in &expected.events {
        assert!(
            events.iter().any(|it| difference(recorded, it).is_none()),
            "the feed lacks {recorded}"
        );
    }
    assert_eq!(api.create_running("live"), expected.live, "its idempotency key is remembered");
}

fn assert_it_plays_on(api: &Api, expected: &Expected, has_markers: bool) {
    let (id, order) = (expected.live, |id, verb| post(api, id, verb, None, json!({})));
    // Without markers the disks may be backups, so a match is held until its player returns.
    let found = api.status_once(id, |_| true);
    assert_eq!(found.held, !has_markers);
    assert_eq!(Digest::of(&play_first_turns(api, id)), expected.live_turns);
    api.status_once(id, |status| status.room.turns > found.room.turns);
    for (verb, phase) in
        [("pause", Phase::Paused), ("resume", Phase::Playing), ("end", Phase::Ended)]
    {
        assert_eq!(order(id, verb).json::<MatchStatus>().room.phase, phase);
    }
    let replay = Replay::read(&replay(api, id), BODY_BYTES_MAX).unwrap();
    let first: Vec<_> = replay.turns().take(LIVE_TURNS).map(|turn| turn.bytes()).collect();
    assert_eq!(Digest::of(&first.concat()), expected.live_turns);

    let Some(id) = expected.eventful else { return };
    let ended = play_out(api, id, &[0, 2, 3, 4].map(|seat| pass(api, id, seat)), || {
        order(id, "resume").bytes();
    });
    let seats = ended.result.unwrap().seats;
    let players = Vec::from_iter(seats.iter().map(|it| it.player.as_deref().unwrap_or("")));
    assert_eq!(players, ["ann", "bob", "cat", "fay", "eve", ""]);
    assert!(seats[1].removed && seats[5].open && seats[3].occupants.len() == 2);
    let fork: Created = order(expected.archived.id, "fork").json();
    play_out(api, fork.status.id, &fork.passes, || {});
}

fn assert_it_opens_whole(format: u8, file: &str, has_markers: bool) {
    // With TLS, so that the old addresses on these disks cannot lead into another test's cell.
    let mut lab = Lab::new(true);
    tar(&lab, "-xzf", &folder(Format(format)).join(file), &[]);
    let expected: Expected =
        serde_json::from_slice(&fs::read(lab.path(EXPECTED)).unwrap()).unwrap();
    let _markers = has_markers.then(|| restore_markers(&mut lab));
    start_store(&lab);
    lab.start_hosts([FLAGS; 3]);
    // The store has a new address, even if it was unpacked too.
    until("it is accepted", || lab.run(1, "admin accept-archive").status.success().then_some(()));
    (1..=3).for_each(|id| lab.await_members(id, 3));
    crate::upgrades::await_format(&lab, 1..=3, Format::NEWEST);
    assert_it_answers_as_before(&lab.api(2), &expected);
    // The old logs have been compacted in the newest format by now, or are replayed once more.
    (1..=3).for_each(|id| lab.kill(id));
    (1..=3).for_each(|id| lab.start(id));
    (1..=3).for_each(|id| lab.await_members(id, 3));
    assert_it_answers_as_before(&lab.api(3), &expected);
    assert_it_plays_on(&lab.api(2), &expected, has_markers);
    // This comes last, since the retry of a fork of format 3 gets a 503 while both it and its parent are held.
    for request in &expected.keyed {
        assert_eq!(request.send(&lab.api(1))["status"]["id"], json!(request.id), "{}", request.key);
    }
}

macro_rules! fixtures {
    ($($name:ident: $format:expr, $file:literal;)*) => {$(
        mod $name {
            #[test]
            fn opens_whole_after_a_restart() {
                super::assert_it_opens_whole($format, $file, true);
            }

            #[test]
            fn opens_whole_after_a_reboot() {
                super::assert_it_opens_whole($format, $file, false);
            }
        }
    )*};
}

fixtures! {
    format_1: 1, "disks.tar.gz";
    format_2: 2, "disks.tar.gz";
    format_3: 3, "disks.tar.gz";
    format_3_with_a_store: 3, "disks-with-store.tar.gz";
    format_4: 4, "disks.tar.gz";
    newest_format: super::Format::NEWEST.0, "disks.tar.gz";
}

#[test]
fn every_format_has_its_tests() {
    assert_eq!(Format::NEWEST, Format(5), "list the format that has been frozen in `fixtures!`");
}

/// The fixture has the three archive folders of a cell of that commit, and what its API served of three matches.
#[test]
fn a_new_cell_opens_an_archive_from_before_the_first_release() {
    let lab = Lab::new(true);
    tar(&lab, "-xzf", &root().join("crates/server/cli/tests/control/archive-523b1cd.tar.gz"), &[]);
    start_store(&lab);
    let lab = lab.with_cell(FLAGS);
    let served = disk::files(&lab.path("served"));
    let statuses = Vec::from_iter(served.iter().filter(|it| it.extension().unwrap() == "json"));
    assert_eq!(statuses.len(), 3);
    for (host, path) in (1..).zip(statuses) {
        let status: MatchStatus = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        let api = lab.api(host);
        assert_eq!(api.status_once(status.id, |_| true), status);
        assert!(replay(&api, status.id) == fs::read(path.with_extension("replay")).unwrap());
        await_result(&api, status.id);
    }
    crate::archive_faults::archive_a_match(&lab, "new");
    lab.await_members(1, 3);
}
