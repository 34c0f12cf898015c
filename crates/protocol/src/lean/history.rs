//! A seat's last payloads, which are the dictionary of its next packed one.

use crate::limits::INPUT_BYTES_MAX;
use lz4_flex::block::{self, DecompressError};

/// How far back a packed payload may reach.
pub const WINDOW: usize = 1024;

/// A seat's last payloads, end to end.
#[derive(Clone, Default)]
pub struct History(Vec<u8>);

impl History {
    /// There is room for more than the window, so that it is seldom moved.
    const CAPACITY: usize = WINDOW + WINDOW / 4;

    pub fn push(&mut self, payload: &[u8]) {
        let payload = &payload[payload.len().saturating_sub(WINDOW)..];
        let len = self.0.len() + payload.len();
        if len > History::CAPACITY {
            self.0.drain(..len - WINDOW);
        } else if len > self.0.capacity() {
            self.0.reserve_exact((4 * len).min(History::CAPACITY) - self.0.len());
        }
        self.0.extend_from_slice(payload);
    }

    pub fn window(&self) -> &[u8] {
        &self.0[self.0.len().saturating_sub(WINDOW)..]
    }

    /// Returns the payload, unless `packed` is malformed or holds too long a one.
    pub fn unpack<'a>(
        &self,
        packed: &[u8],
        buffer: &'a mut [u8; INPUT_BYTES_MAX],
    ) -> Option<&'a [u8]> {
        let len = match block::decompress_into_with_dict(packed, buffer, self.window()) {
            Err(DecompressError::ExpectedAnotherByte) => {
                block::decompress_into_with_dict(&[packed, &[0]].concat(), buffer, self.window())
            }
            outcome => outcome,
        };
        Some(&buffer[..len.ok()?])
    }
}
