//! Frames: a varint length, then that many bytes. Streams, pages of turns and logs all use them.

use serde::{Deserialize, Serialize};

/// Why bytes from outside could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// A frame is longer than its reader allows.
    #[error("a frame of {len} bytes is over the limit of {max}")]
    TooLong {
        /// The length that the frame claims.
        len: usize,
        /// The longest that is allowed.
        max: usize,
    },
    /// A frame's length is not a varint, or reaches past the end of the bytes.
    #[error("a frame's length is not a valid number")]
    BadLength,
    /// A frame does not hold exactly one value of the expected type.
    #[error("the bytes are not a valid message")]
    BadMessage,
}

/// The longest length prefix: a `u32` takes at most five bytes as a varint.
const PREFIX_MAX: usize = 5;

/// Appends `value` with no frame around it.
pub fn put_value<T: Serialize + ?Sized>(out: &mut Vec<u8>, value: &T) {
    postcard::serialize_with_flavor(value, Appender(out))
        .expect("a value holds nothing of a later format than its own");
}

/// Nearly all that postcard writes is a number of one or two bytes, for which a call to `memcpy`
/// would cost more than the rest.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [only] => self.0.push(only),
            [first, second] => self.0.extend([first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends `body` as one frame.
pub fn put_bytes(out: &mut Vec<u8>, body: &[u8]) {
    put_value(out, &body.len());
    out.extend_from_slice(body);
}

/// Appends `message` as one frame.
pub fn put<T: Serialize + ?Sized>(out: &mut Vec<u8>, message: &T) {
    put_with(out, |out| put_value(out, message));
}

/// Appends as one frame whatever `write` appends.
pub fn put_with(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    // Nearly every frame is under 128 bytes, so guess a one-byte length and move the rest if not.
    let start = out.len();
    out.push(0);
    write(out);
    let len = out.len() - start - 1;
    if len < 0x80 {
        out[start] = len as u8;
    } else {
        let mut prefix = [0; 10];
        let prefix = postcard::to_slice(&len, &mut prefix).expect("ten bytes hold any length");
        out.splice(start..=start, prefix.iter().copied());
    }
}

/// Takes the first frame's body off `stream`, or leaves it alone if that frame is not all there.
#[inline]
pub fn take<'a>(stream: &mut &'a [u8], max: usize) -> Result<Option<&'a [u8]>, Malformed> {
    let (len, rest) = match postcard::take_from_bytes::<u32>(stream) {
        Ok((len, rest)) => (len as usize, rest),
        Err(postcard::Error::DeserializeUnexpectedEnd) if stream.len() < PREFIX_MAX => {
            return Ok(None);
        }
        Err(_) => return Err(Malformed::BadLength),
    };
    if len > max {
        return Err(Malformed::TooLong { len, max });
    }
    Ok(rest.split_at_checked(len).map(|(body, rest)| {
        *stream = rest;
        body
    }))
}

/// The body of each frame in `bytes`, which must hold whole frames only. The iterator ends after an
/// error.
pub fn each(mut bytes: &[u8]) -> impl Iterator<Item = Result<&[u8], Malformed>> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        let body = take(&mut bytes, usize::MAX).and_then(|body| body.ok_or(Malformed::BadLength));
        Some(body.inspect_err(|_| bytes = &[]))
    })
}

/// Reads a value that fills `body` exactly.
pub fn decode<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(body) {
        Ok((value, [])) => Ok(value),
        _ => Err(Malformed::BadMessage),
    }
}

/// Takes one unframed value off the front of `bytes`.
pub fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| Malformed::BadMessage)?;
    *bytes = rest;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_appears_only_once_it_is_whole() {
        for len in [0, 1, 127, 128, 20_000] {
            let (body, mut wire) = (vec![7; len], Vec::new());
            put_with(&mut wire, |out| out.extend_from_slice(&body));
            for cut in 0..wire.len() {
                assert_eq!(take(&mut &wire[..cut], len), Ok(None));
            }
            assert_eq!(each(&wire).collect::<Vec<_>>(), [Ok(&body[..])]);
        }
    }

    #[test]
    fn a_bad_length_is_refused_before_its_body_arrives() {
        assert_eq!(
            take(&mut &[0x80, 0x01][..], 100),
            Err(Malformed::TooLong { len: 128, max: 100 })
        );
        assert_eq!(take(&mut &[0xff; 5][..], 100), Err(Malformed::BadLength));
    }
}
