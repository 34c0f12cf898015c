//! Feeds made-up results to the report, to show that each metric and check can come out badly.

mod witnessed;

use super::*;
use crate::history::Clock;
use crate::plan::MatchKey;
use crate::tally::Tally;
use crate::tally::{ClientLog, Disruption, Fingerprint, GroupObservation};
use crate::workload::Workload;
use ironfield_protocol::{GroupId, NodeId, Seat};

/// Returns the results of a run on five hosts, in which group `n` is led by host `n` and followed
/// by the next two.
fn results(clients: Vec<ClientLog>, injected_faults: Vec<InjectedFault>) -> RunResults {
    let mut tally = Tally { clients, ..Tally::new(1) };
    tally.populations[0].second(10_000).gap_max_ms = 104;
    tally.populations[0].second(10_000).commands.record(1000);
    for n in 1..=3 {
        let (group, replicas) = (GroupId([n as u8; 6]), (n..n + 3).map(NodeId).collect());
        tally.servers.groups.push(GroupObservation {
            at_ms: 0,
            group,
            term: 1,
            leader: NodeId(n),
            replicas,
        });
        tally.rooms.push((MatchKey::first(n), group));
    }
    RunResults {
        workload: Workload::parse("duration_s = 120\nmatches = [{ name = 'a' }]", &[]).unwrap(),
        shards: vec![Shard { index: 0, tally, is_lost: false }],
        injected_faults,
        violations: Violations::default(),
        clock: Clock { name: "test".into(), err_ms: 0.0, origin_ns: 0 },
        start_t: 0.0,
        history_files: 1,
        machines: None,
        starved: BTreeMap::new(),
    }
}

fn player(group: u8, edge: u32, stalls: &[(u32, u32)]) -> ClientLog {
    let commands = stalls.to_vec();
    ClientLog {
        key: MatchKey::first(group.into()),
        group: GroupId([group; 6]),
        seat: Some(Seat(0)),
        honest: true,
        dropped: false,
        roams: false,
        from_ms: 0,
        until_ms: 120_000,
        pace: (1200, 120_000),
        edges: vec![(0, NodeId(edge))],
        disruptions: vec![Disruption { stalls: stalls.to_vec(), commands }],
        late_turns: Default::default(),
        awaited: Vec::new(),
        commands: Default::default(),
        fingerprints: Vec::new(),
    }
}

fn kill(node: u32, from_ms: f64, until_ms: f64) -> InjectedFault {
    InjectedFault {
        kind: "kill".into(),
        target: "a host".into(),
        nodes: vec![NodeId(node)],
        machines: 1,
        from_ms,
        until_ms: Some(until_ms),
        certain_ms: Some((from_ms, until_ms)),
        counts_as_down: true,
        source: Source::Injector,
    }
}

fn metrics(results: &RunResults) -> Metrics {
    let mut late = [Violations::default()];
    chains::compare(results, &mut late);
    Scope::new(results, &Groups::new(results), None, &late).metrics()
}

#[test]
fn a_fault_hits_those_whose_leader_or_edge_it_took_and_the_rest_stand_by() {
    let (by_leader, by_edge) = (player(1, 4, &[(9950, 700)]), player(2, 1, &[(9950, 900)]));
    let bystander = player(3, 3, &[(11_000, 300), (70_000, 5000)]);
    let clients = vec![by_leader, by_edge, bystander, player(3, 3, &[])];
    let metrics = metrics(&results(clients, vec![kill(1, 10_000.0, 15_000.0)]));
    assert_eq!(metrics.failover_gap_max_ms, Some(900.0));
    assert_eq!(metrics.bystander_gap_max_ms, Some(300.0));
    assert_eq!(metrics.bystander_command_p99_ms, Some(300.0));
    assert_eq!((metrics.smooth_share, metrics.violations), (Some(0.5), 0));
    assert_eq!((metrics.matches, metrics.players), (3, 4));
}

