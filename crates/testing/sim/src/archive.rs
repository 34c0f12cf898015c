//! Drives one host's real [`Archiver`] against simulated folders or a simulated bucket.
//!
//! A write fails when the archive is down or its host is out of reach. Matches often end after the
//! planned faults are over, so a host's first few jobs also meet a [`WriteFailure`] of their own.

use crate::events::Write;
use crate::wire::{machine_of, node};
use crate::world::World;
use bytes::Bytes;
use fastrand::Rng;
use ironfield_core_archive::{
    Archiver, Attachment, Content, Effect, Ended, Keeper, Name, RequestId, Storage, WriteId,
};
use ironfield_core_host::{Done, EvidenceKind, EvidenceTask, SnapshotTask};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::format::{Format, Needs};
use std::collections::BTreeMap;
use std::time::Duration;

/// The most write failures that a host meets. Each may cost a retry, and the run has a time limit.
const WRITE_FAILURES_MAX: u32 = 2;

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
}

/// A fault that makes some writes of one kind of object fail, until a job finishes.
struct WriteFailure {
    hits: fn(Name) -> bool,
    /// Whether it is this host's own write that fails, or the writes to the others.
    is_local: bool,
    /// A host to which writes succeed all the same.
    spared: Option<usize>,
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

/// Chooses the kind of archive for a seed. One seed in four uses a bucket, and the rest use
/// folders.
pub fn storage(seed: u64) -> Storage {
    if seed % 4 == 3 { Storage::Bucket } else { Storage::Folders }
}

impl ArchiveDriver {
    /// `seed` must be new at each start, since it also names the host's stream of the feed.
    pub fn new(machine: usize, seed: u64, world: &World) -> ArchiveDriver {
        let core = Archiver::new(node(machine), storage(world.scenario.seed), seed);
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
        let needs = Needs::met_by(Format::NEWEST).expect("this build speaks format 2");
        let name = Name::Attachment(needs, task.room, attachment);
        self.jobs.insert(self.core.store_one(name, packed), Job::Evidence(task));
    }

    fn prepare(&mut self, world: &World) {
        let keeper = |at| Keeper::alone(node(at));
        self.core.set_keepers((0..world.roster()).map(keeper).collect());
        if self.write_failures < WRITE_FAILURES_MAX && self.rng.bool() {
            self.write_failures += 1;
            self.write_failure = Some(self.draw_write_failure(world.roster()));
        }
    }

    fn draw_write_failure(&mut self, hosts: usize) -> WriteFailure {
        let kinds: [fn(Name) -> bool; 3] = [
            |name| matches!(name, Name::Replay(_) | Name::Snapshot(..) | Name::Attachment(..)),
            |name| matches!(name, Name::Status(_)),
            |name| matches!(name, Name::Batch { .. }),
        ];
        WriteFailure {
            hits: kinds[self.rng.usize(..kinds.len())],
            is_local: self.rng.u8(..3) == 0,
            spared: (self.rng.u8(..3) == 0).then(|| self.rng.usize(..hosts)),
            lands: self.rng.u8(..4) == 0,
        }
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
        let (target, is_local) = (machine_of(id.host), id.host == node(self.machine));
        let arrives = !world.archive_down && (is_local || world.net.reaches(self.machine, target));
        let write_failure = self.write_failure.as_ref().filter(|write_failure| {
            (write_failure.hits)(name)
                && write_failure.is_local == is_local
                && write_failure.spared != Some(target)
        });
        if arrives && write_failure.is_none_or(|write_failure| write_failure.lands) {
            world.oracle.on_archive_write(target, name, &content, storage(world.scenario.seed));
        }
        self.core.on_written(id, arrives && write_failure.is_none());
    }

    pub fn poll(&mut self, world: &mut World) -> Option<Next> {
        loop {
            match self.core.poll()? {
                Effect::Write { write, name, content } => {
                    let takes = Duration::from_millis(self.rng.u64(..30));
                    return Some(Next::Write(takes, Write::Object { id: write, name, content }));
                }
                Effect::Tell { host, stream, head } => {
                    return Some(Next::Write(
                        Duration::from_millis(1),
                        Write::Head { host, stream, head },
                    ));
                }
                Effect::Stored { .. } => {}
                Effect::Finished { request, is_safe } => {
                    let job = self.jobs.remove(&request).expect("a request finishes once");
                    self.write_failure = None;
                    return Some(Next::Finished(match job {
                        Job::Match(room) => {
                            if is_safe && storage(world.scenario.seed) == Storage::Bucket {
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
                        Job::Snapshot(task) => Done::SnapshotArchived { task, ok: is_safe },
                    }));
                }
            }
        }
    }
}
