//! Every object carries a BLAKE3 checksum, so that damage is found and never served.
//!
//! A replay, a snapshot or an attachment ends with one. A JSON object gets two members in front of its own, and so stays
//! readable by any tool: `{"checksum":"<hex>","format":1,...}`. That checksum covers all that
//! follows its comma. Neither depends on the format, so a newer object is never mistaken for a
//! damaged one.
//!
//! Each object also says inside what it is, and one that is found under another's name is damaged.

use crate::attachments::{digest_of_attachment, split_enclosure};
use crate::saves::digest_of_snapshot;
use crate::streaming::Waiter;
use crate::{Blob, Name, Result};
use anyhow::Context;
use ironfield_protocol::replay::stream::{self, StreamError, Turns};
use ironfield_protocol::replay::{BODY_BYTES_MAX, ReplayError};
use ironfield_protocol::{CutOff, MatchId, TurnNumber};
use ironfield_server_storage::is_shortage;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use std::io::{self, Read};

const JSON_OPENING: &[u8] = br#"{"checksum":""#;
const JSON_FORMAT: &[u8] = br#""format":1,"#;
const AFTER_CHECKSUM: &[u8] = br#"","#;
const HEX_LEN: usize = 2 * blake3::OUT_LEN;

/// The longest JSON object that is read, which is far more than any status or batch needs. A longer
/// file is damaged, and is not read into memory.
const JSON_BYTES_MAX: u64 = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum([u8; blake3::OUT_LEN]);

/// Adds the checksum and the format to a JSON object that has at least one member.
pub fn with_checksum(json: &[u8]) -> Blob {
    let covered = [JSON_FORMAT, &json[1..]].concat();
    let hex = blake3::hash(&covered).to_hex();
    Blob::Memory([JSON_OPENING, hex.as_bytes(), AFTER_CHECKSUM, &covered].concat().into())
}

/// Ends a file with its checksum.
pub fn with_trailer(mut file: Vec<u8>) -> Blob {
    file.extend_from_slice(blake3::hash(&file).as_bytes());
    Blob::Memory(file.into())
}

/// What follows the two members that [`with_checksum`] added.
pub fn members(file: &[u8]) -> Option<&[u8]> {
    split_checksum(file)?.1.strip_prefix(JSON_FORMAT)
}

/// Decodes a status or a batch that the archive returned.
pub async fn read_json<T: DeserializeOwned>(blob: Blob) -> Result<T> {
    let file = crate::blocking(move || read_all(&blob)).await?;
    let Some((_, covered)) = split_checksum(&file) else {
        return Ok(serde_json::from_slice(&file)?);
    };
    let members = covered.strip_prefix(JSON_FORMAT);
    let members = members.context("it has a newer format than this version can read")?;
    Ok(serde_json::from_slice(&[b"{", members].concat())?)
}

/// Decodes what [`with_checksum`] made, unless it is damaged.
pub fn decode_checked<T: DeserializeOwned>(file: &[u8]) -> Option<T> {
    verify_json(file).and_then(|_| serde_json::from_slice(file).ok())
}

/// Reads the whole object, and returns its checksum unless it is damaged.
pub async fn verify(name: Name, blob: &Blob) -> Option<Checksum> {
    let (blob, waiter) = (blob.clone(), Waiter::default());
    let reader = waiter.guard(blob.reader());
    crate::blocking(move || Ok(check(name, &blob, reader))).await.ok()?
}

/// The same, on the caller's thread. A file that is open and cannot be read has a bad sector, which is
/// damage too. A replay, which may be large, is read through `reader`.
pub fn check(name: Name, blob: &Blob, reader: impl Read) -> Option<Checksum> {
    let hash = match name {
        Name::Replay(id) | Name::Prefix(id, _) => verify_trailer(reader, blob.size())
            .ok()?
            .filter(|_| may_be_replay_of(id, name.turns_kept(), blob)),
        Name::Snapshot(..) => {
            verify_trailer(reader, blob.size()).ok()?.and_then(|_| digest_of_snapshot(name, blob))
        }
        Name::Attachment(id, attachment) => verify_trailer(reader, blob.size())
            .ok()?
            .and_then(|_| digest_of_attachment(id, attachment, blob)),
        Name::Status(_)
        | Name::Fork(..)
        | Name::CutOffStatus(..)
        | Name::Batch { .. }
        | Name::InheritedBatch { .. } => {
            let file = read_all(blob).ok()?;
            let hash = verify_json(&file).filter(|_| may_be_named(name.as_written(), &file))?;
            // Statuses are copies of each other whatever they enclose.
            let bare = members(&file).and_then(split_enclosure);
            Some(bare.map_or(hash, |(_, rest)| blake3::hash(&[JSON_FORMAT, rest].concat())))
        }
    };
    Some(Checksum(hash?.into()))
}

