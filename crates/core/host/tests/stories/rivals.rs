//! Two parts of a cell each have the other accepted as lost, and a wrong clock dates one of the orders.

use crate::cell::{Cell, Disk};
use ironfield_core_host::{Call, Config, GroupView};
use ironfield_protocol::{MatchId, NodeId};
use std::time::Duration;

const NOW_S: u64 = 1_800_000_000;
const EARLIER: [NodeId; 2] = [NodeId(1), NodeId(2)];
const LATER: [NodeId; 2] = [NodeId(3), NodeId(4)];
const ALL: [NodeId; 4] = [EARLIER[0], EARLIER[1], LATER[0], LATER[1]];

const DAY_S: i64 = 86_400;

/// The first side goes on without host 3, on a clock that is this far ahead, and stops. Then the
/// second goes on without the first, on a right clock. Both play for a few seconds.
fn divide(ahead_s: i64) -> (Cell, MatchId) {
    divide_with_clocks([0, ahead_s, ahead_s, 0])
}

/// The clock is this far ahead: while the cell is whole, at the first order, while the first side plays
/// on, and on the second side.
fn divide_with_clocks(ahead_s: [i64; 4]) -> (Cell, MatchId) {
    let clocks = ahead_s.map(|ahead_s| NOW_S.saturating_add_signed(ahead_s));
    let ([a, b], [c, spare]) = (EARLIER, LATER);
    let mut cell = Cell::new(3);
    cell.unix_s = clocks[0];
    let (id, _) = cell.play();
    cell.run_ms(3000);
    cell.stop_watching();
    cell.stop(c);
    cell.unix_s = clocks[1];
    cell.run_ms(1000);
    cell.call(a, Call::AcceptLoss(c)).unwrap();
    cell.start(b);
    cell.run_ms(2000);
    cell.unix_s = clocks[2];
    cell.run_ms(3000);

    EARLIER.into_iter().for_each(|host| cell.stop(host));
    cell.unix_s = clocks[3];
    cell.disks.insert(spare, Disk::default());
    LATER.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(1000);
    EARLIER.into_iter().for_each(|host| drop(cell.call(c, Call::AcceptLoss(host)).unwrap()));
    cell.run_ms(5000);
    (cell, id)
}

fn keep_apart(cell: &mut Cell) {
    cell.cut_links.extend(EARLIER.into_iter().flat_map(|one| LATER.map(|other| [one, other])));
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
        let (mut cell, id) = divide(DAY_S);
        EARLIER.into_iter().for_each(|host| start(&mut cell, host));
        assert_stops(&mut cell, id, 10_000);
        ALL.into_iter().for_each(|host| _ = cell.call(host, Call::AcceptDamage(id.group())));
        assert_goes_on(&mut cell, id, EARLIER[0]);
    }
}

