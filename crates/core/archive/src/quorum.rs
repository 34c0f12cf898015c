//! Whether the hosts that have just answered may speak for their cell.

use crate::keeper::{Keeper, with_failure_domains};
use ironfield_protocol::NodeId;
use std::collections::BTreeSet;

/// Whether the `heard` are most of the `hosts`, not counting the `lost`.
pub fn is_quorum(heard: &[NodeId], hosts: &[Keeper], lost: &[NodeId]) -> bool {
    let hosts = hosts.iter().filter(|it| !lost.contains(&it.id)).cloned().collect();
    is_majority(hosts, |host| heard.contains(&host))
}

/// Whether most of the machines of these hosts have one that `has_answered`. Machines are counted, so that
/// the loss of any one leaves a majority, however many hosts it ran.
fn is_majority(hosts: Vec<Keeper>, has_answered: impl Fn(NodeId) -> bool) -> bool {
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
