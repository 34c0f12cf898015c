//! The leader's side of feeds: opening and closing them, and acting on what edges send through them.

use crate::feeds::{Feed, Page, feeds_max};
use crate::group::command::{Command, Slot};
use crate::ids::EdgeId;
use crate::leader::absences::Loss;
use crate::leader::state::{Leading, Led};
use crate::leader::subscribers::Holder;
use ironfield_core_room::Sequencer;
use ironfield_protocol::client::Action;
use ironfield_protocol::upstream::{Epoch, FeedCloseReason, FeedId, ToEdge, ToHost, Urgency};
use ironfield_protocol::{MatchId, PassGeneration, Seat, TurnNumber};
use std::time::Duration;

const SNAPSHOT_PART_BYTES: usize = 64 << 10;

/// Takes the copy of an action that came through a standby, whose pass is of this generation.
pub(super) fn act_by_standby(
    sequencer: &mut Sequencer,
    seat: Seat,
    generation: PassGeneration,
    action: Action,
) {
    if sequencer.is_revoked(seat, generation) {
        cov_mark::hit!(leader_ignores_an_input_of_a_revoked_standby);
    } else {
        sequencer.act_by_standby(seat, action);
    }
}

impl Leading<'_> {
    /// Opens a feed, and sends it the turns from `from` on if they are few and still in memory.
    pub fn open_feed(
        &mut self,
        edge: EdgeId,
        id: FeedId,
        room: MatchId,
        from: Option<TurnNumber>,
        urgency: Urgency,
    ) {
        let feed = Feed { edge, id };
        let Ok((slot, hosted)) = self.state.find(room) else {
            return self.deny_once_confirmed(feed, room);
        };
        if hosted.loading && hosted.held.is_some() && urgency == Urgency::Player {
            self.give_up_undone_loading(slot, room);
        }
        let due_in = self.leader.due_in(self.cx.now, slot, hosted);
        let feeds_max = feeds_max(hosted.room.spec());
        let can_serve = hosted.room.spec().fits(self.cx.out.edge_format(edge));
        self.leader.serial += 1;
        let name = self.leader.serial;
        if urgency == Urgency::Player
            && let Some(led) = self.leader.led(slot)
        {
            led.subscribers.make_room_for_a_player(feeds_max, self.cx);
        }
        let has_place = |led: &&mut Led| {
            can_serve && led.sequencer.is_some() && led.subscribers.feeds.len() < feeds_max
        };
        let Some(led) = self.leader.led(slot).filter(has_place) else {
            return self
                .cx
                .out
                .edge(edge, &ToEdge::Closed { feed: id, why: FeedCloseReason::Overloaded });
        };
        led.subscribers.feeds.push((feed, name));
        self.cx.feeds.rooms.insert(feed, (self.consensus.group, slot));

        let withdrawals = led.sequencer.iter().flat_map(|it| it.withdrawn_snapshots());
        feed.tell_of_match(self.state, hosted, from, due_in, withdrawals, self.cx);
    }

    /// Handles an edge's message about a feed that is open.
    pub fn on_feed(&mut self, edge: EdgeId, id: FeedId, slot: Slot, message: ToHost) {
        let (feed, now) = (Feed { edge, id }, self.cx.now);
        let Some(hosted) = self.state.get(slot) else { return };
        let Some(Led { sequencer: Some(sequencer), subscribers, paged_at, .. }) =
            self.leader.led(slot)
        else {
            return;
        };
        match message {
            ToHost::Act { seat, action, .. } if subscribers.holder(seat) == Some(feed) => {
                sequencer.act(now, seat, action);
                if matches!(action, Action::Input { .. } | Action::Report { .. }) {
                    return;
                }
            }
            ToHost::Outcome { seat, outcome, is_early, played, .. }
                if subscribers.holder(seat) == Some(feed) =>
            {
                sequencer.report_outcome(seat, outcome, is_early, played);
            }
            ToHost::Signal { seat, to, payload, .. } if subscribers.holder(seat) == Some(feed) => {
                let departed = sequencer.departed();
                if let Some(signal) = subscribers.admit_signal(now, seat, to, payload, departed) {
                    self.leader.waiters.signals.push(self.consensus.log().last().index, signal);
                }
                return;
            }
            ToHost::Parts { seat, turn, hash, parts, .. }
                if subscribers.holder(seat) == Some(feed) =>
            {
                sequencer.report_parts(now, seat, turn, hash, parts);
            }
            ToHost::Sample { seat, sample, wants_pings, .. } => {
                self.on_sample(feed, slot, seat, sample);
                if wants_pings {
                    self.owe_pings(feed, slot, seat);
                }
                return;
            }
            ToHost::Stall { seat, stall, left_late, .. }
                if subscribers.holder(seat) == Some(feed) =>
            {
                return self.on_stall(slot, seat, stall, left_late);
            }
            ToHost::Lag { seat, turns, .. } if subscribers.holder(seat) == Some(feed) => {
                return self.on_lag(slot, seat, turns);
            }
            ToHost::Overdue { turn, .. } => {
                for (_, place) in subscribers.places.iter_mut() {
                    if place.holder.is_some_and(|holder| holder.feed == feed) {
                        place.edge_faults.note(turn);
                    }
                }
            }
            ToHost::Login { seat, login, .. } if subscribers.holder(seat) == Some(feed) => {
                sequencer.log_in(seat, login);
            }
            ToHost::LateLink { seat, next_turn, link, .. }
                if subscribers.holder(seat) == Some(feed) =>
            {
                let generation = hosted.room.pass_generation(seat);
                self.hear_seat(hosted, seat, generation, Some(next_turn), Some(link));
            }
            ToHost::OtherHistory { seat, .. } if subscribers.holder(seat) == Some(feed) => {
                self.on_other_history(slot, seat);
            }
            ToHost::DatedLeave { seat, played, .. } => {
                let holder = subscribers.places[seat].holder;
                if let Some(Holder { conn, .. }) = holder.filter(|holder| holder.feed == feed)
                    && !sequencer.leave_after(now, seat, played)
                {
                    let refusal = ToEdge::LeaveRefused { feed: id, seat, conn };
                    self.tell_once_confirmed(feed, slot, refusal);
                }
            }
            ToHost::Attach { seat, generation, .. } if sequencer.is_revoked(seat, generation) => {
                cov_mark::hit!(leader_ignores_a_revoked_pass);
            }
            ToHost::Forward { seat, generation, action, .. } => {
                return act_by_standby(sequencer, seat, generation, action);
            }
            ToHost::Attach { seat, conn, login: Some(login), .. }
                if sequencer.is_superseded(seat, login) =>
            {
                self.tell_once_confirmed(feed, slot, ToEdge::Superseded { feed: id, seat, conn });
            }
            ToHost::Attach { seat, conn, epoch, next_turn, link, generation, login, .. }
                if seat.0 < hosted.room.spec().seats
                    // The player of an assignment that the log has lost is heard, and told of the cut-off.
                    && (!sequencer.is_open(seat)
                        || !hosted.may_go_on() && generation > hosted.room.pass_generation(seat)) =>
            {
                if let Some(login) = login {
                    sequencer.log_in(seat, login);
                }
                self.hear_seat(hosted, seat, generation, next_turn, link);
                self.attach(slot, seat, Holder { feed, conn }, epoch, next_turn);
                self.check_latecomer(slot, seat, Holder { feed, conn }, next_turn, link);
            }
            ToHost::Attach { seat, conn, .. } => {
                self.cx.out.edge(edge, &ToEdge::Displaced { feed: id, seat, conn });
            }
            ToHost::Detach { seat, conn, silent_ms, .. } => {
                let silence = Duration::from_millis(silent_ms.into());
                let holder = &mut subscribers.places[seat].holder;
                if holder.take_if(|it| *it == Holder { feed, conn }).is_some() {
                    sequencer.detach(now - silence, seat);
                    self.on_unseated(slot, seat, conn, Loss::Closed(silence));
                } else {
                    self.on_unseated(slot, seat, conn, Loss::Replaced(silence));
                }
            }
            ToHost::Close { .. } => {
                self.cx.feeds.rooms.remove(&feed);
                subscribers.feeds.retain(|(other, _)| *other != feed);
                let mut lost = Vec::new();
                for (seat, place) in subscribers.places.iter_mut() {
                    if let Some(holder) = place.holder.take_if(|holder| holder.feed == feed) {
                        sequencer.detach(now, seat);
                        lost.push((seat, holder.conn));
                    }
                }
                for (seat, conn) in lost {
                    self.on_unseated(slot, seat, conn, Loss::EdgeLost);
                }
            }
            ToHost::Fetch { from, urgency, .. } => {
                *paged_at = Some(now);
                Page::new(now, feed, hosted.id, from, urgency)
                    .fill(self.state.turns(hosted), self.cx);
            }
            ToHost::FindSnapshot { before, .. } => {
                if let Some(&(_, name)) = subscribers.feeds.iter().find(|(other, _)| *other == feed)
                {
                    sequencer.find_snapshot(now, &hosted.room, name, before);
                }
            }
            ToHost::Had { turns, .. } => self.leader.hear_edge(hosted, turns),
            ToHost::SlowReader { .. } => {
                if !hosted.has_slow_reader {
                    self.consensus.propose(&Command::AwaitSlowReader(hosted.id), self.cx);
                }
            }
            ToHost::Confirm { .. } => {
                self.tell_once_confirmed(feed, slot, ToEdge::Confirmed { feed: id });
            }
            ToHost::FetchSnapshot { name, offset, .. } => {
                let packed = self.cx.snapshots.get((hosted.id, name));
                let rest =
                    packed.and_then(|packed| packed.get(offset as usize..)).unwrap_or_default();
                let bytes = &rest[..rest.len().min(SNAPSHOT_PART_BYTES)];
                self.cx.out.edge(edge, &ToEdge::SnapshotPart { feed: id, name, offset, bytes });
            }
            ToHost::Act { .. }
            | ToHost::Outcome { .. }
            | ToHost::Signal { .. }
            | ToHost::Parts { .. }
            | ToHost::Stall { .. }
            | ToHost::Lag { .. }
            | ToHost::Login { .. }
            | ToHost::LateLink { .. }
            | ToHost::OtherHistory { .. }
            | ToHost::Open { .. }
            | ToHost::Ping
            | ToHost::Late
            | ToHost::Beats { .. }
            | ToHost::Heartbeat
            | ToHost::Relay { .. }
            | ToHost::CheckGroup { .. } => {}
        }
        self.perform_room_effects(slot);
    }

    /// Tells a room whether the edge of the seats that are held through this feed `is_heard`.
    pub fn note_edge(&mut self, feed: Feed, slot: Slot, is_heard: bool) {
        if let Some(Led { sequencer: Some(sequencer), subscribers, period, .. }) =
            self.leader.led(slot)
        {
            for (seat, place) in subscribers.places.iter_mut() {
                if place.holder.is_some_and(|holder| holder.feed == feed) {
                    sequencer.note_edge(self.cx.now, seat, is_heard);
                    match is_heard {
                        true => place.on_edge_heard(feed.edge, sequencer.turns_closed(), *period),
                        false => place.on_edge_silent(feed.edge, sequencer.turns_closed()),
                    }
                }
            }
        }
    }

    fn attach(
        &mut self,
        slot: Slot,
        seat: Seat,
        holder: Holder,
        epoch: Option<Epoch>,
        next_turn: Option<TurnNumber>,
    ) {
        self.leader.serial += 1;
        let is_new = epoch.is_none();
        let fresh = Epoch { term: self.leader.term, count: self.leader.serial };
        let mut welcome = None;
        let Some(Led { sequencer: Some(sequencer), subscribers, .. }) = self.leader.led(slot)
        else {
            return;
        };
        let place = &mut subscribers.places[seat];
        place.epoch = place.epoch.max(sequencer.epoch(seat));
        // A new connection always wins, even over an epoch from a history that has been given up.
        let next = place.epoch.map(|it| Epoch { count: it.count.saturating_add(1), ..it });
        let epoch = epoch.unwrap_or(next.map_or(fresh, |next| next.max(fresh)));
        // A connection may be attached through two feeds, both before and after it has an epoch.
        // Its edge has given up the feed with the lower id, even if that one's `Attach` arrives last.
        let is_overtaken = place.holder.is_some_and(|current| {
            let is_same =
                if is_new { holder.conn == current.conn } else { place.epoch == Some(epoch) };
            is_same && holder.feed.id < current.feed.id
        });
        let loser = if Some(epoch) < place.epoch || is_overtaken {
            Some(holder)
        } else {
            let first_seq = sequencer.attach(self.cx.now, seat);
            sequencer.save_epoch(seat, epoch);
            let Holder { feed, conn } = holder;
            welcome = Some(ToEdge::Attached { feed: feed.id, seat, conn, epoch, first_seq });
            place.epoch = Some(epoch);
            if is_new {
                place.came_at = sequencer.turns_closed();
            }
            place.holder.replace(holder).filter(|&old| old != holder)
        };
        if let Some(welcome) = welcome {
            let starts_at = is_new.then(|| next_turn.unwrap_or(0));
            self.on_seated(slot, (seat, holder.conn), loser.map(|old| old.conn), starts_at);
            self.tell_once_confirmed(holder.feed, slot, welcome);
        }
        let Some(Holder { feed, conn }) = loser else { return };
        // The old connection is told only after the new one's welcome, so a player that is moving
        // keeps getting turns meanwhile. After a change of leader, either may be the first to
        // attach.
        cov_mark::hit!(displacement_waits_for_the_welcome);
        self.tell_once_confirmed(feed, slot, ToEdge::Displaced { feed: feed.id, seat, conn });
    }
}
