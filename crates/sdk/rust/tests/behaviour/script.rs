//! Reads the scripts, and expands their definitions and ranges into plain steps.

use crate::wire::number;
use std::collections::BTreeMap;
use std::fs;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/behaviour/scripts");

#[derive(Clone)]
pub struct Step {
    /// The file and line.
    pub place: String,
    pub text: String,
}

pub struct Script {
    pub name: String,
    pub steps: Vec<Step>,
}

/// Reads every script, or those whose names contain `$SCRIPT`.
pub fn read_all() -> Vec<Script> {
    let mut files = Vec::from_iter(fs::read_dir(FOLDER).unwrap().map(Result::unwrap));
    files.sort_by_key(|file| (file.file_name() != "common.txt", file.file_name()));
    let (mut scripts, mut defined) = (Vec::new(), BTreeMap::<String, Vec<Step>>::new());
    for file in files {
        let text = fs::read_to_string(file.path()).unwrap();
        let lines = text.lines().map(|line| line.split('#').next().unwrap().trim()).zip(1..);
        let lines = Vec::from_iter(lines.filter(|(line, _)| !line.is_empty()));
        for block in lines.chunk_by(|_, (line, _)| !line.starts_with(['=', '-'])) {
            let mut steps = Vec::new();
            for (line, at) in &block[1..] {
                let place = format!("{}:{at}", file.file_name().display());
                for text in split(line) {
                    match defined.get(&text) {
                        Some(its) => steps.extend(its.iter().cloned()),
                        None => steps.push(Step { place: place.clone(), text }),
                    }
                }
            }
            match block[0].0.split_once(' ') {
                Some(("==", name)) => scripts.push(Script { name: name.into(), steps }),
                Some(("--", name)) => assert!(defined.insert(name.into(), steps).is_none()),
                _ => panic!("`{}` is not a heading", block[0].0),
            }
        }
    }
    scripts.retain(|it| it.name.contains(&std::env::var("SCRIPT").unwrap_or_default()));
    assert!(!scripts.is_empty());
    scripts
}

/// The steps of one line.
pub fn split(line: &str) -> Vec<String> {
    if let Some((range, _)) = line.split_once('{').and_then(|(_, rest)| rest.split_once('}')) {
        let bounds = Vec::from_iter(range.split("..").map(number::<usize>));
        let values = (bounds[0]..=bounds[1]).step_by(bounds.get(2).copied().unwrap_or(1));
        let braced = format!("{{{range}}}");
        return values.flat_map(|it| split(&line.replace(&braced, &it.to_string()))).collect();
    }
    if let Some((Ok(count), rest)) = line.split_once(" times ").map(|it| (it.0.parse(), it.1)) {
        return (0u32..count).flat_map(|_| split(rest)).collect();
    }
    let line = line.replace('>', ";>");
    line.split(';').map(str::trim).filter(|it| !it.is_empty()).map(String::from).collect()
}
