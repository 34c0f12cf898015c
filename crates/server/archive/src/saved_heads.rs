//! Keeps the heads of the feed in the data directory.
//!
//! No object names a stream's last batch. So without this, a restart of every host would hide that it has vanished.

use crate::store::Anchor;
use crate::watchdog::Watchdog;
use crate::{Home, Result, files};
use ironfield_core_archive::{Head, Stream};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use tokio::sync::Mutex;

const FILE: &str = "feed-heads";

/// The contents of that file, and of the object that a closed cell leaves to its heir.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct HeadsFile {
    /// How often the archive had moved.
    pub moves: u64,
    pub heads: Vec<(Stream, Head)>,
    #[serde(default)]
    pub anchor: Option<Anchor>,
}

pub struct SavedHeads {
    path: PathBuf,
    /// It has one thread, so a write that hung cannot replace a later one.
    disk: Watchdog,
    saved: Mutex<HeadsFile>,
}

impl SavedHeads {
    /// Reads what was saved since the archive's last move, and so may block.
    pub fn open(home: &Home, moves: u64) -> (SavedHeads, HeadsFile) {
        // A file that is damaged is learnt again from the other hosts.
        let path = home.data.join(FILE);
        let file = files::load::<HeadsFile>(&path).filter(|it| it.moves == moves);
        let file = file.unwrap_or_default();
        (SavedHeads { path, disk: Watchdog::new(1), saved: Mutex::new(file.clone()) }, file)
    }

    /// Saves the `latest` heads, unless the disk has them. Callers that wait together share one write.
    pub async fn save(&self, latest: impl FnOnce() -> HeadsFile) -> Result<()> {
        let mut saved = self.saved.lock().await;
        let (file, path) = (latest(), self.path.clone());
        if file != *saved {
            *saved = self.disk.run(0, move || files::save(&path, &file).map(|()| file)).await?;
        }
        Ok(())
    }
}
