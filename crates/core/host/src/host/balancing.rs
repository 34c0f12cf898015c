//! A host's part in evening out the cell's load.
//!
//! The lowest host is the *planner*. Once a second it asks every host for the groups that it leads, and then gives its
//! orders. Those arrive before its next question, so it always sees the moves that it has ordered. It saves nothing, and
//! leaders check each order for themselves, so a new planner or a second one can do no harm.

use crate::cell::balance;
use crate::cell::moves::{LedGroup, Move};
use crate::host::state::Host;
use crate::wire::PeerMessage;
use ironfield_protocol::format::Needs;
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{GroupId, MatchSpec, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The load counts as even once there has been nothing to move for this long. A handover hides its group for a round.
const EVEN_AFTER: Duration = Duration::from_secs(4);

/// A node that is short of time is sent no players, and gets one round of moves after each wait, which is this many times as long as the
/// usual one. It does not stop altogether, or a new host among late machines would stay empty.
const SHORT_OF_TIME_SLOWER: u32 = 12;

impl Host {
    /// Begins the next round, if this host is the planner.
    pub(super) fn balance_load(&mut self) {
        let (now, cell, it) = (self.cx.now, &self.cx.cell, &mut self.balancing);
        it.answers.clear();
        it.round += 1;
        let plans = cell.working_hosts().next() == Some(cell.me) && cell.is_calm(now);
        let Some((needs, rooms_min)) = Needs::met_by(self.cx.formats.in_use)
            .zip(self.cx.config.balance_from)
            .filter(|_| plans)
        else {
            it.uneven = None;
            return it.players.wait(now);
        };

        let least = u64::from(rooms_min) * u64::from(MatchSpec::default().turn_hz);
        let kind = |node| cell.get(node).map(|host| host.status.avoid_leading);
        let has_room = |node| !cell.is_short_of_time(node);
        for (edge, shares) in it.players.review(now, kind, has_room, least) {
            tracing::debug!(?edge, ?shares, "evening out the players");
            self.cx.out.edge(edge, &ToEdge::Rehome { needs, shares });
        }

        let rooms = cell.hosts().map(|(_, peer)| u64::from(peer.status.rooms_led)).sum::<u64>();
        if rooms >= rooms_min.into() {
            let (round, cx) = (it.round, &mut self.cx);
            cx.cell.broadcast(&mut cx.out, &PeerMessage::DescribeGroups { needs, round });
            let own = self.describe_groups();
            self.on_groups_led(needs, self.cx.me(), round, own);
        }
    }

    pub(super) fn describe_groups(&mut self) -> Vec<LedGroup> {
        let led = Vec::from_iter(self.replicas.led()).into_iter();
        led.filter_map(|(id, _)| Some(self.replicas.leading(id, &mut self.cx)?.describe()))
            .collect()
    }

    /// Takes one host's answer, and gives the orders once all have answered.
    pub(super) fn on_groups_led(
        &mut self,
        needs: Needs<4>,
        host: NodeId,
        round: u64,
        groups: Vec<LedGroup>,
    ) {
        let it = &mut self.balancing;
        it.answers.extend((round == it.round).then_some((host, groups)));
        if self.cx.cell.working_hosts().all(|host| it.answers.contains_key(&host)) {
            let groups = std::mem::take(&mut it.answers).into_values().flatten();
            let moves = self.plan_moves(groups.map(|group| (group.id, group)).collect());
            if !moves.is_empty() {
                self.begin_moves(needs, &moves);
                self.cx.cell.broadcast(&mut self.cx.out, &PeerMessage::Moves(needs, moves));
            }
        }
    }

    fn plan_moves(&mut self, groups: BTreeMap<GroupId, LedGroup>) -> BTreeMap<GroupId, Move> {
        let (now, it) = (self.cx.now, &mut self.balancing);
        // A group that is between two leaders would make its hosts seem emptier than they are.
        let known = std::mem::replace(&mut it.known, BTreeSet::from_iter(groups.keys().copied()));
        if !known.is_subset(&it.known) {
            return BTreeMap::new();
        }
        it.uneven.take_if(|&mut (_, last)| now - last >= EVEN_AFTER);
        let (uneven, wait) = (it.uneven, self.cx.config.balance_after);
        let has_waited = |wait| uneven.is_some_and(|(since, _)| now - since >= wait);
        let has_begun = has_waited(wait);
        let percent = if has_begun { balance::ENDS_AT_PERCENT } else { balance::BEGINS_AT_PERCENT };
        let groups = Vec::from_iter(groups.into_values());
        let mut moves = balance::plan(&self.cx.cell, &groups, percent);
        if !moves.is_empty() || groups.iter().any(|group| group.moving.is_some()) {
            it.uneven = Some((it.uneven.map_or(now, |(since, _)| since), now));
        }
        if moves.values().any(|it| self.cx.cell.is_short_of_time(it.receiver())) {
            match has_waited(wait.saturating_mul(SHORT_OF_TIME_SLOWER)) {
                true => it.uneven = None,
                false => moves.clear(),
            }
        }
        if has_begun { moves } else { BTreeMap::new() }
    }

    pub(super) fn begin_moves(&mut self, needs: Needs<4>, moves: &BTreeMap<GroupId, Move>) {
        for (&id, &order) in moves {
            if let Some(mut leading) = self.replicas.leading(id, &mut self.cx) {
                leading.begin_move(needs, order);
            }
        }
    }
}
