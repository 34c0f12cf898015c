//! What repairs cost and gain for matches of three sizes, on a path of 80 ms with 20 ms of jitter.

use crate::Transport;
use crate::support::play::{Match, play_match, quantile};
use crate::support::{DOWN, Path, Wire, ms};
use ironfield_protocol::Time;
use std::time::Duration;

/// The share of packets lost each way, and the mean length of an outage in milliseconds.
const PATHS: [(f64, u64); 9] = [
    (0.0, 0),
    (0.001, 0),
    (0.003, 0),
    (0.01, 0),
    (0.03, 0),
    (0.05, 0),
    (0.01, 3),
    (0.01, 30),
    (0.01, 150),
];
const SESSION_MINUTES: u64 = 10;

/// A minute is smooth if no turn came this much more than a period after the one before.
const STALL: Duration = Duration::from_millis(150);

pub fn report<T: Transport>(transport: &T, size: &str) {
    let (game, sessions) = match size {
        "small" => (Match::SMALL, 150),
        "medium" => (Match::MEDIUM, 15),
        _ => (Match::LARGE, 15),
    };
    println!(
        "loss  outage_ms  bytes/turn  command_p99  turn_p99  turn_p99.9  turn_max  smooth_minutes"
    );
    for (loss, outage_ms) in PATHS {
        let path = Path { outage: ms(outage_ms), ..Path::internet(loss) };
        let (mut commands, mut delays, mut bytes, mut smooth) = (Vec::new(), Vec::new(), 0, 0);
        for seed in 0..sessions {
            let mut wire =
                Wire::between(transport.client(Time::ZERO), transport.server(), path, seed);
            let played = play_match(&mut wire, game, ms(SESSION_MINUTES * 60_000), 0);
            let minutes = played.gaps.chunks(played.gaps.len().div_ceil(SESSION_MINUTES as usize));
            smooth += minutes.filter(|it| it.iter().all(|&gap| gap <= game.period + STALL)).count();
            commands.extend(played.commands);
            delays.extend(played.delays);
            bytes += wire.tally[DOWN].wire_bytes();
        }
        let [p99, p999, max] = [0.99, 0.999, 1.0].map(|it| quantile(&mut delays, it).as_millis());
        println!(
            "{:3.1}%  {outage_ms:9}  {:10.1}  {:11}  {p99:8}  {p999:10}  {max:8}  {:13.1}%",
            loss * 100.0,
            bytes as f64 / delays.len() as f64,
            quantile(&mut commands, 0.99).as_millis(),
            smooth as f64 * 100.0 / (sessions * SESSION_MINUTES) as f64,
        );
    }
}
