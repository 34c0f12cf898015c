//! Whether a stopped host can be removed without the loss of a turn, a replay or a result.
//!
//! Once it is removed nobody waits for it, and what only it had is called "not found". So it takes
//! evidence that it has the last copy of nothing, or an operator's word that its disk is gone.

use crate::health::{Evidence, listed};
use crate::rpc::Rpc;
use crate::{Node, Result};
use ironfield_core_host::HostView;
use ironfield_protocol::NodeId;
use ironfield_server_archive::{Reliance, Testimony};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// One host that has forgotten a group hides nothing, since the group's third host reports it.
const FORGETFUL_MAX: usize = 1;

/// The error says what to wait for, or what to do.
pub async fn check(node: &Node, id: NodeId) -> Result<(), String> {
    let (mut others, question) = (node.own_hosts(), Testify(id));
    others.retain(|host| host.id != id);
    let (evidence, answers) =
        tokio::join!(Evidence::gather(node), node.call_each(&others, &question));
    let answers = others.iter().zip(answers);
    let testimonies = answers.filter_map(|(host, it)| Some((host.id, it.ok()?))).collect();
    Case { id, evidence, testimonies }.judge()
}

struct Case {
    id: NodeId,
    evidence: Evidence,
    testimonies: BTreeMap<NodeId, Testimony>,
}

impl Case {
    fn judge(&self) -> Result<(), String> {
        let id = self.id;
        let held = self.evidence.groups().iter().filter(|it| it.replicas.contains(&id)).count();
        if held > 0 {
            return Err(format!(
                "{held} group(s) still count on host {id}; give it up, and let them be replaced first"
            ));
        }
        self.no_silent_host_shares_a_group()?;
        let is_founded = self.evidence.cores().any(|(_, core)| core.ready);
        if self.is_seen(id, |it| it.lost) || is_founded && !self.is_seen(id, |it| it.has_run) {
            return Ok(());
        }
        self.its_objects_are_elsewhere().and_then(|()| self.no_group_is_forgotten()).map_err(|why| {
            format!(
                "{why}. Start it until `health` has nothing to say of the archive; or, if its disk is \
                 gone for good, run `ironfield admin accept-loss {id}` first"
            )
        })
    }

    /// Whether some host that answered says this of `host`.
    fn is_seen(&self, host: NodeId, is_so: impl Fn(&HostView) -> bool) -> bool {
        let mut views = self.evidence.cores().flat_map(|(_, core)| &core.hosts);
        views.any(|view| view.id == host && is_so(view))
    }

    /// A group whose other hosts are silent is in nobody's report.
    fn no_silent_host_shares_a_group(&self) -> Result<(), String> {
        let members = self.evidence.reports.iter().map(|report| &report.status.info);
        let members = members.filter(|info| info.peer_address.is_some()).map(|info| info.id);
        let known = self.evidence.cores().flat_map(|(_, core)| &core.hosts).map(|host| host.id);
        let mut silent: BTreeSet<_> = members.chain(known).collect();
        silent.retain(|&host| {
            let has_answered = self.testimonies.contains_key(&host)
                && self.evidence.cores().any(|(answered, _)| answered == host);
            host != self.id && !has_answered && !self.is_seen(host, |it| it.lost || it.vacated)
        });
        if silent.is_empty() {
            return Ok(());
        }
        Err(format!(
            "host(s) {} do not answer, and may share a group with host {}; start them, or accept \
             their loss",
            listed(&Vec::from_iter(silent)),
            self.id
        ))
    }

    /// What the host last said to each of the others, if it had finished a check of its copies.
    fn last_words(&self) -> impl Iterator<Item = &Reliance> {
        let words = self.testimonies.values().filter_map(|it| it.reliance.as_ref());
        words.filter(|reliance| !reliance.hosts.is_empty())
    }

    /// A group is in nobody's report if its other two hosts cannot tell of it. One that has restarted since this
    /// host stopped may have done so with an empty disk, and one that is lost or removed says nothing.
    fn no_group_is_forgotten(&self) -> Result<(), String> {
        let id = self.id;
        if self.is_seen(id, |it| it.vacated) {
            return Ok(());
        }
        let may_have_forgotten = |&(host, &epoch): &(&NodeId, &u64)| {
            self.testimonies.get(host).is_none_or(|now| now.epoch != epoch)
                || self.evidence.cores().any(|(it, core)| it == *host && core.is_in_doubt)
        };
        let since = self.last_words().map(|it| it.hosts.iter().filter(may_have_forgotten).count());
        // Its last word leaves out the hosts that it had given up on by then.
        let views = self.evidence.cores().flat_map(|(_, core)| &core.hosts);
        let before = views.filter(|it| it.id == id).map(|it| it.partners_given_up as usize).max();
        if since.min().is_none_or(|since| since + before.unwrap_or(0) > FORGETFUL_MAX) {
            return Err(format!(
                "host {id} may hold a group that its other hosts have forgotten, or that was lost with them"
            ));
        }
        // Hosts that have forgotten a group may know its name, and no longer who is in it.
        match self.evidence.groups().iter().find(|it| it.replicas.is_empty()) {
            Some(group) => Err(format!("host {id} may have the only log of group {}", group.id)),
            None => Ok(()),
        }
    }

    fn its_objects_are_elsewhere(&self) -> Result<(), String> {
        let is_empty = self.last_words().next().is_some()
            && self.last_words().all(|it| !it.has_objects)
            && self.testimonies.values().all(|it| !it.has_objects);
        if is_empty || self.testimonies.values().all(|it| !it.is_folder) {
            return Ok(());
        }
        let doubted = |reliance: &Reliance| -> Vec<NodeId> {
            let is_intact = |host, epoch| {
                self.testimonies.get(host).is_some_and(|now| now.epoch == epoch && now.is_sound)
            };
            reliance
                .hosts
                .iter()
                .filter(|&(host, &epoch)| !is_intact(host, epoch))
                .map(|it| *it.0)
                .collect()
        };
        let why = match self.last_words().map(doubted).min_by_key(Vec::len) {
            Some(hosts) if hosts.is_empty() => return Ok(()),
            Some(hosts) => format!(
                "the folders of host(s) {} are damaged, gone or not in use, or may have been replaced since it stopped",
                listed(&hosts)
            ),
            None => "no running host has compared its folder with it".into(),
        };
        Err(format!("host {} may have the last copies of archived matches, since {why}", self.id))
    }
}

/// Asks a host what its archive knows that bears on the removal of another.
#[derive(Clone, Serialize, Deserialize)]
pub struct Testify(NodeId);

impl Rpc for Testify {
    const NAME: &str = "archive-testify";
    type Response = Testimony;

    async fn handle(self, node: &Node) -> Result<Testimony> {
        Ok(node.host()?.archive.testify(node, self.0).await)
    }
}
