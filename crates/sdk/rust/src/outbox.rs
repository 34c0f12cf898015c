//! The messages that a player has to send, each kept until it can no longer need resending.
//!
//! There are three kinds: inputs, hash reports, and intents such as "I am ready". A new connection
//! is sent every report that has no receipt, every unsaved input in order and all intents. The room ignores
//! duplicates.

use crate::output::{ConnId, Output};
use crate::trace::Trace;
use crate::{Notice, SendError};
use ironfield_protocol::client::{Action, Aside, ClientMessage, NO_DATE, Refusal, SnapshotClaim};
use ironfield_protocol::limits::{INPUT_BYTES_MAX, WINDOW_BYTES, WINDOW_INPUTS, WINDOW_REPORTS};
use ironfield_protocol::short_bytes::InputBytes;
use ironfield_protocol::turn::Input;
use ironfield_protocol::{InputSeq, StateHash, Time, TurnNumber};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// The outbox holds four send windows of inputs: one in flight, and three waiting.
const BACKLOG_INPUTS: usize = 4 * WINDOW_INPUTS;
const BACKLOG_BYTES: usize = 4 * WINDOW_BYTES;

const RETRY_REFUSED: Duration = Duration::from_millis(200);

struct Pending {
    seq: InputSeq,
    payload: InputBytes,
    not_before: TurnNumber,
    /// Whether the copy that was sent on the current connection was refused.
    refused: bool,
    /// When it was last sent, unless the standby has been sent a copy too.
    unhedged_since: Option<Time>,
    /// Once it has been sent, the first turn that can hold it. Its like in an earlier one is another game's.
    first_turn: Option<TurnNumber>,
}

pub(crate) enum Report {
    Hash(TurnNumber, StateHash),
    Vouch(Box<SnapshotClaim>),
}

impl Report {
    fn turn_and_hash(&self) -> (TurnNumber, StateHash) {
        match self {
            Report::Hash(turn, hash) => (*turn, *hash),
            Report::Vouch(claim) => (claim.turn, claim.hash),
        }
    }
}

/// The player's standing statements, which are sent again on every new connection.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Intents {
    pub ready: bool,
    pub pause: Option<bool>,
    pub has_outcome: bool,
    pub finish: bool,
    pub leave: bool,
}

pub(crate) struct Outbox {
    next_seq: InputSeq,
    /// The last `first_seq` that was too low for a new occupancy.
    declined_seq: InputSeq,
    inputs: VecDeque<Pending>,
    input_bytes: usize,
    /// The inputs of an earlier occupancy. They are never sent again, but a turn that has yet to arrive may hold them.
    former_inputs: VecDeque<Pending>,
    /// How many of `inputs`, and how many of their bytes, have been sent on the current connection.
    inputs_sent: usize,
    bytes_sent: usize,
    /// The turn and length of each saved input that only the standby has brought so far. The first
    /// edge may not have that turn yet, and until then still counts the input against the window.
    saved_ahead: VecDeque<(TurnNumber, usize)>,
    /// The last turn in which the seat had an input that was not this game's.
    pub foreign_turn: Option<TurnNumber>,
    retry_at: Time,
    /// The reports that have no receipt, and how many of them the current connection has been sent.
    reports: VecDeque<Report>,
    reports_sent: usize,
    /// How many of the sent reports the standby has been sent too.
    reports_hedged: usize,
    reports_due: Time,
    /// How many reports the current connection has given a receipt for.
    receipted: u64,
    pub intents: Intents,
    intents_sent: Intents,
    /// Once the pause vote has been sent, the first turn that can have granted it.
    pub pause_vote_from: Option<TurnNumber>,
    outcome: Box<[u8]>,
    /// The number of the first input that came after the outcome.
    first_after_outcome: InputSeq,
    has_sent_early_outcome: bool,
    /// How many turns the game had played when it gave its outcome, and when it chose to leave.
    outcome_date: TurnNumber,
    leave_date: TurnNumber,
}

