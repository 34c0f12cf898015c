//! Seeds in which every edge runs short of processor time or of packets, and the load then falls.
//!
//! A run first measures what its busiest edge needs. It then sets every machine's capacity so that
//! this need is a chosen multiple of it, which lets a few hundred bots stand for a full cell. Every
//! promise about safety holds throughout. The promises about time hold before the overload, and
//! again from [`RECOVER_WITHIN`] after it.
//!
//! Only edges are short of anything. Hosts, and their packets, have all that they need.

use crate::bot::Behaviour;
use crate::datagram::Transport;
use crate::event_queue::ms;
use crate::fault::{Fault, Planned, Target};
use crate::net::MACHINES_MAX;
use crate::scenario::{FaultMode, MatchPlan, Scenario, pick};
use crate::sim::Sim;
use fastrand::Rng;
use ironfield_core_host::Config;
use ironfield_protocol::{CellId, MatchSpec, NodeId, Time};
use std::ops::Range;
use std::time::Duration;

pub const RECOVER_WITHIN: Duration = Duration::from_secs(10);

/// Every match is under way by the start of this span, and capacity is limited from its end.
const MEASURED: Range<Duration> = ms(5000)..ms(8000);
const OVERLOAD_FROM: Duration = ms(10_000);
/// How long the promises about time are checked after the recovery.
const JUDGED_FOR: Duration = ms(4000);

/// A link queues this much, and drops whatever else it is given.
const LINK_QUEUE: Duration = ms(100);

/// The longest that a joining client may go without a turn, a snapshot or a new dial. An edge gives
/// up on it after half of this, but its `Bye` may be late or lost.
const JOIN_STUCK_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Processor,
    Packets,
}

#[derive(Clone, Debug)]
pub struct Overload {
    pub resource: Resource,
    pub during: Range<Duration>,
    /// The need as a multiple of the capacity, during the overload and on either side of it.
    pub peak: f64,
    pub usual: f64,
}

/// What each machine has used, and what it now has.
#[derive(Default)]
pub struct Capacity {
    /// Until the end of [`MEASURED`], each machine's processor seconds and packets in that span.
    work_s: [f64; MACHINES_MAX],
    packets: [f64; MACHINES_MAX],
    is_measuring: bool,
    /// How many times its usual cost each task takes, if the processor is limited.
    slowdown: Option<f64>,
    packet_time: Duration,
    link_free_at: [Time; MACHINES_MAX],
}

impl Capacity {
    /// Returns how long some work takes now, which takes `cost` on a machine with no limit.
    pub fn time_for(&mut self, machine: usize, cost: Duration) -> Duration {
        if self.is_measuring {
            self.work_s[machine] += cost.as_secs_f64();
        }
        self.slowdown.map_or(cost, |slowdown| cost.mul_f64(slowdown))
    }

    /// Returns when a packet has passed its machine's link, or `None` if the link's queue is full.
    pub fn pass_link(&mut self, machine: usize, sent_at: Time) -> Option<Time> {
        self.packets[machine] += f64::from(self.is_measuring);
        let free_at = &mut self.link_free_at[machine];
        (*free_at - sent_at <= LINK_QUEUE).then(|| {
            *free_at = sent_at.max(*free_at) + self.packet_time;
            *free_at
        })
    }

    fn set_load(&mut self, resource: Resource, load: f64) {
        let span_s = (MEASURED.end - MEASURED.start).as_secs_f64();
        let busiest = |used: &[f64]| used.iter().copied().fold(0.0, f64::max) / span_s;
        match resource {
            Resource::Processor => self.slowdown = Some(load / busiest(&self.work_s)),
            Resource::Packets => {
                self.packet_time = Duration::from_secs_f64(load / busiest(&self.packets));
            }
        }
    }
}

