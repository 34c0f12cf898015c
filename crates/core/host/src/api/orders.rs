//! The rule for the operator's orders that every host is given: a success means that the order is carried out,
//! a refusal that nothing has changed, and any other outcome says that it is in doubt.
//!
//! The register spreads whatever one host does, and no other's refusal undoes that. So the whole cell is
//! looked at before any host is told, and one host, the *arbiter*, is told before the rest.

use crate::api::call::{Call, HostView, Overview, Refusal, Reply};
use crate::raft::members::REPLICAS;
use ironfield_protocol::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// What the nodes of a cell have just said that bears on one order.
pub struct OrderCase<'a> {
    pub order: &'a Call,
    /// The cell's hosts, each with its zone if the cell is to survive the loss of one.
    pub hosts: BTreeMap<NodeId, Option<&'a str>>,
    /// The answers of those that gave one.
    pub cores: BTreeMap<NodeId, &'a Overview>,
    /// The hosts that an operator has given up.
    pub given_up: Vec<NodeId>,
}

/// Why an order is not known to have been carried out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OrderFailure {
    /// Nothing has changed.
    Refused(String),
    /// Nothing has changed, since hosts do not answer.
    Unheard(String),
    /// It may have taken effect, or may yet. To repeat it is safe.
    InDoubt(String),
}

/// What each host that was told has answered. `Refusal::Unavailable` also stands for no answer.
pub type OrderAnswers = BTreeMap<NodeId, Result<Reply, Refusal>>;

