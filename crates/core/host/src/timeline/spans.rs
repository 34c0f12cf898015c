//! One seat's samples, summed over spans of equal length. The spans double in length whenever there would be too many.

use serde::{Deserialize, Serialize};
use std::ops::Range;

const SHORTEST_MS: u64 = 10_000;
const SPANS_MAX: u64 = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub samples: u16,
    pub stalls: u16,
    pub round_trip_max_ms: u16,
    pub lag_max_turns: u16,
    pub round_trip_sum_ms: u32,
    pub lost_sum_per_mille: u32,
}

impl Span {
    fn add(&mut self, other: Span) {
        self.stalls = self.stalls.saturating_add(other.stalls);
        self.round_trip_max_ms = self.round_trip_max_ms.max(other.round_trip_max_ms);
        self.lag_max_turns = self.lag_max_turns.max(other.lag_max_turns);
        // A full span keeps its means.
        if let Some(samples) = self.samples.checked_add(other.samples) {
            self.samples = samples;
            self.round_trip_sum_ms += other.round_trip_sum_ms;
            self.lost_sum_per_mille += other.lost_sum_per_mille;
        }
    }
}

/// Spans are numbered from the Unix epoch, so that all replicas cut them alike.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spans {
    doublings: u8,
    first: u64,
    spans: Vec<Span>,
}

impl Spans {
    /// Each span that holds anything, with its time in Unix milliseconds.
    pub fn iter(&self) -> impl Iterator<Item = (Range<u64>, Span)> {
        let len_ms = self.len_ms();
        let used = (self.first..).zip(&self.spans).filter(|(_, span)| **span != Span::default());
        used.map(move |(number, &span)| (number * len_ms..(number + 1) * len_ms, span))
    }

    pub(super) fn add(&mut self, at_ms: u64, span: Span) {
        self.at(at_ms).add(span);
    }

    /// Takes each span from whichever copy has more samples in it.
    pub(super) fn merge(&mut self, mut other: Spans) {
        other.iter().for_each(|(time, _)| _ = self.at(time.start));
        while self.doublings != other.doublings {
            if self.doublings < other.doublings { self.double() } else { other.double() }
        }
        for (time, theirs) in other.iter() {
            let ours = self.at(time.start);
            *ours = Span {
                stalls: ours.stalls.max(theirs.stalls),
                lag_max_turns: ours.lag_max_turns.max(theirs.lag_max_turns),
                ..theirs.max(*ours)
            };
        }
    }

    fn len_ms(&self) -> u64 {
        SHORTEST_MS << self.doublings
    }

    fn at(&mut self, at_ms: u64) -> &mut Span {
        let number = at_ms / self.len_ms();
        if self.spans.is_empty() {
            self.first = number;
        }
        let first = self.first.min(number);
        let len = (self.first + self.spans.len() as u64).max(number + 1) - first;
        if len > SPANS_MAX {
            self.double();
            return self.at(at_ms);
        }
        if len as usize > self.spans.len() {
            self.spans.resize(len as usize, Span::default());
            self.spans.rotate_right((self.first - first) as usize);
            self.first = first;
        }
        &mut self.spans[(number - first) as usize]
    }

    fn double(&mut self) {
        let (first, len) = (self.first, self.spans.len() as u64);
        let mut longer = vec![Span::default(); ((first + len).div_ceil(2) - first / 2) as usize];
        for (number, &span) in (first..).zip(&self.spans) {
            longer[(number / 2 - first / 2) as usize].add(span);
        }
        *self = Spans { doublings: self.doublings + 1, first: first / 2, spans: longer };
    }
}
