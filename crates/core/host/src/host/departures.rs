//! How a host leaves its cell for good, and how another comes to have its id.

use crate::api::call::{DeparturesView, Health, Refusal};
use crate::cell::SETTLED_AFTER;
use crate::cell::decisions::Verdict;
use crate::cell::departures::Removal;
use crate::cell::incarnation::Incarnation;
use crate::cell::register::Register;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::storage::doubt::Loss;
use ironfield_protocol::NodeId;
use ironfield_protocol::format::Needs;
use std::collections::BTreeSet;

impl Host {
    /// Whether this host has learnt that its disk is no longer one of the cell's. It then does nothing more,
    /// and its process must stop.
    pub fn is_removed(&self) -> bool {
        self.is_removed
    }

    /// Records the removal of another host, which the caller has shown to be safe as of `version`.
    pub(super) fn remove(
        &mut self,
        host: NodeId,
        was_lost: bool,
        version: u64,
    ) -> Result<(), Refusal> {
        let cell = &mut self.cx.cell;
        // A host learns of its own removal from the register, and so never stops for one that was refused.
        if host == cell.me || cell.register.departures.is_removed(host) {
            return Err(Refusal::NoEffect(format!("host {host} is already removed")));
        }
        if version < cell.register.decisions.version(host) {
            return Err(Refusal::Invalid(format!("a later command about host {host} came first")));
        }
        // It has returned since the caller looked, and may have been given groups.
        if !cell.is_silent(self.cx.now, host) && !cell.is_given_up(host) {
            return Err(Refusal::Invalid(format!("host {host} is running again; stop it first")));
        }
        let fence = cell.fence(host).unwrap_or_default();
        let earlier = cell.register.departures.removal(host).and_then(|it| it.last_proven);
        let last_proven = if was_lost { earlier } else { Some(version) };
        let removal = Removal { version, is_reused: false, last_proven, fence };
        cell.register.departures.note_removal(host, removal);
        cell.pass_over_removed_hosts();
        Ok(())
    }

    /// Whether `other` shows that this disk's host was removed after the disk had joined the cell. One that was
    /// taken for lost is let in again, since it may have the last copy of something.
    pub(super) fn is_removed_by(&self, other: &Register) -> bool {
        let (me, own) = (self.cx.me(), &self.cx.cell.register);
        let known = own.departures.removal(me).map(|it| it.version);
        let is_news = |it: Removal| it.last_proven > known;
        own.key_group.is_some() && other.departures.removal(me).is_some_and(is_news)
    }

    /// Joins under this host's id, if that is a removed host's.
    ///
    /// The cell has stopped counting on the removed disk, so one that `is_blank` has lost nothing that the cell
    /// still had. But an old log may name the id, and this host owns up to having forgotten any such group.
    pub(super) fn reuse_id(&mut self, is_blank: bool) {
        let (me, cx) = (self.cx.me(), &mut self.cx);
        let Register { departures, decisions, .. } = &mut cx.cell.register;
        let Some(removal) = departures.removal(me).filter(|it| !it.is_reused) else { return };
        cov_mark::hit!(id_of_a_removed_host_reused);
        departures.note_removal(me, Removal { is_reused: true, ..removal });
        let verdict = if is_blank { Verdict::InService } else { Verdict::GivenUp };
        decisions.decide_after(removal.version.max(decisions.version(me)), me, verdict);
        if is_blank && self.replicas.iter().next().is_none() {
            cx.wal.begin_anew(removal.fence);
        }
    }

    /// Records with which of the hosts that are given up this one has no group left. Should this host die too,
    /// neither then stands in the way of the other's removal.
    pub(super) fn note_partings(&mut self) {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let is_new = self.is_admitted() && !cell.register.decisions.has_ever_lost(cell.me);
        let knows_its_groups = !self.disk_checked_by.is_empty()
            && self.cx.wal.doubt().is_none_or(|it| it.loss == Loss::Unconfirmed && is_new);
        if !knows_its_groups {
            return;
        }
        let may_name = |replica: &Replica, host| match replica {
            Replica::Sealed(sealed) => sealed.is_needed(),
            _ if replica.damage().is_some() => true,
            _ => replica.log().is_none_or(|log| log.possible_members().contains(host)),
        };

        let has_parted = |&host: &NodeId| {
            cell.health(now, host) == Health::GivenUp
                && cell.is_silent(now, host)
                && !cell.register.departures.has_left_nothing(host)
                && !self.replicas.iter().any(|(_, replica)| may_name(replica, host))
        };
        for host in Vec::from_iter(cell.others().filter(has_parted)) {
            let has_rifts = self.has_rifts();
            let Register { departures, ages, rifts, .. } = &mut self.cx.cell.register;
            departures.note_parting(self.cx.config.id, host, ages);
            if has_rifts {
                rifts.open(self.cx.config.id, host);
            }
        }
    }

