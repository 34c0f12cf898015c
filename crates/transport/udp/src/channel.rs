//! One end of an open connection: a sender, a receiver, and the rules for when to send a packet. It
//! is the same code at both ends, and knows nothing of keys or addresses.

use crate::Closed;
use crate::lean::{self, BriefAck, Kind, Lean};
use crate::loss::{LossCounter, Losses};
use crate::overdue::Pace;
use crate::parity;
use crate::receiver::Receiver;
use crate::redundancy::{PathHistory, ROUND_TRIP_MIN, Supply};
use crate::sender::{Plan, Sender};
use crate::wire::{
    Body, CONGESTED, Form, LAST, LOSSY, OVERHEAD_MAX, PACKET_MAX, RANGE_LEN_MAX, READS_LEAN,
    SHORT_AHEAD_MAX, StreamHeader, URGENT, WIDE,
};
use ironfield_protocol::{Time, frame};
use std::ops::Range;
use std::time::Duration;

/// A connection ends when nothing has been received for this long.
const SILENCE_MAX: Duration = Duration::from_secs(15);

/// A server is silent once nothing has come from it for this long. That is over a period at the usual rate.
const SILENT_AFTER: Duration = Duration::from_millis(150);

/// How long a closed connection may go on delivering what was written to it.
const LINGER_MAX: Duration = Duration::from_secs(30);

/// A client that has sent or heard nothing for this long asks for an acknowledgement, so that
/// neither a NAT nor the server forgets it. A standby's pings come a little more often, and so make
/// this unnecessary.
const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(11);

/// How often a client asks again while it hears nothing.
const KEEP_ALIVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// An end is unheard once its bytes have waited this long and three round trips for an
/// acknowledgement, if the other end's packets were still coming when half of this had passed.
const UNHEARD_AFTER: Duration = Duration::from_secs(1);

/// This many packets at the start ask for an immediate acknowledgement. They carry the hello and
/// its answer, and no later turn would reveal their loss.
const HURRIED_PACKETS: u32 = 2;

/// The most bytes beyond those read that a server keeps from a client which it has not answered, or
/// has closed. That is plenty for a hello. One byte at the far end of the whole window would make
/// the server allocate all of it, for anybody who can finish a handshake.
const STRANGER_BYTES_MAX: usize = 2048;

/// A server's window for a client that uploads. That allows an upload 1 MB/s at a round trip of
/// 250 ms. A window takes memory only while bytes wait in it.
const WIDE_WINDOW: usize = 256 << 10;

/// Which end of a connection a channel is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The end that dialled.
    Client,
    /// The end that accepted.
    Server,
}

impl Side {
    /// How many unread bytes this end accepts at first. A client's window fits its socket's default buffer,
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

/// A packet that a channel has decided to send.
pub(crate) struct Draft {
    pub form: Form,
    front: Front,
    bytes: Range<u64>,
    parity_len: Option<u16>,
}

/// What precedes the data in a packet's plaintext.
enum Front {
    Nothing,
    BriefAck(BriefAck),
    /// How much longer than its parity a span is.
    Excess(u8),
    Body(Body),
}

/// One end of the reliable byte stream, below the encryption.
pub struct Channel {
    side: Side,
    sender: Sender,
    receiver: Receiver,
    /// The highest packet number received, and when.
    newest: (u32, Time),
    /// The highest packet whose data had a known place in the stream, and where that data ended.
    placed: (u32, u64),
    /// When more of the stream last arrived in order.
    advanced_at: Time,
    /// When a packet was last sent.
    last_sent: Time,
    /// When an acknowledgement must be sent, even in a packet of its own.
    ack_at: Time,
    /// Only a client on a long path has one.
    pace: Option<Box<Pace>>,
    path: PathHistory,
    losses: LossCounter,
    /// The flags of the last full header that was sent, apart from those about that packet alone.
    announced_flags: u8,
    /// When a closing end stops waiting for its last bytes to arrive. It is `NEVER` until this end
    /// closes.
    linger_until: Time,
    is_dismissed: bool,
    /// Whether the client reads lean packets, as far as this end knows.
    reads_lean: bool,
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
            placed: (0, 0),
            advanced_at: now,
            last_sent: now,
            // The server opens the connection only when the client has used its keys.
            ack_at: if side == Side::Client { now } else { Time::NEVER },
            pace: (side == Side::Client && round_trip >= ROUND_TRIP_MIN).then(Box::default),
            path: PathHistory::default(),
            losses: LossCounter::default(),
            announced_flags: 0,
            linger_until: Time::NEVER,
            is_dismissed: false,
            reads_lean: side == Side::Client,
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

