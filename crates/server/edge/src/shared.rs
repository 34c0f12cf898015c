//! What an edge thread shares with its handle.

use crate::telemetry;
use ironfield_core_edge::Stats;
use ironfield_protocol::{CellId, EdgeAddress};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

pub(crate) enum Command {
    Drain(Vec<EdgeAddress>),
    Stop,
}

/// What one thread shares with the handle.
#[derive(Default)]
pub(crate) struct Shared {
    pub(crate) command: Mutex<Option<Command>>,
    pub(crate) stats: Mutex<Stats>,
    pub(crate) foreign_cells: Mutex<Vec<CellId>>,
    longest_slice_us: AtomicU64,
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Shared {
    pub fn take_command(&self) -> Option<Command> {
        lock(&self.command).take()
    }

    pub fn note_slice(&self, took: Duration) {
        self.longest_slice_us.fetch_max(took.as_micros() as u64, Ordering::Relaxed);
    }

    pub fn report(&self, stats: Stats, foreign_cells: Vec<CellId>) {
        let before = std::mem::replace(&mut *lock(&self.stats), stats);
        let longest_slice = Duration::from_micros(self.longest_slice_us.swap(0, Ordering::Relaxed));
        telemetry::publish(before, stats, longest_slice);
        *lock(&self.foreign_cells) = foreign_cells;
    }
}
