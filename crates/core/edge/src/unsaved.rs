//! What one player has done that a failing leader might take with it. All of it is sent again to
//! the next leader, which is why the player notices nothing.

use ironfield_protocol::client::{Action, Refusal, SnapshotClaim};
use ironfield_protocol::limits::{INPUT_BYTES_MAX, WINDOW_BYTES, WINDOW_INPUTS};
use ironfield_protocol::{InputSeq, StateHash, Time, TurnNumber};
use std::collections::VecDeque;
use std::time::Duration;

/// No turn shows that a report was saved. But a leader that is still saving turns this long after
/// it was sent one has saved it too.
const REPORT_SAVED_WITHIN: Duration = Duration::from_secs(1);

/// Two seconds of a report after every turn, at the highest rate.
const REPORTS_MAX: usize = 128;

/// What a feed's turns have shown so far.
#[derive(Clone, Copy, Default)]
pub struct FeedProgress {
    /// The seat's newest saved input.
    pub input: Option<InputSeq>,
    pub last_turn_at: Time,
    /// Since when they have come without a stall.
    pub flowing_since: Time,
    /// How many times the match has paused or resumed, either of which settles every wants_pause.
    pub pause_changes: u32,
}

#[derive(Default)]
pub struct Unsaved {
    /// Each input's number and length, in order, and their payloads end to end.
    inputs: VecDeque<(InputSeq, u16)>,
    payloads: Vec<u8>,
    newest_taken: Option<InputSeq>,
    newest_saved: Option<InputSeq>,
    /// The seat had used the highest input number when this connection took it.
    pub out_of_numbers: bool,

    reports: VecDeque<(Time, TurnNumber, StateHash)>,
    vouch: Option<(Time, SnapshotClaim)>,

    ready: bool,
    /// The wants_pause, and `FeedProgress::pause_changes` when it was made.
    pause: Option<(bool, u32)>,
    finish: bool,
    leave: bool,
}

impl Unsaved {
    /// Holds `action`, and says whether the leader should hear of it. A refused input is not held,
    /// so that copy can never land.
    pub fn take(&mut self, now: Time, seen: FeedProgress, action: Action) -> Result<bool, Refusal> {
        self.forget(seen);
        match action {
            Action::Input { seq, payload } => return self.take_input(seq, payload),
            Action::Report { turn, hash } => {
                if self.reports.len() == REPORTS_MAX {
                    self.reports.pop_front();
                }
                self.reports.push_back((now, turn, hash));
            }
            Action::Vouch(claim) => self.vouch = Some((now, claim)),
            Action::Ready => self.ready = true,
            Action::WantPause(wants_pause) => self.pause = Some((wants_pause, seen.pause_changes)),
            Action::Finish => self.finish = true,
            Action::Leave => self.leave = true,
            // The next leader asks for its own upload.
            Action::Upload { .. } | Action::CannotUpload { .. } => {}
        }
        Ok(true)
    }

    fn take_input(&mut self, seq: InputSeq, payload: &[u8]) -> Result<bool, Refusal> {
        if payload.len() > INPUT_BYTES_MAX {
            return Err(Refusal::TooLarge);
        }
        // `Welcome` had no unused number to offer, so this may be a new input, and it cannot land.
        if self.out_of_numbers && seq == InputSeq::MAX {
            return Err(Refusal::OutOfOrder);
        }
        if Some(seq) <= self.newest_taken {
            let is_held = self.inputs.binary_search_by_key(&seq, |&(seq, _)| seq).is_ok();
            let is_repeat = is_held || Some(seq) == self.newest_taken;
            return if is_repeat { Ok(false) } else { Err(Refusal::OutOfOrder) };
        }
        if Some(seq) <= self.newest_saved {
            // A player that has just reconnected, and is about to get the turn that says so.
            return Ok(false);
        }
        if self.inputs.len() >= WINDOW_INPUTS || self.payloads.len() + payload.len() > WINDOW_BYTES
        {
            return Err(Refusal::WindowFull);
        }
        self.newest_taken = Some(seq);
        self.inputs.push_back((seq, payload.len() as u16));
        self.payloads.extend_from_slice(payload);
        Ok(true)
    }

    /// A turn holds this seat's input `seq`, so none up to it can land again.
    pub fn saved(&mut self, seq: InputSeq) {
        self.newest_saved = self.newest_saved.max(Some(seq));
        let count = self.inputs.partition_point(|&(held, _)| held <= seq);
        let bytes: usize = self.inputs.drain(..count).map(|(_, len)| usize::from(len)).sum();
        self.payloads.drain(..bytes);
        if self.inputs.is_empty() {
            self.payloads.shrink_to(1024);
        }
    }

    fn forget(&mut self, seen: FeedProgress) {
        if let Some(seq) = seen.input {
            self.saved(seq);
        }
        let is_saved =
            |sent: Time| seen.last_turn_at - sent.max(seen.flowing_since) > REPORT_SAVED_WITHIN;
        while self.reports.front().is_some_and(|&(sent, ..)| is_saved(sent)) {
            self.reports.pop_front();
        }
        self.vouch.take_if(|(sent, _)| is_saved(*sent));
        self.pause.take_if(|(_, changes)| *changes != seen.pause_changes);
    }

    /// Everything still held, inputs in their order and `Leave` last.
    pub fn resend(&mut self, now: Time, seen: FeedProgress, mut send: impl FnMut(Action)) {
        self.forget(seen);
        if self.ready {
            send(Action::Ready);
        }
        let mut payloads = &self.payloads[..];
        for &(seq, len) in &self.inputs {
            let (payload, rest) = payloads.split_at(len.into());
            payloads = rest;
            send(Action::Input { seq, payload });
        }
        for (sent, turn, hash) in &mut self.reports {
            *sent = now;
            send(Action::Report { turn: *turn, hash: *hash });
        }
        if let Some((sent, claim)) = &mut self.vouch {
            *sent = now;
            send(Action::Vouch(*claim));
        }
        let pause = self.pause.map(|(wants_pause, _)| Action::WantPause(wants_pause));
        let last =
            [pause, self.finish.then_some(Action::Finish), self.leave.then_some(Action::Leave)];
        last.into_iter().flatten().for_each(send);
    }
}
