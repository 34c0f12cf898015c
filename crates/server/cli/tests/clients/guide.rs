//! Runs the Rust half of `docs/games/guide.md`.

#[expect(dead_code, reason = "its `main` only reads the command line")]
#[path = "../../../../sdk/rust/examples/first_match.rs"]
mod first_match;

use crate::{in_repository, start};
use ironfield_loadtest::workload::Transport;
use ironfield_protocol::{MatchSpec, Seat};
use std::fs::read_to_string;

#[test]
fn the_guide_shows_the_code_that_is_tested() {
    let guide = read_to_string(in_repository("docs/games/guide.md")).unwrap();
    let example = read_to_string(in_repository("crates/sdk/rust/examples/first_match.rs")).unwrap();
    let blocks = guide.split("```rust\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    assert!(blocks.inspect(|block| assert!(example.contains(block), "{block}")).count() > 0);
}

#[test]
fn the_guides_game_plays_to_its_end_and_its_replay_gives_the_same_hash() {
    let running = start(Transport::Tcp);
    let spec = MatchSpec { turn_hz: 60, ..MatchSpec::default() };
    let created = running.api.create("guide", &spec).unwrap();
    let play = |pass| std::thread::spawn(move || first_match::play(pass).unwrap());
    let players: Vec<_> = created.passes.into_iter().map(play).collect();
    let hashes: Vec<_> = players.into_iter().map(|player| player.join().unwrap()).collect();

    let replayed = first_match::check(&running.api.replay(created.status.id).unwrap()).unwrap();
    assert_eq!(hashes, [replayed; 2]);
    let mut reported = running.api.inspect(created.status.id).unwrap().room.final_hashes;
    reported.sort_by_key(|&(seat, _)| seat);
    assert_eq!(reported, [(Seat(0), replayed), (Seat(1), replayed)]);
    assert!((u64::from(replayed) >> 32) as u16 >= 100, "too few pulls");
}
