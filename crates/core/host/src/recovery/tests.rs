//! What a wiped replica of host 1 makes of the answers of hosts 2 and 3.

use crate::cell::incarnation::Incarnation;
use crate::context::Context;
use crate::raft::consensus::rig::{self, GROUP, at, log};
use crate::raft::log::Log;
use crate::raft::position::Position;
use crate::recovery::answer::{Answer, Holding};
use crate::recovery::damage::{Damage, Extent};
use crate::recovery::transfers::TRANSFERS_MAX;
use crate::recovery::{Progress, Recovery, Step};
use ironfield_protocol::format::Format;
use ironfield_protocol::{GroupId, NodeId};
use std::time::Duration;

/// A host whose cell uses the newest format. In the first, a recovery may wait for that.
fn context(me: u32) -> Context {
    let mut cx = rig::context(me);
    cx.formats.advance_to(Format::NEWEST, &mut cx.wal, &mut cx.out);
    // Its record in the store has been read.
    cx.witness = Default::default();
    cx
}

/// The answer of a host that knows nothing, and is not the incarnation that was invited.
fn restarted() -> Answer {
    Answer { incarnation: Incarnation::default().successor(0), ..Answer::default() }
}

fn answer(recovery: &mut Recovery, from: u32, nonce: u64, log: &Log, cx: &mut Context) {
    let (term, last, members) = (log.hard_state.term, log.last(), log.possible_members());
    let holding = Some(Holding {
        term,
        last,
        committed_voters: members.voters.clone(),
        members,
        lineage: Default::default(),
        has_taken_part: true,
        is_active: true,
        is_saved: true,
        committed: Default::default(),
    });
    recovery.on_answer(NodeId(from), nonce, Answer { holding, ..restarted() });
    recovery.tick(cx);
}

fn source(recovery: &Recovery) -> Option<u32> {
    match recovery.step {
        Step::Transferring { source, .. } => Some(source.0),
        _ => None,
    }
}

/// A replica to which both hosts have described these logs.
fn queried(logs: [&Log; 2], cx: &mut Context) -> Box<Recovery> {
    let mut recovery = Recovery::new(GROUP, None, None, cx);
    let nonce = recovery.nonce;
    (2..).zip(logs).for_each(|(from, log)| answer(&mut recovery, from, nonce, log, cx));
    recovery
}

#[test]
fn the_log_with_the_newest_term_is_copied_though_another_is_longer() {
    let (newest, longest) = (log(Position::FOUNDING, &[2, 3]), log(Position::FOUNDING, &[2, 2, 2]));
    assert_eq!(source(&queried([&newest, &longest], &mut context(1))), Some(2));
    assert_eq!(source(&queried([&longest, &newest], &mut context(1))), Some(3));
}

#[test]
fn an_answer_to_an_earlier_query_does_not_count() {
    let (cx, held) = (&mut context(1), log(Position::FOUNDING, &[2]));
    let earlier = Recovery::new(GROUP, None, None, cx).nonce;
    let mut recovery = Recovery::new(GROUP, None, None, cx);
    let current = recovery.nonce;
    answer(&mut recovery, 2, current, &held, cx);
    answer(&mut recovery, 3, earlier, &held, cx);
    assert_eq!(*recovery.waiting_for(), [NodeId(3)].into());
}

#[test]
fn an_answer_stops_counting_when_its_host_has_a_later_incarnation() {
    let (cx, held) = (&mut context(1), log(Position::FOUNDING, &[2]));
    let mut recovery = Recovery::new(GROUP, None, None, cx);
    let nonce = recovery.nonce;
    answer(&mut recovery, 2, nonce, &held, cx);
    let later = restarted().incarnation.successor(0);
    cx.cell.register.incarnations.merge([(NodeId(2), later)]);
    answer(&mut recovery, 3, nonce, &held, cx);
    assert_eq!(*recovery.waiting_for(), [NodeId(2)].into());
}

#[test]
fn a_copied_log_is_taken_only_if_it_was_asked_for_and_is_as_good_as_was_promised() {
    let (promised, shorter) = (log(Position::FOUNDING, &[2, 2]), log(Position::FOUNDING, &[2]));
    for (copied, nonce_error, is_taken) in
        [(&promised, 0, true), (&promised, 1, false), (&shorter, 0, false)]
    {
        let cx = &mut context(1);
        let mut recovery = queried([&promised, &promised], cx);
        recovery.on_log_copy(recovery.nonce ^ nonce_error, copied.image(), cx);
        assert_eq!(matches!(recovery.tick(cx), Progress::Recovered(_)), is_taken);
    }
}

#[test]
fn a_replica_comes_back_in_the_highest_term_heard_of_with_its_vote_spent() {
    let (best, mut candidate) = (log(Position::FOUNDING, &[2, 2]), log(Position::FOUNDING, &[2]));
    candidate.hard_state.term = 7;
    let cx = &mut context(1);
    let mut recovery = queried([&best, &candidate], cx);
    recovery.on_log_copy(recovery.nonce, best.image(), cx);
    let Progress::Recovered(log) = recovery.tick(cx) else { panic!("it has all that it needs") };
    assert_eq!((log.last(), log.hard_state.term, log.hard_state.vote), (at(2, 3), 7, 1));
}

