//! What the targets share. Random bytes seldom get past a decoder's first check, so most targets
//! start from real traffic or real files, and let the fuzzer choose how to spoil them.

mod cell;
mod edit;
mod player;
mod tamper;

pub use cell::play;
pub use edit::Edit;
pub use tamper::Hop;
