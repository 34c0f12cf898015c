//! Lets a host hear of its own accepted loss before it serves a match from its folder.
//!
//! A host that was only frozen or cut off runs on as before. So it asks the others what they have recorded,
//! unless it did that so lately that no loss can have been accepted since.

use super::Roster;
use crate::{Archive, Cell, Keeper};
use futures_util::future::join_all;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// `accept-loss` is refused until a host has been silent for longer than this.
const FRESH_FOR: Duration = Duration::from_millis(400);

/// A call to a frozen host fails by itself within the first of these. Its host is a suspect from then on.
const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_WITH_SUSPECT: Duration = Duration::from_millis(100);

/// What one host has recorded, as it tells another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    roster: Roster,
    /// Whether it has yet to hear of the asker's folder, which may have last copies.
    lacks_folder: bool,
}

/// The last time that this host asked.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    at: Instant,
    is_recorded: bool,
}

impl Archive {
    pub fn news_for(&self, host: NodeId) -> News {
        let lacks_folder = self.store.is_folder() && self.identity.lacks_folder_of(host);
        News { roster: self.identity.state().roster.clone(), lacks_folder }
    }

    /// Brings the roster up to date, and returns whether each host that answered would miss this one's folder.
    pub(crate) async fn hear_news(&self, cell: &impl Cell) -> bool {
        let now = Instant::now();
        let mut last = self.identity.asked.lock().await;
        if let Some(last) = last.filter(|it| now < it.at + FRESH_FOR) {
            return last.is_recorded;
        }
        let (at, mut others) = (Instant::now(), cell.keepers());
        others.retain(|it| it.id != cell.me());
        // A host that suspects all the others is probably the one that was away.
        let was_away = others.iter().all(|it| it.is_suspect);
        let ask = async |host: &Keeper| {
            let is_hasty = host.is_suspect && !was_away;
            let patience = if is_hasty { PATIENCE_WITH_SUSPECT } else { PATIENCE };
            timeout(patience, cell.news(host.id)).await.ok()?.ok()
        };
        let mut is_recorded = true;
        for news in join_all(others.iter().map(ask)).await.into_iter().flatten() {
            is_recorded &= !news.lacks_folder;
            if self.identity.state().roster.merge(&news.roster) {
                self.identity.wake.notify_one();
            }
        }
        *last = Some(Asked { at, is_recorded });
        is_recorded
    }
}
