//! What a node tells the others of its keys.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeysSummary {
    /// For each kind of key, a digest of those that are accepted and of which one is in use.
    pub digests: BTreeMap<String, String>,
    /// Why the directory, which has changed since, cannot be read.
    pub failure: Option<String>,
}
