//! A cell's store remembers how far each disk had come, when every host has forgotten.

use crate::cell::{Cell, Disk, create_call};
use crate::sealing::seal;
use ironfield_core_host::{Call, Config, Order, RecordWait, Refusal, Reply};
use ironfield_protocol::format::Format;
use ironfield_protocol::{Digest, MatchId, NodeId, PassGeneration, Seat};
use std::collections::BTreeMap;
use std::time::Duration;

pub const HOSTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// A cell whose store is in no backup.
pub fn with_a_store(hosts: u32, configure: fn(&mut Config)) -> Cell {
    let mut cell = Cell::default();
    (cell.configure, cell.has_a_separate_store) = (Some(configure), true);
    cell.disks.extend((1..=hosts).map(|id| (NodeId(id), Disk::default())));
    (1..=hosts).for_each(|id| cell.start(NodeId(id)));
    cell.run_ms(1000);
    cell
}

pub fn playing() -> (Cell, MatchId) {
    let mut cell = with_a_store(3, |_| {});
    let (id, _) = cell.play();
    cell.run_ms(5000);
    (cell, id)
}

/// A match that has gone on for three seconds since a backup of every disk.
pub fn backed_up() -> (Cell, MatchId, BTreeMap<NodeId, Disk>) {
    let (mut cell, id) = playing();
    let backups = cell.disks.clone();
    cell.run_ms(3000);
    (cell, id, backups)
}

pub fn reboot(cell: &mut Cell) {
    HOSTS.into_iter().for_each(|host| cell.start(host));
}

/// Reboots every machine on its backup. No player returns.
pub fn restore(cell: &mut Cell, backups: &BTreeMap<NodeId, Disk>) {
    (cell.disks, cell.players_stay_away) = (backups.clone(), true);
    reboot(cell);
}

/// The group must wait for an operator, and never have let an edge in.
#[track_caller]
pub fn assert_is_exposed(cell: &mut Cell, id: MatchId) {
    let opened = cell.heads.len();
    cell.run_ms(12_000);
    assert_eq!(cell.heads.len(), opened, "a match is served from backups");
    let mut views = HOSTS.iter().flat_map(|&host| cell.overview(host).groups);
    assert!(views.any(|view| view.id == id.group() && view.log_lost));
}

#[track_caller]
pub fn assert_plays_within(cell: &mut Cell, ms: u32) {
    let before = cell.turns.len();
    cell.run_ms(ms);
    assert!(cell.turns.len() > before + 5 && cell.cut_offs.is_empty(), "the match stands still");
}

#[test]
fn backups_of_every_disk_stop_their_group_though_no_player_returns() {
    let (mut cell, id, backups) = backed_up();
    for _the_same_backups_again in 0..2 {
        restore(&mut cell, &backups);
        assert_is_exposed(&mut cell, id);
    }
    cell.far_from_the_bucket = HOSTS.into();
    reboot(&mut cell);
    let opened = cell.heads.len();
    cell.run_ms(12_000);
    assert_eq!(cell.heads.len(), opened, "a match is served from backups");
    cell.far_from_the_bucket.clear();
    assert_is_exposed(&mut cell, id);
    assert!(seal(&mut cell, &HOSTS, id) > 0);
}

#[test]
fn backups_from_many_reboots_ago_are_exposed() {
    let (mut cell, id, backups) = backed_up();
    for _ in 0..12 {
        reboot(&mut cell);
        assert_plays_within(&mut cell, 3000);
    }
    restore(&mut cell, &backups);
    assert_is_exposed(&mut cell, id);
}

#[test]
fn backups_revive_no_pass_of_a_lobby_in_which_nothing_else_has_happened() {
    let mut cell = with_a_store(3, |_| {});
    let Ok(Reply::Id(id)) = cell.call(HOSTS[0], Call::Allocate) else { panic!("no id") };
    cell.call(HOSTS[0], create_call(id, Default::default())).unwrap();
    cell.watch(id, HOSTS[0]);
    cell.run_ms(5000);
    let (backups, seat, generation) = (cell.disks.clone(), Seat(0), PassGeneration(1));
    let reissue = Order::Reissue { seat, generation, player: None, token: 1 };
    cell.call(HOSTS[0], Call::Officiate(id, reissue)).unwrap();
    cell.run_ms(2200);
    restore(&mut cell, &backups);
    assert_is_exposed(&mut cell, id);
}

