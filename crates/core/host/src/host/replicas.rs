//! The host's replicas, and when each next needs attention.

use crate::context::Context;
use crate::group::Group;
use crate::group::sealed::{self, Sealed};
use crate::group::state::State;
use crate::leader::state::{Leader, Leading};
use crate::raft::log::Log;
use crate::recovery::damage::{Damage, Extent};
use crate::recovery::{Progress, Recovery};
use crate::workers::Workers;
use ironfield_protocol::{GroupId, Time};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::time::Duration;

const RECOVERY_EVERY: Duration = Duration::from_millis(50);

/// This host's copy of one group. Only an active replica has a Raft node, so no other can vote,
/// acknowledge or lead.
pub enum Replica {
    Recovering(Box<Recovery>),
    Active(Box<Group>),
    Sealed(Box<Sealed>),
}

struct Scheduled {
    replica: Replica,
    wake: Time,
    place_in_tick: Option<usize>,
}

/// All of a host's replicas, with their timers.
#[derive(Default)]
pub struct Replicas {
    /// This hasher has no random seed, so the order of iteration repeats from run to run.
    all: FxHashMap<GroupId, Scheduled>,
    timers: BTreeSet<(Time, GroupId)>,
    /// The replicas to tick next time, whatever their timers say.
    pub woken: BTreeSet<GroupId>,
    /// The replicas that have applied their `Disband`, and are to be dropped.
    pub disbanded: Vec<GroupId>,
    /// The sealed replicas that have done their work, and are to be dropped.
    pub finished: Vec<GroupId>,
    /// The replicas in recovery, some of which may be waiting their turn to copy a log.
    recovering: BTreeSet<GroupId>,
    pub workers: Option<Box<dyn Workers>>,
}

impl Replica {
    pub fn log(&self) -> Option<&Log> {
        match self {
            Replica::Recovering(recovery) => recovery.log(),
            Replica::Active(group) => Some(group.consensus.log()),
            Replica::Sealed(sealed) => Some(&sealed.log),
        }
    }

    /// What it has applied, unless it is recovering.
    pub fn state(&self) -> Option<&State> {
        match self {
            Replica::Recovering(_) => None,
            Replica::Active(group) => Some(&group.state),
            Replica::Sealed(sealed) => Some(&sealed.state),
        }
    }

    /// What this replica's disk has lost of its log, until recovery has repaired it.
    pub fn damage(&self) -> Option<&Damage> {
        match self {
            Replica::Recovering(recovery) => recovery.repair().damage(),
            _ => None,
        }
    }

    /// The highest term in which this replica is known to have been.
    pub fn term(&self) -> u64 {
        let logged = self.log().map_or(0, |log| log.hard_state.term);
        let running = self.active().map_or(0, |group| group.consensus.term());
        logged.max(running).max(self.damage().map_or(0, |damage| damage.extent.term))
    }

    /// Whether a complete survey has found that its group stands still until a disk returns or an operator seals it.
    pub fn has_stopped(&self, id: GroupId, cx: &Context) -> bool {
        matches!(self, Replica::Recovering(recovery) if recovery.stopped(cx).is_some())
            && cx.cell.announcement(cx.now, id).is_none()
    }

    pub fn active(&self) -> Option<&Group> {
        if let Replica::Active(group) = self { Some(group) } else { None }
    }

    pub fn sealed(&self) -> Option<&Sealed> {
        if let Replica::Sealed(sealed) = self { Some(sealed) } else { None }
    }
}

impl Replicas {
    pub fn insert(&mut self, id: GroupId, replica: Replica) {
        self.remove(id);
        if let Replica::Recovering(_) = replica {
            self.recovering.insert(id);
        }
        self.all.insert(id, Scheduled { replica, wake: Time::NEVER, place_in_tick: None });
        self.woken.insert(id);
    }

    pub fn remove(&mut self, id: GroupId) -> Option<Replica> {
        let Scheduled { replica, wake, .. } = self.all.remove(&id)?;
        self.timers.remove(&(wake, id));
        self.recovering.remove(&id);
        Some(replica)
    }

