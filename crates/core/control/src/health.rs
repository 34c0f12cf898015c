//! Whether it is safe to take one more host away from a cell, or a whole zone if it has three or more, and if
//! not, why not.
//!
//! The verdict fails closed. Each request asks every member for a new report, and each check
//! looks in those reports for evidence that its part is sound. Evidence that is missing is a
//! problem like any other, so a host that is silent, or has not yet looked at its own disk, is
//! never taken to be well. `journal/health.md` has the reasoning.

pub mod archiving;
mod checks;
pub(crate) mod crowding;
mod damage;
pub mod evidence;
pub(crate) mod groups;
pub mod keys;
pub mod nodes;
pub mod places;
pub mod play;
pub mod problem;
mod records;
pub mod report;
mod storage;
#[cfg(test)]
pub(crate) mod tests;
mod zones;
