//! A replica that fell behind is asked for a segment that its own log does not reach.

use crate::cell::{Cell, Disk};

#[test]
fn a_lagging_replica_does_not_hold_its_group_up_over_a_segment_that_is_lost() {
    for is_wiped in [false, true] {
        cov_mark::check!(lagging_replica_was_awaited_for_a_segment);
        let mut cell = Cell::new(3);
        let (_, [a, b, lagging]) = cell.play();
        cell.cut_off.insert(lagging);
        cell.run_ms(25_000);
        let lacks = |it: &&_| !cell.disks[&lagging].segments.contains_key(it);
        let segment = *cell.disks[&a].segments.keys().find(lacks).unwrap();
        for host in [a, b] {
            cell.stop(host);
            cell.disks.get_mut(&host).unwrap().segments.remove(&segment).unwrap();
        }
        if is_wiped {
            cell.disks.insert(a, Disk::default());
        }
        let turns = cell.turns.len();
        cell.cut_off.clear();
        [a, b].into_iter().for_each(|host| cell.start(host));
        cell.run_ms(10_000);
        assert!(cell.turns.len() > turns + 10, "the match stands still");
    }
}
