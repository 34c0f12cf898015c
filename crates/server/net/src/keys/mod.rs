//! A cluster's secrets: one directory, made by one command and copied to every server. There is no
//! default for any of them. A running process rereads the directory every second.
//!
//! | File | Holds |
//! |---|---|
//! | `cluster.id` | No secret: the cluster's id, which no rotation changes. |
//! | `authority.pem` | The certificates of the cluster's own authority. |
//! | `authority.key` | Their keys, and the names to certify. Only [`rotate`] and [`add_names`] need it: keep it off the servers. |
//! | `node.pem` | The certificate and key with which servers prove themselves. |
//! | `ticket.keys`, `api.keys`, `datagram.keys` | One secret a line. The first is used and all are accepted. One that awaits `retire` is labelled `old`. |
//! | `matchmaker.keys`, `read-only.keys` | Optional: like `api.keys`, which is the operator's, for the narrower [`Scope`]s. |
//! | `public.pem`, `public.key` | Optional: the operator's own certificate, for browsers. |
//! | `public-authority.pem` | Optional: further authorities to copy into `trust.pem`, such as that of a proxy. Servers do not trust them. |
//! | `trust.pem` | No secret: what a client needs in order to recognise the cluster. |

mod api_keys;
mod certificate_choice;
mod issue;
mod node_certificate;
pub mod pem_files;
mod resumption;
mod store_key;
mod summary;
mod tls;

pub use api_keys::{KeyName, Scope};
pub use ironfield_transport_tls::trust::Trust;
pub use issue::{Kind, RotationStep, add_names, rotate};
pub use node_certificate::NodeCertificate;
pub(crate) use node_certificate::Proof;
pub use store_key::{STORE_BUCKET, STORE_DIGEST_HEADERS, StoreKey};
pub use summary::KeysSummary;

use crate::lock;
use api_keys::ApiKeys;
use ironfield_protocol::ClusterId;
use ironfield_protocol::ticket::TicketKeys;
use ironfield_transport_tls::trust::NODE_NAME;
use issue::Ring;
use node_certificate::NodeCredentials;
use rustls::{ClientConfig, ServerConfig};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard, Weak};
use std::time::Duration;

pub const TRUST_FILE: &str = "trust.pem";
const CLUSTER_FILE: &str = "cluster.id";
const AUTHORITY_FILE: &str = "authority.pem";
const AUTHORITY_KEY_FILE: &str = "authority.key";
const NODE_FILE: &str = "node.pem";
const TICKET_FILE: &str = "ticket.keys";
const DATAGRAM_FILE: &str = "datagram.keys";
const PUBLIC_FILE: &str = "public.pem";
const PUBLIC_KEY_FILE: &str = "public.key";
const PUBLIC_AUTHORITY_FILE: &str = "public-authority.pem";

const PEER_KEY_CONTEXT: &str = "Ironfield 2027-01 key for HTTP between servers";
const REGISTRY_KEY_CONTEXT: &str = "Ironfield 2027-01 key for records in etcd";

const RELOAD_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("{}: {why}", path.display())]
pub struct KeysError {
    path: PathBuf,
    why: String,
}

/// Returns a function for `map_err` that names `path` in the error.
fn at<E: ToString>(path: &Path) -> impl Fn(E) -> KeysError {
    move |why| KeysError { path: path.into(), why: why.to_string() }
}

fn read(path: &Path) -> Result<String, KeysError> {
    crate::text::read(path).map_err(at(path))
}

type Secret = [u8; 32];

/// Ends a file of secrets whose last key is about to be retired.
const OLD_LABEL: &str = " old";

fn read_secrets(path: &Path) -> Result<Vec<Secret>, KeysError> {
    read_ring(path).map(|ring| ring.keys)
}

/// Reads a file of secrets, and fails if it has none.
fn read_ring(path: &Path) -> Result<Ring<Secret>, KeysError> {
    let text = read(path)?;
    let unlabelled = text.trim_end().strip_suffix(OLD_LABEL);
    let parse = |line| {
        let mut secret = [0; 32];
        hex::decode_to_slice(line, &mut secret).map(|()| secret)
    };
    match unlabelled.unwrap_or(&text).split_whitespace().map(parse).collect::<Result<Vec<_>, _>>() {
        Ok(keys) if !keys.is_empty() => Ok(Ring { keys, is_second_old: unlabelled.is_some() }),
        _ => Err(at(path)("expected lines of 64 hexadecimal digits")),
    }
}

