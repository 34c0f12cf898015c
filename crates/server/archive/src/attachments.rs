//! Keeps named bytes beside a match's replay, outside its hash chain, for as long as the replay.
//!
//! One that is at hand when the match is archived is *enclosed* in the status, and so costs no write. Any other is
//! an object of its own:
//!
//! ```text
//! "IFATTACH" | version: 1 | the match's id | Attachment | the bytes | BLAKE3 of all that came before
//! ```
//!
//! No log makes two hosts' versions of an attachment equal. Either is true, and a store keeps the first that it gets.

use crate::{Archive, Blob, Cell, Lookup, Name, Part, Result, blocking, checksum, streaming};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use ironfield_core_archive::Attachment;
use ironfield_protocol::{MatchId, frame};
use std::collections::BTreeMap;
use std::io::Read;

const MAGIC: &[u8] = b"IFATTACH\x01";

/// How a status's members begin if it encloses attachments. Each is a name, and a string of base64.
const ENCLOSURE: &[u8] = br#""attachments":"#;

pub type Attachments = BTreeMap<Attachment, Bytes>;

/// An attachment as an object of its own.
pub struct Attached {
    pub(crate) name: Name,
    pub(crate) file: Blob,
}

impl Attached {
    pub async fn new(id: MatchId, attachment: Attachment, bytes: Bytes) -> Result<Attached> {
        let write =
            move || Ok(checksum::with_trailer([&opening(id, attachment), &bytes[..]].concat()));
        Ok(Attached { name: Name::of_attachment(id, attachment), file: blocking(write).await? })
    }
}

impl Archive {
    /// Stores an attachment as an object of its own, at any time in a match's life.
    pub async fn attach(&self, id: MatchId, attachment: Attachment, bytes: Bytes) -> Result<()> {
        self.attach_in_order(&[Attached::new(id, attachment, bytes).await?]).await
    }

    /// The same for several, of which each is safe before the next is written.
    pub async fn attach_in_order(&self, files: &[Attached]) -> Result<()> {
        for Attached { name, file } in files {
            self.ingest_one(*name, file.clone()).await?;
        }
        Ok(())
    }

    /// Finds an attachment of a match of this cell, in whichever way it was stored.
    pub async fn find_attachment(
        &self,
        cell: &impl Cell,
        id: MatchId,
        attachment: Attachment,
    ) -> Result<Lookup<Bytes>> {
        let Ok(status) = self.find_match(cell, id, Part::Status).await else {
            return Ok(Lookup::Unreadable);
        };
        if let Lookup::Found(status) = &status
            && let Some(bytes) = enclosed(&streaming::whole(status.clone()).await?, attachment)
        {
            return Ok(Lookup::Found(bytes));
        }
        let object = self.find(cell, Name::of_attachment(id, attachment)).await;
        Ok(match (object.unwrap_or(Lookup::Unreadable), status) {
            (Lookup::Found(blob), _) => {
                let file = streaming::whole(blob).await?;
                Lookup::Found(
                    file.slice(opening(id, attachment).len()..file.len() - blake3::OUT_LEN),
                )
            }
            (Lookup::Unreadable, _) | (_, Lookup::Unreadable) => Lookup::Unreadable,
            (Lookup::Absent, _) => Lookup::Absent,
        })
    }
}

fn opening(id: MatchId, attachment: Attachment) -> Vec<u8> {
    let mut opening = MAGIC.to_vec();
    frame::put_value(&mut opening, &(id, attachment));
    opening
}

/// What stands for the checksum of a whole file, if that is this attachment. It is the same for every version.
pub(crate) fn digest_of_attachment(
    id: MatchId,
    attachment: Attachment,
    blob: &Blob,
) -> Option<blake3::Hash> {
    let expected = opening(id, attachment);
    let mut found = vec![0; expected.len() + blake3::OUT_LEN];
    blob.reader().read_exact(&mut found).ok()?;
    found.starts_with(&expected).then(|| blake3::hash(&expected))
}

/// Puts attachments in front of the members of a status.
pub(crate) fn enclose(attachments: &Attachments, status: &[u8]) -> Blob {
    let texts = attachments.iter().map(|(name, bytes)| (name.to_string(), BASE64.encode(bytes)));
    let texts = serde_json::to_vec(&BTreeMap::from_iter(texts)).expect("strings serialise");
    checksum::with_checksum(&[b"{", ENCLOSURE, &texts, b",", &status[1..]].concat())
}

/// Parts the members of a status into the JSON object of its attachments, and the rest.
pub(crate) fn split_enclosure(members: &[u8]) -> Option<(&[u8], &[u8])> {
    let members = members.strip_prefix(ENCLOSURE)?;
    let (texts, rest) = members.split_at(members.iter().position(|&it| it == b'}')? + 1);
    Some((texts, rest.strip_prefix(b",")?))
}

fn enclosed(status: &[u8], attachment: Attachment) -> Option<Bytes> {
    let (texts, _) = split_enclosure(checksum::members(status)?)?;
    let texts: BTreeMap<&str, &str> = serde_json::from_slice(texts).ok()?;
    Some(BASE64.decode(texts.get(&attachment.to_string()[..])?).ok()?.into())
}
