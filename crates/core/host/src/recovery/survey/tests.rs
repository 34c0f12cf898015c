//! Whose answers host 1 needs, in a cell of six whose group began on hosts 1 to 3.

use super::{Absence, Survey};
use crate::cell::incarnation::Incarnation;
use crate::raft::consensus::rig::at;
use crate::raft::members::{Change, Members};
use crate::raft::position::Position;
use crate::recovery::answer::{Answer, Holding, Tombstone};
use crate::recovery::caveats::Caveats;
use crate::recovery::damage::Extent;
use ironfield_protocol::NodeId;

const EVERY_HOST: [u32; 6] = [1, 2, 3, 4, 5, 6];
const MEMBERS: [u32; 3] = [1, 2, 3];
const NOBODY: [u32; 0] = [];

fn invited() -> Incarnation {
    Incarnation::default().successor(0)
}

fn founders() -> Members {
    Members::founders(MEMBERS.map(|host| (NodeId(host), invited())))
}

/// A host that has lost its disk.
fn wiped() -> Answer {
    Answer { incarnation: invited().successor(0), ..Answer::default() }
}

/// A host that was invited, and has not restarted or heard of the group since.
fn absent() -> Answer {
    Answer { incarnation: invited(), ..Answer::default() }
}

fn holder(has_taken_part: bool) -> Answer {
    let holding = Holding {
        term: 2,
        last: at(2, 10),
        members: founders(),
        committed_voters: founders().voters,
        lineage: Default::default(),
        has_taken_part,
        is_active: has_taken_part,
        is_saved: true,
        committed: Default::default(),
    };
    Answer { holding: Some(holding), ..wiped() }
}

fn current() -> Answer {
    holder(true)
}

fn rebooted() -> Answer {
    holder(false)
}

fn buried(at: Position, answer: Answer) -> Answer {
    Answer { tombstone: Some(Tombstone { at, term: 9 }), ..answer }
}

fn survey<const N: usize>(answers: [Answer; N]) -> Survey {
    Survey { me: NodeId(1), answers: (1..).map(NodeId).zip(answers).collect() }
}

fn needed<const N: usize>(answers: [Answer; N]) -> Vec<u32> {
    needed_beside(answers, [Absence::Unexplained; 6])
}

fn needed_beside<const N: usize>(answers: [Answer; N], absences: [Absence; 6]) -> Vec<u32> {
    let cell = EVERY_HOST.map(NodeId).into_iter().zip(absences);
    survey(answers).needed(cell).iter().map(|it| it.0).collect()
}

#[test]
fn an_entry_is_committed_if_a_majority_has_saved_it_in_its_own_term() {
    let committed_beside = |change: fn(&mut Holding)| {
        let [mut second, mut third] = [rebooted(), rebooted()];
        change(second.holding.as_mut().unwrap());
        let held = third.holding.as_mut().unwrap();
        (held.last, held.committed) = (at(2, 7), at(2, 3));
        survey([rebooted(), second, third]).committed_before_a_hold().unwrap().index
    };
    assert_eq!(committed_beside(|_| {}), 10);
    assert_eq!(committed_beside(|it| it.last = at(2, 9)), 9);
    assert_eq!(committed_beside(|it| it.term = 3), 7);
    assert_eq!(committed_beside(|it| it.is_saved = false), 7);
    assert_eq!(committed_beside(|it| it.committed_voters.push(NodeId(4))), 7);
    assert_eq!(committed_beside(|it| (it.term, it.committed) = (3, at(2, 8))), 8);
}

#[test]
fn an_entry_that_a_majority_has_saved_is_not_committed_until_a_commit_of_its_term_is_on_record() {
    let mut all = [rebooted(), rebooted(), rebooted()];
    all[1].holding.as_mut().unwrap().committed = at(1, 8);
    assert_eq!(survey(all).committed_before_a_hold(), Some(at(1, 8)));
}

#[test]
fn a_current_replica_needs_only_one_more_that_is_current() {
    assert_eq!(needed([current(), current()]), NOBODY);
    assert_eq!(needed([current(), rebooted()]), EVERY_HOST);
    assert_eq!(needed([current(), rebooted(), rebooted()]), EVERY_HOST);
}

#[test]
fn an_invitation_that_is_unused_makes_its_incarnation_current() {
    assert_eq!(needed([absent(), current()]), NOBODY);
    assert_eq!(needed([current(), absent()]), NOBODY);
    assert_eq!(needed([wiped(), current()]), EVERY_HOST);
    assert_eq!(needed([buried(at(2, 5), absent()), current()]), EVERY_HOST);
    assert_eq!(needed([buried(Position::default(), absent()), current()]), NOBODY, "abandoned");
}

