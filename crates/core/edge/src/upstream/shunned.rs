//! An edge's part in shunning a slow node: it reports its beats to the hosts, and acts on their verdicts.
//!
//! A shunned edge asks its clients to move, and keeps no standbys, since clients move to those. It turns no client
//! away, so one that can reach no other edge plays on. The other edges treat the verdict as they do a
//! suspicion, and push turns to the standbys of that node's players until they have moved.

use crate::client::alternatives::{OtherEdge, move_to};
use crate::overload::scheduler::{Class, Work};
use crate::upstream::slow_path::ASK_AGAIN_AFTER;
use crate::upstream::verdicts::SHUNNED;
use crate::{ConnId, Edge};
use ironfield_protocol::beat::Beats;
use ironfield_protocol::beat::SLOW_FROM;
use ironfield_protocol::{NodeId, Time};
use std::ops::Range;
use std::time::Duration;

/// A verdict counts for this long after a host has last repeated it.
const VERDICT_LASTS: Duration = Duration::from_secs(2);

/// How long a shunned edge takes to go through its connections once. A dead edge's players spread their moves over as long.
const ROUND: Duration = Duration::from_millis(600);

/// The first round begins this long after the verdict. By then most groups have their new leaders, and a move
/// that meets a change of leader has to be made again.
const FIRST_ROUND_AFTER: Duration = Duration::from_millis(200);

/// A machine that has hardly any time may take this much longer to tell its last player.
const SLOWEST_MOVE: Duration = Duration::from_secs(2);

/// A cell is *restless* in this span after a verdict. A crowded hypervisor mostly takes a second or two, from one
/// machine after another, and moving a crowd for each costs more than it saves (journal/dress-rehearsal.md).
const RESTLESS_AFTER: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(300);

/// In a restless cell, a shunned edge sends its clients away only once it has stayed late for this long.
const PROOF: Duration = Duration::from_secs(3);

impl Edge {
    /// Says that the driver has nothing to do before `until`, so that only a later wake-up makes a beat late.
    pub fn sleep(&mut self, now: Time, until: Time) {
        self.beats.sleep(now, until);
    }

    /// A thread that is short of packets may be mostly asleep, but it has no room for another node's clients.
    pub(crate) fn beats_to_report(&self) -> Beats {
        let beats = self.beats.latest();
        let least = if self.lines.is_short_of_packets { Beats::FULL } else { 0 };
        Beats { busy: beats.busy.max(least), ..beats }
    }

    pub(crate) fn on_shunned(&mut self, now: Time, nodes: &[NodeId], is_own: bool) {
        let it = &mut self.shunned;
        if is_own && now >= std::mem::replace(&mut it.own_until, now + VERDICT_LASTS) {
            (it.round_began, it.is_first_round, it.next_conn) = (now + FIRST_ROUND_AFTER, true, 0);
            it.awaits_proof = it.began.values().any(|&at| RESTLESS_AFTER.contains(&(now - at)));
            if it.awaits_proof {
                it.round_began = now + PROOF;
            }
        }
        it.began.retain(|_, &mut at| now - at < RESTLESS_AFTER.end);
        it.until.retain(|_, &mut until| now < until);
        for &node in nodes {
            if !self.shunned.until.contains_key(&node) {
                self.shunned.began.insert(node, now);
            }
            if self.shunned.until.insert(node, now + VERDICT_LASTS).is_none() && !is_own {
                self.advice.note_suspect(now, node);
                self.push_for_longer(now, node, SLOWEST_MOVE);
            }
        }
    }

    /// Goes on with the round through the connections, if this edge is shunned and some other is not.
    pub(crate) fn shed_if_shunned(&mut self, now: Time) {
        self.counts.is_shunned = self.shunned.is_own(now);
        if !self.counts.is_shunned {
            return;
        }
        let it = &mut self.shunned;
        if it.awaits_proof && u32::from(self.beats.latest().lateness) < SLOW_FROM {
            it.round_began = now + PROOF;
        }
        it.awaits_proof &= now < it.round_began;
        if it.awaits_proof {
            return;
        }
        let is_better = |edge: &&OtherEdge| edge.is_serving && !it.includes(now, edge.address.node);
        let edges = Vec::from_iter(self.alternatives.members.iter().filter(is_better).cloned());
        let elapsed = (now - it.round_began).min(ROUND);
        let until = (self.conns.span() as f64 * elapsed.div_duration_f64(ROUND)) as usize;
        let (ids, closes_standbys) = (it.next_conn..until, !it.is_first_round);
        it.next_conn = until;
        if elapsed == ROUND {
            (it.round_began, it.is_first_round, it.next_conn) = (now, false, 0);
        }
        for id in ids.map(ConnId).filter(|_| !edges.is_empty()) {
            self.ask_to_move(now, id, &edges);
            if closes_standbys && self.conns.standby(id).is_some_and(|it| it.is_idle()) {
                self.disconnect(now, id, SHUNNED.0, SHUNNED.1);
            }
        }
    }

    fn ask_to_move(&mut self, now: Time, id: ConnId, edges: &[OtherEdge]) {
        let Some(conn) = self.conns.get_mut(id) else { return };
        // A move would begin a snapshot again.
        if let Some(client) = conn.client().filter(|it| it.is_at_turns())
            && client.asked_to_move_at.is_none_or(|at| now - at >= ASK_AGAIN_AFTER)
        {
            cov_mark::hit!(client_moved_off_a_shunned_node);
            client.asked_to_move_at = Some(now);
            let message = move_to(edges, client.claim.serial as usize);
            conn.notify(&message);
            self.scheduler.push(Class::Turn, Work::Write(id), now);
        }
    }
}
