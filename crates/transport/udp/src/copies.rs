//! The same redundancy, for a stream that something else delivers reliably.
//!
//! A browser's stream travels in its WebSocket, where one lost packet holds up all that follow. So each small
//! write is also sent in datagrams, as a *copy* that says where in the stream it belongs, and the reader takes
//! each byte from whichever brings it first. No copy is acknowledged or retransmitted, and any may be dropped.

use crate::ends::Side;
use crate::receiver::Receiver;
use crate::redundancy::{PathHistory, Repeat};
use crate::sender::{DUPLICATE_AFTER, DUPLICATED_BURST_MAX, REPEAT_MAX};
use ironfield_protocol::{Time, frame};
use serde::{Deserialize, Serialize};
use std::io::Read;
use std::time::Duration;

/// The longest write that is copied. A longer one is a download, which is in no hurry.
pub const COPIED_BYTES_MAX: usize = DUPLICATED_BURST_MAX as usize;

/// The most of the stream in one copy. With its headers and QUIC's, that fits the 1,200 bytes of every QUIC path.
const DATA_MAX: usize = 1100;

/// A path that has proved clean still gets a copy this often, so that its losses would show.
const PROBE_EVERY: Duration = Duration::from_secs(1);

/// How far copies may get ahead of the reliable stream, by whose bytes a client is metered.
const LEAD_MAX: u64 = 16 << 10;

/// What comes before the data in a copy, in postcard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// It counts the sender's datagrams from 1, so that the other end sees which are lost.
    pub number: u32,
    /// Whether the sender is sending duplicates. A client does as its server does.
    pub duplicates: bool,
    /// Where in the stream the data begins.
    pub offset: u64,
}

impl Header {
    /// Splits a datagram into its header and its data.
    pub fn parse(datagram: &[u8]) -> Option<(Header, &[u8])> {
        postcard::take_from_bytes(datagram).ok()
    }

    /// Makes a datagram.
    pub fn with(self, data: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(size_of::<Header>() + data.len());
        frame::put_value(&mut datagram, &self);
        datagram.extend_from_slice(data);
        datagram
    }
}

/// Makes the copies of what a server writes to one client.
#[derive(Default)]
pub struct Copier {
    path: PathHistory,
    sent: u32,
    newest_received: u32,
    /// What the last copies held, and where in the stream that begins. The last `new_len` bytes were new.
    bytes: Vec<u8>,
    offset: u64,
    new_len: usize,
    duplicate_at: Option<Time>,
    probe_at: Time,
}

impl Copier {
    /// Copies a write that begins at `offset`, unless the path has proved clean. Writes may be skipped, but not reordered.
    pub fn write(&mut self, now: Time, offset: u64, bytes: &[u8], mut send: impl FnMut(Vec<u8>)) {
        // Every path counts as far, since TCP may take 200 ms to repair a loss on the shortest.
        let redundancy = self.path.redundancy(now, Side::Server, Duration::MAX);
        self.path.on_new_bytes_sent(now);
        let is_clean = redundancy.repeat == Repeat::Nothing;
        if is_clean && now < self.probe_at {
            return;
        }
        self.probe_at = now + PROBE_EVERY;
        let repeats = !is_clean
            && offset == self.offset + self.bytes.len() as u64
            && self.new_len + bytes.len() <= REPEAT_MAX as usize;
        if !repeats {
            self.duplicate(&mut send);
        }
        let repeated = if repeats { self.new_len } else { 0 };
        self.bytes.drain(..self.bytes.len() - repeated);
        self.bytes.extend_from_slice(bytes);
        (self.offset, self.new_len) = (offset - repeated as u64, bytes.len());
        self.duplicate_at = redundancy.duplicate.then(|| now + DUPLICATE_AFTER);
        self.send_all(send);
    }

    /// When [`duplicate`](Self::duplicate) is due.
    pub fn duplicate_at(&self) -> Option<Time> {
        self.duplicate_at
    }

    /// Sends the last write's copies again, if they are still to be duplicated.
    pub fn duplicate(&mut self, send: impl FnMut(Vec<u8>)) {
        if self.duplicate_at.is_some() {
            self.send_all(send);
            self.duplicate_at = None;
        }
    }

    fn send_all(&mut self, mut send: impl FnMut(Vec<u8>)) {
        for (data, offset) in self.bytes.chunks(DATA_MAX).zip((self.offset..).step_by(DATA_MAX)) {
            self.sent = self.sent.saturating_add(1);
            let duplicates = self.duplicate_at.is_some();
            send(Header { number: self.sent, duplicates, offset }.with(data));
        }
    }

    /// Notes that a copy of the client's has arrived.
    pub fn note_arrival(&mut self, now: Time, header: Header) {
        self.path.on_arrival(now, header.number, self.newest_received);
        self.newest_received = self.newest_received.max(header.number);
    }

    /// Notes that a packet on its way to the client was lost.
    pub fn note_loss(&mut self, now: Time) {
        self.path.on_loss(now);
    }
}

/// Makes one stream of the reliable one and its copies.
pub struct Merger {
    receiver: Receiver,
    reliable_len: u64,
}

