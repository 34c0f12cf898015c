//! Feeds made-up witnesses' files to the rule, and its faults to the report.

use super::*;
use crate::placement::Layout;
use crate::witness::record::Record;
use crate::witness::rule::Testimony;
use std::time::Duration;

/// Returns the testimony of five machines in one cell. Each is given its lines, joined by `;`.
fn testimony(lines: [&str; 5]) -> Testimony {
    let file = |(machine, lines): (usize, &str)| {
        let text = format!("begin {machine} 1000000 1;{lines};").replace(';', ".\n");
        Record::parse(&text, 1000.0)
    };
    Testimony {
        layout: Layout {
            shards: 5,
            cells: 1,
            scattered: true,
            failing: Vec::new(),
            sample: 1,
            roaming_percent: 0,
            anywhere: false,
            lost_cell: None,
        },
        records: lines.into_iter().enumerate().filter_map(file).collect(),
    }
}

fn describe(faults: &[InjectedFault]) -> Vec<String> {
    let one = |it: &InjectedFault| {
        format!("{} of {}: {} to {}", it.kind, it.target, it.from_ms, it.until_ms.unwrap())
    };
    faults.iter().map(one).collect()
}

#[test]
fn what_several_witnesses_saw_of_one_cause_is_one_fault() {
    let testimony = testimony([
        "stall 1000 1300;stall 1005 1302;silence 1 990 1302;silence 3 5000 5250",
        "lost 0 1020;silence 0 1020 1303;silence 3 5010 5260;silence 2 9000 9300",
        "silence 0 1030 1303;silence 1 9010 9310;lost 3 20000",
        "silence 4 30000 30400",
        "begin 4 1020000 0;stall 100 400",
    ]);
    let expected = [
        "stall of machine 0: 990 to 1303",
        "silence of machine 3: 5000 to 5260",
        "silence of the path between machines 1 and 2: 9000 to 9310",
    ];
    assert_eq!(describe(&testimony.faults(&[], 50.0)), expected);
}

#[test]
fn an_injected_fault_takes_its_times_from_most_peers_and_explains_what_they_saw() {
    // Machine 0 loses power 25 s after the injector's time. Of machine 1, only the host is killed.
    let testimony = testimony([
        "lost 1 20000;begin 0 1065000 1;stall 9000 9200",
        "silence 0 12000 12300;silence 0 35000 65010",
        "silence 0 35020 65020",
        "silence 0 35040 65030",
        "lost 0 35030",
    ]);
    let mut faults = [kill(1, 10_000.0, 40_000.0), kill(2, 20_000.0, 25_000.0)];
    testimony.correct_times(&mut faults);
    let expected = ["kill of a host: 35030 to 65030", "kill of a host: 20000 to 25000"];
    assert_eq!(describe(&faults), expected);
    let sources = [Source::Peers { injected_ms: 10_000.0 }, Source::Injector];
    assert_eq!([faults[0].source, faults[1].source], sources);
    let expected = [
        "silence of the path between machines 0 and 1: 12000 to 12300",
        "stall of machine 0: 74000 to 74200",
    ];
    assert_eq!(describe(&testimony.faults(&faults, 50.0)), expected);
}

