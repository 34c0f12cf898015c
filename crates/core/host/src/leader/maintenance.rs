//! A leader's periodic work: compacting the log, retiring ended matches, replacing lost replicas
//! and disbanding an empty group.

use crate::api::call::Health;
use crate::cell::moves::Move;
use crate::cell::placement;
use crate::group::command::{Command, Slot};
use crate::group::state::Hosted;
use crate::leader::moves::work_of;
use crate::leader::state::{Leading, Retirement};
use crate::raft::members::{Change, REPLICAS};
use ironfield_core_room::Sequencer;
use ironfield_prefetch as prefetch;
use ironfield_protocol::format::Needs;
use ironfield_protocol::{MatchId, NodeId, Time};
use std::ops::ControlFlow;
use std::time::Duration;

const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// A group compacts ahead of its timer once its log has this many bytes. That bounds its memory and
/// the size of its segments.
const COMPACT_BYTES: usize = 4 << 20;

/// A host that was too slow as a learner is passed over for this many times `replace_after`. Each try
/// copies the whole group.
const SLOW_LEARNER_SHUNNED_FOR: u32 = 5;

/// An ended match that still has clients stays for at most this many times `linger`.
const LINGERS_MAX: u32 = 60;

/// A client counts as reading for this many times `linger` after a page, since buffers hold minutes of turns.
const LINGERS_BETWEEN_PAGES_MAX: u32 = 10;

const ARCHIVE_RETRY_AFTER: Duration = Duration::from_secs(3);
const LOAD_GIVEN_UP_AFTER: Duration = Duration::from_secs(600);

/// The API sends a match's next piece within this time, even across a failover.
const NEXT_PIECE_WITHIN: Duration = Duration::from_secs(10);

impl super::Leader {
    pub fn unarchived(&self) -> usize {
        self.maintenance.unarchived
    }

    /// Whether a replica is moving to that host, to even out the load.
    pub fn is_moving_to(&self, host: NodeId) -> bool {
        matches!(self.maintenance.moving, Some(Move::Replica { to, .. }) if to == host)
    }

    /// Whether the archive is known to have this room's match.
    pub fn has_archived(&self, slot: Slot) -> bool {
        let led = self.rooms.get(slot.0 as usize).and_then(Option::as_ref);
        led.is_some_and(|it| matches!(it.retirement, Retirement::Archived { .. }))
    }

    /// Has every match that lingers offered to the archive again before it is released.
    pub fn archive_again(&mut self, now: Time) {
        for led in self.rooms.iter_mut().flatten() {
            if let Retirement::Archived { ended_at } = led.retirement {
                led.retirement = Retirement::Ended { at: ended_at, try_archive_at: now };
            }
        }
    }

    pub fn is_disbanding(&self) -> bool {
        self.maintenance.disbanding
    }
}

