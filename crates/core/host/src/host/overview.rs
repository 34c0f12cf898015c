//! Describing this host and its cell, for the health report.

use crate::api::call::{GroupView, Overview, Role};
use crate::cell::register::Register;
use crate::context::Context;
use crate::group::command::Command;
use crate::group::replay::replay;
use crate::group::state::State;
use crate::host::replicas::Replica;
use crate::host::state::{Host, Logged, LoggedMatches};
use crate::raft::log::{Body, Log};
use crate::recovery::Recovery;
use crate::wire;
use ironfield_protocol::{GroupId, NodeId};
use std::collections::BTreeSet;

/// The most logs that one overview replays. Each takes a few milliseconds, during which other groups' turns wait.
const REPLAYS_MAX: u32 = 8;

impl LoggedMatches {
    fn of(&mut self, group: GroupId, log: &Log) -> &mut Logged {
        if self.0.get(&group).is_none_or(|&(at, _)| at != log.last()) {
            self.0.insert(group, (log.last(), matches_in(log)));
        }
        &mut self.0.get_mut(&group).expect("it was just put there").1
    }

    /// How many matches a recovering replica's log leaves running. That takes a replay of the log, so it is worked out only
    /// while the group has no known leader, and for a few groups at a time.
    fn running(
        &mut self,
        group: GroupId,
        log: &Log,
        replays_left: &mut u32,
        cx: &Context,
    ) -> Option<u32> {
        let logged = self.of(group, log);
        if cx
            .cell
            .last_leader(group)
            .is_some_and(|host| host != cx.me() && !cx.cell.is_silent(cx.now, host))
        {
            return None;
        }
        if logged.running.is_none() && *replays_left > 0 {
            *replays_left -= 1;
            let (state, _) =
                replay(group, log, log.last().index, cx.formats.newest).unwrap_or_default();
            logged.running =
                Some(state.rooms().filter(|(_, it)| it.expects_turns()).count() as u32);
        }
        logged.running
    }
}

fn matches_in(log: &Log) -> Logged {
    if log.checkpoint.key_group {
        return Logged::default();
    }
    let state: State = wire::decode(&log.checkpoint.state).unwrap_or_default();
    let mut rooms: BTreeSet<_> = state.rooms().map(|(_, hosted)| hosted.id).collect();
    for entry in log.after(log.checkpoint.at.index) {
        let Body::Command(command) = &entry.body else { continue };
        match wire::decode(command) {
            Ok(Command::Create { id, .. }) => rooms.insert(id),
            Ok(Command::Release(id)) => rooms.remove(&id),
            _ => continue,
        };
    }
    Logged { rooms, running: None }
}

impl Host {
    /// The hosts that an operator has given up.
    pub fn given_up(&self) -> Vec<NodeId> {
        let hosts = self.cx.cell.hosts().map(|(host, _)| host);
        hosts.filter(|&host| self.cx.cell.is_given_up(host)).collect()
    }

    /// The hosts that the register names, but for those that have been removed or accepted as lost.
    pub fn recorded_hosts(&self) -> Vec<NodeId> {
        let Register { incarnations, admissions, .. } = &self.cx.cell.register;
        let hosts = self.cx.cell.hosts_not_lost();
        hosts.filter(|&host| incarnations.has(host) || admissions.has_had(host)).collect()
    }

    /// Whether enough others have recorded this host that it may be given data.
    pub fn is_admitted(&self) -> bool {
        self.cx.cell.register.admissions.has(self.cx.me())
    }

    pub(super) fn overview(&mut self) -> Overview {
        let (cx, replicas, counts) = (&self.cx, &self.replicas, &mut self.logged_matches);
        let is_leaderless = |id| cx.cell.announcement(cx.now, id).is_none();
        counts.0.retain(|&id, _| {
            replicas
                .get(id)
                .is_some_and(|it| matches!(it, Replica::Recovering(_)) || is_leaderless(id))
        });
        let mut replays_left = REPLAYS_MAX;
        let view = |(id, replica): (GroupId, &Replica)| {
            let mut view = match replica {
                Replica::Active(group) => {
                    let (mut view, log) = (group.view(cx), group.consensus.log());
                    // Until it hears from a leader, a replica may not know that a `Create` is committed.
                    if view.rooms == 0 && group.applied() < log.last() {
                        view.rooms = matches_in(log).rooms.len() as u32;
                    }
                    view
                }
                Replica::Recovering(recovery) => GroupView {
                    matches_standing: recovery
                        .log()
                        .and_then(|log| counts.running(id, log, &mut replays_left, cx)),
                    ..recovering_view(id, recovery, counts, cx)
                },
                Replica::Sealed(_) => return None,
            };
            view.log_lost = replica.has_stopped(id, cx);
            // Only the replicas that have no log may know that the group has stopped.
            if let Some(log) = replica.log().filter(|_| view.leader.is_none() || is_leaderless(id))
            {
                view.stopped_matches.extend(&counts.of(id, log).rooms);
            }
            Some(view)
        };
        let mut groups: Vec<_> = replicas.iter().filter_map(view).collect();
        let unarchived =
            |(_, replica): (_, &Replica)| Some(Vec::from_iter(replica.sealed()?.unarchived()));
        let sealed_matches = replicas.iter().filter_map(unarchived).flatten().collect();
        let cx = &self.cx;
        groups.sort_unstable_by_key(|group| group.id);
        let is_needed = |group: &&GroupView| self.balancing.expected != Some(group.id);
        let caught_up = groups.iter().filter(is_needed).all(|group| group.role != Role::Recovering);
        let ready = caught_up
            && cx.cell.has_seen_its_key_group_led()
            && cx.cell.is_connected(cx.now)
            && !cx.draining;
        let segments_missing = cx.segments.missing(&cx.cell) as u32;
        Overview {
            ready,
            awaits_init: self.awaits_init(),
            key_generation: cx.cell.register.generation(),
            hosts: cx.cell.views(cx.now),
            versions: cx.cell.register.decisions.versions().collect(),
            groups,
            sealed_matches,
            kept_for_lost_turns: self.kept_for_lost_turns(),
            segments_missing,
            untraced: cx.cell.register.untraced.version(),
            awaited_witnesses: cx.cell.awaited_witnesses(cx.me()),
            is_in_doubt: cx.wal.doubt().is_some(),
            recent_minutes: cx.timelines.recent(cx.now),
            group_minutes: cx.timelines.recent_by_group(cx.now),
            departures: Box::new(self.departures()),
            record_wait: self.record_wait(),
        }
    }
}

fn recovering_view(
    id: GroupId,
    recovery: &Recovery,
    counts: &mut LoggedMatches,
    cx: &Context,
) -> GroupView {
    let members =
        |log: &Log| recovery.stopped(cx).cloned().unwrap_or_else(|| log.possible_members());
    let members = recovery.log().map(members).unwrap_or_default();
    GroupView {
        id,
        role: Role::Recovering,
        leader: None,
        term: recovery.term(),
        replicas: members.all().collect(),
        learners: members.learners,
        rooms: recovery.log().map_or(0, |log| counts.of(id, log).rooms.len() as u32),
        matches_live: 0,
        keys_needed_for_s: 0,
        matches_standing: None,
        commits: false,
        recent_elections: 0,
        log_lost: false,
        stopped_matches: Vec::new(),
        rival: None,
        waits_for_archive: false,
        turns_lost: Vec::new(),
        waiting_for: recovery.waiting_for().iter().copied().collect(),
    }
}