impl Outbox {
    pub fn new() -> Outbox {
        Outbox {
            next_seq: 0,
            declined_seq: 0,
            inputs: VecDeque::new(),
            input_bytes: 0,
            former_inputs: VecDeque::new(),
            inputs_sent: 0,
            bytes_sent: 0,
            saved_ahead: VecDeque::new(),
            foreign_turn: None,
            retry_at: Time::NEVER,
            reports: VecDeque::new(),
            reports_sent: 0,
            reports_hedged: 0,
            reports_due: Time::NEVER,
            receipted: 0,
            intents: Intents::default(),
            intents_sent: Intents::default(),
            pause_vote_from: None,
            outcome: Box::default(),
            first_after_outcome: 0,
            has_sent_early_outcome: false,
            outcome_date: NO_DATE,
            leave_date: NO_DATE,
        }
    }

    pub fn number_from(&mut self, seq: InputSeq) {
        self.next_seq = self.next_seq.max(seq);
    }

    /// Whether a new occupancy should join again for a higher `first_seq`, while those still rise. Its old backlog
    /// has used up numbers that the room never saw, so the seat's next game could be given those that follow.
    pub fn declines(&mut self, first_seq: InputSeq) -> bool {
        first_seq < self.next_seq
            && first_seq > std::mem::replace(&mut self.declined_seq, first_seq)
    }

    /// The number of the oldest input that a turn may yet bring, or else of the next one.
    pub fn oldest_waiting(&self) -> InputSeq {
        self.inputs.front().map_or(self.next_seq, |input| input.seq)
    }

    pub fn inputs_waiting(&self) -> usize {
        self.former_inputs.len() + self.inputs.len()
    }

    #[cfg(feature = "test-hooks")]
    pub fn prefetch(&self) {
        self.inputs.front().into_iter().for_each(ironfield_prefetch::value);
        ironfield_prefetch::end_of_ring(self.inputs.as_slices());
        ironfield_prefetch::end_of_ring(self.saved_ahead.as_slices());
        ironfield_prefetch::end_of_ring(self.reports.as_slices());
    }

    pub fn push_input(
        &mut self,
        payload: &[u8],
        not_before: TurnNumber,
    ) -> Result<InputSeq, SendError> {
        if payload.len() > INPUT_BYTES_MAX {
            return Err(SendError::TooLarge);
        }
        if self.inputs.len() == BACKLOG_INPUTS || self.input_bytes + payload.len() > BACKLOG_BYTES {
            return Err(SendError::Backlog);
        }
        let seq = self.next_seq;
        self.next_seq = seq.checked_add(1).ok_or(SendError::Over)?;
        self.input_bytes += payload.len();
        self.inputs.push_back(Pending {
            seq,
            payload: payload.into(),
            not_before,
            refused: false,
            unhedged_since: None,
            first_turn: None,
        });
        Ok(seq)
    }

    /// Queues a report. It is sent with the next input, which saves a packet, or else at `due`.
    pub fn push_report(&mut self, report: Report, due: Time) {
        self.reports.push_back(report);
        self.reports_due = self.reports_due.min(due);
    }

    /// Keeps the game's first outcome. A game may give it again on every frame.
    pub fn set_outcome(&mut self, outcome: &[u8], date: TurnNumber) {
        if !std::mem::replace(&mut self.intents.has_outcome, true) {
            (self.outcome, self.first_after_outcome) = (outcome.into(), self.next_seq);
            self.outcome_date = date;
        }
    }

    pub fn set_leave(&mut self, date: TurnNumber) {
        if !std::mem::replace(&mut self.intents.leave, true) {
            self.leave_date = date;
        }
    }

    /// Takes back a `Leave` that the room has refused, so that the game may play on, or leave again.
    pub fn leave_refused(&mut self, out: &mut Output) {
        if std::mem::take(&mut self.intents_sent.leave) {
            self.intents.leave = false;
            out.notify(Notice::LeaveRefused);
        }
    }

