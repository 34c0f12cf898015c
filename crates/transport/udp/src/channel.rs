//! One end of an open connection: a sender, a receiver, and the rules for when to send a packet. It
//! is the same code at both ends, and knows nothing of keys or addresses.

use crate::Closed;
use crate::receiver::Receiver;
use crate::sender::{PathFlags, Plan, Sender};
use crate::wire::{
    Body, LAST, LOSSY, OVERHEAD_MAX, PACKET_MAX, RANGE_LEN_MAX, StreamHeader, URGENT,
};
use ironfield_protocol::{Time, frame};
use std::time::Duration;

/// A connection ends when nothing has been received for this long.
const SILENCE_MAX: Duration = Duration::from_secs(15);

/// How long a closed connection may go on delivering what was written to it.
const LINGER_MAX: Duration = Duration::from_secs(30);

/// A client that has sent nothing for this long sends an empty packet, so that neither a NAT nor
/// the server forgets it.
const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(3);

/// A skipped packet counts as lost if it has not arrived this long after its successor.
const REORDERING_MAX: Duration = Duration::from_millis(60);

/// How long a path counts as lossy after one lost packet. At 1% loss a player misses a packet about
/// every ten seconds.
const LOSSY_FOR: Duration = Duration::from_secs(60);

/// Duplicates are sent only if the round trip is at least this long. On a shorter path a
/// retransmission is just as quick, and loss usually means an overloaded machine, which more
/// packets would make worse.
const DUPLICATES_FROM: Duration = Duration::from_millis(10);

/// This many packets at the start ask for an immediate acknowledgement. They carry the hello and
/// its answer, and no later turn would reveal their loss.
const HURRIED_PACKETS: u32 = 2;

/// Which end of a connection a channel is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The end that dialled.
    Client,
    /// The end that accepted.
    Server,
}

impl Side {
    /// How many unread bytes this end accepts. A client's window fits its socket's default buffer,
    /// and allows 1.2 MB/s at a round trip of 80 ms. A server's holds two chunks of a snapshot.
    fn window(self) -> usize {
        if self == Side::Client { 96 << 10 } else { 32 << 10 }
    }

    /// How long this end may delay an acknowledgement. That is long enough for it to ride on a
    /// client's next input or hash report, or on a server's next turn.
    fn ack_delay(self) -> Duration {
        Duration::from_millis(if self == Side::Client { 1000 } else { 120 })
    }
}

/// One end of the reliable byte stream, below the encryption.
pub struct Channel {
    side: Side,
    sender: Sender,
    receiver: Receiver,
    /// The highest packet number received, and when.
    newest: (u32, Time),
    /// When a packet was last sent.
    last_sent: Time,
    /// When an acknowledgement must be sent, even in a packet of its own.
    ack_at: Time,
    /// A packet number that was skipped, and when it will count as lost.
    missing: Option<(u32, Time)>,
    lossy_until: Time,
    other_end_lossy: bool,
    /// When a closing end stops waiting for its last bytes to arrive. It is `NEVER` until this end
    /// closes.
    linger_until: Time,
    closed: Option<Closed>,
}

impl Channel {
    /// Creates a channel, with `round_trip` as its first estimate of the round-trip time.
    pub fn new(now: Time, side: Side, round_trip: Duration) -> Channel {
        let other = if side == Side::Client { Side::Server } else { Side::Client };
        Channel {
            side,
            sender: Sender::new(other.window(), other.ack_delay(), round_trip),
            receiver: Receiver::new(side.window()),
            newest: (0, now),
            last_sent: now,
            // The server opens the connection only when the client has used its keys.
            ack_at: if side == Side::Client { now } else { Time::NEVER },
            missing: None,
            lossy_until: Time::ZERO,
            other_end_lossy: false,
            linger_until: Time::NEVER,
            closed: None,
        }
    }

    /// Why the connection is over, or `None` while it is open.
    pub fn closed(&self) -> Option<Closed> {
        self.closed
    }

    /// Ends the connection at once, unless it has already ended.
    pub fn fail(&mut self, why: Closed) {
        self.closed.get_or_insert(why);
    }

    /// Ends the connection once all that was written has arrived.
    pub fn close(&mut self, now: Time) {
        self.linger_until = self.linger_until.min(now + LINGER_MAX);
    }

    /// Ends the connection with the next packet, or the one after if there are new bytes to send.
    pub fn abort(&mut self, now: Time) {
        self.linger_until = now;
    }

    /// Queues as much of `bytes` as there is room for, and returns how much that was.
    pub fn write(&mut self, bytes: &[u8]) -> usize {
        self.sender.write(bytes)
    }

    /// Whether more bytes are waiting to be sent. If none are, `transmit` need not be called again
    /// until the deadline.
    pub fn has_more(&self) -> bool {
        self.sender.has_more()
    }

    /// How many more bytes `write` would take.
    pub fn room(&self) -> usize {
        self.sender.room()
    }

    /// The bytes that have arrived in order and have not been consumed.
    pub fn readable(&self) -> &[u8] {
        self.receiver.readable()
    }

