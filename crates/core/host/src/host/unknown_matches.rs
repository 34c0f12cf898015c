//! The matches that clients ask for, which no replica knows and no group can deny.
//!
//! A client's ticket shows that its match was created. So that has been cut off with no turns, unless the archive has it.

use crate::context::Context;
use crate::feeds::Feed;
use crate::interface::InArchive;
use ironfield_protocol::upstream::{FeedCloseReason, SEALED_TERM, ToEdge};
use ironfield_protocol::{MatchId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// For how long the archive's answer about a match serves for its clients.
const ARCHIVE_ANSWER_KEPT_FOR: Duration = Duration::from_secs(30);

/// What the archive has said of each, and when.
#[derive(Default)]
pub struct UnknownMatches(BTreeMap<MatchId, (InArchive, Time)>);

impl UnknownMatches {
    /// Answers an edge that wants a feed of such a match.
    pub fn refuse(&mut self, Feed { edge, id: feed }: Feed, room: MatchId, cx: &mut Context) {
        self.0.retain(|_, &mut (_, at)| cx.now - at < ARCHIVE_ANSWER_KEPT_FOR);
        let in_archive = self.0.get(&room).map_or(InArchive::Unknown, |it| it.0);
        let answer = match in_archive {
            InArchive::Unknown => {
                cx.ask_archive(room, SEALED_TERM);
                ToEdge::Closed { feed, why: FeedCloseReason::NotLeader { hint: None } }
            }
            InArchive::No => ToEdge::CutOff { feed, turns: 0 },
            _ => ToEdge::Closed { feed, why: FeedCloseReason::NoSuchMatch },
        };
        cx.out.edge(edge, &answer);
    }

    pub fn on_archive_answer(&mut self, room: MatchId, in_archive: InArchive, now: Time) {
        self.0.insert(room, (in_archive, now));
    }
}
