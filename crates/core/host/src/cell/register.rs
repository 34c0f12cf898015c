//! The facts that bind a whole cell: which cell it is, which process speaks for each host, how far
//! each disk has come, and what operators have decided.
//!
//! They cannot be kept in a Raft group, since they are needed before any group has a majority.
//! Instead every host saves the register in its log and sends it to its peers, and copies merge in
//! any order. So each fact survives as long as one disk or process that has it.

use crate::cell::admissions::Admissions;
use crate::cell::ages::Ages;
use crate::cell::decisions::{Decisions, Verdict};
use crate::cell::departures::Departures;
use crate::cell::disk_changes::DiskChanges;
use crate::cell::incarnation::{Incarnation, Incarnations};
use crate::cell::rifts::Rifts;
use crate::cell::sealed_holdings::SealedHoldings;
use crate::cell::untraced::Untraced;
use crate::group::vintage::Vintage;
use crate::raft::members::Members;
use ironfield_protocol::format::{OptionalSince, Since};
use ironfield_protocol::{FoundingId, GroupId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// One host's copy of its cell's register.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    /// This is `None` on a *blank* host, which has yet to found a cell or to hear of one.
    pub founding: Option<FoundingId>,
    pub key_group: Option<KeyGroup>,
    pub incarnations: Incarnations,
    /// An early incarnation of each host, which tells a wiped one from a new one. Copies need not agree.
    pub first_heard: BTreeMap<NodeId, Incarnation>,
    pub admissions: Admissions,
    pub decisions: Decisions,
    pub untraced: Untraced,
    pub ages: Ages,
    /// The groups that never close another turn. None ever leaves this set.
    #[serde(default, with = "Since::<2>")]
    pub sealed: BTreeSet<GroupId>,
    #[serde(default, with = "Since::<2>")]
    pub departures: Departures,
    /// The tombstones of the groups that had had a hold. Their vintages show which ids can still be denied.
    #[serde(default, with = "OptionalSince::<3>")]
    pub disbanded_after_holds: BTreeMap<GroupId, Vec<Vintage>>,
    #[serde(default, with = "OptionalSince::<3>")]
    pub sealed_holdings: SealedHoldings,
    /// Every zone that each host has been in, since a blank disk may return in another than the lost one was in.
    #[serde(default, with = "OptionalSince::<4>")]
    pub zones: BTreeMap<NodeId, BTreeSet<String>>,
    /// The groups, sealed or given up, that the results feed has an event for.
    #[serde(default, with = "OptionalSince::<4>")]
    pub announced_seals: BTreeSet<GroupId>,
    #[serde(default, with = "OptionalSince::<4>")]
    pub disk_changes: DiskChanges,
    #[serde(default, with = "OptionalSince::<4>")]
    pub rifts: Rifts,
}

/// The group that holds the cell's idempotency keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyGroup {
    /// It is 1 for the cell's first key group, and rises when that is lost and another is founded.
    pub generation: u32,
    /// How many decisions its founder knew. A second proposal of one generation can be made only
    /// after an operator has accepted the loss of the first one's founder, so it knows more.
    pub decisions_known: u64,
    pub id: GroupId,
    /// Its first members. The record invites them, so the group does not depend on its founder.
    /// Their `incarnations` are those of all the hosts that the founder knew.
    pub founders: Members,
}

impl Register {
    pub fn key_group_id(&self) -> Option<GroupId> {
        self.key_group.as_ref().map(|key_group| key_group.id)
    }

    /// The generation of the key group, or 0 if there is none.
    pub fn generation(&self) -> u32 {
        self.key_group.as_ref().map_or(0, |key_group| key_group.generation)
    }

    /// Whether the two are the registers of different cells, which must never be merged.
    pub fn is_foreign_to(&self, founding: Option<FoundingId>) -> bool {
        self.founding.zip(founding).is_some_and(|(ours, theirs)| ours != theirs)
    }

    /// Withdraws an accepted loss. If the host's machine was destroyed, this is its successor, which may serve at once.
    pub fn on_heard(&mut self, host: NodeId) {
        let is_destroyed = self.departures.destroyed(&self.decisions).any(|it| it == host);
        if is_destroyed && !self.departures.is_removed(host) {
            self.decisions.decide(host, Verdict::InService);
        }
        self.decisions.on_heard(host);
    }

    /// Notes an incarnation of that host. One that is not admitted has no replica, or its loss is known already.
    pub fn note_incarnation(&mut self, host: NodeId, incarnation: Incarnation) {
        if incarnation > self.incarnations.of(host) && self.admissions.has(host) {
            self.disk_changes.note(host, incarnation);
        }
        self.incarnations.merge([(host, incarnation)]);
    }

    /// Adds what another copy of this cell's register knows.
    pub fn merge(&mut self, other: Register) {
        self.founding = self.founding.or(other.founding);
        let rank = |it: &KeyGroup| (it.generation, it.decisions_known, it.id);
        if other.key_group.as_ref().map(rank) > self.key_group.as_ref().map(rank) {
            self.key_group = other.key_group;
        }
        for (host, incarnation) in other.incarnations.iter() {
            // A removal also ends a host's incarnation, and its admission with it.
            match other.admissions.has_had(host) && !other.admissions.has(host) {
                true => self.incarnations.merge([(host, incarnation)]),
                false => self.note_incarnation(host, incarnation),
            }
        }
        self.disk_changes.merge(other.disk_changes);
        for (host, incarnation) in other.first_heard {
            self.first_heard.entry(host).or_insert(incarnation);
        }
        self.admissions.merge(other.admissions);
        self.decisions.merge(other.decisions);
        self.untraced.merge(other.untraced);
        self.ages.merge(&other.ages);
        for (host, zones) in other.zones {
            self.zones.entry(host).or_default().extend(zones);
        }
        self.sealed.extend(other.sealed);
        self.announced_seals.extend(other.announced_seals);
        self.sealed_holdings.merge(other.sealed_holdings);
        for (group, vintages) in other.disbanded_after_holds {
            self.disbanded_after_holds.entry(group).or_insert(vintages);
        }
        self.departures.merge(other.departures);
        self.departures.tidy(&self.decisions, &self.ages);
        self.rifts.merge(other.rifts);
        self.rifts.forget(|host| self.departures.has_left_nothing(host));
    }

    /// Whether the two differ in more than their ages, which change all the time.
    pub fn differs_from(&self, other: &Register) -> bool {
        let Register {
            founding,
            key_group,
            incarnations,
            first_heard,
            admissions,
            decisions,
            untraced,
            ages: _,
            sealed,
            departures,
            disbanded_after_holds,
            sealed_holdings,
            zones,
            announced_seals,
            disk_changes,
            rifts,
        } = self;
        (departures, disbanded_after_holds) != (&other.departures, &other.disbanded_after_holds)
            || *rifts != other.rifts
            || (announced_seals, disk_changes) != (&other.announced_seals, &other.disk_changes)
            || (sealed_holdings, zones) != (&other.sealed_holdings, &other.zones)
            || (founding, key_group, incarnations, sealed)
                != (&other.founding, &other.key_group, &other.incarnations, &other.sealed)
            || (first_heard, admissions, decisions, untraced)
                != (&other.first_heard, &other.admissions, &other.decisions, &other.untraced)
    }
}