    pub fn set_pause_vote(&mut self, vote: Option<bool>) {
        (self.intents.pause, self.intents_sent.pause, self.pause_vote_from) = (vote, None, None);
    }

    /// Takes back all that the player has said so far, since its seat has been assigned anew.
    pub fn end_occupancy(&mut self) {
        self.former_inputs.append(&mut self.inputs);
        (self.input_bytes, self.inputs_sent, self.bytes_sent) = (0, 0, 0);
        self.intents = Intents { ready: self.intents.ready, ..Intents::default() };
    }

    /// Reports the inputs of an earlier occupancy as lost, because its last turn has arrived.
    pub fn abandon_former(&mut self, out: &mut Output) {
        self.former_inputs.drain(..).for_each(|it| out.notify(Notice::InputLost { seq: it.seq }));
    }

    /// Marks everything as unsent, for a new connection.
    pub fn rewind(&mut self, now: Time) {
        self.receipted = 0;
        (self.inputs_sent, self.bytes_sent, self.retry_at) = (0, 0, Time::NEVER);
        (self.reports_sent, self.reports_hedged, self.reports_due) = (0, 0, now);
        self.intents_sent = Intents::default();
        self.has_sent_early_outcome = false;
        self.saved_ahead.clear();
    }

    /// Notes that the connection which carries the inputs has brought `turn`, new or not.
    pub fn primary_delivered(&mut self, turn: TurnNumber) {
        while self.saved_ahead.pop_front_if(|&mut (saved_in, _)| saved_in <= turn).is_some() {}
    }

    /// Notes that the first `reports` of the current connection are saved.
    pub fn take_receipt(&mut self, reports: u64) {
        let count = reports.saturating_sub(self.receipted).min(self.reports_sent as u64);
        self.receipted += count;
        self.reports.drain(..count as usize);
        self.reports_sent -= count as usize;
        self.reports_hedged = self.reports_hedged.saturating_sub(count as usize);
    }

    /// Whether some reports cannot be sent until a receipt comes. Inputs then wait too, because a
    /// saved input shows that the reports before it have arrived.
    fn has_too_many_reports(&self) -> bool {
        self.reports.len() > WINDOW_REPORTS
    }

    /// Notes that a turn holds this input from our seat. Inputs are saved in order, so any earlier
    /// input that is still waiting has been lost.
    pub fn settle(&mut self, now: Time, turn: TurnNumber, landed: Input, out: &mut Output) {
        self.number_from(landed.seq.saturating_add(1));
        let mut is_own = false;
        while self
            .former_inputs
            .front()
            .or(self.inputs.front())
            .is_some_and(|it| it.seq <= landed.seq)
        {
            let Some(Pending { seq, payload, first_turn, .. }) = self.pop_input() else { break };
            self.saved_ahead.push_back((turn, payload.len()));
            let was_sent = first_turn.is_some_and(|it| it <= turn);
            is_own = was_sent && seq == landed.seq && *payload == *landed.payload;
            if is_own {
                out.trace(now, || Trace::Acked { seq, payload: payload.to_vec() });
                out.notify(Notice::InputSaved { seq });
            } else {
                out.notify(Notice::InputLost { seq });
            }
        }
        if !is_own {
            self.foreign_turn = Some(turn);
        }
    }

    /// Reports the waiting inputs as lost, because no more turns will arrive. A match that `is_aborted` may yet be given
    /// later turns from another copy, so nothing true can then be said of an input that was sent.
    pub fn abandon(&mut self, is_aborted: bool, out: &mut Output) {
        let is_lost = |it: &Pending| !is_aborted || it.first_turn.is_none();
        for inputs in [&mut self.former_inputs, &mut self.inputs] {
            inputs
                .iter()
                .filter(|it| is_lost(it))
                .for_each(|it| out.notify(Notice::InputLost { seq: it.seq }));
            inputs.retain(|it| !is_lost(it));
        }
        self.input_bytes = self.inputs.iter().map(|it| it.payload.len()).sum();
        (self.inputs_sent, self.bytes_sent) = (0, 0);
    }

