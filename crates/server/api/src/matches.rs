//! Looks up, ends and lists matches. A match that has left its replicas is looked for in the
//! archive.

pub mod announcements;
pub mod archive;
pub mod create;
pub mod divergences;
pub mod officials;
pub mod origin;
pub mod overflow;
pub mod passes;
pub mod recorded;
pub mod replays;
pub mod results;
pub mod saves;
pub mod search;
pub mod seed;
pub mod timeline;
mod unused_passes;
use crate::rpc::Rpc;
use crate::rpc::leader::{AtCore, AtLeader, status_in};
use crate::rpc::resource::Resource;
use crate::rpc::roll_call::KnownHosts;
use crate::{Error, Node, Result};
use futures_util::future::{join_all, try_join};
use ironfield_core_host::{Call, LABEL_BYTES_MAX, Refusal, Reply};
use ironfield_protocol::api::{MatchPage, MatchQuery, MatchStatus, Phase, ProblemCode};
use ironfield_protocol::{CellId, CutOff, MatchId, NodeInfo};
use ironfield_server_archive::{Lookup, Name, Part, read_json};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const PAGE_DEFAULT: usize = 100;
const PAGE_MAX: usize = 1000;

/// A listing asks at most this many cells at a time. It returns a short page once it has run for
/// `SEARCH_TIME`.
const CELLS_AT_ONCE: usize = 16;
const SEARCH_TIME: Duration = Duration::from_secs(2);

/// How long a listing waits for a host whose last call failed. It holds one of its key's few slots
/// meanwhile, so a dead host would otherwise slow all of that key's listings to a crawl.
const SUSPECT_TIMEOUT: Duration = Duration::from_millis(100);

/// Asks a host of the match's cell for the match's status.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inspect(pub MatchId);

impl Rpc for Inspect {
    const NAME: &str = "inspect";
    type Response = MatchStatus;

    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Node) -> Result<MatchStatus> {
        status_after(node, self.0, Call::Inspect(self.0)).await
    }
}

/// Has a host of the match's cell end the match, and return its status.
#[derive(Clone, Serialize, Deserialize)]
pub struct End(pub MatchId);

impl Rpc for End {
    const NAME: &str = "end";
    type Response = MatchStatus;

    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Node) -> Result<MatchStatus> {
        status_after(node, self.0, Call::End(self.0)).await
    }
}

async fn status_after(node: &Node, id: MatchId, call: Call) -> Result<MatchStatus> {
    let archive = &node.host()?.archive;
    let lookup = async {
        let otherwise = match AtLeader(call).handle(node).await {
            Ok(Ok(reply)) => return unless_outranked(node, status_in(reply)?).await,
            Ok(Err(lost @ (Refusal::Sealed | Refusal::MayBeLost))) => {
                let archived = archived_status(node, id, gone(lost.clone())).await;
                return archived.map_err(|error| match error.code() {
                    ProblemCode::NotFound => Error::conflict(lost),
                    _ => error,
                });
            }
            Ok(Err(refusal)) => gone(refusal),
            Err(error) => error,
        };
        archived_status(node, id, otherwise).await
    };
    without_a_stale_denial(lookup, || archive.has_checked_founding()).await
}

pub async fn archived_status(node: &Node, id: MatchId, otherwise: Error) -> Result<MatchStatus> {
    let json = node.find_archived(id, Part::Status, otherwise).await?;
    let mut status: MatchStatus =
        read_json(json).await.map_err(|error| Error::caused_by("the archived status", error))?;
    // A stored status never changes, but a sealed replica adds the replay if its turns come back.
    if status.turns_lost && status.result.is_some() {
        let [replay, _] = Name::of_match(&status);
        status.turns_lost =
            !matches!(node.host()?.archive.find(node, replay).await, Ok(Lookup::Found(_)));
    }
    Ok(status)
}