#[test]
fn two_sides_that_are_both_playing_when_they_meet_wait_for_the_order() {
    let (mut cell, id) = divide(DAY_S);
    keep_apart(&mut cell);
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
    let (mut cell, id) = divide(DAY_S);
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

#[test]
fn two_sides_that_have_met_and_part_again_never_share_an_era() {
    for ahead_s in [0, DAY_S] {
        let (mut cell, id) = divide(ahead_s);
        for _each_meeting in 0..2 {
            keep_apart(&mut cell);
            cell.run_ms(7000);
            EARLIER.into_iter().for_each(|host| cell.restart(host));
            cell.run_ms(5000);
            let [one, other] = [EARLIER[0], LATER[0]].map(|host| cell.disks[&host].clone());
            let mut segments = one.segments.iter();
            assert!(
                segments.all(|(id, blocks)| other.segments.get(id).is_none_or(|it| it == blocks))
            );
            cell.cut_links.clear();
            cell.run_ms(10_000);
            assert!(
                has_all(&cell.disks[&EARLIER[0]], &one) && has_all(&cell.disks[&LATER[0]], &other)
            );
        }
        assert!(
            ALL.into_iter().any(|host| view(&mut cell, host, id).is_some_and(|it| it.log_lost))
        );
    }
}

/// Both sides are down until every date has come, and then meet on right clocks.
fn meet_two_days_later(ahead_s: [i64; 4]) {
    let (mut cell, id) = divide_with_clocks(ahead_s);
    LATER.into_iter().for_each(|host| cell.stop(host));
    cell.unix_s = NOW_S.saturating_add_signed(2 * DAY_S);
    ALL.into_iter().for_each(|host| cell.start(host));
    assert_stops(&mut cell, id, 10_000);
}

#[test]
fn an_order_does_not_prevail_if_the_dates_of_either_side_have_gone_backwards() {
    meet_two_days_later([0, DAY_S, 0, 0]);
    meet_two_days_later([0, 0, 0, -DAY_S]);
    meet_two_days_later([DAY_S, DAY_S, DAY_S, 0]);
}

/// The first side's order did not name the second side's spare.
#[test]
fn an_order_on_a_fast_clock_does_not_prevail_over_a_host_that_it_did_not_name() {
    meet_two_days_later([0, DAY_S, DAY_S, 0]);
}

/// Every disk and every clock is as if the second side's order had come first.
#[test]
#[should_panic(expected = "turns are lost")]
fn an_order_on_a_fast_clock_does_not_prevail_though_all_were_down_until_its_date() {
    let (mut cell, [a, b, c, spare]) = (Cell::new(3), ALL);
    cell.unix_s = NOW_S;
    let (id, _) = cell.play();
    cell.stop_watching();
    cell.disks.insert(spare, Disk::default());
    cell.start(spare);
    cell.run_ms(3000);
    LATER.into_iter().for_each(|host| cell.stop(host));
    cell.unix_s = NOW_S.saturating_add_signed(DAY_S);
    cell.run_ms(1000);
    LATER.into_iter().for_each(|host| drop(cell.call(a, Call::AcceptLoss(host)).unwrap()));
    cell.start(b);
    cell.run_ms(5000);

    EARLIER.into_iter().for_each(|host| cell.stop(host));
    cell.unix_s = NOW_S;
    LATER.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(1000);
    EARLIER.into_iter().for_each(|host| drop(cell.call(c, Call::AcceptLoss(host)).unwrap()));
    cell.run_ms(5000);
    assert_eq!(cell.raft_leaders(id).len(), 1);
    LATER.into_iter().for_each(|host| cell.stop(host));
    cell.unix_s = NOW_S.saturating_add_signed(2 * DAY_S);
    ALL.into_iter().for_each(|host| cell.start(host));
    assert_stops(&mut cell, id, 10_000);
}

/// Host 2 was in the first side's era, and is in the second's now. That shows which came later.
#[test]
fn an_order_does_not_prevail_if_most_of_its_voters_have_since_gone_on_in_a_lower_era() {
    for is_damaged in [false, true] {
        let (mut cell, [a, b, c, _]) = (Cell::new(3), ALL);
        cell.unix_s = NOW_S;
        let (id, _) = cell.play();
        let backup = cell.disks[&b].clone();
        cell.stop(c);
        cell.unix_s = NOW_S + 60;
        cell.run_ms(1000);
        cell.call(a, Call::AcceptLoss(c)).unwrap();
        cell.start(b);
        cell.run_ms(5000);
        cell.stop_watching();
        cell.stop(a);
        if is_damaged {
            cell.lose_from_turn(a, cell.turns.len() - 2);
        }

        cell.unix_s = NOW_S;
        cell.disks.insert(b, backup);
        [b, c].into_iter().for_each(|host| cell.start(host));
        cell.run_ms(1000);
        cell.call(c, Call::AcceptLoss(a)).unwrap();
        cell.run_ms(5000);
        [b, c].into_iter().for_each(|host| cell.stop(host));
        let before = cell.disks[&c].clone();
        cell.unix_s = NOW_S + 600;
        [a, b, c].into_iter().for_each(|host| cell.start(host));
        cell.run_ms(10_000);
        assert!(has_all(&cell.disks[&c], &before), "turns are lost");
        assert_eq!(view(&mut cell, a, id).unwrap().rival, Some(a));

        cell.disks.insert(a, Disk::default());
        cell.start(a);
        cell.run_ms(6000);
        // Two disks have now forgotten something.
        cell.call(c, Call::AcceptDamage(id.group())).unwrap();
        cell.run_ms(10_000);
        assert_eq!(cell.raft_leaders(id).len(), 1);
        assert!(has_all(&cell.disks[&c], &before));
    }
}

/// The first side's voters have forgotten their era, and only its learner still has that log.
#[test]
fn voters_follow_a_learner_whose_rival_log_an_operator_has_chosen() {
    let (mut cell, [a, b, c, spare]) = (Cell::new(3), ALL);
    cell.unix_s = NOW_S;
    let (id, _) = cell.play();
    cell.stop_watching();
    cell.disks.insert(spare, Disk::default());
    cell.stop(c);
    ALL.into_iter().filter(|&host| host != c).for_each(|host| cell.start(host));
    cell.unix_s = NOW_S.saturating_add_signed(DAY_S);
    cell.run_ms(1000);
    let backups = [a, b].map(|host| (host, cell.disks[&host].clone()));
    cell.call(a, Call::AcceptLoss(c)).unwrap();
    let is_learner = |view: GroupView| view.learners == [spare] && view.leader.is_some();
    assert!((0..5000).any(|_| view(&mut cell, spare, id).is_some_and(is_learner)));
    cell.run_ms(50);
    cell.stop(spare);

    cell.unix_s = NOW_S;
    cell.disks.extend(backups);
    [a, b].into_iter().for_each(|host| cell.start(host));
    cell.run_ms(1000);
    [c, spare].into_iter().for_each(|host| drop(cell.call(a, Call::AcceptLoss(host)).unwrap()));
    cell.run_ms(5000);
    assert_eq!(cell.raft_leaders(id).len(), 1);

    cell.start(spare);
    cell.run_ms(5000);
    assert_eq!(view(&mut cell, spare, id).unwrap().rival, Some(spare));
    let chosen = view(&mut cell, spare, id).unwrap().term;
    for _ in 0..2 {
        [a, b, spare]
            .into_iter()
            .for_each(|host| _ = cell.call(host, Call::AcceptDamage(id.group())));
        cell.run_ms(8000);
    }
    let views: Vec<_> = [a, b, spare].iter().flat_map(|&host| view(&mut cell, host, id)).collect();
    assert!(views.iter().all(|it| it.leader.is_some() && it.term > chosen), "{views:?}");
    assert_eq!(cell.raft_leaders(id).len(), 1);
}

/// The fifth host has heard of the first side's era, of which no log is left.
#[test]
fn a_host_that_remembers_an_abandoned_era_plays_on_in_a_lower_one() {
    let mut cell = Cell::new(5);
    cell.unix_s = NOW_S;
    let (id, [a, b, c]) = cell.play();
    cell.stop_watching();
    cell.stop(c);
    cell.unix_s = NOW_S + 60;
    cell.run_ms(1000);
    cell.call(a, Call::AcceptLoss(c)).unwrap();
    cell.start(b);
    cell.run_ms(5000);
    let first_side = cell.possible_members(a, id);
    first_side.iter().for_each(|&host| cell.stop(host));

    cell.unix_s = NOW_S;
    cell.start(c);
    cell.run_ms(1000);
    first_side.iter().for_each(|&host| drop(cell.call(c, Call::AcceptLoss(host)).unwrap()));
    cell.call(c, Call::GiveUp { host: c, given_up: false }).unwrap();
    cell.run_ms(6000);
    _ = cell.call(c, Call::AcceptDamage(id.group()));
    cell.run_ms(10_000);
    let term = view(&mut cell, c, id).unwrap().term;
    for _ in 0..5000 {
        let view = view(&mut cell, c, id).unwrap();
        assert!(view.leader.is_some() && view.term == term, "{view:?}");
    }
    let fifth = cell.possible_members(c, id).into_iter().find(|&host| host != c).unwrap();
    assert!((0..5000).all(|_| view(&mut cell, fifth, id).unwrap().leader.is_some()));
}

/// The later side is a majority of the old voters and has forgotten nothing, so it plays before its order.
#[test]
fn the_later_order_prevails_though_its_side_could_play_on_without_it() {
    for (is_restarted, replaces_first) in [(false, false), (true, false), (false, true)] {
        let mut cell = Cell::new(5);
        cell.unix_s = NOW_S;
        let (id, [a, b, c]) = cell.play();
        cell.stop_watching();
        let spares: Vec<_> = (1..=5).map(NodeId).filter(|it| ![a, b, c].contains(it)).collect();
        let (earlier, later) = ([a, spares[0]], [b, c, spares[1]]);
        let frozen = later.map(|host| (host, cell.set_aside(host)));
        cell.run_ms(1000);
        later.into_iter().for_each(|host| drop(cell.call(a, Call::AcceptLoss(host)).unwrap()));
        cell.run_ms(5000);
        assert_eq!(cell.raft_leaders(id).len(), 1);

        earlier.into_iter().for_each(|host| cell.stop(host));
        for (host, process) in frozen {
            cell.wake(host, process);
            if is_restarted {
                cell.restart(host);
            }
        }
        cell.run_ms(if replaces_first { 40_000 } else { 2000 });
        assert_eq!(cell.possible_members(b, id).contains(&a), !replaces_first);
        earlier.into_iter().for_each(|host| drop(cell.call(b, Call::AcceptLoss(host)).unwrap()));
        cell.run_ms(10_000);
        let before = cell.disks[&b].clone();
        earlier.into_iter().for_each(|host| cell.start(host));
        cell.run_ms(15_000);
        let [leader] = cell.raft_leaders(id)[..] else { panic!("the group has no single leader") };
        assert!(has_all(&cell.disks[&leader], &before), "turns are lost");
        let views: Vec<_> = (1..=5).flat_map(|host| view(&mut cell, NodeId(host), id)).collect();
        assert!(views.iter().all(|view| view.leader.is_some()), "{views:?}");
    }
}

/// Both logs have that order, and its date is later than those of the two that part them.
#[test]
fn an_old_order_on_a_fast_clock_does_not_hide_that_two_sides_have_parted() {
    let mut cell = Cell::new(4);
    cell.unix_s = NOW_S + 3600;
    let (id, [a, b, c]) = cell.play();
    let spare = ALL.into_iter().find(|it| ![a, b, c].contains(it)).unwrap();
    cell.stop_watching();
    cell.stop(spare);
    cell.run_ms(1000);
    cell.call(a, Call::AcceptLoss(spare)).unwrap();
    cell.run_ms(1000);
    cell.start(spare);
    cell.run_ms(3000);
    cell.call(a, Call::GiveUp { host: spare, given_up: false }).unwrap();
    cell.unix_s = NOW_S;
    cell.run_ms(5000);

    let later = [b, c].map(|host| (host, cell.set_aside(host)));
    cell.run_ms(1000);
    [b, c].into_iter().for_each(|host| drop(cell.call(a, Call::AcceptLoss(host)).unwrap()));
    cell.run_ms(10_000);
    [a, spare].into_iter().for_each(|host| cell.stop(host));
    later.into_iter().for_each(|(host, process)| cell.wake(host, process));
    cell.run_ms(2000);
    [a, spare].into_iter().for_each(|host| drop(cell.call(b, Call::AcceptLoss(host)).unwrap()));
    cell.run_ms(5000);
    let before = cell.disks[&b].clone();
    [a, spare].into_iter().for_each(|host| cell.start(host));
    cell.run_ms(15_000);
    assert!(has_all(&cell.disks[&b], &before), "turns are lost");
    assert!(
        ALL.into_iter().any(|host| view(&mut cell, host, id).is_some_and(|it| it.rival.is_some()))
    );
}

/// The later side has never heard of hosts 4 and 5. They learn of its order, and act on it as well.
#[test]
fn the_earlier_side_does_not_prevail_by_taking_up_the_later_order() {
    let (mut cell, [a, b, c, d]) = (Cell::new(3), ALL);
    let added = [d, NodeId(5)];
    cell.unix_s = NOW_S;
    let (id, _) = cell.play();
    cell.stop_watching();
    let later = [b, c].map(|host| (host, cell.set_aside(host)));
    cell.disks.extend(added.map(|host| (host, Disk::default())));
    [a, added[0], added[1]].into_iter().for_each(|host| cell.restart(host));
    cell.run_ms(1000);
    [b, c].into_iter().for_each(|host| drop(cell.call(a, Call::AcceptLoss(host)).unwrap()));
    cell.run_ms(10_000);
    assert_eq!(cell.possible_members(a, id).len(), 3);

    cell.stop(a);
    let earlier = added.map(|host| (host, cell.set_aside(host)));
    later.into_iter().for_each(|(host, process)| cell.wake(host, process));
    cell.run_ms(2000);
    cell.call(b, Call::AcceptLoss(a)).unwrap();
    cell.run_ms(5000);
    let before = cell.disks[&b].clone();

    // They have a leader again by the time that the sides meet.
    cell.cut_links.extend(added.into_iter().flat_map(|one| [[one, b], [one, c]]));
    earlier.into_iter().for_each(|(host, process)| cell.wake(host, process));
    cell.run_ms(2000);
    cell.cut_links.clear();
    [b, c].into_iter().for_each(|host| cell.restart(host));
    cell.run_ms(10_000);
    assert!(has_all(&cell.disks[&b], &before), "turns are lost");
    assert!(view(&mut cell, b, id).is_some_and(|view| view.rival.is_some()));
}

/// Each order supersedes the hosts that it names, so each side drops what the other says.
#[test]
fn hosts_that_each_take_the_other_for_superseded_come_to_hear_each_other() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    cell.stop_watching();
    cell.cut_off.insert(c);
    cell.run_ms(1000);
    for (at, lost) in [(a, c), (c, a), (c, b)] {
        cell.call(at, Call::AcceptLoss(lost)).unwrap();
    }
    cell.run_ms(1000);
    cell.cut_off.clear();
    cell.run_ms(5000);
    assert!(cell.overview(a).hosts.iter().all(|host| host.heard));
    assert_eq!(cell.raft_leaders(id).len(), 1);
}

