//! Judges a run of the load tester on a machine that may be busy with other work.
//!
//! A run passes if it holds outright. If it was only late, its history is judged once more on a clock
//! that stood still whenever the machine did. So a stall excuses its own length, in its own place.

use ironfield_protocol::Time;
use serde_json::{Value, json};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The promises about being in time.
const TIMED: [&str; 6] = ["P7", "P8", "P10", "P11", "P12", "P13"];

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
    println!("{printed}\nThe machine stalled at {stalls:?}");
    let report = report(out);
    assert_eq!(code, i32::from(report["ok"] != true));
    let bounds = report["bounds"].as_array().unwrap().iter().filter(|it| it["held"] != true);
    assert_eq!(bounds.map(|it| &it["key"]).collect::<Vec<_>>(), missed);

    let files = std::fs::read_dir(out.join("history")).unwrap().map(|it| it.unwrap().path());
    let history: Vec<_> = files.collect();
    let mut promises = check(&history);
    let late: u64 = TIMED.iter().map(|it| promises[it]["violations"].as_u64().unwrap()).sum();
    assert_eq!(report["violations"], late);
    if late > 0 {
        let rejudged = check(&without(stalls, &history, out));
        TIMED.iter().for_each(|it| promises[it] = rejudged[it].clone());
    }
    for (promise, result) in promises.as_object().unwrap() {
        let is_required = required.split(',').any(|it| it == promise);
        let is_excused = result["status"] == "not exercised" && !is_required;
        assert!(result["status"] == "held" || is_excused, "{promise}: {result}");
    }
}

/// Returns the checker's verdict on each promise.
#[track_caller]
fn check(history: &[PathBuf]) -> Value {
    let mut checker = Command::new("python3");
    checker.arg(crate::root().join("audit/check-history")).arg("--json").args(history);
    let verdict: Value = serde_json::from_slice(&checker.output().unwrap().stdout).unwrap();
    assert!(verdict["promises"].is_object(), "{verdict}");
    verdict["promises"].clone()
}

/// Writes a copy of the history from whose times the stalls have been taken out.
fn without(stalls: &[Range<Time>], history: &[PathBuf], out: &Path) -> Vec<PathBuf> {
    let read = |file: &PathBuf| -> Vec<Value> {
        let text = std::fs::read_to_string(file).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    };
    let mut files: Vec<_> = history.iter().map(read).collect();
    let mut origins = files.iter().map(|lines| lines[0]["origin_ns"].as_f64().unwrap());
    let origin_ns = origins.find(|&it| it > 0.0).unwrap();
    let ms = |time: Time| (time.as_nanos() as f64 - origin_ns) / 1e6;
    // Whole microseconds keep times in order through the arithmetic.
    let us = |ms: f64| (ms * 1e3).round() as i64;
    let stalls: Vec<_> = stalls.iter().map(|it| (us(ms(it.start)), us(ms(it.end)))).collect();
    for line in files.iter_mut().flatten() {
        for key in ["t", "until"] {
            let Some(t) = line[key].as_f64().map(us) else { continue };
            let stalled: i64 = stalls.iter().map(|&(from, to)| t.clamp(from, to) - from).sum();
            line[key] = json!((t - stalled) as f64 / 1e3);
        }
    }
    let write = |(file, lines): (&PathBuf, Vec<Value>)| {
        let copy = out.join(file.file_name().unwrap());
        std::fs::write(&copy, String::from_iter(lines.iter().map(|it| format!("{it}\n")))).unwrap();
        copy
    };
    history.iter().zip(files).map(write).collect()
}