#[test]
fn a_witnessed_fault_excuses_only_one_failover_in_the_matches_that_it_touched() {
    // Hosts 4 and 5 are most of group 3. The bots are on a machine of their own.
    let lines = ["", "silence 2 50000 50300", "", "stall 10000 10300", "stall 10000 10300"];
    let under_rule = |gap_ms| {
        let clients = vec![player(1, 1, &[]), player(2, 2, &[]), player(3, 5, &[(9950, gap_ms)])];
        let mut results = results(clients, testimony(lines).faults(&[], 0.0));
        results.shards[0].index = 9;
        results
    };
    let (quick, slow) = (metrics(&under_rule(400)), metrics(&under_rule(2101)));
    assert_eq!((quick.failover_gap_max_ms, quick.violations, quick.players), (Some(400.0), 0, 3));
    assert_eq!(slow.violations, 1);

    let (results, folder) = (under_rule(400), tempfile::tempdir().unwrap());
    injected_faults::record(&results, &Groups::new(&results), folder.path()).unwrap();
    let record = std::fs::read_to_string(folder.path().join("witnesses.jsonl")).unwrap();
    let rooms = record.lines().filter_map(|it| it.split_once(r#""machines":1,"majority":true,"#));
    let rooms: Vec<_> = rooms.filter_map(|it| Some(it.1.split_once(r#","kind""#)?.0)).collect();
    assert_eq!(
        rooms,
        [r#""rooms":["2.0","3.0"]"#, r#""rooms":["3.0"]"#, r#""rooms":["1.0","2.0"]"#]
    );
}

#[test]
fn a_spectator_or_an_absent_player_does_not_bring_a_fault_to_its_match() {
    let faults = testimony(["stall 10000 10300", "", "", "", ""]).faults(&[], 0.0);
    let mut clients = vec![player(3, 3, &[]), player(3, 3, &[]), player(3, 3, &[])];
    (clients[1].seat, clients[2].from_ms) = (None, 20_000);
    let results = results(clients, faults);
    let (fault, groups) = (&results.injected_faults[0], Groups::new(&results));
    let touched =
        results.shards[0].clients().map(|it| crate::report::reach::touches(fault, &[it], &groups));
    assert!(touched.eq([true, false, false]));
}

#[test]
fn a_stall_hits_the_bots_of_its_machine_wherever_their_edge_is() {
    let faults = testimony(["stall 10000 10300", "", "", "", ""]).faults(&[], 0.0);
    let results = results(vec![player(3, 3, &[(9950, 400)])], faults);
    assert_eq!(metrics(&results).failover_gap_max_ms, Some(400.0));
}

#[test]
fn each_late_turn_is_counted_under_its_explanation() {
    let testimony = testimony([
        "cpu 1000 80 0;cpu 2000 60 20;cpu 130000 0 0;offset 1 -2500",
        "silence 2 30000 30300",
        "sync 40100 40400",
        "cpu 61000 70 19;cpu 91000 40 20;cpu 101000 85 10",
        "stall 20000 20300",
    ]);
    let late = [10, 20, 30, 40, 50, 60, 70, 90, 100].map(|second| (second * 1000, 400));
    let clients = vec![player(1, 1, &late), player(3, 3, &[(60_500, 500), (80_000, 250)])];
    let mut results = results(clients, vec![kill(2, 10_000.0, 12_000.0)]);
    let lag = &mut results.shards[0].tally.lag;
    lag.record_playing(50_400, Duration::from_millis(200));
    lag.record_playing(70_400, Duration::from_millis(100));
    let faults = testimony.faults(&results.injected_faults, 0.0);
    let seen = Witnesses::new(&results, &testimony, &faults);
    let late = &seen.late_turns;
    assert_eq!(
        [
            late.stall,
            late.silence,
            late.slow_sync,
            late.bot_lag,
            late.starved,
            late.full,
            late.none
        ],
        [1, 1, 1, 1, 1, 1, 3]
    );
    let listed = late.unexplained.iter().map(|it| (it.at_s, it.turns, it.gap_max_ms));
    assert!(listed.eq([(60, 2, 500), (70, 1, 400)]));
    // Each fault excuses 2.4 s of one of the two players' 120 s.
    assert_eq!((seen.faults, seen.player_time_share), (2, 0.02));
    assert_eq!((seen.each[&0].busy, seen.each[&0].stolen), (0.7, 0.1));
    assert_eq!((seen.clock_offset_max_ms, seen.tallies_missing), (Some(2.5), vec![1, 2, 3, 4]));
}

#[test]
fn only_the_times_of_a_starved_machines_own_bots_are_set_aside_and_only_while_it_is_starved() {
    use crate::report::slow_commands::{Cause, classify};
    let run = |lines, at_ms: u32| {
        let mut client = player(1, 1, &[(at_ms, 400)]);
        client.commands.record(at_ms, 4000, 1000);
        let mut results = results(vec![client], vec![]);
        let counts = &mut results.shards[0].tally.populations[0];
        counts.commands.record(4000);
        counts.second(at_ms).joins_failed = 1;
        let testimony = testimony(lines);
        let slow = classify(&results, &testimony).into_iter().find(|it| it.slow == 1);
        starved::set_aside(&mut results, &testimony);
        let metrics = metrics(&results);
        assert_eq!(metrics.joins_failed, 1);
        (metrics.command_p99_ms.unwrap(), metrics.smooth_share.unwrap(), slow.unwrap().cause)
    };
    let (starved, nearly) = ("cpu 21000 50 20", "cpu 21000 50 19");
    for at_ms in [20_000, 21_900] {
        assert_eq!(run([starved, "", "", "", ""], at_ms), (100.0, 1.0, Cause::OwnMachineStarved));
    }
    for at_ms in [19_000, 22_000] {
        assert_eq!(run([starved, "", "", "", ""], at_ms), (400.0, 0.5, Cause::None));
    }
    assert_eq!(run([nearly, "", "", "", ""], 20_000), (400.0, 0.5, Cause::None));
    assert_eq!(run(["", starved, "", "", ""], 20_000), (400.0, 0.5, Cause::AnotherStarved));
    assert_eq!(
        run(["cpu 21000 99 0", "", "", "", ""], 20_000),
        (400.0, 0.5, Cause::OwnMachineFull)
    );
}
