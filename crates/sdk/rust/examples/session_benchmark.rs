//! Prints what a session costs, and what its jitter buffer does on simulated links:
//! `cargo run --release -p ironfield-client --example session_benchmark`.

use ironfield_client::{Config, ConnId, Effect, Request, Session};
use ironfield_protocol::api::Pass;
use ironfield_protocol::client::{ServerMessage, Welcome};
use ironfield_protocol::turn::{Input, TurnWriter};
use ironfield_protocol::{EdgeAddress, Link, MatchId, MatchSpec, Seat, StateHash, Time, frame};
use std::time::{Duration, Instant};

const TURNS: u32 = 36_000;
const PERIOD: Duration = Duration::from_millis(100);

fn framed(message: ServerMessage) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::put(&mut bytes, &message);
    bytes
}

/// An hour of turns, each with one input of 24 bytes.
fn log() -> Vec<Vec<u8>> {
    let mut link = Link::genesis(&MatchSpec::default());
    let turn = |seq| {
        let mut bytes = Vec::new();
        let mut writer = TurnWriter::new(&mut bytes, seq);
        writer.input(Input { seat: Seat(1), seq, payload: &[7; 24] });
        link = writer.finish(link);
        framed(ServerMessage::Turn(&bytes))
    };
    (0..TURNS).map(turn).collect()
}

fn joined(jitter_buffer: bool) -> (Session, ConnId) {
    let (seat, edges) = (Some(Seat(0)), vec![EdgeAddress::default()]);
    let pass = Pass {
        match_id: MatchId::default(),
        seat,
        ticket: String::new(),
        edges,
        occupancy: None,
        caches: vec![],
    };
    let mut session = Session::new(Time::ZERO, pass, Config { jitter_buffer, ..Config::default() });
    let Some(Effect::Dial { conn, .. }) = session.next_effect() else { panic!("it did not dial") };
    let welcome =
        Welcome { spec: MatchSpec::default(), seat, head: 0, first_seq: 1, silence_ms: u32::MAX };
    session.received(Time::ZERO, conn, &framed(ServerMessage::Welcome(welcome)));
    (session, conn)
}

/// When each turn was played.
fn play(log: &[Vec<u8>], arrivals: &[Time], jitter_buffer: bool) -> Vec<Time> {
    let ((mut session, conn), mut played) = (joined(jitter_buffer), Vec::new());
    for (number, (turn, &arrival)) in log.iter().zip(arrivals).enumerate() {
        session.received(arrival, conn, turn);
        while session.next_request_at() < arrivals.get(number + 1).copied().unwrap_or(Time::NEVER) {
            let now = arrival.max(session.next_request_at());
            match session.next_request(now) {
                Some(Request::Play(_)) => played.push(now),
                Some(Request::Hash { turn }) => session.report(now, turn, StateHash::default()),
                _ => {}
            }
        }
        session.tick(arrival);
        std::hint::black_box(session.deadline());
        while session.next_effect().is_some() {}
    }
    played
}

/// A lost packet comes 280 ms late, as over TCP with a round trip of 80 ms, and holds up the rest.
fn arrivals(jitter_ms: u64, loss: f64) -> Vec<Time> {
    let (mut rng, mut last) = (fastrand::Rng::with_seed(1), Time::ZERO);
    let arrive = |number| {
        let late_ms = rng.u64(..=jitter_ms) + if rng.f64() < loss { 280 } else { 0 };
        last = last.max(Time::ZERO + PERIOD * number + Duration::from_millis(late_ms));
        last
    };
    (0..TURNS).map(arrive).collect()
}

fn main() {
    let (log, steady) = (log(), arrivals(0, 0.0));
    let start = Instant::now();
    play(&log, &steady, true);
    println!(
        "{:?} a turn; {} bytes before its buffers",
        start.elapsed() / TURNS,
        size_of::<Session>()
    );

    for (jitter_ms, loss) in [(0, 0.0), (20, 0.0), (80, 0.0), (20, 0.01), (20, 0.05)] {
        let arrivals = arrivals(jitter_ms, loss);
        for buffer in [false, true] {
            let played = play(&log, &arrivals, buffer);
            let gaps_over =
                |ms| played.windows(2).filter(|at| (at[1] - at[0]).as_millis() > ms).count();
            let held: Duration = played.iter().zip(&arrivals).map(|(&at, &came)| at - came).sum();
            println!(
                "jitter {jitter_ms} ms, loss {loss}, buffer {buffer}: {} gaps over 116 ms, {} over 250 ms, held {:?}",
                gaps_over(116),
                gaps_over(250),
                held / TURNS,
            );
        }
    }
}
