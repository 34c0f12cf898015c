//! How far each stream of the feed has got, as the hosts tell each other.
//!
//! No object names a stream's last batch. So a match is released only once a host outside its writer's zone or machine
//! has heard of its batch, and would miss it if the store lost it.

use crate::keeper::Keeper;
use crate::page::{PAGE_EVENTS, Positions};
use ironfield_protocol::{CellId, Digest, NodeId, frame};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A stream's number, which is random, and the cell that wrote it.
pub type Stream = (u64, CellId);

/// The numbers of some batches, each with a date no later than its own, unless it has just been listed.
pub type Unread = BTreeMap<u64, Option<u64>>;

/// A head vouches for the batches of this long at most, since it has one date for them all.
const UNBROKEN_S_MAX: u64 = 3600;

/// The end of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Head {
    pub newest: u64,
    /// Every batch from this one to the newest was stored.
    unbroken_from: u64,
    /// When the first of those was.
    pub unix_s: u64,
}

impl Head {
    /// The head of a stream in which this batch has been stored, after that `earlier` head.
    pub fn after(earlier: Option<Head>, newest: u64, unix_s: u64) -> Head {
        let is_continued =
            |it: &Head| it.newest + 1 == newest && unix_s.abs_diff(it.unix_s) < UNBROKEN_S_MAX;
        let anew = Head { newest, unbroken_from: newest, unix_s };
        earlier.filter(is_continued).map_or(anew, |it| Head { newest, ..it })
    }

    /// Up to `most` batches from `next` on, or `None` if only a listing can show them.
    pub fn batches_from(self, next: u64, most: usize) -> Option<Unread> {
        let dated = (next..=self.newest).take(most).map(|number| (number, Some(self.unix_s)));
        (next >= self.unbroken_from).then(|| dated.collect())
    }
}

/// The heads that one host knows. Copies merge in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heads(pub BTreeMap<Stream, Head>);

impl Heads {
    /// Returns whether any stream has got further than was known.
    pub fn merge(&mut self, heads: impl IntoIterator<Item = (Stream, Head)>) -> bool {
        let mut is_news = false;
        for (stream, head) in heads {
            if self.0.get(&stream).is_none_or(|own| own.newest < head.newest) {
                self.0.insert(stream, head);
                is_news = true;
            }
        }
        is_news
    }

    /// How many of these streams to list, so that a page is filled even if one of them is held up.
    pub fn enough_for_a_page(&self, streams: &[Stream], cursor: &Positions) -> usize {
        let mut batches = 0;
        let is_needed = |stream: &&Stream| {
            let end = self.0.get(stream).map_or(0, |head| head.newest + 1);
            let unread = end.saturating_sub(cursor.get(&stream.0).copied().unwrap_or(0));
            let is_needed = batches < 2 * PAGE_EVENTS;
            batches += PAGE_EVENTS.min(unread as usize);
            is_needed
        };
        streams.iter().take_while(is_needed).count()
    }

    /// It is the same on two hosts if neither has news for the other.
    pub fn digest(&self) -> Digest {
        let mut bytes = Vec::new();
        self.0.iter().for_each(|(it, head)| frame::put_value(&mut bytes, &(it, head.newest)));
        Digest::of(&bytes)
    }
}

/// What one host knows of the feed, as it tells another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeadsReport {
    /// Its heads, or none if the asker has them all.
    pub heads: Heads,
    /// The stream of its present run.
    writing: Stream,
    /// A host of format 3 would rely on these two in place of a listing, so they are never set.
    has_looked: bool,
    has_checked_lately: bool,
}

impl HeadsReport {
    pub fn new(heads: Heads, writing: Stream) -> HeadsReport {
        HeadsReport { heads, writing, has_looked: false, has_checked_lately: false }
    }
}

/// The hosts of which one must hear of a batch of `writer`'s. If there are none, nobody need.
pub fn hearers(keepers: &[Keeper], writer: NodeId) -> BTreeSet<NodeId> {
    // With three zones, another is left to hear while one is down.
    let staying = keepers.iter().filter(|it| !it.is_leaving);
    let by_zone = BTreeSet::from_iter(staying.map(|it| &it.zone)).len() > 2;
    let domain = |it: &Keeper| if by_zone { it.zone.clone() } else { it.machine.clone() };
    let own = keepers.iter().find(|it| it.id == writer).map(domain);
    keepers.iter().filter(|it| !it.is_leaving && Some(domain(it)) != own).map(|it| it.id).collect()
}
