//! Calls the rivals for this process's id, so that [`Tenure`] can tell whether they live.

#[cfg(test)]
mod tests;

use crate::gossip::LocalNode;
use crate::shared::Membership;
use ironfield_core_membership::{Entry, Ousted, Rejection, Tenure};
use ironfield_protocol::FoundingId;
use std::time::Duration;
use tokio::time::Instant;

/// How long a rival has to answer.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

const CALL_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl Membership {
    /// Why this process must stop, if it must.
    pub fn ousted(&self) -> Option<Ousted> {
        self.view().ousted().cloned()
    }

    /// Stops this process, whose core has learnt that its host has been removed.
    pub fn on_removed(&self) {
        self.update(|view| view.oust(Ousted::Removed(self.me().id)));
    }

    /// Records the founding of this node's cell, which has then accepted this process.
    pub fn set_founding(&self, founding: FoundingId) {
        self.update(|view| view.join(founding));
    }

    /// Takes note of another node's refusal to talk to this one.
    pub fn on_rejected(&self, rejection: &Rejection) {
        self.update(|view| self.0.tenure.with(|it, now| it.on_rejected(now, view, rejection)));
    }

    /// Settles the claim of every rival that this process hears of. Never returns.
    pub async fn keep_holding_id(&self, node: &impl LocalNode) {
        let mut changes = self.subscribe();
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let rival = changes.borrow_and_update().rival().cloned();
            if let Some(rival) = rival {
                let is_alive = self.is_heard_by_others(node, &rival).await;
                self.update(|view| if is_alive { view.give_way() } else { view.outbid(&rival) });
            }
        }
    }

    /// Calls the rival until it is clear whether it lives. One that answers does so with a
    /// rejection, which stops this process in [`Membership::on_rejected`].
    async fn is_heard_by_others(&self, node: &impl LocalNode, rival: &Entry) -> bool {
        let Some(url) = &rival.info.api else { return false };
        let began = Instant::now();
        while !Tenure::is_rival_alive(began.elapsed()) {
            let gossip = self.gossip(node);
            let call = node.send(url, rival.identity(), &gossip);
            let is_accepted = matches!(tokio::time::timeout(ANSWER_WITHIN, call).await, Ok(Ok(_)));
            if self.0.tenure.with(|it, now| it.is_rival_dead(now, is_accepted)) {
                return false;
            }
            tokio::time::sleep(CALL_AGAIN_AFTER).await;
        }
        true
    }
}
