//! What a call about an idempotency key carries.

use ironfield_protocol::format::Since;
use ironfield_protocol::{CellId, Digest};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A cell, as the node that serves a request knows it.
#[derive(Clone, Copy, Debug)]
pub struct KnownCell<'a> {
    pub id: CellId,
    /// Every region that it has been in. The last is its present one.
    pub regions: &'a [String],
    pub state: CellState,
}

/// Whether a cell takes matches. The earlier states are preferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CellState {
    Open,
    Unreachable,
    Closed,
    Retired,
}

impl KnownCell<'_> {
    /// It is empty for a cell that has none.
    pub fn region(&self) -> &str {
        self.regions.last().map_or("", String::as_str)
    }
}

/// One attempt to tie a key to a match.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRequest {
    pub key: Digest,
    /// A digest of the request's body, which tells a retry from another request under the same key.
    pub request: Digest,
    /// The key's home among `cells`.
    pub home: CellId,
    /// Every cell that the caller knows, and that may hold the key.
    pub cells: BTreeSet<CellId>,
    /// The retired cells of every region, since a record may have lost its regions.
    pub retired: BTreeSet<CellId>,
    /// The region that the request names. Only the cells that have been in it hold the key.
    #[serde(default, with = "Since::<2>")]
    pub region: Option<String>,
}

impl KeyRequest {
    /// A request for a key that nobody has. All that it does is to tell a cell of the others.
    pub fn introducing(home: CellId, known: &[KnownCell], region: Option<&String>) -> KeyRequest {
        let known = known.iter().filter(|it| {
            it.state == CellState::Retired || region.is_none_or(|name| it.regions.contains(name))
        });
        let ids = |is_retired| {
            let chosen = known.clone().filter(|it| is_retired == (it.state == CellState::Retired));
            chosen.map(|it| it.id).collect()
        };
        let (none, region) = (Digest([0; 32]), region.cloned());
        KeyRequest { key: none, request: none, home, cells: ids(false), retired: ids(true), region }
    }
}

/// Whether a cell that lacks the requested key has any others that bypassed its home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OtherKeys {
    MayHaveSome,
    /// It has none, and will accept none.
    HasNone,
}
