//! The files of the archive's index. Each is a run of entries, for matches that were archived at about one time.

use crate::{Filter, Findings, Key, Version, fold, players_of};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::frame;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::BTreeSet;

/// A file is closed once it has this many bytes, which is about 5,000 small matches.
const FILE_BYTES: usize = 512 << 10;

/// What the index has of one status. Its names are folded.
#[derive(Serialize, Deserialize)]
pub struct Entry<'a> {
    pub key: Key,
    pub version: Version,
    label: &'a str,
    players: Vec<&'a str>,
}

pub fn entries(mut file: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || frame::take_value(&mut file).ok())
}

/// The newest `limit` of the file's matches that fit.
pub fn scan(file: &[u8], filter: &Filter, limit: usize) -> Findings {
    let mut found = Findings::default();
    let file = if filter.may_fit_in(file) { file } else { &[] };
    for Entry { key, version, label, players } in entries(file) {
        if filter.admits(key, true)
            && filter.fits(key, label, players.iter().copied(), Cow::Borrowed)
        {
            found.add(key, version, limit);
        }
    }
    found
}

/// A file that has been closed, as the index lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexFile {
    pub newest: Key,
    pub oldest: Key,
    /// A random number, which is its name.
    pub number: u64,
    pub written_unix_s: u64,
}

/// The entries that are not yet in a file.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tail {
    pub bytes: Vec<u8>,
    /// The least and the greatest of their keys.
    span: Option<(Key, Key)>,
}

impl Tail {
    pub fn add(&mut self, status: &MatchStatus) {
        let players = BTreeSet::from_iter(players_of(status).map(fold));
        self.push(&Entry {
            key: Key::of(status),
            version: status
                .cut_off
                .as_ref()
                .map_or(Version::Result, |it| Version::CutOff(it.turns)),
            label: &fold(&status.label),
            players: players.iter().map(|id| &id[..]).collect(),
        });
    }

    fn push(&mut self, entry: &Entry) {
        let (oldest, newest) = self.span.unwrap_or((entry.key, entry.key));
        self.span = Some((oldest.min(entry.key), newest.max(entry.key)));
        frame::put_value(&mut self.bytes, entry);
    }

    pub fn append(&mut self, other: &Tail) {
        entries(&other.bytes).for_each(|it| self.push(&it));
    }

    /// Some of a file's entries.
    pub fn of(file: &[u8], is_kept: impl Fn(&Entry) -> bool) -> Tail {
        let mut kept = Tail::default();
        entries(file).filter(is_kept).for_each(|it| kept.push(&it));
        kept
    }

    pub fn oldest(&self) -> Option<Key> {
        self.span.map(|(oldest, _)| oldest)
    }

    /// Whether it is time to make a file of it.
    pub fn is_full(&self) -> bool {
        self.bytes.len() >= FILE_BYTES
    }

    /// The file that it would become, unless it is empty.
    pub fn as_file(&self, number: u64, written_unix_s: u64) -> Option<IndexFile> {
        let (oldest, newest) = self.span?;
        Some(IndexFile { newest, oldest, number, written_unix_s })
    }
}
