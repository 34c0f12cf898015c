//! Answers a reader at whichever node it has asked: waits for news, and narrows the page to its search.

use crate::matches::Matches;
use crate::results::read::ReadResults;
use bytes::Bytes;
use ironfield_core_search::{Text, players_of};
use ironfield_protocol::CellId;
use ironfield_protocol::api::{FeedEvent, FeedPage};
use ironfield_server_rpc::resource::Resource;
use ironfield_server_rpc::{Error, Result};
use serde::Deserialize;
use std::time::Duration;
use tokio::time::Instant;

const WAIT_S_MAX: f64 = 60.0;

/// One call to a host waits no longer than this, which leaves it the time to read a page.
const CALL_WAIT_MAX: Duration = Duration::from_secs(30);

/// How a page with no events begins.
const EMPTY: &[u8] = br#"{"events":[]"#;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FeedQuery {
    cell: Option<CellId>,
    #[serde(default)]
    cursor: String,
    #[serde(default)]
    search: String,
    /// Whether the reader knows the event `cut_off`.
    #[serde(default)]
    cut_off: bool,
    /// Whether it knows the event `sealed`.
    #[serde(default)]
    sealed: bool,
    /// For how many seconds to wait, rather than answer with no events.
    #[serde(default)]
    wait: f64,
}

impl Matches {
    /// Returns a [`FeedPage`] as JSON, to a reader whose key has this name.
    pub async fn read_feed(&self, mut query: FeedQuery, key: String) -> Result<Bytes> {
        if !(0.0..=WAIT_S_MAX).contains(&query.wait) {
            return Err(Error::bad_request(format_args!(
                "`wait` must be from 0 to {WAIT_S_MAX} seconds"
            )));
        }
        let until = Instant::now() + Duration::from_secs_f64(query.wait);
        let _slot = if query.wait > 0.0 { self.limits.take(Resource::Wait).await? } else { None };
        let (cell, search) = (query.cell.unwrap_or(self.info.cell), Text::new(&query.search));
        loop {
            let wait = CALL_WAIT_MAX.min(until - Instant::now());
            let view = self.membership.view();
            let request = ReadResults::from_cursor(
                cell,
                &query.cursor,
                key.clone(),
                query.cut_off,
                query.sealed,
                wait,
                view.heirs(),
            )?;
            let json = self.call_cell(view.heir_of(cell), &request).await?;
            let has_caught_up = json.starts_with(EMPTY);
            if !has_caught_up && search.is_empty() {
                return Ok(json);
            }
            let mut page: FeedPage = serde_json::from_slice(&json).map_err(Error::unavailable)?;
            page.events.retain(|event| mentions(event, &search));
            if !page.events.is_empty() || Instant::now() >= until {
                return Ok(serde_json::to_vec(&page).expect("events serialise").into());
            }
            query.cursor = page.cursor;
        }
    }
}

/// Whether the event's match has `search` in its label or in a player's id.
fn mentions(event: &FeedEvent, search: &Text) -> bool {
    match event {
        // Nothing is known of the matches that it has lost.
        FeedEvent::Sealed { .. } => true,
        FeedEvent::Divergence { label, .. } => search.is_in(label),
        FeedEvent::Result { status } | FeedEvent::CutOff { status } => {
            search.is_in(&status.label) || players_of(status).any(|id| search.is_in(id))
        }
    }
}
