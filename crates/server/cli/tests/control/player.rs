//! The least client that can play, or watch, the reference game.

use ironfield_client::{Client, Notice, Options, Request};
use ironfield_demo_game::World;
use ironfield_protocol::TurnNumber;
use ironfield_protocol::api::Pass;
use std::thread::JoinHandle;
use std::time::Duration;

/// Plays until the match is over, and returns the world that it ended with.
pub fn play(pass: &Pass, is_honest: bool) -> JoinHandle<World> {
    play_over(pass, Options::default(), is_honest)
}

/// Does what [`play`] does, with a chosen transport and trust.
pub fn play_over(pass: &Pass, options: Options, is_honest: bool) -> JoinHandle<World> {
    let sitting = sit(pass, options, is_honest);
    std::thread::spawn(|| sitting().world)
}

/// What a client has had of a match.
pub struct Sitting {
    pub world: World,
    /// The turn of the snapshot that it began from.
    pub restored: Option<TurnNumber>,
    pub notices: Vec<Notice>,
}

/// Connects, and returns a function that plays until the match is over.
pub fn sit(pass: &Pass, options: Options, is_honest: bool) -> impl FnOnce() -> Sitting + use<> {
    let mut client = Client::connect(pass.clone(), options).unwrap();
    move || {
        let (mut world, mut restored) = (World::new(&Default::default()), None);
        while !client.is_over() {
            match client.next_request() {
                Some(Request::Begin { spec }) => {
                    world = World::new(&spec);
                    if !is_honest {
                        world.corrupt();
                    }
                }
                Some(Request::Restore { turn, state }) => {
                    (world, restored) = (World::decode(&state).unwrap(), Some(turn));
                    client.restored(Some(world.hash()));
                }
                Some(Request::Play(saved)) => world.step(&saved.turn()),
                Some(Request::Hash { turn }) => {
                    client.report(turn, world.hash());
                    client.report_parts(turn, world.hash(), &world.parts()).unwrap();
                }
                Some(Request::Save { turn }) => client.save(turn, world.hash(), world.encode()),
                None => client.wait(Duration::from_millis(50)),
            }
        }
        let notices = Vec::from_iter(std::iter::from_fn(|| client.next_notice()));
        assert_eq!(notices.iter().find(|it| matches!(it, Notice::Failed(_))), None);
        Sitting { world, restored, notices }
    }
}
