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

/// The traffic of one seat.
#[derive(Clone, Copy)]
pub struct Match {
    pub period: Duration,
    pub inputs_per_s: f64,
    pub input_len: usize,
    /// Draws a turn's length, which must be over 1.
    pub turn_len: fn(&mut fastrand::Rng) -> usize,
}

impl Match {
    pub const STEADY: Match = Match {
        period: PERIOD,
        inputs_per_s: INPUTS_PER_S,
        input_len: INPUT_LEN,
        turn_len: |_| TURN_LEN,
    };
    /// Lean turns of real commands. Nearly half are empty, and a few are long.
    pub const SMALL: Match = Match {
        input_len: 16,
        turn_len: |random| {
            if random.f64() < 0.45 { 4 } else { 12 + (-21.0 * (1.0 - random.f64()).ln()) as usize }
        },
        ..Match::STEADY
    };
    /// 32 seats at 60 turns a second.
    pub const MEDIUM: Match = Match {
        period: Duration::from_micros(16_667),
        inputs_per_s: 60.0,
        input_len: 12,
        turn_len: |random| random.usize(260..340),
    };
    /// 160 seats at 30 turns a second.
    pub const LARGE: Match = Match {
        period: Duration::from_micros(33_333),
        inputs_per_s: 30.0,
        input_len: 12,
        turn_len: |random| random.usize(1350..1550),
    };
}

#[derive(Default)]
pub struct Played {
    /// From the sending of each turn to its arrival.
    pub delays: Vec<Duration>,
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
    play_match(wire, Match::STEADY, span, chunk)
}

pub fn play_match<C: ClientEnd, S: ServerEnd>(
    wire: &mut Wire<C, S>,
    game: Match,
    span: Duration,
    chunk: usize,
) -> Played {
    let input_gap = |random: &mut _| poisson_gap(random).mul_f64(INPUTS_PER_S / game.inputs_per_s);
    let mut sent_turns = VecDeque::new();
    frame::put_bytes(&mut wire.player.unsent, &[REPORT; 120]);
    assert!(wire.until(ms(10_000), |wire| !wire.edge.received.is_empty()));
    let (end, mut played) = (wire.now + span, Played::default());
    let (mut close_at, mut input_at) =
        (wire.now + game.period, wire.now + input_gap(&mut wire.random));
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
            frame::put_bytes(&mut edge.unsent, &vec![inputs as u8; (game.turn_len)(random)]);
            sent_turns.push_back(*now);
            close_at += game.period;
        }
        drain_frames(&mut player.received, |body| {
            if body.len() == 1 {
                return may_upload = true;
            }
            played
                .commands
                .extend(waiting.drain(..usize::from(body[0])).map(|sent: Time| *now - sent));
            played.delays.extend(sent_turns.pop_front().map(|sent| *now - sent));
            played.gaps.extend(last_turn.replace(*now).map(|last| *now - last));
            if played.gaps.len() % 10 == 9 {
                frame::put_bytes(&mut player.unsent, &[REPORT; 13]);
            }
        });
        if *now >= input_at {
            frame::put_bytes(&mut player.unsent, &vec![INPUT; game.input_len]);
            waiting.push_back(*now);
            input_at = *now + input_gap(random);
        }
        if std::mem::take(&mut may_upload) {
            frame::put_bytes(&mut player.unsent, &vec![CHUNK; chunk]);
        }
    }
    played
}

/// Keeps a standby connection for `span`, as the SDK does: a ping every 10 s, which is answered.
pub fn stand_by<C: ClientEnd, S: ServerEnd>(wire: &mut Wire<C, S>, span: Duration) {
    let end = wire.now + span;
    while wire.now < end {
        let next_ping = wire.now + ms(10_000);
        wire.player.unsent.extend([0; 3]);
        wire.until(ms(10_000), |wire| !wire.edge.received.is_empty());
        wire.edge.unsent.append(&mut wire.edge.received);
        wire.wait(next_ping.min(end) - wire.now);
    }
    wire.player.received.clear();
}
