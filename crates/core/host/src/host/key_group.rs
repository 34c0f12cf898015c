//! Founding the cell and its key group, which holds the idempotency keys.
//!
//! A second key group would forget the first one's keys, and a wiped host looks exactly like a new
//! one. So no majority is enough: a key group is founded only when *every* host says that it holds
//! none. The register records the result. The same rule founds a new cell, and replaces a key group
//! that every disk has lost. A new cell that lacks a host needs an operator's `init`.

use crate::api::call::{Refusal, Reply};
use crate::cell::STATUS_EVERY;
use crate::cell::register::{KeyGroup, Register};
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::storage::doubt::Loss;
use crate::wire::PeerMessage;
use ironfield_protocol::{FoundingId, GroupId, NodeId};
use rustc_hash::FxBuildHasher;
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::time::Duration;

/// How long all hosts must have said that they lack the key group before it is replaced. A host with
/// an empty disk learns who its peers are within about a second.
const KEY_GROUP_LOST_AFTER: Duration = Duration::from_secs(5);

impl Host {
    /// The group that calls about keys go to.
    ///
    /// Even looking a key up is a write to that group's log. If most of its disks refuse writes,
    /// the caller is told so now, instead of after a timeout.
    pub(super) fn key_group_for_calls(&self) -> Result<GroupId, Refusal> {
        let cell = &self.cx.cell;
        let id = cell.register.key_group_id().filter(|&id| !cell.is_sealed(id));
        let lacks_keys =
            cell.hosts().any(|(host, it)| it.status.has_sealed_keys && !cell.is_lost(host));
        let id = id.filter(|_| !lacks_keys).ok_or(Refusal::Unavailable)?;
        if let Some(group) = self.replicas.get(id).and_then(Replica::active) {
            let members = &group.consensus.members;
            let refusing = members.voters.iter().filter(|&&host| cell.refuses_writes(host));
            if refusing.count() >= members.majority() {
                return Err(Refusal::Full);
            }
        }
        Ok(id)
    }

    /// This host's vote for founding a key group, or `None` if it holds one. The vote is a digest of
    /// the hosts and decisions that it knows and of the key group that it misses, so that votes are equal only
    /// among hosts that mean the same thing.
    pub(super) fn founding_vote(&self) -> Option<u64> {
        let cell = &self.cx.cell;
        let missed = cell.register.key_group_id();
        let holds_it =
            missed.and_then(|id| self.replicas.get(id)).is_some_and(|it| it.sealed().is_none());
        let hosts: Vec<_> = cell.hosts_not_lost().collect();
        (!holds_it && self.cx.wal.notes.proposal().is_none())
            .then(|| FxBuildHasher.hash_one((hosts, cell.register.decisions.count(), missed)))
    }

    /// Whether all these hosts are heard, and vote as this one does.
    fn is_unanimous(&self, mut hosts: impl Iterator<Item = NodeId>) -> bool {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let vote_of =
            |host| cell.get(host).filter(|_| !cell.is_silent(now, host))?.status.founding_vote;
        self.founding_vote().is_some_and(|vote| hosts.all(|host| vote_of(host) == Some(vote)))
    }

    pub(super) fn hears_all_votes(&self) -> bool {
        self.is_key_group_sealed() && self.is_unanimous(self.cx.cell.hosts_not_lost())
    }

    /// Whether a host that votes as this one does says that all do. This one may not reach them all.
    fn is_told_of_unanimity(&self) -> bool {
        let cell = &self.cx.cell;
        let says_so = |host| cell.get(host).is_some_and(|it| it.status.hears_all_votes);
        cell.others().any(|host| says_so(host) && self.is_unanimous([host].into_iter()))
    }

    /// A blank disk counts only in a cell that has been founded. After an accepted loss a host that
    /// nobody knows to have run is taken for a new one, unless all who would know have lost the register.
    /// So is the successor of a host that was shown to hold nothing when it was removed.
    pub(super) fn may_have_erased_the_key_group(&self) -> bool {
        let Register { founding, decisions, key_group, departures, .. } = &self.cx.cell.register;
        let removal = departures.removal(self.cx.me());
        let is_successor =
            removal.is_some_and(|it| it.is_reused && it.last_proven == Some(it.version));
        self.cx.wal.doubt().is_some_and(|doubt| {
            let has_run = doubt.since.contains(&self.cx.wal.notes.owned_up());
            let is_new = !has_run && decisions.is_any_host_lost() && key_group.is_some()
                || is_successor && doubt.loss == Loss::Unconfirmed;
            doubt.is_damage || founding.is_some() && !is_new
        })
    }

    fn disks_in_doubt(&self) -> impl Iterator<Item = NodeId> {
        let cell = &self.cx.cell;
        let in_doubt = cell.hosts().filter(|(_, peer)| peer.status.may_lack_groups);
        in_doubt.map(|(host, _)| host).filter(|&host| cell.may_have_held_groups(host))
    }

    /// Whether a group may have been erased. That takes two disks, since all that it saved is on two.
    fn may_have_been_erased(&self) -> bool {
        self.disks_in_doubt().count() >= 2
    }

