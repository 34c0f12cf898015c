//! Checks an object against the checksum in its [envelope](crate::envelope).
//!
//! Each object also says inside what it is, and one that is found under another's name is damaged.

use crate::attachments::{digest_of_attachment, split_enclosure};
use crate::envelope::{JSON_FORMAT, members, read_all, verify_json, verify_trailer};
use crate::saves::opening::digest_of_snapshot;
use crate::streaming::Waiter;
use crate::system::blocking;
use ironfield_core_archive::Name;
use ironfield_protocol::replay::stream::{self, StreamError, Turns};
use ironfield_protocol::replay::{BODY_BYTES_MAX, ReplayError};
use ironfield_protocol::{CutOff, MatchId, TurnNumber};
use ironfield_server_storage::Blob;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::io::Read;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum([u8; blake3::OUT_LEN]);

/// Reads the whole object, and returns its checksum unless it is damaged.
pub async fn verify(name: Name, blob: &Blob) -> Option<Checksum> {
    let (blob, waiter) = (blob.clone(), Waiter::default());
    let reader = waiter.guard(blob.reader());
    blocking(move || Ok(check(name, &blob, reader))).await.ok()?
}

/// The same, on the caller's thread. A file that is open and cannot be read has a bad sector, which is
/// damage too. A replay, which may be large, is read through `reader`.
pub fn check(name: Name, blob: &Blob, reader: impl Read) -> Option<Checksum> {
    let hash = match name {
        Name::Replay(id) | Name::Prefix(_, id, _) => verify_trailer(reader, blob.size())
            .ok()?
            .filter(|_| may_be_replay_of(id, name.turns_kept(), blob)),
        Name::Snapshot(..) => {
            verify_trailer(reader, blob.size()).ok()?.and_then(|_| digest_of_snapshot(name, blob))
        }
        Name::Attachment(_, id, attachment) => verify_trailer(reader, blob.size())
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

/// A replay that this version cannot parse may be a newer one's, and so is given the benefit.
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::envelope::{read_json, with_checksum};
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
