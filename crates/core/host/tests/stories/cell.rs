//! A test cell: a few host cores on a perfect network and perfect disks, with one edge. Each story
//! breaks one thing in it.

use ironfield_core_host::*;
use ironfield_core_host::{CopyStep, Piece, PieceName};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::format::Format;
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::upstream::{Epoch, FeedId, ToEdge, ToHost, Urgency};
use ironfield_protocol::{CellId, InputSeq, MatchId, MatchSpec, NodeId, Seat, Time, frame};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(1);
pub const EDGE: EdgeId = EdgeId(1);

/// The size at which these hosts end a match. It is over twenty minutes of empty turns.
pub const MATCH_BYTES_MAX: usize = 150_000;

/// The connection by which the watched match's players answer a hold.
const RETURNING: u64 = u64::MAX;

pub const DISBAND_AFTER_MS: u32 = 100_000;

#[derive(Clone, Default)]
pub struct Disk {
    /// Each batch with its number in the current run, or 0 if it is from an earlier one.
    pub batches: Vec<(BatchNumber, Vec<u8>)>,
    pub segments: BTreeMap<SegmentId, Vec<Block>>,
    /// The parts of each segment that cannot be read, one bit for each.
    pub unreadable: BTreeMap<SegmentId, u8>,
    /// The room whose blocks have that damage, if it is only one.
    pub damaged_room: Option<MatchId>,
    /// Whether the next start finds that batches before these were lost without a trace.
    pub has_gap: bool,
    /// The summary of each batch of the current run.
    pub summaries: BTreeMap<BatchNumber, Vec<u8>>,
    /// The summaries of the newest batches, whose records the next start finds damaged.
    pub damaged_end: Vec<u8>,
    /// The restart marker that the last run left.
    pub marker: Option<Marker>,
    /// The host's record in the store, in the stories whose store goes back with the disks.
    pub age_record: Vec<u8>,
}

struct Exported {
    blocks: Vec<Block>,
    unreadable: u8,
}

impl Exported {
    fn contradicts(&self, other: &[Block]) -> bool {
        self.blocks.iter().any(|own| other.iter().any(|it| it.room == own.room && it != own))
    }
}

/// Where in the list of exported files this one is.
fn export_number(file: &[u8]) -> usize {
    usize::from_le_bytes(file.try_into().unwrap()) - 1
}

/// A host's process and its disk, while another process has its id.
pub struct Twin(Host, Disk);

