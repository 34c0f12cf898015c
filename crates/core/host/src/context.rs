//! What all the groups of a host share.

mod budgets;
pub mod clocks;
mod condition;

use crate::api::call::Health;
use crate::cell::Cell;
use crate::cell::failure_detector::FailureDetector;
use crate::cell::formats::Formats;
use crate::cell::incarnation::Incarnation;
use crate::cell::reach::Reach;
use crate::cell::register::Register;
use crate::context::budgets::Budgets;
use crate::context::clocks::{OwnStalls, WallClock};
use crate::context::condition::Condition;
use crate::feeds::Feeds;
use crate::ids::{SegmentId, SegmentNumber};
use crate::interface::{Block, Config, Job, Stats};
use crate::outbox::Outbox;
use crate::pending::Pending;
use crate::schedule::cohorts::Cohorts;
use crate::storage::cache::Cache;
use crate::storage::doubt::Doubt;
use crate::storage::notes::FoundNotes;
use crate::storage::segments::Segments;
use crate::storage::wal::Wal;
use crate::timeline::store::Timelines;
use crate::wire::PeerMessage;
use bytes::Bytes;
use fastrand::Rng;
use ironfield_protocol::{GroupId, MatchId, NodeId, PackedDigest, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// The size of the cache of blocks read from segments. A client fetches a block in many pages, and
/// the cache saves reading it for each.
const BLOCK_CACHE_BYTES: usize = 32 << 20;

/// A sync that takes this long marks the disk as slow; a healthy one takes a few milliseconds.
pub const SLOW_SYNC: Duration = Duration::from_millis(300);

/// The state that all of a host's replicas share. It is passed to nearly every function as `cx`.
pub struct Context {
    pub now: Time,
    pub wall_clock: WallClock,
    pub own_stalls: OwnStalls,
    pub config: Config,
    pub rng: Rng,
    pub out: Outbox,
    pub wal: Wal,
    pub cell: Cell,
    pub failure_detector: FailureDetector,
    pub reach: Reach,
    pub formats: Formats,
    pub segments: Segments,
    pub feeds: Feeds,
    pub pending: Pending,
    pub caches: Caches,
    pub cohorts: Cohorts,
    pub stats: Stats,
    pub timelines: Timelines,
    pub budgets: Budgets,
    pub condition: Condition,
}

/// What a host keeps in memory for clients that catch up. Any of it may be dropped at any time.
pub struct Caches {
    pub blocks: Cache<(MatchId, SegmentNumber), Block>,
    pub snapshots: Cache<(MatchId, PackedDigest), Bytes>,
}

impl Context {
    pub fn new(config: Config, segments: BTreeSet<SegmentId>, now: Time) -> Context {
        Context {
            now,
            wall_clock: WallClock::default(),
            own_stalls: OwnStalls::new(now),
            timelines: Timelines::default(),
            rng: Rng::with_seed(config.seed),
            out: Outbox::default(),
            wal: Wal::default(),
            cell: Cell::new(&config),
            failure_detector: FailureDetector::new(config.failure_timeout, now),
            reach: Reach::default(),
            formats: Formats::new(config.format_max),
            segments: Segments::new(segments),
            feeds: Feeds::default(),
            pending: Pending::default(),
            caches: Caches {
                blocks: Cache::new(BLOCK_CACHE_BYTES),
                snapshots: Cache::new(config.snapshot_cache_bytes),
            },
            cohorts: Cohorts::new(config.cohort_seats_max),
            stats: Stats::default(),
            budgets: Budgets::default(),
            condition: Condition::default(),
            config,
        }
    }

    pub fn me(&self) -> NodeId {
        self.config.id
    }

    /// Whether the silence of other hosts proves nothing, because this process has just stalled.
    pub fn has_just_stalled(&self) -> bool {
        self.now < self.own_stalls.unsure_until()
    }

    /// Checks that what each frame says of this host agrees with what the host saves. Its peers judge
    /// its disk by those frames. A release build checks nothing.
    pub fn assert_invariants(&self) {
        let (sender, (saved_in, saved_age)) = (&self.out.sender, self.wal.saved_age);
        debug_assert_eq!(sender.founding, self.cell.register.founding);
        debug_assert_eq!(sender.incarnation, self.wal.notes.incarnation());
        debug_assert!(
            sender.age == 0 || sender.incarnation == saved_in && sender.age <= saved_age,
            "frames claim more than the disk has"
        );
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

    /// Lets a replica fetch a log from its peers until `until`. Returns false if it must wait.
    pub fn start_transfer(&mut self, group: GroupId, until: Time) -> bool {
        !self.wal.is_backed_up() && self.budgets.transfers.acquire(group, self.now, until)
    }

    /// Marks this host as degraded if its disk is failing or slow, and clears a mark that has run
    /// out.
    pub fn check_disk(&mut self) {
        let now = self.now;
        if self.wal.failing || !self.has_just_stalled() && self.wal.stalled_for(now) >= SLOW_SYNC {
            self.condition.degraded.note_sign(self.now);
        }
        self.condition.degraded.end_if_over(now);
    }

    /// Marks this host as degraded if its network is slow, so that it gets no new work. If no edge
    /// reaches it, it only stops leading: the hosts that edges do reach need it as a replica.
    pub fn check_network(&mut self) {
        if !self.has_just_stalled() && self.cell.has_slow_network(self.now) {
            cov_mark::hit!(host_found_its_network_slow);
            self.condition.degraded.note_sign(self.now);
        }
        self.condition.unreached.end_if_over(self.now);
        let edges = self.reach.edges(self.now);
        if self.reach.is_unreached(self.now, &edges) {
            cov_mark::hit!(host_found_that_no_edge_reaches_it);
            self.condition.unreached.note_sign(self.now);
        }
        if !edges.with_players.is_empty() || !edges.just_heard.is_empty() {
            self.cell.broadcast(&mut self.out, &PeerMessage::Edges(edges));
        }
    }

    /// Asks whether the archive has a match, for the leader of `term`. It does nothing if too many
    /// jobs for the archive are unfinished, so the caller must ask until it is answered.
    pub fn ask_archive(&mut self, room: MatchId, term: u64) {
        if self.pending.begin_archiving(room) {
            let is_gone =
                |&host: &NodeId| self.cell.is_lost(host) && self.cell.is_silent(self.now, host);
            let lost_hosts = self.cell.others().filter(is_gone).collect();
            self.out.job(Job::AskArchive { room, term, lost_hosts });
        }
    }

    /// Whether the log or the segments have taken no write for so long that this host should be replaced.
    pub fn is_disk_dead(&self) -> bool {
        let segments = self.condition.segments_failing_for(self.now);
        self.wal.stalled_for(self.now).max(segments) > self.config.replace_after
    }

    /// Whether this host is being drained or has been given up.
    pub fn is_leaving(&self) -> bool {
        self.condition.draining || self.cell.health(self.now, self.me()) == Health::GivenUp
    }

    /// Whether another host should lead in this one's place, if any can.
    pub fn should_not_lead(&self) -> bool {
        self.is_leaving() || self.condition.calls_for_a_handover(self.now)
    }

    /// Whether this host accepts a group that `leader` hands over. Slow turns are better than none,
    /// so a degraded host accepts one from a leader that no edge reaches.
    pub fn may_take_over_from(&self, leader: NodeId) -> bool {
        !self.should_not_lead()
            || self.cell.is_unreached(leader)
                && !self.condition.unreached.is_present()
                && !self.is_leaving()
    }
}
