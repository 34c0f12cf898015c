//! A host's entry points. They route each input to the replica that it is for, and wake replicas
//! when their timers are due.

mod allocation;
mod api;
mod balancing;
mod copying;
mod departures;
mod disbanding;
mod doubts;
mod edges;
mod founding;
mod jobs;
mod joining;
mod key_group;
mod late_reports;
mod listing;
mod lookup;
mod membership;
mod orders;
mod overview;
mod peers;
mod periodic;
mod register;
mod replicas;
mod seal_events;
mod sealed_keys;
mod sealing;
mod slow_nodes;
pub mod state;
mod timelines;
mod unknown_matches;
mod uploads;

use crate::context::Context;
use crate::feeds::Origin;
use crate::host::replicas::{Replica, Replicas};
use crate::host::state::{Allocations, Founding, Host, LoggedMatches, Lookups, PeriodicTasks};
use crate::inspect::{ActiveReplica, Age, Incarnation};
use crate::interface::{Config, Effect, GroupSize, Input, Stats};
use crate::raft::log::Log;
use crate::recovery::Recovery;
use crate::storage::restored::Restored;
use crate::workers::Workers;
use ironfield_protocol::format::{Format, Unreadable};
use ironfield_protocol::upstream::EDGE_HEARTBEAT_INTERVAL;
use ironfield_protocol::{FoundingId, GroupId, Time};
use std::time::Duration;

/// A gap this long between two ticks means that this process was not running, since the periodic
/// tasks wake it every 100 ms.
const STALL: Duration = Duration::from_millis(200);

/// After this process has stalled, how long its peers get to be heard before their silence counts
/// against them.
const AFTER_STALL: Duration = Duration::from_millis(150);

impl Host {
    /// Starts a host from what was found on its disk. If this build cannot read all of that, the
    /// host has [`halted`](Host::halted) from the start.
    pub fn new(config: Config, restored: Restored, now: Time) -> Host {
        let readable = restored.check(config.format_max);
        let mut host = Host::resume(config, restored, now);
        host.join_key_group();
        if let Err(unreadable) = readable {
            host.cx.out.halt(unreadable);
        }
        host
    }

    fn resume(config: Config, mut restored: Restored, now: Time) -> Host {
        let mut cx = Context::new(config, std::mem::take(&mut restored.segments), now);
        cx.formats.resume(&restored, &mut cx.wal, &mut cx.out);
        let doubt = restored.find_doubt();
        cx.resume_identity(std::mem::take(&mut restored.notes), doubt);
        restored.tombstones.iter().for_each(|&group| _ = cx.cell.note_disbanded(group));
        restored.groups.retain(|&group, _| !cx.cell.tombstones().contains(group));
        cx.wal.renew_tombstones(now, cx.cell.tombstones().all());
        let (mut replicas, mut founding) = (Replicas::default(), Founding::default());
        for (group, found) in restored.groups {
            let (log, mut damage) = found.into_parts();
            if let Some(damage) = &mut damage {
                let mut tablets = restored.tablets.remove(&group).unwrap_or_default();
                let in_log = log.iter().flat_map(|log| &log.checkpoint.tablets);
                in_log.for_each(|it| _ = tablets.remove(&it.name));
                damage.checkpoints.tablets = tablets;
                let (intact, reached) = (log.as_ref().map(Log::last), damage.extent);
                tracing::warn!(%group, ?intact, ?reached, "this host's copy of a log is damaged");
            }
            // Written out again at once, so that the old files, whatever their state, can go.
            cx.wal.remains(now, group, log.as_ref(), damage.as_ref());
            founding.recent.push((group, now));
            let recovery = Recovery::restored(group, log, damage, &mut cx);
            replicas.insert(group, Replica::Recovering(recovery));
        }
        let (allocations, periodic) = (Allocations::default(), PeriodicTasks::new(now));
        Host {
            cx,
            replicas,
            allocations,
            founding,
            tombstones_last_shared: 0,
            seals_seen: 0,
            has_evidence: None,
            whole_marks: Default::default(),
            unknown_matches: Default::default(),
            periodic,
            logged_matches: LoggedMatches::default(),
            unsaved_orders: Vec::new(),
            lookups: Lookups::default(),
            balancing: Default::default(),
            last_tick: now,
            is_removed: false,
            disk_checked_by: Default::default(),
            unsettled: (Vec::new(), now),
        }
    }

