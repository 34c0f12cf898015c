//! Drives a host's monitor, as the server's `repair` does.

use super::disk::CELL;
use super::process::{Process, id};
use crate::clock::ms;
use ironfield_core_archive::layout::Partition;
use ironfield_core_archive::{Duty, Holding, Keeper, Name, Patrol};

impl Process {
    pub async fn keep_patrolling(&self) {
        loop {
            let mut patrol = self.core(|core, _| core.begin_patrol(self.view().keepers));
            let (probe, unix_s) = (self.core(|core, _| core.monitor.probe()), self.world.unix_s());
            let answer = |it: &Process| it.core(|core, _| core.answer_probe(probe.clone(), unix_s));
            let answers = self.ask(&self.all(), answer).await.into_iter().map(|it| it.1).collect();
            self.core(|core, now| core.on_probed(now, &self.view(), &mut patrol, answers));
            self.review_gaps().await;
            let failure =
                self.check_copies(&patrol).await.is_none().then(|| "a call failed".into());
            self.core(|core, _| core.monitor.note_failure(Duty::Check, failure));
            if self.core(|core, now| core.has_passed_on_last_copies(now, &patrol))
                && self.is_in_place()
            {
                self.core(|core, _| {
                    core.identity.note_copied(patrol.stage, &patrol.keepers, &self.lost())
                });
            }
            let rest =
                self.core(|core, now| core.end_patrol(now, &self.view(), patrol, &[].into()));
            if self.world.tasks.rest(rest, &self.patrol_is_due).await {
                self.world.tasks.sleep(self.core(|core, _| core.monitor.on_woken())).await;
            }
        }
    }

    async fn check_copies(&self, patrol: &Patrol) -> Option<()> {
        let Some(mut check) = self.core(|core, now| core.begin_check(now, patrol, &[])) else {
            return Some(());
        };
        if check.is_full || !check.partitions.is_empty() {
            self.hear_news().await;
        }
        if check.is_full {
            check.partitions.extend(self.store().objects.keys().map(|&it| Partition::of(CELL, it)));
        }
        for &partition in &check.partitions {
            let shortfalls = self.core(|core, _| core.monitor.shortfalls(partition));
            self.restore_copies(check.keepers(), partition).await?;
            self.core(|core, _| core.monitor.on_restored(partition, shortfalls));
        }
        let is_in_place = self.is_in_place();
        self.core(|core, _| core.finish_check(check, is_in_place));
        Some(())
    }

    fn names_in(&self, partition: Partition) -> Option<Vec<Name>> {
        let is_in = |name: &Name| Partition::of(CELL, *name) == partition;
        (!self.is_doubted()).then(|| self.store().objects.keys().copied().filter(is_in).collect())
    }

    async fn restore_copies(&self, keepers: Vec<Keeper>, partition: Partition) -> Option<()> {
        let own = Holding::new(partition, self.names_in(partition)?);
        let (summary, hosts) = (own.summary(), Vec::from_iter(keepers.iter().map(|it| it.id)));
        let answers =
            self.ask(&hosts, |it| Some(summary.difference(&it.names_in(partition)?))).await;
        let compared = keepers.into_iter().zip(answers).map(|(keeper, (host, difference))| {
            Some((keeper, if host == id(self.host) { None } else { Some(difference??) }))
        });
        for (name, host) in own.plan(compared.collect::<Option<_>>()?) {
            let object = self.get(name).found()?;
            self.hear(&[host], |it| it.put(name, &object, false)).await.pop()?;
            self.world.count("archive copies restored");
        }
        Some(())
    }

    /// The canary, and the scrub's first sample.
    pub async fn keep_watching_folder(&self) {
        let mut expected = self.store().canary;
        while self.world.has_folders() {
            let canary = self.world.random();
            let found = self.store().canary.replace(canary);
            if expected.replace(canary) != found {
                self.core(|core, _| core.on_folder_replaced());
            }
            for _ in 0..4 {
                self.world.tasks.sleep(ms(250)).await;
                if !self.is_doubted() {
                    self.core(|core, _| core.monitor.note_sampled());
                }
            }
        }
    }
}
