//! An operator's `accept-loss`, and the eras that follow it.

use crate::state::{Body, Committed, Entry, HOSTS, Id, Incarnation, Process, Role, State};
use crate::{Rule, Spec, require};
use ironfield_core_host::inspect;

const TERMS_PER_ERA: u8 = 16;

/// The time between two of the model's eras, which is more than sound clocks may differ by.
const ERA_S: u64 = 100;
const REAL_TERMS_PER_ERA: u64 = ERA_S * inspect::ERAS_PER_SECOND * inspect::TERMS_PER_ERA;

/// How many eras there are from the date of one order to that of the next.
const ERAS_PER_DATE: u8 = 2;

pub fn era(term: u8) -> u8 {
    term / TERMS_PER_ERA
}

/// The term that the server would have in place of this one.
pub fn real_term(term: u8) -> u64 {
    u64::from(era(term)) * REAL_TERMS_PER_ERA + u64::from(term % TERMS_PER_ERA)
}

pub fn model_term(term: u64) -> u8 {
    (term / REAL_TERMS_PER_ERA) as u8 * TERMS_PER_ERA + (term % REAL_TERMS_PER_ERA) as u8
}

/// The first term of the era after that of `term`.
pub fn next_era(term: u8) -> u8 {
    (era(term) + 1) * TERMS_PER_ERA
}

/// The wall clock at the order of this date, which is that of the first era that it begins.
pub fn unix_s_of(date: u8) -> u64 {
    u64::from(date * ERAS_PER_DATE + 1) * ERA_S
}

/// The first term of that era.
pub fn first_term_at(unix_s: u64) -> u8 {
    (unix_s / ERA_S) as u8 * TERMS_PER_ERA
}

impl State {
    /// What a right clock shows, which is after every era that follows from the orders so far.
    pub fn unix_s(&self) -> u64 {
        u64::from((self.date + 2) * ERAS_PER_DATE) * ERA_S
    }
}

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
    /// When each host's loss was last accepted.
    dates: [u8; HOSTS],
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
        self.dates = std::array::from_fn(|host| self.dates[host].max(other.dates[host]));
    }
}

impl Spec {
    pub(crate) fn accept_loss(&self, state: &State, id: Id, peer: Id) -> Option<State> {
        let (lost, mut next) = (state.get(peer)?.slot(), state.clone());
        next.date += 1;
        let held = state.committed.iter().zip(&state.get(id)?.disk.log.entries);
        let kept = held.take_while(|(it, entry)| it.entry == **entry).count();
        next.given_up.extend((kept..).zip(next.committed.drain(kept..).map(|it| it.entry)));
        next.edit(peer).is_written_off = true;

        let date = next.date;
        let me = next.edit(id);
        (me.disk.orders.verdicts[lost], me.disk.orders.dates[lost]) = (Verdict::Lost, date);
        if self.keeps(Rule::AcceptedLossSupersedes) {
            let number = me.register[lost].number + 1;
            me.register[lost] = Incarnation { number, random: i8::MIN };
        }
        me.save_register();
        Some(next)
    }

    /// The same order, with a date that no right clock shows before the search ends.
    pub(crate) fn accept_loss_early(&self, state: &State, id: Id, peer: Id) -> Option<State> {
        let mut next = self.accept_loss(state, id, peer)?;
        next.edit(id).disk.orders.dates[state.get(peer)?.slot()] += 4;
        Some(next)
    }

    /// The entry that this leader must write before a turn, if its log does not show the last order.
    pub(crate) fn order_to_log(&self, me: &Process) -> Option<Body> {
        let Orders { verdicts, dates } = me.disk.orders;
        require(verdicts.contains(&Verdict::Lost) && self.keeps(Rule::OrderWithNoEraIsLogged))?;
        let standing = |host| if me.disk.orders.is_lost(host) { dates[host] } else { 0 };
        let body = Body::LossAccepted(std::array::from_fn(standing));
        me.disk.log.entries.iter().all(|entry| entry.body != body).then_some(body)
    }

    /// The first term of the era that this process would begin after `term`.
    pub(crate) fn new_era(&self, me: &Process, term: u8) -> u8 {
        let last = me.disk.orders.dates.into_iter().max();
        let date = last.filter(|_| self.keeps(Rule::EraIsDatedByItsOrder)).unwrap_or(0);
        next_era(term.max(ERAS_PER_DATE * date * TERMS_PER_ERA))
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
