//! Named hashes for the parts of a game's state, which show where two states differ.

use crate::{StateHash, frame};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The most parts of one state. With the longest names they fit in one frame.
pub const PARTS_MAX: usize = 200;
/// The longest name of a part, in bytes of UTF-8.
pub const PART_NAME_BYTES_MAX: usize = 64;

/// One part of a game's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
pub struct Part {
    /// The game's name for it. It comes from a player, so it may be any text of up to 64 bytes.
    pub name: String,
    /// The game's hash of it.
    pub hash: StateHash,
}

/// Why a list of parts is not valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PartsError {
    /// There are over 200.
    #[error("a state may have at most {PARTS_MAX} parts")]
    TooMany,
    /// A name is empty, or over 64 bytes.
    #[error("a part's name must have 1 to {PART_NAME_BYTES_MAX} bytes")]
    BadName,
    /// Two have the same name.
    #[error("two parts have the same name")]
    RepeatedName,
}

/// Checks the names of one state's parts.
pub fn check_names<'a>(names: impl IntoIterator<Item = &'a str>) -> Result<(), PartsError> {
    let mut seen = BTreeSet::new();
    names.into_iter().try_for_each(|name| match name.len() {
        _ if seen.len() == PARTS_MAX => Err(PartsError::TooMany),
        1..=PART_NAME_BYTES_MAX => seen.insert(name).then_some(()).ok_or(PartsError::RepeatedName),
        _ => Err(PartsError::BadName),
    })
}

/// Reads the list that a player has sent, unless it is empty or not valid.
pub fn decode(bytes: &[u8]) -> Option<Vec<Part>> {
    let parts: Vec<Part> = frame::decode(bytes).ok()?;
    (!parts.is_empty() && check_names(parts.iter().map(|it| &*it.name)).is_ok()).then_some(parts)
}

#[test]
fn the_longest_list_fits_in_a_frame_and_a_longer_one_is_refused() {
    let encoded = |count: usize, width: usize| {
        let part = |at| Part { name: format!("{at:0width$}"), hash: StateHash::default() };
        let mut bytes = Vec::new();
        frame::put_value(&mut bytes, &Vec::from_iter((0..count).map(part)));
        bytes
    };
    let (parts, mut sent) = (&encoded(PARTS_MAX, PART_NAME_BYTES_MAX), Vec::new());
    crate::client::Aside::Parts { turn: u32::MAX, hash: 7.into(), parts }.put(&mut sent);
    assert!(sent.len() <= crate::limits::CHUNK_BYTES_MAX);
    assert_eq!(decode(parts).map(|it| it.len()), Some(PARTS_MAX));
    for (count, width) in [(0, 3), (PARTS_MAX + 1, 3), (1, PART_NAME_BYTES_MAX + 1)] {
        assert_eq!(decode(&encoded(count, width)), None);
    }
    assert_eq!(check_names(["a", "b", "a"]), Err(PartsError::RepeatedName));
}
