//! A host that has just been restarted has no player yet, and no standby. The next stop would crowd the third host.

use super::*;
use ironfield_core_membership::load::{Effort, NodeLimits};

/// Whether `health` passes for three hosts with these players. An edge thread is full with 10,000.
fn passes_with(players: [u64; 3]) -> bool {
    cell_with(players).problems().is_empty()
}

fn cell_with(players: [u64; 3]) -> Evidence {
    let mut cell = sound_cell();
    for (report, players) in cell.reports.iter_mut().zip(players) {
        let (clients, socket_clients, rooms) = (100_000, 100_000, 30_000);
        let group = GroupLoad { rooms: 2400, seats: 12_000, ..GroupLoad::default() };
        report.load = Load {
            limits: NodeLimits {
                clients,
                socket_clients,
                rooms,
                edge_threads: 1,
                cores: 2,
                ..NodeLimits::default()
            },
            effort: Effort { edge: players / 10, players, ..Effort::default() },
            players,
            groups: [(GroupId([7; 6]), group)].into(),
            ..Load::default()
        };
    }
    cell
}

#[test]
fn health_waits_until_a_restarted_host_of_a_full_cell_has_players_again() {
    assert!(passes_with([4000; 3]));
    assert!(
        !passes_with([0, 6000, 6000]),
        "the next host may go before any player has returned to the last"
    );
}

#[test]
fn health_waits_though_the_others_efforts_are_from_before_they_took_its_players() {
    let mut cell = cell_with([0, 4200, 4200]);
    let before = cell_with([2800; 3]);
    for (report, before) in cell.reports.iter_mut().zip(before.reports).skip(1) {
        report.load.effort = before.load.effort;
    }
    assert_eq!(crate::health::crowding::players_have_returned(&cell).len(), 1);
}

#[test]
fn health_does_not_wait_for_players_in_a_quiet_cell_nor_for_ever() {
    assert!(passes_with([0, 1500, 1500]));
    assert!(passes_with([3400, 4300, 4300]));
    let mut cell = cell_with([0, 6000, 6000]);
    cell.reports[0].status.uptime_s = 180;
    assert_eq!(cell.problems(), []);
}

#[test]
fn a_drain_waits_for_them_too_unless_it_moves_nobody_or_ends_a_decommission() {
    let mut cell = cell_with([0, 6000, 6000]);
    let waits = |cell: &Evidence| HOSTS.map(|id| crate::drain::reason_to_wait(cell, id).is_some());
    assert_eq!(waits(&cell), [false, true, true]);
    core(&mut cell, 1).hosts[1].health = ironfield_core_host::Health::GivenUp;
    assert_eq!(waits(&cell), [false, false, true]);
    assert_eq!(waits(&cell_with([4000; 3])), [false; 3]);
}

#[test]
fn a_host_that_is_added_to_a_cell_with_room_is_not_waited_for() {
    let mut cell = cell_with([4000; 3]);
    let mut new = cell_with([0; 3]).reports.remove(0);
    new.status.info.id = NodeId(4);
    cell.reports.push(new);
    assert_eq!(crate::health::crowding::players_have_returned(&cell), []);
}
