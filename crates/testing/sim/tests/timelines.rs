//! What a match's timeline shows once it is archived, after the faults that it is kept for.

mod script;

use ironfield_sim::{Behaviour, Fault, Hang, Planned, Tally, Target, Transport};
use script::*;

const RUNS: u64 = 6;

/// Plays a duel until `until_s`, with its players on these machines.
fn duel_under(edges: &[usize], until_s: u64, faults: impl Fn(u64) -> Vec<Planned>) -> Tally {
    let tally = sweep(3, RUNS, |cell, step| {
        (cell.edges, cell.faults, cell.heal_at) = (edges.into(), faults(step), ms(1000 * until_s));
    });
    assert_eq!(tally.get("timelines checked"), RUNS);
    tally
}

#[test]
fn a_freeze_from_two_dead_hosts_shows_whole_whichever_host_survives_or_leads_next() {
    let tally = duel_under(&[0, 1, 2], 200, |step| {
        let dead = [1, 2].map(|by| Target::Machine((step as usize + by) % 3));
        dead.map(|host| fault(20_000, Fault::Kill, host, 164_000)).into()
    });
    assert!((164_000..167_000).contains(&tally.get("ms of a room's stall at most")), "{tally}");
    assert_eq!(tally.get("rough minutes in timelines"), RUNS * 2 * 4);
    assert_eq!(tally.get("stalls of over a minute in timelines"), RUNS);
    assert!(tally.get("stalls put down to a room") >= RUNS * 2);
    assert!(tally.get("failovers in timelines") >= RUNS);
}

#[test]
fn a_timeline_outlives_the_restart_of_every_host_in_turn() {
    cov_mark::check!(timelines_were_fetched);
    let calm = duel_under(&[3], 60, |_| Vec::new());
    assert_eq!(calm.get("ms of a room's stall at most") + calm.get("failovers in timelines"), 0);
    for (restart, changes) in
        [(Fault::Drain, "handovers in timelines"), (Fault::Kill, "failovers in timelines")]
    {
        let each = |at: usize| fault(30_000 + 8000 * at as u64, restart, Target::Machine(at), 3000);
        let tally = duel_under(&[3], 60, |_| (0..3).map(each).collect());
        assert!(tally.get(changes) >= RUNS);
        // A leader that is killed takes its last second with it.
        assert!(
            tally.get("samples in timelines") >= calm.get("samples in timelines") * 9 / 10,
            "{tally}"
        );
    }
}

#[test]
fn a_stall_from_a_dead_gateway_is_put_down_to_the_edge() {
    let tally = duel_under(&[0, 3], 30, |_| {
        vec![fault(15_000, Fault::PowerLoss, Target::Machine(3), 8000)]
    });
    assert!(tally.get("stalls put down to an edge") > 0, "{tally}");
    assert_eq!(tally.get("stalls put down to a room") + tally.get("stalls of unknown cause"), 0);
}

#[test]
fn a_leader_that_waits_for_its_segments_shows_no_stall_for_the_turns_that_were_relayed() {
    let tally = sweep(3, RUNS, |cell, step| {
        cell.config.compact_every = ms(300);
        (cell.edges, cell.matches, cell.heal_at) = (vec![3], vec![duel(30)], ms(20_000));
        cell.faults = vec![fault(8000, Fault::StallSegments, LEADER, 1500 + 500 * step)];
    });
    assert_eq!(tally.get("timelines checked"), RUNS);
    assert!(tally.get("stalls put down to a room") > 0, "{tally}");
    assert_eq!(tally.get("stalls put down to an edge"), 0);
    assert_eq!(tally.get("stalls of unknown cause"), 0);
}

/// Gives each of four machines with an edge this fault, in a run of its own, while every player's line is sound.
fn with_sound_players(kind: Fault) -> Tally {
    sweep(3, 4, |cell, step| {
        (cell.edges, cell.matches) = (vec![0, 1, 2, 3], vec![duel(30); 3]);
        cell.faults = vec![fault(15_000, kind, Target::Machine(step as usize), 1500)];
        (cell.seed, cell.heal_at) = (8 + step, ms(28_000));
    })
}

#[test]
fn a_connection_that_its_edge_closed_is_put_down_to_the_edge() {
    for kind in [Fault::Drain, Fault::Kill] {
        let tally = with_sound_players(kind);
        let (edges, unknown) =
            (tally.get("stalls put down to an edge"), tally.get("stalls of unknown cause"));
        assert!(edges > 0 && unknown <= 1, "{kind:?}: {tally}");
    }
}

#[test]
fn a_stall_at_an_edge_that_hears_nothing_is_put_down_to_the_servers() {
    let unknown = with_sound_players(Fault::Deafen).get("stalls of unknown cause");
    assert_eq!(unknown, 0);
}

#[test]
fn every_finding_after_a_fault_of_one_machine_is_put_down_to_the_servers() {
    use Fault::*;
    let kinds = [Kill, PowerLoss, Freeze, Isolate, IsolateFromServers, Mute, Deafen, Drain, Reboot];
    for kind in kinds {
        for lasts_ms in [1500, 8000] {
            let tally = sweep(3, 8, |cell, step| {
                (cell.edges, cell.matches) = (vec![0, 1, 2, 3], vec![duel(10); 3]);
                cell.faults =
                    vec![fault(15_000, kind, Target::Machine(step as usize % 4), lasts_ms)];
                (cell.standbys, cell.heal_at) = (step >= 4, ms(30_000));
            });
            assert_eq!(tally.get("timelines checked"), 24);
            assert_eq!(
                tally.get("findings that no server's fault explains"),
                0,
                "{kind:?} for {lasts_ms} ms"
            );
        }
    }
}

