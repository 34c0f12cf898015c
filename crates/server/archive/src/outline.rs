//! Reads a replay once, as a stream, to check it and to tell it from other versions of its match.

use crate::{Lookup, Name, Result, Source, blocking};
use ironfield_protocol::TurnNumber;
use ironfield_protocol::replay::stream::{self, StreamError};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Header, ReplayError};
use std::io::{self, Read};
use std::sync::{Arc, Mutex, MutexGuard};

/// What tells one version of a match from another, however its replay was packed.
#[derive(PartialEq)]
pub struct Outline {
    pub header: Header,
    pub turns: TurnNumber,
    /// It holds the hash of all the turns before it.
    last_turn: Vec<u8>,
}

impl Outline {
    fn read(file: impl Read + Send + 'static, len: u64) -> Result<Outline, StreamError> {
        let mut turns = stream::Turns::new(stream::unpack(file, len)?, BODY_BYTES_MAX)?;
        let mut outline = Outline { header: turns.header().clone(), turns: 0, last_turn: vec![] };
        while let Some(turn) = turns.next_turn()? {
            outline.turns += 1;
            turn.bytes().clone_into(&mut outline.last_turn);
        }
        Ok(outline)
    }

    /// That of a replay which this host has made.
    pub async fn of(replay: Source) -> Result<Outline> {
        let read = move || {
            let len = io::copy(&mut replay.reader()?, &mut io::sink())?;
            Ok(Outline::read(replay.reader()?, len))
        };
        Ok(blocking(read).await??)
    }

    /// Checks the stored replay of this name, which has `len` bytes. One that is sound has no outline if this version
    /// cannot parse it, since it may be a newer one's. It blocks, and fails only if `file` does, or memory is short.
    pub fn of_stored(
        name: Name,
        file: impl Read + Send + 'static,
        len: u64,
    ) -> io::Result<Lookup<Option<Outline>>> {
        let covered_len = len.saturating_sub(blake3::OUT_LEN as u64);
        let covered =
            Covered { file: file.take(covered_len), hasher: blake3::Hasher::new(), failure: None };
        let mut shared = Shared(Arc::new(Mutex::new(covered)));
        let outline = Outline::read(Shared(shared.0.clone()), len);
        io::copy(&mut shared, &mut io::sink())?;
        let (mut covered, mut checksum) = (shared.lock(), Vec::new());
        covered.failure.take().map_or(Ok(()), Err)?;
        covered.file.get_mut().read_to_end(&mut checksum)?;
        let is_named = |it: &Outline| {
            Some(it.header.match_id) == name.match_id()
                && name.turns_kept().is_none_or(|kept| kept == it.turns)
        };
        Ok(match outline {
            _ if covered.hasher.finalize() != checksum[..] => Lookup::Unreadable,
            Ok(outline) if is_named(&outline) => Lookup::Found(Some(outline)),
            Ok(_) | Err(StreamError::Replay(ReplayError::Packing)) => Lookup::Unreadable,
            Err(StreamError::Replay(_)) => Lookup::Found(None),
            Err(StreamError::Io(error)) => return Err(error),
        })
    }
}

/// The part of a file that its checksum covers.
struct Covered<R> {
    file: io::Take<R>,
    hasher: blake3::Hasher,
    /// The parser would take a failure of the network for damage, so it is kept here, and the file seems to end.
    failure: Option<io::Error>,
}

/// The parser owns its reader and may stop early, so the rest is hashed through a second handle.
struct Shared<R>(Arc<Mutex<Covered<R>>>);

impl<R> Shared<R> {
    fn lock(&self) -> MutexGuard<'_, Covered<R>> {
        self.0.lock().expect("no holder panics")
    }
}

impl<R: Read> Read for Shared<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut covered = self.lock();
        let count = covered.file.read(buffer).unwrap_or_else(|error| {
            covered.file.set_limit(0);
            covered.failure = Some(error);
            0
        });
        covered.hasher.update(&buffer[..count]);
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::MatchId;
    use ironfield_protocol::replay::{Codec, Replay};
    use std::io::Cursor;

    struct Broken;

    impl Read for Broken {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::Error::other("the connection was reset"))
        }
    }

    #[test]
    fn damage_is_told_from_a_download_that_fails() {
        let (name, file) =
            (Name::Replay(MatchId::default()), Replay::new(Header::default()).write(Codec::Zstd));
        let check = |name, file: &[u8]| {
            Outline::of_stored(name, Cursor::new(file.to_vec()), file.len() as u64).unwrap()
        };
        assert!(matches!(check(name, &file), Lookup::Found(Some(_))));
        assert!(matches!(check(Name::Replay(MatchId([1; 16])), &file), Lookup::Unreadable));
        for at in 0..file.len() {
            let mut changed = file.clone();
            changed[at] ^= 1;
            assert!(matches!(check(name, &changed), Lookup::Unreadable));
            assert!(matches!(check(name, &file[..at]), Lookup::Unreadable));
            let failing = Cursor::new(file[..at].to_vec()).chain(Broken);
            assert!(Outline::of_stored(name, failing, file.len() as u64).is_err());
        }
    }
}
