//! A cell of six hosts in three zones.

mod script;

use ironfield_sim::{Behaviour, Fault, FaultMode, Target};
use script::*;

/// The hosts of that zone still hear each other, so each of its edges could keep a client waiting in turn.
#[test]
fn clients_leave_a_zone_that_is_cut_off_within_a_second() {
    for (standbys, limit) in [(false, 1100), (true, 400)] {
        let tally = sweep(6, 9, |cell, step| {
            (cell.zones, cell.edges, cell.standbys) = (3, (0..6).collect(), standbys);
            (cell.fault_mode, cell.heal_at) = (FaultMode::OneAtATime, ms(19_000));
            cell.matches[0].spec.seats = 8;
            cell.matches[0].players = vec![Behaviour::Honest; 8];
            let zone = Target::Machine(step as usize % 3);
            cell.faults = vec![fault(13_000 + 11 * step, Fault::IsolateZone, zone, 5000)];
        });
        let late = tally.get("ms late at most, in a failover");
        assert!(late < limit, "{late} ms, with standbys: {standbys}");
    }
}
