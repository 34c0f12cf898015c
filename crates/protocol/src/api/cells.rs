//! The answer to `GET /v1/cells`.

use crate::CellId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Every cell that is not retired.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Cells {
    /// The cells, in order.
    pub cells: Vec<CellSummary>,
}

/// One cell's health and room.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct CellSummary {
    /// The cell's number.
    pub cell: CellId,
    /// Its region, if it has one.
    pub region: Option<String>,
    /// Whether an operator has closed it to new matches.
    pub closed: bool,
    /// Whether one of its hosts answered.
    pub reachable: bool,
    /// As in a [`Cluster`](super::Cluster). A cell that did not answer has one.
    pub problems: Vec<String>,
    /// The stable name of each of those.
    pub problem_names: Vec<String>,
    /// How many hosts it has, or 0 if it did not answer.
    pub hosts: usize,
    /// The same for its gateways.
    pub gateways: usize,
    /// What it carries and could still take, if all its nodes have said.
    pub load: Option<CellLoad>,
    /// As in a [`Cluster`](super::Cluster).
    pub key_digests: BTreeMap<String, String>,
}

/// What a cell carries, and what more it would admit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct CellLoad {
    /// The matches on its replicas.
    pub matches: u64,
    /// How many more those have room for.
    pub matches_free: Option<u64>,
    /// The seats of its live matches.
    pub seats: u64,
    /// How many more its edges and processors have room for, at the default rate of turns.
    pub seats_free: Option<u64>,
    /// The share of its scarcest processor time that would be in use without its largest machine or zone.
    /// It is the metric `ironfield_cell_busy_ratio`. New matches stop at 0.8.
    #[schemars(range(min = 0))]
    pub busy_ratio: f64,
}
