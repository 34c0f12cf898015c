//! The effects that are waiting for the driver. All frames for one peer or edge are gathered into
//! one effect, so that they leave in one write.

use crate::api::call::{CallId, Refusal, Reply};
use crate::ids::EdgeId;
use crate::interface::{Effect, Job, PeerChannel};
use crate::wire::{GroupMessage, PeerMessage, Sender};
use ironfield_protocol::format::{Format, Unreadable};
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{GroupId, NodeId, frame};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};

/// The queue that [`Host::poll`](crate::Host::poll) empties.
#[derive(Default)]
pub struct Outbox {
    /// The format that the cell uses, in which messages to other hosts are encoded.
    pub format: Format,
    /// Who this host is, which every frame to another host says.
    pub sender: Sender,
    peers: BTreeMap<(PeerChannel, NodeId), Vec<u8>>,
    edges: BTreeMap<EdgeId, Vec<u8>>,
    others: VecDeque<Effect>,
    /// The format of each open upstream connection from an edge.
    pub edge_formats: BTreeMap<EdgeId, Format>,
    halted: Option<Unreadable>,
}

/// Frames for edges that are made apart from the outbox, and [appended](Outbox::append) to it later.
#[derive(Default)]
pub struct EdgeFrames(FxHashMap<EdgeId, (Format, Vec<u8>)>);

impl EdgeFrames {
    /// Adds a message, in the format that `outbox` has for the edge.
    pub fn put(&mut self, to: EdgeId, message: &ToEdge, outbox: &Outbox) {
        let (format, frames) =
            self.0.entry(to).or_insert_with(|| (outbox.edge_format(to), new_buffer()));
        format.scope(|| frame::put(frames, message));
    }
}

/// It has room for a cohort's turns. To grow that far would take a dozen copies, each into cold memory.
fn new_buffer() -> Vec<u8> {
    Vec::with_capacity(16 << 10)
}

impl Outbox {
    /// Queues a message for another host, on the channel that suits its size.
    pub fn peer(&mut self, to: NodeId, message: &PeerMessage) {
        let channel = match message {
            PeerMessage::Segment(..)
            | PeerMessage::DamagedSegment(..)
            | PeerMessage::Tombstones(_)
            | PeerMessage::Timelines(..)
            | PeerMessage::SealedKeys(..)
            | PeerMessage::Group(_, GroupMessage::LogCopy { .. } | GroupMessage::Remains { .. }) => {
                PeerChannel::Bulk
            }
            _ => PeerChannel::Live,
        };
        let frames = self.peers.entry((channel, to)).or_insert_with(new_buffer);
        frame::put_with(frames, |out| self.format.put_tagged(out, &(self.sender, message)));
    }

    pub fn is_empty(&self) -> bool {
        self.peers.is_empty() && self.edges.is_empty() && self.others.is_empty()
    }

    /// Whether something is waiting to be sent to that host on the live channel.
    pub fn has_live_frames(&self, to: NodeId) -> bool {
        self.peers.contains_key(&(PeerChannel::Live, to))
    }

    /// Queues a message for another host's replica of `group`.
    pub fn group(&mut self, to: NodeId, group: GroupId, message: GroupMessage) {
        self.peer(to, &PeerMessage::Group(group, message));
    }

    /// The format in which messages to and from this edge are encoded.
    pub fn edge_format(&self, edge: EdgeId) -> Format {
        self.edge_formats.get(&edge).copied().unwrap_or(self.format)
    }

    /// Queues a message for an edge.
    pub fn edge(&mut self, to: EdgeId, message: &ToEdge) {
        self.edge_format(to)
            .scope(|| frame::put(self.edges.entry(to).or_insert_with(new_buffer), message));
    }

    pub fn append(&mut self, frames: EdgeFrames) {
        for (to, (_, frames)) in frames.0 {
            self.edges.entry(to).and_modify(|it| it.extend_from_slice(&frames)).or_insert(frames);
        }
    }

    pub fn job(&mut self, job: Job) {
        self.push(Effect::Job(job));
    }

    pub fn reply(&mut self, call: CallId, reply: Result<Reply, Refusal>) {
        self.push(Effect::Reply(call, reply));
    }

    pub fn push(&mut self, effect: Effect) {
        self.others.push_back(effect);
    }

    /// Stops the host. Nothing more comes out of it, not even what is already waiting here.
    pub fn halt(&mut self, unreadable: Unreadable) {
        self.halted.get_or_insert(unreadable);
    }

    pub fn halted(&self) -> Option<&Unreadable> {
        self.halted.as_ref()
    }

    /// Takes the next effect. Frames for edges go first, because players are waiting for the turns
    /// in them.
    pub fn pop(&mut self) -> Option<Effect> {
        if self.halted.is_some() {
            return None;
        }
        if let Some((to, frames)) = self.edges.pop_first() {
            return Some(Effect::ToEdge { to, frames });
        }
        if let Some(((channel, to), frames)) = self.peers.pop_first() {
            return Some(Effect::ToPeer { to, channel, frames });
        }
        self.others.pop_front()
    }
}
