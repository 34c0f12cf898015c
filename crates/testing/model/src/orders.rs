//! An operator's `accept-loss`, and the eras that follow it.

use crate::state::{Body, Committed, Entry, HOSTS, Id, Incarnation, Process, Role, State};
use crate::{Rule, Spec, require};

const TERMS_PER_ERA: u8 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Verdict {
    #[default]
    InService,
    Lost,
    Withdrawn,
}

/// What one host knows of the operator's orders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Orders {
    verdicts: [Verdict; HOSTS],
    date: u8,
}

impl Orders {
    pub fn is_lost(&self, host: usize) -> bool {
        self.verdicts[host] == Verdict::Lost
    }

    pub fn on_heard(&mut self, host: usize) {
        if self.is_lost(host) {
            self.verdicts[host] = Verdict::Withdrawn;
        }
    }

    pub fn merge(&mut self, other: Orders) {
        self.verdicts = std::array::from_fn(|host| self.verdicts[host].max(other.verdicts[host]));
        self.date = self.date.max(other.date);
    }
}

impl Spec {
    pub(crate) fn accept_loss(&self, state: &State, id: Id, peer: Id) -> Option<State> {
        let (lost, mut next) = (state.get(peer)?.slot(), state.clone());
        next.date += 1;
        let held = state.committed.iter().zip(&state.get(id)?.disk.log.entries);
        next.committed.truncate(held.take_while(|(it, entry)| it.entry == **entry).count());
        next.edit(peer).is_written_off = true;

        let date = next.date;
        let me = next.edit(id);
        (me.disk.orders.verdicts[lost], me.disk.orders.date) = (Verdict::Lost, date);
        if self.keeps(Rule::AcceptedLossSupersedes) {
            let number = me.register[lost].number + 1;
            me.register[lost] = Incarnation { number, random: i8::MIN };
        }
        me.save_register();
        Some(next)
    }

    /// The first term of the era that this process would begin after `term`.
    pub(crate) fn new_era(&self, me: &Process, term: u8) -> u8 {
        let date = if self.keeps(Rule::EraIsDatedByItsOrder) { me.disk.orders.date } else { 0 };
        ((term / TERMS_PER_ERA).max(2 * date) + 1) * TERMS_PER_ERA
    }

    pub(crate) fn force(&self, state: &State, id: Id, spare: Id) -> Option<State> {
        let (me, spare) = (state.get(id)?, state.get(spare)?);
        let voters = me.disk.log.members().voters.into_iter().map(|voter| voter.0 as Id);
        let lost: Vec<_> = voters.filter(|&voter| voter != me.host).collect();
        require(lost.iter().all(|&host| me.disk.orders.is_lost(host.into())))?;
        require(matches!(me.role, Role::Surveying(_)))?;

        let (mut log, term) = (me.disk.log.clone(), self.new_era(me, me.disk.term));
        let added = [
            Body::AddLearner(spare.host, spare.disk.incarnation),
            Body::Promote(spare.host, me.register),
        ];
        let removed = lost.iter().flat_map(|&host| [Body::Remove(host); 2]);
        log.entries.extend(added.into_iter().chain(removed).map(|body| Entry { term, body }));
        log.commit = log.entries.len();

        let mut next = state.clone();
        let news = log.entries.iter().skip(state.committed.len());
        next.committed.extend(news.map(|&entry| Committed { entry, in_term: term }));
        self.take_part(next.edit(id), log, term);
        Some(next)
    }
}
