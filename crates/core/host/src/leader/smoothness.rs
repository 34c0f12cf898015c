//! What a leader makes of its edges' samples and stalls: notes for the timeline, and pings for the players.

use crate::context::Context;
use crate::feeds::Feed;
use crate::group::command::Slot;
use crate::group::state::{Hosted, State};
use crate::leader::state::{Leader, Leading};
use crate::leader::subscribers::Place;
use crate::timeline::data::Standstill;
use crate::timeline::note::{Note, SeatStall, StartSecond, Wait};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::{SeatPing, ServerMessage, Stall};
use ironfield_protocol::line::Sample;
use ironfield_protocol::smoothness::is_stall;
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{Seat, frame};
use std::time::Duration;

/// A client's word on how long ago its stall ended is believed up to this.
const REPORTED_WITHIN_MS: u32 = 10_000;

/// An edge that fell silent within this many seconds of a stall's first turn has caused it.
const EDGE_LOST_WITHIN_S: u32 = 2;

/// A leader that saves nothing keeps no more pings waiting than this.
const PINGS_OWED_MAX: usize = 256;

fn start_second(started_unix_s: u64) -> StartSecond {
    (started_unix_s % 60) as StartSecond
}

/// The lag that a game has told of, or more if its hash reports show more. A game that hangs tells nothing.
fn lag_turns(hosted: &Hosted, seat: Seat, place: &Place) -> u16 {
    let told = place.holder.map_or(0, |_| place.lag_turns);
    let unreported = hosted.room.unreported_turns(seat);
    let since_it_came = hosted.room.turns().saturating_sub(place.came_at);
    told.max(unreported.min(since_it_came).try_into().unwrap_or(u16::MAX))
}

impl Leader {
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
        let place = &mut led.subscribers.places[seat];
        (place.round_trip_ms, place.lag_turns) = (sample.round_trip_ms, sample.lag_turns);
        // A joiner that is still loading is behind, but does not lag.
        let is_playing = hosted.room.phase() == Phase::Playing && hosted.room.is_in_play(seat);
        sample.lag_turns = if is_playing { lag_turns(hosted, seat, place) } else { 0 };
        let start = hosted.room.started_unix_s().filter(|_| is_playing).map(start_second);
        let (at_ms, conn) =
            (self.cx.unix_ms_at(self.cx.now), (holder.conn ^ holder.conn >> 16) as u16);
        self.cx.timelines.note(
            self.cx.now,
            hosted.id,
            Note::Sample { at_ms, seat, conn, sample, start },
        );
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
        let near = EDGE_LOST_WITHIN_S * u32::from(hosted.room.spec().turn_hz);
        let is_near = |turn| stall.turn.abs_diff(turn) <= near;
        let place = &led.subscribers.places[seat];
        // A line that has brought a new connection and the turn in time is sound, so the old edge closed on it.
        let was_sent_away = is_near(place.came_at)
            && !is_stall(Duration::from_millis(stall.wait_ms.into()), led.period, false);
        let is_edge_at_fault =
            left_late || was_sent_away || place.edge_lost_at.is_some_and(is_near);
        let was_blocked =
            self.leader.blocked_at.is_some_and(|at| self.cx.unix_ms_at(at) >= wait.from_ms);
        let stall =
            SeatStall { wait, is_edge_at_fault, is_leader_at_fault: left_late && was_blocked };
        let start = start_second(started_s);
        self.cx.timelines.note(self.cx.now, hosted.id, Note::SeatStalled { seat, stall, start });
    }
}
