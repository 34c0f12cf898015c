//! The sending half of a stream. It decides which bytes go in the next packet.
//!
//! Bytes are sent for one of four reasons: they are new, they are known to be lost, they might be
//! lost because the path is lossy, or nothing has been acknowledged for too long (a probe).

use crate::Closed;
use crate::cadence::{BRISK_GAP_MAX, Cadence};
use crate::congestion::{RoundTrip, Window};
use crate::lean::BriefAck;
use crate::overdue::JITTER_MAX;
use crate::packet_size::PacketSize;
use crate::parity;
use crate::receiver::{BUFFER_KEPT, RANGES_MAX};
use crate::redundancy::{FollowUp, Redundancy, Repeat};
use crate::wire::{Ack, OVERHEAD_MAX, PACKET_MAX};
use ironfield_prefetch as prefetch;
use ironfield_protocol::Time;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// The most bytes that a packet may hold if it repeats earlier ones. With more than this
/// unacknowledged, the sender also asks for immediate acknowledgements.
const REPEAT_MAX: u64 = parity::SPAN_MAX as u64;

/// How long after a packet its duplicate is sent. The gap makes it less likely that one burst of
/// loss takes both.
const DUPLICATE_AFTER: Duration = Duration::from_millis(12);

/// The longest burst of which every packet is duplicated, and not only the last. That covers a turn of a
/// large match, and leaves out a download.
const DUPLICATED_BURST_MAX: u64 = 4 * PACKET_MAX as u64;

/// The wait between probes doubles until it reaches this.
const PROBE_INTERVAL_MAX_NS: u64 = 2_000_000_000;

/// After this many unanswered probes, the next waits this long while nothing at all comes from the other end.
const PROBES_TO_REST: u32 = 2;
const REST: Duration = Duration::from_millis(500);

/// After this many unanswered probes the congestion window falls to its minimum, because the path's
/// capacity is no longer known.
const PROBES_TO_COLLAPSE: u32 = 3;

/// The most packets in flight. Each acknowledgement is compared with them all, so this bounds the
/// work that one can cause. A client's window is 85 full packets. A wider one allows a packet for each KiB.
const FLIGHTS_MAX: usize = 128;

/// A player at 60 turns a second has up to this many in flight.
const FLIGHTS_KEPT: usize = 32;

/// A player acknowledges about this many packets at a time.
const FLIGHTS_PREFETCHED: usize = 6;

/// Bytes that were sent and are not yet acknowledged, with the packet that carried them. Redundant
/// copies in other packets are not tracked.
struct Flight {
    number: u32,
    len: u32,
    start: u64,
    sent: Time,
}

impl Flight {
    fn len(&self) -> u64 {
        self.len.into()
    }

    fn bytes(&self) -> Range<u64> {
        self.start..self.start + self.len()
    }

    /// What this packet counts for in the congestion window.
    fn cost(&self) -> usize {
        self.len() as usize + OVERHEAD_MAX
    }
}

/// What one packet should carry.
pub struct Plan {
    pub bytes: Range<u64>,
    /// Whether to ask for an immediate acknowledgement.
    pub urgent: bool,
    /// Whether some of the bytes have never been sent before.
    pub has_new_bytes: bool,
    /// Whether they follow those of the packet before, on a path that will neither lose that nor deliver it later.
    pub follows: bool,
    /// The length of the bytes' parity, if that is sent in their place.
    pub parity_len: Option<u16>,
}

impl Plan {
    /// A plan to send bytes that have been sent before, or none.
    pub fn again(bytes: Range<u64>, urgent: bool) -> Plan {
        Plan { bytes, urgent, has_new_bytes: false, follows: false, parity_len: None }
    }
}

