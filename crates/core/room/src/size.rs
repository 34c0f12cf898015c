//! Keeps a match small enough to archive, without letting one seat end it by filling it.
//!
//! The seat that has sent most counts only for as much as the runner-up, so its padding brings the
//! end no nearer. That allowance is half of the limit. A seat that goes beyond it is out.
//!
//! Flags that name a minority come out of the same allowance. Once they have taken half of it, a seat
//! that has had more than its share of the other half is out too.

use crate::state::MatchState;
use ironfield_protocol::turn::{Divergence, Input};
use ironfield_protocol::{Seat, SeatSet};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// About how many bytes of the turns are flags that name a minority, in all and for each seat's present player.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FlagBytes {
    total: u64,
    by_seat: BTreeMap<Seat, u64>,
}

impl FlagBytes {
    /// Counts the flag's bytes, and shares them among the `payers`.
    pub fn charge(&mut self, flag: &Divergence, payers: SeatSet) {
        let len = 6 + 9 * flag.hashes.len() as u64;
        self.total += len;
        for seat in payers.iter() {
            *self.by_seat.entry(seat).or_default() += len.div_ceil(payers.len() as u64);
        }
    }

    pub fn forget(&mut self, seat: Seat) {
        self.by_seat.remove(&seat);
    }
}

/// What must be done about a match's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Overgrowth {
    /// The seat that has filled the match by itself.
    pub culprit: Option<Seat>,
    /// The seats whose flags have filled it.
    pub liars: SeatSet,
    pub must_end: bool,
}

impl MatchState {
    /// Judges a match whose turns take `bytes`, which is over the limit of `bytes_max`.
    pub fn overgrowth(&self, bytes: u64, bytes_max: u64, seats: u8) -> Overgrowth {
        let mut senders: Vec<_> = self.input_bytes.iter().map(|(seat, &it)| (it, seat)).collect();
        senders.sort_unstable_by(|a, b| b.cmp(a));
        let (lead, allowance) = (u64::from(senders[0].0 - senders[1].0), bytes_max / 2);
        let earlier = u64::from(self.seating.earlier_input_bytes(senders[0].1));
        let flags = self.postmortems.as_ref().map(|it| &it.flag_bytes);
        let liars =
            flags.filter(|it| it.total > allowance / 2).into_iter().flat_map(|it| &it.by_seat);
        let liars = liars.filter(|it| *it.1 > allowance / 2 / u64::from(seats)).map(|it| *it.0);
        Overgrowth {
            culprit: (lead > allowance + earlier).then_some(senders[0].1),
            liars: liars.collect(),
            must_end: bytes > bytes_max + (lead + flags.map_or(0, |it| it.total)).min(allowance),
        }
    }
}

/// How many bytes an input takes in a turn: a tag, the seat, two varints and the payload.
pub(crate) fn encoded_len(input: &Input) -> u32 {
    let varint_len = |value: u32| value.max(1).ilog2() / 7 + 1;
    let len = input.payload.len() as u32;
    2 + varint_len(input.seq) + varint_len(len) + len
}
