//! Errors of `aya`, as an operator should see them.

use std::error::Error;
use std::io;

pub type Failure = Box<dyn Error>;

pub fn explain(what: &str, error: &dyn Error) -> io::Error {
    io::Error::other(format!("{what}: {}", root_cause(error)))
}

/// The kernel's own answer, which `aya` wraps in the names of its calls.
pub fn root_cause(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
