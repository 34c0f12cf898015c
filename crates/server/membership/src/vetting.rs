//! Has the view judge both ends of every peer connection and every call between nodes, and acts on its verdict.

use crate::shared::Membership;
use ironfield_core_membership::{Entry, Rejection, Verdict};
use ironfield_protocol::Identity;

impl Membership {
    /// Accepts or rejects the process `caller`, which means to reach `meant`.
    pub fn vet_caller(&self, caller: &Entry, meant: Identity) -> Result<(), Box<Rejection>> {
        let verdict = self.view().vet_caller(caller, meant);
        self.act_on(verdict, caller)
    }

    /// Accepts or rejects the process `callee`, which has accepted this one's call for `meant`.
    pub fn vet_callee(&self, callee: &Entry, meant: Identity) -> Result<(), Box<Rejection>> {
        let verdict = self.view().vet_callee(callee, meant);
        self.act_on(verdict, callee)?;
        if let Some(founding) = self.view().founding_shown_by(callee) {
            self.set_founding(founding);
        }
        Ok(())
    }

    fn act_on(&self, verdict: Verdict, other: &Entry) -> Result<(), Box<Rejection>> {
        if verdict.is_clash {
            self.0.clashes.with(|clashes, now| clashes.note(now, other));
        }
        if verdict.is_news {
            self.update(|view| view.merge(other.clone()));
        }
        verdict.outcome
    }

    /// Describes each process that is claiming a place in this cell which is not its own.
    pub fn clashes(&self) -> Vec<String> {
        let view = self.view();
        self.0.clashes.with(|clashes, now| clashes.describe(now, &view))
    }
}
