//! The rules that we add to Raft, one at a time. Many are a second line of defence, which a whole
//! cell would not miss until the first had failed too.

use crate::cell::status::Status;
use crate::group::command::Command;
use crate::raft::consensus::rig::{GROUP, Rig, at, entries, log, message};
use crate::raft::members::Change;
use crate::raft::position::NUMBER_MAX;
use crate::wire::{Kind, RaftMessage};
use ironfield_protocol::NodeId;
use std::time::Duration;

fn heartbeat(term: u64, commit: u64) -> RaftMessage {
    RaftMessage { commit: at(0, commit), ..message(Kind::Heartbeat, term, at(0, 0)) }
}

fn saved_up_to(index: u64) -> RaftMessage {
    message(Kind::Appended, 2, at(0, index))
}

fn propose(rig: &mut Rig) -> u64 {
    let index = rig.consensus.propose(&Command::Barrier, &rig.cx).unwrap();
    rig.settle();
    index
}

#[test]
fn a_heartbeat_commits_only_entries_that_are_sure_to_match_the_leaders() {
    let mut rig = Rig::follower(2, &[2, 2]);
    rig.hear(1, heartbeat(3, 3));
    assert_eq!(rig.consensus.committed(), 1, "the leader of term 3 may have other entries");

    let mut rig = Rig::follower(2, &[2, 3]);
    rig.hear(1, heartbeat(3, 9));
    assert_eq!(rig.consensus.committed(), 3);
}

#[test]
fn a_peers_word_commits_only_the_very_entry_that_it_names() {
    let mut rig = Rig::follower(2, &[2, 2]);
    for (named, committed) in [(at(3, 3), 1), (at(2, 4), 1), (at(2, 3), 3)] {
        rig.consensus.learn_commit(named);
        rig.settle();
        assert_eq!(rig.consensus.committed(), committed);
    }
}

#[test]
fn votes_and_acknowledgements_wait_for_the_disk_and_answers_to_heartbeats_do_not() {
    let mut rig = Rig::follower(2, &[]);
    rig.disk_is_stalled = true;
    rig.hear(1, message(Kind::AskVote, 2, at(1, 1)));
    rig.hear(1, RaftMessage { entries: entries(2, &[2]), ..message(Kind::Append, 2, at(1, 1)) });
    rig.hear(1, heartbeat(2, 1));
    let kinds = [Kind::Vote, Kind::Appended, Kind::HeartbeatHeard];
    assert_eq!(kinds.map(|kind| rig.take(kind).len()), [0, 0, 1]);

    rig.disk_is_stalled = false;
    rig.settle();
    assert_eq!(kinds.map(|kind| rig.take(kind).len()), [1, 1, 0]);
}

#[test]
fn a_leader_counts_itself_towards_a_majority_only_once_its_own_disk_has_the_entry() {
    let mut rig = Rig::leader();
    rig.disk_is_stalled = true;
    let index = propose(&mut rig);
    rig.hear(2, saved_up_to(index));
    assert!(rig.consensus.committed() < index);
    rig.hear(3, saved_up_to(index));
    assert_eq!(rig.consensus.committed(), index);
}

#[test]
fn what_a_follower_acknowledged_stops_counting_when_it_turns_out_to_have_lost_it() {
    for (still_holds, committed) in [(2, 2), (3, 3)] {
        let mut rig = Rig::leader();
        rig.disk_is_stalled = true;
        let index = propose(&mut rig);
        rig.hear(2, saved_up_to(index));
        rig.hear(2, RaftMessage { reject: Some(still_holds), ..saved_up_to(index + 1) });
        rig.hear(3, saved_up_to(index));
        assert_eq!(rig.consensus.committed(), committed);
    }
}

#[test]
fn impossible_messages_change_nothing() {
    let gap = RaftMessage { entries: entries(3, &[2]), ..message(Kind::Append, 2, at(1, 1)) };
    let far = message(Kind::AskVote, 2, at(1, NUMBER_MAX + 1));
    let messages = [heartbeat(0, 1), heartbeat(NUMBER_MAX + 1, 1), gap, far].map(|m| (1, m));
    for (from, message) in messages.into_iter().chain([(2, heartbeat(2, 1))]) {
        let mut rig = Rig::follower(2, &[]);
        rig.hear(from, message);
        assert_eq!((rig.consensus.term(), rig.consensus.leader()), (1, None));
    }

    let mut rig = Rig::leader();
    rig.hear(2, saved_up_to(3));
    let index = propose(&mut rig);
    assert!(rig.consensus.committed() < index, "it was acknowledged before it existed");
}

