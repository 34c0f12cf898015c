//! Keeps the actions of one player that may not be saved yet, and that a failing leader could
//! therefore lose. They are all sent again to the next leader, so the player notices nothing.
//!
//! An input is kept until a turn holds it, and a report or a vouch until the leader's receipt.

use ironfield_prefetch as prefetch;
use ironfield_protocol::client::{Action, Refusal, SnapshotClaim};
use ironfield_protocol::limits::{INPUT_BYTES_MAX, WINDOW_BYTES, WINDOW_INPUTS, WINDOW_REPORTS};
use ironfield_protocol::turn::Input;
use ironfield_protocol::{InputSeq, PassGeneration, StateHash, TurnNumber};
use std::collections::VecDeque;

/// More unsaved reports than this are a burst. A burst waits while the upstream connection is
/// crowded, and its memory is freed afterwards.
const BURST_REPORTS: usize = 128;

const LOOKED_AT_MAX: usize = 16;

/// What a feed's turns have shown so far, from which the edge tells which actions are saved.
#[derive(Clone, Copy, Default)]
pub struct FeedProgress {
    /// The seat's newest saved input.
    pub input: Option<InputSeq>,
    /// How many times the match has paused or resumed. Either one cancels all earlier requests to
    /// pause.
    pub pause_changes: u32,
}

enum Report {
    Hash(TurnNumber, StateHash),
    Vouch(Box<SnapshotClaim>),
}

#[derive(Default)]
pub struct Unsaved {
    /// Each input's number, length and `not_before`, in order, and their payloads end to end.
    inputs: VecDeque<(InputSeq, u16, TurnNumber)>,
    payloads: Vec<u8>,
    newest_taken: Option<InputSeq>,
    newest_saved: Option<InputSeq>,
    /// The generation of the player's pass, which limits its input numbers.
    generation: PassGeneration,

    reports: VecDeque<Report>,
    /// How many of those came before the newest input.
    reports_before_input: usize,
    /// How many reports the present leader has given a receipt for.
    receipted: u64,
    /// If actions are being held back, how many of `reports` the leader has been sent. Nothing may
    /// overtake the rest, because a saved input shows that every report before it is saved.
    held_from: Option<usize>,

    ready: bool,
    /// The player's last request to pause or resume, and `FeedProgress::pause_changes` when it was
    /// made.
    pause: Option<(bool, u32)>,
    finish: bool,
    leave: bool,
}

impl Unsaved {
    pub fn new(generation: PassGeneration) -> Unsaved {
        Unsaved { generation, ..Unsaved::default() }
    }

    /// Keeps `action`, and returns whether it is news for the leader. A refused input is not kept, so
    /// that copy of it can never reach a turn.
    pub fn take(&mut self, seen: FeedProgress, action: Action) -> Result<bool, Refusal> {
        self.forget(seen);
        match action {
            Action::Input { seq, payload, not_before } => {
                return self.take_input(seq, payload, not_before);
            }
            Action::Report { turn, hash } => self.reports.push_back(Report::Hash(turn, hash)),
            Action::Vouch(claim) => self.reports.push_back(Report::Vouch(Box::new(claim))),
            Action::Ready => self.ready = true,
            Action::WantPause(wants_pause) => self.pause = Some((wants_pause, seen.pause_changes)),
            Action::Finish => self.finish = true,
            Action::Leave => self.leave = true,
            // The next leader asks for its own upload.
            Action::Upload { .. } | Action::CannotUpload { .. } => {}
        }
        Ok(true)
    }

    /// Starts to load the buffers that `take` touches.
    pub fn prefetch(&self) {
        prefetch::end_of_ring(self.inputs.as_slices());
        prefetch::end(&self.payloads);
        prefetch::end_of_ring(self.reports.as_slices());
    }

    /// Starts to load what `holds` reads first.
    pub fn prefetch_oldest(&self) {
        self.inputs.front().into_iter().for_each(prefetch::value);
        prefetch::start_of(&self.payloads[..], self.payloads.len().min(128));
    }