#[test]
fn a_match_that_was_made_after_the_backups_is_not_denied() {
    let (mut cell, _, backups) = backed_up();
    let Ok(Reply::Id(id)) = cell.call(HOSTS[0], Call::Allocate) else { panic!("no id") };
    cell.call(HOSTS[0], create_call(id, Default::default())).unwrap();
    cell.run_ms(2200);
    restore(&mut cell, &backups);
    cell.idle_s(300);
    assert_eq!(cell.call(HOSTS[0], Call::Inspect(id)), Err(Refusal::LogLost(id.group())));
}

#[test]
fn a_power_cut_at_any_moment_accuses_no_disk() {
    cov_mark::check_count!(witness_showed_that_the_disk_is_old, 0);
    let (mut cell, _) = playing();
    for step in 0..12 {
        // What the hosts write from now on is never synced, and the power cut takes it.
        cell.full_disks = HOSTS.into();
        cell.run_ms(230 * step);
        cell.full_disks.clear();
        reboot(&mut cell);
        assert_plays_within(&mut cell, 3000);
    }
    assert_eq!(cell.age_records.len(), 3);
}

#[test]
fn what_a_killed_run_had_not_synced_is_not_recorded_by_the_next() {
    let (mut cell, _) = playing();
    cell.slow_disks.insert(HOSTS[2], Duration::from_secs(60));
    cell.run_ms(3000);
    let recorded = cell.age_records[&HOSTS[2]].clone();
    cell.restart(HOSTS[2]);
    cell.run_ms(5000);
    assert_eq!(cell.age_records[&HOSTS[2]], recorded);
}

#[test]
fn one_backup_or_one_wiped_disk_in_a_power_cut_stops_nothing() {
    for is_wiped in [false, true] {
        let (mut cell, _, backups) = backed_up();
        let disk = if is_wiped { Disk::default() } else { backups[&HOSTS[0]].clone() };
        cell.disks.insert(HOSTS[0], disk);
        for _and_another_power_cut in 0..2 {
            reboot(&mut cell);
            assert_plays_within(&mut cell, 4000);
        }
    }
}

#[test]
fn a_bucket_that_has_been_down_since_a_restart_delays_no_new_group() {
    let mut cell = with_a_store(3, |it| it.rooms_per_group = 1);
    cell.play();
    cell.far_from_the_bucket = HOSTS.into();
    for host in HOSTS {
        cell.restart(host);
        cell.run_ms(3000);
    }
    let began = cell.now;
    let id = create(&mut cell);
    cell.run_ms(500);
    assert!(cell.now - began < Duration::from_secs(1));
    assert_eq!(HOSTS.map(|host| cell.hold_from(host, id)), [Some(0); 3]);
}

#[test]
fn a_new_cell_does_not_wait_for_its_bucket() {
    let mut cell = Cell::default();
    cell.far_from_the_bucket = HOSTS.into();
    cell.disks = HOSTS.map(|host| (host, Disk::default())).into();
    reboot(&mut cell);
    cell.run_ms(1000);
    cell.play();
    assert!(cell.turns.len() > 5 && cell.now.as_nanos() < 3_000_000_000);
}

#[test]
fn backups_are_exposed_in_whatever_order_their_hosts_reach_the_bucket() {
    for first in 0..3 {
        let (mut cell, id, backups) = backed_up();
        let opened = cell.heads.len();
        cell.far_from_the_bucket = HOSTS.into();
        restore(&mut cell, &backups);
        for at in first..first + 3 {
            cell.far_from_the_bucket.remove(&HOSTS[at % 3]);
            cell.run_ms(1900);
        }
        assert_eq!(cell.heads.len(), opened, "a match is served from backups");
        assert_is_exposed(&mut cell, id);
    }
}

