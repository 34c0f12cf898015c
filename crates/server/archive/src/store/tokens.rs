//! Empty objects with random names. One that is only a moment old is in no copy of the store, so
//! whoever sees it has the store itself.

use super::Store;
use crate::{Result, layout};
use ironfield_protocol::CellId;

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
