//! Finds matches, live or archived, by player, label and date (`GET /v1/search`).
//!
//! Each cell gives only the keys of its newest hits. Statuses are fetched for those that make the page.

pub mod query;
pub mod rpcs;

use query::SearchQuery;

use crate::matches::Matches;
use crate::status::Inspect;
use futures_util::future::try_join;
use futures_util::{StreamExt, stream};
use ironfield_core_search::{Filter, Findings, Key, Version};
use ironfield_protocol::CellId;
use ironfield_protocol::api::{MatchStatus, PAGE_BYTES_MAX, PageSize, ProblemCode};
use ironfield_server_rpc::resource::Resource;
use ironfield_server_rpc::{Error, Result};
use rpcs::{ArchivedStatus, Search, SearchCell};
use schemars::JsonSchema;
use serde::Serialize;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

const CALLS_AT_ONCE: usize = 64;

/// After this long, a page that is short stays so.
const FILL_TIME: Duration = Duration::from_secs(2);

/// After this long, a cell that has yet to give its hits or their statuses is incomplete. A caller allows 30 s.
const ANSWER_TIME: Duration = Duration::from_secs(25);

#[derive(Default, Serialize, JsonSchema)]
pub struct SearchPage {
    matches: Vec<MatchStatus>,
    /// The `cursor` with which to go on, even after a short page. It is `None` at the end.
    next: Option<String>,
    /// The cells of which some matches may be missing.
    incomplete_cells: BTreeSet<CellId>,
    /// Whether there may be cells that were not searched, because etcd could not confirm the list of cells.
    cells_unconfirmed: bool,
    #[serde(skip)]
    size: PageSize,
}

impl SearchPage {
    fn add(&mut self, status: MatchStatus) {
        self.size.add(&status);
        self.matches.push(status);
    }

    fn is_too_large(&self) -> bool {
        self.size.is_full(PAGE_BYTES_MAX)
    }
}

impl Matches {
    pub async fn search(&self, query: SearchQuery) -> Result<SearchPage> {
        let (mut filter, limit) = (query.filter()?, query.limit()?);
        let _slot = self.limits.take(Resource::Search).await?;
        let (mut page, began) = (SearchPage::default(), Instant::now());
        if query.cell.is_none() {
            self.ensure_cells_known()?;
            page.cells_unconfirmed = !self.confirm_cells().await;
            // An unknown cell cannot be named, and a caller takes a page that names none as whole.
            page.incomplete_cells.extend(page.cells_unconfirmed.then_some(self.info.cell));
        }
        let view = self.membership.view();
        let cells = query.cell.map_or_else(|| view.cells(), |cell| vec![view.heir_of(cell)]);
        filter.cell = query.cell.filter(|cell| !cells.contains(cell));
        let deadline = began + ANSWER_TIME;
        loop {
            let search = Search {
                filter: filter.clone(),
                limit: limit - page.matches.len(),
                heirs: view.heirs(),
            };
            let found = self.find_keys(&cells, search, deadline, &mut page).await?;
            filter.newest = self.add_statuses(found, deadline, &mut page).await;
            let is_full = page.matches.len() == limit || page.is_too_large();
            if filter.newest.is_none() || is_full || began.elapsed() > FILL_TIME {
                return Ok(SearchPage { next: filter.newest.map(query::cursor_at), ..page });
            }
        }
    }

    /// It fails only if no cell answers.
    async fn find_keys(
        &self,
        cells: &[CellId],
        search: Search,
        deadline: Instant,
        page: &mut SearchPage,
    ) -> Result<Findings> {
        let request = &SearchCell(search);
        let ask = |cell| async move {
            (cell, by(deadline, try_join(self.reach(cell), self.call_cell(cell, request))).await)
        };
        let mut answers = stream::iter(cells.to_vec()).map(ask).buffer_unordered(CALLS_AT_ONCE);
        let (mut found, mut failures) = (Findings::default(), 0);
        while let Some((cell, answer)) = answers.next().await {
            failures += usize::from(answer.is_err());
            let ((), part) =
                if failures == cells.len() { answer? } else { answer.unwrap_or_default() };
            page.incomplete_cells.extend((!part.is_whole).then_some(cell));
            found.merge(part.found, request.0.limit);
        }
        Ok(found)
    }

    /// Returns the greatest key that is left for later.
    async fn add_statuses(
        &self,
        found: Findings,
        deadline: Instant,
        page: &mut SearchPage,
    ) -> Option<Key> {
        let fetch = |(key, version): (Key, Version)| async move {
            let cell = self.cell_to_read(key.id);
            let status = match version {
                Version::OnReplicas => by(deadline, self.call_cell(cell, &Inspect(key.id))).await,
                _ => by(deadline, self.call_cell(cell, &ArchivedStatus(key.id))).await,
            };
            // A cut-off whose result has turned up gives way to that, once a search can find it in its own place.
            let is_elsewhere = match &status {
                Ok(status) if matches!(version, Version::CutOff(_)) && Key::of(status) != key => {
                    by(deadline, self.is_indexed(Key::of(status))).await
                }
                _ => Ok(false),
            };
            (cell, key, is_elsewhere.and_then(|it| status.map(|status| (!it).then_some(status))))
        };
        let mut statuses =
            stream::iter(found.hits.into_iter().rev()).map(fetch).buffered(CALLS_AT_ONCE);
        while let Some((cell, key, status)) = statuses.next().await {
            if page.is_too_large() {
                return Some(key);
            }
            match status {
                Ok(Some(status)) if page.matches.iter().all(|it| it.id != status.id) => {
                    page.add(status)
                }
                Ok(_) => {}
                Err(error) if error.code() == ProblemCode::NotFound => {}
                Err(_) => page.incomplete_cells.extend([cell]),
            }
        }
        found.next
    }

    async fn is_indexed(&self, key: Key) -> Result<bool> {
        let filter = Filter { from_unix_s: key.unix_s, newest: Some(key), ..Filter::default() };
        let search = SearchCell(Search { filter, limit: 1, heirs: Vec::new() });
        let part = self.call_cell(self.cell_to_read(key.id), &search).await?;
        Ok(part.found.hits.contains_key(&key))
    }
}

async fn by<T>(deadline: Instant, call: impl Future<Output = Result<T>>) -> Result<T> {
    let answer = timeout_at(deadline, call).await;
    answer.map_err(|_| Error::unavailable("the cell or its archive does not answer in time"))?
}
