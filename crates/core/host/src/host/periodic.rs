//! A host's periodic tasks: telling the cell its status, and trimming its log.

use crate::api::call::Health;
use crate::cell::STATUS_EVERY;
use crate::cell::status::Status;
use crate::host::replicas::Replica;
use crate::host::state::{Host, PeriodicTasks};
use crate::interface::Stats;
use crate::leader::room_effects::UPLOADING_BYTES_MAX;
use crate::leader::state::Leader;
use crate::raft::members::REPLICAS;
use crate::schedule::cohorts;
use crate::storage::doubt::Loss;
use crate::wire::PeerMessage;
use ironfield_core_room::Sequencer;
use ironfield_protocol::format::Needs;
use ironfield_protocol::{GroupId, NodeId, Time};
use std::time::Duration;

const TIDY_EVERY: Duration = Duration::from_secs(1);

/// How long the segments of a group that this host no longer knows are kept. If the group's log was
/// only damaged, the group will come back and need them.
pub(super) const ORPHANS_KEPT_FOR: Duration = Duration::from_secs(600);

impl PeriodicTasks {
    pub fn new(now: Time) -> PeriodicTasks {
        PeriodicTasks {
            announce_seals_at: None,
            next_status: now,
            next_tidy: now,
            next_orphan_sweep: now + ORPHANS_KEPT_FOR,
        }
    }

    pub fn next_deadline(&self) -> Time {
        self.next_status
    }
}

impl Host {
    pub(super) fn run_periodic_tasks(&mut self) {
        let now = self.cx.now;
        if now < self.periodic.next_status {
            return;
        }
        self.periodic.next_status = now + STATUS_EVERY;
        self.cx.check_network();
        // A host of format 3 may found a group within one zone.
        if Needs::<4>::met_by(self.cx.formats.in_use).is_some() {
            self.cx.cell.record_zone();
        }
        self.review_doubt();
        self.share_doubt();
        self.settle_disk_changes();
        self.replicas.survey_stranded(&mut self.cx);
        self.cx.cell.close_rifts(now);
        self.ask_witness();
        let needed = self.cx.wal.notes.oldest_incarnation_needed();
        self.cx.cell.register.ages.trim(self.cx.config.id, needed);
        self.cx.wal.add_ages(&self.cx.cell.register.ages);
        self.cx.wal.renew_tablets(now, now - self.cx.config.compact_every);
        self.declare_sealed_holdings();
        self.announce_seals();
        self.declare_evidence();
        self.report_status();
        self.tend_timelines();
        self.shed_uploads();
        self.run_uploader();
        self.copy_next_group();
        self.cx.failure_detector.follow(&self.cx.cell, now);
        self.found_key_group_if_unanimous();
        self.offer_sealed_keys();
        if now >= self.periodic.next_tidy {
            self.periodic.next_tidy = now + TIDY_EVERY;
            let (cell, served) = (&mut self.cx.cell, Vec::from_iter(self.replicas.served()));
            served.iter().for_each(|&(group, term)| cell.note_leader(now, group, term, cell.me));
            cell.broadcast(&mut self.cx.out, &PeerMessage::Leads(served));
            self.cx.cell.note_unheld_groups();
            self.abandon_failed_foundings();
            self.note_partings();
            self.broadcast_register();
            self.share_tombstones();
            self.review_uploader();
            self.balance_load();
            self.review_copies();
            self.tidy_disk();
        }
    }

    fn shed_uploads(&mut self) {
        if self.cx.uploading > UPLOADING_BYTES_MAX {
            let mut rooms: Vec<_> =
                self.replicas.leaders().flat_map(Leader::uploading_rooms).collect();
            self.cx.uploading =
                Sequencer::shed_uploads(&mut rooms, self.cx.now, UPLOADING_BYTES_MAX);
        }
    }

