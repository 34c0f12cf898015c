//! A cell that remembers so many idempotency keys that handling them all at once would stall a host.

use crate::cell::{Cell, Disk};
use ironfield_core_host::{Call, CallId, Input, Refusal, Reply};
use ironfield_protocol::{Digest, MatchId, NodeId};

const HOSTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// These take 2.6 MB.
const KEYS: u32 = 30_000;

fn id(number: u32) -> MatchId {
    MatchId(u128::from(number).to_le_bytes())
}

fn key(number: u32) -> Digest {
    Digest::of(&number.to_le_bytes())
}

fn claim(number: u32, candidate: MatchId) -> Call {
    Call::Claim { key: key(number), request: key(!number), candidate }
}

fn leader(cell: &mut Cell) -> NodeId {
    HOSTS.into_iter().find(|&host| cell.call(host, claim(0, id(0))).is_ok()).expect("no leader")
}

fn cell_with_many_keys() -> Cell {
    let mut cell = Cell::new(3);
    let leader = leader(&mut cell);
    for first in (0..KEYS).step_by(250) {
        let numbers = first..first + 250;
        numbers.clone().for_each(|n| cell.give(leader, Input::Call(CallId(0), claim(n, id(n)))));
        numbers.for_each(|n| assert_eq!(cell.next_reply(), Ok(Reply::Id(id(n)))));
        cell.run_ms(200);
    }
    cell.run_ms(10_000);
    cell
}

fn assert_keys_are_kept(cell: &mut Cell) {
    let leader = leader(cell);
    for n in (0..KEYS).step_by(97) {
        assert_eq!(cell.call(leader, claim(n, id(KEYS))), Ok(Reply::Id(id(n))));
    }
    let reuse = Call::Claim { key: key(1), request: key(1), candidate: id(KEYS) };
    assert_eq!(cell.call(leader, reuse), Err(Refusal::KeyReused));
}

#[test]
fn no_batch_holds_them_all_and_the_log_is_still_trimmed() {
    let mut cell = cell_with_many_keys();
    for _ in 0..30 {
        cell.run_ms(1000);
        let sizes = || cell.disks[&HOSTS[0]].batches.iter().map(|(_, bytes)| bytes.len());
        assert!(sizes().max() < Some(1 << 20), "a batch has {:?} bytes", sizes().max());
        assert!(sizes().sum::<usize>() < 12 << 20);
    }
}

#[test]
fn they_outlive_a_power_cut_at_any_point_of_their_renewal() {
    let mut cell = cell_with_many_keys();
    for round in 0..8 {
        HOSTS.into_iter().for_each(|host| cell.start(host));
        cell.run_ms(6000 + 370 * round);
    }
    assert_keys_are_kept(&mut cell);
}

#[test]
fn a_blank_host_copies_them_a_part_at_a_time() {
    cov_mark::check!(log_copied_in_several_parts);
    let mut cell = cell_with_many_keys();
    for host in HOSTS {
        cell.disks.insert(host, Disk::default());
        cell.start(host);
        cell.run_ms(8000);
    }
    assert_keys_are_kept(&mut cell);
}

fn lose_records_of_key(cell: &mut Cell, host: NodeId, number: u32) {
    let disk = cell.disks.get_mut(&host).unwrap();
    for (_, bytes) in &mut disk.batches {
        let mut kept = Vec::new();
        let records = ironfield_protocol::frame::each(bytes).flatten();
        for record in records.filter(|it| !it.windows(32).any(|it| it == key(number).0)) {
            ironfield_protocol::frame::put_bytes(&mut kept, record);
        }
        *bytes = kept;
    }
}

#[test]
fn they_are_put_together_when_each_disk_has_lost_another_tablet() {
    let mut cell = cell_with_many_keys();
    for host in HOSTS {
        cell.stop(host);
        lose_records_of_key(&mut cell, host, host.0 * KEYS / 4);
    }
    HOSTS.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(20_000);
    assert_keys_are_kept(&mut cell);
}

#[test]
fn what_a_damaged_disk_has_left_of_them_is_written_out_again() {
    let mut cell = cell_with_many_keys();
    HOSTS.into_iter().for_each(|host| cell.stop(host));
    for host in HOSTS {
        lose_records_of_key(&mut cell, host, host.0 * KEYS / 4);
        cell.start(host);
        cell.run_ms(1000);
        cell.stop(host);
        // A start gives the earlier runs' batches the number 0.
        cell.disks.get_mut(&host).unwrap().batches.retain(|(number, _)| *number > 0);
    }
    HOSTS.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(20_000);
    assert_keys_are_kept(&mut cell);
}

#[test]
fn those_that_one_disk_has_lost_come_back_from_the_others() {
    let mut cell = cell_with_many_keys();
    for host in HOSTS {
        lose_records_of_key(&mut cell, host, 97);
        cell.start(host);
        cell.run_ms(8000);
    }
    assert_keys_are_kept(&mut cell);
}

#[test]
fn a_released_match_whose_id_has_moved_into_a_tablet_is_still_known_after_a_power_cut() {
    cov_mark::check!(rows_moved_into_a_tablet);
    let mut cell = Cell::configured(3, |it| (it.linger, it.tablet_rows_min) = (crate::ms(0), 1));
    let (id, [leader, ..]) = cell.play();
    cell.call(leader, Call::End(id)).unwrap();
    cell.run_ms(15_000);
    HOSTS.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(5000);
    assert_eq!(cell.call(cell.raft_leaders(id)[0], Call::Inspect(id)), Err(Refusal::Archived));
}
