//! The result of looking for an object.

use serde::{Deserialize, Serialize};

/// What a look for an object has shown. Callers act on `Absent` for good, as when a feed's cursor
/// moves on or a client is told "not found", so it is never said of what could not be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lookup<T> {
    Found(T),
    /// It was never stored, or it has expired.
    Absent,
    /// It may exist. It failed its checksum, or the store may not be the cell's.
    #[default]
    Unreadable,
}

impl<T> Lookup<T> {
    pub fn found(self) -> Option<T> {
        match self {
            Lookup::Found(found) => Some(found),
            Lookup::Absent | Lookup::Unreadable => None,
        }
    }

    pub(crate) fn map<U>(self, convert: impl FnOnce(T) -> U) -> Lookup<U> {
        match self {
            Lookup::Found(found) => Lookup::Found(convert(found)),
            Lookup::Absent => Lookup::Absent,
            Lookup::Unreadable => Lookup::Unreadable,
        }
    }
}
