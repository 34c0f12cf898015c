//! The store is down before, during or after a reboot.

use crate::cell::{Cell, Disk};
use crate::sealing::seal;
use crate::witness::*;
use ironfield_core_host::{Call, Input, Order, RecordWait, Refusal};
use ironfield_protocol::format::Format;
use ironfield_protocol::{MatchId, NodeId, PassGeneration, Seat};
use std::collections::BTreeMap;
use std::time::Duration;

/// An outage that makes a record overdue, and one that does not.
const LONG_MS: u32 = 135_000;
const SHORT_MS: u32 = 115_000;

/// No edge may be let in for a minute, and every host must say why.
#[track_caller]
fn assert_waits(cell: &mut Cell, why: RecordWait) {
    let opened = cell.heads.len();
    cell.idle_s(60);
    assert_eq!(cell.heads.len(), opened, "a match is served from backups");
    assert_eq!(HOSTS.map(|host| cell.overview(host).record_wait), [Some(why); 3]);
}

fn in_an_outage(hosts: &[NodeId], ms: u32) -> (Cell, MatchId) {
    let (mut cell, id) = playing();
    cell.far_from_the_bucket.extend(hosts);
    assert_plays_within(&mut cell, ms);
    (cell, id)
}

#[test]
fn backups_are_exposed_though_the_bucket_is_down_when_their_hosts_start() {
    let (mut cell, id, backups) = backed_up();
    cell.far_from_the_bucket = HOSTS.into();
    restore(&mut cell, &backups);
    assert_waits(&mut cell, RecordWait::Unread);
    cell.far_from_the_bucket.clear();
    assert_is_exposed(&mut cell, id);
}

#[test]
fn backups_from_an_outage_are_exposed_once_the_store_has_heard_their_hosts() {
    let (mut cell, id) = in_an_outage(&HOSTS, 15_000);
    let backups = cell.disks.clone();
    cell.run_ms(5000);
    cell.far_from_the_bucket.clear();
    cell.run_ms(2500);
    restore(&mut cell, &backups);
    assert_is_exposed(&mut cell, id);
}

#[test]
fn backups_that_the_store_never_heard_of_serve_nothing_and_can_be_sealed() {
    let (mut cell, id) = in_an_outage(&HOSTS, LONG_MS);
    let backups = cell.disks.clone();
    let younger = create(&mut cell);
    cell.run_ms(5000);
    restore(&mut cell, &backups);
    cell.far_from_the_bucket.clear();
    assert_waits(&mut cell, RecordWait::Overdue);
    HOSTS.into_iter().for_each(|host| cell.restart(host));
    assert_waits(&mut cell, RecordWait::Overdue);
    reboot(&mut cell);
    assert_waits(&mut cell, RecordWait::Overdue);
    assert!(seal(&mut cell, &HOSTS, id) > 1300);
    assert_ne!(cell.call(HOSTS[0], Call::Inspect(younger)), Err(Refusal::Archived));
}

#[test]
fn backups_serve_nothing_beside_a_store_that_is_older_or_has_lost_their_records() {
    for has_lost_them in [true, false] {
        let (mut cell, _) = playing();
        let older = cell.age_records.clone();
        cell.run_ms(LONG_MS);
        let backups = cell.disks.clone();
        cell.run_ms(5000);
        cell.age_records = if has_lost_them { BTreeMap::new() } else { older };
        restore(&mut cell, &backups);
        assert_waits(&mut cell, RecordWait::Overdue);
    }
}

fn playing_in_format_3() -> Cell {
    let mut cell = with_a_store(3, |it| it.format_max = Format(3));
    cell.play();
    cell.run_ms(5000);
    cell
}

#[test]
fn in_format_3_backups_serve_nothing_beside_a_store_that_is_older_or_has_lost_their_records() {
    for has_lost_them in [true, false] {
        let mut cell = playing_in_format_3();
        let older = cell.age_records.clone();
        cell.run_ms(LONG_MS);
        let backups = cell.disks.clone();
        cell.run_ms(5000);
        cell.age_records = if has_lost_them { BTreeMap::new() } else { older };
        restore(&mut cell, &backups);
        assert_waits(&mut cell, RecordWait::Overdue);
    }
}

