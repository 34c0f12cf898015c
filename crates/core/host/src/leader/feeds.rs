//! The leader's side of feeds. A feed is one edge's subscription to one room. This module tracks
//! which edges want each room, and which client connection holds each seat.

use super::{Leading, Led};
use crate::EdgeId;
use crate::context::Context;
use crate::group::command::Slot;
use crate::group::history::{self, Found, History};
use crate::group::state::SavedTurn;
use ironfield_core_room::Room;
use ironfield_protocol::client::Action;
use ironfield_protocol::limits::SEATS_MAX;
use ironfield_protocol::upstream::{Epoch, FeedCloseReason, FeedId, ToEdge, ToHost, Urgency};
use ironfield_protocol::{GroupId, MatchId, PassGeneration, Seat, SeatSet, TurnNumber, frame};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

/// The most feeds that one room may have. Each costs the leader a copy of every turn.
pub const FEEDS_PER_ROOM_MAX: usize = 256;

/// The most bytes of old turns that are sent when a feed opens, or in one page.
pub const PAGE_BYTES: usize = 64 << 10;
const SNAPSHOT_PART_BYTES: usize = 64 << 10;

/// The name of a feed: the edge's connection, and the id that the edge chose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Feed {
    pub edge: EdgeId,
    pub id: FeedId,
}

impl Feed {
    /// Tells the edge which of the seat's passes are revoked, if any are.
    pub fn tell_of_revocation(self, room: &Room, seat: Seat, cx: &mut Context) {
        let below = room.pass_generation(seat);
        if below > PassGeneration::default() {
            cx.out.edge(self.edge, &ToEdge::Revoked { feed: self.id, seat, below });
        }
    }
}

/// All the edges that are connected to this host, and all their open feeds.
#[derive(Default)]
pub struct Feeds {
    edges: BTreeSet<EdgeId>,
    rooms: FxHashMap<Feed, (GroupId, Slot)>,
}

impl Feeds {
    pub fn edges(&self) -> impl Iterator<Item = EdgeId> + '_ {
        self.edges.iter().copied()
    }

    pub fn is_open(&self, edge: EdgeId) -> bool {
        self.edges.contains(&edge)
    }

    pub fn add_edge(&mut self, edge: EdgeId) {
        self.edges.insert(edge);
    }

    /// Forgets an edge, and returns its feeds, which the caller must close.
    pub fn remove_edge(&mut self, edge: EdgeId) -> Vec<FeedId> {
        self.edges.remove(&edge);
        self.rooms.keys().filter(|feed| feed.edge == edge).map(|feed| feed.id).collect()
    }

    /// The group and slot of the room that a feed is for, if the feed is open.
    pub fn find(&self, edge: EdgeId, id: FeedId) -> Option<(GroupId, Slot)> {
        self.rooms.get(&Feed { edge, id }).copied()
    }
}

/// The client connection that holds a seat, and the feed that it is behind.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Holder {
    feed: Feed,
    conn: u64,
}

/// Who holds one seat.
#[derive(Clone, Copy, Default)]
struct Place {
    holder: Option<Holder>,
    /// The newest epoch that has held the seat. It is kept after its holder has gone, so that an
    /// older connection stays displaced.
    epoch: Option<Epoch>,
}

/// The feeds of one room, and the holders of its seats.
#[derive(Default)]
pub struct Subscribers {
    /// Each feed, with a number by which the sequencer can refer to it.
    feeds: Vec<(Feed, u64)>,
    places: [Place; SEATS_MAX as usize],
}

