//! How much of a resource a cell has, and how much would be left after the loss of a machine or a zone.

use ironfield_core_membership::load::{NodeLimits, NodeLoad};
use ironfield_core_membership::zones;
use std::collections::BTreeMap;

/// Each room has this many replicas, on as many machines.
const REPLICAS: u64 = 3;

/// How much of one resource the machines of a cell provide.
pub struct Supply {
    /// On the nodes that are serving now.
    serving: u64,
    /// On all members, if they were all serving.
    total: u64,
    /// The most that one machine or zone would take with it. One that provides everything is left out, since
    /// no room can be kept for its loss.
    kept_back: u64,
    /// How many machines would still provide any.
    machines_left: u64,
    /// In all but the two largest zones, if there are more. Every room needs a replica there.
    beyond_two_zones: Option<u64>,
}

impl Supply {
    /// The supply of something that each node has for itself.
    pub fn of(nodes: &[NodeLoad], limit: fn(&NodeLimits) -> u64) -> Supply {
        Supply::by_machine(nodes, |all| all.iter().map(limit).fold(0, u64::saturating_add))
    }

    /// The supply of processor time, in thousandths of a core.
    pub fn of_cores(nodes: &[NodeLoad]) -> Supply {
        Supply::by_machine(nodes, |all| {
            let millicores = NodeLimits::processor;
            let own = all.iter().filter(|it| it.has_own_cores).map(millicores).sum();
            all.iter().map(millicores).fold(own, u64::max)
        })
    }

    /// `amount` says how much one machine provides, given the limits of its nodes.
    fn by_machine(nodes: &[NodeLoad], amount: impl Fn(&[NodeLimits]) -> u64) -> Supply {
        let reported = |node: &NodeLoad| node.load.as_ref().map(|load| load.limits);
        let (mut machines, mut serving) = (BTreeMap::new(), BTreeMap::new());
        for node in nodes {
            // A member that has been down since this host started is taken to be like the largest
            // other node of its kind.
            let is_gateway = |node: &NodeLoad| node.info.peer_address.is_none();
            let alike = nodes.iter().filter(|other| is_gateway(other) == is_gateway(node));
            let limits = reported(node)
                .or_else(|| alike.filter_map(reported).max_by_key(|&it| amount(&[it])));
            for tally in
                [Some(&mut machines), node.serving.then_some(&mut serving)].into_iter().flatten()
            {
                tally.entry(&node.info.machine).or_insert_with(Vec::new).extend(limits);
            }
        }
        let [mut machines, serving] = [machines, serving].map(|tally| {
            BTreeMap::from_iter(tally.into_iter().map(|(name, all)| (name, amount(&all))))
        });
        machines.retain(|_, &mut amount| amount > 0);
        let total = machines.values().sum();
        let in_zone = |zone| {
            let inside = || nodes.iter().filter(|it| zones::of(&it.info) == Some(zone));
            let own = machines.iter().filter(|it| inside().any(|node| node.info.machine == **it.0));
            own.fold((0, 0), |(sum, count), (_, amount)| (sum + amount, count + 1))
        };
        let zones = zones::survivable(nodes.iter().map(|node| &node.info));
        let mut zones: Vec<(u64, usize)> = zones.into_iter().map(in_zone).collect();
        zones.sort_unstable();
        let losses = machines.values().map(|&amount| (amount, 1)).chain(zones.iter().copied());
        let (kept_back, machines_lost) = losses.filter(|it| it.0 < total).max().unwrap_or_default();
        Supply {
            serving: serving.values().sum(),
            total,
            kept_back,
            machines_left: (machines.len() - machines_lost) as u64,
            beyond_two_zones: zones.iter().rev().skip(2).map(|it| it.0).reduce(u64::saturating_add),
        }
    }

    /// What is left without the largest machine or zone, or what is serving now if that is less. A machine
    /// that is down still counts in the total, so the room that was kept for it is then used.
    pub fn usable(&self) -> Option<u64> {
        // If no node seems to serve, it is this host that is starting or has been cut off.
        let serving = if self.serving > 0 { self.serving } else { self.total };
        (self.total > 0).then(|| serving.min(self.total - self.kept_back))
    }

    /// Whether no more is missing than room was kept for.
    pub fn is_within_reserve(&self) -> bool {
        self.serving + self.kept_back >= self.total
    }

    /// How many rooms fit, if this is the supply of places for their replicas.
    pub fn rooms(&self) -> Option<u64> {
        // When two machines are left, the lost replicas cannot be made again.
        let copies = self.machines_left.clamp(1, REPLICAS);
        Some((self.usable()? / copies).min(self.beyond_two_zones.unwrap_or(u64::MAX)))
    }

    /// The part of `amount` that steady work may take, if the largest machine's or zone's share of that
    /// work must fit a second time.
    pub fn less_reconnects(&self, amount: u64) -> u64 {
        (amount * self.total).checked_div(self.total + self.kept_back).unwrap_or(amount)
    }
}
