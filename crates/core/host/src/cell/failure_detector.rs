//! Notices that another host has died, sooner than any one group could.
//!
//! A group's leader speaks about once a turn, so its followers need several turns to be sure that
//! it is gone. A host, however, leads many groups, and one stream of heartbeats can vouch for all
//! of them. Each host therefore sends something to every other several times in each *failure
//! timeout*. Any message will do, so a busy host sends few heartbeats or none.
//!
//! A host that has been silent for its timeout is *suspected*, and the groups that it leads hold
//! elections. A suspicion may be wrong, since a machine can stall and then go on. That costs an
//! election and never a turn: Raft is safe whenever elections are held, and nothing here is a
//! lease.
//!
//! The edges that have players are watched in the same way, gateways included. When all those of a
//! node are silent, the other edges push turns to its players' standbys.

use crate::cell::Cell;
use crate::feeds::Origin;
use crate::interface::FAILURE_TIMEOUT_MAX;
use crate::outbox::Outbox;
use crate::wire::PeerMessage;
use ironfield_protocol::upstream::EDGE_HEARTBEAT_INTERVAL;
use ironfield_protocol::{NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A host speaks this many times in each failure timeout. It can stall for the other three quarters
/// of the timeout without being suspected.
const HEARTBEATS_PER_TIMEOUT: u32 = 4;

pub struct FailureDetector {
    /// This host's own failure timeout.
    timeout: Duration,
    peers: BTreeMap<NodeId, Watched>,
    /// When each node's edges last sent a heartbeat. A node is forgotten once it is suspected.
    edges: BTreeMap<Origin, Time>,
    last_check: Time,
}

/// The nodes that have just become suspected, as hosts and as edges.
#[derive(Default)]
pub struct Suspects {
    pub hosts: Vec<NodeId>,
    /// Whether some host has just missed a heartbeat, and may be suspected next.
    pub is_any_host_late: bool,
    pub edges: Vec<Origin>,
}

struct Watched {
    last_heard: Time,
    last_sent: Time,
    /// The silence after which it is suspected. This is `None` until it has promised heartbeats.
    timeout: Option<Duration>,
    last_suspected: Option<Time>,
    is_suspected: bool,
    is_late: bool,
}

impl Watched {
    fn new(now: Time) -> Watched {
        let (timeout, last_suspected) = (None, None);
        Watched {
            last_heard: now,
            last_sent: now,
            timeout,
            last_suspected,
            is_suspected: false,
            is_late: false,
        }
    }

    fn has_missed_a_heartbeat(&self, now: Time) -> bool {
        self.timeout.is_some_and(|timeout| now - self.last_heard >= timeout / 2)
    }

    fn suspicion_due(&self) -> Time {
        let timeout = self.timeout.filter(|_| !self.is_suspected);
        timeout.map_or(Time::NEVER, |timeout| self.last_heard + timeout)
    }
}

impl FailureDetector {
    pub fn new(timeout: Duration, now: Time) -> FailureDetector {
        FailureDetector { timeout, peers: BTreeMap::new(), edges: BTreeMap::new(), last_check: now }
    }

    pub fn heartbeat_interval(&self) -> Duration {
        self.timeout / HEARTBEATS_PER_TIMEOUT
    }

    /// Takes the list of hosts, their timeouts and their round trips from the cell.
    pub fn follow(&mut self, cell: &Cell, now: Time) {
        self.peers.retain(|&host, _| cell.get(host).is_some());
        let longest = FAILURE_TIMEOUT_MAX.max(self.timeout);
        for host in cell.others() {
            // Hosts may be configured differently, as they are while the setting is being changed.
            // A slow link is given the time to resend a heartbeat once the next shows that it was lost.
            let theirs = cell.get(host).and_then(|peer| peer.status.failure_timeout);
            let theirs = theirs.map(|it| it.clamp(self.timeout, longest));
            let timeout =
                theirs.map(|it| it.max(2 * it / HEARTBEATS_PER_TIMEOUT + cell.round_trip(host)));
            self.peers.entry(host).or_insert(Watched::new(now)).timeout = timeout;
        }
    }

    pub fn on_message(&mut self, from: NodeId, now: Time) {
        if let Some(peer) = self.peers.get_mut(&from) {
            (peer.last_heard, peer.is_suspected) = (now, false);
        }
    }

    /// Returns whether those edges have been silent until now.
    pub fn on_edge_heartbeat(&mut self, origin: Origin, now: Time) -> bool {
        self.edges.insert(origin, now).is_none()
    }

    /// Whether those edges have missed at most one heartbeat.
    pub fn has_just_heard(&self, origin: Origin, now: Time) -> bool {
        self.edges.get(&origin).is_some_and(|&at| now - at <= 2 * EDGE_HEARTBEAT_INTERVAL)
    }

    fn edge_timeout(&self) -> Duration {
        self.timeout.max(EDGE_HEARTBEAT_INTERVAL * HEARTBEATS_PER_TIMEOUT)
    }

    /// Returns the nodes that have become suspected since the last call.
    pub fn check(&mut self, now: Time) -> Suspects {
        // This host wakes at least once in each interval, so it has not been running for the rest.
        // That time is not held against the others: their messages may be waiting to be read.
        let since_last_check = now - std::mem::replace(&mut self.last_check, now);
        let stalled_for = since_last_check.saturating_sub(self.heartbeat_interval());
        let (mut suspects, edge_timeout) = (Suspects::default(), self.edge_timeout());
        self.edges.retain(|&origin, last_heard| {
            *last_heard = now.min(*last_heard + stalled_for);
            let is_silent = now >= *last_heard + edge_timeout;
            suspects.edges.extend(is_silent.then_some(origin));
            !is_silent
        });
        for (&host, peer) in &mut self.peers {
            let was_overdue = now >= peer.suspicion_due();
            peer.last_heard = now.min(peer.last_heard + stalled_for);
            let was_late = peer.is_late;
            peer.is_late = peer.has_missed_a_heartbeat(now);
            suspects.is_any_host_late |= peer.is_late && !was_late;
            if now >= peer.suspicion_due() {
                (peer.is_suspected, peer.last_suspected) = (true, Some(now));
                suspects.hosts.push(host);
            } else if was_overdue {
                cov_mark::hit!(own_stall_not_held_against_a_peer);
            }
        }
        suspects
    }

    /// Call this last in each pass, so that it sees what is about to be sent anyway.
    pub fn send_heartbeats(&mut self, now: Time, out: &mut Outbox) {
        let interval = self.heartbeat_interval();
        for (_, peer) in self.peers.iter_mut().filter(|(host, _)| out.has_live_frames(**host)) {
            peer.last_sent = now;
        }
        if self.peers.values().any(|peer| now - peer.last_sent >= interval) {
            // Those that are due soon go too, so that one wake-up serves all of them.
            for (&host, peer) in &mut self.peers {
                if now - peer.last_sent >= interval / 2 {
                    peer.last_sent = now;
                    out.peer(host, &PeerMessage::Heartbeat);
                }
            }
        }
    }

    /// When `check` and `send_heartbeats` must next be called.
    pub fn deadline(&self) -> Time {
        let due =
            |peer: &Watched| peer.suspicion_due().min(peer.last_sent + self.heartbeat_interval());
        let edges = self.edges.values().map(|&last_heard| last_heard + self.edge_timeout());
        self.peers.values().map(due).chain(edges).min().unwrap_or(Time::NEVER)
    }

    /// Whether that host has been silent for half of its timeout, and so has missed a heartbeat.
    ///
    /// Two followers may have last heard their leader an interval apart. So when the first suspects
    /// it, the second may not do so yet, but this is already true there.
    pub fn has_missed_a_heartbeat(&self, host: NodeId, now: Time) -> bool {
        self.peers.get(&host).is_some_and(|peer| peer.has_missed_a_heartbeat(now))
    }

    pub fn is_on_time(&self, host: NodeId, now: Time) -> bool {
        !self.has_missed_a_heartbeat(host, now)
    }

    /// Whether that host is suspected now, or became suspected less than `span` ago.
    pub fn was_suspected_within(&self, host: NodeId, span: Duration, now: Time) -> bool {
        self.peers.get(&host).is_some_and(|peer| {
            peer.is_suspected || peer.last_suspected.is_some_and(|at| now - at < span)
        })
    }

    pub fn is_suspected(&self, host: NodeId) -> bool {
        self.peers.get(&host).is_some_and(|peer| peer.is_suspected)
    }
}
