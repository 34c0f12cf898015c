//! Handling the connections and messages of edges.

use crate::cell::placement;
use crate::feeds::{Feed, Origin};
use crate::group::ended_feeds;
use crate::group::relays::RelayRequest;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::ids::EdgeId;
use crate::interface::Effect;
use ironfield_prefetch::GROUP;
use ironfield_protocol::NodeId;
use ironfield_protocol::format::Format;
use ironfield_protocol::upstream::{FeedCloseReason, FeedId, SEALED_TERM, ToEdge, ToHost};

impl Host {
    /// Registers a new edge, and tells it which groups this host leads.
    pub(super) fn on_edge_opened(
        &mut self,
        edge: EdgeId,
        node: NodeId,
        format: Format,
        foreign: bool,
    ) {
        self.cx.out.edge_formats.insert(edge, format);
        if !foreign {
            self.cx.formats.on_edge_opened(edge, format);
            self.cx.reach.on_edge_opened(edge, node);
        }
        let origin = if foreign { Origin::Foreign(edge) } else { Origin::Node(node) };
        self.cx.feeds.add_edge(edge, origin);
        for (group, term) in self.replicas.served() {
            self.cx.out.edge(edge, &ToEdge::Leads { group, term });
        }
    }

    /// Closes all the feeds of an edge whose connection has ended.
    pub(super) fn on_edge_closed(&mut self, edge: EdgeId) {
        self.tell_rooms_of_edges(&[edge], false);
        for feed in self.cx.feeds.remove_edge(edge) {
            self.on_feed(edge, feed, ToHost::Close { feed });
        }
        self.cx.out.edge_formats.remove(&edge);
        self.cx.formats.on_edge_closed(edge);
        self.cx.reach.on_edge_closed(edge);
    }

    /// Takes a sign that these edges are alive.
    pub(super) fn hear_edges(&mut self, origin: Origin) {
        if self.cx.failure_detector.on_edge_heartbeat(origin, self.cx.now) {
            self.tell_rooms_of_edges(&self.cx.feeds.edges_of(origin), true);
        }
    }

    /// Tells each room that has a player at one of these edges whether that edge `is_heard`.
    pub(super) fn tell_rooms_of_edges(&mut self, edges: &[EdgeId], is_heard: bool) {
        let feeds = self.cx.feeds.rooms.iter().filter(|(feed, _)| edges.contains(&feed.edge));
        for (feed, (group, slot)) in Vec::from_iter(feeds.map(|(&feed, &room)| (feed, room))) {
            if let Some(mut leading) = self.replicas.leading(group, &mut self.cx) {
                leading.note_edge(feed, slot, is_heard);
            }
        }
    }

    /// Whether this host hears only its own zone, which is too little for any of its groups. Clients would wait for a
    /// leader in vain, at one edge of the zone after another.
    fn is_cut_off_with_its_zone(&self) -> bool {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let may_serve = |(_, replica): (_, &Replica)| match replica.active() {
            Some(group) => {
                let members = &group.consensus.members;
                let heard = members.voters.iter().filter(|&&host| !cell.is_silent(now, host));
                heard.count() >= members.majority()
            }
            None => replica.sealed().is_some(),
        };
        placement::hears_only_its_zone(cell, now) && !self.replicas.iter().any(may_serve)
    }

    /// Starts to load what these frames from an edge will need, so that the waits for it overlap. It changes nothing.
    pub fn prefetch_for_frames(&self, edge: EdgeId, bodies: &[&[u8]; GROUP]) {
        let format = self.cx.out.edge_format(edge);
        let feeds = bodies.map(|body| match format.decode(body) {
            Ok(ToHost::Act { feed, .. } | ToHost::Forward { feed, .. }) => Some(feed),
            _ => None,
        });
        let rooms = feeds.map(|feed| self.cx.feeds.find(edge, feed?));
        let leaders = rooms.map(|room| self.replicas.get(room?.0)?.active()?.leader());
        leaders.into_iter().flatten().for_each(|leader| leader.inbox.prefetch());
    }