    /// Whether replacing the key group takes an `init`, since it may have had keys on two disks that are erased or lost.
    /// To seal it was an operator's word already.
    fn is_worth_waiting_for(&self) -> bool {
        let Register { key_group, decisions, .. } = &self.cx.cell.register;
        let lost = decisions.ever_lost().filter(|_| key_group.is_some());
        BTreeSet::from_iter(self.disks_in_doubt().chain(lost)).len() >= 2
            && !self.is_key_group_sealed()
    }

    fn is_key_group_sealed(&self) -> bool {
        self.cx.cell.register.key_group_id().is_some_and(|id| self.cx.cell.is_sealed(id))
    }

    /// Whether the cell has no key group, and cannot found one without a missing host or an `init`.
    pub(super) fn awaits_init(&self) -> bool {
        match self.is_unanimous(self.cx.cell.hosts_not_lost()) {
            true => self.is_worth_waiting_for(),
            false => self.cx.cell.register.key_group.is_none() && self.founding_vote().is_some(),
        }
    }

    /// Has the lowest host found a key group once all have voted for that.
    pub(super) fn found_key_group_if_unanimous(&mut self) {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let have_all_voted =
            self.is_unanimous(cell.hosts_not_lost()) || self.is_told_of_unanimity();
        if !have_all_voted || self.is_worth_waiting_for() {
            self.founding.unanimous_since = None;
            return;
        }
        let since = *self.founding.unanimous_since.get_or_insert(now);
        let is_due = cell.register.founding.is_none()
            || self.is_key_group_sealed()
            || now - since >= KEY_GROUP_LOST_AFTER;
        if is_due && cell.hosts_not_lost().next() == Some(cell.me) {
            self.propose_key_group();
        }
    }

    /// Carries out `Call::Init`. The operator's word stands in for the votes of a new cell's absent
    /// hosts, and for what damaged disks cannot tell. It never replaces a key group that a silent
    /// host may hold.
    pub(super) fn init(&mut self, as_of: Option<u64>) -> Result<Reply, Refusal> {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let is_new = cell.register.key_group.is_none();
        let voters = cell.hosts_not_lost().filter(|&host| !(is_new && cell.is_silent(now, host)));
        if !self.awaits_init() {
            Err(Refusal::NoEffect("the cell is already founded".into()))
        } else if as_of.is_some_and(|it| it < cell.register.generation().into()) {
            Err(Refusal::NoEffect("the key group was lost after this command was given".into()))
        } else if !self.is_unanimous(voters) {
            Err(Refusal::Unavailable)
        } else if self.propose_key_group() {
            Ok(Reply::Done)
        } else {
            Err(Refusal::Invalid("a cell needs three hosts, of which two must be running".into()))
        }
    }

    /// Saves a proposal for a new key group. Returns false if too few hosts are well to hold one.
    fn propose_key_group(&mut self) -> bool {
        let Some(mut founders) = self.plan_group() else { return false };
        // No match's id names this group, and its id may become the cell's founding, so all of it is random.
        let id = GroupId(std::array::from_fn(|_| self.cx.rng.u8(..)));
        // Whatever erased the key group may have erased others.
        if self.cx.cell.register.founding.is_some() && self.may_have_been_erased() {
            self.cx.cell.register.untraced.losses.insert(self.cx.rng.u64(1..));
        }
        let cx = &mut self.cx;
        if cx.cell.register.founding.is_none() {
            // No host has anything of a new cell to read, so its format waits for none to adopt it.
            cx.formats.advance_to(cx.formats.within_reach(&cx.cell), &mut cx.wal, &mut cx.out);
        }
        let register = &cx.cell.register;
        founders.incarnations.merge(register.incarnations.iter());
        if let Some(lost) = register.key_group_id() {
            cov_mark::hit!(key_group_was_lost);
            tracing::error!(%lost, "no host has the idempotency keys any more; starting afresh");
        }
        let (generation, decisions_known) = (register.generation() + 1, register.decisions.count());
        let mut admissions = register.admissions.clone();
        admissions.found(founders.all().chain(register.incarnations.iter().map(|(host, _)| host)));
        let register = Register {
            admissions,
            founding: register.founding.or(Some(FoundingId(id.0))),
            key_group: Some(KeyGroup { generation, decisions_known, id, founders }),
            ..register.clone()
        };
        cx.wal.set_proposal(register);
        self.founding.proposed_in = cx.wal.newest_batch();
        true
    }

    /// Tells the peers of this host's proposal, once no restart can make it propose another.
    ///
    /// The host adopts it only when it comes back in a peer's register. So a founder that was cut
    /// off at the wrong moment is still blank, and can join the cell that was founded without it.
    pub(super) fn announce_proposal(&mut self) {
        let (cx, founding) = (&mut self.cx, &mut self.founding);
        if let Some(proposal) = cx.wal.notes.proposal()
            && cx.wal.is_logged(founding.proposed_in)
            && cx.now >= founding.next_announcement
        {
            founding.next_announcement = cx.now + STATUS_EVERY;
            cx.cell.broadcast(&mut cx.out, &PeerMessage::Register(Box::new(proposal.clone())));
        }
    }

    /// Starts this host's replica of the key group, if the register invites it.
    pub(super) fn join_key_group(&mut self) {
        if let Some(KeyGroup { id, founders, .. }) = self.cx.cell.register.key_group.clone() {
            self.accept_invitation(id, founders);
        }
    }
}
