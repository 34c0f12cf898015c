//! Runs the independent checker, `audit/check-history`, on the history. The script is embedded in
//! the binary, so it works without the repository.

use crate::tally::Violations;
use anyhow::{Context, Result};
use serde_json::{Value, json};
use std::path::Path;
use std::process::Command;

const CHECKER: &str = include_str!("../../../../../audit/check-history");

pub fn run(history: &Path) -> (Value, Violations) {
    let mut violations = Violations::default();
    let verdict = match check(history) {
        Ok(verdict) => verdict,
        Err(error) => return (json!({ "not_run": format!("{error:#}") }), violations),
    };
    if let Some(problem) = verdict["malformed"].as_str() {
        violations.note(format!("the history is malformed: {problem}"));
    }
    for (promise, result) in verdict["promises"].as_object().into_iter().flatten() {
        let examples = result["first"].as_array().into_iter().flatten().filter_map(Value::as_str);
        let first = examples.take(2).map(|it| format!("{promise} in the history: {it}")).collect();
        violations.add(&Violations { count: result["violations"].as_u64().unwrap_or(0), first });
    }
    (verdict, violations)
}

fn check(history: &Path) -> Result<Value> {
    let files =
        std::fs::read_dir(history)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    let checker = tempfile::NamedTempFile::new()?;
    std::fs::write(&checker, CHECKER)?;
    let output = Command::new("python3").arg(checker.path()).arg("--json").args(files).output();
    let output = output.context("cannot run python3")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    serde_json::from_slice(&output.stdout).with_context(|| format!("python3 said: {complaint}"))
}

/// Summarises the checker's verdict in one line.
pub fn summary(verdict: &Value) -> String {
    if let Some(why) = verdict["not_run"].as_str() {
        return format!("The history was NOT CHECKED, so violations may be missing: {why}");
    }
    let with_status = |status: &str| {
        let promises = (1..=20).map(|number| format!("P{number}"));
        let found: Vec<_> =
            promises.filter(|it| verdict["promises"][it]["status"] == status).collect();
        if found.is_empty() { "none".into() } else { found.join(" ") }
    };
    format!("check-history: held {}; violated {}", with_status("held"), with_status("VIOLATED"))
}