impl OrderCase<'_> {
    /// Fails if no host may be told.
    pub fn check(&self) -> Result<(), OrderFailure> {
        if let &(Call::AcceptLoss(host) | Call::Destroyed(_, host)) = self.bare_order()
            && self.is_seen(host, |it| it.heard || it.deaf)
        {
            return Err(OrderFailure::Refused(format!("host {host} is not lost: it is running")));
        }

        match self.lack_of_quorum(&self.cores.keys().copied().collect()) {
            Some(why) => Err(OrderFailure::Unheard(format!(
                "{why}; give the command at a node that reaches most of the cell, or start the others"
            ))),
            None => Ok(()),
        }
    }

    /// The hosts that are to be told, lowest first. One that shows no sign of life learns it from the register.
    pub fn recipients(&self) -> Vec<NodeId> {
        let runs = |&it: &NodeId| self.cores.contains_key(&it) || self.is_seen(it, |it| it.heard);
        self.hosts.keys().copied().filter(runs).collect()
    }

    /// The host to tell first. Orders that exclude each other meet there, so only one of them is passed on.
    pub fn arbiter(&self) -> Option<NodeId> {
        let subject = self.subject()?;
        // A host does not record its own removal. But any two decommissionings must meet.
        let is_about_the_cell = matches!(self.bare_order(), Call::Decommission(..));
        self.cores.keys().copied().find(|&it| is_about_the_cell || it != subject)
    }

    /// The hosts to tell once the arbiter, if there is one, has given these `answers`.
    pub fn rest(&self, answers: &OrderAnswers) -> Vec<NodeId> {
        let mut hosts = self.recipients();
        hosts.retain(|it| !answers.contains_key(it) && refusal_among(answers).is_none());
        hosts
    }

    /// The hosts that were told and gave no answer, but for the one that the order is about.
    pub fn missed(&self, answers: &OrderAnswers) -> Vec<NodeId> {
        let missed = answers.iter().filter(|it| is_missed(it.1)).map(|it| *it.0);
        missed.filter(|&it| Some(it) != self.subject()).collect()
    }

    /// What has become of the order. `running` are those that have [missed](Self::missed) it, and are still heard.
    pub fn outcome(&self, answers: &OrderAnswers, running: &[NodeId]) -> Result<(), OrderFailure> {
        let has_acted = answers.values().any(Result::is_ok);
        let may_have_acted = answers.iter().find(|it| it.1.is_ok() || is_missed(it.1));
        let no_effect = answers.values().rev().find_map(|it| match it {
            Err(Refusal::NoEffect(why)) if !has_acted => Some(why.clone()),
            _ => None,
        });
        let have_it = answers.iter().filter(|it| !is_missed(it.1)).map(|it| *it.0).collect();
        let unasked = self.may_know_of_a_loss(&have_it);
        let doubt = match (refusal_among(answers).or(no_effect), may_have_acted) {
            (Some(why), None) if refusal_among(answers).is_none() && !unasked.is_empty() => {
                Some(format!(
                    "{why}, unless host(s) {} have accepted its loss, which is then taken back",
                    listed(&unasked)
                ))
            }
            (Some(why), None) => return Err(OrderFailure::Refused(why)),
            (None, None) => return Err(OrderFailure::Unheard("no host answered".into())),
            _ if !running.is_empty() => {
                Some(format!("host(s) {} are running but did not get the command", listed(running)))
            }
            (Some(why), Some((host, _))) => Some(format!("{why}, but host {host} may have acted")),
            _ if !has_acted => Some("no host answered".into()),
            _ => self.lack_of_quorum(&have_it),
        };
        doubt.map_or(Ok(()), |why| Err(OrderFailure::InDoubt(why)))
    }

    /// The hosts beyond those `present` at which a take-back that finds nothing to do may yet have an effect. It bars
    /// any earlier order all the same, and a lone host can accept a loss.
    fn may_know_of_a_loss(&self, present: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let Call::GiveUp { host, given_up: false } = *self.bare_order() else { return Vec::new() };
        let absent = self.hosts.keys().copied().filter(|it| *it != host && !present.contains(it));
        absent.filter(|&it| !self.is_seen(it, |it| it.lost)).collect()
    }

    fn bare_order(&self) -> &Call {
        match self.order {
            Call::AsOf(_, order) => order,
            order => order,
        }
    }

    /// The host that the order is about.
    fn subject(&self) -> Option<NodeId> {
        match *self.bare_order() {
            Call::GiveUp { host, .. }
            | Call::AcceptLoss(host)
            | Call::Destroyed(_, host)
            | Call::Decommission(host)
            | Call::Remove { host, .. } => Some(host),
            _ => None,
        }
    }

    fn is_seen(&self, host: NodeId, is_so: impl Fn(&HostView) -> bool) -> bool {
        self.cores.values().flat_map(|core| &core.hosts).any(|it| it.id == host && is_so(it))
    }

    /// Says why the hosts that are `present` cannot speak for the cell, if the order needs that. The rest may be
    /// running, and would go on counting on a host that these had given up.
    ///
    /// Accepting a loss needs no such number, since it is the way back when most hosts are gone. For the same
    /// reason it does not lower the number that it takes to give another host up.
    fn lack_of_quorum(&self, present: &BTreeSet<NodeId>) -> Option<String> {
        let gives_up = match *self.bare_order() {
            Call::GiveUp { given_up, .. } => given_up,
            Call::Decommission(..) => true,
            _ => return None,
        };
        let known = self.cores.values().flat_map(|core| &core.hosts).map(|it| it.id);
        let all = BTreeSet::from_iter(known.chain(self.hosts.keys().copied()));
        let is_lost = |host| self.is_seen(host, |it| it.lost);
        let absent = all.difference(present).copied().filter(|&it| gives_up || !is_lost(it));
        let absent = Vec::from_iter(absent);
        let serving = absent.iter().filter(|&&it| is_lost(it) || !self.given_up.contains(&it));
        let are_most = present.len() > absent.len()
            || present.len() >= REPLICAS && present.len() > serving.clone().count();
        let zone = |host| self.hosts.get(host).copied().flatten();
        let zones = BTreeSet::from_iter(present.iter().filter_map(zone));
        let other_zones = &BTreeSet::from_iter(serving.filter_map(zone)) - &zones;
        let is_one_zone_alone = zones.len() == 1 && other_zones.len() > 1;
        let rest = if are_most { "are all in one zone" } else { "are too few" };
        (!are_most || is_one_zone_alone)
            .then(|| format!("host(s) {} do not answer, and the others {rest}", listed(&absent)))
    }
}

fn is_missed(answer: &Result<Reply, Refusal>) -> bool {
    matches!(answer, Err(Refusal::Unavailable | Refusal::NotLeader { .. }))
}

fn refusal_among(answers: &OrderAnswers) -> Option<String> {
    answers.iter().filter(|it| !is_missed(it.1)).find_map(|(host, answer)| match answer {
        Ok(_) | Err(Refusal::NoEffect(_)) => None,
        Err(why) => Some(format!("host {host} refused: {why}")),
    })
}

/// Writes ids as "1, 2, 3".
pub fn listed(ids: &[NodeId]) -> String {
    ids.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
}