#[test]
fn followers_stand_one_after_another_when_their_leader_falls_silent() {
    for (me, draining, stands_after) in [(2, false, 370), (3, false, 470), (2, true, 970)] {
        let mut rig = Rig::follower(me, &[]);
        rig.cx.draining = draining;
        rig.wait_ms(200);
        rig.hear(1, heartbeat(2, 1));
        rig.hear(5 - me, heartbeat(1, 1));
        assert_eq!(rig.ms_until(Kind::AskPreVote), Some(stands_after));
    }
}

#[test]
fn a_follower_stands_at_once_when_its_leaders_connection_closes() {
    for (closed, stands_after) in [(1, 1), (3, 370)] {
        let mut rig = Rig::follower(2, &[]);
        rig.hear(1, heartbeat(2, 1));
        rig.consensus.on_peer_lost(NodeId(closed), rig.cx.now);
        assert_eq!(rig.ms_until(Kind::AskPreVote), Some(stands_after));
        assert!((100..=150).contains(&rig.ms_until(Kind::AskPreVote).unwrap()));
    }
}

#[test]
fn a_follower_stands_at_once_if_the_first_to_stand_cannot_win() {
    for (askers_last, stands_after) in [(at(2, 2), 1), (at(2, 3), 120), (at(2, 4), 120)] {
        let mut rig = Rig::follower(2, &[2, 2]);
        rig.hear(1, heartbeat(2, 1));
        rig.wait_ms(250);
        rig.hear(3, message(Kind::AskPreVote, 3, askers_last));
        assert_eq!(rig.ms_until(Kind::AskPreVote), Some(stands_after));
    }
}

#[test]
fn of_two_that_ask_for_pre_votes_at_once_the_later_in_line_gives_way_but_only_once() {
    cov_mark::check!(pre_candidate_gave_way);
    let ask = || message(Kind::AskPreVote, 2, at(1, 1));
    for (me, rival, gives_way) in [(2, 3, false), (3, 2, true)] {
        let mut rig = Rig::follower(me, &[]);
        for goes_on in [!gives_way, true] {
            rig.ms_until(Kind::AskPreVote);
            rig.hear(rival, ask());
            rig.hear(rival, message(Kind::PreVote, 2, at(0, 0)));
            assert_eq!(rig.consensus.term() == 2, goes_on);
            if goes_on {
                break;
            }
        }
    }
}

#[test]
fn a_voter_gives_its_candidate_the_time_to_win_even_against_a_longer_log() {
    let mut rig = Rig::follower(3, &[]);
    rig.hear(2, message(Kind::AskVote, 2, at(1, 1)));
    for (wait, answers) in [(99, 0), (1, 1)] {
        rig.wait_ms(wait);
        rig.hear(1, message(Kind::AskPreVote, 3, at(1, 2)));
        assert_eq!(rig.take(Kind::PreVote).len(), answers);
    }
}

#[test]
fn a_leader_that_is_deposed_by_a_candidate_that_cannot_win_stands_again_at_once() {
    let mut rig = Rig::leader();
    propose(&mut rig);
    rig.hear(2, message(Kind::AskVote, 3, at(2, 2)));
    assert_eq!(rig.ms_until(Kind::AskPreVote), Some(1));
}

#[test]
fn nobody_helps_to_unseat_a_leader_that_was_heard_lately() {
    let ask = || message(Kind::AskPreVote, 3, at(2, 2));
    let mut rig = Rig::follower(2, &[]);
    rig.hear(1, heartbeat(2, 1));
    for (wait, answers) in [(249, 0), (1, 1)] {
        rig.wait_ms(wait);
        rig.hear(3, ask());
        assert_eq!(rig.take(Kind::PreVote).len(), answers);
    }

    let mut rig = Rig::leader();
    rig.hear(3, ask());
    assert!(rig.take(Kind::PreVote).is_empty());
}

#[test]
fn each_election_that_brings_no_leader_is_given_longer() {
    let mut rig = Rig::follower(1, &[]);
    for (term, given) in (2..).zip([370, 740, 1480, 2960, 3000, 3000]) {
        rig.hear(2, message(Kind::AskVote, term, at(1, 1)));
        let waited = rig.ms_until(Kind::AskPreVote).unwrap();
        assert!((given..given + 200).contains(&waited), "{waited} ms in term {term}");
    }
}