    fn pop_input(&mut self) -> Option<Pending> {
        if let Some(input) = self.former_inputs.pop_front() {
            return Some(input);
        }
        let input = self.inputs.pop_front()?;
        self.input_bytes -= input.payload.len();
        if self.inputs_sent > 0 {
            self.inputs_sent -= 1;
            self.bytes_sent -= input.payload.len();
        }
        Some(input)
    }

    /// Notes a refusal. The input is kept, because a copy sent through another edge may still be
    /// saved.
    pub fn refused(&mut self, now: Time, seq: InputSeq, why: Refusal, out: &mut Output) {
        let mut sent = self.inputs.iter_mut().take(self.inputs_sent);
        let Some(input) = sent.find(|input| input.seq == seq && !input.refused) else { return };
        input.refused = true;
        out.trace(now, || Trace::Refused { seq, payload: input.payload.to_vec() });
        out.notify(Notice::InputRefused { seq, why });
        if why == Refusal::WindowFull {
            self.retry_at = self.retry_at.min(now + RETRY_REFUSED);
        }
    }

    pub fn deadline(&self) -> Time {
        let is_window_full = self.reports_sent == WINDOW_REPORTS;
        if is_window_full { self.retry_at } else { self.reports_due.min(self.retry_at) }
    }

    /// Sends what may be sent. `missed` holds the turns that the match is known to have and that have
    /// not arrived yet.
    pub fn flush(&mut self, now: Time, conn: ConnId, missed: Range<TurnNumber>, out: &mut Output) {
        if now >= self.retry_at {
            self.take_back_refused();
        }
        // Reports that are due go first. A connection that soon breaks might otherwise deliver only
        // the inputs, again and again, and a divergence would be flagged late.
        if now >= self.reports_due {
            self.flush_reports(now, conn, out);
        }
        let sent_input =
            !self.has_too_many_reports() && self.flush_inputs(now, conn, missed.end, out);
        if sent_input || self.intents != self.intents_sent {
            self.flush_reports(now, conn, out);
            self.flush_intents(now, conn, missed, out);
        }
    }

    /// When the oldest input that only the first connection has was sent.
    pub fn oldest_unhedged_sent_at(&self) -> Option<Time> {
        self.inputs.iter().find_map(|input| input.unhedged_since)
    }

    /// Sends the standby a copy of each input that only the first connection has. The unsaved reports
    /// go first, or a player whose inputs all took this path could diverge without being flagged.
    pub fn hedge_inputs(&mut self, now: Time, standby: ConnId, out: &mut Output) {
        if self.oldest_unhedged_sent_at().is_none() {
            return;
        }
        for report in self.reports.range(self.reports_hedged..self.reports_sent) {
            let (turn, hash) = report.turn_and_hash();
            out.send_on_standby(standby, ClientMessage::Act(Action::Report { turn, hash }));
        }
        self.reports_hedged = self.reports_sent;
        for Pending { seq, payload, not_before, unhedged_since, .. } in &mut self.inputs {
            if unhedged_since.take().is_some() {
                out.trace(now, || Trace::Sent { seq: *seq, payload: payload.to_vec() });
                out.copy_to_standby(
                    standby,
                    Action::Input { seq: *seq, payload, not_before: *not_before },
                );
            }
        }
    }

    /// Marks refused inputs for resending. Only those after the last accepted input qualify, since
    /// any other would arrive out of order.
    fn take_back_refused(&mut self) {
        self.retry_at = Time::NEVER;
        while self.inputs_sent > 0 && self.inputs[self.inputs_sent - 1].refused {
            self.inputs_sent -= 1;
            self.bytes_sent -= self.inputs[self.inputs_sent].payload.len();
        }
    }

