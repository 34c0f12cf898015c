//! Keeps the actions of one player that may not be saved yet, and that a failing leader could
//! therefore lose. They are all sent again to the next leader, so the player notices nothing.

use crate::upstream::SILENT_AFTER;
use ironfield_prefetch as prefetch;
use ironfield_protocol::client::{Action, Refusal, SnapshotClaim};
use ironfield_protocol::limits::{
    INPUT_BYTES_MAX, WINDOW_BYTES, WINDOW_INPUTS, WINDOW_REPORTS, reports_per_turn,
};
use ironfield_protocol::{InputSeq, PassGeneration, StateHash, Time, TurnNumber};
use std::collections::VecDeque;
use std::time::Duration;

/// How long after it was forwarded a report or a vouch is taken to be saved. No turn acknowledges
/// either. But if the leader's turns have kept coming for this long without a stall, it has saved
/// them too: a leader stops closing turns when it cannot save them, so slow saves show as stalls.
/// A report that an unsaved input follows is kept in any case, until that input is saved.
const REPORT_SAVED_WITHIN: Duration = Duration::from_secs(1);

// A delay that is too short to count as a stall must not make a report look saved.
const _: () = assert!(SILENT_AFTER.as_millis() < REPORT_SAVED_WITHIN.as_millis());

/// The capacity for reports that a player keeps. What a burst adds beyond it, up to 200 KB, is freed.
const REPORTS_CAPACITY_KEPT: usize = 128;

/// What a feed's turns have shown so far, from which the edge tells which actions are saved.
#[derive(Clone, Copy, Default)]
pub struct FeedProgress {
    /// The seat's newest saved input.
    pub input: Option<InputSeq>,
    pub period: Duration,
    pub last_turn_at: Time,
    /// Since when turns have come from the leader without a stall.
    pub flowing_since: Time,
    /// How much older than the saves allow its turns may be, without any stall to show for it. That
    /// is a period and the round trip to the leader.
    pub hidden_delay: Duration,
    /// How many times the match has paused or resumed. Either one cancels all earlier requests to
    /// do so.
    pub pause_changes: u32,
}

impl FeedProgress {
    /// When the room will come to a report that is sent `now`, behind this many others.
    fn reached_at(&self, now: Time, ahead: usize) -> Time {
        now + self.period * (ahead / reports_per_turn(self.period)) as u32
    }
}

#[derive(Default)]
pub struct Unsaved {
    /// Each input's number and length, in order, and their payloads end to end.
    inputs: VecDeque<(InputSeq, u16)>,
    payloads: Vec<u8>,
    newest_taken: Option<InputSeq>,
    newest_saved: Option<InputSeq>,
    /// The generation of the player's pass, which limits its input numbers.
    generation: PassGeneration,

    /// Each report, with the time at which the room should have come to it, and the number of
    /// the last input before it.
    reports: VecDeque<(Time, InputSeq, TurnNumber, StateHash)>,
    vouch: Option<(Time, SnapshotClaim)>,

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

