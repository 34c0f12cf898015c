//! The replay file: a match's settings and its turns, exactly as the players got them.
//!
//! ```text
//! "IFREPLAY" | version: 1 | codec: 0 or 1 | body | BLAKE3 of all that came before (32 bytes)
//! "IFREPLAY" | version: 2 | codec: 0 or 1 | length (4 bytes) | result | body | BLAKE3
//! body, once unpacked: a frame with the Header, then a frame for each turn from 0
//! ```
//!
//! It is what the archive keeps, what a download returns, and what a match is resumed from.
//! `docs/replay.md` describes it for a reader in another language. A [`Replay`] is held in memory;
//! servers use `stream` instead.

// WebAssembly has no Zstandard.
#![cfg_attr(target_family = "wasm", allow(dead_code))]

#[cfg(all(feature = "internal", not(target_family = "wasm")))]
pub mod stream;

use crate::frame::{self, Malformed};
use crate::ledger::Ledger;
use crate::limits::TURN_BYTES_MAX;
use crate::signal::Recipients;
use crate::turn::Turn;
use crate::{Link, MatchId, MatchResult, MatchSpec, Remarks, SpecError, TurnNumber, WonSnapshot};
use serde::{Deserialize, Serialize};

/// The `Content-Type` of a replay file.
pub const MEDIA_TYPE: &str = "application/vnd.ironfield.replay";

/// The default limit on an unpacked body. It holds some 200 hours of an ordinary match.
pub const BODY_BYTES_MAX: usize = 512 << 20;

/// The default limit on the bytes of one match's turns. It is well below [`BODY_BYTES_MAX`], to
/// leave space for the turns that end the match.
pub const MATCH_BYTES_MAX: usize = 320 << 20;

const MAGIC: &[u8; 8] = b"IFREPLAY";
/// The version of a file that has no result, and of one that has.
const VERSION: u8 = 1;
const VERSION_WITH_RESULT: u8 = 2;
/// The longest result. The most seats, with the longest ids and outcomes, take about 275 KiB, and the most
/// occupants and snapshots take as much again. Unlisted snapshots take up to 200 KiB.
const RESULT_BYTES_MAX: u32 = 1 << 20;
/// The length of the magic, the version and the codec together.
const PREAMBLE_BYTES: usize = MAGIC.len() + 2;
const ZSTD_LEVEL: i32 = 3;

/// How a replay's body is compressed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Codec {
    /// Not compressed, for readers that have no Zstandard, such as a browser.
    Plain = 0,
    /// One Zstandard frame.
    #[default]
    Zstd = 1,
}

/// What a replay says about its match, before the turns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The match's id. It is zero for a log that no server has played.
    pub match_id: MatchId,
    /// The matchmaker's own name for the match.
    pub label: String,
    /// The match's settings.
    pub spec: MatchSpec,
}

/// Why a replay is not valid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    /// The file does not begin with the magic bytes.
    #[error("this is not a replay file")]
    NotAReplay,
    /// The file's version or codec is not one that this build knows.
    #[error("the replay has version {version} and codec {codec}, which this program cannot read")]
    Unsupported {
        /// The file's version.
        version: u8,
        /// The file's codec.
        codec: u8,
    },
    /// The file is damaged or cut short.
    #[error("the replay's checksum is wrong: it is damaged or cut short")]
    Checksum,
    /// The match's result is too long, or cannot be decoded.
    #[error("the replay's result cannot be read")]
    Result,
    /// The body does not decompress.
    #[error("the replay does not unpack")]
    Packing,
    /// The body is longer than this many bytes.
    #[error("the replay unpacks to more than {0} bytes")]
    TooLong(usize),
    /// A frame of the body cannot be decoded.
    #[error("the replay is malformed: {0}")]
    Malformed(#[from] Malformed),
    /// A setting is outside its limits.
    #[error("the replay's settings are wrong: {0}")]
    Spec(#[from] SpecError),
    /// This turn is missing, or its link is wrong.
    #[error("turn {0} is missing, or is not chained to the turn before it")]
    Chain(TurnNumber),
    /// This turn follows the one that holds `Ended`.
    #[error("turn {0} comes after the match's last turn")]
    AfterEnd(TurnNumber),
    /// The body is compressed, and WebAssembly has no Zstandard.
    #[cfg(target_family = "wasm")]
    #[error("the replay is compressed: download it with ?codec=plain")]
    Compressed,
}

/// Checks that turns are well-formed, consecutive from 0 and chained to a match's seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain {
    count: TurnNumber,
    link: Link,
    ended: bool,
}

