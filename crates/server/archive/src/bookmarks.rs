//! Keeps a reader's positions in the feed, when they are too many for its cursor to carry.
//!
//! A *bookmark* is stored as a batch of a stream that no reader lists, so it is copied and expires as the feed
//! does. All that it has passed is older, and expires first. If it is lost sooner, events only come again.

use crate::{Archive, COPIES_NEEDED, Cell, Lookup, Name, Result, checksum, read_json};
use anyhow::{bail, ensure};
use futures_util::future::join_all;
use ironfield_protocol::CellId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The stream that holds them. Every other has a random number.
pub const BOOKMARKS: u64 = 0;

/// The next batch to read in each stream.
pub type Positions = BTreeMap<u64, u64>;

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
    pub async fn save_bookmark(&self, cell: &impl Cell, positions: Positions) -> Result<Bookmark> {
        let (number, date) = (crate::random(), self.date_of_new_object()?);
        let name = Name::Batch { stream: BOOKMARKS, number };
        let file = checksum::with_checksum(&serde_json::to_vec(&File { name, positions })?);
        let hosts = self.other_keepers(cell, |keeper| !keeper.is_suspect).chain([cell.me()]);
        let puts = join_all(hosts.map(|host| cell.put(host, name, file.clone(), date))).await;
        let copies = puts.iter().flatten().count();
        let needed = if self.store.is_folder() { COPIES_NEEDED } else { 1 };
        ensure!(copies >= needed, "cannot save the reader's place in the feed");
        Ok(Bookmark { cell: self.store.cell, number, saved_unix_s: self.latest_unix_s() })
    }

    /// A bookmark that is gone has no positions.
    pub async fn read_bookmark(&self, cell: &impl Cell, bookmark: Bookmark) -> Result<Positions> {
        let name = Name::batch(self.store.cell, bookmark.cell, BOOKMARKS, bookmark.number);
        match self.find(cell, name).await {
            Lookup::Found(file) => Ok(read_json::<File>(file).await?.positions),
            Lookup::Unreadable if !self.has_batch_expired(bookmark.saved_unix_s) => {
                bail!("the reader's place in the feed is out of reach")
            }
            Lookup::Absent | Lookup::Unreadable => Ok(Positions::new()),
        }
    }
}
