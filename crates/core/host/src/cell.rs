//! What this host knows of the other hosts in its cell.
//!
//! Each host sends every other its [`Status`] ten times a second. That knowledge may be out of
//! date, so it never decides what is saved. It only says where to place things and whom to ask.
//!
//! A host that stops sending is first *suspected* by the [`failure_detector`], which starts
//! elections. Later it is *silent*, and gets no new work. Last it is *given up*, and is replaced.

pub mod admissions;
pub mod ages;
pub mod balance;
pub mod contact;
pub mod decisions;
pub mod departures;
pub mod disk_changes;
pub mod failure_detector;
pub mod formats;
pub mod full_edges;
pub mod incarnation;
mod issued_ids;
mod issuer;
pub mod moves;
pub mod placement;
pub mod reach;
pub mod register;
mod reunions;
pub mod rifts;
pub mod sealed_holdings;
pub mod seals;
pub mod shunning;
pub mod status;
pub mod tombstones;
pub mod untraced;
mod witnesses;
mod zones;

use crate::api::call::{Health, HostView};
use crate::cell::contact::{Contact, Probe};
use crate::cell::decisions::Verdict;
use crate::cell::incarnation::Incarnation;
use crate::cell::issuer::Issuer;
use crate::cell::register::Register;
use crate::cell::shunning::Shunning;
use crate::cell::status::Status;
use crate::cell::tombstones::Tombstones;
use crate::interface::{Config, Member};
use crate::outbox::Outbox;
use crate::raft::members::Members;
use crate::wire::PeerMessage;
use ironfield_protocol::upstream::SEALED_TERM;
use ironfield_protocol::{GroupId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How often a host sends its status to the others.
pub const STATUS_EVERY: Duration = Duration::from_millis(100);

/// A host is silent once no status has come from it for this long and a round trip.
pub const SILENT_AFTER: Duration = Duration::from_millis(450);

/// A leader or a sealed replica announces itself every second, so one that runs is heard within this time.
pub const ANNOUNCED_WITHIN: Duration = Duration::from_secs(2);

/// A host must have been well for this long before it is given work, since it may fail again.
pub const SETTLED_AFTER: Duration = Duration::from_secs(3);

/// A running host has connected to one that has just started within this time.
const DIALLED_WITHIN: Duration = Duration::from_secs(2);

/// A host whose every round trip is this long should not lead. Edges take a host for dead after
/// about 500 ms, and a leader stops closing turns when one has waited that long to be saved.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(400);

/// A host that is slower than this may have a disk that has hung, and would hold a group up for long.
const USABLE_RESPONSE_MAX: Duration = Duration::from_secs(2);

/// A longer sync time is cut to this, so that no peer can make a multiple of it overflow.
const SYNC_TIME_MAX: Duration = Duration::from_secs(3600);

/// One host of the cell, as this host sees it.
pub struct Peer {
    pub member: Member,
    pub status: Status,
    contact: Contact,
    /// When it last showed that messages pass both ways, or else when it joined the roster.
    heard: Time,
    ever_heard: bool,
    /// When it was last silent, draining, degraded, unreached or recovering.
    last_unwell: Time,
    /// When it was last silent, or had a replica that was recovering or had no leader.
    last_unled: Time,
    last_silent: Time,
    /// The version of the order under which it was given up when it was last heard, if it was.
    heard_as_given_up: Option<u64>,
}

impl Peer {
    fn new(now: Time, member: Member) -> Peer {
        let (status, contact) = Default::default();
        let (heard, last_unwell, last_unled) = (now, now, now);
        Peer {
            member,
            status,
            contact,
            heard,
            ever_heard: false,
            last_unwell,
            last_unled,
            last_silent: now,
            heard_as_given_up: None,
        }
    }

    /// A slow link also spaces messages unevenly, so it is given longer.
    fn silent_after(&self) -> Duration {
        SILENT_AFTER + self.contact.round_trip()
    }
}

/// The cell's hosts, the last known leader of each group, and the register.
pub struct Cell {
    pub me: NodeId,
    /// A number that distinguishes this run of the process from all others.
    run: u64,
    issuer: Issuer,
    replace_after: Duration,
    /// Every host of the cell, including this one.
    hosts: BTreeMap<NodeId, Peer>,
    /// The hosts of the last roster, and those that an operator has removed.
    listed: BTreeSet<NodeId>,
    removed: BTreeSet<NodeId>,
    /// The highest known term of each group, and its leader in that term.
    leaders: BTreeMap<GroupId, (u64, NodeId, Time)>,
    /// The groups whose last leader is known to have them no longer.
    unheld: BTreeSet<GroupId>,
    pub register: Register,
    pub shunning: Shunning,
    tombstones: Tombstones,
}

impl Cell {
    pub fn new(config: &Config) -> Cell {
        Cell {
            me: config.id,
            run: config.seed,
            issuer: Issuer { cluster: config.cluster, cell: config.cell },
            replace_after: config.replace_after,
            hosts: BTreeMap::new(),
            listed: BTreeSet::new(),
            removed: BTreeSet::new(),
            leaders: BTreeMap::new(),
            unheld: BTreeSet::new(),
            register: Register::default(),
            shunning: Shunning::default(),
            tombstones: Tombstones::default(),
        }
    }

    /// Takes the hosts that the driver knows of. One that the register names stays in any case, unless
    /// it has been removed.
    pub fn set_roster(&mut self, now: Time, roster: Vec<Member>) {
        self.listed = roster.iter().map(|member| member.id).collect();
        for member in roster {
            let peer = match self.hosts.remove(&member.id) {
                Some(peer) => Peer { member, ..peer },
                None => Peer::new(now, member),
            };
            self.hosts.insert(peer.member.id, peer);
        }
        self.drop_former_hosts();
        self.add_recorded_hosts(now);
    }

    /// Takes the hosts that an operator has removed.
    pub fn set_removed(&mut self, hosts: BTreeSet<NodeId>) {
        self.removed = hosts;
        self.pass_over_removed_hosts();
    }

    /// Whether the driver or the register says that an operator has removed that host.
    fn is_removed(&self, host: NodeId) -> bool {
        self.removed.contains(&host) || self.register.departures.is_removed(host)
    }

    pub fn pass_over_removed_hosts(&mut self) {
        self.revoke_admissions();
        self.drop_former_hosts();
    }

    fn drop_former_hosts(&mut self) {
        let mut hosts = std::mem::take(&mut self.hosts);
        hosts.retain(|&host, _| {
            self.listed.contains(&host)
                || self.register.incarnations.has(host) && !self.is_removed(host)
        });
        self.hosts = hosts;
    }

    /// Shuts out every incarnation that the host has had, if it has run. Returns the one that does that.
    pub fn fence(&mut self, host: NodeId) -> Option<Incarnation> {
        let has_run = self.register.incarnations.has(host);
        let fence = has_run.then(|| self.incarnation_of(host).successor(0))?;
        self.register.incarnations.merge([(host, fence)]);
        Some(fence)
    }

    /// Counts every host that the register names as one of the cell, unless it has been removed.
    ///
    /// The roster comes from flags and a cache, and may be short. Yet some conclusions, such as that
    /// a match does not exist, are safe only once *every* host has answered.
    pub fn add_recorded_hosts(&mut self, now: Time) {
        for (host, _) in self.register.incarnations.iter() {
            if host != self.me && !self.is_removed(host) {
                self.hosts.entry(host).or_insert_with(|| Peer::new(now, Member::unknown(host)));
            }
        }
    }

    pub fn on_status(&mut self, now: Time, from: NodeId, status: Status) {
        let was_silent = self.is_silent(now, from);
        let given_up = self.is_given_up(from).then(|| self.register.decisions.version(from));
        if let Some(peer) = self.hosts.get_mut(&from) {
            peer.heard_as_given_up = given_up;
            let is_unwell = status.draining || status.degraded || status.unreached;
            if was_silent || is_unwell || status.groups_recovering > 0 {
                peer.last_unwell = now;
            }
            if was_silent || status.groups_recovering > 0 || status.groups_leaderless > 0 {
                peer.last_unled = now;
            }
            if was_silent {
                peer.last_silent = now;
            }
            (peer.status, peer.heard, peer.ever_heard) = (status, now, true);
        }
    }

    /// Returns whether the status that came with this probe counts. It counts only if its sender
    /// hears this host, so every decision treats a deaf host exactly like a dead one.
    pub fn on_probe(&mut self, now: Time, from: NodeId, probe: Probe, out: &mut Outbox) -> bool {
        let Some(peer) = self.hosts.get_mut(&from) else { return false };
        let evidence = peer.contact.on_probe(self.run, now, probe, peer.silent_after());
        if evidence.is_new {
            // The sender ignores this host until it gets an echo, so one is sent at once.
            self.send_status(now, from, out);
        } else if !evidence.hears_us {
            cov_mark::hit!(status_of_a_deaf_host_ignored);
        }
        evidence.hears_us
    }

    pub fn broadcast_status(&mut self, now: Time, out: &mut Outbox) {
        self.hosts.values_mut().for_each(|peer| peer.contact.update_round_trip());
        self.others().for_each(|host| self.send_status(now, host, out));
    }

    fn send_status(&self, now: Time, to: NodeId, out: &mut Outbox) {
        let own = self.get(self.me).filter(|own| own.ever_heard);
        if let (Some(own), Some(peer)) = (own, self.get(to)) {
            // A host that returns must learn of its removal or its rifts before it counts on this one, or it could found a group.
            let is_returning =
                self.is_deaf(now, to) || peer.ever_heard && now - peer.last_silent < SILENT_AFTER;
            let Register { departures, rifts, .. } = &self.register;
            if is_returning && (departures.requested().any(|it| it == to) || rifts.involve(to)) {
                out.peer(to, &PeerMessage::Register(Box::new(self.register.clone())));
            }
            out.peer(to, &PeerMessage::Status(own.status, peer.contact.probe(self.run, now)));
        }
    }

    /// Whether that host's messages arrive, though it does not get those of this host.
    pub fn is_deaf(&self, now: Time, host: NodeId) -> bool {
        let arrival = self.get(host).and_then(|peer| peer.contact.last_arrival());
        arrival.is_some_and(|at| now - at <= SILENT_AFTER) && self.is_silent(now, host)
    }

    /// The latest incarnation of that host that this one has heard of.
    pub fn incarnation_of(&self, host: NodeId) -> Incarnation {
        self.register.incarnations.of(host)
    }

    pub fn is_full(&self, host: NodeId) -> bool {
        self.get(host).is_some_and(|peer| peer.status.full)
    }

    /// Whether that host's disk takes no writes. Such a host reports itself both full and degraded.
    pub fn refuses_writes(&self, host: NodeId) -> bool {
        self.get(host).is_some_and(|peer| peer.status.full && peer.status.degraded)
    }

    /// Whether that host is degraded, but would serve as a last resort.
    pub fn is_merely_slow(&self, now: Time, host: NodeId) -> bool {
        self.health(now, host) == Health::Degraded
            && !self.refuses_writes(host)
            && self.response_time(host) <= USABLE_RESPONSE_MAX
    }

    /// Whether more turns would fill disks that this group cannot do without. Those could then never
    /// free themselves, since that takes a log which can still be written.
    pub fn is_out_of_room(&self, now: Time, members: &Members) -> bool {
        let is_out = |host: &NodeId| self.get(*host).is_some_and(|peer| peer.status.out_of_room);
        let has_room = |host: &&NodeId| !is_out(host) && !self.is_silent(now, **host);
        members.voters.iter().any(is_out)
            && members.voters.iter().filter(has_room).count() < members.majority()
    }

    /// Whether that host is up, and edges can reach it.
    pub fn can_lead(&self, now: Time, host: NodeId) -> bool {
        self.health(now, host) == Health::Up && !self.is_unreached(host)
    }

    pub fn is_unreached(&self, host: NodeId) -> bool {
        self.get(host).is_some_and(|peer| peer.status.unreached)
    }

    pub fn avoids_leading(&self, host: NodeId) -> bool {
        self.get(host).is_some_and(|peer| peer.status.avoid_leading)
            || self.shunning.is_shunned(host)
    }

    pub fn sync_time(&self, host: NodeId) -> Duration {
        let reported = self.get(host).map_or(Duration::ZERO, |peer| peer.status.sync_time);
        reported.min(SYNC_TIME_MAX)
    }

    /// How long that host takes to save something that this host sends it, and to say so.
    pub fn response_time(&self, host: NodeId) -> Duration {
        self.round_trip(host) + self.sync_time(host)
    }

    pub fn round_trip(&self, host: NodeId) -> Duration {
        self.get(host).map_or(Duration::ZERO, |peer| peer.contact.round_trip())
    }

    fn others_heard(&self, now: Time) -> impl Iterator<Item = &Peer> {
        let heard = self.others().filter(move |&host| !self.is_silent(now, host));
        heard.filter_map(|host| self.get(host))
    }

    pub fn least_round_trip(&self, now: Time) -> Duration {
        self.others_heard(now).map(|peer| peer.contact.round_trip()).min().unwrap_or_default()
    }

    /// Whether this host's own network is slow. A round trip does not say which end is at fault, so
    /// it is only if every round trip from here is long, and another host has a much shorter one.
    pub fn has_slow_network(&self, now: Time) -> bool {
        let ours = self.least_round_trip(now);
        ours >= SLOW_ROUND_TRIP
            && self.others_heard(now).any(|peer| peer.status.least_round_trip < ours / 2)
    }

    /// The response time of the quickest majority of these voters, or zero if no majority is heard.
    pub fn quorum_response_time(&self, now: Time, members: &Members) -> Duration {
        let heard = members.voters.iter().filter(|&&host| !self.is_silent(now, host));
        let times = heard.map(|&host| self.response_time(host));
        let is_met_by_a_majority = |&time: &Duration| {
            times.clone().filter(|&other| other <= time).count() >= members.majority()
        };
        times.clone().filter(is_met_by_a_majority).min().unwrap_or_default()
    }

    pub fn note_leader(&mut self, now: Time, group: GroupId, term: u64, leader: NodeId) {
        if self.tombstones.contains(group) {
            return;
        }
        let known = self.leaders.entry(group).or_insert((term, leader, now));
        // A sealed replica that has gone gives way to one that knows less.
        let is_abandoned = term > SEALED_TERM && now - known.2 >= ANNOUNCED_WITHIN;
        if is_abandoned || (term, leader) >= (known.0, known.1) {
            *known = (term, leader, now);
            self.unheld.remove(&group);
        }
    }

    /// Records that a group has been disbanded. Returns false if that was known already.
    pub fn note_disbanded(&mut self, group: GroupId) -> bool {
        self.leaders.remove(&group);
        self.unheld.remove(&group);
        self.tombstones.insert(group)
    }

    pub fn tombstones(&self) -> &Tombstones {
        &self.tombstones
    }

    /// The last host known to lead this group, whatever has become of it.
    pub fn last_leader(&self, group: GroupId) -> Option<NodeId> {
        self.leaders.get(&group).map(|known| known.1)
    }

    /// The same, unless an operator has written that host or the group off, or the host is `asking` for
    /// a group that it may have forgotten.
    pub fn possible_holder(&self, group: GroupId, asking: NodeId) -> Option<NodeId> {
        let has_forgotten = |host| {
            host == asking && (self.stands_by(group) || !self.register.untraced.losses.is_empty())
        };
        self.last_leader(group)
            .filter(|&host| !self.unheld.contains(&group) && !has_forgotten(host))
    }

    /// Notes the groups whose last leader has been written off. That outlasts its return with a new disk.
    pub fn note_unheld_groups(&mut self) {
        for (&group, &(_, leader, _)) in &self.leaders {
            if self.is_lost(leader)
                || self.is_removed(leader)
                || self.register.untraced.given_up.contains(&group)
            {
                self.unheld.insert(group);
            }
        }
    }

    /// Whether the cell has been founded, and its key group has got as far as electing a leader.
    pub fn has_seen_its_key_group_led(&self) -> bool {
        self.register.key_group_id().is_some_and(|id| self.last_leader(id).is_some())
    }

    /// The highest term in which a host is known to have led this group, or 0.
    pub fn last_term(&self, group: GroupId) -> u64 {
        self.leaders.get(&group).map_or(0, |known| known.0)
    }

    pub fn broadcast(&self, out: &mut Outbox, message: &PeerMessage) {
        self.others().for_each(|peer| out.peer(peer, message));
    }

    pub fn hosts(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        self.hosts.iter().map(|(&id, peer)| (id, peer))
    }

    /// The hosts whose loss no operator has accepted, lowest first.
    pub fn hosts_not_lost(&self) -> impl Iterator<Item = NodeId> {
        self.hosts.keys().copied().filter(|&host| !self.is_lost(host))
    }

    pub fn get(&self, host: NodeId) -> Option<&Peer> {
        self.hosts.get(&host)
    }

    pub fn get_mut(&mut self, host: NodeId) -> Option<&mut Peer> {
        self.hosts.get_mut(&host)
    }

    pub fn others(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.hosts.keys().copied().filter(|&host| host != self.me)
    }

    /// Whether that host has not lately shown that messages pass both ways.
    pub fn is_silent(&self, now: Time, host: NodeId) -> bool {
        self.get(host).is_none_or(|peer| !peer.ever_heard || now - peer.heard > peer.silent_after())
    }

    /// Whether that host has been heard lately, or has not yet had the time to be heard.
    pub fn may_be_alive(&self, now: Time, host: NodeId) -> bool {
        self.get(host).is_some_and(|peer| now - peer.heard <= peer.silent_after())
    }

    /// Whether that host seems well, or may be running without having got through to this one yet. A
    /// host answers a survey only once its disk has taken a write, so a degraded one may never.
    pub fn is_about_to_answer(&self, now: Time, host: NodeId) -> bool {
        self.get(host).is_some_and(|peer| match peer.ever_heard {
            true => self.may_be_alive(now, host) && !peer.status.degraded,
            false => now - peer.heard <= DIALLED_WITHIN,
        })
    }

    /// Whether this host hears from any other.
    pub fn is_connected(&self, now: Time) -> bool {
        self.others().any(|host| !self.is_silent(now, host))
    }

    pub fn health(&self, now: Time, host: NodeId) -> Health {
        let Some(peer) = self.get(host) else { return Health::GivenUp };
        if self.is_given_up(host) || now - peer.heard > self.replace_after {
            Health::GivenUp
        } else if self.is_silent(now, host) {
            Health::Silent
        } else if peer.status.disk_dead {
            cov_mark::hit!(disk_declared_dead);
            Health::GivenUp
        } else if peer.status.draining {
            Health::Draining
        } else if peer.status.degraded {
            Health::Degraded
        } else {
            Health::Up
        }
    }

    /// Whether that host is well, and has been for [`SETTLED_AFTER`].
    pub fn is_settled(&self, now: Time, host: NodeId) -> bool {
        let calm = self.get(host).is_some_and(|peer| now - peer.last_unwell >= SETTLED_AFTER);
        calm && self.health(now, host) == Health::Up
    }

    /// Whether that host is heard, and each of its replicas has had a leader for this long.
    pub fn has_led_replicas_only(&self, now: Time, host: NodeId, for_at_least: Duration) -> bool {
        let calm = self.get(host).is_some_and(|peer| now - peer.last_unled >= for_at_least);
        calm && !self.is_silent(now, host)
    }

    /// Whether every replica in the cell has had a leader for a while, but for those of lost hosts.
    pub fn has_led_replicas_everywhere(&self, now: Time) -> bool {
        self.hosts_not_lost().all(|host| self.has_led_replicas_only(now, host, SETTLED_AFTER))
    }

    /// Whether every group of the cell must by now have been heard of. One host may have been given
    /// up. With two, and a third that has lost its disk, a whole group could be out of sight.
    pub fn knows_every_group(&self, now: Time) -> bool {
        let mut doubtful = self.hosts().filter(|&(host, peer)| {
            !self.is_settled(now, host) || peer.status.groups_leaderless > 0
        });
        doubtful.next().is_none_or(|(host, _)| self.health(now, host) == Health::GivenUp)
            && doubtful.next().is_none()
    }

    pub fn is_given_up(&self, host: NodeId) -> bool {
        self.register.decisions.verdict(host) != Verdict::InService
            || self.register.departures.is_removed(host)
    }

    pub fn is_lost(&self, host: NodeId) -> bool {
        self.register.decisions.verdict(host) == Verdict::Lost
    }

    pub fn views(&self, now: Time) -> Vec<HostView> {
        let view = |(id, peer): (NodeId, &Peer)| {
            let Status { rooms_led, rooms_held, groups_recovering, out_of_room, .. } = peer.status;
            let health = match self.health(now, id) {
                Health::Up if !self.can_lead(now, id) => Health::Degraded,
                health => health,
            };
            let heard = !self.is_silent(now, id);
            let deaf = self.is_deaf(now, id);
            let (lost, has_run) = (self.is_lost(id), self.register.incarnations.has(id));
            // It gets no replica while it is given up. Two later orders may have taken it back in between.
            let version = self.register.decisions.version(id);
            let has_stayed_out = peer.heard_as_given_up.is_some_and(|it| version.abs_diff(it) <= 1);
            let vacated = self.is_given_up(id) && has_stayed_out && peer.status.holds_nothing;
            HostView {
                id,
                deaf,
                out_of_room,
                health,
                heard,
                lost,
                has_run,
                vacated,
                partners_given_up: peer.status.partners_given_up,
                rooms_led,
                rooms_held,
                groups_recovering,
                silent_for: now - peer.heard,
                is_stranger: !peer.ever_heard,
            }
        };
        self.hosts().map(view).collect()
    }
}
