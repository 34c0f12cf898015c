//! The matches that clients ask for and no replica knows, of groups that are sealed or were disbanded after a hold.
//!
//! A client's ticket shows that its match was created. So that has been cut off with no turns, unless the archive
//! has it. The clients are told so, and a seal's cut-off is archived for the readers of the feed.

use crate::context::Context;
use crate::feeds::Feed;
use crate::interface::InArchive;
use ironfield_protocol::format::Needs;
use ironfield_protocol::upstream::{FeedCloseReason, SEALED_TERM, ToEdge, Urgency};
use ironfield_protocol::{MatchId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// For how long the archive's answer about a match serves for its clients.
const ARCHIVE_ANSWER_KEPT_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct UnknownMatches(BTreeMap<MatchId, UnknownMatch>);

struct UnknownMatch {
    in_archive: InArchive,
    answered_at: Time,
    cut_off: Progress,
}

/// How far this host has come with archiving a match's cut-off.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    /// No player has come. An origin signs a spectator's ticket for any id.
    Unproven,
    Due,
    Archived,
}

impl UnknownMatches {
    /// Answers an edge that wants a feed of such a match.
    pub fn refuse(&mut self, feed: Feed, room: MatchId, urgency: Urgency, cx: &mut Context) {
        let Feed { edge, id: feed } = feed;
        let (in_archive, cut_off) = (InArchive::Unknown, Progress::Unproven);
        let known =
            self.0.entry(room).or_insert(UnknownMatch { in_archive, answered_at: cx.now, cut_off });
        // In an older format the API has denied the match, and must not be contradicted.
        if urgency == Urgency::Player
            && cx.cell.is_sealed(room.group())
            && Needs::<3>::met_by(cx.formats.in_use).is_some()
        {
            known.cut_off = known.cut_off.max(Progress::Due);
        }
        let answer = match (known.in_archive, Needs::met_by(cx.out.edge_format(edge))) {
            (InArchive::Unknown | InArchive::Unlikely, _) => {
                cx.ask_archive(room, SEALED_TERM);
                ToEdge::Closed { feed, why: FeedCloseReason::NotLeader { hint: None } }
            }
            (InArchive::No, Some(needs)) => ToEdge::CutOff { needs, feed, turns: 0 },
            _ => ToEdge::Closed { feed, why: FeedCloseReason::NoSuchMatch },
        };
        cx.out.edge(edge, &answer);
    }

    pub fn on_archive_answer(&mut self, room: MatchId, answer: InArchive, now: Time) {
        self.0.entry(room).and_modify(|it| (it.in_archive, it.answered_at) = (answer, now));
    }

    pub fn on_archived(&mut self, room: MatchId) {
        self.0.entry(room).and_modify(|it| it.cut_off = Progress::Archived);
    }

    /// Goes on with the cut-offs that are due, and forgets old answers.
    pub fn tick(&mut self, cx: &mut Context) {
        self.0.retain(|&room, it| {
            match (it.cut_off, it.in_archive) {
                (Progress::Due, InArchive::No) => cx.archive_unknown(room),
                (Progress::Due, InArchive::Unknown | InArchive::Unlikely) => {
                    cx.ask_archive(room, SEALED_TERM)
                }
                (Progress::Archived, _) => {}
                _ => return cx.now - it.answered_at < ARCHIVE_ANSWER_KEPT_FOR,
            }
            true
        });
    }
}
