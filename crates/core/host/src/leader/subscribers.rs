//! The feeds of one room, and the client connections that hold its seats.

use crate::context::Context;
use crate::feeds::Feed;
use crate::group::state::SavedTurn;
use crate::ids::EdgeId;
use crate::leader::absentees::Absentees;
use crate::outbox::EdgeFrames;
use ironfield_core_room::Room;
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::signal::SignalRate;
use ironfield_protocol::smoothness::Spell;
use ironfield_protocol::upstream::{Epoch, FeedCloseReason, ToEdge};
use ironfield_protocol::{PassGeneration, PerSeat, Seat, SeatSet, TurnNumber};
use std::collections::BTreeMap;

/// The feeds of one room, and the holders of its seats.
#[derive(Default)]
pub struct Subscribers {
    /// Each feed, with a number by which the sequencer can refer to it.
    pub(super) feeds: Vec<(Feed, u64)>,
    pub(super) places: Box<PerSeat<Place>>,
    /// The seats whose last sample came from a connection over TCP.
    pub(super) on_tcp: SeatSet,
    pub(super) signal_rates: BTreeMap<Seat, SignalRate>,
    pub(super) absentees: Box<Absentees>,
    /// How many turns each connected seat was behind at the last review, if its hashes were overdue.
    pub(super) overdue: BTreeMap<Seat, u16>,
}

impl Subscribers {
    pub(super) fn new(absentees: Absentees) -> Subscribers {
        Subscribers { absentees: Box::new(absentees), ..Subscribers::default() }
    }

    pub fn prefetch_feeds(&self, depth: Depth) {
        if depth == Depth::Entry {
            prefetch::value(&self.feeds[..]);
        }
    }

    pub fn prefetch_absentees(&self, depth: Depth) {
        if depth == Depth::Child {
            prefetch::value(&self.absentees.gone);
            prefetch::value(&self.absentees.unseen);
        }
    }

    pub fn prefetch_holder(&self, seat: Seat, depth: Depth) {
        if depth == Depth::Entry {
            prefetch::value(&self.places[seat].holder);
        }
    }

    pub fn send(&self, turn: &SavedTurn, cx: &Context, frames: &mut EdgeFrames) {
        for (feed, _) in &self.feeds {
            frames.put(feed.edge, &ToEdge::Turn { feed: feed.id, bytes: turn.bytes() }, &cx.out);
        }
    }

    /// Closes every feed, for the reason given.
    pub fn close_all(self, why: FeedCloseReason, cx: &mut Context) {
        for (feed, _) in self.feeds {
            cx.feeds.rooms.remove(&feed);
            cx.out.edge(feed.edge, &ToEdge::Closed { feed: feed.id, why });
        }
    }

    /// If the room has all the feeds that it may, closes the newest that holds no seat. The
    /// spectators behind it go to another edge.
    pub(super) fn make_room_for_a_player(&mut self, feeds_max: usize, cx: &mut Context) {
        let holds_no_seat = |(feed, _): &(Feed, u64)| {
            self.places.values().all(|place| place.holder.is_none_or(|holder| holder.feed != *feed))
        };
        if self.feeds.len() >= feeds_max
            && let Some(at) = self.feeds.iter().rposition(holds_no_seat)
        {
            let (feed, _) = self.feeds.remove(at);
            cx.feeds.rooms.remove(&feed);
            cx.out.edge(
                feed.edge,
                &ToEdge::Closed { feed: feed.id, why: FeedCloseReason::Overloaded },
            );
        }
    }

    pub fn feeds(&self) -> impl Iterator<Item = Feed> {
        self.feeds.iter().map(|&(feed, _)| feed)
    }

    /// Takes the seat from the connection that holds it, because its pass is revoked.
    pub fn unseat(&mut self, seat: Seat) {
        self.places[seat].holder = None;
        self.absentees.forget(seat);
        self.overdue.remove(&seat);
    }

    /// The feed through which this seat's player is connected.
    pub fn holder(&self, seat: Seat) -> Option<Feed> {
        Some(self.places[seat].holder?.feed)
    }

    /// The feed that the sequencer knows by this number.
    pub fn named(&self, name: u64) -> Option<Feed> {
        self.feeds.iter().find(|(_, other)| *other == name).map(|(feed, _)| *feed)
    }
}

/// Who holds one seat.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    pub(super) holder: Option<Holder>,
    /// The newest epoch that has held the seat. It is kept after its holder has gone, so that an
    /// older connection stays displaced.
    pub(super) epoch: Option<Epoch>,
    /// The turn at which its newest connection came, if that was under this leader. It owes no earlier report.
    pub(super) came_at: TurnNumber,
    /// The generation of the last pass whose arrival this leader has noted in the timeline.
    pub(super) arrived: Option<PassGeneration>,
    /// What the last sample of its line said.
    pub(super) round_trip_ms: u16,
    pub(super) lag_turns: u16,
    /// The turns at which its player's edge has lately fallen silent, or been missing a turn.
    pub(super) edge_faults: Spell,
    /// The edge that last fell silent, which the player may have left since, at which turn, and `edge_faults` until then.
    pub(super) silent_edge: Option<(EdgeId, TurnNumber, Spell)>,
}

/// The client connection that holds a seat, and the feed that it is behind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Holder {
    pub(super) feed: Feed,
    pub(super) conn: u64,
}

/// How many reports and vouches of one connection have gone into records.
pub(super) struct Receipt {
    pub(super) holder: Holder,
    pub(super) seat: Seat,
    pub(super) reports: u64,
    pub(super) departure: Option<TurnNumber>,
}

impl Feed {
    /// Tells the edge if an announcement shuts out clients of version 1.
    pub fn tell_of_version(self, room: &Room, cx: &mut Context) {
        if room.has_announcements() {
            cx.out.edge(self.edge, &ToEdge::NeedsVersion2 { feed: self.id });
        }
    }

    /// Tells the edge which of the seat's passes are revoked, if any are.
    pub fn tell_of_revocation(self, room: &Room, seat: Seat, cx: &mut Context) {
        let below = room.pass_generation(seat);
        if below > PassGeneration::default() {
            cx.out.edge(self.edge, &ToEdge::Revoked { feed: self.id, seat, below });
        }
    }
}