#[test]
fn a_stop_of_all_hosts_shows_whole_though_no_host_remembers_its_start() {
    for kind in [Fault::Kill, Fault::PowerLoss] {
        let tally = duel_under(&[0, 1, 2], 50, |_| {
            (0..3).map(|host| fault(20_000, kind, Target::Machine(host), 10_600)).collect()
        });
        assert!((10_600..20_000).contains(&tally.get("ms of a room's stall at most")), "{tally}");
        assert_eq!(tally.get("findings of an outage"), RUNS);
        assert_eq!(tally.get("findings of a lost record"), RUNS);
        assert_eq!(tally.get("findings that no server's fault explains"), 0);
    }
}

#[test]
fn a_player_who_is_silent_or_slow_is_the_only_one_with_a_finding() {
    for (behaviour, found) in [
        (Behaviour::Silent, "findings of a silent player"),
        (Behaviour::Slow, "findings of a game behind"),
    ] {
        let tally = sweep(3, RUNS, |cell, _| {
            (cell.matches[0].players[1], cell.heal_at) = (behaviour, ms(40_000));
        });
        assert!(tally.get(found) >= RUNS, "{behaviour:?}: {tally}");
        assert_eq!(
            tally.get("findings that no server's fault explains"),
            tally.get(found),
            "{tally}"
        );
    }
}

#[test]
fn stalls_on_a_lossy_udp_path_are_found_with_their_loss() {
    let tally = sweep(3, RUNS, |cell, _| {
        (cell.transport, cell.heal_at) = (Transport::Udp { loss: 0.3 }, ms(60_000));
    });
    assert!(tally.get("findings of a lossy line") >= RUNS, "{tally}");
    assert_eq!(tally.get("stalls put down to a room"), 0, "{tally}");
}

#[test]
fn a_game_that_keeps_up_is_not_behind_at_any_rate() {
    for turn_hz in [1, 2, 60] {
        let tally =
            sweep(3, 2, |cell, _| (cell.matches, cell.heal_at) = (vec![duel(turn_hz)], ms(30_000)));
        assert_eq!(tally.get("timelines checked"), 2);
        assert_eq!(
            tally.get("findings that no server's fault explains"),
            0,
            "at {turn_hz} turns a second"
        );
    }
}

/// The successor serves the turns that wait for the leader's disk. The leader applies them only once that is back.
#[test]
fn a_stall_does_not_outlast_a_handover_from_a_leader_whose_disk_hangs() {
    let tally = sweep(3, 36, |cell, step| {
        (cell.edges, cell.matches, cell.heal_at) = (vec![0, 1, 2], vec![duel(30)], ms(12_000));
        cell.faults = vec![
            fault(7000, Fault::StallPathTo(step as usize % 3), LEADER, 4000),
            fault(8000, Fault::HangDisk(Hang::Everything), LEADER, 520 + 20 * (step / 3)),
        ];
    });
    assert!(tally.get("handovers in timelines") > 0, "{tally}");
}

/// The leader suspects an edge for a moment, and a lossy line stalls one of its players 0.8 s later.
#[test]
fn an_edge_that_was_silent_for_a_moment_is_not_blamed_for_a_stall() {
    let scenario = ironfield_sim::Scenario::mixed(9050, "growth").unwrap();
    let tally = ironfield_sim::run(&scenario).unwrap_or_else(|violation| panic!("{violation}"));
    assert!(tally.get("stalls of unknown cause") > 0, "{tally}");
}

/// A player's edge is killed in the lobby, and 11 s later, two turns into the match, that player restarts its game.
#[test]
fn an_edge_that_was_lost_in_the_lobby_is_not_blamed_for_a_later_restart_of_a_game() {
    let scenario = ironfield_sim::Scenario::mixed(57_000_487, "restarts,gentle,commands").unwrap();
    ironfield_sim::run(&scenario).unwrap_or_else(|violation| panic!("{violation}"));
}

/// Three players restart their games 7 s after the last fault. Their edge has been silent for an instant every second since.
#[test]
fn a_sound_edge_is_not_blamed_when_several_players_restart_their_games() {
    let scenario = ironfield_sim::Scenario::mixed(57_003_311, "plain,gentle,gray,drop-in").unwrap();
    ironfield_sim::run(&scenario).unwrap_or_else(|violation| panic!("{violation}"));
}

/// A player's edge is partitioned during a recovery check, in which no turn closes, and 7 s later that player restarts its game.
#[test]
fn an_edge_that_was_lost_in_a_hold_is_not_blamed_for_a_later_restart_of_a_game() {
    let scenario = ironfield_sim::Scenario::mixed(58_009_073, "plain,backups,officials").unwrap();
    ironfield_sim::run(&scenario).unwrap_or_else(|violation| panic!("{violation}"));
}