#[derive(Default)]
pub struct Cell {
    pub now: Time,
    /// How long every disk takes to sync a batch.
    pub sync_time: Duration,
    /// These hosts' disks take this long instead.
    pub slow_disks: BTreeMap<NodeId, Duration>,
    syncing: Vec<(Time, NodeId, BatchNumber)>,
    /// What the wall clock showed at the start.
    pub unix_s: u64,
    pub disks: BTreeMap<NodeId, Disk>,
    pub zones: BTreeMap<NodeId, String>,
    pub cut_off: BTreeSet<NodeId>,
    /// These hosts avoid leading from their next start.
    pub avoid_leading: BTreeSet<NodeId>,
    /// What is sent to these hosts waits in `held` until it is released.
    pub stalled: BTreeSet<NodeId>,
    held: Vec<(NodeId, Effect)>,
    /// How long everything on the bulk channel takes, and what is on its way there.
    pub bulk_delay: Duration,
    in_transit: Vec<(Time, NodeId, Effect)>,
    /// The disks of these hosts lose every write, and never say that it is done.
    pub full_disks: BTreeSet<NodeId>,
    /// What these hosts send arrives this much later.
    pub lags: BTreeMap<NodeId, Duration>,
    /// No message passes between the two hosts of each pair.
    pub cut_links: Vec<[NodeId; 2]>,
    /// Every frame for which [`inspect::is_notice`] holds is lost.
    pub loses_notices: bool,
    /// These hosts' logs work, but their segments wait in `unwritten` until `write_segments`.
    pub slow_segments: BTreeSet<NodeId>,
    unwritten: Vec<(NodeId, Job)>,
    /// These hosts' scans of old reports take longer than any story.
    pub slow_scans: BTreeSet<NodeId>,
    /// How many segments the scans have read.
    pub segments_scanned: usize,
    /// These hosts' scans meet a shortage of descriptors.
    pub short_scans: BTreeSet<NodeId>,
    /// While this is set, no host can store a peer's copy of a damaged segment.
    pub repairs_fail: bool,
    pub archive_is_down: bool,
    /// These hosts fail to archive a match.
    pub far_from_the_archive: BTreeSet<NodeId>,
    /// How often a host has asked whether the archive has a match.
    pub archive_questions: usize,
    /// What each host has recorded in the bucket, and how many requests they have made of it.
    pub age_records: BTreeMap<NodeId, Vec<u8>>,
    /// Writes that have landed late, and that the store lists before and after each host's record.
    pub late_records: BTreeMap<NodeId, (Vec<u8>, Vec<u8>)>,
    pub witness_requests: usize,
    /// Unless this is set, the records are in every backup, so that only a hold can expose one.
    pub has_a_separate_store: bool,
    /// These hosts' requests for their records fail.
    pub far_from_the_bucket: BTreeSet<NodeId>,
    /// How often the operator has given `accept-archive`.
    pub store_mark: u64,
    /// How long the archive takes to say whether it has a match, and the answers that are on their way.
    pub question_time: Duration,
    answering: VecDeque<(Time, NodeId, Done)>,
    pub archived: BTreeSet<MatchId>,
    /// Those of them that came with their turns.
    pub replays: BTreeSet<MatchId>,
    pub deleted: BTreeSet<(NodeId, SegmentId)>,
    pub evidence: BTreeSet<EvidenceId>,
    /// The turns of each prefix that was archived, in order. Those of the watched match are checked.
    pub prefixes: Vec<(MatchId, u32)>,
    /// The status of each cut-off. The archive keeps the first that comes with a number of turns.
    pub cut_off_statuses: BTreeMap<(MatchId, u32), MatchStatus>,
    /// The turns that were kept, for each time that a feed was told of a seal.
    pub seals: Vec<u32>,
    /// The group of each `sealed` event in the feed.
    pub seal_events: Vec<ironfield_protocol::GroupId>,
    /// Each group's live copy.
    pub pieces: BTreeMap<ironfield_protocol::GroupId, BTreeMap<PieceName, Piece>>,
    /// The requests about those, and the segment of each piece that was stored with one.
    pub copy_requests: usize,
    pub segments_copied: Vec<(u64, u64)>,
    /// While this is set, those requests get no answer.
    pub swallows_copies: bool,
    /// Changes the settings of every host that starts from now on.
    pub configure: Option<fn(&mut Config)>,
    /// Makes the workers of every host that starts from now on.
    pub workers: Option<fn() -> Box<dyn Workers>>,
    /// If this is set, it gets all the bytes that hosts send or log.
    pub transcript: Option<Vec<(NodeId, Vec<u8>)>>,
    /// Each turn that reached the edge, and when it first did.
    pub turns: Vec<(Time, Vec<u8>)>,
    /// Each relayed turn, and when it came.
    pub relayed: Vec<(Time, Vec<u8>)>,
    /// For each revocation that came by relay, how many turns had been relayed before it.
    pub relayed_before_revocations: Vec<usize>,
    /// The same for withdrawn snapshots.
    pub relayed_before_withdrawals: Vec<usize>,
    pub receipts: Vec<u64>,
    pub departures: usize,
    pub confirmations: usize,
    /// The turns of each page.
    pub pages: Vec<Vec<Vec<u8>>>,
    /// The first turn of each page that was said to be lost.
    pub lost_pages: Vec<u32>,
    /// For each feed that was opened, how many old turns came with it.
    pub backlogs: Vec<u32>,
    /// The head that each `Opened` gave, and whether it said that the match had ended.
    pub heads: Vec<(u32, bool)>,
    /// The turns that were kept, for each time that a feed was told of a cut-off.
    pub cut_offs: Vec<u32>,
    /// The hold that the last `Opened` named, and the last one after which a new turn has come.
    pub hold: u64,
    outlived_hold: u64,
    /// Unless this is set, every seat of the watched match answers a hold with the edge's next turn.
    pub players_stay_away: bool,
    /// The feeds that hosts have closed or refused.
    pub closed: Vec<FeedId>,
    pub denied_groups: Vec<ironfield_protocol::GroupId>,
    /// The feeds that were told of a seat taken, once for each time.
    pub attached: Vec<FeedId>,
    /// The first input number that came with each of those.
    pub first_seqs: Vec<InputSeq>,
    pub epochs: Vec<Epoch>,
    /// The feeds that were told of a displaced connection, once for each time.
    pub displaced: Vec<FeedId>,
    /// The feeds that were told of a revoked pass, once for each time.
    pub revoked: Vec<FeedId>,
    /// The seats that were asked to upload a snapshot, in order.
    pub asked_to_upload: Vec<Seat>,
    /// The feeds of other matches than the watched one, each with the uploads that it has been asked for.
    pub other_feeds: BTreeMap<FeedId, Vec<(Seat, u32)>>,
    /// If this is set, the jobs that use the archive are left here for the story to answer.
    pub archive_jobs: Option<Vec<(NodeId, Job)>>,
    /// The seats that were sent away for having turns which the match has lost.
    pub with_other_history: Vec<Seat>,
    hosts: BTreeMap<NodeId, Host>,
    /// The segments that hosts have exported. An index into this stands for a file's bytes, which
    /// only the storage crate understands.
    exported: Vec<Exported>,
    replies: VecDeque<Result<Reply, Refusal>>,
    watched: Option<MatchId>,
    feeds: u64,
}

