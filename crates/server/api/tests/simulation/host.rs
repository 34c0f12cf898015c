//! One host's process: its real API and archive, and its real core on a disk in memory.

use crate::frozen_clocks::while_ticking;
use crate::network::{Wire, url_of};
use crate::store::Connection;
use crate::world::{Cell, Run, World, ms};
use ironfield_core_host::{
    BatchNumber, Block, Done, Effect, Input, Job, Marker, Member, Recording, Restored, SegmentFile,
    SegmentId,
};
use ironfield_protocol::format::Format;
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::{
    CellId, ClusterId, EdgeAddress, FoundingId, NodeId, NodeInfo, Time, frame,
};
use ironfield_server_api::{Config, CoreShare, HostConfig, Metrics, Process};
use ironfield_server_archive::{Archive, Blob, Home, Location, Store};
use ironfield_server_host::{ArchiveJob, Detached};
use ironfield_server_membership::{Membership, Registry};
use ironfield_server_net::Faults;
use ironfield_server_rpc::surroundings::LocalEdge;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::sync::mpsc;

const LINGER: Duration = ms(2000);
const REPLACE_AFTER: Duration = ms(10_000);

/// The recorder calibrates a clock of its own.
static METRICS: LazyLock<Metrics> = LazyLock::new(|| while_ticking(|| Metrics::install().unwrap()));

/// What outlasts a process. A crash loses nothing, since each write is synced at once.
#[derive(Default)]
pub struct Disk {
    batches: Vec<(BatchNumber, Vec<u8>)>,
    segments: BTreeMap<SegmentId, Vec<Block>>,
    marker: Option<Marker>,
    founding: Option<FoundingId>,
    /// The last run's files: its members, and the archive's state.
    files: Option<tempfile::TempDir>,
}

pub struct Host {
    pub run: Run,
    pub router: axum::Router,
    pub membership: Membership,
    pub core: ironfield_core_host::Host,
    disk: Disk,
    api: Detached,
    archive_jobs: mpsc::Sender<ArchiveJob>,
    roster_generation: u64,
    publish_due: Time,
}

impl Host {
    pub fn start(world: &World, cell: &Cell, run: Run, mut disk: Disk, now: Time) -> Host {
        let keys = &world.keys;
        let format_max =
            if cell.old_builds.contains(&run.node) { Format::FLOOR } else { Format::NEWEST };
        // The tasks of the last run go on, cut off from everything, so they must not share its files.
        let files = crate::world::new_folder();
        disk.files.take().inspect(|old| copy_folder(old.path(), files.path()));
        let (id, cluster, data) =
            (run.node, ClusterId::default(), disk.files.insert(files).path().to_owned());

        let me = NodeInfo { machine: format!("machine-{id}"), ..seed(world.number, id) };
        let membership = Membership::of_process(me, cluster, disk.founding, format_max, false);
        membership.restore(&data);
        for peer in cell.addresses.iter().copied().filter(|&it| it != id) {
            membership.update(|view| view.add_seed(seed(world.number, peer)));
        }

        let config = ironfield_core_host::Config {
            cluster,
            format_max,
            founding: disk.founding,
            rooms_per_group: 4,
            compact_every: ms(3000),
            linger: LINGER,
            replace_after: REPLACE_AFTER,
            ..ironfield_core_host::Config::new(id, world.number, fastrand::u64(..))
        };
        let rooms_max = config.rooms_max;
        let core = ironfield_core_host::Host::new(config, disk.restore(), now);

        let location = Location {
            archive: "ironfield://memory",
            keys: None,
            cell: world.number,
            host: id,
            scratch: data.clone(),
        };
        let store = Store::over(Arc::new(Connection(world.clone(), run)), location);
        let home = Home { cluster: cluster.to_string(), data: data.clone(), reserve_bytes: 0 };
        let archive = Arc::new(Archive::new(store, home, None));
        let ((api, handle), (archive_jobs, jobs), secrets) =
            (Detached::new().unwrap(), mpsc::channel(1024), keys.clone());
        let process = Process {
            build: "simulated",
            tls: false,
            keys: keys.clone(),
            faults: Faults::none(),
            registry: Registry::follow(membership.clone(), None, move || {
                secrets.registry_secrets()
            }),
            membership: membership.clone(),
            edge: Arc::new(EmptyEdge),
            network: Box::new(Wire(world.clone(), run)),
            scratch: data,
            background: world.background.clone(),
            host: Some(ironfield_server_api::Host { core: handle, rooms_max, archive }),
        };
        let router = ironfield_server_api::start_in_memory(Config {
            process,
            metrics: METRICS.clone(),
            admits_all: false,
            cores: CoreShare { millicores: 4000, is_own: true },
            host: Some(HostConfig {
                replace_after: REPLACE_AFTER,
                remove_after: cell.remove_after,
                cell_settings: Default::default(),
                linger: LINGER,
                archive_jobs: jobs,
            }),
        });
        Host {
            run,
            router,
            membership,
            core,
            disk,
            api,
            archive_jobs,
            roster_generation: 0,
            publish_due: now,
        }
    }

