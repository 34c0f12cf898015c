//! The hosts of a cell, and which of them fail together.

use ironfield_protocol::NodeId;
use std::collections::BTreeSet;

/// A host of the cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keeper {
    pub id: NodeId,
    /// The machine that it runs on. Hosts on one machine fail together.
    pub machine: String,
    /// Its availability zone. The hosts that name none count as one zone.
    pub zone: String,
    /// Whether it has lately failed to answer.
    pub is_suspect: bool,
    /// Whether an operator has given it up.
    pub is_leaving: bool,
}

impl Keeper {
    /// A sound host on a machine of its own, with no zone.
    pub fn alone(id: NodeId) -> Keeper {
        let (machine, zone) = (id.to_string(), String::new());
        Keeper { id, machine, zone, is_suspect: false, is_leaving: false }
    }
}

/// Counts each host as a machine of its own if the whole cell is on one machine.
pub fn with_failure_domains(mut keepers: Vec<Keeper>) -> Vec<Keeper> {
    if keepers.windows(2).all(|pair| pair[0].machine == pair[1].machine) {
        keepers.iter_mut().for_each(|keeper| keeper.machine = keeper.id.to_string());
    }
    keepers
}

/// Whether most of the machines of these hosts have one that `has_answered`. Machines are counted, so that
/// the loss of any one leaves a majority, however many hosts it ran.
pub fn is_majority(hosts: Vec<Keeper>, has_answered: impl Fn(NodeId) -> bool) -> bool {
    let hosts = with_failure_domains(hosts);
    let all = BTreeSet::from_iter(hosts.iter().map(|it| &it.machine));
    let heard = hosts.iter().filter(|it| has_answered(it.id)).map(|it| &it.machine);
    2 * BTreeSet::from_iter(heard).len() > all.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a host's machine, and is a capital if that host has answered.
    fn speaks(machines: &str) -> bool {
        let host = |(id, machine): (u32, char)| Keeper {
            machine: machine.to_ascii_lowercase().into(),
            ..Keeper::alone(NodeId(id))
        };
        let hosts = (0..).zip(machines.chars()).map(host).collect();
        is_majority(hosts, |id| machines.as_bytes()[id.0 as usize].is_ascii_uppercase())
    }

    #[test]
    fn it_takes_more_than_half_of_the_machines_or_of_the_hosts_of_a_lone_machine() {
        assert_eq!(["ABc", "aaaBC", "AAa", "A"].map(speaks), [true; 4]);
        assert_eq!(["Abc", "ABcd", "AAAbc", "Aaa"].map(speaks), [false; 4]);
    }
}
