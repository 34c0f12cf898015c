//! Decides which bytes of the stream go in the next packet. There are four reasons to send any:
//! they are new, they were lost, the path is lossy and they might be, or nothing has been heard.

use crate::Closed;
use crate::congestion::{RoundTrip, Window};
use crate::receiver::{BUFFER_KEPT, RANGES_MAX};
use crate::wire::{Ack, OVERHEAD_MAX};
use ironfield_protocol::Time;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// How much that is not yet acknowledged rides along with new data: five turns of a busy match.
/// With more than this outstanding, the sender asks for prompt acknowledgements instead.
const REPEAT_MAX: u64 = 512;

/// On a lossy path a packet is sent again after this long, so as not to share the first one's fate.
const DUPLICATE_AFTER: Duration = Duration::from_millis(12);

const PROBE_INTERVAL_MAX: Duration = Duration::from_secs(2);

/// After this many probes without an answer, the path's capacity is no longer known.
const PROBES_TO_COLLAPSE: u32 = 3;

/// Bytes on their way, and the packet that answers for them. Repeats are not tracked.
struct Flight {
    number: u32,
    bytes: Range<u64>,
    sent: Time,
}

impl Flight {
    fn cost(&self) -> usize {
        (self.bytes.end - self.bytes.start) as usize + OVERHEAD_MAX
    }
}

pub struct Plan {
    pub bytes: Range<u64>,
    pub urgent: bool,
}

pub struct Sender {
    /// The other end's window, and the most that is kept here.
    capacity: usize,
    /// How long the other end may sit on an acknowledgement that is not urgent.
    ack_delay: Duration,
    /// The stream from `acked` on. It has been sent up to `sent`, and may be up to `limit`.
    buffer: VecDeque<u8>,
    acked: u64,
    sent: u64,
    limit: u64,
    flights: VecDeque<Flight>,
    in_flight: usize,
    lost: VecDeque<Range<u64>>,
    /// The newest packet known to have arrived, and the newest that could have.
    arrived: u32,
    numbered: u32,
    pub round_trip: RoundTrip,
    window: Window,
    duplicate_at: Time,
    probe_at: Time,
    probes: u32,
}

impl Sender {
    pub fn new(capacity: usize, ack_delay: Duration, round_trip: Duration) -> Sender {
        Sender {
            capacity,
            ack_delay,
            buffer: VecDeque::new(),
            acked: 0,
            sent: 0,
            limit: capacity as u64,
            flights: VecDeque::new(),
            in_flight: 0,
            lost: VecDeque::new(),
            arrived: 0,
            numbered: 0,
            round_trip: RoundTrip::new(round_trip),
            window: Window::new(),
            duplicate_at: Time::NEVER,
            probe_at: Time::NEVER,
            probes: 0,
        }
    }

    pub fn room(&self) -> usize {
        self.capacity - self.buffer.len()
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

    fn written(&self) -> u64 {
        self.acked + self.buffer.len() as u64
    }

    pub fn copy(&self, bytes: Range<u64>, out: &mut Vec<u8>) {
        let (start, end) = ((bytes.start - self.acked) as usize, (bytes.end - self.acked) as usize);
        let (front, back) = self.buffer.as_slices();
        out.extend_from_slice(&front[start.min(front.len())..end.min(front.len())]);
        out.extend_from_slice(
            &back[start.saturating_sub(front.len())..end.saturating_sub(front.len())],
        );
    }

    /// Takes the acknowledgement in the newest packet so far.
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
        let progress = ack.through > self.acked || ack.newest > self.arrived;
        (self.acked, self.arrived) = (ack.through, self.arrived.max(ack.newest.min(self.numbered)));
        self.limit = self.limit.max(ack.through - u64::from(ack.unread) + self.capacity as u64);

        let has_arrived = |bytes: &Range<u64>| {
            let holds = |&(start, end): &(u32, u32)| {
                ack.through + u64::from(start) <= bytes.start
                    && bytes.end <= ack.through + u64::from(end)
            };
            bytes.end <= ack.through || ack.ranges.iter().any(holds)
        };
        self.lost.retain(|bytes| !has_arrived(bytes));
        let in_flight = self.in_flight;
        self.flights.retain(|flight| {
            if !has_arrived(&flight.bytes) {
                return true;
            }
            if flight.number == ack.newest {
                let held = Duration::from_millis(ack.delay_ms.into());
                self.round_trip.sample((now - flight.sent).saturating_sub(held));
            }
            self.in_flight -= flight.cost();
            self.window.delivered(flight.cost(), flight.sent, in_flight);
            false
        });
        if self.is_drained() {
            (self.probe_at, self.probes) = (Time::NEVER, 0);
            self.flights.shrink_to(16);
        } else if progress && !self.flights.is_empty() {
            self.probes = 0;
        }
        Ok(())
    }

