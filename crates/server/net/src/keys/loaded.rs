//! One reading of a keys directory, and how a change to it is noticed.

use crate::keys::api_keys::{ApiKeys, Scope};
use crate::keys::files::{
    AUTHORITY_FILE, AUTHORITY_KEY_FILE, CLUSTER_FILE, DATAGRAM_FILE, KeysError, NODE_FILE,
    PUBLIC_AUTHORITY_FILE, PUBLIC_FILE, PUBLIC_KEY_FILE, Secret, TICKET_FILE, TRUST_FILE, at,
    read_secrets,
};
use crate::keys::{issue, tls};
use ironfield_protocol::ticket::TicketKeys;
use ironfield_transport_tls::trust::Trust;
use std::path::Path;

const PEER_KEY_CONTEXT: &str = "Ironfield 2027-01 key for HTTP between servers";

const REGISTRY_KEY_CONTEXT: &str = "Ironfield 2027-01 key for records in etcd";

pub(super) struct Loaded {
    pub(super) fingerprint: blake3::Hash,
    pub(super) tickets: TicketKeys,
    pub(super) api: ApiKeys,
    pub(super) peer: Vec<Secret>,
    pub(super) registry: Vec<Secret>,
    pub(super) datagram: Vec<Secret>,
    pub(super) tls: tls::Configs,
    pub(super) trust: Trust,
}

impl Loaded {
    pub(super) fn read(dir: &Path) -> Result<Loaded, KeysError> {
        // The fingerprint is taken first, so that a file that changes while it is being read is
        // read again.
        let fingerprint = fingerprint(dir);
        warn_of_strangers(dir);
        let tickets = read_secrets(&dir.join(TICKET_FILE))?;
        let derived =
            |context| tickets.iter().map(|key| blake3::derive_key(context, key)).collect();
        Ok(Loaded {
            fingerprint,
            tickets: TicketKeys::new(tickets[0], tickets[1..].to_vec()),
            api: ApiKeys::read(dir)?,
            peer: derived(PEER_KEY_CONTEXT),
            registry: derived(REGISTRY_KEY_CONTEXT),
            datagram: read_secrets(&dir.join(DATAGRAM_FILE))?,
            tls: tls::Configs::read(dir, &tickets)?,
            trust: tls::trust(&issue::trust_pem(dir)?).map_err(at(&dir.join(TRUST_FILE)))?,
        })
    }
}

/// The files that a running process rereads.
fn watched_files() -> impl Iterator<Item = &'static str> {
    let cluster = [AUTHORITY_FILE, NODE_FILE, TICKET_FILE, DATAGRAM_FILE];
    let public = [PUBLIC_FILE, PUBLIC_KEY_FILE, PUBLIC_AUTHORITY_FILE];
    cluster.into_iter().chain(Scope::ALL.map(Scope::file)).chain(public)
}

/// A file such as `public.pem.txt` was meant to be read.
fn warn_of_strangers(dir: &Path) {
    for name in dir.read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name()) {
        let mut known = watched_files().chain([CLUSTER_FILE, TRUST_FILE, AUTHORITY_KEY_FILE]);
        if !known.any(|file| name == file) && !name.as_encoded_bytes().starts_with(b".") {
            tracing::warn!(
                ?name,
                "the keys folder has a file whose name is unknown, so it is not read"
            );
        }
    }
}

pub(super) fn fingerprint(dir: &Path) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    for file in watched_files() {
        hasher.update(file.as_bytes()).update(&std::fs::read(dir.join(file)).unwrap_or_default());
    }
    hasher.finalize()
}
