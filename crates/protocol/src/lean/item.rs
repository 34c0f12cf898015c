//! One item of a lean turn. Its first byte has a step to its seat in the top three bits, then a bit for
//! whether it is packed, and then four for its length.

use crate::Seat;
use crate::frame::{self, Malformed};
use crate::turn::take_item;

const STEP_SHIFT: u8 = 5;
/// The step after which the seat follows as a byte.
const FAR: u8 = 7;
const PACKED: u8 = 0x10;
const LENGTH: u8 = 0x0f;
/// The length follows as a varint.
const COUNTED: u8 = 14;
/// The bytes fill the rest of the frame.
const REST: u8 = 15;
/// No packed payload is this short, so these two stand for something else.
const OWN: u8 = PACKED;
const SAVED: u8 = PACKED | 1;

#[derive(Clone, Copy)]
pub enum Item<'a> {
    /// An input whose number is one above the seat's last.
    Next(Seat, Payload<'a>),
    /// Any item, as the saved turn has it.
    Saved(&'a [u8]),
}

#[derive(Clone, Copy)]
pub enum Payload<'a> {
    Whole(&'a [u8]),
    Packed(&'a [u8]),
    /// The reader has sent it on this connection.
    Own,
}

impl<'a> Item<'a> {
    /// Takes one off the front of `items`. `seat` is that of the turn's last `Next`, or 0 at first.
    pub fn take(items: &mut &'a [u8], seat: &mut Seat) -> Result<Item<'a>, Malformed> {
        let head: u8 = frame::take_value(items)?;
        if head == SAVED {
            let start = *items;
            take_item(items)?;
            return Ok(Item::Saved(&start[..start.len() - items.len()]));
        }
        *seat = match head >> STEP_SHIFT {
            FAR => frame::take_value(items)?,
            step => Seat(seat.0.checked_add(step).ok_or(Malformed::BadMessage)?),
        };
        if head & (PACKED | LENGTH) == OWN {
            return Ok(Item::Next(*seat, Payload::Own));
        }
        let len = match head & LENGTH {
            REST => items.len(),
            COUNTED => frame::take_value::<u32>(items)? as usize,
            len => len.into(),
        };
        let bytes = items.split_off(..len).ok_or(Malformed::BadMessage)?;
        let payload = if head & PACKED == 0 { Payload::Whole } else { Payload::Packed };
        Ok(Item::Next(*seat, payload(bytes)))
    }

    /// The opposite of `take`.
    #[cfg(feature = "internal")]
    pub fn put(self, is_last: bool, seat: &mut Seat, out: &mut Vec<u8>) {
        let (own_seat, payload) = match self {
            Item::Next(seat, payload) => (seat, payload),
            Item::Saved(bytes) => return out.extend([SAVED].iter().chain(bytes)),
        };
        let (kind, bytes) = match payload {
            Payload::Whole(bytes) => (0, bytes),
            Payload::Packed(bytes) => (PACKED, bytes),
            Payload::Own => (OWN, &[][..]),
        };
        let length = match bytes.len() {
            len if len < COUNTED.into() => len as u8,
            _ if is_last => REST,
            _ => COUNTED,
        };
        let step = own_seat.0.checked_sub(seat.0).map_or(FAR, |step| step.min(FAR));
        *seat = own_seat;
        out.push(step << STEP_SHIFT | kind | length);
        if step == FAR {
            out.push(own_seat.0);
        }
        if length == COUNTED {
            frame::put_value(out, &bytes.len());
        }
        out.extend_from_slice(bytes);
    }
}
