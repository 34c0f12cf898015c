//! Judges a run of the load tester on a machine that may be busy with other work.
//!
//! A run passes if it holds outright. If it was only late, it passes if the stalls that were measured
//! beside it explain both when it was late and by how much.

use ironfield_protocol::Time;
use serde_json::{Value, json};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The promises about time.
const TIMED: [&str; 6] = ["P7", "P8", "P10", "P11", "P12", "P13"];

/// A fault excuses only the 2 s after its start and its end, so a long stall is given in pieces.
const PIECE_MS: f64 = 1000.0;

/// A stall can cause an election, which takes up to this much longer than the stall.
const ELECTION_MS: f64 = 200.0;

/// The share of its time that P10 (keeps the rate) lets a match lose.
const SLOWNESS_ALLOWED: f64 = 0.05;

pub fn report(out: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(out.join("report.json")).unwrap()).unwrap()
}

/// Asserts that the run in `out` kept every promise, that it exercised those in `required`, and
/// that it missed exactly the bounds in `missed`. `printed` is what it printed, and `code` its exit
/// code.
#[track_caller]
pub fn assert_held(
    (code, printed): (i32, String),
    out: &Path,
    stalls: &[Range<Time>],
    required: &str,
    missed: &[&str],
) {
    let report = report(out);
    assert_eq!(code, i32::from(report["ok"] != true), "{printed}");
    let all = |key: &str| report[key].as_array().unwrap().iter();
    let held_up_ms = held_up_ms(stalls);
    let is_explained = |bound: &&Value| {
        let over = bound["value"].as_f64().zip(bound["max"].as_f64()).map(|(it, max)| it - max);
        bound["key"] == "failover_gap_max_ms" && over.is_some_and(|over| over <= held_up_ms)
    };
    let bounds = all("bounds").filter(|it| it["held"] != true && !is_explained(it));
    assert_eq!(bounds.map(|it| &it["key"]).collect::<Vec<_>>(), missed, "{printed}");

    let files = std::fs::read_dir(out.join("history")).unwrap().map(|it| it.unwrap().path());
    let history: Vec<_> = files.collect();
    if report["violations"] == 0 {
        return check(&history, required);
    }
    println!("{printed}\nThe machine stalled at {stalls:?}");
    // The history has every match of these runs, so its checker judges the failovers once more.
    let promises = &report["history_check"]["promises"];
    let late_turns = TIMED.iter().map(|it| &promises[it]["violations"]);
    let late = late_turns.chain(all("faults").map(|it| &it["players_late"]));
    assert_eq!(report["violations"], late.map(|it| it.as_u64().unwrap()).sum::<u64>());
    check(&with_lag(&history, held_up_ms, out), required);
    // Some turns must be far from every stall, or the run shows nothing about time.
    check(&[&history[..], &[as_faults(stalls, &history, out)]].concat(), "P10");
}

#[track_caller]
fn check(history: &[PathBuf], required: &str) {
    let mut checker = Command::new("python3");
    checker.arg(crate::root().join("audit/check-history")).args(["--require", required]);
    crate::expect_exit(0, checker.args(history).output());
}

/// The most that the stalls can have put a match behind.
fn held_up_ms(stalls: &[Range<Time>]) -> f64 {
    let ms = |from: Time, to: Time| (to - from).as_secs_f64() * 1e3;
    let (mut behind, mut most, mut last_end) = (0.0_f64, 0.0_f64, Time::ZERO);
    for stall in stalls {
        behind = (behind - ms(last_end, stall.start) * SLOWNESS_ALLOWED).max(0.0);
        behind += ms(stall.start, stall.end);
        (most, last_end) = (most.max(behind + ELECTION_MS), stall.end);
    }
    most
}

fn read_lines(file: &Path) -> Vec<Value> {
    let text = std::fs::read_to_string(file).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn write_lines(file: PathBuf, lines: &[Value]) -> PathBuf {
    std::fs::write(&file, lines.iter().map(|it| format!("{it}\n")).collect::<String>()).unwrap();
    file
}

/// Writes a copy of the history in which each client's path is longer by `lag_ms`.
fn with_lag(history: &[PathBuf], lag_ms: f64, out: &Path) -> Vec<PathBuf> {
    let copy = |file: &PathBuf| {
        let mut lines = read_lines(file);
        for join in lines.iter_mut().filter(|line| line["e"] == "join") {
            join["lag"] = json!(join["lag"].as_f64().unwrap() + lag_ms);
        }
        write_lines(out.join(file.file_name().unwrap()), &lines)
    };
    history.iter().map(copy).collect()
}

/// Writes one more file of the history, on the clock of its bots, in which each stall is a fault.
fn as_faults(stalls: &[Range<Time>], history: &[PathBuf], out: &Path) -> PathBuf {
    let mut begins = history.iter().map(|file| read_lines(file).swap_remove(0));
    let begin = begins.find(|it| it["origin_ns"] != 0).unwrap();
    let ms = |time: Time| (time.as_nanos() as f64 - begin["origin_ns"].as_f64().unwrap()) / 1e6;
    let mut lines = vec![json!({ "e": "begin", "clock": begin["clock"], "err": begin["err"] })];
    for stall in stalls {
        let (mut t, end) = (ms(stall.start), ms(stall.end));
        while t < end {
            let until = end.min(t + PIECE_MS);
            lines.push(
                json!({ "e": "fault", "t": t, "until": until, "machines": 1, "majority": true }),
            );
            t = until;
        }
    }
    lines.push(json!({ "e": "done" }));
    write_lines(out.join("stalls.jsonl"), &lines)
}