/// Two voters are accepted as lost, and the third goes on with two spares. Those three stop, and so does the
/// last spare. Then the two are started. Returns the first side, the second, and that spare.
fn part_beside_a_spare() -> (Cell, MatchId, Vec<NodeId>, [NodeId; 2], NodeId) {
    part_beside_a_spare_after(|_, _, _| {})
}

/// The same, where `meanwhile` is given the first side and the spare before they stop.
fn part_beside_a_spare_after(
    meanwhile: impl FnOnce(&mut Cell, &[NodeId], NodeId),
) -> (Cell, MatchId, Vec<NodeId>, [NodeId; 2], NodeId) {
    let mut cell = Cell::new(6);
    cell.unix_s = NOW_S;
    let (id, [a, b, c]) = cell.play();
    cell.stop_watching();
    let frozen = [b, c].map(|host| (host, cell.set_aside(host)));
    cell.run_ms(1000);
    [b, c].into_iter().for_each(|host| drop(cell.call(a, Call::AcceptLoss(host)).unwrap()));
    cell.run_ms(10_000);
    let first: Vec<_> = cell.possible_members(a, id).into_iter().collect();
    let spare = (1..=6).map(NodeId).find(|it| !first.contains(it) && ![b, c].contains(it)).unwrap();
    meanwhile(&mut cell, &first, spare);
    first.iter().chain([&spare]).for_each(|&host| cell.stop(host));
    frozen.into_iter().for_each(|(host, process)| cell.wake(host, process));
    cell.run_ms(2000);
    (cell, id, first, [b, c], spare)
}