#[test]
fn a_candidate_whose_requests_still_wait_for_its_disk_does_not_stand_again() {
    let mut rig = Rig::follower(1, &[]);
    rig.ms_until(Kind::AskPreVote);
    rig.disk_is_stalled = true;
    rig.hear(2, message(Kind::PreVote, 2, at(0, 0)));
    rig.wait_ms(2000);
    rig.disk_is_stalled = false;
    rig.settle();
    assert_eq!((rig.take(Kind::AskVote).len(), rig.take(Kind::AskPreVote).len()), (2, 0));
}

#[test]
fn a_host_that_should_not_lead_ignores_a_handover() {
    for draining in [false, true] {
        let mut rig = Rig::follower(2, &[]);
        rig.cx.draining = draining;
        rig.hear(1, heartbeat(2, 1));
        rig.hear(1, message(Kind::TakeOver, 2, at(0, 0)));
        assert_eq!(rig.take(Kind::AskVote).is_empty(), draining);
        assert_eq!(rig.consensus.handed_over, !draining);
    }
}

#[test]
fn an_idle_leader_sends_heartbeats_and_steps_down_when_no_majority_answers() {
    let mut rig = Rig::leader();
    rig.ms_until(Kind::Heartbeat);
    for _ in 0..10 {
        assert_eq!(rig.ms_until(Kind::Heartbeat), Some(120));
        rig.hear(3, message(Kind::HeartbeatHeard, 2, at(0, 0)));
    }
    rig.wait_ms(599);
    assert!(rig.consensus.is_leader());
    rig.wait_ms(200);
    assert!(!rig.consensus.is_leader());
    assert_eq!(rig.consensus.propose(&Command::Barrier, &rig.cx), None);
}

#[test]
fn a_leader_hears_from_a_majority_only_while_one_has_just_answered() {
    let mut rig = Rig::leader();
    assert!(rig.consensus.hears_from_a_majority(&rig.cx));
    rig.wait_ms(299);
    assert!(!rig.consensus.hears_from_a_majority(&rig.cx));
    rig.hear(2, message(Kind::HeartbeatHeard, 1, at(0, 0)));
    assert!(!rig.consensus.hears_from_a_majority(&rig.cx), "that answer was to an earlier leader");
    rig.hear(2, saved_up_to(2));
    assert!(rig.consensus.hears_from_a_majority(&rig.cx));
    rig.cx.unsure_until = rig.cx.now + std::time::Duration::from_millis(1);
    assert!(!rig.consensus.hears_from_a_majority(&rig.cx), "this process has just stood still");
}

#[test]
fn a_follower_keeps_up_while_it_is_at_most_sixteen_entries_behind() {
    let mut rig = Rig::leader();
    for behind in 1..=17 {
        let index = propose(&mut rig);
        rig.hear(2, saved_up_to(index));
        let stragglers: Vec<_> = rig.consensus.stragglers(&rig.cx).collect();
        assert_eq!(stragglers, if behind > 16 { vec![NodeId(3)] } else { vec![] });
    }
}

#[test]
fn a_restarted_follower_is_probed_from_the_end_of_the_log_however_busy_the_leader_is() {
    let mut rig = Rig::leader();
    rig.consensus.forget_progress(NodeId(2));
    let index = propose(&mut rig);
    let probe = rig.take(Kind::Append).into_iter().find(|(to, _)| *to == 2).unwrap().1;
    assert_eq!(probe.at.index, index - 1);

    // The probe is lost. Nothing more goes to that follower until it answers a heartbeat.
    assert_eq!(rig.ms_until(Kind::Heartbeat), Some(1));
    assert_eq!(rig.ms_until(Kind::Heartbeat), Some(60));
}

#[test]
fn a_leader_that_stood_still_hears_its_followers_before_it_gives_them_up() {
    let mut rig = Rig::leader();
    rig.cx.now += Duration::from_secs(5);
    rig.cx.unsure_until = rig.cx.now + Duration::from_millis(150);
    rig.wait_ms(149);
    assert!(rig.consensus.is_leader());
    rig.wait_ms(1);
    assert!(!rig.consensus.is_leader());
}

