//! The jobs that leaders have given to other threads, and the limits on their number.

use crate::feeds::Page;
use crate::ids::SegmentNumber;
use crate::interface::{Job, SnapshotTask};
use crate::outbox::Outbox;
use crate::storage::late_reports_job::LateReportsJob;
use bytes::Bytes;
use ironfield_protocol::upstream::Urgency;
use ironfield_protocol::{MatchId, NodeId, Seat};
use std::collections::BTreeMap;

/// No read is started for a spectator while this many jobs are unfinished. Players have the higher
/// `READS_MAX`, so spectators are turned away first.
const READS_FOR_SPECTATORS_MAX: usize = 128;
const READS_MAX: usize = 1024;

/// The most pages that may wait for one read.
const READERS_MAX: usize = 256;

/// What a job was started for, and so what to do with its result. A result is dropped if the
/// leader's `term` has ended.
pub enum Purpose {
    Page {
        room: MatchId,
        number: SegmentNumber,
    },
    /// The job is kept so that the followers can be asked to run it, should it fail here.
    LateReports {
        job: LateReportsJob,
        term: u64,
    },
    /// A scan that this host runs for a leader whose own segments are damaged, or cannot be read.
    DelegatedScan {
        room: MatchId,
        term: u64,
        leader: NodeId,
    },
    /// The segment is read only to find out whether it is damaged.
    Probe {
        room: MatchId,
        number: SegmentNumber,
    },
    /// The bytes have come from this seat, or else from the archive.
    Check {
        task: SnapshotTask,
        seat: Option<Seat>,
        packed: Bytes,
    },
}

/// All of a host's unfinished jobs for rooms.
#[derive(Default)]
pub struct Pending {
    next_token: u64,
    purposes: BTreeMap<u64, Purpose>,
    readers: BTreeMap<(MatchId, SegmentNumber), Vec<Page>>,
    /// Whether the scans of old reports, which share a thread, wait for a read that has not returned.
    pub are_scans_stalled: bool,
}

impl Purpose {
    pub fn room(&self) -> MatchId {
        let (Purpose::Page { room, .. }
        | Purpose::LateReports { job: LateReportsJob { room, .. }, .. }
        | Purpose::DelegatedScan { room, .. }
        | Purpose::Probe { room, .. }
        | Purpose::Check { task: SnapshotTask { room, .. }, .. }) = self;
        *room
    }
}

impl Pending {
    /// Records a new job, and returns the token that its result will carry.
    pub fn begin(&mut self, purpose: Purpose) -> u64 {
        self.next_token += 1;
        self.purposes.insert(self.next_token, purpose);
        self.next_token
    }

    /// Forgets a job that has finished, and returns what it was for.
    pub fn finish(&mut self, token: u64) -> Option<Purpose> {
        self.purposes.remove(&token)
    }

    /// Reads a room's block from each of these segments, to find the damaged ones. Each gets its
    /// own job, because one long read would stop at the first damage.
    pub fn probe(&mut self, room: MatchId, segments: &[SegmentNumber], out: &mut Outbox) {
        let urgency = Urgency::Player;
        for &number in segments {
            if self.has_room(urgency) {
                let token = self.begin(Purpose::Probe { room, number });
                out.job(Job::Read { token, room, segments: vec![number], urgency });
            }
        }
    }

    /// Has the bytes of a snapshot checked against its claim.
    pub fn check(
        &mut self,
        mut task: SnapshotTask,
        seat: Option<Seat>,
        packed: Bytes,
        out: &mut Outbox,
    ) {
        task.header.packed_len = packed.len() as u32;
        let token = self.begin(Purpose::Check { task, seat, packed: packed.clone() });
        out.job(Job::CheckSnapshot { token, header: task.header, packed });
    }

    /// Whether a page may wait for a block, which it may not if too many pages or reads are waiting.
    pub fn may_wait(&self, page: &Page, number: SegmentNumber) -> bool {
        match self.readers.get(&(page.room, number)) {
            Some(readers) => readers.len() < READERS_MAX,
            None => self.has_room(page.urgency),
        }
    }

    /// Makes a page wait for a block, and starts the read unless another page has.
    pub fn wait_for_block(&mut self, page: Page, number: SegmentNumber, out: &mut Outbox) {
        let Page { room, urgency, .. } = page;
        if !self.readers.contains_key(&(room, number)) {
            let token = self.begin(Purpose::Page { room, number });
            out.job(Job::Read { token, room, segments: vec![number], urgency });
        }
        self.readers.entry((room, number)).or_default().push(page);
    }

    /// The pages that waited for this block.
    pub fn take_readers(&mut self, room: MatchId, number: SegmentNumber) -> Vec<Page> {
        self.readers.remove(&(room, number)).unwrap_or_default()
    }

    /// The scans that this host has begun as a leader, each with its term.
    pub fn own_scans(&self) -> impl Iterator<Item = (u64, LateReportsJob)> {
        self.purposes.values().filter_map(|purpose| match purpose {
            Purpose::LateReports { job, term } => Some((*term, job.clone())),
            _ => None,
        })
    }

    pub fn is_judging_late_reports(&self, room: MatchId, in_term: u64) -> bool {
        self.purposes.values().any(|purpose| {
            purpose.room() == room
                && matches!(purpose, Purpose::LateReports { term, .. }
                    | Purpose::DelegatedScan { term, .. } if *term == in_term)
        })
    }

    /// Whether another read of this urgency may be started.
    pub fn has_room(&self, urgency: Urgency) -> bool {
        self.purposes.len()
            < if urgency == Urgency::Player { READS_MAX } else { READS_FOR_SPECTATORS_MAX }
    }
}
