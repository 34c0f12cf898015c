//! An upgrade on real processes. The newer build is this one, speaking the rehearsal's format.

use crate::lab::{Lab, until};
use ironfield_protocol::api::{NodeStatus, NodeVersion};
use ironfield_protocol::format::Format;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

const OLD: Format = Format::NEWEST;
const NEW: Format = Format::REHEARSAL;
const GATEWAY: u32 = 4;

fn version(lab: &Lab, id: u32) -> NodeVersion {
    until("the node answers", || lab.api(id).try_get::<NodeStatus>("/v1/node")?.version)
}

pub fn await_format(lab: &Lab, nodes: impl Iterator<Item = u32>, format: Format) {
    for id in nodes {
        until("the format is used", || (version(lab, id).format_in_use == format).then_some(()));
    }
}

fn install(lab: &mut Lab, id: u32, build: Format) {
    lab.kill(id);
    lab.server(id).arguments.push(format!("--format-max={build}"));
}

fn restart_as(lab: &mut Lab, id: u32, build: Format) {
    install(lab, id, build);
    lab.start(id);
    lab.await_members(id, 4);
}

/// Every file under `folder`, with its contents.
fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = |path: PathBuf| match path.is_dir() {
        true => contents(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(files).collect()
}

#[track_caller]
fn assert_refuses_to_run(lab: &mut Lab, id: u32, words: &str) {
    lab.start(id);
    lab.await_error(id, words);
}

#[track_caller]
pub fn assert_refuses_its_disk(lab: &mut Lab, id: u32, words: &str) {
    let data = lab.path(&format!("data-{id}"));
    let before = contents(&data);
    assert_refuses_to_run(lab, id, words);
    assert!(contents(&data) == before, "the data directory has been changed");
}

#[test]
fn a_cell_can_be_rolled_back_until_all_are_upgraded_and_then_refuses_old_nodes() {
    let mut lab = Lab::new(false).with_cell("--compact-every-s 0.5");
    lab.plan(GATEWAY, "gateway", &lab.as_peer(1));
    lab.start(GATEWAY);
    lab.await_members(GATEWAY, 4);
    await_format(&lab, 1..=GATEWAY, OLD);
    let id = lab.api(1).create_running("throughout");

    (1..=3).for_each(|host| restart_as(&mut lab, host, NEW));
    // Longer than a cell waits before it moves on. The old gateway alone holds it back.
    let turns = lab.api(1).status_once(id, |_| true).room.turns;
    lab.api(1).status_once(id, |status| status.room.turns > turns + 200);
    restart_as(&mut lab, 2, OLD);
    let health = lab.run_ok(2, "admin health");
    assert!(health.contains(&format!("{OLD} of {NEW}")), "{health}");
    assert!(health.contains(&version(&lab, 1).build), "{health}");

    [GATEWAY, 2].into_iter().for_each(|node| restart_as(&mut lab, node, NEW));
    await_format(&lab, 1..=GATEWAY, NEW);
    let metrics = String::from_utf8(lab.api(1).call("GET /metrics").bytes()).unwrap();
    assert!(metrics.contains(&format!("ironfield_format_in_use {NEW}\n")), "{metrics}");

    let too_new = format!("it is in format {NEW}, and this node speaks formats up to {OLD}");
    install(&mut lab, GATEWAY, OLD);
    assert_refuses_to_run(&mut lab, GATEWAY, &format!("cell: {too_new}"));
    install(&mut lab, 3, OLD);
    assert_refuses_its_disk(&mut lab, 3, &format!("data-3: {too_new}"));
    fs::write(lab.path("data-3/format"), "damaged").unwrap();
    assert_refuses_its_disk(&mut lab, 3, &format!("the write-ahead log: {too_new}"));
    fs::rename(lab.path("data-3"), lab.path("kept")).unwrap();
    assert_refuses_to_run(&mut lab, 3, &format!("cell: {too_new}"));

    fs::remove_dir_all(lab.path("data-3")).unwrap();
    fs::rename(lab.path("kept"), lab.path("data-3")).unwrap();
    install(&mut lab, 3, NEW);
    lab.start(3);
    restart_as(&mut lab, GATEWAY, NEW);
    assert!(fs::read_to_string(lab.path("data-3/format")).unwrap().contains(&NEW.to_string()));
    assert_eq!(lab.api(3).create_running("throughout"), id);
    let turns = lab.api(3).status_once(id, |_| true).room.turns;
    lab.api(3).status_once(id, |status| status.room.turns > turns);
}

#[test]
fn data_from_before_formats_had_numbers_is_refused_untouched() {
    let mut lab = Lab::new(true);
    crate::fixture::unpack(&lab, Format::FIRST);
    fs::remove_file(lab.path("data-1/format")).unwrap();
    lab.plan(1, "host", "--peer=2@127.0.0.1:1@127.0.0.1:2");
    assert_refuses_its_disk(&mut lab, 1, "it has no format number");
}

#[test]
fn hosts_that_are_kept_to_format_3_give_the_same_replay() {
    let lab = Lab::new(false).with_cell("--format-max=3");
    let api = lab.api(1);
    let spec = serde_json::json!({
        "seats": 3, "turn_hz": 50, "start_timeout_s": 0, "snapshot_every_turns": 20
    });
    let created = api.create("kept", serde_json::json!({ "spec": spec }));
    let id = created.status.id;
    // The third seat vouches for no snapshot, so the replay's remarks list them.
    let players = [0, 1].map(|seat| crate::player::play(&created.passes[seat], true));
    api.status_once(id, |it| !it.room.snapshots.is_empty());
    crate::saves::post(&api, id, "end", None, serde_json::json!({})).bytes();
    let replays = [1, 2, 3].map(|host| {
        let (api, line) = (lab.api(host), format!("GET /v1/matches/{id}/replay?version=2"));
        let status = api.status_once(id, |_| true);
        assert!(!status.room.remarks.snapshots.is_empty(), "host {host} leaves snapshots out");
        until(&line, || api.try_send(&line, None, vec![]).filter(|it| it.status != 503)).bytes()
    });
    assert!(replays.iter().all(|it| *it == replays[0]), "the replays differ");
    players.into_iter().for_each(|it| drop(it.join().unwrap()));
}
