//! Checks the rule for operators' commands by what the disks say: a success means that the order is carried out, and a
//! refusal that nothing has changed. One that is in doubt may take effect, but cannot undo a later success.

use super::Oracle;
use crate::commands::HostOrder;
use ironfield_core_host::inspect::{DiskState, Verdict};
use ironfield_protocol::{NodeId, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    Refused,
    InDoubt,
}

/// Something that orders make true or false of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fact {
    GivenUp,
    Lost,
    Leaving,
}

const FACTS: [Fact; 3] = [Fact::GivenUp, Fact::Lost, Fact::Leaving];

impl Fact {
    fn on(self, disk: &DiskState, host: NodeId) -> bool {
        let verdict = disk.register.decisions.verdict(host);
        match self {
            Fact::GivenUp => verdict != Verdict::InService,
            // A loss is withdrawn when its host returns, but leaves this trace.
            Fact::Lost => disk.register.decisions.has_ever_lost(host),
            Fact::Leaving => disk.register.departures.requested().any(|it| it == host),
        }
    }

    fn after(self, order: HostOrder) -> Option<bool> {
        match (self, order) {
            (Fact::GivenUp | Fact::Leaving, HostOrder::TakeBack) => Some(false),
            (Fact::GivenUp, _) => Some(true),
            (Fact::Lost, HostOrder::AcceptLoss) | (Fact::Leaving, HostOrder::Decommission) => {
                Some(true)
            }
            _ => None,
        }
    }
}

struct Given {
    order: HostOrder,
    host: NodeId,
    began: Time,
    ended: Time,
    outcome: Outcome,
}

#[derive(Default)]
pub struct Commands {
    given: Vec<Given>,
    is_settled: bool,
}

impl Commands {
    /// The commands that were not refused, and that make this fact `so`.
    fn making(&self, host: NodeId, fact: Fact, so: bool) -> impl Iterator<Item = &Given> {
        let given = self.given.iter().filter(|it| it.outcome != Outcome::Refused);
        given.filter(move |it| it.host == host && fact.after(it.order) == Some(so))
    }

    /// Whether the fact may be `so` in the end: it was so at first or a command made it so, and no success came after.
    fn may_be_left(&self, host: NodeId, fact: Fact, so: bool) -> bool {
        let undone = self.making(host, fact, !so).filter(|it| it.outcome == Outcome::Done);
        let undone_at = undone.map(|it| it.began).max();
        !so && undone_at.is_none()
            || self.making(host, fact, so).any(|it| Some(it.ended) >= undone_at)
    }
}

impl Oracle {
    pub fn on_command(&mut self, order: HostOrder, host: NodeId) {
        let given =
            Given { order, host, began: self.now, ended: Time::NEVER, outcome: Outcome::InDoubt };
        self.commands.given.push(given);
    }

    /// A success must be on a disk already, unless it has raced its opposite. A refusal must have left nothing.
    pub fn on_command_over(&mut self, index: usize, outcome: Outcome, disks: &[DiskState]) {
        let given = &mut self.commands.given[index];
        (given.ended, given.outcome) = (self.now, outcome);
        let Given { order, host, began, .. } = *given;
        for (fact, so) in FACTS.into_iter().filter_map(|it| Some((it, it.after(order)?))) {
            let is_saved = disks.iter().any(|disk| fact.on(disk, host) == so);
            let is_right = match outcome {
                Outcome::Done => {
                    is_saved || self.commands.making(host, fact, !so).any(|it| it.ended >= began)
                }
                Outcome::Refused => {
                    !so || !is_saved || self.commands.making(host, fact, so).next().is_some()
                }
                Outcome::InDoubt => true,
            };
            self.expect("commands", is_right, || {
                format!("command {index}, {order:?} {host}, was not {outcome:?}")
            });
        }
        let name = match outcome {
            Outcome::Done => "commands done",
            Outcome::Refused => "commands refused",
            Outcome::InDoubt => "commands in doubt",
        };
        self.tally.add(name, 1);
    }

    /// Checks once what every disk is left with.
    pub fn on_commands_settled(&mut self, disks: &[DiskState]) {
        if std::mem::replace(&mut self.commands.is_settled, true) {
            return;
        }
        for host in Vec::from_iter(self.commands.given.iter().map(|it| it.host)) {
            for (disk, fact) in disks.iter().flat_map(|disk| FACTS.map(|fact| (disk, fact))) {
                let so = fact.on(disk, host);
                let is_right =
                    so == fact.on(&disks[0], host) && self.commands.may_be_left(host, fact, so);
                self.expect("commands", is_right, || format!("{fact:?} is {so} of host {host}"));
            }
        }
    }
}
