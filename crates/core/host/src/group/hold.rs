//! The replicated part of a hold, and of a cut-off.

use ironfield_protocol::upstream::HoldId;
use serde::{Deserialize, Serialize};

/// One hold of a group. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The term of the leader that logged it.
    pub term: u64,
    pub id: HoldId,
}
