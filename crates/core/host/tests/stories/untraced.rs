//! A whole group may have gone, with the disks that knew of it.

use crate::cell::{Cell, Disk, create_call};
use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{CellId, ClusterId, FoundingId, GroupId, MatchId, NodeId};

fn wipe(cell: &mut Cell, host: NodeId) {
    cell.disks.insert(host, Disk::default());
    cell.start(host);
}

fn accept_all_that_health_names(cell: &mut Cell, host: NodeId) {
    cell.run_ms(8000);
    for view in cell.overview(host).groups {
        _ = cell.call(host, Call::AcceptDamage(view.id));
    }
    cell.run_ms(20_000);
}

fn assert_all_say(cell: &mut Cell, id: MatchId, refusal: Refusal) {
    for host in cell.disks.keys().copied().collect::<Vec<_>>() {
        assert_eq!(cell.call(host, Call::Inspect(id)), Err(refusal.clone()));
    }
}

#[test]
fn a_group_with_no_trace_is_in_doubt_through_a_power_cut_until_its_own_order() {
    // The second disk is blank, a backup, or a backup from when an earlier wipe was still in doubt.
    for (is_second_a_backup, was_wiped) in [(false, false), (true, false), (true, true)] {
        let mut cell = Cell::new(3);
        let hosts @ [a, b, c] = [1, 2, 3].map(NodeId);
        cell.run_ms(3000);
        if was_wiped {
            wipe(&mut cell, b);
            cell.run_ms(2500);
        }
        let backup = cell.disks[&b].clone();
        cell.run_ms(5000);
        cell.start(b);
        cell.run_ms(3000);
        cell.stop(c);
        cell.run_ms(1000);
        let (id, _) = cell.play();
        cell.disks.insert(b, if is_second_a_backup { backup } else { Disk::default() });
        cell.start(b);
        wipe(&mut cell, a);
        cell.run_ms(3000);
        cell.restart(c);
        accept_all_that_health_names(&mut cell, c);
        hosts.into_iter().for_each(|host| cell.start(host));
        cell.run_ms(10_000);
        assert_all_say(&mut cell, id, Refusal::NoTrace(id.group()));

        let sound = cell.overview(c).groups[0].id;
        assert!(matches!(cell.call(c, Call::AcceptDamage(sound)), Err(Refusal::NoEffect(_))));
        assert_eq!(cell.call(c, Call::AcceptDamage(id.group())), Ok(Reply::Done));
        hosts.into_iter().for_each(|host| cell.start(host));
        cell.run_ms(3000);
        assert_all_say(&mut cell, id, Refusal::NoSuchMatch);
    }
}

/// No group stands still here, and the other hosts never heard these two save anything.
#[test]
fn two_hosts_that_joined_idle_do_not_pass_for_new_ones_when_they_are_wiped() {
    let mut cell = Cell::new(3);
    let (old, joined) = ([1, 2, 3].map(NodeId), [4, 5].map(NodeId));
    cell.disks.extend(joined.map(|host| (host, Disk::default())));
    joined.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(8000);
    old.into_iter().for_each(|host| cell.stop(host));
    cell.run_ms(1000);
    let Ok(Reply::Id(id)) = cell.call(joined[0], Call::Allocate) else { panic!() };
    cell.call(joined[0], create_call(id, Default::default())).unwrap();
    joined.into_iter().for_each(|host| wipe(&mut cell, host));
    old.into_iter().for_each(|host| cell.restart(host));
    cell.run_ms(15_000);
    assert_all_say(&mut cell, id, Refusal::NoTrace(id.group()));

    // A create or an upload that is retried is told the remedy too.
    let preload = Call::Preload { id, turns: Default::default(), last: true };
    for retry in [create_call(id, Default::default()), preload.clone()] {
        assert_eq!(cell.call(old[0], retry), Err(Refusal::NoTrace(id.group())));
    }
    assert_eq!(cell.call(old[0], Call::AcceptDamage(id.group())), Ok(Reply::Done));
    assert_eq!(cell.call(old[0], preload), Err(Refusal::LoadingInterrupted));
}

