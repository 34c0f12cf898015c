//! The turns of an uploaded replay, from which a new match goes on.
//!
//! The file is read twice, a piece at a time: once to check all of it before anything is created,
//! and once to hand its turns to the match's leader.

use crate::error::{Error, Result};
use bytes::Bytes;
use ironfield_core_host::PRELOAD_BYTES_MAX;
use ironfield_protocol::api::ProblemCode;
use ironfield_protocol::replay::stream::{self, StreamError, Turns};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Header, MATCH_BYTES_MAX, ReplayError};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{InputSeq, MatchResult, Seat, SeatSet, TurnNumber, frame};
use ironfield_server_archive::Blob;
use std::collections::BTreeMap;

/// A frame's length takes at most this many bytes.
const PREFIX_MAX: usize = 5;

pub type LastInputs = BTreeMap<Seat, InputSeq>;

/// A replay that is known to be sound, and how much of it to resume from.
pub struct Recorded {
    file: Blob,
    turns: TurnNumber,
    /// The last turns. The chain hash of the final one covers all earlier turns, so this identifies
    /// the whole recording.
    pub last_piece: Bytes,
    /// The seats that an official had removed by then, if the replay has a result to say so.
    pub removed: SeatSet,
    /// The seats that have left in those turns.
    pub left: SeatSet,
    /// The number of each seat's last input in those turns.
    pub last_inputs: LastInputs,
}

/// A run of framed turns that is small enough for one call to the core.
pub struct Piece {
    pub turns: Bytes,
    /// The turn count after this piece.
    pub end: TurnNumber,
    pub is_last: bool,
}

/// What a new match takes from a replay.
pub struct Resumed {
    pub header: Header,
    /// It is `None` if there is no turn to resume.
    pub log: Option<Recorded>,
    /// The ids of the players at the log's end: none, unless every seat has one or is open.
    pub players: Vec<Option<String>>,
}

impl Recorded {
    /// Checks the whole file, and blocks meanwhile. A `result` that is given counts in place of the file's.
    pub fn check(
        file: &Blob,
        wanted: Option<TurnNumber>,
        result: Option<MatchResult>,
    ) -> Result<Resumed> {
        stream::check_sum(file.reader(), file.size()).map_err(refused)?;
        let own = stream::result(file.reader(), file.size()).map_err(refused)?;
        let result = result.or(own).unwrap_or_default();
        let mut pieces = Pieces::new(file, wanted.unwrap_or(TurnNumber::MAX))?;
        let (mut last, mut bytes) = (None, 0);
        while let Some(piece) = pieces.cut()? {
            bytes += piece.turns.len();
            last = Some(piece);
        }
        // A seat that is removed as the match ends, or in its last pause, is `Left` only beside `Ending`.
        let mut is_whole = true;
        while let Some(turn) = pieces.turns.next_turn().map_err(refused)? {
            pieces.has_met_end |= is_end(&turn);
            is_whole &= pieces.has_met_end;
        }
        let count = pieces.count;
        if let Some(wanted) = wanted.filter(|&wanted| wanted > count) {
            return Err(Error::bad_request(format_args!(
                "`turns` is {wanted}, but the replay has only {count} to resume from"
            )));
        }
        if bytes > MATCH_BYTES_MAX {
            let most = MATCH_BYTES_MAX >> 20;
            let message =
                format!("a match holds {most} MiB of turns at most; ask for fewer `turns`");
            return Err(Error::new(ProblemCode::TooLarge, message));
        }
        let result = result.as_of(count);
        let seats = SeatSet::all(pieces.turns.header().spec.seats).iter().zip(&result.seats);
        let removed = seats.filter(|(_, result)| result.removed).map(|(seat, _)| seat);
        let removed = removed.filter(|&seat| is_whole || pieces.left.contains(seat)).collect();
        let log = last.map(|last| Recorded {
            file: file.clone(),
            turns: count,
            last_piece: last.turns,
            removed,
            left: pieces.left,
            last_inputs: std::mem::take(&mut pieces.last_inputs),
        });
        let is_named = result.seats.iter().all(|seat| seat.open || seat.player.is_some());
        let players =
            result.seats.into_iter().filter(|_| is_named).map(|seat| seat.player).collect();
        Ok(Resumed { header: pieces.turns.header().clone(), log, players })
    }

    pub fn turns(&self) -> TurnNumber {
        self.turns
    }

    pub async fn pieces(self) -> Result<Pieces> {
        blocking(move || Pieces::new(&self.file, self.turns)).await
    }
}

/// Reads a replay and cuts its turns into [`Piece`]s.
pub struct Pieces {
    turns: Turns,
    wanted: TurnNumber,
    count: TurnNumber,
    /// The piece that is being filled.
    piece: Vec<u8>,
    last_inputs: LastInputs,
    /// The seats that have left in the turns so far.
    left: SeatSet,
    has_met_end: bool,
}

impl Pieces {
    fn new(file: &Blob, wanted: TurnNumber) -> Result<Pieces> {
        let body = stream::unpack(file.reader(), file.size()).map_err(refused)?;
        let turns = Turns::new(body, BODY_BYTES_MAX).map_err(refused)?;
        Ok(Pieces {
            turns,
            wanted,
            count: 0,
            piece: Vec::new(),
            last_inputs: LastInputs::new(),
            left: SeatSet::EMPTY,
            has_met_end: false,
        })
    }

    /// Reads the next piece on a blocking thread, and returns it with the reader for the rest.
    pub async fn next(mut self) -> Result<Option<(Piece, Pieces)>> {
        blocking(move || Ok(self.cut()?.map(|piece| (piece, self)))).await
    }

    /// Cuts the next piece. It stops before the turn in which the match began to end, since there
    /// would be nothing to play after that.
    fn cut(&mut self) -> Result<Option<Piece>> {
        while self.count < self.wanted {
            let turn = self.turns.next_turn().map_err(refused)?;
            let Some(turn) = turn.filter(|turn| !is_end(turn)) else {
                (self.wanted, self.has_met_end) = (self.count, true);
                break;
            };
            let is_full = self.piece.len() + PREFIX_MAX + turn.bytes().len() > PRELOAD_BYTES_MAX;
            let full = if is_full { std::mem::take(&mut self.piece) } else { Vec::new() };
            frame::put_bytes(&mut self.piece, turn.bytes());
            self.last_inputs.extend(turn.inputs().map(|input| (input.seat, input.seq)));
            for event in turn.events() {
                match event {
                    Event::Left { seat } => self.left.insert(seat),
                    Event::Assigned { seat, .. } => self.left.remove(seat),
                    _ => {}
                }
            }
            self.count += 1;
            if !full.is_empty() {
                return Ok(Some(Piece { turns: full.into(), end: self.count - 1, is_last: false }));
            }
        }
        let turns = Bytes::from(std::mem::take(&mut self.piece));
        Ok((!turns.is_empty()).then_some(Piece { turns, end: self.count, is_last: true }))
    }
}

fn is_end(turn: &Turn) -> bool {
    turn.events().any(|event| matches!(event, Event::Ending { .. } | Event::Ended { .. }))
}

/// Runs `work` on a blocking thread, so that it does not hold up the API's own thread.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::unavailable)?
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
