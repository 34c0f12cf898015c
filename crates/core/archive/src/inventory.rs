//! Finds which of this host's objects another host has, in one round trip and with little traffic.
//!
//! It is a Merkle tree with one level. The asker hashes a partition's names into buckets and sends
//! a digest of each. The other host answers with its own names' fingerprints, but only for the
//! buckets that differ. Folders that agree exchange about 9 bytes for every 256 objects.

use crate::layout::Partition;
use crate::name::Name;
use ironfield_protocol::format::Format;
use ironfield_protocol::frame;
use serde::{Deserialize, Serialize};

const NAMES_PER_BUCKET: usize = 256;

/// What one host has of a partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub partition: Partition,
    /// For each bucket, the exclusive or of its names' fingerprints.
    digests: Vec<u64>,
}

/// How another host's partition differs from a [`Summary`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Difference {
    /// For each bucket, whether both have the same names in it.
    agrees: Vec<bool>,
    /// The other host's names in the remaining buckets, sorted.
    fingerprints: Vec<u64>,
}

impl Summary {
    pub(crate) fn new(partition: Partition, fingerprints: &[u64]) -> Summary {
        let buckets = fingerprints.len() / NAMES_PER_BUCKET + 1;
        Summary { partition, digests: digests(fingerprints, buckets) }
    }

    pub fn difference(&self, names: &[Name]) -> Difference {
        let mut fingerprints = fingerprints(names);
        let digests = digests(&fingerprints, self.digests.len());
        let agrees: Vec<_> = digests.iter().zip(&self.digests).map(|(a, b)| a == b).collect();
        fingerprints.retain(|&fingerprint| !is_agreed(&agrees, fingerprint));
        fingerprints.sort_unstable();
        Difference { agrees, fingerprints }
    }
}

impl Difference {
    /// Whether the other host has an object. It must be one of those in the summary.
    pub(crate) fn has(&self, fingerprint: u64) -> bool {
        is_agreed(&self.agrees, fingerprint)
            || self.fingerprints.binary_search(&fingerprint).is_ok()
    }
}

pub(crate) fn fingerprints(names: &[Name]) -> Vec<u64> {
    let mut encoded = Vec::new();
    let fingerprint = |name: &Name| {
        encoded.clear();
        frame::put_value(&mut encoded, name);
        u64::from_le_bytes(*blake3::hash(&encoded).as_bytes().first_chunk().expect("it has 32"))
    };
    Format::NEWEST.scope(|| names.iter().map(fingerprint).collect())
}

fn bucket(fingerprint: u64, buckets: usize) -> Option<usize> {
    fingerprint.checked_rem(buckets as u64).map(|bucket| bucket as usize)
}

fn is_agreed(agrees: &[bool], fingerprint: u64) -> bool {
    bucket(fingerprint, agrees.len()).is_some_and(|bucket| agrees[bucket])
}

fn digests(fingerprints: &[u64], buckets: usize) -> Vec<u64> {
    let mut digests = vec![0; buckets];
    for &fingerprint in fingerprints {
        if let Some(bucket) = bucket(fingerprint, buckets) {
            digests[bucket] ^= fingerprint;
        }
    }
    digests
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_the_missing_names_are_found_and_few_are_sent() {
        let batch = |number| Name::Batch { stream: 1, number };
        let mine = fingerprints(&(0..100_000).map(batch).collect::<Vec<_>>());
        let theirs: Vec<_> = (0..100_002).filter(|n| ![7, 70_000].contains(n)).map(batch).collect();
        let summary = Summary::new(Partition::Stream(ironfield_protocol::CellId(0), 1), &mine);
        let difference = summary.difference(&theirs);
        let missing: Vec<_> = (0..mine.len()).filter(|&at| !difference.has(mine[at])).collect();
        assert_eq!(missing, [7, 70_000]);
        assert!(summary.digests.len() + difference.fingerprints.len() < 2000);
        assert!(!summary.difference(&[]).has(mine[0]));
    }
}
