//! Makes a new match from the turns of another, and gives it the nearest snapshot.
//!
//! A fork is created and loaded as a match from a replay is. Each step may be repeated, and nobody can join before
//! the last. The first try that creates the match settles how many turns it has.

use super::ForkRequest;
use super::rpcs::{AddFork, AssembleSoFar, GetSnapshot, PutSnapshot};
use crate::matches::Inspect;
use crate::matches::create::{Loading, Making, new_match};
use crate::matches::recorded::{Recorded, blocking};
use crate::matches::replays::Download;
use crate::{Error, Node, Result, matches::passes, rpc::leader};
use ironfield_core_host::{NewMatch, Refusal, SaveCall, heritable};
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
        let (mut wanted, lifetime) =
            (request.without_parent()?, passes::lifetime(request.ticket_ttl_s)?);
        let left_open = wanted.registration.open_seats();
        let (log, making) = match self.plan_fork(id, &request).await {
            Ok((planned, log)) => {
                wanted = planned;
                (Some(log), Making::Always)
            }
            // An earlier try may have made the fork, before the parent came to this.
            Err(why) if key.is_some() => (None, Making::Never(why)),
            Err(why) => return Err(why),
        };
        wanted.key = key.map(|key| (Digest::of(key), request.fingerprint(id)));
        let meant = wanted.registration.parent;
        let mut fork = self.run_creation(wanted, making).await?;
        let turns = fork.parent.or(meant).ok_or_else(leader::unexpected)?.turns;
        let is_loading = fork.room.phase == Phase::Loading;
        let from_parent = async || self.turns_of(&self.inspect(id).await?, Some(turns)).await;
        let log = match log.filter(|it| it.heritage.turns == turns) {
            Some(log) => log,
            None if is_loading || fork.turns_lost || fork.room.turns < turns => {
                from_parent().await?
            }
            // A held fork gives out no turns, and may be waiting for the very players whose passes these are.
            None if fork.held => match from_parent().await {
                Ok(log) => log,
                Err(_) => self.turns_of(&fork, Some(turns)).await?,
            },
            None => self.turns_of(&fork, Some(turns)).await?,
        };
        if is_loading {
            fork = self.load_fork(id, fork, &log).await?;
        }
        let open: SeatSet = seats_at(&fork, turns).filter(|it| it.1.open).map(|it| it.0).collect();
        self.with_first_passes(fork, open | left_open, Some(&log), lifetime).await
    }

    pub(super) async fn inspect(&self, id: MatchId) -> Result<MatchStatus> {
        self.call_cell(self.cell_to_read(id), &Inspect(id)).await
    }

    /// The fork that the request would make of the match as it is now, and its turns.
    async fn plan_fork(&self, id: MatchId, request: &ForkRequest) -> Result<(NewMatch, Recorded)> {
        let parent = self.inspect(id).await?;
        // A bad request is refused before any turn is fetched.
        new_match(&request.settings(&parent, &Heritage::default())?, None)?;

        let log = self.turns_of(&parent, request.turns).await?;
        let mut wanted = new_match(&request.settings(&parent, &log.heritage)?, Some(&log))?;
        wanted.registration.parent = Some(Relative { id, turns: log.heritage.turns });
        Ok((wanted, log))
    }

    /// Gives a fork the turns of its parent, whose id is `id`, and the nearest snapshot.
    async fn load_fork(
        &self,
        id: MatchId,
        fork: MatchStatus,
        log: &Recorded,
    ) -> Result<MatchStatus> {
        let (cell, turns) = (self.cell_to_read(id), log.heritage.turns);

        let archiving = async {
            if !self.inspect(id).await?.room.phase.is_over() {
                self.archive_snapshot(id, turns).await?;
            }
            Ok(())
        };
        let (fork, ()) =
            tokio::try_join!(self.preload(fork, Some(log), Loading::GoesOn), archiving)?;
        // The status is read afresh, so as to heed every withdrawal so far.
        let snapshot = self.hand_down(&self.inspect(id).await?, &fork, turns).await?;
        self.call_cell(cell, &AddFork(id, Relative { id: fork.id, turns })).await?;
        self.call_until_done(fork.id, SaveCall::FinishFork(snapshot.map(Box::new))).await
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