/// The bytes that have been written and not yet acknowledged, and the timers that get them there.
pub struct Sender {
    /// The other end's receive window, which is also the most that is buffered here.
    capacity: usize,
    /// How long the other end may delay an acknowledgement that is not urgent.
    ack_delay_ns: u64,
    /// The stream from the offset `acked` on. It has been sent up to `sent`, and flow control
    /// allows sending up to `limit`.
    buffer: VecDeque<u8>,
    acked: u64,
    sent: u64,
    limit: u64,
    /// Where the newest packet's new bytes began.
    newest_start: u64,
    /// The same for the packet before that.
    previous_start: u64,
    /// Where the part of the present burst begins that has yet to be duplicated.
    burst_start: u64,
    /// Whether the newest packet with new bytes left none waiting.
    had_ended_burst: bool,
    /// Whether the present burst asks for no acknowledgement, however much is outstanding.
    is_burst_patient: bool,
    cadence: Cadence,
    flights: VecDeque<Flight>,
    /// The sum of the costs of `flights`.
    in_flight: usize,
    /// The ranges of the stream that wait to be retransmitted.
    lost: VecDeque<Range<u64>>,
    /// The highest packet number that the other end has acknowledged.
    arrived: u32,
    /// When the latest of the flights that have arrived was sent.
    arrived_sent: Time,
    /// The highest packet number that has been sent.
    numbered: u32,
    /// The last packet with new bytes, and the last whose bytes are of no use without the packet before it.
    last_new: u32,
    last_dependent: u32,
    pub round_trip: RoundTrip,
    window: Window,
    packet_size: PacketSize,
    /// When the oldest packet in flight will count as lost. That never happens until a later packet
    /// has been acknowledged.
    loss_at: Time,
    duplicate_at: Time,
    /// The latest retransmission, and when it is to be sent once more.
    repair: Option<Box<(Time, Range<u64>)>>,
    probe_at: Time,
    probes: u32,
    /// Whether the next probe has been put off until the other end is heard.
    is_resting: bool,
    /// Since when bytes that were sent have waited with no more of the stream acknowledged.
    pub waiting_since: Time,
}

impl Sender {
    pub fn new(capacity: usize, ack_delay: Duration, round_trip: Duration) -> Sender {
        Sender {
            capacity,
            ack_delay_ns: ack_delay.as_nanos() as u64,
            buffer: VecDeque::new(),
            acked: 0,
            sent: 0,
            limit: capacity as u64,
            newest_start: 0,
            previous_start: 0,
            burst_start: 0,
            had_ended_burst: true,
            is_burst_patient: false,
            cadence: Cadence::default(),
            flights: VecDeque::new(),
            in_flight: 0,
            lost: VecDeque::new(),
            arrived: 0,
            arrived_sent: Time::ZERO,
            numbered: 0,
            last_new: 0,
            last_dependent: 0,
            round_trip: RoundTrip::new(round_trip),
            window: Window::new(),
            packet_size: PacketSize::default(),
            loss_at: Time::NEVER,
            duplicate_at: Time::NEVER,
            repair: None,
            probe_at: Time::NEVER,
            probes: 0,
            is_resting: false,
            waiting_since: Time::NEVER,
        }
    }

    pub fn room(&self) -> usize {
        self.capacity - self.buffer.len()
    }

    /// Notes that the other end's window has grown to `capacity`.
    pub fn widen(&mut self, capacity: usize) {
        self.capacity = capacity;
    }

    pub fn has_written(&self) -> bool {
        self.written() > 0
    }

    pub fn unacknowledged(&self) -> usize {
        self.buffer.len()
    }

    pub fn is_drained(&self) -> bool {
        self.buffer.is_empty()
    }

    /// Whether there are bytes that only the congestion window may be holding back.
    pub fn has_more(&self) -> bool {
        !self.lost.is_empty() || self.sent < self.written().min(self.limit)
    }

    pub fn write(&mut self, bytes: &[u8]) -> usize {
        let taken = bytes.len().min(self.room());
        self.buffer.extend(&bytes[..taken]);
        taken
    }

    /// Starts to load where the next bytes, and the record of their packet, will go.
    pub fn prefetch_for_sending(&self) {
        prefetch::end_of_ring(self.buffer.as_slices());
        prefetch::end_of_ring(self.flights.as_slices());
    }

    /// Starts to load what an acknowledgement is compared with.
    pub fn prefetch_for_acknowledgement(&self) {
        self.flights.iter().take(FLIGHTS_PREFETCHED).for_each(prefetch::value);
    }

    fn written(&self) -> u64 {
        self.acked + self.buffer.len() as u64
    }

