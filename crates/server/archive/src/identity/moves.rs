//! Keeps a host that has missed a move of the archive from believing the old store, which may still have its mark.
//!
//! A cell can move without a host whose loss was accepted, and such a host may only have been frozen or cut off. So a
//! host calls something absent only if most of its cell has just told it of no move.

use super::{Record, State, Whereabouts};
use crate::store::Standing;
use crate::{Archive, Cell, Keeper, Result};
use anyhow::ensure;
use futures_util::TryFutureExt;
use futures_util::future::join_all;
use ironfield_core_archive::is_majority;
use ironfield_protocol::NodeId;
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

/// When this host last asked the others for their records, and whether most of the cell answered.
pub(super) type Asked = (Instant, bool);

impl State {
    /// Whether this run has heard every host that counts, or has had the time to and has heard one with a record.
    pub(super) fn is_record_confirmed(
        &mut self,
        me: NodeId,
        members: &[Keeper],
        others: &BTreeMap<NodeId, Whereabouts>,
    ) -> bool {
        let is_awaited =
            |it: &Keeper| it.id != me && !it.is_leaving && !others.contains_key(&it.id);
        // A host that knows of no other has yet to learn who is in its cell.
        let are_all_heard = !members.iter().any(is_awaited) && members.len() > 1;
        let is_one_heard = others.values().any(|it| it.record.is_some());
        self.unconfirmed_since
            .take_if(|since| are_all_heard || is_one_heard && since.elapsed() >= MET_WITHIN);
        self.unconfirmed_since.is_none()
    }
}

impl Archive {
    /// Takes in another host's record. That host may be able to call this one, though this one cannot call it.
    pub(super) fn take_in(&self, record: Option<Record>) {
        let mut state = self.identity.state();
        if matches!((&state.own.record, &record), (Some(own), Some(it)) if it.moves > own.moves) {
            self.doubt_store(&mut state, record);
        }
    }

    /// Stops using the store until it has been judged by this new record.
    pub(super) fn doubt_store(&self, state: &mut State, record: Option<Record>) {
        (state.own.record, state.problem) = (record, Some(super::IS_CHECKING.into()));
        // An operator has accepted whatever the store lacks.
        state.tally.serial = 0;
        (state.own.awaits_order, state.was_emptied) = (false, false);
        let mut expected = self.store.proof.expected();
        (expected.standing, expected.anchor, expected.has_end) = (Standing::Doubted, None, false);
        expected.writes.iter_mut().for_each(Vec::clear);
        self.store.proof.review.notify_one();
    }

    /// Fails if the archive may have moved out of this host's store, so that what it lacks may be elsewhere.
    pub async fn ensure_has_not_moved(&self, cell: &impl Cell) -> Result<()> {
        ensure!(
            self.is_heard_by_most(cell).await && self.store.is_confirmed(),
            "the archive may have moved, or too few hosts answer to rule that out"
        );
        Ok(())
    }

    async fn is_heard_by_most(&self, cell: &impl Cell) -> bool {
        let now = Instant::now();
        let mut last = self.identity.asked.lock().await;
        if let Some((_, has_quorum)) = last.filter(|(at, _)| now < *at + FRESH_FOR) {
            return has_quorum;
        }
        let (at, mut others) = (Instant::now(), cell.keepers());
        others.retain(|it| it.id != cell.me());
        // A host that suspects all the others is probably the one that was away.
        let was_away = others.iter().all(|it| it.is_suspect);
        let ask = async |host: &Keeper| {
            let is_hasty = host.is_suspect && !was_away;
            let patience = if is_hasty { PATIENCE_WITH_SUSPECT } else { PATIENCE };
            // The first call may find that its connection has died in a freeze.
            let call = || cell.whereabouts(host.id, Default::default());
            let answer = timeout(patience, call().or_else(|_| call())).await.ok()?.ok()?;
            self.take_in(answer.record);
            Some(host.id)
        };
        let heard = Vec::from_iter(join_all(others.iter().map(ask)).await.into_iter().flatten());
        last.insert((at, has_quorum(cell, &heard).await)).1
    }
}

/// Whether this host and those that it has `heard` may speak for the cell.
async fn has_quorum(cell: &impl Cell, heard: &[NodeId]) -> bool {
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
