//! What an edge knows of each group's leader, and of the cells that it cannot reach.

use ironfield_protocol::ticket::Grant;
use ironfield_protocol::upstream::SEALED_TERM;
use ironfield_protocol::{CellId, GroupId, MatchId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The host that claims to lead a group, with the highest term that this edge has heard of.
#[derive(Clone, Copy)]
pub struct Leader {
    pub host: NodeId,
    pub(super) term: u64,
    pub relay_request: RelayRequest,
}

impl Leader {
    pub fn is_sealed(&self) -> bool {
        self.term >= SEALED_TERM
    }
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
    pub(super) vouched_for_until: Time,
}

impl Routing {
    pub fn leader_of(&self, match_id: MatchId) -> Option<&Leader> {
        self.leaders.get(&(match_id.cell(), match_id.group()))
    }
}

/// What was last asked of one group's followers, and when.
#[derive(Clone, Copy)]
pub enum RelayRequest {
    Nothing,
    OneMatch(Time),
    AllMatches(Time),
}

/// How long a refusal is remembered.
const REFUSES_AGAIN_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct CutOff {
    /// The groups of this edge's cell whose leader's connection has closed, and when that failed.
    pub lost_at: BTreeMap<GroupId, Time>,
    /// When each pass was last sent away for want of a leader.
    pub sent_away_at: BTreeMap<(MatchId, Grant), Time>,
}

impl CutOff {
    pub fn expire(&mut self, now: Time) {
        self.sent_away_at.retain(|_, &mut at| now - at < REFUSES_AGAIN_AFTER);
    }
}
