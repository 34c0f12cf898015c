//! A replica that moves to even out the load, while something fails at each step of the move.

use crate::cell::{Cell, Disk, create_call};
use ironfield_core_host::inspect::Members;
use ironfield_core_host::{Call, Input, Member, Reply};
use ironfield_protocol::{MatchId, MatchSpec, NodeId};
use std::collections::BTreeSet;
use std::time::Duration;

const LEADER: NodeId = NodeId(1);

fn zone(host: NodeId) -> u32 {
    host.0 % 3
}

/// Three hosts get a fourth, which is host 5 and shares the zone of host 2. Returns once the leader has logged the first
/// step of a move, with that group's match.
fn moving() -> (Cell, MatchId) {
    let mut cell = Cell::default();
    cell.configure = Some(|it| (it.rooms_per_group, it.balance_from) = (1, Some(1)));
    cell.zones = [1, 2, 3, 5].map(NodeId).map(|id| (id, zone(id).to_string())).into();
    cell.disks = [1, 2, 3].map(|id| (NodeId(id), Disk::default())).into();
    (1..=3).for_each(|id| cell.start(NodeId(id)));
    cell.run_ms(8000);
    // The group of the lower id moves, since they are otherwise alike.
    let mut ids = [(); 2].map(|_| {
        let Ok(Reply::Id(id)) = cell.call(LEADER, Call::Allocate) else { panic!("no id") };
        let spec = MatchSpec { start_timeout_s: 0, abandon_after_s: 86_400, ..Default::default() };
        cell.call(LEADER, create_call(id, spec)).unwrap();
        id
    });
    ids.sort_by_key(|id| id.group());
    cell.disks.insert(NodeId(5), Disk::default());
    cell.start(NodeId(5));
    let member = |(&id, zone): (&NodeId, &String)| Member {
        id,
        machine: id.to_string(),
        zone: zone.clone(),
    };
    let roster = Vec::from_iter(cell.zones.iter().map(member));
    (1..=3).for_each(|id| cell.give(NodeId(id), Input::Roster(roster.clone())));
    run_until(&mut cell, ids[0], |it| !it.learners.is_empty());
    (cell, ids[0])
}

fn run_until(cell: &mut Cell, id: MatchId, is_so: fn(&Members) -> bool) {
    for _ in 0..20_000 {
        if cell.members(LEADER, id).as_ref().is_some_and(is_so) {
            return;
        }
        cell.run_ms(1);
    }
    panic!("the move did not get so far");
}

/// Whether some host leads the match, and has saved more of it within this time.
fn plays_within(cell: &mut Cell, id: MatchId, time: Duration) -> bool {
    let saved = |cell: &Cell| {
        let leaders = cell.raft_leaders(id).into_iter().filter(|it| !cell.cut_off.contains(it));
        leaders.filter_map(|host| Some(cell.log(host, id)?.hard_state.commit)).max()
    };
    cell.run_ms(time.as_millis() as u32 - 150);
    let before = saved(cell);
    cell.run_ms(150);
    before.is_some() && saved(cell) > before
}

#[test]
fn a_host_stays_ready_and_no_group_is_degraded_while_a_replica_moves() {
    let (mut cell, id) = moving();
    cell.bulk_delay = Duration::from_millis(600);
    for _ in 0..500 {
        assert!(cell.overview(NodeId(5)).ready);
        assert_eq!(
            (cell.stats(NodeId(5)).groups_recovering, cell.stats(LEADER).groups_degraded),
            (0, 0)
        );
    }
    assert_eq!(cell.members(LEADER, id).unwrap().learners, [NodeId(5)]);
    cell.bulk_delay = Duration::ZERO;
    cell.run_ms(5000);
    assert_eq!(cell.stats(LEADER).replicas_moved, 1);
}

#[test]
fn any_host_can_fail_at_any_step_of_a_move() {
    cov_mark::check!(move_abandoned);
    let steps: [fn(&Members) -> bool; 3] =
        [|it| !it.learners.is_empty(), |it| it.voters.len() == 4, |it| it.leaving.is_some()];
    for (step, is_reached) in steps.into_iter().enumerate() {
        for victim in [1, 2, 3, 5].map(NodeId) {
            let (mut cell, id) = moving();
            run_until(&mut cell, id, is_reached);
            cell.stop(victim);
            assert!(plays_within(&mut cell, id, Duration::from_millis(700)), "{step}, {victim}");
            cell.run_ms(2000);
            cell.start(victim);
            cell.run_ms(8000);
            let members = cell.members(cell.raft_leaders(id)[0], id).unwrap();
            let zones = BTreeSet::from_iter(members.all().map(zone));
            assert_eq!(
                (members.all().count(), zones.len()),
                (3, 3),
                "{step}, {victim}: {members:?}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "the group waits for the zone")]
fn a_zone_can_fail_just_as_one_of_its_hosts_takes_a_replica_over_from_another() {
    let (mut cell, id) = moving();
    run_until(&mut cell, id, |it| it.voters.len() == 4);
    cell.cut_off.extend([2, 5].map(NodeId));
    let plays_on = plays_within(&mut cell, id, Duration::from_secs(2));
    cell.cut_off.clear();
    assert!(plays_within(&mut cell, id, Duration::from_secs(2)), "it does not even resume");
    assert!(plays_on, "the group waits for the zone");
}
