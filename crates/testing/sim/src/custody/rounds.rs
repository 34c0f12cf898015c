//! Drives a host's identity, as the server's `custody` does.

use super::process::{Process, id};
use crate::clock::ms;
use ironfield_core_archive::{
    Inquiry, Inscription, Look, Lookup, Name, Recalled, Rest, Round, Saved, Standing, Whereabouts,
    is_quorum,
};
use ironfield_protocol::NodeId;
use std::collections::BTreeSet;
use std::time::Duration;

impl Process {
    pub async fn keep_identifying(&self) {
        loop {
            self.identify().await;
            match self.core(|core, _| core.identity.rest()) {
                Rest { at_most, is_wakeable: true } => {
                    _ = self.world.tasks.rest(at_most, &self.round_is_due).await
                }
                Rest { at_most, .. } => self.world.tasks.sleep(at_most).await,
            }
        }
    }

    async fn identify(&self) {
        self.renew_mark().await;
        let members = self.view().keepers;
        let token =
            self.core(|core, _| core.identity.needs_token()).then(|| self.post_token()).flatten();
        let inquiry = self.core(|core, _| core.identity.inquiry(token));
        self.look();
        let answers = self.hear(&self.others(), |it| Some(it.whereabouts(&inquiry))).await;
        let mut round =
            Round { members, answers: answers.into_iter().collect(), ..Round::default() };
        if self.core(|core, _| core.identity.needs_lost()) {
            round.lost = self.lost();
        }
        if self.core(|core, _| core.identity.would_stay_empty()) && self.world.has_folders() {
            let id = self.folder_id();
            round.empty_folder = self.store().objects.is_empty().then_some(id);
        }
        self.world.lag().await;
        let (view, before) = (self.view(), self.standing());
        let inscription = self.core(|core, now| {
            if core.identity.is_founding_check_due(&view, &round) {
                core.identity.on_founding_checked();
            }
            core.conclude(now, &view, round)
        });
        if self.standing() != before {
            let (now, standing) = (self.world.tasks.now(), self.standing());
            tracing::debug!("{now:?}: host {} is {standing:?}: {:?}", self.host, self.problem());
        }
        self.world.lag().await;
        match inscription {
            Some(Inscription::Stamp) => self.begin_stamping(),
            Some(Inscription::Mark(mark)) => self.write_mark(mark),
            None => {}
        }
        self.world.lag().await;
        self.save_record();
    }

    pub fn save_record(&self) {
        self.core(|core, _| core.identity.unsaved()).into_iter().for_each(|it| self.save(it));
    }

    pub fn save(&self, saved: Saved) {
        self.machine().disk.data.recalled =
            Recalled { saved: Some(saved.clone()), unsaved_doubt: None };
        self.core(|core, _| core.identity.on_saved(saved));
    }

    pub fn post_token(&self) -> Option<u64> {
        let token = (!self.world.has_folders()).then(|| self.world.random())?;
        self.store().tokens.insert(token);
        Some(token)
    }

    pub fn whereabouts(&self, inquiry: &Inquiry) -> Whereabouts {
        if self.core(|core, _| core.identity.on_inquiry(inquiry.clone())) {
            self.look();
        }
        let sees_token = inquiry.token.is_some_and(|it| self.store().tokens.contains(&it));
        self.core(|core, _| core.identity.whereabouts(sees_token))
    }

    fn look(&self) {
        let look = if self.world.has_folders() {
            self.look_at_folder()
        } else {
            Look { mark: self.read_mark(), ..Look::default() }
        };
        self.core(|core, now| core.identity.on_look(now, Some(look)));
    }

    fn look_at_folder(&self) -> Look {
        let (mark, is_unrecorded) =
            (self.read_mark(), self.core(|core, _| core.identity.is_unrecorded()));
        let (id, machine) = (mark.is_none().then(|| self.folder_id()), &mut *self.machine());
        if self.has_inherited_stamp.get() {
            machine.lost_uncounted.extend(&machine.rolled_back);
        }
        Look {
            id,
            volume: Some((machine.is_unmounted.into(), Default::default())),
            is_new_here: is_unrecorded && machine.disk.folder.stamp.is_none(),
            is_earlier_copy: mark.is_none() && machine.disk.folder.mark.is_some(),
            has_inherited_stamp: self.has_inherited_stamp.get(),
            mark,
        }
    }

    async fn renew_mark(&self) {
        let (Standing::Confirmed(own), false) = (self.standing(), self.world.has_folders()) else {
            return;
        };
        if self.watched_batches().into_iter().any(|batch| matches!(self.get(batch), Lookup::Absent))
        {
            self.store().mark = Some(self.core(|core, _| core.identity.new_mark()));
        }
        let (latest, proof) =
            self.core(|core, _| (core.tracker.latest(), core.identity.renewal.proof()));
        let mark = self.read_mark();
        if mark.as_ref() == Some(&own) {
            self.core(|core, now| core.identity.renewal.on_mark_seen(now, latest, Duration::ZERO));
        } else if let Some(proof) =
            proof.filter(|it| mark.is_none() && self.get(it.0).found().is_some())
        {
            self.core(|core, _| core.identity.begin_watch(self.world.unix_s(), proof));
            self.save_record();
            let heard = self.tell(&self.all()).await;
            if is_quorum(&heard, &self.view().keepers, &self.lost()) {
                self.write_mark(own);
                self.world.count("marks put back in a bucket");
            }
        }
    }

    pub fn watched_batches(&self) -> BTreeSet<Name> {
        self.core(|core, now| core.watched_batches(now, self.world.unix_s()))
    }

    /// Tells these hosts what this one has recorded, and returns those that have heard.
    pub async fn tell(&self, hosts: &[NodeId]) -> Vec<NodeId> {
        let inquiry = self.core(|core, _| core.identity.inquiry(None));
        let answers = self.hear(hosts, |it| Some(it.whereabouts(&inquiry))).await;
        answers.into_iter().map(|it| it.0).collect()
    }

    /// Stands in for the host's core, which exchanges registers with the others.
    pub async fn keep_hearing_registers(&self) {
        loop {
            for other in self.others() {
                self.world.tasks.sleep(ms(1 + self.world.random() % 400)).await;
                let is_muted = self.world.tasks.now() < self.world.logs_muted_until.get();
                if let Some(other) = self.reach(other).filter(|_| !is_muted) {
                    self.hear_register(&other);
                }
            }
        }
    }

    pub fn hear_register(&self, other: &Process) {
        let theirs = other.register();
        let is_old = self.machine().disk.data.register.hear(self.host, other.host, &theirs);
        let mut checked_by = self.checked_by.borrow_mut();
        if (checked_by.insert(id(other.host)) || is_old)
            && self.core(|core, _| core.identity.on_disk_checked(&checked_by, is_old))
        {
            self.machine().disk.data.recalled.unsaved_doubt = Some(true);
            self.machine().lost_unawares.clear();
            tracing::debug!("{:?}: host {} is exposed", self.world.tasks.now(), self.host);
            self.world.count("archive folders that a witness showed to be backups");
        }
    }
}