impl Subscribers {
    pub fn send(&self, turn: &SavedTurn, cx: &mut Context) {
        for (feed, _) in &self.feeds {
            cx.out.edge(feed.edge, &ToEdge::Turn { feed: feed.id, bytes: turn.bytes() });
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
    fn make_room_for_a_player(&mut self, cx: &mut Context) {
        let holds_no_seat = |(feed, _): &(Feed, u64)| {
            self.places.iter().all(|place| place.holder.is_none_or(|holder| holder.feed != *feed))
        };
        if self.feeds.len() >= FEEDS_PER_ROOM_MAX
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
        self.places[seat.index()].holder = None;
    }

    /// The feed through which this seat's player is connected.
    pub fn holder(&self, seat: Seat) -> Option<Feed> {
        Some(self.places.get(seat.index())?.holder?.feed)
    }

    /// The feed that the sequencer knows by this number.
    pub fn named(&self, name: u64) -> Option<Feed> {
        self.feeds.iter().find(|(_, other)| *other == name).map(|(feed, _)| *feed)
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
            return self.deny_once_confirmed(feed);
        };
        self.leader.serial += 1;
        let name = self.leader.serial;
        if urgency == Urgency::Player
            && let Some(led) = self.leader.led(slot)
        {
            led.subscribers.make_room_for_a_player(self.cx);
        }
        let has_place = |led: &&mut Led| {
            led.sequencer.is_some() && led.subscribers.feeds.len() < FEEDS_PER_ROOM_MAX
        };
        let Some(led) = self.leader.led(slot).filter(has_place) else {
            return self
                .cx
                .out
                .edge(edge, &ToEdge::Closed { feed: id, why: FeedCloseReason::Overloaded });
        };
        led.subscribers.feeds.push((feed, name));
        self.cx.feeds.rooms.insert(feed, (self.consensus.group, slot));

        let head = hosted.history.len();
        let missed = from
            .and_then(|from| turns_in_memory(&hosted.history, from, PAGE_BYTES))
            .unwrap_or_default();
        let (spec, ended) = (hosted.room.spec().clone(), hosted.room.is_ended());
        let from = head - missed.len() as TurnNumber;
        self.cx.out.edge(edge, &ToEdge::Opened { feed: id, spec, head, from, ended });
        for seat in SeatSet::all(hosted.room.spec().seats).iter() {
            feed.tell_of_revocation(&hosted.room, seat, self.cx);
        }
        for bytes in missed {
            self.cx.out.edge(edge, &ToEdge::Turn { feed: id, bytes });
        }
    }

    /// Handles an edge's message about a feed that is open.
    pub fn on_feed(&mut self, edge: EdgeId, id: FeedId, slot: Slot, message: ToHost) {
        let (feed, now) = (Feed { edge, id }, self.cx.now);
        let Some(hosted) = self.state.get(slot) else { return };
        let Some(Led { sequencer: Some(sequencer), subscribers, .. }) = self.leader.led(slot)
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
            ToHost::Outcome { seat, outcome, .. } if subscribers.holder(seat) == Some(feed) => {
                sequencer.report_outcome(seat, outcome);
            }
            ToHost::Forward { seat, generation, .. } if sequencer.is_revoked(seat, generation) => {
                cov_mark::hit!(leader_ignores_an_input_of_a_revoked_standby);
            }
            ToHost::Attach { seat, generation, .. } if sequencer.is_revoked(seat, generation) => {
                cov_mark::hit!(leader_ignores_a_revoked_pass);
            }
            ToHost::Forward { seat, action, .. } => return sequencer.act_by_standby(seat, action),
            ToHost::Attach { seat, conn, epoch, .. } if seat.0 < hosted.room.spec().seats => {
                self.attach(slot, seat, Holder { feed, conn }, epoch);
            }
            ToHost::Attach { seat, conn, .. } => {
                self.cx.out.edge(edge, &ToEdge::Displaced { feed: id, seat, conn });
            }
            ToHost::Detach { seat, conn, .. } => {
                let place = subscribers.places.get_mut(seat.index());
                if place
                    .and_then(|place| place.holder.take_if(|h| *h == Holder { feed, conn }))
                    .is_some()
                {
                    sequencer.detach(now, seat);
                }
            }
            ToHost::Close { .. } => {
                self.cx.feeds.rooms.remove(&feed);
                subscribers.feeds.retain(|(other, _)| *other != feed);
                for (seat, place) in (0..).zip(&mut subscribers.places) {
                    if place.holder.take_if(|holder| holder.feed == feed).is_some() {
                        sequencer.detach(now, Seat(seat));
                    }
                }
            }
            ToHost::Fetch { from, urgency, .. } => {
                self.fetch(feed, hosted.id, &hosted.history, from, urgency)
            }
            ToHost::FindSnapshot { before, .. } => {
                if let Some(&(_, name)) = subscribers.feeds.iter().find(|(other, _)| *other == feed)
                {
                    sequencer.find_snapshot(now, &hosted.room, name, before);
                }
            }
            ToHost::FetchSnapshot { turn, offset, .. } => {
                let packed = self.cx.snapshots.get((hosted.id, turn)).map(|(_, packed)| packed);
                let rest =
                    packed.and_then(|packed| packed.get(offset as usize..)).unwrap_or_default();
                let bytes = &rest[..rest.len().min(SNAPSHOT_PART_BYTES)];
                self.cx.out.edge(edge, &ToEdge::SnapshotPart { feed: id, turn, offset, bytes });
            }
            ToHost::Act { .. }
            | ToHost::Outcome { .. }
            | ToHost::Open { .. }
            | ToHost::Ping
            | ToHost::Relay { .. }
            | ToHost::CheckGroup { .. } => {}
        }
        self.perform_room_effects(slot);
    }

