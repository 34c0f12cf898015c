//! Whether a cell's groups can do without a host for good.
//!
//! Once a host is removed nobody waits for it. So it takes evidence that it has the last copy of no group, or
//! an operator's word that its disk is gone.

use crate::api::call::{Call, GroupView, Health, HostView, Overview, Role};
use crate::raft::members::REPLICAS;
use ironfield_protocol::{GroupId, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// One host that has forgotten a group hides nothing, since the group's third host reports it.
const FORGETFUL_MAX: usize = 1;

/// What the hosts of a cell have just said that bears on the removal of one.
pub struct RemovalCase<'a> {
    pub host: NodeId,
    /// The hosts that were asked.
    pub asked: Vec<NodeId>,
    /// The answers, with that of `host` if it runs.
    pub cores: BTreeMap<NodeId, &'a Overview>,
    /// For each list that `host` left of the hosts which ran beside it, those that have since restarted or stopped.
    pub restarted: Vec<Vec<NodeId>>,
}

/// Why a host may not be removed yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// This many groups name it, or are still on its disk.
    Groups(usize),
    /// These hosts do not answer, and may share a group with it.
    Silent(Vec<NodeId>),
    /// Without these hosts, too few would record the removal.
    TooFew(Vec<NodeId>),
    /// So many hosts are being decommissioned that a new group may be given this one at any moment.
    TooFewWouldStay,
    /// It may hold a group that its other hosts have forgotten, or that was lost with them.
    Forgotten,
    /// It may have made a group with one of these hosts, which have lost their data since it was last heard.
    Outlived(Vec<NodeId>),
    /// It may have the only log of this group.
    OnlyLog(GroupId),
    /// It keeps files of this sealed group, which may have turns that the archive lacks.
    LastFiles(GroupId),
    /// It does not answer, and had a log or files of this sealed group that the archive may lack.
    Unarchived(GroupId),
    /// It does not answer, and had evidence of a divergence that the archive may lack.
    Evidence,
}