#[test]
fn a_replica_that_fell_behind_takes_a_copy_that_it_asked_for_on_an_earlier_occasion() {
    let (own, leaders) = (log(Position::FOUNDING, &[2]), log(Position::FOUNDING, &[2, 2]));
    let cx = &mut context(1);
    let earlier = Recovery::behind(GROUP, own.clone(), NodeId(2), cx).copy_nonce;
    let mut recovery = Recovery::behind(GROUP, own, NodeId(2), cx);
    recovery.on_log_copy(earlier, leaders.image(), cx);
    assert_eq!(recovery.log().map(Log::last), Some(leaders.last()));
}

/// Whether host 1, whose disk has lost an unknown part of the log, declares the log lost. Host 2
/// has an intact log in which host 4 is a learner, and host 4 reports the damage `learner`.
fn is_log_lost(host_3_has_the_log: bool, learner: Extent) -> bool {
    let (cx, mut held) = (&mut context(1), log(Position::FOUNDING, &[2, 2]));
    held.checkpoint.members.learners.push(NodeId(4));
    let extent = Extent { open_ended: true, ..Extent::of(&held) };
    let damage = Damage { extent, ..Damage::default() };
    let mut recovery = Recovery::new(GROUP, None, Some(damage), cx);
    let nonce = recovery.nonce;
    recovery.on_answer(NodeId(4), nonce, Answer { damage: Some(learner), ..restarted() });
    if host_3_has_the_log {
        // After a power cut it is not current, so it cannot vouch for the log by itself.
        let (term, last, members) = (held.hard_state.term, held.last(), held.possible_members());
        let holding = Some(Holding {
            term,
            last,
            committed_voters: members.voters.clone(),
            members,
            lineage: Default::default(),
            has_taken_part: false,
            is_active: false,
            is_saved: true,
            committed: Default::default(),
        });
        recovery.on_answer(NodeId(3), nonce, Answer { holding, ..restarted() });
    } else {
        recovery.on_answer(NodeId(3), nonce, restarted());
    }
    answer(&mut recovery, 2, nonce, &held, cx);
    // No disk has any further piece.
    (2..=4).for_each(|host| recovery.on_remains(NodeId(host), nonce, Default::default()));
    recovery.tick(cx);
    assert_ne!(recovery.repair().is_blocked(), source(&recovery).is_some());
    recovery.repair().is_blocked()
}

#[test]
fn a_learners_doubt_does_not_stop_a_group_whose_majority_has_intact_logs() {
    assert!(!is_log_lost(true, Extent::UNKNOWN));
}

#[test]
fn a_learners_doubt_counts_if_it_may_have_been_promoted_in_the_lost_part_of_the_log() {
    assert!(is_log_lost(false, Extent::UNKNOWN));
}

#[test]
fn a_learner_fetches_again_the_segments_that_are_left_from_an_earlier_stay() {
    for (me, is_learner) in [(1, false), (4, true)] {
        let (cx, mut held) = (&mut context(me), log(Position::FOUNDING, &[2]));
        held.checkpoint.members.learners.push(NodeId(4));
        held.checkpoint.segments.insert(Default::default(), Position::FOUNDING);
        cx.segments.on_stored(crate::SegmentId { group: GROUP, number: Default::default() });
        Recovery::new(GROUP, None, None, cx).adopt(held, cx);
        assert_eq!(cx.segments.is_fetching(GROUP, &cx.cell), is_learner);
    }
}

/// As many replicas as may transfer at once. Each has begun to gather pieces, because host 2 has
/// lost an entry that follows the log `intact`.
fn gathering(intact: &Log, cx: &mut Context) -> Vec<Recovery> {
    let damage = Some(Extent { last: at(2, intact.last().index + 1), ..Extent::of(intact) });
    let begin = |number| {
        let mut recovery = Recovery::new(GroupId([number; 6]), Some(intact.clone()), None, cx);
        recovery.on_answer(NodeId(2), recovery.nonce, Answer { damage, ..restarted() });
        recovery.on_answer(NodeId(3), recovery.nonce, restarted());
        recovery.tick(cx);
        *recovery
    };
    (2..).take(TRANSFERS_MAX).map(begin).collect()
}

#[test]
fn replicas_that_were_gathering_pieces_copy_the_log_that_a_peer_has_repaired_meanwhile() {
    let (cx, repaired) = (&mut context(1), log(Position::FOUNDING, &[2, 2]));
    for mut recovery in gathering(&log(Position::FOUNDING, &[2]), cx) {
        let nonce = recovery.nonce;
        answer(&mut recovery, 2, nonce, &repaired, cx);
        assert!(source(&recovery) == Some(2) && !recovery.waits_for_transfer());
    }
}

#[test]
fn replicas_that_lose_a_peer_while_gathering_pieces_hold_others_up_only_until_their_timeout() {
    let (cx, held) = (&mut context(1), log(Position::FOUNDING, &[2]));
    let mut stranded = gathering(&held, cx);
    let mut other = queried([&held, &held], cx);
    assert!(other.waits_for_transfer());

    cx.cell.register.incarnations.merge([(NodeId(2), restarted().incarnation.successor(0))]);
    cx.now += Duration::from_millis(500);
    cx.cell.on_status(cx.now, NodeId(3), Default::default());
    stranded.iter_mut().for_each(|recovery| _ = recovery.tick(cx));
    other.tick(cx);
    assert!(source(&other) == Some(3) && !other.waits_for_transfer());
}
