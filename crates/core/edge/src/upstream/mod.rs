//! The connections to the hosts: what they send, and which of them each feed comes from.

pub mod connection;
pub mod cut_off;
mod disbanded;
mod incoming;
pub mod routing;
pub mod second_path;
mod shunned;
mod slow_path;
pub mod verdicts;
