//! Reads one page of the feed, many batches at once, and never moves a cursor past a batch that it could not read.
//!
//! Each batch names and dates the one before it, which reveals any that a listing has missed.

use crate::feed::Batch;
use crate::heads::{Stream, Unread};
use ironfield_protocol::api::{FeedEvent, PAGE_BYTES_MAX};
use ironfield_protocol::limits::SMALL_MATCH_SEATS;
use std::collections::BTreeMap;

/// A page ends with the batch that takes it past this many events. The result of a large match counts
/// once for every eight seats, or for its share of a page's bytes if that is more.
pub const PAGE_EVENTS: usize = 500;

/// The most batches that are fetched ahead of the cursor. It is fewer until one has shown how much they hold.
pub const FETCHES_MAX: usize = 96;
const FIRST_FETCHES: usize = 32;

/// The next batch to read in each stream.
pub type Positions = BTreeMap<u64, u64>;

/// A stream, and the number of a batch in it.
pub type BatchId = (Stream, u64);

pub struct PageReader<'a> {
    cursor: &'a mut Positions,
    wanted: BTreeMap<BatchId, Option<u64>>,
    /// The batches that have been asked for, with those that have come and wait for an earlier one, and their weights.
    ahead: BTreeMap<BatchId, Option<(Batch, usize)>>,
    read: BTreeMap<BatchId, Vec<FeedEvent>>,
    weight: usize,
    full_at: usize,
    first_fetches: usize,
}

impl PageReader<'_> {
    pub fn new(unread: BTreeMap<Stream, Unread>, cursor: &mut Positions) -> PageReader<'_> {
        let of_stream = |(stream, batches): (Stream, Unread)| {
            batches.into_iter().map(move |(number, date)| ((stream, number), date))
        };
        let wanted = unread.into_iter().flat_map(of_stream).collect();
        let (ahead, read) = Default::default();
        PageReader {
            cursor,
            wanted,
            ahead,
            read,
            weight: 0,
            full_at: PAGE_EVENTS,
            first_fetches: FIRST_FETCHES,
        }
    }

    /// Takes the [`mean_weight`](Self::mean_weight) of an earlier page as a guess, so as not to begin by fetching many pages.
    pub fn expect_weight(&mut self, mean: usize) {
        self.first_fetches = FIRST_FETCHES.min(PAGE_EVENTS.div_ceil(mean.max(1)));
    }

    /// How much of a page each batch has taken, if any has been read.
    pub fn mean_weight(&self) -> Option<usize> {
        self.weight.checked_div(self.read.len())
    }

    /// A batch to fetch now, and its date if that is known.
    pub fn next_fetch(&mut self) -> Option<(BatchId, Option<u64>)> {
        let fitting = PAGE_EVENTS.saturating_sub(self.weight) * self.read.len();
        let most = match self.read.len() {
            0 => self.first_fetches,
            read => fitting.div_ceil(self.weight.max(read)).min(FETCHES_MAX),
        };
        let next = self.wanted.first_entry()?;
        let is_awaited = self.ahead.last_key_value().is_some_and(|(last, _)| next.key() < last);
        let (id, date) = (is_awaited || self.ahead.len() < most).then(|| next.remove_entry())?;
        self.ahead.insert(id, None);
        Some((id, date))
    }

    /// A batch that has expired is given as an empty one.
    pub fn on_fetched(&mut self, id @ (stream, _): BatchId, batch: Batch) {
        let Batch { events, cut_offs, seals, .. } = &batch;
        let weight = events.iter().chain(cut_offs).chain(seals).map(weight).sum();
        self.ahead.entry(id).and_modify(|it| *it = Some((batch, weight)));
        let all = (stream, 0)..=(stream, u64::MAX);
        while !self.is_full()
            && let Some((&id @ (_, number), Some((batch, _)))) =
                self.ahead.range(all.clone()).next()
        {
            let next = self.cursor.entry(stream.0).or_default();
            if let Some(skipped) = batch.previous.filter(|it| (*next..number).contains(it)) {
                self.wanted.insert((stream, skipped), Some(batch.previous_unix_s));
                break;
            }
            *next = number + 1;
            let (Batch { mut events, cut_offs, seals, .. }, weight) =
                self.ahead.remove(&id).flatten().expect("it has come");
            events.extend(cut_offs.into_iter().chain(seals));
            self.weight += weight;
            self.read.insert(id, events);
        }
        while let Some(surplus) = self.first_beyond_the_page() {
            self.on_failed(surplus);
        }
    }

    /// A batch that waits behind a whole page of others which wait too. Keeping those would let one slow read hold many pages.
    fn first_beyond_the_page(&self) -> Option<BatchId> {
        let mut waiting = self.ahead.iter().filter_map(|(id, it)| Some((*id, it.as_ref()?.1)));
        let mut held = 0;
        waiting.find_map(|(id, weight)| {
            held += weight;
            (held - weight >= PAGE_EVENTS).then_some(id)
        })
    }

    /// Its stream goes no further in this page, and the others do.
    pub fn on_failed(&mut self, id @ (stream, _): BatchId) {
        let rest = id..=(stream, u64::MAX);
        self.wanted.extract_if(rest.clone(), |_, _| true).for_each(drop);
        self.ahead.extract_if(rest, |_, _| true).for_each(drop);
    }

    /// From now on, the page is full once it has any event.
    pub fn on_deadline(&mut self) {
        self.full_at = 1;
    }

    pub fn is_full(&self) -> bool {
        self.weight >= self.full_at
    }

    pub fn into_events(self) -> Vec<FeedEvent> {
        self.read.into_values().flatten().collect()
    }
}

fn weight(event: &FeedEvent) -> usize {
    match event {
        FeedEvent::Divergence { .. } | FeedEvent::Sealed { .. } => 1,
        FeedEvent::Result { status } | FeedEvent::CutOff { status } => {
            let by_bytes = status.packed_bytes().div_ceil(PAGE_BYTES_MAX / PAGE_EVENTS);
            by_bytes.max(status.spec.seats.div_ceil(SMALL_MATCH_SEATS).into())
        }
    }
}