    /// Whether it has a whole window of reports. The player is then left unread.
    pub fn is_full(&self) -> bool {
        self.reports.len() >= WINDOW_REPORTS
    }

    /// Whether its actions are held back or its player is left unread, which only the sweep ends.
    pub fn needs_visits(&self) -> bool {
        self.is_held() || self.is_full()
    }

    pub fn has_burst(&self) -> bool {
        self.reports.len() > BURST_REPORTS
    }

    fn take_input(
        &mut self,
        seq: InputSeq,
        payload: &[u8],
        not_before: TurnNumber,
    ) -> Result<bool, Refusal> {
        if payload.len() > INPUT_BYTES_MAX {
            return Err(Refusal::TooLarge);
        }
        if seq > self.generation.last_input() {
            return Err(Refusal::OutOfOrder);
        }
        if Some(seq) <= self.newest_taken {
            let is_held = self.inputs.binary_search_by_key(&seq, |&(seq, ..)| seq).is_ok();
            let is_repeat = is_held || Some(seq) == self.newest_taken;
            return if is_repeat { Ok(false) } else { Err(Refusal::OutOfOrder) };
        }
        if Some(seq) <= self.newest_saved {
            // The input is saved already. Its player has just reconnected, and is about to get the
            // turn that holds it.
            return Ok(false);
        }
        if self.inputs.len() >= WINDOW_INPUTS || self.payloads.len() + payload.len() > WINDOW_BYTES
        {
            return Err(Refusal::WindowFull);
        }
        (self.newest_taken, self.reports_before_input) = (Some(seq), self.reports.len());
        self.inputs.push_back((seq, payload.len() as u16, not_before));
        self.payloads.extend_from_slice(payload);
        Ok(true)
    }

    /// Whether this very input is among the first few that are kept. A flood's are not looked for.
    pub fn holds(&self, input: Input) -> bool {
        let mut rest = &self.payloads[..];
        self.inputs.iter().take(LOOKED_AT_MAX).any(|&(seq, len, _)| {
            let payload = rest.split_off(..len.into());
            seq == input.seq && payload == Some(input.payload)
        })
    }

    /// Forgets the inputs up to `seq`, which a turn holds. None of them can reach a later turn.
    pub fn saved(&mut self, seq: InputSeq) {
        self.newest_saved = self.newest_saved.max(Some(seq));
        let count = self.inputs.partition_point(|&(held, ..)| held <= seq);
        let bytes: usize = self.inputs.drain(..count).map(|(_, len, _)| usize::from(len)).sum();
        self.payloads.drain(..bytes);
        if self.inputs.is_empty() {
            self.payloads.shrink_to(1024);
        }
    }

    fn forget(&mut self, seen: FeedProgress) {
        if let Some(seq) = seen.input {
            self.saved(seq);
        }
        // A request to resume may have crossed the `Paused`, and is harmless if it is repeated.
        self.pause.take_if(|(wants_pause, changes)| *wants_pause && *changes != seen.pause_changes);
    }

    /// Takes the leader's receipt for the first `reports` that it was sent, and returns how many of
    /// them had none yet.
    pub fn take_receipt(&mut self, reports: u64) -> usize {
        let sent = self.held_from.unwrap_or(self.reports.len());
        let count = sent.min(reports.saturating_sub(self.receipted) as usize);
        self.receipted += count as u64;
        self.held_from = self.held_from.map(|sent| sent - count);
        self.forget_reports(count);
        count
    }

    /// Forgets the reports that a saved input followed. This is for a standby, which gets no receipts.
    pub fn forget_reports_before_saved_inputs(&mut self, seen: FeedProgress) {
        self.forget(seen);
        if self.inputs.is_empty() {
            self.forget_reports(self.reports_before_input);
        }
    }

    fn forget_reports(&mut self, count: usize) {
        self.reports.drain(..count);
        self.reports_before_input = self.reports_before_input.saturating_sub(count);
        if self.reports.len() <= BURST_REPORTS / 2 {
            self.reports.shrink_to(BURST_REPORTS);
        }
    }