#[test]
fn a_match_whose_three_disks_are_gone_is_denied_once_that_is_accepted() {
    for is_wiped in [false, true] {
        let mut cell = Cell::new(6);
        let (id, hosts) = cell.play();
        let other = cell.disks.keys().copied().find(|it| !hosts.contains(it)).unwrap();
        cell.run_ms(3000);
        hosts.into_iter().for_each(|host| cell.stop(host));
        cell.run_ms(3000);
        for host in hosts {
            match is_wiped {
                true => wipe(&mut cell, host),
                false => _ = cell.call(other, Call::AcceptLoss(host)).unwrap(),
            }
        }
        let asked = if is_wiped { hosts[0] } else { other };
        if is_wiped {
            for host in cell.disks.keys().copied().collect::<Vec<_>>() {
                accept_all_that_health_names(&mut cell, host);
            }
        }
        cell.run_ms(1000);
        assert_eq!(cell.call(asked, Call::Inspect(id)), Err(Refusal::NoTrace(id.group())));
        assert_eq!(cell.call(asked, Call::AcceptDamage(id.group())), Ok(Reply::Done));
        cell.run_ms(5000);
        assert_eq!(cell.call(asked, Call::Inspect(id)), Err(Refusal::NoSuchMatch));

        // Their machines may go on serving, with new disks.
        for host in hosts.into_iter().filter(|_| !is_wiped) {
            wipe(&mut cell, host);
            cell.run_ms(5000);
            cell.call(other, Call::GiveUp { host, given_up: false }).unwrap();
        }
        cell.run_ms(10_000);
        assert_all_say(&mut cell, id, Refusal::NoSuchMatch);
    }
}

#[test]
fn disks_that_are_replaced_one_after_another_leave_no_doubt() {
    let mut cell = Cell::new(3);
    cell.play();
    for host in [1, 2, 3, 1].map(NodeId) {
        wipe(&mut cell, host);
        cell.run_ms(1500);
    }
    cell.run_ms(10_000);
    assert_all_say(&mut cell, MatchId::new(CellId(0), GroupId([1; _]), 1), Refusal::NoSuchMatch);
}

/// Nobody remembers that anybody ran. But the data directories still name the cell's founding.
#[test]
fn a_cell_whose_logs_were_all_erased_denies_no_match_after_init() {
    let mut cell = Cell::new(3);
    let (id, hosts) = cell.play();
    cell.configure = Some(|config| config.founding = Some(FoundingId([1; _])));
    hosts.into_iter().for_each(|host| wipe(&mut cell, host));
    cell.run_ms(8000);
    assert_eq!(cell.call(hosts[0], Call::Init), Ok(Reply::Done));
    cell.run_ms(8000);
    assert_all_say(&mut cell, id, Refusal::NoTrace(id.group()));
}

#[test]
fn one_order_gives_up_every_group_with_no_trace_but_none_that_is_lost_after_it() {
    let mut cell = Cell::new(3);
    cell.configure = Some(|config| config.founding = Some(FoundingId([1; _])));
    let mut late_order = None;
    for _ in 0..2 {
        let (id, hosts) = cell.play();
        let wiped = &hosts[..if late_order.is_some() { 2 } else { 3 }];
        wiped.iter().for_each(|&host| wipe(&mut cell, host));
        cell.run_ms(8000);
        _ = cell.call(hosts[0], Call::Init);
        hosts.into_iter().for_each(|host| accept_all_that_health_names(&mut cell, host));
        let unknown = MatchId::new(id.cell(), GroupId([1; _]), 1);
        if let Some(order) = late_order {
            assert!(matches!(cell.call(hosts[2], order), Err(Refusal::NoEffect(_))));
        }
        assert_all_say(&mut cell, unknown, Refusal::NoTrace(unknown.group()));

        let order = Call::AsOf(cell.overview(hosts[2]).untraced, Box::new(Call::AcceptUntraced));
        assert_eq!(cell.call(hosts[2], order.clone()), Ok(Reply::Done));
        hosts.into_iter().for_each(|host| cell.start(host));
        cell.run_ms(10_000);
        assert_all_say(&mut cell, unknown, Refusal::NoSuchMatch);
        late_order = Some(order);
    }
}

#[test]
fn a_match_is_not_denied_though_nothing_is_left_of_its_cell() {
    let mut cell = Cell::new(3);
    let (id, hosts) = cell.play();
    hosts.into_iter().for_each(|host| wipe(&mut cell, host));
    cell.run_ms(8000);
    assert_all_say(&mut cell, id, Refusal::NoTrace(id.group()));
    assert_all_say(&mut cell, MatchId::new(id.cell(), GroupId([1; _]), 1), Refusal::NoSuchMatch);

    let is_denied_to_edges = |cell: &mut Cell| {
        cell.tell(hosts[0], &ToHost::CheckGroup { group: id.group() });
        cell.run_ms(10);
        cell.denied_groups.contains(&id.group())
    };
    assert!(!is_denied_to_edges(&mut cell));
    assert_eq!(cell.call(hosts[1], Call::AcceptDamage(id.group())), Ok(Reply::Done));
    cell.run_ms(1000);
    assert!(is_denied_to_edges(&mut cell));
    assert_all_say(&mut cell, id, Refusal::NoSuchMatch);
}