impl Scenario {
    /// Three edges with about a hundred clients each, which are overloaded for up to 16 s while
    /// spectators join. In some seeds, one of their machines fails and returns meanwhile.
    pub fn with_overload(seed: u64) -> Scenario {
        let rng = &mut Rng::with_seed(!seed).fork();
        let resource = pick(rng, &[Resource::Processor, Resource::Packets]);
        let is_udp = resource == Resource::Packets || rng.bool();
        let lasts = ms(pick(rng, &[1000, 2000, 6000, 16_000]));
        let during = OVERLOAD_FROM..OVERLOAD_FROM + lasts;
        let (hosts, edges) = pick(rng, &[(3, [0, 1, 2]), (3, [3, 4, 5]), (4, [0, 1, 4])]);
        let fault = pick(rng, &[Fault::PowerLoss, Fault::Freeze, Fault::IsolateFromServers]);
        let target = Target::Machine(pick(rng, &edges));
        let fault =
            (rng.u32(..3) == 0).then_some(Planned { at: during.start, lasts, target, fault });
        let heal_at = during.end + RECOVER_WITHIN + JUDGED_FOR;
        let mut scenario = Scenario {
            fault_mode: FaultMode::OneAtATime,
            hosts,
            zones: 1,
            last_host_at: Duration::ZERO,
            edges: edges.into(),
            config: Config::new(NodeId(1), CellId(0), 0),
            transport: if is_udp { Transport::Udp { loss: 0.0 } } else { Transport::Stream },
            matches: (0..50).map(|index| ladder(index, during.end, rng)).collect(),
            faults: fault.into_iter().collect(),
            heal_at,
            skip: Duration::ZERO,
            ..Scenario::from_seed(seed)
        };
        let (peak, usual) = (pick(rng, &[1.1, 1.4, 2.0]), pick(rng, &[0.5, 0.6, 0.7]));
        scenario.load.overload = Some(Overload { resource, during, peak, usual });
        scenario
    }
}

/// One match in five has a past, and a spectator who joins before the load falls.
fn ladder(index: u64, relief: Duration, rng: &mut Rng) -> MatchPlan {
    let is_watched = index.is_multiple_of(5);
    let joins_at = ms(rng.u64(OVERLOAD_FROM.as_millis() as u64..relief.as_millis() as u64));
    let spec = MatchSpec {
        seats: 6,
        seed: rng.u64(..),
        setup: ironfield_demo_game::setup(if is_watched { pick(rng, &[0, 20_000]) } else { 0 }),
        snapshot_every_turns: if is_watched { pick(rng, &[0, 100]) } else { 0 },
        ..MatchSpec::default()
    };
    MatchPlan {
        spec,
        created_at: ms(index * 43),
        recorded_turns: if is_watched { 300 } else { 0 },
        players: vec![Behaviour::Honest; 6],
        misbehaves_from: Duration::ZERO,
        spectators_at: is_watched.then_some(joins_at).into_iter().collect(),
        pause_at: None,
        end_at: None,
        policy: Default::default(),
        steps: Vec::new(),
    }
}

impl Sim<'_> {
    /// Sets the capacity for this moment, and checks that nobody is dropped, joins move and everybody recovers.
    pub fn follow_overload(&mut self) {
        let (now, world) = (self.world.events.now, &mut self.world);
        let Some(Overload { resource, during, peak, usual }) = &world.scenario.load.overload else {
            return;
        };
        let elapsed = now - Time::ZERO;
        world.capacity.is_measuring = MEASURED.contains(&elapsed);
        if now >= self.heal_at {
            world.capacity = Capacity::default();
        } else if elapsed >= MEASURED.end {
            world
                .capacity
                .set_load(*resource, if during.contains(&elapsed) { *peak } else { *usual });
        }
        let (relief, oracle) = (Time::ZERO + during.end, &mut world.oracle);
        let dropper = oracle.models.iter().position(|it| it.has_dropped_a_seat);
        oracle.expect("overload", dropper.is_none(), || {
            format!("match {dropper:?} has dropped an honest player")
        });
        for checker in self.bots.iter().map(|bot| &bot.checker) {
            let stuck = checker.join_stuck_for(now);
            oracle.tally.peak("ms that a join was stuck at most", stuck.as_millis() as u64);
            oracle.expect("P13", stuck <= JOIN_STUCK_MAX, || format!("{checker} waits for ever"));
            if (relief..self.heal_at).contains(&now) && !checker.is_well(oracle) {
                oracle.tally.peak("ms to recover at most", (now - relief).as_millis() as u64);
                let is_early = now < relief + RECOVER_WITHIN;
                oracle.expect("recovery", is_early, || format!("{checker} has not recovered"));
            }
        }
    }
}
