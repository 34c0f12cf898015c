//! A tally holds everything that one shard measured.
//!
//! It says nothing of faults. The report works out later which players each fault hit, so faults
//! that a user injects are judged exactly like those that the load tester injects.

use crate::clock::RunMs;
use crate::command_waits::CommandWaits;
use crate::histogram::Histogram;
use crate::lag::Lag;
use crate::late_turns::LateTurns;
use crate::plan::MatchKey;
use anyhow::Context;
use ironfield_protocol::{GroupId, MatchId, NodeId, Seat, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;

/// The compression level of a tally's file. It is high because tallies are small and a thousand of
/// them may have to cross a network.
const ZSTD_LEVEL: i32 = 12;
const VIOLATIONS_QUOTED_MAX: usize = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub populations: Vec<Counts>,
    pub clients: Vec<ClientLog>,
    /// The sampled matches that this shard created.
    pub rooms: Vec<(MatchKey, GroupId)>,
    pub bot_cpu_s: f64,
    pub lag: Lag,
    /// The measurements of the servers that this shard monitored, if any.
    pub servers: ServerLog,
    pub keyed_creates: Vec<KeyedCreate>,
    /// The matches that this shard saw end.
    pub ended: BTreeSet<MatchId>,
    /// The results in the feed of this shard's cell, if this shard read it.
    pub feed: Option<BTreeSet<MatchId>>,
}

/// One create that had an idempotency key and named no cell.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct KeyedCreate {
    pub at_ms: RunMs,
    pub took_ms: u32,
    /// Whether its key had been given a match before.
    pub is_repeat: bool,
    pub was_retried: bool,
    pub has_failed: bool,
    /// Whether it was a repeat that got a different match.
    pub is_duplicate: bool,
}

/// The totals of one population of matches.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub violations: Violations,
    /// The latency of every command. The histograms of waits are all in tenths of a millisecond.
    pub commands: Histogram,
    /// What spectators saw in each second, and what honest players saw outside their disruptions.
    pub seconds: Vec<Second>,
    pub inputs_offered: u64,
    pub inputs_delivered: u64,
    pub inputs_refused: u64,
    /// Predicting players' commands wait for their turns on purpose, so they are not among `commands`.
    pub aimed_commands: Histogram,
    /// The time from a predicting player's key until the frame that shows it.
    pub keys: Histogram,
    pub inputs_on_target: u64,
    pub inputs_misplaced: u64,
    /// How many turns a shown world was ahead, in each frame.
    pub turns_ahead: Histogram,
    pub snapshot_ages: Histogram,
    /// For each planted divergence: its match, its first wrong turn, and how many turns later it
    /// was flagged.
    pub divergences: Vec<(MatchKey, TurnNumber, Option<u32>)>,
    pub replays_checked: u64,
    pub matches_refused: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    pub count: u64,
    pub first: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// The latencies of the commands that were intended to be sent in this second. They are precise
    /// only near and above the period.
    pub commands: Histogram,
    /// The longest wait for a turn that began in this second and was not a stall.
    pub gap_max_ms: u32,
    /// How long the spectators that asked in this second took to catch up, and how many never did.
    pub joins: Histogram,
    pub joins_failed: u64,
}

/// What one bot experienced, from joining to leaving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientLog {
    pub key: MatchKey,
    pub group: GroupId,
    pub seat: Option<Seat>,
    pub honest: bool,
    pub dropped: bool,
    /// Whether it was a player that could choose between edges, and was set to keep a standby.
    pub roams: bool,
    /// From this time until `until_ms`, within the measured time, the bot was caught up with a
    /// running match.
    pub from_ms: RunMs,
    pub until_ms: RunMs,
    /// How many turns it got in how many milliseconds.
    pub pace: (u32, u32),
    /// Each edge that accepted the bot, and when.
    pub edges: Vec<(RunMs, NodeId)>,
    pub disruptions: Vec<Disruption>,
    pub late_turns: LateTurns,
    /// When each late wait began, and the lowest byte of the turn that ended it.
    pub awaited: Vec<(RunMs, u8)>,
    pub commands: CommandWaits,
    pub fingerprints: Vec<Fingerprint>,
}

/// A stall and the seconds after it. A stall is a disconnect, or a wait for a turn of more than one
/// period plus 150 ms.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Disruption {
    /// When each stall began, and its length in milliseconds.
    pub stalls: Vec<(RunMs, u32)>,
    /// The second in which each command was intended to be sent, and its latency in milliseconds,
    /// rounded as in `Second`.
    pub commands: Vec<(RunMs, u32)>,
}

/// A few bytes of a turn's link and of the state's hash after that turn. The link covers every byte
/// of every turn so far, so clients with equal fingerprints received the same turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub turn: TurnNumber,
    pub link: [u8; 3],
    /// The state's hash, or `None` where the workload allows this client's state to be wrong.
    pub state: Option<[u8; 2]>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerLog {
    /// The hosts that were monitored.
    pub nodes: Vec<NodeId>,
    pub cpu_s: Option<f64>,
    pub rss_bytes: Option<u64>,
    pub disk_bytes: Option<u64>,
    pub fsync_p99_ms: Option<f64>,
    #[serde(default)]
    pub traffic: crate::traffic::Traffic,
    /// How busy the whole machine was, from 0 to 1.
    pub machine_busy: Option<f64>,
    /// When a host was seen to have won elections, and how many.
    pub elections: Vec<(RunMs, NodeId, u64)>,
    /// Each time that `health` passed.
    pub healthy_at: Vec<RunMs>,
    /// Each group as it was first seen, and after every change.
    pub groups: Vec<GroupObservation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupObservation {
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
            ours.joins.add(&theirs.joins);
            ours.joins_failed += theirs.joins_failed;
        }
        self.inputs_offered += other.inputs_offered;
        self.inputs_delivered += other.inputs_delivered;
        self.inputs_refused += other.inputs_refused;
        self.aimed_commands.add(&other.aimed_commands);
        self.keys.add(&other.keys);
        self.inputs_on_target += other.inputs_on_target;
        self.inputs_misplaced += other.inputs_misplaced;
        self.turns_ahead.add(&other.turns_ahead);
        self.snapshot_ages.add(&other.snapshot_ages);
        self.divergences.extend_from_slice(&other.divergences);
        self.replays_checked += other.replays_checked;
        self.matches_refused += other.matches_refused;
    }
}

impl ClientLog {
    pub fn stalls(&self) -> impl Iterator<Item = (RunMs, u32)> {
        self.disruptions.iter().flat_map(|disruption| disruption.stalls.iter().copied())
    }

    pub fn edge_at(&self, at_ms: RunMs) -> Option<NodeId> {
        self.edges.iter().rfind(|(since, _)| *since <= at_ms).map(|(_, node)| *node)
    }
}

impl Tally {
    pub fn new(populations: usize) -> Tally {
        Tally { populations: vec![Counts::default(); populations], ..Tally::default() }
    }

    /// Adds what another thread of the same shard measured.
    pub fn absorb(&mut self, other: Tally) {
        self.populations.iter_mut().zip(&other.populations).for_each(|(ours, it)| ours.add(it));
        self.clients.extend(other.clients);
        self.rooms.extend(other.rooms);
        self.keyed_creates.extend(other.keyed_creates);
        self.ended.extend(other.ended);
        self.lag.add(&other.lag);
    }
}

/// Writes `value` to a compressed file atomically, so that a machine that fails meanwhile leaves no
/// partial file.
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