#[test]
fn the_worst_second_counts_bystanders_alone_until_after_the_return() {
    let sending = |group, edge, slow_at_ms: u32, slow_count: u32| {
        let mut client = player(group, edge, &[]);
        for at_ms in (0..120_000).step_by(5) {
            let is_slow = (slow_at_ms..slow_at_ms + 5 * slow_count).contains(&at_ms);
            client.commands.record(at_ms, if is_slow { 2000 } else { 500 }, 1000);
        }
        client
    };
    let worst = |slow_at_ms, slow_count| {
        let (by_leader, by_edge) = (sending(1, 4, 10_000, 200), sending(2, 1, 10_000, 200));
        let clients = vec![by_leader, by_edge, sending(3, 3, slow_at_ms, slow_count)];
        metrics(&results(clients, vec![kill(1, 10_000.0, 15_000.0)])).bystander_worst_second_p99_ms
    };
    // Three of a second's 200 commands are more than 1%, though not of the 1,000 in the aftermath.
    assert_eq!([worst(10_000, 2), worst(10_000, 3)], [Some(115.2), Some(200.0)]);
    assert_eq!([worst(44_000, 3), worst(45_000, 3)], [Some(200.0), Some(115.2)]);
    assert_eq!(worst(9000, 3), Some(115.2));
}

#[test]
fn the_hit_players_commands_count_from_two_seconds_after_the_fault_until_it_is_undone() {
    let p99 = |edge, slow_at_ms: u32| {
        let mut clients = vec![player(2, 1, &[]), player(3, edge, &[])];
        for at_ms in (0..30_000).step_by(100) {
            let is_slow = at_ms / 1000 == slow_at_ms / 1000;
            clients[0].commands.record(at_ms, 500, 1000);
            clients[1].commands.record(at_ms, if is_slow { 2000 } else { 500 }, 1000);
        }
        metrics(&results(clients, vec![kill(1, 10_001.0, 15_001.0)])).hit_command_p99_ms
    };
    let (prompt, slow) = (Some(115.2), Some(200.0));
    assert_eq!([11_000, 12_000, 14_000, 15_000].map(|at| p99(1, at)), [prompt, slow, slow, prompt]);
    assert_eq!(p99(3, 12_000), prompt);
}

#[test]
fn the_roaming_players_that_a_fault_hit_are_counted_and_timed_apart() {
    let roaming = |client| ClientLog { roams: true, ..client };
    let (hit, bystander) = (roaming(player(1, 1, &[(9950, 300)])), roaming(player(3, 3, &[])));
    let clients = vec![hit, bystander, player(1, 4, &[(9950, 700)]), player(3, 3, &[])];
    let results = results(clients, vec![kill(1, 10_000.0, 15_000.0)]);
    let groups = Groups::new(&results);
    let scope = Scope::new(&results, &groups, None, &[Violations::default()]);
    let fault = &scope.faults[0];
    assert_eq!((fault.players_hit, fault.roaming_players_hit), (2, 1));
    assert_eq!(fault.roaming_gap_max_ms, Some(300.0));
    assert_eq!(scope.roaming_players(), 2);
}

#[test]
fn a_short_gap_is_exact_for_each_player_wherever_in_a_second_the_fault_falls() {
    for fault_ms in [10_000, 10_030, 10_450, 10_950] {
        let waited = |group, edge, began_ms, gap_ms| {
            let mut client = player(group, edge, &[]);
            client.late_turns.record(began_ms, gap_ms, 100);
            client
        };
        let mut clients = vec![waited(1, 4, fault_ms - 80, 162); 200];
        clients.push(waited(1, 4, fault_ms - 80, 211));
        clients.push(waited(3, 3, fault_ms - 80, 140));
        clients.push(waited(1, 4, fault_ms - 300, 240));
        let mut results = results(clients, vec![kill(1, fault_ms.into(), 15_000.0)]);
        results.shards[0].tally.populations[0].second(fault_ms - 80).gap_max_ms = 240;
        let metrics = metrics(&results);
        assert_eq!(metrics.failover_gap_max_ms, Some(211.0), "{fault_ms}");
        assert_eq!(metrics.failover_gap_p99_ms, Some(162.0), "{fault_ms}");
        assert_eq!(metrics.bystander_gap_max_ms, Some(140.0), "{fault_ms}");
    }
}