/// The host must keep its turns, and an operator must be asked.
fn assert_is_not_replaced(cell: &mut Cell, id: MatchId, host: NodeId, spare: NodeId) {
    let before = cell.disks[&host].clone();
    cell.run_ms(15_000);
    assert!(has_all(&cell.disks[&host], &before), "turns are lost");
    let hosts: Vec<_> = cell.disks.keys().copied().collect();
    let mut running = hosts.into_iter().filter(|&it| it != spare);
    assert!(running.any(|host| view(cell, host, id).is_some_and(|it| it.rival.is_some())));
}

#[test]
fn a_stale_log_does_not_prevail_by_the_loss_of_a_spare() {
    let (mut cell, id, first, second, spare) = part_beside_a_spare();
    cell.call(second[0], Call::AcceptLoss(spare)).unwrap();
    cell.run_ms(3000);
    first.iter().for_each(|&host| cell.start(host));
    assert_is_not_replaced(&mut cell, id, first[0], spare);
}

#[test]
fn a_stale_log_does_not_prevail_by_a_loss_that_was_withdrawn_before_its_order() {
    let (mut cell, id, first, second, spare) = part_beside_a_spare_after(|cell, first, spare| {
        first.iter().for_each(|&host| cell.stop(host));
        cell.run_ms(8000);
        for &host in first {
            cell.call(spare, Call::AcceptLoss(host)).unwrap();
            cell.call(spare, Call::GiveUp { host, given_up: false }).unwrap();
        }
        first.iter().for_each(|&host| cell.start(host));
        cell.run_ms(8000);
    });
    cell.run_ms(6000);
    cell.call(second[0], Call::AcceptLoss(spare)).unwrap();
    cell.run_ms(3000);
    first.iter().for_each(|&host| cell.start(host));
    assert_is_not_replaced(&mut cell, id, first[0], spare);
}

