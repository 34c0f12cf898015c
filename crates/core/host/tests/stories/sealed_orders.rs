//! What a seal keeps of officials' orders, and whom it tells.

use crate::cell::{Cell, Disk, create_call};
use crate::sealing::seal;
use crate::unanimity::claim;
use ironfield_core_host::{Call, Order, Refusal, Reply};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::registration::Registration;
use ironfield_protocol::{MatchId, MatchSpec, NodeId, PassGeneration, Seat};

/// A lobby of Ann, Bob and Cat, and its replicas with the leader first. No turn follows an order there.
fn lobby() -> (Cell, MatchId, [NodeId; 3]) {
    let mut cell = Cell::new(3);
    let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { seats: 3, start_timeout_s: 600, ..MatchSpec::default() };
    let players = ["ann", "bob", "cat"].map(String::from).into();
    let registration = Registration { players, ..Registration::default() };
    let create = Call::Create { id, spec, label: String::new(), recorded: false, registration };
    let Ok(Reply::Status(status)) = cell.call(NodeId(1), create) else { panic!("no match") };
    cell.run_ms(2500);
    (cell, id, status.replicas.try_into().unwrap())
}

fn order(cell: &mut Cell, id: MatchId, order: Order) {
    cell.call(cell.raft_leaders(id)[0], Call::Officiate(id, order)).unwrap();
}

fn wipe(cell: &mut Cell, host: NodeId) {
    cell.disks.insert(host, Disk::default());
    cell.start(host);
}

fn cut_off(cell: &Cell, id: MatchId) -> &MatchStatus {
    &cell.cut_off_statuses[&(id, 0)]
}

fn removed(status: &MatchStatus) -> Vec<Seat> {
    let seats = (0..).map(Seat).zip(&status.result.as_ref().unwrap().seats);
    seats.filter(|(_, it)| it.removed).map(|(seat, _)| seat).collect()
}

#[test]
fn a_seal_keeps_the_orders_that_were_answered_just_before_two_disks_were_lost() {
    let (mut cell, id, [a, b, c]) = lobby();
    cell.cut_off.insert(b);
    let (generation, player) = (PassGeneration(1), Some("dan".into()));
    order(&mut cell, id, Order::Reissue { seat: Seat(0), generation, player, token: 1 });
    order(&mut cell, id, Order::Remove(Seat(1), PassGeneration(0)));
    cell.cut_off.clear();
    [a, b].into_iter().for_each(|host| wipe(&mut cell, host));
    cell.start(c);
    cell.run_ms(5000);
    cell.watch(id, c);
    assert_eq!(seal(&mut cell, &[c], id), 0);
    assert_eq!(removed(cut_off(&cell, id)), [Seat(1)]);
    let first = &cut_off(&cell, id).result.as_ref().unwrap().seats[0];
    assert_eq!((first.player.as_deref(), first.pass_generation), (Some("dan"), generation));
    assert_eq!(cell.seals, [0], "edges are not told to turn its clients away");
}

/// One disk is wiped, and another is a backup from before the removal. That one reaches the archive first.
#[test]
fn of_several_sealed_logs_the_one_with_the_removal_is_archived() {
    for behind in 1..3 {
        let (mut cell, id, hosts) = lobby();
        let backup = cell.disks[&hosts[behind]].clone();
        order(&mut cell, id, Order::Remove(Seat(1), PassGeneration(0)));
        cell.run_ms(2500);
        wipe(&mut cell, hosts[0]);
        cell.disks.insert(hosts[behind], backup);
        hosts[1..].iter().for_each(|&host| cell.start(host));
        cell.far_from_the_archive.insert(hosts[3 - behind]);
        cell.run_ms(5000);
        for host in [hosts[behind], hosts[3 - behind]] {
            _ = cell.call(host, Call::AcceptDamage(id.group()));
            cell.run_ms(300);
        }
        cell.run_ms(8000);
        cell.far_from_the_archive.clear();
        cell.idle_s(60);
        assert_eq!(removed(cut_off(&cell, id)), [Seat(1)], "host {behind} is behind");
    }
}

#[test]
fn a_seal_reaches_the_feed_once_whichever_host_can_write_and_however_often_they_restart() {
    let (mut cell, id, [a, b, c]) = lobby();
    [a, b].into_iter().for_each(|host| wipe(&mut cell, host));
    cell.run_ms(5000);
    cell.far_from_the_bucket = [a, b, c].into();
    cell.call(a, Call::AcceptDamage(id.group())).unwrap();
    cell.idle_s(30);
    [a, b, c].into_iter().for_each(|host| cell.start(host));
    cell.far_from_the_bucket.remove(&NodeId(3));
    cell.idle_s(30);
    assert_eq!(cell.seal_events, [id.group()]);
    cell.far_from_the_bucket.clear();
    [a, b, c].into_iter().for_each(|host| cell.start(host));
    cell.idle_s(30);
    assert_eq!(cell.seal_events, [id.group()]);
}

#[test]
fn a_group_that_is_given_up_without_a_trace_reaches_the_feed() {
    let (mut cell, [a, b, c]) = (Cell::new(3), [1, 2, 3].map(NodeId));
    cell.run_ms(3000);
    cell.stop(c);
    cell.run_ms(1000);
    let Ok(Reply::Id(id)) = cell.call(a, Call::Allocate) else { panic!("no id") };
    cell.call(a, create_call(id, MatchSpec::default())).unwrap();
    [a, b].into_iter().for_each(|host| wipe(&mut cell, host));
    cell.restart(c);
    cell.run_ms(8000);
    let keys = cell.overview(c).groups[0].id;
    assert!([a, b, c].iter().any(|&host| cell.call(host, Call::AcceptDamage(keys)).is_ok()));
    cell.run_ms(20_000);
    assert_eq!(cell.call(c, Call::Inspect(id)), Err(Refusal::NoTrace(id.group())));
    cell.call(c, Call::AcceptDamage(id.group())).unwrap();
    cell.idle_s(10);
    assert_eq!(cell.seal_events, [keys, id.group()]);
}

/// The known issue `seal-drops-the-last-turns`. The remaining disk is the same if no order was given.
#[test]
#[should_panic(expected = "an order that was answered is lost")]
fn a_seal_keeps_a_removal_that_only_the_lost_disks_had() {
    let (mut cell, id, [a, b, c]) = lobby();
    cell.stop(c);
    order(&mut cell, id, Order::Remove(Seat(1), PassGeneration(0)));
    [a, b].into_iter().for_each(|host| wipe(&mut cell, host));
    cell.start(c);
    cell.run_ms(5000);
    seal(&mut cell, &[c], id);
    assert_eq!(removed(cut_off(&cell, id)), [Seat(1)], "an order that was answered is lost");
}

/// The same known issue.
#[test]
#[should_panic(expected = "a retry makes a second match")]
fn a_seal_keeps_a_key_that_only_the_lost_disks_had() {
    let (mut cell, all @ [a, b, c]) = (Cell::new(3), [1, 2, 3].map(NodeId));
    let keys = cell.overview(c).groups[0].id;
    cell.stop(c);
    cell.run_ms(2000);
    let first = claim(&mut cell, &[a, b], 1).unwrap();
    [a, b].into_iter().for_each(|host| wipe(&mut cell, host));
    cell.start(c);
    cell.run_ms(5000);
    cell.call(c, Call::AcceptDamage(keys)).unwrap();
    cell.run_ms(10_000);
    assert_eq!(claim(&mut cell, &all, 2).unwrap(), first, "a retry makes a second match");
}