impl Leading<'_> {
    pub(super) fn tick_maintenance(&mut self, uncompacted_bytes: usize) {
        self.compact_if_due(uncompacted_bytes);
        self.tick_handover();
        let members = &self.consensus.members;
        if self.cx.now >= self.leader.maintenance.next_review {
            self.leader.maintenance.next_review = self.cx.now + REVIEW_EVERY;
            self.disband_if_unused();
            self.review_rooms();
            self.save_given_up_segments();
        } else if members.voters.len() <= REPLICAS
            && members.leaving.is_none()
            && self.leader.maintenance.moving.is_none()
        {
            // With four voters, one of them lost, every survivor is needed for each turn, and while
            // one is leaving, surveys wait for it. So those cases do not wait for the next review, and nor does a move.
            return;
        }
        if let Some(change) = self.next_change() {
            self.consensus.propose_change(change);
        }
    }

    fn compact_if_due(&mut self, uncompacted_bytes: usize) {
        let (maintenance, now) = (&mut self.leader.maintenance, self.cx.now);
        let due = now >= maintenance.next_compact || uncompacted_bytes >= COMPACT_BYTES;
        let is_idle = uncompacted_bytes == 0 && self.state.is_empty();
        if !due || is_idle || self.consensus.committed() < maintenance.compaction {
            return;
        }
        // The group's age advances by two intervals at most. A long idle time must not expire keys
        // that have only just arrived.
        let elapsed = (now - maintenance.last_compact).min(2 * self.cx.config.compact_every);
        if let Some(format) = Needs::met_by(self.cx.formats.in_use) {
            self.consensus.propose(&Command::Rehearse(format), self.cx);
        }
        let compact = Command::Compact {
            elapsed_s: elapsed.as_secs() as u32,
            unix_s: self.cx.unix_s,
            tablet_rows_min: Some(self.cx.config.tablet_rows_min),
        };
        if let Some(index) = self.consensus.propose(&compact, self.cx) {
            maintenance.compaction = index;
            (maintenance.last_compact, maintenance.next_compact) =
                (now, now + self.cx.config.compact_every);
        }
    }

    /// Proposes `Disband` once the group has been empty for long enough. Giving out an id counts as
    /// use, because the id may be tied to an idempotency key and its match created much later.
    fn disband_if_unused(&mut self) {
        let (maintenance, now) = (&mut self.leader.maintenance, self.cx.now);
        if self.state.rooms().next().is_some() || !self.leader.reserved.is_empty() {
            (maintenance.last_used, maintenance.disbanding) = (now, false);
        } else if now - maintenance.last_used >= self.cx.config.disband_after
            && !maintenance.disbanding
            && !self.consensus.log().checkpoint.key_group
        {
            maintenance.disbanding = self.consensus.propose(&Command::Disband, self.cx).is_some();
        }
    }

    /// Proposes this host's list of accepted losses if the log's differs. It does if the order came before
    /// this replica led, or a segment has since been found or deleted.
    fn save_given_up_segments(&mut self) {
        let numbers = self.cx.segments.given_up(self.consensus.group);
        if numbers != self.state.segments_given_up {
            self.consensus.propose(&Command::GiveUpSegments(numbers), self.cx);
        }
    }

    fn review_rooms(&mut self) {
        let now = self.cx.now;
        let (mut live, mut turns_per_s, mut rates, mut unarchived) = (0, 0, 0u64, 0);
        self.leader.maintenance.work = 0;
        for (slot, hosted) in self.state.rooms() {
            self.state.prefetch_after(slot);
            prefetch::ahead(&self.leader.rooms, slot.0 as usize, |led, depth| {
                led.iter().for_each(|led| led.subscribers.prefetch_absentees(depth));
            });
            self.review_absences(slot, hosted);
            self.review_lags(slot, hosted);
            if hosted.is_over() {
                // An ended room closes no more turns, but a joiner may still be waiting for its
                // snapshot.
                self.perform_room_effects(slot);
            } else {
                let (bytes, bytes_max) = (hosted.history.bytes(), self.cx.config.match_bytes_max);
                if bytes > bytes_max {
                    self.tell_sequencer(hosted.id, |it, _| it.limit_size(bytes, bytes_max));
                }
                self.leader.maintenance.work += work_of(hosted);
                let hz = hosted.room.spec().turn_hz;
                (live, turns_per_s, rates) =
                    (live + 1, turns_per_s + u32::from(hz), rates | 1 << hz);
            }
            let doubtful = self.cx.segments.take_unprobed(hosted.id, &hosted.history);
            self.cx.pending.probe(hosted.id, &doubtful, &mut self.cx.out);
            unarchived +=
                usize::from(matches!(self.retire(slot, hosted), Some(Retirement::Ended { .. })));
        }
        let leader = &mut *self.leader;
        (leader.live_rooms, leader.turns_per_s, leader.maintenance.unarchived) =
            (live, turns_per_s, unarchived);
        let sequencers = leader.rooms.iter().flatten().filter_map(|led| led.sequencer.as_deref());
        leader.uploading = sequencers.map(Sequencer::upload_len).fold(0, u32::saturating_add);
        leader.paces.retain(|hz, _| rates & 1 << hz != 0);
        leader.reserved.retain(|_, until| now < *until);
    }

    /// Moves a room one step towards being released. An ended match is never released before the
    /// archive has it, and the evidence of its divergences, nor while the store may have lost them.
    fn retire(&mut self, slot: Slot, hosted: &Hosted) -> Option<Retirement> {
        let now = self.cx.now;
        let led = self.leader.led(slot)?;
        let pages_apart_max = self.cx.config.linger.saturating_mul(LINGERS_BETWEEN_PAGES_MAX);
        let is_read = led.paged_at.is_some_and(|at| now - at < pages_apart_max);
        // The players of a match that was cut off do not know that it is over, and may come at any time.
        // Nor does a slow reader, which may be playing what it has read with no connection.
        // But a lost segment keeps `health` from passing, and no client could get past it.
        let is_awaited = (hosted.cut_off.is_some() || hosted.has_slow_reader)
            && self.cx.segments.loss(hosted.id).is_none();
        if is_read && led.subscribers.feeds().next().is_some() || is_awaited {
            led.watched_at = now;
        }
        let (retirement, watched_at) = (led.retirement, led.watched_at);
        let holds_evidence = || led.sequencer.as_ref().is_some_and(|it| it.holds_evidence());
        let next = match retirement {
            Retirement::Archived { .. } if holds_evidence() || self.cx.witness.is_store_doubted => {
                retirement
            }
            Retirement::Live if hosted.is_over() => {
                // This saves that its end is committed. Otherwise a hold would doubt that, and release the match.
                self.consensus.propose(&Command::Barrier, self.cx);
                Retirement::Ended { at: now, try_archive_at: now }
            }
            Retirement::Ended { at, try_archive_at }
                if now >= try_archive_at
                    && self.cx.archive(self.state, hosted, &self.consensus.members.voters) =>
            {
                Retirement::Ended { at, try_archive_at: now + ARCHIVE_RETRY_AFTER }
            }
            Retirement::Archived { ended_at } if self.has_lingered(ended_at, watched_at) => {
                self.release(Command::Release(hosted.id))?
            }
            Retirement::Loading(at) if now - at >= LOAD_GIVEN_UP_AFTER => {
                self.release(Command::GiveUpLoading(hosted.id))?
            }
            unchanged => unchanged,
        };
        self.leader.led(slot)?.retirement = next;
        Some(next)
    }

    /// Whether an ended match has waited long enough for its clients. One that is far behind keeps its
    /// edge's feed open, and is waited for longer unless a replica needs the room.
    fn has_lingered(&self, ended_at: Time, watched_at: Time) -> bool {
        let (cell, now, linger) = (&self.cx.cell, self.cx.now, self.cx.config.linger);
        // A cell refuses matches well before any of its hosts is full.
        let is_crowded = |rooms: u32| 2 * rooms as usize >= self.cx.config.rooms_max;
        let needs_room = |host| {
            let status = cell.get(host).map(|peer| peer.status);
            status.is_some_and(|it| it.full || it.out_of_room || is_crowded(it.rooms_held))
        };
        now - ended_at >= linger
            && (now - watched_at >= linger
                || now - ended_at >= linger.saturating_mul(LINGERS_MAX)
                || self.consensus.members.all().any(needs_room))
    }

    /// Gives up a held match that a player asks for, if its loading stands still. No pass is issued during a loading,
    /// so backups have lost the rest. It is then like any match that they have lost.
    pub(super) fn give_up_undone_loading(&mut self, slot: Slot, id: MatchId) {
        if let Some(Retirement::Loading(at)) = self.leader.led(slot).map(|it| it.retirement)
            && self.cx.now - at >= NEXT_PIECE_WITHIN
            && let Some(released) = self.release(Command::GiveUpLost(id))
            && let Some(led) = self.leader.led(slot)
        {
            led.retirement = released;
        }
    }

    /// Releases a match that the archive has, though this log does not show its end.
    pub(super) fn release_archived(&mut self, id: MatchId) {
        if let Some(released) = self.release(Command::FoundInArchive(id))
            && let Ok((slot, _)) = self.state.find(id)
            && let Some(led) = self.leader.led(slot)
        {
            led.retirement = released;
        }
    }

    fn release(&mut self, command: Command) -> Option<Retirement> {
        self.consensus.propose(&command, self.cx).map(|_| Retirement::Released)
    }

    /// Begins to write a match that waits for the archive, if there is a place for it.
    pub fn offer_to_archive(&mut self, id: MatchId) {
        if let Ok((slot, hosted)) = self.state.find(id)
            && let Some(Retirement::Ended { .. }) = self.leader.led(slot).map(|it| it.retirement)
        {
            self.retire(slot, hosted);
        }
    }

    /// Notes that the archive has this match, so that it can be released after lingering.
    pub fn on_archived(&mut self, id: MatchId) {
        if let Some(led) = self.state.find(id).ok().and_then(|(slot, _)| self.leader.led(slot))
            && let Retirement::Ended { at, .. } = led.retirement
        {
            led.retirement = Retirement::Archived { ended_at: at };
            self.cx.stats.matches_archived += 1;
            self.tell_sequencer(id, Sequencer::match_archived);
        }
    }

    /// Notes a learner that is too slow, and returns all the hosts that have lately been so.
    fn review_slow_learners(&mut self) -> Vec<NodeId> {
        let (learners, cx) = (&self.consensus.members.learners, &*self.cx);
        let maintenance = &mut self.leader.maintenance;
        // Copying a large group may rightly take long, so that time is not held against a learner.
        let is_running = |&host: &NodeId| {
            cx.cell.get(host).is_some_and(|peer| peer.status.groups_recovering == 0)
        };
        if !learners.iter().any(is_running) {
            maintenance.learner_lags_since = cx.now;
        }
        let is_overdue = cx.now - maintenance.learner_lags_since > cx.config.replace_after;
        for &learner in learners {
            if is_overdue || cx.cell.health(cx.now, learner) == Health::Degraded {
                maintenance.slow_learners.insert(learner, cx.now);
            }
        }
        let shunned_for = cx.config.replace_after.saturating_mul(SLOW_LEARNER_SHUNNED_FOR);
        maintenance.slow_learners.retain(|_, &mut slow_at| cx.now - slow_at < shunned_for);
        maintenance.slow_learners.keys().copied().collect()
    }

    /// The next change of members that the group needs, if any. A lost voter is replaced in three
    /// steps: add a learner, promote it, remove the voter. The other order passes through two
    /// voters, and losing either then would stop the group for good.
    fn next_change(&mut self) -> Option<Change> {
        if self.consensus.is_changing_members() {
            return None;
        }
        let slow = self.review_slow_learners();
        if let Some(host) = self.consensus.members.leaving {
            return Some(Change::Remove(host));
        }
        if let ControlFlow::Break(step) = self.next_step_of_move() {
            return step;
        }
        let (members, cx) = (&self.consensus.members, &mut *self.cx);
        let has_no_room = |host| {
            cx.cell.is_full(host)
                && self.consensus.unanswered_for(host, cx.now) > cx.config.replace_after
        };
        let given_up = |&host: &NodeId| {
            host != cx.me()
                && (cx.cell.health(cx.now, host) == Health::GivenUp || has_no_room(host))
        };
        // A voter that would fail together with another is replaced like a lost one.
        let lost = members.voters.iter().copied().find(given_up);
        let lost = lost.or_else(|| placement::crowding(&cx.cell, &members.voters));
        let maintenance = &mut self.leader.maintenance;
        let in_other_zones = placement::in_other_zones(&cx.cell, cx.now, members);
        let lacks_a_voter = members.voters.len() < REPLICAS
            || lost.is_some()
            || in_other_zones.iter().any(|host| !slow.contains(host));
        if lacks_a_voter {
            maintenance.last_lacked_a_voter = cx.now;
        }
        let staying: Vec<_> = members.voters.iter().copied().filter(|it| !given_up(it)).collect();
        // A replacement is abandoned only for a voter that has caught up, or has stayed for long.
        // One that is barely well enough would otherwise have a learner added and removed for ever.
        let is_whole = !lacks_a_voter
            && (cx.now - maintenance.last_lacked_a_voter > cx.config.replace_after
                || self.consensus.stragglers(cx).all(|host| members.learners.contains(&host)));
        match members.learners.first().copied() {
            _ if members.voters.len() > REPLICAS => {
                // If the lost voter is back, there is no longer an obvious one to remove, so one
                // that lags is chosen, or else one that shares a zone.
                let others = members.voters.iter().copied().filter(|&host| host != cx.me());
                let laggard = others.max_by_key(|&host| {
                    let shares_a_zone = placement::shares_a_zone(&cx.cell, &members.voters, host);
                    (!self.consensus.keeps_up(host, cx.now), shares_a_zone)
                });
                if members.voters.iter().filter(|&&host| cx.cell.is_silent(cx.now, host)).count()
                    > 1
                {
                    cov_mark::hit!(second_voter_lost_during_a_replacement);
                }
                lost.or(laggard).map(Change::Remove)
            }
            None if lacks_a_voter => {
                let mut spare = |unfit: &[NodeId]| {
                    placement::spare_except(&cx.cell, cx.now, &mut cx.rng, &staying, unfit, |_| ())
                };
                let spare = spare(&slow).or_else(|| spare(&[]))?;
                Some(Change::AddLearner(spare, cx.cell.incarnation_of(spare)))
            }
            None => None,
            Some(learner) if given_up(&learner) || is_whole => Some(Change::Remove(learner)),
            Some(learner) if !self.consensus.keeps_up(learner, cx.now) => {
                // A new incarnation cannot use the old one's invitation, and without one it would
                // wait for the very voter that it is to replace.
                let invited = members.invitations.get(&learner).map(|it| it.incarnation);
                let is_invited = invited == Some(cx.cell.incarnation_of(learner));
                if !is_invited {
                    cov_mark::hit!(learner_lost_its_invitation);
                    return Some(Change::Remove(learner));
                }
                // A slow learner may never keep up, so it makes way for a spare that is still untried.
                if !slow.contains(&learner) {
                    return None;
                }
                placement::spare_except(&cx.cell, cx.now, &mut cx.rng, &staying, &slow, |_| ())?;
                cov_mark::hit!(slow_learner_exchanged);
                Some(Change::Remove(learner))
            }
            Some(learner) => {
                cx.stats.replicas_replaced += 1;
                Some(Change::Promote(learner, cx.cell.register.incarnations.clone()))
            }
        }
    }
}
