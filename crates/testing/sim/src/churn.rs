//! Scenarios in which groups move across a large cell, while hosts that once held them come back in
//! every way that an operator can arrange: from a backup, on an old or a foreign directory, as a
//! second process, or first of all after an outage.

use crate::disk::{Damage, Files};
use crate::event_queue::ms;
use crate::fault::{Fault, Planned, Target};
use crate::scenario::{FaultMode, LARGE_CELLS, Scenario};
use crate::sim::Sim;
use fastrand::Rng;
use ironfield_protocol::format::Format;
use std::sync::LazyLock;
use std::time::Duration;

/// Faults that move a replica to another host, if they last long enough.
const EVICTIONS: [Fault; 5] =
    [Fault::PowerLoss, Fault::Kill, Fault::Freeze, Fault::IsolateFromServers, Fault::GiveUp];

const RETURNS: [Fault; 12] = [
    Fault::Outage,
    Fault::Outage,
    Fault::Outage,
    Fault::Damage(Damage::OldBackup),
    Fault::Damage(Damage::Wipe),
    Fault::Damage(Damage::Corruption),
    Fault::Twin,
    Fault::Twin,
    Fault::MoveAndReturn,
    Fault::ForeignDisk,
    Fault::Split,
    Fault::Init,
];

/// The files of a host of another cell, which has played a match. Every build can read them.
pub static FOREIGN_FILES: LazyLock<Files> = LazyLock::new(|| {
    let (faults, skip, last_host_at) = Default::default();
    let mut scenario = Scenario { faults, skip, last_host_at, ..Scenario::from_seed(u64::MAX) };
    scenario.config.format_max = Format::FLOOR;
    Sim::new(&scenario).files_at_heal(0)
});

impl Scenario {
    /// Returns the seed's matches in a cell of at least six, whose first match's group is driven from
    /// host to host.
    pub fn with_churn(seed: u64) -> Scenario {
        let (rng, drawn) = (&mut Rng::with_seed(!seed).fork(), Scenario::from_seed(seed));
        let hosts = LARGE_CELLS[rng.usize(..LARGE_CELLS.len())];
        let (fault_mode, heal_at) = (FaultMode::Overlapping, ms(rng.u64(20_000..34_000)));
        let (faults, skip, last_host_at) = Default::default();
        let mut cell = Scenario { hosts, fault_mode, heal_at, faults, skip, last_host_at, ..drawn };
        cell.config.replace_after = ms(2000);
        let any_replica = |rng: &mut Rng| Target::Replica { room: 0, rank: rng.usize(..3) };

        let mut at = ms(3000);
        while at < heal_at {
            let fault = EVICTIONS[rng.usize(..EVICTIONS.len())];
            let lasts = ms(if rng.u32(..3) == 0 { 60_000 } else { rng.u64(2000..5000) });
            let is_last_spare = cell.faults.iter().filter(|it| it.at + it.lasts > at).count() > 1;
            let lasts = if is_last_spare { lasts.min(ms(4000)) } else { lasts };
            cell.faults.push(Planned { at, lasts, target: any_replica(rng), fault });
            at += ms(rng.u64(1500..6000));
        }
        for _ in 0..rng.u32(1..6) {
            let at = heal_at - Duration::from_millis(rng.u64(2000..16_000));
            let anywhere = Target::Machine(rng.usize(..hosts));
            let target = if rng.bool() { any_replica(rng) } else { anywhere };
            let (lasts, fault) = (ms(rng.u64(..5000)), RETURNS[rng.usize(..RETURNS.len())]);
            cell.faults.push(Planned { at, lasts, target, fault });
        }
        if rng.u32(..4) == 0 {
            // One replica saves the changes of members, but applies none until after a partition.
            cell.config.compact_every = ms(700);
            let (at, target) = (ms(2000), any_replica(rng));
            cell.faults.push(Planned { at, lasts: heal_at, target, fault: Fault::StallSegments });
            let (at, target) = (heal_at - ms(3000), any_replica(rng));
            cell.faults.push(Planned { at, lasts: ms(3000), target, fault: Fault::Split });
        }
        cell
    }
}
