//! Which nodes fail together, if no operator has said so.
//!
//! The kernel's boot id tells. All containers on a machine see the same one, and no image or clone of a disk carries it,
//! as they do `/etc/machine-id`. `journal/placement.md` has the reasoning.

use ironfield_protocol::NodeInfo;
use std::collections::BTreeSet;

/// How the name of a machine begins if it comes from the boot id.
pub const PREFIX: &str = "boot-";

/// How many machines the hosts among these nodes have, unless an operator has named one of them.
pub fn count_detected<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> Option<usize> {
    let machines = of_hosts(nodes);
    machines.iter().all(|name| name.starts_with(PREFIX)).then_some(machines.len())
}

/// A host that has never been heard has no machine yet.
fn of_hosts<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> BTreeSet<&'a str> {
    let hosts = nodes.into_iter().filter(|it| it.peer_address.is_some() && !it.machine.is_empty());
    hosts.map(|host| &host.machine[..]).collect()
}

/// A cell whose hosts are all found on one machine is a *trial*. Nothing could save it from that machine's loss, so
/// each of its nodes there stands for a machine, and it shows how a real cell would behave.
pub fn apart_in_a_trial(mut nodes: Vec<NodeInfo>) -> Vec<NodeInfo> {
    if count_detected(&nodes) == Some(1) {
        let only = String::from_iter(of_hosts(&nodes));
        for node in nodes.iter_mut().filter(|node| node.machine == only) {
            node.machine = format!("{only}/{}", node.id);
        }
    }
    nodes
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::NodeId;

    #[test]
    fn hosts_on_one_machine_count_as_one_unless_the_cell_has_no_other() {
        let counted = |machines: [&str; 3]| {
            let host = |(id, machine): (u32, &str)| NodeInfo {
                id: NodeId(id),
                machine: machine.into(),
                peer_address: Some(String::new()),
                ..NodeInfo::default()
            };
            of_hosts(&apart_in_a_trial((1..).zip(machines).map(host).collect())).len()
        };
        assert_eq!(counted(["boot-a", "boot-a", "boot-b"]), 2);
        assert_eq!(counted(["boot-a", "boot-a", "boot-a"]), 3);
        assert_eq!(counted(["boot-a", "boot-a", ""]), 2);
        assert_eq!(counted(["named", "named", "named"]), 1);
    }
}
