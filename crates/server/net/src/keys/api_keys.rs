//! The keys of the HTTP API, and what each may do.
//!
//! Each scope has a file of its own, so that one can be rotated without disturbing the holders of
//! the others. Only the operator's file is required, because older folders have no other.

use super::KeysError;
use super::files::{Secret, at, read_secrets};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::path::Path;

const NAME_CONTEXT: &str = "Ironfield 2027-01 public name of an API key";

/// What an API key may do. Each scope includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    /// Reads matches, replays, results, health and metrics, and changes nothing.
    ReadOnly,
    /// Also creates and ends matches, issues passes, and gives officials' orders.
    Matchmaker,
    /// Also adds, drains and removes nodes, and accepts the loss of data.
    Operator,
}

impl Scope {
    /// Every scope, from the narrowest to the widest.
    pub const ALL: [Scope; 3] = [Scope::ReadOnly, Scope::Matchmaker, Scope::Operator];

    /// The file in the keys folder that holds this scope's secrets.
    pub(super) fn file(self) -> &'static str {
        match self {
            Scope::ReadOnly => "read-only.keys",
            Scope::Matchmaker => "matchmaker.keys",
            Scope::Operator => "api.keys",
        }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Scope::ReadOnly => "read-only",
            Scope::Matchmaker => "matchmaker",
            Scope::Operator => "operator",
        })
    }
}

impl std::str::FromStr for Scope {
    type Err = String;
    fn from_str(text: &str) -> Result<Scope, String> {
        let named = Scope::ALL.into_iter().find(|scope| scope.to_string() == text);
        named.ok_or_else(|| "expected read-only, matchmaker or operator".into())
    }
}

/// Identifies one API key without revealing it. It is displayed as, say, `matchmaker-3fa9c1d2`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyName {
    /// What the key may do.
    pub scope: Scope,
    fingerprint: [u8; 4],
}

impl fmt::Display for KeyName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.scope, hex::encode(self.fingerprint))
    }
}

/// Every accepted key, narrowest scope first. Within a scope, the one to hand out is first.
pub(super) struct ApiKeys(Vec<(KeyName, Secret)>);

impl ApiKeys {
    pub fn read(dir: &Path) -> Result<ApiKeys, KeysError> {
        let mut keys = Vec::new();
        for scope in Scope::ALL {
            let path = dir.join(scope.file());
            if scope != Scope::Operator && !path.try_exists().map_err(at(&path))? {
                continue;
            }
            for secret in read_secrets(&path)? {
                let [a, b, c, d, ..] = blake3::derive_key(NAME_CONTEXT, &secret);
                keys.push((KeyName { scope, fingerprint: [a, b, c, d] }, secret));
            }
        }
        Ok(ApiKeys(keys))
    }

    pub fn names(&self) -> Vec<KeyName> {
        self.0.iter().map(|&(name, _)| name).collect()
    }

    pub fn in_use(&self, scope: Scope) -> Option<String> {
        self.0.iter().find(|(name, _)| name.scope == scope).map(|(_, secret)| hex::encode(secret))
    }

    /// A secret that was put in two files by mistake gets the narrower scope.
    pub fn identify(&self, offered: &str) -> Option<KeyName> {
        // Comparing with a `blake3::Hash` takes constant time.
        let offered = blake3::Hash::from_hex(offered).ok()?;
        self.0.iter().find(|(_, secret)| offered == *secret).map(|&(name, _)| name)
    }
}