/// The later side has only logged its order, or has been restarted and begun an era with it.
#[test]
fn the_earlier_side_does_not_prevail_by_the_loss_of_a_spare() {
    for is_restarted in [false, true] {
        let (mut cell, id, first, second, spare) = part_beside_a_spare();
        first.iter().for_each(|&host| drop(cell.call(second[0], Call::AcceptLoss(host)).unwrap()));
        cell.run_ms(1000);
        if is_restarted {
            second.into_iter().for_each(|host| cell.start(host));
        }
        cell.run_ms(8000);
        second.into_iter().for_each(|host| cell.stop(host));
        first.iter().for_each(|&host| cell.start(host));
        cell.run_ms(8000);
        cell.call(first[0], Call::AcceptLoss(spare)).unwrap();
        cell.run_ms(3000);
        second.into_iter().for_each(|host| cell.start(host));
        assert_is_not_replaced(&mut cell, id, second[0], spare);
    }
}

#[test]
fn a_stale_log_does_not_prevail_by_a_loss_that_was_withdrawn_and_never_reached_it() {
    let (mut cell, id, first, second, spare) = part_beside_a_spare();
    cell.call(second[0], Call::AcceptLoss(spare)).unwrap();
    cell.run_ms(3000);
    second.into_iter().for_each(|host| cell.stop(host));
    cell.start(spare);
    cell.run_ms(3000);
    for &host in &first {
        cell.call(spare, Call::AcceptLoss(host)).unwrap();
        cell.call(spare, Call::GiveUp { host, given_up: false }).unwrap();
    }
    first.iter().chain(&second).for_each(|&host| cell.start(host));
    assert_is_not_replaced(&mut cell, id, first[0], spare);
}

