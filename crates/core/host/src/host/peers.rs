//! Handling the messages of other hosts.

use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::ids::SegmentNumber;
use crate::raft::log::Log;
use crate::recovery::Recovery;
use crate::recovery::damage::Remains;
use crate::recovery::restart::peers::Incarnation;
use crate::wire::{GroupMessage, Holding, Lack, PeerMessage};
use ironfield_protocol::format::FormatError;
use ironfield_protocol::{GroupId, NodeId};

impl Host {
    /// Decodes and handles one frame from another host. A frame in a format that is too new halts
    /// this host.
    pub(super) fn on_peer(&mut self, from: NodeId, body: &[u8]) {
        let cx = &mut self.cx;
        cx.failure_detector.on_message(from, cx.now);
        match cx.formats.newest.read_tagged(body) {
            Ok((format, message)) => {
                cx.formats.advance_to(format, &mut cx.wal, &mut cx.out);
                self.in_format(|host| host.on_peer_message(from, message));
            }
            Err(why @ FormatError::TooNew { .. }) => {
                cx.out.halt(why.in_reading(format_args!("what host {from} says")));
            }
            // Dropping the frame is safe, because any message may be lost and all that matter are
            // sent again.
            Err(why) => {
                cx.stats.frames_malformed += 1;
                if cx.stats.frames_malformed.is_power_of_two() {
                    tracing::error!(%from, %why, "cannot read a message from another host");
                }
            }
        }
    }

    /// Starts elections in the groups led by each host that has fallen silent.
    pub(super) fn suspect_silent_hosts(&mut self) {
        for host in self.cx.failure_detector.check(self.cx.now) {
            cov_mark::hit!(host_suspected);
            self.cx.stats.suspicions += 1;
            tracing::info!(%host, "suspecting a silent host");
            self.on_peer_lost(host);
        }
    }

    pub(super) fn on_peer_lost(&mut self, host: NodeId) {
        let now = self.cx.now;
        self.replicas.each_active(|group| group.consensus.on_peer_lost(host, now));
    }

    fn on_peer_message(&mut self, from: NodeId, message: PeerMessage) {
        let cx = &mut self.cx;
        match message {
            PeerMessage::Group(group, message) => self.on_group(from, group, message),
            PeerMessage::Status(status, probe) => {
                if cx.cell.on_probe(cx.now, from, probe, &mut cx.out) {
                    cx.cell.on_status(cx.now, from, status);
                }
            }
            // Its arrival has been noted, like that of any other message.
            PeerMessage::Heartbeat => {}
            PeerMessage::Bulletin(bulletin) => self.on_bulletin(from, bulletin),
            PeerMessage::Superseded(incarnation) => self.on_superseded(from, incarnation),
            PeerMessage::Goodbye { run } => self.on_goodbye(from, run),
            // A receipt is wanted only during a goodbye, so this one answers an earlier run's.
            PeerMessage::Receipt { .. } => {}
            PeerMessage::Leads(groups) => {
                groups.into_iter().for_each(|(group, term)| cx.cell.note_leader(group, term, from));
            }
            PeerMessage::Locate { nonce, group } => self.on_locate(from, nonce, group),
            PeerMessage::Located { nonce, location } => self.on_located(from, nonce, location),
            PeerMessage::WantSegment(id) => {
                let lack = || lack(self.replicas.get(id.group), id.number);
                cx.segments.on_wanted(id, from, lack, &mut cx.out);
            }
            PeerMessage::DamagedSegment(id, file) => {
                cx.segments.on_received(id, file, &mut cx.out);
                cx.segments.on_lacking(id, from, Lack::Missing);
            }
            PeerMessage::NoSegment(id, lack) => cx.segments.on_lacking(id, from, lack),
            PeerMessage::Segment(id, file) => cx.segments.on_received(id, file, &mut cx.out),
            PeerMessage::ScanReports { term, job, .. } => self.on_scan_delegated(from, term, job),
            PeerMessage::ReportsScanned { term, room, result, .. } => {
                cov_mark::hit!(follower_scanned_reports_for_its_leader);
                self.finish_scan(room, term, result);
            }
            PeerMessage::Tombstones(groups) => self.on_tombstones(groups),
            PeerMessage::Formats(support) => cx.formats.on_support(cx.now, from, support),
        }
    }