/// The status that a leader gave, unless the match is held or cut off and the archive has a better one. A leader on a
/// backup may have held or cut off a match that had ended, or had been cut off with more turns.
pub async fn unless_outranked(node: &Node, mut status: MatchStatus) -> Result<MatchStatus> {
    let kept = status.cut_off.as_ref().map(|it| it.turns);
    if kept.is_none() && !status.held {
        return Ok(status);
    }
    match archived_status(node, status.id, Error::not_found("it is not archived")).await {
        Ok(other) if other.cut_off.as_ref().is_none_or(|it| Some(it.turns) > kept) => Ok(other),
        Err(error) if error.code() != ProblemCode::NotFound => Err(Error::unavailable(
            "the match is held or cut off, and the archive is out of reach, which may have its result",
        )),
        _ => {
            node.host()?.archive.qualify_cut_off(&mut status).await.map_err(archive::failed)?;
            Ok(status)
        }
    }
}

/// Runs a lookup that asks the cell and then the archive. If the host checks its founding meanwhile, the
/// cell may have denied the match before it knew that it had been founded before.
async fn without_a_stale_denial<T>(
    lookup: impl Future<Output = Result<T>>,
    has_checked_founding: impl Fn() -> bool,
) -> Result<T> {
    let had_checked = has_checked_founding();
    lookup.await.map_err(|error| match !had_checked && has_checked_founding() {
        true => Error::unavailable("this host is starting"),
        false => error,
    })
}

/// Refuses a request that needs the match to go on, if it has been cut off.
pub fn unless_cut_off(status: MatchStatus) -> Result<MatchStatus> {
    match status.cut_off {
        Some(CutOff { turns, .. }) => Err(Error::conflict(format_args!(
            "the match was cut off after {turns} turns, and has no result; to go on, fork it, or send its replay to \
             POST /v1/matches/from-replay"
        ))),
        None => Ok(status),
    }
}

/// The error to give if a match is not on its replicas, and turns out not to be in the archive
/// either.
pub fn gone(refusal: Refusal) -> Error {
    match refusal {
        Refusal::Archived => Error::not_found("the archive no longer has it: see its retention"),
        // Only `Inspect` may call it lost, once the whole archive has been read.
        Refusal::Sealed | Refusal::MayBeLost => Error::not_found(refusal),
        other => other.into(),
    }
}

impl Node {
    /// Waits for a host's answer, but only briefly if its last call failed.
    pub(crate) async fn unless_silent<T>(
        &self,
        host: &NodeInfo,
        answer: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        if !self.is_me(host) && self.membership.liveness().suspects(host) {
            return tokio::time::timeout(SUSPECT_TIMEOUT, answer).await.ok()?.ok();
        }
        answer.await.ok()
    }

    /// Returns one page of matches in order of id. An id begins with its cell, so the listing goes
    /// through the cells in order.
    pub(crate) async fn list(&self, query: MatchQuery) -> Result<MatchPage> {
        let limit = query.limit.unwrap_or(PAGE_DEFAULT);
        if !(1..=PAGE_MAX).contains(&limit) {
            return Err(Error::bad_request(format_args!("`limit` must be from 1 to {PAGE_MAX}")));
        }
        let search = query.search.unwrap_or_default();
        if search.len() > LABEL_BYTES_MAX {
            return Err(Error::bad_request("`search` is longer than any label"));
        }
        let known = query.cell.map_or_else(|| self.ensure_cells_known(), |_| Ok(()));
        if !self.membership.view().has_no_sign_of_other_cells() {
            known.clone()?;
        }
        let cells_unconfirmed = query.cell.is_none() && !self.confirm_cells().await;
        let mut cells = query.cell.map_or_else(|| self.membership.view().cells(), |c| vec![c]);
        // A retired cell has no live match.
        cells.retain(|&cell| !self.membership.view().is_retired(cell));
        let has_others = cells.len() > 1;
        cells.retain(|&cell| query.after.is_none_or(|after| after < last_id_of(cell)));
        let (request, started) =
            (List { after: query.after, search, phase: query.phase, limit }, Instant::now());
        let ask =
            async |cell| match try_join(self.reach(cell), self.call_cell(cell, &request)).await {
                Err(error) if error.code() == ProblemCode::Unavailable && has_others => {
                    Ok(MatchPage { unreachable_cells: vec![cell], ..MatchPage::default() })
                }
                answer => answer.map(|((), page)| page),
            };
        let (mut page, mut rest, mut width) = (MatchPage::default(), &cells[..], 1);
        while !rest.is_empty() {
            let some;
            (some, rest) = rest.split_at(width.min(rest.len()));
            for part in join_all(some.iter().map(|&cell| ask(cell))).await {
                let part = part?;
                page.unreachable_cells.extend(part.unreachable_cells);
                page.matches.extend(part.matches);
                page.unreachable.extend(part.unreachable);
                page.leaderless_groups += part.leaderless_groups;
            }
            let is_full;
            (page.matches, is_full) = MatchPage::fill(page.matches, limit);
            if is_full {
                page.next = page.matches.last().map(|status| status.id);
                break;
            }
            if started.elapsed() > SEARCH_TIME && !rest.is_empty() {
                page.next = some.last().copied().map(last_id_of);
                break;
            }
            width = CELLS_AT_ONCE.min(width * 4);
        }
        // A lone cell's page may instead name the hosts that could have told of other cells.
        if page.unreachable.is_empty() {
            known?;
        }
        Ok(MatchPage { cells_unconfirmed, ..page })
    }
}

