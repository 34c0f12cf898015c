//! The reference game: armies that mine gold, march and fight. Bots, tests and the browser play it.
//!
//! It exists to catch a wrong byte. Every byte of every input, and every join, leave and drop,
//! changes the state for good, and any bytes at all are a valid input. It uses only 32-bit integers
//! and no division of signed numbers, so a port to another language reaches the same hashes.

#![forbid(unsafe_code)]

mod map;
mod mix;
mod order;
mod script;
mod state;
mod unit;
mod world;

pub use map::{MAP_SIZE, MINES, Point, base};
pub use order::Order;
pub use script::Script;
pub use state::{BadState, is_setup, setup};
pub use unit::{Job, Unit};
pub use world::{Player, Standing, UNITS_PER_SEAT, World};