#[derive(Clone)]
pub struct Keys(Arc<Shared>);

struct Shared {
    dir: PathBuf,
    version: AtomicU64,
    loaded: RwLock<Loaded>,
    /// Why the latest reload failed, if it did.
    failure: Mutex<Option<String>>,
}

struct Loaded {
    fingerprint: blake3::Hash,
    tickets: TicketKeys,
    api: ApiKeys,
    peer: Vec<Secret>,
    registry: Vec<Secret>,
    store: Vec<StoreKey>,
    datagram: Vec<Secret>,
    tls: tls::Configs,
    trust: Trust,
}

impl Loaded {
    fn read(dir: &Path) -> Result<Loaded, KeysError> {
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
            store: tickets.iter().map(StoreKey::derive).collect(),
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

fn fingerprint(dir: &Path) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    for file in watched_files() {
        hasher.update(file.as_bytes()).update(&std::fs::read(dir.join(file)).unwrap_or_default());
    }
    hasher.finalize()
}

impl std::fmt::Debug for Keys {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Keys({})", self.0.dir.display())
    }
}

impl Keys {
    /// Makes a new cluster's keys in `dir`, which must hold none. `names` are the host names and
    /// addresses, besides loopback, by which browsers and HTTP clients will reach its servers.
    pub fn generate(dir: &Path, names: &[String]) -> Result<Keys, KeysError> {
        issue::generate(dir, names)?;
        Keys::open(dir)
    }

    pub fn open(dir: &Path) -> Result<Keys, KeysError> {
        let loaded = RwLock::new(Loaded::read(dir)?);
        let (version, failure) = (AtomicU64::new(1), Mutex::default());
        let shared = Arc::new(Shared { dir: dir.into(), version, loaded, failure });
        let watched = Arc::downgrade(&shared);
        std::thread::Builder::new()
            .name("keys".into())
            .spawn(|| watch(watched))
            .map_err(at(dir))?;
        Ok(Keys(shared))
    }

    /// Reads the id of the cluster that these keys belong to.
    pub fn cluster(&self) -> Result<ClusterId, KeysError> {
        let path = self.0.dir.join(CLUSTER_FILE);
        read(&path)?.trim().parse().map_err(at(&path))
    }

    /// Rereads the directory if it has changed. After an error the old keys stay in use.
    pub fn reload(&self) -> Result<(), KeysError> {
        let on_disk = fingerprint(&self.0.dir);
        if on_disk != self.loaded().fingerprint {
            let loaded = Loaded::read(&self.0.dir)?;
            *self.0.loaded.write().unwrap_or_else(PoisonError::into_inner) = loaded;
            self.0.version.fetch_add(1, Ordering::Release);
            tracing::info!(dir = %self.0.dir.display(), "reloaded the keys");
        }
        Ok(())
    }

    /// A number that rises with every reload, and is never 0.
    pub fn version(&self) -> u64 {
        self.0.version.load(Ordering::Acquire)
    }

    /// Readers must not wait for each other, since edge threads are among them, and so is a thread of the lowest priority.
    fn loaded(&self) -> RwLockReadGuard<'_, Loaded> {
        self.0.loaded.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn summary(&self) -> KeysSummary {
        let digests = self.loaded().digests();
        KeysSummary { digests, failure: lock(&self.0.failure).clone() }
    }

    pub fn tickets(&self) -> TicketKeys {
        self.loaded().tickets.clone()
    }

    /// The operator's key to the HTTP API, which opens every route.
    pub fn api_key(&self) -> String {
        self.scoped_api_key(Scope::Operator).expect("a folder without one does not load")
    }

    /// The API key to hand out for `scope`. A folder from before there were scopes may have none.
    pub fn scoped_api_key(&self, scope: Scope) -> Option<String> {
        self.loaded().api.in_use(scope)
    }

