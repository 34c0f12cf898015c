//! How a process comes to hold its id, and how it finds out that it must stop.
//!
//! Nodes accept only the highest-ranking process that they know for an id, and a process starts at
//! the lowest rank. So a restarted process and a mistaken twin are both rejected at first, and are
//! told who holds the id. Each calls that *rival*. If the rival answers, or other nodes go on
//! hearing it, the caller stops. Otherwise it outbids the rival and names it as replaced, and the
//! rival stops if it ever hears of that.
//!
//! A process stops only for a rank above its own, and ranks only rise, so two never stop for each
//! other. `journal/identity.md` has the alternatives.

#[cfg(test)]
mod tests;

use crate::gossip::LocalNode;
use crate::{Entry, Membership, Ousted, Rejection, lock};
use ironfield_protocol::{FoundingId, Mismatch};
use std::time::Duration;
use tokio::time::Instant;

/// How long a rival has to answer.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// How long another node's word that it hears the rival is good for. A rejected process dials
/// several times in that time, and is told afresh.
const HEARSAY_LASTS: Duration = Duration::from_millis(600);

const CALL_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// A rival that cannot be called counts as alive once other nodes have gone on hearing it for this
/// long. They drop their connections to a silent process much sooner.
const HEARSAY_PROVES_AFTER: Duration = Duration::from_secs(10);

/// How long a newcomer that another cell rejects goes on looking for a host of its own.
const OWN_CELL_FOUND_WITHIN: Duration = Duration::from_secs(3);

/// When this process was last, or first, given each kind of bad news.
#[derive(Default)]
pub(crate) struct Warnings {
    rival_last_heard: Option<Instant>,
    other_cell_first_met: Option<Instant>,
}

impl Membership {
    /// Why this process must stop, if it must.
    pub fn ousted(&self) -> Option<Ousted> {
        self.view().ousted.clone()
    }

    pub(crate) fn oust(&self, why: Ousted) {
        self.update(|view| view.oust(why));
    }

    /// Stops this process, whose core has learnt that its host has been removed.
    pub fn on_removed(&self) {
        self.oust(Ousted::Removed(self.me().id));
    }

    /// Records the founding of this node's cell, which only the first call can do. A node learns
    /// it from the cell, so the cell has accepted this process.
    pub fn set_founding(&self, founding: FoundingId) {
        self.update(|view| view.set_founding(founding) | view.establish());
    }

    pub(crate) fn on_accepted_by(&self, other: &Entry) {
        let me = self.view().me().clone();
        let is_own_host = other.is_host() && other.info.cell == me.info.cell && other.run != me.run;
        let Some(founding) = other.founding.filter(|_| is_own_host) else { return };
        let is_news = match me.founding {
            Some(_) => !me.is_established(),
            // A host is told by its core. A newcomer's word is not enough for a gateway, because
            // it may have been started on another cell's directory.
            None => !me.is_host() && other.is_established(),
        };
        if is_news {
            self.set_founding(founding);
        }
    }

    /// Takes note of another node's refusal to talk to this one.
    pub fn on_rejected(&self, rejection: &Rejection) {
        let (me, by) = (self.view().me().clone(), &rejection.by);
        match (by.identity().check(me.identity().any_node()), &rejection.holder) {
            (Ok(()), Some(holder)) => {
                if rejection.hears_holder {
                    lock(&self.0.warnings).rival_last_heard = Some(Instant::now());
                }
                let is_first_hand = holder.run == by.run;
                self.update(|view| view.merge(holder.clone()) | (is_first_hand && view.give_way()));
            }
            // A process that its own cell has accepted is never stopped by a stranger.
            (Err(mismatch @ Mismatch::Founding { .. }), _)
                if by.is_established() && !me.is_established() =>
            {
                let now = Instant::now();
                let first_met = *lock(&self.0.warnings).other_cell_first_met.get_or_insert(now);
                if now - first_met >= OWN_CELL_FOUND_WITHIN {
                    self.oust(Ousted::OtherCell(mismatch));
                }
            }
            _ => {}
        }
    }

    /// Settles the claim of every rival that this process hears of. Never returns.
    pub async fn keep_holding_id(&self, node: &impl LocalNode) {
        let mut changes = self.subscribe();
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let rival = changes.borrow_and_update().rival.clone();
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
        while began.elapsed() < HEARSAY_PROVES_AFTER {
            let gossip = self.gossip(node);
            let call = node.send(url, rival.identity(), &gossip);
            // Only this very process accepts the call, and then it has the rival's address.
            let is_own_address =
                matches!(tokio::time::timeout(ANSWER_WITHIN, call).await, Ok(Ok(_)));
            let heard_at = lock(&self.0.warnings).rival_last_heard;
            if is_own_address || heard_at.is_none_or(|at| at.elapsed() > HEARSAY_LASTS) {
                return false;
            }
            tokio::time::sleep(CALL_AGAIN_AFTER).await;
        }
        true
    }
}
