//! What may happen to hosts and disks, and how much of it the design claims to survive.

use crate::state::{Disk, Id, Incarnation, Log, Loss, Process, Role, SEATS, State, TWIN, node};
use crate::step::require;
use crate::{Draw, Fault, Rule, Source, Spec};
use std::sync::Arc;

impl Spec {
    /// Any number of disks may forget, if some host can tell. A member that is on an old disk
    /// unnoticed must be the only one that has forgotten, and only so many hosts are on such disks.
    /// With seats, any number may be: the match must survive that, though the log cannot.
    pub(crate) fn is_within_the_assumption(&self, state: &State) -> bool {
        let losers = || state.processes.iter().filter(|it| it.loss.is_some());
        if losers().count() < 2 || self.scenario.returning.is_some() {
            return true;
        }
        let entries: Vec<_> = state.committed.iter().map(|it| it.entry).collect();
        let members = Log { commit: entries.len(), entries }.members();
        let hosts = |set: u8, host: Id| set | 1 << host;
        let lost = losers().map(|it| it.host).filter(|&host| members.contains(node(host)));
        let old = losers().filter(|it| it.loss == Some(Loss::RolledBack)).map(|it| it.host);
        let (lost, old) = (lost.fold(0, hosts), old.fold(0, hosts));
        (lost.count_ones() <= 1 || lost & old == 0) && old.count_ones() <= self.scenario.old_disks
    }

    /// The disk that `me` starts on, and what it lacks.
    fn other_disk(
        &self,
        state: &State,
        me: &Process,
        source: Source,
    ) -> Option<(Disk, Option<Loss>)> {
        let backup = || state.backups[me.slot()].as_deref().cloned();
        Some(match source {
            Source::Empty => {
                let is_in_doubt = self.keeps(Rule::BlankDiskIsInDoubt);
                (Disk { is_in_doubt, ..Disk::default() }, Some(Loss::Shown))
            }
            Source::BehindItsMarker => {
                let is_in_doubt = self.keeps(Rule::DiskBehindItsMarkerIsInDoubt);
                (Disk { is_in_doubt, ..backup()? }, Some(Loss::Shown))
            }
            Source::HeardBy(_) => (backup()?, Some(Loss::Shown)),
            Source::Old => (backup()?, Some(Loss::RolledBack)),
            Source::Copy => (me.disk.clone(), Some(Loss::RolledBack)),
            Source::Damaged => {
                let mut disk = me.disk.clone();
                require(disk.log.entries.len() > 1 && disk.lost_entry.is_none())?;
                disk.lost_entry = disk.log.entries.pop().map(|entry| entry.term);
                disk.log.commit = disk.log.commit.min(disk.log.entries.len());
                (disk, me.loss)
            }
        })
    }

    pub(crate) fn backup(&self, state: &State, id: Id) -> Option<State> {
        let (me, mut next) = (state.get(id)?, state.clone());
        next.backups[me.slot()] = Some(Arc::new(me.disk.clone()));
        Some(next)
    }

    pub(crate) fn power_cut(&self, state: &State) -> Option<State> {
        let reboot = |state, id| self.fault(&state, id, Fault::Reboot);
        (0..state.processes.len() as Id).try_fold(state.clone(), reboot)
    }

    pub(crate) fn fault(&self, state: &State, id: Id, fault: Fault) -> Option<State> {
        let mut me = state.get(id)?.clone();
        let is_ready =
            |it: &Arc<Process>| it.is_active() || !it.disk.log.exists() && it.loss.is_none();
        require(self.scenario.may_hold || state.processes.iter().all(is_ready))?;
        let mut next = State { has_committed_since_a_fault: false, ..state.clone() };
        let (slot, own) = (me.slot(), me.disk.incarnation);
        let mut successor = |last: Incarnation, draw| {
            next.draws[slot] += 1;
            let random = if draw == Draw::High { next.draws[slot] } else { -next.draws[slot] };
            Incarnation { number: last.number + 1, random }
        };
        // Each of two twins lacks what the other has promised.
        let has_twin = state.get(TWIN).is_some_and(|twin| twin.host == me.host);
        let twins_loss = me.loss.or(has_twin.then_some(Loss::RolledBack));
        let mut is_proven = fault == Fault::Restart;
        match fault {
            Fault::Restart => {}
            Fault::Reboot => {
                (me.disk.incarnation, me.loss) = (successor(own, Draw::High), twins_loss);
            }
            Fault::StartOver => {
                let latest = state.processes.iter().map(|it| it.register[slot]).max()?;
                require(latest > own)?;
                (me.disk.incarnation, me.loss) = (successor(latest, Draw::High), twins_loss);
            }
            Fault::Swap(source, draw) | Fault::Twin(source, draw) => {
                (me.disk, me.loss) = self.other_disk(state, &me, source)?;
                is_proven = source == Source::Copy && !self.keeps(Rule::MarkerIsLocked);
                if !is_proven {
                    me.disk.incarnation = successor(me.disk.incarnation, draw);
                }
                // An empty disk draws a first incarnation again.
                me.disk.incarnation.number -= u8::from(source == Source::Empty);
            }
        }
        (me.register, me.role, me.confirms) = (me.disk.register, Role::STARTED, [None; SEATS]);
        me.disk.has_taken_part &= is_proven;
        if let Fault::Swap(Source::HeardBy(witness), _) = fault {
            next.edit(witness).disk.old_disks[slot] = true;
            // It has known all along, so its earlier answers would have said so.
            next.forget_answers();
        }
        if me.disk.log.exists() && !self.keeps(Rule::SurveyAfterAnUnprovenStart) {
            let Disk { log, term, .. } = me.disk.clone();
            self.take_part(&mut me, log, term);
        }
        if let Fault::Twin(..) = fault {
            require(state.get(TWIN).is_none())?;
            next.processes.push(Arc::new(me));
        } else {
            *next.edit(id) = me;
        }
        Some(next)
    }
}
