//! The connections that are not kept, and which of them makes way for a newer one.

use super::connection::Caller;
use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Weak};

/// Addresses that hold no more than one part in this many of the places count as equal. Otherwise a
/// caller that opens a few connections at once would lose them to strangers that hold one each.
const FAIR_SHARES: usize = 4;

/// Each connection, oldest first, with whatever ends it.
pub struct Unkept<T> {
    connections: VecDeque<(Weak<Caller>, T)>,
    max: usize,
}

impl<T> Unkept<T> {
    pub fn new(max: usize) -> Unkept<T> {
        Unkept { connections: VecDeque::new(), max }
    }

    /// Takes in a connection. If there was no place for it, returns the one to end.
    pub fn add(&mut self, caller: &Arc<Caller>, end: T) -> Option<T> {
        if self.connections.len() >= self.max {
            self.connections.retain(|(it, _)| it.upgrade().is_some_and(|open| !open.is_kept()));
        }
        let victim = (self.connections.len() >= self.max).then(|| self.victim()).flatten();
        let victim = victim.and_then(|index| self.connections.remove(index));
        self.connections.push_back((Arc::downgrade(caller), end));
        victim.map(|(_, end)| end)
    }

    /// Chooses from the address that holds the most places. The victim is its oldest connection, but
    /// one that is being served goes last: its caller would only call again, and its work be wasted.
    fn victim(&self) -> Option<usize> {
        let open = self.connections.iter().enumerate();
        let open: Vec<_> = open.filter_map(|(index, it)| Some((index, it.0.upgrade()?))).collect();
        let mut places = HashMap::<_, usize>::new();
        open.iter().for_each(|(_, caller)| *places.entry(subscriber(caller.ip)).or_default() += 1);
        let held = |caller: &Caller| places[&subscriber(caller.ip)].max(self.max / FAIR_SHARES);
        let rank = |caller: &Caller| (Reverse(held(caller)), caller.is_being_served());
        open.iter().min_by_key(|(_, caller)| rank(caller)).map(|&(index, _)| index)
    }
}

/// One IPv6 subscriber has a whole /64, so all of that counts as one address.
fn subscriber(ip: IpAddr) -> IpAddr {
    match ip {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_address_with_the_most_places_loses_its_oldest_connection_that_is_not_being_served() {
        let callers = [1, 2, 2, 2, 2, 2].map(|last| Arc::new(Caller::new([10, 0, 0, last].into())));
        let (mut unkept, _request) = (Unkept::new(4), callers[1].begin_request());
        let ended = [0, 1, 2, 3, 4, 5].map(|index| unkept.add(&callers[index], index));
        assert_eq!(ended, [None, None, None, None, Some(2), Some(3)]);
    }

    #[test]
    fn a_few_new_connections_of_one_address_outlast_the_old_ones_of_many() {
        let caller = |index: u8| Arc::new(Caller::new([10, 0, 0, index.min(40)].into()));
        let (callers, mut unkept) = (Vec::from_iter((0..48).map(caller)), Unkept::new(40));
        let ended = (0..48).filter_map(|index| unkept.add(&callers[index], index));
        assert_eq!(Vec::from_iter(ended), Vec::from_iter(0..8));
    }
}
