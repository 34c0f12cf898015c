//! An operator's commands. Neither excuses a split, so either may be given at any host at any time.

use crate::state::{Body, Entry, Id, Incarnation, Role, State, Verdict, turns};
use crate::step::require;
use crate::{Rule, Spec};

impl Spec {
    pub(crate) fn accept_loss(&self, state: &State, id: Id, peer: Id) -> Option<State> {
        let (lost, mut next) = (state.get(peer)?.slot(), state.clone());
        require(state.get(id)?.slot() != lost)?;
        let me = next.edit(id);
        me.disk.verdicts.0[lost] = Verdict::Lost;
        if self.keeps(Rule::AcceptedLossSupersedes) {
            let number = me.register[lost].number + 1;
            me.register[lost] = Incarnation { number, random: i8::MIN };
        }
        me.save_register();
        Some(next)
    }

    /// The replica leaves Raft, and archives the start of the match. No other host need hear of that.
    pub(crate) fn seal(&self, state: &State, id: Id) -> Option<State> {
        let me = state.get(id)?;
        require(me.disk.log.exists() && me.role != Role::Sealed)?;
        let mut kept = match self.keeps(Rule::SealKeepsOnlyCommittedTurns) {
            true => self.served(&me.disk.log),
            false => turns(&me.disk.log.entries),
        };
        if !self.keeps(Rule::CutOffIsNoTurn) {
            kept.push(Entry { term: me.disk.term, body: Body::CutOff });
        }

        let mut next = state.clone();
        next.edit(id).role = Role::Sealed;
        next.archived.insert(kept);
        Some(next)
    }
}
