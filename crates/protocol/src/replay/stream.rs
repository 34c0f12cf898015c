//! Reads and writes replay files of any size in a fixed amount of memory.

use super::{Annex, Chain, Codec, Header, Preamble, ReplayError, Seating, ZSTD_LEVEL};
use crate::MatchResult;
use crate::frame::{self, Malformed};
use crate::limits::TURN_BYTES_MAX;
use crate::turn::Turn;
use std::io::{self, Cursor, Read};

const CHECKSUM_BYTES: u64 = blake3::OUT_LEN as u64;
const READ_BYTES: u64 = 64 << 10;

/// A replay's unpacked body: the header's frame, and then a frame for each turn.
pub type Body = Box<dyn Read + Send>;

/// Why a replay could not be read.
#[derive(Debug, thiserror::Error)]
pub enum StreamError {
    /// The bytes are not a valid replay.
    #[error(transparent)]
    Replay(#[from] ReplayError),
    /// The bytes could not be read.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<Malformed> for StreamError {
    fn from(error: Malformed) -> StreamError {
        ReplayError::from(error).into()
    }
}

impl StreamError {
    /// Tells bytes that do not unpack from a failure to read them, or to find the memory.
    pub fn of_unpacking(error: io::Error) -> StreamError {
        // The crate passes on only the text of Zstandard's errors.
        if error.to_string().starts_with("Allocation error") {
            return io::Error::from(io::ErrorKind::OutOfMemory).into();
        }
        match error.kind() {
            io::ErrorKind::Other | io::ErrorKind::UnexpectedEof => ReplayError::Packing.into(),
            _ => error.into(),
        }
    }
}

/// Checks that a file of `len` bytes is a replay, and is whole.
pub fn check_sum(mut file: impl Read, len: u64) -> Result<(), StreamError> {
    let (preamble, packed) = split(&mut file, len)?;
    let covered = Cursor::new(preamble.to_bytes()).chain(packed);
    let hash = blake3::Hasher::new().update_reader(covered)?.finalize();
    let mut written = [0; blake3::OUT_LEN];
    file.read_exact(&mut written)?;
    if hash == written { Ok(()) } else { Err(ReplayError::Checksum.into()) }
}

/// The body of a file of `len` bytes, whose checksum the caller has checked.
pub fn unpack(file: impl Read + Send + 'static, len: u64) -> Result<Body, StreamError> {
    let (preamble, packed) = split(file, len)?;
    Ok(match preamble.codec {
        Codec::Plain => Box::new(packed),
        Codec::Zstd => Box::new(zstd::Decoder::new(packed)?),
    })
}

/// What a file of `len` bytes has besides its turns. The caller has checked its checksum.
pub fn result(
    file: impl Read,
    len: u64,
) -> Result<Option<(MatchResult, crate::Remarks, Seating)>, StreamError> {
    let encoded = split(file, len)?.0.encoded_result;
    Ok(encoded.as_deref().map(super::parse_result).transpose()?)
}

/// A file of `len` bytes, whose checksum the caller has checked, with this result in it. The body
/// is copied as it is.
pub fn with_result<R: Read>(
    file: R,
    len: u64,
    result: Annex,
) -> Result<impl Read + use<R>, StreamError> {
    let (preamble, packed) = split(file, len)?;
    Ok(file_of(Preamble::new(preamble.codec, Some(result)), packed))
}

/// The file that holds `body` unpacked.
pub fn plain_file<R: Read>(body: R, result: Option<Annex>) -> impl Read + use<R> {
    file_of(Preamble::new(Codec::Plain, result), body)
}

/// The file that holds `body` packed. Its length goes in the Zstandard frame, as some readers need.
pub fn packed_file(body: impl Read, body_len: u64) -> io::Result<impl Read> {
    let mut packed = zstd::stream::read::Encoder::new(body, ZSTD_LEVEL)?;
    packed.set_pledged_src_size(Some(body_len))?;
    Ok(file_of(Preamble::new(Codec::Zstd, None), packed))
}

fn file_of(preamble: Preamble, packed: impl Read) -> impl Read {
    let covered = Cursor::new(preamble.to_bytes()).chain(packed);
    WithChecksum { covered, hasher: blake3::Hasher::new(), checksum: None }
}

/// Reads the preamble of a file of `len` bytes, and returns it with a reader of the packed body.
fn split<R: Read>(mut file: R, len: u64) -> Result<(Preamble, io::Take<R>), StreamError> {
    let preamble = Preamble::read(|count| {
        let mut bytes = Vec::new();
        (&mut file).take(count as u64).read_to_end(&mut bytes)?;
        Ok::<_, StreamError>(bytes)
    })?;
    let packed_len = len.checked_sub(preamble.to_bytes().len() as u64 + CHECKSUM_BYTES);
    Ok((preamble, file.take(packed_len.ok_or(ReplayError::Checksum)?)))
}

/// Yields `covered`, and then its BLAKE3.
struct WithChecksum<R> {
    covered: R,
    hasher: blake3::Hasher,
    checksum: Option<Cursor<[u8; blake3::OUT_LEN]>>,
}

impl<R: Read> Read for WithChecksum<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.checksum.is_none() {
            let count = self.covered.read(buffer)?;
            self.hasher.update(&buffer[..count]);
            if count > 0 || buffer.is_empty() {
                return Ok(count);
            }
        }
        self.checksum.get_or_insert_with(|| Cursor::new(self.hasher.finalize().into())).read(buffer)
    }
}

/// Reads a body's turns one at a time, and checks that each is the next in the chain.
pub struct Turns {
    frames: Frames,
    header: Header,
    chain: Chain,
}

