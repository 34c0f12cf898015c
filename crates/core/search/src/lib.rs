//! Finds matches by player, label and date, newest first.
//!
//! A leader applies a [`Filter`] to its rooms, and the archive to the [`Entry`] that its index has for each status.
//! Their [`Findings`] merge, over hosts and over cells, into one page.

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod filter;
mod findings;
mod index;
mod text;

pub use filter::Filter;
pub use findings::{Findings, Key, Version};
pub use index::{Entry, IndexFile, Tail, entries, scan};
pub use text::{Text, fold, players_of};
