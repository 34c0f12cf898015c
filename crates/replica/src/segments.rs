//! Which segment files this host has, and getting the ones that it lacks from its peers.

use crate::cell::Cell;
use crate::outbox::Outbox;
use crate::wire::PeerMessage;
use crate::{Job, SegmentId, SegmentNumber};
use ironfield_protocol::{GroupId, NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

/// Repair's budget: segments being fetched, and being read for peers, at once.
const FETCHES_MAX: usize = 8;
const EXPORTS_MAX: usize = 128;

/// As with a lent log, the first answer after a start is often lost. The wait doubles each round.
const FETCH_TIMEOUT_MIN: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT_MAX: Duration = Duration::from_secs(8);
const RETRY_AFTER: Duration = Duration::from_secs(1);

struct Missing {
    holders: Vec<NodeId>,
    /// Those of `holders` that have not yet been asked in this round.
    untried: Vec<NodeId>,
    /// Those that have not said that they lack it. One of them may have the only copy, or the only
    /// entries to cut it from, and would throw those away if the group went on without it.
    may_have: Vec<NodeId>,
    retry_at: Option<Time>,
    patience: Duration,
}

/// Why a host cannot send a segment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Lack {
    /// Its rooms have all gone to the archive.
    Obsolete,
    /// It may yet find it, or cut it from its log.
    NotYet,
    Missing,
}

enum Fetch {
    Asked { from: NodeId, until: Time },
    Installing,
}

pub struct Segments {
    present: BTreeSet<SegmentId>,
    /// On disk but of no use. They are remembered so that they are deleted like any other.
    damaged: BTreeSet<SegmentId>,
    missing: BTreeMap<SegmentId, Missing>,
    fetches: BTreeMap<SegmentId, Fetch>,
    exports: usize,
}

fn all_of(group: GroupId) -> RangeInclusive<SegmentId> {
    SegmentId { group, number: 0 }..=SegmentId { group, number: SegmentNumber::MAX }
}

impl Segments {
    pub fn new(present: BTreeSet<SegmentId>) -> Segments {
        let (damaged, missing, fetches) = Default::default();
        Segments { present, damaged, missing, fetches, exports: 0 }
    }

    pub fn missing(&self) -> usize {
        self.missing.len()
    }

    pub fn groups(&self) -> BTreeSet<GroupId> {
        self.present.union(&self.damaged).map(|id| id.group).collect()
    }

    pub fn on_stored(&mut self, id: SegmentId) {
        self.present.insert(id);
        self.damaged.remove(&id);
        self.missing.remove(&id);
        self.fetches.remove(&id);
    }

    pub fn on_damaged(&mut self, id: SegmentId) {
        if self.present.remove(&id) {
            self.damaged.insert(id);
        }
    }

    /// Sees to it that these segments of a group are here, fetching from `holders` any that are not.
    pub fn require(&mut self, group: GroupId, numbers: &[SegmentNumber], holders: &[NodeId]) {
        for id in numbers.iter().map(|&number| SegmentId { group, number }) {
            if !self.present.contains(&id) {
                let (untried, may_have) = (holders.to_vec(), holders.to_vec());
                let new = Missing {
                    holders: vec![],
                    untried,
                    may_have,
                    retry_at: None,
                    patience: FETCH_TIMEOUT_MIN,
                };
                self.missing.entry(id).or_insert(new).holders = holders.to_vec();
            }
        }
    }

    /// Whether the group still lacks a segment that some peer may have.
    pub fn is_fetching(&self, group: GroupId, cell: &Cell) -> bool {
        let mut hosts =
            self.missing.range(all_of(group)).flat_map(|(_, missing)| &missing.may_have);
        hosts.any(|&host| host != cell.me && !cell.is_lost(host))
    }

