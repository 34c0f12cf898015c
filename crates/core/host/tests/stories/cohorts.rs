//! Groups that close their turns together share their syncs.

use crate::cell::Cell;
use ironfield_core_host::{Call, Reply, contents};
use ironfield_protocol::line::{Endpoint, Sample, Transport};
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{CellId, MatchSpec, NodeId, Seat};
use std::time::Duration;

/// Creates matches of five at host 1, and runs the cell for `pause_ms` after each.
fn create(cell: &mut Cell, matches: usize, turn_hz: u8, pause_ms: u32) {
    for _ in 0..matches {
        let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
        let spec = MatchSpec { seats: 5, turn_hz, start_timeout_s: 0, ..Default::default() };
        let (label, registration) = Default::default();
        cell.call(NodeId(1), Call::Create { id, spec, label, recorded: false, registration })
            .unwrap();
        cell.run_ms(pause_ms);
    }
}

/// The number of entries in each batch that a follower logs in the next second.
fn entries_per_batch(cell: &mut Cell) -> Vec<usize> {
    let before = cell.disks[&NodeId(3)].batches.len();
    cell.run_ms(1000);
    let batches = cell.disks[&NodeId(3)].batches[before..].iter();
    batches.map(|(_, bytes)| contents(bytes).len()).filter(|&entries| entries > 0).collect()
}

#[test]
fn new_groups_share_their_syncs_at_once_as_far_as_a_cohort_has_room() {
    let mut cell = Cell::configured(3, |config| {
        (config.rooms_per_group, config.cohort_seats_max) = (1, 15);
        config.compact_every = Duration::from_secs(3600);
    });
    create(&mut cell, 6, 10, 300);
    assert_eq!(entries_per_batch(&mut cell), [3; 20]);
}

#[test]
fn a_small_group_shares_a_cohort_until_it_outgrows_it() {
    let mut cell = Cell::configured(3, |config| {
        (config.rooms_per_group, config.cohort_seats_max) = (4, 30);
        config.compact_every = Duration::from_secs(3600);
    });
    create(&mut cell, 5, 10, 300);
    assert_eq!(entries_per_batch(&mut cell), [2; 10]);

    create(&mut cell, 3, 10, 300);
    assert_eq!(entries_per_batch(&mut cell), [1; 20]);
}

#[test]
fn groups_go_on_closing_together_when_their_host_is_busy() {
    let mut cell = Cell::configured(3, |config| config.compact_every = Duration::from_secs(3600));
    create(&mut cell, 200, 60, 0);
    cell.run_ms(100);
    assert_eq!(entries_per_batch(&mut cell).into_iter().min(), Some(2));

    create(&mut cell, 100, 60, 0);
    cell.run_ms(1000);
    assert_eq!(entries_per_batch(&mut cell).into_iter().max(), Some(2));
}

#[test]
fn a_seat_on_tcp_counts_twice() {
    let mut cell = Cell::configured(3, |config| {
        (config.rooms_per_group, config.cohort_seats_max) = (10, 97);
        config.compact_every = Duration::from_secs(3600);
    });
    let (_, [leader, ..]) = cell.play();
    create(&mut cell, 19, 10, 300);
    crate::timelines::connect(&mut cell, leader, 1);
    for (transport, entries) in [(Transport::Udp, &[2; 10][..]), (Transport::Tls, &[1; 20])] {
        let endpoint = Endpoint { cell: CellId(0), edge: leader, transport };
        let sample = Sample { endpoint, round_trip_ms: 9, lost_per_mille: 0, lag_turns: 0 };
        let (feed, seat) = (cell.feed(), Seat(0));
        cell.tell(leader, &ToHost::Sample { feed, seat, sample, wants_pings: false });
        cell.run_ms(1000);
        assert_eq!(entries_per_batch(&mut cell), entries);
    }
}
