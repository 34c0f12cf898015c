//! Makes keys, and rotates them in three steps so that no server is ever shown a key that it does
//! not know.

use super::*;
use ironfield_transport_tls::trust::AUTHORITY_NAME;
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa};
use rcgen::{Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::ServerName;
use std::io::Write;

const NAMES_TAG: &str = "IRONFIELD NODE NAMES";
const SECOND_IS_OLD_TAG: &str = "IRONFIELD SECOND KEY IS OLD";
const KEY_TAG: &str = "PRIVATE KEY";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The cluster's certificate authority, and with it the nodes' certificate.
    Authority,
    Ticket,
    Api(Scope),
    Datagram,
}

/// One step of a rotation. After each, copy the directory to every server before going on to the
/// next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStep {
    /// Makes a new key, which is accepted but not yet used.
    Add,
    /// Uses the new key. The old one is still accepted.
    Use,
    /// Drops every key but the one in use.
    Retire,
}

impl std::str::FromStr for Kind {
    type Err = String;
    fn from_str(text: &str) -> Result<Kind, String> {
        match text {
            "authority" => Ok(Kind::Authority),
            "ticket" => Ok(Kind::Ticket),
            "api" => Ok(Kind::Api(Scope::Operator)),
            "datagram" => Ok(Kind::Datagram),
            _ => text.parse().map(Kind::Api).map_err(|_| {
                "expected authority, ticket, datagram, operator, matchmaker or read-only".into()
            }),
        }
    }
}

impl std::str::FromStr for RotationStep {
    type Err = String;
    fn from_str(text: &str) -> Result<RotationStep, String> {
        match text {
            "add" => Ok(RotationStep::Add),
            "use" => Ok(RotationStep::Use),
            "retire" => Ok(RotationStep::Retire),
            _ => Err("expected add, use or retire".into()),
        }
    }
}

/// The accepted keys of one kind, of which the first is in use. There are two during a rotation.
pub(super) struct Ring<K> {
    pub keys: Vec<K>,
    /// Whether the second key is the old one, as it is between `use` and `retire`.
    pub is_second_old: bool,
}

impl<K> Ring<K> {
    fn of(key: K) -> Ring<K> {
        Ring { keys: vec![key], is_second_old: false }
    }

    fn newest(&self) -> &K {
        &self.keys[if self.is_second_old { 0 } else { self.keys.len() - 1 }]
    }

    /// Takes `step` if it is the one that is due. Any other could keep the key that has leaked.
    fn take(
        &mut self,
        step: RotationStep,
        make: impl FnOnce() -> Result<K, String>,
    ) -> Result<(), String> {
        let (due, state) = match (self.keys.len(), self.is_second_old) {
            (1, _) => (RotationStep::Add, "no rotation is under way, so the next step is `add`"),
            (_, false) => (RotationStep::Use, "a key has been added, so the next step is `use`"),
            (_, true) => (RotationStep::Retire, "the new key is in use, so only `retire` is left"),
        };
        match step {
            _ if step != due => return Err(format!("nothing changed: {state}")),
            RotationStep::Add => self.keys.push(make()?),
            RotationStep::Use => self.keys.swap(0, 1),
            RotationStep::Retire => self.keys.truncate(1),
        }
        self.is_second_old = step == RotationStep::Use;
        Ok(())
    }
}

pub(super) fn generate(dir: &Path, names: &[String]) -> Result<(), KeysError> {
    check_names(names).map_err(at(dir))?;
    let mut folder = std::fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut folder, 0o700);
    dir.parent().map_or(Ok(()), std::fs::create_dir_all).map_err(at(dir))?;
    folder.recursive(true).create(dir).map_err(at(dir))?;
    let _lock = lock(dir)?;
    let secret_files = [&[TICKET_FILE, DATAGRAM_FILE][..], &Scope::ALL.map(Scope::file)].concat();
    if secret_files.iter().chain(&[AUTHORITY_KEY_FILE]).any(|file| dir.join(file).exists()) {
        return Err(at(dir)("there are keys here already"));
    }
    write_authority(dir, &Ring::of(new_authority().map_err(at(dir))?), names)?;
    let mut cluster = ClusterId::default();
    getrandom::fill(&mut cluster.0).map_err(at(dir))?;
    write(&dir.join(CLUSTER_FILE), &format!("{cluster}\n"), PUBLIC)?;
    for file in secret_files {
        write_secrets(&dir.join(file), &Ring::of(new_secret().map_err(at(dir))?))?;
    }
    write_trust(dir)
}

