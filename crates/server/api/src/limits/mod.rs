//! The share of the API's thread, connections and slots that each caller has.

mod key_shares;
mod pace;

pub use key_shares::{KeyShares, Resource, Slot};
pub use pace::Pace;

use crate::error::Result;
use ironfield_server_net::keys::KeyName;
use std::sync::Arc;

tokio::task_local! {
    /// The API key whose request this task is serving, at whichever node that request came in.
    pub static SERVED_KEY: KeyName;
}

/// What keeps callers from using up the API.
#[derive(Default)]
pub struct Limits {
    pub shares: KeyShares,
    pub broadcasts: Arc<Pace>,
}

impl Limits {
    /// Runs a request of `key`, or a call that another node makes for one.
    pub async fn serve<T>(&self, key: KeyName, work: impl Future<Output = T>) -> T {
        SERVED_KEY.scope(key, self.shares.pace(key, work)).await
    }

    /// Waits for a slot in the share of the API key that this task is serving, if there is one.
    pub async fn take(&self, resource: Resource) -> Result<Option<Slot>> {
        let Ok(key) = SERVED_KEY.try_get() else { return Ok(None) };
        self.shares.take(key, resource).await.map(Some)
    }
}