    fn flush_inputs(
        &mut self,
        now: Time,
        conn: ConnId,
        head: TurnNumber,
        out: &mut Output,
    ) -> bool {
        let before = self.inputs_sent;
        let bytes_ahead: usize = self.saved_ahead.iter().map(|(_, len)| len).sum();
        while let Some(Pending { seq, payload, not_before, refused, unhedged_since, first_turn }) =
            self.inputs.get_mut(self.inputs_sent)
            && self.retry_at == Time::NEVER
            && self.saved_ahead.len() + self.inputs_sent < WINDOW_INPUTS
            && bytes_ahead + self.bytes_sent + payload.len() <= WINDOW_BYTES
        {
            out.trace(now, || Trace::Sent { seq: *seq, payload: payload.to_vec() });
            out.act(now, conn, Action::Input { seq: *seq, payload, not_before: *not_before });
            (*refused, *unhedged_since) = (false, Some(now));
            first_turn.get_or_insert(head);
            self.inputs_sent += 1;
            self.bytes_sent += payload.len();
        }
        self.inputs_sent > before
    }

    fn flush_reports(&mut self, now: Time, conn: ConnId, out: &mut Output) {
        let until = self.reports.len().min(WINDOW_REPORTS);
        for report in self.reports.range(self.reports_sent..until) {
            let (turn, hash) = report.turn_and_hash();
            let action = match report {
                Report::Hash(..) => Action::Report { turn, hash },
                Report::Vouch(claim) => Action::Vouch(**claim),
            };
            out.trace(now, || Trace::Reported { turn, hash });
            out.act(now, conn, action);
        }
        self.reports_sent = until;
        self.reports_due = if self.has_too_many_reports() { now } else { Time::NEVER };
    }

    fn flush_intents(
        &mut self,
        now: Time,
        conn: ConnId,
        missed: Range<TurnNumber>,
        out: &mut Output,
    ) {
        let holds_nothing = self.inputs_sent == self.inputs.len() && !self.has_too_many_reports();
        let (intents, sent) = (self.intents, &mut self.intents_sent);
        if intents.ready && !std::mem::replace(&mut sent.ready, true) {
            out.act(now, conn, Action::Ready);
        }
        // A vote is not repeated while a missed turn may have granted it.
        if (self.pause_vote_from.is_none() || missed.is_empty())
            && let Some(pause) = intents.pause.filter(|&pause| sent.pause.replace(pause).is_none())
        {
            self.pause_vote_from.get_or_insert(missed.end);
            out.act(now, conn, Action::WantPause(pause));
        }
        let send_dated = |date: TurnNumber, message: ClientMessage, out: &mut Output| {
            out.send_aside(now, conn, Aside::Played(date));
            out.send(now, conn, message);
        };
        // An outcome that waited for the inputs before it could miss the match's end.
        let is_early =
            self.inputs.get(self.inputs_sent).is_some_and(|it| it.seq < self.first_after_outcome);
        if intents.has_outcome && !sent.has_outcome {
            if !is_early {
                sent.has_outcome = true;
                send_dated(self.outcome_date, ClientMessage::Outcome(&self.outcome), out);
            } else if !std::mem::replace(&mut self.has_sent_early_outcome, true) {
                send_dated(self.outcome_date, ClientMessage::EarlyOutcome(&self.outcome), out);
            }
        }
        // `Finish` and `Leave` may end the seat's play, so they must not overtake anything.
        if holds_nothing {
            if intents.finish && !std::mem::replace(&mut sent.finish, true) {
                out.act(now, conn, Action::Finish);
            }
            if intents.leave && !std::mem::replace(&mut sent.leave, true) {
                send_dated(self.leave_date, ClientMessage::Act(Action::Leave), out);
            }
        }
    }
}
