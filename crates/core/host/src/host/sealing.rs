//! Sealing groups: the operator's command, and what each host does once its register says so.

use crate::api::call::Refusal;
use crate::cell::ANNOUNCED_WITHIN;
use crate::cell::sealed_holdings::SealedHolding;
use crate::cell::seals::rank;
use crate::feeds::Feed;
use crate::group::ended_feeds;
use crate::group::sealed::Sealed;
use crate::host::periodic::ORPHANS_KEPT_FOR;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::ids::EdgeId;
use crate::wire::PeerMessage;
use ironfield_protocol::upstream::{FeedCloseReason, ToEdge, ToHost};
use ironfield_protocol::{GroupId, MatchId, TurnNumber};

impl Host {
    /// Seals a group whose replica here has stopped, unless it has had a leader since the term `as_of`.
    pub(super) fn seal(&mut self, id: GroupId, as_of: Option<u64>) -> Result<(), Refusal> {
        let term = match self.replicas.get(id) {
            Some(Replica::Recovering(recovery)) => recovery.term(),
            other => other.map_or(0, Replica::term),
        };
        if as_of.is_some_and(|as_of| as_of < term) {
            return Err(Refusal::NoEffect(format!("group {id} has gone on since")));
        }

        cov_mark::hit!(group_sealed);
        self.cx.cell.register.sealed.insert(id);
        Ok(())
    }

    /// Takes this host's replicas of sealed groups out of Raft, and drops those that have done their work.
    pub(super) fn tend_sealed_groups(&mut self) {
        if self.seals_seen != self.cx.cell.register.sealed.len() {
            self.seals_seen = self.cx.cell.register.sealed.len();
            self.periodic.next_orphan_sweep = self.cx.now + ORPHANS_KEPT_FOR;
            self.cx.cell.register.sealed.clone().into_iter().for_each(|id| self.leave_raft(id));
        }
        for id in std::mem::take(&mut self.replicas.finished) {
            cov_mark::hit!(sealed_replica_dropped);
            self.declare_sealed_holdings();
            self.drop_sealed(id);
        }
    }

    /// Has the register say what this host holds of each sealed group, and which logs it has archived whole.
    pub(super) fn declare_sealed_holdings(&mut self) {
        let cx = &mut self.cx;
        for id in cx.cell.register.sealed.clone() {
            let holding = match self.replicas.get(id) {
                Some(Replica::Sealed(sealed)) => {
                    let prefix = sealed.prefix(cx);
                    if !sealed.is_needed() {
                        cx.cell.register.sealed_holdings.note_archived(id, prefix);
                    }
                    SealedHolding::Log(prefix)
                }
                // It is about to leave Raft.
                Some(_) => continue,
                None if cx.segments.files(id).is_empty() => SealedHolding::Nothing,
                None => SealedHolding::Files,
            };
            let incarnation = cx.wal.notes.incarnation();
            cx.cell.register.sealed_holdings.declare(id, cx.config.id, incarnation, holding);
        }
    }

    /// Drops all that this host has of a sealed group.
    pub(super) fn drop_sealed(&mut self, id: GroupId) {
        let cx = &mut self.cx;
        let feeds = cx.feeds.rooms.extract_if(|_, &mut (group, _)| group == id);
        for (Feed { edge, id: feed }, _) in feeds {
            let why = FeedCloseReason::NotLeader { hint: None };
            cx.out.edge(edge, &ToEdge::Closed { feed, why });
        }
        self.drop_replica(id);
    }

    fn leave_raft(&mut self, id: GroupId) {
        let cx = &mut self.cx;
        if cx.cell.last_term(id) < rank(0) {
            // This gives the replicas time to announce themselves, before the group counts as gone.
            cx.cell.note_leader(cx.now, id, rank(0), cx.me());
        }
        let log = match self.replicas.wake(id) {
            None | Some(Replica::Sealed(_)) => return,
            Some(replica) => {
                match replica {
                    Replica::Active(group) => group.resign(cx),
                    // A key group has no turns.
                    Replica::Recovering(recovery)
                        if cx.cell.register.key_group_id() != Some(id) =>
                    {
                        for (&host, &holding) in recovery.holdings_heard() {
                            cx.cell.register.sealed_holdings.presume(id, host, holding);
                        }
                    }
                    _ => {}
                }
                replica.log().cloned()
            }
        };
        tracing::warn!(group = %id, "the group is force-closed (sealed), so its live matches are aborted");
        let Some(log) = log else {
            // The replica that has a log may find its own copies damaged when it archives them.
            let files = cx.segments.files(id);
            return self.drop_replica_but_for(id, &files);
        };
        cx.transfers.release(id);
        match Sealed::new(id, log, cx) {
            Ok(sealed) => {
                let term = sealed.rank();
                self.replicas.insert(id, Replica::Sealed(Box::new(sealed)));
                cx.cell.note_leader(cx.now, id, term, cx.me());
                cx.cell.broadcast(&mut cx.out, &PeerMessage::Leads(vec![(id, term)]));
            }
            Err(unreadable) => cx.out.halt(unreadable),
        }
    }

