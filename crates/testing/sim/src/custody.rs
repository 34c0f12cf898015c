//! Simulates a cell's archive by itself: each host's real [`Custodian`](ironfield_core_archive::Custodian), archiver
//! and feed, on disks that are wiped, restored and unmounted, with an operator who accepts losses.
//!
//! No turn is played, so a seed takes milliseconds. The hosts' logs are reduced to what the archive asks of them:
//! how far each disk had come, and what the operator has decided. Damaged files, expiry and new hosts are left out.

mod disk;
mod feed;
mod operator;
mod oracle;
mod patrols;
mod play;
mod process;
mod reads;
mod rounds;
mod story;
mod tasks;
mod world;
mod writes;

pub use play::play;
pub use story::{Step, Story};
