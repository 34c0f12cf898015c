//! What a survey makes of replicas that are in another era than the best log.
//!
//! Raft is safe within an era only if all of its replicas began from one log, and none has forgotten
//! it since. A host that returns after its loss was accepted may find either to be untrue.
//!
//! Like the rest of the survey this reads no state of the host, and the model checker runs it.

use crate::raft::members::Members;
use crate::raft::position::{Position, era};
use crate::recovery::answer::Holding;
use crate::recovery::survey::{BestLog, Survey};
use ironfield_protocol::NodeId;

/// The latest era that a survey shows.
#[derive(Clone, Copy, Default)]
pub struct LatestEra {
    number: u64,
    /// Where the logs of its replicas end, if that is one place.
    end: Option<Position>,
}

impl LatestEra {
    /// Whether a log that ends here may take part in this era. Until the era has entries, its replicas may
    /// elect a leader that lacks whatever they lack. So any other log than theirs needs an era of its own.
    pub fn admits(&self, last: Position) -> bool {
        era(last.term) >= self.number || self.end == Some(last)
    }
}

impl Survey {
    /// Leaves out the logs of higher eras that give way to a log with a later order. If there were any,
    /// returns the date of that order, by which a new era must outrank them.
    pub fn set_aside_earlier_orders(&mut self, now_unix_s: u64) -> Option<u64> {
        let lineages = self.holdings().map(|(_, held)| &held.lineage);
        let latest = lineages.max_by_key(|lineage| lineage.last_order())?.clone();
        let gives_way = |host, held: &Holding| {
            latest.has_an_order_beyond(&held.lineage)
                && held.lineage.gives_way_to(&latest, host, now_unix_s)
        };
        let answers = self.answers.iter_mut();
        let set_aside =
            answers.filter_map(|(&host, it)| it.holding.take_if(|held| gives_way(host, held)));
        (set_aside.count() > 0).then(|| latest.last_order())
    }

    pub fn latest_era(&self) -> LatestEra {
        let mut ends = self.in_latest_era().map(|(_, held)| held.last);
        let end = ends.next().filter(|&first| ends.all(|end| end == first));
        LatestEra { number: era(self.highest_term()), end }
    }

    fn in_latest_era(&self) -> impl Iterator<Item = (NodeId, &Holding)> {
        let latest = era(self.highest_term());
        self.holdings().filter(move |(_, held)| era(held.term) == latest)
    }

    /// Whether the latest era is about to elect its first leader, among other voters than the best log's.
    /// An era that began from the best log could then elect one too, and would outrank it.
    pub fn awaits_an_election(&self) -> bool {
        self.other_members().is_some_and(|members| {
            let running = self.in_latest_era().filter(|(_, held)| held.is_active);
            running.filter(|(host, _)| members.voters.contains(host)).count() >= members.majority()
        })
    }

    /// The members in the latest era, if that began from a worse log than the best, with other voters.
    pub(super) fn other_members(&self) -> Option<&Members> {
        let theirs = self.in_latest_era().map(|(_, held)| held).max_by_key(|held| held.last)?;
        let best = self.best().filter(|best| best.last > theirs.last)?;
        let is_apart = era(best.last.term) < era(theirs.term);
        (is_apart && best.members.voters != theirs.members.voters).then_some(&theirs.members)
    }

    /// Whether that host may have been in the best log's era, and have forgotten it. It is in a lower one,
    /// which that log never went through, and which a slow clock may have dated after an accepted loss.
    pub fn may_have_left_the_era(&self, host: NodeId, best: BestLog) -> bool {
        let Some(answer) = self.answers.get(&host) else { return false };
        let held = answer.holding.as_ref().map(|held| held.term);
        let term = held.max(answer.damage.map(|extent| extent.term)).unwrap_or(0);
        let invited = best.members.invitations.get(&host);
        invited.is_some_and(|it| it.incarnation != answer.incarnation)
            && best.lineage.has_bypassed(era(term))
    }
}