    fn report_status(&mut self) {
        self.balancing
            .expected
            .take_if(|id| self.replicas.get(*id).and_then(Replica::active).is_some());
        let cx = &self.cx;
        let mut stats = Stats {
            groups_led: 0,
            groups_followed: 0,
            groups_recovering: 0,
            groups_degraded: 0,
            rooms_led: 0,
            rooms_followed: 0,
            rooms_unarchived: 0,
            rooms_on_hold: 0,
            segments_missing: cx.segments.missing(&cx.cell) as u64,
            snapshot_cache_bytes: cx.snapshots.bytes() as u64,
            unarchived_snapshot_bytes: cx.uploader.saves.bytes() as u64,
            oldest_result_wait_seconds: cx.uploader.waits.of_results.as_secs(),
            oldest_upload_wait_seconds: cx.uploader.waits.of_all.as_secs(),
            oldest_live_copy_wait_seconds: cx.uploader.copies.longest_wait(cx.now).as_secs(),
            ..cx.stats
        };
        let (mut load, mut turns_per_s, mut groups_leaderless, mut uploading) = (0, 0, 0, 0u32);
        for (id, replica) in self.replicas.iter() {
            let Replica::Active(group) = replica else {
                match replica.sealed() {
                    Some(sealed) => stats.rooms_unarchived += sealed.unarchived().count() as u64,
                    None => {
                        stats.groups_recovering += u64::from(self.balancing.expected != Some(id))
                    }
                }
                continue;
            };
            let (consensus, rooms) = (&group.consensus, group.state.len() as u64);
            if let Some(leader) = group.leader() {
                let is_short = consensus.members.voters.len() < REPLICAS;
                stats.groups_led += 1;
                let lags = consensus.stragglers(cx).any(|host| !leader.is_moving_to(host));
                stats.groups_degraded += u64::from(is_short || lags);
                stats.rooms_led += rooms;
                stats.rooms_unarchived += leader.unarchived() as u64;
                stats.rooms_on_hold += leader.rooms_on_hold() as u64;
                load += leader.load() as u32;
                turns_per_s += leader.turns_per_s();
                uploading = uploading.saturating_add(leader.uploading);
            } else {
                stats.groups_followed += 1;
                stats.rooms_followed += rooms;
                groups_leaderless += u32::from(consensus.leader().is_none());
            }
        }
        (self.cx.stats, self.cx.uploading) = (stats, uploading);
        self.cx.cohorts.set_host_load(turns_per_s);
        let seats_max = self.cx.config.cohort_seats_max;
        self.cx.cohorts.set_seats_max(cohorts::seats_worth_gathering(turns_per_s).min(seats_max));

        let status = Status {
            draining: self.cx.draining,
            degraded: self.cx.is_degraded(),
            unreached: self.cx.is_unreached(),
            least_round_trip: self.cx.cell.least_round_trip(self.cx.now),
            full: self.is_full(),
            disk_dead: self.cx.is_disk_dead(),
            out_of_room: self.cx.out_of_room,
            sync_time: self.cx.wal.sync_time(self.cx.now),
            avoid_leading: self.cx.config.avoid_leading
                || self.cx.is_api_unreachable
                || self.cx.is_shunned()
                || self.cx.uploader.standing.is_aside(),
            rooms_led: load,
            rooms_held: (stats.rooms_led + stats.rooms_followed) as u32,
            groups_recovering: stats.groups_recovering as u32,
            groups_leaderless,
            partners_given_up: self.partners_given_up(),
            holds_nothing: self.replicas.iter().next().is_none()
                && self.cx.wal.notes.proposal().is_none()
                && self.kept_for_lost_turns().is_empty(),
            tombstones: self.cx.cell.tombstones().digest(),
            awaits_a_group: self.awaits_a_group(),
            founding_vote: self.founding_vote(),
            hears_all_votes: self.hears_all_votes(),
            may_lack_groups: self.may_have_erased_the_key_group(),
            may_be_new: self.cx.wal.doubt().is_some_and(|it| it.loss == Loss::Unconfirmed),
            failure_timeout: Some(self.cx.config.failure_timeout),
            has_sealed_keys: self.sealed_keys().is_some(),
            has_sealed_matches: self.has_sealed_matches(),
            archive: self.cx.uploader.standing.own(),
            seeks_sealed_turns: self.sealed_replicas().any(|it| it.seeks_turns()),
        };
        let cx = &mut self.cx;
        cx.cell.on_status(cx.now, cx.config.id, status);
        cx.cell.broadcast_status(cx.now, &mut cx.out);
        cx.cell.broadcast(&mut cx.out, &PeerMessage::Formats(cx.formats.support()));
    }

