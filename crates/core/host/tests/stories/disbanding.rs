//! A group that stays empty is disbanded, and nothing brings it back.

use crate::cell::{Cell, DISBAND_AFTER_MS, Disk, create_call};
use ironfield_core_host::{Call, CallId, Input, Refusal, Reply};
use ironfield_protocol::{MatchId, MatchSpec, NodeId};

const HOSTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// An ended match stays on its replicas for a minute.
const RELEASED_AFTER_MS: u32 = 65_000;

fn create(id: MatchId) -> Call {
    create_call(id, MatchSpec::default())
}

fn groups_held(cell: &mut Cell) -> [usize; 3] {
    HOSTS.map(|host| cell.overview(host).groups.len())
}

#[test]
fn an_empty_group_is_disbanded_and_its_ids_are_never_used_again() {
    let mut cell = Cell::new(3);
    let (id, [leader, ..]) = cell.play();
    cell.run_ms(DISBAND_AFTER_MS + 5000);
    cell.call(leader, Call::End(id)).unwrap();
    cell.run_ms(RELEASED_AFTER_MS + DISBAND_AFTER_MS - 10_000);
    assert_eq!(groups_held(&mut cell), [2; 3]);
    cell.run_ms(10_000);
    assert_eq!(groups_held(&mut cell), [1; 3], "only the key group stays");

    for host in HOSTS {
        assert_eq!(cell.call(host, create(id)), Err(Refusal::NoSuchMatch));
    }
    let Ok(Reply::Id(next)) = cell.call(leader, Call::Allocate) else { panic!() };
    assert_ne!(next.group(), id.group());
}

#[test]
fn an_id_that_was_given_out_can_be_created_for_as_long_as_a_group_must_stay_empty() {
    let mut cell = Cell::new(3);
    cell.call(NodeId(1), Call::Allocate).unwrap();
    cell.run_ms(DISBAND_AFTER_MS - 10_000);
    let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!() };
    cell.run_ms(DISBAND_AFTER_MS - 10_000);
    cell.call(NodeId(1), create(id)).unwrap();
}

#[test]
fn a_create_that_races_with_the_disbanding_is_either_kept_or_refused() {
    let (mut kept, mut refused) = (0, 0);
    let mut race = |stall_ms| {
        let mut cell = Cell::new(3);
        let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!() };
        cell.run_ms(DISBAND_AFTER_MS + stall_ms);
        // Nothing commits meanwhile, so both entries may be in the log at once, in either order.
        cell.stalled.extend([NodeId(2), NodeId(3)]);
        cell.run_ms(150);
        cell.give(NodeId(1), Input::Call(CallId(1), create(id)));
        cell.run_ms(150);
        cell.release();
        let created = cell.next_reply().is_ok();
        cell.run_ms(1000);
        assert_eq!(cell.call(NodeId(1), Call::Inspect(id)).is_ok(), created);
        *(if created { &mut kept } else { &mut refused }) += 1;
    };
    (4400..5800).step_by(140).for_each(&mut race);
    assert!(kept > 0 && refused > 0);
}

#[test]
fn an_old_disk_does_not_bring_a_group_back_after_every_other_disk_has_been_replaced() {
    cov_mark::check!(tombstones_resent);
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    let with_the_match_live = cell.disks[&c].clone();
    cell.call(a, Call::End(id)).unwrap();
    cell.run_ms(RELEASED_AFTER_MS + DISBAND_AFTER_MS);
    for host in [a, b] {
        cell.disks.insert(host, Disk::default());
        cell.start(host);
        cell.run_ms(5000);
    }
    // By now the logs have been trimmed, so only the renewed tombstones outlive the power cut.
    cell.run_ms(20_000);
    cell.disks.insert(c, with_the_match_live);
    HOSTS.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(5000);
    assert_eq!(groups_held(&mut cell), [1; 3]);
    assert_eq!(cell.call(c, Call::Inspect(id)), Err(Refusal::NoSuchMatch));
}
