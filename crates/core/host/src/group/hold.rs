//! The replicated part of a hold: which rooms are held, and what their players have claimed.
//!
//! If most replicas cannot prove their disks, their log may be a backup's. So the next leader first
//! logs a hold, and each live room then closes no turn until its players have been heard
//! (`leader/hold.rs`). Until that entry is applied no replica leads or relays.

use crate::context::Context;
use crate::group::command::Command;
use crate::group::state::{Hosted, State};
use crate::raft::consensus::Consensus;
use ironfield_protocol::format::Needs;
use ironfield_protocol::{CutOff, CutOffReason, MatchId, Seat, SeatSet, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A seat confirms a log if it lacks no more than this many seconds of its turns.
const CONFIRMS_WITHIN_S: TurnNumber = 3;

/// A group's latest hold. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The term of the leader that logged it.
    pub term: u64,
    /// It is random, because a count would repeat after disks are restored.
    pub id: u64,
}

/// How many turns of each live match a leader knew to be committed when it was elected.
pub type KnownTurns = BTreeMap<MatchId, TurnNumber>;

/// The state of a room while it is held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// How many of its turns were known to be committed before the hold. The rest may be a deposed
    /// leader's, whose place others took in a history that is lost. They count only if it plays on.
    pub known_turns: TurnNumber,
    pub claims: Claims,
}

/// What a held room has heard from its players and their edges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The seats that have attached during this hold.
    pub attached: SeatSet,
    /// Those that came at the log's end, or just before it.
    pub confirming: SeatSet,
    /// Those that have had more turns than the log.
    pub ahead: SeatSet,
    /// Whether an edge has had more turns than the log, if only for spectators.
    pub is_an_edge_ahead: bool,
}

impl Claims {
    /// Notes that `seat` has attached to a log of `turns`, and needs `next_turn`. Only its first claim can
    /// confirm the log, since by a later one it may have been sent that very log.
    pub fn note(&mut self, seat: Seat, next_turn: Option<TurnNumber>, turns: TurnNumber, hz: u8) {
        let is_first = !self.attached.contains(seat);
        self.attached.insert(seat);
        match next_turn.map(|next| turns.checked_sub(next)) {
            Some(None) => self.ahead.insert(seat),
            Some(Some(lacks)) if is_first && lacks <= CONFIRMS_WITHIN_S * TurnNumber::from(hz) => {
                self.confirming.insert(seat);
            }
            _ => {}
        }
    }

    pub fn is_anyone_ahead(&self) -> bool {
        self.is_an_edge_ahead || !self.ahead.is_empty()
    }
}

impl Hosted {
    /// Whether the match has ended, and no hold has put that in doubt.
    pub fn has_ended(&self) -> bool {
        self.room.is_ended() && self.held.is_none() && self.cut_off.is_none()
    }

    /// Whether the match will never have another turn, because it has ended or been cut off.
    pub fn is_over(&self) -> bool {
        self.cut_off.is_some() || self.has_ended()
    }

    /// Whether the match may close turns.
    pub fn may_go_on(&self) -> bool {
        !self.room.is_ended() && self.held.is_none() && self.cut_off.is_none()
    }

    /// How many of its turns may leave the host.
    pub fn turns_served(&self) -> TurnNumber {
        let kept = self.cut_off.as_ref().map(|cut_off| cut_off.turns);
        kept.or(self.held.map(|held| held.known_turns)).unwrap_or(self.history.len())
    }

    /// Holds the room, unless it was over before the hold. One that is held already hears its seats
    /// anew, since it may have played on in a history that is lost.
    pub(super) fn hold(&mut self, known: &KnownTurns) {
        let known_turns = known.get(&self.id).copied();
        if self.cut_off.is_some() || known_turns.is_none() && self.has_ended() {
            return;
        }
        let known_turns = known_turns.unwrap_or(0).min(self.turns_served());
        let earlier = self.held.unwrap_or_default().claims;
        let claims = Claims { attached: SeatSet::EMPTY, confirming: SeatSet::EMPTY, ..earlier };
        self.held = Some(Held { known_turns, claims });
    }

    /// Cuts the match off at the turns that it may serve, unless it is over.
    pub(super) fn cut(&mut self, reason: CutOffReason) {
        if !self.is_over() {
            let turns = self.turns_served();
            let Claims { ahead, confirming, .. } = self.held.take().unwrap_or_default().claims;
            let (ahead, confirming) = (ahead.iter().collect(), confirming.iter().collect());
            self.cut_off = Some(CutOff { turns, reason, ahead, confirming });
        }
    }
}

/// A hold that this replica must log before it leads in its present term.
pub(super) enum DueHold {
    /// The entries up to this index were known to be committed, and are being applied.
    Applying(u64),
    Ready(KnownTurns),
    Proposed,
}

impl DueHold {
    /// Takes the next step. Call it before each entry is applied.
    pub fn advance(
        &mut self,
        applied: u64,
        state: &State,
        consensus: &mut Consensus,
        cx: &mut Context,
    ) {
        if matches!(*self, DueHold::Applying(committed) if applied >= committed) {
            let live = state.rooms().map(|(_, hosted)| hosted).filter(|it| !it.is_over());
            *self = DueHold::Ready(live.map(|it| (it.id, it.turns_served())).collect());
        }
        if let (DueHold::Ready(known), Some(needs)) = (&*self, Needs::met_by(cx.formats.in_use)) {
            let hold = Hold { term: consensus.term(), id: cx.rng.u64(1..) };
            let (hold_from, known) = (consensus.hold_from(), known.clone());
            if consensus.propose(&Command::Hold { needs, hold, hold_from, known }, cx).is_some() {
                *self = DueHold::Proposed;
            }
        }
    }
}

impl Consensus {
    /// No survey calls for a hold yet.
    pub fn hold_from(&self) -> u64 {
        0
    }
}
