//! What someone watching the cell's overview would know. Faults use it to find a match's leader,
//! and to destroy no second disk until the first has been made good.

use crate::machine::{Machine, machine_of, node};
use crate::net::MACHINES_MAX;
use ironfield_protocol::{GroupId, Time};
use ironfield_replica::{GroupView, Overview, Role, SegmentId};

#[derive(Default)]
pub struct Operator {
    /// Each host's last overview, and when it was asked for.
    views: [Option<(Time, Overview)>; MACHINES_MAX],
    /// No overview from before this says anything about the cell's health.
    pub disturbed_at: Time,
    /// The one machine that may lack something that it once had on disk.
    pub damaged: Option<usize>,
}

impl Operator {
    pub fn on_overview(&mut self, machine: usize, asked_at: Time, overview: Overview) {
        self.views[machine] = Some((asked_at, overview));
    }

    /// For the story of a run that failed.
    pub fn describe(&self, machines: &[Machine]) {
        for (index, view) in self.views.iter().enumerate() {
            for group in view.iter().flat_map(|(_, overview)| &overview.groups) {
                tracing::info!("node {}: {group:?}", node(index));
            }
        }
        for (index, machine) in machines.iter().enumerate() {
            for id in machine.disk.damaged_segments() {
                tracing::info!("node {}: damaged {id:?}", node(index));
            }
        }
    }

    fn groups(&self) -> impl Iterator<Item = &GroupView> {
        self.views.iter().flatten().flat_map(|(_, overview)| &overview.groups)
    }

    /// The machines that hold a group, its leader's first.
    pub fn replicas(&self, group: GroupId) -> Option<Vec<usize>> {
        let leaders = self.groups().filter(|view| view.id == group && view.role == Role::Leader);
        let view = leaders.max_by_key(|view| view.term)?;
        let mut replicas = view.replicas.clone();
        replicas.sort_by_key(|&replica| Some(replica) != view.leader);
        Some(replicas.into_iter().map(machine_of).collect())
    }

    /// Why the cell is not whole: whole means that every group has a leader and three replicas
    /// that keep up, or as many as there are hosts left, and that no segment is damaged.
    pub fn ailment(&self, hosts: &[Machine]) -> Option<String> {
        let is_gone = |node| hosts[machine_of(node)].gone;
        let staying = || hosts.iter().enumerate().filter(|(_, machine)| !machine.gone);
        let mut groups = Vec::new();
        for (index, machine) in staying() {
            let view = self.views[index].as_ref().filter(|(at, _)| *at > self.disturbed_at);
            let (Some(host), Some((_, overview))) = (&machine.host, view) else {
                return Some(format!("machine {index} has not answered"));
            };
            // Files of a group that it no longer holds are swept up only after ten minutes.
            let is_held = |id: SegmentId| overview.groups.iter().any(|view| view.id == id.group);
            if host.stats().segments_missing > 0 || machine.disk.damaged_segments().any(is_held) {
                return Some(format!("machine {index} lacks a segment"));
            }
            groups.extend(&overview.groups);
        }
        let is_sound = |view: &GroupView| {
            let live = view.replicas.iter().filter(|&&replica| !is_gone(replica)).count();
            let led = groups.iter().any(|other| other.id == view.id && other.role == Role::Leader);
            led && view.role != Role::Recovering
                && live == staying().count().min(3)
                && view.waiting_for.iter().all(|&replica| is_gone(replica))
        };
        groups.iter().find(|view| !is_sound(view)).map(|view| format!("{view:?}"))
    }
}
