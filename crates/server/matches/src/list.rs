//! Lists the matches that are not yet archived.

use crate::matches::Matches;
use futures_util::future::{join_all, try_join};
use ironfield_core_host::{Call, LABEL_BYTES_MAX, Reply};
use ironfield_protocol::api::{
    MatchPage, MatchQuery, MatchStatus, PAGE_BYTES_MAX, Phase, ProblemCode,
};
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::{CellId, MatchId, NodeInfo};
use ironfield_server_rpc::leader::AtCore;
use ironfield_server_rpc::resource::Resource;
use ironfield_server_rpc::roll_call::KnownHosts;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::Instant;

const PAGE_DEFAULT: usize = 100;
const PAGE_MAX: usize = 1000;

/// A listing asks at most this many cells at a time. It returns a short page once it has run for
/// `SEARCH_TIME`.
const CELLS_AT_ONCE: usize = 16;
const SEARCH_TIME: Duration = Duration::from_secs(2);

/// How long a listing waits for a host whose last call failed. It holds one of its key's few slots
/// meanwhile, so a dead host would otherwise slow all of that key's listings to a crawl.
const SUSPECT_TIMEOUT: Duration = Duration::from_millis(100);

impl Matches {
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
    pub async fn list(&self, query: MatchQuery) -> Result<MatchPage> {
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
        let (request, started) = (
            List { after: query.after, search, phase: query.phase, limit, heeds_next: true },
            Instant::now(),
        );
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
                page.next = part.next;
                if page.next.is_some() {
                    break;
                }
            }
            let is_full;
            (page.matches, is_full) = MatchPage::fill(page.matches, limit, PAGE_BYTES_MAX);
            if is_full {
                page.next = page.matches.last().map(|status| status.id);
            }
            if page.next.is_some() {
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
    /// Whether the caller goes on from the page's `next`. One of an earlier format takes a page for the cell's last,
    /// unless it has `limit` matches or too many seats.
    #[serde(default, with = "OptionalSince::<5>")]
    heeds_next: bool,
}

impl Rpc for List {
    const NAME: &str = "list";
    type Server = Matches;
    type Response = MatchPage;

    fn is_shown(&self) -> bool {
        true
    }

    fn falls_short(page: &MatchPage) -> bool {
        page.unreachable.len() > 1
    }

    async fn handle(self, node: &Matches) -> Result<MatchPage> {
        let _slot = node.limits.take(Resource::Survey).await?;
        let bytes_max = if self.heeds_next { PAGE_BYTES_MAX } else { usize::MAX };
        let mut page = self.ask_hosts(node, self.after).await;
        loop {
            let is_full;
            (page.matches, is_full) = MatchPage::fill(page.matches, self.limit, bytes_max);
            if is_full {
                page.next = page.matches.last().map(|status| status.id);
            }
            if is_full || self.heeds_next || page.next.is_none() {
                return Ok(page);
            }
            let rest = self.ask_hosts(node, page.next).await;
            page.matches.extend(rest.matches);
            let silent = BTreeSet::from_iter(page.unreachable.into_iter().chain(rest.unreachable));
            (page.unreachable, page.next) = (Vec::from_iter(silent), rest.next);
            page.leaderless_groups = page.leaderless_groups.max(rest.leaderless_groups);
        }
    }
}

/// The last of a host's matches, if it may have ended its answer there for its bytes. Half of the limit counts, since an
/// older format may have left fields out on the way.
fn end_by_bytes(matches: &[MatchStatus]) -> Option<MatchId> {
    let bytes: usize = matches.iter().map(MatchStatus::packed_bytes).sum();
    matches.last().filter(|_| bytes >= PAGE_BYTES_MAX / 2).map(|status| status.id)
}

impl List {
    /// Merges the hosts' answers, as far as none of them may have left a match out for its bytes.
    async fn ask_hosts(&self, node: &Matches, after: Option<MatchId>) -> MatchPage {
        let List { search, phase, limit, .. } = self.clone();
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
            page.next = page.next.into_iter().chain(end_by_bytes(&listing.matches)).min();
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
        page.matches.retain(|status| page.next.is_none_or(|last| status.id <= last));
        page
    }
}
