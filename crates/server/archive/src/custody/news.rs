//! Asks the other hosts for their [`News`], before this one serves a match or denies one, and tells them its own.

use super::Custody;
use crate::cell::Cell;
use futures_util::TryFutureExt;
use futures_util::future::{join_all, try_join_all};
use ironfield_core_archive::{Answers, Asked, Inquiry, Keeper, Lookup, News, Standing};
use ironfield_protocol::NodeId;
use ironfield_server_net::clock::now;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::timeout;

/// A call to a frozen host fails by itself within the first of these. Its host is a suspect from then on.
const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_WITH_SUSPECT: Duration = Duration::from_millis(100);

pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) async fn ask(
    cell: &impl Cell,
    hosts: &[NodeId],
    inquiry: Inquiry,
    patience: Duration,
) -> Answers {
    let ask = async |&host| {
        let answer = timeout(patience, cell.whereabouts(host, inquiry.clone())).await;
        (host, answer.ok().and_then(Result::ok))
    };
    join_all(hosts.iter().map(ask)).await
}

pub(super) fn heard(answers: Answers) -> Vec<NodeId> {
    answers.into_iter().filter_map(|(host, answer)| answer.map(|_| host)).collect()
}

impl Custody {
    /// Tells these hosts what this one has recorded, and returns those that have heard.
    pub(super) async fn tell(&self, cell: &impl Cell, hosts: &[NodeId]) -> Vec<NodeId> {
        let inquiry = self.core().identity.inquiry(None);
        heard(ask(cell, hosts, inquiry, ANSWER_TIMEOUT).await)
    }

    pub fn news_for(&self, host: NodeId) -> News {
        self.core().identity.news_for(host)
    }

    /// Whether the archive may have moved out of this host's bucket, or is being deleted from it.
    pub async fn may_have_left_bucket(&self, cell: &impl Cell) -> bool {
        if self.store.is_folder() {
            return false;
        }
        let (asked, mut hosts) = (self.hear_news(cell).await, cell.keepers());
        hosts.extend(cell.unlisted().await.into_iter().map(Keeper::alone));
        // Only the replica thread knows who is lost, so it is asked only if that matters.
        let has_quorum =
            asked.has_quorum(&hosts, &[]) || asked.has_quorum(&hosts, &cell.lost().await);
        for batch in self.watched_batches() {
            if !matches!(self.store.checksum_of(batch).await, Ok(Lookup::Found(_))) {
                return true;
            }
        }
        !has_quorum || *self.store.standing() == Standing::Doubted
    }

    /// Whether what this host and `others` have just been found to lack is not just missing from a backup that
    /// one of them knows of.
    pub async fn are_disks_checked(&self, cell: &impl Cell, others: &[NodeId]) -> bool {
        let hosts = BTreeSet::from_iter(others.iter().copied().chain([cell.me()]));
        let ask = |&host| cell.news(host).map_ok(move |news| (host, news));
        let Ok(news) = try_join_all(hosts.iter().map(ask)).await else { return false };
        News::show_disks_checked(&news, &[]) || News::show_disks_checked(&news, &cell.lost().await)
    }

    /// Brings the roster up to date.
    pub(crate) async fn hear_news(&self, cell: &impl Cell) -> Asked {
        let wanted_at = now();
        let mut last = self.asked.lock().await;
        if let Some(last) = last.as_ref().filter(|it| it.is_fresh(wanted_at)) {
            return last.clone();
        }
        let (at, mut others) = (now(), cell.keepers());
        others.retain(|it| it.id != cell.me());
        // A host that suspects all the others is probably the one that was away.
        let was_away = others.iter().all(|it| it.is_suspect);
        let ask = async |host: &Keeper| {
            let is_hasty = host.is_suspect && !was_away;
            let patience = if is_hasty { PATIENCE_WITH_SUSPECT } else { PATIENCE };
            // The first call may find that its connection has died in a freeze.
            let call = || cell.news(host.id);
            Some((host.id, timeout(patience, call().or_else(|_| call())).await.ok()?.ok()?))
        };
        let answers = join_all(others.iter().map(ask)).await;
        last.insert(self.core().identity.on_news(at, answers.into_iter().flatten())).clone()
    }
}
