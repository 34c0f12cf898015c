//! The fan-out writes a room's new turns to its players. It is the edge's unit of live work.
//!
//! A room is queued once, however many seats it has. Its turns are copied from the ring once, and each
//! [settled](crate::settled) seat only has its cursor moved. Any other is given a write of its own.

use crate::feed::FeedKey;
use crate::feed::lean::Reader;
use crate::overload::scheduler::{Class, Work};
use crate::{ConnId, Edge, SeatWrite, Settings, Task};
use ironfield_protocol::{Seat, Time, TurnNumber};

/// A task takes no more seats once its writes add up to this much, so that it is short even if the
/// turns are long.
const TASK_BYTES: usize = 128 * 1024;

/// The writes of one [`Task::WriteEach`].
#[derive(Default)]
pub struct FanOut {
    writes: Vec<SeatWrite>,
    bytes: usize,
    /// Whether the advice has changed since the present room's last turn.
    has_advice: bool,
    /// The players that need a write of their own, and its deadline.
    apart: Vec<(ConnId, Time)>,
}

impl FanOut {
    fn is_full(&self, settings: &Settings) -> bool {
        self.writes.len() >= settings.seats_per_task || self.bytes >= TASK_BYTES
    }
}

impl Edge {
    /// Replaces `writes` with those of the [`Task::WriteEach`] that has just been given out.
    pub fn take_seat_writes(&mut self, writes: &mut Vec<SeatWrite>) {
        std::mem::swap(writes, &mut self.fan_out.writes);
    }

    /// Queues the writes of the feed's newest turn to all who should get it at once.
    pub(crate) fn pass_on_newest_turn(&mut self, now: Time, key: FeedKey) {
        let (may_hold, feed) = (self.holds_for_a_pair(now, key), &mut self.feeds[key]);
        let since = match feed.held_since.take() {
            Some(since) => since,
            None if may_hold => return feed.held_since = Some(now - feed.lateness),
            None => now - feed.lateness,
        };
        self.scheduler.push(Class::Turn, Work::FanOut(key, Seat(0)), since);
        for &conn in feed.standbys.values() {
            self.scheduler.push(Class::Turn, Work::Write(conn), since);
        }
        // The sweep writes to a crowd of spectators, which spreads those writes out in time.
        if feed.has_few_views() {
            for &conn in feed.views.values() {
                self.scheduler.push(Class::Spectator, Work::Write(conn), since);
            }
        }
    }

    /// Makes one task of a room's seats from `first` on, and of the rooms that are queued behind it.
    pub(crate) fn fan_out(
        &mut self,
        now: Time,
        key: FeedKey,
        first: Seat,
        out: &mut Vec<u8>,
    ) -> Option<Task> {
        out.clear();
        self.fan_out.writes.clear();
        self.fan_out.bytes = 0;
        let mut room = Some((key, first));
        while let Some((key, first)) = room {
            if first == Seat(0) {
                self.time_fan_out(now, key);
            }
            let before = self.fan_out.writes.len();
            let left_at = self.add_seats(now, key, first, out);
            self.scheduler.count_turn_writes(now, self.fan_out.writes.len() - before);
            if let Some(seat) = left_at {
                self.scheduler.put_first(Work::FanOut(key, seat), self.scheduler.latest_deadline);
            }
            let is_full = self.fan_out.is_full(&self.settings);
            room = if is_full { None } else { self.scheduler.pop_fan_out() };
        }
        while let Some((conn, deadline)) = self.fan_out.apart.pop() {
            self.scheduler.put_first(Work::Write(conn), deadline);
        }
        (!self.fan_out.writes.is_empty()).then_some(Task::WriteEach)
    }

    /// Adds one room's writes to the task. If that fills up, it returns the first seat that is left.
    fn add_seats(
        &mut self,
        now: Time,
        key: FeedKey,
        first: Seat,
        out: &mut Vec<u8>,
    ) -> Option<Seat> {
        let (feed, task) = (self.feeds.get_mut(key)?, &mut self.fan_out);
        let head = feed.ring.next();
        if first == Seat(0) {
            let changes = self.advice.changes();
            task.has_advice = std::mem::replace(&mut feed.advice_heard, changes) != changes;
        }
        let (has_advice, any_has_pings) = (task.has_advice, !feed.seats_with_pings.is_empty());
        // The first of the turns that are in `out` already, whom they are for, and where they are. The whole ones, the
        // lean ones and those without a seat's own inputs have a place each.
        let mut copies = [const { (TurnNumber::MAX, Reader::OF_WHOLE_TURNS, 0..0) }; 3];
        for (number, seat) in feed.seats.iter_mut().skip(first.index()) {
            let Some(conn) = seat.player() else { continue };
            if task.is_full(&self.settings) {
                return Some(number);
            }
            let is_settled = self.conns.is_settled(conn) && !feed.ended;
            if is_settled && seat.next >= head && !has_advice {
                continue;
            }
            if !is_settled || !feed.ring.has_prompt_tail(seat.next) {
                task.apart.push((conn, self.scheduler.latest_deadline));
                continue;
            }
            let reader = feed.lean.player(number, seat.next);
            let copy = &mut copies[reader.kind()];
            if (copy.0, copy.1) != (seat.next, reader) {
                let start = out.len();
                feed.lean.copy(&feed.ring, reader, seat.next..head, out, usize::MAX);
                *copy = (seat.next, reader, start..out.len());
            }
            let mut bytes = copy.2.clone();
            let has_pings = any_has_pings && feed.seats_with_pings.contains(number);
            if seat.receipt.is_some() || has_advice || has_pings {
                let start = out.len();
                if has_pings && let Some(conn) = self.conns.get_mut_quietly(conn) {
                    feed.seats_with_pings.remove(number);
                    out.append(&mut conn.notices);
                }
                seat.put_receipt(out);
                out.extend_from_within(bytes);
                if has_advice
                    && let Some(client) =
                        self.conns.get_mut_quietly(conn).and_then(|it| it.client())
                    && let Some(heard) = &mut client.advice_heard
                {
                    self.advice.put_if_new(heard, out);
                }
                bytes = start..out.len();
            }
            self.counts.player_turns += u64::from(head - seat.next);
            (seat.next, seat.wrote_at) = (head, now);
            task.bytes += bytes.len();
            task.writes.push(SeatWrite { conn, bytes });
        }
        self.settle_feed(key);
        None
    }
}
