//! Each test takes one piece of evidence away from a sound cell.

mod crowding;

use crate::drain::objection;
use crate::health::evidence::Evidence;
use crate::health::problem::ProblemName;
use crate::health::report::NodeReport;
use crate::health::{archiving, places, play};
use ironfield_core_host::Overview;
use ironfield_core_host::{GroupView, Health, HostView, RecordWait, Role};
use ironfield_core_membership::load::{GroupLoad, Load};
use ironfield_protocol::GroupId;
use ironfield_protocol::api::{NodeState, NodeStatus};
use ironfield_protocol::{NodeId, NodeInfo};

const HOSTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Three hosts that share one group, which host 1 leads.
pub(crate) fn sound_cell() -> Evidence {
    let host_view = |id| HostView {
        silent_for: Default::default(),
        is_stranger: false,
        id,
        health: Health::Up,
        heard: true,
        deaf: false,
        out_of_room: false,
        lost: false,
        has_run: true,
        vacated: false,
        partners_given_up: 0,
        rooms_led: 0,
        rooms_held: 5,
        groups_recovering: 0,
    };
    let report = |id| {
        let leads = id == HOSTS[0];
        let group = GroupView {
            id: GroupId([7; 6]),
            role: if leads { Role::Leader } else { Role::Follower },
            leader: Some(HOSTS[0]),
            term: 4,
            replicas: HOSTS.into(),
            learners: vec![],
            rooms: 5,
            commits: leads,
            recent_elections: 0,
            matches_live: 5,
            keys_needed_for_s: 0,
            matches_standing: Some(0),
            log_lost: false,
            stopped_matches: Vec::new(),
            rival: None,
            waits_for_archive: false,
            turns_lost: Vec::new(),
            waiting_for: vec![],
        };
        let info = NodeInfo { id, peer_address: Some("host:7001".into()), ..NodeInfo::default() };
        NodeReport {
            region: None,
            unrecorded_cells: Vec::new(),
            unanswering_apis: Vec::new(),
            has_expired_certificate: false,
            keys: Default::default(),
            unix_s: Some(0),
            status: NodeStatus { info, state: NodeState::Ready, ..NodeStatus::default() },
            core: Some(Overview {
                record_wait: None,
                sealed_matches: Vec::new(),
                kept_for_lost_turns: Vec::new(),
                key_generation: 1,
                ready: true,
                awaits_init: false,
                versions: Vec::new(),
                hosts: HOSTS.map(host_view).into(),
                groups: vec![group],
                segments_missing: 0,
                untraced: 0,
                awaited_witnesses: Vec::new(),
                recent_minutes: Default::default(),
                group_minutes: Vec::new(),
                is_in_doubt: false,
                departures: Default::default(),
            }),
            segments_verified: true,
            is_leaving: false,
            load: Load::default(),
            archive_problem: None,
            archiving: Default::default(),
            has_unarchived_evidence: false,
            clashes: Vec::new(),
            unlisted: None,
        }
    };
    Evidence { reports: HOSTS.map(report).into() }
}

pub(crate) fn core(evidence: &mut Evidence, host: usize) -> &mut Overview {
    evidence.reports[host - 1].core.as_mut().unwrap()
}

pub(crate) fn group(evidence: &mut Evidence, host: usize) -> &mut GroupView {
    &mut core(evidence, host).groups[0]
}

#[track_caller]
fn assert_reported(words: &str, change: impl FnOnce(&mut Evidence)) {
    let mut evidence = sound_cell();
    change(&mut evidence);
    let problems = evidence.problems();
    assert!(problems.iter().any(|problem| problem.text.contains(words)), "{problems:?}");
}

#[test]
fn a_sound_cell_has_no_problems() {
    assert_eq!(sound_cell().problems(), []);
}

#[test]
fn a_shunned_node_is_named_in_a_notice_and_is_no_problem() {
    let mut cell = sound_cell();
    assert_eq!(super::nodes::notices(&cell), [""; 0]);
    cell.reports[1].status.shunned = true;
    assert!(super::nodes::notices(&cell).concat().starts_with("Node 2 is shunned"));
    assert_eq!(cell.problems(), []);
}

