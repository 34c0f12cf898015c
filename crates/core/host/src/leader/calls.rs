//! The HTTP API's calls on a group. Each is answered only once an entry that was proposed after it
//! is saved. So a leader that has been deposed, and does not know it yet, answers none.

use crate::api::call::{Call, CallId, LABEL_BYTES_MAX, Refusal, Reply};
use crate::cell::placement::replicas_have_room;
use crate::feeds::Feed;
use crate::group::command::{self, Command, Slot};
use crate::group::idempotency::TiedKey;
use crate::group::state::{Hosted, LOST_IN_A_RESTART, Outcome};
use crate::interface::InArchive;
use crate::leader::state::{Leading, Led};
use crate::leader::waiters::{Asker, Operation, Waiter, close};
use crate::storage::refusals::Request;
use ironfield_core_room::{Order, Room};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::format::Format;
use ironfield_protocol::upstream::{FeedCloseReason, GROUP_HEARTBEAT_INTERVAL, ToEdge, ToHost};
use std::time::Duration;

/// How long a call may wait for its answer. Ending a match takes a few turns, which at one turn a
/// second is several seconds.
const CALL_TIMEOUT: Duration = Duration::from_secs(8);
const WAITERS_MAX: usize = 16_384;

/// How long an id holds its place in the group without being created.
const RESERVATION: Duration = Duration::from_secs(5);

/// The answer to a copy of the order that gave a seat its present pass. A hold may be waiting for that very seat.
fn repeated_answer(room: &Room, call: &Call) -> Option<Operation> {
    let Call::Officiate(id, ref order) = *call else { return None };
    match *order {
        Order::Announce { key, ref announcement, .. } => {
            // Whether a held match has ended is in doubt.
            let is_copy = !room.is_ended() && room.is_last_assignment(key, announcement);
            is_copy.then_some(Operation::Announced(id, key, order.seat()))
        }
        _ => room.is_last_reissue(order).then_some(Operation::Status(id)),
    }
}

/// A backend may ask for ids that it has made up, so its requests fill a group's list of lost matches only this far.
const LOST_MAX: usize = 1 << 16;