/// The call that creates an ordinary match, with no label, recorded log or registration.
pub fn create_call(id: MatchId, spec: MatchSpec) -> Call {
    let (label, registration) = (String::new(), Default::default());
    Call::Create { id, spec, label, recorded: false, registration }
}

impl Cell {
    pub fn new(hosts: u32) -> Cell {
        Cell::configured(hosts, |_| {})
    }

    pub fn configured(hosts: u32, configure: fn(&mut Config)) -> Cell {
        let mut cell = Cell { configure: Some(configure), ..Cell::default() };
        cell.disks.extend((1..=hosts).map(|id| (NodeId(id), Disk::default())));
        (1..=hosts).for_each(|id| cell.start(NodeId(id)));
        cell.run_ms(1000);
        cell
    }

    /// Starts a host as after a reboot, with no restart marker.
    pub fn start(&mut self, id: NodeId) {
        self.disks.get_mut(&id).unwrap().marker = None;
        self.restart(id);
    }

    /// Starts a host on a machine that has stayed up, and so still has its restart marker.
    pub fn restart(&mut self, id: NodeId) {
        // The new run numbers its batches from 1, and must not hear of the old run's syncs.
        self.syncing.retain(|&(_, host, _)| host != id);
        let (disk, mut restored) = (self.disks.get_mut(&id).unwrap(), Restored::default());
        restored.marker(disk.marker.clone());
        if std::mem::take(&mut disk.has_gap) {
            restored.gap();
        }
        for (number, bytes) in &mut disk.batches {
            restored.batch(bytes);
            *number = 0;
        }
        if !disk.damaged_end.is_empty() {
            restored.summary(&std::mem::take(&mut disk.damaged_end));
        }
        disk.segments.keys().for_each(|&segment| restored.segment(segment));
        let mut config = Config {
            compact_every: Duration::from_secs(2),
            match_bytes_max: MATCH_BYTES_MAX as u64,
            replace_after: Duration::from_secs(30),
            disband_after: Duration::from_millis(DISBAND_AFTER_MS.into()),
            avoid_leading: self.avoid_leading.contains(&id),
            ..Config::new(id, CellId(0), self.now.as_nanos() + u64::from(id.0))
        };
        self.configure.inspect(|configure| configure(&mut config));
        let mut host = Host::new(config, restored, self.now);
        self.workers.inspect(|workers| host.set_workers(workers()));
        let zone = |id| self.zones.get(&id).cloned().unwrap_or_default();
        let member = |&id: &NodeId| Member { id, machine: id.to_string(), zone: zone(id) };
        host.handle(self.now, Input::Roster(self.disks.keys().map(member).collect()));
        host.handle(
            self.now,
            Input::EdgeOpened {
                edge: EDGE,
                node: NodeId(99),
                format: Format::NEWEST,
                foreign: false,
            },
        );
        self.hosts.insert(id, host);
    }

    pub fn stop(&mut self, id: NodeId) {
        self.hosts.remove(&id);
    }

    /// Damages the batch of this host's log that holds this turn, and loses all later ones.
    pub fn lose_from_turn(&mut self, host: NodeId, turn: usize) {
        let (turn, disk) = (&self.turns[turn].1, self.disks.get_mut(&host).unwrap());
        let holds_it = |bytes: &[u8]| bytes.windows(turn.len()).any(|window| window == turn);
        let at = disk.batches.iter().position(|(_, bytes)| holds_it(bytes)).unwrap();
        disk.damaged_end = disk.summaries[&disk.batches[at].0].clone();
        disk.batches.truncate(at);
    }

    /// Freezes a host, and leaves its id to another process.
    pub fn set_aside(&mut self, id: NodeId) -> Twin {
        Twin(self.hosts.remove(&id).unwrap(), self.disks[&id].clone())
    }

    pub fn wake(&mut self, id: NodeId, Twin(host, disk): Twin) {
        self.hosts.insert(id, host);
        self.disks.insert(id, disk);
    }

    /// Delivers all that was held back for the `stalled` hosts.
    pub fn release(&mut self) {
        self.stalled.clear();
        std::mem::take(&mut self.held)
            .into_iter()
            .for_each(|(from, sent)| self.perform(from, sent));
    }