impl Turns {
    /// Reads the header. No more than `body_bytes_max` is ever unpacked.
    pub fn new(body: Body, body_bytes_max: usize) -> Result<Turns, StreamError> {
        let mut frames = Frames { body, body_bytes_max, read: 0, buffer: Vec::new(), start: 0 };
        let header: Header = frame::decode(frames.next()?.ok_or(Malformed::BadLength)?)?;
        header.spec.check().map_err(ReplayError::from)?;
        Ok(Turns { frames, chain: Chain::new(&header.spec), header })
    }

    /// What the replay says about its match.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The next turn, or `None` at the end of the body.
    pub fn next_turn(&mut self) -> Result<Option<Turn<'_>>, StreamError> {
        Ok(self.frames.next()?.map(|bytes| self.chain.push(bytes)).transpose()?)
    }
}

struct Frames {
    body: Body,
    body_bytes_max: usize,
    read: usize,
    buffer: Vec<u8>,
    /// Where the next frame begins in the buffer.
    start: usize,
}

impl Frames {
    fn next(&mut self) -> Result<Option<&[u8]>, StreamError> {
        loop {
            let mut rest = &self.buffer[self.start..];
            if let Some(len) = frame::take(&mut rest, TURN_BYTES_MAX)?.map(<[u8]>::len) {
                self.start = self.buffer.len() - rest.len();
                return Ok(Some(&self.buffer[self.start - len..self.start]));
            }
            self.buffer.drain(..std::mem::take(&mut self.start));
            let more = (&mut self.body).take(READ_BYTES).read_to_end(&mut self.buffer);
            match more.map_err(StreamError::of_unpacking)? {
                0 if self.buffer.is_empty() => return Ok(None),
                0 => return Err(Malformed::BadLength.into()),
                count => self.read += count,
            }
            if self.read > self.body_bytes_max {
                return Err(ReplayError::TooLong(self.body_bytes_max).into());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::recorded;
    use super::super::{BODY_BYTES_MAX, PREAMBLE_BYTES, Replay};
    use super::*;

    fn all(mut reader: impl Read) -> Vec<u8> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).unwrap();
        bytes
    }

    fn body_of(file: &[u8]) -> Body {
        unpack(Cursor::new(file.to_vec()), file.len() as u64).unwrap()
    }

    fn count_turns(body: Body, body_bytes_max: usize) -> Result<usize, ReplayError> {
        let invalid = |error| match error {
            StreamError::Replay(error) => error,
            StreamError::Io(error) => panic!("{error}"),
        };
        let (mut turns, mut count) = (Turns::new(body, body_bytes_max).map_err(invalid)?, 0);
        while turns.next_turn().map_err(invalid)?.is_some() {
            count += 1;
        }
        Ok(count)
    }

    #[test]
    fn streamed_files_are_the_files_that_are_made_in_memory() {
        let replay = recorded(20_000);
        let body = all(body_of(&replay.write(Codec::Zstd)));
        assert_eq!(all(plain_file(&body[..], None)), replay.write(Codec::Plain));
        let file = all(packed_file(&body[..], body.len() as u64).unwrap());
        assert_eq!(Replay::read(&file, BODY_BYTES_MAX), Ok(replay));
        let stated = zstd::zstd_safe::get_frame_content_size(&file[PREAMBLE_BYTES..]);
        assert_eq!(stated.unwrap(), Some(body.len() as u64));
        assert_eq!(count_turns(body_of(&file), body.len()), Ok(20_000));
        assert_eq!(count_turns(body_of(&file), 99_000), Err(ReplayError::TooLong(99_000)));
        let cut = Box::new(Cursor::new(body[..body.len() - 1].to_vec()));
        assert_eq!(count_turns(cut, body.len()), Err(Malformed::BadLength.into()));
    }

    #[test]
    fn a_result_is_added_to_a_file_without_unpacking_it() {
        let (mut replay, added) =
            (recorded(20), MatchResult { ended_unix_s: Some(9), ..MatchResult::default() });
        let first = replay.write(Codec::Zstd);
        let won = crate::WonSnapshot {
            turn: 600,
            hash: 7.into(),
            seats: crate::SeatSet::all(9),
            digest: Some(crate::Digest::of(b"state")),
        };
        let remarks = crate::Remarks {
            reissued_at: vec![(crate::Seat(1), 300)],
            snapshots: vec![won],
            unlisted: Some(Box::default()),
            recorded_snapshots: vec![crate::WonSnapshot { turn: 30, ..won }],
        };
        let second = all(with_result(
            &first[..],
            first.len() as u64,
            (&added, &remarks, &Seating::default()),
        )
        .unwrap());
        replay.set_remarks(remarks);
        replay.set_result(Some(added.clone()));
        assert_eq!(second, replay.write(Codec::Zstd));
        assert!(check_sum(&second[..], second.len() as u64).is_ok());
        assert_eq!(
            result(&second[..], second.len() as u64).unwrap(),
            Some((added, replay.remarks().clone(), Seating::default()))
        );
        assert_eq!(all(body_of(&second)), all(body_of(&first)));
    }

    #[test]
    fn a_changed_or_cut_file_fails_its_checksum() {
        let file = recorded(20).write(Codec::Zstd);
        assert!(check_sum(&file[..], file.len() as u64).is_ok());
        for at in 0..file.len() {
            let mut changed = file.clone();
            changed[at] ^= 1;
            assert!(check_sum(&changed[..], file.len() as u64).is_err());
            assert!(check_sum(&file[..at], at as u64).is_err());
        }
    }
}
