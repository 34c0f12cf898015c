//! Connects a Bevy app to an Ironfield match.
//!
//! Bevy's `Update` runs once a frame, at a rate that differs between machines, so nothing in it may
//! change the simulated world. That happens only in the [`Simulate`] schedule, which runs exactly
//! once for each turn.
//!
//! The app's own world holds the saved units. A second one, [`Shown`], runs ahead on guessed turns.

use crate::game;
use bevy::ecs::schedule::ScheduleLabel;
use bevy::platform::cell::SyncCell;
use bevy::prelude::*;
use ironfield_client::protocol::turn::Turn;
use ironfield_client::{Client, Guess, Request};

/// The schedule that advances the world by one turn. Its systems must be deterministic.
#[derive(ScheduleLabel, Clone, Debug, PartialEq, Eq, Hash)]
pub struct Simulate;

/// The seat and the payload of each input in the turn that [`Simulate`] is playing.
#[derive(Resource)]
pub struct Inputs(pub Vec<(u8, Vec<u8>)>);

/// The world that a game would draw. It gives no hash and no snapshot.
#[derive(Resource, Default)]
pub struct Shown(pub World);

/// Gives a world the systems that simulate the game. Chaining fixes their order, which Bevy would otherwise be free to choose.
pub fn add_simulation(world: &mut World) {
    let mut schedule = Schedule::new(Simulate);
    schedule.add_systems((game::apply_orders, game::walk).chain());
    world.add_schedule(schedule);
}

fn step(world: &mut World, turn: &Turn) {
    world.insert_resource(Inputs(turn.inputs().map(|it| (it.seat.0, it.payload.into())).collect()));
    world.run_schedule(Simulate);
}

/// The client. A resource must be `Sync`, and the cell makes it so by lending it out only mutably.
#[derive(Resource)]
pub struct Connection(pub SyncCell<Client>);

/// Carries out every request that is due. A frame may play no turn, or many while catching up.
pub fn perform_requests(world: &mut World) {
    world.resource_scope(|world, mut connection: Mut<Connection>| {
        let client = connection.0.get();
        while let Some(request) = client.next_request() {
            match request {
                Request::Begin { spec } => game::begin(world, &spec),
                Request::Restore { turn, state } => {
                    println!("restored {turn}");
                    let loaded = game::load(world, &state);
                    client.restored(loaded.map(|()| game::hash(world)));
                }
                Request::Play(saved) => step(world, &saved.turn()),
                Request::Hash { turn } => client.report(turn, game::hash(world)),
                Request::Save { turn } => client.save(turn, game::hash(world), game::save(world)),
            }
        }
    });
}

/// Brings the shown world up to date. It runs after the frame's requests and inputs.
pub fn perform_guesses(world: &mut World) {
    world.resource_scope(|world, mut shown: Mut<Shown>| {
        while let Some(guess) = world.resource_mut::<Connection>().0.get().next_guess() {
            match guess {
                Guess::RollBack => _ = game::load(&mut shown.0, &game::save(world)),
                Guess::Play(guess) => step(&mut shown.0, &guess.turn()),
            }
        }
    });
}
