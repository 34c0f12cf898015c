//! Which hosts should have the copies of an object: three machines, in as many zones as there are, up to three.
//!
//! New objects and repair both choose by this one rule.

use crate::keeper::{COPIES_NEEDED, COPIES_WANTED, Keeper};
use ironfield_protocol::NodeId;

/// The machines and the zones that have an object.
#[derive(Default)]
pub(crate) struct Spread<'a> {
    machines: Vec<&'a str>,
    zones: Vec<&'a str>,
}

impl<'a> Spread<'a> {
    pub fn over(holders: impl IntoIterator<Item = &'a Keeper>) -> Spread<'a> {
        let mut spread = Spread::default();
        holders.into_iter().for_each(|holder| spread.add(holder));
        spread
    }

    pub fn machines(&self) -> usize {
        self.machines.len()
    }

    pub fn zones(&self) -> usize {
        self.zones.len()
    }

    /// Whether a copy on that host would be in a further zone, and on a further machine.
    pub fn is_widened_by(&self, keeper: &Keeper) -> bool {
        !self.zones.contains(&&*keeper.zone) && !self.machines.contains(&&*keeper.machine)
    }

    fn add(&mut self, holder: &'a Keeper) {
        if self.is_widened_by(holder) {
            self.zones.push(&holder.zone);
        }
        if !self.machines.contains(&&*holder.machine) {
            self.machines.push(&holder.machine);
        }
    }

    /// Whether the object needs a copy there. A third zone is not worth a host that is likely to fail.
    fn wants(&self, keeper: &Keeper) -> bool {
        let zones_wanted = if keeper.is_suspect { COPIES_NEEDED } else { COPIES_WANTED };
        self.machines() < COPIES_WANTED && !self.machines.contains(&&*keeper.machine)
            || self.zones() < zones_wanted && self.is_widened_by(keeper)
    }

    /// Chooses the hosts that should get a copy. Among equals, the earlier candidate is taken.
    pub fn complete(mut self, candidates: &'a [Keeper]) -> Vec<&'a Keeper> {
        let next = || {
            let wanted = candidates.iter().filter(|it| self.wants(it));
            let best =
                wanted.min_by_key(|it| (it.is_suspect, it.is_leaving, !self.is_widened_by(it)))?;
            self.add(best);
            Some(best)
        };
        std::iter::from_fn(next).collect()
    }
}

/// The hosts to which an object must still be copied. `keepers` are those whose copies count, in the order in which
/// they get new ones, and `has_it` is asked about each by its index.
pub fn missing_copies(keepers: &[Keeper], has_it: impl Fn(usize) -> bool) -> Vec<NodeId> {
    let holders = keepers.iter().enumerate().filter(|&(index, _)| has_it(index));
    let chosen = Spread::over(holders.map(|(_, keeper)| keeper)).complete(keepers);
    chosen.iter().map(|keeper| keeper.id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each host has a letter for its machine, a capital if it has the object, and one for its zone.
    fn keepers(machines: &str, zones: &str) -> Vec<Keeper> {
        let keeper = |(id, (machine, zone)): (u32, (char, char))| Keeper {
            machine: machine.to_ascii_lowercase().into(),
            zone: zone.into(),
            ..Keeper::alone(NodeId(id))
        };
        (1..).zip(machines.chars().zip(zones.chars())).map(keeper).collect()
    }

    fn missing_among(keepers: &[Keeper], machines: &str) -> Vec<u32> {
        let has_it = |index: usize| machines.as_bytes()[index].is_ascii_uppercase();
        missing_copies(keepers, has_it).iter().map(|host| host.0).collect()
    }

    fn missing(machines: &str, zones: &str) -> Vec<u32> {
        missing_among(&keepers(machines, zones), machines)
    }

    #[test]
    fn copies_are_added_until_three_machines_have_one() {
        assert_eq!(missing("Abcd", "xxxx"), [2, 3]);
        assert_eq!(missing("AbcD", "xxxx"), [2]);
        assert_eq!(missing("AbCD", "xxxx"), [0; 0]);
        assert_eq!(missing("AAAbbc", "xxxxxx"), [4, 6]);
        assert_eq!(missing("Ab", "xx"), [2]);
    }

    #[test]
    fn copies_are_added_until_three_zones_have_one() {
        assert_eq!(missing("Abcdef", "xxyyzz"), [3, 5]);
        assert_eq!(missing("ABCdefg", "xxxyyzw"), [4, 6]);
        assert_eq!(missing("Abcd", "xxxy"), [4, 2]);
        assert_eq!(missing("AbCdEf", "xxyyzw"), [0; 0]);
    }

    #[test]
    fn a_host_that_is_likely_to_fail_is_asked_for_a_second_zone_but_not_a_third() {
        for (zones, expected) in [("xxxx", &[2, 3][..]), ("xxxy", &[2, 3, 4]), ("xxyz", &[3, 2])] {
            let mut keepers = keepers("Abcd", zones);
            keepers[3].is_suspect = true;
            assert_eq!(missing_among(&keepers, "Abcd"), expected, "{zones}");
        }
    }
}
