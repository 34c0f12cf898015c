//! Slow work, kept off the replica thread.
//!
//! Each class of work has a thread, a priority and a budget of its own, so no class waits in
//! another's queue. Live turns come first, then players who resume, spectators, replays and repair.

mod budget;
mod fair_queue;
mod reader;
mod replay;
mod scrub;
mod watch;
mod writer;

pub use scrub::Scrubbed;

use crate::archive::{
    ArchiveJob, Archiver, CopyJob, EvidenceJob, Question, Receipt, SealsJob, SnapshotJob,
    WitnessJob,
};
use crate::mailbox::{Caller, Download, Mailbox, Message};
use crate::tuning::Tuning;
use budget::Class;
use bytes::Bytes;
use crossbeam_channel::Sender;
use fair_queue::FairQueue;
use ironfield_core_host::{
    CopyStep, Done, InArchive, IndexedBlock, Job, Recording, Refusal, SegmentId, SegmentNumber,
    SnapshotTask,
};
use ironfield_protocol::upstream::Urgency;
use ironfield_protocol::{GroupId, MatchId};
use ironfield_server_storage::segment::{self, Segments};
use reader::Reader;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Instant;
use watch::Watch;
use writer::Change;

const fn class(name: &'static str, nice: i32, mib_per_second: Option<u64>) -> Class {
    let bytes_per_second = match mib_per_second {
        Some(mib) => Some(mib << 20),
        None => None,
    };
    Class { name, nice, bytes_per_second }
}

const PLAYERS: Class = class("read-players", 3, None);
/// Writing segments has no limit on its rate, because uncompacted turns fill memory and the log
/// while it is behind.
const WRITER: Class = class("write-segments", 5, None);
/// Judging late hash reports has its own thread, because any player can cause that work. It has no
/// limit on its rate, because divergences must be flagged by a deadline.
const LATE_REPORTS: Class = class("late-reports", 6, None);
/// Reading for spectators. An hour's match is about 2 MB, so this rate lets some thirty of them
/// start from the first turn each second.
const SPECTATORS: Class = class("read-spectators", 8, Some(64));
/// Archiving is a class apart from downloads, so that a flood of downloads cannot keep ended
/// matches on the replicas.
const ARCHIVE: Class = class("archive", 10, Some(32));
/// The store's record of this disk, and the questions of held rooms, must not wait behind replays, since a round's end
/// brings thousands.
const WITNESS: Class = class("witness", 5, None);
const DOWNLOADS: Class = class("downloads", 12, Some(32));
/// Reading segments for peers takes at most a quarter of a gigabit link.
const REPAIR: Class = class("repair", 10, Some(32));
/// Live copies have a class of their own, so that packing them never delays a result.
const COPIES: Class = class("live-copies", 15, Some(32));
const SCRUB: Class = class("scrub", 19, Some(16));

type Task = Box<dyn FnOnce(&mut Reader) + Send>;

/// The queues of the job threads, which end when this is dropped. The queues are unbounded, because
/// the core limits its jobs and the handle limits downloads.
pub struct Jobs {
    players: Sender<Task>,
    late_reports: Sender<Task>,
    /// The scans that wait for the thread of late reports. Each of its tasks runs one of them.
    scans: Arc<Mutex<FairQueue<Task>>>,
    spectators: Sender<Task>,
    archive: Sender<Task>,
    witness: Sender<Task>,
    downloads: Sender<Task>,
    repair: Sender<Task>,
    copies: Sender<Task>,
    writer: Sender<Change>,
    _scrub: Sender<()>,
    pub scrubbed: Scrubbed,
    pub watch: Watch,
    /// The same, for the reads of scans alone.
    pub scan_reads: Watch,
    archiver: Archiver,
    /// The free space that a download must leave.
    reserve_bytes: u64,
}

