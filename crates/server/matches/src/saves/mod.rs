//! Suspends a match, archives its snapshots, and forks it.

mod fork;
pub mod request;
pub mod rpcs;

use crate::matches::Matches;
use crate::status::{Inspect, unless_cut_off};
use ironfield_core_host::{Call, OrderError, Refusal, Reply, SaveCall};
use ironfield_protocol::api::{Forks, MatchStatus, Phase};
use ironfield_protocol::{MatchId, TurnNumber};
use ironfield_server_rpc::leader::{AtLeader, status_in};
use ironfield_server_rpc::{Error, Result};
use rpcs::ListForks;
use std::time::Duration;
use tokio::time::Instant;

const ASK_EVERY: Duration = Duration::from_millis(50);

/// A request that has waited this long for a snapshot gets a 503. The work goes on, and a retry waits for the rest.
const SNAPSHOT_WAIT: Duration = Duration::from_secs(20);

impl Matches {
    pub async fn suspend(&self, id: MatchId) -> Result<MatchStatus> {
        let mut status = self.status_past(id, &[Phase::Loading, Phase::Waiting]).await?;
        if !status.room.phase.is_over() {
            status = self.call_until_done(id, SaveCall::Suspend).await.and_then(unless_cut_off)?;
        }
        if status.suspended { Ok(status) } else { Err(Error::conflict(OrderError::Over)) }
    }

    /// Puts a live match's newest snapshot in the archive, while it plays on.
    pub async fn save(&self, id: MatchId) -> Result<MatchStatus> {
        let room = self.status_past(id, &[Phase::Loading, Phase::Waiting]).await?.room;
        if room.phase.is_over() {
            return Err(Error::conflict(OrderError::Over));
        }

        let status = self.archive_snapshot(id, room.turns).await.and_then(unless_cut_off)?;
        if status.room.phase.is_over() {
            return Err(Error::conflict(OrderError::Over));
        }
        // A match keeps only its last few votes, which an outage of the archive can outlast.
        let are_votes_gone = status.room.snapshots.first() >= Some(&room.turns);
        let archived = status.archived_snapshots.last().map(|it| &it.claim.turn);
        if are_votes_gone && (archived.is_none() || archived < room.snapshots.last()) {
            return Err(Error::unavailable(
                "the match's snapshot did not reach the archive before newer ones replaced it; ask again",
            ));
        }
        Ok(status)
    }

    pub async fn forks(&self, id: MatchId) -> Result<Forks> {
        let cell = self.cell_to_read(id);
        self.call_cell(cell, &Inspect(id)).await?;

        let mut forks = Vec::new();
        // A fork that was given up while it loaded, and was then made again, has a note from each time.
        for notes in self.call_cell(cell, &ListForks(id)).await?.chunk_by(|a, b| a.id == b.id) {
            let mut fork = notes[0];
            if notes.len() > 1 {
                let parent = self.status_if_made(fork.id).await?.and_then(|it| it.parent);
                fork.turns = parent.map_or(fork.turns, |it| it.turns);
            }
            forks.push(fork);
        }
        Ok(Forks { forks })
    }

    /// Returns a live match's status, once the newest snapshot below `before` that a seat can deliver is archived.
    async fn archive_snapshot(&self, id: MatchId, before: TurnNumber) -> Result<MatchStatus> {
        self.call_until_done(id, SaveCall::ArchiveSnapshot { before }).await
    }

    /// Repeats a call, which a new leader may not have heard, until it is answered with the match's status.
    async fn call_until_done(&self, id: MatchId, call: SaveCall) -> Result<MatchStatus> {
        let (call, began) = (AtLeader(Call::Save(id, call)), Instant::now());
        while began.elapsed() < SNAPSHOT_WAIT {
            match self.call_cell(id.cell(), &call).await? {
                Ok(Reply::Done) => tokio::time::sleep(ASK_EVERY).await,
                Err(Refusal::Archived) => return self.call_cell(id.cell(), &Inspect(id)).await,
                answer => return status_in(answer?),
            }
        }
        Err(Error::unavailable(
            "the match's snapshot is still on its way to the archive; ask again",
        ))
    }
}
