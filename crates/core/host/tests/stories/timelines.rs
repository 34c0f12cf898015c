//! What a timeline makes of a freeze, of a report that comes twice, and of a seat that was empty.

use crate::cell::Cell;
use ironfield_core_host::timeline::data::Timeline;
use ironfield_core_host::{Call, Reply};
use ironfield_protocol::client::{Action, Stall};
use ironfield_protocol::line::{Endpoint, Sample, Transport};
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{CellId, MatchId, NodeId, Seat, StateHash};
use std::time::Duration;

const SEAT: Seat = Seat(0);

fn timeline(cell: &mut Cell, host: NodeId, id: MatchId) -> Timeline {
    let Ok(Reply::Timeline(copy)) = cell.call(host, Call::Timeline(id)) else {
        panic!("host {host} has no timeline")
    };
    copy.timeline
}

pub fn connect(cell: &mut Cell, leader: NodeId, conn: u64) {
    let attach = ToHost::Attach {
        feed: cell.feed(),
        seat: SEAT,
        conn,
        epoch: None,
        generation: Default::default(),
        next_turn: None,
        login: None,
        link: None,
    };
    cell.tell(leader, &attach);
}

#[test]
fn a_freeze_shows_at_every_replica_though_a_follower_is_elected_as_it_thaws() {
    for freeze_ms in [1200, 2500, 3500] {
        let mut cell = Cell::new(3);
        let (id, hosts @ [leader, b, c]) = cell.play();
        cell.stalled.extend([b, c]);
        let frozen = [b, c].map(|host| (host, cell.set_aside(host)));
        cell.run_ms(freeze_ms);

        // The followers read the leader's last entries, and it hears no answer until it is deposed.
        let deposed = cell.set_aside(leader);
        frozen.into_iter().for_each(|(host, twin)| cell.wake(host, twin));
        cell.release();
        cell.run_ms(600);
        assert_eq!(cell.raft_leaders(id).len(), 1);
        cell.wake(leader, deposed);
        cell.run_ms(5000);

        for host in hosts {
            let stalls = timeline(&mut cell, host, id).stalls;
            let longest_ms = stalls.iter().map(|it| it.len_ms()).max().unwrap_or(0);
            assert!(longest_ms.abs_diff(freeze_ms.into()) <= 600, "{freeze_ms} ms: {stalls:?}");
        }
    }
}

#[test]
fn a_leader_that_was_frozen_alone_adds_nothing_to_its_failover() {
    let mut cell = Cell::new(3);
    let (id, hosts @ [leader, ..]) = cell.play();
    let frozen = cell.set_aside(leader);
    cell.run_ms(5000);
    cell.wake(leader, frozen);
    cell.run_ms(8000);
    for host in hosts {
        let stalls = timeline(&mut cell, host, id).stalls;
        assert!(stalls.len() <= 1 && stalls.iter().all(|it| it.len_ms() < 600), "{stalls:?}");
    }
}

#[test]
fn a_stall_that_is_reported_twice_counts_once() {
    let mut cell = Cell::new(3);
    let (id, [leader, ..]) = cell.play();
    connect(&mut cell, leader, 1);
    for _ in 0..2 {
        let (feed, stall) = (cell.feed(), Stall { turn: 5, wait_ms: 400, ago_ms: 0 });
        let report = ToHost::Stall { feed, seat: SEAT, stall, left_late: false };
        cell.tell(leader, &report);
        cell.run_ms(30);
    }
    let seat = &timeline(&mut cell, leader, id).seats[0];
    assert_eq!(seat.stalls.len(), 1);
    assert_eq!(seat.spans.iter().map(|(_, span)| span.stalls).sum::<u16>(), 1);
}

#[test]
fn a_game_lags_by_its_own_silence_and_not_by_that_of_the_game_before_it() {
    let mut cell = Cell::new(3);
    let (id, [leader, ..]) = cell.play();
    let feed = cell.feed();
    let lag_after_a_sample = |cell: &mut Cell| {
        let endpoint = Endpoint { cell: CellId(0), edge: leader, transport: Transport::Udp };
        let sample = Sample { endpoint, round_trip_ms: 9, lost_per_mille: 0, lag_turns: 0 };
        let report = ToHost::Sample { feed, seat: SEAT, sample, wants_pings: false };
        cell.tell(leader, &report);
        let seat = &timeline(cell, leader, id).seats[0];
        seat.spans.iter().map(|(_, span)| span.lag_max_turns).max().unwrap()
    };
    connect(&mut cell, leader, 1);
    for action in [Action::Ready, Action::Report { turn: 0, hash: StateHash::default() }] {
        cell.tell(leader, &ToHost::Act { feed, seat: SEAT, action });
        cell.run_ms(300);
    }
    cell.tell(leader, &ToHost::Detach { feed, seat: SEAT, conn: 1, silent_ms: 0 });
    cell.run_ms(12_000);

    connect(&mut cell, leader, 2);
    assert_eq!(lag_after_a_sample(&mut cell), 0);
    cell.run_ms(12_000);
    assert!(lag_after_a_sample(&mut cell) > 80);
}

#[test]
fn a_rough_minute_outlives_the_restart_of_every_host_in_turn_and_then_expires() {
    let mut cell = Cell::new(3);
    let (_, hosts @ [leader, ..]) = cell.play();
    connect(&mut cell, leader, 1);
    let (feed, stall) = (cell.feed(), Stall { turn: 5, wait_ms: 400, ago_ms: 0 });
    cell.tell(leader, &ToHost::Stall { feed, seat: SEAT, stall, left_late: false });
    let rough = |cell: &mut Cell| {
        hosts.map(|host| cell.overview(host).group_minutes.iter().map(|it| it.1.rough).sum::<u64>())
    };
    cell.run_ms(2000);
    for host in hosts {
        cell.restart(host);
        cell.run_ms(5000);
    }
    assert_eq!(rough(&mut cell), [1; 3]);
    cell.idle_s(300);
    assert_eq!(rough(&mut cell), [0; 3]);
}

/// Removing a dead voter shrinks the majority, which commits the turns that the slowest follower lacks. A leader that
/// slept on those let its followers relay them first, and ended the room's stall late.
#[test]
fn a_leader_does_not_sleep_on_turns_that_a_change_of_replicas_has_committed() {
    let mut cell = Cell::new(4);
    let (id, hosts @ [leader, slow, dead]) = cell.play();
    let newcomer = (1..=4).map(NodeId).find(|host| !hosts.contains(host)).unwrap();
    cell.sync_time = Duration::from_millis(15);
    cell.stop(dead);
    cell.lags.insert(slow, Duration::from_millis(250));
    cell.call(leader, Call::GiveUp { host: dead, given_up: true }).unwrap();
    for _ in 0..100 {
        cell.ask_for_relay(newcomer, id, cell.turns.len());
        cell.run_ms(100);
    }
    assert!(!cell.possible_members(leader, id).contains(&dead) && cell.relayed.len() > 50);
    for (relayed_at, bytes) in &cell.relayed {
        let (sent_at, _) = cell.turns.iter().find(|it| it.1 == *bytes).unwrap();
        assert_eq!(*sent_at - *relayed_at, Duration::ZERO, "a follower had a turn first");
    }
}
