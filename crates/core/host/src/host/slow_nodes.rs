//! A host's part in [shunning](crate::cell::shunning): it reports its beats and its accusations, and acts on verdicts.

use crate::api::call::Health;
use crate::cell::shunning::{Hosts, Thread};
use crate::feeds::Origin;
use crate::host::state::Host;
use crate::ids::EdgeId;
use crate::wire::PeerMessage;
use ironfield_protocol::Time;
use ironfield_protocol::beat::Beats;
use ironfield_protocol::format::Needs;
use ironfield_protocol::upstream::ToEdge;

impl Host {
    /// Says that the driver has nothing to do before `until`, so that only a later wake-up makes a beat late.
    pub fn sleep(&mut self, now: Time, until: Time) {
        self.cx.beats.sleep(now, until);
    }

    pub(super) fn on_edge_beats(&mut self, edge: EdgeId, beats: Beats, player_turns: u64) {
        // Only a review forgets old reports, and an earlier format has none.
        if let Some(Origin::Node(node)) = self.cx.feeds.origin_of(edge)
            && Needs::<4>::met_by(self.cx.formats.in_use).is_some()
        {
            self.cx.cell.shunning.on_beats(self.cx.now, node, Thread::Edge(edge), beats);
            self.balancing.players.on_report(self.cx.now, edge, node, player_turns);
        }
    }

    /// Reviews who is slow, if there is news or it `is_due`.
    pub(super) fn judge_slow_nodes(&mut self, is_due: bool) {
        let (now, cx) = (self.cx.now, &mut self.cx);
        let is_report_due = cx.beats.take_news() || is_due;
        let needs = Needs::met_by(cx.formats.in_use);
        let Some(needs) = needs.filter(|_| is_report_due || cx.cell.shunning.has_news) else {
            return;
        };
        let beats = cx.beats.latest();
        let healths = cx.cell.hosts().map(|(host, _)| (host, cx.cell.health(now, host)));
        let hosts = healths.filter(|it| it.1 != Health::GivenUp);
        let hosts = Hosts::from_iter(hosts.map(|(host, _)| (host, cx.cell.can_lead(now, host))));
        let shunning = &mut cx.cell.shunning;
        let (had_accused, had_shunned) = (shunning.accused.clone(), shunning.shunned.clone());
        shunning.on_beats(now, cx.config.id, Thread::Replica, beats);
        shunning.review(now, &hosts);
        let (accused, shunned) = (shunning.accused.clone(), shunning.shunned.clone());
        if is_report_due || accused != had_accused {
            cx.cell.broadcast(&mut cx.out, &PeerMessage::Beats { needs, beats, accused });
        }
        cx.stats.nodes_shunned = shunned.len() as u64;
        let verdicts = shunned.iter().filter(|node| !had_shunned.contains(node)).count();
        if verdicts > 0 {
            cov_mark::hit!(node_shunned);
            cx.stats.shunnings += verdicts as u64;
            self.replicas.each_active(|_| {});
            Vec::from_iter(self.cx.feeds.edges())
                .into_iter()
                .for_each(|it| self.tell_of_shunned(it));
        }
    }

    /// Tells an edge of this cell which shunned nodes are to lose their clients, if any are.
    pub(super) fn tell_of_shunned(&mut self, edge: EdgeId) {
        let (cx, nodes) = (&self.cx, self.cx.cell.shunning.losing_clients());
        if !nodes.is_empty()
            && let Some(Origin::Node(node)) = cx.feeds.origin_of(edge)
            && let Some(needs) = Needs::met_by(cx.out.edge_format(edge))
        {
            let message =
                ToEdge::Shunned { needs, nodes: nodes.clone(), is_own: nodes.contains(&node) };
            self.cx.out.edge(edge, &message);
        }
    }
}
