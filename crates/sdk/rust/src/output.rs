//! The queues of effects, notices and traces that wait for the session's owner to take them.

use crate::notice::Notice;
use crate::trace::Trace;
use ironfield_protocol::client::{Action, Aside, ClientMessage};
use ironfield_protocol::lean::{ActionReader, ClientEnd};
use ironfield_protocol::{EdgeAddress, StateHash, Time, frame};
use std::collections::VecDeque;

/// The most notices kept, which is more than a full backlog of inputs can cause at once.
const NOTICES_MAX: usize = 4096;

/// The most traces kept, which is more than a whole match that arrives at once. Only an owner that
/// never reads them reaches this.
const TRACES_MAX: usize = 1 << 20;

/// No message joins a write that is this long. An owner may send each as one WebSocket message, and an edge
/// hangs up on one of over 128 KiB.
const WRITE_BYTES_FULL: usize = 64 << 10;

/// Identifies one connection. A session never uses the same id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// Network I/O that a [`Session`](crate::Session) needs its owner to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Open a connection to an edge.
    Dial {
        /// The id by which the session will refer to the new connection.
        conn: ConnId,
        /// The edge's addresses, from which the owner picks a transport.
        edge: EdgeAddress,
    },
    /// Send bytes. This may follow `Dial` at once, so the owner must queue them until it connects.
    Send {
        /// The connection.
        conn: ConnId,
        /// The bytes to add to its stream. They are few enough for one WebSocket message.
        bytes: Vec<u8>,
    },
    /// Close a connection.
    Close {
        /// The connection.
        conn: ConnId,
    },
}

#[derive(Default)]
pub(crate) struct Output {
    pub effects: VecDeque<Effect>,
    pub notices: VecDeque<Notice>,
    /// When anything was last sent, other than on a standby.
    pub last_sent: Time,
    /// The last connection that the session itself has found wanting, and why.
    pub setback: Option<(ConnId, String)>,
    /// What the lean frames of the connection that carries the match rest on.
    pub lean: ClientEnd,
    conns_dialed: u64,
    tracing: bool,
    traces: VecDeque<(Time, Trace)>,
    /// How many traces precede that of a snapshot which the game has not loaded yet.
    unloaded_at: Option<usize>,
}

impl Output {
    #[cfg(feature = "test-hooks")]
    pub fn set_tracing(&mut self, tracing: bool) {
        self.tracing = tracing;
    }

    pub fn dial(&mut self, edge: EdgeAddress) -> ConnId {
        self.conns_dialed += 1;
        let conn = ConnId(self.conns_dialed);
        self.effects.push_back(Effect::Dial { conn, edge });
        conn
    }

    pub fn write(&mut self, now: Time, conn: ConnId, write: impl FnOnce(&mut Vec<u8>)) {
        self.last_sent = now;
        self.append(conn, write);
    }

    /// Whether more bytes for this connection would join a write that is waiting.
    pub fn is_sending_on(&self, conn: ConnId) -> bool {
        self.effects.iter().any(|it| matches!(it, Effect::Send { conn: its, .. } if *its == conn))
    }

    pub fn send_on_standby(&mut self, conn: ConnId, message: ClientMessage) {
        self.append(conn, |bytes| frame::put(bytes, &message));
    }

    pub fn copy_to_standby(&mut self, conn: ConnId, action: Action) {
        self.append(conn, |bytes| ActionReader::default().put(action, bytes));
    }

    /// Messages that are made together leave in one write.
    fn append(&mut self, conn: ConnId, write: impl FnOnce(&mut Vec<u8>)) {
        match self.effects.back_mut() {
            Some(Effect::Send { conn: last, bytes })
                if *last == conn && bytes.len() < WRITE_BYTES_FULL =>
            {
                write(bytes)
            }
            _ => {
                let mut bytes = Vec::with_capacity(96);
                write(&mut bytes);
                self.effects.push_back(Effect::Send { conn, bytes });
            }
        }
    }

    pub fn send(&mut self, now: Time, conn: ConnId, message: ClientMessage) {
        self.write(now, conn, |bytes| frame::put(bytes, &message));
    }

    /// Sends an action on the connection that carries the match.
    pub fn act(&mut self, now: Time, conn: ConnId, action: Action) {
        let mut lean = std::mem::take(&mut self.lean);
        self.write(now, conn, |bytes| lean.put(action, bytes));
        self.lean = lean;
    }

    pub fn send_aside(&mut self, now: Time, conn: ConnId, aside: Aside) {
        self.write(now, conn, |bytes| aside.put(bytes));
    }

    pub fn notify(&mut self, notice: Notice) {
        if self.notices.len() == NOTICES_MAX {
            self.notices.pop_front();
        }
        self.notices.push_back(notice);
    }

    pub fn trace(&mut self, now: Time, make: impl FnOnce() -> Trace) {
        if self.tracing && self.traces.len() < TRACES_MAX {
            self.traces.push_back((now, make()));
        }
    }

    /// Holds back the next trace, which is a snapshot's, and all later ones until `loaded` is
    /// called.
    pub fn await_load(&mut self) {
        self.unloaded_at = Some(self.traces.len());
    }

    pub fn loaded(&mut self, loaded: Option<StateHash>) {
        let held = self.unloaded_at.take().and_then(|at| self.traces.get_mut(at));
        if let Some((_, Trace::Snapshot { hash, .. })) = held {
            *hash = loaded;
        }
    }

    #[cfg(feature = "test-hooks")]
    pub fn holds_traces(&self) -> bool {
        self.unloaded_at.is_some()
    }

    #[cfg(feature = "test-hooks")]
    pub fn untaken_traces(&self) -> impl Iterator<Item = &Trace> {
        self.traces.iter().map(|(_, trace)| trace)
    }

    #[cfg(feature = "test-hooks")]
    pub fn next_trace(&mut self) -> Option<(Time, Trace)> {
        if let Some(before) = &mut self.unloaded_at {
            *before = before.checked_sub(1)?;
        }
        self.traces.pop_front()
    }
}