impl Leading<'_> {
    /// Gives out an unused match id in this group, and holds a place for it for a few seconds.
    pub fn allocate(&mut self) -> MatchId {
        loop {
            let id = MatchId::new(self.cx.config.cell, self.consensus.group, self.cx.rng.u64(..));
            let id = self.state.vintage().marked(id);
            if matches!(self.state.find(id), Err(Refusal::NoSuchMatch))
                && self.leader.reserved.insert(id, self.cx.now + RESERVATION).is_none()
            {
                return id;
            }
        }
    }

    /// Whether the archive has just denied a match that this group does not know. If not, it is asked.
    pub(super) fn is_known_to_be_unarchived(&mut self, id: MatchId) -> bool {
        let is_known = self.leader.reserved.contains_key(&id);
        if !is_known {
            self.cx.ask_archive(id, self.leader.term);
        }
        is_known
    }

    /// Takes the archive's answer about a match that is held, or that this group does not know.
    pub fn on_archive_answer(&mut self, id: MatchId, answer: InArchive) {
        match answer {
            _ if self.leader.hear_archive(self.cx.now, id, answer) => {}
            InArchive::Yes => self.release_archived(id),
            InArchive::No => _ = self.leader.reserved.insert(id, self.cx.now + RESERVATION),
            InArchive::Unknown => {}
        }
    }

    /// Whether the group has saved these keys of a sealed one. If not, they are proposed.
    pub fn inherit_keys(&mut self, keys: Vec<TiedKey>) -> bool {
        let has_them = self.state.has_keys(&keys);
        // Otherwise the last entry may be this very batch.
        if !has_them && self.consensus.committed() == self.consensus.log().last().index {
            self.consensus.propose(&Command::InheritKeys(keys), self.cx);
        }
        has_them
    }

    pub fn on_call(&mut self, call_id: CallId, call: Call) {
        if let Err(refusal) = self.try_call(call_id, &call) {
            self.cx.out.reply(call_id, Err(refusal));
        }
    }

    fn try_call(&mut self, call_id: CallId, call: &Call) -> Result<(), Refusal> {
        if self.leader.waiters.len() >= WAITERS_MAX {
            return Err(Refusal::Full);
        }
        let mut repeated = None;
        if let Call::Officiate(id, _) | Call::End(id) = *call
            && let Ok((_, hosted)) = self.state.find(id)
        {
            match (&hosted.held, &hosted.cut_off) {
                (Some(_), _) => {
                    repeated = Some(repeated_answer(&hosted.room, call).ok_or(Refusal::Held)?);
                }
                (_, Some(_)) => return Err(Refusal::NoEffect("the match was cut off".into())),
                _ => {}
            }
        }

        let (command, operation) = match *call {
            _ if let Some(operation) = repeated => (None, operation),
            Call::Inspect(id)
            | Call::Peek(_, id)
            | Call::Recording(id)
            | Call::End(id)
            | Call::Officiate(id, _)
                if self.state.may_have_lost(id) =>
            {
                if !self.is_known_to_be_unarchived(id) {
                    return Err(Refusal::Unavailable);
                }
                let why = LOST_IN_A_RESTART;
                let command = self.give_up_lost(id);
                if command.is_some() && self.state.lost_count() >= LOST_MAX {
                    return Err(Refusal::Unavailable);
                }
                (command, Operation::Refuse(Refusal::NoEffect(why.into())))
            }
            Call::Claim { key, request, candidate } => {
                (Some(Command::Claim { key, request, candidate }), Operation::Key)
            }
            Call::ClaimAtHome { ref asking, candidate, ref asked } => {
                let (asking, asked) = (asking.clone(), asked.clone());
                (Some(Command::ClaimAtHome { asking, candidate, asked }), Operation::Key)
            }
            Call::FindKey(ref asking) => (Some(Command::FindKey(asking.clone())), Operation::Key),
            Call::Clear(ref asking, ref cells) => {
                (Some(Command::Clear(asking.clone(), cells.clone())), Operation::Key)
            }
            Call::Create { id, ref spec, ref label, recorded, ref registration } => {
                spec.check().map_err(|why| Refusal::Invalid(why.to_string()))?;
                if spec.build.is_some() {
                    self.cx.require_format(Format(4), "no match can name a `build`")?;
                }

                if label.len() > LABEL_BYTES_MAX {
                    return Err(Refusal::Invalid(format!(
                        "`label` is over {LABEL_BYTES_MAX} bytes"
                    )));
                }
                registration.check(spec).map_err(|why| Refusal::Invalid(why.to_string()))?;
                // An old id may come from a late retry, unless the archive has just denied that.
                if self.state.may_have_forgotten(id) && !self.is_known_to_be_unarchived(id) {
                    return Err(Refusal::Unavailable);
                }
                let created_unix_s = Some(self.cx.unix_s);
                let (spec, registration) = (spec.clone(), registration.clone());
                let create =
                    Command::Create { id, spec, label, recorded, registration, created_unix_s };
                (Some(create), Operation::Status(id))
            }
            Call::Officiate(id, ref order) => match (self.officiate(id, order), order) {
                (Ok(()), &Order::Announce { key, .. }) => {
                    (None, Operation::Announced(id, key, order.seat()))
                }
                (Ok(()), _) => (None, Operation::Ordered(id)),
                (Err(refusal), _) => (None, Operation::Refuse(refusal)),
            },
            Call::Preload { id, .. } if self.has_no_room_to_load(id) => return Err(Refusal::Full),
            Call::Preload { id, ref turns, last } => {
                (Some(Command::Preload { id, turns, last }), Operation::Status(id))
            }
            Call::End(id) => {
                self.tell_sequencer(id, |sequencer, _| sequencer.request_end());
                (None, Operation::Ended(id))
            }
            Call::AcceptDamage(group) => {
                (Some(Command::GiveUpSegments(self.cx.segments.given_up(group))), Operation::Done)
            }
            Call::Inspect(id) | Call::Peek(_, id) => (None, Operation::Status(id)),
            Call::Recording(id) => (None, Operation::Recording { id, must_be_over: true }),
            Call::Save(id, ref call) => self.on_save_call(id, call)?,
            _ => return Err(Refusal::Invalid("that call is not for a group".into())),
        };
        let waiter =
            Waiter { asker: Asker::Api(call_id, operation), until: self.cx.now + CALL_TIMEOUT };
        match command {
            Some(command) => {
                self.cx.require_format_of(&command)?;
                let index = self.consensus.propose(&command, self.cx);
                let index = index.ok_or(Refusal::NotLeader { hint: None })?;
                self.leader.waiters.by_index.push_back((index, waiter));
            }
            None if matches!(call, Call::Peek(..)) => {
                self.leader.waiters.ride(self.cx.now, self.consensus.log().last().index, waiter)
            }
            None => self.leader.waiters.unconfirmed.push(waiter),
        }
        Ok(())
    }

    /// Whether more of a match's recorded turns would go into the reserve of a disk. They come fast enough to fill it
    /// within seconds, and a full disk cannot free itself.
    fn has_no_room_to_load(&self, id: MatchId) -> bool {
        let is_full = |host| self.cx.cell.refuses_writes(host);
        self.state.find(id).is_ok_and(|(_, hosted)| hosted.loading)
            && !replicas_have_room(self.consensus, self.cx.now, is_full)
    }

    /// What must be saved before anyone hears that a lost match is cut off. A retry of its creation would
    /// otherwise give it other turns.
    fn give_up_lost(&self, id: MatchId) -> Option<Command<'static>> {
        (!self.state.has_given_up(id)).then_some(Command::GiveUpLost(id))
    }

    /// Tells an edge that there is no such match, or that none of its turns was kept, once this replica
    /// has confirmed that it still leads. A client takes that answer as final.
    pub(super) fn deny_once_confirmed(&mut self, feed: Feed, id: MatchId) {
        if self.leader.waiters.len() >= WAITERS_MAX {
            return close(feed, FeedCloseReason::Overloaded, self.cx);
        }
        // A ticket proves that the match was created.
        let is_lost = self.state.cannot_deny(id);
        if is_lost && !self.is_known_to_be_unarchived(id) {
            return close(feed, FeedCloseReason::NotLeader { hint: None }, self.cx);
        }
        let answer = match is_lost {
            true => ToEdge::CutOff { feed: feed.id, turns: 0 },
            false => ToEdge::Closed { feed: feed.id, why: FeedCloseReason::NoSuchMatch },
        };
        let asker = Asker::Edge(feed, Box::new(answer));
        let waiter = Waiter { asker, until: self.cx.now + CALL_TIMEOUT };
        let Some(command) = self.give_up_lost(id).filter(|_| is_lost) else {
            return self.leader.waiters.unconfirmed.push(waiter);
        };
        match self.consensus.propose(&command, self.cx) {
            Some(index) => self.leader.waiters.by_index.push_back((index, waiter)),
            None => waiter.refuse(None, self.cx),
        }
    }

    /// Sends `message` to an edge once this replica has confirmed that it still leads. A deposed
    /// leader could tell a restarted player to use input numbers that are long taken.
    pub(super) fn tell_once_confirmed(&mut self, feed: Feed, slot: Slot, message: ToEdge<'static>) {
        if self.leader.waiters.len() >= WAITERS_MAX {
            // The edge opens the feed again shortly, and attaches its players again.
            cov_mark::hit!(welcome_refused_for_lack_of_room);
            self.on_feed(feed.edge, feed.id, slot, ToHost::Close { feed: feed.id });
            return close(feed, FeedCloseReason::NotLeader { hint: None }, self.cx);
        }
        cov_mark::hit!(welcome_waits_for_confirmed_leadership);
        let (asker, until) = (Asker::Owed(feed, Box::new(message)), self.cx.now + CALL_TIMEOUT);
        self.leader.waiters.unconfirmed.push(Waiter { asker, until });
    }

    /// Proposes one entry for all the waiters that have none. It holds the notes of the rooms that
    /// owe an edge a message, so that a welcome's first input number is saved before it is told.
    fn propose_for_unconfirmed(&mut self) {
        let (waiters, mut records) = (std::mem::take(&mut self.leader.waiters.unconfirmed), vec![]);
        for waiter in &waiters {
            if let Asker::Owed(feed, _) = waiter.asker
                && let Some((_, slot)) = self.cx.feeds.find(feed.edge, feed.id)
                && let Some(sequencer) = self.leader.led(slot).and_then(Led::writer)
            {
                command::put_record(&mut records, slot, |out| sequencer.write_notes(out));
            }
        }
        let command =
            if records.is_empty() { Command::Barrier } else { Command::Records(&records, 0) };
        let index = self.consensus.propose(&command, self.cx).expect("a leader that may propose");
        self.leader.waiters.by_index.extend(waiters.into_iter().map(|waiter| (index, waiter)));
    }

    /// Gives an entry to the waiters that need one, and refuses those that have waited too long.
    pub(super) fn tick_calls(&mut self) {
        let entry_due = self.leader.waiters.entry_due(self.consensus.log().last().index);
        if self.cx.now >= entry_due && self.consensus.can_propose() {
            self.leader.waiters.note_shared_entry(self.cx.now);
            self.propose_for_unconfirmed();
        }
        let (waiters, now) = (&mut self.leader.waiters, self.cx.now);
        if waiters.by_index.front().is_some_and(|(_, waiter)| waiter.until <= now) {
            // An edge that is owed a message asks for it only once, so that waits as long as this
            // replica leads. A player would otherwise never learn that its seat had moved.
            for (index, waiter) in std::mem::take(&mut waiters.by_index) {
                if matches!(waiter.asker, Asker::Owed(..)) {
                    let until = waiter.until.max(now + GROUP_HEARTBEAT_INTERVAL);
                    waiters.by_index.push_back((index, Waiter { until, ..waiter }));
                } else if waiter.until > now {
                    waiters.by_index.push_back((index, waiter));
                } else {
                    waiter.refuse(None, self.cx);
                }
            }
        }
        while let Some(rider) = waiters.riders.pop_front_if(|it| it.waiter.until <= now) {
            rider.waiter.refuse(None, self.cx);
        }
        waiters
            .ending
            .extract_if(.., |waiter| waiter.until <= now)
            .for_each(|w| w.refuse(None, self.cx));
    }

    /// Answers the waiters for the entry at `index`, which has just been applied.
    pub(super) fn answer_waiters(&mut self, index: u64, outcome: &Outcome) {
        self.leader.waiters.signals.send_confirmed(index, self.cx);
        for waiter in std::mem::take(&mut self.leader.waiters.ending) {
            match waiter.asker {
                // One more entry saves that the last turn is committed, so that no hold will doubt it.
                Asker::Api(call, Operation::Ended(id))
                    if self.state.find(id).is_ok_and(|(_, hosted)| hosted.has_ended()) =>
                {
                    let asker = Asker::Api(call, Operation::Ended(id));
                    self.leader.waiters.unconfirmed.push(Waiter { asker, ..waiter });
                }
                _ => self.answer(waiter, &Outcome::Nothing),
            }
        }
        while let Some((_, waiter)) =
            self.leader.waiters.by_index.pop_front_if(|(at, _)| *at <= index)
        {
            self.answer(waiter, outcome);
        }
        while let Some(rider) = self.leader.waiters.riders.pop_front_if(|it| it.after < index) {
            self.answer(rider.waiter, &Outcome::Nothing);
        }
    }

    fn answer(&mut self, waiter: Waiter, outcome: &Outcome) {
        let (call, operation) = match &waiter.asker {
            Asker::Api(call, operation) => (*call, operation),
            // The match that was to be given up has been made meanwhile.
            Asker::Edge(..) if matches!(outcome, Outcome::Refused(_)) => {
                return waiter.refuse(None, self.cx);
            }
            Asker::Edge(feed, answer) => {
                if self.cx.feeds.is_open(feed.edge) {
                    self.cx.out.edge(feed.edge, answer);
                }
                return;
            }
            Asker::Owed(feed, message) => {
                if self.cx.feeds.find(feed.edge, feed.id).is_some() {
                    self.cx.out.edge(feed.edge, message);
                }
                return;
            }
        };
        if let Operation::Recording { id, .. } = *operation
            && self.state.find(id).is_ok()
            && let Some(segment) = self.cx.segments.gone_segment(id, &self.cx.cell)
        {
            return self.cx.segments.refuse(segment, Request::Recording(call), &mut self.cx.out);
        }
        let reply = match outcome {
            Outcome::Refused(refusal) => Err(refusal.clone()),
            Outcome::Answered(reply) => Ok(Some(reply.clone())),
            _ => self.reply_to(operation),
        };
        match reply.transpose() {
            Some(reply) => self.cx.out.reply(call, reply),
            None => self.leader.waiters.ending.push(waiter),
        }
    }

    /// The answer to `operation`, or `None` if the match has yet to end.
    fn reply_to(&self, operation: &Operation) -> Result<Option<Reply>, Refusal> {
        let find = |id| match self.state.cannot_deny(id) {
            true => Err(Refusal::MayBeLost),
            false => self.state.find(id).map(|(_, hosted)| hosted),
        };
        let status = |hosted| Reply::Status(Box::new(self.status(hosted)));
        Ok(Some(match *operation {
            Operation::Status(id) => match find(id)? {
                // Whether it has ended is in doubt.
                hosted if hosted.held.is_some() && hosted.room.is_ended() => {
                    return Err(Refusal::Held);
                }
                hosted => status(hosted),
            },
            Operation::Ended(id) => match find(id)? {
                hosted if hosted.loading => {
                    return Err(Refusal::NoEffect("the match is still loading".into()));
                }
                hosted if hosted.is_over() => status(hosted),
                _ => return Ok(None),
            },
            Operation::Recording { id, must_be_over } => match find(id)? {
                _ if self.cx.segments.loss(id).is_some() => return Err(Refusal::Unavailable),
                hosted if hosted.is_over() || !must_be_over && hosted.held.is_none() => {
                    Reply::Recording(self.state.turns(hosted).recording(self.status(hosted)))
                }
                hosted if hosted.held.is_some() => return Err(Refusal::Held),
                _ => return Err(Refusal::NotEnded),
            },
            Operation::Ordered(id) => match find(id)? {
                hosted if hosted.room.has_pending_order() => return Ok(None),
                hosted => status(hosted),
            },
            Operation::Announced(id, key, seat) => {
                let hosted = find(id)?;
                let turn = hosted.room.announced_turn(key, seat)?;
                Reply::Announced(turn, Box::new(self.status(hosted)))
            }
            Operation::Done => Reply::Done,
            Operation::Refuse(ref refusal) => return Err(refusal.clone()),
            Operation::Key => return Err(Refusal::Unavailable),
        }))
    }

    /// A match's status, as the HTTP API reports it.
    pub fn status(&self, hosted: &Hosted) -> MatchStatus {
        hosted.status(&self.consensus.members.voters, self.cx)
    }
}
