//! Runs passes and searches on a thread of the lowest priority.
//!
//! A crowd asks for passes just when a failover has filled the cores, and a search can cost many milliseconds. On that
//! thread they get only the time that turns leave, while health, gossip and orders go on at the usual priority.
//!
//! The background thread may not run for a long time. So it has its own slots in each key's share, and it owns no
//! connection that other work could come to use.

use crate::key_shares::SERVED_KEY;
use crate::lane::LANE;
use crate::lane::Lane;
use crate::peers::Peers;
use tokio::task::JoinSet;

impl Peers {
    /// Runs `work` on the background thread, for the API key that this task is serving. Dropping the future cancels it.
    pub async fn in_background<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (limits, key, mut task) = (self.limits.clone(), SERVED_KEY.try_get(), JoinSet::new());
        let work = async move {
            match key {
                Ok(key) => limits.serve(key, work).await,
                Err(_) => work.await,
            }
        };
        task.spawn_on(LANE.scope(Lane::Background, work), &self.background);
        let outcome = task.join_next().await.expect("the task has just been added");
        outcome.expect("the background thread runs for as long as the process")
    }
}
