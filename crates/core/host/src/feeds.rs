//! The feeds that are open at this host. A feed is one edge's subscription to one room.

use crate::group::command::Slot;
use crate::ids::EdgeId;
use ironfield_protocol::limits::SMALL_MATCH_SEATS;
use ironfield_protocol::upstream::{FeedId, Urgency};
use ironfield_protocol::{GroupId, MatchId, MatchSpec, NodeId, Time, TurnNumber};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// The most feeds that one room may have. Each costs the leader a copy of every turn.
const FEEDS_PER_ROOM_MAX: usize = 256;

/// The most feeds of one room. A large match has more, for each further seat's player and standby.
pub fn feeds_max(spec: &MatchSpec) -> usize {
    FEEDS_PER_ROOM_MAX + 2 * usize::from(spec.seats.saturating_sub(SMALL_MATCH_SEATS))
}

/// The most bytes of old turns that are sent when a feed opens, or in one page.
pub const PAGE_BYTES: usize = 64 << 10;

/// The name of a feed: the edge's connection, and the id that the edge chose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Feed {
    pub edge: EdgeId,
    pub id: FeedId,
}

/// All the edges that are connected to this host, and all their open feeds.
#[derive(Default)]
pub struct Feeds {
    edges: BTreeMap<EdgeId, Origin>,
    pub rooms: FxHashMap<Feed, (GroupId, Slot)>,
}

/// Whose heartbeats vouch for an edge.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// Those of any edge of this node, which is in the host's cell.
    Node(NodeId),
    /// Only its own, since it is in another cell, whose nodes may have the same ids as this one's.
    Foreign(EdgeId),
}

/// A page that is being filled.
pub struct Page {
    pub feed: Feed,
    pub room: MatchId,
    pub urgency: Urgency,
    pub from: TurnNumber,
    pub next: TurnNumber,
    pub turns: Vec<u8>,
    pub due: Time,
}

impl Feeds {
    pub fn edges(&self) -> impl Iterator<Item = EdgeId> + '_ {
        self.edges.keys().copied()
    }

    pub fn edges_of(&self, origin: Origin) -> Vec<EdgeId> {
        self.edges().filter(|edge| self.edges[edge] == origin).collect()
    }

    pub fn is_open(&self, edge: EdgeId) -> bool {
        self.edges.contains_key(&edge)
    }

    pub fn origin_of(&self, edge: EdgeId) -> Option<Origin> {
        self.edges.get(&edge).copied()
    }

    pub fn add_edge(&mut self, edge: EdgeId, origin: Origin) {
        self.edges.insert(edge, origin);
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
