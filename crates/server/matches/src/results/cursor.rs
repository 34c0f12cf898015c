//! The text in which a reader keeps its place in the feed.
//!
//! It has a position for every stream, and each run of a host leaves one. So when it grows too long for a URL,
//! the positions are saved in the archive. It then names that bookmark, and has only what has changed since.

use crate::archive::error::failed;
use crate::matches::Matches;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ironfield_protocol::frame;
use ironfield_server_archive::{Bookmark, Positions};
use ironfield_server_rpc::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A request's head may have 64 KiB.
const TEXT_BYTES_MAX: usize = 48 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cursor {
    bookmark: Option<Bookmark>,
    changes: Positions,
}

impl Cursor {
    /// An empty one starts at the oldest event that is still kept.
    pub fn parse(text: &str) -> Result<Cursor> {
        Ok(match text.split_once('.') {
            _ if text.is_empty() => Cursor::default(),
            None => Cursor { bookmark: None, changes: decode(text)? },
            Some((bookmark, changes)) => {
                Cursor { bookmark: Some(decode(bookmark)?), changes: decode(changes)? }
            }
        })
    }

    fn text(&self) -> String {
        let bookmark = self.bookmark.map_or(String::new(), |it| encode(&it) + ".");
        bookmark + &encode(&self.changes)
    }

    pub async fn open(self, node: &Matches) -> Result<Place> {
        let saved = match self.bookmark {
            Some(it) => node.host()?.archive.read_bookmark(node, it).await.map_err(failed)?,
            None => Positions::new(),
        };
        let positions = saved.clone().into_iter().chain(self.changes).collect();
        Ok(Place { bookmark: self.bookmark.filter(|_| !saved.is_empty()), saved, positions })
    }
}

/// A cursor whose bookmark has been read.
pub struct Place {
    bookmark: Option<Bookmark>,
    saved: Positions,
    pub positions: Positions,
}

impl Place {
    /// If it is too long, it first drops the streams that are not `listed`, since they may be made up.
    pub async fn into_text(
        mut self,
        node: &Matches,
        key: &str,
        listed: &BTreeSet<u64>,
    ) -> Result<String> {
        if let Some(text) = self.short_text() {
            return Ok(text);
        }
        self.positions.retain(|stream, next| *next > 0 && listed.contains(stream));
        if let Some(text) = self.short_text() {
            return Ok(text);
        }
        let bookmark =
            node.host()?.archive.save_bookmark(key, self.positions).await.map_err(failed)?;
        Ok(Cursor { bookmark: Some(bookmark), changes: Positions::new() }.text())
    }

    pub fn short_text(&self) -> Option<String> {
        let mut changes = self.positions.clone();
        changes.retain(|stream, next| *next != self.saved.get(stream).copied().unwrap_or(0));
        Some(Cursor { bookmark: self.bookmark, changes }.text())
            .filter(|it| it.len() <= TEXT_BYTES_MAX)
    }
}

fn encode(value: &impl Serialize) -> String {
    let mut bytes = Vec::new();
    frame::put_value(&mut bytes, value);
    BASE64.encode(bytes)
}

fn decode<T: DeserializeOwned>(text: &str) -> Result<T> {
    let value = BASE64.decode(text).ok().and_then(|bytes| frame::decode(&bytes).ok());
    value.ok_or_else(|| Error::bad_request("that is not a cursor of this feed"))
}