/// The third host is sound, and was left behind when the backups were made.
#[test]
fn a_host_that_the_others_have_answered_still_waits_for_its_own_record() {
    let (mut cell, id) = playing();
    let mut backups = cell.disks.clone();
    cell.stop(HOSTS[2]);
    cell.run_ms(3000);
    backups.insert(HOSTS[2], cell.disks[&HOSTS[2]].clone());
    cell.far_from_the_bucket = [HOSTS[1]].into();
    restore(&mut cell, &backups);
    cell.run_ms(1500);
    assert_eq!(cell.hold_from(HOSTS[1], id), None, "a backup takes part");
    cell.far_from_the_bucket.clear();
    assert_is_exposed(&mut cell, id);
}

/// A move of the archive, or a copy by hand, can leave any of these.
#[test]
fn a_record_that_is_missing_stale_damaged_or_anothers_accuses_no_disk() {
    cov_mark::check_count!(witness_showed_that_the_disk_is_old, 0);
    let mut other = with_a_store(3, |it| it.seed += 77);
    other.play();
    other.run_ms(60_000);
    let (mut cell, _) = playing();
    let stale = cell.age_records.clone();
    let swapped = HOSTS.map(|host| (host, stale[&NodeId(host.0 % 3 + 1)].clone())).into();
    let mut damaged = stale.clone();
    for bytes in damaged.values_mut() {
        // This is the last byte of the age.
        *bytes.iter_mut().nth_back(size_of::<ironfield_protocol::Digest>()).unwrap() = 127;
    }
    let unreadable = [damaged, swapped, other.age_records].map(|it| (it, true));
    for (records, needs_order) in
        unreadable.into_iter().chain([(BTreeMap::new(), false), (stale, false)])
    {
        cell.age_records = records.clone();
        reboot(&mut cell);
        if needs_order {
            cell.run_ms(3000);
            assert_eq!(cell.overview(HOSTS[0]).record_wait, Some(RecordWait::Overdue));
            cell.store_mark += 1;
        }
        assert_plays_within(&mut cell, if needs_order { 9000 } else { 3000 });
        assert!(HOSTS.iter().all(|host| cell.age_records.get(host) != records.get(host)));
    }
}

#[test]
fn a_record_that_cannot_be_read_lets_no_backup_pass_and_is_not_replaced() {
    let damage = |it: &mut Vec<u8>| it[9] ^= 1;
    let make_newer = |it: &mut Vec<u8>| {
        it.truncate(it.len() - size_of::<Digest>());
        it[0] = Format::NEWEST.0 + 1;
        it.extend(Digest::of(it).0);
    };
    for spoil in [damage, make_newer] {
        let (mut cell, id, backups) = backed_up();
        cell.age_records.values_mut().for_each(spoil);
        let records = cell.age_records.clone();
        restore(&mut cell, &backups);
        assert_is_exposed(&mut cell, id);
        assert_eq!(cell.age_records, records);
    }
}

/// Machines may go back to images that have the build of format 3 on them.
#[test]
fn a_cell_of_the_newest_format_writes_records_that_a_build_of_format_3_reads() {
    let (cell, _) = playing();
    assert_eq!(HOSTS.map(|host| cell.age_records[&host][0]), [3; 3]);
}

#[test]
fn a_record_that_lands_late_hides_no_later_one() {
    let (mut cell, id) = playing();
    let (backups, records) = (cell.disks.clone(), cell.age_records.clone());
    cell.run_ms(3000);
    cell.late_records = records.into_iter().map(|(host, it)| (host, (it.clone(), it))).collect();
    restore(&mut cell, &backups);
    assert_is_exposed(&mut cell, id);
}

#[test]
fn a_host_makes_one_request_in_two_seconds_at_most() {
    let (mut cell, _) = playing();
    let before = cell.witness_requests;
    cell.run_ms(20_000);
    assert!((24..=30).contains(&(cell.witness_requests - before)));
}

