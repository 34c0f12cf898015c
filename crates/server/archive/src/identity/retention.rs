//! How long the cell keeps replays.

use super::{ANSWER_TIMEOUT, Identity, Inquiry, Whereabouts};
use crate::{Archive, Cell, Result};
use anyhow::{bail, ensure};
use futures_util::future::join_all;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::timeout;

/// How long each host that has answered this run would keep replays. `None` is for ever.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Retentions(BTreeMap<NodeId, Option<Duration>>);

impl Retentions {
    pub fn has_heard(&self, host: NodeId) -> bool {
        self.0.contains_key(&host)
    }

    /// Takes in a round of answers. Nothing shows who heard a silent host last, so the longest word of it counts
    /// until it answers itself.
    pub fn hear(&mut self, answers: &BTreeMap<NodeId, Whereabouts>) {
        for (&host, &told) in answers.values().flat_map(|it| &it.retentions.0) {
            self.0.entry(host).and_modify(|known| *known = known.zip(told).map(|(a, b)| a.max(b)));
        }
        self.0.extend(answers.iter().map(|(&host, it)| (host, it.retention)));
    }
}

impl Identity {
    pub fn own_retention(&self) -> Option<Duration> {
        self.state().own.retention
    }

    /// The longest retention of any host, so that one host's setting deletes nothing for all. It goes by what each
    /// said last, which may be long ago.
    pub fn retention(&self, cell: &impl Cell) -> Result<Duration> {
        let (state, mut longest) = (self.state(), Duration::ZERO);
        for keeper in cell.keepers() {
            match state.retentions.0.get(&keeper.id) {
                Some(&Some(retention)) => longest = longest.max(retention),
                Some(None) => bail!("host {} keeps replays for ever", keeper.id),
                None => bail!("host {} has yet to say how long it keeps replays", keeper.id),
            }
        }
        Ok(longest)
    }
}

impl Archive {
    /// The retention by which this host may delete. Most machines must answer now, or the cell may have lengthened
    /// it, or removed this host.
    pub(crate) async fn confirm_retention(&self, cell: &impl Cell) -> Result<Duration> {
        let ask = async |host| {
            let answer = timeout(ANSWER_TIMEOUT, cell.whereabouts(host, Inquiry::default()));
            Some((host, answer.await.ok()?.ok()?))
        };
        let others = cell.keepers().into_iter().map(|it| it.id).filter(|&id| id != cell.me());
        let answers = BTreeMap::from_iter(join_all(others.map(ask)).await.into_iter().flatten());
        let heard = Vec::from_iter(answers.keys().copied());
        self.identity.state().retentions.hear(&answers);
        if let Some(host) = cell.unlisted().await.first() {
            bail!("host {host} has yet to say how long it keeps replays");
        }
        ensure!(
            super::news::has_quorum(cell, &heard).await,
            "too few hosts answer to confirm how long the cell keeps replays"
        );
        self.identity.retention(cell)
    }
}
