//! Which nodes have been answering this one, and what they last said about themselves.
//!
//! This only guides which node to try first and where to send clients. Nothing that is saved
//! depends on it, so being out of date costs time and no more.

use crate::snapshots::Snapshots;
use crate::{Load, Status, lock};
use ironfield_protocol::{NodeId, NodeInfo};
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::Instant;

/// How long an address is suspected after a call to it has failed, unless another succeeds.
const SUSPECT_FOR: Duration = Duration::from_secs(10);

/// How long such an address is tried after the others. A request has time for only a few dead hosts, so
/// the next must not begin with the same ones, however much later it comes.
const TRIED_LAST_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

/// For this long after an answer, the network will not hold up a first packet to the same place.
const PATH_WARM_FOR: Duration = Duration::from_secs(15);

/// A running host that has not called for this long cannot reach this node's API.
/// It is longer than the interval between gossip messages.
const CALLS_WITHIN: Duration = Duration::from_secs(8);

/// The outcomes of this node's latest calls to other nodes.
#[derive(Default)]
pub struct Liveness {
    /// The key is an API's URL, because nodes of other cells are known only by that.
    failed_at: Snapshots<HashMap<String, Instant>>,
    /// Those that are no longer suspected because they have called, but have answered no call since one failed.
    one_way: Mutex<HashSet<String>>,
    /// When each last answered that it could not do what was asked, as a host does that is cut off from its cell.
    fell_short_at: Mutex<HashMap<String, Instant>>,
    /// When each last answered, and its quickest answer since the path became warm.
    answers: Mutex<HashMap<String, (Instant, Duration)>>,
    statuses: Snapshots<HashMap<NodeId, Heard>>,
    /// Since when each has been seen to run, and has not called this node's advertised address.
    calls_awaited_since: Mutex<HashMap<NodeId, Instant>>,
}

#[derive(Clone, Default)]
struct Heard {
    status: Status,
    load: Option<Arc<Load>>,
    /// The gateways that it said serve, if it is a host and has answered this gateway's last message.
    serving_gateways: Vec<NodeId>,
    /// When the node's own latest gossip message arrived.
    gossip_at: Option<Instant>,
}

impl Liveness {
    /// Records whether a call to the API at `url` got an answer.
    pub fn on_call(&self, url: &str, answered: bool) {
        if answered {
            self.clear_failure(url);
            lock(&self.one_way).remove(url);
        } else {
            self.failed_at.change(|failed_at| {
                failed_at.retain(|_, at| at.elapsed() < TRIED_LAST_FOR);
                failed_at.insert(url.into(), Instant::now());
            });
        }
    }

    /// Returns whether the latest call to `url` had failed.
    fn clear_failure(&self, url: &str) -> bool {
        self.failed_at.read().contains_key(url)
            && self.failed_at.change(|it| it.remove(url).is_some())
    }

    /// Has `url` tried after the other hosts that answer, until they have fallen short too.
    pub fn on_fell_short(&self, url: &str) {
        let mut fell_short_at = lock(&self.fell_short_at);
        fell_short_at.retain(|_, at| at.elapsed() < TRIED_LAST_FOR);
        fell_short_at.insert(url.into(), Instant::now());
    }

    /// Whether the latest call to `url` failed, and was recent.
    pub fn suspects_url(&self, url: &str) -> bool {
        self.failed_at.read().get(url).is_some_and(|at| at.elapsed() < SUSPECT_FOR)
    }

    pub fn on_answer_after(&self, url: &str, took: Duration) {
        let mut answers = lock(&self.answers);
        match answers.get_mut(url).filter(|(at, _)| at.elapsed() < PATH_WARM_FOR) {
            Some(known) => *known = (Instant::now(), took.min(known.1)),
            None => {
                answers.retain(|_, (at, _)| at.elapsed() < PATH_WARM_FOR);
                answers.insert(url.into(), (Instant::now(), took));
            }
        }
    }

    /// An upper bound on the round trip to one cell's `urls`, if any of them has just answered.
    pub fn round_trip(&self, urls: &[String]) -> Option<Duration> {
        let answers = lock(&self.answers);
        let known = urls.iter().filter_map(|url| answers.get(url));
        known.filter(|(at, _)| at.elapsed() < PATH_WARM_FOR).map(|&(_, took)| took).min()
    }

    /// Whether the latest call to each of `urls` failed, however long ago.
    pub fn have_all_failed(&self, urls: &[String]) -> bool {
        let failed_at = self.failed_at.read();
        !urls.is_empty() && urls.iter().all(|url| failed_at.contains_key(url))
    }

    /// Moves the URLs whose latest call failed to the end, and the latest to fail to the very end.
    pub fn put_failed_last(&self, urls: &mut [String]) {
        let (failed_at, fell_short_at) = (self.failed_at.read(), lock(&self.fell_short_at));
        urls.sort_by_key(|url| (failed_at.get(url).copied(), fell_short_at.get(url).copied()));
    }

    /// Like [`Liveness::suspects_url`], for a node's advertised API.
    pub fn suspects(&self, node: &NodeInfo) -> bool {
        node.api.as_deref().is_none_or(|url| self.suspects_url(url))
    }

    /// Whether this node's latest call to `node` failed, even if `node` has since called this one.
    pub fn cannot_call(&self, node: &NodeInfo) -> bool {
        self.suspects(node) || node.api.iter().any(|url| lock(&self.one_way).contains(url))
    }

