//! Runs passes and searches on a thread of the lowest priority.
//!
//! A crowd asks for passes just when a failover has filled the cores, and a search can cost many milliseconds. On that
//! thread they get only the time that turns leave, while health, gossip and orders go on at the usual priority.
//!
//! The background thread may not run for a long time. So it has its own slots in each key's share, and it owns no
//! connection that other work could come to use.

use crate::Node;
use crate::rpc::envelope::SERVED_KEY;
use std::sync::Arc;
use tokio::task::JoinSet;

/// Which of the API's two threads serves a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Main,
    Background,
}

tokio::task_local! {
    static LANE: Lane;
}

impl Lane {
    pub const ALL: [Lane; 2] = [Lane::Main, Lane::Background];

    /// The lane of the calling task.
    pub fn current() -> Lane {
        LANE.try_get().unwrap_or(Lane::Main)
    }
}

impl Node {
    /// Runs `work` on the background thread, for the API key that this task is serving. Dropping the future cancels it.
    pub(crate) async fn in_background<T: Send + 'static>(
        self: &Arc<Node>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (node, key, mut task) = (self.clone(), SERVED_KEY.try_get(), JoinSet::new());
        let work = async move {
            match key {
                Ok(key) => node.limits.serve(key, work).await,
                Err(_) => work.await,
            }
        };
        task.spawn_on(LANE.scope(Lane::Background, work), &self.background);
        let outcome = task.join_next().await.expect("the task has just been added");
        outcome.expect("the background thread runs for as long as the process")
    }
}
