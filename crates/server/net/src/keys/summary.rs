//! What a node can say of its keys without giving any away, so that nodes can be compared.

use super::{Loaded, Scope};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const CONTEXT: &str = "Ironfield 2027-01 digest of one kind of key";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeysSummary {
    /// For each kind of key, a digest of those that are accepted and of which one is in use.
    pub digests: BTreeMap<String, String>,
    /// Why the directory, which has changed since, cannot be read.
    pub failure: Option<String>,
}

impl Loaded {
    pub(super) fn digests(&self) -> BTreeMap<String, String> {
        let of_scope = |scope: Scope| {
            let names = self.api.names().into_iter().filter(|name| name.scope == scope);
            (scope.to_string(), names.flat_map(|name| name.to_string().into_bytes()).collect())
        };
        let kinds = [
            ("authority".into(), self.tls.authorities()),
            ("ticket".into(), self.registry.concat()),
            ("datagram".into(), self.datagram.concat()),
        ];
        let digest = |(kind, keys): (String, Vec<u8>)| {
            (kind, hex::encode(&blake3::derive_key(CONTEXT, &keys)[..8]))
        };
        kinds.into_iter().chain(Scope::ALL.map(of_scope)).map(digest).collect()
    }
}
