//! What all the threads of a shard share.

use super::Assignment;
use super::agenda::Agenda;
use super::matchmaker::{self, Attempt, Job, Ledger};
use super::progress::Progress;
use super::steering::Steering;
use crate::api::Api;
use crate::bot::Entry;
use crate::clock::{self, Timetable};
use crate::history::{History, Writing};
use crate::lock;
use crate::placement::Placement;
use crate::plan::{MatchKey, MatchPlan, Plan, Viewer};
use crate::tally::Tally;
use crossbeam_channel::{Receiver, Sender};
use ironfield_protocol::{Link, MatchId, StateHash, TurnNumber};
use rustc_hash::FxHashSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

const HOST_PATIENCE: Duration = Duration::from_secs(120);

pub struct Stage {
    pub assignment: Assignment,
    pub plan: Plan,
    pub timetable: Timetable,
    pub history: History,
    pub progress: Progress,
    pub(super) placement: Placement,
    /// This shard's own.
    pub(super) viewers: Vec<Viewer>,
    pub(super) agenda: Agenda<Attempt>,
    pub(super) ledger: Mutex<Ledger>,
    /// What the matchmaker saw. Each crowd has its own.
    pub(super) tally: Mutex<Tally>,
    api: Api,
    steering: Steering,
    /// Slots with a spectator that leaves before the end.
    visited: FxHashSet<u32>,
    /// One for each crowd. The plan bounds what can wait at them.
    doors: Vec<(Sender<Entry>, Receiver<Entry>)>,
    admitted: AtomicUsize,
    closed: AtomicBool,
}

/// How a match ended, as one of its players saw it.
#[derive(Clone, Copy)]
pub struct Finished {
    pub key: MatchKey,
    pub id: MatchId,
    pub turns: TurnNumber,
    pub link: Link,
    /// `None` from a player whose state may be wrong.
    pub hash: Option<StateHash>,
}

impl Stage {
    pub fn new(assignment: Assignment) -> anyhow::Result<(Stage, Writing)> {
        let Assignment { workload, layout, index, .. } = &assignment;
        let plan = Plan::new(workload.clone(), assignment.ramp.start_timeout_s)?;
        let mut viewers = plan.viewers();
        let placement = Placement::new(layout.clone(), &plan, &viewers);
        let brief = viewers.iter().filter(|it| it.join_s + it.stay_s < workload.duration_s);
        let visited = brief.map(|viewer| viewer.slot).collect();
        viewers.retain(|viewer| placement.of_viewer(viewer) == *index);
        viewers.shrink_to_fit();
        let api = Api::new(&assignment.access)?;
        let hosts = layout.members(layout.cell_of(*index), assignment.access.urls.len() as u32);
        let nearest = api.only((hosts.start + layout.rank(*index) % hosts.len() as u32) as usize);
        let (history, writing) =
            History::create(&assignment.history, &assignment.clock, assignment.history_files)?;
        let stage = Stage {
            timetable: Timetable::new(workload.duration_s),
            steering: Steering::new(assignment.edges, &nearest, HOST_PATIENCE)?,
            tally: Mutex::new(Tally::new(plan.slots.len())),
            doors: (0..assignment.threads).map(|_| crossbeam_channel::unbounded()).collect(),
            progress: Progress::default(),
            agenda: Agenda::new(),
            ledger: Mutex::default(),
            admitted: AtomicUsize::new(0),
            closed: AtomicBool::new(false),
            assignment,
            plan,
            history,
            placement,
            viewers,
            api,
            visited,
        };
        matchmaker::plan_first_matches(&stage);
        Ok((stage, writing))
    }

    /// Asks the hosts of the cell that `shard` is in.
    pub fn api_of(&self, shard: u32, first: u32) -> Api {
        let Assignment { layout, access, .. } = &self.assignment;
        let hosts = layout.members(layout.cell_of(shard), access.urls.len() as u32);
        self.api.among(hosts.start as usize..hosts.end as usize, first as usize)
    }

    /// Whether some client of this match may stop long before the others do.
    pub fn may_stop_early(&self, game: &MatchPlan) -> bool {
        !game.vices.is_empty() || self.visited.contains(&game.key.slot)
    }

    pub fn is_sampled(&self, key: MatchKey) -> bool {
        self.placement.is_sampled(key)
    }

    pub fn post(&self, job: Job) {
        self.agenda.post(clock::now(), Attempt::first(job));
    }

    pub fn finished(&self, finished: Finished) {
        self.post(Job::Replace(finished));
    }

    pub(super) fn admit(&self, entry: Entry) {
        let entry = Entry { pass: self.steering.steer(entry.pass, entry.recorded), ..entry };
        self.progress.bot_came();
        let door = &self.doors[self.admitted.fetch_add(1, Relaxed) % self.doors.len()];
        door.0.send(entry).expect("the stage holds the receiver too");
    }

    pub(super) fn door(&self, crowd: usize) -> Receiver<Entry> {
        self.doors[crowd].1.clone()
    }

    pub(super) fn violation(&self, key: MatchKey, what: String) {
        let counts = &mut lock(&self.tally).populations[self.plan.population_of(key.slot)];
        counts.violations.note(format!("{what}, in match {key}"));
    }

    pub(super) fn close(&self) {
        self.closed.store(true, Relaxed);
        self.agenda.close();
    }

    pub(super) fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }
}