fn last_id_of(cell: CellId) -> MatchId {
    MatchId::new(cell, ironfield_protocol::GroupId([0xff; 6]), u64::MAX)
}

/// Asks a host for the first `limit` matches of its cell that fit the filters.
#[derive(Clone, Serialize, Deserialize)]
pub struct List {
    after: Option<MatchId>,
    search: String,
    phase: Option<Phase>,
    limit: usize,
}

impl Rpc for List {
    const NAME: &str = "list";
    type Response = MatchPage;

    fn is_shown(&self) -> bool {
        true
    }

    fn falls_short(page: &MatchPage) -> bool {
        page.unreachable.len() > 1
    }

    async fn handle(self, node: &Node) -> Result<MatchPage> {
        let _slot = node.limits.take(Resource::Survey).await?;
        let List { after, search, phase, limit } = self;
        let (hosts, mut page) = (node.own_hosts(), MatchPage::default());
        let list = AtCore(Call::List { after, search, phase, limit });
        let ask = |host| {
            node.unless_silent(host, try_join(node.call(host, &list), node.call(host, &KnownHosts)))
        };
        let (mut groups, mut groups_led) = (BTreeSet::new(), BTreeSet::new());
        let mut named = Vec::new();
        for (host, answer) in hosts.iter().zip(join_all(hosts.iter().map(ask)).await) {
            let Some((Ok(Reply::Matches(listing)), known)) = answer else {
                page.unreachable.push(host.id);
                continue;
            };
            page.matches.extend(listing.matches);
            groups.extend(listing.groups);
            groups_led.extend(listing.groups_led);
            named.extend(known);
        }
        let asked = Vec::from_iter(hosts.iter().map(|host| host.id));
        page.unreachable.extend(node.left_out(&asked, named).await);
        // Only leaders list matches, so the caller must be told of the groups that have none.
        page.leaderless_groups = groups.difference(&groups_led).count();
        // During a handover two hosts may both list a match. The one further along is right.
        page.matches.sort_by_key(|status| (status.id, std::cmp::Reverse(status.room.turns)));
        page.matches.dedup_by_key(|status| status.id);
        (page.matches, _) = MatchPage::fill(page.matches, limit);
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[tokio::test]
    async fn a_denial_is_withheld_if_the_founding_was_checked_during_the_lookup() {
        for (before, code) in [(false, ProblemCode::Unavailable), (true, ProblemCode::NotFound)] {
            let has_checked = Cell::new(before);
            let lookup = async {
                has_checked.set(true);
                Err::<(), _>(Error::not_found("there is no such match"))
            };
            let answer = without_a_stale_denial(lookup, || has_checked.get()).await;
            assert_eq!(answer.unwrap_err().code(), code);
        }
    }
}
