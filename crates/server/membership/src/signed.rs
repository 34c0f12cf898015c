//! Signs the records in etcd, so that writing to etcd gives no say in the cluster.
//!
//! A record bears one tag for each of the writer's secrets, so nodes that are a step apart in a
//! rotation read each other's records. A tag covers the record's key too, so it cannot be moved. An
//! old record can be put back, and then loses to the newer one by its version.

use ironfield_core_membership::Genuine;
use ironfield_protocol::format::Stamped;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// The accepted secrets, of which the first is in use.
#[derive(Clone, PartialEq)]
pub struct Secrets(pub Vec<[u8; 32]>);

/// A [`Stamped`] record with its tags.
#[derive(Serialize, Deserialize)]
struct Signed {
    format: Box<RawValue>,
    value: Box<RawValue>,
    #[serde(default)]
    tags: Vec<String>,
}

impl Signed {
    fn stamped(&self) -> String {
        format!(r#"{{"format":{},"value":{}}}"#, self.format, self.value)
    }

    fn tag(&self, secret: &[u8; 32], key: &str) -> blake3::Hash {
        blake3::keyed_hash(secret, format!("{key}\0{}", self.stamped()).as_bytes())
    }
}

impl Secrets {
    pub(crate) fn sign(&self, key: &str, record: &impl Serialize) -> serde_json::Result<Vec<u8>> {
        self.sign_stamped(key, &serde_json::to_string(&Stamped::new(record))?)
    }

    fn sign_stamped(&self, key: &str, json: &str) -> serde_json::Result<Vec<u8>> {
        let mut signed: Signed = serde_json::from_str(json)?;
        signed.tags = self.0.iter().map(|secret| signed.tag(secret, key).to_string()).collect();
        serde_json::to_vec(&signed)
    }

    /// Returns `None` unless an accepted secret has signed `json` for `key`. A genuine record that
    /// cannot be read is an error, lest this node overwrite what a newer one has written.
    pub(crate) fn open<T: DeserializeOwned>(
        &self,
        key: &str,
        json: &[u8],
    ) -> serde_json::Result<Option<Genuine<T>>> {
        let Ok(signed) = serde_json::from_slice::<Signed>(json) else { return Ok(None) };
        let has_signed = |secret| {
            // Comparing with a `blake3::Hash` takes constant time.
            let right = signed.tag(secret, key);
            signed.tags.iter().any(|tag| blake3::Hash::from_hex(tag).is_ok_and(|it| it == right))
        };
        let Some(signer) = self.0.iter().position(has_signed) else { return Ok(None) };
        let stamped: Stamped<T> = serde_json::from_str(&signed.stamped())?;
        Ok(Some(Genuine { record: stamped.value, will_last: signer == 0 }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_opens_only_unchanged_at_its_own_key_and_with_an_accepted_secret() {
        let (old, new) = ([1; 32], [2; 32]);
        let open = |secrets: &[_], key, json: &[u8]| {
            let genuine = Secrets(secrets.into()).open::<u32>(key, json).unwrap();
            genuine.map(|it| (it.record, it.will_last))
        };
        let json = Secrets(vec![old]).sign("a", &7).unwrap();
        assert_eq!(open(&[old, new], "a", &json), Some((7, true)));
        assert_eq!(open(&[new, old], "a", &json), Some((7, false)));
        assert_eq!((open(&[new], "a", &json), open(&[old], "b", &json)), (None, None));
        for at in 0..json.len() {
            let mut changed = json.clone();
            changed[at] ^= 1;
            assert_eq!(open(&[old], "a", &changed), None);
        }
        let both = Secrets(vec![new, old]).sign("a", &7).unwrap();
        assert_eq!([old, new].map(|secret| open(&[secret], "a", &both)), [Some((7, true)); 2]);
    }

    #[test]
    fn only_a_genuine_record_of_a_newer_format_is_an_error() {
        let (secrets, newer) = (Secrets(vec![[1; 32]]), r#"{"format": 200, "value": 7}"#);
        assert!(secrets.open::<u32>("a", &secrets.sign_stamped("a", newer).unwrap()).is_err());
        assert!(secrets.open::<u32>("a", newer.as_bytes()).unwrap().is_none());
    }
}
