//! Sends a snapshot without ever putting much of it in front of an input.
//!
//! No fixed rate suits both a data centre and a home uplink. So a `Ping` follows each chunk, and
//! the number of unanswered chunks grows only while the answers show that no queue is building.

use crate::Trace;
use crate::outlet::{ConnId, Outlet};
use crate::vault::Vault;
use ironfield_protocol::client::{Action, ClientMessage};
use ironfield_protocol::{Digest, Time, TurnNumber};
use std::collections::VecDeque;
use std::time::Duration;

/// 33 ms of a 2 Mbit/s uplink.
const CHUNK_BYTES: usize = 8 * 1024;
/// However slow the answers, a chunk goes this often on average: a room wants 32 KiB a second.
const CHUNK_EVERY_MAX: Duration = Duration::from_millis(125);
/// 256 KiB a round trip, which is 3 MB/s at 80 ms.
const WINDOW_MAX: usize = 32;
/// What an upload may add to an input's journey.
const QUEUE_MAX: Duration = Duration::from_millis(15);
const REQUESTS_MAX: usize = 8;

/// The token of a `Ping` that follows a chunk. `Pong`s come in order, so they need no number.
pub(crate) const CHUNK_TOKEN: u32 = 1;

struct Transfer {
    turn: TurnNumber,
    packed: Vec<u8>,
    offset: usize,
}

/// Belongs to one connection: after a move, the room asks again.
#[derive(Default)]
pub(crate) struct Uploads {
    requests: VecDeque<TurnNumber>,
    transfer: Option<Transfer>,
    /// When each unanswered chunk was sent.
    in_flight: VecDeque<Time>,
    window: usize,
}

impl Uploads {
    /// Asked for the one in progress, it starts over: a new leader has none of it.
    pub fn wanted(&mut self, turn: TurnNumber) {
        self.transfer.take_if(|transfer| transfer.turn == turn);
        if !self.requests.contains(&turn) && self.requests.len() < REQUESTS_MAX {
            self.requests.push_back(turn);
        }
    }

    pub fn answered(&mut self, now: Time, round_trip: Duration, jitter: Duration) {
        let Some(sent) = self.in_flight.pop_front() else { return };
        let window = if now - sent <= round_trip + 2 * jitter + QUEUE_MAX {
            self.window + 1
        } else {
            self.window.saturating_sub(1)
        };
        let least = 1 + round_trip.div_duration_f32(CHUNK_EVERY_MAX) as usize;
        self.window = window.max(least).min(WINDOW_MAX);
    }

    pub fn flush(&mut self, now: Time, conn: ConnId, vault: &Vault, out: &mut Outlet) {
        while self.in_flight.len() < self.window.max(1) {
            let Some(Transfer { turn, packed, offset }) = &mut self.transfer else {
                let Some(turn) = self.requests.pop_front() else { return };
                self.begin(now, conn, turn, vault, out);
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
        vault: &Vault,
        out: &mut Outlet,
    ) {
        let Some(state) = vault.get(turn) else {
            return out.act(now, conn, Action::CannotUpload { turn });
        };
        let bytes = state.bytes();
        out.trace(now, || Trace::Uploaded { turn, digest: Digest::of(&bytes) });
        self.transfer =
            Some(Transfer { turn, packed: lz4_flex::block::compress(&bytes), offset: 0 });
    }
}
