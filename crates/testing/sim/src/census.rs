//! What the hosts' disks really hold, whatever the hosts say.
//!
//! A host's overview cannot show a replica that is missing altogether, or a group that is newer than
//! the overview. So the decisions that make a run fair are taken from the disks: when one more disk
//! may be harmed, and when the guarantees allow a cell to wait for an operator.

use crate::machine::Machine;
use crate::wire::{machine_of, node};
use ironfield_core_host::SegmentId;
use ironfield_core_host::inspect::{DiskState, Incarnation, Log, Members, Position};
use ironfield_protocol::{GroupId, MatchId, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// The state of every host's disk at one moment, as a start would find it.
pub struct Census<'a> {
    hosts: &'a [Machine],
    disks: Vec<DiskState>,
    /// Each group's members, by the most up-to-date log on any disk.
    pub groups: BTreeMap<GroupId, Members>,
}

impl<'a> Census<'a> {
    pub fn take(hosts: &'a [Machine]) -> Census<'a> {
        let disks: Vec<_> =
            hosts.iter().map(|host| DiskState::from(host.disk.read_log())).collect();
        // A group that never got further than a host which is now lost cannot be missed.
        let logs = disks.iter().zip(hosts).flat_map(|(disk, host)| {
            disk.intact_logs
                .iter()
                .filter(|(_, log)| !host.is_lost() || log.last() > Position::BOOTSTRAP)
        });
        let mut logs: Vec<_> = logs.collect();
        logs.sort_by_key(|(_, log)| (log.last(), log.hard_state.commit));
        // The key group exists from the moment that a register names it.
        let key_groups = disks.iter().filter_map(|disk| disk.register.key_group.clone());
        let mut groups: BTreeMap<_, _> = key_groups.map(|it| (it.id, it.founders)).collect();
        groups.extend(logs.into_iter().map(|(&id, log)| (id, log.possible_members())));
        let is_over = |id, disk: &DiskState| {
            disk.disbanded.contains(&id) || disk.register.sealed.contains(&id)
        };
        groups.retain(|&id, _| !disks.iter().any(|disk| is_over(id, disk)));
        Census { hosts, disks, groups }
    }

    /// Leaves out the logs of lost hosts, and so the groups of which only they have one. Such a log may be
    /// of a later term than the one that its group has gone on from.
    pub fn write_off_lost_groups(&mut self) {
        let disks = self.disks.iter().zip(self.hosts).filter(|(_, host)| !host.is_lost());
        self.groups.retain(|id, members| {
            let logs = disks.clone().filter_map(|(disk, _)| disk.intact_logs.get(id));
            let best = logs.max_by_key(|log| (log.last(), log.hard_state.commit));
            best.map(|log| *members = log.possible_members()).is_some()
        });
    }

    /// Whether a host that can still work knows of the cell's founding.
    pub fn is_founded(&self) -> bool {
        let mut disks = self.disks.iter().zip(self.hosts).filter(|(_, host)| !host.is_lost());
        disks.any(|(disk, _)| disk.register.key_group.is_some())
    }

    /// Whether no disk has a log of the cell's latest key group.
    pub fn lacks_its_key_group(&self) -> bool {
        let named = self.disks.iter().filter_map(|disk| disk.register.key_group.as_ref());
        let latest = named.max_by_key(|it| it.generation);
        latest.is_some_and(|it| self.disks.iter().all(|d| !d.intact_logs.contains_key(&it.id)))
    }

    /// Whether a host has saved a proposal for a key group, which any host may have taken up.
    pub fn has_a_proposal(&self) -> bool {
        self.disks.iter().any(|disk| disk.has_proposal)
    }

    pub fn has_a_blank_host(&self) -> bool {
        self.disks.iter().any(|disk| disk.register.founding.is_none())
    }

    /// Whether some group has a replica on this machine, and one on another that `is_other` picks.
    pub fn shares_a_group(&self, at: usize, is_other: impl Fn(&Machine) -> bool) -> bool {
        let others = |members: &Members| {
            members.all().any(|host| host != node(at) && is_other(&self.hosts[machine_of(host)]))
        };
        self.groups.values().any(|members| members.contains(node(at)) && others(members))
    }

    /// A group that has saved something, and of which this machine is a voter with a log.
    pub fn group_that_needs(&self, at: usize) -> Option<GroupId> {
        let has_log = |id| self.log(id, node(at)).is_some_and(|it| it.last() > Position::BOOTSTRAP);
        let mut groups = self.groups.iter().filter(|(_, it)| it.voters.contains(&node(at)));
        groups.find_map(|(&id, _)| has_log(id).then_some(id))
    }

    /// Whether the working hosts agree on this machine's incarnation. Until they do, a new group may
    /// invite one that its disk has forgotten.
    pub fn is_known(&self, at: usize) -> bool {
        let latest = |disk: &DiskState| disk.register.incarnations.of(node(at));
        let mut disks = self.disks.iter().zip(self.hosts).filter(|(_, host)| !host.is_lost());
        self.hosts[at].is_lost() || disks.all(|(disk, _)| latest(disk) == latest(&self.disks[at]))
    }

    /// Whether some group still counts on a machine that is lost.
    pub fn counts_on_a_lost_host(&self) -> bool {
        self.memberships().any(|(_, host)| self.hosts[machine_of(host)].is_lost())
    }

    /// The voters that have been removed once but not yet twice, and so are still asked by surveys.
    pub fn leaving(&self) -> impl Iterator<Item = (GroupId, NodeId)> {
        self.groups.iter().filter_map(|(&group, members)| Some((group, members.leaving?)))
    }

    /// Whether this machine could go on in each of its groups with one other member's answer. It
    /// need not have heard of a group yet, so long as its invitation is still good.
    pub fn is_current(&self, at: usize) -> bool {
        let mut groups = self.memberships().filter(|&(_, host)| host == node(at));
        groups.all(|(group, host)| self.has_taken_part(group, host) || self.is_invited(group, host))
    }

    /// Names a member that lacks its copy of a group or of one of its segments, among the machines
    /// that `is_judged` picks.
    pub fn missing_copy(&self, is_judged: impl Fn(&Machine) -> bool) -> Option<String> {
        let mut judged =
            self.memberships().filter(|&(_, it)| is_judged(&self.hosts[machine_of(it)]));
        judged.find_map(|(group, host)| {
            let log = self.log(group, host).filter(|_| self.has_taken_part(group, host));
            let Some(log) = log else { return Some(format!("node {host} lacks group {group}")) };
            let mut segments =
                log.checkpoint.segments.keys().map(|&number| SegmentId { group, number });
            let disk = &self.hosts[machine_of(host)].disk;
            segments.find(|&id| !disk.has_whole(id)).map(|id| format!("node {host} lacks {id:?}"))
        })
    }

    /// Whether the room's group has no log left, or needs a segment from which none of its working members
    /// can read that room.
    ///
    /// `lost` holds such segments from one call to the next. A sealed group still needs them after it has dropped
    /// the replica whose log named them.
    pub fn has_lost_turns(&self, room: MatchId, lost: &mut BTreeSet<SegmentId>) -> bool {
        let group = room.group();
        let members = self.memberships().filter(|it| it.0 == group).map(|it| it.1);
        let mut members: Vec<_> = members.collect();
        if members.is_empty() {
            // A sealed group has no members, and any host may serve it.
            members.extend((0..self.hosts.len()).map(node));
        } else {
            lost.clear();
        }
        members.retain(|&it| !self.hosts[machine_of(it)].is_lost());
        let logs = members.iter().filter_map(|&host| self.log(group, host));
        let is_on = |host, number| self.hosts[machine_of(host)].disk.has_sound(room, number);
        let named = logs.clone().flat_map(|log| log.checkpoint.segments.keys());
        lost.extend(named.map(|&number| SegmentId { group, number }));
        lost.retain(|id| !members.iter().any(|&host| is_on(host, id.number)));
        logs.count() == 0 || !lost.is_empty()
    }

    fn memberships(&self) -> impl Iterator<Item = (GroupId, NodeId)> {
        self.groups
            .iter()
            .flat_map(|(&group, members)| members.all().map(move |host| (group, host)))
    }

    fn log(&self, group: GroupId, host: NodeId) -> Option<&Log> {
        self.disks[machine_of(host)].intact_logs.get(&group)
    }

    /// The incarnation that the host's next start would inherit, unless a later one has been seen.
    /// What only a destroyed machine saw can never supersede it.
    fn incarnation(&self, host: NodeId) -> Option<Incarnation> {
        let disks = self.disks.iter().zip(self.hosts).enumerate();
        let readable = disks.filter(|&(at, (_, it))| !it.gone || at == machine_of(host));
        let latest = readable.map(|(_, (disk, _))| disk.register.incarnations.of(host)).max();
        self.disks[machine_of(host)].proven.filter(|&own| Some(own) == latest)
    }

    fn has_taken_part(&self, group: GroupId, host: NodeId) -> bool {
        self.incarnation(host).is_some() && self.disks[machine_of(host)].took_part.contains(&group)
    }

    fn is_invited(&self, group: GroupId, host: NodeId) -> bool {
        let invitation = self.groups[&group].invitations[&host];
        let spent = self.disks[machine_of(host)].tombstones.get(&group).map(|it| it.at);
        self.incarnation(host) == Some(invitation.incarnation)
            && invitation.number > spent.unwrap_or_default()
    }
}
