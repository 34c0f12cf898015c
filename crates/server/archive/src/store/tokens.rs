//! Empty objects with random names. One that is only a moment old is in no copy of the store, so
//! whoever sees it has the store itself.

use super::{Place, Store};
use crate::system;
use anyhow::{Result, ensure};
use ironfield_core_archive::layout;
use ironfield_protocol::CellId;
use ironfield_server_storage::Blob;
use object_store::ObjectStoreExt;

impl Store {
    fn token_path(&self, token: u64) -> String {
        format!("{}/{token}", layout::tokens_path(self.cell))
    }

    /// Leaves a token, by which a host of another cell can tell that it sees this very store.
    pub async fn leave_token(&self, token: u64) -> Result<()> {
        ensure!(self.is_in_place().await?, "it is not known to be the cell's archive");
        self.create_empty(self.token_path(token)).await
    }

    pub(super) async fn create_empty(&self, path: String) -> Result<()> {
        match &self.place {
            Place::Folder(..) => self.in_folder(move |folder| folder.create_empty(&path)).await,
            Place::Bucket(bucket) => {
                bucket.create(&path.into(), Blob::Memory(Default::default())).await
            }
        }
    }

    /// The tokens that hosts of `cell` have left here.
    pub async fn tokens(&self, cell: CellId) -> Result<Vec<u64>> {
        self.numbers_in(layout::tokens_path(cell), "").await
    }

    /// Leaves a new token in a bucket, whether or not that is the cell's. A folder gets none.
    pub(crate) async fn post_token(&self) -> Result<Option<u64>> {
        let Place::Bucket(bucket) = self.reach()? else { return Ok(None) };
        let token = system::random();
        bucket.create(&self.token_path(token).into(), Blob::Memory(Default::default())).await?;
        Ok(Some(token))
    }

    pub(crate) async fn has_token(&self, token: Option<u64>) -> bool {
        let (Ok(Place::Bucket(bucket)), Some(token)) = (self.reach(), token) else { return false };
        bucket.objects.get(&self.token_path(token).into()).await.is_ok()
    }

    /// If this fails, the token only stays where it is.
    pub(crate) async fn withdraw_token(&self, token: Option<u64>) {
        if let (Ok(Place::Bucket(bucket)), Some(token)) = (self.reach(), token) {
            bucket.objects.delete(&self.token_path(token).into()).await.ok();
        }
    }
}
