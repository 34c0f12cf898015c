//! Everything that leaves a session waits here until its owner takes it.

use crate::{Notice, Trace};
use ironfield_protocol::client::{Action, ClientMessage};
use ironfield_protocol::{EdgeAddress, StateHash, Time, frame};
use std::collections::VecDeque;

/// More than a full backlog of inputs can cause at once.
const NOTICES_MAX: usize = 4096;

/// More than a whole log that arrives at once. Reached only if nobody reads the trace.
const TRACES_MAX: usize = 1 << 20;

/// Names one connection. A session never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// What a session asks of the network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Dial {
        conn: ConnId,
        edge: EdgeAddress,
    },
    /// It may follow `Dial` at once.
    Send {
        conn: ConnId,
        bytes: Vec<u8>,
    },
    Close {
        conn: ConnId,
    },
}

#[derive(Default)]
pub(crate) struct Outlet {
    pub effects: VecDeque<Effect>,
    pub notices: VecDeque<Notice>,
    /// When anything was last sent, other than on a standby.
    pub last_sent: Time,
    conns_dialed: u64,
    tracing: bool,
    traces: VecDeque<(Time, Trace)>,
    /// How many traces come before a snapshot's whose hash the game has yet to give.
    unloaded_at: Option<usize>,
}

impl Outlet {
    pub fn new(tracing: bool) -> Outlet {
        Outlet { tracing, ..Outlet::default() }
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

    pub fn send_on_standby(&mut self, conn: ConnId, message: ClientMessage) {
        self.append(conn, |bytes| frame::put(bytes, &message));
    }

    /// Messages that are made together leave in one write.
    fn append(&mut self, conn: ConnId, write: impl FnOnce(&mut Vec<u8>)) {
        match self.effects.back_mut() {
            Some(Effect::Send { conn: last, bytes }) if *last == conn => write(bytes),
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

    pub fn act(&mut self, now: Time, conn: ConnId, action: Action) {
        self.send(now, conn, ClientMessage::Act(action));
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

    /// Holds back the next trace, a snapshot's, and those after it, until `loaded`.
    pub fn await_load(&mut self) {
        self.unloaded_at = Some(self.traces.len());
    }

    pub fn loaded(&mut self, loaded: Option<StateHash>) {
        let held = self.unloaded_at.take().and_then(|at| self.traces.get_mut(at));
        if let Some((_, Trace::Snapshot { hash, .. })) = held {
            *hash = loaded;
        }
    }

    pub fn next_trace(&mut self) -> Option<(Time, Trace)> {
        if let Some(before) = &mut self.unloaded_at {
            *before = before.checked_sub(1)?;
        }
        self.traces.pop_front()
    }
}
