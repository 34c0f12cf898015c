//! Makes a new match from the turns of another, and gives it the nearest snapshot.
//!
//! A fork is created and loaded as a match from a replay is. Each step may be repeated, and nobody can join before
//! the last. The first try that creates the match settles how many turns it has.

use super::ForkRequest;
use super::rpcs::{AddFork, AssembleSoFar, EnsureUpgraded, GetSnapshot, PutSnapshot};
use crate::create::{Loading, Making, new_match};
use crate::matches::Inspect;
use crate::recorded::{Recorded, blocking};
use crate::replays::Download;
use crate::{Error, Node, Result, leader, passes};
use ironfield_core_host::{Refusal, SaveCall, heritable};
use ironfield_core_room::Heritage;
use ironfield_protocol::api::{ArchivedSnapshot, Created, MatchStatus, Phase, Relative};
use ironfield_protocol::{Digest, MatchId, Seat, SeatResult, SeatSet, TurnNumber};

impl Node {
    /// Forks a match, or finds the fork that an earlier request with the same `key` made.
    pub(crate) async fn fork(
        &self,
        id: MatchId,
        key: Option<&[u8]>,
        request: ForkRequest,
    ) -> Result<Created> {
        let inspect = async || self.call_cell(self.cell_to_read(id), &Inspect(id)).await;
        let parent = inspect().await?;
        // A bad request is refused before any turn is fetched.
        let settings = request.settings(&parent, &Heritage::default())?;
        let lifetime = passes::lifetime(settings.ticket_ttl_s)?;
        let asked = new_match(&settings, None)?;
        let left_open = asked.registration.open_seats();
        let needs = self.call_cell(self.cell_to_read(id), &EnsureUpgraded).await?;

        let plan = self.turns_of(&parent, request.turns).await.and_then(|log| {
            Ok((new_match(&request.settings(&parent, &log.heritage)?, Some(&log))?, log))
        });
        let (mut wanted, log, making) = match plan {
            Ok((wanted, log)) => (wanted, Some(log), Making::InFormat2),
            // An earlier try may have made the fork, before the parent came to this.
            Err(why) if key.is_some() => (asked, None, Making::Never(why)),
            Err(why) => return Err(why),
        };
        wanted.key = key.map(|key| (Digest::of(key), request.fingerprint(id)));
        wanted.recorded = true;
        wanted.registration.parent =
            log.as_ref().map(|it| Relative { id, turns: it.heritage.turns });
        let meant = wanted.registration.parent;
        let mut fork = self.run_creation(wanted, making).await?;
        let turns = fork.parent.or(meant).ok_or_else(leader::unexpected)?.turns;
        let log = match log.filter(|it| it.heritage.turns == turns) {
            Some(log) => log,
            None => self.turns_of(&inspect().await?, Some(turns)).await?,
        };

        if fork.room.phase == Phase::Loading {
            let archiving = async {
                if !parent.room.phase.is_over() {
                    self.archive_snapshot(needs, id, turns).await?;
                }
                Ok(())
            };
            (fork, ()) =
                tokio::try_join!(self.preload(fork, Some(&log), Loading::GoesOn), archiving)?;
            // The status is read afresh, so as to heed every withdrawal so far.
            let snapshot = self.hand_down(&inspect().await?, &fork, turns).await?;
            self.call_cell(self.cell_to_read(id), &AddFork(id, Relative { id: fork.id, turns }))
                .await?;
            let finish = SaveCall::FinishFork(snapshot.map(Box::new));
            fork = self.call_until_done(needs, fork.id, finish).await?;
        }
        let open: SeatSet = seats_at(&fork, turns).filter(|it| it.1.open).map(|it| it.0).collect();
        self.with_first_passes(fork, open | left_open, Some(&log), lifetime).await
    }

    /// Fetches and checks the turns that a match had at this status, or the first `wanted` of them.
    async fn turns_of(&self, parent: &MatchStatus, wanted: Option<TurnNumber>) -> Result<Recorded> {
        let (id, cell) = (parent.id, self.cell_to_read(parent.id));
        let file = match parent.room.phase {
            _ if parent.turns_lost => return Err(Refusal::TurnsLost.into()),
            Phase::Loading => return Err(Error::conflict("the match is still loading")),
            Phase::Ended | Phase::CutOff => self.transfer_in(cell, Download(id), None).await?,
            _ => {
                let (leader, turns) =
                    (parent.leader.ok_or_else(leader::unexpected)?, parent.room.turns);
                self.transfer_in(cell, AssembleSoFar { id, leader, turns }, None).await?
            }
        };
        let (file, parent) = (file.ok_or_else(leader::unexpected)?, parent.clone());
        blocking(move || Recorded::check(file, wanted, Some(&parent))).await
    }

    /// Copies the parent's nearest snapshot to the fork's part of the archive, which may be in another cell and
    /// expires later.
    async fn hand_down(
        &self,
        parent: &MatchStatus,
        fork: &MatchStatus,
        turns: TurnNumber,
    ) -> Result<Option<ArchivedSnapshot>> {
        let seats = seats_at(parent, turns).zip(seats_at(fork, turns));
        let reseated: SeatSet =
            seats.filter(|(old, new)| old.1.player != new.1.player).map(|(old, _)| old.0).collect();
        for &snapshot in parent.archived_snapshots.iter().rev() {
            let turn = snapshot.claim.turn;
            let get = GetSnapshot(parent.id, turn);
            if turn < turns
                && let Some(snapshot) = heritable(snapshot, &fork.spec, reseated)
                && let Some(file) =
                    self.transfer_in(self.cell_to_read(parent.id), get, None).await?
            {
                let put = PutSnapshot { parent: parent.id, turn, fork: fork.id };
                self.transfer_in(fork.id.cell(), put, Some(file)).await?;
                return Ok(Some(snapshot));
            }
        }
        Ok(None)
    }
}

/// A match's seats, without the assignments that its first `turns` do not hold.
fn seats_at(status: &MatchStatus, turns: TurnNumber) -> impl Iterator<Item = (Seat, SeatResult)> {
    let result = status.result.clone().unwrap_or_default();
    SeatSet::all(status.spec.seats).iter().zip(result.as_of(turns).seats)
}