#[test]
fn slow_peers_are_given_longer_to_answer_and_to_vote() {
    let slow = Status { sync_time: Duration::from_millis(200), ..Status::default() };
    let wait_beside_slow_peers = |rig: &mut Rig, ms| {
        for _ in 0..ms / 100 {
            (1..=3).for_each(|host| rig.cx.cell.on_status(rig.cx.now, NodeId(host), slow));
            rig.wait_ms(100);
        }
    };
    let mut rig = Rig::leader();
    wait_beside_slow_peers(&mut rig, 1100);
    assert!(rig.consensus.is_leader());
    wait_beside_slow_peers(&mut rig, 200);
    assert!(!rig.consensus.is_leader());

    let mut rig = Rig::follower(1, &[]);
    rig.hear(2, message(Kind::AskVote, 2, at(1, 1)));
    assert!(rig.consensus.deadline(&rig.cx) > rig.cx.now);
    wait_beside_slow_peers(&mut rig, 1100);
    assert!(rig.take(Kind::AskPreVote).is_empty());
    wait_beside_slow_peers(&mut rig, 700);
    assert!(!rig.take(Kind::AskPreVote).is_empty());
}

#[test]
fn each_acknowledgement_waits_for_its_own_batch_and_no_longer() {
    let mut rig = Rig::follower(2, &[]);
    rig.disk_is_stalled = true;
    let mut batches = Vec::new();
    for previous in [at(1, 1), at(2, 2)] {
        let entries = entries(previous.index + 1, &[2]);
        rig.hear(1, RaftMessage { entries, ..message(Kind::Append, 2, previous) });
        batches.push(rig.consensus.newest_batch);
    }
    for (batch, index) in batches.into_iter().zip(2..) {
        rig.cx.wal.on_logged(rig.cx.now, batch, &mut Vec::new());
        rig.settle();
        let acknowledged = rig.take(Kind::Appended).into_iter().map(|(_, answer)| answer.at.index);
        assert_eq!(acknowledged.collect::<Vec<_>>(), [index]);
    }
}

#[test]
fn a_replica_that_may_have_been_replaced_asks_a_leader_that_it_never_knew_as_a_voter() {
    cov_mark::check!(replica_asks_a_leader_that_it_knows_as_no_voter);
    for (leader, asked) in [(2, vec![]), (4, vec![4])] {
        let mut rig = Rig::follower(1, &[]);
        rig.cx.cell.note_leader(rig.cx.now, GROUP, 5, NodeId(leader));
        rig.ms_until(Kind::AskPreVote);
        assert_eq!(rig.strays, asked);
    }
}

#[test]
fn members_change_one_at_a_time() {
    let mut rig = Rig::leader();
    assert!(!rig.consensus.is_changing_members());
    for host in [4, 5] {
        rig.consensus.propose_change(Change::AddLearner(NodeId(host), Default::default()));
        rig.settle();
    }
    assert!(rig.consensus.is_changing_members());
    assert_eq!(rig.consensus.log().last().index, 3);
}

#[test]
fn a_groups_first_leader_was_not_elected_in_anybodys_place() {
    assert!(!Rig::leader().consensus.has_had_leader());
    assert!(Rig::follower(1, &[2, 3]).consensus.has_had_leader());
}

#[test]
fn a_copied_log_is_grafted_only_onto_entries_that_lead_to_its_checkpoint() {
    let copied = log(at(3, 4), &[3]);
    let grafted = copied.clone().grafted_onto(&log(at(1, 1), &[2, 3, 3, 3, 3]));
    assert_eq!((grafted.base(), grafted.image().entries), (at(1, 1), entries(2, &[2, 3, 3, 3])));

    // The first of these logs ends too early. The second reaches the checkpoint's index, but in
    // another term.
    for own in [&[2, 3][..], &[2, 2, 2]] {
        assert_eq!(copied.clone().grafted_onto(&log(at(1, 1), own)).image(), copied.image());
    }
}

/// A leader whose follower 3 has missed 200 entries of 10 KB, which follower 2 has saved.
fn leader_with_a_straggler() -> Rig {
    let mut rig = Rig::leader();
    for _ in 0..200 {
        let index = rig.consensus.propose(&Command::Records(&[0; 10_000], 0), &rig.cx).unwrap();
        rig.settle();
        rig.hear(2, saved_up_to(index));
    }
    rig.take(Kind::Append);
    rig
}

