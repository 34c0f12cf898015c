//! Keeps a reader's positions in the feed, when they are too many for its cursor to carry.
//!
//! A *bookmark* is stored as a batch of a stream that no reader lists, so it expires as the feed
//! does. All that it has passed is older, and expires first. If it is lost sooner, events only come again.
//!
//! Any reader can cause one, so each is named by its contents, and a host saves few of them for each key.

use crate::{Archive, Cell, Lookup, Name, Positions, Result, checksum, read_json};
use anyhow::{bail, ensure};
use ironfield_protocol::{CellId, frame};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// The stream that holds them. Every other has a random number.
pub const BOOKMARKS: u64 = 0;

/// A host saves this many for a key at once, and then one in each period. A reader needs one for every
/// 3,000 streams.
const BURST: u32 = 20;
const PERIOD: Duration = Duration::from_secs(300);

/// For each key that has used some of its burst, when all of that is allowed again.
#[derive(Default)]
pub struct Allowance(Mutex<BTreeMap<String, Instant>>);

impl Allowance {
    fn is_left(&self, key: &str) -> bool {
        let whole_at = self.0.lock().expect("no holder panics");
        whole_at.get(key).is_none_or(|&it| it <= Instant::now() + PERIOD * (BURST - 1))
    }

    fn spend(&self, key: &str) {
        let (mut whole_at, now) = (self.0.lock().expect("no holder panics"), Instant::now());
        whole_at.retain(|_, &mut it| it > now);
        *whole_at.entry(key.into()).or_insert(now) += PERIOD;
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Bookmark {
    /// The cell that saved it, which may since have been retired.
    cell: CellId,
    number: u64,
    saved_unix_s: u64,
}

#[derive(Serialize, Deserialize)]
struct File {
    name: Name,
    positions: Positions,
}

impl Archive {
    /// Saves it for a reader whose API key has this name.
    pub async fn save_bookmark(&self, key: &str, positions: Positions) -> Result<Bookmark> {
        let mut bytes = Vec::new();
        frame::put_value(&mut bytes, &positions);
        let hash = blake3::hash(&bytes);
        let number = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32"));
        let name = Name::Batch { stream: BOOKMARKS, number };
        let bookmark =
            Bookmark { cell: self.store.cell, number, saved_unix_s: self.latest_unix_s() };
        if !matches!(self.store.checksum_of(name).await?, Lookup::Found(_)) {
            ensure!(
                self.bookmarks.is_left(key),
                "too many long cursors have been saved for this key lately"
            );
            let file = checksum::with_checksum(&serde_json::to_vec(&File { name, positions })?);
            self.store.put(name, file).await?;
            self.bookmarks.spend(key);
        }
        Ok(bookmark)
    }

    /// A bookmark that is gone has no positions.
    pub async fn read_bookmark(&self, cell: &impl Cell, bookmark: Bookmark) -> Result<Positions> {
        let name = Name::batch(self.store.cell, bookmark.cell, BOOKMARKS, bookmark.number);
        match self.find(cell, name).await? {
            Lookup::Found(file) => Ok(read_json::<File>(file).await?.positions),
            Lookup::Unreadable if !self.has_batch_expired(bookmark.saved_unix_s) => {
                bail!("the reader's place in the feed is out of reach")
            }
            Lookup::Absent | Lookup::Unreadable => Ok(Positions::new()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_saves_only_so_many_bookmarks_at_once() {
        let allowance = Allowance::default();
        let saved =
            (0..100).take_while(|_| allowance.is_left("key")).map(|_| allowance.spend("key"));
        assert_eq!(saved.count(), BURST as usize);
    }
}