    /// Appends this range of the stream to `out`.
    pub fn copy(&self, bytes: Range<u64>, out: &mut Vec<u8>) {
        let (start, end) = ((bytes.start - self.acked) as usize, (bytes.end - self.acked) as usize);
        let (front, back) = self.buffer.as_slices();
        out.extend_from_slice(&front[start.min(front.len())..end.min(front.len())]);
        if end > front.len() {
            out.extend_from_slice(&back[start.saturating_sub(front.len())..end - front.len()]);
        }
    }

    /// Appends the parity of this range of the stream to `out`, in `len` bytes.
    pub fn put_parity(&self, bytes: Range<u64>, len: usize, out: &mut Vec<u8>) {
        let (start, end) = ((bytes.start - self.acked) as usize, (bytes.end - self.acked) as usize);
        let at = out.len();
        out.resize(at + len, 0);
        parity::add(&mut out[at..], 0, self.buffer.range(start..end));
    }

    /// Applies an acknowledgement, which must come from the newest packet received so far.
    pub fn acknowledged(&mut self, now: Time, ack: &Ack) -> Result<(), Closed> {
        let possible = (self.acked..=self.sent).contains(&ack.through)
            && u64::from(ack.unread) <= ack.through
            && ack.ranges.len() <= RANGES_MAX;
        if !possible {
            return Err(Closed::Violation);
        }
        self.buffer.drain(..(ack.through - self.acked) as usize);
        if self.buffer.is_empty() {
            self.buffer.shrink_to(BUFFER_KEPT);
            self.duplicate_at = Time::NEVER;
        }
        if ack.through > self.acked {
            self.waiting_since = if ack.through < self.sent { now } else { Time::NEVER };
        }
        let progress = ack.through > self.acked || ack.newest > self.arrived;
        (self.acked, self.arrived) = (ack.through, self.arrived.max(ack.newest.min(self.numbered)));
        self.limit = self.limit.max(ack.through - u64::from(ack.unread) + self.capacity as u64);

        let has_arrived = |bytes: &Range<u64>| {
            // The ranges are in order, so only the last that starts in time can hold these bytes.
            let offset = |relative: u32| ack.through + u64::from(relative);
            let earlier = ack.ranges.partition_point(|&(start, _)| offset(start) <= bytes.start);
            bytes.end <= offset(ack.ranges[..earlier].last().map_or(0, |&(_, end)| end))
        };
        self.lost.retain(|bytes| !has_arrived(bytes));
        self.repair.take_if(|it| it.1.start < ack.through || has_arrived(&it.1));
        let in_flight = self.in_flight;
        let mut lands = |flight: &Flight| {
            if !has_arrived(&flight.bytes()) {
                return false;
            }
            if flight.number == ack.newest {
                let held = Duration::from_millis(ack.delay_ms.into());
                self.round_trip.sample((now - flight.sent).saturating_sub(held));
                self.packet_size.arrived(now, flight.len());
            }
            // A retransmission also leaves if its original arrives after all.
            if flight.number <= ack.newest {
                self.arrived_sent = self.arrived_sent.max(flight.sent);
            }
            self.in_flight -= flight.cost();
            self.window.delivered(flight.cost(), flight.sent, in_flight);
            true
        };
        // Nearly always it is the oldest that have arrived, and those leave without moving the rest.
        while self.flights.pop_front_if(|flight| lands(flight)).is_some() {}
        self.flights.retain(|flight| !lands(flight));
        if self.is_drained() {
            (self.probe_at, self.probes) = (Time::NEVER, 0);
            self.flights.shrink_to(FLIGHTS_KEPT);
        } else if progress && !self.flights.is_empty() {
            self.probes = 0;
        }
        self.time_loss();
        self.cadence.note_ack();
        Ok(())
    }

    /// Takes the oldest packet for lost if this acknowledgement was made well after that was due. It goes by how long
    /// the other end has had its newest packet, so an acknowledgement that was held up on its way here shows nothing.
    pub fn notice_overdue(&mut self, now: Time, ack: &Ack) {
        let Some(oldest) = self.flights.front().filter(|it| it.number > self.arrived) else {
            return;
        };
        let made_at = self.arrived_sent + Duration::from_millis(ack.delay_ms.into());
        let slack = JITTER_MAX.max(self.round_trip.jitter());
        if made_at > oldest.sent + slack && !self.round_trip.shows_a_queue() {
            // Until another has arrived, the path may be down, and is sent nothing more for this reason.
            (self.loss_at, self.arrived_sent) = (now, Time::ZERO);
        }
    }

