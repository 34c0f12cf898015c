//! Copies of a WebSocket's bytes, for WebTransport's datagrams. An edge and a browser both run this.
//!
//! On a WebSocket one lost packet holds up all that follow. So each small write is also sent in datagrams, as
//! a *copy* that says where in the stream it belongs, and the reader takes each byte from whichever brings it
//! first. No copy is acknowledged or sent again on request, and any may be dropped.

use crate::{Time, frame};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::io::Read;
use std::time::Duration;

/// The longest write that is copied. A longer one is a snapshot, which is in no hurry.
pub const COPIED_BYTES_MAX: usize = 4 * DATA_MAX;

/// The most of the stream in one copy. With its headers and QUIC's, that fits the 1,200 bytes of every QUIC path.
const DATA_MAX: usize = 1100;

/// A copy also repeats the write before it, if the two have no more bytes than this.
const REPEAT_BYTES_MAX: usize = 512;

/// How long after a copy its duplicate leaves. One burst of losses then seldom takes both.
pub const DUPLICATE_AFTER: Duration = Duration::from_millis(12);

/// An edge closes a session that sends more datagrams than this in a second. A [`Copier`] sends at most half as many.
pub const DATAGRAMS_PER_S_MAX: u32 = 1000;

/// How long a path counts as lossy after one lost packet.
const LOSSY_FOR: Duration = Duration::from_secs(60);

/// A path has proved clean once it has carried this many writes and lost none.
const PROBATION_WRITES: u32 = 256;

/// The first writes after an idle time are copied too, since they carry a move to a standby or the end of a pause.
const IDLE_AFTER: Duration = Duration::from_secs(2);
const WRITES_AFTER_IDLE: u32 = 8;

/// A path that has proved clean still gets a copy this often, so that its losses would show.
const PROBE_EVERY: Duration = Duration::from_secs(1);

/// How many copies are kept while they wait for the bytes before them.
const EARLY_MAX: usize = 32;

/// What comes before the data in a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// It counts the sender's datagrams from 1, so that the other end sees which are lost.
    pub number: u32,
    /// Whether the sender has lately seen a loss. The other end then copies every write too.
    pub has_seen_loss: bool,
    /// Where in the stream the data begins.
    pub offset: u64,
}

impl Header {
    /// Splits a datagram into its header and its data.
    pub fn parse(mut datagram: &[u8]) -> Option<(Header, &[u8])> {
        let header = frame::take_value(&mut datagram).ok()?;
        (datagram.len() <= DATA_MAX).then_some((header, datagram))
    }

    /// Makes a datagram.
    pub fn with(self, data: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(size_of::<Header>() + data.len());
        frame::put_value(&mut datagram, &self);
        datagram.extend_from_slice(data);
        datagram
    }
}

/// Makes the copies of what one end of a session writes.
#[derive(Default)]
pub struct Copier {
    lossy_until: Time,
    other_end_has_seen_loss: bool,
    writes: u32,
    /// Until how many writes every one is copied, whatever is known of the path.
    protected_until: u32,
    idle_at: Time,
    probe_at: Time,
    sent: u32,
    newest_received: u32,
    /// When the present second ends, and how many datagrams had been sent at its start.
    second: (Time, u32),
    /// What the last copies held, and where in the stream that begins. The last `new_len` bytes were new.
    bytes: Vec<u8>,
    offset: u64,
    new_len: usize,
    duplicate_at: Option<Time>,
}