    /// A host of format 3 knows no [rifts](crate::cell::rifts).
    fn has_rifts(&self) -> bool {
        Needs::<4>::met_by(self.cx.formats.in_use).is_some()
    }

    /// Notes the disks that are known to have lost data. In format 3 no copy of the register keeps that, so it is repeated.
    pub(super) fn note_lost_disks(&mut self) {
        let has_forgotten = self.cx.wal.doubt().is_some_and(|it| it.loss != Loss::Unconfirmed);
        let Register { incarnations, decisions, disk_changes, .. } = &mut self.cx.cell.register;
        for (host, incarnation) in incarnations.iter() {
            if decisions.verdict(host) == Verdict::Lost
                || host == self.cx.config.id && has_forgotten
            {
                disk_changes.note(host, incarnation);
            }
        }
    }

    /// Settles the [changes of disks](crate::cell::disk_changes) once the cell has been whole for a while since.
    pub(super) fn settle_disk_changes(&mut self) {
        self.note_lost_disks();
        let (cell, now) = (&mut self.cx.cell, self.cx.now);
        let changes = Vec::from_iter(cell.register.disk_changes.unsettled());
        if changes != self.unsettled.0 {
            self.unsettled = (changes, now);
        } else if now - self.unsettled.1 >= SETTLED_AFTER && cell.has_led_replicas_everywhere(now) {
            for (host, incarnation) in changes {
                cell.register.disk_changes.settle(host, incarnation);
            }
        }
    }

    /// Changes are settled without a host that is lost, or unknown. So all of them count again while one is silent that has
    /// never been heard, or that has saved nothing since its loss was accepted and taken back.
    fn changed_disks(&self) -> Vec<NodeId> {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let Register { decisions, ages, incarnations, disk_changes, .. } = &cell.register;
        let was_passed_over = |host| {
            let was_lost =
                decisions.has_ever_lost(host) && ages.of(host).latest().0 < incarnations.of(host);
            cell.is_silent(now, host) && (was_lost || !incarnations.has(host))
        };
        match cell.hosts_not_lost().any(was_passed_over) {
            true => disk_changes.hosts().collect(),
            false => disk_changes.unsettled().map(|it| it.0).collect(),
        }
    }

    /// Has the register say whether this host has evidence to archive, so that it is not removed once it has stopped.
    pub(super) fn declare_evidence(&mut self) {
        if let Some((has_some, names)) = &self.has_evidence {
            let (me, incarnation) = (self.cx.me(), self.cx.wal.notes.incarnation());
            self.cx.cell.register.departures.declare_evidence(me, incarnation, *has_some, names);
        }
    }

    pub(super) fn departures(&self) -> DeparturesView {
        let Register { decisions, departures, ages, incarnations, sealed_holdings, .. } =
            &self.cx.cell.register;
        let destroyed = || departures.destroyed(decisions);
        let leaving = destroyed().filter(|&it| !departures.is_removed(it));
        let partners = |host| {
            let may_share = |&(other, _): &(NodeId, Incarnation)| {
                // Without a rift, two that are both out of sight may have met again.
                let stay_apart = match self.has_rifts() {
                    true => self.cx.cell.register.rifts.is_between(host, other),
                    false => !self.cx.cell.is_silent(self.cx.now, other),
                };
                let have_parted = departures.have_parted(host, other, ages) && stay_apart;
                other != host && !departures.has_left_nothing(other) && !have_parted
            };
            (host, incarnations.iter().filter(may_share).map(|(other, _)| other).collect())
        };
        let silent = self.cx.cell.others().filter(|&it| self.cx.cell.is_silent(self.cx.now, it));
        DeparturesView {
            requested: Vec::from_iter(BTreeSet::from_iter(departures.requested().chain(leaving))),
            destroyed: destroyed().collect(),
            removed: departures.removed().collect(),
            changed_disks: self.changed_disks(),
            possible_partners: silent.filter(|_| self.is_admitted()).map(partners).collect(),
            needed_for_seals: sealed_holdings
                .needed(|it| !self.cx.cell.is_lost(it) && !departures.is_removed(it)),
            needed_for_evidence: departures.holders_of_evidence().collect(),
            evidence_names: departures
                .holders_of_evidence()
                .map(|host| (host, departures.names_of_evidence(host).into()))
                .collect(),
        }
    }
}