/// Takes one kind of key in `dir` through one step of its replacement.
pub fn rotate(dir: &Path, kind: Kind, step: RotationStep) -> Result<(), KeysError> {
    let _lock = lock(dir)?;
    let rotate_secrets = |file| {
        let path = dir.join(file);
        let mut secrets = read_ring(&path)?;
        secrets.take(step, new_secret).map_err(at(&path))?;
        write_trust(dir)?;
        write_secrets(&path, &secrets)
    };
    match kind {
        Kind::Ticket => rotate_secrets(TICKET_FILE)?,
        // This is how a folder from before there were scopes gains one.
        Kind::Api(scope) if step == RotationStep::Add && !dir.join(scope.file()).exists() => {
            read_secrets(&dir.join(Scope::Operator.file()))?;
            write_secrets(&dir.join(scope.file()), &Ring::of(new_secret().map_err(at(dir))?))?;
        }
        Kind::Api(scope) => rotate_secrets(scope.file())?,
        // The ring's file says which step is due. It is written last, so a step that was cut short can be taken again.
        Kind::Datagram => {
            let path = dir.join(DATAGRAM_FILE);
            let mut secrets = read_ring(&path)?;
            secrets.take(step, new_secret).map_err(at(&path))?;
            write(&dir.join(TRUST_FILE), &trust_pem_with(dir, &secrets)?, PUBLIC)?;
            write_secrets(&path, &secrets)?;
        }
        Kind::Authority => {
            let path = dir.join(AUTHORITY_KEY_FILE);
            let (mut keys, names) = parse_authority(&read(&path)?).map_err(at(&path))?;
            keys.take(step, new_authority).map_err(at(&path))?;
            write_certificates(dir, &keys, &names)?;
            write_trust(dir)?;
            write_authority_keys(dir, &keys, &names)?;
        }
    }
    Ok(())
}

/// Waits for any other command that is changing the folder, since each writes files that follow from the others'.
fn lock(dir: &Path) -> Result<std::fs::File, KeysError> {
    let folder = std::fs::File::open(dir).map_err(at(dir))?;
    // Some network file systems cannot lock a folder, and a leaked key must still be replaceable there.
    folder.lock().ok();
    Ok(folder)
}

fn write_trust(dir: &Path) -> Result<(), KeysError> {
    write(&dir.join(TRUST_FILE), &trust_pem(dir)?, PUBLIC)
}

/// Issues a new certificate for the nodes that bears `new_names` too, and returns all the names
/// that the operator has given. The authority stays the same, so clients need no new `trust.pem`.
pub fn add_names(dir: &Path, new_names: &[String]) -> Result<Vec<String>, KeysError> {
    check_names(new_names).map_err(at(dir))?;
    let _lock = lock(dir)?;
    let path = dir.join(AUTHORITY_KEY_FILE);
    let (keys, mut names) = parse_authority(&read(&path)?).map_err(at(&path))?;
    for name in new_names {
        if !names.contains(name) {
            names.push(name.clone());
        }
    }
    write_authority(dir, &keys, &names)?;
    Ok(names)
}

/// Refuses names with a port or a scheme. A certificate could bear them, but no client would match
/// them.
fn check_names(names: &[String]) -> Result<(), String> {
    let is_valid = |name: &str| ServerName::try_from(name.trim_start_matches("*.")).is_ok();
    match names.iter().find(|name| !is_valid(name)) {
        Some(name) => Err(format!("`{name}` is not a host name or an IP address")),
        None => Ok(()),
    }
}

pub(super) fn trust_pem(dir: &Path) -> Result<String, KeysError> {
    trust_pem_with(dir, &read_ring(&dir.join(DATAGRAM_FILE))?)
}

fn trust_pem_with(dir: &Path, datagram_keys: &Ring<Secret>) -> Result<String, KeysError> {
    // Games are given this file after `add`, so it names the key that will outlast the rotation.
    let secret = *datagram_keys.newest();
    let public = curve25519_dalek::MontgomeryPoint::mul_base_clamped(secret).to_bytes();
    let operators = dir.join(PUBLIC_AUTHORITY_FILE);
    let operators = operators
        .exists()
        .then(|| pem_files::certificates(&operators))
        .transpose()?
        .unwrap_or_default();
    Ok(pem_files::certificates(&dir.join(AUTHORITY_FILE))?
        + &operators
        + &block(ironfield_transport_tls::trust::DATAGRAM_KEY_TAG, &public))
}

pub(super) fn block(tag: &str, bytes: &[u8]) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new(tag, bytes), config)
}

fn new_secret() -> Result<Secret, String> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map(|()| secret).map_err(|error| error.to_string())
}

