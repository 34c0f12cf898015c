//! What all the groups of a host share.

use crate::api::call::{Health, RecordWait};
use crate::cell::Cell;
use crate::cell::failure_detector::FailureDetector;
use crate::cell::formats::Formats;
use crate::cell::full_edges::FullEdges;
use crate::cell::incarnation::Incarnation;
use crate::cell::reach::Reach;
use crate::cell::register::Register;
use crate::feeds::Feeds;
use crate::group::block::IndexedBlock;
use crate::ids::{SegmentId, SegmentNumber};
use crate::interface::{Config, Job, Stats};
use crate::outbox::Outbox;
use crate::pending::Pending;
use crate::raft::catch_up::CatchUpBudget;
use crate::recovery::transfers::Transfers;
use crate::schedule::cohorts::Cohorts;
use crate::storage::cache::Cache;
use crate::storage::doubt::Doubt;
use crate::storage::notes::FoundNotes;
use crate::storage::segments::Segments;
use crate::storage::wal::Wal;
use crate::storage::witness::Witness;
use crate::timeline::store::Timelines;
use crate::uploader::Uploader;
use crate::wire::PeerMessage;
use bytes::Bytes;
use fastrand::Rng;
use ironfield_protocol::beat::BeatTimer;
use ironfield_protocol::{GroupId, MatchId, NodeId, PackedDigest, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The size of the cache of blocks read from segments. A client fetches a block in many pages, and
/// the cache saves reading it for each.
const BLOCK_CACHE_BYTES: usize = 32 << 20;

/// How many matches a host looks for in the archive at once. After a power cut every room needs an answer, and this
/// gets 3,000 of them in 7 s from a store that takes 0.6 s over each.
const QUESTIONS_MAX: usize = 256;

/// A sync that takes this long marks the disk as slow; a healthy one takes a few milliseconds.
pub const SLOW_SYNC: Duration = Duration::from_millis(300);

/// How long a host stays degraded after the last sign of trouble. A slow disk looks healthy just
/// after each sync, so the mark has to outlast that.
const DEGRADED_FOR: Duration = Duration::from_secs(1);

/// How long a degraded host waits before it hands its groups over. Hosts that share a disk all
/// stall together, and this gives it time to hear that the others are no better.
const HAND_OVER_AFTER: Duration = Duration::from_millis(250);

/// The state that all of a host's replicas share. It is passed to nearly every function as `cx`.
pub struct Context {
    pub now: Time,
    /// The wall clock, which dates matches.
    pub unix_s: u64,
    /// What it read at the start of the monotonic clock.
    pub unix_at_zero: Duration,
    pub config: Config,
    pub rng: Rng,
    pub out: Outbox,
    pub wal: Wal,
    pub witness: Witness,
    pub cell: Cell,
    pub failure_detector: FailureDetector,
    pub reach: Reach,
    pub full_edges: FullEdges,
    pub beats: BeatTimer,
    pub formats: Formats,
    pub segments: Segments,
    pub feeds: Feeds,
    pub pending: Pending,
    /// The matches about which the archive has been asked, and has yet to answer.
    pub questions: BTreeSet<MatchId>,
    pub uploader: Uploader,
    pub blocks: Cache<(MatchId, SegmentNumber), IndexedBlock>,
    pub snapshots: Cache<(MatchId, PackedDigest), Bytes>,
    pub cohorts: Cohorts,
    pub stats: Stats,
    pub timelines: Timelines,
    /// The bytes of snapshots that are being uploaded to this host, summed over its leaders.
    pub uploading: u32,
    /// Whether other hosts cannot reach this one's API. It then avoids leading.
    pub is_api_unreachable: bool,
    pub transfers: Transfers,
    pub catch_up: BTreeMap<NodeId, CatchUpBudget>,
    /// The earliest time at which this host may begin another handover.
    pub next_handover: Time,
    /// Until this time, the silence of other hosts proves nothing, because this process has just
    /// stalled and may not have read their messages yet.
    pub unsure_until: Time,
    pub draining: bool,
    pub segments_failing_since: Option<Time>,
    pub out_of_room: bool,
    /// The times since when and until when this host's disk or network counts as degraded.
    degraded: Option<(Time, Time)>,
    /// The same, for when it counts as out of every edge's reach.
    unreached: Option<(Time, Time)>,
}

impl Context {
    pub fn new(config: Config, segments: BTreeSet<SegmentId>, now: Time) -> Context {
        Context {
            now,
            unix_s: 0,
            unix_at_zero: Duration::ZERO,
            timelines: Timelines::default(),
            rng: Rng::with_seed(config.seed),
            out: Outbox::default(),
            wal: Wal::default(),
            witness: Witness::new(now),
            cell: Cell::new(&config),
            failure_detector: FailureDetector::new(config.failure_timeout, now),
            reach: Reach::default(),
            full_edges: FullEdges::default(),
            beats: BeatTimer::default(),
            formats: Formats::new(config.format_max),
            segments: Segments::new(segments),
            feeds: Feeds::default(),
            pending: Pending::default(),
            questions: BTreeSet::new(),
            uploader: Uploader::default(),
            blocks: Cache::new(BLOCK_CACHE_BYTES),
            snapshots: Cache::new(config.snapshot_cache_bytes),
            cohorts: Cohorts::new(config.cohort_seats_max),
            stats: Stats::default(),
            uploading: 0,
            is_api_unreachable: false,
            transfers: Transfers::default(),
            catch_up: BTreeMap::new(),
            next_handover: now,
            unsure_until: now,
            draining: false,
            segments_failing_since: None,
            out_of_room: false,
            degraded: None,
            unreached: None,
            config,
        }
    }

    pub fn me(&self) -> NodeId {
        self.config.id
    }

    pub fn unix_ms_at(&self, time: Time) -> u64 {
        (self.unix_at_zero + (time - Time::ZERO)).as_millis() as u64
    }

    /// Takes up what the last run saved of who this host is. Its incarnation goes on only if the disk
    /// is proven to hold all that it promised.
    pub fn resume_identity(&mut self, found: FoundNotes, doubt: Option<Doubt>) {
        let is_proven = found.is_proven();
        if is_proven {
            cov_mark::hit!(disk_was_proven_current);
            tracing::info!("the restart marker proves that the disk is current");
        } else if found.marker.is_some() {
            cov_mark::hit!(marker_is_ahead_of_the_disk);
            tracing::warn!("the disk lacks what this host last saved: it is old or damaged");
        } else {
            tracing::info!("no restart marker: this is a first start or a reboot");
        }
        self.wal.resume(found.into_notes(self.config.id, self.config.seed), is_proven, doubt);
        let (last, register) = (self.wal.notes.incarnation(), self.wal.notes.register());
        let founding = register.founding.or(self.config.founding);
        self.cell.register = Register { founding, ..register.clone() };
        self.out.sender.founding = founding;
        self.speak_as(if is_proven { last } else { last.successor(self.config.seed) });
    }

    /// Speaks as `incarnation` from now on. Only replicas that have taken part under it are current.
    pub fn speak_as(&mut self, incarnation: Incarnation) {
        self.cell.register.incarnations.merge([(self.config.id, incarnation)]);
        self.out.sender.incarnation = incarnation;
        self.wal.set_incarnation(incarnation);
        self.announce_age();
    }

    /// Has every frame from now on say how much this host has saved.
    pub fn announce_age(&mut self) {
        let (ages, (incarnation, age)) = (&mut self.cell.register.ages, self.wal.saved_age);
        ages.note(self.config.id, incarnation, age);
        self.out.sender.age = if incarnation == self.out.sender.incarnation { age } else { 0 };
    }

    /// Why the store cannot yet show whether this disk has lost some of the group. A disk that is known to lack the
    /// group needs no such check.
    pub fn record_wait(&self, group: GroupId) -> Option<RecordWait> {
        let is_unproven =
            !self.wal.notes.has_taken_part(group) && self.wal.doubt_about(group).is_none();
        self.witness.wait().filter(|_| is_unproven)
    }

    /// Lets a replica fetch a log from its peers until `until`. Returns false if it must wait.
    pub fn start_transfer(&mut self, group: GroupId, until: Time) -> bool {
        !self.wal.is_backed_up() && self.transfers.acquire(group, self.now, until)
    }

    /// Marks this host as degraded if its disk is failing or slow, and clears a mark that has run
    /// out.
    pub fn check_disk(&mut self) {
        let now = self.now;
        if self.wal.failing || now >= self.unsure_until && self.wal.stalled_for(now) >= SLOW_SYNC {
            self.mark_degraded();
        }
        self.degraded = self.degraded.filter(|&(_, until)| now < until);
    }

    /// Marks this host as degraded if its network is slow, so that it gets no new work. If no edge
    /// reaches it, it only stops leading: the hosts that edges do reach need it as a replica.
    pub fn check_network(&mut self) {
        if self.now >= self.unsure_until && self.cell.has_slow_network(self.now) {
            cov_mark::hit!(host_found_its_network_slow);
            self.mark_degraded();
        }
        self.unreached = self.unreached.filter(|&(_, until)| self.now < until);
        let edges = self.reach.edges(self.now);
        if self.reach.is_unreached(self.now, &edges) {
            cov_mark::hit!(host_found_that_no_edge_reaches_it);
            self.unreached = self.renewed(self.unreached);
        }
        if !edges.with_players.is_empty() || !edges.just_heard.is_empty() {
            self.cell.broadcast(&mut self.out, &PeerMessage::Edges(edges));
        }
    }

    /// Asks whether the archive has a match, for the leader of `term`. It does nothing if too many
    /// questions are unanswered, so the caller must ask until it is answered.
    pub fn ask_archive(&mut self, room: MatchId, term: u64) {
        if self.questions.len() < QUESTIONS_MAX && self.questions.insert(room) {
            self.out.job(Job::AskArchive { room, term });
        }
    }

    fn mark_degraded(&mut self) {
        self.degraded = self.renewed(self.degraded);
    }

    fn renewed(&self, mark: Option<(Time, Time)>) -> Option<(Time, Time)> {
        Some((mark.map_or(self.now, |(since, _)| since), self.now + DEGRADED_FOR))
    }

    /// Whether the log or the segments have taken no write for so long that this host should be replaced.
    pub fn is_disk_dead(&self) -> bool {
        let segments = self.segments_failing_since.map_or(Duration::ZERO, |since| self.now - since);
        self.wal.stalled_for(self.now).max(segments) > self.config.replace_after
    }

    pub fn is_degraded(&self) -> bool {
        self.degraded.is_some()
    }

    pub fn is_unreached(&self) -> bool {
        self.unreached.is_some()
    }

    pub fn is_shunned(&self) -> bool {
        self.cell.shunning.is_shunned(self.me())
    }

    /// Whether this host is being drained or has been given up.
    pub fn is_leaving(&self) -> bool {
        self.draining || self.cell.health(self.now, self.me()) == Health::GivenUp
    }

    /// Whether another host should lead in this one's place, if any can.
    pub fn should_not_lead(&self) -> bool {
        let mut marks = self.degraded.iter().chain(&self.unreached);
        self.is_leaving() || marks.any(|&(since, _)| self.now - since >= HAND_OVER_AFTER)
    }

    /// Whether this host accepts a group that `leader` hands over. Slow turns are better than none,
    /// so a degraded host accepts one from a leader that no edge reaches.
    pub fn may_take_over_from(&self, leader: NodeId) -> bool {
        !self.should_not_lead()
            || self.cell.is_unreached(leader) && !self.is_unreached() && !self.is_leaving()
    }
}
