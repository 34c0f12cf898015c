//! Keeps the heads of a bucket's feed in the data directory.
//!
//! No object names a stream's last batch. So without this, a restart of every host would hide that it has vanished.

use crate::watchdog::Watchdog;
use crate::{Home, Result, checksum, identity};
use ironfield_core_archive::{Head, Heads, Stream};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use tokio::sync::Mutex;

const FILE: &str = "feed-heads";

/// The contents of that file, and of the object that a closed cell leaves to its heir.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct HeadsFile {
    /// How often the archive had moved.
    moves: u64,
    pub heads: Vec<(Stream, Head)>,
}

impl HeadsFile {
    pub fn new(moves: u64, heads: &Heads) -> HeadsFile {
        HeadsFile { moves, heads: heads.0.clone().into_iter().collect() }
    }
}

pub struct SavedHeads {
    data: PathBuf,
    /// It has one thread, so a write that hung cannot replace a later one.
    disk: Watchdog,
    saved: Mutex<HeadsFile>,
}

impl SavedHeads {
    /// Reads the heads that were saved since the archive's last move, and so may block.
    pub fn open(home: &Home, moves: u64) -> (SavedHeads, Heads) {
        // A file that is damaged is learnt again from the other hosts.
        let file = std::fs::read(home.data.join(FILE)).ok();
        let file: Option<HeadsFile> = file.and_then(|it| checksum::decode_checked(&it));
        let file = file.filter(|it| it.moves == moves).unwrap_or_default();
        let heads = Heads(file.heads.iter().copied().collect());
        (
            SavedHeads { data: home.data.clone(), disk: Watchdog::new(1), saved: Mutex::new(file) },
            heads,
        )
    }

    /// Saves the `latest` heads, unless the disk has them. Callers that wait together share one write.
    pub async fn save(&self, latest: impl FnOnce() -> HeadsFile) -> Result<()> {
        let mut saved = self.saved.lock().await;
        let (file, data) = (latest(), self.data.clone());
        if file != *saved {
            *saved =
                self.disk.run(0, move || identity::save(&data, FILE, &file).map(|()| file)).await?;
        }
        Ok(())
    }
}
