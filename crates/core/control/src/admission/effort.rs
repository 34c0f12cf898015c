//! Measures how much of its processor time a node spends on live matches.
//!
//! Work that an edge would shed under load, such as spectators and handshakes, is left out. So
//! neither a crowd nor an attacker can make a cell refuse matches by keeping it busy. For the same reason the threads
//! that carry no turns count only in proportion to those that do.

use crate::admission::link::LinkMemory;
use ironfield_core_host::GroupSize;
use ironfield_core_membership::load::{Effort, GroupLoad};
use ironfield_protocol::GroupId;
use ironfield_protocol::Time;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);

/// A node reports the least of this many samples, so a short peak, such as a failover, refuses
/// nothing.
const SAMPLES_KEPT: usize = 5;

/// The other threads count for at most this share of what the edge and replica threads spend. Live matches cost them about
/// a fifth, so any more comes from a flood of requests.
const OTHER_THREADS_PERCENT_MAX: u64 = 50;

/// The processor time that a node's threads have spent on live matches since it started.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub at: Time,
    pub edge: Duration,
    /// The rest of the edge threads' time, which they could shed.
    pub sheddable: Duration,
    pub host: Duration,
    pub other: Duration,
    /// The time that the edge threads have waited for a core.
    pub waiting: Duration,
    /// The thousandths of the edge threads that are short of packets at present.
    pub link: u64,
    /// The packets a second that they are sending.
    pub packets: u64,
    pub players: u64,
    pub spectators: u64,
}

/// Turns readings into rates.
#[derive(Default)]
pub struct EffortMeter {
    last: Option<Reading>,
    samples: VecDeque<Effort>,
    link: LinkMemory,
    /// How many turns a second each group was sending, at the ends of as many samples.
    sent: VecDeque<(Time, BTreeMap<GroupId, u32>)>,
}

impl EffortMeter {
    /// Says of each group what it holds, and how much of that the effort accounts for.
    pub fn measure_groups(
        &mut self,
        now: Time,
        groups: &[GroupSize],
    ) -> BTreeMap<GroupId, GroupLoad> {
        if self.sent.back().is_none_or(|&(at, _)| now - at >= SAMPLE_EVERY) {
            if self.sent.len() > SAMPLES_KEPT {
                self.sent.pop_front();
            }
            self.sent
                .push_back((now, groups.iter().map(|it| (it.id, it.seat_turns_sent)).collect()));
        }
        let load = |&GroupSize { id, rooms, seats, seat_turns, seat_turns_sent }| {
            let earlier = self.sent.iter().map(|(_, sent)| sent.get(&id).copied().unwrap_or(0));
            let is_measured = self.sent.len() > SAMPLES_KEPT;
            let seat_turns_measured =
                earlier.fold(seat_turns_sent, u32::min) * u32::from(is_measured);
            (id, GroupLoad { rooms, seats, seat_turns, seat_turns_measured })
        };
        groups.iter().map(load).collect()
    }

    /// Takes a reading if one is due, and returns the effort that the node has kept up for the last few seconds.
    pub fn measure(&mut self, now: Time, read: impl Fn() -> Reading) -> Effort {
        let last = *self.last.get_or_insert_with(&read);
        if now - last.at >= SAMPLE_EVERY {
            let reading = read();
            let elapsed = reading.at - last.at;
            let millicores = |now: Duration, before: Duration| {
                (1000 * now.saturating_sub(before).as_micros() / elapsed.as_micros()) as u64
            };
            let (edge, host) =
                (millicores(reading.edge, last.edge), millicores(reading.host, last.host));
            if self.samples.len() == SAMPLES_KEPT {
                self.samples.pop_front();
            }
            let Reading { link, players, spectators, .. } = reading;
            self.link.note(now, link, players + spectators, reading.packets);
            let other = millicores(reading.other, last.other)
                .min((edge + host) * OTHER_THREADS_PERCENT_MAX / 100);
            // A thread waits for a core, and fills its link, for its other work too.
            let part = |whole: u64, live: u64, rest| {
                (whole * live).checked_div(live + rest).unwrap_or(whole)
            };
            let sheddable = millicores(reading.sheddable, last.sheddable);
            let waiting = part(millicores(reading.waiting, last.waiting), edge, sheddable);
            let link = part(link, players, spectators).max(link.min(1));
            self.samples.push_back(Effort { edge, host, link, players, other, waiting });
            self.last = Some(reading);
        }
        let samples = Some(&self.samples).filter(|samples| samples.len() == SAMPLES_KEPT);
        let least = |part: fn(&Effort) -> u64| {
            samples.and_then(|all| all.iter().map(part).min()).unwrap_or(0)
        };
        let players = least(|it| it.players);
        if self.samples.iter().all(|it| it.link == 0) {
            self.link.note_served(players);
        }
        Effort {
            edge: least(|it| it.edge),
            host: least(|it| it.host),
            link: least(|it| it.link).max(self.link.share_of(now, players)),
            players,
            other: least(|it| it.other),
            waiting: least(|it| it.waiting),
        }
    }
}
