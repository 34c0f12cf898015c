//! Which hosts can lose their folders together without losing an object.
//!
//! Two empty folders may have had the only copies of an object. In a cell of three zones, that is not so if they
//! share a zone. But the names of zones do not prove it: a host may come back in another, and an object may be older
//! than the zones. So a host records a *cover* once it has found each of its objects outside its zone too. New
//! objects keep it true for as long as [their writes](crate::copies) need two zones, and any host that sees
//! otherwise withdraws it. The other zones may be cut off from that news, so writes go on keeping it true until one
//! of them has heard.

use crate::copies::has_spare_zone;
use crate::spread::Spread;
use crate::{COPIES_NEEDED, Keeper};
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Each host's latest cover. Copies merge in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Covers(BTreeMap<NodeId, Cover>);

/// The greater of two prevails.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Cover {
    serial: u64,
    is_withdrawn: bool,
    /// The hosts of its zone. Each of its objects has a copy on some other. There are none once another zone has
    /// saved the withdrawal.
    zone: BTreeSet<NodeId>,
    /// How many losses of other folders had been accepted. One more may have taken those copies.
    losses: u64,
}

impl Covers {
    /// Whether the cell's zones allow `host` a cover that it has yet to record.
    pub fn is_owed(&self, host: NodeId, losses: u64, keepers: &[Keeper]) -> bool {
        has_spare_zone(keepers) && self.zone(host, losses) != Some(&zone_of(host, keepers))
    }

    /// Notes that `host` has found enough copies of all its objects among the `checked` hosts. Returns whether
    /// that gave it a new cover.
    pub fn note_checked(
        &mut self,
        host: NodeId,
        losses: u64,
        checked: &[Keeper],
        keepers: &[Keeper],
    ) -> bool {
        let is_apart = self.0.get(&host).is_some_and(|old| {
            self.has_believer(old, keepers) && self.believers(old, checked).next().is_none()
        });
        let is_new = has_spare_zone(checked) && !is_apart && self.is_owed(host, losses, keepers);
        if is_new {
            let (cover, zone) = (self.0.entry(host).or_default(), zone_of(host, keepers));
            *cover = Cover { serial: cover.serial + 1, is_withdrawn: false, zone, losses };
        }
        is_new
    }

    /// Withdraws each cover that a write among these hosts could make untrue.
    pub fn review(&mut self, keepers: &[Keeper]) {
        for cover in self.0.values_mut() {
            let inside = keepers.iter().filter(|it| cover.zone.contains(&it.id));
            let is_split = BTreeSet::from_iter(inside.map(|it| &it.zone)).len() > 1;
            cover.is_withdrawn |= is_split || !has_spare_zone(keepers);
        }
    }

    /// Whether each object of `host` has a copy on a host that is not among those `gone`.
    pub fn outlasts(&self, host: NodeId, losses: u64, gone: &[NodeId]) -> bool {
        self.zone(host, losses).is_some_and(|zone| gone.iter().all(|it| zone.contains(it)))
    }

    /// Frees `me` from its withdrawn cover, if `host` is of another zone and has `saved` the withdrawal.
    pub fn hear(&mut self, me: NodeId, host: NodeId, saved: &Covers) {
        if self.0.contains_key(&host)
            && let Some(own) = self.0.get_mut(&me)
            && own.is_withdrawn
            && own.zone.contains(&me)
            && !own.zone.contains(&host)
            && saved.0.get(&me) == Some(own)
        {
            (own.serial, own.zone) = (own.serial + 1, BTreeSet::new());
        }
    }

    /// Whether some other host may believe that these hosts cannot have every copy of an object.
    pub(crate) fn may_be_spared(&self, hosts: &[NodeId], keepers: &[Keeper]) -> bool {
        let is_believed = |cover: &Cover| {
            hosts.iter().all(|it| cover.zone.contains(it)) && self.has_believer(cover, keepers)
        };
        !hosts.is_empty() && hosts.iter().all(|host| self.0.get(host).is_some_and(is_believed))
    }

    /// Whether two zones of the `others` may do without all these hosts, and so without anything that only they know of.
    pub fn are_of_one_zone(&self, hosts: &BTreeSet<NodeId>, others: &[Keeper]) -> bool {
        let covers = others.iter().filter_map(|it| self.0.get(&it.id));
        covers.filter(|it| !it.zone.is_empty() && self.has_believer(it, others)).any(|cover| {
            Spread::over(self.believers(cover, others)).zones() >= COPIES_NEEDED
                && self.believers(cover, others).all(|it| !hosts.contains(&it.id))
        })
    }

    /// The hosts outside a cover's zone. One that has never had a cover may have joined that zone's side of a cut.
    fn believers<'a>(
        &self,
        cover: &Cover,
        keepers: &'a [Keeper],
    ) -> impl Iterator<Item = &'a Keeper> {
        keepers.iter().filter(|it| !cover.zone.contains(&it.id) && self.0.contains_key(&it.id))
    }

    fn has_believer(&self, cover: &Cover, keepers: &[Keeper]) -> bool {
        self.believers(cover, keepers).any(|it| !it.is_leaving)
    }

    pub fn merge(&mut self, other: &Covers) {
        for (&host, theirs) in &other.0 {
            let ours = self.0.entry(host).or_default();
            *ours = theirs.max(ours).clone();
        }
    }

    fn zone(&self, host: NodeId, losses: u64) -> Option<&BTreeSet<NodeId>> {
        let cover = self.0.get(&host).filter(|it| !it.is_withdrawn && it.losses == losses);
        cover.map(|cover| &cover.zone)
    }
}