    /// The names of all accepted API keys. Within each scope, the one to hand out is first.
    pub fn api_key_names(&self) -> Vec<KeyName> {
        self.loaded().api.names()
    }

    /// The name and scope of the API key `offered`, if it is accepted.
    pub fn identify_api_key(&self, offered: &str) -> Option<KeyName> {
        self.loaded().api.identify(offered)
    }

    /// The key that servers without TLS present to each other's HTTP API. It is derived from the
    /// ticket key, which only servers have, and so it is rotated with that key.
    pub fn peer_key(&self) -> String {
        hex::encode(self.loaded().peer[0])
    }

    pub fn accepts_peer_key(&self, offered: &str) -> bool {
        blake3::Hash::from_hex(offered)
            .is_ok_and(|offered| self.loaded().peer.iter().any(|key| offered == *key))
    }

    /// What the records in etcd are signed with. These too follow from the ticket keys.
    pub fn registry_secrets(&self) -> ironfield_server_membership::Secrets {
        ironfield_server_membership::Secrets(self.loaded().registry.clone())
    }

    /// The access keys that `ironfield store` accepts, of which hosts use the first. They too follow from the
    /// ticket keys.
    pub fn store_keys(&self) -> Vec<StoreKey> {
        self.loaded().store.clone()
    }

    /// The private X25519 keys that a datagram client may address.
    pub fn datagram_secrets(&self) -> Vec<[u8; 32]> {
        self.loaded().datagram.clone()
    }

    /// For WebSocket clients. Ask again for each connection, to follow a rotation.
    pub fn public_tls(&self) -> Arc<ServerConfig> {
        self.loaded().tls.public.clone()
    }

    /// The TLS settings for the SDK's clients: TLS 1.3 only, with sessions that any server can
    /// resume.
    pub fn resumable_tls(&self) -> Arc<ServerConfig> {
        self.loaded().tls.resumable.clone()
    }

    /// For one connection to the HTTP API, which was accepted at the address `local`.
    pub fn api_tls(&self, local: IpAddr) -> ServerConfig {
        self.loaded().tls.api(local)
    }

    /// When the operator's own certificate expires, if there is one. The cluster's own never do.
    pub fn public_expiry_unix_s(&self) -> Option<i64> {
        self.loaded().tls.public_expiry_unix_s()
    }

    pub fn trust(&self) -> Trust {
        self.loaded().trust.clone()
    }

    /// The settings with which a node calls the cluster's other servers over HTTP: another node, the cell that it
    /// joins, or `ironfield store`. They trust only the cluster's authority, and not the others of `trust.pem`, and
    /// they use no proxy and follow no redirect. `protocols` are offered by ALPN.
    pub fn http_client(&self, protocols: &[&[u8]]) -> reqwest::ClientBuilder {
        let mut tls = ClientConfig::clone(&self.loaded().tls.api_client);
        tls.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
        let builder = reqwest::Client::builder().tls_backend_preconfigured(tls);
        builder.no_proxy().redirect(reqwest::redirect::Policy::none())
    }

    /// Whether a certificate that a node once showed is still of an accepted authority.
    pub fn accepts_node(&self, certificate: &NodeCertificate) -> bool {
        self.node_credentials().accept(certificate)
    }

    pub(crate) fn node_credentials(&self) -> Arc<NodeCredentials> {
        self.loaded().tls.node.clone()
    }

    /// The TLS settings for a caller that must show a certificate of the cluster.
    pub fn peer_server(&self) -> Arc<ServerConfig> {
        self.loaded().tls.peer_server.clone()
    }

    pub(crate) fn peer_client(&self) -> (Arc<ClientConfig>, &'static str) {
        (self.loaded().tls.peer_client.clone(), NODE_NAME)
    }
}

fn watch(shared: Weak<Shared>) {
    loop {
        std::thread::sleep(RELOAD_EVERY);
        let Some(shared) = shared.upgrade() else { return };
        let error = Keys(shared.clone()).reload().err().map(|error| error.to_string());
        let before = std::mem::replace(&mut *lock(&shared.failure), error.clone());
        if error.is_some() && error != before {
            tracing::error!(error, "the changed keys are unusable, so the old ones stay");
        }
    }
}