    fn partners_given_up(&self) -> u32 {
        let cx = &self.cx;
        let is_gone =
            |&&host: &&NodeId| host != cx.me() && cx.cell.health(cx.now, host) == Health::GivenUp;
        let in_group = |(_, replica): (_, &Replica)| match replica {
            Replica::Active(group) => group.consensus.members.voters.iter().filter(is_gone).count(),
            Replica::Recovering(recovery) => recovery
                .log()
                .map_or(0, |log| log.possible_members().voters.iter().filter(is_gone).count()),
            // No partner will archive these matches in its place, so it must not be removed.
            Replica::Sealed(sealed) => usize::from(sealed.is_needed()) * (REPLICAS - 1),
        };
        self.replicas.iter().map(in_group).max().unwrap_or(0) as u32
    }

    fn tidy_disk(&mut self) {
        let cx = &mut self.cx;
        cx.wal.write_ages();
        cx.wal.take_inventory();
        // What could not be read at this start may be readable at the next. So the old files stay
        // for as long as that costs nothing.
        let is_damaged = cx.wal.doubt().is_some_and(|doubt| doubt.is_damage);
        if is_damaged && self.replicas.active().next().is_none() {
            return;
        }
        // A group that is idle or stuck takes no checkpoints, so the shared log could never be
        // trimmed past its last one. Its log is written out again instead.
        let stale: Vec<_> = cx.wal.bases_before(cx.now - 3 * cx.config.compact_every).collect();
        for id in stale {
            if let Some(replica) = self.replicas.get(id) {
                cx.wal.remains(cx.now, id, replica.log(), replica.damage());
            }
        }
        if cx.wal.has_tombstones_before(cx.now - 3 * cx.config.compact_every) {
            cx.wal.renew_tombstones(cx.now, cx.cell.tombstones().all());
        }
        cx.wal.plan_trim();

        // A checkpoint goes on naming a segment for a while after its last room has been released.
        for id in cx.segments.lost().collect::<Vec<_>>() {
            if let Some(group) = self.replicas.get(id.group).and_then(Replica::active)
                && group.compaction.has_written_all()
            {
                if group.state.is_done_with(id.number) {
                    cx.segments.delete(id.group, &mut cx.out, |number| number == id.number);
                } else if group.state.segments().contains(&id.number) {
                    let rooms = group.state.rooms().map(|(_, hosted)| hosted.id);
                    cx.segments.cut_out_damage(id, rooms, &mut cx.out);
                }
            }
        }

        if cx.now >= self.periodic.next_orphan_sweep && cx.cell.knows_every_group(cx.now) {
            self.periodic.next_orphan_sweep = cx.now + ORPHANS_KEPT_FOR;
            // A sealed replica elsewhere may yet need these files.
            let is_orphan = |&id: &GroupId| {
                self.replicas.get(id).is_none()
                    && cx.cell.sealed_replica(cx.now, id).is_none()
                    && !(cx.cell.is_sealed(id) && cx.cell.may_need_sealed_segments())
            };
            for id in cx.segments.groups().into_iter().filter(is_orphan) {
                cov_mark::hit!(orphaned_segments_swept);
                cx.segments.delete(id, &mut cx.out, |_| true);
            }
        }
    }
}