/// The first side plays on after its loss was accepted. The second side's last order is later still.
#[test]
fn the_loss_of_a_spare_does_not_renew_an_order_that_the_other_side_has_outlived() {
    let (mut cell, id, first, second, spare) = part_beside_a_spare();
    first.iter().for_each(|&host| drop(cell.call(second[0], Call::AcceptLoss(host)).unwrap()));
    cell.cut_links.extend(first.iter().flat_map(|&one| second.map(|other| [one, other])));
    first.iter().for_each(|&host| cell.restart(host));
    cell.run_ms(10_000);
    assert_eq!(cell.raft_leaders(id).len(), 2);
    first.iter().for_each(|&host| cell.stop(host));
    cell.run_ms(2000);
    cell.call(second[0], Call::AcceptLoss(spare)).unwrap();
    cell.run_ms(3000);
    cell.cut_links.clear();
    first.iter().for_each(|&host| cell.start(host));
    assert_is_not_replaced(&mut cell, id, first[0], spare);
}

/// Two voters have the third accepted as lost, which takes no era. Then the third has them accepted as lost,
/// and goes on beside a spare. Both sides are playing when they meet.
#[test]
fn a_side_that_needed_no_era_keeps_the_turns_that_it_saved_after_the_others_order() {
    let mut cell = Cell::new(4);
    cell.unix_s = NOW_S;
    let (id, [a, b, c]) = cell.play();
    let spare = ALL.into_iter().find(|it| ![a, b, c].contains(it)).unwrap();
    cell.stop_watching();
    cell.cut_links.extend([[a, c], [a, spare], [b, c], [b, spare]]);
    cell.run_ms(1000);
    cell.call(a, Call::AcceptLoss(c)).unwrap();
    cell.run_ms(8000);
    [a, b].into_iter().for_each(|host| drop(cell.call(c, Call::AcceptLoss(host)).unwrap()));
    cell.run_ms(10_000);
    assert_eq!(cell.raft_leaders(id).len(), 2);
    cell.cut_links.clear();
    assert_is_not_replaced(&mut cell, id, a, NodeId(0));
}

