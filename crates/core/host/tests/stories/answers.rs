//! Answers that a caller acts on for good are given only on fresh evidence.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, CallId, Input, Refusal, Reply};
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::upstream::{FeedId, ToHost};
use ironfield_protocol::{CellId, Digest, GroupId, MatchId, NodeId, Seat};

const ASK_AGAIN: Result<Reply, Refusal> = Err(Refusal::NotLeader { hint: None });

fn made_up_id(number: u64) -> MatchId {
    MatchId::new(CellId(0), GroupId([9; 6]), number)
}

/// The others may have founded the group since, and this host has no sign yet that it is missing
/// news.
#[test]
fn a_host_that_has_only_just_been_cut_off_denies_nothing() {
    let mut cell = Cell::new(4);
    cell.run_ms(5000);
    cell.cut_off.insert(NodeId(4));
    assert_eq!(cell.call(NodeId(4), Call::Inspect(made_up_id(1))), ASK_AGAIN);
}

#[test]
fn an_unknown_match_is_denied_only_when_every_host_has_answered_or_is_lost() {
    let mut cell = Cell::new(3);
    let inspect = |cell: &mut Cell| cell.call(NodeId(1), Call::Inspect(made_up_id(1)));
    assert_eq!(inspect(&mut cell), Err(Refusal::NoSuchMatch));
    cell.stop(NodeId(3));
    cell.run_ms(40_000);
    assert_eq!(inspect(&mut cell), ASK_AGAIN);
    cell.call(NodeId(1), Call::AcceptLoss(NodeId(3))).unwrap();
    assert_eq!(inspect(&mut cell), Err(Refusal::NoSuchMatch));
}

fn attach(cell: &mut Cell, host: NodeId, feed: FeedId) {
    cell.tell(
        host,
        &ToHost::Attach {
            feed,
            seat: Seat(0),
            conn: 1,
            epoch: None,
            generation: Default::default(),
            next_turn: None,
            login: None,
            link: None,
        },
    );
}

#[test]
fn a_leader_welcomes_a_player_only_once_a_majority_has_confirmed_that_it_leads() {
    let mut cell = Cell::new(3);
    let (_, [leader, ..]) = cell.play();
    attach(&mut cell, leader, FeedId(1));
    cell.run_ms(20);
    assert_eq!(cell.attached.len(), 1);

    cell.cut_off.insert(leader);
    attach(&mut cell, leader, FeedId(1));
    cell.run_ms(5000);
    assert_eq!(cell.attached.len(), 1);
}

#[test]
fn a_crowds_welcomes_share_their_entries() {
    let mut cell = Cell::new(3);
    let (_, [leader, ..]) = cell.play();
    let mut welcomed = std::collections::BTreeSet::new();
    for _ in 0..100 {
        attach(&mut cell, leader, FeedId(1));
        cell.run_ms(5);
        welcomed.insert(cell.attached.len());
    }
    cell.run_ms(50);
    assert!(cell.attached.len() == 100 && welcomed.len() < 25, "{welcomed:?}");
}

#[test]
fn a_leader_with_too_many_waiters_does_not_skip_the_confirmation() {
    cov_mark::check!(welcome_refused_for_lack_of_room);
    let mut cell = Cell::new(3);
    let (id, [leader, ..]) = cell.play();
    cell.cut_off.insert(leader);
    cell.run_ms(400);
    (0..20_000).for_each(|call| cell.give(leader, Input::Call(CallId(call), Call::Inspect(id))));
    attach(&mut cell, leader, FeedId(1));
    cell.run_ms(5000);
    assert_eq!(cell.attached.len(), 0);
}

#[test]
fn an_idempotency_key_lasts_for_an_hour_and_is_then_forgotten() {
    let mut cell = Cell::new(3);
    let (key, request) = (Digest::of(b"key"), Digest::of(b"body"));
    let claim = |cell: &mut Cell, number| {
        cell.call(NodeId(1), Call::Claim { key, request, candidate: made_up_id(number) })
    };
    assert_eq!(claim(&mut cell, 1), Ok(Reply::Id(made_up_id(1))));
    cell.idle_s(3599);
    assert_eq!(claim(&mut cell, 2), Ok(Reply::Id(made_up_id(1))));
    cell.idle_s(600);
    assert_eq!(claim(&mut cell, 3), Ok(Reply::Id(made_up_id(3))));
}

/// A cell may be closed once no host counts a match. This one's `Create` is its group's last entry.
#[test]
fn a_match_is_counted_from_a_restart_until_its_group_has_a_leader_again() {
    let mut cell = Cell::new(3);
    let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
    cell.call(NodeId(1), create_call(id, Default::default())).unwrap();
    let hosts = [1, 2, 3].map(NodeId);
    hosts.into_iter().for_each(|host| cell.restart(host));
    for host in hosts.into_iter().cycle().take(1000) {
        assert_eq!(cell.overview(host).groups.iter().map(|it| it.rooms).sum::<u32>(), 1);
    }
    assert_eq!(cell.raft_leaders(id).len(), 1);
}

fn peek(id: MatchId) -> Call {
    Call::Peek(Needs::met_by(Format(4)).unwrap(), id)
}

#[test]
fn a_peek_adds_no_entry_to_a_group_that_closes_turns() {
    let commits_with = |peeks: u64| {
        let mut cell = Cell::new(3);
        let (id, [leader, ..]) = cell.play();
        let before = cell.stats(leader).commits;
        for call in 0..20 {
            if call < peeks {
                cell.give(leader, Input::Call(CallId(call), peek(id)));
            }
            cell.run_ms(130);
        }
        (0..peeks).for_each(|_| assert!(matches!(cell.next_reply(), Ok(Reply::Status(_)))));
        cell.stats(leader).commits - before
    };
    assert_eq!(commits_with(20), commits_with(0));
}

#[test]
fn a_peek_is_answered_in_an_idle_group_but_not_by_a_leader_without_a_majority() {
    let mut cell = Cell::new(3);
    let (id, [leader, ..]) = cell.play();
    cell.call(leader, Call::End(id)).unwrap();
    cell.run_ms(2000);
    assert!(matches!(cell.call(leader, peek(id)), Ok(Reply::Status(_))));
    cell.cut_off.insert(leader);
    assert!(matches!(cell.call(leader, peek(id)), Err(Refusal::NotLeader { .. })));
}