impl Jobs {
    /// Starts the job threads. Also returns the thread that writes segments, which must end before
    /// the data directory is unlocked.
    pub fn start(
        segments: &Segments,
        scratch: &Path,
        tuning: &Tuning,
        mailbox: &Mailbox,
        archiver: Archiver,
    ) -> io::Result<(Jobs, JoinHandle<()>)> {
        let class = |class: Class| class.unless_off(tuning.budgets);
        let watch = Watch::default();
        let reader = |of| {
            reader::spawn(
                class(of),
                segments.clone(),
                scratch.into(),
                mailbox.clone(),
                watch.clone(),
            )
        };
        let (writer, thread) =
            writer::spawn(class(WRITER), segments.clone(), mailbox.clone(), watch.clone())?;
        let scrubbed = Scrubbed::default();
        let jobs = Jobs {
            players: reader(PLAYERS)?,
            late_reports: reader(LATE_REPORTS)?,
            scans: Arc::default(),
            spectators: reader(SPECTATORS)?,
            archive: reader(ARCHIVE)?,
            witness: reader(WITNESS)?,
            downloads: reader(DOWNLOADS)?,
            repair: reader(REPAIR)?,
            copies: reader(COPIES)?,
            writer,
            _scrub: scrub::spawn(SCRUB, segments.clone(), mailbox.clone(), scrubbed.clone())?,
            scrubbed,
            watch,
            scan_reads: Watch::default(),
            archiver,
            reserve_bytes: tuning.disk_reserve_bytes,
        };
        Ok((jobs, thread))
    }

    /// Queues a job of the core's on the thread of its class.
    pub fn submit(&self, job: Job) {
        match job {
            Job::WriteSegment { id, blocks } => self.change(Change::Write(id, blocks)),
            Job::InstallSegment { id, file } => self.change(Change::Install(id, file)),
            Job::DeleteSegment(id) => self.change(Change::Delete(id)),
            Job::TrimSegment { id, rooms } => self.change(Change::Trim(id, rooms)),
            Job::Read { token, room, segments, urgency } => {
                let queue = match urgency {
                    Urgency::Player => &self.players,
                    Urgency::Spectator => &self.spectators,
                };
                answer(queue, move |reader| Done::Read {
                    token,
                    blocks: reader.blocks(room, &segments).map(IndexedBlock::of_each),
                });
            }
            Job::ScanReports { token, job } => {
                let reads = self.scan_reads.clone();
                self.scan(job.room, move |reader| Done::ReportsScanned {
                    token,
                    answer: reader.scan_reports(job, &reads),
                })
            }
            Job::ExportSegment { id, to } => {
                answer(&self.repair, move |reader| Done::SegmentExported {
                    id,
                    to,
                    file: reader.export(id),
                });
            }
            Job::CheckSnapshot { token, header, packed } => {
                answer(&self.spectators, move |_| Done::SnapshotChecked {
                    token,
                    checked: ironfield_core_room::check_snapshot(&header, &packed),
                })
            }
            Job::Archive(recording) => self.archive(*recording),
            Job::Copy(group, step) => self.copy(group, *step),
            Job::ArchiveSnapshot { task, packed } => self.snapshot(task, Some(packed)),
            Job::ReadSnapshot(task) => self.snapshot(task, None),
            Job::ArchiveEvidence { task, evidence, packed } => {
                let archiver = self.archiver.clone();
                run(&self.archive, move |reader| {
                    let mailbox = reader.mailbox.clone();
                    let job = EvidenceJob { task, evidence, packed, is_stored: false, mailbox };
                    archiver(ArchiveJob::Evidence(job));
                });
            }
            Job::Witness { founding, to_store } => {
                let archiver = self.archiver.clone();
                run(&self.witness, move |reader| {
                    let mailbox = reader.mailbox.clone();
                    let job = WitnessJob { founding, to_store, held: None, mailbox };
                    archiver(ArchiveJob::Witness(job));
                });
            }
            Job::AnnounceSeals(groups) => {
                let archiver = self.archiver.clone();
                run(&self.witness, move |reader| {
                    let job =
                        SealsJob { groups, is_stored: false, mailbox: reader.mailbox.clone() };
                    archiver(ArchiveJob::AnnounceSeals(job));
                });
            }
            Job::AskArchive { room, term } => {
                let archiver = self.archiver.clone();
                run(&self.witness, move |reader| {
                    let (answer, mailbox) = (InArchive::Unknown, reader.mailbox.clone());
                    archiver(ArchiveJob::Ask(Question { room, answer, term, mailbox }));
                });
            }
        }
    }

