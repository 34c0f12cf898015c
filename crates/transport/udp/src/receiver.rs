//! The receiving half of a stream. It puts bytes back in order, within a window.

use crate::Closed;
use crate::parity;
use crate::wire::Ack;

/// The most separate ranges that are held beyond a gap. Each acknowledgement lists them all, so
/// data that would add another is dropped.
pub const RANGES_MAX: usize = 32;

/// The capacity to which a buffer shrinks once bulk data has left it.
pub const BUFFER_KEPT: usize = 1024;

/// The bytes that have arrived and have not yet been read.
pub struct Receiver {
    window: u32,
    /// How much is read before the sender is told. It stays as it began, for senders that never use a wider window.
    announced_every: u32,
    /// The stream from offset `read` on starts at `bytes[start]`. Gaps hold zeros.
    bytes: Vec<u8>,
    start: usize,
    read: u64,
    /// Every byte before this offset has arrived.
    through: u64,
    /// The ranges that have arrived beyond `through`. They are sorted, and no two touch.
    ranges: Vec<(u64, u64)>,
    /// The value of `read` in the last acknowledgement that was sent.
    announced: u64,
}

impl Receiver {
    pub fn new(window: usize) -> Receiver {
        let (bytes, ranges) = (Vec::new(), Vec::new());
        let (window, announced_every) = (window as u32, window as u32 / 4);
        Receiver {
            window,
            announced_every,
            bytes,
            start: 0,
            read: 0,
            through: 0,
            ranges,
            announced: 0,
        }
    }

    pub fn window(&self) -> usize {
        self.window as usize
    }

    pub fn widen(&mut self, window: usize) {
        self.window = window as u32;
    }

    pub fn through(&self) -> u64 {
        self.through
    }

    pub fn has_gap(&self) -> bool {
        !self.ranges.is_empty()
    }

    /// Stores `data`, which begins at `offset` of the stream. Fails if it goes beyond the window.
    /// Data that ends more than `kept_max` bytes after those read is dropped, and will be sent again.
    pub fn insert(&mut self, offset: u64, data: &[u8], kept_max: usize) -> Result<(), Closed> {
        let end = offset.saturating_add(data.len() as u64);
        if end > self.read + u64::from(self.window) {
            return Err(Closed::Violation);
        }
        let from = offset.max(self.through);
        if from >= end || end - self.read > kept_max as u64 {
            return Ok(());
        }
        let first = self.ranges.partition_point(|range| range.1 < from);
        let last = self.ranges.partition_point(|range| range.0 <= end);
        let touched = &self.ranges[first..last];
        let run =
            touched.iter().fold((from, end), |run, range| (run.0.min(range.0), run.1.max(range.1)));
        if run.0 == self.through {
            self.through = run.1;
            self.ranges.drain(..last);
        } else if touched.is_empty() && self.ranges.len() == RANGES_MAX {
            return Ok(());
        } else {
            self.ranges.splice(first..last, [run]);
        }
        let index = |offset| self.start + (offset - self.read) as usize;
        let place = index(from)..index(end);
        self.bytes.resize(self.bytes.len().max(place.end), 0);
        self.bytes[place].copy_from_slice(&data[(from - offset) as usize..]);
        Ok(())
    }

    /// Works out what is missing of the `len` bytes from `offset` on from their parity, if it can.
    pub fn repair(&mut self, offset: u64, len: u16, parity: &[u8]) -> Result<(), Closed> {
        let end = offset.saturating_add(len.into());
        if parity.is_empty() || end > self.read + u64::from(self.window) {
            return Err(Closed::Violation);
        }
        let held = |at: u64| self.ranges.iter().find(|range| (range.0..range.1).contains(&at));
        let from = held(offset).map_or(offset.max(self.through), |range| range.1);
        let to = held(end.saturating_sub(1)).map_or(end, |range| range.0);
        let first_kept = self.read - self.start as u64;
        if from >= to || to - from > parity.len() as u64 || offset < first_kept {
            return Ok(());
        }
        let mut missing = parity.to_vec();
        for known in [offset..from, to..end].into_iter().filter(|it| !it.is_empty()) {
            let bytes = (known.start - first_kept) as usize..(known.end - first_kept) as usize;
            parity::add(&mut missing, (known.start - offset) as usize, &self.bytes[bytes]);
        }
        missing.rotate_left((from - offset) as usize % parity.len());
        self.insert(from, &missing[..(to - from) as usize], usize::MAX)
    }

    /// Offers the new part of `data`, if that is the next to be read and nothing is held. Returns whether it was taken.
    pub fn pass_on(&mut self, offset: u64, data: &[u8], offer: impl FnOnce(&[u8]) -> bool) -> bool {
        let known = self.through.checked_sub(offset).and_then(|it| usize::try_from(it).ok());
        let new = known.and_then(|known| data.get(known..)).unwrap_or_default();
        let is_taken =
            !new.is_empty() && self.read == self.through && !self.has_gap() && offer(new);
        if is_taken {
            self.through += new.len() as u64;
            self.read = self.through;
        }
        is_taken
    }

    /// Starts to load where the next bytes will go.
    pub fn prefetch(&self) {
        ironfield_prefetch::end(&self.bytes);
    }

    pub fn readable(&self) -> &[u8] {
        &self.bytes[self.start..][..(self.through - self.read) as usize]
    }

    /// Keeps the last `history` bytes that were read. If no more are left, it keeps room for four times as many.
    pub fn consume(&mut self, len: usize, history: usize) {
        let len = len.min(self.readable().len());
        self.start += len;
        self.read += len as u64;
        let spare = self.start.saturating_sub(history);
        if spare * 2 >= self.bytes.len() {
            self.bytes.drain(..spare);
            self.start -= spare;
            if self.bytes.len() == self.start {
                self.bytes.shrink_to(4 * history);
            }
        }
    }

    /// Whether enough has been read that a sender who is waiting for room should be told.
    pub fn has_new_room(&self) -> bool {
        self.read - self.announced >= u64::from(self.announced_every)
    }

    pub fn range_count(&self) -> usize {
        self.ranges.len()
    }

    /// Builds an acknowledgement of everything that has arrived.
    pub fn acknowledge(&mut self, newest: u32, delay_ms: u16) -> Ack {
        self.announced = self.read;
        let relative = |offset| (offset - self.through) as u32;
        Ack {
            newest,
            delay_ms,
            through: self.through,
            unread: self.readable().len() as u32,
            ranges: self
                .ranges
                .iter()
                .map(|range| (relative(range.0), relative(range.1)))
                .collect(),
        }
    }
}
