//! Latency on a simulated path of 80 ms with 20 ms of jitter. The same seeds for every transport.

use crate::Transport;
use crate::support::play::{Played, play, quantile};
use crate::support::{DOWN, Path, UP, Wire, ms};
use ironfield_protocol::Time;

/// Many short sessions, since a path's first loss is the one that finds it unprepared.
const SESSIONS: u64 = 300;
const SESSION_S: u64 = 60;

pub fn report<T: Transport>(transport: &T) {
    for loss in [0.0, 0.01, 0.05] {
        let wire = |seed| {
            Wire::between(
                transport.client(Time::ZERO),
                transport.server(),
                Path::internet(loss),
                seed,
            )
        };
        let (mut all, mut traffic, mut smooth) = (Played::default(), [0; 4], 0);
        let (mut uploading, mut downloads) = (Vec::new(), Vec::new());
        for seed in 0..SESSIONS {
            let mut playing = wire(seed);
            let played = play(&mut playing, ms(SESSION_S * 1000), 0);
            smooth += u64::from(played.gaps.iter().all(|&gap| gap <= ms(250)));
            all.commands.extend(played.commands);
            all.gaps.extend(played.gaps);
            let (up, down) = (playing.tally[UP], playing.tally[DOWN]);
            let counts = [down.packets, up.packets, down.bytes, up.bytes];
            traffic.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);

            uploading.extend(play(&mut wire(seed), ms(10_000), 8 << 10).commands);
            let mut joining = wire(seed);
            (joining.player.unsent, joining.edge.unsent) = (vec![0; 120], vec![0; 100_000]);
            joining.until(ms(60_000), |wire| wire.player.received.len() == 100_000);
            downloads.push(joining.now - Time::ZERO);
        }
        let commands =
            [0.5, 0.99, 0.999].map(|share| quantile(&mut all.commands, share).as_millis());
        let per_s = traffic.map(|sum| sum as f64 / (SESSIONS * SESSION_S) as f64);
        println!(
            "{}, {}% loss: command p50/p99/p99.9 {commands:?} ms; minutes with no gap over 250 ms {:.1}%; \
             packets/s {:.1} down {:.1} up; bytes/s {:.0} down {:.0} up; p99 while uploading {} ms; \
             median join with 100 kB {} ms",
            transport.name(),
            loss * 100.0,
            smooth as f64 * 100.0 / SESSIONS as f64,
            per_s[0],
            per_s[1],
            per_s[2],
            per_s[3],
            quantile(&mut uploading, 0.99).as_millis(),
            quantile(&mut downloads, 0.5).as_millis(),
        );
    }
}
