//! The demo game, in which armies mine gold, march and fight. Bots, tests and the browser console
//! play it. The documents also call it the reference game.
//!
//! Its purpose is to reveal a wrong byte. Every byte of every input, and every join, leave and
//! drop, changes the state permanently, and any bytes are a valid input. It uses only 32-bit
//! integers and never divides signed numbers, so a port to another language reaches the same
//! hashes.

#![forbid(unsafe_code)]

mod map;
mod mix;
mod moves;
mod script;
mod setup;
mod state;
mod unit;
mod world;

pub use map::{MAP_SIZE, MINES, Point, base};
pub use moves::Move;
pub use script::Script;
pub use setup::{is_setup, setup};
pub use state::BadState;
pub use unit::{Job, Unit};
pub use world::{Player, Standing, UNITS_PER_SEAT, World};
