//! Every object carries a BLAKE3 checksum, so that damage is found and never copied.
//!
//! A replay, a snapshot or an attachment ends with one. A JSON object gets two members in front of its own, and so stays
//! readable by any tool: `{"checksum":"<hex>","format":1,...}`. That checksum covers all that
//! follows its comma. Neither depends on the format, so a newer object is never mistaken for a
//! damaged one.

use crate::system::blocking;
use anyhow::{Context, Result};
use ironfield_server_storage::Blob;
use serde::de::{DeserializeOwned, IgnoredAny};
use std::io::{self, Read};

const JSON_OPENING: &[u8] = br#"{"checksum":""#;
pub const JSON_FORMAT: &[u8] = br#""format":1,"#;
const AFTER_CHECKSUM: &[u8] = br#"","#;
const HEX_LEN: usize = 2 * blake3::OUT_LEN;

/// The longest JSON object that is read, which is far more than any status or batch needs. A longer
/// file is damaged, and is not read into memory.
const JSON_BYTES_MAX: u64 = 64 << 20;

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
    let file = blocking(move || read_all(&blob)).await?;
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

pub fn verify_trailer(mut reader: impl Read, len: u64) -> io::Result<Option<blake3::Hash>> {
    let mut written = [0; blake3::OUT_LEN];
    let covered = (&mut reader).take(len.saturating_sub(written.len() as u64));
    let hash = blake3::Hasher::new().update_reader(covered)?.finalize();
    reader.read_exact(&mut written)?;
    Ok((hash == written).then_some(hash))
}

pub fn verify_json(file: &[u8]) -> Option<blake3::Hash> {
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

pub fn read_all(blob: &Blob) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    blob.reader().take(JSON_BYTES_MAX).read_to_end(&mut bytes)?;
    Ok(bytes)
}
