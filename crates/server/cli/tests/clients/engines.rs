//! What C and C# can do with a match besides playing it: replays, the check for determinism, and rulings.

use crate::compilers::{c_command, compile_c, compile_csharp, csharp_command};
use crate::{Running, start};
use ironfield_loadtest::workload::Transport;
use ironfield_protocol::api::{Assigned, Created, MatchStatus, Pass};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use serde_json::{Value, json};
use std::process::{Child, Command, Stdio};

const DUEL_CS: &str = "unity/Samples~/Duel/Duel.cs";
const CHECKS_CS: &str = "crates/server/cli/tests/clients/Checks.cs";

fn spawn(mut command: Command) -> Child {
    command.stdout(Stdio::piped()).spawn().unwrap()
}

fn lines(child: Child) -> Vec<String> {
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().lines().map(String::from).collect()
}

fn text(pass: &Pass) -> String {
    serde_json::to_string(pass).unwrap()
}

/// Returns the file's path too.
fn download_replay(running: &Running, status: &MatchStatus) -> (Replay, String) {
    let path = format!("/v1/matches/{}/replay?version=2", status.id);
    let answer = running.request(reqwest::Method::GET, &path).send().unwrap();
    let file = answer.error_for_status().unwrap().bytes().unwrap();
    let path = running.dir.path().join("duel.replay");
    std::fs::write(&path, &file).unwrap();
    (Replay::read(&file, BODY_BYTES_MAX).unwrap(), path.display().to_string())
}

#[test]
fn c_and_csharp_each_play_a_duel_show_its_replay_and_name_the_liar() {
    let running = start(Transport::Tcp);
    compile_c(&running, "duel");
    compile_csharp(&running, "Duel", &[DUEL_CS]);
    let run = |language: usize, arguments: &[&str]| match language {
        0 => spawn(c_command(&running, "duel", arguments)),
        _ => spawn(csharp_command(&running, "Duel", arguments)),
    };
    for (commands, ruling) in [
        (["play", "cheat"], ["seat 0 won", "seat 0 was honest", "seat 1 lied", "seat 1 forfeits"]),
        (["cheat", "play"], ["seat 1 won", "seat 0 lied", "seat 0 forfeits", "seat 1 was honest"]),
    ] {
        let body = json!({ "label": "Köln", "spec": { "turn_hz": 60 } });
        let Created { status, passes } = running.post("/v1/matches", &body);
        let played =
            [0, 1].map(|seat| run(seat, &[commands[seat], &text(&passes[seat])])).map(lines);
        let hash = played[0][0].strip_prefix("final hash ").unwrap();
        for (said, command) in played.iter().zip(commands) {
            let ahead = if command == "play" { "sometimes" } else { "never" };
            assert_eq!(
                *said,
                [format!("final hash {hash}"), format!("shown {hash}, which was {ahead} ahead")]
            );
        }

        let (replay, file) = download_replay(&running, &status);
        let count = replay.turn_count() as usize;
        let shown = [count / 2, count, count / 2].map(|turns| {
            let inputs = || replay.turns().take(turns).flat_map(|turn| turn.inputs());
            let [first, second] =
                [0, 1].map(|seat| inputs().filter(|it| it.seat.0 == seat).count().min(60));
            format!("Köln after {turns} turns: {first} to {second}")
        });
        for language in [0, 1] {
            assert_eq!(lines(run(language, &["show", &file])), shown);
            let ruled = lines(run(language, &["rule", &file]));
            assert_eq!(ruled[0], played[0][0]);
            assert_eq!(ruled[1..], ruling);
        }
    }
}

/// C# reaches all of this through C's functions. `Checks.cs` has the assertions.
#[test]
fn csharp_plays_on_its_own_sockets_records_the_match_and_finds_each_fault_in_a_game() {
    let running = start(Transport::Tcp);
    compile_csharp(&running, "Checks", &[DUEL_CS, CHECKS_CS]);
    let run = |arguments: &[&str]| spawn(csharp_command(&running, "Checks", arguments));
    let spec = json!({ "turn_hz": 20, "seed": u64::MAX, "setup": "é", "snapshot_every_turns": 10, "build": "1.2" });
    let body = json!({ "spec": spec, "players": ["ann", "zoë"] });
    let Created { status, passes } = running.post("/v1/matches", &body);
    let path = format!("/v1/matches/{}", status.id);
    running.post::<Value>(&format!("{path}/seats/1/remove"), &json!({}));
    let assigned: Assigned =
        running.post(&format!("{path}/seats/1/assign"), &json!({ "player": "bob" }));
    let caches = json!({ "caches": running.cluster.access().urls });
    let viewer: Pass = running.post(&format!("{path}/broadcast"), &caches);

    let recordings =
        ["ann", "bob", "viewer"].map(|it| running.dir.path().join(it).display().to_string());
    let record = |pass, at: usize| run(&["record", &text(pass), &recordings[at]]);
    for client in [record(&passes[0], 0), record(&assigned.pass, 1), record(&viewer, 2)] {
        lines(client);
    }
    let (replay, file) = download_replay(&running, &status);
    for recording in &recordings {
        let recorded = Replay::read(&std::fs::read(recording).unwrap(), BODY_BYTES_MAX).unwrap();
        assert_eq!(recorded.header().spec, replay.header().spec);
        assert_eq!(recorded.framed(), replay.framed());
    }
    assert_eq!(lines(run(&["check", &file, &recordings[0]])), [status.id.to_string()]);
}

#[test]
fn csharp_plays_a_local_match_whose_replay_the_command_verifies() {
    let running = start(Transport::Tcp);
    compile_csharp(&running, "Local", &["crates/server/cli/tests/clients/Local.cs"]);
    let file = running.dir.path().join("local.replay").display().to_string();
    let said = lines(spawn(csharp_command(&running, "Local", &[&file])));
    assert!(said[0].starts_with("`turn_hz` is 0"), "{said:?}");
    assert_eq!(said[1], "the match has no free seat 1");
    assert!(said.contains(&"far".into()), "{said:?}");
    let replay = Replay::read(&std::fs::read(&file).unwrap(), BODY_BYTES_MAX).unwrap();
    assert_eq!(replay.turns().flat_map(|turn| turn.inputs()).count(), 2);
    assert!(replay.is_complete() && replay.result().is_some());
    let mut verify = Command::new(env!("CARGO_BIN_EXE_ironfield"));
    verify.args(["replay", "verify", &file]);
    lines(spawn(verify));
}
