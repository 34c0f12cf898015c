//! How far a host's decommissioning has come.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The answer to `POST` and `GET /v1/nodes/{id}/decommission`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Decommission {
    /// Where the host stands.
    pub state: DecommissionState,
    /// What a host that is leaving waits for, in words for an operator.
    pub waits_for: Option<String>,
}

/// The state of a [`Decommission`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum DecommissionState {
    /// Nobody has asked for it, or that has been taken back.
    InService,
    /// The cell will remove the host as soon as it can do without it.
    Leaving,
    /// The host is no member any more, and its id is free.
    Removed,
}