    /// Notes that the client has been told to go, which it may never read.
    pub(crate) fn dismiss(&mut self) {
        self.is_dismissed = true;
    }

    /// Makes a client ask for no more lean packets.
    pub(crate) fn refuse_lean(&mut self) {
        if std::mem::take(&mut self.reads_lean) {
            self.ack_at = Time::ZERO;
        }
    }

    /// Whether a server's write of `len` bytes would as a rule leave in a lean packet.
    pub(crate) fn is_lean(&self, len: usize) -> bool {
        self.reads_lean && len as u64 <= lean::DATA_MAX
    }

    /// Every byte before this offset has arrived.
    pub(crate) fn through(&self) -> u64 {
        self.receiver.through()
    }

    /// Widens a server's window, for good. Its next packet tells the client.
    pub fn widen(&mut self) {
        self.receiver.widen(WIDE_WINDOW);
    }

    pub(crate) fn unacknowledged(&self) -> usize {
        self.sender.unacknowledged()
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

    /// Starts to load the buffers that a write and its packet will touch.
    pub fn prefetch_for_sending(&self) {
        self.sender.prefetch_for_sending();
    }

    /// Starts to load the buffers that an incoming packet will touch.
    pub fn prefetch_for_receiving(&self) {
        self.sender.prefetch_for_acknowledgement();
        // A server's bytes are nearly always taken from their packet.
        if self.side == Side::Client {
            self.receiver.prefetch();
        }
    }

    /// How many more bytes `write` would take.
    pub fn room(&self) -> usize {
        self.sender.room()
    }

    /// The bytes that have arrived in order and have not been consumed.
    pub fn readable(&self) -> &[u8] {
        self.receiver.readable()
    }

    /// Discards the first `len` readable bytes. Returns whether the other end is to be told at once.
    pub fn consume(&mut self, len: usize) -> bool {
        // A server seldom needs the buffer after the hello, since bytes are taken from their packets.
        self.receiver.consume(len, if self.side == Side::Client { parity::SPAN_MAX } else { 0 });
        if self.receiver.has_new_room() {
            self.ack_at = Time::ZERO;
        }
        self.ack_at == Time::ZERO
    }

    /// The smoothed round-trip time.
    pub fn round_trip(&self) -> Duration {
        self.sender.round_trip.smoothed()
    }

    pub(crate) fn packets_and_losses(&self) -> (u32, u16) {
        self.losses.totals(self.newest.0)
    }

    /// From when the other end, though it is heard, should be taken not to hear this one.
    pub fn unheard_from(&self) -> Time {
        let since = self.sender.waiting_since;
        let was_heard = self.newest.1 >= since + UNHEARD_AFTER / 2;
        if was_heard { since + UNHEARD_AFTER + self.round_trip() * 3 } else { Time::NEVER }
    }

    /// Whether the server is congested, as far as this end knows.
    pub fn is_congested(&self) -> bool {
        self.path.is_congested()
    }

    pub(crate) fn set_supply(&mut self, now: Time, supply: Supply) {
        self.path.set_supply(now, supply);
    }

    /// Whether this is a server's end that has not answered its client, has dismissed it or has closed.
    pub(crate) fn is_with_a_stranger(&self) -> bool {
        let is_served = self.sender.has_written() && self.linger_until == Time::NEVER;
        self.side == Side::Server && (!is_served || self.is_dismissed)
    }

    /// Notes that an end has a new address, so that packets in flight have probably been lost.
    pub fn moved(&mut self, same_network: bool) {
        self.sender.start_over(same_network);
        self.ack_at = Time::ZERO;
    }

    /// Notes that the authenticated packet `number` has arrived.
    pub(crate) fn note_arrival(&mut self, now: Time, number: u32) -> Losses {
        self.path.on_arrival(now, number, self.newest.0);
        let inbound = self.losses.on_arrival(now, number, self.newest.0);
        self.path.note_losses(inbound);
        if number > self.newest.0 {
            self.newest = (number, now);
            self.sender.end_rest(now);
        }
        Losses { inbound, ..Losses::default() }
    }

    /// Handles the plaintext of the authenticated lean packet `number`.
    pub fn receive_lean(&mut self, now: Time, number: u32, lean: Lean, plain: &[u8]) {
        let placed = self.placed;
        let known = lean.offset.or((number.checked_sub(1) == Some(placed.0)).then_some(placed.1));
        let offset = known.unwrap_or(0);
        let (body, data) = match (lean.kind, plain.split_first_chunk()) {
            (Kind::Data, _) => (Body::Data { offset }, plain),
            (Kind::Acknowledging, Some((&brief, data))) => {
                let (flags, ack) = (BriefAck(brief).flags(), self.sender.expand(BriefAck(brief)));
                (Body::Stream(StreamHeader { flags, ack, offset }), data)
            }
            (Kind::Parity, _) if let [more, parity @ ..] = plain => {
                (Body::Parity { offset, len: parity.len() as u16 + u16::from(*more) }, parity)
            }
            _ => return self.fail(Closed::Violation),
        };
        self.receive(now, number, &body, if known.is_some() { data } else { &[] });
        if known.is_none() {
            // The packet before is missing, so this one's data will come again with the repair of that.
            (self.placed, self.ack_at) = (placed, Time::ZERO);
        }
    }

    /// Handles the body and the data that were in authenticated packet `number`. The caller deals
    /// with challenges and responses, so one that gets here was sent in the wrong direction.
    pub fn receive(&mut self, now: Time, number: u32, body: &Body, data: &[u8]) {
        self.receive_and_offer(now, number, body, data, |_| false);
    }

    /// The same. Bytes that are the next to be read are not kept if `offer` takes them.
    pub(crate) fn receive_and_offer(
        &mut self,
        now: Time,
        number: u32,
        body: &Body,
        data: &[u8],
        offer: impl FnOnce(&[u8]) -> bool,
    ) -> Losses {
        if self.closed.is_some() {
            return Losses::default();
        }
        let is_newest = number > self.newest.0;
        let mut losses = self.note_arrival(now, number);
        let through = self.receiver.through();
        if let Body::Stream(StreamHeader { offset, .. }) | Body::Data { offset } = body {
            self.placed = self.placed.max((number, offset.saturating_add(data.len() as u64)));
        }
        let outcome = match body {
            Body::Stream(header) if is_newest => self
                .on_report(now, header, &mut losses)
                .and_then(|()| self.on_stream(now, header, data, offer)),
            Body::Stream(header) => self.on_stream(now, header, data, offer),
            Body::Data { offset } => self.on_data(now, *offset, data, offer),
            Body::Parity { offset, len } if self.side == Side::Client => {
                self.on_parity(now, *offset, *len, data)
            }
            Body::Parity { .. } | Body::Challenge(_) | Body::Response(_) => Err(Closed::Violation),
        };
        if self.receiver.through() > through {
            self.advanced_at = now;
            self.pace.iter_mut().for_each(|it| it.on_data(now));
        }
        if let Err(why) = outcome {
            self.fail(why);
        }
        losses
    }

    /// Acts on what the newest header says of the other end.
    fn on_report(
        &mut self,
        now: Time,
        header: &StreamHeader,
        losses: &mut Losses,
    ) -> Result<(), Closed> {
        self.path.on_report(header.flags & LOSSY != 0);
        if self.side == Side::Client && header.flags & WIDE != 0 {
            self.sender.widen(WIDE_WINDOW);
        }
        self.sender.acknowledged(now, &header.ack)?;
        match self.side {
            Side::Server => {
                self.reads_lean = header.flags & READS_LEAN != 0;
                losses.outbound = self.losses.on_report(now, header, &mut self.sender.round_trip);
                self.path.note_losses(losses.outbound);
                if !header.ack.ranges.is_empty() {
                    self.path.note_gap(now);
                }
                if !self.is_congested() {
                    self.sender.notice_overdue(now, &header.ack);
                }
            }
            Side::Client if header.flags & CONGESTED != 0 => self.set_supply(now, Supply::Short),
            Side::Client => self.set_supply(now, Supply::Spare),
        }
        Ok(())
    }

    fn on_stream(
        &mut self,
        now: Time,
        header: &StreamHeader,
        data: &[u8],
        offer: impl FnOnce(&[u8]) -> bool,
    ) -> Result<(), Closed> {
        self.on_data(now, header.offset, data, offer)?;
        if header.flags & URGENT != 0 {
            self.ack_at = Time::ZERO;
        }
        if header.flags & LAST != 0 { Err(Closed::Finished) } else { Ok(()) }
    }

    fn on_data(
        &mut self,
        now: Time,
        offset: u64,
        data: &[u8],
        offer: impl FnOnce(&[u8]) -> bool,
    ) -> Result<(), Closed> {
        let had_gap = self.receiver.has_gap();
        if self.is_with_a_stranger() {
            self.receiver.insert(offset, data, STRANGER_BYTES_MAX)?;
        } else if !self.receiver.pass_on(offset, data, offer) {
            self.receiver.insert(offset, data, usize::MAX)?;
        }
        if !data.is_empty() {
            let is_urgent = had_gap || self.receiver.has_gap() || self.receiver.has_new_room();
            let due = if is_urgent { Time::ZERO } else { now + self.side.ack_delay() };
            self.ack_at = self.ack_at.min(due);
        }
        Ok(())
    }

    fn on_parity(&mut self, now: Time, offset: u64, len: u16, parity: &[u8]) -> Result<(), Closed> {
        let had_gap = self.receiver.has_gap();
        self.receiver.repair(offset, len, parity)?;
        let is_urgent = had_gap || self.receiver.through() < offset + u64::from(len);
        self.ack_at =
            self.ack_at.min(if is_urgent { Time::ZERO } else { now + self.side.ack_delay() });
        Ok(())
    }

    /// When a client tells its server that a turn has not come.
    fn overdue_at(&self) -> Time {
        let is_of_use = || !self.is_congested() && self.sender.round_trip.least() >= ROUND_TRIP_MIN;
        self.pace.as_ref().filter(|_| is_of_use()).map_or(Time::NEVER, |it| it.overdue_at())
    }

    fn keep_alive_at(&self) -> Time {
        match self.side {
            Side::Server => Time::NEVER,
            // The packet that completes the handshake may have been lost, so it is repeated until
            // the server has been heard.
            Side::Client if self.newest.0 == 0 => {
                self.last_sent + Duration::from_nanos(self.sender.round_trip.timeout_ns())
            }
            Side::Client => {
                let quiet_since = self.last_sent.min(self.newest.1);
                (quiet_since + KEEP_ALIVE_AFTER).max(self.last_sent + KEEP_ALIVE_AGAIN_AFTER)
            }
        }
    }

    /// When [`transmit`](Self::transmit) is next needed, if it has just returned `None`.
    pub fn deadline(&self) -> Time {
        if self.closed.is_some() {
            return Time::NEVER;
        }
        let ending = self.linger_until.min(self.newest.1 + SILENCE_MAX);
        let ack_at = self.ack_at.min(self.overdue_at());
        self.sender.deadline().min(ack_at).min(self.keep_alive_at()).min(ending)
    }

    /// Replaces `plain` with the plaintext of packet `number`, and returns the form of header that
    /// it needs. Returns `None` if there is no reason to send a packet.
    pub fn transmit(&mut self, now: Time, number: u32, plain: &mut Vec<u8>) -> Option<Form> {
        let draft = self.draft(now, number)?;
        plain.clear();
        self.put(&draft, plain);
        Some(draft.form)
    }

    /// Returns true if there is surely no packet `number` to send before the deadline, and no need to ask for one.
    pub(crate) fn comes_to_rest(&mut self, now: Time, number: u32) -> bool {
        let is_open = self.closed.is_none() && self.linger_until == Time::NEVER;
        is_open && self.sender.comes_to_rest(number) && now < self.deadline()
    }

    /// Decides on packet `number`, which must then be sent.
    #[inline]
    pub(crate) fn draft(&mut self, now: Time, number: u32) -> Option<Draft> {
        if now >= self.newest.1 + SILENCE_MAX {
            self.fail(Closed::TimedOut);
        }
        if self.closed.is_some() {
            return None;
        }
        if now >= self.overdue_at()
            && let Some(pace) = &mut self.pace
        {
            pace.on_reported(now, self.path.has_missed_a_packet(now));
            self.ack_at = Time::ZERO;
        }
        let plan = self.plan(now, number)?;
        if plan.has_new_bytes {
            self.path.on_new_bytes_sent(now);
        }
        let (front, form) = self.front(now, number, &plan);
        self.last_sent = now;
        Some(Draft { form, front, bytes: plan.bytes, parity_len: plan.parity_len })
    }

    /// Appends the plaintext of the last draft to `out`.
    #[inline]
    pub(crate) fn put(&self, draft: &Draft, out: &mut Vec<u8>) {
        match &draft.front {
            Front::Nothing => {}
            Front::BriefAck(brief) => out.extend_from_slice(&brief.0),
            Front::Excess(excess) => out.push(*excess),
            Front::Body(body) => frame::put_value(out, body),
        }
        match draft.parity_len {
            None => self.sender.copy(draft.bytes.clone(), out),
            Some(len) => self.sender.put_parity(draft.bytes.clone(), len.into(), out),
        }
    }

    /// Chooses what packet `number` carries. If that is the last packet, the channel closes.
    fn plan(&mut self, now: Time, number: u32) -> Option<Plan> {
        let room = (PACKET_MAX - OVERHEAD_MAX - self.receiver.range_count() * RANGE_LEN_MAX) as u64;
        let is_closing = self.linger_until != Time::NEVER;
        let redundancy =
            self.path.redundancy(now, self.side, self.sender.round_trip.least(), self.reads_lean);
        let hurry = is_closing || number <= HURRIED_PACKETS;
        if let Some(plan) = self.sender.plan(now, number, room, redundancy, hurry) {
            if now >= self.newest.1 + SILENT_AFTER && self.side == Side::Client {
                self.sender.rest(now);
            }
            Some(plan)
        } else if is_closing && (self.sender.is_drained() || now >= self.linger_until) {
            self.fail(Closed::Finished);
            Some(Plan::again(self.sender.tail(room), false))
        } else if now >= self.keep_alive_at() {
            Some(Plan::again(self.sender.tail(0), true))
        } else if now >= self.ack_at {
            Some(Plan::again(self.sender.tail(0), number == 1 && self.side == Side::Client))
        } else {
            None
        }
    }

    /// Builds what precedes the data of `plan`. It leaves out the flags and the acknowledgement if they would
    /// tell the other end nothing new.
    fn front(&mut self, now: Time, number: u32, plan: &Plan) -> (Front, Form) {
        let flag = |flag, is_set| if is_set { flag } else { 0 };
        let of_this_side = match self.side {
            Side::Client => self.losses.flags() | flag(READS_LEAN, self.reads_lean),
            Side::Server => {
                flag(CONGESTED, self.is_congested())
                    | flag(WIDE, self.receiver.window() == WIDE_WINDOW)
            }
        };
        let lasting = of_this_side | flag(LOSSY, self.path.has_missed_a_packet(now));
        let flags = lasting | flag(URGENT, plan.urgent) | flag(LAST, self.closed.is_some());
        let (offset, len) = (plan.bytes.start, plan.bytes.end - plan.bytes.start);
        // Under congestion any one packet may well be lost, so each says so.
        let has_news =
            flags != self.announced_flags || self.ack_at != Time::NEVER || self.is_congested();
        let may_be_short =
            self.side == Side::Server && self.sender.packets_ahead(number) <= SHORT_AHEAD_MAX;
        // Retransmissions and probes are never lean, so they get through to a client that has given lean packets up.
        let may_be_lean = may_be_short
            && self.is_lean(plan.parity_len.map_or(len, Into::into) as usize)
            && self.sender.outstanding() < lean::OUTSTANDING_MAX
            && (plan.has_new_bytes || !plan.urgent);
        if let Some(parity_len) = plan.parity_len {
            return match u8::try_from(len - u64::from(parity_len)) {
                Ok(excess) if may_be_lean => {
                    (Front::Excess(excess), self.lean_form(number, Kind::Parity, plan))
                }
                _ => (
                    Front::Body(Body::Parity { offset, len: len as u16 }),
                    if may_be_short { Form::Short } else { Form::Full },
                ),
            };
        } else if may_be_lean && !has_news {
            return (Front::Nothing, self.lean_form(number, Kind::Data, plan));
        } else if may_be_short && !has_news {
            return (Front::Body(Body::Data { offset }), Form::Short);
        }
        // A client that asks for an acknowledgement may have more in flight than a brief one can express.
        let may_be_brief = may_be_lean && self.ack_at != Time::ZERO;
        let delay_ms = (now - self.newest.1).as_millis().try_into().unwrap_or(u16::MAX);
        let ack = self.receiver.acknowledge(self.newest.0, delay_ms);
        (self.announced_flags, self.ack_at) = (lasting, Time::NEVER);
        let header = StreamHeader { flags, ack, offset };
        match BriefAck::new(&header, now - self.advanced_at).filter(|_| may_be_brief) {
            Some(brief) => {
                (Front::BriefAck(brief), self.lean_form(number, Kind::Acknowledging, plan))
            }
            None => (Front::Body(Body::Stream(header)), Form::Full),
        }
    }

    /// Leaves the offset out if the client is all but sure to have had the packet before.
    fn lean_form(&mut self, number: u32, kind: Kind, plan: &Plan) -> Form {
        let follows =
            plan.follows && self.sender.packets_ahead(number) <= lean::FOLLOWING_AHEAD_MAX;
        if follows {
            self.sender.note_dependent(number);
        }
        Form::Lean(Lean { kind, offset: (!follows).then_some(plan.bytes.start) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_keeps_bytes_from_far_ahead_only_between_its_first_answer_and_its_close() {
        let now = Time::ZERO;
        let mut channel = Channel::new(now, Side::Server, Duration::from_millis(10));
        let mut number = 0;
        let mut keeps = |channel: &mut Channel, offset| {
            let before = channel.receiver.range_count();
            number += 1;
            channel.receive(now, number, &Body::Data { offset }, &[0]);
            channel.receiver.range_count() > before
        };
        assert!(keeps(&mut channel, 1000) && !keeps(&mut channel, 32_767));
        channel.write(b"welcome");
        assert!(keeps(&mut channel, 16_000));
        channel.close(now);
        assert!(!keeps(&mut channel, 32_767));
        assert_eq!(channel.closed(), None);
    }
}
