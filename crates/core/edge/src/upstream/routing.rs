//! Keeps every feed open at its match's leader, as upstream connections and leaders come and go.

use crate::catch_up::fetch_queue::Asker;
use crate::client::conn::ConnState;
use crate::feed::{FeedKey, FeedState, Route};
use crate::upstream::connection::Upstream;
use crate::upstream::cut_off::CutOff;
use crate::upstream::second_path::RelayRequest;
use crate::{ConnId, Edge, UpstreamEffect};
use ironfield_protocol::client::CloseReason;
use ironfield_protocol::format::Format;
use ironfield_protocol::upstream::{SEALED_TERM, ToHost, Urgency};
use ironfield_protocol::{CellId, GroupId, MatchId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The host that claims to lead a group, with the highest term that this edge has heard of.
#[derive(Clone, Copy)]
pub struct Leader {
    pub host: NodeId,
    term: u64,
    pub relay_request: RelayRequest,
}

/// What the edge knows of leaders, and of the cells that they are in.
#[derive(Default)]
pub struct Routing {
    pub leaders: BTreeMap<(CellId, GroupId), Leader>,
    /// The groups that clients are waiting for and that have had no leader for a while. The hosts
    /// are asked about them at the end of the sweep.
    pub leaderless: BTreeSet<(CellId, GroupId)>,
    pub cut_off: CutOff,
    /// For each group, the follower that has relayed a turn ahead of the leader since the last
    /// tick.
    pub followers_ahead: BTreeMap<(CellId, GroupId), NodeId>,
    /// Other cells that this edge has served a match of, and when it last did.
    pub foreign_cells: BTreeMap<CellId, Time>,
    /// Other cells in which a feed has lacked a leader since the driver last asked.
    pub awaited_cells: BTreeSet<CellId>,
    /// Whether some host of this edge's own cell answers, and hears from the other hosts.
    pub is_cell_reachable: bool,
    vouched_for_until: Time,
}

impl Routing {
    pub fn leader_of(&self, match_id: MatchId) -> Option<&Leader> {
        self.leaders.get(&(match_id.cell(), match_id.group()))
    }
}

impl Edge {
    pub fn upstream_opened(&mut self, now: Time, host: NodeId, cell: CellId, format: Format) {
        self.upstream_closed(now, host);
        self.upstreams.insert(host, Upstream::new(now, cell, format));
        self.routing.is_cell_reachable |= cell == self.settings.cell;
    }

    pub fn upstream_closed(&mut self, now: Time, host: NodeId) {
        let Some(upstream) = self.upstreams.remove(&host) else { return };
        let failed_at = upstream.failing_since(now).unwrap_or(now);
        for ((cell, group), _) in
            self.routing.leaders.extract_if(.., |_, leader| leader.host == host)
        {
            // A connection to another cell is closed on purpose when it is no longer needed.
            if cell == self.settings.cell {
                self.routing.cut_off.lost_at.insert(group, failed_at);
            }
        }
        for key in self.feeds.of_host(host) {
            self.feeds.unroute(now, key, FeedState::Unrouted { retry_at: now });
            self.feeds[key].state_since = failed_at;
        }
    }

    /// Says until when the host in this process tells the cell's others that this edge is alive.
    pub fn set_vouched_for_until(&mut self, time: Time) {
        self.routing.vouched_for_until = time;
    }

    /// Returns the next thing that the driver must do to an upstream connection. For `Send`, `out`
    /// is replaced with the frames.
    pub fn poll_upstream(
        &mut self,
        now: Time,
        out: &mut Vec<u8>,
    ) -> Option<(NodeId, UpstreamEffect)> {
        let is_open = |id| self.feeds.of_id(id).is_some();
        let is_present = |Asker { conn, since }| {
            let state = self.conns.get(conn).map(|conn| &conn.state);
            matches!(state, Some(ConnState::Admitted(client)) if client.since == since)
        };
        let (beats, home) = (self.beats_to_report(), self.settings.cell);
        let live_turns = self.counts.player_turns - self.turns_caught_up;
        if self.beats.take_news() {
            self.upstreams
                .values_mut()
                .for_each(|upstream| upstream.report(beats, live_turns, home));
        }
        for (&host, upstream) in &mut self.upstreams {
            if upstream.is_dead(now) {
                self.upstream_closed(now, host);
                return Some((host, UpstreamEffect::Reset));
            }
            while let Some(fetch) =
                upstream.fetches.next(now, self.settings.budgets, is_open, is_present)
            {
                upstream.send_now(&fetch);
            }
            let is_own = Some(host) == self.settings.own_host;
            if upstream.ping(now, self.settings.cell) {
                upstream.report(beats, live_turns, home);
            }
            let is_vouched_for = now < self.routing.vouched_for_until
                && upstream.cell == self.settings.cell
                && !is_own;
            // A heartbeat that rides on another message costs nothing, and shows that this edge has players.
            if self.capacity.all.players > 0 && (!is_vouched_for || upstream.has_batch()) {
                upstream.beat(now, self.settings.cell);
            }
            let batch = if is_own { Duration::ZERO } else { self.settings.upstream_batch };
            let effect = match is_own && upstream.can_wait_for_a_close {
                true => UpstreamEffect::Queue,
                false => UpstreamEffect::Send,
            };
            if upstream.flush(now, batch, out) {
                return Some((host, effect));
            }
        }
        None
    }

    pub(crate) fn on_leads(&mut self, now: Time, host: NodeId, group: GroupId, term: u64) {
        let cell = self.upstreams[&host].cell;
        let known = self.routing.leaders.get(&(cell, group)).map(|leader| leader.term);
        if known > Some(term) {
            return;
        }
        self.routing.cut_off.lost_at.remove(&group);
        self.routing
            .leaders
            .insert((cell, group), Leader { host, term, relay_request: RelayRequest::Nothing });
        for key in self.feeds.of_group(cell, group) {
            let feed = &mut self.feeds[key];
            let is_current = known == Some(term) && feed.route().is_some_and(|r| r.host == host);
            if is_current || matches!(feed.state, FeedState::Refused(_)) {
                continue;
            }
            let waiting_since = self.leaderless_since(now, key).unwrap_or(now);
            self.close_feed(now, key);
            self.open_feed(now, key);
            // If the new leader is answering, the clients' wait for a leader starts again. If it is
            // not, the time that they have already waited still counts.
            let is_heard = self.upstreams[&host].failing_since(now).is_none();
            self.feeds[key].state_since = if is_heard { now } else { waiting_since };
        }
    }

    /// Whether the feed's match is served by a replica of a sealed group.
    pub(crate) fn is_sealed(&self, key: FeedKey) -> bool {
        self.routing.leader_of(self.feeds[key].match_id).is_some_and(|it| it.term >= SEALED_TERM)
    }

    /// Forgets a sealed replica that has closed this feed. It has no successor with a higher term, so the
    /// others would go unheard.
    pub(crate) fn forget_sealed_replica(&mut self, key: FeedKey) {
        let match_id = self.feeds[key].match_id;
        let group = (match_id.cell(), match_id.group());
        if self.is_sealed(key) {
            self.routing.leaders.remove(&group);
        }
    }

    /// Since when a feed has had no working leader, if it has none.
    pub(crate) fn leaderless_since(&self, now: Time, key: FeedKey) -> Option<Time> {
        let feed = &self.feeds[key];
        match feed.state {
            FeedState::Open(route) => self.upstreams[&route.host].failing_since(now),
            _ => Some(feed.state_since),
        }
    }

    /// Opens a feed that has no route, if a leader is known, and takes its players' seats there.
    pub(crate) fn open_feed(&mut self, now: Time, key: FeedKey) {
        let match_id = self.feeds[key].match_id;
        let Some(&Leader { host, .. }) = self.routing.leader_of(match_id) else {
            return;
        };
        // What is written to a stalled upstream connection may arrive much later, and unseat a
        // player that has moved on by then.
        if self.upstreams[&host].failing_since(now).is_some() {
            return;
        }
        let route = self.feeds.route(key, host);
        // Another replica may have the match's result.
        self.feeds[key].sealed_at = None;
        let feed = &self.feeds[key];
        let from = if feed.spec.is_some() { Some(feed.ring.next()) } else { feed.first_wanted };
        let (players, standbys) = (Vec::from_iter(feed.players()), feed.standbys.clone());
        let urgency = if feed.has_players() { Urgency::Player } else { Urgency::Spectator };
        let (turns, upstream) = (feed.head, self.upstream(route));
        upstream.send_now(&ToHost::Open { feed: route.id, match_id, from, urgency });
        if turns > 0 {
            upstream.send_now(&ToHost::Had { feed: route.id, turns });
        }
        self.counts.feeds_opened += 1;
        players.into_iter().for_each(|conn| self.attach(now, conn));
        standbys.into_values().for_each(|conn| self.forward_again(conn));
    }

    /// Keeps the link of each player's last turn, before a hold empties the ring. The next leader may need it too.
    pub(crate) fn note_last_links(&mut self, key: FeedKey) {
        let feed = &self.feeds[key];
        for conn in feed.players() {
            if let Some(client) = self.conns.client(conn)
                && let Some(next) = client.cursor(feed).next_turn()
                && let Some(link) = feed.ring.link_before(next)
                && let Some(player) = client.role.player()
                && player.came_with.is_none_or(|it| it.0 != next)
            {
                player.came_with = Some((next, Some(link)));
            }
        }
    }

    /// Asks the leader for a player's seat, and resends every action of the player that is not
    /// known to be saved.
    ///
    /// A request without an epoch displaces whoever has the seat, so each `Hello` makes only one. Its
    /// client may have given it up unnoticed, and allows for being displaced by it only once.
    /// So that one is not spent on a host that may have failed. The sweep tries again.
    pub(crate) fn attach(&mut self, now: Time, conn: ConnId) {
        let Some(client) = self.conns.client(conn) else { return };
        let feed = &self.feeds[client.feed];
        let next_turn = client.cursor(feed).next_turn();
        let (Some(player), Some(route)) = (client.role.player(), feed.route()) else { return };
        if !player.has_claimed_seat && self.upstreams[&route.host].may_have_failed(now) {
            return;
        }
        if std::mem::replace(&mut player.has_claimed_seat, true) && player.epoch.is_none() {
            let detail = "the match's leader was lost before it had answered";
            return self.disconnect(now, conn, CloseReason::Unreachable, detail);
        }
        let upstream =
            self.upstreams.get_mut(&route.host).expect("a route ends with its upstream connection");
        let (seat, epoch) = (player.seat, player.epoch);
        let generation = feed.pass_generations[seat];
        let link = match player.came_with {
            Some((turn, Some(link))) if Some(turn) == next_turn => Some(link),
            _ => next_turn.and_then(|next| feed.ring.link_before(next)),
        };
        upstream.send_now(&ToHost::Attach {
            feed: route.id,
            seat,
            conn: client.claim.serial,
            epoch,
            generation,
            next_turn,
            link,
            login: player.login,
        });
        player.unsaved.rewind();
        self.release_held_actions(conn);
    }

    /// Sends the leader the actions of a player that were held back, unless they are a burst and the
    /// upstream connection is crowded. The sweep then tries again.
    pub(crate) fn release_held_actions(&mut self, conn: ConnId) {
        let Some(client) = self.conns.client(conn) else { return };
        let feed = &self.feeds[client.feed];
        let (Some(player), Some(route)) = (client.role.player(), feed.route()) else { return };
        let upstream =
            self.upstreams.get_mut(&route.host).expect("a route ends with its upstream connection");
        if !player.unsaved.is_held() || player.unsaved.has_burst() && upstream.is_crowded() {
            return;
        }
        let (seat, seen, feed) = (player.seat, feed.seen(player.seat), route.id);
        player.unsaved.release(seen, |action| upstream.send(&ToHost::Act { feed, seat, action }));
        if let Some(outcome) = player.outcome(feed) {
            upstream.send(&outcome);
        }
        for action in player.unsaved.goodbyes() {
            upstream.send(&player.act(feed, action));
        }
    }

    pub(crate) fn close_feed(&mut self, now: Time, key: FeedKey) {
        if let Some(route) = self.feeds.unroute(now, key, FeedState::Unrouted { retry_at: now }) {
            self.upstream(route).send(&ToHost::Close { feed: route.id });
        }
    }

    pub(crate) fn upstream(&mut self, route: Route) -> &mut Upstream {
        self.upstreams.get_mut(&route.host).expect("a route ends with its upstream connection")
    }
}
