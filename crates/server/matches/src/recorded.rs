//! The turns of an uploaded replay, from which a new match goes on.
//!
//! The file is read twice, a piece at a time: once to check all of it before anything is created,
//! and once to hand its turns to the match's leader.

use bytes::Bytes;
use ironfield_core_host::PRELOAD_BYTES_MAX;
use ironfield_core_room::{Heritage, LogReader};
use ironfield_protocol::api::{MatchStatus, ProblemCode};
use ironfield_protocol::replay::stream::{self, StreamError, Turns};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Header, MATCH_BYTES_MAX, ReplayError};
use ironfield_protocol::{TurnNumber, frame};
use ironfield_server_archive::Blob;
use ironfield_server_rpc::{Error, Result};

/// A frame's length takes at most this many bytes.
const PREFIX_MAX: usize = 5;

/// A replay that is known to be sound, and how much of it to resume from.
pub struct Recorded {
    file: Blob,
    /// The size of the turns to resume from.
    pub bytes: u64,
    pub header: Header,
    pub heritage: Heritage,
    /// Whether the file says that its match was sealed.
    is_sealed: bool,
    /// The last turns. The chain hash of the final one covers all earlier turns, so this identifies
    /// the whole recording.
    pub last_piece: Bytes,
}

/// A run of framed turns that is small enough for one call to the core.
pub struct Piece {
    pub turns: Bytes,
    /// The turn count after this piece.
    pub end: TurnNumber,
    pub is_last: bool,
}

impl Recorded {
    /// Checks the whole file, and blocks meanwhile. The seats in its match's `status` count in place of the file's.
    pub fn check(
        file: Blob,
        wanted: Option<TurnNumber>,
        status: Option<&MatchStatus>,
    ) -> Result<Recorded> {
        stream::check_sum(file.reader(), file.size()).map_err(refused)?;
        let (result, remarks, seating) =
            stream::result(file.reader(), file.size()).map_err(refused)?.unwrap_or_default();
        let mut turns = turns_in(&file)?;
        let header = turns.header().clone();
        header.spec.check().map_err(Error::bad_request)?;
        let mut reader = LogReader::new(header.spec.clone(), wanted.unwrap_or(TurnNumber::MAX));
        let (mut piece, mut bytes) = (Vec::new(), 0);
        while let Some(turn) = turns.next_turn().map_err(refused)? {
            if reader.read(&turn).map_err(Error::bad_request)? {
                bytes += add_to(&mut piece, turn.bytes()).len();
            }
        }
        let is_overfull = reader.is_overfull((bytes + piece.len()) as u64, MATCH_BYTES_MAX as u64);
        let heritage = match status.and_then(|it| Some((it.result.as_ref()?, &it.room))) {
            Some((result, room)) => {
                reader.finish(room.ledger.as_ref(), result, &room.remarks, Some(room))
            }
            None => reader.finish(seating.ledger.as_ref(), &result, &remarks, None),
        };
        let count = heritage.turns;
        if let Some(wanted) = wanted.filter(|&wanted| wanted > count) {
            return Err(Error::bad_request(format_args!(
                "`turns` is {wanted}, but the replay has only {count} to resume from"
            )));
        }
        if is_overfull {
            let most = MATCH_BYTES_MAX >> 20;
            let message =
                format!("a match holds {most} MiB of turns at most; ask for fewer `turns`");
            return Err(Error::new(ProblemCode::TooLarge, message));
        }
        Ok(Recorded {
            bytes: (bytes + piece.len()) as u64,
            file,
            header,
            heritage,
            is_sealed: seating.is_sealed,
            last_piece: piece.into(),
        })
    }

    /// The players of a match that goes on from this file alone.
    pub fn players(&self) -> Result<Vec<Option<String>>> {
        let players = self.heritage.players().map_err(Error::bad_request)?;
        if self.is_sealed && !players.is_empty() {
            return Err(Error::bad_request(
                "the match was sealed, so its last removals and substitutions may be lost: fork it \
                 and give `players`, or upload its replay of version 1, which names nobody",
            ));
        }
        Ok(players)
    }

    pub async fn pieces(&self) -> Result<Pieces> {
        let (file, wanted) = (self.file.clone(), self.heritage.turns);
        blocking(move || {
            Ok(Pieces { turns: turns_in(&file)?, wanted, count: 0, piece: Vec::new() })
        })
        .await
    }
}

fn turns_in(file: &Blob) -> Result<Turns> {
    let body = stream::unpack(file.reader(), file.size()).map_err(refused)?;
    Turns::new(body, BODY_BYTES_MAX).map_err(refused)
}

/// Adds a turn to the piece that is being filled. If it does not fit, it begins the next, and the full one is returned.
fn add_to(piece: &mut Vec<u8>, turn: &[u8]) -> Vec<u8> {
    let is_full = piece.len() + PREFIX_MAX + turn.len() > PRELOAD_BYTES_MAX;
    let full = if is_full { std::mem::take(piece) } else { Vec::new() };
    frame::put_bytes(piece, turn);
    full
}

/// Reads a replay and cuts its turns into [`Piece`]s.
pub struct Pieces {
    turns: Turns,
    wanted: TurnNumber,
    count: TurnNumber,
    /// The piece that is being filled.
    piece: Vec<u8>,
}

impl Pieces {
    /// Reads the next piece on a blocking thread, and returns it with the reader for the rest.
    pub async fn next(mut self) -> Result<(Piece, Pieces)> {
        blocking(move || Ok((self.cut()?, self))).await
    }

    fn cut(&mut self) -> Result<Piece> {
        while self.count < self.wanted
            && let Some(turn) = self.turns.next_turn().map_err(refused)?
        {
            let full = add_to(&mut self.piece, turn.bytes());
            self.count += 1;
            if !full.is_empty() {
                return Ok(Piece { turns: full.into(), end: self.count - 1, is_last: false });
            }
        }
        let turns = Bytes::from(std::mem::take(&mut self.piece));
        Ok(Piece { turns, end: self.count, is_last: true })
    }
}

/// Runs `work` on a blocking thread, so that it does not hold up the API's own thread.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    ironfield_server_archive::on_blocking_thread(work).await.map_err(Error::unavailable)?
}

fn refused(error: impl Into<StreamError>) -> Error {
    match error.into() {
        StreamError::Io(error) => Error::caused_by("reading the upload back", error),
        error @ StreamError::Replay(ReplayError::TooLong(_)) => {
            Error::new(ProblemCode::TooLarge, error)
        }
        error => Error::bad_request(error),
    }
}
