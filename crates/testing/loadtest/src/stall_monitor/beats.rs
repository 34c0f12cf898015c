//! Exchanges beats with the other stall monitors of the cell, to find silences and clocks' offsets.
//!
//! A beat is never answered. It carries the apparent delay of the last beat that came the other
//! way, and the two delays give the offset as in NTP.

use super::entry::{Entry, SILENCE};
use super::log::{Log, unix_us};
use serde::{Deserialize, Serialize};
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

/// A silence is measured from when the first missing beat was due.
const BEAT_EVERY: Duration = Duration::from_millis(50);
const FIRST_OFFSET_AFTER: Duration = Duration::from_secs(5);
const OFFSET_EVERY: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Beat {
    machine: u32,
    sent_unix_us: i64,
    /// The receiver's last beat arrived this long after it was sent, going by the two clocks.
    delay_us: Option<i64>,
}

#[derive(Default)]
struct Peer {
    machine: u32,
    /// When its next beat is due. A peer that has never been heard is not silent.
    due: Option<Instant>,
    is_lost: bool,
    delay_us: Option<i64>,
    /// The shortest round trip since an offset was last written, and the offset that it gave.
    best_us: Option<(i64, i64)>,
}

impl Peer {
    fn hear(&mut self, beat: &Beat, now: Instant, unix_us: i64, log: &Log) {
        if let Some(due) = self.due.filter(|&due| now > due + SILENCE) {
            log.add(Entry::Silence { peer: self.machine, from: log.ms(due), until: log.ms(now) });
        }
        let back = unix_us.saturating_sub(beat.sent_unix_us);
        let sample = |there: i64| (there.saturating_add(back), there.saturating_sub(back) / 2);
        self.best_us = self.best_us.into_iter().chain(beat.delay_us.map(sample)).min();
        (self.due, self.is_lost, self.delay_us) = (Some(now + BEAT_EVERY), false, Some(back));
    }

    fn check(&mut self, now: Instant, log: &Log) {
        if let Some(due) = self.due.filter(|&due| now > due + SILENCE && !self.is_lost) {
            self.is_lost = true;
            log.add(Entry::Lost { peer: self.machine, from: log.ms(due) });
        }
    }
}

pub fn exchange(machine: u32, socket: &UdpSocket, addresses: &[(u32, SocketAddr)], log: &Log) {
    let mut peers: Vec<_> =
        addresses.iter().map(|&(machine, _)| Peer { machine, ..Peer::default() }).collect();
    let (mut offsets_due, mut packet) = (log.began + FIRST_OFFSET_AFTER, [0; 32]);
    loop {
        let now = Instant::now();
        for (peer, (_, address)) in peers.iter_mut().zip(addresses) {
            let beat = Beat { machine, sent_unix_us: unix_us(), delay_us: peer.delay_us };
            let bytes =
                postcard::to_slice(&beat, &mut packet).expect("a beat has 26 bytes at most");
            // A send that fails or would block is a silence, which the peer records. Waiting for
            // one dead peer would silence this stall monitor to all the others.
            let _ = rustix::net::sendto(socket, bytes, rustix::net::SendFlags::DONTWAIT, address);
            peer.check(now, log);
            if let Some((_, us)) = peer.best_us.take_if(|_| now >= offsets_due) {
                log.add(Entry::Offset { peer: peer.machine, us });
            }
        }
        if now >= offsets_due {
            offsets_due = now + OFFSET_EVERY;
        }
        while wait_for_packet(socket, now + BEAT_EVERY) {
            let beat = socket.recv(&mut packet).map(|len| postcard::from_bytes(&packet[..len]));
            if let Ok(Ok::<Beat, _>(beat)) = beat {
                let sender = peers.iter_mut().filter(|peer| peer.machine == beat.machine);
                sender.for_each(|peer| peer.hear(&beat, Instant::now(), unix_us(), log));
            }
        }
    }
}

/// Returns whether a packet came before `deadline`.
fn wait_for_packet(socket: &UdpSocket, deadline: Instant) -> bool {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    let left = deadline.checked_duration_since(Instant::now());
    left.and_then(|left| Timespec::try_from(left).ok())
        .is_some_and(|left| poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&left)) == Ok(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_silent_from_its_missing_beat_and_the_quickest_beat_gives_its_offset() {
        let (sender, entries) = crossbeam_channel::unbounded();
        let log = Log { began: Instant::now(), entries: sender };
        let at = |ms| log.began + Duration::from_millis(ms);
        // The peer's clock is 7 ms ahead, and the path takes 1 ms unless a beat is held up.
        let beat = Beat { machine: 4, sent_unix_us: 7000, delay_us: Some(8000) };
        let mut peer = Peer { machine: 4, ..Peer::default() };
        peer.check(at(900), &log);
        peer.hear(&beat, at(1000), 31_000, &log);
        peer.hear(&beat, at(1250), 1000, &log);
        peer.check(at(1501), &log);
        peer.check(at(1550), &log);
        peer.hear(&beat, at(1600), 9000, &log);
        let silence = Entry::Silence { peer: 4, from: 1300, until: 1600 };
        assert!(entries.try_iter().eq([Entry::Lost { peer: 4, from: 1300 }, silence]));
        assert_eq!(peer.best_us, Some((2000, 7000)));
    }
}
