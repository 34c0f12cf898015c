//! When the hosts remove a gateway that has died.
//!
//! A gateway holds nothing, and one that was only cut off makes itself a member again. So a mistake costs little.

use ironfield_core_membership::{Member, RunId, View};
use ironfield_protocol::{NodeId, NodeInfo, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// One process of a gateway.
pub type Gateway = (NodeId, RunId);

/// The gateways that have no connection with this host, and do not answer its calls.
pub fn silent(view: &View, is_suspected: impl Fn(&NodeInfo) -> bool) -> Vec<Gateway> {
    let is_silent =
        |it: &NodeInfo| it.peer_address.is_none() && !view.is_connected(it.id) && is_suspected(it);
    let silent = view.members().into_iter().filter(is_silent);
    silent.filter_map(|it| Some((it.id, view.entry(it.id)?.run))).collect()
}

/// Since when each gateway has been [`silent`] at every look.
#[derive(Default)]
pub struct Silences(BTreeMap<Gateway, Time>);

impl Silences {
    /// Takes those that are `silent` now, and returns those that have been for `patience`.
    pub fn overdue(&mut self, now: Time, silent: Vec<Gateway>, patience: Duration) -> Vec<Gateway> {
        self.0 = silent.into_iter().map(|it| (it, *self.0.get(&it).unwrap_or(&now))).collect();
        self.0.iter().filter(|(_, since)| now - **since >= patience).map(|(&it, _)| it).collect()
    }
}

/// Whether most of the cell's `hosts` have given their `lists` of members, and none finds that gateway serving.
/// Otherwise this host may be the one that is cut off.
pub fn serves_no_host(gateway: NodeId, hosts: usize, lists: &[Vec<Member>]) -> bool {
    let serves = |it: &Member| it.info.id == gateway && it.status.serving;
    2 * lists.len() > hosts && !lists.iter().flatten().any(serves)
}

#[test]
fn a_silence_begins_again_after_an_answer_or_a_restart() {
    let (mut silences, patience) = (Silences::default(), Duration::from_secs(10));
    let mut is_overdue = |at_s, run: Option<u64>| {
        let silent = Vec::from_iter(run.map(|run| (NodeId(9), RunId(run))));
        !silences.overdue(Time::ZERO + Duration::from_secs(at_s), silent, patience).is_empty()
    };
    let looks = [(0, Some(1)), (9, None), (10, Some(1)), (20, Some(2)), (29, Some(2))];
    assert!(looks.into_iter().all(|(at_s, run)| !is_overdue(at_s, run)));
    assert!(is_overdue(30, Some(2)));
}
