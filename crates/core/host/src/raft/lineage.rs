//! What format 1 recorded of a log's eras and of operators' commands. Nothing reads it. It is copied from
//! checkpoint to checkpoint, so that every replica writes the same bytes.

use crate::raft::position::Position;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Lost hosts, each with a time by the wall clock.
pub type Losses = BTreeMap<NodeId, u64>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    eras: Vec<(u64, Position)>,
    last: Position,
    committed: u64,
    losses: Losses,
    order: Position,
    checkpoint_unix_s: u64,
    led_unix_s: u64,
    is_misdated: bool,
    is_disputed: bool,
}
