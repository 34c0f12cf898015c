//! The cache of pages. A page is a run of old turns, which is fetched from a host once and shared
//! by every client that needs it.

use crate::feed::Feed;
use crate::feed::ring::Ring;
use ironfield_protocol::frame::{self, Malformed};
use ironfield_protocol::{MatchId, Time, TurnNumber};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How long a page is kept. That is long enough for a crowd to share it, and short enough that an
/// idle edge soon gives the memory back.
const KEPT_FOR: Duration = Duration::from_secs(20);

/// How long before a delayed spectator needs a page it is fetched. A host may read for a fifth of a
/// second before it answers, and a turn must not wait for that.
const FETCH_AHEAD: Duration = Duration::from_secs(2);

/// The memory that a page is counted as using besides its turns, so that many tiny pages cannot
/// exceed the cache's budget.
const PAGE_OVERHEAD_BYTES: usize = 256;

/// A match, its group's latest hold, and the page's first turn.
type Key = (MatchId, u64, TurnNumber);

struct Page {
    turns: Ring,
    came: Time,
}

pub struct Pages {
    pages: BTreeMap<Key, Page>,
    /// The pages in order of arrival, which is the order of eviction. A page that is needed after
    /// its eviction is simply fetched again.
    arrivals: VecDeque<(Time, Key)>,
    bytes: usize,
    bytes_max: usize,
}

fn cost(page: &Ring) -> usize {
    page.bytes() + size_of::<u32>() * (page.next() - page.first()) as usize + PAGE_OVERHEAD_BYTES
}

impl Pages {
    pub fn new(bytes_max: usize) -> Pages {
        Pages { pages: BTreeMap::new(), arrivals: VecDeque::new(), bytes: 0, bytes_max }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Returns a page that contains `turn`, if the cache has one.
    pub fn holding(&self, feed: &Feed, turn: TurnNumber) -> Option<&Ring> {
        self.find(feed, turn).map(|page| &page.turns)
    }

    /// Returns the first turn that a client will soon lack, if it is at `next` and goes on at the
    /// match's rate. A page that is about to expire does not count.
    pub fn soon_missing(&self, now: Time, feed: &Feed, mut next: TurnNumber) -> Option<TurnNumber> {
        if next >= feed.ring.first() {
            return None;
        }
        let ahead = FETCH_AHEAD.div_duration_f32(feed.period()) as TurnNumber;
        let until = next.saturating_add(ahead).min(feed.ring.first());
        while next < until {
            match self.find(feed, next).filter(|page| now - page.came < KEPT_FOR - FETCH_AHEAD) {
                Some(page) => next = page.turns.next(),
                None => return Some(next),
            }
        }
        None
    }

    fn find(&self, feed: &Feed, turn: TurnNumber) -> Option<&Page> {
        // Pages start anywhere and may overlap, but one that starts at `turn` is always found.
        let key = |turn| (feed.match_id, feed.hold, turn);
        let (_, page) = self.pages.range(key(0)..=key(turn)).next_back()?;
        (turn < page.turns.next()).then_some(page)
    }

    pub fn insert(
        &mut self,
        now: Time,
        feed: &Feed,
        from: TurnNumber,
        turns: &[u8],
    ) -> Result<(), Malformed> {
        let mut page = Ring::default();
        page.restart_at(from);
        for turn in frame::each(turns) {
            page.next().checked_add(1).ok_or(Malformed::BadMessage)?;
            page.push(turn?);
        }
        while self.bytes + cost(&page) > self.bytes_max && self.forget_oldest() {}
        self.bytes += cost(&page);
        let key = (feed.match_id, feed.hold, from);
        if let Some(replaced) = self.pages.insert(key, Page { turns: page, came: now }) {
            self.bytes -= cost(&replaced.turns);
            self.arrivals.retain(|&(_, other)| other != key);
        }
        self.arrivals.push_back((now, key));
        Ok(())
    }

    pub fn expire(&mut self, now: Time) {
        while self.arrivals.front().is_some_and(|&(came, _)| now - came > KEPT_FOR) {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) -> bool {
        let page = self.arrivals.pop_front().and_then(|(_, key)| self.pages.remove(&key));
        page.map(|page| self.bytes -= cost(&page.turns)).is_some()
    }
}
