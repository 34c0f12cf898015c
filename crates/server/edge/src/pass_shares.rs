//! Holds each pass to its share of a node: one view and one standby, whichever threads they reach.
//!
//! The newest connection wins, as it does within one thread. Refusing it instead would lock out a
//! client whose last connection died unnoticed.

use ironfield_core_edge::{ConnId, PassUse};
use ironfield_server_net::{Share, Shares};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Mutex, PoisonError};

/// The table that all threads of a node use. A share says which connection has it now.
pub type NodeShares = Shares<PassUse, Mutex<Option<Holder>>>;

/// A connection, and the way to tell its thread that it has been displaced.
pub struct Holder {
    tenancy: Tenancy,
    thread: Sender<Tenancy>,
}

/// One connection's hold on a share. The serial tells it from a later one with the same `ConnId`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Tenancy {
    pub conn: ConnId,
    serial: u64,
}

/// What a connection keeps for as long as it makes a use of its pass.
pub struct Held {
    pub pass_use: PassUse,
    pub tenancy: Tenancy,
    _share: Share<PassUse, Mutex<Option<Holder>>>,
}

/// One thread's end of the table.
pub struct PassShares {
    node: NodeShares,
    mailbox: Sender<Tenancy>,
    displaced: Receiver<Tenancy>,
    next_serial: u64,
}

impl PassShares {
    pub fn new(node: NodeShares) -> PassShares {
        let (mailbox, displaced) = mpsc::channel();
        PassShares { node, mailbox, displaced, next_serial: 0 }
    }

    /// Gives a share to `conn`, and tells the thread of the connection that had it.
    pub fn take_over(&mut self, pass_use: PassUse, conn: ConnId) -> Held {
        self.next_serial += 1;
        let (share, tenancy) = (self.node.of(pass_use), Tenancy { conn, serial: self.next_serial });
        let holder = Holder { tenancy, thread: self.mailbox.clone() };
        if let Some(older) = share.lock().unwrap_or_else(PoisonError::into_inner).replace(holder) {
            older.thread.send(older.tenancy).ok();
        }
        Held { pass_use, tenancy, _share: share }
    }

    /// The next tenancy of this thread that a newer one has replaced. It may have ended already.
    pub fn next_displaced(&self) -> Option<Tenancy> {
        self.displaced.try_recv().ok()
    }
}