#[test]
fn a_slow_failover_is_a_violation_unless_the_majority_was_lost() {
    let slow = || vec![player(1, 1, &[(9950, 2101)])];
    assert_eq!(metrics(&results(slow(), vec![kill(1, 10_000.0, 15_000.0)])).violations, 1);

    let results = results(slow(), vec![kill(2, 1000.0, 12_000.0), kill(1, 10_000.0, 15_000.0)]);
    assert_eq!((metrics(&results).violations, metrics(&results).failover_gap_max_ms), (0, None));
    let folder = tempfile::tempdir().unwrap();
    injected_faults::record(&results, &Groups::new(&results), folder.path()).unwrap();
    let record = std::fs::read_to_string(folder.path().join("faults.jsonl")).unwrap();
    let outages: Vec<_> = record.lines().filter(|line| line.contains("outage")).collect();
    assert_eq!(outages, [r#"{"e":"outage","t":10000.0,"until":12000.0,"room":"1.0"}"#]);
    assert!(record.contains(r#""majority":true,"rooms":["1.0","2.0"]"#));
    assert!(record.contains(r#""majority":false,"rooms":["1.0"]"#));
}

#[test]
fn clients_of_one_match_that_differ_are_found() {
    let with_fingerprint = |link, state| ClientLog {
        fingerprints: vec![Fingerprint { turn: 50, link, state }],
        ..player(1, 1, &[])
    };
    let violations = |other| {
        metrics(&results(vec![with_fingerprint([1; 3], Some([1; 2])), other], vec![])).violations
    };
    assert_eq!(violations(with_fingerprint([1; 3], Some([1; 2]))), 0);
    assert_eq!(violations(with_fingerprint([1; 3], None)), 0);
    assert_eq!(violations(with_fingerprint([2; 3], None)), 1);
    assert_eq!(violations(with_fingerprint([1; 3], Some([2; 2]))), 1);
}

#[test]
fn only_a_nearby_fault_explains_an_election() {
    let mut results = results(vec![], vec![kill(1, 10_000.0, 15_000.0)]);
    let (near, far, long_after) =
        ((10_500, NodeId(2), 1), (10_500, NodeId(5), 2), (60_000, NodeId(2), 4));
    results.shards[0].tally.servers.elections = vec![near, far, long_after];
    assert_eq!(metrics(&results).unplanned_elections, 6);
}

#[test]
fn a_divergence_with_no_flag_is_a_violation() {
    let mut results = results(vec![], vec![]);
    let key = MatchKey::first(1);
    results.shards[0].tally.populations[0].divergences =
        vec![(key, 7, Some(12)), (key, 7, None), (key, 600, None)];
    let metrics = metrics(&results);
    assert_eq!(
        (metrics.divergences_planted, metrics.divergences_missed, metrics.violations),
        (2, 1, 1)
    );
    assert_eq!(metrics.flag_turns_max, Some(12.0));
}

#[test]
fn a_failed_machine_counts_again_once_it_is_back() {
    let after_return = |stall_ms| {
        let clients = vec![player(3, 3, &[(9950, stall_ms), (40_000, 300)])];
        let mut results = results(clients, vec![kill(1, 10_000.0, 20_000.0)]);
        results.shards[0].is_lost = true;
        let counts = &mut results.shards[0].tally.populations[0];
        (counts.second(15_000).joins_failed, counts.second(30_000).joins_failed) = (1, 2);
        returned::count_from(&mut results, 0, 20_000.0);
        let worst = Scope::new(&results, &Groups::new(&results), None, &[Violations::default()])
            .worst_match()
            .map(|it| it.gap_ms);
        (metrics(&results), worst, results.violations.count)
    };
    let (metrics, worst, violations) = after_return(11_000);
    assert_eq!((worst, violations), (Some(300), 0));
    assert_eq!((metrics.joins_failed, metrics.inputs_offered), (2, 1));
    assert_eq!(metrics.command_p99_ms, Some(300.0));
    let (_, worst, violations) = after_return(89_000);
    assert_eq!((worst, violations), (Some(73_950), 1));
}

#[test]
fn a_return_is_judged_by_everybody_until_the_next_fault() {
    let clients = vec![player(3, 3, &[(9950, 900), (27_000, 400), (39_950, 800)])];
    let faults = vec![kill(1, 10_000.0, 15_000.0), kill(1, 40_000.0, 45_000.0)];
    assert_eq!(metrics(&results(clients, faults)).return_gap_max_ms, Some(400.0));
}

#[test]
fn a_fault_in_another_cell_or_of_no_server_does_not_lift_the_bound_on_a_failover() {
    let no_server = InjectedFault { nodes: Vec::new(), until_ms: None, ..kill(0, 5000.0, 0.0) };
    for other in [no_server, kill(11, 10_000.0, 15_000.0)] {
        let slow = vec![player(1, 1, &[(9950, 2101)])];
        let mut results = results(slow, vec![kill(1, 10_000.0, 15_000.0), other]);
        let groups = &mut results.shards[0].tally.servers.groups;
        let (group, replicas) = (GroupId([11; 6]), (11..14).map(NodeId).collect());
        groups.push(GroupObservation { group, leader: NodeId(11), replicas, ..groups[0] });
        assert_eq!(metrics(&results).violations, 1);
    }
}

#[test]
fn each_population_is_judged_against_its_own_period() {
    let text = "[[matches]]\nname = 'fast'\nturn_hz = 60\n[[matches]]\nname = 'slow'\n\
                [expect]\ncommand_p99_ms = { over_period = 30 }";
    let p99 = |ms| Metrics { command_p99_ms: Some(ms), ..Metrics::default() };
    let populations = [("fast".into(), p99(50.0)), ("slow".into(), p99(120.0))].into();
    let checks = check_bounds(&Workload::parse(text, &[]).unwrap(), &p99(40.0), &populations);
    let verdicts: Vec<_> = checks.iter().map(|it| (it.max, it.held)).collect();
    assert_eq!(verdicts, [(Some(46.7), false), (Some(130.0), true)]);
}

#[test]
fn a_second_match_for_a_key_is_a_violation_even_if_a_failed_machine_asked() {
    let mut results = results(Vec::new(), Vec::new());
    let made = crate::tally::KeyedCreate { took_ms: 20, ..Default::default() };
    let (mut failed, mut duplicate) = (made, made);
    (failed.has_failed, duplicate.is_repeat, duplicate.is_duplicate) = (true, true, true);
    results.shards[0].tally.keyed_creates = vec![made, failed, duplicate];
    for (is_lost, expected) in [(false, [1, 1, 1]), (true, [0, 0, 1])] {
        results.shards[0].is_lost = is_lost;
        let mut violations = Violations::default();
        let summary = judge_keyed_creates(&results, &mut violations).unwrap();
        assert_eq!([summary.made, summary.failed, violations.count], expected);
    }
}

#[test]
fn a_match_is_split_if_a_fault_left_its_players_waiting_for_different_turns() {
    let waiting = |group, awaited: &[(u32, u8)]| ClientLog {
        awaited: awaited.to_vec(),
        ..player(group, 1, &[])
    };
    let clients = vec![
        waiting(1, &[(9950, 7)]),
        waiting(1, &[(10_050, 8)]),
        waiting(2, &[(5000, 1), (9950, 7)]),
        waiting(2, &[(9960, 7), (10_090, 8)]),
    ];
    let results = results(clients, vec![kill(1, 10_000.0, 15_000.0)]);
    let groups = Groups::new(&results);
    let scope = Scope::new(&results, &groups, None, &[Violations::default()]);
    assert_eq!(scope.faults[0].matches_split, 1);
}
