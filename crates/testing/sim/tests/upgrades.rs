//! Cells in which two versions run at once.

mod script;

use ironfield_protocol::format::Format;
use ironfield_sim::{Fault, FaultMode, Scenario, Tally, Target, repeat_command, run};
use script::*;

const OLD: Format = Format::NEWEST;
const NEW: Format = Format::REHEARSAL;

const SEEDS: u64 = 25;

/// Drains and restarts these machines with these builds, one every 7 s. A turn that is late for
/// it fails the run. Machine 3 is a gateway.
fn restart_in_turn(steps: &[(usize, Format)]) -> Tally {
    sweep(3, 2, |scenario, _| {
        scenario.fault_mode = FaultMode::OneAtATime;
        scenario.config.compact_every = ms(1000);
        for (&(machine, build), at) in steps.iter().zip((5000..).step_by(7000)) {
            let faults = [Fault::Install(build), Fault::Drain];
            scenario.faults.extend(faults.map(|it| fault(at, it, Target::Machine(machine), 100)));
            scenario.heal_at = ms(at + 9000);
        }
    })
}

#[test]
fn a_cell_that_is_partly_upgraded_can_be_rolled_back() {
    let tally = restart_in_turn(&[(3, NEW), (0, NEW), (1, NEW), (1, OLD), (0, OLD), (3, OLD)]);
    assert_eq!(tally.get("adoptions of a newer format"), 0);
    assert_eq!(tally.get("old builds refused"), 0);
}

#[test]
fn an_old_gateway_holds_the_cell_back() {
    let tally = restart_in_turn(&[(0, NEW), (1, NEW), (2, NEW), (2, OLD)]);
    assert_eq!(tally.get("adoptions of a newer format"), 0);
}

#[test]
fn a_cell_moves_on_once_all_are_upgraded_and_reads_its_new_checkpoints() {
    cov_mark::check!(rehearsal_applied);
    let tally = restart_in_turn(&[(0, NEW), (1, NEW), (2, NEW), (3, NEW), (0, NEW)]);
    assert_eq!((tally.get("formats activated"), tally.get("old builds refused")), (2, 0));
}

#[test]
fn an_old_build_is_refused_afterwards_whatever_its_disk_holds() {
    use ironfield_sim::Damage::Wipe;
    for restart in [Fault::Kill, Fault::Damage(Wipe)] {
        let tally = sweep(3, 2, |scenario, _| {
            scenario.config.format_max = NEW;
            let faults = [Fault::Install(OLD), restart];
            scenario.faults.extend(faults.map(|it| fault(8000, it, Target::Machine(1), 100)));
        });
        assert_eq!(tally.get("old builds refused"), 2);
    }
}

#[test]
fn upgrades_amid_other_faults_keep_every_promise() {
    let mut total = Tally::default();
    for seed in 0..SEEDS {
        match run(&Scenario::with_upgrade(seed)) {
            Ok(tally) => total.merge(&tally),
            Err(violation) => {
                panic!("seed {seed}: {violation}\n{} --upgrade", repeat_command(seed))
            }
        }
    }
    for what in ["formats activated", "old builds refused"] {
        assert!(total.get(what) > 0, "no seed reached \"{what}\":\n{total}");
    }
}

#[test]
fn a_host_keeps_the_format_that_it_adopted_before_an_old_host_joined() {
    let tally = sweep(4, 2, |scenario, _| {
        scenario.edges = vec![0, 2];
        scenario.last_host_at = ms(10_500);
        for (machine, at) in [(0, 4000), (1, 5000), (2, 6000)] {
            let faults = [Fault::Install(NEW), Fault::Kill];
            scenario.faults.extend(faults.map(|it| fault(at, it, Target::Machine(machine), 100)));
        }
        // Machine 1 adopts nothing while it is deaf, and is rolled back, so the cell cannot start to use the format.
        scenario.faults.push(fault(7500, Fault::Deafen, Target::Machine(1), 4000));
        let rollback = [Fault::Install(OLD), Fault::Kill];
        scenario.faults.extend(rollback.map(|it| fault(11_000, it, Target::Machine(1), 100)));
        scenario.faults.push(fault(12_500, Fault::Kill, Target::Machine(2), 100));
    });
    // In each run two hosts adopt it, and one of them does so again.
    assert_eq!((tally.get("formats activated"), tally.get("adoptions of a newer format")), (0, 6));
}