#[test]
fn in_format_3_a_power_cut_needs_an_order_only_long_into_an_outage() {
    let mut cell = playing_in_format_3();
    cell.run_ms(LONG_MS);
    reboot(&mut cell);
    assert_plays_within(&mut cell, 4000);
    cell.far_from_the_bucket = HOSTS.into();
    assert_plays_within(&mut cell, LONG_MS);
    reboot(&mut cell);
    cell.far_from_the_bucket.clear();
    assert_waits(&mut cell, RecordWait::Overdue);
    cell.store_mark += 1;
    assert_plays_within(&mut cell, 9000);
}

#[test]
fn backups_are_exposed_after_their_machines_have_booted_on_blank_disks() {
    let (mut cell, id, backups) = backed_up();
    let blank = HOSTS[..2].iter().map(|&host| (host, Disk::default()));
    cell.disks.extend(blank.chain([(HOSTS[2], backups[&HOSTS[2]].clone())]));
    cell.players_stay_away = true;
    reboot(&mut cell);
    cell.run_ms(5000);
    for &host in &HOSTS[..2] {
        let marker = cell.disks[&host].marker.clone();
        cell.disks.insert(host, Disk { marker, ..backups[&host].clone() });
        cell.restart(host);
    }
    assert_is_exposed(&mut cell, id);
}

#[test]
fn a_power_cut_long_into_an_outage_waits_for_accept_archive() {
    let (mut cell, _) = in_an_outage(&HOSTS, LONG_MS);
    reboot(&mut cell);
    cell.far_from_the_bucket.clear();
    assert_waits(&mut cell, RecordWait::Overdue);
    cell.store_mark += 1;
    assert_plays_within(&mut cell, 9000);
    // The order does not excuse the next outage.
    cell.far_from_the_bucket = HOSTS.into();
    assert_plays_within(&mut cell, LONG_MS);
    reboot(&mut cell);
    cell.far_from_the_bucket.clear();
    assert_waits(&mut cell, RecordWait::Overdue);
}

#[test]
fn accept_archive_excuses_no_backup_that_a_record_exposes() {
    let (mut cell, id, backups) = backed_up();
    cell.store_mark += 1;
    restore(&mut cell, &backups);
    assert_is_exposed(&mut cell, id);
}

/// The hosts cannot read a store that has been emptied or restored until it has a new mark.
#[test]
fn the_order_that_accepts_an_emptied_store_does_not_accept_backups_too() {
    let (mut cell, id) = playing();
    cell.run_ms(LONG_MS);
    let backups = cell.disks.clone();
    cell.run_ms(5000);
    (cell.age_records, cell.far_from_the_bucket) = (BTreeMap::new(), HOSTS.into());
    restore(&mut cell, &backups);
    assert_waits(&mut cell, RecordWait::Unread);
    cell.store_mark += 1;
    cell.far_from_the_bucket.clear();
    assert_waits(&mut cell, RecordWait::Overdue);
    assert!(seal(&mut cell, &HOSTS, id) > 1300);
}

#[test]
fn an_order_from_between_the_backups_and_their_restore_does_not_accept_them() {
    let (mut cell, _) = playing();
    cell.run_ms(LONG_MS);
    let backups = cell.disks.clone();
    cell.store_mark += 1;
    cell.run_ms(5000);
    cell.age_records.clear();
    restore(&mut cell, &backups);
    assert_waits(&mut cell, RecordWait::Overdue);
}

#[test]
fn a_power_cut_that_destroys_the_store_takes_one_order_for_the_store_and_one_for_the_disks() {
    let (mut cell, _) = playing();
    cell.run_ms(LONG_MS);
    cell.age_records.clear();
    reboot(&mut cell);
    cell.store_mark += 1;
    cell.run_ms(3000);
    cell.store_mark += 1;
    assert_plays_within(&mut cell, 9000);
}

