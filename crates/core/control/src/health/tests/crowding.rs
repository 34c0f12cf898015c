//! A host that has just been restarted has no player yet, and no standby. The next stop would crowd the third host.

use super::*;
use ironfield_core_membership::load::{Effort, NodeLimits};

/// Whether `health` passes for three hosts with these players. An edge thread is full with 10,000.
fn passes_with(players: [u64; 3]) -> bool {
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
    cell.problems().is_empty()
}

#[test]
#[should_panic(expected = "the next host may go before any player has returned to the last")]
fn health_waits_until_a_restarted_host_of_a_full_cell_has_players_again() {
    assert!(passes_with([4000; 3]));
    assert!(
        !passes_with([0, 6000, 6000]),
        "the next host may go before any player has returned to the last"
    );
}
