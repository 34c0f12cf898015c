//! A match's *timeline*: how each seat's line did over time, and when the room stalled or changed its leader.
//!
//! It is in no log and on no disk until its match is archived, and no turn waits for it. The leader makes
//! a note of all that it learns, and every replica applies those notes to a copy in its memory. Copies
//! can be merged, so one that has missed some notes is mended from another. Each list has a limit.
//!
//! A timeline holds only what was measured. `episodes.rs` and `findings.rs` work out what that means each time it is read.

mod cause;
pub mod connection;
pub mod data;
mod episodes;
pub(crate) mod findings;
mod lists;
pub mod minutes;
pub mod note;
pub(crate) mod recent;
mod report;
pub mod roster;
pub mod spans;
pub(crate) mod store;
pub mod survey;
#[cfg(test)]
mod tests;
pub mod troubles;