#[test]
fn an_outage_of_the_archive_is_only_a_notice_until_results_are_overdue_or_fill_the_hosts() {
    fn wait(cell: &mut Evidence, seconds: u64) {
        let it = &mut cell.reports[1].archiving;
        (it.results_waiting, it.oldest_result_wait_s, it.oldest_write_wait_s) =
            (5, seconds, seconds);
        it.outage = Some("connection refused".into());
    }
    let mut cell = sound_cell();
    assert_eq!(archiving::notices(&cell), [""; 0]);
    wait(&mut cell, 599);
    assert_eq!(cell.problems(), []);
    let notices = archiving::notices(&cell).concat();
    assert!(notices.contains("connection refused") && notices.contains("Host 2 has waited 599 s"));

    assert_reported("has waited 10 minutes", |cell| wait(cell, 600));
    assert_reported("New matches are refused", |cell| {
        wait(cell, 10);
        cell.reports[0].archiving.is_cell_full = true;
    });
    assert_reported("New matches are refused", |cell| {
        wait(cell, 10);
        (cell.reports[2].status.rooms_held, cell.reports[2].load.limits.rooms) = (5, 5);
    });
}

#[test]
fn an_absence_of_complaints_is_not_enough() {
    assert_reported("No host reports any group", |cell| cell.reports.clear());
    assert_reported("Host 3 is known to other hosts", |cell| drop(cell.reports.pop()));
    assert_reported("Host 3 does not answer", |cell| {
        cell.reports[2] = NodeReport::unanswered(cell.reports[2].status.info.clone());
    });
    assert_reported("Host 2 has not finished", |cell| cell.reports[1].segments_verified = false);
}

#[test]
fn untraced_losses_have_no_version_to_accept_until_every_host_has_noted_its_own() {
    let mut cell = sound_cell();
    (1..=3).for_each(|host| core(&mut cell, host).untraced = 7);
    core(&mut cell, 2).is_in_doubt = true;
    assert_eq!(cell.untraced(), None);
    (core(&mut cell, 2).is_in_doubt, core(&mut cell, 2).untraced) = (false, 5);
    assert_eq!(cell.untraced(), None);
    (1..=3).for_each(|host| core(&mut cell, host).untraced = 5);
    assert_eq!(cell.untraced(), Some(5));
}

/// If a second disk forgot meanwhile, the two would count as having forgotten together.
#[test]
fn no_host_can_go_while_another_doubts_its_disk() {
    assert_reported("Host 2 has a blank or an old disk", |cell| core(cell, 2).is_in_doubt = true);
}

#[test]
fn no_host_can_go_while_the_other_two_cannot_call_each_other() {
    let mut cell = sound_cell();
    cell.reports[0].unanswering_apis.push(HOSTS[1]);
    assert_eq!(cell.problems(), [], "host 2 has only just started");
    cell.reports[1].status.uptime_s = 60;
    assert!(cell.problems().iter().any(|it| it.text.contains("call the API of host(s) 2")));
    assert!(objection(&cell, HOSTS[2]).is_some());
    assert_eq!(objection(&cell, HOSTS[1]), None, "either end may go");
}

#[test]
fn a_missing_segment_is_a_problem() {
    assert_reported("Segments that host 2 lacks", |cell| core(cell, 2).segments_missing = 1);
}

#[test]
fn a_seal_is_advised_only_for_a_group_that_has_no_leader() {
    let mut cell = sound_cell();
    group(&mut cell, 2).log_lost = true;
    assert_eq!(cell.problems(), []);
    assert_reported("`, which force-closes the group and aborts its matches: 1", |cell| {
        group(cell, 1).role = Role::Follower;
        (group(cell, 2).log_lost, group(cell, 2).stopped_matches) =
            (true, vec![Default::default()]);
    });
    assert_reported("that host 2 has yet to archive: 1", |cell| {
        core(cell, 2).sealed_matches.push(Default::default());
    });
}

#[test]
fn a_broken_link_is_a_problem_though_every_host_answers() {
    assert_reported("Host 2 does not hear host(s) 3", |cell| core(cell, 2).hosts[2].heard = false);
}

#[test]
fn a_host_that_cannot_be_dialled_is_named_and_its_view_of_the_others_is_not_believed() {
    let mut cell = sound_cell();
    for host in [1, 2] {
        let view = &mut core(&mut cell, host).hosts[2];
        (view.deaf, view.heard) = (true, false);
        let view = &mut core(&mut cell, 3).hosts[host - 1];
        (view.health, view.heard) = (Health::GivenUp, false);
    }
    let problems = cell.problems();
    assert!(
        problems.len() == 1 && problems[0].text.starts_with("Host 3 can dial out"),
        "{problems:?}"
    );
    assert_eq!(problems[0].name, ProblemName::HostUnreachable);
}