    /// Takes the replica out of its group, if it is active, and has it begin a new survey.
    pub fn recover_again(&mut self, id: GroupId, cx: &mut Context) {
        if cx.cell.is_sealed(id) {
            return;
        }
        let Some(mut replica) = self.remove(id) else { return };
        if let Replica::Active(group) = &mut replica {
            group.resign(cx);
        }
        cx.transfers.release(id);
        let recovery = Recovery::new(id, replica.log().cloned(), replica.damage().cloned(), cx);
        self.insert(id, Replica::Recovering(recovery));
    }

    /// Has each active replica survey again if its own log says that most of its voters are lost. It may have been replaced
    /// long ago, so only the other hosts' logs can show whether its group has stopped.
    pub fn survey_stranded(&mut self, cx: &mut Context) {
        if !cx.cell.register.decisions.is_any_host_lost() {
            return;
        }
        let is_stranded = |&(id, replica): &(GroupId, &Replica)| {
            let log = replica.active().map(|group| group.consensus.log());
            let log = log.filter(|_| cx.cell.announcement(cx.now, id).is_none());
            log.is_some_and(|log| {
                cx.cell.has_lost_most_of([&log.possible_members().voters, &log.committed_voters()])
            })
        };
        for id in Vec::from_iter(self.iter().filter(is_stranded).map(|(id, _)| id)) {
            cov_mark::hit!(stranded_replica_surveys_again);
            self.recover_again(id, cx);
        }
    }

    /// Like `recover_again`, for a replica whose log may have come further than its disk shows.
    pub fn recover_in_doubt(&mut self, id: GroupId, cx: &mut Context) {
        self.recover_again(id, cx);
        let Some(replica @ Replica::Recovering(_)) = self.get(id) else { return };
        let log = replica.log().cloned();
        let whole = log.as_ref().map(|log| Damage { extent: Extent::of(log), ..Damage::default() });
        let Some(mut damage) = replica.damage().cloned().or(whole) else { return };
        damage.extent.open_ended = true;
        cx.wal.remains(cx.now, id, log.as_ref(), Some(&damage));
        self.insert(id, Replica::Recovering(Recovery::new(id, log, Some(damage), cx)));
    }

    pub fn get(&self, id: GroupId) -> Option<&Replica> {
        self.all.get(&id).map(|scheduled| &scheduled.replica)
    }

    /// Returns the replica, and has it ticked next time so that it acts on whatever the caller does
    /// to it.
    pub fn wake(&mut self, id: GroupId) -> Option<&mut Replica> {
        let scheduled = self.all.get_mut(&id)?;
        self.woken.insert(id);
        Some(&mut scheduled.replica)
    }

    /// Returns the group's leader, if it is here, without waking it. Use this for work that needs
    /// no tick, such as taking an input.
    pub fn leading<'a>(&'a mut self, id: GroupId, cx: &'a mut Context) -> Option<Leading<'a>> {
        match &mut self.all.get_mut(&id)?.replica {
            Replica::Active(group) => group.leading(cx),
            _ => None,
        }
    }

