//! A disk that hangs, or fails in part, costs only its own host.

use crate::archive::{HASTY, end, follow, result_of};
use crate::lab::{Lab, until};
use crate::large_replays::recorded;
use ironfield_protocol::api::{Created, Pass};
use ironfield_protocol::client::{Action, ClientMessage, Start, VERSION};
use ironfield_protocol::replay::Codec;
use ironfield_protocol::{MatchId, NodeId, frame};
use serde_json::json;
use std::fs;
use std::io::Write;
use std::net::TcpStream;

const HANGS: i32 = 0;

/// A cell whose disks obey [`sicken`].
fn cell(flags: &str) -> Lab {
    let mut lab = Lab::new(false);
    lab.preload("sick_disk");
    lab.environment.push(("SICK_DISK", lab.path("rule").display().to_string()));
    lab.with_cell(&format!("{HASTY} {flags}"))
}

fn sicken(lab: &Lab, call: &str, path: &str, errno: i32) {
    fs::write(lab.path("rule"), format!("{call} {path} {errno}")).unwrap();
}

/// A running match, with its leader and another host.
fn play(lab: &Lab) -> (MatchId, u32, u32) {
    let id = lab.api(1).create_running("live");
    let leader = lab.api(1).status_once(id, |status| status.leader.is_some()).leader.unwrap().0;
    (id, leader, leader % 3 + 1)
}

#[test]
fn a_leader_whose_segment_write_hangs_hands_its_matches_over() {
    let lab = cell("");
    let (id, sick, other) = play(&lab);
    sicken(&lab, "sync", &format!("data-{sick}/segments"), HANGS);
    lab.await_problem(other, &format!("Host {sick} has a slow or full disk"));
    let api = lab.api(other);
    let turns = api.status_once(id, |status| status.leader != Some(NodeId(sick))).room.turns;
    api.status_once(id, |status| status.room.turns > turns + 20);
}

#[test]
fn a_leader_whose_read_of_a_replay_hangs_leaves_the_archiving_to_another() {
    let lab = cell("");
    let (api, file) = (lab.api(1), recorded(6).write(Codec::Zstd));
    let id = api.send("POST /v1/matches/from-replay", Some("k"), file).json::<Created>().status.id;
    let sick = api.status_once(id, |status| status.leader.is_some()).leader.unwrap().0;
    sicken(&lab, "read", &format!("data-{sick}/segments"), HANGS);
    let api = lab.api(sick % 3 + 1);
    end(&api, id);
    follow(&api, &mut String::new(), result_of(id));
}

#[test]
fn a_leader_whose_read_hangs_flags_an_old_turn_before_its_disk_counts_as_hung() {
    let lab = cell("");
    let spec = json!({ "seats": 2, "start_timeout_s": 1, "abandon_after_s": 600 });
    let api = lab.api(1);
    let created = api.create("old", json!({ "spec": spec }));
    let id = created.status.id;
    let leader = api.status_once(id, |status| status.room.turns > 120).leader.unwrap();
    sicken(&lab, "read", &format!("data-{leader}/segments"), HANGS);
    let report = |(pass, hash): (&Pass, u64)| {
        let (ticket, start) = (&pass.ticket, Start::Turn(u32::MAX));
        let mut bytes = Vec::new();
        frame::put(&mut bytes, &ClientMessage::Hello { version: VERSION, ticket, start });
        frame::put(&mut bytes, &ClientMessage::Act(Action::Report { turn: 0, hash: hash.into() }));
        let mut stream = TcpStream::connect(pass.edges[0].tcp.as_ref().unwrap()).unwrap();
        stream.write_all(&bytes).unwrap();
        stream
    };
    let _players = Vec::from_iter(created.passes.iter().zip(1..).map(report));
    api.status_once(id, |status| !status.room.divergences.is_empty());
    let log = fs::read_to_string(lab.path(&format!("node-{leader}.log"))).unwrap();
    assert!(!log.contains("has not returned"), "the flag waited until the disk counted as hung");
}

#[test]
fn health_fails_while_a_hosts_scrub_hangs() {
    let lab = cell("");
    sicken(&lab, "list", "data-2/segments", HANGS);
    lab.await_problem(1, "Host 2 has not finished verifying");
    fs::remove_file(lab.path("rule")).unwrap();
    lab.await_members(1, 3);
}

#[test]
fn a_host_whose_data_disk_hangs_can_be_stopped_and_comes_back() {
    let mut lab = cell("");
    let (id, sick, other) = play(&lab);
    sicken(&lab, "sync", &format!("data-{sick}/"), HANGS);
    lab.api(other).status_once(id, |status| status.leader.is_some_and(|it| it != NodeId(sick)));
    lab.signal(sick, libc::SIGTERM);
    lab.await_error(sick, "the disk does not answer");
    fs::remove_file(lab.path("rule")).unwrap();
    lab.start(sick);
    lab.await_members(other, 3);
}

#[test]
fn a_leader_that_cannot_read_even_repaired_segments_hands_its_matches_over() {
    let lab = cell("");
    let (id, sick, other) = play(&lab);
    let segments = || fs::read_dir(lab.path(&format!("data-{sick}/segments"))).unwrap().flatten();
    let is_its = |file: &fs::DirEntry| {
        file.file_name().to_string_lossy().starts_with(&id.group().to_string())
    };
    until("it has segments", || (segments().filter(is_its).count() > 4).then_some(()));
    sicken(&lab, "read", &format!("data-{sick}/segments"), libc::EIO);
    // A file that vanishes is repaired at once, as one that a late joiner could not get would be.
    let oldest = segments()
        .filter(is_its)
        .min_by_key(|file| file.metadata().and_then(|it| it.modified()).ok());
    fs::remove_file(oldest.unwrap().path()).unwrap();
    lab.await_problem(other, &format!("Host {sick} has a slow or full disk"));
    lab.api(other).status_once(id, |status| status.leader != Some(NodeId(sick)));
}

#[test]
fn a_host_that_can_write_its_log_but_no_segment_is_replaced() {
    let mut lab = cell("--replace-after-s 3");
    let (id, leader, sick) = play(&lab);
    lab.plan(4, "host", &format!("{HASTY} {}", lab.as_peer(1)));
    lab.start(4);
    lab.await_members(1, 4);
    sicken(&lab, "sync", &format!("data-{sick}/segments"), libc::EIO);
    lab.api(leader).status_once(id, |status| !status.replicas.contains(&NodeId(sick)));
}
