//! Finds a host of a cell that answers, and remembers the cells in which none does.
//!
//! A dead machine sends no reset, and its connection takes over a second to time out. So hosts are probed
//! side by side, and a cell that is known to be down costs a request almost nothing.

use crate::error::{Error, Result};
use crate::members::ListMembers;
use crate::peer_client::Target;
use crate::peers::Peers;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use ironfield_core_host::{Call, Health, Reply};
use ironfield_protocol::{CellId, NodeInfo};
use ironfield_server_membership::View;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long a host gets to answer a probe, besides a round trip, before others are asked as well.
const PATIENCE: Duration = Duration::from_millis(100);

/// The most that is allowed for that round trip.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(400);

/// How many such head starts a cell that has just been answering gets in all. That allows for a handshake.
const WARM_HEAD_STARTS: u32 = 4;

/// How long a listing waits for any other cell.
const REACH_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a request waits for a cell that is known to be down, in case it is back.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_millis(25);

/// The pause between the probes that find out when an unreachable cell is back.
const PROBE_PAUSE: Duration = Duration::from_secs(1);

impl Peers {
    /// Whether this node's latest call to each host of `cell` failed.
    pub fn is_unreachable(&self, view: &View, cell: CellId) -> bool {
        let record = view.record(cell).filter(|_| !self.is_host_of(cell));
        record.is_some_and(|it| self.membership.liveness().have_all_failed(&it.contacts))
    }

    /// Fails soon unless some host of `cell` answers.
    pub async fn reach(&self, cell: CellId) -> Result<()> {
        if self.is_host_of(cell) {
            return Ok(());
        }
        let urls = self.entry_points_of(cell);
        tokio::select! {
            biased;
            first = timeout(REACH_TIMEOUT, self.probe(cell, &urls)) => match first {
                Ok(Some(_)) => return Ok(()),
                _ => self.note_silence(&urls),
            },
            _ = self.until_unreachable(cell) => {}
        }
        Err(no_answer(cell))
    }

    pub async fn until_unreachable(&self, cell: CellId) -> Error {
        loop {
            sleep(UNREACHABLE_TIMEOUT).await;
            if self.is_unreachable(&self.membership.view(), cell) {
                return no_answer(cell);
            }
        }
    }

    pub(crate) fn head_start(&self, urls: &[String]) -> Duration {
        PATIENCE
            + self.membership.liveness().round_trip(urls).unwrap_or(PATIENCE).min(ROUND_TRIP_MAX)
    }

    /// Returns the index of the first of a cell's `urls` to answer.
    pub async fn probe(&self, cell: CellId, urls: &[String]) -> Option<usize> {
        let (meant, liveness) =
            (self.membership.view().identity_of(cell, None), self.membership.liveness());
        let is_warm = liveness.round_trip(urls).is_some() && !liveness.have_all_failed(urls);
        let head_start = self.head_start(urls);
        // On a cold path all hosts may be slow, so they are asked one by one.
        let ask = |at: usize| async move {
            sleep(head_start * if is_warm { at.min(1) } else { at } as u32).await;
            let to = Target { url: urls[at].clone(), meant, unanswered: at as u32 };
            self.call_at(&to, &ListMembers).await.ok().map(|_| at)
        };
        let mut answers =
            FuturesUnordered::from_iter((0..urls.len()).map(ask)).filter_map(std::future::ready);
        // A gateway waits for its own cell, as it would through a failover.
        if !is_warm || cell == self.info.cell {
            return answers.next().await;
        }
        timeout(WARM_HEAD_STARTS * head_start, answers.next())
            .await
            .map_err(|_| self.note_silence(urls))
            .ok()?
    }

    fn note_silence(&self, urls: &[String]) {
        urls.iter().for_each(|url| self.membership.liveness().on_call(url, false));
    }

    /// Returns once a host of this cell has missed a probe, and this host's core has stopped hearing it too.
    pub(crate) async fn until_silent(&self, host: &NodeInfo) -> Error {
        let mut pause = PATIENCE;
        loop {
            sleep(pause).await;
            pause *= 2;
            if timeout(PATIENCE, self.call(host, &ListMembers)).await.is_err()
                && let Ok(own) = self.host()
                && let Ok(Reply::Overview(overview)) = own.core.call(Call::Overview).await
                && overview.hosts.iter().any(|it| it.id == host.id && it.health == Health::Silent)
            {
                host.api.iter().for_each(|url| self.membership.liveness().on_call(url, false));
                return Error::unavailable(format_args!("host {} has fallen silent", host.id));
            }
        }
    }

    pub(crate) async fn keep_probing_unreachable_cells(&self) {
        loop {
            sleep(PROBE_PAUSE).await;
            let view = self.membership.view();
            let down = view.cells().into_iter().filter(|&cell| self.is_unreachable(&view, cell));
            join_all(
                down.map(|cell| async move { self.probe(cell, &self.entry_points_of(cell)).await }),
            )
            .await;
        }
    }
}

fn no_answer(cell: CellId) -> Error {
    Error::unavailable(format_args!("no host of cell {cell} answers"))
}
