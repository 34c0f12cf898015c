//! Whether it is safe to take one more host away from a cell, or a whole zone if it has three or more, and if
//! not, why not.
//!
//! The verdict fails closed. Each request asks every member for a new report, and each check
//! looks in those reports for evidence that its part is sound. Evidence that is missing is a
//! problem like any other, so a host that is silent, or has not yet looked at its own disk, is
//! never taken to be well. `journal/health.md` has the reasoning.

mod damage;
mod groups;
mod keys;
mod nodes;
pub(crate) mod places;
mod play;
mod problem;
mod storage;
#[cfg(test)]
mod tests;
mod zones;

pub use play::play;
pub use problem::{Problem, ProblemName, texts_and_names};

use crate::evidence::Evidence;

/// Problems are shown in this order.
const CHECKS: &[fn(&Evidence) -> Vec<Problem>] = &[
    nodes::nobody_clashes,
    nodes::all_are_ready,
    nodes::hosts_hear_each_other,
    nodes::hosts_are_enrolled,
    groups::cell_is_founded,
    nodes::cell_is_listed,
    nodes::certificates_are_valid,
    nodes::clocks_agree,
    keys::all_are_read,
    keys::all_are_the_same,
    damage::nothing_is_lost,
    groups::none_waits_for_a_host,
    groups::all_make_progress,
    groups::all_have_three_current_replicas,
    groups::replicas_are_on_different_machines,
    groups::leaders_last,
    places::cell_has_a_third_machine,
    places::seats_fit_without_any_host,
    places::rooms_fit_without_any_host,
    zones::any_zone_can_go,
    storage::segments_are_sound,
    storage::archive_has_its_copies,
];

impl Evidence {
    /// Runs every check. The list is empty only if it is safe to take one more host away.
    pub fn problems(&self) -> Vec<Problem> {
        CHECKS.iter().flat_map(|check| check(self)).collect()
    }
}