    /// A copy of the disk, which a reboot has parted from its restart marker.
    pub fn backup(&self) -> Disk {
        let Disk { batches, segments, founding, .. } = &self.disk;
        let (batches, segments) = (batches.clone(), segments.clone());
        Disk { batches, segments, founding: *founding, ..Disk::default() }
    }

    pub fn crash(self) -> Disk {
        self.disk.files.iter().for_each(|files| self.membership.save(files.path()).unwrap());
        self.disk
    }

    /// One pass of the replica thread. It returns the frames for each peer. An index into `exported` stands for a segment's file.
    pub fn step(
        &mut self,
        now: Time,
        unix: Duration,
        exported: &mut Vec<Vec<Block>>,
    ) -> Vec<(NodeId, Vec<u8>)> {
        let generation = self.membership.generation();
        if std::mem::replace(&mut self.roster_generation, generation) != generation {
            let member = |NodeInfo { id, machine, zone, .. }| match machine.is_empty() {
                true => Member::unknown(id),
                false => Member { id, machine, zone },
            };
            let view = self.membership.view();
            self.core.handle(now, Input::Removed(view.removed().collect()));
            self.core.handle(
                now,
                Input::Roster(
                    view.hosts_to_dial(self.membership.me().cell).into_iter().map(member).collect(),
                ),
            );
        }
        while let Some(input) = self.api.next_input(|it| self.disk.replay(it)) {
            self.core.handle(now, input);
        }
        self.core.set_wall_clock(now, unix);
        self.core.tick(now);
        if self.core.is_removed() {
            self.membership.on_removed();
            return Vec::new();
        }
        if let (None, Some(founding)) = (self.disk.founding, self.core.founding()) {
            self.disk.founding = Some(founding);
            self.membership.set_founding(founding);
        }
        let mut sent = Vec::new();
        for effect in Vec::from_iter(std::iter::from_fn(|| self.core.poll())) {
            match self.disk.with_blocks(effect) {
                Effect::ToPeer { to, frames, .. } => sent.push((to, frames)),
                Effect::Log { batch, bytes, marker, .. } => {
                    self.disk.batches.push((batch, bytes));
                    self.disk.marker = Some(marker);
                    self.core.handle(now, Input::Logged(batch));
                }
                Effect::Trim { before } => self.disk.batches.retain(|it| it.0 >= before),
                Effect::Job(job) => match self.api.for_archive(job, |it| self.disk.replay(it)) {
                    Ok(job) => {
                        job.into_iter().for_each(|job| drop(self.archive_jobs.try_send(job)))
                    }
                    Err(job) => self
                        .disk
                        .work(*job, exported)
                        .into_iter()
                        .for_each(|it| self.core.handle(now, Input::Done(it))),
                },
                Effect::Reply(call, reply) => self.api.reply(call, reply),
                Effect::Adopt(_) | Effect::ToEdge { .. } | Effect::CloseEdge(_) => {}
            }
        }
        if now >= self.publish_due {
            self.publish_due = now + ms(100);
            self.membership.versions().advance_to(self.core.format());
            self.core.handle(now, Input::ApiUnreachable(self.membership.is_api_unreachable()));
            self.api.publish(&self.core);
        }
        sent
    }
}

