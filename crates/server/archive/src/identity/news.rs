//! Lets a host hear of the orders that it has missed: its own accepted loss, and a move of the archive.
//!
//! A host that was only frozen or cut off runs on as before. So before it serves a match from its folder, or
//! denies what its bucket lacks, it asks the others what they have recorded. It need not if it did that so lately
//! that no loss can have been accepted since. A host that has just started uses its bucket only once it has asked.
//!
//! A minority of a cell cannot rule out that the rest has gone on without it, in another bucket. So it says of
//! nothing that it is absent. Folders need no such rule, since they must nearly all answer in any case.

use super::exposure::Checkers;
use super::{Record, Roster, State, Whereabouts};
use crate::store::Standing;
use crate::{Archive, Cell, Keeper};
use futures_util::TryFutureExt;
use futures_util::future::join_all;
use ironfield_core_archive::is_majority;
use ironfield_protocol::NodeId;
use ironfield_protocol::format::OptionalSince;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// `accept-loss` is refused until a host has been silent for longer than this.
const FRESH_FOR: Duration = Duration::from_millis(400);

/// A call to a frozen host fails by itself within the first of these. Its host is a suspect from then on.
const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_WITH_SUSPECT: Duration = Duration::from_millis(100);

/// After a start, a host's calls may be refused for this long, until the others have met its new process.
const MET_WITHIN: Duration = Duration::from_secs(3);

/// What one host has recorded, as it tells another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    record: Option<Record>,
    roster: Roster,
    /// Whether it has yet to hear of the asker's folder, which may have last copies.
    lacks_folder: bool,
    #[serde(default, with = "OptionalSince::<2>")]
    pub(super) checkers: Checkers,
}

/// The last time that this host asked.
#[derive(Clone)]
pub(super) struct Asked {
    at: Instant,
    /// Whether each host that answered would miss this one's folder.
    is_recorded: bool,
    heard: Vec<NodeId>,
}

impl State {
    /// Whether this run has heard every host that counts, or has had the time to and has heard one with a record.
    pub(super) fn is_record_confirmed(
        &mut self,
        me: NodeId,
        members: &[Keeper],
        heard: &BTreeMap<NodeId, Whereabouts>,
    ) -> bool {
        let are_all_heard = members.iter().all(|it| it.is_leaving || heard.contains_key(&it.id));
        let is_one_heard = heard.iter().any(|(&host, it)| host != me && it.record.is_some());
        // A host that knows of no other has yet to learn who is in its cell.
        self.unconfirmed_since.take_if(|since| {
            are_all_heard && members.len() > 1 || is_one_heard && since.elapsed() >= MET_WITHIN
        });
        self.unconfirmed_since.is_none()
    }
}

impl Archive {
    pub fn news_for(&self, host: NodeId) -> News {
        let lacks_folder = self.store.is_folder() && self.identity.lacks_folder_of(host);
        let state = self.identity.state();
        let checkers = self.checkers_of_denials(&state);
        News {
            record: state.own.record.clone(),
            roster: state.roster.clone(),
            lacks_folder,
            checkers,
        }
    }

    /// Takes in what another host has recorded. It may be able to call this one, though this one cannot call it.
    pub(super) fn take_in(&self, record: Option<Record>, roster: &Roster) {
        let mut state = self.identity.state();
        let has_moved =
            matches!((&state.own.record, &record), (Some(own), Some(it)) if it.moves > own.moves);
        // A folder has others beside it, which are asked too. A bucket is believed by itself.
        if has_moved && !self.store.is_folder() {
            (state.own.record, *self.store.standing()) = (record, Standing::Doubted);
            state.problem = Some(super::IS_CHECKING.into());
        }
        if state.roster.merge(roster) || has_moved {
            self.identity.wake.notify_one();
        }
    }

    /// Whether the archive may have moved out of this host's bucket, so that what it lacks may be elsewhere.
    pub async fn may_have_left_bucket(&self, cell: &impl Cell) -> bool {
        if self.store.is_folder() {
            return false;
        }
        let Asked { heard, .. } = self.ask_for_news(cell).await;
        !has_quorum(cell, &heard).await || *self.store.standing() == Standing::Doubted
    }

    /// Brings the roster up to date, and returns whether each host that answered would miss this one's folder.
    pub(crate) async fn hear_news(&self, cell: &impl Cell) -> bool {
        self.ask_for_news(cell).await.is_recorded
    }

    async fn ask_for_news(&self, cell: &impl Cell) -> Asked {
        let now = Instant::now();
        let mut last = self.identity.asked.lock().await;
        if let Some(last) = last.as_ref().filter(|it| now < it.at + FRESH_FOR) {
            return last.clone();
        }
        let (at, mut others) = (Instant::now(), cell.keepers());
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
        let mut asked = Asked { at, is_recorded: true, heard: Vec::new() };
        for (host, news) in join_all(others.iter().map(ask)).await.into_iter().flatten() {
            asked.is_recorded &= !news.lacks_folder;
            asked.heard.push(host);
            self.take_in(news.record, &news.roster);
        }
        last.insert(asked).clone()
    }
}

/// Whether this host and those that it has `heard` may speak for the cell.
pub(super) async fn has_quorum(cell: &impl Cell, heard: &[NodeId]) -> bool {
    let has_answered = |host| host == cell.me() || heard.contains(&host);
    let mut hosts = cell.keepers();
    hosts.extend(cell.unlisted().await.into_iter().map(Keeper::alone));
    // Only the replica thread knows who is lost, so it is asked only if that matters.
    is_majority(hosts.clone(), has_answered) || {
        let lost = cell.lost().await;
        hosts.retain(|it| !lost.contains(&it.id));
        is_majority(hosts, has_answered)
    }
}
