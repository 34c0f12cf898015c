//! Makes a new match from the turns of another, and gives it the nearest snapshot.
//!
//! A fork is created and loaded as a match from a replay is. Each step may be repeated, and nobody can join before
//! the last. The first try that creates the match settles how many turns it has.

use super::ForkRequest;
use super::rpcs::{AddFork, AssembleSoFar, EnsureUpgraded, GetSnapshot, PutSnapshot};
use crate::create::{Loading, new_match};
use crate::error::{Error, Result};
use crate::matches::Inspect;
use crate::node::Node;
use crate::recorded::{Recorded, Resumed, blocking};
use crate::replays::Download;
use crate::{leader, passes};
use ironfield_core_host::{Refusal, SaveCall, heritable};
use ironfield_protocol::api::{ArchivedSnapshot, Created, MatchStatus, Phase, Relative};
use ironfield_protocol::{Digest, MatchId, Seat, SeatSet, TurnNumber};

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
        let settings = request.settings(&parent, &[])?;
        let lifetime = passes::lifetime(settings.ticket_ttl_s)?;
        new_match(&settings, &None)?;
        let needs = self.call_cell(self.cell_to_read(id), &EnsureUpgraded).await?;

        let Resumed { mut log, players, .. } = self.turns_of(&parent, request.turns).await?;
        let fetched = log.as_ref().map_or(0, Recorded::turns);
        let settings = request.settings(&parent, &players)?;
        let mut wanted = new_match(&settings, &log)?;
        wanted.key = key.map(|key| (Digest::of(key), request.fingerprint(id)));
        (wanted.recorded, wanted.registration.parent) =
            (true, Some(Relative { id, turns: fetched }));
        if parent.room.turns == 0 {
            // A lobby has no turns to carry its removals.
            let seats =
                (0..).map(Seat).zip(parent.result.clone().unwrap_or_default().as_of(0).seats);
            wanted.registration.removed = seats.filter(|it| it.1.removed).map(|it| it.0).collect();
        }
        let gone = log.as_ref().map_or(SeatSet::EMPTY, |it| it.left) | wanted.registration.removed;
        check_newcomers(&players, &settings.players, gone)?;
        let open = wanted.registration.open_seats();
        let mut fork = self.run_creation(wanted).await?;
        let turns = fork.parent.map_or(fetched, |it| it.turns);
        if turns != fetched {
            log = self.turns_of(&inspect().await?, Some(turns)).await?.log;
        }

        let last_inputs = log.as_ref().map(|log| log.last_inputs.clone()).unwrap_or_default();
        if fork.room.phase == Phase::Loading {
            let archiving = async {
                if !parent.room.phase.is_over() {
                    self.archive_snapshot(needs, id, turns).await?;
                }
                Ok(())
            };
            (fork, ()) = tokio::try_join!(self.preload(fork, log, Loading::GoesOn), archiving)?;
            // The status is read afresh, so as to heed every withdrawal so far.
            let snapshot = self.hand_down(&inspect().await?, &fork, turns).await?;
            self.call_cell(self.cell_to_read(id), &AddFork(id, Relative { id: fork.id, turns }))
                .await?;
            let finish = SaveCall::FinishFork(snapshot.map(Box::new));
            fork = self.call_until_done(needs, fork.id, finish).await?;
        }
        self.with_first_passes(fork, open, &last_inputs, lifetime).await
    }

    /// Fetches and checks the turns that a match had at this status, or the first `wanted` of them.
    async fn turns_of(&self, parent: &MatchStatus, wanted: Option<TurnNumber>) -> Result<Resumed> {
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
        let (file, result) = (file.ok_or_else(leader::unexpected)?, parent.result.clone());
        blocking(move || Recorded::check(&file, wanted, result)).await
    }

    /// Copies the parent's nearest snapshot to the fork's part of the archive, which may be in another cell and
    /// expires later.
    async fn hand_down(
        &self,
        parent: &MatchStatus,
        fork: &MatchStatus,
        turns: TurnNumber,
    ) -> Result<Option<ArchivedSnapshot>> {
        let seats = SeatSet::all(fork.spec.seats).iter();
        let reseated: SeatSet =
            seats.filter(|&it| player(parent, it) != player(fork, it)).collect();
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

/// Refuses a new player for a seat that is `gone`. It could only watch, and would be taken for the quitter.
fn check_newcomers(old: &[Option<String>], new: &[Option<String>], gone: SeatSet) -> Result<()> {
    let is_replaced = |seat: &Seat| matches!((old.get(seat.index()), new.get(seat.index())), (Some(old), Some(new @ Some(_))) if old != new);
    gone.iter().find(is_replaced).map_or(Ok(()), |seat| {
        Err(Error::bad_request(format_args!(
            "`players` cannot fill seat {seat}, whose player has left: assign that seat in the fork"
        )))
    })
}

fn player(status: &MatchStatus, seat: Seat) -> Option<&str> {
    status.result.as_ref()?.seats.get(seat.index())?.player.as_deref()
}
