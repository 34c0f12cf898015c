//! A client's connection: joining, what it sends, what it is sent, its standby, and leaving.

pub mod advice;
pub mod alternatives;
pub mod conn;
mod draining;
pub mod exodus;
mod greeting;
mod incoming;
mod joining;
pub mod leaving;
pub mod lines;
mod outgoing;
mod parts;
pub mod rehoming;
mod revocation;
pub mod signals;
pub mod standby;
pub mod table;
pub mod unsaved;
mod versions;