    /// Queues the building of a replay for a caller.
    pub fn download(&self, Download { recording, caller }: Download) {
        let keep_free = self.reserve_bytes;
        run(&self.downloads, move |reader| {
            let Caller { reply, _slot } = caller;
            if !reply.is_closed() {
                reply
                    .send(
                        reader.replay_to_download(recording, keep_free).ok_or(Refusal::Unavailable),
                    )
                    .ok();
            }
        });
    }

    fn scan(&self, room: MatchId, scan: impl FnOnce(&mut Reader) -> Done + Send + 'static) {
        const UNPOISONED: &str = "no thread panics with the queue locked";
        let task = Box::new(|reader: &mut Reader| {
            let done = scan(reader);
            reader.mailbox.post(Message::Done(done));
        });
        let scans = self.scans.clone();
        scans.lock().expect(UNPOISONED).push(room, task);
        run(&self.late_reports, move |reader| {
            let next = scans.lock().expect(UNPOISONED).pop();
            let ((room, task), began) = (next.expect("each scan has a task"), Instant::now());
            task(reader);
            scans.lock().expect(UNPOISONED).charge(room, began.elapsed());
        });
    }

    fn archive(&self, recording: Recording) {
        let (archiver, queue) = (self.archiver.clone(), self.archive.clone());
        run(&self.archive, move |reader| {
            let status = Box::new(recording.status.clone());
            let receipt = Receipt::new(status.id, reader.mailbox.clone());
            if status.turns_lost {
                archiver(ArchiveJob::Store { status, replay: None, receipt });
            } else if let replay @ Some(_) = reader.replay_to_archive(recording, queue) {
                archiver(ArchiveJob::Store { status, replay, receipt });
            }
        });
    }

    fn copy(&self, group: GroupId, mut step: CopyStep) {
        let archiver = self.archiver.clone();
        run(&self.copies, move |reader| {
            let read = |room, number| {
                Some(reader.block(room, number).ok()?.map(|it| it.turns).unwrap_or_default())
            };
            match step.read_blocks(read) {
                Ok(()) => {
                    archiver(ArchiveJob::Copy(CopyJob::new(group, step, reader.mailbox.clone())))
                }
                Err(segment) => {
                    reader.mailbox.post(Message::Damaged(segment));
                    reader.mailbox.post(Message::Done(Done::Copied {
                        group,
                        ok: false,
                        found: None,
                    }));
                }
            }
        });
    }

    fn snapshot(&self, task: SnapshotTask, to_store: Option<Bytes>) {
        let archiver = self.archiver.clone();
        run(&self.archive, move |reader| {
            let mailbox = reader.mailbox.clone();
            archiver(ArchiveJob::Snapshot(SnapshotJob { task, to_store, outcome: None, mailbox }));
        });
    }

    fn change(&self, change: Change) {
        self.writer.send(change).expect("the thread runs until its queue is dropped");
    }
}

fn run(queue: &Sender<Task>, task: impl FnOnce(&mut Reader) + Send + 'static) {
    queue.send(Box::new(task)).expect("the thread runs until its queue is dropped");
}

fn answer(queue: &Sender<Task>, task: impl FnOnce(&mut Reader) -> Done + Send + 'static) {
    run(queue, |reader| {
        let done = task(reader);
        reader.mailbox.post(Message::Done(done));
    });
}

/// Converts the core's name for a segment into the storage crate's. The core does not depend on
/// that crate, so each has its own type.
fn on_disk(SegmentId { group, number }: SegmentId) -> segment::SegmentId {
    segment::SegmentId { group, term: number.term, count: number.count }
}

/// Converts the storage crate's name for a segment into the core's.
pub fn in_core(segment::SegmentId { group, term, count }: segment::SegmentId) -> SegmentId {
    SegmentId { group, number: SegmentNumber { term, count } }
}