    fn time_loss(&mut self) {
        let oldest = self.flights.front().filter(|flight| flight.number <= self.arrived);
        self.loss_at =
            oldest.map_or(Time::NEVER, |flight| flight.sent + self.round_trip.loss_threshold());
    }

    pub fn deadline(&self) -> Time {
        let repair_at = self.repair.as_ref().map_or(Time::NEVER, |it| it.0);
        self.loss_at.min(self.duplicate_at).min(self.probe_at).min(repair_at)
    }

    /// Whether all that was written has been sent, so that [`plan`](Self::plan) has nothing to do before the deadline.
    pub fn comes_to_rest(&mut self, number: u32) -> bool {
        self.numbered = number - 1;
        self.lost.is_empty() && self.sent == self.written()
    }

    /// Chooses the bytes for packet `number`, which has `room` bytes for data. Returns `None` if
    /// there is no reason to send any.
    ///
    /// With `hurry`, the packet asks for an immediate acknowledgement whatever it carries.
    pub fn plan(
        &mut self,
        now: Time,
        number: u32,
        room: u64,
        redundancy: Redundancy,
        hurry: bool,
    ) -> Option<Plan> {
        self.numbered = number - 1;
        while self.loss_at <= now
            && let Some(flight) = self.flights.pop_front()
        {
            self.in_flight -= flight.cost();
            self.window.lost(now, flight.sent, self.round_trip.shows_a_queue());
            self.packet_size.lost(now, flight.len());
            self.lost.push_back(flight.bytes());
            self.time_loss();
            if flight.number < self.last_dependent && !self.flights.is_empty() {
                self.loss_at = now;
            }
        }
        let room = self.packet_size.limit(now, room);
        let mut plan = if let Some((bytes, again)) = self.next_bytes(room) {
            let flight = Flight {
                number,
                len: (bytes.end - bytes.start) as u32,
                start: bytes.start,
                sent: now,
            };
            self.waiting_since = self.waiting_since.min(now);
            self.in_flight += flight.cost();
            self.flights.push_back(flight);
            if again {
                self.duplicate_at = Time::NEVER;
                self.repair = redundancy
                    .duplicates_repairs
                    .then(|| Box::new((now + DUPLICATE_AFTER, bytes.clone())));
                Plan::again(bytes, true)
            } else {
                self.plan_new_bytes(now, number, bytes, room, redundancy)
            }
        } else if let Some(repair) = self.repair.take_if(|it| it.0 <= now) {
            let Range { start, end } = repair.1;
            return Some(Plan::again(start..end.min(start + room), hurry));
        } else if self.duplicate_at <= now {
            let plan = self.plan_follow_up(room, redundancy.follow_up);
            return Some(Plan { urgent: hurry, ..plan });
        } else if self.probe_at <= now {
            self.probes += 1;
            if self.probes >= PROBES_TO_COLLAPSE {
                self.window.collapse();
            }
            // Its size must not be what loses it, or no loss would ever be noticed.
            let room = room.min(self.packet_size.safe(now));
            Plan::again(self.acked..self.sent.min(self.acked + room), true)
        } else {
            // The other end's window may be closed, and the packet that reopens it may be lost, so
            // a probe is needed even with nothing in flight.
            if self.probe_at == Time::NEVER && !self.is_drained() {
                self.arm_probe(now, false);
            }
            return None;
        };
        plan.urgent |= hurry;
        self.arm_probe(now, plan.urgent);
        if plan.urgent && plan.has_new_bytes && self.is_burst_patient && !hurry {
            // If no turn follows after all, the probe still comes soon.
            (plan.urgent, self.probe_at) = (false, self.probe_at + BRISK_GAP_MAX);
        } else if plan.urgent {
            self.cadence.note_ack();
        }
        Some(plan)
    }

