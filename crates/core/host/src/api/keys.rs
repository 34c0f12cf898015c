//! What a call about an idempotency key carries.

use ironfield_protocol::{CellId, Digest};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// One attempt to tie a key to a match.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRequest {
    pub key: Digest,
    /// A digest of the request's body, which tells a retry from another request under the same key.
    pub request: Digest,
    /// The key's home among `cells`.
    pub home: CellId,
    /// Every cell that the caller knows.
    pub cells: BTreeSet<CellId>,
    /// The cells that the registry has just confirmed to be retired.
    pub retired: BTreeSet<CellId>,
}

/// Whether a cell that lacks the requested key has any other keys with the same home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OtherKeys {
    MayHaveSome,
    /// It has none, and will accept none.
    HasNone,
}
