//! Makes each change of the store, and checks at that moment that it destroys nothing that is still needed.
//!
//! It goes by what the store holds, and not by what any host believes. No cell here has a retention.

use crate::world::World;
use bytes::Bytes;
use futures_util::{FutureExt, TryStreamExt};
use ironfield_core_host::{Listed, Piece, PieceName};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{GroupId, MatchId, TurnNumber, frame};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutOptions, PutResult, Result};
use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone)]
pub enum Change {
    Put(Path, Bytes, PutOptions),
    Delete(Path),
}

/// How much of a match could be got from the store alone.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Saved {
    pub has_result: bool,
    pub turns: TurnNumber,
}

impl Saved {
    pub fn and(self, other: Saved) -> Saved {
        Saved {
            has_result: self.has_result || other.has_result,
            turns: self.turns.max(other.turns),
        }
    }
}

/// The most that a live copy has had of a match.
#[derive(Clone, Copy, Default)]
pub struct Copied {
    pub all: Saved,
    /// How many turns it has, by its lists.
    played: TurnNumber,
}

impl Copied {
    /// What must be left of it. A result is archived with all its turns or with none.
    pub fn due(self) -> Saved {
        let is_partial = self.all.has_result && self.all.turns < self.played;
        Saved { turns: if is_partial { 0 } else { self.all.turns }, ..self.all }
    }
}

#[derive(Default)]
pub struct Ledger {
    /// While this is so, the store must keep all that it had, and is not held to what old writes bring back.
    pub is_repeating: bool,
    /// Every change that has reached the store, in that order.
    pub sent: Vec<Change>,
    pub copied: BTreeMap<MatchId, Copied>,
    /// How often a copy had some turns only in a list that was not its newest.
    pub overtaken_lists: u32,
    /// Where the first write of each object is in `sent`.
    first_sent: BTreeMap<Path, usize>,
    /// Each piece as it was last written, so that it is decoded only once.
    pieces: BTreeMap<Path, Piece>,
}

impl Change {
    /// Only a write has an answer.
    pub fn make(&self, world: &World) -> Result<Option<PutResult>> {
        let objects = world.lock().objects.clone();
        let (Change::Put(path, ..) | Change::Delete(path)) = self;
        let before = at_once(async { objects.get(path).await?.bytes().await }).ok();
        let answer = match self {
            Change::Put(_, bytes, options) => {
                Some(at_once(objects.put_opts(path, bytes.clone().into(), options.clone()))?)
            }
            Change::Delete(_) => at_once(objects.delete(path)).map(|()| None)?,
        };
        world.note(format_args!("the store makes {self}"));
        let harm = world.ledger.lock().unwrap().judge(&objects, self, before).err();
        world.expect(harm.is_none(), || format!("{self} {}", harm.unwrap()));
        Ok(answer)
    }
}

impl fmt::Display for Change {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Change::Put(path, ..) => write!(out, "the write of {path}"),
            Change::Delete(path) => write!(out, "the deletion of {path}"),
        }
    }
}

impl Ledger {
    pub fn note_sent(&mut self, change: &Change) {
        if let Change::Put(path, ..) = change {
            self.first_sent.entry(path.clone()).or_insert(self.sent.len());
        }
        self.sent.push(change.clone());
    }

    /// Says what harm a change has just done to an object, which had these contents `before`.
    fn judge(
        &mut self,
        objects: &InMemory,
        change: &Change,
        before: Option<Bytes>,
    ) -> Result<(), String> {
        let (path, after) = match change {
            Change::Put(path, bytes, _) => (path, Some(bytes)),
            Change::Delete(path) => (path, None),
        };
        let (folder, name) = path.as_ref().rsplit_once('/').unwrap();
        let siblings = || list(objects, folder).into_iter();
        let is_later = |other: &Path| self.first_sent[other] > self.first_sent[path];
        let is_harmless = match Vec::from_iter(folder.split('/'))[..] {
            _ if before.as_ref() == after => true,
            ["live", cell, group] => {
                let (id, name) = (group.parse().unwrap(), PieceName::parse(name).unwrap());
                let piece = after.map(|file| Piece::decode(id, name, file).unwrap().unwrap());
                self.pieces.extend(piece.map(|it| (path.clone(), it)));
                return self.review_copy(objects, cell, id);
            }
            _ if before.is_none() => true,
            // The index can be made again. A token means something only to a host that is waiting for it.
            ["index", ..] | ["cells", _, "tokens"] => true,
            // The plain high-water mark is for older builds, and never counts for more than the latest version.
            ["witness", _, _] => after.is_some(),
            _ if after.is_some() => false,
            ["witness", _, _, _] => siblings().any(|it| is_later(&it)),
            ["cells", _, "hosts"] => {
                let host = format!("{folder}/{}.", name.split_once('.').unwrap().0);
                let is_removal = |it: &Path| it.extension() == Some("removed");
                let mut own = siblings().filter(|it| it.as_ref().starts_with(&host));
                !is_removal(path) && own.any(|it| is_later(&it) || is_removal(&it))
            }
            ["cells", _, "ids", _] => {
                let number = |it: &Path| it.filename().unwrap().parse::<u64>().unwrap();
                siblings().any(|it| number(&it) > number(path))
            }
            _ => false,
        };
        is_harmless.then_some(()).ok_or("destroys what nothing else records".into())
    }

