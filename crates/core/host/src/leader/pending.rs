//! The jobs that leaders have given to other threads, and the limits on their number.

use super::feeds::{Feed, send_page};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Block, Job, LateReportsJob, SegmentNumber, group::history};
use bytes::Bytes;
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::upstream::Urgency;
use ironfield_protocol::{MatchId, NodeId, Seat, TurnNumber};
use std::collections::{BTreeMap, BTreeSet};

/// No read is started for a spectator while this many jobs are unfinished. Players have the higher
/// `READS_MAX`, so spectators are turned away first.
const READS_FOR_SPECTATORS_MAX: usize = 128;
const READS_MAX: usize = 1024;

/// The most feeds that may wait for one read.
const READERS_MAX: usize = 256;

const ARCHIVING_MAX: usize = 16;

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
    /// A scan that this host runs for a leader whose own segments are damaged.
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
    Check {
        room: MatchId,
        term: u64,
        seat: Seat,
        header: SnapshotHeader,
        packed: Bytes,
    },
}

/// All of a host's unfinished jobs for rooms.
#[derive(Default)]
pub struct Pending {
    next_token: u64,
    purposes: BTreeMap<u64, Purpose>,
    readers: BTreeMap<(MatchId, SegmentNumber), Vec<(Feed, TurnNumber)>>,
    archiving: BTreeSet<MatchId>,
}

impl Purpose {
    pub fn room(&self) -> MatchId {
        let (Purpose::Page { room, .. }
        | Purpose::LateReports { job: LateReportsJob { room, .. }, .. }
        | Purpose::DelegatedScan { room, .. }
        | Purpose::Probe { room, .. }
        | Purpose::Check { room, .. }) = self;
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

    /// Notes that a match is being archived. Returns false if it already is, or if too many others
    /// are.
    pub fn begin_archiving(&mut self, room: MatchId) -> bool {
        self.archiving.len() < ARCHIVING_MAX && self.archiving.insert(room)
    }

    pub fn finish_archiving(&mut self, room: MatchId) {
        self.archiving.remove(&room);
    }
}

/// Sends a feed a page of turns from a segment, from the cache or after a read. If too many reads
/// are waiting, the page is empty and the edge asks again.
pub fn read_page(
    feed: Feed,
    room: MatchId,
    number: SegmentNumber,
    from: TurnNumber,
    urgency: Urgency,
    cx: &mut Context,
) {
    if let Some(block) = cx.blocks.get((room, number)) {
        return send_page(feed, from, turns_from(block, from), &mut cx.out);
    }
    let has_room = cx.pending.has_room(urgency);
    match cx.pending.readers.get_mut(&(room, number)) {
        Some(readers) if readers.len() < READERS_MAX => readers.push((feed, from)),
        None if has_room => {
            cx.pending.readers.insert((room, number), vec![(feed, from)]);
            let token = cx.pending.begin(Purpose::Page { room, number });
            cx.out.job(Job::Read { token, room, segments: vec![number], urgency });
        }
        _ => send_page(feed, from, &[], &mut cx.out),
    }
}

/// Sends their pages to the feeds that waited for this block. Saved turns are the same under any
/// leader, so the term is not checked.
pub fn page_read(room: MatchId, number: SegmentNumber, block: Option<Block>, cx: &mut Context) {
    for (feed, from) in cx.pending.readers.remove(&(room, number)).unwrap_or_default() {
        if cx.feeds.find(feed.edge, feed.id).is_some() {
            let turns = block.as_ref().map_or(&[][..], |block| turns_from(block, from));
            send_page(feed, from, turns, &mut cx.out);
        }
    }
    if let Some(block) = block {
        let bytes = block.turns.len() + block.reports.len() + size_of::<Block>();
        cx.blocks.insert((room, number), block, bytes);
    }
}

fn turns_from(block: &Block, from: TurnNumber) -> &[u8] {
    from.checked_sub(block.first).map_or(&[], |count| history::skip(&block.turns, count))
}
