use ironfield_client::{Game, Nondeterminism, check_determinism};
use ironfield_demo_game::{Script, World};
use ironfield_protocol::turn::{EndReason, Event, Input, Turn, TurnWriter};
use ironfield_protocol::{Link, MatchSpec, Seat, StateHash};
use std::sync::atomic::{AtomicU8, Ordering};

const SOUND: u8 = 0;
const READS_A_GLOBAL: u8 = 1;
const SAVES_NOISE: u8 = 2;
const LOADS_WRONG: u8 = 3;
const FORGETS_A_FIELD: u8 = 4;

/// The reference game with the determinism bug that `BUG` names, which is one of the constants
/// above.
struct Flawed<const BUG: u8> {
    world: World,
    unsaved_steps: u32,
}

impl<const BUG: u8> Game for Flawed<BUG> {
    fn begin(spec: &MatchSpec) -> Self {
        Flawed { world: World::new(spec), unsaved_steps: 0 }
    }

    fn step(&mut self, turn: &Turn) {
        static FIRST: AtomicU8 = AtomicU8::new(1);
        self.world.step(turn);
        self.unsaved_steps += 1;
        let by_chance =
            BUG == READS_A_GLOBAL && turn.number() == 50 && FIRST.swap(0, Ordering::Relaxed) == 1;
        if by_chance || (BUG == FORGETS_A_FIELD && self.unsaved_steps == 71) {
            self.world.corrupt();
        }
    }

    fn hash(&self) -> StateHash {
        self.world.hash()
    }

    fn save(&self) -> Vec<u8> {
        let address = (&raw const *self).addr().to_le_bytes();
        [&self.world.encode()[..], if BUG == SAVES_NOISE { &address[..] } else { &[] }].concat()
    }

    fn load(state: &[u8]) -> Option<Self> {
        let mut world = World::decode(state).ok()?;
        if BUG == LOADS_WRONG {
            world.corrupt();
        }
        Some(Flawed { world, unsaved_steps: 0 })
    }
}

fn check<const BUG: u8>() -> Result<StateHash, Nondeterminism> {
    let mut script = Script::new(1, Seat(0));
    let write = |number| {
        let mut bytes = Vec::new();
        let mut writer = TurnWriter::new(&mut bytes, number);
        writer.input(Input {
            seat: Seat(number as u8 % 2),
            seq: number,
            payload: &script.next_move(8),
        });
        writer.finish(Link::default());
        bytes
    };
    let log: Vec<_> = (0..3000).map(write).collect();
    check_determinism::<Flawed<BUG>>(
        &MatchSpec::default(),
        log.iter().map(|bytes| Turn::parse(bytes).unwrap()),
    )
}

#[test]
fn the_reference_game_passes_and_each_planted_bug_is_named() {
    assert!(check::<SOUND>().is_ok());
    assert_eq!(check::<READS_A_GLOBAL>(), Err(Nondeterminism::RunsDiffer { turn: 50 }));
    assert_eq!(check::<SAVES_NOISE>(), Err(Nondeterminism::BytesDiffer { turn: 0 }));
    assert_eq!(check::<LOADS_WRONG>(), Err(Nondeterminism::LoadDiffers { turn: 0 }));
    assert_eq!(
        check::<FORGETS_A_FIELD>(),
        Err(Nondeterminism::StateMissing { saved: 65, turn: 70 })
    );
}

#[test]
fn the_final_hash_is_the_one_that_players_report_and_not_that_of_the_last_turn() {
    let write = |(number, event): (u32, Option<Event>)| {
        let mut bytes = Vec::new();
        let mut writer = TurnWriter::new(&mut bytes, number);
        event.into_iter().for_each(|event| writer.event(event));
        writer.finish(Link::default());
        bytes
    };
    let ending = Event::Ending { reason: EndReason::Finished };
    let events = [None, Some(ending), None, Some(Event::Ended { hashes: vec![] })];
    let log: Vec<_> = (0..).zip(events).map(write).collect();
    let hash_of = |log: &[Vec<u8>]| {
        let turns = log.iter().map(|bytes| Turn::parse(bytes).unwrap());
        check_determinism::<Flawed<SOUND>>(&MatchSpec::default(), turns).unwrap()
    };
    assert_eq!(hash_of(&log), hash_of(&log[..2]));
    assert_ne!(hash_of(&log), hash_of(&log[..1]));
}
