//! Effects on their way out. All that one pass sends to one peer or edge leaves as one write.

use crate::wire::{GroupMessage, PeerMessage};
use crate::{CallId, EdgeId, Effect, Job, Lane, Refusal, Reply};
use ironfield_protocol::trunk::ToEdge;
use ironfield_protocol::{GroupId, NodeId, frame};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub struct Outbox {
    peers: BTreeMap<(Lane, NodeId), Vec<u8>>,
    edges: BTreeMap<EdgeId, Vec<u8>>,
    others: VecDeque<Effect>,
}

impl Outbox {
    pub fn peer(&mut self, to: NodeId, message: &PeerMessage) {
        let lane = match message {
            PeerMessage::Segment(..) | PeerMessage::Group(_, GroupMessage::Lend { .. }) => {
                Lane::Bulk
            }
            _ => Lane::Live,
        };
        frame::put(self.peers.entry((lane, to)).or_default(), message);
    }

    pub fn group(&mut self, to: NodeId, group: GroupId, message: GroupMessage) {
        self.peer(to, &PeerMessage::Group(group, message));
    }

    pub fn edge(&mut self, to: EdgeId, message: &ToEdge) {
        frame::put(self.edges.entry(to).or_default(), message);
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

    /// Saved turns go first: players are waiting for them.
    pub fn pop(&mut self) -> Option<Effect> {
        if let Some((to, frames)) = self.edges.pop_first() {
            return Some(Effect::ToEdge { to, frames });
        }
        if let Some(((lane, to), frames)) = self.peers.pop_first() {
            return Some(Effect::ToPeer { to, lane, frames });
        }
        self.others.pop_front()
    }
}
