//! The format number of a JSON record, such as one in the registry or the archive.

use super::Format;
use serde::{Deserialize, Deserializer, Serialize, de};

/// `{"format": 1, "value": ...}`. Reading it fails if the format is one that this build lacks.
///
/// These records outlive upgrades and are shared between cells, so they grow only by fields that
/// have a default and that an older reader may ignore. The number is the oldest format that can
/// read the record, and rises only when ignoring a field would be wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamped<T> {
    #[serde(deserialize_with = "readable")]
    format: Format,
    /// The record itself.
    pub value: T,
}

impl<T> Stamped<T> {
    /// A record that every format can read.
    pub fn new(value: T) -> Stamped<T> {
        Stamped { format: Format::FIRST, value }
    }
}

fn readable<'de, D: Deserializer<'de>>(from: D) -> Result<Format, D::Error> {
    let format = Format::deserialize(from)?;
    Format::NEWEST.can_read(format).map(|()| format).map_err(de::Error::custom)
}