    /// Discards the first `len` readable bytes.
    pub fn consume(&mut self, len: usize) {
        self.receiver.consume(len);
        if self.receiver.has_new_room() {
            self.ack_at = Time::ZERO;
        }
    }

    /// The smoothed round-trip time.
    pub fn round_trip(&self) -> Duration {
        self.sender.round_trip.smoothed
    }

    /// Notes that an end has a new address, so that packets in flight have probably been lost.
    pub fn moved(&mut self, same_network: bool) {
        self.sender.start_over(same_network);
        self.ack_at = Time::ZERO;
    }

    /// Notes that the authenticated packet `number` has arrived, and returns whether it is the
    /// newest so far.
    pub fn note_arrival(&mut self, now: Time, number: u32) -> bool {
        match self.missing.take() {
            Some((missing, _)) if missing == number => {}
            Some((_, lost_at)) if lost_at <= now => self.lossy_until = now + LOSSY_FOR,
            still_missing => self.missing = still_missing,
        }
        if number <= self.newest.0 {
            return false;
        }
        if number - self.newest.0 > 1 {
            self.missing.get_or_insert((number - 1, now + REORDERING_MAX));
        }
        self.newest = (number, now);
        true
    }

    /// Handles the header and the data that were in authenticated packet `number`.
    pub fn receive(&mut self, now: Time, number: u32, header: &StreamHeader, data: &[u8]) {
        if self.closed.is_none()
            && let Err(why) = self.try_receive(now, number, header, data)
        {
            self.fail(why);
        }
    }

    fn try_receive(
        &mut self,
        now: Time,
        number: u32,
        header: &StreamHeader,
        data: &[u8],
    ) -> Result<(), Closed> {
        if self.note_arrival(now, number) {
            self.other_end_lossy = header.flags & LOSSY != 0;
            self.sender.acknowledged(now, &header.ack)?;
        }
        let had_gap = self.receiver.has_gap();
        self.receiver.insert(header.offset, data)?;
        if header.flags & URGENT != 0 || !data.is_empty() && (had_gap || self.receiver.has_gap()) {
            self.ack_at = Time::ZERO;
        } else if !data.is_empty() {
            self.ack_at = self.ack_at.min(now + self.side.ack_delay());
        }
        if header.flags & LAST != 0 { Err(Closed::Finished) } else { Ok(()) }
    }

    fn keep_alive_at(&self) -> Time {
        match self.side {
            Side::Server => Time::NEVER,
            // The packet that completes the handshake may have been lost, so it is repeated until
            // the server has been heard.
            Side::Client if self.newest.0 == 0 => self.last_sent + self.sender.round_trip.timeout(),
            Side::Client => self.last_sent + KEEP_ALIVE_AFTER,
        }
    }

    /// When [`transmit`](Self::transmit) is next needed, if it has just returned false.
    pub fn deadline(&self) -> Time {
        if self.closed.is_some() {
            return Time::NEVER;
        }
        let ending = self.linger_until.min(self.newest.1 + SILENCE_MAX);
        self.sender.deadline().min(self.ack_at).min(self.keep_alive_at()).min(ending)
    }

    /// Replaces `plain` with the plaintext of packet `number`. Returns false if there is no reason
    /// to send one.
    pub fn transmit(&mut self, now: Time, number: u32, plain: &mut Vec<u8>) -> bool {
        if now >= self.newest.1 + SILENCE_MAX {
            self.fail(Closed::TimedOut);
        }
        if self.closed.is_some() {
            return false;
        }
        let room = (PACKET_MAX - OVERHEAD_MAX - self.receiver.range_count() * RANGE_LEN_MAX) as u64;
        let (closing, lossy) = (self.linger_until != Time::NEVER, now < self.lossy_until);
        let far = self.sender.round_trip.least >= DUPLICATES_FROM;
        let hurry = closing || number <= HURRIED_PACKETS;
        let path = PathFlags { lossy: far && (lossy || self.other_end_lossy), hurry };

        let mut flags = if lossy { LOSSY } else { 0 };
        let plan = match self.sender.plan(now, number, room, path) {
            Some(plan) => plan,
            None if closing && (self.sender.is_drained() || now >= self.linger_until) => {
                self.fail(Closed::Finished);
                flags |= LAST;
                Plan { bytes: self.sender.tail(room), urgent: false }
            }
            None if now >= self.keep_alive_at() => {
                Plan { bytes: self.sender.tail(0), urgent: true }
            }
            None if now >= self.ack_at => Plan {
                bytes: self.sender.tail(0),
                urgent: number == 1 && self.side == Side::Client,
            },
            None => return false,
        };
        flags |= if plan.urgent { URGENT } else { 0 };
        let delay_ms = (now - self.newest.1).as_millis().try_into().unwrap_or(u16::MAX);
        let ack = self.receiver.acknowledge(self.newest.0, delay_ms);
        (self.last_sent, self.ack_at) = (now, Time::NEVER);
        plain.clear();
        frame::put_value(
            plain,
            &Body::Stream(StreamHeader { flags, ack, offset: plan.bytes.start }),
        );
        self.sender.copy(plan.bytes, plain);
        true
    }
}
