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

use crate::entry::Entry;
use crate::ousted::Ousted;
use crate::vetting::Rejection;
use crate::view::View;
use ironfield_protocol::{FoundingId, Mismatch, Time};
use std::time::Duration;

/// How long another node's word that it hears the rival is good for. A rejected process dials
/// several times in that time, and is told afresh.
const HEARSAY_LASTS: Duration = Duration::from_millis(600);

/// A rival that cannot be called counts as alive once other nodes have gone on hearing it for this
/// long. They drop their connections to a silent process much sooner.
const HEARSAY_PROVES_AFTER: Duration = Duration::from_secs(10);

/// How long a newcomer that another cell rejects goes on looking for a host of its own.
const OWN_CELL_FOUND_WITHIN: Duration = Duration::from_secs(3);

/// When this process was last, or first, given each kind of bad news.
#[derive(Default)]
pub struct Tenure {
    rival_last_heard: Option<Time>,
    other_cell_first_met: Option<Time>,
}

impl Tenure {
    /// Takes note of another node's refusal to talk to this one, and returns whether that changed the view.
    pub fn on_rejected(&mut self, now: Time, view: &mut View, rejection: &Rejection) -> bool {
        let (me, by) = (view.me(), &rejection.by);
        match (by.identity().check(me.identity().any_node()), &rejection.holder) {
            (Ok(()), Some(holder)) => {
                if rejection.hears_holder {
                    self.rival_last_heard = Some(now);
                }
                let is_first_hand = holder.run == by.run;
                view.merge(holder.clone()) | (is_first_hand && view.give_way())
            }
            // A process that its own cell has accepted is never stopped by a stranger.
            (Err(mismatch @ Mismatch::Founding { .. }), _)
                if by.is_established() && !me.is_established() =>
            {
                let first_met = *self.other_cell_first_met.get_or_insert(now);
                now - first_met >= OWN_CELL_FOUND_WITHIN && view.oust(Ousted::OtherCell(mismatch))
            }
            _ => false,
        }
    }

    /// Whether the rival counts as dead, after a call to it. Only this very process accepts that call, and then it
    /// has the rival's address.
    pub fn is_rival_dead(&self, now: Time, was_call_accepted: bool) -> bool {
        was_call_accepted || self.rival_last_heard.is_none_or(|at| now - at > HEARSAY_LASTS)
    }

    /// Whether a rival counts as alive that has been called for so long, and has not been found dead.
    pub fn is_rival_alive(called_for: Duration) -> bool {
        called_for >= HEARSAY_PROVES_AFTER
    }
}

impl View {
    /// Why this process must stop, if it must.
    pub fn ousted(&self) -> Option<&Ousted> {
        self.ousted.as_ref()
    }

    /// Another process with this node's id, which outranks this one and may be dead.
    pub fn rival(&self) -> Option<&Entry> {
        self.rival.as_ref()
    }

    /// Records the founding of this node's cell, which only the first call can do. A node learns
    /// it from the cell, so the cell has accepted this process.
    pub fn join(&mut self, founding: FoundingId) -> bool {
        self.set_founding(founding) | self.establish()
    }

    /// The founding to [`join`](Self::join), if it is news that `other` has accepted this process.
    pub fn founding_shown_by(&self, other: &Entry) -> Option<FoundingId> {
        let me = self.me();
        let is_own_host = other.is_host() && other.info.cell == me.info.cell && other.run != me.run;
        let is_news = match me.founding {
            Some(_) => !me.is_established(),
            // A host is told by its core. A newcomer's word is not enough for a gateway, because
            // it may have been started on another cell's directory.
            None => !me.is_host() && other.is_established(),
        };
        other.founding.filter(|_| is_own_host && is_news)
    }
}
