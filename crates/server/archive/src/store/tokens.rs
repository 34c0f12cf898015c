//! Empty objects with random names. One that is only a moment old is in no copy of the store, so
//! whoever sees it has the store itself.

use super::Store;
use crate::{Result, layout};
use anyhow::Context;
use futures_util::TryStreamExt;
use ironfield_protocol::CellId;
use std::collections::BTreeMap;
use std::time::Duration;

impl Store {
    fn token_path(&self, token: u64) -> String {
        format!("{}/{token}", layout::tokens_path(self.cell))
    }

    /// Leaves a token, by which a host of another cell can tell that it sees this very store.
    pub async fn leave_token(&self, token: u64) -> Result<()> {
        self.ensure_in_place().await?;
        self.put_empty(self.token_path(token)).await
    }

    /// The tokens that hosts of `cell` have left here.
    pub async fn tokens(&self, cell: CellId) -> Result<Vec<u64>> {
        self.ensure_is_confirmed()?;
        self.numbers_in(layout::tokens_path(cell), "").await
    }

    /// How long ago the last of these tokens of `cell` was left, by the store's own clock.
    pub async fn age_of_tokens(&self, cell: CellId, tokens: &[u64]) -> Result<Duration> {
        let own = self.post_token().await?;
        let now = self.date_of_tokens(self.cell, &[own]).await;
        self.withdraw_token(Some(own)).await;
        Ok(Duration::from_secs(now?.saturating_sub(self.date_of_tokens(cell, tokens).await?)))
    }

    async fn date_of_tokens(&self, cell: CellId, tokens: &[u64]) -> Result<u64> {
        let folder = layout::tokens_path(cell);
        let dates: BTreeMap<_, _> =
            self.list_after(folder.clone(), String::new())?.try_collect().await?;
        tokens.iter().try_fold(0, |last, token| {
            let path = format!("{folder}/{token}");
            Ok(last.max(*dates.get(&path).with_context(|| format!("{path} is missing"))?))
        })
    }

    /// Leaves a new token in the store, whether or not that is the cell's.
    pub(crate) async fn post_token(&self) -> Result<u64> {
        let token = crate::random();
        self.put_empty(self.token_path(token)).await.map(|()| token)
    }

    pub(crate) async fn has_token(&self, token: Option<u64>) -> bool {
        let Some(token) = token else { return false };
        self.has(self.token_path(token)).await.unwrap_or(false)
    }

    /// If this fails, the token only stays where it is.
    pub(crate) async fn withdraw_token(&self, token: Option<u64>) {
        if let Some(token) = token {
            self.delete(self.token_path(token)).await.ok();
        }
    }
}