#[test]
fn a_replica_counts_only_if_it_votes_and_both_it_and_its_leader_say_that_it_is_current() {
    let short = "Groups short of a replica: 1";
    assert_reported(short, |cell| group(cell, 1).replicas.truncate(2));
    assert_reported(short, |cell| group(cell, 1).learners.push(HOSTS[2]));
    assert_reported(short, |cell| group(cell, 1).waiting_for.push(HOSTS[2]));
    assert_reported(short, |cell| group(cell, 3).term = 3);
    assert_reported(short, |cell| group(cell, 3).role = Role::Recovering);
    assert_reported(short, |cell| core(cell, 3).groups.clear());
}

#[test]
fn a_leader_must_be_of_the_latest_term_and_saving_turns() {
    assert_reported("with no leader", |cell| group(cell, 2).term = 5);
    assert_reported("cannot save turns", |cell| group(cell, 1).commits = false);
}

#[test]
fn an_election_loop_is_a_problem_even_while_the_group_has_a_leader() {
    assert_reported("3 or more elections", |cell| {
        (1..=3).for_each(|host| group(cell, host).recent_elections = 1);
    });
}

/// A sound cell whose hosts each have places for this many of its 100 seats.
fn cell_with_places(places: [u64; 3]) -> Evidence {
    let mut cell = sound_cell();
    for (report, places) in cell.reports.iter_mut().zip(places) {
        report.load.limits.clients = places;
        report
            .load
            .groups
            .insert(GroupId([7; 6]), GroupLoad { rooms: 5, seats: 100, ..Default::default() });
    }
    cell
}

#[test]
fn the_seats_must_fit_without_any_one_host() {
    assert_eq!(cell_with_places([50; 3]).problems(), []);
    assert_reported("no place without host 2: 10", |cell| *cell = cell_with_places([50, 60, 40]));
}

/// A sound cell with 100 rooms, whose hosts each have a machine, and places for this many.
fn cell_with_places_for_rooms(places: &[u64]) -> Evidence {
    let mut cell = sound_cell();
    cell.reports.resize(places.len(), cell.reports[2].clone());
    for ((report, &places), id) in cell.reports.iter_mut().zip(places).zip(1..) {
        (report.status.info.id, report.status.info.machine) = (NodeId(id), id.to_string());
        report.load.limits.rooms = places;
        report
            .load
            .groups
            .insert(GroupId([7; 6]), GroupLoad { rooms: 100, seats: 0, ..Default::default() });
    }
    cell
}

#[test]
fn a_cell_in_three_zones_must_be_able_to_lose_any_one() {
    let problems = |zones: &str, seats, rooms| {
        let mut cell = cell_with_places_for_rooms(&[75; 6]);
        for (report, zone) in cell.reports.iter_mut().zip(zones.chars()) {
            (report.status.info.zone, report.load.limits.clients) = (zone.into(), 25);
            report.load.groups.values_mut().for_each(|it| (it.seats, it.rooms) = (seats, rooms));
        }
        cell.problems()
            .into_iter()
            .map(|it| it.text)
            .filter(|it| it.contains("zone"))
            .collect::<String>()
    };
    assert_eq!(problems("abcabc", 100, 100), "");
    assert_eq!(problems("ababab", 125, 125), "");
    assert!(problems("abcabc", 110, 100).contains("no place without zone \"c\": 10."));
    assert!(problems("abcabc", 100, 110).contains("no place without zone \"c\": 30."));
    assert!(problems("abbacc", 100, 100).contains("two replicas in zone \"b\": 1."));
}

#[test]
fn the_replicas_must_fit_without_any_one_host_if_three_would_be_left() {
    let problems = |places| places::rooms_fit_without_any_host(&cell_with_places_for_rooms(places));
    assert_eq!([problems(&[100; 4]), problems(&[75; 5]), problems(&[99; 3])].concat(), []);
    assert_reported("no place without host 2: 60", |cell| {
        *cell = cell_with_places_for_rooms(&[80, 90, 80, 80]);
    });
}

#[test]
fn a_node_is_not_drained_if_the_others_may_not_keep_a_majority_or_hold_the_seats() {
    let objection_after = |change: fn(&mut Evidence)| {
        let mut cell = cell_with_places([50; 3]);
        change(&mut cell);
        objection(&cell, HOSTS[0]).unwrap_or_default()
    };
    assert_eq!(objection_after(|_| ()), "");
    assert!(objection_after(|cell| cell.reports[1].is_leaving = true).contains("majority"));
    assert!(objection_after(|cell| cell.reports[1].load.limits.clients = 0).contains("50 seat(s)"));
    // Host 3 is dead, and host 2 is heard but gives no report.
    let blind = objection_after(|cell| {
        core(cell, 1).hosts[2].heard = false;
        for report in &mut cell.reports[1..] {
            *report = NodeReport::unanswered(report.status.info.clone());
        }
    });
    assert!(blind.contains("majority"));
}

