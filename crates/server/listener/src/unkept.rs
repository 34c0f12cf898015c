//! The connections that are not kept, and which of them makes way for a newer one.

use crate::standing::Standing;
use ironfield_server_net::subscriber;
use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};

/// Addresses that hold no more places than this count as equal. Otherwise a caller that opens a few
/// connections at once would lose them to strangers that hold one each.
const FEW_PLACES: usize = 8;

/// Each connection, oldest first, with whatever ends it.
pub struct Unkept<C, T> {
    connections: VecDeque<(Weak<C>, T)>,
    max: usize,
}

impl<C: Standing, T> Unkept<C, T> {
    pub fn new(max: usize) -> Unkept<C, T> {
        Unkept { connections: VecDeque::new(), max }
    }

    /// Takes in a connection. If there was no place for it, returns the one to end. `is_full` says
    /// that kept connections have left none, however few these are.
    pub fn add(&mut self, caller: &Arc<C>, end: T, is_full: bool) -> Option<T> {
        if is_full || self.connections.len() >= self.max {
            self.connections.retain(|(it, _)| it.upgrade().is_some_and(|open| !open.is_kept()));
        }
        let victim = (is_full || self.connections.len() >= self.max).then(|| self.victim());
        let victim = victim.flatten().and_then(|index| self.connections.remove(index));
        self.connections.push_back((Arc::downgrade(caller), end));
        victim.map(|(_, end)| end)
    }

    /// Chooses the oldest connection of the address that holds the most places.
    ///
    /// Those that are being served are spared, since their callers would only call again and the work
    /// be wasted. But they are beyond their keys' shares, and must leave newcomers a quarter of the
    /// places. Past that the newest of them goes, for which least has been done.
    fn victim(&self) -> Option<usize> {
        let open = self.connections.iter().enumerate();
        let open = open.filter_map(|(index, it)| Some((index, it.0.upgrade()?)));
        let (served, waiting): (Vec<_>, Vec<_>) = open.partition(|(_, it)| it.is_being_served());
        if served.len() > 3 * waiting.len() {
            return served.last().map(|&(index, _)| index);
        }
        let mut places = HashMap::<_, usize>::new();
        waiting.iter().for_each(|(_, it)| *places.entry(subscriber(it.ip())).or_default() += 1);
        let few = FEW_PLACES.min(self.max / 4);
        let held = |caller: &C| places[&subscriber(caller.ip())].max(few);
        waiting.iter().min_by_key(|(_, caller)| Reverse(held(caller))).map(|&(index, _)| index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::IpAddr;

    /// Each request in progress holds a clone of the second field.
    struct Caller(IpAddr, Arc<()>);

    impl Caller {
        fn begin_request(&self) -> Arc<()> {
            self.1.clone()
        }
    }

    impl Standing for Caller {
        fn unknown(ip: IpAddr) -> Caller {
            Caller(ip, Arc::default())
        }

        fn ip(&self) -> IpAddr {
            self.0
        }

        fn is_kept(&self) -> bool {
            false
        }

        fn is_being_served(&self) -> bool {
            Arc::strong_count(&self.1) > 1
        }
    }

    #[test]
    fn the_address_with_the_most_places_loses_its_oldest_connection_that_is_not_being_served() {
        let callers =
            [1, 2, 2, 2, 2, 2].map(|last| Arc::new(Caller::unknown([10, 0, 0, last].into())));
        let (mut unkept, _request) = (Unkept::new(4), callers[1].begin_request());
        let ended = [0, 1, 2, 3, 4, 5].map(|index| unkept.add(&callers[index], index, false));
        assert_eq!(ended, [None, None, None, None, Some(2), Some(3)]);
    }

    #[test]
    fn a_few_new_connections_of_one_address_outlast_the_old_ones_of_many() {
        let caller = |index: u8| Arc::new(Caller::unknown([10, 0, 0, index.min(40)].into()));
        let (callers, mut unkept) = (Vec::from_iter((0..48).map(caller)), Unkept::new(40));
        let ended = (0..48).filter_map(|index| unkept.add(&callers[index], index, false));
        assert_eq!(Vec::from_iter(ended), Vec::from_iter(0..8));
    }

    /// One honest caller, and then 1,000 strangers from five addresses.
    fn honest_caller_is_ended(strangers_are_served: bool) -> bool {
        let mut unkept = Unkept::new(312);
        let mut held = Vec::new();
        (0..1400).any(|index| {
            let last = if index == 400 { 9 } else { index % 5 };
            let caller = Arc::new(Caller::unknown([10, 0, 0, last as u8].into()));
            let ended = unkept.add(&caller, index, false);
            let request = (strangers_are_served && index != 400).then(|| caller.begin_request());
            held.push((caller, request));
            ended == Some(400)
        })
    }

    #[test]
    fn a_flood_from_a_few_addresses_displaces_no_other_caller() {
        assert!(!honest_caller_is_ended(false));
    }

    #[test]
    fn requests_beyond_a_keys_share_leave_places_for_newcomers() {
        assert!(!honest_caller_is_ended(true));
    }

    #[test]
    fn a_stranger_makes_way_when_kept_connections_have_the_other_places() {
        let callers = [1, 2].map(|last| Arc::new(Caller::unknown([10, 0, 0, last].into())));
        let mut unkept = Unkept::new(312);
        assert_eq!(unkept.add(&callers[0], 0, false), None);
        assert_eq!(unkept.add(&callers[1], 1, true), Some(0));
    }
}
