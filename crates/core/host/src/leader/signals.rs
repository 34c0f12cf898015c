//! Passes a player's signal on to the edges of the seats that it is for. Nothing of it is saved.
//!
//! A leader may have been deposed without knowing it, and its successor may have revoked a pass. So a signal is sent only
//! once an entry that was proposed after it is saved.

use crate::context::Context;
use crate::feeds::Feed;
use crate::leader::subscribers::{Holder, Subscribers};
use ironfield_protocol::signal::{SIGNAL_BYTES_MAX, SignalRate};
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{Seat, SeatSet, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A signal waits this long for an entry that is proposed anyway, before it gets one. Each entry costs three syncs.
const ENTRY_AFTER: Duration = Duration::from_millis(50);

/// The most signals that may wait in one group. Any more are dropped.
const WAITING_MAX: usize = 8192;

/// A signal, and the connections that held its seats when it came.
pub(super) struct Signal {
    at: Time,
    from: Seat,
    to: Vec<(Seat, Holder)>,
    payload: Box<[u8]>,
}

/// A group's signals that have not been sent, each with the index of the last entry before it.
#[derive(Default)]
pub(super) struct WaitingSignals(VecDeque<(u64, Signal)>);

impl Subscribers {
    /// Addresses a signal to the holders of the seats `to`, if it is allowed. The seats that have
    /// `departed` only watch, so they neither send nor get one.
    pub(super) fn admit_signal(
        &mut self,
        now: Time,
        from: Seat,
        to: SeatSet,
        payload: &[u8],
        departed: SeatSet,
    ) -> Option<Signal> {
        if departed.contains(from)
            || payload.len() > SIGNAL_BYTES_MAX
            || !self.signal_rates.entry(from).or_default().admit(now, to, SignalRate::ROOM_BURST)
        {
            return None;
        }
        let mut holders = Vec::new();
        for seat in (to - departed).iter() {
            holders.extend(self.places[seat].holder.map(|holder| (seat, holder)));
        }
        Some(Signal { at: now, from, to: holders, payload: payload.into() })
    }
}

impl WaitingSignals {
    pub(super) fn push(&mut self, last_index: u64, signal: Signal) {
        if self.0.len() < WAITING_MAX && !signal.to.is_empty() {
            self.0.push_back((last_index, signal));
        }
    }

    /// When an entry should be proposed for the signals that no entry follows yet.
    pub(super) fn entry_due(&self, last_index: u64) -> Time {
        let followed = self.0.partition_point(|&(before, _)| before < last_index);
        self.0.get(followed).map_or(Time::NEVER, |(_, signal)| signal.at + ENTRY_AFTER)
    }

    /// Sends the signals that came before the entry at `index`, which has just been applied.
    pub(super) fn send_confirmed(&mut self, index: u64, cx: &mut Context) {
        while let Some((_, signal)) = self.0.pop_front_if(|(before, _)| *before < index) {
            signal.send(cx);
        }
    }
}

impl Signal {
    /// Sends it once to each feed that holds some of its seats.
    fn send(self, cx: &mut Context) {
        let (from, payload) = (self.from, &self.payload[..]);
        let mut by_feed = BTreeMap::<_, Vec<_>>::new();
        for (seat, Holder { feed: Feed { edge, id }, conn }) in self.to {
            by_feed.entry((edge, id)).or_default().push((seat, conn));
        }
        for ((edge, feed), to) in by_feed {
            cov_mark::hit!(signal_is_passed_on);
            cx.out.edge(edge, &ToEdge::Signal { feed, from, to, payload });
        }
    }
}