/// A host as a `--peer` flag describes it.
fn seed(cell: CellId, id: NodeId) -> NodeInfo {
    let edge =
        EdgeAddress { node: id, udp: Some(format!("node-{id}:7002")), ..EdgeAddress::default() };
    NodeInfo {
        id,
        cell,
        peer_address: Some(format!("node-{id}:7001")),
        api: Some(url_of(id)),
        edge,
        ..NodeInfo::default()
    }
}

fn copy_folder(from: &Path, to: &Path) {
    for entry in std::fs::read_dir(from).unwrap().flatten() {
        let copy = to.join(entry.file_name());
        if entry.path().is_dir() {
            std::fs::create_dir(&copy).unwrap();
            copy_folder(&entry.path(), &copy);
        } else {
            std::fs::copy(entry.path(), copy).unwrap();
        }
    }
}

impl Disk {
    fn restore(&mut self) -> Restored {
        let mut restored = Restored::default();
        restored.marker(self.marker.clone());
        for (number, bytes) in &mut self.batches {
            restored.batch(bytes);
            *number = 0;
        }
        self.segments.keys().for_each(|&segment| restored.segment(segment));
        restored
    }

    fn replay(&self, Recording { status, segments, tail }: &Recording) -> Option<Blob> {
        let mut turns = Vec::new();
        for &number in segments {
            let blocks = self.segments.get(&SegmentId { group: status.id.group(), number })?;
            turns.extend(blocks.iter().filter(|it| it.room == status.id).flat_map(|it| &it.turns));
        }
        turns.extend(tail);
        let mut replay = Replay::new(Header {
            match_id: status.id,
            label: status.label.clone(),
            spec: status.spec.clone(),
        });
        frame::each(&turns)
            .take(status.room.turns as usize)
            .for_each(|turn| replay.push(turn.unwrap()).unwrap());
        Some(Blob::Memory(replay.write(Codec::Zstd).into()))
    }

    /// Reads the turns of a piece of a live copy.
    fn with_blocks(&self, mut effect: Effect) -> Effect {
        if let Effect::Job(Job::Copy(group, step)) = &mut effect {
            let read = |room, number| {
                let blocks = self.segments.get(&SegmentId { group: *group, number })?;
                Some(blocks.iter().find(|it| it.room == room)?.turns.clone())
            };
            step.read_blocks(read).unwrap();
        }
        effect
    }

    fn work(&mut self, job: Job, exported: &mut Vec<Vec<Block>>) -> Option<Done> {
        Some(match job {
            Job::WriteSegment { id, blocks } => {
                let blocks = blocks.sorted();
                self.segments.insert(id, blocks);
                Done::SegmentWritten(id)
            }
            Job::ExportSegment { id, to } => {
                let file = self.segments.get(&id).map(|blocks| {
                    exported.push(blocks.clone());
                    SegmentFile {
                        bytes: (exported.len() - 1).to_le_bytes().into(),
                        is_damaged: false,
                    }
                });
                Done::SegmentExported { id, to, file }
            }
            Job::InstallSegment { id, file } => {
                self.segments
                    .insert(id, exported[usize::from_le_bytes(file.try_into().unwrap())].clone());
                Done::SegmentInstalled { id, ok: true }
            }
            Job::DeleteSegment(id) => return self.segments.remove(&id).and(None),
            Job::TrimSegment { .. } => return None,
            other => panic!("only a match with players needs {other:?}"),
        })
    }
}

/// An edge that is ready, and to which nobody connects.
struct EmptyEdge;

impl LocalEdge for EmptyEdge {
    fn local_address(&self) -> SocketAddr {
        unreachable!("nobody asks for a broadcast")
    }

    fn client_limits(&self) -> (usize, usize) {
        (10_000, 10_000)
    }

    fn has_raw_sender(&self) -> bool {
        false
    }

    fn threads(&self) -> usize {
        3
    }

    fn stats(&self) -> ironfield_server_edge::Stats {
        Default::default()
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn foreign_cells(&self) -> BTreeSet<CellId> {
        BTreeSet::new()
    }

    fn drain(&self, _: Vec<EdgeAddress>, _: Duration) {}
}
