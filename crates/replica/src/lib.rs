//! A host's core.

mod call;
mod interface;

pub use call::*;
pub use interface::*;