fn zone_of(host: NodeId, keepers: &[Keeper]) -> BTreeSet<NodeId> {
    let zone = keepers.iter().find(|it| it.id == host).map(|it| &it.zone);
    keepers.iter().filter(|it| Some(&it.zone) == zone).map(|it| it.id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Storage;
    use crate::copies::{Copies, Step};

    const HOST: NodeId = NodeId(1);

    /// Hosts 1, 2 and so on, each in the zone that its letter names.
    fn keepers(zones: &str) -> Vec<Keeper> {
        let keeper =
            |(id, zone): (u32, char)| Keeper { zone: zone.into(), ..Keeper::alone(NodeId(id)) };
        (1..).zip(zones.chars()).map(keeper).collect()
    }

    fn covers(checked: &str, cell: &str) -> Covers {
        let mut covers = Covers::default();
        covers.note_checked(HOST, 0, &keepers(checked), &keepers(cell));
        covers
    }

    fn outlasts_two(covers: &Covers) -> bool {
        covers.outlasts(HOST, 0, &[HOST, NodeId(2)])
    }

    #[test]
    fn a_cover_is_for_the_hosts_that_shared_a_zone_when_three_were_checked() {
        assert!(!outlasts_two(&covers("aab", "aabc")) && !outlasts_two(&covers("aab", "aab")));
        let (covers, mut moved) = (covers("aabc", "aabc"), covers("abbc", "abbc"));
        assert!(outlasts_two(&covers) && !covers.outlasts(HOST, 0, &[1, 2, 3].map(NodeId)));
        assert!(!covers.outlasts(HOST, 1, &[HOST]), "another folder has been lost since");
        moved.review(&keepers("aabc"));
        assert!(!outlasts_two(&moved));
    }

    #[test]
    fn a_cover_that_any_host_has_withdrawn_needs_a_new_check() {
        for changed in ["aabb", "adbc"] {
            let (mut own, mut other) = (covers("aabc", "aabc"), covers("aabc", "aabc"));
            other.review(&keepers(changed));
            other.merge(&own);
            own.merge(&other);
            assert!(!outlasts_two(&own));
            assert!(own.note_checked(HOST, 0, &keepers("aabc"), &keepers("aabc")));
            other.merge(&own);
            assert!(outlasts_two(&other));
        }
    }

    /// Every host's cover, in a cell of these zones.
    fn all_covers(zones: &str) -> Covers {
        let (mut covers, keepers) = (Covers::default(), keepers(zones));
        keepers.iter().for_each(|it| assert!(covers.note_checked(it.id, 0, &keepers, &keepers)));
        covers
    }

    /// Whether host 1 can store an object while only the hosts up to `last` take it.
    fn stores(covers: &Covers, zones: &str, last: u32) -> bool {
        let mut copies = Copies::new(HOST, Storage::Folders, &keepers(zones), &[]).keeping(covers);
        let mut step = copies.others_first();
        while let Step::WriteTo(hosts) = step {
            step = hosts.iter().map(|&it| copies.on_written(it, it.0 <= last)).last().unwrap();
        }
        step == Step::Stored
    }

    #[test]
    fn a_zone_that_is_renamed_keeps_its_covers_true_until_another_has_heard() {
        for renamed in ["aadbc", "adebc", "bbbbc"] {
            let (unaware, mut own) = (all_covers("aaabc"), all_covers("aaabc"));
            own.review(&keepers(renamed));
            own.note_checked(HOST, 0, &keepers(&renamed[..3]), &keepers(renamed));
            own.hear(HOST, NodeId(2), &own.clone());
            own.hear(HOST, NodeId(4), &unaware);
            assert!(!stores(&own, renamed, 3), "{renamed}: one zone has every copy");
            assert!(stores(&own, renamed, 4), "{renamed}");
            own.hear(HOST, NodeId(4), &own.clone());
            assert!(stores(&own, renamed, 3), "{renamed}");
        }
    }

    /// The other zones have not heard of the command, and so still believe the cover.
    #[test]
    fn a_zone_that_alone_has_given_another_up_keeps_its_covers_true() {
        let mut seen_in_a = keepers("aabc");
        seen_in_a[2].is_suspect = true;
        seen_in_a[3].is_leaving = true;
        let mut copies = Copies::new(HOST, Storage::Folders, &seen_in_a, &[]);
        let mut step = copies.on_written(HOST, true);
        while let Step::WriteTo(hosts) = step {
            step = Step::Wait;
            for host in hosts {
                step = copies.on_written(host, host == NodeId(2));
            }
        }
        let is_believed = outlasts_two(&covers("aabc", "aabc"));
        assert!(step == Step::Failed || !is_believed, "one zone has every copy");
    }
}
