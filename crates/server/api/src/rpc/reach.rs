//! Finds a host of a cell that answers, and remembers the cells in which none does.
//!
//! A dead machine sends no reset, and its connection takes over a second to time out. So hosts are probed
//! side by side, and a cell that is known to be down costs a request almost nothing.

use crate::envelope::Target;
use crate::members::ListMembers;
use crate::{Error, Node, Result};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use ironfield_core_host::{Call, Health, Reply};
use ironfield_protocol::{CellId, NodeInfo};
use ironfield_server_membership::View;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long one host gets before the next is asked as well.
pub const HEAD_START: Duration = Duration::from_millis(150);

/// How long a cell gets to show that it runs, and how long if it did not the last time.
const REACH_TIMEOUT: Duration = Duration::from_secs(2);
const QUICK_TIMEOUT: Duration = Duration::from_millis(100);

/// How long it gets if a connection to it is open. Three hosts are asked in that time.
const WARM_TIMEOUT: Duration = Duration::from_millis(500);

/// The pause between the probes that find out when an unreachable cell is back.
const PROBE_PAUSE: Duration = Duration::from_secs(1);

impl Node {
    /// Whether this node's latest call to each host of `cell` failed.
    pub(crate) fn is_unreachable(&self, view: &View, cell: CellId) -> bool {
        let record = view.record(cell).filter(|_| !self.is_host_of(cell));
        record.is_some_and(|it| self.membership.liveness().have_all_failed(&it.contacts))
    }

    /// Fails soon unless some host of `cell` answers.
    pub(crate) async fn reach(&self, cell: CellId) -> Result<()> {
        if self.is_host_of(cell) {
            return Ok(());
        }
        let was_down = self.is_unreachable(&self.membership.view(), cell);
        let (urls, allowed) =
            (self.entry_points_of(cell), if was_down { QUICK_TIMEOUT } else { REACH_TIMEOUT });
        if let Ok(Ok(_)) = timeout(allowed, self.probe(cell, &urls)).await {
            return Ok(());
        }
        Err(self.note_silence(cell, &urls))
    }

    pub(super) async fn probe(&self, cell: CellId, urls: &[String]) -> Result<usize> {
        let meant = self.membership.view().identity_of(cell, None);
        let ask = |at: usize| async move {
            let to = Target { url: urls[at].clone(), meant, unanswered: at as u32 };
            self.call_at(&to, &ListMembers).await.map(drop)
        };
        let (first, liveness) = (first_to_answer(urls.len(), ask), self.membership.liveness());
        // A gateway waits for its own cell, as it would through a failover.
        if cell == self.info.cell
            || !liveness.has_any_just_answered(urls)
            || liveness.have_all_failed(urls)
        {
            return first.await;
        }
        timeout(WARM_TIMEOUT, first).await.unwrap_or_else(|_| Err(self.note_silence(cell, urls)))
    }

    fn note_silence(&self, cell: CellId, urls: &[String]) -> Error {
        if !self.membership.liveness().have_all_failed(urls) {
            urls.iter().for_each(|url| self.membership.liveness().on_call(url, false));
        }
        Error::unavailable(format_args!("no host of cell {cell} answers"))
    }

    /// Returns once a host of this cell has missed a probe, and this host's core has stopped hearing it too.
    pub(crate) async fn until_silent(&self, host: &NodeInfo) -> Error {
        let mut pause = QUICK_TIMEOUT;
        loop {
            sleep(pause).await;
            pause *= 2;
            if timeout(QUICK_TIMEOUT, self.call(host, &ListMembers)).await.is_err()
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

/// Asks each of `count` hosts once the one before has failed or has had its head start. Returns the first that answers.
async fn first_to_answer<F: Future<Output = Result<()>>>(
    count: usize,
    ask: impl Fn(usize) -> F,
) -> Result<usize> {
    let (mut asked, mut last) =
        (FuturesUnordered::new(), Error::unavailable("no host is known here"));
    let mut waiting = 0..count;
    loop {
        asked.extend(waiting.next().map(|at| {
            let answer = ask(at);
            async move { answer.await.map(|()| at) }
        }));
        match timeout(HEAD_START, asked.next()).await {
            Ok(Some(Ok(at))) => return Ok(at),
            Ok(Some(Err(error))) => last = error,
            Ok(None) => return Err(last),
            Err(_) => {}
        }
    }
}
