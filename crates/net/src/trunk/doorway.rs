//! Bounds the time that callers who have proved nothing can take from the thread that closes turns.

use crate::clock;
use std::time::Duration;

/// A few handshakes, and well under the stall that makes a match lose time.
const TIME_PER_PASS: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Doorway {
    /// The slot at which the last pass ran out of time, so that every caller gets its turn.
    resumes_at: usize,
}

/// One pass over the links, in the order of their slots.
pub(super) struct Opening<'a> {
    doorway: &'a mut Doorway,
    from: usize,
    spent: Duration,
    stopped_at: Option<usize>,
}

impl Doorway {
    pub fn open(&mut self) -> Opening<'_> {
        Opening { from: self.resumes_at, doorway: self, spent: Duration::ZERO, stopped_at: None }
    }
}

impl Opening<'_> {
    pub fn has_turn(&mut self, slot: usize) -> bool {
        if self.spent >= TIME_PER_PASS {
            self.stopped_at.get_or_insert(slot);
        }
        slot >= self.from && self.stopped_at.is_none()
    }

    pub fn charge<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let began = clock::now();
        let outcome = work();
        self.spent += clock::now() - began;
        outcome
    }

    /// Says whether any caller may have been passed over.
    pub fn close(self) -> bool {
        self.doorway.resumes_at = self.stopped_at.unwrap_or(0);
        self.from > 0 || self.stopped_at.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_callers_get_a_pass_each_and_in_turn() {
        let mut doorway = Doorway::default();
        for expected in [3, 5, 8, 3] {
            let (mut opening, mut served) = (doorway.open(), Vec::new());
            for slot in [3, 5, 8] {
                if opening.has_turn(slot) {
                    opening.charge(|| std::thread::sleep(TIME_PER_PASS));
                    served.push(slot);
                }
            }
            assert_eq!((served, opening.close()), (vec![expected], true));
        }
    }
}
