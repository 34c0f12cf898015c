//! Carries out an operator's commands at one host. Each forgives the archive what it has no copy of by then.

use super::disk::Decision;
use super::oracle::{Debts, held_in};
use super::process::{Process, id};
use ironfield_core_archive::{Batch, Inquiry, Lookup, Name, Sightings};
use ironfield_protocol::NodeId;
use std::rc::Rc;

impl Process {
    /// Tells each host that this one reaches, and returns the decision's version.
    pub fn decide(&self, host: usize, decision: Decision) -> u64 {
        let reached = Vec::from_iter(self.all().into_iter().filter_map(|it| self.reach(it)));
        let version =
            reached.iter().map(|it| it.register().decisions[host].0 + 1).max().unwrap_or(0);
        for other in reached {
            other.machine().disk.data.register.decisions[host] = (version, decision);
        }
        version
    }

    fn not_lost(&self) -> Vec<NodeId> {
        self.all().into_iter().filter(|it| !self.lost().contains(it)).collect()
    }

    fn forgive(&self) {
        let mut held: Debts = held_in(&self.world.bucket.borrow());
        for host in self.not_lost() {
            held.extend(held_in(&self.world.machines[host.0 as usize].borrow().disk.folder));
        }
        self.world.debts.borrow_mut().retain(|debt| held.contains(debt));
    }

    pub async fn accept_loss(&self, host: usize) {
        let loss = (host as u64) << 32 ^ self.decide(host, Decision::Lost);
        self.forgive();
        let others = Vec::from_iter(self.all().into_iter().filter(|&it| it != id(host)));
        let answers = self.ask(&others, |it| it.whereabouts(&Inquiry::default())).await;
        self.core(|core, _| core.identity.accept_loss(id(host), loss, true, &answers));
        self.save_record();
        self.tell(&Vec::from_iter(answers.iter().filter(|it| it.1.is_some()).map(|it| it.0))).await;
        self.world.count("losses of an archive's host accepted");
    }

    /// Returns `None` if nothing has changed.
    pub async fn accept_archive(&self) -> Option<()> {
        let sightings = self.sightings(None).await?;
        match self.core(|core, _| core.identity.pending_move(&self.view(), &sightings)) {
            Some(as_of) => self.accept_move(as_of).await,
            None => self.accept_gaps().await,
        }
    }

    async fn sightings(&self, token: Option<u64>) -> Option<Sightings> {
        let answers =
            self.ask(&self.not_lost(), |it| it.whereabouts(&Inquiry::afresh(token))).await;
        self.core(|core, _| core.identity.sightings(answers)).ok()
    }

    async fn accept_move(&self, as_of: u64) -> Option<()> {
        if self.sightings(None).await?.prepare_move(as_of).ok()? {
            self.write_mark(self.core(|core, _| core.identity.new_mark()));
        }
        let sightings = self.sightings(self.post_token()).await?;
        self.core(|core, _| core.identity.accept_move(&sightings)).ok()?;
        self.save_record();
        self.forgive();
        self.world.count("moves of an archive accepted");
        Some(())
    }

    async fn accept_gaps(&self) -> Option<()> {
        let mut outcome = None;
        for host in self.not_lost().into_iter().filter_map(|it| self.reach(it)) {
            for name in host.core(|core, _| core.gaps.all().clone()).into_keys() {
                if let (Name::Batch { number, .. }, Lookup::Absent) = (name, host.find(name).await)
                {
                    let empty = Some(Rc::new(Batch {
                        previous: number.checked_sub(1),
                        ..Batch::default()
                    }));
                    self.forgive();
                    host.hear(&host.all(), |it| it.put(name, &empty, true)).await;
                    host.core(|core, _| core.gaps.forget(name));
                    self.world.count("gaps in a feed accepted");
                    outcome = Some(());
                }
            }
        }
        outcome
    }
}
