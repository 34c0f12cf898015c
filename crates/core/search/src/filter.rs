//! What a match must be like to be found.

use crate::{Key, Text};
use ironfield_protocol::CellId;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// A match must meet every condition. An empty text is none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    /// The whole id of somebody who has had a seat.
    pub player: Text,
    /// A part of the label.
    pub label: Text,
    /// A part of the label, of a player's id or of the match's id.
    pub anywhere: Text,
    pub from_unix_s: u64,
    /// The greatest key that is wanted.
    pub newest: Option<Key>,
    pub is_over: Option<bool>,
    /// The cell that it was played in, which tells a retired cell's matches from its heir's.
    pub cell: Option<CellId>,
}

impl Filter {
    pub fn accepts(&self, key: Key, is_over: bool) -> bool {
        self.spans(key, key)
            && self.is_over.is_none_or(|it| it == is_over)
            && self.cell.is_none_or(|it| it == key.id.cell())
    }

    /// Whether it wants any of the keys between these.
    pub fn spans(&self, oldest: Key, newest: Key) -> bool {
        newest.unix_s >= self.from_unix_s && self.newest.is_none_or(|it| oldest <= it)
    }

    /// Whether a match with these names has the texts. It applies `fold` only to the names that it must look at.
    pub fn fits<'a>(
        &self,
        key: Key,
        label: &'a str,
        players: impl Iterator<Item = &'a str> + Clone,
        fold: fn(&'a str) -> Cow<'a, str>,
    ) -> bool {
        let has = |name, text: &Text| text.is_empty() || fold(name).contains(&text.0);
        (self.player.is_empty() || players.clone().any(|id| fold(id).trim() == self.player.0))
            && has(label, &self.label)
            && (self.anywhere.may_mean_id() && self.anywhere.is_in_id(key.id)
                || [label].into_iter().chain(players).any(|name| has(name, &self.anywhere)))
    }

    /// False if no match can fit whose folded names are all in these bytes.
    pub(crate) fn may_fit_in(&self, bytes: &[u8]) -> bool {
        let has = |text: &Text| memchr::memmem::find(bytes, text.0.as_bytes()).is_some();
        has(&self.player)
            && has(&self.label)
            && (self.anywhere.may_mean_id() || has(&self.anywhere))
    }
}
