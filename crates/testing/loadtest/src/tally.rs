//! What one shard saw. It knows nothing of faults: which players a fault hit is worked out later,
//! from these records, so faults that come from outside are judged just like our own.

use crate::clock::RunMs;
use crate::histogram::Histogram;
use crate::late_turns::LateTurns;
use crate::plan::MatchKey;
use anyhow::Context;
use ironfield_protocol::{GroupId, NodeId, Seat, TurnNumber};
use serde::{Deserialize, Serialize};
use std::path::Path;

/// Tallies are small, and a thousand of them have to cross a network.
const ZSTD_LEVEL: i32 = 12;
const VIOLATIONS_QUOTED_MAX: usize = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub populations: Vec<Counts>,
    pub clients: Vec<ClientLog>,
    /// The sampled matches that this shard created.
    pub rooms: Vec<(MatchKey, GroupId)>,
    pub bot_cpu_s: f64,
    /// Of the servers that this shard watched, if any.
    pub servers: ServerLog,
}

/// One population's sums.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub violations: Violations,
    /// Here and below, waits are in tenths of a millisecond.
    pub commands: Histogram,
    /// What honest players saw outside their `Episode`s.
    pub seconds: Vec<Second>,
    pub inputs_offered: u64,
    pub inputs_delivered: u64,
    pub inputs_refused: u64,
    pub joins: Histogram,
    pub joins_failed: u64,
    pub snapshot_ages: Histogram,
    /// The first wrong turn, and how many turns later the flag came.
    pub divergences: Vec<(MatchKey, TurnNumber, Option<u32>)>,
    pub replays_checked: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    pub count: u64,
    pub first: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// By when they were meant to be sent. Precise only near and above the period.
    pub commands: Histogram,
    /// The longest wait for a turn that began in this second and was no hitch.
    pub gap_max_ms: u32,
}

/// One bot, from joining to leaving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientLog {
    pub key: MatchKey,
    pub group: GroupId,
    pub seat: Option<Seat>,
    pub honest: bool,
    pub dropped: bool,
    /// While it was level with a running match, within the measured time.
    pub from_ms: RunMs,
    pub until_ms: RunMs,
    /// How many turns it got in how many milliseconds.
    pub pace: (u32, u32),
    /// Each edge that welcomed it.
    pub edges: Vec<(RunMs, NodeId)>,
    pub episodes: Vec<Episode>,
    pub late_turns: LateTurns,
    pub marks: Vec<Mark>,
}

/// A hitch (a disconnect, or a gap above one period + 150 ms) and the seconds after it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Episode {
    /// Each wait for a turn: when it began, and its length.
    pub hitches: Vec<(RunMs, u32)>,
    /// Each command: when it was meant to be sent, and its wait, in milliseconds as coarse as a `Second`'s.
    pub commands: Vec<(RunMs, u32)>,
}

/// Where a client stood after a turn. The link covers every byte of every turn up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub turn: TurnNumber,
    pub link: [u8; 3],
    /// `None` where the script allows the state to be wrong.
    pub state: Option<[u8; 2]>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerLog {
    /// The hosts that were watched.
    pub nodes: Vec<NodeId>,
    pub cpu_s: Option<f64>,
    pub rss_bytes: Option<u64>,
    pub disk_bytes: Option<u64>,
    pub fsync_p99_ms: Option<f64>,
    /// How busy the whole machine was, from 0 to 1.
    pub machine_busy: Option<f64>,
    /// When a host was seen to have won elections, and how many.
    pub elections: Vec<(RunMs, NodeId, u64)>,
    /// Each group when first seen, and at every change.
    pub groups: Vec<GroupSighting>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSighting {
    pub at_ms: RunMs,
    pub group: GroupId,
    pub term: u64,
    pub leader: NodeId,
    pub replicas: Vec<NodeId>,
}

impl Violations {
    pub fn note(&mut self, what: String) {
        self.add(&Violations { count: 1, first: vec![what] });
    }

    pub fn add(&mut self, other: &Violations) {
        self.count += other.count;
        let room = VIOLATIONS_QUOTED_MAX.saturating_sub(self.first.len());
        self.first.extend(other.first.iter().take(room).cloned());
    }
}

impl Counts {
    pub fn second(&mut self, at_ms: RunMs) -> &mut Second {
        let index = at_ms as usize / 1000;
        if self.seconds.len() <= index {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }

    pub fn add(&mut self, other: &Counts) {
        self.violations.add(&other.violations);
        self.commands.add(&other.commands);
        for (index, theirs) in (0..).zip(&other.seconds) {
            let ours = self.second(index * 1000);
            ours.commands.add(&theirs.commands);
            ours.gap_max_ms = ours.gap_max_ms.max(theirs.gap_max_ms);
        }
        self.inputs_offered += other.inputs_offered;
        self.inputs_delivered += other.inputs_delivered;
        self.inputs_refused += other.inputs_refused;
        self.joins.add(&other.joins);
        self.joins_failed += other.joins_failed;
        self.snapshot_ages.add(&other.snapshot_ages);
        self.divergences.extend_from_slice(&other.divergences);
        self.replays_checked += other.replays_checked;
    }
}

impl ClientLog {
    pub fn hitches(&self) -> impl Iterator<Item = (RunMs, u32)> {
        self.episodes.iter().flat_map(|episode| episode.hitches.iter().copied())
    }

    pub fn edge_at(&self, at_ms: RunMs) -> Option<NodeId> {
        self.edges.iter().rfind(|(since, _)| *since <= at_ms).map(|(_, node)| *node)
    }
}

impl Tally {
    pub fn new(populations: usize) -> Tally {
        Tally { populations: vec![Counts::default(); populations], ..Tally::default() }
    }

    /// Takes in what another thread of the same shard saw.
    pub fn absorb(&mut self, other: Tally) {
        self.populations.iter_mut().zip(&other.populations).for_each(|(ours, it)| ours.add(it));
        self.clients.extend(other.clients);
        self.rooms.extend(other.rooms);
    }
}

/// Whole or not at all, so that a machine that fails meanwhile leaves no half of a file.
pub fn write_packed(file: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let packed = zstd::encode_all(&postcard::to_stdvec(value)?[..], ZSTD_LEVEL)?;
    let draft = file.with_extension("draft");
    let written = std::fs::write(&draft, packed).and_then(|()| std::fs::rename(draft, file));
    written.with_context(|| format!("cannot write {}", file.display()))
}

pub fn read_packed<T: serde::de::DeserializeOwned>(file: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(postcard::from_bytes(&zstd::decode_all(std::fs::File::open(file)?)?)?);
    read().with_context(|| format!("cannot read {}", file.display()))
}
