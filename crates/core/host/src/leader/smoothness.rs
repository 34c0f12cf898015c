//! What a leader makes of its edges' samples and stalls: notes for the timeline, and pings for the players.

use crate::context::Context;
use crate::feeds::Feed;
use crate::group::command::Slot;
use crate::group::state::{Hosted, State};
use crate::ids::EdgeId;
use crate::leader::state::{Leader, Leading};
use crate::leader::subscribers::{Place, Subscribers};
use crate::timeline::data::Standstill;
use crate::timeline::findings::NOTICED_LAG_MS;
use crate::timeline::note::{Lag, Note, SeatStall, StartSecond, Wait};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::{SeatPing, ServerMessage, Stall};
use ironfield_protocol::format::Needs;
use ironfield_protocol::line::{Sample, Transport};
use ironfield_protocol::smoothness::{STALL_OVER_PERIOD, is_stall, last_turn_of};
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{MatchSpec, Seat, TurnNumber, frame};
use std::collections::BTreeMap;
use std::time::Duration;

/// A client's word on how long ago its stall ended is believed up to this.
const REPORTED_WITHIN_MS: u32 = 10_000;

/// An edge that fell silent up to this many seconds before a stall's first turn has a part in it.
const EDGE_LOST_WITHIN_S: u32 = 2;

/// A leader that saves nothing keeps no more pings waiting than this.
const PINGS_OWED_MAX: usize = 256;

fn start_second(started_unix_s: u64) -> StartSecond {
    (started_unix_s % 60) as StartSecond
}

/// How far a game is behind at the least, by its hash reports. A game that hangs tells nothing itself.
fn overdue_turns(hosted: &Hosted, seat: Seat, place: &Place) -> u16 {
    let since_it_came = hosted.room.turns().saturating_sub(place.came_at);
    hosted.room.unreported_turns(seat).min(since_it_came).try_into().unwrap_or(u16::MAX)
}

/// For how many turns a seat has owed a hash, if that is overdue.
fn turns_since_hash_was_due(hosted: &Hosted, seat: Seat, place: &Place) -> Option<u16> {
    let room = &hosted.room;
    let due =
        room.reported_turn(seat).unwrap_or(0).max(place.came_at) + room.spec().hash_every_turns;
    let turns = room.turns().saturating_sub(due).try_into().unwrap_or(u16::MAX);
    (overdue_turns(hosted, seat, place) > 0).then_some(turns)
}

/// The lag that a game has told of, or more if its hash reports show more.
fn lag_turns(hosted: &Hosted, seat: Seat, place: &Place) -> u16 {
    place.holder.map_or(0, |_| place.lag_turns).max(overdue_turns(hosted, seat, place))
}

impl Place {
    pub(super) fn on_edge_silent(&mut self, edge: EdgeId, turn: TurnNumber) {
        if self.silent_edge.is_none_or(|(silent, ..)| silent != edge) {
            self.silent_edge = Some((edge, turn, self.edge_faults));
        }
        self.edge_faults.note(turn);
    }

    /// A silence that was too brief to stall anybody explains nothing, and does not prolong an earlier fault.
    pub(super) fn on_edge_heard(&mut self, edge: EdgeId, turn: TurnNumber, period: Duration) {
        if let Some((silent, since, earlier)) = self.silent_edge.take()
            && silent == edge
            && period * turn.saturating_sub(since) < STALL_OVER_PERIOD
        {
            self.edge_faults = earlier;
        }
    }

    /// Whether the seat's edge fell silent, was missing a turn or sent players away, at about this turn or since.
    pub(super) fn was_edge_lost_since(&self, turn: TurnNumber, spec: &MatchSpec) -> bool {
        self.was_edge_lost(turn, TurnNumber::MAX, spec)
    }

    fn was_edge_lost(&self, from: TurnNumber, until: TurnNumber, spec: &MatchSpec) -> bool {
        let slack = EDGE_LOST_WITHIN_S * u32::from(spec.turn_hz);
        self.edge_faults.touches(from.saturating_sub(slack), until)
    }
}

impl Leader {
    /// Adds the notes that still wait for a later entry, if this leader is handing over. It then saves no more, but has
    /// led until now unless it has just been frozen.
    pub fn confirm_notes_at_handover(&mut self, cx: &mut Context) {
        if self.handover.is_some() && cx.now >= cx.unsure_until {
            self.unconfirmed_notes
                .drain(..)
                .for_each(|(_, id, note)| cx.timelines.note(cx.now, id, note));
        }
    }

