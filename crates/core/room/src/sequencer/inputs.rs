//! Queues each seat's inputs until they go into a turn: in order, once each, no sooner than the turn that
//! they name, and no faster than the seat's byte rate. If a turn cannot hold them all, the seats share it equally.

use crate::size::encoded_len;
use crate::state::MatchState;
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::limits::{
    INPUT_BYTES_MAX, SEATS_MAX, TURN_BYTES_MAX, WINDOW_BYTES, WINDOW_INPUTS,
};
use ironfield_protocol::turn::{Input, TurnWriter};
use ironfield_protocol::{InputSeq, MatchSpec, Seat, SeatSet, TurnNumber};
use std::collections::VecDeque;

/// The bytes that an input is charged beyond its payload. This is about the size of its header, and
/// keeps empty inputs from being free.
const INPUT_OVERHEAD: usize = 4;

/// How many seconds of its byte rate a seat may save up and then spend at once. It covers the
/// inputs that pile up during a failover.
const BURST_S: u64 = 2;

/// How far a new connection's first input number is set beyond the last one known. The old
/// connection may have had a window of inputs on their way, and as many again refused.
const SEQ_CLEARANCE: InputSeq = 2 * WINDOW_INPUTS as InputSeq;

/// How many bytes of a turn may be inputs and announcements. The rest is for other events. A small match
/// with no announcement needs no such limit.
const SHARED_BYTES: usize = TURN_BYTES_MAX - 56 * 1024;
/// The longest input, with its header.
const ENCODED_MAX: usize = INPUT_BYTES_MAX + 9;
// That fits in each seat's share, or else once beside the announcements, so no seat waits for ever.
const _: () = assert!(SHARED_BYTES / SEATS_MAX as usize >= ENCODED_MAX);
const _: () = assert!(crate::announcements::TURN_SHARE_BYTES + ENCODED_MAX <= SHARED_BYTES);

#[derive(Debug)]
pub(super) struct Inputs {
    is_large: bool,
    queues: Vec<Queue>,
    /// The seats whose queue is not empty.
    waiting: SeatSet,
    rate: Rate,
    /// How many turns an input may wait for the turn that it names: those of one second.
    aim_turns_max: TurnNumber,
    /// The last seat that was allowed an input longer than its share.
    last_favoured: Option<Seat>,
}

/// The parameters of each seat's token bucket. Credit is counted in bytes times the turn rate, so
/// that each turn earns a whole number of it.
#[derive(Clone, Copy, Debug)]
struct Rate {
    per_byte: u64,
    per_turn: u64,
    most: u64,
}

#[derive(Clone, Copy, Debug)]
struct Queued {
    seq: InputSeq,
    len: u16,
    not_before: TurnNumber,
}

#[derive(Debug, Default)]
struct Queue {
    /// Their payloads lie end to end in `payloads`.
    inputs: VecDeque<Queued>,
    payloads: Vec<u8>,
    /// The highest number that the seat has had queued or in a turn.
    newest: Option<InputSeq>,
    /// The number of an input that did not fit in the queue. No later input is taken until this one
    /// is sent again.
    dropped: Option<InputSeq>,
    credit: u64,
    credited_at: TurnNumber,
}

impl Inputs {
    pub fn new(spec: &MatchSpec, state: &MatchState) -> Inputs {
        let (per_byte, per_turn) = (u64::from(spec.turn_hz), u64::from(spec.seat_bytes_per_s));
        let burst = (BURST_S * per_turn).max((INPUT_BYTES_MAX + INPUT_OVERHEAD) as u64);
        let rate = Rate { per_byte, per_turn, most: burst * per_byte };
        let queues = SeatSet::all(spec.seats).iter().map(|seat| Queue {
            newest: state.last_seq[seat],
            credit: rate.most,
            credited_at: state.turns,
            ..Queue::default()
        });
        Inputs {
            is_large: spec.is_large(),
            queues: queues.collect(),
            waiting: SeatSet::EMPTY,
            rate,
            aim_turns_max: spec.turn_hz.into(),
            last_favoured: None,
        }
    }

    pub fn waiting(&self) -> SeatSet {
        self.waiting
    }