#[test]
fn a_replica_that_may_have_forgotten_needs_a_learner_once_its_promotion_is_logged() {
    let mut leader = current();
    let held = leader.holding.as_mut().unwrap();
    held.last = at(2, 11);
    held.members.apply(held.last, &Change::AddLearner(NodeId(4), invited()));
    assert_eq!(needed([wiped(), leader.clone(), current()]), [1, 2, 3]);
    assert_eq!(needed([current(), leader.clone()]), NOBODY);
    let held = leader.holding.as_mut().unwrap();
    held.members.apply(held.last, &Change::Promote(NodeId(4), Default::default()));
    assert!(needed([wiped(), leader, current()]).contains(&4));
}

#[test]
fn after_a_power_cut_one_other_host_may_stay_away_if_nothing_seems_to_be_missing() {
    const ALL_BUT_ONE: [u32; 5] = [1, 2, 3, 4, 5];
    let with_two_more = |[a, b, c]: [Answer; 3]| needed([a, b, c, wiped(), wiped()]);
    assert_eq!(needed([rebooted(), rebooted(), rebooted(), wiped()]), EVERY_HOST);
    assert_eq!(with_two_more([rebooted(), rebooted(), rebooted()]), ALL_BUT_ONE);
    assert_eq!(with_two_more([wiped(), rebooted(), rebooted()]), ALL_BUT_ONE);
    assert_eq!(with_two_more([wiped(), wiped(), rebooted()]), EVERY_HOST);
    for (last, needs) in [(at(2, 10), &ALL_BUT_ONE[..]), (at(2, 11), &EVERY_HOST)] {
        let damage = Some(Extent { term: 2, last, commit: 1, open_ended: false });
        assert_eq!(with_two_more([rebooted(), rebooted(), Answer { damage, ..rebooted() }]), needs);
    }
}

#[test]
fn after_a_power_cut_a_host_that_is_well_is_waited_for_and_a_lost_one_is_not() {
    use Absence::*;
    let needs = |fifth, sixth| {
        let answers = [rebooted(), rebooted(), rebooted(), wiped()];
        needed_beside(answers, [Brief, Brief, Brief, Brief, fifth, sixth])
    };
    assert_eq!(needs(Brief, Unexplained), [1, 2, 3, 4, 5]);
    assert_eq!(needs(Accepted, Unexplained), [1, 2, 3, 4]);
}

#[test]
fn a_tombstone_beyond_the_best_log_outweighs_any_majority() {
    let replaced = || buried(at(2, 11), wiped());
    assert_eq!(needed([current(), current(), replaced()]), EVERY_HOST);
    assert_eq!(needed([rebooted(), rebooted(), rebooted(), replaced()]), EVERY_HOST);
    assert_eq!(needed([current(), current(), buried(at(2, 10), wiped())]), NOBODY);
}

#[test]
fn the_terms_of_dropped_and_damaged_replicas_count_too() {
    assert_eq!(survey([wiped(), current()]).highest_term(), 2);
    assert_eq!(survey([buried(Position::default(), absent()), current()]).highest_term(), 9);
    let damage = Some(Extent { term: 7, ..Extent::UNKNOWN });
    assert_eq!(survey([wiped(), Answer { damage, ..wiped() }]).highest_term(), 7);
}

#[test]
fn a_lost_voter_is_in_doubt_like_a_wiped_one() {
    let in_doubt = || Answer { damage: Some(Extent::UNKNOWN), ..wiped() };
    assert!(!survey([rebooted(), current()]).may_lack_a_committed_entry());
    assert!(survey([in_doubt(), current()]).may_lack_a_committed_entry());
    assert!(survey([rebooted()]).may_lack_a_committed_entry());
}

#[test]
fn a_loss_becomes_final_only_in_a_survey_that_no_majority_vouches_for() {
    assert_eq!(survey([current(), current()]).caveats_after(), Caveats::default());
    let caveats = survey([rebooted(), current()]).caveats_after();
    assert_eq!(caveats, Caveats { hold_from: 3, passed_over: [(NodeId(3), 3)].into() });
}

#[test]
fn the_log_of_a_host_that_was_passed_over_counts_only_once_it_has_rejoined() {
    let caveats = survey([rebooted(), current()]).caveats_after();
    for (own, holder) in [(Caveats::default(), 1), (caveats.clone(), 3)] {
        let mut returned = Answer { caveats: own, ..rebooted() };
        returned.holding.as_mut().unwrap().last = at(9, 20);
        let mut survey =
            survey([Answer { caveats: caveats.clone(), ..current() }, current(), returned]);
        survey.set_aside_refused_logs();
        assert_eq!(survey.best().unwrap().holder, NodeId(holder));
    }
}

/// Its host had been wiped before it was invited, which says nothing of what the log that is set aside may have had.
#[test]
fn a_log_that_is_set_aside_counts_as_lost_though_its_host_is_past_an_older_doubt() {
    let caveats = Caveats { hold_from: 3, passed_over: [(NodeId(3), 3)].into() };
    let in_doubt = Answer { damage: Some(Extent::UNKNOWN), ..wiped() };
    let returned = Answer { sound_since: vec![invited()], ..rebooted() };
    let mut survey = survey([Answer { caveats, ..current() }, in_doubt, returned]);
    survey.set_aside_refused_logs();
    assert!(survey.may_lack_a_committed_entry());
}