impl Chain {
    /// A chain that expects turn 0 of a match with these settings.
    pub fn new(spec: &MatchSpec) -> Chain {
        Chain { count: 0, link: Link::genesis(spec), ended: false }
    }

    /// Takes the next turn. After an error nothing has changed.
    pub fn push<'a>(&mut self, bytes: &'a [u8]) -> Result<Turn<'a>, ReplayError> {
        if bytes.len() > TURN_BYTES_MAX {
            return Err(Malformed::TooLong { len: bytes.len(), max: TURN_BYTES_MAX }.into());
        }
        let turn = Turn::parse(bytes)?;
        if self.ended {
            return Err(ReplayError::AfterEnd(self.count));
        }
        if turn.number() != self.count || !turn.follows(self.link) {
            return Err(ReplayError::Chain(self.count));
        }
        *self = Chain { count: self.count + 1, link: turn.link(), ended: turn.is_last() };
        Ok(turn)
    }

    /// How many turns have been taken.
    pub fn turn_count(&self) -> TurnNumber {
        self.count
    }
}

/// A match's header and turns, in memory. The turns are known to be well-formed, consecutive from 0
/// and chained to the header's seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Replay {
    header: Header,
    result: Option<MatchResult>,
    remarks: Remarks,
    seating: Seating,
    framed: Vec<u8>,
    chain: Chain,
}

impl Replay {
    /// A replay with no turns yet.
    pub fn new(header: Header) -> Replay {
        let (result, remarks, seating, framed) = Default::default();
        Replay { chain: Chain::new(&header.spec), header, result, remarks, seating, framed }
    }

    /// Adds the next turn. After an error nothing has changed.
    pub fn push(&mut self, bytes: &[u8]) -> Result<(), ReplayError> {
        self.chain.push(bytes)?;
        frame::put_bytes(&mut self.framed, bytes);
        Ok(())
    }

    /// Adds the next turns, each in a frame.
    pub fn push_framed(&mut self, framed: &[u8]) -> Result<(), ReplayError> {
        frame::each(framed).try_for_each(|turn| self.push(turn?))
    }

    /// Checks a whole file, and unpacks no more than `body_bytes_max` in doing so.
    pub fn read(file: &[u8], body_bytes_max: usize) -> Result<Replay, ReplayError> {
        let (Preamble { codec, encoded_result }, packed) = open(file)?;
        let mut body = match codec {
            Codec::Plain => packed,
            Codec::Zstd => &unpack(packed, (body_bytes_max as u64).saturating_add(1))?,
        };
        if body.len() > body_bytes_max {
            return Err(ReplayError::TooLong(body_bytes_max));
        }
        let header = frame::take(&mut body, usize::MAX)?.ok_or(Malformed::BadLength)?;
        let header: Header = frame::decode(header)?;
        header.spec.check()?;
        let mut replay = Replay::new(header);
        if let Some(bytes) = encoded_result {
            let (result, remarks, seating) = parse_result(&bytes)?;
            (replay.result, replay.remarks, replay.seating) = (Some(result), remarks, seating);
        }
        replay.push_framed(body)?;
        Ok(replay)
    }

