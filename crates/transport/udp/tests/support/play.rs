//! One seat of a five-player match at ten turns a second, as `workloads/steady.toml` has it.

use super::{ClientEnd, ServerEnd, Wire, ms};
use ironfield_protocol::{Time, frame};
use std::collections::VecDeque;
use std::time::Duration;

pub const PERIOD: Duration = Duration::from_millis(100);
pub const INPUTS_PER_S: f64 = 2.5;
pub const INPUT_LEN: usize = 28;
pub const TURN_LEN: usize = 50;

/// From the close of a turn until it is saved and at the edge.
const COMMIT: Duration = Duration::from_millis(5);

const INPUT: u8 = 0;
const REPORT: u8 = 1;
const CHUNK: u8 = 2;

#[derive(Default)]
pub struct Played {
    /// From each input to the arrival of the turn that holds it.
    pub commands: Vec<Duration>,
    /// Between the arrivals of consecutive turns.
    pub gaps: Vec<Duration>,
}

pub fn quantile(samples: &mut [Duration], share: f64) -> Duration {
    samples.sort();
    samples[((samples.len() - 1) as f64 * share) as usize]
}

pub fn poisson_gap(random: &mut fastrand::Rng) -> Duration {
    Duration::from_secs_f64(-(1.0 - random.f64()).ln() / INPUTS_PER_S)
}

fn drain_frames(bytes: &mut Vec<u8>, mut each: impl FnMut(&[u8])) {
    let mut rest = &bytes[..];
    while let Some(body) = frame::take(&mut rest, usize::MAX).unwrap() {
        each(body);
    }
    bytes.drain(..bytes.len() - rest.len());
}

/// Plays for `span`. With `chunk` above 0 the player also uploads without end, as the SDK does: a
/// chunk of that size, and the next when the edge has answered.
pub fn play<C: ClientEnd, S: ServerEnd>(
    wire: &mut Wire<C, S>,
    span: Duration,
    chunk: usize,
) -> Played {
    frame::put_bytes(&mut wire.player.unsent, &[REPORT; 120]);
    assert!(wire.until(ms(10_000), |wire| !wire.edge.received.is_empty()));
    let (end, mut played) = (wire.now + span, Played::default());
    let (mut close_at, mut input_at) =
        (wire.now + PERIOD, wire.now + poisson_gap(&mut wire.random));
    let (mut waiting, mut taken) = (VecDeque::new(), VecDeque::new());
    let (mut last_turn, mut may_upload) = (None::<Time>, chunk > 0);
    while wire.now < end {
        wire.step(input_at.min(close_at + COMMIT));
        let Wire { now, player, edge, random, .. } = wire;
        drain_frames(&mut edge.received, |body| match body[0] {
            INPUT => taken.push_back(*now),
            CHUNK => frame::put_bytes(&mut edge.unsent, &[0]),
            _ => {}
        });
        if *now >= close_at + COMMIT {
            let inputs = taken.drain(..taken.partition_point(|&at| at <= close_at)).count();
            frame::put_bytes(&mut edge.unsent, &[inputs as u8; TURN_LEN]);
            close_at += PERIOD;
        }
        drain_frames(&mut player.received, |body| {
            if body.len() != TURN_LEN {
                return may_upload = true;
            }
            played
                .commands
                .extend(waiting.drain(..usize::from(body[0])).map(|sent: Time| *now - sent));
            played.gaps.extend(last_turn.replace(*now).map(|last| *now - last));
            if played.gaps.len() % 10 == 9 {
                frame::put_bytes(&mut player.unsent, &[REPORT; 13]);
            }
        });
        if *now >= input_at {
            frame::put_bytes(&mut player.unsent, &[INPUT; INPUT_LEN]);
            waiting.push_back(*now);
            input_at = *now + poisson_gap(random);
        }
        if std::mem::take(&mut may_upload) {
            frame::put_bytes(&mut player.unsent, &vec![CHUNK; chunk]);
        }
    }
    played
}

/// Keeps a standby connection for `span`, as the SDK does: a ping every 5 s, which is answered.
pub fn stand_by<C: ClientEnd, S: ServerEnd>(wire: &mut Wire<C, S>, span: Duration) {
    let end = wire.now + span;
    while wire.now < end {
        let next_ping = wire.now + ms(5000);
        wire.player.unsent.extend([0; 3]);
        wire.until(ms(5000), |wire| !wire.edge.received.is_empty());
        wire.edge.unsent.append(&mut wire.edge.received);
        wire.wait(next_ping.min(end) - wire.now);
    }
    wire.player.received.clear();
}
