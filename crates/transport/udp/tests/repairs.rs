//! What a server adds on a lossy path, and what that hides. Time is simulated.

mod support;

use std::time::Duration;
use support::play::{Match, Played, play_match, quantile};
use support::*;

/// The bytes for each turn, the commands' p99 and the share of smooth minutes, over `sessions` of ten minutes.
fn measure(path: Path, game: Match, sessions: u64, reads_lean: bool) -> (u64, Duration, f64) {
    let (mut bytes, mut turns, mut commands, mut rough) = (0, 0, Vec::new(), 0);
    for seed in 0..sessions {
        let mut wire = Wire::new(path, seed);
        assert!(wire.until(ms(5000), |wire| wire.connection.is_some()));
        if !reads_lean {
            wire.client.refuse_lean();
        }
        let played = play_match(&mut wire, game, ms(600_000), 0);
        let minutes = played.gaps.chunks(played.gaps.len().div_ceil(10));
        rough += minutes.filter(|it| it.iter().any(|&gap| gap > game.period + ms(150))).count();
        (bytes, turns) = (bytes + wire.tally[DOWN].wire_bytes(), turns + played.gaps.len() as u64);
        commands.extend(played.commands);
    }
    (bytes / turns, quantile(&mut commands, 0.99), 1.0 - rough as f64 / (sessions * 10) as f64)
}

#[test]
fn a_small_match_pays_for_no_more_repair_than_keeps_it_quick_and_smooth() {
    for (loss, bytes_max, smooth_min) in [(0.001, 90, 0.9), (0.01, 134, 0.97), (0.05, 160, 0.97)] {
        let (bytes, p99, smooth) = measure(Path::internet(loss), Match::SMALL, 10, true);
        assert!(
            bytes <= bytes_max && p99 <= ms(205) && smooth >= smooth_min,
            "{bytes} bytes, {p99:?} and {smooth} at {loss}"
        );
    }
}

#[test]
fn a_client_of_version_1_gets_duplicates_in_place_of_parity() {
    let (bytes, p99, smooth) = measure(Path::internet(0.01), Match::SMALL, 10, false);
    assert!(bytes > 160 && p99 <= ms(205) && smooth >= 0.97, "{bytes}, {p99:?} and {smooth}");
}

#[test]
fn parity_repairs_a_turn_of_any_length_at_once_and_the_one_before_if_both_its_packets_were_lost() {
    let mut wire = Wire::new(Path { round_trip: ms(80), ..Path::default() }, 1);
    assert!(wire.until(ms(5000), |wire| wire.connection.is_some()));
    let mut sent = Vec::<u8>::new();
    // Loses what the server sends in the first `lost_ms` of a period, and says whether the client has all 55 ms into it.
    let mut turn = |wire: &mut Wire, len, lost_ms| {
        let bytes = wire.noise(len);
        sent.extend(&bytes);
        wire.edge.unsent.extend(bytes);
        wire.path.loss = 1.0;
        wire.wait(ms(lost_ms));
        wire.path.loss = 0.0;
        wire.wait(ms(55 - lost_ms));
        let has_all = wire.player.received == sent;
        wire.wait(ms(45));
        has_all
    };
    (0..100).for_each(|it| _ = turn(&mut wire, 20, u64::from(it == 20)));
    for lens in [[1, 1], [4, 60], [60, 4], [128, 127], [200, 250], [256, 256], [1, 511]] {
        for lost_ms in [[0, 1], [20, 0]] {
            // Enough packets get through for the loss to count as moderate, and for a gap to be forgotten.
            (0..300).for_each(|it| _ = turn(&mut wire, 20, u64::from(it == 100)));
            (0..340).for_each(|it| _ = turn(&mut wire, 20, u64::from(it % 100 == 0)));
            // The client's acknowledgement must not take the first turn out of the parity.
            wire.player.unsent.push(0);
            turn(&mut wire, lens[0], lost_ms[0]);
            assert!(turn(&mut wire, lens[1], lost_ms[1]), "{lens:?} and {lost_ms:?}");
            assert!(wire.last_down.len() < lens[0].max(lens[1]) + 36);
        }
    }
}

/// A busy machine adds such jitter at both ends.
#[test]
fn jitter_does_not_cost_a_large_match_its_duplicates() {
    let path = Path { jitter: ms(60), ..Path::internet(0.01) };
    let played = |seed| play_match(&mut Wire::new(path, seed), Match::LARGE, ms(60_000), 0).delays;
    let mut delays: Vec<_> = (0..40).flat_map(played).collect();
    let [p99, longest] = [0.99, 1.0].map(|share| quantile(&mut delays, share));
    assert!(p99 <= ms(100) && longest <= ms(250), "{p99:?} and {longest:?}");
}

/// The most by which a run of turns took longer than their match's rate and 5%. P10 (keeps the rate) allows 250 ms.
fn most_behind(played: &Played, game: Match) -> Duration {
    let behind = played.gaps.iter().scan(Duration::ZERO, |behind, &gap| {
        *behind = (*behind + gap).saturating_sub(game.period * 21 / 20);
        Some(*behind)
    });
    behind.max().unwrap()
}

/// The seeds whose sessions break that promise.
fn breaches(path: Path, game: Match, seconds: u64, sessions: u64) -> Vec<u64> {
    let played = |seed| play_match(&mut Wire::new(path, seed), game, ms(1000 * seconds), 0);
    (0..sessions).filter(|&seed| most_behind(&played(seed), game) > ms(250)).collect()
}

/// Once in a hundred sessions, a path's first loss takes both a turn and the packet that repeats it.
#[test]
fn a_small_match_keeps_its_rate_though_a_paths_first_loss_takes_two_turns() {
    assert_eq!(breaches(Path::internet(0.01), Match::SMALL, 30, 500), [0; 0]);
}

#[test]
fn the_first_loss_on_a_path_that_had_proved_clean_is_no_stall() {
    let (.., smooth) = measure(Path::internet(0.001), Match::SMALL, 10, true);
    assert_eq!(smooth, 1.0);
}

#[test]
fn a_large_match_keeps_its_rate_on_a_path_that_shuffles_its_turns() {
    let path = Path { jitter: ms(100), ..Path::internet(0.01) };
    assert_eq!(breaches(path, Match::LARGE, 60, 20), [0; 0]);
}

#[test]
fn a_server_whose_turns_are_often_late_is_seldom_told_so() {
    let packets_up = |late_ms: u64| {
        let mut wire = Wire::new(Path { round_trip: ms(80), ..Path::default() }, 1);
        assert!(wire.until(ms(5000), |wire| wire.connection.is_some()));
        for turn in 0..600 {
            wire.edge.unsent.extend([0; 20]);
            wire.wait(ms(if turn % 6 == 0 { 100 + late_ms } else { 100 }));
        }
        wire.tally[UP].packets
    };
    let [punctual, late] = [0, 60].map(packets_up);
    // A hundred turns are late. That run takes 6 s longer, and so has a few more ordinary acknowledgements too.
    assert!(late <= punctual + 20, "{late} packets, and {punctual} when turns are on time");
}