    /// Whatever the group's copy has had must still be in it, or else in the archive.
    fn review_copy(
        &mut self,
        objects: &InMemory,
        cell: &str,
        group: GroupId,
    ) -> Result<(), String> {
        let copy = self.read_copy(&list(objects, &format!("live/{cell}/{group}")));
        for (&id, now) in copy.iter().filter(|_| !self.is_repeating) {
            let once = self.copied.entry(id).or_default();
            (once.all, once.played) = (once.all.and(now.all), once.played.max(now.played));
        }
        let archive = list(objects, &format!("replays/{cell}/{group}"));
        for (id, once) in self.copied.iter().filter(|it| it.0.group() == group) {
            let once = once.due();
            let left = archived(&archive, *id).into_iter().chain(copy.get(id).map(|it| it.all));
            let left = left.reduce(Saved::and);
            if left.is_none_or(|it| it.and(once) != it) {
                return Err(format!("leaves {left:?} of {id}, of which the store had {once:?}"));
            }
        }
        Ok(())
    }

    /// The matches of the newest list among these pieces, each with the most turns that any list has before a gap.
    fn read_copy(&mut self, paths: &[Path]) -> BTreeMap<MatchId, Copied> {
        let pieces = Vec::from_iter(paths.iter().map(|it| &self.pieces[it]));
        let segments =
            BTreeMap::from_iter(pieces.iter().filter_map(|it| Some((it.name.segment?, it))));
        let turns_by = |listed: &Listed| {
            let id = listed.status.id;
            let block = |at| Some(&segments.get(at)?.blocks.iter().find(|it| it.0 == id)?.1);
            let blocks = listed.segments.iter().map(block).chain([Some(&listed.tail)]);
            let turns: usize = blocks.map_while(|it| Some(frame::each(it?).count())).sum();
            listed.turns.min(turns as TurnNumber)
        };
        let mut copy = BTreeMap::new();
        for listed in pieces.iter().max_by_key(|it| it.name).map_or(&[][..], |it| &it.list) {
            let MatchStatus { id, room, cut_off, .. } = &listed.status;
            let entries = pieces.iter().flat_map(|it| &it.list).filter(|it| it.status.id == *id);
            let turns = entries.map(turns_by).max().unwrap().min(listed.turns);
            self.overtaken_lists += u32::from(turns > turns_by(listed));
            let all = Saved { has_result: room.phase.is_over() && cut_off.is_none(), turns };
            copy.insert(*id, Copied { all, played: listed.turns });
        }
        copy
    }
}

/// What these objects of the archive have of a match. A replay counts only beside its status.
fn archived(paths: &[Path], id: MatchId) -> Option<Saved> {
    let prefix = format!("{id}.");
    let names = paths.iter().filter(|it| !it.as_ref().contains("/forks/"));
    let suffixes = Vec::from_iter(names.filter_map(|it| it.filename()?.strip_prefix(&prefix)));
    let saved = |suffix: &&str| {
        if *suffix == "json" {
            let turns = if suffixes.contains(&"replay") { TurnNumber::MAX } else { 0 };
            return Some(Saved { has_result: true, turns });
        }
        let turns: TurnNumber = suffix.strip_suffix(".json")?.parse().ok()?;
        let has_turns = suffixes.contains(&&*format!("{turns}.cut"));
        Some(Saved { has_result: false, turns: if has_turns { turns } else { 0 } })
    };
    suffixes.iter().filter_map(saved).reduce(Saved::and)
}

fn list(objects: &InMemory, folder: &str) -> Vec<Path> {
    at_once(objects.list(Some(&folder.into())).map_ok(|it| it.location).try_collect()).unwrap()
}

/// The store in memory never waits.
fn at_once<T>(request: impl Future<Output = T>) -> T {
    request.now_or_never().unwrap()
}