    /// Deletes those segments of a group that `unneeded` picks.
    pub fn delete(
        &mut self,
        group: GroupId,
        out: &mut Outbox,
        unneeded: impl Fn(SegmentNumber) -> bool,
    ) {
        for files in [&mut self.present, &mut self.damaged] {
            let unneeded = files.extract_if(all_of(group), |id| unneeded(id.number));
            unneeded.for_each(|id| out.job(Job::DeleteSegment(id)));
        }
        for (id, _) in self.missing.extract_if(all_of(group), |id, _| unneeded(id.number)) {
            self.fetches.remove(&id);
            // It may be on its way to the disk.
            out.job(Job::DeleteSegment(id));
        }
    }

    pub fn tick(&mut self, now: Time, cell: &Cell, out: &mut Outbox) {
        self.fetches.retain(|_, fetch| match *fetch {
            Fetch::Asked { until, .. } if now >= until => {
                cov_mark::hit!(segment_fetch_timed_out);
                false
            }
            Fetch::Asked { from, .. } => !cell.is_silent(now, from),
            Fetch::Installing => true,
        });
        for (&id, missing) in &mut self.missing {
            if self.fetches.len() >= FETCHES_MAX {
                return;
            }
            if self.fetches.contains_key(&id) || missing.retry_at.is_some_and(|at| now < at) {
                continue;
            }
            missing.untried.retain(|&host| host != cell.me && cell.may_be_alive(now, host));
            // Followers come last in `holders`, and have more time to spare than the leader.
            if let Some(from) = missing.untried.pop() {
                out.peer(from, &PeerMessage::WantSegment(id));
                self.fetches.insert(id, Fetch::Asked { from, until: now + missing.patience });
            } else {
                if missing.may_have.iter().any(|&host| !cell.may_be_alive(now, host)) {
                    cov_mark::hit!(segment_awaited_from_an_absent_host);
                }
                missing.untried.clone_from(&missing.holders);
                missing.retry_at = Some(now + RETRY_AFTER);
                missing.patience = FETCH_TIMEOUT_MAX.min(2 * missing.patience);
            }
        }
    }

    /// `lack` says why the segment is not here, if this host is not looking for it too.
    pub fn on_wanted(
        &mut self,
        id: SegmentId,
        to: NodeId,
        lack: impl FnOnce() -> Lack,
        out: &mut Outbox,
    ) {
        if !self.present.contains(&id) {
            let lack = if self.missing.contains_key(&id) { Lack::Missing } else { lack() };
            out.peer(to, &PeerMessage::NoSegment(id, lack));
        } else if self.exports < EXPORTS_MAX {
            self.exports += 1;
            out.job(Job::ExportSegment { id, to });
        }
    }

    pub fn on_exported(
        &mut self,
        id: SegmentId,
        to: NodeId,
        file: Option<&[u8]>,
        out: &mut Outbox,
    ) {
        self.exports = self.exports.saturating_sub(1);
        out.peer(
            to,
            &file.map_or(PeerMessage::NoSegment(id, Lack::Missing), |file| {
                PeerMessage::Segment(id, file)
            }),
        );
    }

    pub fn on_lacking(&mut self, id: SegmentId, from: NodeId, lack: Lack) {
        let Some(missing) = self.missing.get_mut(&id) else { return };
        match lack {
            Lack::Obsolete => missing.may_have.clear(),
            Lack::Missing => missing.may_have.retain(|&host| host != from),
            Lack::NotYet => {}
        }
        if matches!(self.fetches.get(&id), Some(Fetch::Asked { .. })) {
            self.fetches.remove(&id);
        }
    }

    pub fn on_received(&mut self, id: SegmentId, file: &[u8], out: &mut Outbox) {
        if !self.missing.contains_key(&id)
            || matches!(self.fetches.get(&id), Some(Fetch::Installing))
        {
            return;
        }
        self.fetches.insert(id, Fetch::Installing);
        out.job(Job::InstallSegment { id, file: file.to_vec() });
    }

    pub fn on_installed(&mut self, id: SegmentId, ok: bool) {
        // If it is no longer wanted, its deletion was queued behind this.
        if self.fetches.remove(&id).is_some() && ok {
            self.on_stored(id);
        }
    }
}