    /// The number of the seat's last input that waits for a turn.
    pub fn last_waiting(&self, seat: Seat) -> Option<InputSeq> {
        self.queues[seat.index()].inputs.back().map(|input| input.seq)
    }

    /// The first input number for a new connection, which is clear of every earlier one's inputs.
    pub fn first_seq(&self, seat: Seat, state: &MatchState) -> InputSeq {
        let used = self.queues[seat.index()].newest.max(state.first_seq[seat]);
        let clear = used.map_or(1, |used| used.saturating_add(SEQ_CLEARANCE));
        // Reconnecting must not eat into the numbers that the next reissue releases.
        clear.min(state.last_input(seat) + 1)
    }

    /// Starts the seat's queue afresh for a new connection.
    ///
    /// What the last connection left waiting is forgotten, because the new one resends what it
    /// still wants. A queue therefore never has to hold more than one connection's window.
    pub fn restart(&mut self, seat: Seat, state: &MatchState) {
        let queue = &mut self.queues[seat.index()];
        queue.inputs.clear();
        queue.payloads.clear();
        queue.newest = state.last_seq[seat];
        queue.dropped = None;
        self.waiting.remove(seat);
    }

    /// Whether this input directly follows the seat's last, and fits in one window with those that
    /// wait. The second window is kept for the connection that holds the seat.
    pub fn is_next(&self, seat: Seat, seq: InputSeq, payload: &[u8]) -> bool {
        let queue = &self.queues[seat.index()];
        queue.newest.and_then(|newest| newest.checked_add(1)) == Some(seq)
            && queue.inputs.len() < WINDOW_INPUTS
            && queue.payloads.len() + payload.len() <= WINDOW_BYTES
    }

    #[inline]
    pub fn prefetch(&self, seat: Seat, depth: Depth) {
        if depth == Depth::Entry {
            return prefetch::value(self);
        }
        match (self.queues.get(seat.index()), depth) {
            (Some(queue), Depth::Child) => prefetch::value(queue),
            (Some(queue), Depth::Grandchild) => {
                prefetch::end_of_ring(queue.inputs.as_slices());
                prefetch::end(&queue.payloads);
            }
            _ => {}
        }
    }

    /// Queues an input, unless it is too large, a repeat, numbered too high, or does not fit.
    pub fn offer(
        &mut self,
        seat: Seat,
        seq: InputSeq,
        payload: &[u8],
        not_before: TurnNumber,
        state: &MatchState,
    ) {
        let queue = &mut self.queues[seat.index()];
        if payload.len() > INPUT_BYTES_MAX
            || Some(seq) <= queue.newest
            || seq > state.last_input(seat)
            || queue.dropped.is_some_and(|dropped| seq > dropped)
        {
            return;
        }
        // The edge lets one window through, so only a broken edge can fill two.
        if queue.inputs.len() >= 2 * WINDOW_INPUTS
            || queue.payloads.len() + payload.len() > 2 * WINDOW_BYTES
        {
            queue.dropped = Some(seq);
            return;
        }
        queue.dropped.take_if(|dropped| *dropped == seq);
        let not_before = not_before.min(state.turns.saturating_add(self.aim_turns_max));
        queue.inputs.push_back(Queued { seq, len: payload.len() as u16, not_before });
        queue.payloads.extend_from_slice(payload);
        queue.newest = Some(seq);
        self.waiting.insert(seat);
    }

    /// Writes into `turn` as many of each seat's inputs as that seat has credit for, unless the
    /// seat `must_wait`.
    pub fn take(
        &mut self,
        turn: &mut TurnWriter,
        state: &mut MatchState,
        announced_bytes: usize,
        must_wait: impl Fn(Seat) -> bool,
    ) {
        if self.waiting.is_empty() {
            return;
        }
        let sending = self.waiting.iter().filter(|&seat| !must_wait(seat)).collect();
        let (left, mut favoured) = (SHARED_BYTES - announced_bytes, SeatSet::EMPTY);
        let mut share = if self.is_large || announced_bytes > 0 {
            self.share(sending, state.turns, left)
        } else {
            usize::MAX
        };
        if share < ENCODED_MAX {
            share = self.share(sending, state.turns, left - ENCODED_MAX);
            favoured = self.favour(sending, state.turns, share);
        }
        for seat in sending.iter() {
            let share =
                if favoured.contains(seat) { self.first_len(seat, state.turns) } else { share };
            let queue = &mut self.queues[seat.index()];
            queue.take(seat, self.rate, share, turn, state);
            if queue.inputs.is_empty() {
                self.waiting.remove(seat);
            }
        }
    }

