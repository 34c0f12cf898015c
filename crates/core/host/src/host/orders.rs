//! An operator's orders about hosts and data that are gone.
//!
//! A copy of an order can wait in a broken connection, and arrive after a later order. So each names
//! the version that its caller had read, and counts only if nothing has been decided since.

use crate::api::call::{Call, CallId, Refusal, Reply};
use crate::cell::decisions::Verdict;

use crate::host::state::Host;
use crate::raft::members::REPLICAS;
use ironfield_protocol::{GroupId, NodeId};

impl Host {
    pub(super) fn on_order(&mut self, id: CallId, order: Call, as_of: Option<u64>) {
        let decided = match order {
            Call::GiveUp { host, given_up: true } => self.decide(host, Verdict::GivenUp, as_of),
            Call::GiveUp { host, given_up: false } => self.decide(host, Verdict::InService, as_of),
            Call::AcceptLoss(host) => self.decide(host, Verdict::Lost, as_of),
            Call::Destroyed(_, host) => self.note_destroyed(host, as_of),
            Call::Decommission(host) => self.decommission(host, as_of),
            Call::Remove { host, was_lost, .. } => self.remove(host, was_lost, as_of.unwrap_or(0)),
            Call::AcceptDamage(group) => return self.accept_damage(id, group, as_of),
            Call::AcceptUntraced => match self.cx.cell.register.untraced.accept(as_of) {
                true => Ok(()),
                false => Err(Refusal::NoEffect(
                    "no group may be lost, or more data has been lost since this command was given"
                        .into(),
                )),
            },
            Call::Init => {
                let reply = self.init(as_of);
                return self.cx.out.reply(id, reply);
            }
            _ => Err(Refusal::Invalid("that call has no version".into())),
        };
        match decided {
            Ok(()) => self.answer_when_saved(id),
            Err(refusal) => self.cx.out.reply(id, Err(refusal)),
        }
    }

    fn decide(
        &mut self,
        host: NodeId,
        verdict: Verdict,
        as_of: Option<u64>,
    ) -> Result<(), Refusal> {
        let (cell, now) = (&mut self.cx.cell, self.cx.now);
        if verdict == Verdict::Lost && (!cell.is_silent(now, host) || cell.is_deaf(now, host)) {
            return Err(Refusal::Invalid(format!("host {host} is not lost: it is running")));
        }

        if verdict == Verdict::InService && cell.register.departures.is_removed(host) {
            return Err(Refusal::Invalid(format!(
                "host {host} has been removed, and can return only on an empty disk"
            )));
        }
        let decisions = &mut cell.register.decisions;
        let (known, standing) = (decisions.version(host), decisions.verdict(host));
        let version = as_of.unwrap_or(known);
        let is_so = standing == verdict || (standing, verdict) == (Verdict::Lost, Verdict::GivenUp);
        if is_so && version <= known {
            if as_of == Some(known) && standing != Verdict::Lost {
                // It changes nothing, but an earlier order that is still on its way must not either.
                decisions.decide(host, verdict);
            }
            return Err(Refusal::NoEffect(match verdict {
                Verdict::Lost => format!("the loss of host {host} is already accepted"),
                Verdict::GivenUp => format!("host {host} is already given up"),
                Verdict::InService => format!("no operator has given host {host} up"),
            }));
        }
        if version < known {
            cov_mark::hit!(late_order_refused);
            return Err(Refusal::Invalid(format!("a later command about host {host} came first")));
        }
        decisions.decide_after(version, host, verdict);
        cell.register.departures.tidy(decisions, &cell.register.ages);
        if verdict == Verdict::Lost {
            // Should the host come back, it then counts only once every voter has heard it, and so
            // has withdrawn the loss.
            cell.fence(host);
            cell.revoke_admissions();
            self.note_lost_disks();
            self.replicas.survey_stranded(&mut self.cx);
        }
        Ok(())
    }

    fn note_destroyed(&mut self, host: NodeId, as_of: Option<u64>) -> Result<(), Refusal> {
        if let Err(refusal @ Refusal::Invalid(_)) = self.decide(host, Verdict::Lost, as_of) {
            return Err(refusal);
        }
        let register = &mut self.cx.cell.register;
        let version = register.decisions.version(host);
        // The register may have brought this very order's verdict ahead of it.
        if as_of.is_some_and(|it| it.saturating_add(1) < version) {
            return Err(Refusal::Invalid(format!("a later command about host {host} came first")));
        }
        register.departures.note_destroyed(host, version);
        Ok(())
    }

    fn decommission(&mut self, host: NodeId, as_of: Option<u64>) -> Result<(), Refusal> {
        let cell = &self.cx.cell;
        let departures = &cell.register.departures;
        if departures.is_removed(host) || departures.requested().any(|it| it == host) {
            return Ok(());
        }
        if cell.hosts().filter(|&(it, _)| it != host && !cell.is_given_up(it)).count() < REPLICAS {
            let why = format!(
                "the cell would have fewer than three hosts without host {host}; first add another"
            );
            return Err(Refusal::Invalid(why));
        }
        let known = cell.register.decisions.version(host);
        if as_of.is_some_and(|version| version < known) {
            return Err(Refusal::Invalid(format!("a later command about host {host} came first")));
        }
        if let Err(refusal @ Refusal::Invalid(_)) = self.decide(host, Verdict::GivenUp, as_of) {
            return Err(refusal);
        }
        let register = &mut self.cx.cell.register;
        register.departures.request(host, register.decisions.version(host));
        Ok(())
    }

    /// The order covers only what is known to be lost now, and not any later loss.
    fn accept_damage(&mut self, call: CallId, group: GroupId, as_of: Option<u64>) {
        if self.may_discard(group, as_of) {
            self.drop_sealed(group);
            return self.answer_when_saved(call);
        }
        let reply = match self.replicas.wake(group) {
            None if self.cx.cell.may_have_lost(group) => {
                return self.give_up_if_unheld(group, call);
            }
            Some(replica) if replica.has_stopped(group, &self.cx) => {
                match self.seal(group, as_of) {
                    Ok(()) => return self.answer_when_saved(call),
                    Err(refusal) => Err(refusal),
                }
            }
            _ if self.cx.segments.accept_loss(group) => {
                match self.replicas.leading(group, &mut self.cx) {
                    Some(mut leading) => return leading.on_call(call, Call::AcceptDamage(group)),
                    None => Ok(Reply::Done),
                }
            }
            _ if self.cx.cell.is_sealed(group) => {
                Err(Refusal::NoEffect(format!("group {group} is already sealed")))
            }
            _ => {
                Err(Refusal::NoEffect(format!("group {group} is not known to have lost anything")))
            }
        };
        self.cx.out.reply(call, reply);
    }
}
