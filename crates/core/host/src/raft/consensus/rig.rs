//! One replica of a group of three, for tests that play its peers, its disk and its clock by hand.

use crate::context::Context;
use crate::group::state::State;
use crate::interface::{Config, Effect, FAILURE_TIMEOUT_MAX, Job, Member};
use crate::raft::consensus::Consensus;
use crate::raft::log::{Body, Checkpoint, Entry, HardState, Image, Log};
use crate::raft::members::Members;
use crate::raft::position::Position;
use crate::wire::{self, GroupMessage, Kind, PeerFrame, PeerMessage, RaftMessage};
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, GroupId, NodeId, Time, frame};
use std::time::Duration;

pub const GROUP: GroupId = GroupId([1; 6]);

pub fn at(term: u64, index: u64) -> Position {
    Position { term, index }
}

/// Empty entries of these terms, from index `first` on.
pub fn entries(first: u64, terms: &[u64]) -> Vec<Entry> {
    let entry = |(index, &term)| Entry { at: at(term, index), body: Body::Command(vec![].into()) };
    (first..).zip(terms).map(entry).collect()
}

/// Hosts 1 to 3, invited under no real incarnation.
pub fn members() -> Members {
    Members::initial([1, 2, 3].map(|host| (NodeId(host), Default::default())))
}

/// A log of hosts 1 to 3 with entries of these terms after `checkpoint`, none of them committed.
pub fn log(checkpoint: Position, terms: &[u64]) -> Log {
    let term = terms.last().copied().unwrap_or(checkpoint.term);
    let hard_state = HardState { term, vote: 0, commit: checkpoint.index };
    let entries = entries(checkpoint.index + 1, terms);
    let checkpoint = Checkpoint {
        tablets: Vec::new(),
        at: checkpoint,
        members: members(),
        lineage: Default::default(),
        key_group: false,
        segments: Default::default(),
        state: Format::FIRST.tagged(&State::default()).into(),
    };
    Log::from_image(Image { hard_state, checkpoint, entries }).unwrap()
}

pub fn message(kind: Kind, term: u64, at: Position) -> RaftMessage {
    let (commit, entries) = Default::default();
    RaftMessage { kind, term, at, commit, reject: None, handover: false, entries, caveats: None }
}

/// Host `me` of a cell of three, in which nobody is ever given up.
pub fn context(me: u32) -> Context {
    let config = Config::new(NodeId(me), CellId(0), 7);
    let (replace_after, failure_timeout) = (Duration::from_secs(3600), FAILURE_TIMEOUT_MAX);
    let config = Config { replace_after, failure_timeout, ..config };
    let mut cx = Context::new(config, Default::default(), Time::ZERO);
    cx.resume_identity(Default::default(), None);
    let member = |id| Member { id: NodeId(id), machine: id.to_string(), zone: String::new() };
    cx.cell.set_roster(Time::ZERO, [1, 2, 3].map(member).into());
    cx
}

pub struct Rig {
    pub consensus: Consensus,
    pub cx: Context,
    /// While this is set, nothing more is saved.
    pub disk_is_stalled: bool,
    pub jobs: Vec<Job>,
    /// The hosts that it has asked whether it is still a member.
    pub strays: Vec<u32>,
    sent: Vec<(u32, RaftMessage)>,
    written: u64,
}

impl Rig {
    /// Makes host `me` a follower, with entries of these terms from index 2 on.
    pub fn follower(me: u32, terms: &[u64]) -> Rig {
        let mut cx = context(me);
        let consensus = Consensus::new(GROUP, log(Position::BOOTSTRAP, terms), &mut cx);
        let (jobs, strays, sent) = Default::default();
        let mut rig = Rig { consensus, cx, disk_is_stalled: false, jobs, strays, sent, written: 0 };
        rig.settle();
        rig
    }

    /// Makes host 1 the leader, just elected in term 2. Both followers have saved its first entry,
    /// at index 2.
    pub fn leader() -> Rig {
        let mut rig = Rig::follower(1, &[]);
        rig.consensus.campaign(&mut rig.cx);
        rig.hear(2, message(Kind::PreVote, 2, at(0, 0)));
        rig.hear(2, message(Kind::Vote, 2, at(0, 0)));
        rig.hear(2, message(Kind::Appended, 2, at(0, 2)));
        rig.hear(3, message(Kind::Appended, 2, at(0, 2)));
        rig.wait_ms(1);
        assert!(rig.consensus.is_leader() && rig.consensus.committed() == 2);
        rig.sent.clear();
        rig
    }

    pub fn hear(&mut self, from: u32, message: RaftMessage) {
        self.consensus.step(NodeId(from), message, &mut self.cx);
        self.settle();
    }

    pub fn wait_ms(&mut self, ms: u64) {
        for _ in 0..ms {
            self.cx.now += Duration::from_millis(1);
            self.consensus.tick(&mut self.cx);
            self.settle();
        }
    }

    /// How many milliseconds pass before it next sends a message of this kind, if under 10,000.
    pub fn ms_until(&mut self, kind: Kind) -> Option<u64> {
        self.sent.clear();
        (1..10_000).find(|_| {
            self.wait_ms(1);
            !self.take(kind).is_empty()
        })
    }

    /// The messages of this kind that it has sent since the last call, each with its receiver.
    pub fn take(&mut self, kind: Kind) -> Vec<(u32, RaftMessage)> {
        self.sent.extract_if(.., |(_, message)| message.kind == kind).collect()
    }

    fn record(&mut self, to: u32, frame: &[u8]) {
        match wire::decode::<PeerFrame>(frame).unwrap().1 {
            PeerMessage::Group(_, GroupMessage::Raft(message)) => self.sent.push((to, message)),
            PeerMessage::Group(_, GroupMessage::Stray(_)) => self.strays.push(to),
            _ => {}
        }
    }

    /// Carries out effects, and saves what it can, until nothing is left to do.
    pub fn settle(&mut self) {
        loop {
            self.consensus.flush(&mut self.cx);
            self.cx.wal.flush(self.cx.now, &mut self.cx.out);
            while let Some(effect) = self.cx.out.pop() {
                match effect {
                    Effect::Log { batch, .. } => self.written = batch,
                    Effect::Job(job) => self.jobs.push(job),
                    Effect::ToPeer { to, frames, .. } => {
                        frame::each(&frames).flatten().for_each(|frame| self.record(to.0, frame));
                    }
                    _ => {}
                }
            }
            if self.disk_is_stalled || self.cx.wal.is_logged(self.written) {
                return;
            }
            self.cx.wal.on_logged(self.cx.now, self.written, &mut Vec::new());
        }
    }
}
