//! Checks that no match is released before the archive has it safely: P18 (nothing saved is lost).
//!
//! It goes by the writes that reached a folder or the bucket, and not by what a host believes.

use super::Oracle;
use bytes::Bytes;
use ironfield_core_archive::{Batch, Content, Name, Storage};
use ironfield_core_host::Host;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::FeedEvent;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Replay,
    Status,
    /// The match's result, in any batch of the results feed.
    Result,
}

/// The machines that have written each part of each match, and the batches that are taken.
#[derive(Default)]
pub struct Archived {
    holders: BTreeMap<(MatchId, Part), BTreeSet<usize>>,
    batches: BTreeMap<Name, Bytes>,
}

impl Archived {
    fn is_safe(&self, id: MatchId, part: Part, storage: Storage) -> bool {
        let machines = self.holders.get(&(id, part)).map_or(0, BTreeSet::len);
        machines >= if storage == Storage::Bucket { 1 } else { 2 }
    }
}

impl Oracle {
    pub fn on_archive_write(
        &mut self,
        machine: usize,
        name: Name,
        content: &Content<Bytes>,
        storage: Storage,
    ) {
        let (Content::File(bytes) | Content::Json(bytes)) = content;
        let (part, ids) = match name {
            Name::Replay(id) => (Part::Replay, vec![id]),
            Name::Status(id) => (Part::Status, vec![id]),
            Name::Prefix(..) | Name::CutOffStatus(..) => return,
            Name::Batch { .. } | Name::InheritedBatch { .. } => {
                (Part::Result, self.results_in(name, bytes))
            }
        };
        for id in ids {
            self.archived.holders.entry((id, part)).or_default().insert(machine);
            let Some(room) = self.room_of(id) else { continue };
            if part == Part::Replay {
                self.on_replay(room, bytes);
            }
            let is_safe = |part| self.archived.is_safe(id, part, storage);
            let is_fetchable = is_safe(Part::Replay) && is_safe(Part::Status);
            self.models[room].archived = is_fetchable && is_safe(Part::Result);
            let early = || format!("the feed has the result of match {room} before its replay");
            self.expect("feed", part != Part::Result || is_fetchable, early);
        }
    }

    /// Returns the matches whose results are in this batch, and checks that its name is not reused.
    /// A reader's cursor moves past a batch, so another batch under the same name would be missed.
    fn results_in(&mut self, name: Name, json: &Bytes) -> Vec<MatchId> {
        let is_same = self.archived.batches.entry(name).or_insert_with(|| json.clone()) == json;
        self.expect("feed", is_same, || format!("{name:?} was written with two contents"));
        let batch: Batch = serde_json::from_slice(json).expect("a batch is JSON");
        let result = |event| match event {
            FeedEvent::Result { status } => Some(status.id),
            FeedEvent::Divergence { .. } | FeedEvent::CutOff { .. } => None,
        };
        batch.events.into_iter().filter_map(result).collect()
    }

    /// Checks what an archiver tells its host's core about a match.
    pub fn on_archive_verdict(&mut self, id: MatchId, is_safe: bool) {
        self.tally.add("archive jobs failed", u64::from(!is_safe));
        if let Some(room) = self.room_of(id).filter(|&room| is_safe && !self.models[room].archived)
        {
            self.fail("P18", format!("match {room} was called safe with too few copies"));
        }
    }

    /// Checks that the host's core has released only matches that are safe in the archive.
    pub(super) fn check_releases(&mut self, host: &Host) {
        let is_lost = |id| host.has_released(id);
        let lost =
            self.models.iter().position(|model| !model.archived && model.id.is_some_and(is_lost));
        if let Some(room) = lost {
            self.fail("P18", format!("match {room} was released before it was safe"));
        }
    }

    pub fn is_archived(&self, id: MatchId) -> bool {
        self.room_of(id).is_some_and(|room| self.models[room].archived)
    }

    fn room_of(&self, id: MatchId) -> Option<usize> {
        self.models.iter().position(|model| model.id == Some(id))
    }
}
