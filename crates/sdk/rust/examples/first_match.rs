//! The game of `docs/games/guide.md`: a tug of war. Give it a pass to play, or a replay's path to check.

use ironfield_client::protocol::Pass;
use ironfield_client::protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_client::protocol::turn::Turn;
use ironfield_client::protocol::{MatchSpec, StateHash};
use ironfield_client::{Client, Game, Notice, Options, Request, check_determinism};
use std::error::Error;
use std::time::Duration;

#[derive(Default)]
pub struct Tug {
    rope: i32,
    pulls: u32,
    clock: u32,
}

impl Tug {
    /// Who won, once a hundred pulls have decided it. Every player gets the same bytes.
    pub fn outcome(&self) -> Option<Vec<u8>> {
        let winner = if self.rope < 0 { "left wins" } else { "right wins" };
        (self.pulls >= 100).then(|| winner.into())
    }
}

impl Game for Tug {
    fn begin(_: &MatchSpec) -> Tug {
        Tug::default()
    }

    fn step(&mut self, turn: &Turn) {
        self.clock += 1;
        for input in turn.inputs() {
            // An input is whatever bytes a player chose to send, so check it.
            if let ([strength @ 1..=3], None) = (input.payload, self.outcome()) {
                let side = if input.seat.0 % 2 == 0 { -1 } else { 1 };
                self.rope += side * i32::from(*strength);
                self.pulls += 1;
            }
        }
    }

    fn hash(&self) -> StateHash {
        let [clock, pulls, rope] = [self.clock, self.pulls, self.rope as u32].map(u64::from);
        ((clock << 48) ^ (pulls << 32) ^ rope).into()
    }

    fn save(&self) -> Vec<u8> {
        [self.rope.to_le_bytes(), self.pulls.to_le_bytes(), self.clock.to_le_bytes()].concat()
    }

    fn load(state: &[u8]) -> Option<Tug> {
        let (&[rope, pulls, clock], []) = state.as_chunks() else { return None };
        let [pulls, clock] = [pulls, clock].map(u32::from_le_bytes);
        Some(Tug { rope: i32::from_le_bytes(rope), pulls, clock })
    }
}

pub fn play(pass: Pass) -> Result<StateHash, Box<dyn Error>> {
    let mut client = Client::connect(pass, Options::default())?;
    let mut world = Tug::default();
    while !client.is_over() {
        client.wait(Duration::from_millis(16)); // A real game draws a frame here instead.
        while let Some(request) = client.next_request() {
            match request {
                Request::Begin { spec } => world = Tug::begin(&spec),
                Request::Restore { state, .. } => {
                    let loaded = Tug::load(&state);
                    client.restored(loaded.as_ref().map(Tug::hash));
                    world = loaded.unwrap_or_default();
                }
                Request::Play(saved) => {
                    world.step(&saved.turn());
                    decide(&mut client, &world);
                }
                Request::Hash { turn } => client.report(turn, world.hash()),
                Request::Save { turn } => client.save(turn, world.hash(), world.save()),
            }
        }
        while let Some(notice) = client.next_notice() {
            match notice {
                Notice::Failed(why) => return Err(why.into()),
                Notice::InputSaved { .. } => println!("the rope is at {}", world.rope),
                Notice::Interrupted => println!("Interrupted: {:?}", client.last_error()),
                other => println!("{other:?}"),
            }
        }
    }
    Ok(client.final_hash().ok_or("this client left before the end")?)
}

/// Stands in for a player's hands. It may use chance: only the world must be deterministic.
fn decide(client: &mut Client, world: &Tug) {
    // These calls fail for a spectator, and once the match is over.
    if let Some(outcome) = world.outcome() {
        client.finish_with(&outcome).ok();
    } else if fastrand::bool() {
        client.send(&[fastrand::u8(1..=3)]).ok();
    }
}

pub fn check(replay_file: &[u8]) -> Result<StateHash, Box<dyn Error>> {
    let replay = Replay::read(replay_file, BODY_BYTES_MAX)?;
    Ok(check_determinism::<Tug>(&replay.header().spec, replay.turns())?)
}

fn main() -> Result<(), Box<dyn Error>> {
    let argument = std::env::args().nth(1).ok_or("give a pass, or the path of a replay")?;
    let hash = if argument.starts_with('{') {
        play(serde_json::from_str(&argument)?)?
    } else {
        check(&std::fs::read(argument)?)?
    };
    println!("the final hash is {hash}");
    Ok(())
}
