//! When turns close: the grid of each group, and how a host spreads its groups over a period.

pub mod cohorts;
pub mod pace;