    /// The replay as a file. In WebAssembly that is always a plain one.
    pub fn write(&self, codec: Codec) -> Vec<u8> {
        let codec = if cfg!(target_family = "wasm") { Codec::Plain } else { codec };
        let mut body = Vec::new();
        frame::put(&mut body, &self.header);
        body.extend_from_slice(&self.framed);
        #[cfg(not(target_family = "wasm"))]
        if codec == Codec::Zstd {
            body = zstd::bulk::compress(&body, ZSTD_LEVEL).expect("the level is a valid one");
        }
        let result = self.result().map(|result| (result, &self.remarks, &self.seating));
        let mut file = [Preamble::new(codec, result).to_bytes(), body].concat();
        file.extend_from_slice(blake3::hash(&file).as_bytes());
        file
    }

    /// What the replay says about its match.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The match's players, times and outcomes. Only a file of version 2 has them.
    pub fn result(&self) -> Option<&MatchResult> {
        self.result.as_ref()
    }

    /// Adds the match's result, as from its status, or takes it away. That drops the ledger of the former result.
    pub fn set_result(&mut self, result: Option<MatchResult>) {
        (self.result, self.seating) = (result, Seating::default());
    }

    /// What a referee needs besides the result. A file has it only together with that.
    pub fn remarks(&self) -> &Remarks {
        &self.remarks
    }

    /// Adds the remarks, as from the match's status.
    pub fn set_remarks(&mut self, remarks: Remarks) {
        self.remarks = remarks;
    }

    /// Every turn, from turn 0.
    pub fn turns(&self) -> impl Iterator<Item = Turn<'_>> {
        frame::each(&self.framed).map_while(|bytes| Turn::parse(bytes.ok()?).ok())
    }

    /// Every turn, each in a frame.
    pub fn framed(&self) -> &[u8] {
        &self.framed
    }

    /// How many turns the replay has.
    pub fn turn_count(&self) -> TurnNumber {
        self.chain.count
    }

    /// The link that the next turn must be chained to.
    pub fn link(&self) -> Link {
        self.chain.link
    }

    /// Whether the replay reaches the match's last turn.
    pub fn is_complete(&self) -> bool {
        self.chain.ended
    }
}

/// What a server needs besides the result, to give a match that resumes a replay its seats.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seating {
    /// The ledger of seats, if the match has one.
    pub ledger: Option<Ledger>,
    /// Whether the match was sealed, so that its last removals and substitutions may be lost.
    pub is_sealed: bool,
}

/// What a file of version 2 has besides the turns.
pub type Annex<'a> = (&'a MatchResult, &'a Remarks, &'a Seating);

/// Everything in a file that comes before its body.
struct Preamble {
    codec: Codec,
    encoded_result: Option<Vec<u8>>,
}

impl Preamble {
    fn new(codec: Codec, result: Option<Annex>) -> Preamble {
        let encode = |annex @ (result, _, seating): Annex| {
            let whole = seating.ledger.as_ref();
            let abridged = |all| whole.map(|it| it.abridged(result, all));
            let shorter =
                [false, true].into_iter().map(|all| encode_result(annex, None, abridged(all)));
            std::iter::once(encode_result(annex, whole, None))
                .chain(shorter)
                .find(|bytes| bytes.len() <= RESULT_BYTES_MAX as usize)
                .unwrap_or_else(|| encode_result(annex, None, None))
        };
        Preamble { codec, encoded_result: result.map(encode) }
    }

    /// Reads a preamble with `read`, which gives the file's next bytes: fewer than asked at its
    /// end.
    fn read<E: From<ReplayError>>(
        mut read: impl FnMut(usize) -> Result<Vec<u8>, E>,
    ) -> Result<Preamble, E> {
        let fixed = read(PREAMBLE_BYTES)?;
        let rest = fixed.strip_prefix(MAGIC).ok_or(ReplayError::NotAReplay)?;
        let [version, codec] = *rest.first_chunk().ok_or(ReplayError::Checksum)?;
        let codec = match (version, codec) {
            (VERSION | VERSION_WITH_RESULT, 0) => Codec::Plain,
            (VERSION | VERSION_WITH_RESULT, 1) => Codec::Zstd,
            _ => return Err(ReplayError::Unsupported { version, codec }.into()),
        };
        if version == VERSION {
            return Ok(Preamble { codec, encoded_result: None });
        }
        let len = u32::from_le_bytes(read(4)?.try_into().map_err(|_| ReplayError::Checksum)?);
        if len > RESULT_BYTES_MAX {
            return Err(ReplayError::Result.into());
        }
        let result = Some(read(len as usize)?).filter(|result| result.len() == len as usize);
        Ok(Preamble { codec, encoded_result: Some(result.ok_or(ReplayError::Checksum)?) })
    }

