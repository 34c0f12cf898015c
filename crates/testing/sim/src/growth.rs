//! Cells that get more hosts, and then move replicas, leaders and players to them while machines fail.
//!
//! The load is judged from the replicas' logs and the edges' counts, by a measure that is not the hosts' own.

use crate::bot::{Behaviour, Bot};
use crate::disk::Damage;
use crate::event_queue::ms;
use crate::fault::{Fault, Planned, Target};
use crate::machine::{machine_of, node};
use crate::scenario::{FaultMode, MatchPlan, Scenario, pick};
use crate::sim::Sim;
use fastrand::Rng;
use ironfield_protocol::{MatchSpec, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// Every player has joined by then.
const GROWS_AT: Duration = ms(5000);

/// After its last fault a cell has this long to even out, which is two minutes and the time for hosts to come back.
const EVEN_WITHIN: Duration = ms(130_000);

/// Then nothing may move for this long. It is more than one round of players.
const STILL_FOR: Duration = ms(70_000);

const FAULTS: [Fault; 12] = [
    Fault::Kill,
    Fault::PowerLoss,
    Fault::Freeze,
    Fault::Isolate,
    Fault::IsolateZone,
    Fault::Starve(70),
    Fault::Starve(45),
    Fault::Damage(Damage::Wipe),
    Fault::Damage(Damage::Rollback),
    Fault::Drain,
    Fault::GiveUp,
    Fault::PowerCutOfAll,
];

impl Scenario {
    /// A cell with uneven matches that is about to get more hosts. It has no faults.
    pub fn growing(seed: u64) -> Scenario {
        let (rng, drawn) = (&mut Rng::with_seed(!seed).fork(), Scenario::from_seed(seed));
        let (zones, hosts, new_hosts) = pick(rng, &[(3, 6, 3), (3, 6, 3), (1, 4, 1), (1, 5, 2)]);
        let plan = |index: usize| {
            let (seats, turn_hz) = if index % 16 == 3 { (4, 30) } else { (2, 10) };
            MatchPlan {
                spec: MatchSpec { seats, turn_hz, seed, ..MatchSpec::default() },
                created_at: ms(500 + 20 * index as u64),
                players: vec![Behaviour::Honest; seats.into()],
                recorded_turns: 0,
                spectators_at: Vec::new(),
                pause_at: None,
                end_at: None,
                ..drawn.matches[0].clone()
            }
        };
        let mut cell = Scenario {
            fault_mode: FaultMode::OneAtATime,
            hosts,
            zones,
            last_host_at: GROWS_AT,
            edges: (0..hosts).collect(),
            matches: (0..8 * hosts).map(plan).collect(),
            faults: Vec::new(),
            heal_at: GROWS_AT,
            skip: Duration::ZERO,
            ..drawn
        };
        (cell.load.new_hosts, cell.config.balance_from) = (new_hosts, Some(5));
        (cell.config.rooms_per_group, cell.config.compact_every) = (1, ms(30_000));
        cell
    }

    /// Such a cell, in which faults strike while groups move. Some last long enough for a host to be replaced or shunned.
    pub fn with_growth(seed: u64) -> Scenario {
        let (rng, mut cell) =
            (&mut Rng::with_seed(seed.rotate_left(20)).fork(), Scenario::growing(seed));
        (cell.fault_mode, cell.heal_at) = (FaultMode::Overlapping, ms(rng.u64(25_000..45_000)));
        (cell.config.balance_after, cell.config.replace_after) = (ms(500), ms(4000));
        cell.config.compact_every = ms(pick(rng, &[2000, 5000, 30_000]));
        // A cell is calm again 3 s after a fault. Moves begin with a round, once a second, and take about as long.
        let mut at = GROWS_AT + ms(rng.u64(5000..9000));
        while at + ms(2000) < cell.heal_at {
            let any = Target::Machine(rng.usize(..cell.hosts));
            let target = pick(rng, &[Target::Busy, any]);
            let longest = pick(rng, &[500, 2000, 8000]);
            let lasts = ms(rng.u64(..longest));
            let fault = pick(rng, &FAULTS);
            let is_possible = fault != Fault::IsolateZone || cell.zones > 1;
            cell.faults.extend(is_possible.then_some(Planned { at, lasts, target, fault }));
            at += lasts + ms(rng.u64(4000..10_000));
        }
        cell
    }

    /// Lets the cell play on without faults, and demands that its load becomes even and then stays where it is.
    pub fn demand_balance(&mut self) {
        let ends = self.faults.iter().map(|it| it.at + it.lasts).fold(self.heal_at, Duration::max);
        let within = if self.faults.is_empty() { ms(120_000) } else { EVEN_WITHIN };
        if self.faults.is_empty() {
            self.fault_mode = FaultMode::OneAtATime;
        }
        (self.load.even_from, self.heal_at) = (Some(ends + within), ends + within + STILL_FOR);
    }
}

/// The greatest of these loads, in percent of their mean.
fn skew(loads: &[u64]) -> u64 {
    100 * loads.len() as u64 * loads.iter().max().unwrap_or(&0) / loads.iter().sum::<u64>().max(1)
}

impl Sim<'_> {
    /// Counts the moves since the last call. There may be none once the load should be even.
    pub fn watch_moves(&mut self) {
        let world = &mut self.world;
        let is_due =
            world.scenario.load.even_from.is_some_and(|it| world.events.now >= Time::ZERO + it);
        for (at, machine) in self.machines.iter().enumerate() {
            let host = machine.host.as_ref().map(|it| it.stats()).unwrap_or_default();
            let edge = machine.edge.as_ref().map(|it| it.core.stats()).unwrap_or_default();
            let counts = [host.replicas_moved, host.leaders_moved, edge.players_rehomed];
            let before = self.moves.counts.insert(at, counts).unwrap_or_default();
            for (kind, what) in
                ["replicas moved", "leaders moved", "players rehomed"].into_iter().enumerate()
            {
                let moved = counts[kind].saturating_sub(before[kind]);
                world.oracle.tally.add(what, moved);
                let early = moved * u64::from(kind == 0 && world.events.now <= self.heal_at);
                world.oracle.tally.add("replicas moved before the faults ended", early);
                let is_late = moved > 0 && is_due && world.events.now <= self.heal_at;
                world
                    .oracle
                    .expect("balance", !is_late, || format!("{what}, though nothing has changed"));
                if moved > 0 {
                    let when = ["ms at the last move of a group", "ms at the last move of players"];
                    world
                        .oracle
                        .tally
                        .peak(when[kind / 2], (world.events.now - Time::ZERO).as_millis() as u64);
                }
            }
            if !is_due {
                self.moves.turns.insert(at, edge.player_turns);
            }
        }
    }

    /// Checks that the busiest host has been within a fifth of the mean, and that every group spans the zones.
    pub fn judge_balance(&mut self) {
        let (scenario, oracle) = (self.world.scenario, &mut self.world.oracle);
        if scenario.load.even_from.is_none() {
            return;
        }
        let [mut held, mut led, mut sent] = [(); 3].map(|_| Vec::new());
        for (at, machine) in self.machines.iter().enumerate() {
            let (Some(host), Some(edge)) = (&machine.host, &machine.edge) else {
                return oracle.fail("balance", format!("machine {at} is down"));
            };
            let (mut holds, mut leads) = (0, 0);
            for replica in host.core.active_replicas() {
                let work =
                    u64::from(host.core.group_size(replica.group).map_or(0, |it| it.seat_turns));
                (holds, leads) = (holds + work, leads + work * u64::from(replica.leads));
                let voters = replica.log.possible_members().voters;
                let zones = voters.iter().map(|&it| machine_of(it) % scenario.zones);
                let is_spread =
                    voters.len() == 3 && BTreeSet::from_iter(zones).len() == scenario.zones;
                oracle
                    .expect("balance", is_spread, || format!("{} is on {voters:?}", replica.group));
            }
            held.push(holds);
            led.push(leads);
            // Players of version 2 cannot be given a new home, so an edge that has no others is not judged.
            let seats = self.bots.iter().filter_map(Bot::seat_at).filter(|it| it.0 == node(at));
            let is_stuck = seats.map(|it| it.1).max() == Some(false);
            oracle.tally.add("edges with only older players", is_stuck.into());
            sent.extend(
                (!is_stuck).then(|| edge.core.stats().player_turns - self.moves.turns[&at]),
            );
        }
        for (what, loads) in [
            ("percent of the mean at most, of replicas", held),
            ("percent of the mean at most, of leaders", led),
            ("percent of the mean at most, of players", sent),
        ] {
            oracle.tally.peak(what, skew(&loads));
            oracle.expect("balance", skew(&loads) <= 120, || {
                format!("{} {what}: {loads:?}", skew(&loads))
            });
        }
    }
}
