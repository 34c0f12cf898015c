//! Groups that close their turns together share their syncs.

use crate::cell::Cell;
use ironfield_core_host::{Call, Reply, contents};
use ironfield_protocol::{MatchSpec, NodeId};

/// Six groups of one room of five, all led by host 1, of which three fit in a cohort.
fn six_groups() -> Cell {
    let mut cell = Cell::configured(3, |config| {
        (config.rooms_per_group, config.cohort_seats_max) = (1, 15);
        config.compact_every = std::time::Duration::from_secs(3600);
    });
    for _ in 0..6 {
        let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
        let spec = MatchSpec {
            seats: 5,
            start_timeout_s: 0,
            abandon_after_s: 86_400,
            ..Default::default()
        };
        cell.call(
            NodeId(1),
            Call::Create {
                id,
                spec,
                label: String::new(),
                recorded: false,
                registration: Default::default(),
            },
        )
        .unwrap();
        cell.run_ms(300);
    }
    cell
}

#[test]
fn new_groups_share_their_syncs_at_once_as_far_as_a_cohort_has_room() {
    let mut cell = six_groups();
    let before = cell.disks[&NodeId(3)].batches.len();
    cell.run_ms(1000);
    let batches = cell.disks[&NodeId(3)].batches[before..].iter();
    let entries = batches.map(|(_, bytes)| contents(bytes).len()).filter(|&entries| entries > 0);
    assert_eq!(entries.collect::<Vec<_>>(), [3; 20]);
}
