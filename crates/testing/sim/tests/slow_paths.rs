//! Paths between edges and a leader whose delay swings, which makes turns late again and again.

mod script;

use ironfield_sim::{Behaviour, Fault, FaultMode, MatchPlan, Tally, Target, run};
use script::*;

const GATEWAYS: [usize; 3] = [3, 4, 5];

/// The `slow` machines' links take 380 ms for two seconds in every three, `swings` times.
fn play(edges: &[usize], slow: &[Target], swings: u64, standbys: bool) -> Tally {
    let mut cell = small_cell(3, 0);
    (cell.edges, cell.standbys) = (edges.to_vec(), standbys);
    let mut plan = MatchPlan { players: vec![Behaviour::Honest; 8], ..duel(10) };
    (plan.spec.seats, plan.spectators_at) = (8, vec![ms(1500); 4]);
    cell.matches = vec![plan];
    let swing = |at, target| fault(3000 + 3000 * at, Fault::SlowLink(ms(380)), target, 2000);
    cell.faults = (0..swings).flat_map(|at| slow.iter().map(move |&it| swing(at, it))).collect();
    cell.heal_at = ms(3000 + 3000 * swings);
    run(&cell).unwrap_or_else(|violation| panic!("{violation}"))
}

#[test]
fn clients_leave_an_edge_behind_an_unsteady_link_and_are_late_no_more() {
    for (edges, slow) in [(&GATEWAYS[..], 3), (&GATEWAYS[..2], 3), (&[0, 1, 2], 2)] {
        for standbys in [false, true] {
            let [soon, later] =
                [3, 25].map(|it| play(edges, &[Target::Machine(slow)], it, standbys));
            let late = |tally: &Tally| tally.get("turns that were over 250 ms late");
            assert!(standbys || late(&soon) > 0, "{edges:?}: no turn was late");
            assert_eq!(late(&later), late(&soon), "{edges:?}: turns stayed late");
            assert_eq!(later.get("connections of one client at most"), 2, "{edges:?}");
        }
    }
}

#[test]
fn no_client_is_moved_when_the_other_edges_are_as_late_or_the_stall_passes() {
    cov_mark::check_count!(client_moved_off_a_slow_path, 0);
    let gateways = GATEWAYS.map(Target::Machine);
    play(&GATEWAYS, &gateways, 10, false);
    play(&GATEWAYS[..1], &gateways[..1], 10, false);
    play(&[0, 1, 2], &[FOUNDER], 1, false);
    play(&GATEWAYS, &[0, 1, 2].map(Target::Machine), 10, false);
    play(&GATEWAYS, &gateways[..1], 1, false);
}

/// Such a stall makes late only the pings that were sent at its very start.
#[test]
fn no_client_is_moved_when_all_paths_stall_briefly_together() {
    cov_mark::check_count!(client_moved_off_a_slow_path, 0);
    sweep(3, 20, |cell, step| {
        (cell.edges, cell.heal_at) = (GATEWAYS.to_vec(), ms(65_000));
        let stall = |at: u64, gateway| {
            let from = 4000 + 7010 * at + (37 * step + 53 * at * at) % 150;
            fault(from, Fault::StallPathTo(gateway), LEADER, 300)
        };
        cell.faults = (0..8).flat_map(|at| GATEWAYS.map(|it| stall(at, it))).collect();
    });
}

/// Three stalls move the players to a gateway that, in some steps, has had no turn of their match.
#[test]
fn a_stall_just_after_a_move_to_a_new_edge_makes_no_turn_late() {
    cov_mark::check!(client_moved_off_a_slow_path);
    sweep(3, 40, |cell, step| {
        (cell.fault_mode, cell.edges) = (FaultMode::OneAtATime, GATEWAYS[..2].to_vec());
        cell.matches = vec![duel(1)];
        let stall =
            |at, gateway, lasts| fault(at + 25 * step, Fault::StallPathTo(gateway), LEADER, lasts);
        let first = [4000, 6000, 8000].map(|at| stall(at, GATEWAYS[0], 1000));
        cell.faults = first.into_iter().chain([stall(9300, GATEWAYS[1], 1000)]).collect();
    });
}

/// TCP turns heavy loss into stalls that double, with a moment between them in which all that waited arrives.
#[test]
fn no_player_waits_long_at_an_edge_whose_paths_lose_most_packets() {
    let mut late = Vec::new();
    for seed in 0..100 {
        let (mut cell, mut rng) = (small_cell(3, seed), fastrand::Rng::with_seed(seed));
        (cell.edges, cell.heal_at) = (vec![0, 1, 2, 3], ms(20_000));
        cell.matches[0].players = vec![Behaviour::Honest; 8];
        cell.matches[0].spec.seats = 8;
        let lossy = seed as usize % 4;
        let (doublings, open_ms) = (rng.u32(1..4), 30 << rng.u32(..5));
        cell.standbys = rng.bool();
        for other in (0..4).filter(|&it| it != lossy) {
            let mut at = 4000;
            while at < 16_000 {
                let lasts = 200 * ((2 << rng.u32(..=doublings)) - 1);
                cell.faults.push(fault(
                    at,
                    Fault::StallPathTo(other),
                    Target::Machine(lossy),
                    lasts,
                ));
                at += lasts + rng.u64(5..open_ms);
            }
        }
        cell.faults.sort_by_key(|it| it.at);
        let tally = run(&cell).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        late.push((tally.get("ms late at most, whatever the faults"), seed));
    }
    late.sort();
    late.reverse();
    assert!((500..=2000).contains(&late[0].0), "{late:?}");
}

/// Each connection backs off by itself, so a host may hear its peers while its edge does not, or the other way round.
#[test]
fn no_player_waits_long_at_a_leader_whose_paths_lose_packets() {
    cov_mark::check!(client_sent_away_from_lossy_paths);
    let mut late = Vec::new();
    for seed in 0..120 {
        let mut cell = small_cell(5, seed);
        (cell.edges, cell.heal_at) = ((0..6).collect(), ms(20_000));
        cell.matches[0].players = vec![Behaviour::Honest; 8];
        (cell.matches[0].spec.seats, cell.standbys) = (8, seed % 4 == 0);
        let percent = [15, 30, 60][seed as usize % 3];
        let lose = |other| fault(4000, Fault::LossyPathTo(other, percent), LEADER, 14_000);
        cell.faults = (0..6).map(lose).collect();
        let tally = run(&cell).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        late.push((tally.get("ms late at most, whatever the faults"), seed, percent));
    }
    late.sort();
    late.reverse();
    assert!((500..=2000).contains(&late[0].0), "{late:?}");
}
