//! Gives back the room that was kept for spectators whose match has ended before they came.

use crate::matches::Matches;
use std::time::Duration;

/// How often a host looks whether one of the matches that have unused passes is over.
const CHECK_PASSES_EVERY: Duration = Duration::from_secs(1);

impl Matches {
    /// Stops expecting the spectators of matches that are over.
    pub(crate) async fn keep_releasing_passes(&self) {
        loop {
            tokio::time::sleep(CHECK_PASSES_EVERY).await;
            let next = self.reservations.lock().unwrap().passes.next_to_check(self.now());
            let Some(id) = next else { continue };
            let status = self.status_unless_gone(id).await;
            if status.is_ok_and(|it| it.is_none_or(|status| status.room.phase.is_over())) {
                self.reservations.lock().unwrap().passes.release_match(id);
            }
        }
    }
}