    fn plan_new_bytes(
        &mut self,
        now: Time,
        number: u32,
        new: Range<u64>,
        room: u64,
        redundancy: Redundancy,
    ) -> Plan {
        let ends_burst = self.lost.is_empty() && self.sent == self.written();
        if ends_burst {
            self.window.note_rest(self.in_flight);
        }
        if self.duplicate_at == Time::NEVER && self.had_ended_burst {
            self.burst_start = new.start;
        }
        let follows = std::mem::replace(&mut self.last_new, number) + 1 == number
            && self.cadence.is_after_a_pause(now)
            && redundancy.repeat == Repeat::Nothing
            && redundancy.trusts_path;
        if std::mem::replace(&mut self.had_ended_burst, ends_burst) {
            self.is_burst_patient = self.cadence.begin_burst(now) && redundancy.trusts_path;
        }
        let due = self.in_flight + (self.written() - self.sent) as usize;
        self.is_burst_patient &= due < self.window.bytes / 2 && self.written() <= self.limit;
        let is_too_long_to_repeat = self.sent - self.burst_start > REPEAT_MAX / 2;
        let is_followed_up = redundancy.follow_up.is_some()
            || redundancy.duplicates_long_bursts && is_too_long_to_repeat;
        self.duplicate_at =
            if is_followed_up && ends_burst { now + DUPLICATE_AFTER } else { Time::NEVER };
        self.previous_start = std::mem::replace(&mut self.newest_start, new.start);
        let start = self.start_with(redundancy.repeat, room);
        let urgent = !ends_burst || self.sent - self.acked > REPEAT_MAX;
        Plan { bytes: start..new.end, urgent, has_new_bytes: true, follows, parity_len: None }
    }

    /// Where a packet begins that has the newest packet's new bytes, and repeats so much before them.
    fn start_with(&self, repeat: Repeat, room: u64) -> u64 {
        let (newest, least) = (self.newest_start.max(self.acked), self.tail(room).start);
        let previous = self.previous_start.max(self.acked);
        match repeat {
            Repeat::Everything => least.min(newest),
            // A part of that packet would repair nothing.
            Repeat::PreviousPacket if previous >= least => previous,
            Repeat::PreviousPacket | Repeat::Nothing => newest,
        }
    }

    /// Chooses the next packet that protects the last burst.
    fn plan_follow_up(&mut self, room: u64, follow_up: Option<FollowUp>) -> Plan {
        if let Some(bytes) = self.earlier_part_of_burst(room) {
            return Plan::again(bytes, false);
        }
        self.duplicate_at = Time::NEVER;
        let newest = self.start_with(Repeat::Nothing, room);
        let start = match follow_up {
            Some(FollowUp::Duplicate(repeat)) => self.start_with(repeat, room),
            Some(FollowUp::Parity) => self.start_with(Repeat::PreviousPacket, room),
            None => newest,
        };
        let is_parity = follow_up == Some(FollowUp::Parity) && start < newest;
        let parity_len = is_parity.then(|| (newest - start).max(self.sent - newest) as u16);
        let bytes = start.max(self.sent.saturating_sub(room))..self.sent;
        Plan { parity_len, ..Plan::again(bytes, false) }
    }

    /// Takes the next bytes to duplicate from before a burst's last packet. A burst that a repeat covers
    /// has none. Nor has any on a path that is full, where they would only cause more loss.
    fn earlier_part_of_burst(&mut self, room: u64) -> Option<Range<u64>> {
        let start = self.burst_start.max(self.acked);
        let len = self.sent - start;
        let is_worth_it = (REPEAT_MAX + 1..=DUPLICATED_BURST_MAX).contains(&len)
            && !self.round_trip.shows_a_queue();
        (is_worth_it && start < self.newest_start).then(|| {
            self.burst_start = self.newest_start.min(start + room);
            start..self.burst_start
        })
    }

    /// How many bytes have been sent and not acknowledged.
    pub fn outstanding(&self) -> u64 {
        self.sent - self.acked
    }