    /// The answer to a call about a match of a sealed group. Only the archive speaks for it, once it has it.
    pub(super) fn refuse_for_sealed(&self, id: GroupId, room: Option<MatchId>) -> Refusal {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let is_sought = cell.last_term(id) < rank(0) || cell.announcement(now, id).is_some();
        let known = match self.replicas.get(id).and_then(Replica::sealed).zip(room) {
            Some((sealed, room)) => sealed.refusal(room, &self.cx),
            None => is_sought.then(|| Refusal::NotLeader { hint: cell.sealed_replica(now, id) }),
        };
        // A silent host may have a replica that knows the match.
        let has_heard_all = cell.has_heard_all_for(now, ANNOUNCED_WITHIN);
        // A replica that knows less of the log may still have the match beyond its commit index.
        let is_archiving = cell.is_another_archiving_a_seal(now);
        let known = known.or(is_archiving.then_some(Refusal::Unavailable));
        known.unwrap_or(if has_heard_all { Refusal::NoSuchMatch } else { Refusal::LogLost(id) })
    }

    pub(super) fn sealed_replicas(&self) -> impl Iterator<Item = &Sealed> {
        self.cx.cell.register.sealed.iter().filter_map(|&id| self.replicas.get(id)?.sealed())
    }

    pub(super) fn has_sealed_matches(&self) -> bool {
        self.sealed_replicas().any(|sealed| sealed.unarchived().next().is_some())
    }

    /// The sealed groups whose files this host keeps, since they may have turns that the archive lacks.
    pub(super) fn kept_for_lost_turns(&self) -> Vec<GroupId> {
        let (cell, segments) = (&self.cx.cell, &self.cx.segments);
        let is_kept = |&id: &GroupId| match self.replicas.get(id).and_then(Replica::sealed) {
            Some(sealed) => sealed.seeks_turns(),
            None => !segments.files(id).is_empty() && cell.may_need_sealed_segments(),
        };
        cell.register.sealed.iter().copied().filter(is_kept).collect()
    }

    /// Whether an order to accept a group's damage is meant for such files. It takes a host that has been given up,
    /// so that to repeat the order which sealed the group deletes nothing. That one also named a term.
    pub(super) fn may_discard(&self, id: GroupId, as_of: Option<u64>) -> bool {
        let is_at_work = match self.replicas.get(id).and_then(Replica::sealed) {
            Some(sealed) => sealed.unarchived().next().is_some(),
            None => self.cx.cell.is_another_archiving_a_seal(self.cx.now),
        };
        as_of.unwrap_or(0) == 0
            && self.cx.cell.is_given_up(self.cx.me())
            && self.kept_for_lost_turns().contains(&id)
            && !is_at_work
    }

    /// Answers an edge that has found no leader for a sealed group.
    pub(super) fn on_sealed_group_sought(&mut self, edge: EdgeId, group: GroupId) {
        match self.replicas.get(group).and_then(Replica::sealed) {
            Some(sealed) => self.cx.out.edge(edge, &ToEdge::Leads { group, term: sealed.rank() }),
            // An edge opens feeds only at a leader, so one host stands in for the replicas.
            None if self.refuse_for_sealed(group, None) == Refusal::NoSuchMatch
                && self.cx.cell.hosts_not_lost().next() == Some(self.cx.me()) =>
            {
                self.cx.out.edge(edge, &ToEdge::Leads { group, term: rank(0) });
            }
            None => {}
        }
    }

    pub(super) fn open_sealed_feed(&mut self, feed: Feed, room: MatchId, from: Option<TurnNumber>) {
        if let Some(Replica::Sealed(sealed)) = self.replicas.wake(room.group()) {
            sealed.last_turns.on_open(feed, room);
        }
        let refusal = self.refuse_for_sealed(room.group(), Some(room));
        let sealed = self.replicas.get(room.group()).and_then(Replica::sealed);
        let sealed = sealed.filter(|it| !it.leaves_to_archive(room, &self.cx));
        // A client is told only once how many turns were kept.
        let state = sealed.filter(|it| !it.must_defer(&self.cx)).map(|it| &it.state);
        let why = match (state.filter(|state| state.find(room).is_ok()), refusal) {
            (Some(state), _) => return ended_feeds::open(feed, room, from, state, &mut self.cx),
            (_, Refusal::NoSuchMatch) => {
                return self.unknown_matches.refuse(feed, room, &mut self.cx);
            }
            (_, Refusal::Archived) => FeedCloseReason::NoSuchMatch,
            _ => FeedCloseReason::NotLeader { hint: None },
        };
        self.cx.out.edge(feed.edge, &ToEdge::Closed { feed: feed.id, why });
    }

    /// Stops serving a sealed match whose turns only the archive has, so that nobody is told that they are lost.
    pub(super) fn close_feeds_left_to_archive(&mut self, room: MatchId) {
        let cx = &mut self.cx;
        let sealed = self.replicas.get(room.group()).and_then(Replica::sealed);
        let sealed = sealed.filter(|it| it.leaves_to_archive(room, cx));
        let Some((slot, _)) = sealed.and_then(|it| it.state.find(room).ok()) else { return };
        let feeds = cx.feeds.rooms.extract_if(|_, it| *it == (room.group(), slot));
        for (Feed { edge, id: feed }, _) in feeds {
            cx.out.edge(edge, &ToEdge::Closed { feed, why: FeedCloseReason::NoSuchMatch });
        }
    }

    /// Takes a message about a feed that is not open. A sealed replica may have refused it, and want its claim.
    pub(super) fn on_refused_feed(&mut self, feed: Feed, message: &ToHost) {
        for &id in &self.cx.cell.register.sealed {
            if self
                .replicas
                .get(id)
                .and_then(Replica::sealed)
                .is_some_and(|it| it.last_turns.hears(feed))
                && let Some(Replica::Sealed(sealed)) = self.replicas.wake(id)
            {
                sealed.last_turns.on_feed(feed, message, &sealed.state);
            }
        }
    }
}
