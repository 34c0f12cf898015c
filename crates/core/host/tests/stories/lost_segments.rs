//! A segment is on no disk.

use crate::cell::{Cell, Disk, create_call};
use ironfield_core_host::{Call, Input, Refusal, Reply, SegmentId, SegmentNumber};
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{MatchId, MatchSpec, NodeId};

fn first_segment(id: MatchId) -> SegmentId {
    SegmentId { group: id.group(), number: SegmentNumber { term: 2, count: 0 } }
}

/// Takes a segment from every host, and gives them the time to look for it.
fn lose(cell: &mut Cell, segment: SegmentId) {
    for host in cell.disks.keys().copied().collect::<Vec<_>>() {
        if cell.disks.get_mut(&host).unwrap().segments.remove(&segment).is_some() {
            cell.give(host, Input::SegmentDamaged(segment));
        }
    }
    cell.run_ms(20_000);
}

/// A running match whose first segment every host has found to be gone.
fn match_with_a_lost_segment() -> (Cell, MatchId, [NodeId; 3]) {
    let mut cell = Cell::new(3);
    let (id, hosts) = cell.play();
    cell.run_ms(20_000);
    lose(&mut cell, first_segment(id));
    (cell, id, hosts)
}

fn asks_for_the_order(cell: &mut Cell, host: NodeId, id: MatchId) -> bool {
    cell.overview(host).groups.iter().any(|view| view.turns_lost.contains(&id))
}

#[test]
fn the_accepted_loss_of_a_segment_outlasts_a_restart() {
    for after_ms in [0, 10_000] {
        let (mut cell, id, hosts) = match_with_a_lost_segment();
        let (accept, lost) = (|| Call::AcceptDamage(id.group()), first_segment(id));
        assert!(asks_for_the_order(&mut cell, hosts[0], id));
        assert_eq!(cell.call(hosts[0], accept()), Ok(Reply::Done));
        cell.run_ms(after_ms);
        cell.disks.insert(hosts[1], Disk::default());
        hosts.into_iter().for_each(|host| cell.start(host));
        cell.run_ms(30_000);
        for host in hosts {
            assert!(!cell.disks[&host].segments.contains_key(&lost));
            assert!(!asks_for_the_order(&mut cell, host, id), "the order has been forgotten");
            assert!(matches!(cell.call(host, accept()), Err(Refusal::NoEffect(_))));
        }
    }
}

#[test]
fn the_order_does_not_cover_a_segment_that_was_found_and_is_lost_again() {
    // The file is put back on these hosts, which then restart.
    for found_on in [&[1][..], &[0], &[0, 1, 2]] {
        let (mut cell, id, hosts @ [leader, ..]) = match_with_a_lost_segment();
        let (lost, mut blocks) = (first_segment(id), cell.disks[&leader].segments.values());
        let stand_in = blocks.next().unwrap().clone();
        assert_eq!(cell.call(leader, Call::AcceptDamage(id.group())), Ok(Reply::Done));
        cell.run_ms(5000);
        for &at in found_on {
            cell.disks.get_mut(&hosts[at]).unwrap().segments.insert(lost, stand_in.clone());
            cell.restart(hosts[at]);
        }
        cell.run_ms(15_000);
        lose(&mut cell, lost);
        assert!(asks_for_the_order(&mut cell, leader, id), "{found_on:?}");
    }
}

fn fetch_the_first_turn(cell: &mut Cell, leader: NodeId, match_id: MatchId) {
    let (feed, urgency) = (FeedId(1000), Urgency::Spectator);
    cell.tell(leader, &ToHost::Open { feed, match_id, from: None, urgency });
    cell.tell(leader, &ToHost::Fetch { feed, from: 0, urgency });
    cell.run_ms(1000);
}

#[test]
fn a_joiner_who_needs_a_lost_segment_is_told_so() {
    let (mut cell, id, [leader, ..]) = match_with_a_lost_segment();
    fetch_the_first_turn(&mut cell, leader, id);
    assert!(!cell.pages.iter().any(Vec::is_empty), "the edge is told only to ask again");
    assert_eq!(cell.lost_pages, [0]);
}

#[test]
fn a_joiner_is_not_sent_away_once_a_host_has_restarted_with_the_segment() {
    let (mut cell, id, [leader, follower, _]) = match_with_a_lost_segment();
    let stand_in = cell.disks[&leader].segments.values().next().unwrap().clone();
    cell.disks.get_mut(&follower).unwrap().segments.insert(first_segment(id), stand_in);
    cell.restart(follower);
    cell.run_ms(500);
    fetch_the_first_turn(&mut cell, leader, id);
    assert!(cell.lost_pages.is_empty(), "the joiner is sent away");
}