    /// Notes the stalls that this leader has not seen the end of.
    pub fn note_open_stalls(&self, state: &State, cx: &mut Context) {
        // A follower may have relayed the turns until then.
        let Some(&(_, last_close)) = self.unsaved.back() else { return };
        for led in self.rooms.iter().flatten() {
            if is_stall(cx.now - led.saved_at, led.period, false)
                && let Ok((_, hosted)) = state.find(led.id)
                && hosted.expects_turns()
            {
                let (since_ms, turn_hz) = (cx.unix_ms_at(last_close), hosted.room.spec().turn_hz);
                let standstill =
                    Standstill::new(since_ms, hosted.room.turns(), turn_hz, Some(self.term));
                cx.timelines.note_deposed(hosted.id, standstill);
            }
        }
    }
}

impl Leading<'_> {
    /// Adds the notes that were made before the entry at `index` was proposed, now that it is saved.
    pub(super) fn confirm_notes(&mut self, index: u64) {
        let new = self.leader.unconfirmed_notes.iter_mut().rev().take_while(|it| it.0.is_none());
        new.for_each(|it| it.0 = Some(self.consensus.log().last().index));
        while let Some((_, id, note)) =
            self.leader.unconfirmed_notes.pop_front_if(|it| it.0 < Some(index))
        {
            self.cx.timelines.note(self.cx.now, id, note);
        }
    }

    pub(super) fn on_sample(&mut self, feed: Feed, slot: Slot, seat: Seat, mut sample: Sample) {
        let (Some(hosted), Some(led)) = (self.state.get(slot), self.leader.led(slot)) else {
            return;
        };
        let holder = led.subscribers.places[seat].holder;
        let Some(holder) = holder.filter(|it| it.feed == feed && !hosted.is_over()) else { return };
        match sample.endpoint.transport {
            Transport::Udp => led.subscribers.on_tcp.remove(seat),
            _ => led.subscribers.on_tcp.insert(seat),
        }
        let place = &mut led.subscribers.places[seat];
        let told_turns = sample.lag_turns;
        (place.round_trip_ms, place.lag_turns) = (sample.round_trip_ms, told_turns);
        // A joiner that is still loading is behind, but does not lag.
        let is_playing = hosted.room.phase() == Phase::Playing && hosted.room.is_in_play(seat);
        sample.lag_turns = if is_playing { lag_turns(hosted, seat, place) } else { 0 };
        let overdue = turns_since_hash_was_due(hosted, seat, place);
        let start = hosted.room.started_unix_s().filter(|_| is_playing).map(start_second);
        let (at_ms, conn) =
            (self.cx.unix_ms_at(self.cx.now), (holder.conn ^ holder.conn >> 16) as u16);
        self.cx.timelines.note(
            self.cx.now,
            hosted.id,
            Note::Sample { at_ms, seat, conn, sample, start },
        );
        if sample.lag_turns > 0 {
            self.on_lag(slot, seat, told_turns);
            self.note_lag(slot, seat, overdue.unwrap_or(0), false);
        }
    }

    /// Takes a game's word that it has been this many turns behind.
    pub(super) fn on_lag(&mut self, slot: Slot, seat: Seat, turns: u16) {
        self.note_lag(slot, seat, turns, true);
    }

    /// Notes the connected seats whose hashes have become overdue, and how far behind those were that have caught up.
    /// Samples note the time between.
    pub(super) fn review_lags(&mut self, slot: Slot, hosted: &Hosted) {
        let Some(led) = self.leader.led(slot) else { return };
        let Subscribers { places, overdue, .. } = &mut led.subscribers;
        let mut late = hosted.room.seats_with_overdue_hashes().peekable();
        if late.peek().is_none() && overdue.is_empty() {
            return;
        }
        let connected = late.filter(|&seat| places[seat].holder.is_some());
        let now = BTreeMap::from_iter(connected.filter_map(|seat| {
            Some((seat, turns_since_hash_was_due(hosted, seat, &places[seat])?))
        }));
        let before = std::mem::replace(overdue, now);
        let began = overdue.iter().filter(|(seat, _)| !before.contains_key(seat));
        let ended = before.iter().filter(|(seat, _)| !overdue.contains_key(seat));
        for (seat, turns) in Vec::from_iter(began.chain(ended).map(|(&seat, &turns)| (seat, turns)))
        {
            self.note_lag(slot, seat, turns, false);
        }
    }

    fn note_lag(&mut self, slot: Slot, seat: Seat, turns: u16, is_told: bool) {
        let Some(hosted) = self.state.get(slot).filter(|it| !it.is_over()) else { return };
        // A client can claim any lag, but cannot be behind by more turns than there are.
        let turns = turns.min(hosted.room.turns().try_into().unwrap_or(u16::MAX));
        let lag_ms = (hosted.room.spec().period() * turns.into()).as_millis() as u64;
        // Hashes that a lost edge has held back say nothing about the game.
        let due = hosted.room.turns() - TurnNumber::from(turns);
        let is_held_back = !is_told
            && self.leader.led(slot).is_some_and(|led| {
                led.subscribers.places[seat].was_edge_lost_since(due, hosted.room.spec())
            });
        if let Some(needs) = Needs::met_by(self.cx.formats.in_use)
            && !is_held_back
            && lag_ms >= NOTICED_LAG_MS
            && hosted.room.is_in_play(seat)
        {
            let until_ms = self.cx.unix_ms_at(self.cx.now);
            let lag = Lag { from_ms: until_ms.saturating_sub(lag_ms), until_ms, turns, is_told };
            self.cx.timelines.note(self.cx.now, hosted.id, Note::Lagged(needs, seat, lag));
        }
    }

    /// While turns come, pings wait for them. An answer at once would cost a write, and wake the edge.
    pub(super) fn owe_pings(&mut self, feed: Feed, slot: Slot, seat: Seat) {
        match self.state.get(slot).is_some_and(|it| it.expects_turns() && it.may_go_on()) {
            true => self.leader.pings_owed.push((feed, slot, seat)),
            false => self.send_pings(feed, slot, seat),
        }
        if self.leader.pings_owed.len() >= PINGS_OWED_MAX {
            self.send_owed_pings();
        }
    }

    pub(super) fn send_owed_pings(&mut self) {
        while let Some((feed, slot, seat)) = self.leader.pings_owed.pop() {
            if self.cx.feeds.find(feed.edge, feed.id).is_some() {
                self.send_pings(feed, slot, seat);
            }
        }
    }

    fn send_pings(&mut self, feed: Feed, slot: Slot, seat: Seat) {
        let (Some(hosted), Some(led)) = (self.state.get(slot), self.leader.led(slot)) else {
            return;
        };
        let ping = |seat| {
            let place = &led.subscribers.places[seat];
            let round_trip_ms = place.holder.map_or(0, |_| place.round_trip_ms);
            SeatPing { round_trip_ms, lag_turns: lag_turns(hosted, seat, place) }
        };
        let seats = hosted.room.spec().seats;
        let mut pings = Vec::with_capacity(8 + 4 * usize::from(seats));
        frame::put(&mut pings, &ServerMessage::Pings((0..seats).map(Seat).map(ping).collect()));
        self.cx.out.edge(feed.edge, &ToEdge::Pings { feed: feed.id, seat, pings: &pings });
    }

    pub(super) fn on_stall(&mut self, slot: Slot, seat: Seat, stall: Stall, left_late: bool) {
        let (Some(hosted), Some(led)) = (self.state.get(slot), self.leader.led(slot)) else {
            return;
        };
        let Some(started_s) = hosted.room.started_unix_s().filter(|_| !hosted.is_over()) else {
            return;
        };
        let earlier =
            |at_ms: u64, by_ms: u32| at_ms.saturating_sub(by_ms.into()).max(1000 * started_s);
        let until_ms =
            earlier(self.cx.unix_ms_at(self.cx.now), stall.ago_ms.min(REPORTED_WITHIN_MS));
        let wait = Wait { from_ms: earlier(until_ms, stall.wait_ms), until_ms, turn: stall.turn };
        let (place, spec) = (&led.subscribers.places[seat], hosted.room.spec());
        let last_turn = last_turn_of(stall, spec.period());
        let is_edge_at_fault = left_late || place.was_edge_lost(stall.turn, last_turn, spec);
        let was_blocked =
            self.leader.blocked_at.is_some_and(|at| self.cx.unix_ms_at(at) >= wait.from_ms);
        let stall =
            SeatStall { wait, is_edge_at_fault, is_leader_at_fault: left_late && was_blocked };
        let start = start_second(started_s);
        self.cx.timelines.note(self.cx.now, hosted.id, Note::SeatStalled { seat, stall, start });
    }
}
