//! Keeps a reader's positions in the feed, when they are too many for its cursor to carry.
//!
//! A *bookmark* is stored as a batch of a stream that no reader lists, so it is copied and expires as the feed
//! does. All that it has passed is older, and expires first. If it is lost sooner, events only come again.
//!
//! Any reader can cause one, so each is named by its contents, and a host saves few of them for each key.

use super::Feed;
use crate::cell::Cell;
use crate::envelope;
use crate::envelope::read_json;
use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use ironfield_core_archive::layout::BOOKMARKS;
use ironfield_core_archive::{COPIES_NEEDED, Lookup, Name, Positions};
use ironfield_protocol::{CellId, frame};
use serde::{Deserialize, Serialize};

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

impl Feed {
    /// Saves it for a reader whose API key has this name.
    pub async fn save_bookmark(
        &self,
        cell: &impl Cell,
        key: &str,
        positions: Positions,
    ) -> Result<Bookmark> {
        let mut bytes = Vec::new();
        frame::put_value(&mut bytes, &positions);
        let hash = blake3::hash(&bytes);
        let number = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32"));
        let (name, date) =
            (Name::Batch { stream: BOOKMARKS, number }, self.custody.date_of_new_object()?);
        let bookmark =
            Bookmark { cell: self.store.cell, number, saved_unix_s: self.custody.latest_unix_s() };
        let is_new = !matches!(self.store.checksum_of(name).await, Ok(Lookup::Found(_)));
        ensure!(
            !is_new || self.bookmarks.is_left(key),
            "too many long cursors have been saved for this key lately"
        );
        let file = envelope::with_checksum(&serde_json::to_vec(&File { name, positions })?);
        let hosts = self.finder.other_keepers(cell, |keeper| !keeper.is_suspect).chain([cell.me()]);
        // As a repair, it stays clear of a disk's reserve.
        let put = async |host| match self.store.is_folder() {
            true => cell.repair(host, name, file.clone(), date).await,
            false => cell.put(host, name, file.clone(), date).await,
        };
        let puts = join_all(hosts.map(async |host| put(host).await.map(|()| host))).await;
        let holders = Vec::from_iter(puts.into_iter().flatten());
        if is_new && !holders.is_empty() {
            self.custody.note_stored(cell, name, &holders);
            self.bookmarks.spend(key);
        }
        let needed = if self.store.is_folder() { COPIES_NEEDED } else { 1 };
        ensure!(holders.len() >= needed, "cannot save the reader's place in the feed");
        Ok(bookmark)
    }

    /// A bookmark that is gone has no positions.
    pub async fn read_bookmark(&self, cell: &impl Cell, bookmark: Bookmark) -> Result<Positions> {
        let name = Name::batch(self.store.cell, bookmark.cell, BOOKMARKS, bookmark.number);
        match self.finder.find(cell, name).await {
            Lookup::Found(file) => Ok(read_json::<File>(file).await?.positions),
            Lookup::Unreadable if bookmark.saved_unix_s >= self.custody.feed_swept_before() => {
                bail!("the reader's place in the feed is out of reach")
            }
            Lookup::Absent | Lookup::Unreadable => Ok(Positions::new()),
        }
    }
}