    pub fn write_segments(&mut self) {
        self.slow_segments.clear();
        std::mem::take(&mut self.unwritten)
            .into_iter()
            .for_each(|(host, job)| self.work(host, job));
    }

    /// The running hosts whose Raft node takes itself for the group's leader.
    pub fn raft_leaders(&self, id: MatchId) -> Vec<NodeId> {
        let leads =
            |host: &Host| host.active_replicas().any(|it| it.group == id.group() && it.leads);
        self.hosts.iter().filter(|(_, host)| leads(host)).map(|(&id, _)| id).collect()
    }

    /// The term from which that host's active replica takes a hold to be due, or 0.
    pub fn hold_from(&self, host: NodeId, id: MatchId) -> Option<u64> {
        let replica = self.hosts.get(&host)?.active_replicas().find(|it| it.group == id.group());
        replica.map(|it| it.hold_from)
    }

    pub fn possible_members(&self, host: NodeId, id: MatchId) -> Vec<NodeId> {
        let replica = self.hosts[&host].active_replicas().find(|it| it.group == id.group());
        replica.unwrap().log.possible_members().all().collect()
    }

    pub fn log(&self, host: NodeId, id: MatchId) -> Option<&inspect::Log> {
        Some(self.hosts.get(&host)?.active_replicas().find(|it| it.group == id.group())?.log)
    }