    /// Keeps `action`, and returns whether it should be forwarded to the leader. A refused input is
    /// not kept, so that copy of it can never reach a turn.
    pub fn take(&mut self, now: Time, seen: FeedProgress, action: Action) -> Result<bool, Refusal> {
        self.forget(seen);
        match action {
            Action::Input { seq, payload } => return self.take_input(seq, payload),
            Action::Report { turn, hash } => self.keep_report(now, seen, turn, hash),
            Action::Vouch(claim) => {
                // Only the newest snapshot is worth a vote, but a vouch is also a report.
                if let Some((_, older)) = self.vouch.replace((now, claim)) {
                    self.keep_report(now, seen, older.turn, older.hash);
                }
            }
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

    fn keep_report(&mut self, now: Time, seen: FeedProgress, turn: TurnNumber, hash: StateHash) {
        if self.reports.len() == WINDOW_REPORTS {
            self.reports.pop_front();
        }
        let after = self.newest_taken.max(self.newest_saved).unwrap_or(0);
        self.reports.push_back((seen.reached_at(now, self.reports.len()), after, turn, hash));
    }

    fn take_input(&mut self, seq: InputSeq, payload: &[u8]) -> Result<bool, Refusal> {
        if payload.len() > INPUT_BYTES_MAX {
            return Err(Refusal::TooLarge);
        }
        if seq > self.generation.last_input() {
            return Err(Refusal::OutOfOrder);
        }
        if Some(seq) <= self.newest_taken {
            let is_held = self.inputs.binary_search_by_key(&seq, |&(seq, _)| seq).is_ok();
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
        self.newest_taken = Some(seq);
        self.inputs.push_back((seq, payload.len() as u16));
        self.payloads.extend_from_slice(payload);
        Ok(true)
    }

    /// Forgets the inputs up to `seq`, which a turn holds. None of them can reach a later turn.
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
        let wait = REPORT_SAVED_WITHIN + seen.hidden_delay;
        let is_saved = |sent: Time| seen.last_turn_at - sent.max(seen.flowing_since) > wait;
        let is_in_doubt = |after| !self.inputs.is_empty() && self.newest_saved <= Some(after);
        while self
            .reports
            .front()
            .is_some_and(|&(sent, after, ..)| is_saved(sent) && !is_in_doubt(after))
        {
            self.reports.pop_front();
        }
        if self.reports.len() <= REPORTS_CAPACITY_KEPT / 2 {
            self.reports.shrink_to(REPORTS_CAPACITY_KEPT);
        }
        self.vouch.take_if(|(sent, _)| is_saved(*sent));
        self.pause.take_if(|(_, changes)| *changes != seen.pause_changes);
    }

    /// Forgets all but the newest reports, for when there is no room to resend a whole burst.
    pub fn shed_old_reports(&mut self) {
        self.reports.drain(..self.reports.len().saturating_sub(REPORTS_CAPACITY_KEPT));
    }

    /// Passes every action that is still kept to `send`, with the inputs in their order and `Leave`
    /// last. Reports come before inputs, so that no input is saved ahead of a report before it.
    pub fn resend(&mut self, now: Time, seen: FeedProgress, mut send: impl FnMut(Action)) {
        self.forget(seen);
        if self.ready {
            send(Action::Ready);
        }
        for (ahead, (reached_at, _, turn, hash)) in self.reports.iter_mut().enumerate() {
            *reached_at = seen.reached_at(now, ahead);
            send(Action::Report { turn: *turn, hash: *hash });
        }
        if let Some((sent, claim)) = &mut self.vouch {
            *sent = now;
            send(Action::Vouch(*claim));
        }
        let mut payloads = &self.payloads[..];
        for &(seq, len) in &self.inputs {
            let (payload, rest) = payloads.split_at(len.into());
            payloads = rest;
            send(Action::Input { seq, payload });
        }
        let pause = self.pause.map(|(wants_pause, _)| Action::WantPause(wants_pause));
        let last =
            [pause, self.finish.then_some(Action::Finish), self.leave.then_some(Action::Leave)];
        last.into_iter().flatten().for_each(send);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_memory_of_a_burst_of_reports_is_freed_once_they_are_saved() {
        let (mut unsaved, mut seen) = (Unsaved::default(), FeedProgress::default());
        let report = Action::Report { turn: 0, hash: 7.into() };
        for _ in 0..WINDOW_REPORTS {
            unsaved.take(Time::ZERO, seen, report).unwrap();
        }
        seen.last_turn_at = Time::ZERO + 2 * REPORT_SAVED_WITHIN;
        unsaved.take(seen.last_turn_at, seen, report).unwrap();
        assert!(unsaved.reports.capacity() <= REPORTS_CAPACITY_KEPT);
    }

    #[test]
    fn a_burst_of_reports_is_kept_for_as_long_as_the_room_needs_to_save_it() {
        let period = Duration::from_millis(250);
        let (mut unsaved, mut seen) =
            (Unsaved::default(), FeedProgress { period, ..FeedProgress::default() });
        for turn in 0..4 * reports_per_turn(period) as TurnNumber {
            unsaved.take(Time::ZERO, seen, Action::Report { turn, hash: 7.into() }).unwrap();
        }
        seen.last_turn_at = Time::ZERO + REPORT_SAVED_WITHIN + period * 3 / 2;
        let mut resent = 0;
        unsaved.resend(seen.last_turn_at, seen, |_| resent += 1);
        assert_eq!(resent, 2 * reports_per_turn(period));
    }

    #[test]
    fn a_report_is_kept_while_the_input_after_it_is_unsaved_and_is_resent_ahead_of_it() {
        let period = Duration::from_millis(100);
        let (mut unsaved, mut seen) =
            (Unsaved::default(), FeedProgress { period, ..FeedProgress::default() });
        let report = |turn| Action::Report { turn, hash: 7.into() };
        let input = |seq| Action::Input { seq, payload: b"" };
        for action in [report(10), input(1), report(20), input(2)] {
            unsaved.take(Time::ZERO, seen, action).unwrap();
        }
        (seen.input, seen.last_turn_at) = (Some(1), Time::ZERO + 2 * REPORT_SAVED_WITHIN);
        let mut expected = [report(20), input(2)].into_iter();
        unsaved.resend(seen.last_turn_at, seen, |it| assert_eq!(Some(it), expected.next()));
        assert_eq!(expected.next(), None);
    }

    #[test]
    fn a_vouch_that_a_newer_one_replaces_is_still_resent_as_a_report() {
        let (mut unsaved, seen, mut resent) = (Unsaved::default(), FeedProgress::default(), vec![]);
        for turn in [20, 40] {
            let claim = SnapshotClaim { turn, hash: 7.into(), digest: Default::default(), len: 1 };
            unsaved.take(Time::ZERO, seen, Action::Vouch(claim)).unwrap();
        }
        unsaved.resend(Time::ZERO, seen, |action| match action {
            Action::Report { turn, .. } | Action::Vouch(SnapshotClaim { turn, .. }) => {
                resent.push(turn)
            }
            _ => {}
        });
        assert_eq!(resent, [20, 40]);
    }
}