    fn on_group(&mut self, from: NodeId, id: GroupId, message: GroupMessage) {
        if self.cx.cell.tombstones().contains(id) {
            // The answer must not be "I hold nothing", which would let the sender go on from its
            // own old copy.
            cov_mark::hit!(asked_about_a_disbanded_group);
            return self.cx.out.peer(from, &PeerMessage::Tombstones(vec![id]));
        }
        if !message.is_answer() {
            self.notify_if_removed(from, id);
        }
        // A full host takes no new replica. It will be asked again, and catch up once it has room.
        let has_room = !self.is_full();
        let cx = &mut self.cx;
        match (message, self.replicas.wake(id)) {
            (GroupMessage::Invite(invitation), None) => self.on_invitation(id, invitation),
            (GroupMessage::Raft(message), Some(Replica::Active(group))) => {
                group.on_raft(from, message, cx)
            }
            // The sender takes this host for a member, so either its disk was wiped or it has just
            // been added to the group.
            (GroupMessage::Raft(message), None) if message.expects_a_member() && has_room => {
                self.start_recovery(id)
            }
            (GroupMessage::Query { nonce, member, incarnation }, _) => {
                let holding = self.holding(id, from, incarnation);
                // The bulletin goes first, so that the asker does not act on an accepted loss which
                // this host knows to be withdrawn.
                let bulletin = self.bulletin();
                self.cx.out.peer(from, &bulletin);
                let damaged = self.replicas.get(id).and_then(Replica::damage).map(|it| it.extent);
                let damaged = damaged.or(self.cx.wal.doubt_about(id).filter(|_| holding.is_none()));
                self.cx.out.group(from, id, GroupMessage::Holds { nonce, holding, damaged });
                if member && self.replicas.get(id).is_none() && has_room {
                    self.start_recovery(id);
                }
            }
            (
                GroupMessage::Holds { nonce, holding, damaged },
                Some(Replica::Recovering(recovery)),
            ) => {
                recovery.on_holds(from, nonce, holding, damaged);
            }
            (GroupMessage::Gather { nonce }, Some(replica)) => {
                let intact = log_for(replica, from).map(Log::image);
                let remains = Box::new(Remains { intact, damage: replica.damage().cloned() });
                cx.out.group(from, id, GroupMessage::Remains { nonce, remains });
            }
            (GroupMessage::Remains { nonce, remains }, Some(Replica::Recovering(recovery))) => {
                recovery.on_remains(from, nonce, *remains);
            }
            (GroupMessage::RequestLog { nonce }, Some(replica)) => {
                if let Some(log) = log_for(replica, from) {
                    cx.out.group(
                        from,
                        id,
                        GroupMessage::LogCopy { nonce, image: Box::new(log.image()) },
                    );
                }
            }
            (GroupMessage::LogCopy { nonce, image }, Some(Replica::Recovering(recovery))) => {
                recovery.on_log_copy(nonce, *image, cx);
                self.replicas.wake_next_transfer();
            }
            (GroupMessage::Committed(at), Some(Replica::Active(group))) => {
                group.consensus.learn_commit(at);
            }
            (GroupMessage::Behind { term }, Some(Replica::Active(group)))
                if term == group.consensus.term() && group.consensus.leader() == Some(from) =>
            {
                let recovery = Recovery::behind(id, group.consensus.log().clone(), from, cx);
                self.replicas.insert(id, Replica::Recovering(recovery));
            }
            // A log that goes beyond `index` may hold a later change that took this host back in.
            (GroupMessage::NotAMember { index }, Some(replica))
                if replica.log().is_none_or(|log| log.last().index <= index)
                    && replica.damage().is_none_or(|damage| damage.extent.last.index <= index) =>
            {
                tracing::info!(group = %id, "this host's replica has been replaced; dropping it");
                self.forget(id);
            }
            _ => {}
        }
    }

    /// What this host holds of a group, as the answer to a recovery query by that incarnation of
    /// `peer`.
    fn holding(&mut self, id: GroupId, peer: NodeId, incarnation: Incarnation) -> Option<Holding> {
        let is_latest = self.hear_incarnation(peer, incarnation);
        let receipt = self.receipts.claim(peer, incarnation);
        let replica = self.replicas.wake(id)?;
        let applied_change = replica.active().map(|group| group.consensus.last_change);
        let log = log_for(replica, peer)?;
        let last_change = log.last_change().or(applied_change).unwrap_or(log.checkpoint.at.index);
        Some(Holding {
            term: log.hard_state.term,
            last: log.last(),
            members: log.possible_members(),
            last_change,
            trusted: is_latest && self.cx.wal.notes.standing(id).current,
            receipt,
        })
    }

    fn start_recovery(&mut self, id: GroupId) {
        let forgotten = self.founding.abandoned_term(id);
        let recovery = Recovery::new(id, None, &mut self.cx).having_heard_of(forgotten);
        self.replicas.insert(id, Replica::Recovering(recovery));
    }

    fn notify_if_removed(&mut self, host: NodeId, id: GroupId) {
        if let Some(leading) = self.replicas.leading(id, &mut self.cx)
            && leading.may_notify_of_removal(host)
        {
            let index = leading.consensus.committed();
            self.cx.out.group(host, id, GroupMessage::NotAMember { index });
        }
    }

    /// Drops this host's replica of a group that may go on elsewhere.
    pub(super) fn forget(&mut self, id: GroupId) {
        self.founding.last_dropped = Some(self.cx.now);
        self.drop_replica(id);
    }

    /// Drops this host's replica of a group, with its log and its segments.
    pub(super) fn drop_replica(&mut self, id: GroupId) {
        let cx = &mut self.cx;
        if let Some(Replica::Active(mut group)) = self.replicas.remove(id) {
            group.resign(cx);
        }
        cx.transfers.remove(&id);
        cx.wal.forget(id);
        cx.segments.delete(id, &mut cx.out, |_| true);
    }
}

fn lack(replica: Option<&Replica>, number: SegmentNumber) -> Lack {
    match replica {
        Some(Replica::Active(group)) if group.state.is_done_with(number) => Lack::Obsolete,
        Some(replica) if replica.log().is_some() => Lack::NotYet,
        _ => Lack::Missing,
    }
}

/// This replica's log, for a peer that is recovering. If this replica leads, it forgets what the
/// peer had acknowledged, since the peer may have lost it.
fn log_for(replica: &mut Replica, peer: NodeId) -> Option<&Log> {
    if let Replica::Active(group) = replica {
        group.consensus.forget_progress(peer);
    }
    replica.log()
}
