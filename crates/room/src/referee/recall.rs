//! Fetching old reports back from the segments: one request at a time, and not too often.

use crate::Room;
use ironfield_protocol::{Time, TurnNumber};
use std::time::Duration;

/// A recall reads the disk, and any seat can cause one. A slow or restarted player needs one or
/// two a minute. A hostile one gets a few at once, and then one in half the time that a flag has.
const SPACING_TURNS: u32 = 20;
const BURST: u32 = 4;

/// A recall that is not answered is repeated for this long. Then it is begun afresh, which lets
/// the judge forget what has piled up meanwhile.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(super) struct Recall {
    state: State,
    spacing: Duration,
    /// When the recalls so far would have been done, had they been evenly spaced.
    paid_until: Time,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    Idle,
    /// The judge may have forgotten any of the first `filed` filings, so they must be saved first.
    Wanted { filed: u64 },
    /// `unsealed` was copied when first asking: a seal may move it before the answer comes.
    Asked { from: TurnNumber, unsealed: Vec<u8>, again: Time, until: Time },
}

impl Recall {
    pub fn new(period: Duration) -> Recall {
        Recall { state: State::Idle, spacing: period * SPACING_TURNS, paid_until: Time::ZERO }
    }

    /// While it is not, the judge must forget nothing: the answer may lack the newest filings.
    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle)
    }

    /// Moves a recall of the filings about `from` and later along. Returns what to ask for now.
    pub fn poll(
        &mut self,
        now: Time,
        room: &Room,
        from: TurnNumber,
        filed: u64,
    ) -> Option<TurnNumber> {
        if self.is_idle() && self.paid_until < now + BURST * self.spacing {
            self.state = State::Wanted { filed };
        } else if self.is_idle() {
            cov_mark::hit!(recall_waits_for_its_allowance);
        }
        match &mut self.state {
            State::Wanted { filed } if room.ledger.filed >= *filed => {
                let (again, until) = (now + self.spacing, now + PATIENCE);
                let unsealed = room.unsealed_reports().to_vec();
                self.state = State::Asked { from, unsealed, again, until };
                self.paid_until = self.paid_until.max(now) + self.spacing;
                Some(from)
            }
            State::Asked { from, again, .. } if now >= *again => {
                *again = now + self.spacing;
                Some(*from)
            }
            _ => None,
        }
    }

    /// The read is over and the repair under way, so there is no need to wait as long.
    pub fn failed(&mut self, now: Time) {
        if let State::Asked { again, .. } = &mut self.state {
            *again = now + self.spacing / 10;
        }
    }

    /// Gives up on an answer that is overdue, and says so.
    pub fn expire(&mut self, now: Time) -> bool {
        let overdue = matches!(self.state, State::Asked { until, .. } if now >= until);
        if overdue {
            self.state = State::Idle;
        }
        overdue
    }

    /// If a recall from `answered` is awaited, ends it and returns the filings that were unsealed.
    pub fn finish(&mut self, answered: TurnNumber) -> Option<Vec<u8>> {
        match std::mem::take(&mut self.state) {
            State::Asked { from, unsealed, .. } if from == answered => Some(unsealed),
            other => {
                self.state = other;
                None
            }
        }
    }
}
