//! Requests for turns that are lost. Each is refused only after a round of asking that began after it came,
//! since a holder may have had its file put back since it last answered.

use crate::api::call::{CallId, Refusal};
use crate::feeds::Feed;
use crate::outbox::Outbox;
use ironfield_protocol::TurnNumber;
use ironfield_protocol::upstream::ToEdge;

/// A request for turns in a segment that is gone.
pub enum Request {
    Page { feed: Feed, from: TurnNumber },
    Recording(CallId),
}

impl Request {
    /// Says that the turns are lost, or else that the caller should ask again.
    pub fn answer(self, is_lost: bool, out: &mut Outbox) {
        match self {
            Request::Page { feed: Feed { edge, id: feed }, from } if is_lost => {
                out.edge(edge, &ToEdge::TurnsLost { feed, from });
            }
            Request::Page { feed: Feed { edge, id: feed }, from } => {
                out.edge(edge, &ToEdge::Page { feed, from, turns: &[] });
            }
            Request::Recording(call) if is_lost => out.reply(call, Err(Refusal::TurnsLost)),
            Request::Recording(call) => out.reply(call, Err(Refusal::Unavailable)),
        }
    }
}
