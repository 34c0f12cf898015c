//! This host's stream of the results feed.
//!
//! Each run of each host writes its own stream of numbered batches, one batch at a time. So no
//! clock orders the feed, and no host has to agree with another.

use crate::archiver::RequestId;
use crate::heads::Head;
use crate::name::Name;
use ironfield_protocol::api::{FeedEvent, MatchStatus, PAGE_BYTES_MAX};
use ironfield_protocol::{MatchId, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};

/// The most divergences to remember as announced. Forgetting one only announces it again.
const ANNOUNCED_MAX: usize = 100_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Batch {
    /// Its own name, which shows a file that has been put in another batch's place.
    pub name: Option<Name>,
    /// The number of the last batch that is known to be stored. A failed write leaves a gap in the
    /// numbers, and this lets a reader tell such a gap from a batch that is missing.
    pub previous: Option<u64>,
    /// When that batch was stored, which tells a reader who cannot find it whether it has expired.
    #[serde(default)]
    pub previous_unix_s: u64,
    pub events: Vec<FeedEvent>,
    /// The `cut_off` events, which are apart so that a build of format 1 can read the others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cut_offs: Vec<FeedEvent>,
    /// The `sealed` events, which are apart so that a build of format 3 can read the others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seals: Vec<FeedEvent>,
}

/// Events, and the requests that are complete once those events are stored.
#[derive(Default)]
struct Pending {
    events: Vec<FeedEvent>,
    requests: Vec<RequestId>,
}

pub enum Begun {
    Write(Name, Batch),
    /// Its requests wait only for another host to hear of earlier batches.
    AlreadyStored,
}

pub struct FeedWriter {
    stream: u64,
    /// The stream of the next batch, which names no batch of another.
    next_stream: u64,
    /// The number of the next batch. No number is used twice, because a write that seemed to fail
    /// may still have been stored.
    next_number: u64,
    /// The last batch that was stored, and when.
    last_stored: Option<(u64, u64)>,
    head: Option<(u64, Head)>,
    /// The statuses that are in stored batches of which no other host has yet heard.
    unheard: BTreeSet<Name>,
    queued: VecDeque<(RequestId, Vec<FeedEvent>)>,
    writing: Option<Pending>,
    announced: BTreeSet<(MatchId, TurnNumber)>,
}

impl FeedWriter {
    pub fn new(stream: u64) -> FeedWriter {
        FeedWriter {
            stream,
            next_stream: stream,
            next_number: 0,
            last_stored: None,
            head: None,
            unheard: BTreeSet::new(),
            queued: VecDeque::new(),
            writing: None,
            announced: BTreeSet::new(),
        }
    }

    pub fn set_stream(&mut self, stream: u64) {
        if std::mem::replace(&mut self.next_stream, stream) != stream {
            self.unheard.clear();
        }
    }

    /// The match's divergences that this host has not put in the feed.
    pub fn unannounced(&self, status: &MatchStatus) -> Vec<FeedEvent> {
        let both = divergences_of(status).zip(&status.room.divergences);
        let new = both.filter(|(_, it)| !self.announced.contains(&(status.id, it.turn)));
        new.map(|(event, _)| event).collect()
    }

    pub fn enqueue(&mut self, request: RequestId, events: Vec<FeedEvent>) {
        let is_new =
            |event: &FeedEvent| status_in(event).is_none_or(|it| !self.unheard.contains(&it));
        self.queued.push_back((request, events.into_iter().filter(is_new).collect()));
    }

    /// Takes what is queued, up to the bytes of a page, since a reader cannot end a page within a batch.
    fn take_queued(&mut self) -> Pending {
        let (mut taken, mut bytes) = (Pending::default(), 0);
        while let Some((request, events)) = self.queued.pop_front_if(|_| bytes < PAGE_BYTES_MAX) {
            for event in &events {
                if let FeedEvent::Result { status } | FeedEvent::CutOff { status } = event {
                    bytes += status.packed_bytes();
                }
            }
            taken.events.extend(events);
            taken.requests.push(request);
        }
        taken
    }

    /// Puts what is queued in one batch, unless a batch is being written.
    pub fn begin_batch(&mut self) -> Option<Begun> {
        if self.writing.is_some() || self.queued.is_empty() {
            return None;
        }
        let taken = self.take_queued();
        let events = self.writing.insert(taken).events.iter().cloned();
        if events.len() == 0 {
            return Some(Begun::AlreadyStored);
        }
        let (seals, events): (_, Vec<_>) =
            events.partition(|it| matches!(it, FeedEvent::Sealed { .. }));
        let (cut_offs, events) =
            events.into_iter().partition(|it| matches!(it, FeedEvent::CutOff { .. }));
        if self.stream != self.next_stream {
            (self.stream, self.last_stored) = (self.next_stream, None);
        }
        let name = Name::Batch { stream: self.stream, number: self.next_number };
        let (previous, stored_at) = self.last_stored.unzip();
        let previous_unix_s = stored_at.unwrap_or_default();
        self.next_number += 1;
        Some(Begun::Write(
            name,
            Batch { name: Some(name), previous, previous_unix_s, events, cut_offs, seals },
        ))
    }

    /// Notes that the batch which is being written has been stored.
    pub fn on_stored(&mut self, unix_s: u64) {
        let events = std::mem::take(&mut self.writing.as_mut().expect("a batch was begun").events);
        let number = self.next_number - 1;
        self.last_stored = Some((number, unix_s));
        let earlier = self.head.filter(|it| it.0 == self.stream).map(|it| it.1);
        self.head = Some((self.stream, Head::after(earlier, number, unix_s)));
        self.unheard.extend(events.iter().filter_map(status_in));
        self.note_announced(&events);
    }

    /// The stream and its head, once a batch has been stored.
    pub fn head(&self) -> (u64, Head) {
        self.head.expect("a batch has been stored")
    }

    /// Returns the requests that were waiting for the batch.
    pub fn finish_batch(&mut self, is_safe: bool) -> Vec<RequestId> {
        if is_safe {
            self.unheard.clear();
        }
        self.writing.take().expect("a batch was begun").requests
    }

    fn note_announced(&mut self, events: &[FeedEvent]) {
        if self.announced.len() >= ANNOUNCED_MAX {
            self.announced.clear();
        }
        for event in events {
            if let FeedEvent::Divergence { match_id, divergence, .. } = event {
                self.announced.insert((*match_id, divergence.turn));
            }
        }
    }
}

fn status_in(event: &FeedEvent) -> Option<Name> {
    match event {
        FeedEvent::Result { status } | FeedEvent::CutOff { status } => {
            Some(Name::of_match(status)[1])
        }
        FeedEvent::Divergence { .. } | FeedEvent::Sealed { .. } => None,
    }
}

/// An event for each of the match's divergences.
pub fn divergences_of(status: &MatchStatus) -> impl Iterator<Item = FeedEvent> {
    status.room.divergences.iter().map(|divergence| FeedEvent::Divergence {
        match_id: status.id,
        label: status.label.clone(),
        divergence: divergence.clone(),
    })
}