    fn to_bytes(&self) -> Vec<u8> {
        let codec = self.codec as u8;
        match &self.encoded_result {
            None => [&MAGIC[..], &[VERSION, codec]].concat(),
            Some(result) => {
                let len = (result.len() as u32).to_le_bytes();
                [&MAGIC[..], &[VERSION_WITH_RESULT, codec], &len, result].concat()
            }
        }
    }
}

/// The abridged ledger has a part of its own, since a reader that knew nothing of omitted outcomes would take them for
/// empty ones.
fn encode_result(
    (result, remarks, Seating { is_sealed, .. }): Annex,
    ledger: Option<&Ledger>,
    abridged: Option<Ledger>,
) -> Vec<u8> {
    let Remarks { reissued_at, snapshots, unlisted, recorded_snapshots } = remarks;
    let mut bytes = Vec::new();
    frame::put_value(&mut bytes, &(result, reissued_at));
    // The optional parts that follow the last one in use are left out.
    let mut len = bytes.len();
    let mut part = |is_used: bool, put: &dyn Fn(&mut Vec<u8>)| {
        put(&mut bytes);
        len = if is_used { bytes.len() } else { len };
    };
    let occupancies = result.occupancies();
    part(!occupancies.is_empty(), &|out| frame::put_value(out, &occupancies));
    let lists = |all: &[WonSnapshot]| -> (Vec<_>, Vec<_>) {
        all.iter().map(|it| ((it.turn, it.hash, Recipients(it.seats)), it.digest)).unzip()
    };
    let (won, digests) = lists(snapshots);
    part(!won.is_empty(), &|out| frame::put_value(out, &won));
    part(digests.iter().any(Option::is_some), &|out| frame::put_value(out, &digests));
    let unlisted =
        unlisted.as_ref().map(|it| (&it.runs, it.hashes, it.digests, Recipients(it.vouchers)));
    part(unlisted.is_some(), &|out| frame::put_value(out, &unlisted));
    part(ledger.is_some(), &|out| frame::put_value(out, &ledger));
    part(*is_sealed, &|out| frame::put_value(out, is_sealed));
    part(!recorded_snapshots.is_empty(), &|out| frame::put_value(out, &lists(recorded_snapshots)));
    part(abridged.is_some(), &|out| frame::put_value(out, &abridged));
    bytes.truncate(len);
    bytes
}

/// All but the result may be absent. Bytes that follow the known parts are ignored, so that a later version can add more.
fn parse_result(mut bytes: &[u8]) -> Result<(MatchResult, Remarks, Seating), ReplayError> {
    let mut result: MatchResult = frame::take_value(&mut bytes).map_err(|_| ReplayError::Result)?;
    let reissued_at = take_if_present(&mut bytes)?;
    result.set_occupancies(take_if_present(&mut bytes)?).ok_or(ReplayError::Result)?;
    let snapshots = take_snapshots(&mut bytes)?;
    let unlisted = take_if_present::<Option<_>>(&mut bytes)?.map(
        |(runs, hashes, digests, Recipients(vouchers))| {
            Box::new(crate::UnlistedSnapshots { runs, hashes, digests, vouchers })
        },
    );
    let ledger: Option<Ledger> = take_if_present(&mut bytes)?;
    let is_sealed = take_if_present(&mut bytes)?;
    let recorded_snapshots = take_snapshots(&mut bytes)?;
    let abridged: Option<Ledger> = take_if_present(&mut bytes)?;
    let ledger = ledger.or(abridged.map(|it| it.completed(&result)));
    let remarks = Remarks { reissued_at, snapshots, unlisted, recorded_snapshots };
    Ok((result, remarks, Seating { ledger, is_sealed }))
}

