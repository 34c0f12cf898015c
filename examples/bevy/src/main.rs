//! A headless Bevy game on Ironfield. It takes a pass as its argument. See README.md.

mod game;
mod lockstep;

use bevy::app::ScheduleRunnerPlugin;
use bevy::platform::cell::SyncCell;
use bevy::prelude::*;
use ironfield_client::{Client, Notice, Options};
use lockstep::{Connection, Shown, perform_guesses, perform_requests};
use std::time::Duration;

const FRAME: Duration = Duration::from_millis(16);
const ORDERS: u8 = 120;

fn main() -> Result<AppExit> {
    let pass = std::env::args().nth(1).ok_or("give a pass")?;
    let client = Client::connect(serde_json::from_str(&pass)?, Options::default())?;
    let (mut app, mut shown) = (App::new(), Shown::default());
    lockstep::add_simulation(app.world_mut());
    lockstep::add_simulation(&mut shown.0);
    Ok(app
        .add_plugins(ScheduleRunnerPlugin::run_loop(FRAME))
        .insert_resource(Connection(SyncCell::new(client)))
        .insert_resource(shown)
        .add_systems(Update, (perform_requests, give_orders, perform_guesses, show_notices).chain())
        .run())
}

/// Stands in for a player's mouse. It gives an order whenever the last one has come back.
fn give_orders(mut connection: ResMut<Connection>, mut given: Local<u8>) {
    let client = connection.0.get();
    if client.played_turns() == 0 || client.stats().inputs_waiting > 0 {
        return;
    }
    if *given == ORDERS {
        client.finish();
    } else if client.send(&[given.wrapping_mul(37), given.wrapping_mul(101)]).is_ok() {
        *given += 1;
    }
}

fn show_notices(
    mut connection: ResMut<Connection>,
    mut shown: ResMut<Shown>,
    mut exit: MessageWriter<AppExit>,
) {
    let client = connection.0.get();
    while let Some(notice) = client.next_notice() {
        match notice {
            Notice::Connected { node, .. } => println!("connected to host {node}"),
            Notice::InputSaved { seq } => println!("saved {seq}"),
            Notice::Ended => {
                println!("shown {}", game::hash(&mut shown.0));
                println!("predicted {}", client.prediction_stats().inputs_on_target);
                println!("ended {}", client.final_hash().unwrap_or_default());
                exit.write(AppExit::Success);
            }
            Notice::Failed(why) => {
                eprintln!("{why}");
                exit.write(AppExit::error());
            }
            other => println!("{other:?}"),
        }
    }
}
