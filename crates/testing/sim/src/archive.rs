//! Drives one host's real [`Archiver`] against a simulated store.
//!
//! A write fails when the store is down. Matches often end after the
//! planned faults are over, so a host's first few jobs also meet a [`WriteFailure`] of their own.

use crate::machine::{machine_of, node};
use crate::sim::World;
use bytes::Bytes;
use fastrand::Rng;
use ironfield_core_archive::{
    Archiver, Attachment, Content, Effect, Ended, Head, Keeper, Name, RequestId, WriteId,
};
use ironfield_core_host::{Done, EvidenceKind, EvidenceTask, SnapshotTask};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{GroupId, MatchId, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// The most write failures that a host meets. Each may cost a retry, and the run has a time limit.
const WRITE_FAILURES_MAX: u32 = 2;

/// One write to the archive, or to what another host knows of it.
pub enum Write {
    /// In the simulator, a replay is just the match's framed turns.
    Object {
        id: WriteId,
        name: Name,
        content: Content<Bytes>,
    },
    Head {
        host: NodeId,
        stream: u64,
        head: Head,
    },
}

/// What the host's driver must do next.
pub enum Next {
    /// Call [`ArchiveDriver::perform`] after this long.
    Write(Duration, Write),
    /// Tell the host's core how its job went.
    Finished(Done),
}

enum Job {
    Match(MatchId),
    Snapshot(SnapshotTask),
    Evidence(EvidenceTask),
    Seals(Vec<GroupId>),
}

/// A fault that makes some writes of one kind of object fail, until a job finishes.
struct WriteFailure {
    hits: fn(Name) -> bool,
    /// Whether the object is stored and only the answer is lost.
    lands: bool,
}

pub struct ArchiveDriver {
    machine: usize,
    core: Archiver<Bytes>,
    jobs: BTreeMap<RequestId, Job>,
    write_failure: Option<WriteFailure>,
    write_failures: u32,
    rng: Rng,
}

impl ArchiveDriver {
    /// `seed` must be new at each start, since it also names the host's stream of the feed.
    pub fn new(machine: usize, seed: u64) -> ArchiveDriver {
        let core = Archiver::new(node(machine), seed);
        let (jobs, rng) = (BTreeMap::new(), Rng::with_seed(seed));
        ArchiveDriver { machine, core, jobs, write_failure: None, write_failures: 0, rng }
    }

    pub fn begin(&mut self, status: MatchStatus, turns: Bytes, world: &World) {
        self.prepare(world);
        let (room, ended) = (status.id, Ended { status, status_file: None, replay: Some(turns) });
        self.jobs.insert(self.core.archive(ended), Job::Match(room));
    }

    pub fn begin_snapshot(&mut self, task: SnapshotTask, packed: Bytes, world: &World) {
        self.prepare(world);
        let name = Name::of_snapshot(task.room, task.header.claim.turn);
        self.jobs.insert(self.core.store_one(name, packed), Job::Snapshot(task));
    }

    pub fn begin_evidence(&mut self, task: EvidenceTask, packed: Bytes, world: &World) {
        self.prepare(world);
        let attachment = match task.id.kind {
            EvidenceKind::Parts => Attachment::Parts(task.id.turn, task.id.side),
            EvidenceKind::State => Attachment::Claim(task.id.turn, task.id.side),
        };
        let name = Name::Attachment(task.room, attachment);
        self.jobs.insert(self.core.store_one(name, packed), Job::Evidence(task));
    }

    pub fn begin_seals(&mut self, groups: Vec<GroupId>, world: &World) {
        self.prepare(world);
        let request = self.core.announce_seals(world.scenario.config.cell, &groups);
        self.jobs.insert(request, Job::Seals(groups));
    }

    fn prepare(&mut self, world: &World) {
        let keeper = |at| Keeper::alone(node(at));
        self.core.set_keepers((0..world.roster()).map(keeper).collect());
        if self.write_failures < WRITE_FAILURES_MAX && self.rng.bool() {
            self.write_failures += 1;
            self.write_failure = Some(self.draw_write_failure());
        }
    }

    fn draw_write_failure(&mut self) -> WriteFailure {
        let kinds: [fn(Name) -> bool; 3] = [
            |name| matches!(name, Name::Replay(_) | Name::Snapshot(..) | Name::Attachment(..)),
            |name| matches!(name, Name::Status(_)),
            |name| matches!(name, Name::Batch { .. }),
        ];
        WriteFailure { hits: kinds[self.rng.usize(..kinds.len())], lands: self.rng.u8(..4) == 0 }
    }

    pub fn perform(&mut self, write: Write, world: &mut World) {
        match write {
            Write::Object { id, name, content } => self.write(id, name, content, world),
            Write::Head { host, stream, head } => {
                let target = machine_of(host);
                let arrives = target == self.machine || world.net.reaches(self.machine, target);
                if arrives && target != self.machine {
                    world.oracle.on_head_heard(stream, head);
                }
                self.core.on_told(host, head, arrives);
            }
        }
    }

    fn write(&mut self, id: WriteId, name: Name, content: Content<Bytes>, world: &mut World) {
        let arrives = !world.archive_down;
        let write_failure = self.write_failure.as_ref().filter(|it| (it.hits)(name));
        if arrives && write_failure.is_none_or(|write_failure| write_failure.lands) {
            world.oracle.on_archive_write(name, &content);
        }
        self.core.on_written(id, arrives && write_failure.is_none());
    }

    pub fn poll(&mut self, world: &mut World) -> Option<Next> {
        match self.core.poll()? {
            Effect::Write { write, name, content } => {
                let takes = Duration::from_millis(self.rng.u64(..30));
                Some(Next::Write(takes, Write::Object { id: write, name, content }))
            }
            Effect::Tell { host, stream, head } => {
                Some(Next::Write(Duration::from_millis(1), Write::Head { host, stream, head }))
            }
            Effect::Finished { request, is_safe } => {
                let job = self.jobs.remove(&request).expect("a request finishes once");
                self.write_failure = None;
                Some(Next::Finished(match job {
                    Job::Match(room) => {
                        if is_safe {
                            world.oracle.check_is_heard_of(room);
                        }
                        world.oracle.on_archive_verdict(room, is_safe);
                        Done::Archived { room, ok: is_safe }
                    }
                    Job::Evidence(task) => {
                        if is_safe {
                            world.oracle.on_evidence_archived(task);
                        }
                        Done::EvidenceArchived { task, ok: is_safe }
                    }
                    Job::Seals(groups) => Done::SealsAnnounced { groups, ok: is_safe },
                    Job::Snapshot(task) => Done::SnapshotArchived { task, ok: is_safe },
                }))
            }
        }
    }
}
