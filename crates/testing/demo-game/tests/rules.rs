use ironfield_demo_game::{Script, World, setup};
use ironfield_protocol::turn::{Event, Input, Turn, TurnWriter};
use ironfield_protocol::{Link, MatchSpec, Seat, SeatSet};

fn spec(seats: u8, state_bytes: u32) -> MatchSpec {
    MatchSpec { seats, seed: 7, setup: setup(state_bytes), ..MatchSpec::default() }
}

fn step(world: &mut World, write: impl FnOnce(&mut TurnWriter)) {
    let mut bytes = Vec::new();
    let mut writer = TurnWriter::new(&mut bytes, world.turns());
    write(&mut writer);
    writer.finish(Link::default());
    world.step(&Turn::parse(&bytes).unwrap());
}

fn play(world: &mut World, turns: u32) {
    for _ in 0..turns {
        let seat = Seat((world.turns() % world.players().len() as u32) as u8);
        let payload = Script::new(world.turns().into(), seat).next_move(12);
        step(world, |turn| turn.input(Input { seat, seq: 0, payload: &payload }));
    }
}

#[test]
fn scripted_armies_mine_upgrade_and_fight() {
    for seats in 2..=8 {
        let mut world = World::new(&spec(seats, 0));
        play(&mut world, 6000);
        assert!(world.players().iter().all(|player| player.level > 0), "{:?}", world.players());
        assert!(world.players().iter().all(|player| player.kills > 0), "{:?}", world.players());
    }
}

#[test]
fn every_input_byte_and_change_of_standing_marks_the_state_for_good() {
    let hash_after = |write: &dyn Fn(&mut TurnWriter)| {
        let mut world = World::new(&spec(2, 0));
        step(&mut world, write);
        play(&mut world, 100);
        world.hash()
    };
    let seat = Seat(1);
    let mut hashes = vec![hash_after(&|_| {})];
    for at in 0..=64 {
        let mut payload = [0; 64];
        payload.iter_mut().skip(at).take(1).for_each(|byte| *byte = 0x80);
        hashes.push(hash_after(&|turn| turn.input(Input { seat, seq: 0, payload: &payload })));
    }
    hashes.push(hash_after(&|turn| turn.input(Input { seat, seq: 0, payload: &[] })));
    let started = Event::Started { present: SeatSet::all(2) };
    for event in [started, Event::Joined { seat }, Event::Dropped { seat }, Event::Left { seat }] {
        hashes.push(hash_after(&|turn| turn.event(event.clone())));
    }
    let count = hashes.len();
    hashes.sort();
    hashes.dedup();
    assert_eq!(hashes.len(), count);
}

#[test]
fn a_loaded_world_plays_on_as_the_saved_one() {
    let mut world = World::new(&spec(5, 30_001));
    play(&mut world, 1000);
    let mut loaded = World::decode(&world.encode()).unwrap();
    play(&mut world, 1000);
    play(&mut loaded, 1000);
    assert_eq!(loaded.encode(), world.encode());
}

#[test]
fn a_changed_byte_fails_the_load_or_changes_the_hash_and_never_panics() {
    let mut world = World::new(&spec(3, 2000));
    play(&mut world, 500);
    let bytes = world.encode();
    for (at, bit) in (0..bytes.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
        let mut forged = bytes.clone();
        forged[at] ^= 1 << bit;
        if let Ok(mut loaded) = World::decode(&forged) {
            assert_ne!(loaded.hash(), world.hash(), "byte {at}, bit {bit}");
            play(&mut loaded, 20);
        }
    }
    assert!(World::decode(&bytes[..1999]).is_err());
}

#[test]
fn the_state_has_the_size_asked_for_and_half_compresses_away() {
    let bytes = World::new(&spec(4, 200_000)).encode();
    assert_eq!(bytes.len(), 200_000);
    assert!((98_000..104_000).contains(&lz4_flex::compress(&bytes).len()));
}

#[test]
fn a_world_of_any_size_reads_back_in_the_middle_of_its_fights() {
    for seats in [1, 9, 43, 53, 250] {
        let mut world = World::new(&spec(seats, 0));
        for _ in 0..40 {
            play(&mut world, 50);
            assert_eq!(World::decode(&world.encode()).as_ref(), Ok(&world));
        }
        assert_eq!(world.players().iter().any(|player| player.kills > 0), seats > 1);
    }
}