#[test]
fn idle_hosts_record_their_disks_again_in_a_store_that_has_a_new_mark() {
    let mut cell = with_a_store(3, |it| it.compact_every = Duration::from_secs(600));
    cell.run_ms(LONG_MS);
    let before = cell.witness_requests;
    cell.age_records.clear();
    cell.store_mark += 1;
    HOSTS.into_iter().for_each(|host| cell.give(host, Input::StoreMark(Some(cell.store_mark))));
    cell.run_ms(10_000);
    assert_eq!((cell.age_records.len(), cell.witness_requests - before), (3, 3));
    reboot(&mut cell);
    cell.run_ms(5000);
    assert_eq!(HOSTS.map(|host| cell.overview(host).record_wait), [None; 3]);
}

#[test]
fn a_power_cut_that_batteries_put_off_needs_no_order() {
    let (mut cell, _) = in_an_outage(&HOSTS, SHORT_MS);
    reboot(&mut cell);
    cell.far_from_the_bucket.clear();
    assert_plays_within(&mut cell, 4000);
}

#[test]
fn one_hosts_failing_writes_before_a_power_cut_need_no_order_however_long_they_fail() {
    for ms in [15_000, LONG_MS] {
        let (mut cell, _) = in_an_outage(&HOSTS[2..], ms);
        cell.far_from_the_bucket.clear();
        for _and_another_power_cut in 0..2 {
            reboot(&mut cell);
            assert_plays_within(&mut cell, 5000);
            assert_eq!(HOSTS.map(|host| cell.overview(host).record_wait), [None; 3]);
        }
    }
}

#[test]
fn a_create_and_a_restart_while_the_store_is_awaited_need_no_order_however_long_the_wait() {
    for ms in [15_000, LONG_MS] {
        let (mut cell, _) = in_an_outage(&HOSTS, 6000);
        reboot(&mut cell);
        cell.run_ms(2000);
        create(&mut cell);
        cell.run_ms(ms);
        HOSTS.into_iter().for_each(|host| cell.restart(host));
        assert_waits(&mut cell, RecordWait::Unread);
        cell.far_from_the_bucket.clear();
        assert_plays_within(&mut cell, 4000);
    }
}

#[test]
fn after_a_power_cut_only_the_host_that_cannot_read_its_record_is_named() {
    let (mut cell, _) = in_an_outage(&HOSTS[2..], 1000);
    reboot(&mut cell);
    cell.run_ms(10_000);
    let waits = HOSTS.map(|host| cell.overview(host).record_wait);
    assert_eq!(waits, [None, None, Some(RecordWait::Unread)]);
    cell.far_from_the_bucket.clear();
    assert_plays_within(&mut cell, 4000);
}

#[test]
fn a_long_outage_stops_neither_restarts_nor_a_rolling_reboot_nor_a_later_power_cut() {
    let (mut cell, id) = in_an_outage(&HOSTS, LONG_MS);
    for host in HOSTS {
        cell.start(host);
        assert_plays_within(&mut cell, 1500);
        assert_eq!(cell.hold_from(host, id), Some(0));
        assert!(cell.overview(host).ready);
    }
    HOSTS.into_iter().for_each(|host| cell.restart(host));
    assert_plays_within(&mut cell, 3000);
    create(&mut cell);
    cell.archive_is_down = true;
    let (seat, generation) = (Seat(0), PassGeneration(1));
    let reissue = Order::Reissue { seat, generation, player: None, token: 1 };
    let other = create(&mut cell);
    cell.call(cell.raft_leaders(other)[0], Call::Officiate(other, reissue)).unwrap();
    cell.archive_is_down = false;
    cell.far_from_the_bucket.clear();
    cell.run_ms(6000);
    reboot(&mut cell);
    assert_plays_within(&mut cell, 4000);
}

