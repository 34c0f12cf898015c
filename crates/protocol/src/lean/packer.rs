//! Compresses a payload against the last ones of its seat, as an LZ4 block with those as its dictionary.
//!
//! LZ4 ends every block with at least five literals, and begins no match in its last twelve bytes. That is much
//! of a command, so a packed payload is free of both rules, and has no last token if it ends with a match.

use super::history::History;
use crate::limits::INPUT_BYTES_MAX;
use lz4_flex::block;

/// This follows the payload into the compressor, which spends its last literals on it. Any rare bytes will do.
const FILLER: [u8; 8] = *b"\xf5\x9b\xc7\xe1\xa3\xd9\x8d\xb7";
const PADDED_MAX: usize = INPUT_BYTES_MAX + FILLER.len();

/// The count in half a token after which more bytes of that count follow.
const LONG: usize = 15;

/// The memory in which payloads are packed.
pub struct Packer {
    padded: [u8; PADDED_MAX],
    block: [u8; block::get_maximum_output_size(PADDED_MAX)],
}

impl Default for Packer {
    fn default() -> Packer {
        Packer { padded: [0; _], block: [0; _] }
    }
}

impl Packer {
    /// Returns the packed payload, if that is shorter.
    pub fn pack(&mut self, payload: &[u8], history: &History) -> Option<&[u8]> {
        let padded = self.padded.get_mut(..payload.len() + FILLER.len())?;
        let (start, end) = padded.split_at_mut(payload.len());
        start.copy_from_slice(payload);
        end.copy_from_slice(&FILLER);
        let block = &mut self.block[..];
        // The compressor panics on a dictionary of one to three bytes.
        let window = Some(history.window()).filter(|it| it.len() > 3).unwrap_or_default();
        let len = block::compress_into_with_dict(padded, block, window).ok()?;
        let (mut at, literals) = last_sequence(&block[..len])?;
        // A match reaches into the filler only if the payloads hold it too.
        let literals = &payload[payload.len() - literals.checked_sub(FILLER.len())?..];
        if !literals.is_empty() {
            let mut put = |byte: usize| (block[at], at) = (byte as u8, at + 1);
            put(literals.len().min(LONG) << 4);
            if let Some(more) = literals.len().checked_sub(LONG) {
                (0..more / 255).for_each(|_| put(255));
                put(more % 255);
            }
            block[at..][..literals.len()].copy_from_slice(literals);
        }
        Some(&block[..at + literals.len()]).filter(|packed| packed.len() < payload.len())
    }
}

/// Where a block's last token is, and how many literals it has.
fn last_sequence(block: &[u8]) -> Option<(usize, usize)> {
    let count = |half: u8, rest: &mut &[u8]| {
        let mut count = usize::from(half);
        let mut has_more = count == LONG;
        while has_more {
            let byte = *rest.split_off_first()?;
            (count, has_more) = (count + usize::from(byte), byte == 255);
        }
        Some(count)
    };
    let mut rest = block;
    loop {
        let (at, token) = (block.len() - rest.len(), *rest.split_off_first()?);
        let literals = count(token >> 4, &mut rest)?;
        if rest.len() == literals {
            return Some((at, literals));
        }
        rest = rest.get(literals + size_of::<u16>()..)?;
        count(token & 0x0f, &mut rest)?;
    }
}