fn verify_trailer(mut reader: impl Read, len: u64) -> io::Result<Option<blake3::Hash>> {
    let mut written = [0; blake3::OUT_LEN];
    let covered = (&mut reader).take(len.saturating_sub(written.len() as u64));
    let hash = blake3::Hasher::new().update_reader(covered)?.finalize();
    reader.read_exact(&mut written)?;
    Ok((hash == written).then_some(hash))
}

/// A replay that this version cannot parse may be a newer one's, and so is given the benefit. So is one whose
/// checksum is right, if there is no memory to unpack it.
fn may_be_replay_of(id: MatchId, turns_kept: Option<TurnNumber>, blob: &Blob) -> bool {
    let read = || {
        let mut turns = Turns::new(stream::unpack(blob.reader(), blob.size())?, BODY_BYTES_MAX)?;
        let mut count = 0;
        while turns_kept.is_some() && turns.next_turn()?.is_some() {
            count += 1;
        }
        Ok(turns.header().match_id == id && turns_kept.is_none_or(|kept| kept == count))
    };
    match read() {
        Ok(is_right) => is_right,
        Err(StreamError::Io(error)) if is_shortage(&error) => true,
        Err(StreamError::Io(_) | StreamError::Replay(ReplayError::Packing)) => false,
        Err(StreamError::Replay(_)) => true,
    }
}

fn may_be_named(name: Name, json: &[u8]) -> bool {
    /// A status has an id, and a batch has events and a name. The first batches had no name.
    #[derive(Default, Deserialize)]
    struct Members {
        id: Option<MatchId>,
        cut_off: Option<CutOff>,
        name: Option<Name>,
        events: Option<IgnoredAny>,
    }
    let members: Members = serde_json::from_slice(json).unwrap_or_default();
    let of_status = |id| match members.cut_off {
        Some(cut_off) => Name::of_cut_off(id, cut_off.turns)[1],
        None => Name::Status(id),
    };
    match members.name.or(members.id.map(of_status)) {
        Some(own) => own == name,
        None => members.events.is_none() || matches!(name, Name::Batch { .. }),
    }
}

fn verify_json(file: &[u8]) -> Option<blake3::Hash> {
    match split_checksum(file) {
        Some((hex, covered)) => {
            Some(blake3::hash(covered)).filter(|hash| hash.to_hex().as_bytes() == hex)
        }
        None => is_from_before_checksums(file).then(|| blake3::hash(file)),
    }
}

/// Early versions wrote bare JSON, which began with one of these members.
fn is_from_before_checksums(file: &[u8]) -> bool {
    (file.starts_with(br#"{"id":"#) || file.starts_with(br#"{"previous":"#))
        && serde_json::from_slice::<IgnoredAny>(file).is_ok()
}

fn split_checksum(file: &[u8]) -> Option<(&[u8], &[u8])> {
    let (hex, rest) = file.strip_prefix(JSON_OPENING)?.split_at_checked(HEX_LEN)?;
    Some((hex, rest.strip_prefix(AFTER_CHECKSUM)?))
}

fn read_all(blob: &Blob) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    blob.reader().take(JSON_BYTES_MAX).read_to_end(&mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::replay::{Codec, Header, Replay};
    use serde_json::{Value, json};

    const STATUS: &[u8] = br#"{"id":"a","turns":1234}"#;

    #[tokio::test]
    async fn every_flipped_bit_and_every_cut_is_found() {
        let id = MatchId::default();
        let status = read_all(&with_checksum(STATUS)).unwrap();
        let replay = Replay::new(Header::default()).write(Codec::Zstd);
        for (name, file) in [(Name::Status(id), status), (Name::Replay(id), replay)] {
            let is_sound =
                async |file: Vec<u8>| verify(name, &Blob::Memory(file.into())).await.is_some();
            assert!(is_sound(file.clone()).await);
            for bit in 0..8 * file.len() {
                let mut flipped = file.clone();
                flipped[bit / 8] ^= 1 << (bit % 8);
                assert!(!is_sound(flipped).await && !is_sound(file[..bit / 8].into()).await);
            }
        }
    }

    #[tokio::test]
    async fn older_json_is_read_and_newer_json_is_sound_but_refused() {
        let name = Name::Status(MatchId::default());
        for blob in [with_checksum(STATUS), Blob::Memory(STATUS.into())] {
            assert!(verify(name, &blob).await.is_some());
            assert_eq!(read_json::<Value>(blob).await.unwrap(), json!({"id": "a", "turns": 1234}));
        }
        let covered = r#""format":2,"id":"a"}"#;
        let newer = format!(r#"{{"checksum":"{}",{covered}"#, blake3::hash(covered.as_bytes()));
        let newer = Blob::Memory(newer.into());
        assert!(verify(name, &newer).await.is_some());
        assert!(read_json::<Value>(newer).await.is_err());
    }
}
