//! Whose a data directory, a connection or a call is, and the one comparison of two such names.

use crate::ids::ClusterId;
use crate::{CellId, FoundingId, NodeId};
use serde::{Deserialize, Serialize};

/// Names a cell, or one node of it. Addresses and numbers get used again, so nothing is taken to
/// belong to a cell unless it says so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: ClusterId,
    pub cell: CellId,
    /// This is `None` until the cell has been founded and the writer has heard of it.
    pub founding: Option<FoundingId>,
    /// This is `None` if any node of the cell is meant.
    pub node: Option<NodeId>,
}

/// The first part in which two identities differ. It reads as the end of a sentence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("cluster {found}, not cluster {wanted}")]
    Cluster { found: ClusterId, wanted: ClusterId },
    #[error("cell {found}, not cell {wanted}")]
    Cell { found: CellId, wanted: CellId },
    #[error("another cell with the same number (founding {found}, not {wanted})")]
    Founding { found: FoundingId, wanted: FoundingId },
    #[error("node {found}, not node {wanted}")]
    Node { found: NodeId, wanted: NodeId },
}

impl Identity {
    /// Checks that this is what `wanted` names. A part that either side leaves open fits anything.
    pub fn check(self, wanted: Identity) -> Result<(), Mismatch> {
        if self.cluster != wanted.cluster {
            return Err(Mismatch::Cluster { found: self.cluster, wanted: wanted.cluster });
        }
        if self.cell != wanted.cell {
            return Err(Mismatch::Cell { found: self.cell, wanted: wanted.cell });
        }
        if let (Some(found), Some(wanted)) = (self.founding, wanted.founding)
            && found != wanted
        {
            return Err(Mismatch::Founding { found, wanted });
        }
        match (self.node, wanted.node) {
            (Some(found), Some(wanted)) if found != wanted => Err(Mismatch::Node { found, wanted }),
            _ => Ok(()),
        }
    }

    /// The same cell, with the node left open.
    pub fn any_node(self) -> Identity {
        Identity { node: None, ..self }
    }
}