impl RemovalCase<'_> {
    pub fn obstacle(&self) -> Option<Obstacle> {
        let too_few = || (!self.have_enough_answered()).then(|| Obstacle::TooFew(self.silent()));
        let is_needed = || self.may_be_given_a_group().then_some(Obstacle::TooFewWouldStay);
        self.obstacle_of_groups().or_else(too_few).or_else(is_needed)
    }

    /// Requests that cross can leave a cell too few hosts, and its new groups then take one that is leaving.
    fn may_be_given_a_group(&self) -> bool {
        !self.has_nothing_to_lose()
            && self.cores.values().any(|core| {
                let leaving = &core.departures.requested;
                let staying = core.hosts.iter().filter(|it| !leaving.contains(&it.id));
                leaving.contains(&self.host) && staying.count() < REPLICAS
            })
    }

    fn obstacle_of_groups(&self) -> Option<Obstacle> {
        let (views, own) = (self.credible_views(), self.cores.get(&self.host));
        if let Some(&group) = own.and_then(|own| own.kept_for_lost_turns.first()) {
            return Some(Obstacle::LastFiles(group));
        }
        let naming = views.iter().filter(|it| it.replicas.contains(&self.host));
        let naming = BTreeSet::from_iter(naming.map(|it| it.id)).len();
        let is_vacated =
            |own: &Overview| own.hosts.iter().any(|it| it.id == self.host && it.vacated);
        let held = own.map_or(0, |own| own.groups.len().max(usize::from(!is_vacated(own))));
        if naming.max(held) > 0 {
            return Some(Obstacle::Groups(naming.max(held)));
        }
        if own.is_some_and(|own| !own.is_in_doubt) {
            return None;
        }
        // A group whose other hosts are silent is in nobody's report.
        let mut silent = self.silent();
        silent.retain(|&it| !self.is_written_off(it));
        if !silent.is_empty() {
            return Some(Obstacle::Silent(silent));
        }
        if self.has_nothing_to_lose() {
            return None;
        }
        // Two that have not parted from each other can close their rifts with this one.
        let mut paired = self.company();
        paired.retain(|&it| !self.has_parted(it, |other| self.company().contains(other)));
        if own.is_none() && !paired.is_empty() {
            return Some(Obstacle::Silent(paired));
        }
        let mut holders = self.cores.values().flat_map(|core| &core.departures.needed_for_evidence);
        if own.is_none() && holders.any(|&it| it == self.host) {
            return Some(Obstacle::Evidence);
        }
        if self.is_vacated(self.host) {
            return None;
        }
        let mut needed = self.cores.values().map(|core| &core.departures.needed_for_seals);
        if let Some(&group) = needed.find_map(|it| it.get(&self.host)).filter(|_| own.is_none()) {
            return Some(Obstacle::Unarchived(group));
        }
        if self.may_hold_a_forgotten_group() {
            return Some(Obstacle::Forgotten);
        }
        // Hosts that have forgotten a group may know its name, and no longer who is in it.
        if let Some(view) = views.iter().find(|it| it.replicas.is_empty()) {
            return Some(Obstacle::OnlyLog(view.id));
        }
        let is_sound = |core: &&Overview| !core.is_in_doubt && core.record_wait.is_none();
        let mut lost = self.changed_disks();
        lost.retain(|host| own.is_none() && !self.cores.get(host).is_some_and(is_sound));
        (!lost.is_empty()).then_some(Obstacle::Outlived(lost))
    }

    /// The call that removes the host, unless something has been decided about it since these answers.
    pub fn call(&self) -> Call {
        let was_lost = self.is_seen(self.host, |it| it.lost);
        let removal = Call::Remove { host: self.host, was_lost };
        Call::AsOf(self.version(self.host), Box::new(removal))
    }

    /// Whether the host's loss has been accepted, or it has never run.
    pub fn has_nothing_to_lose(&self) -> bool {
        let is_founded = self.cores.values().any(|core| core.ready);
        self.is_seen(self.host, |it| it.lost)
            || is_founded && !self.is_seen(self.host, |it| it.has_run)
    }

    /// The other silent hosts that may still be playing.
    pub fn company(&self) -> Vec<NodeId> {
        let is_out = |it: NodeId| self.is_seen(it, |it| it.lost) || self.is_vacated(it);
        self.silent().into_iter().filter(|&it| !is_out(it)).collect()
    }

    /// The other hosts whose disks may have [changed](crate::cell::disk_changes) since this one was last heard. Nobody
    /// can tell of a host that answers, but that no other hears yet.
    pub fn changed_disks(&self) -> Vec<NodeId> {
        let is_unheard = |&host: &NodeId| {
            let others = self.cores.iter().filter(|it| *it.0 != host);
            !others.flat_map(|(_, core)| &core.hosts).any(|it| it.id == host && it.heard)
        };
        let recorded = self.cores.values().flat_map(|core| &core.departures.changed_disks);
        let all = recorded.copied().chain(self.cores.keys().copied().filter(is_unheard));
        Vec::from_iter(BTreeSet::from_iter(all.filter(|&it| it != self.host)))
    }

    /// Whether every other host that answered has the command to decommission it.
    pub fn is_requested(&self) -> bool {
        self.all_others_say(|core| core.departures.requested.contains(&self.host))
    }

    /// Whether every other host that answered has recorded its removal, and those are enough.
    pub fn is_recorded(&self) -> bool {
        self.is_removed(self.host) && (self.have_enough_answered() || self.sees_every_newcomer())
    }

    /// Whether, besides, no new host can have been admitted under its id.
    pub fn is_surely_removed(&self) -> bool {
        self.is_recorded() && self.sees_every_newcomer()
    }

    /// Whether no host can have joined unknown to those that answered. To admit one takes two.
    pub fn sees_every_newcomer(&self) -> bool {
        let silent = self.silent().into_iter().filter(|&it| !self.is_seen(it, |it| it.lost));
        silent.count() <= 1 && !self.is_one_alone()
    }

    /// Whether a removal that the other hosts which answered record will outlast the loss of a disk, and be
    /// known to most of the cell. An accepted loss can be given at a lone host, so it makes no minority enough,
    /// except to remove that very host, which may return in any case.
    fn have_enough_answered(&self) -> bool {
        let (answered, silent) = (self.others_that_answered(), self.silent());
        !self.is_one_alone()
            && (answered > silent.len()
                || answered >= REPLICAS && silent.iter().all(|&it| self.is_written_off(it))
                || self.views_of(self.host).next().is_some() && self.has_nothing_to_lose())
    }

    fn is_one_alone(&self) -> bool {
        self.others_that_answered() <= 1 && !self.silent().is_empty()
    }

    fn others_that_answered(&self) -> usize {
        self.cores.keys().filter(|&&it| it != self.host).count()
    }

    fn is_removed(&self, host: NodeId) -> bool {
        self.all_others_say(|core| core.departures.removed.contains(&host))
    }

    /// Whether that silent host can share no group with this one, or an operator has said that its disk is gone.
    fn is_written_off(&self, other: NodeId) -> bool {
        self.is_seen(other, |it| it.lost) || self.is_vacated(other) || self.is_excused(other)
    }

    /// Only a host that knows the latest order about `host` is believed, since that may have taken it back.
    fn is_vacated(&self, host: NodeId) -> bool {
        let latest = self.version(host);
        let current = self.cores.values().filter(|core| core.versions.contains(&(host, latest)));
        current.flat_map(|core| &core.hosts).any(|it| it.id == host && it.vacated)
    }

    /// The version of the latest order about that host.
    pub fn version(&self, host: NodeId) -> u64 {
        let versions = self.cores.values().flat_map(|core| &core.versions);
        versions.filter(|it| it.0 == host).map(|it| it.1).max().unwrap_or(0)
    }

    fn all_others_say(&self, is_so: impl Fn(&Overview) -> bool) -> bool {
        let mut others = self.cores.iter().filter(|it| *it.0 != self.host).peekable();
        others.peek().is_some() && others.all(|(_, core)| is_so(core))
    }

    /// The views that may have a group's true list of members. That is its leader's, if it has one in its latest
    /// term. Otherwise it may be any: members change within a term, and a former one may not have heard of that.
    fn credible_views(&self) -> Vec<&GroupView> {
        let mut views = Vec::from_iter(self.cores.values().flat_map(|core| &core.groups));
        let rank = |view: &GroupView| (view.term, view.role == Role::Leader);
        views.sort_by_key(|view| rank(view));
        let latest = BTreeMap::from_iter(views.iter().map(|view| (view.id, rank(view))));
        views.retain(|view| {
            let (_, is_led) = latest[&view.id];
            !is_led || rank(view) == latest[&view.id]
        });
        views
    }

    fn views_of(&self, host: NodeId) -> impl Iterator<Item = &HostView> {
        self.cores.values().flat_map(|core| &core.hosts).filter(move |view| view.id == host)
    }

    /// Whether some host that answered says this of `host`.
    fn is_seen(&self, host: NodeId, is_so: impl Fn(&HostView) -> bool) -> bool {
        self.views_of(host).any(is_so)
    }

    /// The other hosts that have not answered, and are not removed.
    fn silent(&self) -> Vec<NodeId> {
        let known = self.cores.values().flat_map(|core| &core.hosts).map(|host| host.id);
        let mut hosts = BTreeSet::from_iter(known.chain(self.asked.iter().copied()));
        hosts.retain(|it| *it != self.host && !self.cores.contains_key(it));
        hosts.retain(|&it| !self.is_removed(it));
        hosts.into_iter().collect()
    }

    /// Whether the registers show that `host` shares a group with none of the hosts that `are_meant`.
    fn has_parted(&self, host: NodeId, are_meant: impl Fn(&NodeId) -> bool) -> bool {
        let lists = self.cores.values().map(|core| &core.departures.possible_partners);
        let mut lists = lists.filter_map(|it| it.get(&host)).peekable();
        lists.peek().is_some() && !lists.flatten().any(are_meant)
    }

    /// Whether that silent host need not be asked. Fewer hosts than a group has may be the ones that are cut off.
    fn is_excused(&self, other: NodeId) -> bool {
        self.cores.len() >= REPLICAS
            && self.views_of(other).all(|it| it.health == Health::GivenUp)
            && self.has_parted(self.host, |&it| it == other)
    }

    /// A group is in nobody's report if its other two hosts cannot tell of it. One that has restarted since this
    /// host stopped may have done so with an empty disk, and one that is lost or removed says nothing.
    fn may_hold_a_forgotten_group(&self) -> bool {
        // Each other host said so while its disk was in no doubt.
        if self.has_parted(self.host, |_| true) {
            return false;
        }
        let may_have_forgotten = |other: &&NodeId| !self.has_parted(self.host, |it| it == *other);
        let since =
            self.restarted.iter().map(|hosts| hosts.iter().filter(may_have_forgotten).count());
        // Its lists leave out the hosts that it had given up on by then.
        let before = self.views_of(self.host).map(|it| it.partners_given_up as usize).max();
        since.min().is_none_or(|since| since + before.unwrap_or(0) > FORGETFUL_MAX)
    }
}
