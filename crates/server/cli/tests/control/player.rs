//! The least client that can play, or watch, the reference game.

use ironfield_client::{Client, Notice, Options, Request};
use ironfield_demo_game::World;
use ironfield_protocol::api::Pass;
use std::thread::JoinHandle;
use std::time::Duration;

/// Plays until the match is over, and returns the world that it ended with.
pub fn play(pass: &Pass, is_honest: bool) -> JoinHandle<World> {
    play_over(pass, Options::default(), is_honest)
}

/// Does what [`play`] does, with a chosen transport and trust.
pub fn play_over(pass: &Pass, options: Options, is_honest: bool) -> JoinHandle<World> {
    let mut client = Client::connect(pass.clone(), options).unwrap();
    std::thread::spawn(move || {
        let mut world = World::new(&Default::default());
        while !client.is_over() {
            match client.next_request() {
                Some(Request::Begin { spec }) => {
                    world = World::new(&spec);
                    if !is_honest {
                        world.corrupt();
                    }
                }
                Some(Request::Restore { state, .. }) => {
                    world = World::decode(&state).unwrap();
                    client.restored(Some(world.hash()));
                }
                Some(Request::Play(saved)) => world.step(&saved.turn()),
                Some(Request::Hash { turn }) => client.report(turn, world.hash()),
                Some(Request::Save { turn }) => client.save(turn, world.hash(), world.encode()),
                None => client.wait(Duration::from_millis(50)),
            }
        }
        while let Some(notice) = client.next_notice() {
            assert!(!matches!(notice, Notice::Failed(_)), "{notice:?}");
        }
        world
    })
}
