//! Copies every cell's results feed into PostgreSQL, which keeps the history that is too long to search in a cell.
//!
//! The feed gives each event at least once. A page and the cursor after it are saved in one transaction, and every row
//! has a key, so each event takes effect exactly once, through crashes and with several exports at a time.

#![forbid(unsafe_code)]

mod database;
mod rows;

use anyhow::{Context, Result};
use database::Database;
use futures_util::future::{AbortHandle, abortable};
use ironfield_protocol::CellId;
use ironfield_server_rpc::client::Client;
use reqwest::Method;
use rows::Rows;
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::sleep;

const CELLS_READ_EVERY: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// How long a cell may hold a request for which it has no events, in seconds.
const WAIT_S: &str = "25";

#[derive(Deserialize)]
struct Cluster {
    cells: Vec<CellId>,
}

/// The events stay JSON, so that the fields of a later release reach the database too.
#[derive(Deserialize)]
struct Page {
    events: Vec<Value>,
    cursor: String,
}

/// Follows the feeds for ever. It fails only if it cannot reach the cluster or the database at its start.
///
/// The cluster's keys may be rotated meanwhile, so it has `connect` make a new client each time that it lists the cells.
pub async fn run(connect: impl Fn() -> Result<Client>, postgres_url: &str) -> Result<()> {
    let api = watch::Sender::new(connect()?);
    let list_cells = async || {
        let api = api.borrow().clone();
        api.get::<Cluster>("/v1/cluster").await
    };
    let database = Arc::new(Database::open(postgres_url).await?);
    let mut cluster = list_cells().await.context("cannot list the cells")?;
    let mut followers = BTreeMap::<CellId, AbortHandle>::new();
    loop {
        // The events of a retired cell are in its heir's feed.
        followers
            .extract_if(.., |cell, _| !cluster.cells.contains(cell))
            .for_each(|it| it.1.abort());
        for &cell in &cluster.cells {
            followers.entry(cell).or_insert_with(|| {
                tracing::info!(%cell, "following the feed");
                let (follower, handle) = abortable(follow(api.subscribe(), database.clone(), cell));
                tokio::spawn(follower);
                handle
            });
        }
        sleep(CELLS_READ_EVERY).await;
        match connect() {
            Ok(latest) => _ = api.send_replace(latest),
            Err(error) => tracing::warn!(
                error = format!("{error:#}"),
                "cannot read the keys again; keeping the old ones"
            ),
        }
        match list_cells().await {
            Ok(latest) => cluster = latest,
            Err(error) => tracing::warn!(%error, "cannot list the cells"),
        }
    }
}

async fn follow(api: watch::Receiver<Client>, database: Arc<Database>, cell: CellId) {
    loop {
        let api = api.borrow().clone();
        if let Err(error) = copy_page(&api, &database, cell).await {
            tracing::warn!(%cell, error = format!("{error:#}"), "cannot copy the feed; trying again");
            sleep(RETRY_AFTER).await;
        }
    }
}

async fn copy_page(api: &Client, database: &Database, cell: CellId) -> Result<()> {
    let cursor = database.cursor(cell).await?;
    let request = api.request(Method::GET, "/v1/feed").query(&[("cell", cell)]).query(&[
        ("cursor", &*cursor),
        ("wait", WAIT_S),
        ("cut_off", "true"),
        ("sealed", "true"),
    ]);
    let page: Page = Client::json(request).await?;
    database.save(cell, &cursor, &page.cursor, &Rows::of(page.events)?).await
}