impl Copier {
    /// Copies a write that begins at `offset`, unless the path has proved clean. Writes may be skipped, but not reordered.
    pub fn write(&mut self, now: Time, offset: u64, bytes: &[u8], mut send: impl FnMut(Vec<u8>)) {
        if now >= std::mem::replace(&mut self.idle_at, now + IDLE_AFTER) {
            self.protected_until =
                PROBATION_WRITES.max(self.writes.saturating_add(WRITES_AFTER_IDLE));
        }
        self.writes = self.writes.saturating_add(1);
        let is_clean = now >= self.lossy_until
            && !self.other_end_has_seen_loss
            && self.writes > self.protected_until;
        if bytes.len() > COPIED_BYTES_MAX || is_clean && now < self.probe_at {
            return;
        }
        self.probe_at = now + PROBE_EVERY;
        let follows = !is_clean && offset == self.offset + self.bytes.len() as u64;
        // A write whose duplicate is still to come is repeated along with what it has repeated itself.
        let repeated = if self.duplicate_at.is_some() { self.bytes.len() } else { 0 };
        let fits = |len: &usize| follows && *len > 0 && len + bytes.len() <= REPEAT_BYTES_MAX;
        let repeated = [repeated, self.new_len].into_iter().find(fits).unwrap_or(0);
        if repeated == 0 {
            self.duplicate(now, &mut send);
        }
        self.bytes.drain(..self.bytes.len() - repeated);
        self.bytes.extend_from_slice(bytes);
        (self.offset, self.new_len) = (offset - repeated as u64, bytes.len());
        self.duplicate_at = (!is_clean).then(|| now + DUPLICATE_AFTER);
        self.send_all(now, send);
    }

    /// When [`duplicate`](Self::duplicate) is due.
    pub fn duplicate_at(&self) -> Option<Time> {
        self.duplicate_at
    }

    /// Sends the last write's copies again, if they are still to be duplicated.
    pub fn duplicate(&mut self, now: Time, send: impl FnMut(Vec<u8>)) {
        if self.duplicate_at.take().is_some() {
            self.send_all(now, send);
        }
    }

    fn send_all(&mut self, now: Time, mut send: impl FnMut(Vec<u8>)) {
        if now >= self.second.0 {
            self.second = (now + Duration::from_secs(1), self.sent);
        }
        // Any second of the other end's overlaps at most two of these.
        let left = DATAGRAMS_PER_S_MAX / 2 - (self.sent - self.second.1);
        for (at, data) in self.bytes.chunks(DATA_MAX).take(left as usize).enumerate() {
            self.sent = self.sent.saturating_add(1);
            let offset = self.offset + (at * DATA_MAX) as u64;
            send(
                Header { number: self.sent, has_seen_loss: now < self.lossy_until, offset }
                    .with(data),
            );
        }
    }

    /// Notes that a copy of the other end's has arrived. One that has overtaken another counts as a loss.
    pub fn note_arrival(&mut self, now: Time, header: Header) {
        if header.number.saturating_sub(self.newest_received) > 1 {
            self.note_loss(now);
        }
        self.newest_received = self.newest_received.max(header.number);
        self.other_end_has_seen_loss = header.has_seen_loss;
    }

    /// Notes that a packet was lost on this path.
    pub fn note_loss(&mut self, now: Time) {
        self.lossy_until = now + LOSSY_FOR;
    }
}

/// Makes one stream of the WebSocket's and its copies.
#[derive(Default)]
pub struct Merger {
    unread: VecDeque<u8>,
    /// Where `unread` ends in the stream.
    merged_len: u64,
    reliable_len: u64,
    /// The copies that begin beyond that, earliest first.
    early: Vec<(u64, Vec<u8>)>,
}

impl Merger {
    /// Takes the WebSocket's next bytes.
    pub fn push_reliable(&mut self, bytes: &[u8]) {
        self.extend(self.reliable_len, bytes);
        self.reliable_len += bytes.len() as u64;
        self.merge_early();
    }

    /// Takes a copy, unless it ends more than `lead_max` bytes ahead of the WebSocket.
    pub fn push_copy(&mut self, offset: u64, data: &[u8], lead_max: u64) {
        let Some(end) = offset.checked_add(data.len() as u64) else { return };
        if end > self.merged_len && end - self.reliable_len <= lead_max {
            let at = self.early.partition_point(|it| it.0 <= offset);
            // A duplicate must not take another's place.
            if self.early[..at].last().is_none_or(|it| it.0 + (it.1.len() as u64) < end) {
                self.early.insert(at, (offset, data.into()));
            }
            self.merge_early();
            self.early.truncate(EARLY_MAX);
        }
    }

