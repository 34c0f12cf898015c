//! Latency and bytes on a simulated path of 80 ms with 20 ms of jitter. Every transport gets the
//! same seeds.

use crate::Transport;
use crate::support::play::{Played, play, quantile, stand_by};
use crate::support::{DOWN, Path, UP, Wire, ms};
use ironfield_protocol::Time;

/// The minutes of play behind each row.
const MINUTES: u64 = 600;
const TURNS_PER_MINUTE: usize = 600;

/// One row: the share of packets lost each way, the mean length of an outage in milliseconds, and
/// the length of a session in minutes.
///
/// With no outages, each packet is lost independently. Short sessions are the harder case, since a
/// path's first loss is the one that finds it unprepared.
const CASES: [(f64, u64, u64); 9] = [
    (0.0, 0, 1),
    (0.0, 0, 20),
    (0.001, 0, 20),
    (0.01, 0, 1),
    (0.01, 0, 20),
    (0.05, 0, 1),
    (0.01, 30, 1),
    (0.05, 30, 1),
    (0.01, 150, 1),
];

pub fn report<T: Transport>(transport: &T) {
    println!(
        "{}; bytes are from the server, with IP headers and an idle standby",
        transport.name()
    );
    println!(
        "loss  outage_ms  minutes  bytes/turn  p50  p99  p99.9  smooth_minutes  packets/s_down  \
         packets/s_up  p99_uploading  join_100kB_ms"
    );
    for (loss, outage_ms, minutes) in CASES {
        let path = Path { outage: ms(outage_ms), ..Path::internet(loss) };
        let wire =
            |seed| Wire::between(transport.client(Time::ZERO), transport.server(), path, seed);
        let (mut all, mut smooth) = (Played::default(), 0);
        let (mut bytes, mut packets_down, mut packets_up) = (0, 0, 0);
        let (mut uploading, mut downloads) = (Vec::new(), Vec::new());
        for seed in 0..MINUTES / minutes {
            let (mut playing, mut standby) = (wire(seed), wire(!seed));
            let played = play(&mut playing, ms(minutes * 60_000), 0);
            stand_by(&mut standby, ms(minutes * 60_000));
            let each_minute = played.gaps.chunks(TURNS_PER_MINUTE).take(minutes as usize);
            smooth += each_minute.filter(|gaps| gaps.iter().all(|&gap| gap <= ms(250))).count();
            all.commands.extend(played.commands);
            all.gaps.extend(played.gaps);
            for tally in [playing.tally, standby.tally] {
                bytes += tally[DOWN].wire_bytes();
                packets_down += tally[DOWN].packets;
                packets_up += tally[UP].packets;
            }

            uploading.extend(play(&mut wire(seed), ms(10_000), 8 << 10).commands);
            let mut joining = wire(seed);
            (joining.player.unsent, joining.edge.unsent) = (vec![0; 120], vec![0; 100_000]);
            joining.until(ms(60_000), |wire| wire.player.received.len() == 100_000);
            downloads.push(joining.now - Time::ZERO);
        }
        let [p50, p99, p999] =
            [0.5, 0.99, 0.999].map(|share| quantile(&mut all.commands, share).as_millis());
        let per_s = |count| count as f64 / (MINUTES * 60) as f64;
        println!(
            "{:3.1}%  {outage_ms:9}  {minutes:7}  {:10.0}  {p50:3}  {p99:3}  {p999:5}  {:13.1}%  {:14.1}  {:12.1}  \
             {:13}  {:13}",
            loss * 100.0,
            bytes as f64 / all.gaps.len() as f64,
            smooth as f64 * 100.0 / MINUTES as f64,
            per_s(packets_down),
            per_s(packets_up),
            quantile(&mut uploading, 0.99).as_millis(),
            quantile(&mut downloads, 0.5).as_millis(),
        );
    }
}
