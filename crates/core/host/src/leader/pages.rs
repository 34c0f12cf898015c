//! Sending feeds pages of old turns from segments. Feeds that want the same block share one read.

use crate::context::Context;
use crate::feeds::{Feed, send_page};
use crate::group::history;
use crate::ids::SegmentNumber;
use crate::interface::Block;
use ironfield_protocol::upstream::Urgency;
use ironfield_protocol::{MatchId, TurnNumber};

/// Sends a feed a page of turns from a segment, from the cache or after a read. If too many reads
/// are waiting, the page is empty and the edge asks again.
pub fn read_page(
    feed: Feed,
    room: MatchId,
    number: SegmentNumber,
    from: TurnNumber,
    urgency: Urgency,
    cx: &mut Context,
) {
    if let Some(block) = cx.blocks.get((room, number)) {
        return send_page(feed, from, turns_from(block, from), &mut cx.out);
    }
    if !cx.pending.wait_for_block(feed, room, number, from, urgency, &mut cx.out) {
        send_page(feed, from, &[], &mut cx.out);
    }
}

/// Sends their pages to the feeds that waited for this block. Saved turns are the same under any
/// leader, so the term is not checked.
pub fn page_read(room: MatchId, number: SegmentNumber, block: Option<Block>, cx: &mut Context) {
    for (feed, from) in cx.pending.take_readers(room, number) {
        if cx.feeds.find(feed.edge, feed.id).is_some() {
            let turns = block.as_ref().map_or(&[][..], |block| turns_from(block, from));
            send_page(feed, from, turns, &mut cx.out);
        }
    }
    if let Some(block) = block {
        let bytes = block.turns.len() + block.reports.len() + size_of::<Block>();
        cx.blocks.insert((room, number), block, bytes);
    }
}

fn turns_from(block: &Block, from: TurnNumber) -> &[u8] {
    from.checked_sub(block.first).map_or(&[], |count| history::skip(&block.turns, count))
}
