//! A seat's connection, as a timeline lists it.

use ironfield_protocol::line::Endpoint;
use serde::{Deserialize, Serialize};

/// One of a seat's connections, from its first sample until its last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connection {
    pub(super) id: u16,
    pub endpoint: Endpoint,
    pub from_ms: u64,
    pub until_ms: u64,
}
