//! Puts the operator's questions to the control plane's own checks, as the API does.
//!
//! Only hosts report here, and only what their cores know. So the checks on keys, clocks, loads and archive folders
//! find nothing to judge.

use crate::fault::{Fault, Planned, Target};
use crate::machine::Machine;
use crate::sim::Sim;
use crate::wire::node;
use ironfield_core_control::health::ProblemName;
use ironfield_core_control::removal::{Archives, Inquiry};
use ironfield_core_control::{Evidence, NodeReport, drain, node_state};
use ironfield_core_host::Call;
use ironfield_protocol::NodeInfo;
use std::time::Duration;

impl Sim<'_> {
    /// The answers to the operator's last round of questions.
    fn evidence(&self) -> Evidence {
        let cores = self.world.operator.latest_overviews();
        let report = |at: usize| {
            let member = self.world.member(at);
            let mut report = NodeReport::unanswered(NodeInfo {
                id: member.id,
                machine: member.machine,
                zone: member.zone,
                peer_address: Some(String::new()),
                ..NodeInfo::default()
            });
            if let Some(&core) = cores.get(&node(at)) {
                report.is_leaving =
                    self.machines[at].host.as_ref().is_some_and(|it| it.is_draining);
                report.status.state = node_state(true, Some(core), report.is_leaving, true);
                (report.core, report.segments_verified) = (Some(core.clone()), true);
            }
            report
        };
        Evidence { reports: self.world.listed().map(report).collect() }
    }

    pub fn inquire(&self, at: usize) -> Inquiry {
        let evidence = self.evidence();
        let answered = evidence.cores().map(|(host, _)| host).collect();
        Inquiry { id: node(at), evidence, archives: Archives { answered, ..Archives::default() } }
    }

    /// What `health` still finds in a cell whose every fault is over. A host that an operator has done without stays
    /// given up until it is taken back, so this does that.
    pub fn health_problem(&mut self) -> Option<String> {
        if !self.machines.iter().all(Machine::is_healthy) {
            return None;
        }
        // Elections count for 30 s, and the faults have caused many.
        let mut problems = self.evidence().problems().into_iter();
        let problem = problems.find(|it| it.name != ProblemName::Elections)?;
        if problem.name == ProblemName::HostGivenUp {
            for host in (0..self.world.scenario.hosts).map(node) {
                self.call_at_every_host(Call::GiveUp { host, given_up: false });
            }
        }
        Some(format!("health says: {}", problem.text))
    }

    /// Drains and restarts a node as `admin drain` would, unless the cell cannot do without it.
    pub fn ask_to_drain(&mut self, at: usize, lasts: Duration) {
        let objection = drain::objection(&self.evidence(), node(at));
        tracing::warn!("a drain of node {} meets the objection {objection:?}", node(at));
        self.world.oracle.tally.add("drains refused", objection.is_some().into());
        self.world.oracle.tally.add("drains allowed", objection.is_none().into());
        if objection.is_none() {
            let (target, fault) = (Target::Machine(at), Fault::Drain);
            self.inject(Planned { at: Duration::ZERO, lasts, target, fault });
        }
    }
}
