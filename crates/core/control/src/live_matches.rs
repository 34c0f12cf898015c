//! Remembers which matches were lately seen to be live, so that a spectator's pass needs no call to a leader.
//!
//! A spectator is refused only if the match has left its replicas or has been cut off. Neither can happen unnoticed
//! while a match is remembered here:
//!
//! - An ended match stays on its replicas for the *linger* time, and a match is remembered for at most half of that.
//! - A match is cut off only after two of its replicas' hosts have stopped. It is forgotten as soon as two have
//!   restarted or lost their connection to this host.
//!
//! A seat's passes can be revoked at any moment, so they never come from here. Nor does any refusal.

use ironfield_core_membership::entry::RunId;
use ironfield_core_membership::view::View;
use ironfield_protocol::api::{MatchStatus, Phase};
use ironfield_protocol::limits::spectator_packets_per_s;
use ironfield_protocol::{MatchId, NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const REMEMBERED_FOR_MAX: Duration = Duration::from_secs(30);

/// While this many are remembered, no other is added.
const MATCHES_MAX: usize = 65_536;

/// What a spectator's pass needs to know of its match.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Watchable {
    pub id: MatchId,
    pub packets_per_s: u32,
    pub build: Option<String>,
    /// This can turn true at any time. An edge then tells the clients whose tickets lack the mark.
    pub needs_version_2: bool,
}

impl Watchable {
    pub fn of(status: &MatchStatus) -> Watchable {
        Watchable {
            id: status.id,
            packets_per_s: spectator_packets_per_s(status.spec.seats, status.spec.turn_hz),
            build: status.spec.build.clone(),
            needs_version_2: status.room.needs_version_2,
        }
    }
}

struct Remembered {
    watchable: Watchable,
    until: Time,
    /// The process that ran each replica, if this host had a connection with it.
    replicas: Vec<(NodeId, Option<RunId>)>,
}

/// The live matches of a host's own cell for which it has lately issued passes.
pub struct LiveMatches {
    remembered_for: Duration,
    matches: BTreeMap<MatchId, Remembered>,
    next_sweep: Time,
}

impl LiveMatches {
    /// `linger` is how long an ended match stays on its replicas.
    pub fn new(linger: Duration) -> LiveMatches {
        let remembered_for = REMEMBERED_FOR_MAX.min(linger / 2);
        LiveMatches { remembered_for, matches: BTreeMap::new(), next_sweep: Time::ZERO }
    }

    /// Takes a leader's answer. `asked_at` and `view` must be from before it was asked.
    pub fn on_status(&mut self, asked_at: Time, view: &View, status: &MatchStatus) {
        if asked_at >= self.next_sweep {
            self.matches.retain(|_, it| asked_at < it.until);
            self.next_sweep = asked_at + self.remembered_for;
        }
        self.forget(status.id);
        let (phase, is_own) = (status.room.phase, status.id.cell() == view.me().info.cell);
        let is_live = !phase.is_over() && phase != Phase::Loading && !status.held;
        if is_live && is_own && self.matches.len() < MATCHES_MAX {
            let remembered = Remembered {
                watchable: Watchable::of(status),
                until: asked_at + self.remembered_for,
                replicas: status.replicas.iter().map(|&id| (id, connected_run(view, id))).collect(),
            };
            self.matches.insert(status.id, remembered);
        }
    }

    pub fn forget(&mut self, id: MatchId) {
        self.matches.remove(&id);
    }

    /// Returns the match if it is sure to be still on its replicas, and not cut off.
    pub fn get(&self, now: Time, view: &View, id: MatchId) -> Option<Watchable> {
        let remembered = self.matches.get(&id).filter(|it| now < it.until)?;
        let has_changed = |&&(host, run): &&(NodeId, Option<RunId>)| {
            run.is_none() || connected_run(view, host) != run
        };
        let changed = remembered.replicas.iter().filter(has_changed).count();
        (changed <= 1).then(|| remembered.watchable.clone())
    }
}

fn connected_run(view: &View, host: NodeId) -> Option<RunId> {
    let is_connected = host == view.me().info.id || view.is_connected(host);
    view.entry(host).filter(|_| is_connected).map(|entry| entry.run)
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_core_membership::entry::Entry;
    use ironfield_protocol::{CellId, GroupId, NodeInfo};

    const SECOND: Duration = Duration::from_secs(1);

    fn entry(id: u32, run: u64) -> Entry {
        let info = NodeInfo { id: NodeId(id), ..NodeInfo::default() };
        Entry { info, run: RunId(run), version: run, ..Entry::default() }
    }

    /// Host 1's view, and the status of a running match on hosts 2 to 4.
    fn scene() -> (View, MatchStatus) {
        let mut view = View::new(entry(1, 2));
        for id in 2..=4 {
            view.merge(entry(id, 2));
            view.on_connected(NodeId(id));
        }
        let status = serde_json::json!({
            "id": MatchId::new(CellId(0), GroupId([1; 6]), 1), "label": "", "spec": {}, "policy": {}, "replicas": [2, 3, 4],
            "room": { "phase": "playing", "turns": 9, "seats": [], "snapshots": [], "divergences": [], "final_hashes": [] },
        });
        (view, serde_json::from_value(status).unwrap())
    }

    fn remembering(view: &View, status: &MatchStatus) -> LiveMatches {
        let mut live = LiveMatches::new(10 * SECOND);
        live.on_status(Time::ZERO, view, status);
        live
    }

    #[test]
    fn a_match_is_remembered_for_half_of_its_linger() {
        let (view, status) = scene();
        let live = remembering(&view, &status);
        let is_known = |s| live.get(Time::ZERO + s * SECOND, &view, status.id).is_some();
        assert_eq!([0, 4, 5].map(is_known), [true, true, false]);
    }

    #[test]
    fn a_match_is_remembered_through_the_loss_of_one_replica_but_not_of_two() {
        let (mut view, status) = scene();
        let live = remembering(&view, &status);
        view.merge(entry(2, 3));
        assert!(live.get(Time::ZERO, &view, status.id).is_some());
        view.on_disconnected(NodeId(3));
        assert!(live.get(Time::ZERO, &view, status.id).is_none());
    }

    #[test]
    fn a_match_that_may_leave_its_replicas_at_any_moment_is_forgotten() {
        let (view, running) = scene();
        let changes: [fn(&mut MatchStatus); 4] = [
            |it| it.room.phase = Phase::Ended,
            |it| it.room.phase = Phase::CutOff,
            |it| it.room.phase = Phase::Loading,
            |it| it.held = true,
        ];
        for change in changes {
            let (mut live, mut status) = (remembering(&view, &running), running.clone());
            change(&mut status);
            live.on_status(Time::ZERO, &view, &status);
            assert!(live.get(Time::ZERO, &view, status.id).is_none());
        }
    }
}
