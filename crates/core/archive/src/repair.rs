//! Chooses the copies that repair makes, from how other folders differ from this host's.

use crate::inventory::{Difference, Summary, fingerprints};
use crate::keeper::Keeper;
use crate::layout::Partition;
use crate::name::Name;
use crate::spread::missing_copies;
use ironfield_protocol::{NodeId, frame};

/// What this host's folder has of one partition.
pub struct Holding {
    partition: Partition,
    names: Vec<Name>,
    fingerprints: Vec<u64>,
}

impl Holding {
    pub fn new(partition: Partition, names: Vec<Name>) -> Holding {
        Holding { partition, fingerprints: fingerprints(&names), names }
    }

    pub fn summary(&self) -> Summary {
        Summary::new(self.partition, &self.fingerprints)
    }

    /// Returns the copies that should be made. Each of the `hosts` comes with how its folder differs from the
    /// summary. For this host that is `None`.
    pub fn plan(&self, mut hosts: Vec<(Keeper, Option<Difference>)>) -> Vec<(Name, NodeId)> {
        hosts.sort_by_cached_key(|(keeper, _)| rank(self.partition, keeper.id));
        let (keepers, differences): (Vec<_>, Vec<_>) = hosts.into_iter().unzip();
        let of_object = |(&name, &fingerprint): (&Name, &u64)| {
            let has_it =
                |host: usize| differences[host].as_ref().is_none_or(|it| it.has(fingerprint));
            missing_copies(&keepers, has_it).into_iter().map(move |host| (name, host))
        };
        self.names.iter().zip(&self.fingerprints).flat_map(of_object).collect()
    }
}

/// Ranks a host as a target for a partition's new copies, by rendezvous hashing. Every holder of an
/// object puts the hosts in the same order, so together they make no more copies than are needed,
/// and a partition's objects stay together.
fn rank(partition: Partition, host: NodeId) -> [u8; 32] {
    let mut bytes = Vec::new();
    frame::put_value(&mut bytes, &(partition, host));
    blake3::hash(&bytes).into()
}
