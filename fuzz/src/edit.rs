//! One change to some bytes.

use arbitrary::Arbitrary;
use ironfield_protocol::frame;

#[derive(Arbitrary, Clone, Debug)]
pub enum Edit {
    Set(u16, u8),
    Nudge(u16, i8),
    /// Replaces the varint that starts there: a count, a length, an index or a term.
    Number(u16, Number),
    Splice(u16, u8, Vec<u8>),
    Cut(u16),
    Replace(Vec<u8>),
}

#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum Number {
    Zero,
    Near32(u8),
    Near64(u8),
    Any(u32),
}

impl Edit {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let len = bytes.len();
        let place = |at: &u16| usize::from(*at) % len.max(1);
        match self {
            Edit::Replace(new) => bytes.clone_from(new),
            _ if len == 0 => {}
            Edit::Set(at, byte) => bytes[place(at)] = *byte,
            Edit::Nudge(at, by) => bytes[place(at)] = bytes[place(at)].wrapping_add_signed(by % 4),
            Edit::Number(at, number) => {
                let start = place(at);
                let end = (start..len).find(|&at| bytes[at] < 0x80).unwrap_or(len - 1);
                let mut varint = Vec::new();
                frame::put_value(&mut varint, &number.value());
                bytes.splice(start..=end, varint);
            }
            Edit::Splice(at, gone, new) => {
                bytes.splice(place(at)..len.min(place(at) + usize::from(*gone)), new.clone());
            }
            Edit::Cut(at) => bytes.truncate(place(at)),
        }
    }
}

impl Number {
    fn value(self) -> u64 {
        match self {
            Number::Zero => 0,
            Number::Near32(less) => u64::from(u32::MAX) - u64::from(less % 4),
            Number::Near64(less) => u64::MAX - u64::from(less % 4),
            Number::Any(any) => any.into(),
        }
    }
}
