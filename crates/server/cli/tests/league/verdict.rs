//! Judges a run of the load tester on a machine that may be busy with other work.
//!
//! A run in which the machine never stalled must hold outright. In any other, each measured stall
//! counts as one machine's fault. That excuses late turns around it, and nothing else.

use ironfield_protocol::Time;
use serde_json::{Value, json};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The promises about time. A stall can leave them with no case to judge.
const TIMED: [&str; 6] = ["P7", "P8", "P10", "P11", "P12", "P13"];

/// A fault excuses only the 2 s after its start and its end, so a long stall is given in pieces.
const PIECE_MS: f64 = 1000.0;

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
    // The history has every match of these runs, so its checker judges the failovers once more.
    let is_rejudged = |bound: &&Value| {
        !stalls.is_empty() && bound["key"] == "failover_gap_max_ms" && !bound["value"].is_null()
    };
    let bounds = all("bounds").filter(|it| it["held"] != true && !is_rejudged(it));
    assert_eq!(bounds.map(|it| &it["key"]).collect::<Vec<_>>(), missed, "{printed}");

    let promises = &report["history_check"]["promises"];
    let late_turns = TIMED.iter().map(|it| &promises[it]["violations"]);
    let late = late_turns.chain(all("faults").map(|it| &it["players_late"]));
    let rejudged = if stalls.is_empty() { 0 } else { late.map(|it| it.as_u64().unwrap()).sum() };
    assert_eq!(report["violations"], rejudged, "{printed}");

    let required = required.split(',').filter(|it| stalls.is_empty() || !TIMED.contains(it));
    check_history(out, stalls, &required.collect::<Vec<_>>().join(","));
}

#[track_caller]
fn check_history(out: &Path, stalls: &[Range<Time>], required: &str) {
    let files = std::fs::read_dir(out.join("history")).unwrap().map(|it| it.unwrap().path());
    let mut files: Vec<_> = files.collect();
    files.push(write_as_faults(stalls, &files, out));
    let mut checker = Command::new("python3");
    checker.arg(crate::root().join("audit/check-history")).args(["--require", required]);
    let (code, printed) = crate::outcome(checker.args(files).output());
    assert_eq!(code, 0, "{printed}\nThe machine stalled at {stalls:?}");
}

/// Writes one more file of the history, on the clock of its bots.
fn write_as_faults(stalls: &[Range<Time>], history: &[PathBuf], out: &Path) -> PathBuf {
    let begin = |file: &PathBuf| -> Value {
        serde_json::from_str(std::fs::read_to_string(file).unwrap().lines().next().unwrap())
            .unwrap()
    };
    let begin = history.iter().map(begin).find(|it| it["origin_ns"] != 0).unwrap();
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
    let file = out.join("stalls.jsonl");
    std::fs::write(&file, lines.iter().map(|it| format!("{it}\n")).collect::<String>()).unwrap();
    file
}
