//! Cells whose load follows their machines.

mod script;

use ironfield_protocol::format::Format;
use ironfield_sim::{Damage, Fault, Scenario, Tally, Target, repeat_command, run};
use script::*;

const MOVES: [&str; 3] = ["replicas moved", "leaders moved", "players rehomed"];

#[track_caller]
fn play(cell: &Scenario) -> Tally {
    run(cell).unwrap_or_else(|violation| panic!("seed {}: {violation}", cell.seed))
}

/// Three hosts in three zones that get three more.
fn doubling() -> Scenario {
    let mut cell = (0..).map(Scenario::growing).find(|it| it.zones == 3 && it.standbys).unwrap();
    (cell.transport, cell.sync_time) = (ironfield_sim::Transport::Stream, ms(2));
    (cell.upstream_delay, cell.config.failure_timeout) = (ms(1), ms(100));
    cell
}

/// With no fault, the oracle holds every client to P10 (keeps the rate) throughout.
#[test]
fn new_hosts_get_their_share_within_two_minutes_and_no_player_notices() {
    let mut cell = doubling();
    cell.demand_balance();
    let tally = play(&cell);
    // Half of the 144 replicas and of the 48 leaders must move, and about half of the 102 players.
    let [replicas, leaders, players] = MOVES.map(|it| tally.get(it));
    assert!(replicas <= 72 && leaders <= 36 && (30..=60).contains(&players), "{tally}");
    assert_eq!(tally.get("elections"), 0);
    assert!(tally.get("ms late at most, with no fault") <= 30, "{tally}");
}

#[test]
fn a_host_that_comes_back_blank_after_its_replacement_gets_its_share_again() {
    let mut cell = doubling();
    (cell.last_host_at, cell.load.new_hosts, cell.config.replace_after) = (ms(0), 0, ms(4000));
    cell.faults = vec![fault(6000, Fault::Damage(Damage::Wipe), Target::Machine(1), 8000)];
    cell.demand_balance();
    let tally = play(&cell);
    assert!(tally.get("replicas replaced") > 15 && tally.get(MOVES[0]) > 10, "{tally}");
}

#[test]
fn nothing_moves_while_a_host_is_dead_shunned_given_up_or_old() {
    let troubles =
        [Fault::PowerLoss, Fault::Starve(70), Fault::GiveUp, Fault::Install(Format::FLOOR)];
    for trouble in troubles.map(Some).into_iter().chain([None]) {
        let mut cell = doubling();
        (cell.config.balance_after, cell.config.replace_after) = (ms(3000), ms(60_000));
        (cell.heal_at, cell.fault_mode) = (ms(20_000), ironfield_sim::FaultMode::Overlapping);
        cell.matches.truncate(12);
        match trouble {
            Some(Fault::Install(old)) => cell.config.format_max = old,
            _ => cell.faults.extend(trouble.map(|it| fault(7000, it, Target::Machine(4), 13_000))),
        }
        let tally = play(&cell);
        let is_moved = tally.get("replicas moved before the faults ended") > 0;
        assert_eq!(is_moved, trouble.is_none(), "{trouble:?}: {tally}");
    }
}

#[test]
fn moves_replacements_and_shunning_keep_every_promise_together() {
    cov_mark::check!(move_abandoned);
    let mut total = Tally::default();
    for (mix, seeds) in [("growth", 0..6), ("growth,starved", 6..8), ("growth,even", 8..9)] {
        for seed in seeds {
            total.merge(&run(&Scenario::mixed(seed, mix).unwrap()).unwrap_or_else(|violation| {
                panic!("seed {seed}: {violation}\n{} --mix {mix}", repeat_command(seed))
            }));
        }
    }
    for what in MOVES.into_iter().chain(["replicas replaced", "verdicts that one host saw at most"])
    {
        assert!(total.get(what) > 0, "{what}: {total}");
    }
}

/// Nobody is shunned, since all are equally late.
#[test]
fn a_cell_whose_machines_all_wait_for_cores_seldom_moves_a_group_and_never_a_player() {
    let moved_within = |seconds: u64| {
        let mut cell = doubling();
        (cell.heal_at, cell.fault_mode) =
            (ms(1000 * seconds), ironfield_sim::FaultMode::Overlapping);
        cell.matches.truncate(12);
        let starve =
            |at| fault(6000, Fault::Starve(25), Target::Machine(at), 1000 * seconds - 6000);
        cell.faults = (0..cell.hosts).map(starve).collect();
        let tally = play(&cell);
        assert_eq!(tally.get("players rehomed"), 0, "{tally}");
        tally.get("replicas moved before the faults ended")
    };
    assert_eq!(moved_within(100), 0);
    assert!((1..=3).contains(&moved_within(200)));
}
