//! An imitated network path, which holds back what a session sends and receives.

use crate::output::{ConnId, Effect};
use ironfield_protocol::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// The least that a loss costs, however short the path.
const RESEND_AFTER_MIN: Duration = Duration::from_millis(20);

/// The most times that one packet is lost. A connection has been given up long before.
const LOSSES_MAX: usize = 1000;

/// A worse network than the real one, for trying a game out. See [`Session::imitate`](crate::Session::imitate).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Conditions {
    /// What is added to every round trip, half of it in each direction.
    pub round_trip: Duration,
    /// The most that is added to that at random.
    pub jitter: Duration,
    /// How many of a hundred packets are lost in each direction. A lost packet comes a round trip late, as if it
    /// had been sent again, and holds up those behind it.
    pub loss_percent: u8,
}

/// What the owner has reported of a connection.
pub(crate) enum Arrival {
    Answered,
    Connected,
    Bytes(Vec<u8>),
    Closed,
}

/// What is under way in one direction, in the order in which it is due.
struct Lane<T>(VecDeque<(Time, ConnId, T)>);

impl<T> Lane<T> {
    /// Nothing overtakes what is ahead of it on its own connection.
    fn push(&mut self, due: Time, conn: ConnId, item: T) {
        let due = self.0.iter().rfind(|it| it.1 == conn).map_or(due, |it| due.max(it.0));
        self.0.insert(self.0.partition_point(|it| it.0 <= due), (due, conn, item));
    }

    fn due(&self) -> Time {
        self.0.front().map_or(Time::NEVER, |it| it.0)
    }

    fn pop(&mut self, now: Time) -> Option<(ConnId, T)> {
        self.0.pop_front_if(|it| it.0 <= now).map(|(_, conn, item)| (conn, item))
    }
}

pub(crate) struct Path {
    pub conditions: Conditions,
    rng: fastrand::Rng,
    /// The latest time that the session has been given.
    now: Time,
    inbound: Lane<Arrival>,
    outbound: Lane<Effect>,
}

impl Path {
    pub fn new(seed: u64) -> Path {
        Path {
            conditions: Conditions::default(),
            rng: fastrand::Rng::with_seed(seed),
            now: Time::ZERO,
            inbound: Lane(VecDeque::new()),
            outbound: Lane(VecDeque::new()),
        }
    }

    /// When a packet that sets out now reaches the other end.
    fn draw(&mut self) -> Time {
        let Conditions { round_trip, jitter, loss_percent } = self.conditions;
        let mut due = self.now + round_trip / 2 + jitter / 2000 * self.rng.u32(..=1000);
        for _ in (0..LOSSES_MAX).take_while(|_| self.rng.u8(..100) < loss_percent) {
            due += round_trip.max(RESEND_AFTER_MIN);
        }
        due
    }

    pub fn receive(&mut self, now: Time, conn: ConnId, arrival: Arrival) {
        self.now = now;
        let due = self.draw();
        self.inbound.push(due, conn, arrival);
    }

    pub fn next_arrival(&mut self, now: Time) -> Option<(ConnId, Arrival)> {
        self.now = now;
        self.inbound.pop(now)
    }

    /// Takes in the session's `effects`, the last of which it `sent` then, and returns the next that is due.
    pub fn next_effect(&mut self, sent: Time, effects: &mut VecDeque<Effect>) -> Option<Effect> {
        self.now = self.now.max(sent);
        while let Some(effect) = effects.pop_front() {
            match effect {
                Effect::Dial { conn, .. } | Effect::Send { conn, .. } => {
                    let due = self.draw();
                    self.outbound.push(due, conn, effect);
                }
                // A session that has ended gets no more ticks, so a connection's last effects cannot wait.
                Effect::Close { conn } => {
                    match self.outbound.0.iter().position(|it| it.1 == conn) {
                        Some(ahead) => {
                            effects.push_front(effect);
                            return self.outbound.0.remove(ahead).map(|it| it.2);
                        }
                        None => return Some(effect),
                    }
                }
            }
        }
        self.outbound.pop(self.now).map(|(_, effect)| effect)
    }

    pub fn has_effects(&self) -> bool {
        self.outbound.due() <= self.now
    }

    pub fn deadline(&self) -> Time {
        self.inbound.due().min(self.outbound.due())
    }
}
