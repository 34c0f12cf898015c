//! Publishing the core's statistics, as metrics and for the [`Handle`](crate::Handle).

use crate::disk_stalls::DiskStalls;
use ironfield_core_host::StoppedGroups;
use ironfield_core_host::{GroupSize, Stats};
use ironfield_protocol::NodeId;
use ironfield_server_net::clock;
use std::sync::{Arc, Mutex};
use std::time::Duration;

type Read = fn(&Stats) -> u64;

macro_rules! named {
    ($suffix:literal: $($field:ident),* $(,)?) => {
        &[$((concat!("ironfield_", stringify!($field), $suffix), |stats| stats.$field)),*]
    };
}

const LEVELS: &[(&str, Read)] = named!("":
    groups_led, groups_followed, groups_recovering, groups_degraded,
    rooms_led, rooms_followed, rooms_unarchived, rooms_on_hold, nodes_shunned, hosts_parted, segments_missing,
    snapshot_cache_bytes, unarchived_snapshot_bytes,
    oldest_result_wait_seconds, oldest_upload_wait_seconds, oldest_live_copy_wait_seconds,
);

const COUNTS: &[(&str, Read)] = named!("_total":
    turns_saved, elections, suspicions, shunnings, handovers, commits, divergences,
    snapshots_accepted, snapshots_rejected, segments_repaired, replicas_replaced, replicas_moved, leaders_moved,
    matches_archived, matches_cut_off, frames_malformed,
    playerminutes, playerminutes_rough, playerminutes_rough_by_servers,
);

/// The place where the replica thread puts the core's statistics for other threads to read.
#[derive(Clone)]
pub struct Board {
    pub disk_stalls: DiskStalls,
    latest: Arc<Mutex<Stats>>,
    group_sizes: Arc<Mutex<Vec<GroupSize>>>,
    given_up: Arc<Mutex<Vec<NodeId>>>,
    stopped_groups: Arc<Mutex<StoppedGroups>>,
    recorded_hosts: Arc<Mutex<Option<Vec<NodeId>>>>,
    /// What the replica thread had used when it last published.
    processor_time: Arc<Mutex<Duration>>,
    levels: Arc<[(metrics::Gauge, Read)]>,
    counts: Arc<[(metrics::Counter, Read)]>,
}

/// Replaces a figure unless it is being read. The reader may have the lowest priority, and the replica thread must not
/// wait for it. Each figure is posted again within a second.
fn post<T>(place: &Mutex<T>, figure: T) {
    if let Ok(mut place) = place.try_lock() {
        *place = figure;
    }
}

impl Board {
    pub fn new() -> Board {
        Board {
            disk_stalls: DiskStalls::default(),
            latest: Arc::default(),
            group_sizes: Arc::default(),
            given_up: Arc::default(),
            stopped_groups: Arc::default(),
            recorded_hosts: Arc::default(),
            processor_time: Arc::default(),
            levels: LEVELS.iter().map(|&(name, read)| (metrics::gauge!(name), read)).collect(),
            counts: COUNTS.iter().map(|&(name, read)| (metrics::counter!(name), read)).collect(),
        }
    }

    /// `on_surveys` is the processor time so far that was no cost of live matches.
    pub fn publish(&self, stats: Stats, on_surveys: Duration) {
        self.levels.iter().for_each(|(gauge, read)| gauge.set(read(&stats) as f64));
        self.counts.iter().for_each(|(counter, read)| counter.absolute(read(&stats)));
        post(&self.latest, stats);
        post(&self.processor_time, clock::thread_processor_time().saturating_sub(on_surveys));
    }

    pub fn processor_time(&self) -> Duration {
        *self.processor_time.lock().expect("no holder panics")
    }

    pub fn publish_group_sizes(&self, sizes: Vec<GroupSize>) {
        post(&self.group_sizes, sizes);
    }

    pub fn group_sizes(&self) -> Vec<GroupSize> {
        self.group_sizes.lock().expect("no holder panics").clone()
    }

    pub fn publish_given_up(&self, hosts: Vec<NodeId>) {
        post(&self.given_up, hosts);
    }

    pub fn given_up(&self) -> Vec<NodeId> {
        self.given_up.lock().expect("no holder panics").clone()
    }

    pub fn publish_stopped_groups(&self, groups: StoppedGroups) {
        post(&self.stopped_groups, groups);
    }

    pub fn stopped_groups(&self) -> StoppedGroups {
        self.stopped_groups.lock().expect("no holder panics").clone()
    }

    pub fn publish_recorded_hosts(&self, hosts: Vec<NodeId>) {
        post(&self.recorded_hosts, Some(hosts));
    }

    pub fn recorded_hosts(&self) -> Option<Vec<NodeId>> {
        self.recorded_hosts.lock().expect("no holder panics").clone()
    }

    pub fn latest(&self) -> Stats {
        *self.latest.lock().expect("no holder panics")
    }
}