    fn merge_early(&mut self) {
        while self.early.first().is_some_and(|it| it.0 <= self.merged_len) {
            let (offset, data) = self.early.remove(0);
            self.extend(offset, &data);
        }
    }

    fn extend(&mut self, offset: u64, data: &[u8]) {
        let known = (self.merged_len - offset).min(data.len() as u64);
        self.unread.extend(&data[known as usize..]);
        self.merged_len += data.len() as u64 - known;
    }

    /// How many bytes wait to be read.
    pub fn unread_len(&self) -> usize {
        self.unread.len()
    }

    /// Moves as many of the next bytes to `buffer` as fit, and returns how many there were.
    pub fn read(&mut self, buffer: &mut [u8]) -> usize {
        let len = buffer.len().min(self.unread.len());
        self.unread.read_exact(&mut buffer[..len]).map_or(0, |()| len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(33);

    fn at(turn: u32) -> Time {
        Time::ZERO + PERIOD * turn
    }

    /// The offset and length of each copy that a write and its duplicate make.
    fn copies(copier: &mut Copier, now: Time, offset: u64, len: usize) -> Vec<(u64, usize)> {
        let mut sent = Vec::new();
        copier.write(now, offset, &vec![0; len], |it| sent.push(it));
        copier.duplicate(now, |it| sent.push(it));
        let parsed = sent.iter().map(|it| Header::parse(it).unwrap());
        parsed.map(|(header, data)| (header.offset, data.len())).collect()
    }

    /// A copier that has made 301 writes of 10 bytes, and their copies.
    fn proved_clean() -> (Copier, Vec<Vec<(u64, usize)>>) {
        let mut copier = Copier::default();
        let each = (0..=300).map(|turn| copies(&mut copier, at(turn), u64::from(turn) * 10, 10));
        let each = each.collect();
        (copier, each)
    }

    #[test]
    fn a_clean_path_gets_a_copy_a_second_and_a_lossy_one_repeats_and_duplicates() {
        let (mut copier, each) = proved_clean();
        assert_eq!((&*each[1], &*each[255]), (&[(0, 20); 2][..], &[(2540, 20); 2][..]));
        assert_eq!(each[256..].concat(), [(2860, 10)]);
        copier.note_loss(at(300));
        assert_eq!(copies(&mut copier, at(301), 3010, 10), [(3010, 10); 2]);
        assert_eq!(copies(&mut copier, at(301), 3020, 10), [(3010, 20); 2]);
        assert_eq!(copies(&mut copier, at(302), 9000, 10), [(9000, 10); 2]);
        let large = [(9010, DATA_MAX), (9010 + DATA_MAX as u64, 1)];
        assert_eq!(copies(&mut copier, at(303), 9010, DATA_MAX + 1), [large, large].concat());
        assert_eq!(copies(&mut copier, at(304), 10_111, COPIED_BYTES_MAX + 1), []);
    }

    #[test]
    fn a_gap_a_word_from_the_other_end_or_an_idle_time_ends_a_clean_spell() {
        for (number, has_seen_loss, turn, count) in
            [(1, false, 301, 0), (2, false, 301, 2), (1, true, 301, 2), (1, false, 400, 2)]
        {
            let (mut copier, _) = proved_clean();
            copier.note_arrival(at(300), Header { number, has_seen_loss, offset: 0 });
            assert_eq!(copies(&mut copier, at(turn), 3010, 10).len(), count);
        }
    }

    #[test]
    fn no_burst_of_writes_gets_a_session_closed() {
        let mut copier = Copier::default();
        copier.note_loss(at(0));
        let burst =
            (0..2000).map(|count| copies(&mut copier, at(count / 100), count.into(), 1).len());
        assert_eq!(burst.sum::<usize>(), DATAGRAMS_PER_S_MAX as usize / 2);
    }

    #[test]
    fn the_stream_is_the_same_whichever_copies_come_and_in_whatever_order() {
        for seed in 0..100 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut copier, mut merger) = (Copier::default(), Merger::default());
            let (mut written, mut read, mut under_way) = (Vec::new(), Vec::new(), Vec::new());
            let (mut reliable_len, mut times_ahead, mut buffer) = (0, 0, [0; 4096]);
            for step in 0..600 {
                let (now, offset) = (at(step), written.len());
                let len = if rng.u8(..20) == 0 { rng.usize(1..4000) } else { rng.usize(1..100) };
                written.extend((0..if step < 500 { len } else { 0 }).map(|_| rng.u8(..)));
                copier.note_loss(now);
                if rng.u8(..30) > 0 {
                    copier.write(now, offset as u64, &written[offset..], |it| under_way.push(it));
                }
                if rng.bool() {
                    copier.duplicate(now, |it| under_way.push(it));
                }
                rng.shuffle(&mut under_way);
                for datagram in under_way.split_off(rng.usize(..=under_way.len())) {
                    let (header, data) = Header::parse(&datagram).unwrap();
                    if rng.u8(..10) > 0 {
                        merger.push_copy(header.offset, data, 16 << 10);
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

    /// The 99th percentile of how long a turn takes, in ms, on a path of 40 to 50 ms that loses 5%.
    fn p99_ms(has_copies: bool) -> usize {
        const TURNS: usize = 9000;
        let (mut rng, ms) =
            (fastrand::Rng::with_seed(1), |it: usize| Time::from_nanos(it as u64 * 1_000_000));
        let (mut copier, mut merger) = (Copier::default(), Merger::default());
        let (mut due, mut waits, mut tcp_free) = (vec![Vec::new(); 34 * TURNS], Vec::new(), 0);
        for now in 0..due.len() {
            let mut sent = Vec::new();
            if now % 33 == 0 && now / 33 < TURNS {
                // TCP sends a lost packet again after a round trip and more, and all later ones wait.
                tcp_free = tcp_free.max(now + if rng.u8(..20) == 0 { 200 } else { 45 });
                due[tcp_free].push(None);
                copier.write(ms(now), now as u64 / 33, &[0], |it| sent.push(it));
            }
            if copier.duplicate_at() == Some(ms(now)) {
                copier.duplicate(ms(now), |it| sent.push(it));
            }
            for datagram in sent.into_iter().filter(|_| has_copies) {
                match rng.u8(..20) {
                    0 => copier.note_loss(ms(now)),
                    _ => due[now + rng.usize(40..=50)].push(Some(datagram)),
                }
            }
            for arrival in std::mem::take(&mut due[now]) {
                match arrival.as_deref().and_then(Header::parse) {
                    Some((header, data)) => merger.push_copy(header.offset, data, u64::MAX),
                    None => merger.push_reliable(&[0]),
                }
            }
            while merger.read(&mut [0]) > 0 {
                waits.push(now - 33 * waits.len());
            }
        }
        assert_eq!(waits.len(), TURNS);
        *waits.select_nth_unstable(TURNS * 99 / 100).1
    }

    #[test]
    fn with_copies_a_lossy_path_is_within_a_fifth_of_one_that_loses_nothing() {
        assert!(p99_ms(true) <= 60, "{}", p99_ms(true));
        assert_eq!(p99_ms(false), 200);
    }

    #[test]
    fn copies_get_only_so_far_ahead_and_only_so_many_wait() {
        let mut merger = Merger::default();
        for offset in [0, 1000, 2000, u64::MAX - 1000, u64::MAX] {
            merger.push_copy(offset, &[0; 1000], 2999);
        }
        assert_eq!(merger.unread_len(), 2000);
        merger.push_reliable(&[0]);
        merger.push_copy(2000, &[0; 1000], 2999);
        assert_eq!(merger.unread_len(), 3000);
        for offset in (3001..4000).rev().flat_map(|it| [it; 2]) {
            merger.push_copy(offset, &[0], u64::MAX);
        }
        merger.push_copy(3000, &[0], u64::MAX);
        assert_eq!(merger.unread_len(), 3001 + EARLY_MAX);
    }
}
