//! A client's connection: joining, what it sends, what it is sent, its standby, and leaving.

pub mod advice;
pub mod alternatives;
pub mod conn;
pub(crate) mod current_advice;
mod greeting;
mod incoming;
mod joining;
pub mod leaving;
pub(crate) mod line;
pub mod lines;
pub(crate) mod other_edges;
mod outgoing;
mod parts;
mod revocation;
mod signals;
pub mod standby;
pub(crate) mod standby_state;
pub mod table;
pub mod unsaved;
mod versions;
