//! Sending feeds pages of old turns. Feeds that want the same block share one read.
//!
//! A page runs on from one block into the next. An edge asks for a page only when it has the last,
//! so on a slow link a client would never catch up with small blocks that came one at a time.

use crate::context::Context;
use crate::feeds::{Feed, PAGE_BYTES, Page};
use crate::group::block::IndexedBlock;
use crate::group::history::{self, Turns};
use crate::ids::{SegmentId, SegmentNumber};
use crate::storage::refusals::Request;
use ironfield_protocol::limits::UPSTREAM_FRAME_MAX;
use ironfield_protocol::upstream::{ToEdge, Urgency};
use ironfield_protocol::{MatchId, Time, TurnNumber, frame};
use std::time::Duration;

/// A page that has some turns starts no read after this long, so that a slow disk still answers
/// well before the edge gives up.
const FILL_FOR: Duration = Duration::from_millis(200);

/// Each page takes a round trip, so those of a large match grow until this many hold all of it.
const PAGES_PER_MATCH: u64 = 48;

/// They grow only by this much for each millisecond between the cell's hosts, since an edge can cache few long ones.
const BYTES_PER_MS: u64 = 8 << 10;

/// With the longest turn on top, such a page still fits in a frame.
const LONG_PAGE_BYTES: u64 = UPSTREAM_FRAME_MAX as u64 / 2;

impl Page {
    pub fn new(now: Time, feed: Feed, room: MatchId, from: TurnNumber, urgency: Urgency) -> Page {
        Page { feed, room, urgency, from, next: from, turns: Vec::new(), due: now + FILL_FOR }
    }

    /// Adds the turns that are in memory or in the cache, and then waits for a read or sends the
    /// page. If too many reads are waiting, the page may be empty, and the edge asks again.
    pub fn fill(mut self, turns: Turns, cx: &mut Context) {
        let bytes = page_bytes(turns.history.bytes(), cx);
        while self.turns.len() < bytes {
            let Some(number) = turns.history.segment_of(self.next) else {
                for turn in turns.in_memory_from(self.next) {
                    frame::put_bytes(&mut self.turns, turn);
                    if self.turns.len() >= bytes {
                        break;
                    }
                }
                break;
            };
            let rest = match cx.blocks.get((self.room, number)) {
                Some(block) => block.turns_from(self.next),
                None if cx.now < self.due && cx.pending.may_wait(&self, number) => {
                    return cx.pending.wait_for_block(self, number, &mut cx.out);
                }
                None => break,
            };
            let added = history::page(rest, bytes - self.turns.len());
            if added.is_empty() {
                break;
            }
            self.next += frame::each(added).count() as TurnNumber;
            self.turns.extend_from_slice(added);
        }
        self.send(cx);
    }

    fn send(self, cx: &mut Context) {
        let Page { feed, from, turns, .. } = &self;
        cx.out.edge(feed.edge, &ToEdge::Page { feed: feed.id, from: *from, turns });
    }
}

/// The length at which a page is full, in a match of this size.
fn page_bytes(match_bytes: u64, cx: &Context) -> usize {
    let farthest = cx.cell.others().map(|host| cx.cell.round_trip(host)).max().unwrap_or_default();
    let for_distance = LONG_PAGE_BYTES.min(BYTES_PER_MS * farthest.as_millis() as u64);
    PAGE_BYTES.max(for_distance.min(match_bytes / PAGES_PER_MATCH) as usize)
}

/// Goes on with the pages that waited for this block, or sends them as they are if it could not be
/// read. Saved turns are the same under any leader, so the term is not checked.
pub fn block_read(
    room: MatchId,
    number: SegmentNumber,
    block: Option<IndexedBlock>,
    turns: Option<Turns>,
    cx: &mut Context,
) {
    let turns = turns.filter(|_| block.is_some());
    if let Some(block) = block {
        let bytes = block.bytes_in_memory();
        cx.blocks.insert((room, number), block, bytes);
    }
    let segment = SegmentId { group: room.group(), number };
    let is_gone = cx.segments.is_gone(segment, &cx.cell);
    for page in cx.pending.take_readers(room, number) {
        match turns {
            _ if cx.feeds.find(page.feed.edge, page.feed.id).is_none() => {}
            Some(turns) => page.fill(turns, cx),
            None if is_gone && page.turns.is_empty() => {
                let Page { feed, from, .. } = page;
                cx.segments.refuse(segment, Request::Page { feed, from }, &mut cx.out);
            }
            None => page.send(cx),
        }
    }
}
