//! Prints what the game costs a bot: `cargo run --release -p ironfield-demo-game --example
//! step_cost`.

use ironfield_demo_game::{Script, World, setup};
use ironfield_protocol::turn::{Input, Turn, TurnWriter};
use ironfield_protocol::{Link, MatchSpec, Seat};
use std::hint::black_box;
use std::time::Instant;

const TURNS: u32 = 36_000;

/// A match in which each seat sends 24 bytes every fourth turn.
fn log(seats: u8) -> Vec<Vec<u8>> {
    let mut script = Script::new(1, Seat(0));
    let turn = |number| {
        let mut bytes = Vec::new();
        let mut writer = TurnWriter::new(&mut bytes, number);
        for seat in (0..seats).filter(|&seat| (number + u32::from(seat)) % 4 == 0) {
            writer.input(Input { seat: Seat(seat), seq: number, payload: &script.next_move(24) });
        }
        writer.finish(Link::default());
        bytes
    };
    (0..TURNS).map(turn).collect()
}

fn nanos_each(times: u32, mut work: impl FnMut(usize)) -> u128 {
    let start = Instant::now();
    (0..times as usize).for_each(&mut work);
    start.elapsed().as_nanos() / u128::from(times)
}

fn main() {
    for seats in [2, 5, 8] {
        let log = log(seats);
        let turns: Vec<_> = log.iter().map(|bytes| Turn::parse(bytes).unwrap()).collect();
        let mut world =
            World::new(&MatchSpec { seats, setup: setup(200_000), ..Default::default() });
        let step = nanos_each(TURNS, |number| world.step(&turns[number]));
        let hash = nanos_each(TURNS, |_| _ = black_box(black_box(&world).hash()));
        let encode = nanos_each(100, |_| _ = black_box(world.encode()));
        println!("{seats} seats: step {step} ns, hash {hash} ns, encode 200 KB {encode} ns");
    }
}
