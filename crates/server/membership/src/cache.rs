//! The copy of the view on disk. With it a node can restart while etcd is down, and still knows
//! the members that joined after its flags were written.

use crate::{CellRecord, Entry, Membership, View};
use ironfield_protocol::format::Stamped;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The file's name in a node's data directory.
const FILE: &str = "registry";

/// Changes come in bursts when a cluster starts, and each write costs two syncs.
const WRITE_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The part of a [`View`] that outlives the process. The node's own entry is not part of it,
/// because only the cell can say who holds an id now.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Saved {
    others: Vec<Entry>,
    cells: Vec<CellRecord>,
}

impl Membership {
    /// Merges in the copy from the data directory `data`. A copy that is damaged or of a newer
    /// format is ignored, because everything in it can be learned again.
    pub fn restore(&self, data: &Path) {
        let path = data.join(FILE);
        let Ok(file) = fs::read(&path) else { return };
        let Some(Saved { others, cells }) = decode(&file) else {
            tracing::warn!(path = %path.display(), "ignoring an unreadable copy of the membership");
            return;
        };
        self.update(|view| {
            // A node that only a flag ever named is forgotten when that flag is taken away.
            view.merge_all(others.into_iter().filter(Entry::is_described))
                | view.merge_records(cells)
        });
    }

    /// Writes that copy once, and blocks meanwhile.
    pub fn save(&self, data: &Path) -> std::io::Result<()> {
        save(&data.join(FILE), &encode(&Saved::of(&self.view())))
    }

    /// Rewrites the copy in the data directory `data` after each change. Never returns.
    pub async fn keep_saved(self, data: PathBuf) {
        let (mut changes, mut on_disk) = (self.subscribe(), String::new());
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let view = changes.borrow_and_update().clone();
            let file = encode(&Saved::of(&view));
            if file == on_disk {
                continue;
            }
            let (path, contents) = (data.join(FILE), file.clone());
            match tokio::task::spawn_blocking(move || save(&path, &contents)).await {
                Ok(Err(error)) => {
                    tracing::warn!(%error, "cannot save a copy of the membership");
                    changes.mark_changed();
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                _ => on_disk = file,
            }
            tokio::time::sleep(WRITE_INTERVAL).await;
        }
    }
}

impl Saved {
    fn of(view: &View) -> Saved {
        let others = view.entries().filter(|&entry| entry != view.me()).cloned().collect();
        Saved { others, cells: view.records.values().cloned().collect() }
    }
}

/// The file is a line with a checksum and then JSON, in which a flipped digit would still parse.
fn encode(saved: &Saved) -> String {
    let json = serde_json::to_string_pretty(&Stamped::new(saved)).expect("a view serialises");
    format!("{}\n{json}", blake3::hash(json.as_bytes()))
}

fn decode(file: &[u8]) -> Option<Saved> {
    let (sum, json) = str::from_utf8(file).ok()?.split_once('\n')?;
    (blake3::hash(json.as_bytes()).to_hex().as_str() == sum)
        .then(|| serde_json::from_str::<Stamped<Saved>>(json).ok().map(|it| it.value))?
}

fn save(path: &Path, contents: &str) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(contents.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.parent().unwrap_or(Path::new(".")))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_reads_back_unless_any_byte_has_changed() {
        let saved = Saved { others: vec![Entry::default()], cells: Vec::new() };
        let file = encode(&saved).into_bytes();
        assert_eq!(decode(&file), Some(saved));
        for at in 0..file.len() {
            let mut damaged = file.clone();
            damaged[at] ^= 1;
            assert_eq!(decode(&damaged), None);
        }
    }
}