    /// When the oldest packet that was overtaken is to be given up for lost.
    fn loss_at(&self) -> Time {
        let oldest = self.flights.front().filter(|flight| flight.number <= self.arrived);
        oldest.map_or(Time::NEVER, |flight| flight.sent + self.round_trip.overtaken_for_good())
    }

    pub fn deadline(&self) -> Time {
        self.loss_at().min(self.duplicate_at).min(self.probe_at)
    }

    /// What packet `number`, with `room` for data, should carry, if there is cause to send it.
    pub fn plan(&mut self, now: Time, number: u32, room: u64, flags: PathFlags) -> Option<Plan> {
        self.numbered = number - 1;
        while self.loss_at() <= now
            && let Some(flight) = self.flights.pop_front()
        {
            self.in_flight -= flight.cost();
            self.window.lost(now, flight.sent);
            self.lost.push_back(flight.bytes);
        }
        let plan = if let Some((bytes, again)) = self.next_bytes(room) {
            let flight = Flight { number, bytes: bytes.clone(), sent: now };
            self.in_flight += flight.cost();
            self.flights.push_back(flight);
            let is_tail = self.lost.is_empty() && self.sent == self.written();
            self.duplicate_at =
                if flags.lossy && is_tail && !again { now + DUPLICATE_AFTER } else { Time::NEVER };
            let urgent = again || !is_tail || self.sent - self.acked > REPEAT_MAX;
            let start = if again { bytes.start } else { bytes.start.min(self.tail(room).start) };
            Plan { bytes: start..bytes.end, urgent: urgent || flags.hurry }
        } else if self.duplicate_at <= now {
            self.duplicate_at = Time::NEVER;
            return Some(Plan { bytes: self.tail(room), urgent: flags.hurry });
        } else if self.probe_at <= now {
            self.probes += 1;
            if self.probes >= PROBES_TO_COLLAPSE {
                self.window.collapse();
            }
            Plan { bytes: self.acked..self.sent.min(self.acked + room), urgent: true }
        } else {
            // The other end's window may be shut, and the packet that opens it may be lost.
            if self.probe_at == Time::NEVER && !self.is_drained() {
                self.arm_probe(now, false);
            }
            return None;
        };
        self.arm_probe(now, plan.urgent);
        Some(plan)
    }

    fn arm_probe(&mut self, now: Time, urgent: bool) {
        let wait = self.round_trip.timeout() + if urgent { Duration::ZERO } else { self.ack_delay };
        self.probe_at = now + (wait * (1 << self.probes.min(8))).min(PROBE_INTERVAL_MAX.max(wait));
    }

    /// The newest bytes that were sent and are not known to have arrived.
    pub fn tail(&self, room: u64) -> Range<u64> {
        self.sent.saturating_sub(REPEAT_MAX.min(room)).max(self.acked)..self.sent
    }

    /// Lost bytes or else new ones, if the congestion window allows, and whether they were lost.
    fn next_bytes(&mut self, room: u64) -> Option<(Range<u64>, bool)> {
        if self.in_flight >= self.window.bytes {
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

    /// All that was in flight went to an address that the other end has left.
    pub fn start_over(&mut self, keep_window: bool) {
        self.lost.extend(self.flights.drain(..).map(|flight| flight.bytes));
        (self.in_flight, self.probes) = (0, 0);
        if !keep_window {
            self.window = Window::new();
        }
    }
}

#[derive(Clone, Copy)]
pub struct PathFlags {
    /// Send the end of each burst twice.
    pub lossy: bool,
    /// Make every packet urgent, since no later one may come to repair it.
    pub hurry: bool,
}