#[test]
fn a_host_is_not_drained_if_the_two_that_stay_could_save_no_turn() {
    let changes: [fn(&mut Evidence); 3] = [
        |cell| core(cell, 3).hosts[2].out_of_room = true,
        |cell| core(cell, 2).hosts[2].heard = false,
        |cell| core(cell, 3).hosts[1].heard = false,
    ];
    for change in changes {
        let mut cell = sound_cell();
        change(&mut cell);
        assert!(objection(&cell, HOSTS[0]).is_some_and(|why| why.contains("majority")));
        assert_eq!(objection(&cell, HOSTS[2]), None, "the sick host itself may go");
    }
}

#[test]
fn two_replicas_on_one_machine_are_a_problem_once_the_cell_has_three() {
    assert_reported("two replicas on one machine", |cell| {
        cell.reports.push(cell.reports[2].clone());
        cell.reports[3].status.info.id = NodeId(4);
        core(cell, 4).groups.clear();
        for (report, machine) in cell.reports.iter_mut().zip(["a", "a", "b", "c"]) {
            report.status.info.machine = machine.into();
        }
    });
}

#[test]
fn hosts_that_are_found_on_two_machines_are_a_problem() {
    let place = |cell: &mut Evidence, machines: [&str; 3]| {
        cell.reports
            .iter_mut()
            .zip(machines)
            .for_each(|(it, name)| it.status.info.machine = name.into());
    };
    assert_reported("only two machines", |cell| place(cell, ["boot-a", "boot-a", "boot-b"]));
    for machines in [["boot-a"; 3], ["boot-a", "boot-b", "boot-c"], ["boot-a", "boot-a", "node-3"]]
    {
        let mut cell = sound_cell();
        place(&mut cell, machines);
        assert_eq!(cell.problems(), []);
    }
}

#[test]
fn a_clock_that_is_over_a_minute_from_the_others_is_a_problem() {
    let mut evidence = sound_cell();
    evidence.reports[0].unix_s = Some(-61);
    assert!(evidence.problems()[0].text.starts_with("The clock of node 1 is 61 s"));
}

#[test]
fn a_leaderless_groups_members_are_not_those_that_a_replaced_replica_remembers() {
    let (mut cell, members) = (sound_cell(), [1, 2, 4].map(NodeId));
    group(&mut cell, 1).role = Role::Follower;
    (1..=2).for_each(|host| group(&mut cell, host).replicas = members.into());
    assert_eq!(cell.groups()[0].replicas, members);
}

#[test]
fn the_minutes_that_a_restarted_host_had_counted_still_count_once() {
    use ironfield_core_host::timeline::minutes::MinuteCounts;
    let (mut cell, counts) =
        (sound_cell(), MinuteCounts { played: 9, rough: 4, rough_by_servers: 3 });
    let id = group(&mut cell, 1).id;
    (2..=3).for_each(|host| core(&mut cell, host).group_minutes = vec![(id, counts)]);
    core(&mut cell, 2).recent_minutes.played = 5;
    let play = play::of(&cell, None);
    assert_eq!((play.player_minutes, play.rough_minutes, play.rough_by_servers), (9, 4, 3));
}

#[test]
fn a_wait_for_a_record_is_named_with_its_host_and_is_not_taken_for_damage() {
    let cases = [
        (RecordWait::Unread, ProblemName::RecordUnread),
        (RecordWait::Overdue, ProblemName::RecordOverdue),
    ];
    for (wait, name) in cases {
        let mut evidence = sound_cell();
        for report in &mut evidence.reports {
            let view = &mut report.core.as_mut().unwrap().groups[0];
            (view.role, view.log_lost) = (Role::Recovering, wait == RecordWait::Overdue);
            view.waiting_for.extend(Some(HOSTS[2]).filter(|_| wait == RecordWait::Unread));
        }
        evidence.reports[2].core.as_mut().unwrap().record_wait = Some(wait);
        let problems = evidence.problems();
        let names = Vec::from_iter(problems.iter().map(|it| it.name));
        assert_eq!(names, [name, ProblemName::GroupsLeaderless]);
        assert!(problems[0].text.starts_with("Host 3 "));
    }
}
