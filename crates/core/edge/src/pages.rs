//! The cache of pages. A page is a run of old turns, which is fetched from a host once and shared
//! by every client that needs it.

use crate::feed::Feed;
use crate::ring::Ring;
use ironfield_protocol::frame::{self, Malformed};
use ironfield_protocol::{MatchId, Time, TurnNumber};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How long a page is kept. That is long enough for a crowd to share it, and short enough that an
/// idle edge soon gives the memory back.
const KEPT_FOR: Duration = Duration::from_secs(20);

/// The memory that a page is counted as using besides its turns, so that many tiny pages cannot
/// exceed the cache's budget.
const PAGE_OVERHEAD_BYTES: usize = 256;

/// A match, its era, and the page's first turn.
type Key = (MatchId, u64, TurnNumber);

pub struct Pages {
    pages: BTreeMap<Key, Ring>,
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
        // Pages start anywhere and may overlap, but one that starts at `turn` is always found.
        let key = |turn| (feed.match_id, feed.era, turn);
        let (_, page) = self.pages.range(key(0)..=key(turn)).next_back()?;
        (turn < page.next()).then_some(page)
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
        let key = (feed.match_id, feed.era, from);
        match self.pages.insert(key, page) {
            Some(replaced) => self.bytes -= cost(&replaced),
            None => self.arrivals.push_back((now, key)),
        }
        Ok(())
    }

    pub fn expire(&mut self, now: Time) {
        while self.arrivals.front().is_some_and(|&(came, _)| now - came > KEPT_FOR) {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) -> bool {
        let page = self.arrivals.pop_front().and_then(|(_, key)| self.pages.remove(&key));
        page.map(|page| self.bytes -= cost(&page)).is_some()
    }
}
