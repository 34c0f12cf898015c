//! What a seed stands for: a cluster, its matches and their players, and a list of faults.
//!
//! A seed picks the mix of faults as well as the faults, so that some runs hammer on one thing.
//! Timers that are a minute long in production are seconds here, so that a short run compactions
//! segments, replaces hosts and lets go of archived matches.

use crate::bot::Behaviour;
use crate::disk::Damage;
use crate::event_queue::ms;
use crate::fault::{Fault, Planned, Target};
use crate::load::{Costs, Load};
use fastrand::Rng;
use ironfield_core_host::Config;
use ironfield_protocol::{CellId, MatchSpec, NodeId};
use std::ops::Range;
use std::time::Duration;

/// By now the cell has formed, and its first matches are under way.
const FIRST_FAULT: Duration = ms(5000);

/// In a calm run, the time from one fault's undoing to the next fault.
const GAP_BETWEEN_FAULTS: Duration = ms(5000);

/// Those measured between real machines were of 240 to 1,040 ms.
const STALL_MS: Range<u64> = 240..1300;
const BETWEEN_STALLS_MS: Range<u64> = 300..3000;

/// One storm in this many has a fault that never heals, beside a machine that may be destroyed.
const LASTING_ONE_IN: u32 = 5;

/// Long enough for the sweeps that come every ten minutes, and for idempotency keys to expire.
const LONG_RUN: Duration = Duration::from_secs(70 * 60);
const LONG_RUNS_ONE_IN: u32 = 40;

/// What may last for ever, beside a slow disk or link.
const LASTING: [Fault; 9] = [
    Fault::Undiallable,
    Fault::Undiallable,
    Fault::Freeze,
    Fault::Isolate,
    Fault::IsolateFromServers,
    Fault::Mute,
    Fault::Deafen,
    Fault::CutOneLink,
    Fault::DiskFull,
];

const ONE_MACHINE: [Fault; 16] = [
    Fault::Kill,
    Fault::PowerLoss,
    Fault::Freeze,
    Fault::Isolate,
    Fault::IsolateFromServers,
    Fault::Mute,
    Fault::Damage(Damage::Wipe),
    Fault::Damage(Damage::Rollback),
    Fault::Damage(Damage::Corruption),
    Fault::SlowDisk,
    Fault::DiskFull,
    Fault::ClockJump,
    Fault::Drain,
    Fault::Reboot,
    Fault::Swap(Damage::Rollback),
    Fault::Swap(Damage::Corruption),
];