    /// Holds back every action from now on, until `release`.
    pub fn hold(&mut self) {
        self.held_from.get_or_insert(self.reports.len());
    }

    /// Holds back everything that is kept, for a new leader.
    pub fn rewind(&mut self) {
        (self.held_from, self.receipted) = (Some(0), 0);
    }

    /// Whether the player has sent `Ready` on this connection.
    pub fn is_ready(&self) -> bool {
        self.ready
    }

    pub fn is_held(&self) -> bool {
        self.held_from.is_some()
    }

    /// Passes what was held back to `send`, up to the goodbyes, with the inputs in their order. Reports
    /// come before inputs, so that no input is saved ahead of a report before it.
    pub fn release(&mut self, seen: FeedProgress, mut send: impl FnMut(Action)) {
        let Some(sent) = self.held_from.take() else { return };
        self.forget(seen);
        if self.ready {
            send(Action::Ready);
        }
        for report in self.reports.range(sent..) {
            send(match *report {
                Report::Hash(turn, hash) => Action::Report { turn, hash },
                Report::Vouch(ref claim) => Action::Vouch(**claim),
            });
        }
        let mut payloads = &self.payloads[..];
        for &(seq, len, not_before) in &self.inputs {
            let (payload, rest) = payloads.split_at(len.into());
            payloads = rest;
            send(Action::Input { seq, payload, not_before });
        }
        if let Some((wants_pause, _)) = self.pause {
            send(Action::WantPause(wants_pause));
        }
    }

    pub fn forget_leave(&mut self) {
        self.leave = false;
    }

    /// The player's `Finish` and `Leave`, which follow all that was released, and its outcome.
    pub fn goodbyes(&self) -> impl Iterator<Item = Action<'static>> {
        [self.finish.then_some(Action::Finish), self.leave.then_some(Action::Leave)]
            .into_iter()
            .flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(turn: TurnNumber) -> Action<'static> {
        Action::Report { turn, hash: 7.into() }
    }

    fn assert_resends(unsaved: &mut Unsaved, seen: FeedProgress, expected: &[Action]) {
        let mut expected = expected.iter();
        unsaved.rewind();
        unsaved.release(seen, |it| assert_eq!(Some(&it), expected.next()));
        assert_eq!(expected.next(), None);
    }

    #[test]
    fn the_memory_of_a_burst_of_reports_is_freed_once_they_are_saved() {
        let (mut unsaved, seen) = (Unsaved::default(), FeedProgress::default());
        for _ in 0..WINDOW_REPORTS {
            unsaved.take(seen, report(0)).unwrap();
        }
        unsaved.take_receipt(WINDOW_REPORTS as u64);
        assert!(unsaved.reports.capacity() <= BURST_REPORTS);
    }

    #[test]
    fn a_report_is_kept_while_the_input_after_it_is_unsaved_and_is_resent_ahead_of_it() {
        let (mut unsaved, mut seen) = (Unsaved::default(), FeedProgress::default());
        let input = |seq| Action::Input { seq, payload: b"", not_before: 0 };
        for action in [report(10), input(1), report(20), input(2), report(30)] {
            unsaved.take(seen, action).unwrap();
        }
        seen.input = Some(1);
        unsaved.take_receipt(1);
        unsaved.forget_reports_before_saved_inputs(seen);
        assert_resends(&mut unsaved, seen, &[report(20), report(30), input(2)]);
        seen.input = Some(2);
        unsaved.forget_reports_before_saved_inputs(seen);
        assert_resends(&mut unsaved, seen, &[report(30)]);
    }

    #[test]
    fn a_vouch_that_a_newer_one_follows_is_still_resent() {
        let (mut unsaved, seen) = (Unsaved::default(), FeedProgress::default());
        let vouches = [20, 40].map(|turn| {
            Action::Vouch(SnapshotClaim {
                turn,
                hash: 7.into(),
                digest: Default::default(),
                len: 1,
            })
        });
        vouches.into_iter().for_each(|vouch| _ = unsaved.take(seen, vouch));
        assert_resends(&mut unsaved, seen, &vouches);
    }
}
