//! The format that a new cell uses, and a live match's move to a newer one.

use crate::cell::*;
use ironfield_core_host::{Call, Reply};
use ironfield_protocol::format::Format;
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{MatchId, NodeId, Seat};

/// The dead host has voted, and has not yet said that it has adopted the format.
#[test]
fn a_cell_uses_the_newest_format_though_a_host_died_as_it_was_founded() {
    let (mut cell, hosts) = (Cell::default(), [1, 2, 3, 4].map(NodeId));
    cell.disks.extend(hosts.map(|host| (host, Default::default())));
    hosts.iter().for_each(|&host| cell.start(host));
    cell.run_ms(50);
    cell.stop(hosts[3]);
    cell.run_ms(40_000);
    cell.play();
    assert!(hosts[..3].iter().all(|&host| cell.format(host) == Format::NEWEST));
}

/// A cell whose hosts all speak the newest format by now, and its match.
fn about_to_move() -> (Cell, MatchId) {
    let mut cell = Cell::configured(3, |config| config.format_max = Format::FLOOR);
    let (id, hosts) = cell.play();
    cell.configure = None;
    for host in hosts {
        cell.restart(host);
        cell.run_ms(1500);
    }
    (cell, id)
}

/// The leader has applied it by the rules of the former format, so the replicas must too.
#[test]
fn a_note_that_is_unwritten_when_the_format_changes_is_logged_in_the_former_one() {
    let (mut cell, id) = about_to_move();
    let has_moved = |_: &u32| {
        cell.run_ms(1);
        cell.raft_leaders(id).iter().any(|&leader| cell.format(leader) == Format::NEWEST)
    };
    let last_ms = (0..10_000).find(has_moved).unwrap();

    let (mut cell, id) = about_to_move();
    cell.run_ms(last_ms - 40);
    let leader = cell.raft_leaders(id)[0];
    cell.watch(id, leader);
    let (feed, seat, (epoch, generation, next_turn, link, login)) =
        (cell.feed(), Seat(0), Default::default());
    cell.tell(
        leader,
        &ToHost::Attach { feed, seat, conn: 7, epoch, generation, next_turn, link, login },
    );
    cell.run_ms(40);
    cov_mark::check!(notes_logged_in_the_former_format);
    let played = Some(0);
    cell.tell(leader, &ToHost::Outcome { feed, seat, outcome: b"won", is_early: false, played });
    // A note may wait for the next turn.
    cell.run_ms(150);
    cell.stop(leader);
    cell.run_ms(1000);
    let Ok(Reply::Status(status)) = cell.call(cell.raft_leaders(id)[0], Call::Inspect(id)) else {
        panic!("no status")
    };
    assert!(status.result.unwrap().seats[0].outcome.is_some());
}