    /// Lends the host threads, among which it shares the work on its rooms. That changes none of its effects.
    pub fn set_workers(&mut self, workers: Box<dyn Workers>) {
        self.replicas.workers = Some(workers);
    }

    /// Takes one input. Call [`tick`](Host::tick) afterwards to act on it.
    pub fn handle(&mut self, now: Time, input: Input) {
        self.cx.now = now;
        self.cx.beats.awake(now);
        self.in_format(|host| host.route(now, input));
    }

    /// Says what the wall clock reads at `now`. It dates matches and their timelines.
    pub fn set_wall_clock(&mut self, now: Time, unix: Duration) {
        self.cx.unix_s = unix.as_secs();
        self.cx.unix_at_zero = unix.saturating_sub(now - Time::ZERO);
    }

    /// Runs `work` unless the host has halted. The scope is for the rooms' records, which have no
    /// tag of their own and take the format of the command that carries them.
    fn in_format(&mut self, work: impl FnOnce(&mut Host)) {
        if self.halted().is_none() && !self.is_removed {
            self.format().scope(|| work(self));
        }
    }

    fn route(&mut self, now: Time, input: Input) {
        match input {
            Input::Peer { from, frame } => self.on_peer(from, frame),
            Input::PeerClosed(peer) => self.on_peer_lost(peer),
            Input::EdgeOpened { edge, node, format, foreign } => {
                self.on_edge_opened(edge, node, format, foreign)
            }
            Input::Edge { from, frame } => self.on_edge(from, frame),
            Input::EdgeClosed(edge) => self.on_edge_closed(edge),
            Input::Logged(batch) => {
                self.cx.wal.on_logged(now, batch, &mut self.replicas.woken);
                self.cx.announce_age();
            }
            Input::DiskFailing(failing) => self.cx.wal.failing = failing,
            Input::StoreMark(mark) => self.on_store_mark(mark),
            Input::ApiUnreachable(unreachable) => self.cx.is_api_unreachable = unreachable,
            Input::SegmentsFailing(failing) => {
                let since = self.cx.segments_failing_since.unwrap_or(self.cx.now);
                self.cx.segments_failing_since = failing.then_some(since);
            }
            Input::ScansStalled(are_stalled) => self.on_scans_stalled(are_stalled),
            Input::OutOfRoom(is_out) => self.cx.out_of_room = is_out,
            Input::SegmentDamaged(id) => self.on_segment_damaged(id),
            Input::Done(done) => self.on_done(done),
            Input::Call(id, call) => self.on_call(id, call),
            Input::Removed(hosts) => self.cx.cell.set_removed(hosts),
            Input::Roster(roster) => self.cx.cell.set_roster(now, roster),
        }
    }

    /// Does whatever is due, such as closing turns. `now` must be read after the last `handle`,
    /// because it is taken as the moment at which the turns close.
    pub fn tick(&mut self, now: Time) {
        self.cx.now = now;
        let cx = &mut self.cx;
        cx.beats.awake(now);
        cx.formats.review(now, &cx.cell, &mut cx.wal, &mut cx.out);
        self.in_format(|host| host.do_what_is_due(now));
    }

