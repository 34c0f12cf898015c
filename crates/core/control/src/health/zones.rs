//! The checks that a cell whose hosts are in three zones or more can lose any one of those.

use crate::health::evidence::Evidence;
use crate::health::places;
use crate::health::problem::{Problem, ProblemName};
use ironfield_core_host::Health;
use ironfield_core_membership::zones;
use ironfield_protocol::NodeInfo;
use std::collections::BTreeSet;

/// The zones whose loss the cell should survive. One that is being emptied on purpose no longer counts.
pub fn survivable(evidence: &Evidence) -> BTreeSet<&str> {
    let is_given_up = |node: &NodeInfo| {
        let mut views = evidence.cores().flat_map(|(_, core)| &core.hosts);
        views.any(|host| host.id == node.id && host.health == Health::GivenUp)
    };
    let nodes = evidence.reports.iter().map(|it| &it.status.info);
    zones::survivable(nodes.filter(|node| !is_given_up(node)))
}

pub fn any_zone_can_go(evidence: &Evidence) -> Vec<Problem> {
    let (groups, mut problems) = (evidence.voters(), Vec::new());
    for zone in survivable(evidence) {
        let goes = |node: &NodeInfo| zones::of(node) == Some(zone);
        let nodes = evidence.reports.iter().map(|it| &it.status.info);
        let inside = BTreeSet::from_iter(nodes.filter(|node| goes(node)).map(|node| node.id));
        let shares = groups.iter().map(|it| it.iter().filter(|id| inside.contains(id)));
        let crowded = shares.map(Iterator::count).filter(|&count| count > 1).count() as u64;
        let shortages = [
            (
                ProblemName::ReplicasTogether,
                "Groups with two replicas in",
                Some(crowded).filter(|&count| count > 0),
                "One moves once a host in another zone is well and has room",
            ),
            (
                ProblemName::NoRoomForSeats,
                "Seats that would find no place without",
                places::lacking_without(evidence, goes),
                "Add a host or a gateway in another",
            ),
            (
                ProblemName::NoRoomForReplicas,
                "Replicas of rooms that would find no place without",
                places::replicas_lacking_without(evidence, goes),
                "Add a host in another, or raise `rooms_max`",
            ),
        ];
        problems.extend(shortages.into_iter().filter_map(|(name, what, count, advice)| {
            Some(name.says(format!("{what} zone {zone:?}: {}. {advice}.", count?)))
        }));
    }
    problems
}
