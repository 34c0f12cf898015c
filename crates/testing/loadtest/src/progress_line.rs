//! Shows a run's progress on standard error.

use crate::clock;
use ironfield_protocol::Time;
use std::io::IsTerminal;
use std::time::Duration;

/// A line of progress. On a terminal it is rewritten in place, and otherwise it is printed every
/// few seconds.
#[derive(Default)]
pub struct ProgressLine {
    next_at: Time,
}

impl ProgressLine {
    pub fn show(&mut self, text: String) {
        if std::io::stderr().is_terminal() {
            // The cursor goes back to the start, so that any other message replaces this one.
            eprint!("\x1b[K{text:.120}\r");
        } else if clock::now() >= self.next_at {
            self.next_at = clock::now() + Duration::from_secs(5);
            eprintln!("{text}");
        }
    }
}

impl Drop for ProgressLine {
    fn drop(&mut self) {
        if std::io::stderr().is_terminal() {
            eprint!("\x1b[K");
        }
    }
}
