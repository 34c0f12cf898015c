//! The formats that this process speaks and uses, shared by its threads.

use ironfield_protocol::format::{Format, Unreadable};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// Hellos and gossip carry the cell's format, so every node learns when it changes.
pub struct Versions {
    newest: Format,
    in_use: AtomicU8,
    unreadable: OnceLock<Unreadable>,
}

impl Versions {
    pub(crate) fn new(newest: Format) -> Versions {
        Versions { newest, in_use: Format::FLOOR.0.into(), unreadable: OnceLock::new() }
    }

    /// The newest format that this node speaks.
    pub fn newest(&self) -> Format {
        self.newest
    }

    /// The format that the cell is known to use. A node of the cell must speak at least this.
    pub fn in_use(&self) -> Format {
        Format(self.in_use.load(Relaxed))
    }

    /// The format to name to a node whose own is not known, and which stops if it lacks that one. This build may have
    /// been started by mistake in a cell from before the floor, which must run on. So the floor is not named.
    pub fn for_a_stranger(&self) -> Format {
        Some(self.in_use()).filter(|&it| it > Format::FLOOR).unwrap_or(Format::FIRST)
    }

    /// Notes that the cell uses `format`, and halts if this node does not speak it.
    pub fn advance_to(&self, format: Format) {
        match self.newest.can_read(format.max(Format::FIRST)) {
            Ok(()) => drop(self.in_use.fetch_max(format.0, Relaxed)),
            Err(why) => self.halt(why.in_reading("the traffic of this node's cell")),
        }
    }

    /// Tells the process to stop, because one of its threads has met something that it cannot read.
    pub fn halt(&self, unreadable: Unreadable) {
        self.unreadable.get_or_init(|| unreadable);
    }

    /// What made the process halt, if anything has.
    pub fn halted(&self) -> Option<&Unreadable> {
        self.unreadable.get()
    }
}