#[test]
fn an_order_gives_up_no_group_that_a_host_holds_or_may_hold() {
    let mut cell = Cell::new(5);
    let (id, hosts) = cell.play();
    let other = cell.disks.keys().copied().find(|it| !hosts.contains(it)).unwrap();
    cell.run_ms(3000);
    for _while_its_hosts_run_and_while_they_are_down in 0..2 {
        let answer = cell.call(other, Call::AcceptDamage(id.group()));
        assert!(matches!(answer, Err(Refusal::NoEffect(_))), "{answer:?}");
        hosts.into_iter().for_each(|host| cell.stop(host));
        cell.run_ms(3000);
    }
}

#[test]
fn an_order_for_all_untraced_groups_covers_the_ids_that_were_issued_before_it_and_no_later_one() {
    let mut cell = Cell::new(3);
    cell.run_ms(4000);
    let lose_all = |cell: &mut Cell| {
        let (id, hosts) = cell.play();
        hosts.into_iter().for_each(|host| wipe(cell, host));
        cell.run_ms(8000);
        id
    };
    let earlier = lose_all(&mut cell);
    cell.call(NodeId(1), Call::NoteRefounding(1 << 40)).unwrap();
    cell.call(NodeId(1), Call::AcceptUntraced).unwrap();
    cell.run_ms(1000);
    assert_all_say(&mut cell, earlier, Refusal::NoSuchMatch);
    let later = lose_all(&mut cell);
    assert_all_say(&mut cell, later, Refusal::NoTrace(later.group()));
}

/// To a host of another cluster, an id has no check, like those that format 1 was released with.
#[test]
fn a_group_whose_id_has_no_check_keeps_its_matches_and_takes_no_more() {
    let mut cell = Cell::new(3);
    let (old, hosts) = cell.play();
    cell.configure = Some(|config| config.cluster = ClusterId([1; _]));
    for host in hosts {
        cell.restart(host);
        cell.run_ms(5000);
    }
    assert!(cell.call(hosts[0], Call::Inspect(old)).is_ok());
    let Ok(Reply::Id(new)) = cell.call(hosts[0], Call::Allocate) else { panic!() };
    assert_ne!(new.group(), old.group());
}

#[test]
fn a_zone_that_returns_blank_casts_doubt_on_made_up_ids_only_if_some_group_had_such_an_id() {
    for has_old_group in [false, true] {
        let mut cell = Cell::new(6);
        let hosts = [1, 2, 3, 4, 5, 6].map(NodeId);
        cell.zones = hosts.map(|host| (host, (host.0 % 3).to_string())).into();
        hosts.into_iter().for_each(|host| cell.restart(host));
        cell.run_ms(1500);
        let (id, _) = cell.play();
        if has_old_group {
            cell.configure = Some(|config| config.cluster = ClusterId([1; _]));
            hosts.into_iter().for_each(|host| cell.restart(host));
        }
        cell.run_ms(8000);
        [1, 4].into_iter().for_each(|host| wipe(&mut cell, NodeId(host)));
        cell.run_ms(10_000);
        let made_up = MatchId::new(id.cell(), GroupId([1; _]), 1);
        let doubt = has_old_group.then_some(Refusal::NoTrace(made_up.group()));
        assert_all_say(&mut cell, made_up, doubt.unwrap_or(Refusal::NoSuchMatch));
    }
}

#[test]
fn a_group_has_no_trace_though_its_bystanders_remember_different_leaders() {
    let mut cell = Cell::new(5);
    let (id, holders @ [a, ..]) = cell.play();
    let bystander = cell.disks.keys().copied().find(|it| !holders.contains(it)).unwrap();
    cell.cut_off.insert(bystander);
    cell.stop(a);
    cell.run_ms(3000);
    holders.into_iter().for_each(|host| wipe(&mut cell, host));
    cell.cut_off.clear();
    accept_all_that_health_names(&mut cell, a);
    for host in holders {
        assert_eq!(cell.call(host, Call::Inspect(id)), Err(Refusal::NoTrace(id.group())));
    }
}