    fn first_len(&self, seat: Seat, turn: TurnNumber) -> usize {
        let first = self.queues[seat.index()].due(seat, self.rate, turn).next();
        first.map_or(0, |input| encoded_len(&input) as usize)
    }

    /// The seats whose next input is longer than the `share` pool theirs, with the room for one more input. Returns
    /// those that may send it in this turn. The others come first in the next.
    fn favour(&mut self, sending: SeatSet, turn: TurnNumber, share: usize) -> SeatSet {
        let mut short =
            Vec::from_iter(sending.iter().filter(|&it| self.first_len(it, turn) > share));
        let served = short.partition_point(|&seat| Some(seat) <= self.last_favoured);
        short.rotate_left(served);
        let (mut pool, mut favoured) = (short.len() * share + ENCODED_MAX, SeatSet::EMPTY);
        for seat in short {
            let Some(rest) = pool.checked_sub(self.first_len(seat, turn)) else { break };
            (pool, self.last_favoured) = (rest, Some(seat));
            favoured.insert(seat);
        }
        favoured
    }

    /// The most bytes that one seat may put in this turn, which has so many `left`. What a seat leaves goes to the others.
    fn share(&self, sending: SeatSet, turn: TurnNumber, mut left: usize) -> usize {
        let wanted = |seat: Seat| {
            let due = self.queues[seat.index()].due(seat, self.rate, turn);
            due.map(|input| encoded_len(&input) as usize).sum::<usize>()
        };
        if sending.iter().map(wanted).sum::<usize>() <= left {
            return usize::MAX;
        }
        let mut wants: Vec<_> = sending.iter().map(wanted).collect();
        wants.sort_unstable_by(|a, b| b.cmp(a));
        while let Some(&least) = wants.last().filter(|&&least| least <= left / wants.len()) {
            left -= least;
            wants.pop();
        }
        left / wants.len()
    }
}

impl Rate {
    fn cost(self, input: &Input) -> u64 {
        (input.payload.len() + INPUT_OVERHEAD) as u64 * self.per_byte
    }
}

impl Queue {
    fn credit_at(&self, rate: Rate, turn: TurnNumber) -> u64 {
        rate.most.min(self.credit + u64::from(turn - self.credited_at) * rate.per_turn)
    }

    /// The inputs whose turn has come, and that the seat has credit for. They are at most one window, whatever the
    /// credit. `TURN_BYTES_MAX` relies on this.
    fn due(&self, seat: Seat, rate: Rate, turn: TurnNumber) -> impl Iterator<Item = Input<'_>> {
        let mut credit = self.credit_at(rate, turn);
        let mut payloads = &self.payloads[..self.payloads.len().min(WINDOW_BYTES)];
        let ripe = self.inputs.iter().take_while(move |input| input.not_before <= turn);
        ripe.take(WINDOW_INPUTS).map_while(move |&Queued { seq, len, .. }| {
            let input = Input { seat, seq, payload: payloads.split_off(..usize::from(len))? };
            credit = credit.checked_sub(rate.cost(&input))?;
            Some(input)
        })
    }

    fn take(
        &mut self,
        seat: Seat,
        rate: Rate,
        mut share: usize,
        turn: &mut TurnWriter,
        state: &mut MatchState,
    ) {
        let (mut credit, mut count, mut bytes) = (self.credit_at(rate, state.turns), 0, 0);
        for input in self.due(seat, rate, state.turns) {
            let Some(rest) = share.checked_sub(encoded_len(&input) as usize) else { break };
            state.input(&input);
            turn.input(input);
            (share, credit) = (rest, credit - rate.cost(&input));
            (count, bytes) = (count + 1, bytes + input.payload.len());
        }
        (self.credit, self.credited_at) = (credit, state.turns);
        self.inputs.drain(..count);
        self.payloads.drain(..bytes);
    }
}
