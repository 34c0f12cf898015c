//! What a node can say of its keys without giving any away, so that nodes can be compared.

use super::{Loaded, Scope};
pub use ironfield_server_membership::KeysSummary;
use std::collections::BTreeMap;

const CONTEXT: &str = "Ironfield 2027-01 digest of one kind of key";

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
