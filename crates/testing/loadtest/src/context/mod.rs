//! The state that all threads of a shard share: its plan, its queue of jobs, and the channels
//! through which new bots reach their threads.

mod assignment;
mod bot_spec;
mod edge_selector;
mod job;
mod job_queue;
mod progress;

pub use assignment::{Assignment, Ramp};
pub use bot_spec::{BotSpec, Visit};
pub use edge_selector::Edges;
pub use job::{Attempt, Finished, Job, RetryReason, Sampled};
pub use job_queue::JobQueue;
pub use progress::Status;

use crate::api::Api;
use crate::clock::{self, MeasuredWindow};
use crate::history::{History, WriterThread};
use crate::lock;
use crate::placement::Placement;
use crate::plan::{MatchKey, MatchPlan, Plan, Spectator};
use crate::tally::Tally;
use crossbeam_channel::{Receiver, Sender};
use edge_selector::EdgeSelector;
use ironfield_protocol::MatchId;
use job::{Jobs, KnownMatches};
use progress::Progress;
use rustc_hash::FxHashSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

const HOST_READY_TIMEOUT: Duration = Duration::from_secs(120);
/// How long after the measured time a match's end is still noted. The sampled matches end within that.
pub const ENDS_NOTED_FOR: Duration = Duration::from_secs(4);

pub struct ShardContext {
    pub assignment: Assignment,
    pub plan: Plan,
    pub window: MeasuredWindow,
    pub history: History,
    pub progress: Progress,
    pub placement: Placement,
    /// The spectators that this shard runs.
    pub spectators: Vec<Spectator>,
    pub jobs: Jobs,
    pub known_matches: Mutex<KnownMatches>,
    /// What the matchmaker's threads measured. Each thread of bots keeps a tally of its own.
    pub tally: Mutex<Tally>,
    api: Api,
    edge_selector: EdgeSelector,
    /// The slots that have a spectator who leaves before the end of the run.
    visited: FxHashSet<u32>,
    /// A channel of new bots for each thread of bots. The plan bounds how many can be waiting.
    inboxes: Vec<(Sender<BotSpec>, Receiver<BotSpec>)>,
    admitted: AtomicUsize,
    closed: AtomicBool,
}

impl ShardContext {
    pub fn new(assignment: Assignment) -> anyhow::Result<(ShardContext, WriterThread)> {
        let Assignment { workload, layout, index, .. } = &assignment;
        let plan = Plan::new(workload.clone(), assignment.ramp.start_timeout_s)?;
        let mut spectators = plan.spectators();
        let placement = Placement::new(layout.clone(), &plan, &spectators);
        let brief = spectators.iter().filter(|it| it.join_s + it.stay_s < workload.duration_s);
        let visited = brief.map(|spectator| spectator.slot).collect();
        spectators.retain(|spectator| placement.of_spectator(spectator) == *index);
        spectators.shrink_to_fit();
        let api = Api::new(&assignment.access)?;
        let hosts = layout.members(layout.cell_of(*index), assignment.access.urls.len() as u32);
        let nearest = api.only((hosts.start + layout.rank(*index) % hosts.len() as u32) as usize);
        let (history, writer) =
            History::create(&assignment.history, &assignment.clock, assignment.history_files)?;
        let context = ShardContext {
            window: MeasuredWindow::new(workload.duration_s),
            edge_selector: EdgeSelector::new(assignment.edges, &nearest, HOST_READY_TIMEOUT)?,
            tally: Mutex::new(Tally::new(plan.slots.len())),
            inboxes: (0..assignment.threads).map(|_| crossbeam_channel::unbounded()).collect(),
            progress: Progress::default(),
            jobs: Jobs::new(),
            known_matches: Mutex::default(),
            admitted: AtomicUsize::new(0),
            closed: AtomicBool::new(false),
            assignment,
            plan,
            history,
            placement,
            spectators,
            api,
            visited,
        };
        Ok((context, writer))
    }

    /// Returns a client of the hosts in the cell that `shard` is in.
    pub fn api_of(&self, shard: u32, first: u32) -> Api {
        let Assignment { layout, access, .. } = &self.assignment;
        let hosts = layout.members(layout.cell_of(shard), access.urls.len() as u32);
        self.api.among(hosts.start as usize..hosts.end as usize, first as usize)
    }

    /// Returns a client of the hosts in the slot's cell. It prefers this shard's nearest host if
    /// the shards are on different machines, and otherwise a random one.
    pub fn api_for(&self, slot: u32) -> Api {
        let Assignment { layout, index, .. } = &self.assignment;
        let first = if layout.scattered { layout.rank(*index) } else { fastrand::u32(..) };
        self.api_of(self.placement.home(slot), first)
    }

    /// Whether some client of this match may stop long before the others do.
    pub fn may_stop_early(&self, match_plan: &MatchPlan) -> bool {
        !match_plan.misbehaviours.is_empty() || self.visited.contains(&match_plan.key.slot)
    }

    pub fn is_in_own_cell(&self, id: MatchId) -> bool {
        self.edge_selector.is_in_own_cell(id)
    }

    pub fn is_sampled(&self, key: MatchKey) -> bool {
        self.placement.is_sampled(key)
    }

    pub fn label(&self, key: MatchKey) -> String {
        format!("{}-{key}", self.assignment.run)
    }

    /// Whether the match is in the cell that will be lost.
    pub fn is_doomed(&self, id: MatchId) -> bool {
        self.assignment.layout.lost_cell == Some(id.cell())
    }

    /// Has the slot's next match created, unless its players are leaving.
    pub fn enter_next(&self, key: MatchKey) {
        let now = clock::now();
        if self.plan.leaves_s(key.slot).is_none_or(|leaves_s| now < self.window.at(leaves_s)) {
            self.jobs.post(now, Attempt { since: now, ..Attempt::first(Job::Enter(key.next())) });
        }
    }

    pub fn post(&self, job: Job) {
        self.jobs.post(clock::now(), Attempt::first(job));
    }

    pub fn finished(&self, finished: Finished) {
        self.saw_end(finished.id);
        self.post(Job::Replace(finished));
    }

    /// Notes that the match must be in the results feed, unless it ended too late for the feed's readers.
    pub fn saw_end(&self, id: MatchId) {
        if clock::now() < self.window.end() + ENDS_NOTED_FOR {
            lock(&self.tally).ended.insert(id);
        }
    }

    pub fn admit(&self, mut bot_spec: BotSpec) {
        let roams = bot_spec.visit.is_none() && self.placement.roams(bot_spec.match_plan.key.slot);
        if !self.assignment.layout.anywhere {
            bot_spec.pass = self.edge_selector.select(bot_spec.pass, bot_spec.recorded, roams);
        }
        self.progress.bot_came();
        let inbox = &self.inboxes[self.admitted.fetch_add(1, Relaxed) % self.inboxes.len()];
        inbox.0.send(bot_spec).expect("the context holds the receiver too");
    }

    pub fn inbox(&self, bot_thread: usize) -> Receiver<BotSpec> {
        self.inboxes[bot_thread].1.clone()
    }

    pub fn violation(&self, key: MatchKey, what: String) {
        let counts = &mut lock(&self.tally).populations[self.plan.population_of(key.slot)];
        counts.violations.note(format!("{what}, in match {key}"));
    }

    pub fn close(&self) {
        self.closed.store(true, Relaxed);
        self.jobs.close();
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }
}
