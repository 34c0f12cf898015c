//! Finding a group that this host has never heard of, or showing that it does not exist.
//!
//! "There is no such match" is final for a caller, so gossip is not enough to say it: the news of a
//! group may be held up by one broken link. This host asks every other, after the call has arrived.
//! It denies the match only if they all answer that they know nothing of its group. A silent host
//! is never passed over, unless an operator has accepted its loss, since it may hold the only copy.
//! Nor are two hosts believed whose disks may have forgotten the group, even once they have recovered.
//! And no answers can deny a group whose id shows that the cell issued it. That takes an operator.

use crate::api::call::{CallId, Refusal};
use crate::host::state::{Host, Lookup};
use crate::raft::members::REPLICAS;
use crate::recovery::missing::COPIES_TO_COMMIT;
use crate::wire::{Location, PeerMessage};
use ironfield_protocol::{GroupId, NodeId};
use std::collections::BTreeSet;
use std::time::Duration;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

impl Host {
    /// Asks every other host where `group` is, on behalf of `call`. That gets `denial` if it is nowhere.
    pub(super) fn look_up(&mut self, group: GroupId, call: CallId, denial: Refusal) {
        self.ask_every_host(group, call, denial, false);
    }

    /// Carries out `AcceptDamage` for a group that this host does not hold, unless another does.
    pub(super) fn give_up_if_unheld(&mut self, group: GroupId, call: CallId) {
        self.ask_every_host(group, call, Refusal::NoSuchMatch, true);
    }

    fn ask_every_host(&mut self, group: GroupId, call: CallId, denial: Refusal, gives_up: bool) {
        let cx = &mut self.cx;
        let nonce = cx.rng.u64(..);
        let unanswered: BTreeSet<_> = cx.cell.others().collect();
        let hosts = unanswered.iter().copied().chain([cx.me()]).collect();
        cx.cell.broadcast(&mut cx.out, &PeerMessage::Locate { nonce, group });
        let until = cx.now + LOOKUP_TIMEOUT;
        let in_doubt = cx.wal.doubt().map(|_| cx.me()).into_iter().collect();
        let lookup = Lookup { call, group, denial, gives_up, until, unanswered, hosts, in_doubt };
        self.lookups.0.insert(nonce, lookup);
    }

    pub(super) fn on_locate(&mut self, from: NodeId, nonce: u64, group: GroupId) {
        let cx = &mut self.cx;
        let holder = self.replicas.get(group).map(|_| cx.me());
        let location =
            match holder.or(cx.cell.possible_holder(group, from).filter(|&it| it != cx.me())) {
                Some(host) => Location::At(host),
                None => Location::Unknown {
                    hosts: cx.cell.hosts().map(|(id, _)| id).collect(),
                    may_have_held_it: cx.wal.doubt().is_some(),
                    untraced: cx.cell.register.untraced.clone(),
                },
            };
        cx.out.peer(from, &PeerMessage::Located { nonce, location });
    }

    pub(super) fn on_located(&mut self, from: NodeId, nonce: u64, location: Location) {
        let Some(lookup) = self.lookups.0.get_mut(&nonce) else { return };
        match location {
            Location::At(host) if lookup.gives_up => {
                // A host that answers speaks for itself, whatever another remembers of it.
                if host == from || self.cx.cell.is_silent(self.cx.now, host) {
                    let why = format!("host {host} may still hold group {}", lookup.group);
                    self.cx.out.reply(lookup.call, Err(Refusal::NoEffect(why)));
                    self.lookups.0.remove(&nonce);
                } else {
                    lookup.unanswered.remove(&from);
                }
            }
            // Hosts that remember different leaders of a group that has gone would send its callers round for ever.
            Location::At(host)
                if host != from
                    && !self.cx.cell.is_silent(self.cx.now, host)
                    && self.cx.cell.may_have_lost(lookup.group) =>
            {
                lookup.unanswered.remove(&from);
            }
            Location::At(host) => {
                cov_mark::hit!(lookup_found_a_group_through_a_peer);
                let hint = Some(host).filter(|&host| host != self.cx.me());
                self.cx.out.reply(lookup.call, Err(Refusal::NotLeader { hint }));
                self.lookups.0.remove(&nonce);
            }
            Location::Unknown { hosts, may_have_held_it, untraced } => {
                self.cx.cell.register.untraced.merge(untraced);
                lookup.in_doubt.extend(may_have_held_it.then_some(from));
                lookup.unanswered.extend(hosts.into_iter().filter(|&id| lookup.hosts.insert(id)));
                lookup.unanswered.remove(&from);
            }
        }
    }

    /// Answers the calls whose lookups have finished or timed out.
    pub(super) fn tick_lookups(&mut self) {
        let (cx, mut given_up) = (&mut self.cx, Vec::new());
        self.lookups.0.retain(|_, lookup| {
            let mut awaited = lookup.unanswered.iter().copied();
            // A host that knows fewer hosts than a group needs has yet to learn of its cell.
            let knows_the_cell = lookup.hosts.len() >= REPLICAS;
            let is_certain = knows_the_cell && lookup.in_doubt.len() < COPIES_TO_COMMIT;
            let refusal = if is_certain && awaited.clone().all(|host| cx.cell.is_lost(host)) {
                match cx.cell.may_have_lost(lookup.group) {
                    true => Refusal::NoTrace(lookup.group),
                    false => lookup.denial.clone(),
                }
            } else if cx.now >= lookup.until || awaited.all(|host| cx.cell.is_silent(cx.now, host))
            {
                Refusal::NotLeader { hint: None }
            } else {
                return true;
            };
            // A host that has just started may have yet to reach the one that holds the group.
            let may_be_unheard =
                |&host: &NodeId| !cx.cell.is_lost(host) && cx.cell.may_be_alive(cx.now, host);
            let has_asked_all = knows_the_cell
                && cx.cell.register.founding.is_some()
                && !lookup.unanswered.iter().any(may_be_unheard);
            match lookup.gives_up && has_asked_all {
                true => given_up.push((lookup.group, lookup.call)),
                false => cx.out.reply(lookup.call, Err(refusal)),
            }
            false
        });
        for (group, call) in given_up {
            self.cx.cell.register.untraced.given_up.insert(group);
            self.answer_when_saved(call);
        }
    }
}
