//! A player's lean inputs and reports. Each is numbered from the last lean one of its kind on the connection,
//! so the plain forms may come between them.

use crate::client::{Action, ClientMessage};
use crate::frame::{self, Malformed};
use crate::{InputSeq, TurnNumber};

/// The tag of an input, whose low six bits say which fields come before the payload.
const INPUT: u8 = 0x40;
/// The input's number, which is otherwise one above the last.
const HAS_SEQ: u8 = 0x01;
/// The other five are 0 for no `not_before`, or one more than how far that is after the last, or this if it follows.
const AIM_FOLLOWS: u8 = 31;

/// The tag of a report, plus how many turns it is after the last.
const REPORT: u8 = 0x80;
/// The report's turn follows instead.
const REPORT_WITH_TURN: u8 = 0xff;

/// The numbers of one connection's last lean actions. They begin at 0, and on a standby they stay so.
#[derive(Clone, Copy, Default)]
pub struct ActionReader {
    seq: InputSeq,
    not_before: TurnNumber,
    turn: TurnNumber,
}

impl ActionReader {
    /// Reads any frame of a player that has named version 3.
    #[inline]
    pub fn read<'a>(&mut self, body: &'a [u8]) -> Result<ClientMessage<'a>, Malformed> {
        let action = match *body {
            [tag @ INPUT..REPORT, ref rest @ ..] => {
                let mut payload = rest;
                self.seq = match tag & HAS_SEQ {
                    0 => self.seq.checked_add(1).ok_or(Malformed::BadMessage)?,
                    _ => frame::take_value(&mut payload)?,
                };
                let not_before = match (tag - INPUT) >> 1 {
                    0 => 0,
                    AIM_FOLLOWS => frame::take_value(&mut payload)?,
                    aim => self.not_before.saturating_add(u32::from(aim) - 1),
                };
                self.note_aim(not_before);
                Action::Input { seq: self.seq, payload, not_before }
            }
            [tag @ REPORT..=REPORT_WITH_TURN, ref rest @ ..] => {
                let mut hash = rest;
                self.turn = match tag {
                    REPORT_WITH_TURN => frame::take_value(&mut hash)?,
                    _ => {
                        self.turn.checked_add((tag - REPORT).into()).ok_or(Malformed::BadMessage)?
                    }
                };
                Action::Report { turn: self.turn, hash: frame::decode(hash)? }
            }
            _ => return frame::decode(body),
        };
        Ok(ClientMessage::Act(action))
    }

    fn note_aim(&mut self, not_before: TurnNumber) {
        if not_before > 0 {
            self.not_before = not_before;
        }
    }

    /// Appends the shortest frame that this reader would take for `action`, and becomes what it would then be.
    pub fn put(&mut self, action: Action, out: &mut Vec<u8>) {
        frame::put_with(out, |out| match action {
            Action::Input { seq, payload, not_before } => {
                let has_seq = std::mem::replace(&mut self.seq, seq).checked_add(1) != Some(seq);
                let aim = match not_before.checked_sub(self.not_before) {
                    _ if not_before == 0 => 0,
                    Some(step) if step < (AIM_FOLLOWS - 1).into() => step as u8 + 1,
                    _ => AIM_FOLLOWS,
                };
                self.note_aim(not_before);
                out.push(INPUT | aim << 1 | u8::from(has_seq));
                let fields = [has_seq.then_some(seq), (aim == AIM_FOLLOWS).then_some(not_before)];
                fields.iter().flatten().for_each(|field| frame::put_value(out, field));
                out.extend_from_slice(payload);
            }
            Action::Report { turn, hash } => {
                match turn.checked_sub(std::mem::replace(&mut self.turn, turn)) {
                    Some(step) if step < (REPORT_WITH_TURN - REPORT).into() => {
                        frame::put_value(out, &(REPORT + step as u8, hash))
                    }
                    _ => frame::put_value(out, &(REPORT_WITH_TURN, turn, hash)),
                }
            }
            _ => frame::put_value(out, &ClientMessage::Act(action)),
        })
    }
}
