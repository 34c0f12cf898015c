//! The edges that may be dialled: whose turn it is, how long each is left alone, and which refuse us.

use ironfield_protocol::{EdgeAddress, NodeId, Time};
use std::ops::Range;
use std::time::Duration;

pub(crate) const EDGES_MAX: usize = 16;
const BACKOFF_MIN: Duration = Duration::from_millis(50);
const BACKOFF_MAX: Duration = Duration::from_millis(750);
/// How long an edge that says it is overloaded is left alone.
const OVERLOADED_MS: Range<u64> = 500..1500;
/// After one edge rejects the ticket, the others have this long to accept it before the client
/// fails. A single edge may have a wrong clock or an old key.
const REJECTION_GRACE: Duration = Duration::from_millis(10_000);

/// An edge that may be dialled, with its retry state.
struct Candidate {
    address: EdgeAddress,
    not_before: Time,
    backoff: Duration,
    /// Whether this edge has rejected the client for a reason that retrying will not fix.
    rejected: bool,
}

#[derive(Default)]
pub(crate) struct Edges {
    list: Vec<Candidate>,
    /// Where the rotation goes on.
    next: usize,
    first_rejection: Option<Time>,
    /// Whether any backoff may be above the least. With this, a turn need not read the list.
    backed_off: bool,
}

impl Edges {
    /// Puts `edges` ahead of those already known, and clears every backoff and rejection.
    pub fn prefer(&mut self, mut edges: Vec<EdgeAddress>) {
        for known in self.list.drain(..) {
            if edges.iter().all(|edge| edge.node != known.address.node) {
                edges.push(known.address);
            }
        }
        let fresh = |address| Candidate {
            address,
            not_before: Time::ZERO,
            backoff: BACKOFF_MIN,
            rejected: false,
        };
        self.list = edges.into_iter().take(EDGES_MAX).map(fresh).collect();
        (self.next, self.first_rejection) = (0, None);
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    /// When the first edge that `is_free` may be dialled.
    pub(super) fn ready_at(&self, is_free: impl Fn(NodeId) -> bool) -> Time {
        let free = self.list.iter().filter(|edge| is_free(edge.address.node));
        free.map(|edge| edge.not_before).min().unwrap_or(Time::NEVER)
    }

    /// The place of the next edge in the rotation that is ready and free. Those that are `down` come last.
    pub(super) fn choose(
        &self,
        now: Time,
        is_free: impl Fn(NodeId) -> bool,
        down: &[NodeId],
    ) -> Option<usize> {
        let (count, node) = (self.list.len(), |at: usize| self.list[at].address.node);
        let rotation = (0..count).map(|step| (self.next + step) % count);
        let ready = rotation.filter(|&at| now >= self.list[at].not_before && is_free(node(at)));
        ready.min_by_key(|&at| down.contains(&node(at)))
    }

    /// Moves the rotation past that edge. Returns its address, and whether it has failed often.
    pub(super) fn take_turn(&mut self, at: usize) -> (EdgeAddress, bool) {
        self.next = at + 1;
        (self.list[at].address.clone(), self.list[at].backoff == BACKOFF_MAX)
    }

    pub(super) fn welcomed(&mut self, node: NodeId) {
        self.next = self.place(node).map_or(self.next, |at| at + 1);
        self.list.iter_mut().for_each(|edge| edge.rejected = false);
        self.first_rejection = None;
    }

    /// Backs off from an edge whose connection has failed. The wait counts from when that was dialled.
    pub(super) fn failed(&mut self, node: NodeId, dialed: Time, rng: &mut fastrand::Rng) {
        let Some(edge) = self.find(node) else { return };
        edge.not_before = dialed + edge.backoff * rng.u32(50..=100) / 100;
        edge.backoff = BACKOFF_MAX.min(edge.backoff * 2);
        self.backed_off = true;
    }

    pub(super) fn reset_backoff(&mut self) {
        if std::mem::take(&mut self.backed_off) {
            self.list.iter_mut().for_each(|edge| edge.backoff = BACKOFF_MIN);
        }
    }

    pub(super) fn overloaded(&mut self, now: Time, node: NodeId, rng: &mut fastrand::Rng) {
        if let Some(edge) = self.find(node) {
            edge.not_before = now + Duration::from_millis(rng.u64(OVERLOADED_MS));
        }
    }

    /// Notes a rejection that retrying will not fix. Returns whether no other edge is worth waiting for.
    pub(super) fn rejected(&mut self, now: Time, node: NodeId, allowance: Duration) -> bool {
        self.list.iter_mut().for_each(|edge| edge.rejected |= edge.address.node == node);
        let since = *self.first_rejection.get_or_insert(now);
        self.list.iter().all(|edge| edge.rejected) || now >= since + REJECTION_GRACE + allowance
    }

    /// Makes `node` the next to be dialled, at once. Returns whether it is known.
    pub(super) fn return_to(&mut self, node: NodeId) -> bool {
        let Some(at) = self.place(node) else { return false };
        (self.next, self.list[at].not_before) = (at, Time::ZERO);
        true
    }

    pub(super) fn check(&self) {
        debug_assert!(self.next <= self.list.len() && self.list.len() <= EDGES_MAX);
        debug_assert!(self.first_rejection.is_some() || self.list.iter().all(|it| !it.rejected));
        debug_assert!(self.backed_off || self.list.iter().all(|it| it.backoff == BACKOFF_MIN));
    }

    fn place(&self, node: NodeId) -> Option<usize> {
        self.list.iter().position(|edge| edge.address.node == node)
    }

    fn find(&mut self, node: NodeId) -> Option<&mut Candidate> {
        self.place(node).map(|at| &mut self.list[at])
    }
}
