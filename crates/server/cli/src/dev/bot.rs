//! A bot that plays the reference game through the SDK, as a game would.

use ironfield_client::{Client, Options, Request, Trust};
use ironfield_demo_game::{Script, World};
use ironfield_protocol::api::Pass;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Seat, StateHash, TurnNumber};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const FRAME: Duration = Duration::from_millis(50);
const ORDERS_PER_TURN: f32 = 0.25;

/// What a bot has seen since it was last asked.
#[derive(Default)]
pub struct Progress {
    pub latest: Option<(TurnNumber, StateHash)>,
    pub longest_wait: Duration,
    pub events: Vec<Event>,
}

#[derive(Default)]
struct Shared {
    progress: Mutex<Progress>,
    diverge: AtomicBool,
}

/// A bot on a thread of its own. It plays until its match ends or it is dropped.
pub struct Bot {
    pub seat: Seat,
    shared: Arc<Shared>,
    thread: JoinHandle<()>,
}

impl Bot {
    /// Starts a bot, which finishes the match after `length` turns.
    pub fn start(pass: Pass, trust: Trust, length: TurnNumber) -> std::io::Result<Bot> {
        let (seat, shared) = (pass.seat.unwrap_or_default(), Arc::new(Shared::default()));
        let options = Options { trust, ..Options::default() };
        let (client, inside) = (Client::connect(pass, options)?, shared.clone());
        let thread = std::thread::spawn(move || play(client, seat, length, &inside));
        Ok(Bot { seat, shared, thread })
    }

    pub fn progress(&self) -> Progress {
        std::mem::take(&mut self.shared.progress.lock().unwrap())
    }

    /// Makes the bot corrupt its game state. Returns false if it had been told to already.
    pub fn diverge(&self) -> bool {
        !self.shared.diverge.swap(true, Relaxed)
    }

    pub fn is_over(&self) -> bool {
        self.thread.is_finished()
    }
}

fn play(mut client: Client, seat: Seat, length: TurnNumber, shared: &Arc<Shared>) {
    let mut script = Script::new(fastrand::u64(..), seat);
    let (mut world, mut is_wrong, mut played_at) = (None, false, None::<Instant>);
    while !client.is_over() && Arc::strong_count(shared) > 1 {
        while let Some(request) = client.next_request() {
            if let (Request::Hash { turn } | Request::Save { turn }, Some(world)) =
                (&request, &world)
            {
                client
                    .report_parts(*turn, World::hash(world), &World::parts(world))
                    .expect("they are valid");
            }
            match (request, &mut world) {
                (Request::Begin { spec }, world) => *world = Some(World::new(&spec)),
                (Request::Restore { state, .. }, world) => {
                    *world = World::decode(&state).ok();
                    client.restored(world.as_ref().map(World::hash));
                }
                (Request::Play(saved), Some(world)) => {
                    let turn = saved.turn();
                    world.step(&turn);
                    if !is_wrong && shared.diverge.load(Relaxed) {
                        world.corrupt();
                        is_wrong = true;
                    }
                    let waited = played_at.replace(Instant::now()).map(|at| at.elapsed());
                    let mut progress = shared.progress.lock().unwrap();
                    progress.latest = Some((turn.number(), world.hash()));
                    progress.longest_wait = progress.longest_wait.max(waited.unwrap_or_default());
                    progress.events.extend(turn.events());
                    if turn.number() == length {
                        let kills = world.players().iter().map(|it| it.kills);
                        let (_, winner) = kills.zip(0..).max().unwrap_or_default();
                        client.finish_with(format!("seat {winner} won").as_bytes()).ok();
                    } else if fastrand::f32() < ORDERS_PER_TURN {
                        // An order that is refused in a long outage is not worth keeping.
                        client.send(&script.order(fastrand::usize(8..=24))).ok();
                    }
                }
                (Request::Hash { turn }, Some(world)) => client.report(turn, world.hash()),
                (Request::Save { turn }, Some(world)) => {
                    client.save(turn, world.hash(), world.encode())
                }
                (_, None) => unreachable!("the SDK has a world made before it is used"),
            }
        }
        while client.next_notice().is_some() {}
        client.wait(FRAME);
    }
}
