//! Fetching old reports back from the segments: one request at a time, and not too often.

use super::late_reports::RecallRequest;
use crate::Room;
use ironfield_protocol::{Time, TurnNumber};
use std::sync::Arc;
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
    Wanted {
        filed: u64,
        request: RecallRequest,
    },
    Asked {
        request: Arc<RecallRequest>,
        again: Time,
        until: Time,
    },
}

impl Recall {
    pub fn new(period: Duration) -> Recall {
        Recall { state: State::Idle, spacing: period * SPACING_TURNS, paid_until: Time::ZERO }
    }

    /// While it is not, the judge must forget nothing: the answer may lack the newest filings.
    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle)
    }

    /// Whether a new recall may be begun now.
    pub fn may_begin(&self, now: Time) -> bool {
        let is_allowed = self.paid_until < now + BURST * self.spacing;
        if self.is_idle() && !is_allowed {
            cov_mark::hit!(recall_waits_for_its_allowance);
        }
        self.is_idle() && is_allowed
    }

    /// `filed` is how many filings the judge has made so far.
    pub fn begin(&mut self, request: RecallRequest, filed: u64) {
        self.state = State::Wanted { filed, request };
    }

    /// The oldest turn that the recall under way is to judge.
    pub fn first_unjudged(&self) -> Option<TurnNumber> {
        match &self.state {
            State::Idle => None,
            State::Wanted { request, .. } => request.unjudged.first(),
            State::Asked { request, .. } => request.unjudged.first(),
        }
    }

    /// Returns the request if it should be made, or made again, now.
    pub fn poll(&mut self, now: Time, room: &Room) -> Option<Arc<RecallRequest>> {
        let (request, until) = match std::mem::take(&mut self.state) {
            State::Wanted { filed, mut request } if room.ledger.filed >= filed => {
                request.uncompacted = room.uncompacted_reports().to_vec();
                self.paid_until = self.paid_until.max(now) + self.spacing;
                (Arc::new(request), now + PATIENCE)
            }
            State::Asked { request, again, until } if now >= again => (request, until),
            unchanged => {
                self.state = unchanged;
                return None;
            }
        };
        self.state = State::Asked { request: request.clone(), again: now + self.spacing, until };
        Some(request)
    }

    /// The read is over and the repair under way, so there is no need to wait as long.
    pub fn failed(&mut self, now: Time) {
        if let State::Asked { again, .. } = &mut self.state {
            *again = now + self.spacing / 10;
        }
    }

    /// Gives up on a request whose answer is overdue, and returns it.
    pub fn expire(&mut self, now: Time) -> Option<Arc<RecallRequest>> {
        self.end_if(|_, until| now >= until)
    }

    /// If the request with this serial number is awaited, ends it and returns it.
    pub fn finish(&mut self, serial: u64) -> Option<Arc<RecallRequest>> {
        self.end_if(|request, _| request.serial == serial)
    }

    fn end_if(
        &mut self,
        is_over: impl Fn(&RecallRequest, Time) -> bool,
    ) -> Option<Arc<RecallRequest>> {
        let State::Asked { request, until, .. } = &self.state else { return None };
        let request = is_over(request, *until).then(|| request.clone())?;
        self.state = State::Idle;
        Some(request)
    }
}
