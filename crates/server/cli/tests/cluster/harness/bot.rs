//! A player or spectator on its own thread, with the SDK and the reference game.

use ironfield_client::{Client, Config, Notice, Options, Request, Trace};
use ironfield_demo_game::World;
use ironfield_protocol::api::Pass;
use ironfield_protocol::{InputSeq, Seat, StateHash, TurnNumber};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

const INPUT_EVERY: Duration = Duration::from_millis(25);

/// Its thread ends when it is dropped.
pub struct Bot {
    pub seat: Option<Seat>,
    seen: Arc<Mutex<Seen>>,
}

#[derive(Default)]
pub struct Seen {
    /// Every copy of every turn, as it came.
    pub turns: Vec<(TurnNumber, Vec<u8>)>,
    pub sent: Vec<(InputSeq, Vec<u8>)>,
    pub acknowledged: Vec<InputSeq>,
    /// One more than the newest turn that has come.
    pub head: TurnNumber,
    pub snapshot: Option<TurnNumber>,
    /// The world's hash after the last turn.
    pub outcome: Option<Result<StateHash, String>>,
}

impl Bot {
    pub fn join(pass: Pass) -> Bot {
        Bot::start(pass, false)
    }

    pub fn join_from_seed(pass: Pass) -> Bot {
        Bot::start(pass, true)
    }

    fn start(pass: Pass, from_seed: bool) -> Bot {
        let bot = Bot { seat: pass.seat, seen: Arc::default() };
        let config = Config { from_seed, jitter_buffer: false, trace: true, ..Config::default() };
        let client = Client::connect(pass, Options { config, ..Options::default() }).unwrap();
        let seen = Arc::downgrade(&bot.seen);
        std::thread::spawn(move || play(client, &seen));
        bot
    }

    pub fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().unwrap()
    }

    pub fn head(&self) -> TurnNumber {
        let seen = self.seen();
        if let Some(Err(failure)) = &seen.outcome {
            panic!("the client of seat {:?} failed: {failure}", self.seat);
        }
        seen.head
    }
}

fn play(mut client: Client, seen: &Weak<Mutex<Seen>>) {
    let (mut world, mut input_due) = (None, Instant::now());
    while let Some(seen) = seen.upgrade() {
        client.wait(INPUT_EVERY);
        while let Some(request) = client.next_request() {
            perform(request, &mut client, &mut world);
        }
        let mut seen = seen.lock().unwrap();
        if Instant::now() >= input_due {
            input_due = Instant::now() + INPUT_EVERY;
            // Unique, so that it can be looked for in a turn or on a disk.
            let payload: Vec<_> = std::iter::repeat_with(|| fastrand::u8(..)).take(16).collect();
            seen.sent.extend(client.send(&payload).ok().map(|seq| (seq, payload)));
        }
        while let Some((_, trace)) = client.with_session(|session, _| session.next_trace()) {
            seen.note(trace);
        }
        while let Some(notice) = client.next_notice() {
            seen.outcome = Some(match notice {
                Notice::Ended => Ok(world.as_ref().expect("a match has begun").hash()),
                Notice::Failed(_) | Notice::OutOfSync { .. } | Notice::SnapshotRejected { .. } => {
                    Err(format!("{notice:?}"))
                }
                _ => continue,
            });
            return;
        }
    }
}

fn perform(request: Request, client: &mut Client, world: &mut Option<World>) {
    match (request, world) {
        (Request::Begin { spec }, world) => *world = Some(World::new(&spec)),
        (Request::Restore { state, .. }, world) => {
            *world = World::decode(&state).ok();
            client.restored(world.as_ref().map(World::hash));
        }
        (Request::Play(turn), Some(world)) => world.step(&turn.turn()),
        (Request::Hash { turn }, Some(world)) => client.report(turn, world.hash()),
        (Request::Save { turn }, Some(world)) => client.save(turn, world.hash(), world.encode()),
        (request, None) => panic!("{request:?} came before there was a world"),
    }
}

impl Seen {
    fn note(&mut self, trace: Trace) {
        match trace {
            Trace::Turn { turn, .. } => {
                let number = turn.turn().number();
                self.head = self.head.max(number + 1);
                self.turns.push((number, turn.bytes().to_vec()));
            }
            Trace::Acked { seq, .. } => self.acknowledged.push(seq),
            Trace::Snapshot { turn, .. } => self.snapshot = Some(turn),
            _ => {}
        }
    }
}
