//! The connections to PostgreSQL, and the statements.

use crate::rows::{Match, Rows, slices};
use anyhow::{Context, Result, anyhow};
use ironfield_protocol::CellId;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_postgres::types::Json;
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

/// The cells share this many connections.
const CONNECTIONS: usize = 8;

/// A connection that does not answer for this long is replaced.
const ANSWER_TIME: Duration = Duration::from_secs(60);

/// A transaction whose export was cut off must not keep its locks from the next.
const SETTINGS: &str = "SET idle_in_transaction_session_timeout = '60s'";

/// It changes no row if the cursor is no longer the one that the page was read from. Another export may have moved it,
/// or the tables may have been emptied.
const MOVE_CURSOR: &str =
    "UPDATE ironfield_cursors SET cursor = $3, read_at = now() WHERE cell = $1 AND cursor = $2";

/// The same for the first page of a feed, which alone may add the cell's row.
const MOVE_FIRST_CURSOR: &str = "
    INSERT INTO ironfield_cursors (cell, cursor) VALUES ($1, $3)
    ON CONFLICT (cell) DO UPDATE SET cursor = $3, read_at = now() WHERE ironfield_cursors.cursor = $2";

/// It returns the matches that are new, or outrank the version that was there.
const SAVE_MATCHES: &str = "
    INSERT INTO ironfield_matches AS former (id, ended_at, label, cut_off_turns, status)
    SELECT id, to_timestamp(ended_unix_s), label, cut_off_turns, status
    FROM jsonb_to_recordset($1) AS it (id text, ended_unix_s bigint, label text, cut_off_turns bigint, status jsonb)
    ON CONFLICT (id) DO UPDATE
    SET (ended_at, label, cut_off_turns, status) = (excluded.ended_at, excluded.label, excluded.cut_off_turns, excluded.status)
    WHERE former.cut_off_turns < coalesce(excluded.cut_off_turns, former.cut_off_turns + 1)
    RETURNING id";

const FORGET_PLAYERS: &str = "DELETE FROM ironfield_players WHERE match_id = ANY ($1)";

const SAVE_PLAYERS: &str = "
    INSERT INTO ironfield_players (match_id, player, ended_at)
    SELECT id, unnest(players), to_timestamp(ended_unix_s)
    FROM jsonb_to_recordset($1) AS it (id text, ended_unix_s bigint, players text[]) WHERE id = ANY ($2)";

const SAVE_DIVERGENCES: &str = "
    INSERT INTO ironfield_divergences (match_id, turn, divergence)
    SELECT * FROM jsonb_to_recordset($1) AS it (match_id text, turn bigint, divergence jsonb) ON CONFLICT DO NOTHING";

const SAVE_SEALS: &str =
    "INSERT INTO ironfield_seals (id_prefix) SELECT unnest($1::text[]) ON CONFLICT DO NOTHING";

pub struct Database {
    config: Config,
    connections: [Mutex<Option<Client>>; CONNECTIONS],
}

impl Database {
    /// Connects, and creates the tables that are missing.
    pub async fn open(url: &str) -> Result<Database> {
        let config =
            url.parse().context("--postgres is not a URL such as postgres://user@host/database")?;
        let database = Database { config, connections: Default::default() };
        let schema = include_str!("schema.sql");
        database.with(CellId(0), async |client| Ok(client.batch_execute(schema).await?)).await?;
        Ok(database)
    }

    /// It is empty if nothing has been copied from that cell.
    pub async fn cursor(&self, cell: CellId) -> Result<String> {
        let query = "SELECT cursor FROM ironfield_cursors WHERE cell = $1";
        let read =
            async |client: &mut Client| Ok(client.query_opt(query, &[&i32::from(cell.0)]).await?);
        Ok(self.with(cell, read).await?.map_or(String::new(), |row| row.get(0)))
    }

    /// Saves the page between two cursors, unless the cell's cursor is no longer `from`.
    pub async fn save(&self, cell: CellId, from: &str, to: &str, rows: &Rows) -> Result<()> {
        let save = async |client: &mut Client| {
            let transaction = client.transaction().await?;
            let movement = if from.is_empty() { MOVE_FIRST_CURSOR } else { MOVE_CURSOR };
            if transaction.execute(movement, &[&i32::from(cell.0), &from, &to]).await? == 0 {
                return Ok(());
            }
            for matches in slices(&rows.matches) {
                let saved = transaction.query(SAVE_MATCHES, &[&Json(matches)]).await?;
                let saved = Vec::from_iter(saved.iter().map(|row| row.get::<_, &str>(0)));
                transaction.execute(FORGET_PLAYERS, &[&saved]).await?;
                let players = Json(Vec::from_iter(matches.iter().map(Match::players)));
                transaction.execute(SAVE_PLAYERS, &[&players, &saved]).await?;
            }
            for divergences in slices(&rows.divergences).map(Json) {
                transaction.execute(SAVE_DIVERGENCES, &[&divergences]).await?;
            }
            transaction.execute(SAVE_SEALS, &[&rows.seals]).await?;
            Ok(transaction.commit().await?)
        };
        self.with(cell, save).await
    }

    /// Runs `work` on the cell's connection, which is kept only if that succeeds.
    async fn with<T>(
        &self,
        cell: CellId,
        work: impl AsyncFnOnce(&mut Client) -> Result<T>,
    ) -> Result<T> {
        let mut slot = self.connections[usize::from(cell.0) % CONNECTIONS].lock().await;
        let attempt = async {
            let mut client = match slot.take() {
                Some(client) => client,
                None => self.connect().await.context("cannot connect to PostgreSQL")?,
            };
            let outcome = work(&mut client).await?;
            *slot = Some(client);
            Ok(outcome)
        };
        timeout(ANSWER_TIME, attempt).await.context("PostgreSQL does not answer")?
    }

    async fn connect(&self) -> Result<Client> {
        let (tls, _) = MakeRustlsConnect::with_native_certs().map_err(|errors| {
            anyhow!("cannot load the system's certificate authorities: {errors:?}")
        })?;
        let (client, connection) = self.config.connect(tls).await?;
        tokio::spawn(connection);
        client.batch_execute(SETTINGS).await?;
        Ok(client)
    }
}