    pub fn replicas(&self, host: NodeId) -> impl Iterator<Item = inspect::ActiveReplica<'_>> {
        self.hosts[&host].active_replicas()
    }

    pub fn members(&self, host: NodeId, id: MatchId) -> Option<inspect::Members> {
        Some(self.log(host, id)?.possible_members())
    }

    pub fn has_proposal(&self, host: NodeId) -> bool {
        let mut restored = Restored::default();
        self.disks[&host].batches.iter().for_each(|(_, bytes)| restored.batch(bytes));
        inspect::DiskState::from(restored).has_proposal
    }

    /// The format that a running host uses.
    pub fn format(&self, host: NodeId) -> Format {
        self.hosts[&host].format()
    }

    pub fn overview(&mut self, host: NodeId) -> Overview {
        let Ok(Reply::Overview(overview)) = self.call(host, Call::Overview) else { panic!() };
        overview
    }

    pub fn is_removed(&self, id: NodeId) -> bool {
        self.hosts[&id].is_removed()
    }

    pub fn stats(&self, id: NodeId) -> Stats {
        self.hosts[&id].stats()
    }

    pub fn call(&mut self, host: NodeId, call: Call) -> Result<Reply, Refusal> {
        self.give(host, Input::Call(CallId(0), call));
        self.next_reply()
    }

    pub fn next_reply(&mut self) -> Result<Reply, Refusal> {
        loop {
            self.run_ms(1);
            if let Some(reply) = self.replies.pop_front() {
                return reply;
            }
        }
    }

    /// Starts a match led by host 1, watches it, and returns its replicas in order of succession.
    pub fn play(&mut self) -> (MatchId, [NodeId; 3]) {
        let Ok(Reply::Id(id)) = self.call(NodeId(1), Call::Allocate) else { panic!("no id") };
        let spec = MatchSpec { start_timeout_s: 0, abandon_after_s: 86_400, ..Default::default() };
        let create = create_call(id, spec);
        let Ok(Reply::Status(status)) = self.call(NodeId(1), create) else { panic!("no match") };
        self.watch(id, NodeId(1));
        self.run_ms(1000);
        (id, status.replicas.try_into().unwrap())
    }

    pub fn watch(&mut self, id: MatchId, leader: NodeId) {
        self.watched = Some(id);
        self.open(leader);
    }

    /// Stops checking turns, for a story in which the match is meant to go on with other turns than
    /// the edge has seen.
    pub fn stop_watching(&mut self) {
        self.watched = None;
    }

    pub fn longest_gap_since(&self, turn: usize) -> Duration {
        let times: Vec<_> = self.turns[turn - 1..].iter().map(|t| t.0).chain([self.now]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    pub fn run_ms(&mut self, ms: u32) {
        (0..ms).for_each(|_| self.step(STEP));
    }

    /// Passes a long time in coarse steps, which is enough for a cell without matches.
    pub fn idle_s(&mut self, seconds: u32) {
        (0..seconds * 50).for_each(|_| self.step(Duration::from_millis(20)));
    }

    fn step(&mut self, time: Duration) {
        self.now += time;
        let synced: Vec<_> = self.syncing.extract_if(.., |it| it.0 <= self.now).collect();
        for (_, host, batch) in synced {
            self.give(host, Input::Logged(batch));
        }
        while let Some((_, host, done)) = self.answering.pop_front_if(|it| it.0 <= self.now) {
            self.give(host, Input::Done(done));
        }
        let mut effects = Vec::new();
        for (&id, host) in &mut self.hosts {
            host.set_wall_clock(
                self.now,
                Duration::from_secs(self.unix_s) + (self.now - Time::ZERO),
            );
            host.tick(self.now);
            effects.extend(std::iter::from_fn(|| host.poll()).map(|effect| (id, effect)));
        }
        for (from, effect) in effects {
            if let Some(transcript) = &mut self.transcript
                && let Effect::ToPeer { frames: bytes, .. }
                | Effect::ToEdge { frames: bytes, .. }
                | Effect::Log { bytes, .. } = &effect
            {
                transcript.push((from, bytes.clone()));
            }
            match effect {
                Effect::ToPeer { channel: PeerChannel::Bulk, .. } if !self.bulk_delay.is_zero() => {
                    self.in_transit.push((self.now + self.bulk_delay, from, effect));
                }
                Effect::ToPeer { .. } if self.lags.contains_key(&from) => {
                    self.in_transit.push((self.now + self.lags[&from], from, effect));
                }
                _ => self.perform(from, effect),
            }
        }
        let due: Vec<_> = self.in_transit.extract_if(.., |it| it.0 <= self.now).collect();
        due.into_iter().for_each(|(_, from, effect)| self.perform(from, effect));
    }

    pub fn give(&mut self, to: NodeId, input: Input) {
        if let Some(host) = self.hosts.get_mut(&to) {
            host.handle(self.now, input);
        }
    }

    /// Opens the edge's feed at `leader`. It asks from one turn back, so that each new leader is
    /// checked against the last.
    pub fn open(&mut self, leader: NodeId) {
        let (Some(room), mut body) = (self.watched, Vec::new()) else { return };
        self.feeds += 1;
        let from = Some(self.turns.len().saturating_sub(1) as u32);
        frame::put_value(
            &mut body,
            &ToHost::Open {
                feed: FeedId(self.feeds),
                match_id: room,
                from,
                urgency: Urgency::Player,
            },
        );
        self.give(leader, Input::Edge { from: EDGE, frame: &body });
    }

    /// The feed that the edge opened last.
    pub fn feed(&self) -> FeedId {
        FeedId(self.feeds)
    }

    /// Attaches a seat of the watched match for just long enough to make its claim.
    pub fn claim(&mut self, leader: NodeId, seat: Seat, next_turn: Option<u32>) {
        self.claim_through(self.feed(), leader, seat, next_turn);
    }

    /// Every seat of a match that is not watched comes back from a snapshot, which ends its hold.
    pub fn answer_hold(&mut self, id: MatchId) {
        let (leader, feed, from) = (self.raft_leaders(id)[0], FeedId(u64::MAX), Some(u32::MAX));
        self.tell(leader, &ToHost::Open { feed, match_id: id, from, urgency: Urgency::Player });
        for seat in (0..MatchSpec::default().seats).map(Seat) {
            self.claim_through(feed, leader, seat, None);
        }
        self.tell(leader, &ToHost::Close { feed });
        self.run_ms(50);
    }

    fn claim_through(&mut self, feed: FeedId, leader: NodeId, seat: Seat, next_turn: Option<u32>) {
        let (conn, generation) = (RETURNING, Default::default());
        let mut turns = self.turns.iter().filter_map(|(_, bytes)| Turn::parse(bytes).ok());
        let link = turns.rfind(|it| Some(it.number() + 1) == next_turn).map(|it| it.link());
        self.tell(
            leader,
            &ToHost::Attach {
                feed,
                seat,
                conn,
                epoch: None,
                generation,
                next_turn,
                login: None,
                link,
            },
        );
        self.tell(leader, &ToHost::Detach { feed, seat, conn, silent_ms: 0 });
    }

    pub fn tell(&mut self, host: NodeId, message: &ToHost) {
        self.tell_from(EDGE, host, message);
    }

    pub fn tell_from(&mut self, from: EdgeId, host: NodeId, message: &ToHost) {
        let mut body = Vec::new();
        Format::NEWEST.scope(|| frame::put_value(&mut body, message));
        self.give(host, Input::Edge { from, frame: &body });
    }

    pub fn ask_for_relay(&mut self, host: NodeId, room: MatchId, from: usize) {
        self.ask_for_relay_since(host, room, from, 0);
    }

    pub fn ask_for_relay_since(&mut self, host: NodeId, room: MatchId, from: usize, hold: u64) {
        let (mut body, from) = (Vec::new(), from as u32);
        frame::put_value(&mut body, &ToHost::Relay { feed: FeedId(0), match_id: room, from, hold });
        self.give(host, Input::Edge { from: EDGE, frame: &body });
    }

    fn perform(&mut self, from: NodeId, effect: Effect) {
        let disk = self.disks.get_mut(&from).unwrap();
        match effect {
            Effect::ToPeer { to, .. }
                if self.cut_off.contains(&from) || self.cut_off.contains(&to) => {}
            Effect::ToPeer { to, .. }
                if self.cut_links.iter().any(|link| link.contains(&from) && link.contains(&to)) => {
            }
            Effect::ToPeer { to, .. } if self.stalled.contains(&to) => {
                self.held.push((from, effect))
            }
            Effect::ToPeer { to, frames, .. } => {
                for frame in frame::each(&frames).flatten() {
                    if !(self.loses_notices && inspect::is_notice(frame)) {
                        self.give(to, Input::Peer { from, frame });
                    }
                }
            }
            Effect::ToEdge { frames, .. } => {
                frame::each(&frames).flatten().for_each(|body| self.at_edge(from, body));
            }
            Effect::Log { .. } if self.full_disks.contains(&from) => {}
            Effect::Log { batch, bytes, summary, marker } => {
                disk.summaries.insert(batch, summary);
                disk.marker = Some(marker);
                disk.batches.push((batch, bytes));
                let sync_time = *self.slow_disks.get(&from).unwrap_or(&self.sync_time);
                if sync_time.is_zero() {
                    self.give(from, Input::Logged(batch));
                } else {
                    self.syncing.push((self.now + sync_time, from, batch));
                }
            }
            Effect::Trim { before } => disk.batches.retain(|batch| batch.0 >= before),
            Effect::Job(job @ Job::WriteSegment { .. }) if self.slow_segments.contains(&from) => {
                self.unwritten.push((from, job))
            }
            Effect::Job(Job::ScanReports { .. }) if self.slow_scans.contains(&from) => {}
            Effect::Job(Job::ScanReports { token, .. }) if self.short_scans.contains(&from) => {
                let answer = Err(LateReportsError::Shortage);
                self.give(from, Input::Done(Done::ReportsScanned { token, answer }));
            }
            Effect::Job(
                job @ (Job::Archive(_) | Job::ArchiveSnapshot { .. } | Job::Witness { .. }),
            ) if self.archive_jobs.is_some() => {
                self.archive_jobs.as_mut().unwrap().push((from, job))
            }
            Effect::Job(job) => self.work(from, job),
            Effect::Reply(_, reply) => self.replies.push_back(reply),
            Effect::Adopt(_) => {}
            Effect::CloseEdge(_) => panic!("the edge was closed"),
        }
    }

    fn at_edge(&mut self, from: NodeId, body: &[u8]) {
        match Format::NEWEST.decode(body).unwrap() {
            ToEdge::Leads { group, .. } if self.watched.is_some_and(|id| id.group() == group) => {
                self.open(from)
            }
            ToEdge::Turn { feed, .. } if self.other_feeds.contains_key(&feed) => {}
            ToEdge::UploadWanted { feed, seat, turn } if self.other_feeds.contains_key(&feed) => {
                self.other_feeds.entry(feed).or_default().push((seat, turn));
            }
            ToEdge::Turn { bytes, feed } => {
                let turn = Turn::parse(bytes).unwrap();
                // The edge closes its own feeds after the last turn, and leaves a story's to the story.
                let is_last = turn.events().any(|event| matches!(event, Event::Ended { .. }));
                if is_last && feed.0 <= self.feeds {
                    self.tell(from, &ToHost::Close { feed });
                }
                let number = turn.number() as usize;
                if number == self.turns.len() {
                    self.turns.push((self.now, bytes.to_vec()));
                    self.outlived_hold = self.hold;
                }
                assert_eq!(self.turns[number].1, bytes, "two copies of turn {number} differ");
            }
            ToEdge::Opened { feed, spec, head, from: first, ended, hold, .. } => {
                self.backlogs.push(head - first);
                self.heads.push((head, ended));
                self.hold = hold;
                if hold != self.outlived_hold && feed.0 == self.feeds && !self.players_stay_away {
                    let next_turn = Some(self.turns.len() as u32);
                    (0..spec.seats).for_each(|seat| self.claim(from, Seat(seat), next_turn));
                }
            }
            ToEdge::Sealed { turns, .. } => self.seals.push(turns),
            ToEdge::CutOff { turns, .. } => self.cut_offs.push(turns),
            ToEdge::Attached { conn: RETURNING, .. } => {}
            ToEdge::Page { turns, .. } => {
                self.pages.push(frame::each(turns).flatten().map(Vec::from).collect());
            }
            ToEdge::TurnsLost { from, .. } => self.lost_pages.push(from),
            ToEdge::Closed { feed, .. } => self.closed.push(feed),
            ToEdge::Disbanded { group } => self.denied_groups.push(group),
            ToEdge::Attached { feed, first_seq, epoch, .. } => {
                self.epochs.push(epoch);
                self.attached.push(feed);
                self.first_seqs.push(first_seq);
            }
            ToEdge::Receipt { reports, departure, .. } => {
                self.receipts.push(reports);
                self.departures += usize::from(departure.is_some());
            }
            ToEdge::UploadWanted { seat, .. } => self.asked_to_upload.push(seat),
            ToEdge::OtherHistory { seat, .. } => self.with_other_history.push(seat),
            ToEdge::Confirmed { .. } => self.confirmations += 1,
            ToEdge::Displaced { feed, .. } => self.displaced.push(feed),
            ToEdge::Revoked { feed: FeedId(0), .. } => {
                self.relayed_before_revocations.push(self.relayed.len());
            }
            ToEdge::SnapshotWithdrawn { feed: FeedId(0), .. } => {
                self.relayed_before_withdrawals.push(self.relayed.len());
            }
            ToEdge::Revoked { feed, .. } => self.revoked.push(feed),
            ToEdge::Relayed { bytes, .. } => self.relayed.push((self.now, bytes.to_vec())),
            _ => {}
        }
    }

    pub fn work(&mut self, host: NodeId, job: Job) {
        let Disk { segments, unreadable, damaged_room, .. } = self.disks.get_mut(&host).unwrap();
        let done = match job {
            Job::WriteSegment { id, blocks } => {
                let blocks = blocks.sorted();
                segments.insert(id, blocks);
                Done::SegmentWritten(id)
            }
            Job::ExportSegment { id, to } => {
                let unreadable = unreadable.get(&id).copied().unwrap_or(0);
                let file = segments.get(&id).cloned().map(|blocks| {
                    self.exported.push(Exported { blocks, unreadable });
                    let bytes = self.exported.len().to_le_bytes().into();
                    SegmentFile { bytes, is_damaged: unreadable != 0 }
                });
                Done::SegmentExported { id, to, file }
            }
            Job::InstallSegment { id, file } => {
                let theirs = &self.exported[export_number(&file)];
                let is_rival = segments.get(&id).is_some_and(|own| theirs.contradicts(own));
                assert!(!is_rival, "two segments have one name");
                if !segments.contains_key(&id) && theirs.unreadable != 0 && !self.repairs_fail {
                    segments.insert(id, theirs.blocks.clone());
                    unreadable.insert(id, theirs.unreadable);
                }
                if let Some(ours) = unreadable.get_mut(&id).filter(|_| !self.repairs_fail) {
                    *ours &= theirs.unreadable;
                }
                let ok = *unreadable.get(&id).unwrap_or(&theirs.unreadable) == 0;
                if ok {
                    segments.insert(id, theirs.blocks.clone());
                }
                Done::SegmentInstalled { id, ok }
            }
            Job::TrimSegment { id, rooms } => {
                if damaged_room.is_some_and(|room| !rooms.contains(&room)) {
                    unreadable.remove(&id);
                }
                segments.entry(id).and_modify(|it| it.retain(|block| rooms.contains(&block.room)));
                return;
            }
            Job::DeleteSegment(id) => {
                self.deleted.insert((host, id));
                return drop(segments.remove(&id));
            }
            Job::Archive(recording) => {
                let (room, ok) = (
                    recording.status.id,
                    !self.archive_is_down && !self.far_from_the_archive.contains(&host),
                );
                let Recording { status, segments: numbers, tail } = *recording;
                if let Some(cut_off) = status.cut_off.as_ref().filter(|_| ok) {
                    let mut turns = Vec::new();
                    for number in numbers.into_iter().filter(|_| !status.turns_lost) {
                        let id = SegmentId { group: room.group(), number };
                        let Some(blocks) = segments.get(&id) else {
                            self.give(host, Input::SegmentDamaged(id));
                            return self
                                .give(host, Input::Done(Done::Archived { room, ok: false }));
                        };
                        turns.extend(
                            blocks.iter().filter(|it| it.room == room).flat_map(|it| &it.turns),
                        );
                    }
                    turns.extend(tail);
                    let kept =
                        Vec::from_iter(frame::each(&turns).flatten().take(cut_off.turns as usize));
                    if self.watched == Some(room) && !status.turns_lost {
                        assert_eq!(kept.len(), cut_off.turns as usize);
                        let agrees =
                            kept.iter().zip(&self.turns).all(|(kept, seen)| *kept == seen.1);
                        assert!(agrees, "a prefix differs from the turns that were delivered");
                    }
                    self.prefixes.push((room, cut_off.turns));
                    self.cut_off_statuses.entry((room, cut_off.turns)).or_insert(status.clone());
                }
                self.archived.extend(ok.then_some(room));
                self.replays.extend((ok && !status.turns_lost).then_some(room));
                Done::Archived { room, ok }
            }
            Job::Witness { to_store, .. } => {
                self.witness_requests += 1;
                let record = match self.has_a_separate_store {
                    true => self.age_records.get(&host).cloned().unwrap_or_default(),
                    false => self.disks[&host].age_record.clone(),
                };
                let is_reached = !self.far_from_the_bucket.contains(&host);
                match to_store.clone().filter(|_| is_reached).map(Vec::from) {
                    Some(new) if self.has_a_separate_store => {
                        _ = self.age_records.insert(host, new)
                    }
                    Some(new) => self.disks.get_mut(&host).unwrap().age_record = new,
                    None => {}
                }
                let (early, late) = self.late_records.get(&host).cloned().unwrap_or_default();
                let held = [early, record, late].into_iter().filter(|it| !it.is_empty());
                let copies = to_store.map_or(held.map(Into::into).collect(), |it| vec![it]);
                Done::Witnessed(
                    is_reached.then_some(StoredRecord { mark: self.store_mark, copies }),
                )
            }
            Job::Copy(group, mut step) => {
                let read = |room, number| {
                    let blocks = segments.get(&SegmentId { group, number })?;
                    Some(blocks.iter().find(|it| it.room == room)?.turns.clone())
                };
                let ok = step.read_blocks(read).is_ok() && !self.archive_is_down;
                let (stored, mut found) = (self.pieces.entry(group).or_default(), None);
                self.copy_requests += 1;
                match *step {
                    _ if self.swallows_copies => return,
                    _ if !ok => {}
                    CopyStep::Look => found = Some(stored.keys().copied().collect()),
                    CopyStep::Update { write, delete } => {
                        self.copy_requests += delete.len() + usize::from(write.is_some()) - 1;
                        self.segments_copied.extend(write.as_ref().and_then(|it| it.name.segment));
                        stored.extend(write.map(|it| (it.name, it)));
                        stored.retain(|name, _| !delete.contains(name));
                    }
                }
                Done::Copied { group, ok, found }
            }
            Job::AnnounceSeals(groups) => {
                let ok = !self.archive_is_down && !self.far_from_the_bucket.contains(&host);
                self.seal_events.extend(groups.iter().filter(|_| ok));
                Done::SealsAnnounced { groups, ok }
            }
            Job::AskArchive { room, term } => {
                self.archive_questions += 1;
                let answer = match self.archived.contains(&room) {
                    _ if self.archive_is_down => InArchive::Unknown,
                    true => InArchive::Yes,
                    false => InArchive::No,
                };
                let done = Done::ArchiveAnswered { room, term, answer };
                if !self.question_time.is_zero() {
                    return self.answering.push_back((self.now + self.question_time, host, done));
                }
                done
            }
            Job::Read { token, ref segments, .. } if self.repairs_fail => {
                Done::Read { token, blocks: Err(segments[0]) }
            }
            Job::Read { token, room, segments: numbers, .. } => {
                let read = |number| {
                    let blocks = segments.get(&SegmentId { group: room.group(), number });
                    blocks
                        .and_then(|all| all.iter().find(|it| it.room == room).cloned())
                        .ok_or(number)
                };
                let blocks: Result<_, _> = numbers.into_iter().map(read).collect();
                Done::Read { token, blocks: blocks.map(IndexedBlock::of_each) }
            }
            Job::ScanReports { token, job } => {
                let room = job.room;
                let read = |number| {
                    self.segments_scanned += 1;
                    let id = SegmentId { group: room.group(), number };
                    let is_sound = unreadable.get(&id).is_none_or(|&parts| parts == 0);
                    let mut blocks = segments.get(&id).filter(|_| is_sound)?.iter();
                    Some(blocks.find(|it| it.room == room)?.reports.clone())
                };
                Done::ReportsScanned { token, answer: job.run(read) }
            }
            Job::ArchiveEvidence { task, .. } => {
                let ok = !self.archive_is_down;
                self.evidence.extend(ok.then_some(task.id));
                Done::EvidenceArchived { task, ok }
            }
            Job::CheckSnapshot { token, header, packed } => Done::SnapshotChecked {
                token,
                checked: ironfield_core_room::check_snapshot(&header, &packed),
            },
            Job::ArchiveSnapshot { .. } | Job::ReadSnapshot(_) => {
                panic!("no story needs {job:?}")
            }
        };
        self.give(host, Input::Done(done));
    }
}
