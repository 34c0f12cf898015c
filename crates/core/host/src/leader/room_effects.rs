//! Carrying out what a room's sequencer asks for: requesting snapshot uploads, checking them, and
//! reading old hash reports.

use crate::group::command::Slot;
use crate::group::state::Hosted;
use crate::ids::SegmentId;
use crate::interface::{Job, SnapshotTask};
use crate::leader::state::{Leading, Led};
use crate::pending::Purpose;
use crate::storage::late_reports_job::LateReportsJob;
use crate::wire::PeerMessage;
use ironfield_core_room::{ReportScan, RoomEffect, Sequencer};
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::upstream::{ToEdge, Urgency};
use ironfield_protocol::{MatchId, Time};
use std::sync::Arc;

/// The most bytes of snapshots that may have arrived at one host and not yet been checked. That is
/// sixteen snapshots of the largest usual size. What a seat only says that it will send takes none.
pub const UPLOADING_BYTES_MAX: u32 = 256 << 20;

/// A snapshot this small is requested even when the host is at its limit, so that slow uploads of
/// large ones cannot hold it up.
const SMALL_SNAPSHOT_BYTES: u32 = 256 << 10;

pub(super) fn upload_len_max(uploading: u32) -> u32 {
    if uploading > UPLOADING_BYTES_MAX { SMALL_SNAPSHOT_BYTES } else { u32::MAX }
}

impl Leading<'_> {
    pub(super) fn perform_room_effects(&mut self, slot: Slot) {
        let Some(hosted) = self.state.get(slot) else { return };
        while let Some(Led { sequencer: Some(sequencer), .. }) = self.leader.led(slot)
            && let Some(room_effect) =
                sequencer.poll_within(self.cx.now, &hosted.room, upload_len_max(self.cx.uploading))
        {
            self.perform_room_effect(slot, room_effect);
        }
    }

    pub(super) fn perform_room_effect(&mut self, slot: Slot, room_effect: RoomEffect) {
        let Some(hosted) = self.state.get(slot) else { return };
        let (room, term) = (hosted.id, self.leader.term);
        if let Some(Led { sequencer: Some(sequencer), subscribers, .. }) = self.leader.led(slot) {
            match room_effect {
                RoomEffect::AskUpload { seat, turn } => {
                    if let Some(feed) = subscribers.holder(seat) {
                        self.cx
                            .out
                            .edge(feed.edge, &ToEdge::UploadWanted { feed: feed.id, seat, turn });
                    }
                }
                RoomEffect::Check { seat, header, packed } => {
                    let task = SnapshotTask { room, term, header };
                    self.cx.pending.check(task, Some(seat), packed.into(), &mut self.cx.out);
                }
                RoomEffect::Found { requester, before, snapshot } => {
                    if let Some(stored) = snapshot {
                        // This counts as a use, so that the cache keeps the bytes for the fetch.
                        self.cx.snapshots.get((room, stored.name));
                    }
                    if let Some(feed) = subscribers.named(requester) {
                        let answer =
                            ToEdge::Snapshot { feed: feed.id, before, snapshot, is_ranked: true };
                        self.cx.out.edge(feed.edge, &answer);
                    }
                }
                RoomEffect::StillFinding { requester, before } => {
                    if let Some(feed) = subscribers.named(requester) {
                        self.cx
                            .out
                            .edge(feed.edge, &ToEdge::StillFinding { feed: feed.id, before });
                    }
                }
                RoomEffect::AskParts { seat, turn } => {
                    if let Some(feed) = subscribers.holder(seat) {
                        let request = ToEdge::PartsWanted { feed: feed.id, seat, turn };
                        self.cx.out.edge(feed.edge, &request);
                    }
                }
                RoomEffect::ArchiveEvidence(id, evidence) => {
                    self.archive_evidence(room, id, evidence)
                }
                RoomEffect::ReserveForArchive { len } => {
                    if self.cx.uploader.saves.reserve(self.cx.now, room, len as usize) {
                        sequencer.archive_reserved();
                    }
                }
                RoomEffect::WriteToArchive(stored) => self.write_to_archive(room, stored),
                RoomEffect::ReadFromArchive { claim, link } => {
                    let header = SnapshotHeader { claim, link, packed_len: 0 };
                    self.cx.out.job(Job::ReadSnapshot(SnapshotTask { room, term, header }));
                }
                RoomEffect::Withdraw(withdrawal) => {
                    for feed in subscribers.feeds() {
                        let notice = ToEdge::SnapshotWithdrawn { feed: feed.id, withdrawal };
                        self.cx.out.edge(feed.edge, &notice);
                    }
                }
                RoomEffect::ScanReports(request) => {
                    sequencer.scan_stalled(self.cx.pending.are_scans_stalled);
                    self.scan_reports(hosted, request);
                }
            }
        }
    }

    /// Has late reports compared on another thread. If the disk is too busy, or the room's last job
    /// is still out, no job begins here and the sequencer asks again.
    fn scan_reports(&mut self, hosted: &Hosted, request: Arc<ReportScan>) {
        let (room, term) = (hosted.id, self.leader.term);
        let pending = &self.cx.pending;
        let can_begin =
            pending.has_room(Urgency::Player) && !pending.is_judging_late_reports(room, term);
        if !can_begin && !pending.are_scans_stalled {
            return;
        }
        let (segments, warm) = hosted.history.blocks_for(&request);
        let is_lost =
            |&number: &_| self.cx.segments.is_lost(SegmentId { group: room.group(), number });
        let lost = segments.iter().copied().filter(is_lost).collect();
        let job = LateReportsJob { room, segments, lost, warm, request };
        if self.cx.pending.are_scans_stalled {
            self.delegate_scan(term, job.clone());
        }
        if can_begin {
            let token = self.cx.pending.begin(Purpose::LateReports { job: job.clone(), term });
            self.cx.out.job(Job::ScanReports { token, job });
        }
    }

    /// Asks the followers, which have the same segments, to run a scan that was begun in `term`.
    pub fn delegate_scan(&mut self, term: u64, job: LateReportsJob) {
        let request = PeerMessage::ScanReports { term, job };
        for follower in self.consensus.members.all().filter(|&it| it != self.cx.config.id) {
            self.cx.out.peer(follower, &request);
        }
    }

    /// Tells a room's sequencer something, and then does whatever that leads to.
    pub fn tell_sequencer(&mut self, room: MatchId, tell: impl FnOnce(&mut Sequencer, Time)) {
        let Ok((slot, _)) = self.state.find(room) else { return };
        if let Some(sequencer) = self.leader.led(slot).and_then(|led| led.sequencer.as_mut()) {
            tell(sequencer, self.cx.now);
            self.perform_room_effects(slot);
        }
    }
}