    /// The same, for work that has no bearing on the rooms' sequencers. The inbox is left as it is.
    pub fn leading_aside<'a>(
        &'a mut self,
        id: GroupId,
        cx: &'a mut Context,
    ) -> Option<Leading<'a>> {
        match &mut self.all.get_mut(&id)?.replica {
            Replica::Active(group) => group.leading_aside(cx),
            _ => None,
        }
    }

    /// The leader alone, with its inbox left as it is.
    pub fn leader(&mut self, id: GroupId) -> Option<&mut Leader> {
        match &mut self.all.get_mut(&id)?.replica {
            Replica::Active(group) => group.leader_mut(),
            _ => None,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (GroupId, &Replica)> {
        self.all.iter().map(|(&id, scheduled)| (id, &scheduled.replica))
    }

    pub fn active(&self) -> impl Iterator<Item = &Group> {
        self.iter().filter_map(|(_, replica)| replica.active())
    }

    /// This host's leaders, for work that needs no tick.
    pub fn leaders(&mut self) -> impl Iterator<Item = &mut Leader> {
        self.all.values_mut().filter_map(|scheduled| match &mut scheduled.replica {
            Replica::Active(group) => group.leader_mut(),
            _ => None,
        })
    }

    /// The groups led from here, with their terms.
    pub fn led(&self) -> impl Iterator<Item = (GroupId, u64)> {
        self.active().filter_map(|group| Some((group.consensus.group, group.leader()?.term)))
    }

    /// The groups that edges can read here, with their terms. A sealed one has its rank.
    pub fn served(&self) -> impl Iterator<Item = (GroupId, u64)> {
        let sealed = self.iter().filter_map(|(id, replica)| Some((id, replica.sealed()?.rank())));
        self.led().chain(sealed)
    }

    /// Visits and wakes every active replica.
    pub fn each_active(&mut self, mut visit: impl FnMut(&mut Group)) {
        for (&id, scheduled) in &mut self.all {
            if let Replica::Active(group) = &mut scheduled.replica {
                visit(group);
                self.woken.insert(id);
            }
        }
    }

    pub fn next_deadline(&self, now: Time) -> Time {
        if self.woken.is_empty() {
            self.timers.first().map_or(Time::NEVER, |timer| timer.0)
        } else {
            now
        }
    }

    /// Ticks every replica that was woken or whose timer is due.
    pub fn tick(&mut self, cx: &mut Context) {
        // Replicas whose timers are due go first, starting with the longest overdue.
        let mut due: Vec<_> =
            self.timers.iter().take_while(|timer| timer.0 <= cx.now).map(|timer| timer.1).collect();
        let mut woken = std::mem::take(&mut self.woken);
        due.iter().for_each(|id| _ = woken.remove(id));
        due.extend(woken);
        for (place, id) in due.iter().enumerate() {
            self.all.get_mut(id).into_iter().for_each(|it| it.place_in_tick = Some(place));
        }
        let mut active = Vec::from_iter(self.all.values_mut().filter_map(|it| {
            let place = it.place_in_tick.take()?;
            if let Replica::Active(group) = &mut it.replica { Some((place, group)) } else { None }
        }));
        active.sort_unstable_by_key(|it| it.0);
        let mut active = Vec::from_iter(active.into_iter().map(|it| &mut **it.1));
        Group::tick(&mut active, self.workers.as_deref(), cx);
        for id in due {
            self.finish_tick(id, cx);
        }
    }

    /// Sets a replica's timer. One that is not active is ticked first.
    fn finish_tick(&mut self, id: GroupId, cx: &mut Context) {
        let Some(scheduled) = self.all.get_mut(&id) else { return };
        let wake = match &mut scheduled.replica {
            Replica::Active(group) => {
                self.disbanded.extend(group.state.is_disbanded().then_some(id));
                group.deadline(cx)
            }
            Replica::Sealed(sealed) => {
                sealed.tick(cx);
                self.finished.extend(sealed.is_done(cx).then_some(id));
                cx.now + sealed::REVIEW_EVERY
            }
            Replica::Recovering(recovery) => match recovery.tick(cx) {
                Progress::Waiting => cx.now + RECOVERY_EVERY,
                Progress::Recovered(log) => return self.activate(id, *log, cx),
                Progress::Unwanted => {
                    if cx.wal.holds(id) {
                        cx.wal.forget(id);
                    }
                    cx.wal.tablets.forget(id);
                    cx.transfers.release(id);
                    return drop(self.remove(id));
                }
            },
        };
        if wake != scheduled.wake {
            self.timers.remove(&(std::mem::replace(&mut scheduled.wake, wake), id));
            self.timers.insert((wake, id));
        }
    }

    fn activate(&mut self, id: GroupId, log: Log, cx: &mut Context) {
        match Group::resume(id, log, cx) {
            Ok(group) => self.insert(id, Replica::Active(Box::new(group))),
            Err(unreadable) => cx.out.halt(unreadable),
        }
    }

    /// Wakes the next replica that is waiting to copy a log, now that another's transfer has
    /// finished.
    pub fn wake_next_transfer(&mut self) {
        let waiting = self.recovering.iter().find(|id| {
            matches!(self.get(**id), Some(Replica::Recovering(recovery)) if recovery.waits_for_transfer())
        });
        self.woken.extend(waiting.copied());
    }
}
