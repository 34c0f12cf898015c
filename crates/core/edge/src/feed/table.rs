//! The table of an edge's feeds.

use super::{Feed, FeedState, Route};
use crate::catch_up::snapshot_lookups::SnapshotLookups;
use ironfield_protocol::upstream::FeedId;
use ironfield_protocol::{CellId, GroupId, MatchId, NodeId, Time};
use rustc_hash::FxHashMap;
use slab::Slab;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedKey(pub usize);

/// All of the edge's feeds, which can be found by key, by match, or by the id that a host knows.
#[derive(Default)]
pub struct Feeds {
    feeds: Slab<Feed>,
    /// For each that is [settled](crate::settled), until when it is.
    settled_until: Vec<Time>,
    by_match: BTreeMap<MatchId, FeedKey>,
    by_id: FxHashMap<FeedId, FeedKey>,
    next_id: u64,
}

impl Feeds {
    /// Reserves space for `count` feeds at once, as the table of connections does. A feed is large, and a failover
    /// doubles their number in one pass.
    pub fn with_capacity(count: usize) -> Feeds {
        Feeds { feeds: Slab::with_capacity(count), ..Feeds::default() }
    }

    pub fn len(&self) -> usize {
        self.feeds.len()
    }

    /// Returns a number that is greater than every key in use.
    pub fn span(&self) -> usize {
        self.settled_until.len()
    }

    pub fn keys(&self) -> Vec<FeedKey> {
        self.by_match.values().copied().collect()
    }

    pub fn contains(&self, key: FeedKey) -> bool {
        self.feeds.contains(key.0)
    }

    /// Borrows a feed to change it, which unsettles it.
    pub fn get_mut(&mut self, key: FeedKey) -> Option<&mut Feed> {
        self.settled_until[key.0] = Time::ZERO;
        self.feeds.get_mut(key.0)
    }

    /// Borrows a feed for a change that gives the sweep nothing to do.
    pub fn get_mut_quietly(&mut self, key: FeedKey) -> &mut Feed {
        &mut self.feeds[key.0]
    }

    pub fn is_settled(&self, now: Time, key: FeedKey) -> bool {
        now < self.settled_until[key.0]
    }

    pub fn settle(&mut self, key: FeedKey, until: Time) {
        self.settled_until[key.0] = until;
    }

    pub fn of_match(&self, match_id: MatchId) -> Option<FeedKey> {
        self.by_match.get(&match_id).copied()
    }

    pub fn of_id(&self, id: FeedId) -> Option<FeedKey> {
        self.by_id.get(&id).copied()
    }

    pub fn of_group(&self, cell: CellId, group: GroupId) -> Vec<FeedKey> {
        let matches = MatchId::new(cell, group, 0)..=MatchId::new(cell, group, u64::MAX);
        self.by_match.range(matches).map(|(_, &key)| key).collect()
    }

    pub fn of_host(&self, host: NodeId) -> Vec<FeedKey> {
        let is_fed = |feed: &Feed| feed.route().is_some_and(|route| route.host == host);
        self.feeds.iter().filter(|(_, feed)| is_fed(feed)).map(|(key, _)| FeedKey(key)).collect()
    }

    pub fn insert(&mut self, feed: Feed) -> FeedKey {
        let match_id = feed.match_id;
        let key = FeedKey(self.feeds.insert(feed));
        self.settled_until.resize(self.span().max(key.0 + 1), Time::ZERO);
        self.by_match.insert(match_id, key);
        key
    }

    /// Removes a feed, which must have no route.
    pub fn remove(&mut self, key: FeedKey) {
        self.settled_until[key.0] = Time::ZERO;
        self.by_match.remove(&self.feeds.remove(key.0).match_id);
    }

    /// Gives the feed a new id at `host`. It must have no route.
    pub fn route(&mut self, key: FeedKey, host: NodeId) -> Route {
        self.next_id += 1;
        let route = Route { host, id: FeedId(self.next_id) };
        self.by_id.insert(route.id, key);
        self[key].state = FeedState::Opening(route);
        route
    }

    /// Puts the feed in `state` and returns the route that it had. Messages that still arrive by
    /// that route are ignored.
    pub fn unroute(&mut self, now: Time, key: FeedKey, state: FeedState) -> Option<Route> {
        let feed = &mut self[key];
        let route = feed.route();
        if matches!(feed.state, FeedState::Open(_)) {
            feed.state_since = now;
        }
        feed.state = state;
        feed.snapshot_lookups = SnapshotLookups::default();
        route.inspect(|route| _ = self.by_id.remove(&route.id))
    }
}

impl std::ops::Index<FeedKey> for Feeds {
    type Output = Feed;
    fn index(&self, key: FeedKey) -> &Feed {
        &self.feeds[key.0]
    }
}

impl std::ops::IndexMut<FeedKey> for Feeds {
    fn index_mut(&mut self, key: FeedKey) -> &mut Feed {
        self.get_mut(key).expect("the feed exists")
    }
}