/// The first side is playing when the second returns, whose order came later but named only one of its hosts.
#[test]
fn a_side_that_is_playing_stops_for_a_rival_until_the_operator_has_chosen() {
    for keeps_the_first in [true, false] {
        let (mut cell, id, first, second, spare) = part_beside_a_spare();
        cell.call(second[0], Call::AcceptLoss(first[0])).unwrap();
        cell.run_ms(3000);
        second.into_iter().for_each(|host| cell.stop(host));
        first.iter().chain([&spare]).for_each(|&host| cell.restart(host));
        cell.run_ms(8000);
        assert_eq!(cell.raft_leaders(id).len(), 1);
        second.into_iter().for_each(|host| cell.start(host));
        cell.run_ms(3000);
        for _ in 0..12 {
            assert_eq!(cell.raft_leaders(id), [], "one side plays on");
            cell.run_ms(1000);
        }
        assert!(
            view(&mut cell, second[0], id).unwrap().rival.is_some_and(|it| first.contains(&it))
        );

        let kept = cell.disks[if keeps_the_first { &first[0] } else { &second[0] }].clone();
        if keeps_the_first {
            (1..=6).for_each(|host| _ = cell.call(NodeId(host), Call::AcceptDamage(id.group())));
        } else {
            cell.disks.extend(first.iter().map(|&host| (host, Disk::default())));
            first.iter().for_each(|&host| cell.start(host));
        }
        cell.run_ms(15_000);
        let [leader] = cell.raft_leaders(id)[..] else { panic!("the group has no single leader") };
        assert!(has_all(&cell.disks[&leader], &kept));
        let views: Vec<_> = (1..=6).flat_map(|host| view(&mut cell, NodeId(host), id)).collect();
        assert!(views.iter().all(|view| view.leader == Some(leader)), "{views:?}");
    }
}

/// Each side goes on in an era of its own, and stops. The first is then restarted, and plays on with no
/// further era.
fn play_again_after_the_last_order(
    compact: fn(&mut Config),
) -> (Cell, MatchId, Vec<NodeId>, [NodeId; 2]) {
    let (mut cell, id, first, second, _) = part_beside_a_spare();
    first.iter().for_each(|&it| drop(cell.call(second[0], Call::AcceptLoss(it)).unwrap()));
    second.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(5000);
    assert_eq!(cell.raft_leaders(id).len(), 1);
    second.into_iter().for_each(|host| cell.stop(host));
    cell.configure = Some(compact);
    for _beyond_the_fence in 0..2 {
        first.iter().for_each(|&host| cell.start(host));
        cell.run_ms(3000);
    }
    assert_eq!(cell.raft_leaders(id).len(), 1);
    (cell, id, first, second)
}

#[test]
fn the_lower_side_stops_too_if_it_is_playing_when_the_higher_returns() {
    let (mut cell, id, _, second) = play_again_after_the_last_order(|_| {});
    second.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(3000);
    for _ in 0..12 {
        assert_eq!(cell.raft_leaders(id), [], "one side plays on");
        cell.run_ms(1000);
    }
}

#[test]
fn a_side_that_has_had_a_leader_since_the_last_order_is_not_replaced_for_lack_of_a_checkpoint() {
    let seldom = |config: &mut Config| config.compact_every = Duration::from_secs(3600);
    let (mut cell, id, first, second) = play_again_after_the_last_order(seldom);
    first.iter().chain(&second).for_each(|&host| cell.start(host));
    cell.run_ms(10_000);
    let is_kept = |view: GroupView| view.rival.is_some();
    assert!(first.iter().all(|&host| view(&mut cell, host, id).is_some_and(is_kept)));
}