fn take_snapshots(bytes: &mut &[u8]) -> Result<Vec<WonSnapshot>, ReplayError> {
    let snapshots: Vec<_> = take_if_present(bytes)?;
    let mut digests = take_if_present::<Vec<_>>(bytes)?.into_iter();
    let won = |(turn, hash, Recipients(seats))| WonSnapshot {
        turn,
        hash,
        seats,
        digest: digests.next().flatten(),
    };
    Ok(snapshots.into_iter().map(won).collect())
}

fn take_if_present<'a, T: Deserialize<'a> + Default>(
    bytes: &mut &'a [u8],
) -> Result<T, ReplayError> {
    if bytes.is_empty() {
        return Ok(T::default());
    }
    frame::take_value(bytes).map_err(|_| ReplayError::Result)
}

#[cfg(not(target_family = "wasm"))]
fn unpack(packed: &[u8], limit: u64) -> Result<Vec<u8>, ReplayError> {
    use std::io::Read;
    let mut unpacked = Vec::new();
    zstd::Decoder::with_buffer(packed)
        .and_then(|decoder| decoder.take(limit).read_to_end(&mut unpacked))
        .map_err(|_| ReplayError::Packing)?;
    Ok(unpacked)
}

#[cfg(target_family = "wasm")]
fn unpack(_: &[u8], _: u64) -> Result<Vec<u8>, ReplayError> {
    Err(ReplayError::Compressed)
}