pub fn create(cell: &mut Cell) -> MatchId {
    let Ok(Reply::Id(id)) = cell.call(HOSTS[0], Call::Allocate) else { panic!("no id") };
    cell.call(HOSTS[0], create_call(id, Default::default())).unwrap();
    id
}

#[test]
fn the_original_disks_play_on_after_a_trial_of_backups_on_which_a_match_was_made() {
    let (mut cell, id, backups) = backed_up();
    let originals = cell.disks.clone();
    restore(&mut cell, &backups);
    assert_is_exposed(&mut cell, id);
    let on_backups = create(&mut cell);
    cell.run_ms(5000);
    (cell.disks, cell.players_stay_away) = (originals, false);
    reboot(&mut cell);
    assert_plays_within(&mut cell, 4000);
    let answer = cell.call(HOSTS[0], Call::Inspect(on_backups));
    assert_eq!(answer, Err(Refusal::NoTrace(on_backups.group())));
}

#[test]
fn backups_are_exposed_though_another_group_has_stood_still_since_before_they_were_made() {
    let (mut cell, standing, backups) = backed_up();
    restore(&mut cell, &backups);
    assert_is_exposed(&mut cell, standing);
    let id = create(&mut cell);
    cell.watch(id, HOSTS[0]);
    cell.run_ms(5000);
    reboot(&mut cell);
    cell.run_ms(5000);
    assert_eq!(cell.raft_leaders(id).len(), 1, "a power cut has stopped the group");
    let backups = cell.disks.clone();
    cell.run_ms(10_000);
    restore(&mut cell, &backups);
    assert_is_exposed(&mut cell, id);
}

/// The operator tries backups from before and after the first restore, and a match is made on each.
#[test]
fn the_true_disks_play_on_after_trials_of_backups_though_another_group_stands_still() {
    for trials in [&[0][..], &[1], &[1, 0, 1]] {
        let (mut cell, standing, first) = backed_up();
        restore(&mut cell, &first);
        assert_is_exposed(&mut cell, standing);
        let id = create(&mut cell);
        cell.watch(id, HOSTS[0]);
        cell.run_ms(5000);
        let backups = [(first, standing), (cell.disks.clone(), id)];
        create(&mut cell);
        cell.run_ms(5000);
        let originals = cell.disks.clone();
        for &trial in trials {
            restore(&mut cell, &backups[trial].0);
            assert_is_exposed(&mut cell, backups[trial].1);
            create(&mut cell);
            cell.run_ms(5000);
        }
        restore(&mut cell, &originals);
        cell.run_ms(5000);
        assert_eq!(cell.raft_leaders(id).len(), 1, "the true disks are accused");
        create(&mut cell);
        cell.run_ms(5000);
        restore(&mut cell, &originals);
        assert_is_exposed(&mut cell, id);
    }
}

#[test]
fn a_match_that_is_made_before_the_bucket_answers_does_not_hide_the_backups() {
    let (mut cell, id, backups) = backed_up();
    cell.far_from_the_bucket = HOSTS.into();
    restore(&mut cell, &backups);
    cell.run_ms(1000);
    create(&mut cell);
    cell.far_from_the_bucket.clear();
    assert_is_exposed(&mut cell, id);
}

/// The backups start beside a new store, and the cell later moves back to the former one.
#[test]
fn a_record_that_is_read_once_every_group_has_gone_on_stops_none_and_is_replaced() {
    for has_a_power_cut in [false, true] {
        let (mut cell, _, backups) = backed_up();
        for _ in 0..3 {
            reboot(&mut cell);
            assert_plays_within(&mut cell, 3000);
        }
        let lost = std::mem::take(&mut cell.age_records);
        restore(&mut cell, &backups);
        cell.run_ms(9000);
        let id = create(&mut cell);
        cell.age_records = lost.clone();
        let start = if has_a_power_cut { Cell::start } else { Cell::restart };
        HOSTS.into_iter().for_each(|host| start(&mut cell, host));
        cell.run_ms(9000);
        assert_eq!(cell.raft_leaders(id).len(), 1, "a match that has lost nothing stands still");
        assert!(HOSTS.iter().all(|host| cell.age_records[host] != lost[host]));
    }
}
