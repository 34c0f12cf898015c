//! A segment is on no disk. These are known issues, and are expected to fail.

use crate::cell::Cell;
use ironfield_core_host::{Call, Input, Refusal, Reply};
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{MatchId, NodeId};

/// A running match whose first segment every host has found to be gone.
fn match_with_a_lost_segment() -> (Cell, MatchId, [NodeId; 3]) {
    let mut cell = Cell::new(3);
    let (id, hosts) = cell.play();
    cell.run_ms(20_000);
    let segments = cell.disks[&hosts[0]].segments.keys();
    let first = segments.copied().find(|it| it.group == id.group()).unwrap();
    for host in hosts {
        cell.disks.get_mut(&host).unwrap().segments.remove(&first).unwrap();
        cell.give(host, Input::SegmentDamaged(first));
    }
    cell.run_ms(30_000);
    (cell, id, hosts)
}

#[test]
#[should_panic(expected = "the order has been forgotten")]
fn the_accepted_loss_of_a_segment_outlasts_a_restart() {
    let (mut cell, id, hosts) = match_with_a_lost_segment();
    let accept = || Call::AcceptDamage(id.group());
    hosts.into_iter().for_each(|host| assert_eq!(cell.call(host, accept()), Ok(Reply::Done)));
    cell.restart(hosts[1]);
    cell.run_ms(30_000);
    let again = cell.call(hosts[1], accept());
    assert!(matches!(again, Err(Refusal::NoEffect(_))), "the order has been forgotten");
}

#[test]
#[should_panic(expected = "the edge is told only to ask again")]
fn a_joiner_who_needs_a_lost_segment_is_told_so() {
    let (mut cell, match_id, [leader, ..]) = match_with_a_lost_segment();
    let (feed, urgency) = (FeedId(1000), Urgency::Spectator);
    cell.tell(leader, &ToHost::Open { feed, match_id, from: None, urgency });
    cell.tell(leader, &ToHost::Fetch { feed, from: 0, urgency });
    cell.run_ms(1000);
    assert!(!cell.pages.iter().any(Vec::is_empty), "the edge is told only to ask again");
}
