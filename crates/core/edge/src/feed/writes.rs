//! The writes of one fan-out, which the driver gets as one task.

use crate::{ConnId, SeatWrite, Settings};
use ironfield_protocol::Time;

/// A task takes no more seats once its writes add up to this much, so that it is short even if the
/// turns are long.
const TASK_BYTES: usize = 128 * 1024;

/// The writes of one [`Task::WriteEach`].
#[derive(Default)]
pub struct FanOut {
    pub(super) writes: Vec<SeatWrite>,
    pub(super) bytes: usize,
    /// Whether the advice has changed since the present room's last turn.
    pub(super) has_advice: bool,
    /// The players that need a write of their own, and its deadline.
    pub(super) apart: Vec<(ConnId, Time)>,
}

impl FanOut {
    pub(super) fn is_full(&self, settings: &Settings) -> bool {
        self.writes.len() >= settings.seats_per_task || self.bytes >= TASK_BYTES
    }
}
