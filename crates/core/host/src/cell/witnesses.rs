//! Bearing witness to new hosts, and letting them in: see [`admissions`](super::admissions).

use crate::cell::Cell;
use crate::cell::register::Register;
use crate::raft::members::REPLICAS;
use ironfield_protocol::{NodeId, Time};
use std::collections::BTreeSet;

const WITNESSES_NEEDED: usize = 2;

impl Cell {
    /// Whether that host waits to be admitted. None does until the cell is founded.
    pub fn awaits_admission(&self, host: NodeId) -> bool {
        let admissions = &self.register.admissions;
        !admissions.has(host) && !admissions.lives.is_empty()
    }

    fn has_left(&self, host: NodeId) -> bool {
        self.is_lost(host) || self.is_removed(host)
    }

    /// Whether that host may ever have been given a replica.
    pub fn may_have_held_groups(&self, host: NodeId) -> bool {
        let admissions = &self.register.admissions;
        admissions.lives.is_empty()
            || admissions.has_had(host)
            || admissions.claimants().any(|it| it == host)
    }

    /// Whether the key group may have to be replaced. A new host is not let in meanwhile, or its blank disk
    /// could be one that had keys and was wiped. But it may be needed in place of a host that has left.
    fn misses_its_key_group(&self) -> bool {
        !self.has_seen_its_key_group_led()
            && self.get(self.me).is_some_and(|me| me.status.founding_vote.is_some())
            && !self.register.admissions.lives.keys().any(|&host| self.has_left(host))
    }

    /// Makes each host that is lost or removed a new one, since this host now passes over it.
    pub fn revoke_admissions(&mut self) {
        let admissions = &self.register.admissions;
        let gone = admissions.claimants().filter(|&host| self.has_left(host));
        let next = |host| (host, (admissions.of(host).0.saturating_add(1), false));
        let lives = Vec::from_iter(gone.map(next));
        self.register.admissions.advance(lives);
    }

    /// Bears witness to each waiting host, if this one's register `is_saved`, and admits those that have
    /// enough witnesses.
    pub fn admit_hosts(&mut self, now: Time, is_saved: impl Fn(&Register) -> bool) {
        self.revoke_admissions();
        let recorded = self.register.incarnations.iter().map(|(host, _)| host);
        let is_waiting = |&host: &NodeId| self.awaits_admission(host) && !self.has_left(host);
        let waiting = Vec::from_iter(recorded.filter(is_waiting));
        let is_saved = !waiting.is_empty() && is_saved(&self.register);
        for host in waiting {
            let (life, _) = self.register.admissions.of(host);
            // The news of a removal may come after the new life that it began. That of a loss comes with it.
            let may_be_removed = life > 0
                && self.is_silent(now, host)
                && !self.register.decisions.has_ever_lost(host);
            let must_wait = may_be_removed
                || life == 0 && self.misses_its_key_group()
                || self.hears_only_across_rifts(now);
            if is_saved && !must_wait && self.register.admissions.has(self.me) {
                self.register.admissions.witnessed.insert((host, life, self.me));
            }
            if self.awaited_witnesses(host).is_empty() {
                self.register.admissions.advance([(host, (life, true))]);
            }
        }
    }

    /// The hosts that could still record `host`, if it needs more of them.
    pub fn awaited_witnesses(&self, host: NodeId) -> Vec<NodeId> {
        let admissions = &self.register.admissions;
        let (life, is_admitted) = admissions.of(host);
        let able = Vec::from_iter(admissions.admitted().filter(|&it| !self.has_left(it)));
        let (witnesses, others): (Vec<_>, Vec<_>) =
            able.iter().partition(|&&it| admissions.witnessed.contains(&(host, life, it)));
        let machines = |hosts: &[NodeId]| {
            let machine = |&host| self.get(host).map(|peer| &peer.member.machine);
            BTreeSet::from_iter(hosts.iter().map(machine)).len()
        };
        // As with replicas, hosts may share a machine only in a cell that has too few.
        let count = if machines(&able) < REPLICAS { witnesses.len() } else { machines(&witnesses) };
        if is_admitted || count >= WITNESSES_NEEDED { Vec::new() } else { others }
    }
}