    fn do_what_is_due(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.last_tick, now) > STALL {
            self.cx.unsure_until = now + AFTER_STALL;
        }
        self.cx.out.sender.vouches_for_its_edges =
            self.cx.failure_detector.has_just_heard(Origin::Node(self.cx.me()), now);
        self.cx.check_disk();
        self.cx.cell.add_recorded_hosts(now);
        self.cx.cell.admit_hosts(now, |register| self.cx.wal.has_saved_register(register));
        self.tend_sealed_groups();
        self.start_over_if_superseded();
        self.judge_slow_nodes(now >= self.periodic.next_status);
        self.run_periodic_tasks();
        self.suspect_silent_nodes();
        self.replicas.tick(&mut self.cx);
        self.drop_disbanded_groups();
        self.allocate();
        self.save_register();
        self.announce_proposal();
        self.answer_saved_orders();
        self.tick_lookups();
        let term_of = |group| self.replicas.get(group).map_or(0, Replica::term);
        self.cx.segments.tick(now, &self.cx.cell, term_of, &mut self.cx.out);
        self.cx.wal.flush(now, &mut self.cx.out);
        self.cx.failure_detector.send_heartbeats(now, &mut self.cx.out);
    }

    /// Takes the next effect that the driver must carry out.
    pub fn poll(&mut self) -> Option<Effect> {
        self.cx.out.pop()
    }

    /// The data that this build could not read, if the host has met any. A halted host does nothing
    /// more, and its process must stop.
    pub fn halted(&self) -> Option<&Unreadable> {
        self.cx.out.halted()
    }

    /// The founding of this host's cell, once the host knows of it.
    pub fn founding(&self) -> Option<FoundingId> {
        self.cx.cell.register.founding
    }

    /// The format that the cell uses.
    pub fn format(&self) -> Format {
        self.cx.formats.in_use
    }

    /// The time by which `tick` must be called again, even if no input arrives.
    pub fn next_deadline(&self) -> Time {
        let heartbeats = self.cx.failure_detector.deadline();
        self.replicas.next_deadline(self.cx.now).min(self.periodic.next_deadline()).min(heartbeats)
    }

    /// Until when this host's own edges need send the other hosts no heartbeats, because its frames stand
    /// for them. That ends before they would be missed, if this host stalls or a link fails.
    pub fn vouches_until(&self) -> Time {
        let cx = &self.cx;
        let is_reached =
            |host| cx.failure_detector.is_on_time(host, cx.now) && !cx.cell.is_silent(cx.now, host);
        let vouches = cx.out.sender.vouches_for_its_edges
            && cx.failure_detector.heartbeat_interval() <= EDGE_HEARTBEAT_INTERVAL
            && cx.cell.others().all(is_reached);
        if vouches { cx.now + EDGE_HEARTBEAT_INTERVAL * 6 / 5 } else { Time::ZERO }
    }

    /// When a cohort will next close its turns, as far as that is known.
    pub fn next_close(&self) -> Time {
        self.cx.cohorts.next_close(self.cx.now)
    }

    /// The replicas that have finished recovery, for tests that check invariants. See
    /// [`crate::inspect`].
    pub fn active_replicas(&self) -> impl Iterator<Item = ActiveReplica<'_>> {
        self.replicas.active().map(|group| ActiveReplica {
            group: group.consensus.group,
            leads: group.consensus.is_leader(),
            log: group.consensus.log(),
            applied: group.applied().index,
            hold_from: group.consensus.hold_from(),
        })
    }

    /// The incarnation that last synced a batch, and its age. For tests.
    pub fn saved_age(&self) -> (Incarnation, Age) {
        self.cx.wal.saved_age
    }

    /// Whether a replica here has let go of the match, trusting the archive to have it. For tests.
    pub fn has_released(&self, id: ironfield_protocol::MatchId) -> bool {
        let mut groups = self.replicas.active().filter(|group| group.consensus.group == id.group());
        groups.any(|group| matches!(group.state.find(id), Err(crate::Refusal::Archived)))
    }

    /// The host's metrics. The gauges are up to 100 ms old.
    pub fn stats(&self) -> Stats {
        let minutes = self.cx.timelines.counted;
        Stats {
            hosts_parted: self.cx.cell.register.departures.parting_count() as u64,
            playerminutes: minutes.played,
            playerminutes_rough: minutes.rough,
            playerminutes_rough_by_servers: minutes.rough_by_servers,
            ..self.cx.stats
        }
    }

    /// The groups that this host has a replica of.
    pub fn groups(&self) -> Vec<GroupId> {
        self.replicas.iter().map(|(id, _)| id).collect()
    }

    /// The size of a group that this host has a working replica of. It visits every room.
    pub fn group_size(&self, id: GroupId) -> Option<GroupSize> {
        self.replicas.get(id)?.active().map(|group| {
            let (mut seats, mut seat_turns, mut seat_turns_sent) = (0, 0, 0);
            for (_, hosted) in group.state.rooms().filter(|(_, hosted)| !hosted.is_over()) {
                let spec = hosted.room.spec();
                seats += u32::from(spec.seats);
                let each = ironfield_protocol::limits::packets_per_s(spec.seats, spec.turn_hz);
                seat_turns += u32::from(spec.seats) * each;
                seat_turns_sent += hosted.room.seats_at_play() as u32 * each;
            }
            GroupSize { id, rooms: group.state.len() as u32, seats, seat_turns, seat_turns_sent }
        })
    }
}
