//! Two parts of a cell each have the other accepted as lost, and a wrong clock dates one of the orders.

use crate::cell::{Cell, Disk};
use ironfield_core_host::{Call, GroupView};
use ironfield_protocol::{MatchId, NodeId};

const NOW_S: u64 = 1_800_000_000;
const EARLIER: [NodeId; 2] = [NodeId(1), NodeId(2)];
const LATER: [NodeId; 2] = [NodeId(3), NodeId(4)];
const ALL: [NodeId; 4] = [EARLIER[0], EARLIER[1], LATER[0], LATER[1]];

/// The first side goes on without host 3, on a clock that is this far ahead, and stops. Then the
/// second goes on without the first, on a right clock. Both play for a few seconds.
fn divide(ahead_s: u64) -> (Cell, MatchId) {
    let ([a, b], [c, spare]) = (EARLIER, LATER);
    let mut cell = Cell::new(3);
    cell.unix_s = NOW_S + ahead_s;
    let (id, _) = cell.play();
    cell.stop_watching();
    cell.stop(c);
    cell.run_ms(1000);
    cell.call(a, Call::AcceptLoss(c)).unwrap();
    cell.start(b);
    cell.run_ms(5000);

    EARLIER.into_iter().for_each(|host| cell.stop(host));
    cell.unix_s = NOW_S;
    cell.disks.insert(spare, Disk::default());
    LATER.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(1000);
    EARLIER.into_iter().for_each(|host| drop(cell.call(c, Call::AcceptLoss(host)).unwrap()));
    cell.run_ms(5000);
    (cell, id)
}

fn view(cell: &mut Cell, host: NodeId, id: MatchId) -> Option<GroupView> {
    cell.overview(host).groups.into_iter().find(|view| view.id == id.group())
}

fn has_all(disk: &Disk, earlier: &Disk) -> bool {
    earlier.segments.iter().all(|(id, blocks)| disk.segments.get(id) == Some(blocks))
}

/// Runs the cell, in which the later side must keep its turns, and at most one side may play.
fn assert_stops(cell: &mut Cell, id: MatchId, for_ms: u32) {
    let before = cell.disks[&LATER[0]].clone();
    cell.run_ms(for_ms);
    assert!(has_all(&cell.disks[&LATER[0]], &before), "turns are lost");
    let views = ALL.map(|host| view(cell, host, id).expect("the replica is kept"));
    let asks =
        |view: &GroupView| view.log_lost && view.rival.is_some_and(|it| EARLIER.contains(&it));
    assert!(views.iter().any(asks) && cell.raft_leaders(id).len() <= 1, "{views:?}");
}

/// The group must go on with the turns that this host had.
fn assert_goes_on(cell: &mut Cell, id: MatchId, kept: NodeId) {
    let before = cell.disks[&kept].clone();
    cell.run_ms(15_000);
    let [leader] = cell.raft_leaders(id)[..] else { panic!("the group has no single leader") };
    assert!(has_all(&cell.disks[&leader], &before));
    assert!(ALL.into_iter().all(|host| view(cell, host, id).is_none_or(|view| !view.log_lost)));
}

#[test]
fn an_order_that_is_dated_in_the_future_prevails_only_after_accept_damage() {
    for start in [Cell::start, Cell::restart] {
        let (mut cell, id) = divide(86_400);
        EARLIER.into_iter().for_each(|host| start(&mut cell, host));
        assert_stops(&mut cell, id, 10_000);
        ALL.into_iter().for_each(|host| _ = cell.call(host, Call::AcceptDamage(id.group())));
        assert_goes_on(&mut cell, id, EARLIER[0]);
    }
}

#[test]
fn two_sides_that_are_both_playing_when_they_meet_wait_for_the_order() {
    let (mut cell, id) = divide(86_400);
    cell.cut_links.extend(EARLIER.into_iter().flat_map(|one| LATER.map(|other| [one, other])));
    EARLIER.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(5000);
    assert_eq!(cell.raft_leaders(id).len(), 2);
    cell.cut_links.clear();
    assert_stops(&mut cell, id, 10_000);
    ALL.into_iter().for_each(|host| _ = cell.call(host, Call::AcceptDamage(id.group())));
    assert_goes_on(&mut cell, id, EARLIER[0]);
}

#[test]
fn the_stop_outlasts_the_wrong_date_and_a_power_cut() {
    let (mut cell, id) = divide(30);
    ALL.into_iter().for_each(|host| cell.start(host));
    assert_stops(&mut cell, id, 40_000);
    ALL.into_iter().for_each(|host| cell.start(host));
    assert_stops(&mut cell, id, 10_000);
}

#[test]
fn an_order_does_not_prevail_over_turns_that_were_saved_after_its_date() {
    let (mut cell, id) = divide(30);
    cell.run_ms(30_000);
    EARLIER.into_iter().for_each(|host| cell.start(host));
    assert_stops(&mut cell, id, 10_000);
}

#[test]
fn an_operator_keeps_the_other_sides_turns_by_emptying_the_disks_of_the_first() {
    let (mut cell, id) = divide(86_400);
    ALL.into_iter().for_each(|host| cell.start(host));
    assert_stops(&mut cell, id, 10_000);
    for host in EARLIER {
        cell.disks.insert(host, Disk::default());
        cell.start(host);
    }
    assert_goes_on(&mut cell, id, LATER[0]);
}

#[test]
fn with_right_clocks_the_later_order_prevails_by_itself() {
    let (mut cell, id) = divide(0);
    EARLIER.into_iter().for_each(|host| cell.start(host));
    assert_goes_on(&mut cell, id, LATER[0]);
}

/// Every disk and every clock is as if the second side's order had come first.
#[test]
#[should_panic(expected = "turns are lost")]
fn an_order_on_a_fast_clock_does_not_prevail_though_all_were_down_until_its_date() {
    let (mut cell, id) = divide(86_400);
    LATER.into_iter().for_each(|host| cell.stop(host));
    cell.unix_s += 2 * 86_400;
    ALL.into_iter().for_each(|host| cell.start(host));
    assert_stops(&mut cell, id, 10_000);
}
