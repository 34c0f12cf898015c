//! How far each stream of the feed has got, as the hosts tell each other, so that nobody need ask a bucket.
//!
//! A match is released only once a host outside its writer's zone or machine has heard of its batch. A host that
//! starts has forgotten what it heard, and makes up for that with one look at the whole feed. So a reader whom all
//! but one host answer knows of every batch that matters. Any other has to list. No reader is given a batch
//! before two zones or machines have heard of it.

use crate::copies::has_spare_zone;
use crate::{Keeper, PAGE_EVENTS, Positions, with_failure_domains};
use ironfield_protocol::{CellId, Digest, NodeId, frame};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A stream's number, which is random, and the cell that wrote it.
pub type Stream = (u64, CellId);

/// The numbers of some batches, each with a date no later than its own, unless it has just been listed.
pub type Unread = BTreeMap<u64, Option<u64>>;

/// A head vouches for the batches of this long at most, since it has one date for them all.
const UNBROKEN_S_MAX: u64 = 3600;

/// The end of a stream. The greater of two prevails.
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
    pub fn merge(&mut self, heads: impl IntoIterator<Item = (Stream, Head)>) {
        for (stream, head) in heads {
            self.0.entry(stream).and_modify(|own| *own = head.max(*own)).or_insert(head);
        }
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

/// What one host knows of the feed, as it tells a reader's host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeadsReport {
    /// Its heads, or none if the asker has them all.
    pub heads: Heads,
    /// The stream of its present run.
    pub writing: Stream,
    /// Whether this run has looked at the whole feed, since the cell's hosts last changed.
    pub has_looked: bool,
    /// Whether it has lately looked for streams that nobody has told of, such as those from a backup.
    pub has_checked_lately: bool,
}

/// The hosts of which one must hear of a batch of `writer`'s. If there are none, nobody need.
pub fn hearers(keepers: &[Keeper], writer: NodeId) -> BTreeSet<NodeId> {
    let by_zone = has_spare_zone(keepers);
    let domain = |it: &Keeper| if by_zone { it.zone.clone() } else { it.machine.clone() };
    let own = keepers.iter().find(|it| it.id == writer).map(domain);
    keepers.iter().filter(|it| !it.is_leaving && Some(domain(it)) != own).map(|it| it.id).collect()
}

/// The hosts whose word spares a reader a listing while `host` is silent, so that `host` must give out no batch before
/// one of them has heard of it. There are none on two machines, where one dead host would keep results from readers.
pub fn proxies(keepers: &[Keeper], host: NodeId) -> BTreeSet<NodeId> {
    let machines = BTreeSet::from_iter(keepers.iter().map(|it| &it.machine));
    if machines.len() > 2 { hearers(keepers, host) } else { BTreeSet::new() }
}

/// Which streams' heads a reader can rely on.
#[derive(Debug, PartialEq)]
pub enum Reliable {
    All,
    /// Any other may have moved, and there may be new ones.
    Only(BTreeSet<Stream>),
}

impl Reliable {
    pub fn includes(&self, stream: Stream) -> bool {
        !matches!(self, Reliable::Only(streams) if !streams.contains(&stream))
    }
}

/// The streams that have been seen to have no writer any more.
#[derive(Default)]
pub struct FinishedStreams(BTreeSet<Stream>);

impl FinishedStreams {
    /// Weighs one round of reports, the asker's own among them. `before` is what it knew when it began to ask.
    pub fn weigh(
        &mut self,
        keepers: Vec<Keeper>,
        before: &Heads,
        reports: &BTreeMap<NodeId, HeadsReport>,
    ) -> Reliable {
        let keepers = with_failure_domains(keepers);
        let is_heard = |host: &NodeId| reports.get(host).is_some_and(|it| it.has_looked);
        let unheard = Vec::from_iter(keepers.iter().map(|it| it.id).filter(|it| !is_heard(it)));
        let written = BTreeSet::from_iter(reports.values().map(|it| it.writing));
        if unheard.is_empty() {
            self.0 = before.0.keys().copied().filter(|it| !written.contains(it)).collect();
        }
        let is_spoken_for = |&host: &NodeId| {
            let proxies = proxies(&keepers, host);
            !proxies.is_empty() && proxies.iter().all(is_heard)
        };
        // Two silent hosts may be each other's proxies by now, if one was restarted in another zone or machine.
        match unheard.len() <= 1 && unheard.iter().all(is_spoken_for) {
            true => Reliable::All,
            false => Reliable::Only(&self.0 | &written),
        }
    }
}
