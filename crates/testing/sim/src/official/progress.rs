//! An official's remaining steps, and the orders that it has given.

use crate::roles::OfficialStep;
use ironfield_core_host::Order;
use ironfield_protocol::TurnNumber;
use std::collections::VecDeque;
use std::time::Duration;

pub struct Official {
    /// The steps that are left, each with the time to wait after the one before.
    pub(super) steps: VecDeque<(Duration, OfficialStep)>,
    pub(super) attempt: u32,
    pub(super) host: usize,
    /// The order that is being given, and before it those that were answered.
    pub(super) given: Vec<Order>,
    /// How many turns the last answer showed.
    pub(super) turns_seen: TurnNumber,
    /// How long the script has waited since the faults for a drop that could not yet have come.
    pub waited_for_a_drop: Duration,
}

impl Official {
    pub fn new(steps: &[(Duration, OfficialStep)]) -> Official {
        let (given, waited_for_a_drop) = Default::default();
        Official {
            steps: steps.iter().copied().collect(),
            attempt: 0,
            host: 0,
            given,
            turns_seen: 0,
            waited_for_a_drop,
        }
    }

    /// Drops the rest of the script, because its match has been cut off or lost.
    pub fn stand_down(&mut self) {
        self.steps.clear();
        self.attempt += 1;
    }

    pub fn is_done(&self) -> bool {
        self.steps.is_empty()
    }
}