const WIDER: [Fault; 12] = [
    Fault::BitRot,
    Fault::Deafen,
    Fault::CutOneLink,
    Fault::Split,
    Fault::Destroy,
    Fault::PowerCutOfAll,
    Fault::ArchiveDown,
    Fault::PacketLoss,
    Fault::StaleMajority(Damage::Wipe),
    Fault::StaleMajority(Damage::Rollback),
    Fault::StaleMajority(Damage::Corruption),
    Fault::StaleMajorityBySwap(Damage::Rollback),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultMode {
    /// One machine fails at a time, so the promises about time are checked too.
    OneAtATime,
    /// Faults overlap freely.
    Overlapping,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub fault_mode: FaultMode,
    /// The first machines are hosts.
    pub hosts: usize,
    /// When the last of them joins the cell.
    pub last_host_at: Duration,
    /// The machines with an edge. One that is not a host is a gateway.
    pub edges: Vec<usize>,
    pub config: Config,
    pub upstream_delay: Duration,
    pub sync_time: Duration,
    pub load: Load,
    /// Whether clients keep standby connections.
    pub standbys: bool,
    pub matches: Vec<MatchPlan>,
    pub faults: Vec<Planned>,
    /// Whatever is still broken is mended now, unless it was planned to last for ever.
    pub heal_at: Duration,
    /// Once the cell has settled after that, this much time is skipped under the live matches.
    pub skip: Duration,
}

#[derive(Clone, Debug)]
pub struct MatchPlan {
    pub spec: MatchSpec,
    pub created_at: Duration,
    /// It is created from a recorded log of this many turns.
    pub recorded_turns: u32,
    pub players: Vec<Behaviour>,
    /// When players begin to misbehave.
    pub misbehaves_from: Duration,
    pub spectators_at: Vec<Duration>,
    pub pause_at: Option<Duration>,
    /// If `None`, it is ended once it has shown that it outlived the faults.
    pub end_at: Option<Duration>,
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

fn some_time(rng: &mut Rng, before: Duration) -> Duration {
    ms(rng.u64(..before.as_millis() as u64))
}

impl Scenario {
    pub fn from_seed(seed: u64) -> Scenario {
        let rng = &mut Rng::with_seed(seed).fork();
        let hosts = pick(rng, &[3, 3, 4, 4, 5]);
        let mut edges: Vec<_> = (0..=hosts).collect();
        rng.shuffle(&mut edges);
        edges.truncate(rng.usize(2..=3));
        let heal_at = FIRST_FAULT + ms(rng.u64(6000..22_000));
        let fault_mode =
            if rng.u32(..4) == 0 { FaultMode::OneAtATime } else { FaultMode::Overlapping };
        // Now and then, enough groups for recovery and repair to run into their budgets.
        let crowd = if seed % 50 == 49 { 10 } else { 0 };
        let grows = hosts > 3 && fault_mode == FaultMode::Overlapping && rng.u32(..4) == 0;
        let mut scenario = Scenario {
            seed,
            fault_mode,
            hosts,
            last_host_at: if grows { some_time(rng, heal_at) } else { Duration::ZERO },
            edges,
            config: Config {
                rooms_per_group: pick(rng, &[1, 2, 100]),
                replace_after: ms(pick(rng, &[2000, 4000, 60_000])),
                compact_every: ms(pick(rng, &[700, 2000, 5000, 30_000])),
                linger: ms(pick(rng, &[4000, 60_000])),
                snapshot_cache_bytes: pick(rng, &[50_000, 1 << 20]),
                periodic_uploads: rng.u32(..4) == 0,
                ..Config::new(NodeId(1), CellId(0), 0)
            },
            upstream_delay: Duration::from_micros(pick(rng, &[100, 500, 2000, 8000])),
            sync_time: Duration::from_micros(pick(rng, &[200, 2000, 15_000])),
            standbys: !seed.is_multiple_of(3),
            load: Load { costs: Costs::REAL, ..Load::default() },
            matches: (0..crowd + rng.usize(1..=3))
                .map(|at| MatchPlan::draw(at, heal_at, rng))
                .collect(),
            faults: Vec::new(),
            heal_at,
            skip: Duration::ZERO,
        };
        scenario.faults = scenario.draw_faults(rng);
        if fault_mode == FaultMode::Overlapping {
            scenario.add_gray_failures(rng);
        }
        if rng.u32(..LONG_RUNS_ONE_IN) == 0 {
            scenario.skip = LONG_RUN;
            // A player who takes a few seconds to reconnect is away for minutes of skipped time.
            scenario.matches.iter_mut().for_each(|plan| plan.spec.abandon_after_s = 86_400);
        }
        scenario
    }

    /// The seed's cluster and matches, with no faults but paths that stall, one at a time. Each is
    /// between a leader and an edge, or now and then any two machines.
    pub fn with_stalls(seed: u64) -> Scenario {
        let (fault_mode, last_host_at, faults) =
            (FaultMode::OneAtATime, Duration::ZERO, Vec::new());
        let (skip, drawn) = (Duration::ZERO, Scenario::from_seed(seed));
        let mut scenario = Scenario { fault_mode, last_host_at, faults, skip, ..drawn };
        let (rng, mut at) = (&mut Rng::with_seed(!seed).fork(), FIRST_FAULT);
        while at < scenario.heal_at {
            let (target, other) = if rng.u32(..4) == 0 {
                (Target::Machine(rng.usize(..scenario.machines())), rng.usize(..scenario.hosts))
            } else {
                let room = rng.usize(..scenario.matches.len());
                (Target::Replica { room, rank: 0 }, pick(rng, &scenario.edges))
            };
            let lasts = ms(rng.u64(STALL_MS));
            scenario.faults.push(Planned { at, lasts, target, fault: Fault::StallPathTo(other) });
            at += lasts + ms(rng.u64(BETWEEN_STALLS_MS));
        }
        scenario
    }

    pub fn machines(&self) -> usize {
        self.edges.iter().map(|edge| edge + 1).fold(self.hosts, usize::max)
    }

    /// Adds faults that make a machine slow or half reachable, and perhaps one that never heals.
    fn add_gray_failures(&mut self, rng: &mut Rng) {
        for _ in 0..pick(rng, &[0, 0, 1, 3]) {
            let (at, lasts) = (some_time(rng, self.heal_at), some_time(rng, ms(10_000)));
            let (target, fault) =
                (self.draw_host(rng), draw_gray_failure(rng, &[Fault::Undiallable]));
            self.faults.push(Planned { at, lasts, target, fault });
        }
        if rng.u32(..LASTING_ONE_IN) == 0 {
            // The other faults would often hide a loop, by leaving the sick host nothing to lead.
            self.faults.truncate(pick(rng, &[0, 1, usize::MAX, usize::MAX]));
            let (at, lasts) = (some_time(rng, self.heal_at), Planned::FOR_EVER);
            let (target, fault) = (self.draw_host(rng), draw_gray_failure(rng, &LASTING));
            if let Fault::SlowLink(lag) = fault {
                // A late joiner gets one segment's turns for each round trip. It could never catch up
                // if the compactions, shrunk from 30 s, came as often as those.
                self.config.compact_every = self.config.compact_every.max(10 * lag);
            }
            if fault == Fault::CutOneLink {
                // It affects two hosts, so one more fault could cost a group its majority.
                self.faults.clear();
            }
            self.faults.push(Planned { at, lasts, target, fault });
        }
    }

    fn draw_host(&self, rng: &mut Rng) -> Target {
        let (room, rank) = (rng.usize(..self.matches.len()), rng.usize(..3));
        let any = Target::Machine(rng.usize(..self.hosts));
        pick(rng, &[Target::Replica { room, rank: 0 }, Target::Replica { room, rank }, any])
    }

    pub(crate) fn draw_faults(&self, rng: &mut Rng) -> Vec<Planned> {
        let one_at_a_time = self.fault_mode == FaultMode::OneAtATime;
        let mut kinds = [&ONE_MACHINE[..], if one_at_a_time { &[] } else { &WIDER }].concat();
        rng.shuffle(&mut kinds);
        kinds.truncate(pick(rng, &[2, 4, 8, 30]));
        let (spacing, longest) =
            (ms(pick(rng, &[600, 2000, 5000])), ms(pick(rng, &[200, 800, 3000, 8000])));
        let mut at = if one_at_a_time || rng.bool() { FIRST_FAULT } else { Duration::ZERO };
        let mut faults = Vec::new();
        loop {
            at += some_time(rng, spacing);
            let lasts = some_time(rng, longest);
            if at >= self.heal_at || (one_at_a_time && at + ms(2000) >= self.heal_at) {
                return faults;
            }
            let target = if rng.u32(..3) == 0 {
                Target::Machine(rng.usize(..self.machines()))
            } else if !one_at_a_time && rng.u32(..3) == 0 {
                Target::Busy
            } else {
                Target::Replica {
                    room: rng.usize(..self.matches.len()),
                    rank: pick(rng, &[0, 0, 1, 2]),
                }
            };
            faults.push(Planned { at, lasts, target, fault: pick(rng, &kinds) });
            if one_at_a_time {
                at += lasts + GAP_BETWEEN_FAULTS;
            }
        }
    }
}

/// A slow disk, a slow link, or one of `others`.
fn draw_gray_failure(rng: &mut Rng, others: &[Fault]) -> Fault {
    // From 8 ms to 2 s, with each doubling as likely as the next: any timeout may hide a band of
    // delays that it gets wrong.
    let least = 8 << rng.u32(..8);
    let delay = ms(rng.u64(least..2 * least));
    let other = pick(rng, others);
    pick(rng, &[Fault::SlowSync(delay), Fault::SlowLink(delay / 2), other])
}

impl MatchPlan {
    fn draw(index: usize, heal_at: Duration, rng: &mut Rng) -> MatchPlan {
        let turn_hz = pick(rng, &[10, 10, 10, 10, 10, 20, 20, 5, 5, 30, 60, 1]);
        let players = draw_players(rng);
        let spec = MatchSpec {
            seats: players.len() as u8,
            turn_hz,
            seed: rng.u64(..),
            setup: ironfield_demo_game::setup(pick(rng, &[0, 0, 0, 40_000])),
            spectator_delay_turns: pick(rng, &[0, 0, 25]),
            hash_every_turns: pick(rng, &[1, 5, 10, 10, 20]),
            snapshot_every_turns: pick(rng, &[2, 4, 7]) * u32::from(turn_hz.max(10)),
            seat_bytes_per_s: pick(rng, &[2048, 16 << 10]),
            start_timeout_s: pick(rng, &[3, 20]),
            drop_after_s: pick(rng, &[2, 30]),
            pause_limit_s: 4,
            ..MatchSpec::default()
        };
        let mut maybe = |one_in| Some(some_time(rng, heal_at)).filter(|_| rng.u32(..one_in) == 0);
        MatchPlan {
            created_at: maybe(2).filter(|_| index > 0).unwrap_or_default(),
            misbehaves_from: maybe(1).unwrap_or_default(),
            spectators_at: [maybe(1), maybe(2), maybe(3)].into_iter().flatten().collect(),
            pause_at: maybe(5),
            end_at: maybe(3).filter(|_| index > 0),
            recorded_turns: pick(rng, &[0, 0, 0, 150, 700]),
            players,
            spec,
        }
    }
}

/// At least one seat is honest, and at least two beside a pair of colluders.
fn draw_players(rng: &mut Rng) -> Vec<Behaviour> {
    use Behaviour::*;
    let mut players = match rng.u32(..8) {
        0 => vec![Honest, Honest, Diverging, Diverging],
        1 | 2 => vec![Honest, Honest],
        _ => {
            let odd = [
                Diverging,
                Equivocating,
                BadBytes,
                Silent,
                Slow,
                Flaky,
                Restarting,
                Flooding,
                Garbling,
            ];
            vec![Honest, pick(rng, &odd)]
        }
    };
    players.extend(pick(
        rng,
        &[None, None, Some(Honest), Some(Restarting), Some(Slow), Some(Leaving)],
    ));
    rng.shuffle(&mut players);
    players
}
