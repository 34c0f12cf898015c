//! When a group is said to have stopped for good. Only a complete survey may say so.

use crate::cell::Cell;
use ironfield_core_host::{Call, GroupView, Refusal, Reply};
use ironfield_protocol::{MatchId, NodeId};

fn view(cell: &mut Cell, host: NodeId, id: MatchId) -> Option<GroupView> {
    cell.overview(host).groups.into_iter().find(|it| it.id == id.group())
}

/// One replica is cut off and replaced. Then another dies, and is replaced too. Returns the first, the two that it still
/// takes for its partners, and the two new voters.
fn leave_a_replica_behind(cell: &mut Cell) -> (MatchId, NodeId, [NodeId; 2], [NodeId; 2]) {
    let (id, first @ [a, b, stale]) = cell.play();
    cell.cut_off.insert(stale);
    cell.run_ms(40_000);
    cell.stop(a);
    cell.run_ms(40_000);
    let mut new = cell.possible_members(b, id);
    new.retain(|it| !first.contains(it));
    (id, stale, [a, b], new.try_into().unwrap())
}

#[test]
fn a_replaced_replica_cannot_force_close_a_group_that_has_two_intact_disks() {
    let mut cell = Cell::new(5);
    let (id, stale, [a, b], new) = leave_a_replica_behind(&mut cell);
    cell.stop(b);
    cell.cut_links.extend([new]);
    cell.run_ms(5000);
    cell.cut_off.clear();
    cell.run_ms(1000);
    [a, b].into_iter().for_each(|it| drop(cell.call(stale, Call::AcceptLoss(it)).unwrap()));
    for _ in 0..50 {
        cell.run_ms(200);
        let answer = cell.call(stale, Call::AcceptDamage(id.group()));
        assert!(matches!(answer, Err(Refusal::NoEffect(_))), "{answer:?}");
        assert!(view(&mut cell, stale, id).is_none_or(|it| !it.log_lost));
    }
    cell.cut_links.clear();
    cell.run_ms(5000);
    assert_eq!(cell.raft_leaders(id).len(), 1);
}

#[test]
fn a_replaced_replica_names_the_true_voters_of_a_group_that_has_stopped() {
    let mut cell = Cell::new(5);
    let (id, stale, [a, b], [c, d]) = leave_a_replica_behind(&mut cell);
    [b, c].into_iter().for_each(|it| cell.stop(it));
    cell.start(d);
    cell.run_ms(5000);
    cell.cut_off.clear();
    cell.run_ms(1000);
    [a, b].into_iter().for_each(|it| drop(cell.call(stale, Call::AcceptLoss(it)).unwrap()));
    cell.run_ms(10_000);
    let waiting = view(&mut cell, stale, id).unwrap();
    assert_eq!((waiting.log_lost, waiting.waiting_for), (false, vec![c]));

    cell.call(stale, Call::AcceptLoss(c)).unwrap();
    cell.run_ms(3000);
    for host in [stale, d] {
        let stopped = view(&mut cell, host, id).unwrap();
        assert!(stopped.log_lost && [b, c, d].iter().all(|it| stopped.replicas.contains(it)));
    }
}

#[test]
fn a_group_can_be_force_closed_as_soon_as_two_losses_are_accepted() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    [a, b].into_iter().for_each(|it| cell.stop(it));
    cell.run_ms(5000);
    [a, b].into_iter().for_each(|it| drop(cell.call(c, Call::AcceptLoss(it)).unwrap()));
    assert_eq!(cell.call(c, Call::AcceptDamage(id.group())), Ok(Reply::Done));
}

#[test]
fn a_group_is_not_said_to_have_stopped_once_a_host_that_the_survey_passed_over_is_heard() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    cell.cut_off.insert(c);
    cell.stop(a);
    cell.run_ms(5000);
    [a, b].into_iter().for_each(|it| drop(cell.call(c, Call::AcceptLoss(it)).unwrap()));
    cell.run_ms(100);
    assert!(view(&mut cell, c, id).unwrap().log_lost);
    cell.cut_off.clear();
    let is_back = |cell: &mut Cell| cell.overview(c).hosts.iter().any(|it| it.id == b && !it.lost);
    assert!((0..3000).any(|_| {
        cell.run_ms(1);
        is_back(&mut cell)
    }));
    assert!(!view(&mut cell, c, id).unwrap().log_lost);
}
