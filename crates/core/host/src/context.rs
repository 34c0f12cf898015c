//! What all the groups of a host share.

use crate::cell::Cell;
use crate::cell::formats::Formats;
use crate::leader::stagger::Stagger;
use crate::leader::{Feeds, Pending};
use crate::outbox::Outbox;
use crate::storage::cache::Cache;
use crate::storage::segments::Segments;
use crate::storage::wal::Wal;
use crate::{Block, Config, Health, SegmentId, SegmentNumber, Stats};
use bytes::Bytes;
use fastrand::Rng;
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::{MatchId, NodeId, Time, TurnNumber};
use std::collections::BTreeSet;
use std::time::Duration;

/// Blocks read from segments, so that paging through one does not read it again and again.
const BLOCK_CACHE_BYTES: usize = 32 << 20;

/// A sync that takes this long marks the disk as slow; a healthy one takes a few milliseconds.
const SLOW_SYNC: Duration = Duration::from_millis(300);

/// And the mark stays for this long, since a slow disk looks well just after each sync.
const DEGRADED_FOR: Duration = Duration::from_secs(1);

/// Hosts that share a disk all stall together. This is time to hear of it before handing over.
const HAND_OVER_AFTER: Duration = Duration::from_millis(250);

/// Logs borrowed at once. Each is a megabyte or two, and a lender has turns to close.
const TRANSFERS_MAX: usize = 3;

pub struct Context {
    pub now: Time,
    pub config: Config,
    pub rng: Rng,
    pub out: Outbox,
    pub wal: Wal,
    pub cell: Cell,
    pub formats: Formats,
    pub segments: Segments,
    pub feeds: Feeds,
    pub pending: Pending,
    pub blocks: Cache<(MatchId, SegmentNumber), Block>,
    pub snapshots: Cache<(MatchId, TurnNumber), (SnapshotHeader, Bytes)>,
    pub stagger: Stagger,
    pub stats: Stats,
    /// The turns a second of all rooms led from here.
    pub turns_per_s: u32,
    /// The sum of the leaders' `uploading`.
    pub uploading: u32,
    /// The logs being borrowed right now.
    pub transfer: BTreeSet<ironfield_protocol::GroupId>,
    pub next_handover: Time,
    /// This process has just stalled. Until then, the silence of others proves nothing.
    pub unsure_until: Time,
    pub draining: bool,
    /// Since when, and until when, the disk or the network counts as bad.
    degraded: Option<(Time, Time)>,
}

impl Context {
    pub fn new(config: Config, segments: BTreeSet<SegmentId>, now: Time) -> Context {
        Context {
            now,
            rng: Rng::with_seed(config.seed),
            out: Outbox::default(),
            wal: Wal::default(),
            cell: Cell::new(&config),
            formats: Formats::new(config.format_max),
            segments: Segments::new(segments),
            feeds: Feeds::default(),
            pending: Pending::default(),
            blocks: Cache::new(BLOCK_CACHE_BYTES),
            snapshots: Cache::new(config.snapshot_cache_bytes),
            stagger: Stagger::default(),
            stats: Stats::default(),
            turns_per_s: 0,
            uploading: 0,
            transfer: BTreeSet::new(),
            next_handover: now,
            unsure_until: now,
            draining: false,
            degraded: None,
            config,
        }
    }

    pub fn me(&self) -> NodeId {
        self.config.id
    }

    pub fn may_start_transfer(&self) -> bool {
        self.transfer.len() < TRANSFERS_MAX && !self.wal.is_backed_up()
    }

    pub fn check_disk(&mut self) {
        let now = self.now;
        if self.wal.failing || now >= self.unsure_until && self.wal.stalled_for(now) >= SLOW_SYNC {
            self.mark_degraded();
        }
        self.degraded = self.degraded.filter(|&(_, until)| now < until);
    }

    /// A host behind a slow network is treated like one with a slow disk: it gets no new work.
    pub fn check_network(&mut self) {
        if self.now >= self.unsure_until && self.cell.has_slow_network(self.now) {
            cov_mark::hit!(host_found_its_network_slow);
            self.mark_degraded();
        }
    }

    fn mark_degraded(&mut self) {
        let since = self.degraded.map_or(self.now, |(since, _)| since);
        self.degraded = Some((since, self.now + DEGRADED_FOR));
    }

    pub fn is_degraded(&self) -> bool {
        self.degraded.is_some()
    }

    pub fn is_leaving(&self) -> bool {
        self.draining || self.cell.health(self.now, self.me()) == Health::GivenUp
    }

    /// Whether another host should lead in this one's place, if any can.
    pub fn should_not_lead(&self) -> bool {
        self.is_leaving()
            || self.degraded.is_some_and(|(since, _)| self.now - since >= HAND_OVER_AFTER)
    }
}
