//! The other design: the sending SDK packs each command against those that it has sent on the connection.
//!
//! Its edge must unpack the command for the host, since the saved turn does not change. It keeps the packed form,
//! and puts that in the lean turn. Any other edge, or thread, has only the whole command.

use super::history::History;
use super::packer::Packer;
use crate::InputSeq;
use crate::limits::INPUT_BYTES_MAX;
use std::collections::VecDeque;

/// The SDK's half.
#[derive(Default)]
pub struct SendingPacker {
    history: History,
    packer: Packer,
}

impl SendingPacker {
    /// Returns what to send: a byte that says whether the rest is packed, and the rest.
    pub fn pack(&mut self, payload: &[u8]) -> Vec<u8> {
        let packed = self.packer.pack(payload, &self.history);
        let sent = [&[packed.is_some().into()], packed.unwrap_or(payload)].concat();
        self.history.push(payload);
        sent
    }
}

/// The edge's half, of which each player's connection has one.
#[derive(Default)]
pub struct Unpacker {
    history: History,
    kept: VecDeque<(InputSeq, Box<[u8]>)>,
}

impl Unpacker {
    /// Appends the command to `payload`.
    pub fn receive(&mut self, seq: InputSeq, sent: &[u8], payload: &mut Vec<u8>) -> Option<()> {
        let (start, (&is_packed, bytes)) = (payload.len(), sent.split_first()?);
        if is_packed == 1 {
            payload.extend_from_slice(self.history.unpack(bytes, &mut [0; INPUT_BYTES_MAX])?);
            self.kept.push_back((seq, bytes.into()));
        } else {
            payload.extend_from_slice(bytes);
        }
        self.history.push(&payload[start..]);
        Some(())
    }

    pub(super) fn take(&mut self, seq: InputSeq) -> Option<Box<[u8]>> {
        self.kept.pop_front_if(|it| it.0 == seq).map(|it| it.1)
    }
}
