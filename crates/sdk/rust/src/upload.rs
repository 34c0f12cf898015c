//! Uploads a snapshot without delaying the player's inputs.
//!
//! No fixed rate suits both a data centre and a home uplink. So a `Ping` follows each chunk, and
//! the window of unacknowledged chunks grows only while the `Pong`s show that no queue is building
//! up.

use crate::output::{ConnId, Output};
use crate::packing::pack;
use crate::saved_states::SavedStates;
use crate::trace::Trace;
use ironfield_protocol::client::{Action, ClientMessage};
use ironfield_protocol::{Digest, Time, TurnNumber};
use std::collections::VecDeque;
use std::time::Duration;

/// The size of one chunk, which takes 33 ms to send on a 2 Mbit/s uplink.
const CHUNK_BYTES: usize = 8 * 1024;
/// The longest mean time between chunks, however slow the `Pong`s. A room requires 32 KiB a second.
const CHUNK_EVERY_MAX: Duration = Duration::from_millis(125);
/// The largest window, in chunks. It allows 3 MB/s at a round trip of 80 ms.
const WINDOW_MAX: f32 = 32.0;
/// The most queueing delay that an upload may add to an input while its window doubles.
const QUEUE_MAX: Duration = Duration::from_millis(15);
/// A TCP that paces, as BBR does, spreads the window over a round trip however fast the link is. So while `Pong`s
/// are late by no more than this many chunks' share of it, the window still grows by one chunk in each round trip.
const PACED_CHUNKS: f32 = 2.0;
/// A game that polls once a frame sees a `Pong` up to this long after it came, which is no sign of a queue.
const UNSEEN_MAX: Duration = Duration::from_millis(17);
const REQUESTS_MAX: usize = 8;

/// The token of the `Ping` that follows a chunk. `Pong`s arrive in order, so one token does for
/// all.
pub(crate) const CHUNK_TOKEN: u32 = 1;

struct Transfer {
    turn: TurnNumber,
    packed: Vec<u8>,
    offset: usize,
}

/// The uploads of one connection. After a failover, the room asks again for any that it still
/// wants.
#[derive(Default)]
pub(crate) struct Uploads {
    requests: VecDeque<TurnNumber>,
    transfer: Option<Transfer>,
    /// The time at which each unacknowledged chunk was sent.
    in_flight: VecDeque<Time>,
    window: f32,
    /// The last two times at which the session was run.
    polled: [Time; 2],
}

impl Uploads {
    /// Queues an upload. If that state is already being uploaded it starts again, because the
    /// request then comes from a new leader, which has none of the earlier chunks.
    pub fn wanted(&mut self, turn: TurnNumber) {
        self.transfer.take_if(|transfer| transfer.turn == turn);
        if !self.requests.contains(&turn) && self.requests.len() < REQUESTS_MAX {
            self.requests.push_back(turn);
        }
    }

    pub fn answered(&mut self, now: Time, round_trip: Duration, jitter: Duration) {
        let Some(sent) = self.in_flight.pop_front() else { return };
        let before = self.polled[usize::from(self.polled[1] < now)];
        let unseen = UNSEEN_MAX.min(now - before);
        let lateness = (now - sent).saturating_sub(round_trip + 2 * jitter + unseen + QUEUE_MAX);
        let window = self.window.max(1.0);
        let change = if lateness.is_zero() {
            1.0
        } else if lateness <= round_trip.mul_f32((PACED_CHUNKS / window).min(0.5)) {
            1.0 / window
        } else {
            -1.0
        };
        let least = 1.0 + round_trip.div_duration_f32(CHUNK_EVERY_MAX).floor();
        self.window = (self.window + change).max(least).min(WINDOW_MAX);
    }

    pub fn flush(&mut self, now: Time, conn: ConnId, saved_states: &SavedStates, out: &mut Output) {
        if self.polled[1] < now {
            self.polled = [self.polled[1], now];
        }
        while self.in_flight.len() < self.window.max(1.0) as usize {
            let Some(Transfer { turn, packed, offset }) = &mut self.transfer else {
                let Some(turn) = self.requests.pop_front() else { return };
                self.begin(now, conn, turn, saved_states, out);
                continue;
            };
            let bytes = &packed[*offset..packed.len().min(*offset + CHUNK_BYTES)];
            let packed_len = packed.len() as u32;
            out.act(
                now,
                conn,
                Action::Upload { turn: *turn, packed_len, offset: *offset as u32, bytes },
            );
            out.send(now, conn, ClientMessage::Ping { token: CHUNK_TOKEN });
            self.in_flight.push_back(now);
            *offset += bytes.len();
            if *offset == packed.len() {
                self.transfer = None;
            }
        }
    }

    fn begin(
        &mut self,
        now: Time,
        conn: ConnId,
        turn: TurnNumber,
        saved_states: &SavedStates,
        out: &mut Output,
    ) {
        let Some(bytes) = saved_states.get(turn) else {
            return out.act(now, conn, Action::CannotUpload { turn });
        };
        out.trace(now, || Trace::Uploaded { turn, digest: Digest::of(&bytes) });
        self.transfer = Some(Transfer { turn, packed: pack(&bytes), offset: 0 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(250);

    /// The window after many `Pong`s, each of which is later than a round trip by `wait` of the window.
    fn window_reached(wait: fn(u32) -> Duration) -> usize {
        let mut uploads = Uploads { window: 1.0, ..Uploads::default() };
        for _ in 0..100 {
            uploads.in_flight.push_back(Time::ZERO);
            let now = Time::ZERO + ROUND_TRIP + wait(uploads.window as u32);
            uploads.answered(now, ROUND_TRIP, Duration::ZERO);
        }
        uploads.window as usize
    }

    #[test]
    fn the_window_grows_behind_a_sender_that_paces_and_not_behind_a_queue() {
        assert!(window_reached(|window| ROUND_TRIP / window) > 12);
        // An uplink of 2 Mbit/s is full with eight chunks.
        let queued = |window: u32| (Duration::from_millis(33) * window).saturating_sub(ROUND_TRIP);
        assert!((8..=11).contains(&window_reached(queued)));
    }
}
