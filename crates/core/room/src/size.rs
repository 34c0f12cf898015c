//! Keeps a match small enough to archive, without letting one seat end it by filling it.
//!
//! The seat that has sent most counts only for as much as the runner-up, so its padding brings the
//! end no nearer. That allowance is half of the limit. A seat that goes beyond it is out.

use crate::state::MatchState;
use ironfield_protocol::Seat;

/// What must be done about a match's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Overgrowth {
    /// The seat that has filled the match by itself.
    pub culprit: Option<Seat>,
    pub must_end: bool,
}

impl MatchState {
    /// Judges a match whose turns take `bytes`, which is over the limit of `bytes_max`.
    pub fn overgrowth(&self, bytes: u64, bytes_max: u64) -> Overgrowth {
        let mut senders: Vec<_> = self.input_bytes.iter().map(|(seat, &it)| (it, seat)).collect();
        senders.sort_unstable_by(|a, b| b.cmp(a));
        let (lead, allowance) = (u64::from(senders[0].0 - senders[1].0), bytes_max / 2);
        let earlier = u64::from(self.seating.earlier_input_bytes(senders[0].1));
        Overgrowth {
            culprit: (lead > allowance + earlier).then_some(senders[0].1),
            must_end: bytes > bytes_max + lead.min(allowance),
        }
    }
}
