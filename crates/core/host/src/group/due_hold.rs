//! Logs the hold that a survey has called for. Until that entry is applied no replica leads or relays.
//!
//! The entry also commits whatever its leader's log ends with, which no majority may ever have saved. So it
//! says how many turns each room had at the last entry that was known to be committed at the election.

use crate::context::Context;
use crate::group::command::Command;
use crate::group::hold::{Hold, KnownTurns};
use crate::group::state::State;
use crate::raft::consensus::Consensus;
use crate::raft::log::{Body, Entry};
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{MatchId, TurnNumber, frame};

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
            let mut known = KnownTurns::from_iter(live.map(|it| (it.id, it.turns_served())));
            // Recorded turns are the same in any history.
            for (id, turns) in
                consensus.log().after(applied).filter_map(|it| recorded_turns(it, cx))
            {
                if state.find(id).map_or(true, |(_, it)| it.loading) {
                    let known = known.entry(id).or_default();
                    *known = turns.max(*known);
                }
            }
            *self = DueHold::Ready(known);
        }
        if let DueHold::Ready(known) = &*self {
            let hold = Hold { term: consensus.term(), id: cx.rng.u64(1..) };
            let (hold_from, known) = (consensus.hold_from(), known.clone());
            if consensus.propose(&Command::Hold { hold, hold_from, known }, cx).is_some() {
                *self = DueHold::Proposed;
            }
        }
    }
}

/// The match that this entry loads recorded turns into, and how many it then has.
fn recorded_turns(entry: &Entry, cx: &Context) -> Option<(MatchId, TurnNumber)> {
    let Body::Command(encoded) = &entry.body else { return None };
    let (_, Command::Preload { id, turns, .. }) = cx.formats.newest.read_tagged(encoded).ok()?
    else {
        return None;
    };
    let last = Turn::parse(frame::each(turns).map_while(Result::ok).last()?).ok()?;
    Some((id, last.number().saturating_add(1)))
}
