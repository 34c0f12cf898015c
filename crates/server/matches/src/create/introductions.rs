//! Has this cell clear the others before any create needs that. No create then waits for a search of
//! them all, and a cell that dies later holds up no key of this one's.

use crate::create::Deliver;
use crate::matches::Matches;
use futures_util::{StreamExt, stream};
use ironfield_core_host::{Call, KeyRequest, OtherKeys, Recipient, Reply};
use ironfield_protocol::CellId;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::Instant;

/// How soon a new cell is noticed.
const CHECK_EVERY: Duration = Duration::from_millis(250);

/// The pause between rounds doubles up to this. A cell is cleared an hour after it was first asked, at the latest.
const PAUSE_MAX: Duration = Duration::from_secs(64);

/// Few, since a large cluster's cells all begin together, and each call opens a connection.
const CELLS_AT_ONCE: usize = 8;

impl Matches {
    pub(crate) async fn keep_introducing_cell(&self) {
        let (mut last, mut pause, mut due) = (Vec::new(), CHECK_EVERY, Instant::now());
        let (mut generation, mut requests) = (0, Vec::new());
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let is_due = Instant::now() >= due;
            if generation != self.membership.generation() || is_due {
                (generation, requests) = (self.membership.generation(), self.introductions());
            }
            if requests != last || is_due {
                for asking in &requests {
                    self.introduce(asking).await;
                }
                pause = if requests == last { PAUSE_MAX.min(2 * pause) } else { CHECK_EVERY };
                (last, due) = (requests.clone(), Instant::now() + pause);
            }
        }
    }

    /// One for the keys that name no region, and one for each region. Only the lowest host that runs has any.
    fn introductions(&self) -> Vec<KeyRequest> {
        let (view, own) = (self.membership.view(), self.info.cell);
        if view.record(own).is_none() || !self.speaks_for_cell() {
            return Vec::new();
        }
        let (known, regions) = (self.known_cells(&view), view.regions(own).iter().map(Some));
        let all = regions.chain([None]).map(|region| KeyRequest::introducing(own, &known, region));
        all.filter(|asking| asking.cells.len() > 1).collect()
    }

    async fn introduce(&self, asking: &KeyRequest) -> Option<()> {
        let clear = |cells| self.ask_key_group(asking.home, Call::Clear(asking.clone(), cells));
        let Reply::NoKey(_, cleared) = clear(BTreeSet::from([asking.home])).await? else {
            return None;
        };
        let mut others = Vec::from_iter(&asking.cells - &cleared);
        fastrand::shuffle(&mut others);
        let ask = |cell| async move {
            let answer = self.ask_key_group(cell, Call::FindKey(asking.clone())).await;
            matches!(answer, Some(Reply::NoKey(OtherKeys::HasNone, _))).then_some(cell)
        };
        // Answers are saved as they come, so that a dead cell delays none.
        let mut answers = stream::iter(others)
            .map(ask)
            .buffer_unordered(CELLS_AT_ONCE)
            .ready_chunks(CELLS_AT_ONCE);
        while let Some(some) = answers.next().await {
            let have_none = BTreeSet::from_iter(some.into_iter().flatten());
            if !have_none.is_empty() {
                clear(have_none).await?;
            }
        }
        Some(())
    }

    async fn ask_key_group(&self, cell: CellId, call: Call) -> Option<Reply> {
        self.deliver(cell, &Deliver { to: Recipient::Leader, call }).await.ok()?.ok()
    }
}