/// The first side was only paused, so it plays on with the leader that it had.
#[test]
fn a_side_that_has_woken_since_the_last_order_is_not_replaced_for_lack_of_a_checkpoint() {
    let mut cell = Cell::configured(4, |config| config.compact_every = Duration::from_secs(3600));
    cell.unix_s = NOW_S;
    let (id, [a, b, c]) = cell.play();
    let spare = ALL.into_iter().find(|it| ![a, b, c].contains(it)).unwrap();
    cell.stop_watching();
    cell.cut_links.extend([[a, c], [a, spare], [b, c], [b, spare]]);
    cell.run_ms(1000);
    cell.call(a, Call::AcceptLoss(c)).unwrap();
    cell.run_ms(8000);
    let paused = [a, b].map(|host| (host, cell.set_aside(host)));
    [a, b].into_iter().for_each(|host| drop(cell.call(c, Call::AcceptLoss(host)).unwrap()));
    cell.run_ms(6000);
    paused.into_iter().for_each(|(host, process)| cell.wake(host, process));
    cell.run_ms(1000);
    assert_eq!(cell.raft_leaders(id).len(), 2);
    cell.cut_links.clear();
    cell.run_ms(10_000);
    assert!(view(&mut cell, a, id).is_some_and(|view| view.rival.is_some()));
}

/// The first side goes on without the third host, and is still playing when the second side has it accepted
/// as lost. It stops a second later by its own clock, which is this far behind. Returns whether an operator
/// must choose when they meet.
fn plays_on_and_is_kept(
    before_the_order: impl Fn(&mut Cell, NodeId, NodeId),
    behind_s: u64,
) -> bool {
    let mut cell = Cell::configured(4, |config| config.compact_every = Duration::from_secs(3600));
    cell.unix_s = NOW_S;
    let (id, [a, b, c]) = cell.play();
    let spare = ALL.into_iter().find(|it| ![a, b, c].contains(it)).unwrap();
    cell.stop_watching();
    cell.cut_links.extend([[a, c], [a, spare], [b, c], [b, spare]]);
    cell.run_ms(1000);
    cell.call(a, Call::AcceptLoss(c)).unwrap();
    cell.run_ms(7000);
    before_the_order(&mut cell, a, c);
    cell.unix_s += behind_s;
    cell.run_ms(1);
    [a, b].into_iter().for_each(|host| drop(cell.call(c, Call::AcceptLoss(host)).unwrap()));
    cell.unix_s -= behind_s;
    cell.run_ms(1000);
    assert!(cell.raft_leaders(id).iter().any(|it| [a, b].contains(it)));
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.run_ms(6000);
    cell.cut_links.clear();
    [a, b].into_iter().for_each(|host| cell.start(host));
    cell.run_ms(10_000);
    view(&mut cell, a, id).is_some_and(|view| view.rival.is_some())
}

#[test]
fn a_side_that_played_for_a_second_after_the_last_order_is_not_replaced() {
    for later_ms in [0, 400, 1000, 2700] {
        let is_kept = plays_on_and_is_kept(|cell, _, _| cell.run_ms(later_ms), 0);
        assert!(is_kept, "its last turns were replaced");
    }
}

#[test]
fn a_side_whose_own_order_was_withdrawn_is_not_replaced_if_it_played_after_the_last() {
    for has_a_new_leader in [false, true] {
        let withdraw = |cell: &mut Cell, leader, host| {
            cell.call(leader, Call::GiveUp { host, given_up: false }).unwrap();
            if has_a_new_leader {
                cell.restart(leader);
            }
            cell.run_ms(3000);
        };
        assert!(plays_on_and_is_kept(withdraw, 0), "its last turns were replaced");
    }
}

/// Every disk and every clock is as if the first side had stopped before the order.
#[test]
#[should_panic(expected = "its last turns were replaced")]
fn a_side_that_played_after_the_last_order_is_not_replaced_though_its_clock_is_behind() {
    assert!(plays_on_and_is_kept(|_, _, _| {}, 2), "its last turns were replaced");
}
