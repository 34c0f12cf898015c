//! Makes a match's turns lean, once for all of an edge's clients.

use super::check::{CHECK_BYTES, ESCAPE, split};
use super::history::{History, WINDOW};
use super::item::{Item, Payload};
use super::packer::Packer;
use crate::turn::{self, Input, Turn};
use crate::{InputSeq, Seat, TurnNumber, frame};
use ironfield_prefetch::Depth;

/// A shorter payload has too little to gain from packing.
const PACKED_FROM_BYTES: usize = 8;

/// The most inputs of one seat that are packed in one turn, which bounds what a flood costs the edge.
const TRIES_PER_TURN: u8 = 8;

/// After this many payloads in a row that packing did not shorten, the seat's next `REST` are neither packed
/// nor kept. So a game that compresses or encrypts its own commands costs the edge next to nothing.
const MISSES_MAX: u8 = 8;
const REST: u8 = 240;

/// What the turns so far have shown of each seat. It must be given consecutive turns.
#[derive(Default)]
pub struct Encoder {
    senders: Vec<Option<Sender>>,
}

#[derive(Clone, Default)]
struct Sender {
    /// Its last input's number and turn, and how many inputs of that turn were tried.
    seq: InputSeq,
    turn: TurnNumber,
    tries: u8,
    misses: u8,
    history: History,
    /// The history's window has nothing from before this turn.
    history_from: TurnNumber,
    /// The turn that will take its place once a whole window has come since, and how much has.
    mark: TurnNumber,
    bytes_since_mark: usize,
}

impl Encoder {
    /// Appends the turn's lean frame, which may be the longer one. Its reader must have had every turn from
    /// the returned one on. No reader can rebuild a turn 0.
    pub fn put(&mut self, turn: &Turn, out: &mut Vec<u8>) -> TurnNumber {
        let (number, check) = (turn.number(), &turn.link().0[..CHECK_BYTES]);
        let (mut needs_from, mut seat, mut packer) = (number.saturating_sub(1), Seat(0), None);
        frame::put_with(out, |out| {
            out.extend((check[0] <= ESCAPE).then_some(ESCAPE));
            out.extend_from_slice(check);
            let mut rest = turn.item_bytes();
            while let (start, Ok(saved)) = (rest, turn::take_item(&mut rest)) {
                let mut item = Item::Saved(&start[..start.len() - rest.len()]);
                if let turn::Item::Input(input) = saved
                    && let Some((payload, from)) = self.shorten(number, input, &mut packer)
                {
                    (item, needs_from) = (Item::Next(input.seat, payload), needs_from.min(from));
                }
                item.put(rest.is_empty(), &mut seat, out);
            }
        });
        needs_from
    }

    /// Starts to load what an input of this seat will use. The depth counts from the list of seats.
    pub fn prefetch(&self, seat: Seat, depth: Depth) {
        match (self.senders.get(seat.index()), depth) {
            (Some(slot), Depth::Entry) => ironfield_prefetch::value(slot),
            (Some(Some(sender)), Depth::Child) => {
                ironfield_prefetch::value(sender.history.window())
            }
            _ => {}
        }
    }

    /// Notes an input. If its number goes without saying, returns its payload and the first turn that both rest on.
    fn shorten<'a>(
        &mut self,
        turn: TurnNumber,
        Input { seat, seq, payload }: Input<'a>,
        packer: &'a mut Option<Packer>,
    ) -> Option<(Payload<'a>, TurnNumber)> {
        if self.senders.len() <= seat.index() {
            self.senders.resize(seat.index() + 1, None);
        }
        let slot = &mut self.senders[seat.index()];
        let is_next = slot.as_ref().is_some_and(|it| it.seq.checked_add(1) == Some(seq));
        let sender = slot.get_or_insert_with(|| Sender::since(turn));
        let mut short = (Payload::Whole(payload), sender.turn);
        if sender.turn != turn {
            sender.tries = 0;
        }
        (sender.seq, sender.turn) = (seq, turn);
        if sender.misses >= MISSES_MAX {
            let misses = (sender.misses + 1) % (MISSES_MAX + REST);
            *sender = Sender { seq, misses, ..Sender::since(turn) };
            return is_next.then_some(short);
        }
        if is_next && payload.len() >= PACKED_FROM_BYTES && sender.tries < TRIES_PER_TURN {
            sender.tries += 1;
            sender.misses += 1;
            if let Some(packed) = packer.get_or_insert_default().pack(payload, &sender.history) {
                (short, sender.misses) = ((Payload::Packed(packed), sender.history_from), 0);
            }
        }
        sender.remember(turn, payload);
        is_next.then_some(short)
    }
}

impl Sender {
    fn since(turn: TurnNumber) -> Sender {
        Sender { turn, history_from: turn, mark: turn, ..Sender::default() }
    }

    fn remember(&mut self, turn: TurnNumber, payload: &[u8]) {
        self.history.push(payload);
        self.bytes_since_mark += payload.len();
        if self.bytes_since_mark >= WINDOW {
            (self.history_from, self.mark, self.bytes_since_mark) = (self.mark, turn, 0);
        }
    }
}

/// Appends the frame of a lean turn that an [`Encoder`] has made, without the payloads of the seat `own`.
pub fn put_without_own(body: &[u8], own: Seat, out: &mut Vec<u8>) {
    let (_, mut rest) = split(body).expect("a lean turn has a check");
    frame::put_with(out, |out| {
        out.extend_from_slice(&body[..body.len() - rest.len()]);
        let (mut read_seat, mut written_seat) = (Seat(0), Seat(0));
        while !rest.is_empty() {
            let item = match Item::take(&mut rest, &mut read_seat).expect("it is well formed") {
                Item::Next(seat, _) if seat == own => Item::Next(seat, Payload::Own),
                item => item,
            };
            item.put(rest.is_empty(), &mut written_seat, out);
        }
    });
}