    fn attach(&mut self, slot: Slot, seat: Seat, holder: Holder, epoch: Option<Epoch>) {
        self.leader.serial += 1;
        let epoch = epoch.unwrap_or(Epoch { term: self.leader.term, count: self.leader.serial });
        let mut welcome = None;
        let Some(Led { sequencer: Some(sequencer), subscribers, .. }) = self.leader.led(slot)
        else {
            return;
        };
        let place = &mut subscribers.places[seat.index()];
        // One epoch means one connection, whose edge has attached it through two feeds. The edge
        // has given up the feed with the lower id, even if that one's `Attach` arrives last.
        let is_overtaken = Some(epoch) == place.epoch
            && place.holder.is_some_and(|current| holder.feed.id < current.feed.id);
        let loser = if Some(epoch) < place.epoch || is_overtaken {
            Some(holder)
        } else {
            let first_seq = sequencer.attach(self.cx.now, seat);
            let out_of_numbers = sequencer.is_out_of_input_numbers(seat);
            let Holder { feed, conn } = holder;
            welcome = Some(ToEdge::Attached {
                feed: feed.id,
                seat,
                conn,
                epoch,
                first_seq,
                out_of_numbers,
            });
            place.epoch = Some(epoch);
            place.holder.replace(holder).filter(|&old| old != holder)
        };
        if let Some(welcome) = welcome {
            self.tell_once_confirmed(holder.feed, slot, welcome);
        }
        let Some(Holder { feed, conn }) = loser else { return };
        // The old connection is told only after the new one's welcome, so a player that is moving
        // keeps getting turns meanwhile. After a change of leader, either may be the first to
        // attach.
        cov_mark::hit!(displacement_waits_for_the_welcome);
        self.tell_once_confirmed(feed, slot, ToEdge::Displaced { feed: feed.id, seat, conn });
    }

    fn fetch(
        &mut self,
        feed: Feed,
        room: MatchId,
        history: &History,
        from: TurnNumber,
        urgency: Urgency,
    ) {
        match history.find(from) {
            Found::Memory(turns) => send_page(feed, from, turns, &mut self.cx.out),
            Found::Segment(number) => {
                super::pending::read_page(feed, room, number, from, urgency, self.cx)
            }
        }
    }
}

/// Sends an edge one page from the start of these framed turns.
pub fn send_page(feed: Feed, from: TurnNumber, turns: &[u8], out: &mut crate::outbox::Outbox) {
    out.edge(
        feed.edge,
        &ToEdge::Page { feed: feed.id, from, turns: history::page(turns, PAGE_BYTES) },
    );
}

/// Every turn from `from` on, if they are all in memory and add up to at most `bytes_max`.
pub fn turns_in_memory(
    history: &History,
    from: TurnNumber,
    bytes_max: usize,
) -> Option<Vec<&[u8]>> {
    let (mut turns, mut bytes) = (Vec::new(), 0);
    while from + (turns.len() as TurnNumber) < history.len() {
        let Found::Memory(run) = history.find(from + turns.len() as TurnNumber) else {
            return None;
        };
        bytes += run.len();
        if run.is_empty() || bytes > bytes_max {
            return None;
        }
        turns.extend(frame::each(run).flatten());
    }
    Some(turns)
}
