//! Decides what becomes of a lost cell's matches, from their [live copies](crate::piece).
//!
//! A match that was over keeps its ending. Any other is cut off, as a seal would do, after the last turn that the copy
//! has without a gap. Each group's events are one batch of the feed, whose name follows from the group. The store takes
//! a name once, so the feed has those events once, however many hosts try and wherever they crash.

use crate::feed::Batch;
use crate::name::Name;
use crate::piece::{Listed, Piece, PieceName};
use ironfield_protocol::api::{FeedEvent, MatchStatus};
use ironfield_protocol::replay::{Header, Replay};
use ironfield_protocol::{CellId, CutOff, CutOffReason, Digest, GroupId, frame};
use std::collections::BTreeMap;

/// A host holds this many bytes of turns at once, or one match that is larger.
const ROUND_BYTES_MAX: u64 = 64 << 20;

/// Some matches of one group, whose turns are gathered together.
#[derive(Default)]
pub struct Rescue {
    matches: Vec<(Listed, Replay)>,
    bytes: u64,
}

impl Rescue {
    /// Divides a list into rescues that each fit in memory.
    pub fn rounds(list: Vec<Listed>) -> Vec<Rescue> {
        let mut rounds = Vec::<Rescue>::new();
        for listed in list {
            if rounds.last().is_none_or(|it| it.bytes + listed.bytes > ROUND_BYTES_MAX) {
                rounds.push(Rescue::default());
            }
            let MatchStatus { id: match_id, label, spec, .. } = listed.status.clone();
            let round = rounds.last_mut().expect("there is one by now");
            round.bytes += listed.bytes;
            round.matches.push((listed, Replay::new(Header { match_id, label, spec })));
        }
        rounds
    }

    /// Those of the `stored` pieces that are to be [added](Self::add), in order.
    pub fn wanted(&self, stored: &[PieceName]) -> Vec<PieceName> {
        let by_segment = stored.iter().filter_map(|&name| Some((name.segment?, name)));
        let mut wanted = BTreeMap::from_iter(by_segment);
        wanted.retain(|segment, _| self.matches.iter().any(|it| it.0.segments.contains(segment)));
        wanted.into_values().collect()
    }

    pub fn add(&mut self, piece: &Piece) {
        for (id, turns) in &piece.blocks {
            // A segment that the list does not name may be of a history that backups have undone.
            let is_its_own = |listed: &Listed| {
                listed.status.id == *id
                    && piece.name.segment.is_some_and(|it| listed.segments.contains(&it))
            };
            if let Some((listed, replay)) = self.matches.iter_mut().find(|it| is_its_own(&it.0)) {
                extend(replay, turns, listed);
            }
        }
    }

    /// Each match's last status and its replay. One that had ended has no replay unless that is whole.
    pub fn finish(self) -> impl Iterator<Item = (MatchStatus, Option<Replay>)> {
        self.matches.into_iter().map(|(listed, mut replay)| {
            extend(&mut replay, &listed.tail, &listed);
            let (mut status, turns) = (listed.status, replay.turn_count());
            let (is_whole, has_ended) =
                (turns == listed.turns, status.room.phase.is_over() && status.cut_off.is_none());
            let keeps_its_ending = has_ended || is_whole && status.cut_off.is_some();
            if !keeps_its_ending {
                let (reason, (ahead, confirming)) = (CutOffReason::Sealed, Default::default());
                status.cut(CutOff { turns, reason, ahead, confirming, may_have_had_result: false });
            }
            (status.leader, status.replicas) = (None, Vec::new());
            status.turns_lost = has_ended && !is_whole;
            let replay = (!status.turns_lost).then_some(replay);
            (status, replay)
        })
    }
}

/// A replay takes only the next turn of its hash chain, so none that follows a gap.
fn extend(replay: &mut Replay, framed: &[u8], listed: &Listed) {
    let wanted = listed.turns.saturating_sub(replay.turn_count()) as usize;
    frame::each(framed).take(wanted).try_for_each(|turn| replay.push(turn.ok()?).ok());
}

/// What a rescue has to announce.
#[derive(Clone, Copy, Debug)]
pub enum Rescued {
    Group(CellId, GroupId),
    /// The whole cell comes last. Its event stands for the matches that were in no list.
    Cell(CellId),
}

impl Rescued {
    /// The name of its batch, for the cell `heir`. That is the only batch of its stream.
    pub fn batch_name(self, heir: CellId) -> Name {
        let (cell, group) = match self {
            Rescued::Group(cell, group) => (cell, group.0.to_vec()),
            Rescued::Cell(cell) => (cell, Vec::new()),
        };
        let digest = Digest::of(&[b"rescue", &cell.0.to_be_bytes()[..], &group].concat());
        // Stream 0 holds bookmarks.
        Name::batch(heir, cell, u64::from_be_bytes(digest.0.as_chunks().0[0]) | 1, 0)
    }

    /// The batch that announces these matches, which the archive has.
    pub fn batch(self, heir: CellId, matches: Vec<MatchStatus>) -> Batch {
        let name = Some(self.batch_name(heir).as_written());
        let mut batch = Batch { name, ..Batch::default() };
        for status in matches {
            batch.events.extend(crate::feed::divergences_of(&status));
            match status.cut_off {
                Some(_) => batch.cut_offs.push(FeedEvent::CutOff { status }),
                None => batch.events.push(FeedEvent::Result { status }),
            }
        }
        if let Rescued::Cell(cell) = self {
            let id_prefix = format!("{:04x}", cell.0);
            batch.seals.push(FeedEvent::Sealed { group: GroupId::default(), id_prefix });
        }
        batch
    }
}
