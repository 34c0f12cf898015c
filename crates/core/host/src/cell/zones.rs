//! Which hosts can fail together because they share a zone.
//!
//! In a cell of three zones no group is founded on, or moved to, the hosts of one zone alone. So a group cannot vanish
//! with one zone's disks, and only disks of different zones can lose one [without a trace](super::untraced).

use crate::cell::Cell;
use crate::raft::members::REPLICAS;
use ironfield_protocol::NodeId;
use std::collections::BTreeSet;

impl Cell {
    /// Adds this host's zone to the register, unless the cell has only one.
    pub fn record_zone(&mut self) {
        let listed = self.hosts.get(&self.me).map(|it| &it.member.zone);
        let has_others = |own: &String| self.hosts.values().any(|it| it.member.zone != *own);
        if let Some(zone) = listed.filter(|it| !it.is_empty() && has_others(it)) {
            let recorded = self.register.zones.entry(self.me).or_default();
            if !recorded.contains(zone) {
                recorded.insert(zone.clone());
            }
        }
    }

    /// The host's zone. The roster of a host that has restarted behind a partition lacks those beyond it.
    pub fn zone_of(&self, host: NodeId) -> Option<&String> {
        let listed = self.get(host).map(|it| &it.member.zone).filter(|it| !it.is_empty());
        listed.or_else(|| self.register.zones.get(&host)?.first())
    }

    /// Whether two other zones than this host's have hosts that are meant to hold replicas, running or not.
    pub fn has_two_other_zones_than(&self, host: NodeId) -> bool {
        let serves = |&&it: &&NodeId| !self.is_given_up(it) && !self.awaits_admission(it);
        self.zone_of(host).is_some_and(|own| {
            let zones = self.hosts.keys().filter(serves).filter_map(|&it| self.zone_of(it));
            BTreeSet::from_iter(zones.chain([own])).len() >= REPLICAS
        })
    }

    /// Whether every group that these hosts and this one had is also on a disk in another zone.
    pub fn is_one_zone_with(&self, hosts: &BTreeSet<NodeId>) -> bool {
        let recorded = |host| self.register.zones.get(host);
        // Only its check keeps the id of a group from being denied if this should ever be wrong.
        self.register.untraced.hosts_of_checked_ids.contains(&self.me)
            && !hosts.is_empty()
            && self.has_two_other_zones_than(self.me)
            && recorded(&self.me).is_some_and(|own| {
                own.len() == 1 && hosts.iter().all(|host| recorded(host) == Some(own))
            })
    }
}