impl Default for Merger {
    fn default() -> Merger {
        Merger { receiver: Receiver::new(2 * LEAD_MAX as usize), reliable_len: 0 }
    }
}

impl Merger {
    /// Takes the reliable stream's next bytes, of which there may be 16 KiB. Read all that can be read first.
    pub fn push_reliable(&mut self, bytes: &[u8]) {
        self.receiver.insert(self.reliable_len, bytes, usize::MAX).expect("it has been read");
        self.reliable_len += bytes.len() as u64;
    }

    /// Takes a copy, and returns whether there is now something to read.
    pub fn push_copy(&mut self, offset: u64, data: &[u8]) -> bool {
        offset.saturating_add(data.len() as u64) <= self.reliable_len + LEAD_MAX
            && self.receiver.insert(offset, data, usize::MAX).is_ok()
            && !self.receiver.readable().is_empty()
    }

    /// Moves the next bytes to `buffer`, and returns how many there were.
    pub fn read(&mut self, buffer: &mut [u8]) -> usize {
        let len = self.receiver.readable().read(buffer).unwrap_or(0);
        self.receiver.consume(len, 0);
        len
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(33);

    /// The offset and length of each copy that a write and its duplicate make.
    fn copies(copier: &mut Copier, now: Time, offset: u64, len: usize) -> Vec<(u64, usize)> {
        let mut sent = Vec::new();
        copier.write(now, offset, &vec![0; len], |it| sent.push(it));
        copier.duplicate(|it| sent.push(it));
        let parsed = sent.iter().map(|it| Header::parse(it).unwrap());
        parsed.map(|(header, data)| (header.offset, data.len())).collect()
    }

    #[test]
    fn a_clean_path_gets_a_copy_a_second_and_a_lossy_one_repeats_and_duplicates() {
        let (mut copier, at) = (Copier::default(), |turn: u32| Time::ZERO + PERIOD * turn);
        let each = (0..=300).map(|turn| copies(&mut copier, at(turn), u64::from(turn) * 10, 10));
        let each = Vec::from_iter(each);
        assert_eq!((&*each[1], &*each[200]), (&[(0, 20); 2][..], &[(1990, 20)][..]));
        assert_eq!(each[260..].concat(), [(2860, 10)]);
        copier.note_loss(at(300));
        assert_eq!(copies(&mut copier, at(301), 3010, 10), [(3010, 10); 2]);
        assert_eq!(copies(&mut copier, at(301), 3020, 10), [(3010, 20); 2]);
        assert_eq!(copies(&mut copier, at(302), 9000, 10), [(9000, 10); 2]);
        let large = [(9010, DATA_MAX), (9010 + DATA_MAX as u64, 1)];
        assert_eq!(copies(&mut copier, at(303), 9010, DATA_MAX + 1), [large, large].concat());
    }

    #[test]
    fn the_stream_is_the_same_whichever_copies_come_and_in_whatever_order() {
        for seed in 0..100 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut copier, mut merger) = (Copier::default(), Merger::default());
            let (mut written, mut read, mut under_way) = (Vec::new(), Vec::new(), Vec::new());
            let (mut reliable_len, mut times_ahead, mut buffer) = (0, 0, [0; 4096]);
            for step in 0..600 {
                let (now, offset) = (Time::ZERO + PERIOD * step, written.len());
                let len = if rng.u8(..20) == 0 { rng.usize(1..4000) } else { rng.usize(1..100) };
                written.extend((0..if step < 500 { len } else { 0 }).map(|_| rng.u8(..)));
                copier.note_loss(now);
                if rng.u8(..30) > 0 {
                    let bytes = &written[offset..];
                    copier.write(now, offset as u64, bytes, |it| under_way.push(it));
                }
                rng.shuffle(&mut under_way);
                for datagram in under_way.split_off(rng.usize(..=under_way.len())) {
                    let (header, data) = Header::parse(&datagram).unwrap();
                    if rng.u8(..10) > 0 {
                        merger.push_copy(header.offset, data);
                    }
                }
                while let len @ 1.. = merger.read(&mut buffer) {
                    read.extend_from_slice(&buffer[..len]);
                }
                times_ahead += usize::from(read.len() > reliable_len);
                if step >= 500 || rng.u8(..5) == 0 {
                    let len = rng.usize(..4096).min(written.len() - reliable_len);
                    merger.push_reliable(&written[reliable_len..][..len]);
                    reliable_len += len;
                }
            }
            assert!(read == written && times_ahead > 50, "seed {seed}: {times_ahead}");
        }
    }

    #[test]
    fn copies_get_only_so_far_ahead_of_the_reliable_stream() {
        let (mut merger, mut buffer) = (Merger::default(), [0; 1024]);
        for offset in (0..LEAD_MAX).step_by(1024) {
            assert!(merger.push_copy(offset, &buffer));
            assert_eq!(merger.read(&mut buffer), 1024);
        }
        assert!(!merger.push_copy(LEAD_MAX, &[1]) && !merger.push_copy(u64::MAX, &[1]));
        merger.push_reliable(&[0]);
        assert!(merger.push_copy(LEAD_MAX, &[1]));
    }
}
