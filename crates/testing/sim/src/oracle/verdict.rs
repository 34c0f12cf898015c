//! What a check returns.

use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The promise's number in `audit/PROMISES.md`, or a word for a check that has no number there.
    pub promise: &'static str,
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.promise, self.what)
    }
}

pub(super) type Verdict = Result<(), Violation>;

pub(super) fn require<T: Into<String>>(
    promise: &'static str,
    holds: bool,
    or: impl FnOnce() -> T,
) -> Verdict {
    if holds { Ok(()) } else { Err(Violation { promise, what: or().into() }) }
}
