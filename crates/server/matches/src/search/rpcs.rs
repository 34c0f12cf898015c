//! What a search asks of a cell, and of each of its hosts.

use crate::matches::Matches;
use crate::status::{archived_status, rescued_status};
use futures_util::future::join_all;
use ironfield_core_host::{Call, Listing, Reply};
use ironfield_core_search::{Filter, Findings};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{CellId, MatchId, NodeId, NodeInfo};
use ironfield_server_archive::{Cell, indexers};
use ironfield_server_rpc::leader::{AtCore, unexpected};
use ironfield_server_rpc::resource::Resource;
use ironfield_server_rpc::roll_call::KnownHosts;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Asks for the keys of the newest `limit` matches that fit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Search {
    pub filter: Filter,
    pub limit: usize,
    /// The retirements that the asking node knows of.
    pub heirs: Vec<(CellId, CellId)>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Part {
    pub found: Findings,
    /// Whether everything was searched that should have been.
    pub is_whole: bool,
}

/// Has a host search all of its cell.
#[derive(Clone, Serialize, Deserialize)]
pub struct SearchCell(pub Search);

impl Rpc for SearchCell {
    const NAME: &str = "search";
    const IS_BACKGROUND: bool = true;
    type Server = Matches;
    type Response = Part;

    fn falls_short(part: &Part) -> bool {
        !part.is_whole
    }

    async fn handle(self, node: &Matches) -> Result<Part> {
        let _slot = node.limits.take(Resource::Survey).await?;
        // In this order, a match that goes to the archive meanwhile is not missed.
        let (mut part, heard) = self.on_replicas(node).await;
        if self.0.filter.is_over != Some(false) {
            let archived = self.in_store(node, &heard).await;
            part.found.merge(archived.found, self.0.limit);
            part.is_whole &= archived.is_whole;
        }
        Ok(part)
    }
}

impl SearchCell {
    /// Beside what the leaders have found, it returns the hosts that have answered.
    async fn on_replicas(&self, node: &Matches) -> (Part, Vec<NodeInfo>) {
        let (hosts, request) = (node.own_hosts(), SearchReplicas(self.0.clone()));
        let asked = Vec::from_iter(hosts.iter().map(|it| it.id));
        let answers =
            join_all(hosts.iter().map(|it| node.unless_silent(it, node.call(it, &request)))).await;
        let (mut found, mut heard, mut named) = (Findings::default(), Vec::new(), Vec::new());
        let (mut groups, mut groups_led) = (BTreeSet::new(), BTreeSet::new());
        let (mut unsure, mut may_be_whole) = (asked.clone(), true);
        for (host, answer) in hosts.into_iter().zip(answers) {
            let Some(Held { found: more, listing, known, is_in_doubt, may_lack_matches }) = answer
            else {
                continue;
            };
            unsure.retain(|&it| it != host.id || is_in_doubt);
            may_be_whole &= !may_lack_matches;
            found.merge(more, self.0.limit);
            groups.extend(listing.groups);
            groups_led.extend(listing.groups_led);
            named.extend(known);
            heard.push(host);
        }
        // A group may be on two disks only, so two hosts that are silent or have forgotten may hide one.
        if unsure.len() > 1 {
            let lost = node.lost_hosts().await.unwrap_or_default();
            may_be_whole &= unsure.iter().filter(|it| !lost.contains(it)).count() <= 1;
        }
        let is_whole = may_be_whole
            && groups.is_subset(&groups_led)
            && node.left_out(&asked, named).await.is_empty();
        (Part { found, is_whole }, heard)
    }

    async fn in_store(&self, node: &Matches, hosts: &[NodeInfo]) -> Part {
        let request = SearchStore(self.0.clone());
        for id in indexers(node) {
            if let Some(host) = hosts.iter().find(|it| it.id == id)
                && let Ok(part) = node.call(host, &request).await
            {
                return part;
            }
        }
        Part::default()
    }
}

/// What one host finds among the matches that it leads, and what it knows of the rest.
#[derive(Serialize, Deserialize)]
pub struct Held {
    found: Findings,
    listing: Listing,
    known: Vec<NodeId>,
    is_in_doubt: bool,
    /// Whether it has matches that are cut off, and so have no leader, and are not yet archived. Or else
    /// whether it knows that a group may be gone without a trace.
    #[serde(rename = "owes_cut_offs")]
    may_lack_matches: bool,
}

/// Has a host search the matches that it leads.
#[derive(Clone, Serialize, Deserialize)]
pub struct SearchReplicas(Search);

impl Rpc for SearchReplicas {
    const NAME: &str = "search-replicas";
    const IS_BACKGROUND: bool = true;
    type Server = Matches;
    type Response = Held;

    async fn handle(self, node: &Matches) -> Result<Self::Response> {
        let call = Call::Search(Box::new(self.0.filter), self.0.limit);
        let Reply::Found(found, listing) = AtCore(call).handle(node).await?? else {
            return Err(unexpected());
        };
        let (known, own) = (KnownHosts.handle(node).await?, node.overview().await?);
        let may_lack_matches = !own.sealed_matches.is_empty() || own.untraced != 0;
        Ok(Held { found, listing, known, is_in_doubt: own.is_in_doubt, may_lack_matches })
    }
}

/// Has a host search the store.
#[derive(Clone, Serialize, Deserialize)]
pub struct SearchStore(Search);

impl Rpc for SearchStore {
    const NAME: &str = "search-store";
    const IS_BACKGROUND: bool = true;
    type Server = Matches;
    type Response = Part;

    async fn handle(self, node: &Matches) -> Result<Part> {
        let is_informed = node.membership.view().knows_its_inheritance(&self.0.heirs);
        // In this order, a match that is rescued meanwhile is not missed.
        let has_rescued = node.host()?.archive.has_rescued_all(node).await.unwrap_or(false);
        let searched = node.host()?.archive.search(node, self.0.filter, self.0.limit).await;
        let (found, is_whole) = searched.map_err(crate::archive::error::failed)?;
        Ok(Part { found, is_whole: is_whole && is_informed && has_rescued })
    }
}

/// Asks a host for the status of a match that is known to be archived, so that no leader need be sought.
#[derive(Clone, Serialize, Deserialize)]
pub struct ArchivedStatus(pub MatchId);

impl Rpc for ArchivedStatus {
    const NAME: &str = "archived-status";
    type Server = Matches;
    type Response = MatchStatus;

    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Matches) -> Result<MatchStatus> {
        let (id, gone) = (self.0, Error::not_found("the archive no longer has it"));
        let _slot = node.host()?.archive.small_reads.acquire().await;
        let is_stopped = node.stopped_groups().groups.contains(&id.group());
        match is_stopped || node.membership.view().is_lost(id.cell()) {
            true => rescued_status(node, id, gone).await,
            false => archived_status(node, id, gone).await,
        }
    }
}
