//! Decides what becomes of the matches of a lost cell or a sealed group, from their [live copies](crate::piece).
//!
//! A match that was over keeps its ending. Any other is cut off, as a seal would do, after the last turn that the copy
//! has without a gap. A group's events are in numbered batches of the feed, whose names follow from the group. A host
//! reads those before it adds the next, and the store takes a name once. So the feed has each event once, however many
//! hosts try and wherever they crash.

use crate::ending::Ending;
use crate::feed::Batch;
use crate::name::Name;
use crate::piece::{Listed, Piece, PieceName};
use bytes::Bytes;
use ironfield_protocol::api::{FeedEvent, MatchStatus};
use ironfield_protocol::replay::{Header, Replay};
use ironfield_protocol::{
    CellId, CutOff, CutOffReason, Digest, GroupId, MatchId, TurnNumber, frame,
};
use std::collections::{BTreeMap, BTreeSet};

/// A host holds this many bytes of turns at once, or one match that is larger.
const ROUND_BYTES_MAX: u64 = 64 << 20;

/// A batch has this many bytes of statuses, or one status that is larger.
const BATCH_BYTES_MAX: usize = 4 << 20;

/// Some matches of one group, whose turns are gathered together.
#[derive(Default)]
pub struct Rescue {
    matches: Vec<(Listed, Replay)>,
    bytes: u64,
    /// The tails in older lists, each with how many turns it vouches for. They stand in for segments that were never stored.
    older_tails: BTreeMap<MatchId, Vec<(TurnNumber, Bytes)>>,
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
        let mut wanted = Vec::from_iter(wanted.into_values());
        if !self.with_gaps(stored).is_empty() {
            let read = BTreeSet::from_iter(wanted.iter().copied());
            wanted.extend(stored.iter().filter(|it| it.list.is_some() && !read.contains(it)));
        }
        wanted
    }

    /// The matches that need a segment which is not `stored`. An earlier rescue may have archived and deleted it.
    pub fn with_gaps(&self, stored: &[PieceName]) -> Vec<MatchId> {
        let stored = BTreeSet::from_iter(stored.iter().filter_map(|it| it.segment));
        let listed = self.matches.iter().map(|it| &it.0);
        let gapped = listed.filter(|it| it.segments.iter().any(|it| !stored.contains(it)));
        gapped.map(|it| it.status.id).collect()
    }

    /// Has a match begin with turns that the archive has. Call it before any piece is added.
    pub fn resume(&mut self, archived: Replay) {
        let id = archived.header().match_id;
        if let Some((listed, replay)) = self.matches.iter_mut().find(|it| it.0.status.id == id)
            && archived.turn_count() < listed.turns
        {
            *replay = archived;
        }
    }

    pub fn add(&mut self, piece: &Piece) {
        for (id, turns) in &piece.blocks {
            // A segment that the list does not name may be of a history that backups have undone.
            let is_its_own = |listed: &Listed| {
                listed.status.id == *id
                    && piece.name.segment.is_some_and(|it| listed.segments.contains(&it))
            };
            if let Some((listed, replay)) = self.matches.iter_mut().find(|it| is_its_own(&it.0)) {
                extend(replay, turns, listed.turns);
            }
        }
        let own = BTreeMap::from_iter(self.matches.iter().map(|it| (it.0.status.id, &it.0)));
        let is_of_its_history = |older: &&Listed| {
            own.get(&older.status.id).is_some_and(|it| it.segments.starts_with(&older.segments))
        };
        for older in piece.list.iter().filter(is_of_its_history) {
            let tails = self.older_tails.entry(older.status.id).or_default();
            tails.push((older.turns, older.tail.clone()));
        }
    }

    /// Each match's last status and its replay. One that had ended has no replay unless that is whole.
    pub fn finish(mut self) -> impl Iterator<Item = (MatchStatus, Option<Replay>)> {
        self.matches.into_iter().map(move |(listed, mut replay)| {
            extend(&mut replay, &listed.tail, listed.turns);
            let mut older_tails = self.older_tails.remove(&listed.status.id).unwrap_or_default();
            older_tails.sort_by_key(|it| it.0);
            for (turns, tail) in older_tails {
                extend(&mut replay, &tail, turns.min(listed.turns));
            }
            let has_ended = listed.ending() == Ending::Result;
            let (mut status, turns) = (listed.status, replay.turn_count());
            let is_whole = turns == listed.turns;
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

/// A replay takes only the next turn of its hash chain, so none that it has, and none that follows a gap.
fn extend(replay: &mut Replay, framed: &[u8], turns_max: TurnNumber) {
    for turn in frame::each(framed).map_while(Result::ok) {
        if replay.turn_count() < turns_max {
            replay.push(turn).ok();
        }
    }
}

/// What rescues have put in the feed about one group.
pub struct Announcements {
    cell: CellId,
    group: GroupId,
    batches: u64,
    /// The best ending of each match, and whether that came with its turns.
    endings: BTreeMap<MatchId, (Ending, bool)>,
}

impl Announcements {
    pub fn new(cell: CellId, group: GroupId) -> Announcements {
        Announcements { cell, group, batches: 0, endings: BTreeMap::new() }
    }

    /// The batch to [note](Self::note) next if the store has it, and otherwise to write.
    pub fn next(&self) -> Rescued {
        Rescued::Group(self.cell, self.group, self.batches)
    }

    pub fn note(&mut self, batch: &Batch) {
        self.batches += 1;
        for event in batch.events.iter().chain(&batch.cut_offs) {
            if let FeedEvent::Result { status } | FeedEvent::CutOff { status } = event {
                let new = (Ending::of(status), !status.turns_lost);
                self.endings.entry(status.id).and_modify(|it| *it = new.max(*it)).or_insert(new);
            }
        }
    }

    pub fn ending_of(&self, id: MatchId) -> Option<Ending> {
        self.endings.get(&id).map(|it| it.0)
    }

    /// Whether the copy can have nothing of this match that the archive lacks.
    pub fn covers(&self, listed: &Listed) -> bool {
        self.endings.get(&listed.status.id).is_some_and(|&it| it >= (listed.ending(), true))
    }

    /// The batches that announce whichever of these statuses are news. They are to be stored in order.
    pub fn add(&mut self, heir: CellId, mut statuses: Vec<MatchStatus>) -> Vec<(Name, Batch)> {
        statuses.retain(|it| Some(Ending::of(it)) > self.ending_of(it.id));
        let (mut parts, mut room) = (Vec::<Vec<MatchStatus>>::new(), 0);
        for status in statuses {
            let bytes = crate::archiver::status_json(&status).len();
            if bytes > room {
                parts.push(Vec::new());
                room = BATCH_BYTES_MAX;
            }
            room = room.saturating_sub(bytes);
            parts.last_mut().expect("there is one by now").push(status);
        }
        let batch = |part| {
            let (name, batch) = (self.next().batch_name(heir), self.next().batch(heir, part));
            self.note(&batch);
            (name, batch)
        };
        parts.into_iter().map(batch).collect()
    }
}

/// What a rescue has to announce.
#[derive(Clone, Copy, Debug)]
pub enum Rescued {
    /// The batches of a group are numbered from 0.
    Group(CellId, GroupId, u64),
    /// The whole cell comes last. Its event stands for the matches that were in no list.
    Cell(CellId),
}

impl Rescued {
    /// The name of its batch, for the cell `heir`. That is the only batch of its stream.
    pub fn batch_name(self, heir: CellId) -> Name {
        let (cell, group) = match self {
            Rescued::Group(cell, group, 0) => (cell, group.0.to_vec()),
            Rescued::Group(cell, group, nth) => (cell, [&group.0[..], &nth.to_be_bytes()].concat()),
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
