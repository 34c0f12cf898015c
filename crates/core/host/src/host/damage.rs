//! An operator's order to go on without data that is damaged on every disk.

use crate::api::call::{Refusal, Reply};
use crate::host::erased_keys::STAND_IN;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use ironfield_protocol::GroupId;

impl Host {
    /// Carries out `Call::AcceptDamage`. The order covers only what is known to be lost now, and
    /// not any later loss.
    pub(super) fn accept_damage(&mut self, group: GroupId) -> Result<Reply, Refusal> {
        if group == STAND_IN && self.suspects_erased_keys() {
            self.accepts_erased_keys = true;
            return Ok(Reply::Done);
        }
        match self.replicas.wake(group) {
            Some(Replica::Recovering(recovery)) if recovery.repair().is_blocked() => {
                recovery.accept_damage(&mut self.cx);
                Ok(Reply::Done)
            }
            _ if self.cx.segments.accept_loss(group) => Ok(Reply::Done),
            _ => {
                Err(Refusal::NoEffect(format!("group {group} is not known to have lost anything")))
            }
        }
    }
}