/// Checks a whole file's checksum, and returns its preamble and its packed body.
fn open(file: &[u8]) -> Result<(Preamble, &[u8]), ReplayError> {
    let mut rest = file;
    let preamble = Preamble::read(|len| {
        Ok::<_, ReplayError>(rest.split_off(..len.min(rest.len())).unwrap_or_default().to_vec())
    })?;
    let (packed, sum) = rest.split_last_chunk::<32>().ok_or(ReplayError::Checksum)?;
    if blake3::hash(&file[..file.len() - sum.len()]) != *sum {
        return Err(ReplayError::Checksum);
    }
    Ok((preamble, packed))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::turn::{Event, TurnWriter};

    fn turn(number: TurnNumber, previous: Link, event: Event) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut writer = TurnWriter::new(&mut bytes, number);
        writer.event(event);
        writer.finish(previous);
        bytes
    }

    pub fn recorded(turns: TurnNumber) -> Replay {
        let mut replay = Replay::new(Header::default());
        for number in 0..turns {
            replay.push(&turn(number, replay.link(), Event::SnapshotDue)).unwrap();
        }
        replay
    }

    #[test]
    fn a_file_reads_back_unless_it_is_changed_or_cut() {
        let mut replay = recorded(20);
        let result = MatchResult { created_unix_s: Some(7), ..MatchResult::default() };
        for (codec, result) in
            [(Codec::Plain, None), (Codec::Zstd, None), (Codec::Zstd, Some(result))]
        {
            replay.set_result(result);
            let file = replay.write(codec);
            assert_eq!(Replay::read(&file, BODY_BYTES_MAX).as_ref(), Ok(&replay));
            for at in 0..file.len() {
                let mut changed = file.clone();
                changed[at] ^= 1;
                assert!(Replay::read(&changed, BODY_BYTES_MAX).is_err());
                assert!(Replay::read(&file[..at], BODY_BYTES_MAX).is_err());
            }
        }
    }

    /// `web/test/unlisted.test.ts` reads the same bytes.
    #[test]
    fn unlisted_snapshots_follow_the_other_remarks() {
        let mut unlisted = Box::<crate::UnlistedSnapshots>::default();
        for turn in [1, 3, 0] {
            unlisted.add(turn, 7.into(), crate::Digest::of(&[9]), crate::SeatSet::all(2));
        }
        let remarks = Remarks { unlisted: Some(unlisted), ..Remarks::default() };
        let preamble = Preamble::new(
            Codec::Plain,
            Some((&MatchResult::default(), &remarks, &Seating::default())),
        );
        let bytes = preamble.encoded_result.unwrap();
        assert_eq!(
            hex::encode(&bytes[9..]),
            "01020102020000011fc8a6709bdbb84a8651eee00f4684e49d7822aa0f85b0a6f59db1acbe471d28e8f126df6ae68b02dc00617e629c8dd8241b3a2ee8f695442459ef8473a0bf750103"
        );
        assert_eq!(parse_result(&bytes).unwrap().1, remarks);
    }

    #[test]
    fn a_ledger_that_does_not_fit_is_left_out_and_the_seal_after_it_is_kept() {
        use crate::ledger::{LedgerEntry, SeatChange};
        let mut replay = recorded(3);
        replay.set_result(Some(MatchResult::default()));
        let mut outcomes = std::collections::BTreeSet::new();
        for len in RESULT_BYTES_MAX as usize - 30..RESULT_BYTES_MAX as usize {
            let change = SeatChange::Began { player: Some("a".repeat(len)), is_open: false };
            let ledger = Ledger([(crate::Seat(0), vec![LedgerEntry { turn: 0, change }])].into());
            replay.seating = Seating { ledger: Some(ledger), is_sealed: true };
            let read = Replay::read(&replay.write(Codec::Plain), BODY_BYTES_MAX).unwrap().seating;
            assert!(read.is_sealed);
            outcomes.insert(read.ledger.is_some());
        }
        assert_eq!(outcomes.len(), 2);
    }

    #[test]
    fn a_ledger_that_is_too_long_loses_only_the_outcomes_that_it_must() {
        use crate::ledger::{LedgerEntry, SeatChange};
        for (len, is_whole) in [(300_000, true), (600_000, false)] {
            let outcome = |byte| crate::Outcome(vec![byte; len]);
            let entries = |byte, last| {
                let changes = [SeatChange::GaveOutcome(outcome(byte), 1), last];
                Vec::from(changes.map(|change| LedgerEntry { turn: 2, change }))
            };
            let (kept, discarded) = (crate::Seat(0), crate::Seat(1));
            let mut ledger = Ledger(
                [
                    (kept, entries(0, SeatChange::Left)),
                    (discarded, entries(1, SeatChange::Removed)),
                ]
                .into(),
            );
            let said = |outcome| crate::SeatResult {
                outcome,
                turns_at_outcome: Some(1),
                ..Default::default()
            };
            let seats = [said(Some(outcome(0))), said(None), said(Some(outcome(2)))];
            let mut replay = recorded(3);
            let seats = seats[..if is_whole { 3 } else { 2 }].to_vec();
            replay.set_result(Some(MatchResult { seats, ..MatchResult::default() }));
            replay.seating.ledger = Some(ledger.clone());
            if !is_whole {
                ledger.0.get_mut(&discarded).unwrap()[0].change = SeatChange::OMITTED_OUTCOME;
            }
            let read = Replay::read(&replay.write(Codec::Plain), BODY_BYTES_MAX).unwrap();
            assert!(read.seating.ledger == Some(ledger), "with outcomes of {len} bytes");
        }
    }

    #[test]
    fn unpacking_stops_at_the_bound() {
        let file = recorded(1000).write(Codec::Zstd);
        assert_eq!(Replay::read(&file, 5000), Err(ReplayError::TooLong(5000)));
    }

    #[test]
    fn only_the_next_turn_of_the_chain_is_taken() {
        let mut replay = recorded(3);
        let (link, end) = (replay.link(), || Event::Ended { hashes: vec![] });
        assert_eq!(replay.push(&turn(4, link, end())), Err(ReplayError::Chain(3)));
        assert_eq!(replay.push(&turn(3, Link::default(), end())), Err(ReplayError::Chain(3)));
        assert!(!replay.is_complete());
        assert_eq!(replay.push(&turn(3, link, end())), Ok(()));
        assert!(replay.is_complete());
        assert_eq!(replay.push(&turn(4, replay.link(), end())), Err(ReplayError::AfterEnd(4)));
    }
}