/// Plays follower 3, and follower 2 if it is alive, until follower 3 has the whole log. Returns how
/// many entries it was sent in each millisecond.
fn catch_up(rig: &mut Rig, is_other_alive: bool) -> Vec<usize> {
    let (mut last, mut sent) = (2, Vec::new());
    while last < rig.consensus.committed() {
        assert!(sent.len() < 10_000, "it is still at entry {last}");
        rig.wait_ms(1);
        let appends = rig.take(Kind::Append);
        sent.push(appends.iter().map(|(_, append)| append.entries.len()).sum());
        for (to, _) in
            rig.take(Kind::Heartbeat).into_iter().filter(|it| it.0 == 3 || is_other_alive)
        {
            rig.hear(to, message(Kind::HeartbeatHeard, 2, at(0, 0)));
        }
        for (_, append) in appends {
            if append.at.index > last {
                rig.hear(3, RaftMessage { reject: Some(last), ..saved_up_to(append.at.index) });
            } else {
                last = last.max(append.at.index + append.entries.len() as u64);
                rig.hear(3, saved_up_to(last));
            }
        }
    }
    sent
}

#[test]
fn a_follower_that_is_far_behind_is_sent_old_entries_a_few_at_a_time() {
    let sent = catch_up(&mut leader_with_a_straggler(), true);
    let most_in_100_ms = sent.windows(100).map(|span| span.iter().sum()).max();
    assert!(most_in_100_ms.unwrap_or(200) <= 60, "{most_in_100_ms:?}");
    assert!(sent.len() < 2000, "{}", sent.len());
}

/// Plays a group that saves 500 entries and 5 MB a second, and whose follower 3 answers 60 ms late.
#[test]
fn a_distant_follower_of_a_busy_group_catches_up_and_then_keeps_up() {
    let (mut rig, mut last) = (leader_with_a_straggler(), 2);
    let mut answers = std::collections::VecDeque::new();
    for ms in 0..6000 {
        if ms % 2 == 0 {
            let index = rig.consensus.propose(&Command::Records(&[0; 10_000], 0), &rig.cx).unwrap();
            rig.settle();
            rig.hear(2, saved_up_to(index));
        }
        rig.wait_ms(1);
        for _ in rig.take(Kind::Heartbeat).into_iter().filter(|it| it.0 == 3) {
            answers.push_back((ms + 60, message(Kind::HeartbeatHeard, 2, at(0, 0))));
        }
        for (_, append) in rig.take(Kind::Append).into_iter().filter(|it| it.0 == 3) {
            let answer = if append.at.index > last {
                RaftMessage { reject: Some(last), ..saved_up_to(append.at.index) }
            } else {
                last = last.max(append.at.index + append.entries.len() as u64);
                saved_up_to(last)
            };
            answers.push_back((ms + 60, answer));
        }
        while let Some((_, answer)) = answers.pop_front_if(|it| it.0 <= ms) {
            rig.hear(3, answer);
        }
        let behind = rig.consensus.committed() - last;
        assert!(ms < 5000 || rig.consensus.keeps_up(NodeId(3), rig.cx.now), "{behind} behind");
    }
}

#[test]
fn old_entries_wait_for_another_groups_unless_the_follower_is_needed_for_a_majority() {
    for is_other_alive in [true, false] {
        let mut rig = leader_with_a_straggler();
        let budget = rig.cx.catch_up.entry(NodeId(3)).or_default();
        budget.charge(rig.cx.now, 8 << 20);
        let ms = catch_up(&mut rig, is_other_alive).len();
        assert!(if is_other_alive { ms > 2000 } else { ms < 600 }, "{ms}");
    }
}

#[test]
fn a_replica_that_can_apply_nothing_takes_only_so_many_more_entries() {
    let mut rig = Rig::follower(2, &[2]);
    let append_a_mib = |rig: &mut Rig| {
        let last = rig.consensus.log().last();
        let mut entries = entries(last.index + 1, &[2]);
        entries[0].body = crate::raft::log::Body::Command(vec![1; 1 << 20].into());
        rig.hear(1, RaftMessage { entries, ..message(Kind::Append, 2, last) });
        rig.consensus.log().last() != last
    };
    rig.consensus.set_blocked(true);
    assert_eq!((0..20).filter(|_| append_a_mib(&mut rig)).count(), 16);
    rig.consensus.set_blocked(false);
    assert!(append_a_mib(&mut rig));
}
