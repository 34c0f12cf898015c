//! Spreads a host's groups over the period.
//!
//! A stall moves the grid of every overdue group to the same instant, and there they would stay:
//! all their turns in one burst each period, the last of them late for good. So a group that has
//! closed books a stretch of the next period, and gives way a little if that is already taken. No
//! turn that is due is ever held back.

use crate::leader::pace::Pace;
use ironfield_protocol::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// About what it takes an edge to send one room's turn to its players.
const PER_ROOM: Duration = Duration::from_micros(50);

/// All stretches together. The rest lets one group move without pushing every other.
const BOOKED_PER_S_MAX: Duration = Duration::from_millis(800);

/// A group gives way by at most this part of its period at a time. P10 allows a twentieth.
const GIVES_ONE_IN: u32 = 25;

#[derive(Default)]
pub struct Stagger {
    /// For each rate, when each stretch starts and ends. Grids of two rates cannot avoid each
    /// other, and would lose time for ever in trying.
    booked: BTreeMap<u8, BTreeMap<Time, Time>>,
}

/// How much a host has just closed at one rate, and how much it closes in all.
#[derive(Clone, Copy)]
pub struct Load {
    pub turn_hz: u8,
    pub rooms: u32,
    pub host_turns_per_s: u32,
}

impl Stagger {
    /// Finds a place for the next turn of a grid that has just closed one.
    pub fn book(&mut self, now: Time, pace: &mut Pace, load: Load) {
        let booked = self.booked.entry(load.turn_hz).or_default();
        while booked.first_key_value().is_some_and(|(_, &end)| end <= now) {
            booked.pop_first();
        }
        if let Some((_, &end)) = booked.range(..=pace.due()).next_back() {
            let most = Duration::from_secs(1) / u32::from(load.turn_hz) / GIVES_ONE_IN;
            pace.put_off(end.min(pace.due() + most));
        }
        let per_room = PER_ROOM.min(BOOKED_PER_S_MAX / load.host_turns_per_s.max(1));
        booked.insert(pace.due(), pace.due() + per_room * load.rooms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Groups of 100 rooms that all start at once, on a thread that looks every `look_ms`. Returns
    /// when each group's grid had it close, in the ten seconds from `from_s` on.
    fn grids(rates: &[u8], look_ms: u64, from_s: u64) -> Vec<Vec<Time>> {
        let period = |hz: u8| Duration::from_secs(1) / hz.into();
        let start = Time::ZERO + Duration::from_secs(1);
        let mut paces: Vec<_> =
            rates.iter().map(|&hz| Pace::after(Time::ZERO, start, period(hz))).collect();
        let host_turns_per_s = rates.iter().map(|&hz| 100 * u32::from(hz)).sum();
        let (mut stagger, mut dues) = (Stagger::default(), vec![Vec::new(); rates.len()]);
        for ms in (0..(from_s + 10) * 1000).step_by(look_ms as usize) {
            let now = start + Duration::from_millis(ms);
            for (group, pace) in paces.iter_mut().enumerate().filter(|it| it.1.due() <= now) {
                dues[group].extend((ms >= from_s * 1000).then_some(pace.due()));
                pace.closed(now);
                stagger.book(
                    now,
                    pace,
                    Load { turn_hz: rates[group], rooms: 100, host_turns_per_s },
                );
            }
        }
        dues
    }

    #[test]
    fn groups_that_a_stall_has_bunched_move_apart_and_then_lose_no_time() {
        let dues = grids(&[10; 40], 1, 10);
        let mut all = dues.concat();
        all.sort();
        assert!(all.windows(2).all(|pair| pair[1] - pair[0] >= Duration::from_millis(2)));
        for pair in dues.iter().flat_map(|group| group.windows(2)) {
            assert!(pair[1] - pair[0] < Duration::from_micros(100_100));
        }
    }

    #[test]
    fn groups_of_different_rates_do_not_slow_each_other() {
        let rates = [7, 10, 10, 25, 60, 60];
        for (dues, hz) in grids(&rates, 1, 5).iter().zip(rates) {
            assert!(dues.len() + 1 >= 10 * usize::from(hz), "{} turns at {hz} Hz", dues.len());
        }
    }

    #[test]
    fn a_thread_that_looks_only_every_8_ms_still_closes_every_group_each_period() {
        let closes: Vec<_> = grids(&[10; 40], 8, 0).iter().map(Vec::len).collect();
        assert!(closes.iter().all(|&closes| closes >= 95), "{closes:?}");
    }
}