/// The certificates' signature algorithm. rcgen's default is P-384, which `ring` takes over ten
/// times as long to check.
const SIGNATURES: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

fn new_authority() -> Result<KeyPair, String> {
    KeyPair::generate_for(SIGNATURES).map_err(|error| error.to_string())
}

fn parse_authority(text: &str) -> Result<(Ring<KeyPair>, Vec<String>), Box<dyn std::error::Error>> {
    let (mut keys, mut names, mut is_second_old) = (Vec::new(), Vec::new(), false);
    for block in ironfield_transport_tls::pem_file::blocks(text.as_bytes())? {
        match block.tag() {
            KEY_TAG => keys.push(KeyPair::try_from(block.contents())?),
            SECOND_IS_OLD_TAG => is_second_old = true,
            NAMES_TAG => names.extend(str::from_utf8(block.contents())?.lines().map(String::from)),
            other => return Err(format!("it has a `{other}` block").into()),
        }
    }
    if keys.is_empty() {
        Err("it holds no key".into())
    } else {
        Ok((Ring { keys, is_second_old }, names))
    }
}

/// The contents of an authority's certificate. They follow from its key alone, so the certificate
/// can be made again at any step.
fn authority_params(key: &KeyPair) -> CertificateParams {
    let mut params = CertificateParams::default();
    let serial = hex::encode(&blake3::hash(key.public_key_raw()).as_bytes()[..8]);
    params.distinguished_name.push(DnType::CommonName, format!("{AUTHORITY_NAME} {serial}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// Makes the nodes' certificate and key, as one file so that they are replaced together. The
/// certificate does not expire, since a forgotten date would stop a whole cluster. Rotation is what
/// takes a key out of use.
fn node_pem(authority: &KeyPair, names: &[String]) -> Result<String, rcgen::Error> {
    let usual = [NODE_NAME, "localhost", "127.0.0.1", "::1"].map(String::from);
    let mut params = CertificateParams::new([&usual[..], names].concat())?;
    params.distinguished_name.push(DnType::CommonName, "Ironfield node");
    params.use_authority_key_identifier_extension = true;
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = KeyPair::generate_for(SIGNATURES)?;
    let certificate =
        params.signed_by(&key, &Issuer::new(authority_params(authority), authority))?;
    Ok(certificate.pem() + &key.serialize_pem())
}

fn write_authority(dir: &Path, ring: &Ring<KeyPair>, names: &[String]) -> Result<(), KeysError> {
    write_certificates(dir, ring, names)?;
    write_authority_keys(dir, ring, names)
}

fn write_certificates(dir: &Path, ring: &Ring<KeyPair>, names: &[String]) -> Result<(), KeysError> {
    let keys = &ring.keys;
    let certify = |key| authority_params(key).self_signed(key).map(|certificate| certificate.pem());
    let certificates = keys.iter().map(certify).collect::<Result<String, _>>().map_err(at(dir))?;
    let node = node_pem(&keys[0], names).map_err(at(dir))?;
    write(&dir.join(AUTHORITY_FILE), &certificates, PUBLIC)?;
    write(&dir.join(NODE_FILE), &node, PRIVATE)
}

fn write_authority_keys(
    dir: &Path,
    ring: &Ring<KeyPair>,
    names: &[String],
) -> Result<(), KeysError> {
    let mut private: String = ring.keys.iter().map(KeyPair::serialize_pem).collect();
    if !names.is_empty() {
        private += &block(NAMES_TAG, names.join("\n").as_bytes());
    }
    if ring.is_second_old {
        private += &block(SECOND_IS_OLD_TAG, b"yes");
    }
    write(&dir.join(AUTHORITY_KEY_FILE), &private, PRIVATE)
}

fn write_secrets(path: &Path, ring: &Ring<Secret>) -> Result<(), KeysError> {
    let lines = Vec::from_iter(ring.keys.iter().map(hex::encode)).join("\n");
    let label = if ring.is_second_old { OLD_LABEL } else { "" };
    write(path, &format!("{lines}{label}\n"), PRIVATE)
}

const PRIVATE: u32 = 0o600;
const PUBLIC: u32 = 0o644;

/// Replaces the file in one step, since a server may be reading it.
fn write(path: &Path, text: &str, mode: u32) -> Result<(), KeysError> {
    let draft = path.with_added_extension("new");
    let mut options = std::fs::File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, mode);
    std::fs::remove_file(&draft).ok();
    let mut file = options.write(true).create_new(true).open(&draft).map_err(at(&draft))?;
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).map_err(at(&draft))?;
    std::fs::rename(&draft, path).map_err(at(path))
}