    /// Expands an acknowledgement of what this has sent. It times the packet that ended where it does.
    pub fn expand(&self, brief: BriefAck) -> Ack {
        let through = brief.through(self.acked);
        let last = self.flights.iter().find(|flight| flight.bytes().end == through);
        let newest = last.map_or(0, |flight| flight.number);
        Ack { newest, delay_ms: brief.delay_ms(), through, ..Ack::default() }
    }

    /// Notes that packet `number` has left without its offset. If an earlier one is lost, so are its bytes.
    pub fn note_dependent(&mut self, number: u32) {
        self.last_dependent = number;
    }

    /// How many packets would be unacknowledged once packet `number` is sent.
    pub fn packets_ahead(&self, number: u32) -> u32 {
        number - self.arrived
    }

    /// Puts the next probe off, if the last few found the other end silent. A dead machine's clients would otherwise
    /// send more to it than to the living.
    pub fn rest(&mut self, now: Time) {
        if self.probes >= PROBES_TO_REST && self.probe_at < now + REST {
            (self.probe_at, self.is_resting) = (now + REST, true);
        }
    }

    /// The other end has been heard, so a probe that was put off is due.
    pub fn end_rest(&mut self, now: Time) {
        if std::mem::take(&mut self.is_resting) && !self.is_drained() {
            self.probe_at = now;
        }
    }

    fn arm_probe(&mut self, now: Time, urgent: bool) {
        let wait = self.round_trip.timeout_ns() + if urgent { 0 } else { self.ack_delay_ns };
        let wait = (wait << self.probes.min(8)).min(PROBE_INTERVAL_MAX_NS.max(wait));
        self.probe_at = Time::from_nanos(now.as_nanos().saturating_add(wait));
    }

    /// The newest bytes that were sent and are not known to have arrived.
    pub fn tail(&self, room: u64) -> Range<u64> {
        self.sent.saturating_sub(REPEAT_MAX.min(room)).max(self.acked)..self.sent
    }

    /// Takes the next bytes that the congestion window allows, lost ones before new ones. The flag
    /// is true if they are a retransmission.
    fn next_bytes(&mut self, room: u64) -> Option<(Range<u64>, bool)> {
        let flights_max = FLIGHTS_MAX.max(self.capacity >> 10);
        if self.in_flight >= self.window.bytes || self.flights.len() >= flights_max {
            return None;
        }
        if let Some(mut bytes) = self.lost.pop_front() {
            bytes.start = bytes.start.max(self.acked);
            while let Some(next) = self.lost.pop_front_if(|next| next.start == bytes.end) {
                bytes.end = next.end;
            }
            let end = bytes.end.min(bytes.start + room);
            if end < bytes.end {
                self.lost.push_front(end..bytes.end);
            }
            return Some((bytes.start..end, true));
        }
        let start = self.sent;
        self.sent = self.written().min(self.limit).min(start + room);
        (start < self.sent).then_some((start..self.sent, false))
    }

    /// Treats everything in flight as lost, because it went to an address that the other end has
    /// left.
    pub fn start_over(&mut self, keep_window: bool) {
        self.lost.extend(self.flights.drain(..).map(|flight| flight.bytes()));
        (self.in_flight, self.probes, self.loss_at) = (0, 0, Time::NEVER);
        if !keep_window {
            self.window = Window::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn withholding_acknowledgements_leaves_few_packets_for_the_next_one_to_check() {
        let (now, mut number) = (Time::ZERO, 0);
        let mut sender = Sender::new(96 << 10, Duration::ZERO, Duration::from_millis(10));
        let mut send = |sender: &mut Sender, len| {
            sender.write(&vec![0; len]);
            let redundancy = Redundancy {
                repeat: Repeat::Nothing,
                follow_up: None,
                duplicates_long_bursts: false,
                duplicates_repairs: false,
                trusts_path: false,
            };
            while sender.plan(now, number + 1, 1100, redundancy, false).is_some() {
                number += 1;
            }
        };
        // A download opens the congestion window first.
        for _ in 0..20 {
            send(&mut sender, 96 << 10);
            sender.acknowledged(now, &Ack { through: sender.sent, ..Ack::default() }).unwrap();
        }
        (0..5000).for_each(|_| send(&mut sender, 3));
        assert!(sender.flights.len() <= 128, "{} packets", sender.flights.len());
    }
}
