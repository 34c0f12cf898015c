//! The scans that compare late hash reports with those on disk, and what happens when one meets a
//! damaged segment.
//!
//! A repair takes longer the more is damaged, but P17 (divergence flagged) has a deadline. So a
//! leader whose scan fails does not only wait for the repair. It also sends the scan to its
//! followers, which have the same segments, and takes whichever result comes first. It does the same
//! in a shortage, and while a read does not return. It does not with a scan that is merely slow, since
//! any player can cause one.

use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::ids::{SegmentId, SegmentNumber};
use crate::interface::Job;
use crate::pending::Purpose;
use crate::storage::late_reports_job::{LateReportsError, LateReportsJob};
use crate::wire::PeerMessage;
use ironfield_core_room::ScanResult;
use ironfield_protocol::format::FormatError;
use ironfield_protocol::upstream::Urgency;
use ironfield_protocol::{MatchId, NodeId};

impl Host {
    pub(super) fn on_reports_scanned(
        &mut self,
        token: u64,
        answer: Result<ScanResult, LateReportsError>,
    ) {
        let Some(purpose) = self.cx.pending.finish(token) else { return };
        let room = purpose.room();
        match (purpose, answer) {
            (purpose, Err(LateReportsError::Damaged(number))) => {
                self.repair_from(room, number);
                if let Purpose::LateReports { job, term } = purpose {
                    self.on_own_scan_failed(term, job);
                }
            }
            (Purpose::LateReports { job, term }, Err(LateReportsError::Shortage)) => {
                self.on_own_scan_failed(term, job);
            }
            (_, Err(LateReportsError::Shortage)) => {}
            (_, Err(LateReportsError::Unreadable)) => {
                let why = FormatError::Mismatch(self.format());
                self.cx.out.halt(why.in_reading(format_args!("the hash reports of match {room}")));
            }
            (Purpose::LateReports { term, .. }, Ok(result)) => self.finish_scan(room, term, result),
            (Purpose::DelegatedScan { term, leader, .. }, Ok(result)) => {
                self.cx.out.peer(leader, &PeerMessage::ReportsScanned { term, room, result });
            }
            (_, Ok(_)) => {}
        }
    }

    /// Gives a scan's result to the room's sequencer, which ignores all but the first.
    pub(super) fn finish_scan(&mut self, room: MatchId, term: u64, result: ScanResult) {
        self.tell_sequencer(room, Some(term), |sequencer, now| {
            sequencer.scan_finished(now, result)
        });
    }

    /// Has the scan repeated here, and delegates it to the followers. They are asked again in case a
    /// message was lost, or their own repairs end sooner. That happens ever more rarely, so that a
    /// segment which no replica can read does not keep all of them scanning.
    fn on_own_scan_failed(&mut self, term: u64, job: LateReportsJob) {
        let mut failures = 0;
        self.tell_sequencer(job.room, Some(term), |sequencer, now| {
            failures = sequencer.scan_failed(now);
        });
        if failures.is_power_of_two() {
            if failures > 1 {
                cov_mark::hit!(report_scan_delegated_again);
            }
            self.delegate_scan(term, job);
        }
    }

    /// A busy machine can look stalled too. So a stall is no failure, and holds turns back only
    /// while it lasts, once a flag would be late and no follower has answered.
    pub(super) fn on_scans_stalled(&mut self, are_stalled: bool) {
        if std::mem::replace(&mut self.cx.pending.are_scans_stalled, are_stalled) == are_stalled {
            return;
        }
        for (term, job) in Vec::from_iter(self.cx.pending.own_scans()) {
            self.tell_sequencer(job.room, Some(term), |sequencer, _| {
                sequencer.scan_stalled(are_stalled)
            });
            if are_stalled {
                self.delegate_scan(term, job);
            }
        }
    }

    fn delegate_scan(&mut self, term: u64, job: LateReportsJob) {
        if let Some(mut leading) = self.replicas.leading(job.room.group(), &mut self.cx) {
            leading.delegate_scan(term, job);
        }
    }

    /// Runs a scan for the room's leader, if this host has every segment that the scan needs.
    pub(super) fn on_scan_delegated(&mut self, leader: NodeId, term: u64, job: LateReportsJob) {
        let (cx, room, group) = (&mut self.cx, job.room, job.room.group());
        let replica = self.replicas.get(group).and_then(Replica::active);
        if replica.is_some_and(|replica| replica.state.find(room).is_ok())
            && job.segments.iter().all(|&number| cx.segments.has(SegmentId { group, number }))
            && cx.pending.has_room(Urgency::Player)
            && !cx.pending.is_judging_late_reports(room, term)
        {
            let token = cx.pending.begin(Purpose::DelegatedScan { room, term, leader });
            cx.out.job(Job::ScanReports { token, job });
        }
    }

    /// Starts the repair of a segment that a scan could not read. If the damage is news, the room's
    /// later segments are read too, so that all the damaged ones are repaired together.
    fn repair_from(&mut self, room: MatchId, number: SegmentNumber) {
        let was_missing = self.cx.segments.missing(&self.cx.cell);
        self.on_segment_damaged(SegmentId { group: room.group(), number });
        if self.cx.segments.missing(&self.cx.cell) > was_missing {
            cov_mark::hit!(report_scan_probes_for_more_damage);
            let unread = self.segments_after(room, number);
            self.cx.pending.probe(room, &unread, &mut self.cx.out);
        }
    }

    /// A room's segments on this disk that come after `number`. Those that are still in memory are
    /// included: they may have left it by the time that the job is repeated, and would then need a
    /// second repair.
    fn segments_after(&self, room: MatchId, number: SegmentNumber) -> Vec<SegmentNumber> {
        let Some(group) = self.replicas.get(room.group()).and_then(Replica::active) else {
            return Vec::new();
        };
        let on_disk = &group.consensus.log().checkpoint.segments;
        let all = group.state.find(room).into_iter().flat_map(|(_, it)| it.history.segments());
        all.filter(|later| *later > number && on_disk.contains_key(later)).collect()
    }
}