#[test]
fn no_replay_is_refused_once_a_host_has_restarted_with_the_segment() {
    let (mut cell, id, [leader, follower, _]) = match_with_a_lost_segment();
    assert_eq!(cell.call(leader, Call::Recording(id)), Err(Refusal::TurnsLost));
    let stand_in = cell.disks[&leader].segments.values().next().unwrap().clone();
    cell.disks.get_mut(&follower).unwrap().segments.insert(first_segment(id), stand_in);
    cell.restart(follower);
    assert_ne!(cell.call(leader, Call::Recording(id)), Err(Refusal::TurnsLost));
}

#[test]
fn a_joiner_is_not_sent_away_while_a_host_that_is_down_may_have_the_segment() {
    let mut cell = Cell::new(3);
    let (id, [leader, _, down]) = cell.play();
    cell.run_ms(20_000);
    cell.stop(down);
    lose(&mut cell, first_segment(id));
    assert!(asks_for_the_order(&mut cell, leader, id));
    fetch_the_first_turn(&mut cell, leader, id);
    assert!(cell.lost_pages.is_empty() && cell.pages.iter().any(Vec::is_empty));
}

/// Host `b` tells `a` that it lacks the segment, gets it from `c`, and goes down. Then `c` loses it.
#[test]
fn a_joiner_is_not_sent_away_while_a_host_that_is_down_may_have_got_the_segment_since() {
    let mut cell = Cell::new(3);
    let (id, [b, a, c]) = cell.play();
    let lost = first_segment(id);
    let take_from = |cell: &mut Cell, host| {
        cell.disks.get_mut(&host).unwrap().segments.remove(&lost).unwrap();
        cell.give(host, Input::SegmentDamaged(lost));
    };
    cell.avoid_leading.insert(c);
    cell.restart(c);
    cell.run_ms(20_000);
    cell.cut_links.push([a, c]);
    cell.run_ms(2000);
    [a, b].into_iter().for_each(|host| take_from(&mut cell, host));
    cell.run_ms(500);
    assert_eq!([a, b].map(|host| cell.disks[&host].segments.contains_key(&lost)), [false, true]);
    cell.stop(b);
    take_from(&mut cell, c);
    cell.cut_links.clear();
    cell.run_ms(20_000);
    assert!(asks_for_the_order(&mut cell, a, id));
    fetch_the_first_turn(&mut cell, a, id);
    assert!(cell.lost_pages.is_empty(), "the turns are called lost");

    cell.call(a, Call::AcceptLoss(b)).unwrap();
    cell.tell(a, &ToHost::Fetch { feed: FeedId(1000), from: 0, urgency: Urgency::Spectator });
    cell.run_ms(1000);
    assert_eq!(cell.lost_pages, [0]);
}

#[test]
fn a_replay_is_not_called_lost_while_a_host_that_is_down_may_have_the_segment() {
    let mut cell = Cell::new(3);
    let (id, [leader, _, down]) = cell.play();
    cell.run_ms(20_000);
    cell.stop(down);
    lose(&mut cell, first_segment(id));
    let Ok(Reply::Status(status)) = cell.call(leader, Call::End(id)) else { panic!() };
    assert!(!status.turns_lost);
    assert_eq!(cell.call(leader, Call::Recording(id)), Err(Refusal::Unavailable));

    cell.call(leader, Call::AcceptLoss(down)).unwrap();
    assert_eq!(cell.call(leader, Call::Recording(id)), Err(Refusal::TurnsLost));
}

#[test]
fn a_lost_segment_is_reported_though_a_former_holder_comes_back_without_it() {
    let mut cell = Cell::new(4);
    let (id, [leader, _, replaced]) = cell.play();
    cell.run_ms(20_000);
    cell.stop(replaced);
    lose(&mut cell, first_segment(id));
    cell.call(leader, Call::AcceptLoss(replaced)).unwrap();
    cell.run_ms(20_000);
    assert!(!cell.possible_members(leader, id).contains(&replaced));
    cell.disks.insert(replaced, Disk::default());
    cell.start(replaced);
    cell.run_ms(30_000);
    assert!(asks_for_the_order(&mut cell, leader, id));
}

#[test]
fn the_order_outlasts_a_restart_though_a_damaged_file_of_the_segment_is_left() {
    let mut cell = Cell::new(3);
    let (id, hosts @ [leader, ..]) = cell.play();
    cell.run_ms(20_000);
    let report_damage = |cell: &mut Cell| {
        for host in hosts {
            cell.disks.get_mut(&host).unwrap().unreadable.insert(first_segment(id), 1);
            cell.give(host, Input::SegmentDamaged(first_segment(id)));
        }
        cell.run_ms(20_000);
        cell.call(leader, Call::AcceptDamage(id.group()))
    };
    assert_eq!(report_damage(&mut cell), Ok(Reply::Done));
    hosts.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(5000);
    assert!(matches!(report_damage(&mut cell), Err(Refusal::NoEffect(_))));
}