/// Seven hosts, each of which has rebooted since the store went down, and so has not read its record.
fn seven_in_an_outage() -> (Cell, MatchId, Vec<NodeId>) {
    let hosts = Vec::from_iter((1..=7).map(NodeId));
    let mut cell = with_a_store(7, |it| it.rooms_per_group = 1);
    let (id, _) = cell.play();
    cell.run_ms(5000);
    cell.far_from_the_bucket.extend(&hosts);
    for &host in &hosts {
        cell.start(host);
        assert_plays_within(&mut cell, 3000);
    }
    (cell, id, hosts)
}

#[test]
fn groups_are_founded_in_an_outage() {
    let (mut cell, ..) = seven_in_an_outage();
    let began = cell.now;
    (0..6).for_each(|_| _ = create(&mut cell));
    assert!(cell.now - began < Duration::from_secs(1));
}

#[test]
fn hosts_are_replaced_and_come_back_in_an_outage() {
    let (mut cell, id, hosts) = seven_in_an_outage();
    let first = cell.possible_members(cell.raft_leaders(id)[0], id);
    for &host in &first {
        cell.stop(host);
        assert_plays_within(&mut cell, 40_000);
        assert!(!cell.possible_members(cell.raft_leaders(id)[0], id).contains(&host));
        // The first stays away until the group has left all the hosts that it knew.
        if host != first[0] {
            cell.start(host);
            cell.run_ms(3000);
        }
    }
    cell.start(first[0]);
    assert_plays_within(&mut cell, 10_000);
    for host in hosts {
        let overview = cell.overview(host);
        assert!(overview.ready && overview.record_wait.is_none(), "{host}: {overview:?}");
    }
}

#[test]
fn a_wiped_disk_is_rebuilt_in_an_outage() {
    let (mut cell, id, _) = seven_in_an_outage();
    let wiped = cell.raft_leaders(id)[0];
    cell.disks.insert(wiped, Disk::default());
    cell.start(wiped);
    assert_plays_within(&mut cell, 10_000);
    assert!(cell.overview(wiped).ready && cell.hold_from(wiped, id) == Some(0));
}

/// A look for a match makes up to three requests, one after the other.
#[test]
fn three_thousand_held_rooms_of_one_host_hear_from_a_slow_store_within_ten_seconds() {
    let mut cell = Cell::default();
    cell.avoid_leading = [HOSTS[1], HOSTS[2]].into();
    cell.disks = HOSTS.map(|host| (host, Disk::default())).into();
    reboot(&mut cell);
    cell.run_ms(1000);
    (0..3000).for_each(|_| _ = create(&mut cell));
    cell.question_time = Duration::from_millis(600);
    reboot(&mut cell);
    cell.idle_s(10);
    let groups = cell.overview(HOSTS[0]).groups;
    let led = groups.iter().filter(|it| it.leader == Some(HOSTS[0]));
    assert_eq!(led.map(|it| it.rooms).sum::<u32>(), 3000);
    assert_eq!(cell.archive_questions, 3000);
    assert!(groups.iter().all(|it| !it.waits_for_archive));
}

/// The known issue `backup-passes-for-power-cut`. Every byte is as it is after a power cut.
#[test]
#[should_panic(expected = "a match is served from backups")]
fn backups_serve_nothing_though_the_store_goes_back_to_the_same_moment() {
    let (mut cell, id) = playing();
    let (backups, records) = (cell.disks.clone(), cell.age_records.clone());
    cell.run_ms(30_000);
    cell.age_records = records;
    restore(&mut cell, &backups);
    assert_is_exposed(&mut cell, id);
}

/// The same known issue. The store has heard nothing since a minute before the backups.
#[test]
#[should_panic(expected = "a match is served from backups")]
fn backups_from_early_in_an_outage_that_lasts_until_the_restore_serve_nothing() {
    let (mut cell, id) = in_an_outage(&HOSTS, 60_000);
    let backups = cell.disks.clone();
    cell.run_ms(30_000);
    restore(&mut cell, &backups);
    cell.far_from_the_bucket.clear();
    assert_is_exposed(&mut cell, id);
}
