//! Serves the feeds of a sealed group. Each of its matches is over, so that takes no leader.

use crate::context::Context;
use crate::feeds::{Feed, Page};
use crate::group::command::Slot;
use crate::group::state::State;
use ironfield_core_room::{Sequencer, UploadPolicy};
use ironfield_protocol::format::Needs;
use ironfield_protocol::upstream::{Epoch, FeedCloseReason, ToEdge, ToHost};
use ironfield_protocol::{MatchId, TurnNumber};

/// Opens a feed of a match in a `state` that has been [sealed](State::seal).
pub fn open(feed: Feed, room: MatchId, from: Option<TurnNumber>, state: &State, cx: &mut Context) {
    let Ok((slot, hosted)) = state.find(room) else {
        let why = FeedCloseReason::NoSuchMatch;
        return cx.out.edge(feed.edge, &ToEdge::Closed { feed: feed.id, why });
    };
    if !hosted.room.spec().fits(cx.out.edge_format(feed.edge)) {
        let why = FeedCloseReason::Overloaded;
        return cx.out.edge(feed.edge, &ToEdge::Closed { feed: feed.id, why });
    }
    if let Some((cut_off, needs)) =
        hosted.cut_off.as_ref().zip(Needs::met_by(cx.out.edge_format(feed.edge)))
    {
        cx.out.edge(feed.edge, &ToEdge::Sealed { needs, feed: feed.id, turns: cut_off.turns });
    }
    cx.feeds.rooms.insert(feed, (room.group(), slot));
    feed.tell_of_match(state, hosted, from, None, hosted.room.new_withdrawals(&mut 0), cx);
}

/// Answers a message about such a feed. A player only reads, so any number may share a seat.
pub fn on_feed(feed: Feed, slot: Slot, message: ToHost, state: &State, cx: &mut Context) {
    let answer = match (message, state.get(slot)) {
        (ToHost::Close { .. }, _) => {
            cx.feeds.rooms.remove(&feed);
            return;
        }
        (ToHost::Fetch { from, urgency, .. }, Some(hosted)) => {
            return Page::new(cx.now, feed, hosted.id, from, urgency).fill(state.turns(hosted), cx);
        }
        (ToHost::Attach { feed, seat, conn, epoch, .. }, Some(hosted)) => {
            let epoch = epoch.unwrap_or(Epoch { term: 0, count: 0 });
            // With a lower number, a game that has restarted would take an old input for its new one.
            let first_seq =
                Sequencer::new(&hosted.room, cx.now, UploadPolicy::OnDemand, cx.formats.in_use)
                    .attach(cx.now, seat);
            ToEdge::Attached { feed, seat, conn, epoch, first_seq }
        }
        (ToHost::FindSnapshot { feed, before }, _) => {
            ToEdge::Snapshot { feed, before, snapshot: None, is_ranked: true }
        }
        _ => return,
    };
    cx.out.edge(feed.edge, &answer);
}