    /// Handles one frame from an edge. A malformed frame closes the connection.
    pub(super) fn on_edge(&mut self, edge: EdgeId, body: &[u8]) {
        let cx = &mut self.cx;
        match cx.out.edge_format(edge).decode(body) {
            Ok(ToHost::Ping) => {
                cx.reach.on_ping(edge, cx.now);
                let connected = cx.cell.is_connected(cx.now) && !self.is_cut_off_with_its_zone();
                self.cx.out.edge(edge, &ToEdge::Pong { connected });
                self.tell_of_shunned(edge);
            }
            Ok(ToHost::Beats { beats, player_turns, .. }) => {
                if let Some(Origin::Node(node)) = cx.feeds.origin_of(edge) {
                    cx.full_edges.on_report(cx.now, node, beats, player_turns);
                }
                self.on_edge_beats(edge, beats, player_turns)
            }
            Ok(ToHost::Late) => {
                cx.out.edge(edge, &cx.reach.on_late(edge, cx.now, &cx.cell.shunning.keep_clients))
            }
            Ok(ToHost::Heartbeat) => {
                if let Some(origin) = cx.feeds.origin_of(edge) {
                    cx.reach.on_players(edge);
                    self.hear_edges(origin);
                }
            }
            Ok(ToHost::Open { feed, match_id: room, from, urgency })
                if cx.feeds.find(edge, feed).is_none() && cx.feeds.is_open(edge) =>
            {
                if cx.cell.is_sealed(room.group()) {
                    return self.open_sealed_feed(Feed { edge, id: feed }, room, from);
                }
                if self.tombstone_cannot_deny(room) {
                    return self.unknown_matches.refuse(
                        Feed { edge, id: feed },
                        room,
                        &mut self.cx,
                    );
                }
                let cx = &mut self.cx;
                let hint = cx.cell.last_leader(room.group()).filter(|&leader| leader != cx.me());
                let is_disbanded = cx.cell.tombstones().contains(room.group());
                let why = if is_disbanded {
                    FeedCloseReason::NoSuchMatch
                } else {
                    FeedCloseReason::NotLeader { hint }
                };
                cx.reach.on_feed_opened(edge);
                self.replicas.wake(room.group());
                match self.replicas.leading(room.group(), cx) {
                    Some(mut leading) => leading.open_feed(edge, feed, room, from, urgency),
                    None => cx.out.edge(edge, &ToEdge::Closed { feed, why }),
                }
            }
            Ok(
                message @ (ToHost::Act { feed, .. }
                | ToHost::Forward { feed, .. }
                | ToHost::Outcome { feed, .. }
                | ToHost::Signal { feed, .. }
                | ToHost::Parts { feed, .. }
                | ToHost::Sample { feed, .. }
                | ToHost::Stall { feed, .. }
                | ToHost::Overdue { feed, .. }
                | ToHost::Lag { feed, .. }
                | ToHost::Login { feed, .. }
                | ToHost::LateLink { feed, .. }
                | ToHost::OtherHistory { feed, .. }
                | ToHost::DatedLeave { feed, .. }
                | ToHost::Close { feed }
                | ToHost::Confirm { feed }
                | ToHost::Had { feed, .. }
                | ToHost::SlowReader { feed, .. }
                | ToHost::Attach { feed, .. }
                | ToHost::Detach { feed, .. }
                | ToHost::Fetch { feed, .. }
                | ToHost::FindSnapshot { feed, .. }
                | ToHost::FetchSnapshot { feed, .. }),
            ) => self.on_feed(edge, feed, message),
            Ok(ToHost::CheckGroup { group }) => {
                if cx.cell.register.disbanded_after_holds.contains_key(&group) {
                    cx.out.edge(edge, &ToEdge::Leads { group, term: SEALED_TERM });
                } else if cx.cell.tombstones().contains(group) {
                    cx.out.edge(edge, &ToEdge::Disbanded { group });
                } else if cx.cell.is_sealed(group) {
                    self.on_sealed_group_sought(edge, group);
                } else if cx.cell.register.untraced.given_up.contains(&group)
                    && self.replicas.get(group).is_none()
                {
                    cx.out.edge(edge, &ToEdge::Disbanded { group });
                }
            }
            Ok(ToHost::Relay { feed, match_id: room, from, hold }) => {
                if let Some(Replica::Active(group)) = self.replicas.wake(room.group()) {
                    group.relay(RelayRequest { edge, feed, from }, room, hold, cx);
                }
            }
            Ok(ToHost::Open { .. }) | Err(_) => {
                cx.stats.frames_malformed += 1;
                cx.out.push(Effect::CloseEdge(edge));
                self.on_edge_closed(edge);
            }
        }
    }

    /// Passes a message about a feed to the leader of its room. An unknown feed has been closed,
    /// and the edge has been told or soon will be.
    fn on_feed(&mut self, edge: EdgeId, feed: FeedId, message: ToHost) {
        let Some((group, slot)) = self.cx.feeds.find(edge, feed) else {
            return self.on_refused_feed(Feed { edge, id: feed }, &message);
        };
        if let Some(leader) = self.replicas.leader(group)
            && leader.inbox.keep(Feed { edge, id: feed }, slot, &message)
        {
            return;
        }
        if let ToHost::Sample { .. } | ToHost::Stall { .. } | ToHost::Lag { .. } = message
            && let Some(mut leading) = self.replicas.leading_aside(group, &mut self.cx)
        {
            return leading.on_feed(edge, feed, slot, message);
        }
        if matches!(message, ToHost::Attach { .. } | ToHost::Confirm { .. } | ToHost::Signal { .. })
        {
            // The answer waits for an entry to commit. Waking the group proposes one now,
            // instead of with the next turn.
            self.replicas.wake(group);
        }
        if let Some(mut leading) = self.replicas.leading(group, &mut self.cx) {
            leading.on_feed(edge, feed, slot, message);
        } else if let Some(sealed) = self.replicas.get(group).and_then(Replica::sealed) {
            ended_feeds::on_feed(
                Feed { edge, id: feed },
                slot,
                message,
                &sealed.state,
                &mut self.cx,
            );
        }
    }
}
