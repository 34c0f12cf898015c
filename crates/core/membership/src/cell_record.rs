//! The record of one cell, which etcd stores and gossip spreads.

use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::{CellId, Identity};
use serde::{Deserialize, Serialize};

/// What the cluster records about one founded cell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellRecord {
    pub identity: Identity,
    /// The base URLs of the APIs of its hosts, and perhaps of some that have left.
    pub contacts: Vec<String>,
    /// An operator has retired it. Nothing undoes that.
    pub retired: bool,
    /// It rises with each change, so that an old record cannot take the place of a newer one.
    #[serde(default)]
    pub version: u64,
    #[serde(default)]
    pub stage: Stage,
    /// The cell that retired it, which serves its replays and results from then on.
    #[serde(default)]
    pub heir: Option<CellId>,
    /// It was listed beside no confirmed cell, and no operator has said that it is the cluster's first.
    #[serde(default, with = "OptionalSince::<2>")]
    pub is_provisional: bool,
    /// Every region that it has been in, since it may hold their idempotency keys. The last is its present one.
    #[serde(default, with = "OptionalSince::<2>")]
    pub regions: Vec<String>,
}

/// How far a cell has come on its way to retirement.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Open,
    /// It allocates no new match.
    Closed,
    /// Nor does it confirm a match that was allocated earlier, so its matches can be counted.
    Sealed,
    /// It is sealed, and every host has said that it holds no match. `sharers` are the cells that
    /// use the very same archive, and keep replays at least as long.
    Empty { sharers: Vec<CellId>, bequests: Vec<Bequest> },
}

/// What an heir must be able to take over from one host.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bequest {
    /// The host has left this in its archive, if its cell is sealed.
    pub token: u64,
    /// How long it keeps replays.
    pub retention_s: u64,
}

impl CellRecord {
    /// The order of the records of one cell. It is total, so all nodes come to agree.
    pub fn outranks(&self, other: &CellRecord) -> bool {
        let rank = |it: &CellRecord| (it.retired, it.version, it.heir, !it.is_provisional);
        (rank(self), &self.stage, &self.contacts, &self.regions)
            > (rank(other), &other.stage, &other.contacts, &other.regions)
    }
}