/// The checkpoint still names the segment, and the next one is a minute away.
#[test]
fn a_lost_segment_is_no_longer_sought_once_its_last_match_is_released() {
    let mut cell = Cell::configured(3, |config| {
        (config.compact_every, config.linger) = (crate::ms(60_000), crate::ms(1000));
    });
    let (id, hosts @ [leader, ..]) = cell.play();
    while !cell.disks[&leader].segments.contains_key(&first_segment(id)) {
        cell.run_ms(1000);
    }
    cell.call(leader, Call::End(id)).unwrap();
    cell.run_ms(25_000);
    assert_eq!(cell.stats(leader).rooms_led, 0);
    lose(&mut cell, first_segment(id));
    assert_eq!(hosts.map(|host| cell.stats(host).segments_missing), [0; 3]);
}

#[test]
fn a_segment_whose_only_damage_is_in_a_released_match_is_made_whole() {
    let mut cell = Cell::configured(3, |config| config.linger = crate::ms(1000));
    let (live, hosts @ [leader, ..]) = cell.play();
    let Ok(Reply::Id(released)) = cell.call(leader, Call::Allocate) else { panic!() };
    let spec = MatchSpec { start_timeout_s: 0, ..MatchSpec::default() };
    cell.call(leader, create_call(released, spec)).unwrap();
    cell.run_ms(5000);
    cell.call(leader, Call::End(released)).unwrap();
    cell.run_ms(25_000);
    assert_eq!((cell.stats(leader).rooms_led, released.group()), (1, live.group()));

    let mut segments = cell.disks[&leader].segments.iter();
    let (&shared, _) = segments.find(|(_, blocks)| blocks.len() == 2).unwrap();
    for host in hosts {
        let disk = cell.disks.get_mut(&host).unwrap();
        disk.unreadable.insert(shared, 1);
        disk.damaged_room = Some(released);
        cell.give(host, Input::SegmentDamaged(shared));
    }
    cell.run_ms(20_000);
    assert_eq!(hosts.map(|host| cell.stats(host).segments_missing), [0; 3]);
    assert!(cell.disks.values().all(|disk| disk.segments[&shared][0].room == live));
}

#[test]
fn a_restart_does_not_wait_for_a_dead_host_to_bring_a_segment_whose_loss_is_accepted() {
    for after_ms in [300, 10_000] {
        let mut cell = Cell::new(3);
        let (id, [leader, follower, dead]) = cell.play();
        cell.run_ms(20_000);
        cell.stop(dead);
        lose(&mut cell, first_segment(id));
        assert_eq!(cell.call(leader, Call::AcceptDamage(id.group())), Ok(Reply::Done));
        cell.run_ms(after_ms);
        cell.restart(follower);
        cell.run_ms(3000);
        let before = cell.turns.len();
        cell.run_ms(3000);
        assert!(cell.turns.len() > before, "the match stands still");
    }
}

/// No disk knows that the match had ended.
#[test]
fn a_match_that_has_lost_its_end_and_a_segment_is_released_once_its_group_is_sealed() {
    let (mut cell, id, hosts @ [leader, ..]) = match_with_a_lost_segment();
    let backups = cell.disks.clone();
    cell.call(leader, Call::End(id)).unwrap();
    cell.run_ms(1000);
    cell.stop_watching();
    for (host, backup) in backups {
        cell.disks.insert(host, Disk { marker: cell.disks[&host].marker.clone(), ..backup });
        cell.restart(host);
    }
    cell.run_ms(20_000);
    assert_eq!(cell.call(leader, Call::AcceptDamage(id.group())), Ok(Reply::Done));
    cell.run_ms(40_000);
    assert!(cell.archived.contains(&id));
    assert_eq!(hosts.map(|host| cell.stats(host).segments_missing), [0; 3]);
}

/// An edge sends a client away that has waited for 4.5 s.
#[test]
fn a_joiner_is_told_of_lost_turns_in_time_though_the_replicas_are_far_apart() {
    let is_told_in_time = |one_way_ms| {
        let (mut cell, id, hosts) = match_with_a_lost_segment();
        cell.lags.extend(hosts.map(|host| (host, crate::ms(one_way_ms))));
        cell.run_ms(60_000);
        let (leader, urgency) = (cell.raft_leaders(id)[0], Urgency::Spectator);
        // The second request comes during the round of asking that the first has begun.
        for (feed, wait_ms) in [(FeedId(1000), 100), (FeedId(1001), 4500)] {
            cell.tell(leader, &ToHost::Open { feed, match_id: id, from: None, urgency });
            cell.tell(leader, &ToHost::Fetch { feed, from: 0, urgency });
            cell.run_ms(wait_ms);
        }
        let in_time = cell.lost_pages.len();
        cell.run_ms(3000);
        assert_eq!(cell.lost_pages, [0, 0]);
        in_time == 2
    };
    assert!(is_told_in_time(100));
    assert!(is_told_in_time(750), "the edge gives up first");
}
