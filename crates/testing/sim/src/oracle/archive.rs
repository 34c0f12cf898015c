//! Checks that no match is released before the archive has it safely: P18 (nothing saved is lost).
//!
//! It goes by the writes that reached the store, and not by what a host believes.

use super::Oracle;
use bytes::Bytes;
use ironfield_core_archive::{Batch, Content, Head, Name};
use ironfield_core_host::Host;
use ironfield_protocol::api::FeedEvent;
use ironfield_protocol::{MatchId, MatchResult, TurnNumber};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Replay,
    Status,
    /// The match's result or cut-off, in any batch of the results feed.
    Event,
}

/// A match as it has ended, or with the number of turns at which it was cut off.
type Version = (MatchId, Option<TurnNumber>);

/// The parts of each match that have been stored, and the batches that are taken.
#[derive(Default)]
pub struct Archived {
    stored: BTreeSet<(Version, Part)>,
    batches: BTreeMap<Name, Bytes>,
    /// The matches that are in a batch of which a host besides its writer has heard.
    heard_of: BTreeSet<MatchId>,
    results: BTreeMap<MatchId, Option<MatchResult>>,
    without_replay: BTreeSet<MatchId>,
    pub snapshots: BTreeMap<Name, Bytes>,
}

impl Archived {
    pub fn agreement(&self, id: MatchId) -> Option<ironfield_protocol::Agreement> {
        self.results.get(&id)?.as_ref()?.agreement
    }

    pub fn is_snapshot_safe(&self, name: Name) -> bool {
        self.snapshots.contains_key(&name)
    }
}

impl Oracle {
    pub fn on_archive_write(&mut self, name: Name, content: &Content<Bytes>) {
        let (Content::File(bytes) | Content::Json(bytes)) = content;
        let (part, versions) = match name {
            Name::Replay(id) | Name::Prefix(id, _) => (Part::Replay, vec![(id, name.turns_kept())]),
            Name::Status(id) | Name::CutOffStatus(id, _) => {
                (Part::Status, vec![(id, name.turns_kept())])
            }
            Name::Snapshot(..) => {
                self.archived.snapshots.entry(name).or_insert(bytes.clone());
                return;
            }
            Name::Attachment(..) => return,
            Name::Fork(..) => unreachable!("only the HTTP API writes these"),
            Name::Batch { .. } | Name::InheritedBatch { .. } => {
                (Part::Event, self.events_in(name, bytes))
            }
        };
        for version @ (id, kept) in versions {
            self.archived.stored.insert((version, part));
            let Some(room) = self.room_of(id) else { continue };
            let has_replay = !self.archived.without_replay.contains(&id);
            if part == Part::Replay && has_replay {
                self.on_replay(room, bytes, kept);
            }
            let is_safe = |part| self.archived.stored.contains(&(version, part));
            let is_fetchable = is_safe(Part::Replay) && is_safe(Part::Status);
            if is_fetchable && is_safe(Part::Event) {
                let model = &mut self.models[room];
                model.is_archived |= kept.is_none() || !has_replay;
                model.kept = model.kept.max(kept.filter(|_| has_replay));
            }
            let early = || format!("the feed tells of match {room} before its replay is safe");
            self.expect("feed", part != Part::Event || is_fetchable, early);
        }
    }

    /// Returns the results and cut-offs in this batch, and checks that its name is not reused.
    /// A reader's cursor moves past a batch, so another batch under the same name would be missed.
    fn events_in(&mut self, name: Name, json: &Bytes) -> Vec<Version> {
        let is_same = self.archived.batches.entry(name).or_insert_with(|| json.clone()) == json;
        self.expect("feed", is_same, || format!("{name:?} was written with two contents"));
        let batch: Batch = serde_json::from_slice(json).expect("a batch is JSON");
        let version = |event| match event {
            FeedEvent::Result { status } => {
                let first = self.archived.results.entry(status.id).or_insert(status.result.clone());
                let is_the_one = *first == status.result && status.cut_off.is_none();
                self.expect("result", is_the_one, || {
                    format!("match {} has two results", status.id)
                });
                Some((status.id, None))
            }
            FeedEvent::CutOff { status } => {
                let cut_off = status.cut_off.expect("the event says where the match was cut off");
                self.room_of(status.id).into_iter().for_each(|it| self.on_cut_off(it, &cut_off));
                Some((status.id, Some(cut_off.turns)))
            }
            FeedEvent::Sealed { group, .. } => {
                let is_true = self.causes.given_up.contains(&group);
                self.expect("feed", is_true, || format!("nobody has sealed group {group}"));
                None
            }
            FeedEvent::Divergence { .. } => None,
        };
        batch
            .events
            .into_iter()
            .chain(batch.cut_offs)
            .chain(batch.seals)
            .filter_map(version)
            .collect()
    }

    /// Checks that a match is archived without its replay only on an operator's command.
    pub fn on_turns_given_up(&mut self, id: MatchId) {
        self.archived.without_replay.insert(id);
        let is_accepted = self.causes.given_up.contains(&id.group());
        self.expect("P18", is_accepted, || "a match was given up though nobody accepted a loss");
    }

    pub fn on_head_heard(&mut self, stream: u64, head: Head) {
        let [first, last] = [0, head.newest].map(|number| Name::Batch { stream, number });
        let batches = self.archived.batches.range(first..=last);
        for (name, json) in Vec::from_iter(batches.map(|(&name, json)| (name, json.clone()))) {
            let versions = self.events_in(name, &json);
            self.archived.heard_of.extend(versions.into_iter().map(|(id, _)| id));
        }
    }

    /// Only a host that has heard of a stream's last batch would miss it.
    pub fn check_is_heard_of(&mut self, id: MatchId) {
        let is_heard_of = self.archived.heard_of.contains(&id);
        self.expect("feed", is_heard_of, || format!("only its writer knows of {id}'s result"));
    }

    /// Checks what an archiver tells its host's core about a match.
    pub fn on_archive_verdict(&mut self, id: MatchId, is_safe: bool) {
        tracing::debug!(%id, is_safe, "an archive job has finished");
        self.tally.add("archive jobs failed", u64::from(!is_safe));
        if let Some(room) =
            self.room_of(id).filter(|&room| is_safe && !self.models[room].is_stored())
        {
            self.fail("P18", format!("match {room} was called safe before it was stored"));
        }
    }

    /// Checks that the host's core has released only matches that are safe in the archive.
    pub(super) fn check_releases(&mut self, host: &Host) {
        let is_lost = |id| host.has_released(id);
        let lost = self
            .models
            .iter()
            .position(|model| !model.is_stored() && model.id.is_some_and(is_lost));
        if let Some(room) = lost {
            self.fail("P18", format!("match {room} was released before it was safe"));
        }
    }

    pub fn read_snapshot(&mut self, id: MatchId, turn: TurnNumber) -> Option<Bytes> {
        self.tally.add("snapshots read from the archive", 1);
        self.archived.snapshots.get(&Name::of_snapshot(id, turn)).cloned()
    }

    pub fn is_archived(&self, id: MatchId) -> bool {
        self.room_of(id).is_some_and(|room| self.models[room].is_stored())
    }

    pub(super) fn room_of(&self, id: MatchId) -> Option<usize> {
        self.models.iter().position(|model| model.id == Some(id))
    }
}
