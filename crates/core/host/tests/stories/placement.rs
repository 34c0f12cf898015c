//! Where groups are led and held, and how many there are.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, CallId, Health, Input, Member, Refusal, Reply, Role};
use ironfield_protocol::{MatchId, MatchSpec, NodeId};

const HOSTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Creates a match wherever host `asked` says that it should go.
fn create(cell: &mut Cell, asked: NodeId) -> MatchId {
    let Ok(Reply::Host(host)) = cell.call(asked, Call::Place) else { panic!("no host") };
    let Ok(Reply::Id(id)) = cell.call(host, Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { start_timeout_s: 0, abandon_after_s: 86_400, ..Default::default() };
    cell.call(host, create_call(id, spec)).unwrap();
    id
}

#[test]
fn a_host_that_avoids_leading_does_not_become_home_when_the_home_host_is_replaced() {
    let mut cell = Cell::new(4);
    let (_, [home, reluctant, third]) = cell.play();
    cell.avoid_leading.insert(reluctant);
    cell.start(reluctant);
    cell.run_ms(5000);
    cell.stop(home);
    cell.run_ms(45_000);
    assert_eq!([reluctant, third].map(|host| cell.stats(host).rooms_led), [0, 1]);
}

#[test]
fn a_group_founded_with_a_host_that_had_just_died_works_and_leaves_the_others_ready() {
    let mut cell = Cell::new(3);
    cell.run_ms(4000);
    cell.stop(NodeId(3));
    cell.play();
    cell.run_ms(30_000);
    assert!(cell.turns.len() > 300);
    for host in [NodeId(1), NodeId(2)] {
        let overview = cell.overview(host);
        assert!(overview.ready && overview.groups.len() == 2, "{overview:?}");
    }
}

#[test]
fn a_host_that_is_alone_founds_nothing_and_keeps_nothing_of_an_attempt() {
    let mut cell = Cell::new(3);
    cell.run_ms(4000);
    cell.cut_off.insert(NodeId(1));
    // At first it does not know that it is alone.
    for _ in 0..3 {
        assert_eq!(cell.call(NodeId(1), Call::Allocate), Err(Refusal::Unavailable));
    }
    assert_eq!(cell.overview(NodeId(1)).groups.len(), 2);
    cell.run_ms(30_000);
    assert_eq!(cell.overview(NodeId(1)).groups.len(), 1);
}

#[test]
fn hosts_that_abandoned_a_founding_and_are_drawn_back_in_do_not_vote_twice() {
    let mut cell = Cell::new(3);
    cell.run_ms(4000);
    let key_group = cell.overview(NodeId(1)).groups[0].id;
    let bootstrapped = |cell: &mut Cell, host| {
        cell.overview(host).groups.into_iter().find(|group| group.id != key_group)
    };
    // Host 1 votes for itself, and is cut off before anybody hears of that term.
    cell.stalled.insert(NodeId(3));
    cell.give(NodeId(1), Input::Call(CallId(1), Call::Allocate));
    cell.run_ms(3);
    cell.cut_off.extend(HOSTS);
    cell.run_ms(6000);
    assert!(cell.next_reply().is_err());
    let voted_in = bootstrapped(&mut cell, NodeId(1)).unwrap().term;
    assert!(voted_in > bootstrapped(&mut cell, NodeId(2)).unwrap().term);
    cell.run_ms(6000);
    assert!(
        bootstrapped(&mut cell, NodeId(1)).is_none()
            && bootstrapped(&mut cell, NodeId(2)).is_none()
    );

    // Only now does host 3 get its invitation. The others remember their terms through a restart.
    [1, 2].into_iter().for_each(|host| cell.restart(NodeId(host)));
    cell.cut_off.clear();
    cell.release();
    cell.run_ms(1500);
    let revived = bootstrapped(&mut cell, NodeId(1)).unwrap();
    assert!(revived.leader.is_some() && revived.term > voted_in, "{revived:?}");
}

#[test]
fn an_invitation_from_before_a_restart_does_not_spare_a_host_its_recovery() {
    cov_mark::check!(stale_invitation_refused);
    let mut cell = Cell::new(3);
    cell.stop(NodeId(3));
    cell.run_ms(4000);
    let key_group = cell.overview(NodeId(2)).groups[0].id;
    cell.stalled.insert(NodeId(2));
    cell.give(NodeId(1), Input::Call(CallId(1), Call::Allocate));
    cell.run_ms(50);
    cell.start(NodeId(2));
    cell.release();
    cell.run_ms(500);
    let mut groups = cell.overview(NodeId(2)).groups;
    groups.retain(|group| group.id != key_group);
    assert_eq!(groups.iter().map(|group| group.role).collect::<Vec<_>>(), [Role::Recovering]);
}

#[test]
fn a_host_whose_invitation_was_lost_joins_without_the_third() {
    let mut cell = Cell::new(3);
    cell.run_ms(4000);
    cell.stop(NodeId(3));
    cell.cut_off.insert(NodeId(2));
    cell.give(NodeId(1), Input::Call(CallId(1), Call::Allocate));
    cell.run_ms(50);
    cell.cut_off.clear();
    assert!(matches!(cell.next_reply(), Ok(Reply::Id(_))));
    cell.run_ms(30_000);
    assert_eq!(cell.stats(NodeId(2)).groups_recovering, 0);
    let held = [1, 2].map(|host| cell.stats(NodeId(host)));
    // The key group, and the one group that was bootstrapped.
    assert!(held.iter().all(|stats| stats.groups_led + stats.groups_followed == 2), "{held:?}");
}

#[test]
fn a_group_whose_second_host_cannot_join_is_given_up_by_both() {
    cov_mark::check!(bootstrap_abandoned);
    let mut cell = Cell::new(3);
    cell.run_ms(4000);
    let key_group = cell.overview(NodeId(2)).groups[0].id;
    cell.stop(NodeId(3));
    // Host 2 reboots, so it is not the incarnation that is invited, and waits for host 3.
    cell.start(NodeId(2));
    cell.give(NodeId(1), Input::Call(CallId(1), Call::Allocate));
    cell.run_ms(1000);
    let abandoned = cell.overview(NodeId(2)).groups.into_iter().find(|it| it.id != key_group);
    let abandoned = abandoned.filter(|group| group.role == Role::Recovering).unwrap().id;
    let _ = cell.next_reply();
    cell.run_ms(30_000);
    for host in [1, 2].map(NodeId) {
        assert!(cell.overview(host).groups.iter().all(|group| group.id != abandoned));
    }
}

#[test]
fn a_full_host_takes_no_new_replica_until_it_has_room() {
    let mut cell = Cell::new(3);
    cell.give(NodeId(3), Input::DiskFailing(true));
    cell.run_ms(1000);
    let (first, _) = cell.play();
    let Ok(Reply::Id(second)) = cell.call(NodeId(1), Call::Allocate) else { panic!() };
    assert_eq!((second.group(), cell.stats(NodeId(3)).rooms_followed), (first.group(), 0));

    cell.give(NodeId(3), Input::DiskFailing(false));
    cell.run_ms(2000);
    assert_eq!(cell.stats(NodeId(3)).rooms_followed, 1);
}

#[test]
fn a_voter_that_never_has_room_is_replaced_when_another_host_does() {
    let mut cell = Cell::new(4);
    [3, 4].into_iter().for_each(|host| cell.give(NodeId(host), Input::DiskFailing(true)));
    cell.run_ms(1000);
    let (_, [.., absent]) = cell.play();
    let other = NodeId(3 + 4 - absent.0);
    cell.give(other, Input::DiskFailing(false));
    cell.run_ms(35_000);
    assert_eq!(cell.stats(other).rooms_followed, 1);
}

#[test]
fn a_voter_that_shares_a_machine_with_another_is_replaced_once_there_is_a_third() {
    let mut cell = Cell::new(4);
    let (id, [home, twin, _]) = cell.play();
    let member = |id| Member {
        id,
        machine: if id == twin { home } else { id }.to_string(),
        zone: String::new(),
    };
    let hosts = [1, 2, 3, 4].map(NodeId);
    hosts.into_iter().for_each(|host| cell.give(host, Input::Roster(hosts.map(member).into())));
    cell.run_ms(20_000);
    let groups = cell.overview(home).groups;
    assert!(groups.iter().any(|group| group.id == id.group()));
    assert!(groups.iter().all(|it| it.replicas.len() == 3 && !it.replicas.contains(&twin)));
    assert!(cell.longest_gap_since(1).as_millis() < 300);
}

#[test]
fn a_voter_that_shares_a_zone_with_another_is_replaced_once_a_host_in_a_third_is_back() {
    let mut cell = Cell::new(4);
    let (id, [home, twin, third]) = cell.play();
    let zone = |id| if id == twin { home } else { id }.to_string();
    let member = |id| Member { id, machine: id.to_string(), zone: zone(id) };
    let hosts = [1, 2, 3, 4].map(NodeId);
    let spare = hosts.into_iter().find(|it| ![home, twin, third].contains(it)).unwrap();
    hosts.into_iter().for_each(|host| cell.give(host, Input::Roster(hosts.map(member).into())));
    cell.cut_off.insert(spare);
    let replicas_after = |cell: &mut Cell| {
        cell.run_ms(30_000);
        cell.overview(home).groups.into_iter().find(|it| it.id == id.group()).unwrap().replicas
    };
    assert_eq!(replicas_after(&mut cell), [home, twin, third]);
    cell.cut_off.clear();
    assert_eq!(replicas_after(&mut cell), [home, third, spare]);
    let replaced = cell.stats(home).replicas_replaced;
    assert_eq!(replicas_after(&mut cell), [home, third, spare]);
    assert_eq!(cell.stats(home).replicas_replaced, replaced);
    assert!(cell.longest_gap_since(1).as_millis() < 300);
}

#[test]
fn a_move_to_another_zone_ends_though_its_copy_fills_the_new_host() {
    let mut cell = Cell::configured(4, |config| config.rooms_max = 1);
    let (id, [home, twin, third]) = cell.play();
    let zone = |id| if id == twin { home } else { id }.to_string();
    let member = |id| Member { id, machine: id.to_string(), zone: zone(id) };
    let hosts = [1, 2, 3, 4].map(NodeId);
    let spare = hosts.into_iter().find(|it| ![home, twin, third].contains(it)).unwrap();
    hosts.into_iter().for_each(|host| cell.give(host, Input::Roster(hosts.map(member).into())));
    cell.run_ms(30_000);
    let group = cell.overview(home).groups.into_iter().find(|it| it.id == id.group()).unwrap();
    assert_eq!(group.replicas, [home, third, spare]);
}

#[test]
fn rolling_restarts_under_a_stream_of_new_matches_add_no_group() {
    let mut cell = Cell::new(3);
    for _ in 0..12 {
        create(&mut cell, NodeId(1));
        cell.run_ms(100);
    }
    assert_eq!(cell.overview(NodeId(1)).groups.len(), 4);
    for host in HOSTS.repeat(2) {
        cell.start(host);
        cell.run_ms(100);
        for _ in 0..15 {
            create(&mut cell, HOSTS[host.0 as usize % 3]);
            cell.run_ms(400);
        }
    }
    let groups = cell.overview(NodeId(1)).groups;
    assert_eq!(groups.iter().filter(|group| group.role == Role::Leader).count(), 2);
    assert_eq!(groups.len(), 4);
}

/// A host that has only just started hears nobody yet, so it places matches on itself.
#[test]
fn a_host_that_is_getting_its_group_back_leaves_a_new_match_to_the_others() {
    let mut cell = Cell::new(3);
    let (_, [home, ..]) = cell.play();
    cell.start(home);
    cell.run_ms(200);
    assert_eq!(cell.call(home, Call::Allocate), Err(Refusal::Unavailable));
}

#[test]
fn a_founding_that_nobody_joined_is_abandoned_though_its_founder_has_restarted() {
    let (mut cell, creator) = (Cell::new(3), NodeId(1));
    cell.cut_off.insert(creator);
    assert!(cell.call(creator, Call::Allocate).is_err());
    assert!(cell.overview(creator).groups.len() > 1);
    cell.restart(creator);
    cell.run_ms(30_000);
    assert_eq!(cell.overview(creator).groups.len(), 1);
}

#[test]
fn turns_stop_before_a_majority_of_disks_is_full_and_ended_matches_still_leave() {
    run_out_of_room(5000);
}

#[test]
fn an_ended_match_that_shares_a_segment_with_a_stopped_one_frees_its_room() {
    run_out_of_room(0);
}

/// One match ends while the archive is down, and the next begins this much later.
fn run_out_of_room(between_ms: u32) {
    let mut cell = Cell::new(3);
    let (ended, _) = cell.play();
    cell.archive_is_down = true;
    cell.call(NodeId(1), Call::End(ended)).unwrap();
    cell.run_ms(between_ms);
    cell.turns.clear();
    cell.play();
    let advances = |cell: &mut Cell, host, is_out| {
        cell.give(NodeId(host), Input::OutOfRoom(is_out));
        cell.run_ms(500);
        let turns = cell.turns.len();
        cell.run_ms(2000);
        cell.turns.len() > turns
    };
    assert!(advances(&mut cell, 2, true) && !advances(&mut cell, 3, true));

    cell.archive_is_down = false;
    cell.run_ms(80_000);
    let mut blocks = cell.disks.values().flat_map(|disk| disk.segments.values().flatten());
    assert!(cell.archived.contains(&ended));
    assert!(blocks.all(|block| block.room != ended), "the ended match still takes room");
    assert!(advances(&mut cell, 3, false));
}

/// A host whose disk stalls says that it is degraded. One that is merely far away does not.
#[test]
fn a_spare_that_turns_out_to_be_slow_makes_way_for_another() {
    for is_degraded in [true, false] {
        let mut cell = Cell::new(5);
        let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
        let spec = MatchSpec { turn_hz: 60, start_timeout_s: 0, ..Default::default() };
        cell.call(NodeId(1), create_call(id, spec)).unwrap();
        let members = |cell: &Cell| cell.possible_members(NodeId(1), id);
        let dead = members(&cell)[2];
        cell.stop(dead);
        cell.call(NodeId(1), Call::GiveUp { host: dead, given_up: true }).unwrap();
        while members(&cell).len() == 3 {
            cell.run_ms(1);
        }
        let slow = members(&cell)[3];
        if is_degraded {
            cell.full_disks.insert(slow);
        } else {
            cell.lags.insert(slow, std::time::Duration::from_millis(350));
        }
        cell.run_ms(if is_degraded { 5000 } else { 40_000 });
        let after = members(&cell);
        assert!(after.len() == 3 && !after.contains(&dead) && !after.contains(&slow), "{after:?}");
    }
}

#[test]
fn a_group_is_founded_with_a_slow_host_if_the_third_is_dead() {
    let mut cell = Cell::configured(3, |config| config.rooms_per_group = 1);
    let (first, [home, slow, dead]) = cell.play();
    cell.stop(dead);
    cell.slow_disks.insert(slow, crate::ms(400));
    cell.run_ms(3000);
    assert!(cell.overview(home).hosts.iter().any(|it| it.health == Health::Degraded));
    let second = create(&mut cell, home);
    assert_ne!(second.group(), first.group());
    assert_eq!(cell.overview(home).groups.len(), 3, "a bootstrap was given up too soon");
}

#[test]
fn no_group_is_founded_with_a_host_whose_disk_hangs() {
    let mut cell = Cell::configured(3, |config| config.rooms_per_group = 1);
    let (_, [home, hung, dead]) = cell.play();
    cell.stop(dead);
    cell.full_disks.insert(hung);
    cell.run_ms(3000);
    assert_eq!(cell.call(home, Call::Allocate), Err(Refusal::Unavailable));
    assert_eq!(cell.overview(home).groups.len(), 2);
}

/// Gives each host a zone of its own, but puts `twin` in that of host 1.
fn share_a_zone(cell: &mut Cell, twin: NodeId) {
    let zone = |id| if id == twin { NodeId(1) } else { id }.to_string();
    let member = |&id: &NodeId| Member { id, machine: id.to_string(), zone: zone(id) };
    let roster: Vec<_> = cell.disks.keys().map(member).collect();
    roster.iter().for_each(|host| cell.give(host.id, Input::Roster(roster.clone())));
}

fn spares(cell: &Cell, id: MatchId) -> Vec<NodeId> {
    let members = cell.possible_members(NodeId(1), id);
    cell.disks.keys().copied().filter(|host| !members.contains(host)).collect()
}

#[test]
fn a_move_to_another_zone_ends_though_its_copy_takes_a_while() {
    let mut cell = Cell::new(4);
    let (id, [home, twin, third]) = cell.play();
    let spare = spares(&cell, id)[0];
    cell.bulk_delay = crate::ms(400);
    share_a_zone(&mut cell, twin);
    cell.run_ms(30_000);
    assert_eq!(cell.possible_members(home, id), [home, third, spare]);
}

#[test]
fn a_host_in_another_zone_whose_disk_is_slow_under_load_is_not_tried_over_and_over() {
    let mut cell = Cell::new(4);
    let (id, voters @ [home, twin, _]) = cell.play();
    let spare = spares(&cell, id)[0];
    share_a_zone(&mut cell, twin);
    let mut tries = 0;
    for _ in 0..6000 {
        cell.run_ms(10);
        if cell.possible_members(home, id).contains(&spare) {
            tries += u32::from(cell.slow_disks.insert(spare, crate::ms(1000)).is_none());
        } else {
            cell.slow_disks.clear();
        }
    }
    assert_eq!((tries, cell.possible_members(home, id)), (1, voters.into()));
}

#[test]
fn a_host_that_was_once_too_slow_to_add_a_zone_is_tried_again() {
    let mut cell = Cell::configured(5, |config| config.replace_after = crate::ms(5000));
    let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { turn_hz: 60, start_timeout_s: 0, ..Default::default() };
    cell.call(NodeId(1), create_call(id, spec)).unwrap();
    let [home, second, dead] = cell.possible_members(NodeId(1), id).try_into().unwrap();
    let [distant, near] = spares(&cell, id).try_into().unwrap();
    share_a_zone(&mut cell, near);
    cell.stop(dead);
    while !cell.possible_members(home, id).contains(&distant) {
        cell.run_ms(1);
    }
    cell.lags.insert(distant, crate::ms(350));
    cell.run_ms(15_000);
    assert_eq!(cell.possible_members(home, id), [home, second, near]);

    cell.lags.clear();
    cell.run_ms(40_000);
    assert_eq!(cell.possible_members(home, id), [home, second, distant]);
}