    /// What `node` last said, except that a suspected node is not serving.
    pub(crate) fn status(&self, node: &NodeInfo) -> Status {
        let said = self.statuses.read().get(&node.id).map(|heard| heard.status).unwrap_or_default();
        Status { serving: said.serving && !self.suspects(node), ..said }
    }

    pub(crate) fn on_hearsay(&self, host: NodeId, serving_gateways: Vec<NodeId>) {
        self.statuses.change(|it| it.entry(host).or_default().serving_gateways = serving_gateways);
    }

    /// The status of another gateway, which serves if any of `hosts` says so.
    pub(crate) fn hearsay(&self, hosts: &[NodeInfo], gateway: NodeId) -> Status {
        let statuses = self.statuses.read();
        let mut heard = hosts.iter().filter_map(|host| statuses.get(&host.id));
        Status {
            serving: heard.any(|it| it.serving_gateways.contains(&gateway)),
            ..Status::default()
        }
    }

    pub(crate) fn load(&self, node: NodeId) -> Option<Arc<Load>> {
        self.statuses.read().get(&node)?.load.clone()
    }

    /// Whether a failure to reach `node` is worth a line in the log, because it is a new one.
    pub(crate) fn is_first_failure(&self, node: NodeId) -> bool {
        self.statuses.read().get(&node).is_none_or(|heard| heard.status.serving)
    }

    pub(crate) fn on_gossip(&self, from: &NodeInfo, status: Status, load: Option<Load>) {
        self.statuses.change(|statuses| {
            let heard = statuses.entry(from.id).or_default();
            (heard.status, heard.load) = (status, load.map(Arc::new));
            heard.gossip_at = Some(Instant::now());
        });
        let cleared = from.api.clone().filter(|url| self.clear_failure(url));
        lock(&self.one_way).extend(cleared);
    }

    /// Records that `from` has reached this node at its advertised address.
    pub(crate) fn on_called(&self, from: NodeId) {
        lock(&self.calls_awaited_since).remove(&from);
    }

    /// Whether most of the `running` hosts have not called for too long. `others` are the rest, from
    /// which no call is expected. It must be asked regularly.
    pub(crate) fn lacks_calls(&self, running: &[NodeId], others: &[NodeId]) -> bool {
        others.iter().for_each(|&host| self.on_called(host));
        let mut since = lock(&self.calls_awaited_since);
        let is_overdue = |host: &&NodeId| {
            since.entry(**host).or_insert_with(Instant::now).elapsed() > CALLS_WITHIN
        };
        2 * running.iter().filter(is_overdue).count() > running.len()
    }

    /// Records the reply to a gossip message that was sent at `sent_at`, or `None` if there was
    /// none.
    ///
    /// A reply and the peer's own message travel on different connections, so an older reply can
    /// arrive after a newer message. The peer's own message is believed then. If it is in fact the
    /// older one, no harm is done, because the peer sends another whenever its status changes.
    pub(crate) fn on_reply(
        &self,
        from: NodeId,
        sent_at: Instant,
        reply: Option<(Status, Option<Load>)>,
    ) {
        self.statuses.change(|statuses| {
            let heard = statuses.entry(from).or_default();
            if heard.gossip_at.is_some_and(|at| at >= sent_at) {
                return;
            }
            let (status, load) = reply.unwrap_or_else(|| {
                let idle =
                    heard.load.as_ref().map(|it| Load { limits: it.limits, ..Load::default() });
                (Status { serving: false, ..heard.status }, idle)
            });
            (heard.status, heard.load) = (status, load.map(Arc::new));
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_that_failed_are_tried_last_even_when_they_are_no_longer_suspected() {
        let liveness = Liveness::default();
        liveness.failed_at.change(|it| it.insert("b".into(), Instant::now() - SUSPECT_FOR));
        liveness.on_call("a", false);
        let mut urls = ["a", "b", "c", "d"].map(String::from);
        liveness.put_failed_last(&mut urls);
        assert_eq!(urls, ["c", "d", "b", "a"]);
    }

    #[test]
    fn a_peers_gossip_does_not_show_that_it_can_be_called() {
        let peer = NodeInfo { id: NodeId(2), api: Some("b".into()), ..NodeInfo::default() };
        let liveness = Liveness::default();
        liveness.on_call("b", false);
        liveness.on_gossip(&peer, Status::default(), None);
        assert!(liveness.cannot_call(&peer) && !liveness.suspects(&peer));
        liveness.on_call("b", true);
        assert!(!liveness.cannot_call(&peer));
    }

    #[test]
    fn a_reply_that_was_overtaken_by_gossip_does_not_undo_it() {
        let peer = NodeInfo { id: NodeId(2), api: Some("http://b".into()), ..NodeInfo::default() };
        let (starting, serving) =
            (Status::default(), Status { serving: true, ..Status::default() });
        for late_reply in [Some((starting, None)), None] {
            let (liveness, sent_at) = (Liveness::default(), Instant::now());
            liveness.on_gossip(&peer, serving, None);
            liveness.on_reply(peer.id, sent_at, late_reply.clone());
            assert!(liveness.status(&peer).serving);
            liveness.on_reply(peer.id, Instant::now() + Duration::from_secs(1), late_reply);
            assert!(!liveness.status(&peer).serving);
        }
    }
}
