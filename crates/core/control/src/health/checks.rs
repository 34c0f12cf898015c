//! The list of all checks.

use crate::health::evidence::Evidence;
use crate::health::problem::Problem;
use crate::health::{
    archiving, crowding, damage, groups, keys, nodes, places, records, storage, zones,
};

/// Problems are shown in this order.
const CHECKS: &[fn(&Evidence) -> Vec<Problem>] = &[
    nodes::nobody_clashes,
    nodes::all_are_ready,
    nodes::hosts_hear_each_other,
    nodes::hosts_can_call_each_other,
    nodes::hosts_are_admitted,
    groups::cell_is_founded,
    nodes::cell_is_listed,
    nodes::certificates_are_valid,
    nodes::clocks_agree,
    keys::all_are_read,
    keys::all_are_the_same,
    keys::store_has_the_same,
    records::disks_are_vouched_for,
    damage::nothing_is_lost,
    groups::none_waits_for_a_host,
    groups::all_make_progress,
    groups::all_have_three_current_replicas,
    groups::replicas_are_on_different_machines,
    groups::leaders_last,
    places::cell_has_a_third_machine,
    places::seats_fit_without_any_host,
    places::rooms_fit_without_any_host,
    crowding::players_have_returned,
    zones::any_zone_can_go,
    storage::segments_are_sound,
    storage::archive_is_in_order,
    archiving::no_result_is_overdue,
    archiving::ended_matches_leave_room,
];

impl Evidence {
    /// Runs every check. The list is empty only if it is safe to take one more host away.
    pub fn problems(&self) -> Vec<Problem> {
        let problems = Vec::from_iter(CHECKS.iter().flat_map(|check| check(self)));
        // A doubt ends by itself once all else is well, so it would only distract from another problem.
        if problems.is_empty() { nodes::none_doubts_its_disk(self) } else { problems }
    }
}
