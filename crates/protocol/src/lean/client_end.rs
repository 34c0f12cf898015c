//! What a client keeps of one connection, to write lean actions and to rebuild lean turns.

use super::actions::ActionReader;
use super::check::split;
use super::history::History;
use super::item::{Item, Payload};
use crate::client::Action;
use crate::frame::Malformed;
use crate::limits::{INPUT_BYTES_MAX, SMALL_MATCH_SEATS, TURN_BYTES_MAX};
use crate::short_bytes::InputBytes;
use crate::turn::{self, Input, Turn, TurnWriter};
use crate::{InputSeq, Link, Seat, TurnNumber};
use ironfield_prefetch as prefetch;
use std::collections::VecDeque;

const BAD: Malformed = Malformed::BadMessage;

/// The client's end of one connection, from its `Welcome` on. It depends on no other connection, so it can
/// rebuild a turn that a standby has brought already.
#[derive(Default)]
pub struct ClientEnd {
    seat: Option<Seat>,
    /// The number and link of the connection's last turn.
    last: Option<(TurnNumber, Link)>,
    /// For each seat that has had an input, its last one's number and its last payloads.
    senders: Vec<Option<(InputSeq, History)>>,
    /// The inputs that were sent on the connection, until it brings them or a later one.
    sent: VecDeque<(InputSeq, InputBytes)>,
    edges_reader: ActionReader,
}

impl ClientEnd {
    /// Begins a connection that has been given this seat, or none.
    pub fn new(seat: Option<Seat>) -> ClientEnd {
        ClientEnd { seat, ..ClientEnd::default() }
    }

    /// Starts to load what the next turn will use, or the next input if it `may_send`.
    pub fn prefetch(&self, may_send: bool) {
        if may_send {
            return prefetch::end_of_ring(self.sent.as_slices());
        }
        prefetch::value(&self.senders[..self.senders.len().min(SMALL_MATCH_SEATS.into())]);
        self.sent.front().into_iter().for_each(prefetch::value);
    }

    /// Appends the frame of an action.
    pub fn put(&mut self, action: Action, out: &mut Vec<u8>) {
        if let Action::Input { seq, payload, .. } = action
            && self.sent.back().is_none_or(|last| last.0 < seq)
        {
            self.sent.push_back((seq, payload.into()));
        }
        self.edges_reader.put(action, out);
    }

    /// Takes note of a turn that the connection has brought whole.
    pub fn note(&mut self, turn: &Turn) {
        turn.inputs().for_each(|input| self.note_input(input));
        self.last = Some((turn.number(), turn.link()));
    }

    /// The link to which `rebuild` will chain the next turn.
    pub fn last_link(&self) -> Option<Link> {
        self.last.map(|(_, link)| link)
    }

    /// Replaces `out` with the saved turn that a lean one stands for. After an error the connection is of no use.
    pub fn rebuild(&mut self, body: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
        let ((check, mut rest), (last, previous)) = split(body).zip(self.last).ok_or(BAD)?;
        let (number, mut seat, mut buffer) = (last.checked_add(1).ok_or(BAD)?, Seat(0), None);
        out.clear();
        let mut writer = TurnWriter::new(out, number);
        while !rest.is_empty() {
            match Item::take(&mut rest, &mut seat)? {
                Item::Saved(mut bytes) => {
                    writer.copy(bytes);
                    if let turn::Item::Input(input) = turn::take_item(&mut bytes)? {
                        self.note_input(input);
                    }
                }
                Item::Next(seat, payload) => {
                    let sender = self.senders.get(seat.index()).and_then(Option::as_ref);
                    let (last, history) = sender.ok_or(BAD)?;
                    let (seq, own) = (last.checked_add(1).ok_or(BAD)?, &mut None);
                    let payload = match payload {
                        Payload::Whole(bytes) => Some(bytes),
                        Payload::Packed(bytes) => {
                            history.unpack(bytes, buffer.get_or_insert([0; INPUT_BYTES_MAX]))
                        }
                        Payload::Own => {
                            let at = self.sent.binary_search_by_key(&seq, |it| it.0);
                            *own = at.ok().and_then(|at| self.sent.remove(at));
                            own.as_ref().filter(|_| Some(seat) == self.seat).map(|it| &*it.1)
                        }
                    };
                    let input = Input { seat, seq, payload: payload.ok_or(BAD)? };
                    writer.input(input);
                    self.note_input(input);
                }
            }
            if writer.written() > TURN_BYTES_MAX {
                return Err(Malformed::TooLong { len: writer.written(), max: TURN_BYTES_MAX });
            }
        }
        let link = writer.finish(previous);
        self.last = link.0.starts_with(check).then_some((number, link));
        self.last.map(drop).ok_or(BAD)
    }

    fn note_input(&mut self, Input { seat, seq, payload }: Input) {
        if self.senders.len() <= seat.index() {
            self.senders.resize(seat.index() + 1, None);
        }
        let (last, history) = self.senders[seat.index()].get_or_insert_default();
        *last = seq;
        history.push(payload);
        while Some(seat) == self.seat && self.sent.pop_front_if(|it| it.0 <= seq).is_some() {}
    }
}
