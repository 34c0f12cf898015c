//! Fault injection: switches with which a test makes one process lose its network, its disk or its
//! power, without the privileges to do so for real. They are all off unless the process was started
//! with a control socket.
//!
//! Without the feature `fault-switches` there is no control socket, and every switch is off at
//! compile time, so the optimiser removes the code that acts a fault out.

#[cfg(feature = "fault-switches")]
mod control;

#[cfg(all(unix, feature = "fault-switches"))]
pub use control::send;

use crate::lock;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// How long each sync takes under `slow_disk`.
pub const SLOW_SYNC: Duration = Duration::from_millis(500);

const IS_COMPILED_IN: bool = cfg!(feature = "fault-switches");

const ISOLATE: u32 = 1;
const ISOLATE_PEERS: u32 = 1 << 1;
const ONE_WAY: u32 = 1 << 2;
const SLOW_DISK: u32 = 1 << 3;
const DISK_FULL: u32 = 1 << 4;
const ARCHIVE_DOWN: u32 = 1 << 5;
const POWER_LOSS: u32 = 1 << 6;
const UNCHECKED_DRAINS: u32 = 1 << 7;

/// The most closed sockets that are held open to hide their closing from the other end. Beyond this
/// many, the oldest is really closed.
const PARKED_MAX: usize = 8192;

/// Who is at the other end of a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// Players, spectators and callers of the HTTP API.
    Client,
    /// Other servers, the registry and the archive.
    Peer,
    /// An edge and the host in the same process. No network fault separates them.
    Local,
}

type Hook = Box<dyn Fn() + Send>;

/// A handle on one process's fault switches.
#[derive(Clone, Default)]
pub struct Faults(Arc<Shared>);

#[derive(Default)]
struct Shared {
    listening: bool,
    switches: AtomicU32,
    version: AtomicU64,
    on_change: Mutex<Vec<Hook>>,
    on_power_loss: Mutex<Vec<Hook>>,
    parked: Mutex<std::collections::VecDeque<(Traffic, mio::net::TcpStream)>>,
}

impl std::fmt::Debug for Faults {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Faults({:#b})", self.0.switches.load(SeqCst))
    }
}

impl Faults {
    pub fn none() -> Faults {
        Faults::default()
    }

    /// Whether there is a control socket. If there is none, no code needs to prepare for a
    /// simulated power cut.
    pub fn is_listening(&self) -> bool {
        IS_COMPILED_IN && self.0.listening
    }

    fn any(&self, switches: u32) -> bool {
        IS_COMPILED_IN && self.0.switches.load(SeqCst) & switches != 0
    }

    pub fn can_receive(&self, traffic: Traffic) -> bool {
        !self.any(match traffic {
            Traffic::Client => POWER_LOSS | ISOLATE,
            Traffic::Peer => POWER_LOSS | ISOLATE | ISOLATE_PEERS,
            Traffic::Local => POWER_LOSS,
        })
    }

    pub fn can_send(&self, traffic: Traffic) -> bool {
        self.can_receive(traffic) && (traffic == Traffic::Local || !self.any(ONE_WAY))
    }

    pub fn slow_disk(&self) -> bool {
        self.any(SLOW_DISK)
    }

    pub fn disk_full(&self) -> bool {
        self.any(DISK_FULL)
    }

    pub fn archive_down(&self) -> bool {
        self.any(ARCHIVE_DOWN)
    }

    /// Whether the node drains though its cell needs it, as it does for the moment between a SIGTERM and its exit.
    pub fn unchecked_drains(&self) -> bool {
        self.any(UNCHECKED_DRAINS)
    }

    pub fn powered_off(&self) -> bool {
        self.any(POWER_LOSS)
    }

    /// Blocks this thread for ever if the power has been cut.
    pub fn freeze_if_powered_off(&self) {
        while self.powered_off() {
            std::thread::park();
        }
    }

    /// Has `hook` run at a power cut, after every socket has gone silent and before the command is
    /// answered.
    pub fn on_power_loss(&self, hook: impl Fn() + Send + 'static) {
        lock(&self.0.on_power_loss).push(Box::new(hook));
    }

    /// Has `hook` run after every command.
    pub fn on_change(&self, hook: impl Fn() + Send + 'static) {
        lock(&self.0.on_change).push(Box::new(hook));
    }

    /// A number that rises with every command. A stream that a fault no longer cuts gets no new
    /// event, so a driver must try all its streams again when this changes.
    pub fn version(&self) -> u64 {
        self.0.version.load(SeqCst)
    }

    /// Closes `socket` once the network is no longer cut, so that the other end does not notice
    /// sooner.
    pub(crate) fn close_quietly(&self, traffic: Traffic, socket: mio::net::TcpStream) {
        if self.can_send(traffic) {
            return;
        }
        let mut parked = lock(&self.0.parked);
        if parked.len() == PARKED_MAX {
            parked.pop_front();
        }
        parked.push_back((traffic, socket));
    }
}
