//! What keeps turns on time when there is too much to do.
//!
//! `scheduler` orders the work, `meter` limits each connection, `gate` limits callers that have shown no
//! ticket, and `capacity` limits those that have.

pub mod capacity;
pub mod debts;
pub mod door;
pub mod gate;
pub mod meter;
pub mod pairing;
pub mod scheduler;
pub mod strain;
