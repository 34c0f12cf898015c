//! What an edge holds for its standbys, on which `standby` acts.

use crate::client::unsaved::Unsaved;
use crate::feed::FeedKey;
use crate::overload::capacity::Claim;
use crate::timeouts::PLAYER_SILENT_FOR_MAX;
use crate::{ConnId, PassUse};
use ironfield_protocol::ticket::Grant;
use ironfield_protocol::{CellId, MatchId, NodeId, PassGeneration, Seat, Time, TurnNumber};
use std::collections::BTreeMap;

/// Why a client keeps a standby at this edge.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Intent {
    /// In case its first connection fails. Such a standby is kept however busy the edge is, since
    /// it costs almost nothing, and its client would answer a refusal with another handshake.
    Failover,
    /// To move here soon, because this is its home. That must wait until the edge is keeping up.
    Return,
}

/// All of the edge's standbys.
#[derive(Default)]
pub struct Standbys {
    /// The standby that is using each ticket. A ticket is good for one standby at a time.
    pub by_pass: BTreeMap<(MatchId, Grant, PassGeneration), ConnId>,
    /// When this edge last began to push turns to the standbys of each node's players.
    pub(super) pushed_at: BTreeMap<NodeId, Time>,
}

pub struct Standby {
    pub claim: Claim,
    pub(super) match_id: MatchId,
    pub(super) grant: Grant,
    pub(super) generation: PassGeneration,
    /// The node of the player's first connection, if the player takes pushed turns.
    pub(super) primary: Option<NodeId>,
    /// The first turn that has not been sent, so that asking twice costs nothing.
    pub(super) next: TurnNumber,
    pub(super) intent: Intent,
    pub(super) check_at: Time,
    pub(super) active: Option<Box<Active>>,
}

impl Standby {
    /// Whether its ticket is for a seat. A spectator's standby has a spectator's rate and priority.
    pub fn is_a_players(&self) -> bool {
        matches!(self.grant, Grant::Seat(_))
    }

    /// Until when it needs no visit, if it is idle and its match is in this edge's cell, `home`.
    pub fn settled_until(&self, heard_at: Time, home: CellId) -> Option<Time> {
        (self.active.is_none() && self.intent == Intent::Failover && self.match_id.cell() == home)
            .then(|| self.check_at.min(heard_at + PLAYER_SILENT_FOR_MAX))
    }

    pub fn pass_use(&self) -> PassUse {
        let Standby { match_id, grant, generation, .. } = *self;
        PassUse::Standby { match_id, grant, generation }
    }
}

/// What a standby has only while it is on its match's feed.
pub(super) struct Active {
    pub(super) feed: FeedKey,
    pub(super) seat: Seat,
    pub(super) wanted: Wanted,
    pub(super) since: Time,
    /// When the suspicion or the last `Fetch` came.
    pub(super) renewed_at: Time,
    /// The inputs and reports that are not saved yet. They are forwarded again if the leader changes.
    pub(super) unsaved: Unsaved,
    /// Whether a copy has found those full, after which no more are forwarded.
    pub(super) has_lost_a_copy: bool,
}

/// The turns that an active standby is sent.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    /// The last few and all that follow. The edge can only guess which of them the player lacks.
    Pushed,
    /// Those that the player has asked for, which end before this one.
    Until(TurnNumber),
}
