//! Makes a new match from the turns of another, and gives it the nearest snapshot.
//!
//! A fork is created and loaded as a match from a replay is. Each step may be repeated, and nobody can join before
//! the last. The first try that creates the match settles how many turns it has.

use crate::create::{Loading, Making, new_match};
use crate::matches::Matches;
use crate::passes;
use crate::recorded::{Recorded, blocking};
use crate::saves::request::ForkRequest;
use crate::saves::rpcs::{AddFork, AssembleSoFar, GetSnapshot, PutSnapshot};
use crate::status::Inspect;
use ironfield_core_host::{NewMatch, Refusal, SaveCall, heritable};
use ironfield_core_room::{Heritage, players_at};
use ironfield_protocol::api::{
    ArchivedSnapshot, Created, MatchStatus, Phase, ProblemCode, Relative,
};
use ironfield_protocol::{Digest, MatchId, PassGeneration, Seat, SeatSet, TurnNumber};
use ironfield_server_rpc::{Error, Result, leader};

impl Matches {
    /// Forks a match, or finds the fork that an earlier request with the same `key` made.
    pub async fn fork(
        &self,
        id: MatchId,
        key: Option<&[u8]>,
        request: ForkRequest,
    ) -> Result<Created> {
        let (mut sought, lifetime) =
            (request.without_parent()?, passes::lifetime(request.ticket_ttl_s)?);
        // A 404 would say that the parent does not exist.
        sought.cell.map_or(Ok(()), |cell| self.ensure_cell_exists(cell)).map_err(|error| {
            if error.code() == ProblemCode::NotFound { Error::bad_request(error) } else { error }
        })?;
        sought.key = key.map(|key| (Digest::of(key), request.fingerprint(id)));
        let (mut fork, log) = match self.find_fork(&sought).await? {
            Some(fork) => (fork, None),
            None => match self.plan_fork(id, &request).await {
                Ok((planned, log)) => {
                    let wanted = NewMatch { key: sought.key, ..planned };
                    (self.run_creation(wanted, Making::Always).await?, Some(log))
                }
                // Another try may have made the fork just now, before the parent came to this.
                Err(why) => (self.find_fork(&sought).await?.ok_or(why)?, None),
            },
        };
        let meant = log.as_ref().map(|it| it.heritage.turns);
        let turns = fork.parent.map(|it| it.turns).or(meant).ok_or_else(leader::unexpected)?;
        let mut log = log.filter(|it| it.heritage.turns == turns);
        if fork.room.phase == Phase::Loading {
            let log = match log {
                Some(ref log) => log,
                None => log.insert(self.turns_of(&self.inspect(id).await?, Some(turns)).await?),
            };
            fork = self.load_fork(id, fork, log).await?;
        }
        let first_passes = match log {
            Some(log) => log.heritage.first_passes,
            None if !fork.room.first_passes.is_empty() => fork.room.first_passes.clone(),
            None => self.first_passes_in_format_3(id, &fork, turns).await?,
        };
        let seats = SeatSet::all(fork.spec.seats).iter().zip(players_at(&fork, turns));
        let open = seats.filter(|(_, player)| player.is_none()).map(|(seat, _)| seat).collect();
        self.with_first_passes(fork, open, &first_passes, lifetime).await
    }

    /// The fork that an earlier try has made with the key that is `sought`, if any. Its parent has no say in this.
    async fn find_fork(&self, sought: &NewMatch) -> Result<Option<MatchStatus>> {
        if sought.key.is_none() {
            return Ok(None);
        }
        let not_made = Error::new(ProblemCode::NotFound, "no fork has that key");
        match self.run_creation(sought.clone(), Making::Never(not_made)).await {
            Err(error) if error.code() == ProblemCode::NotFound => Ok(None),
            found => found.map(Some),
        }
    }

    /// The generations of a fork's first passes. Format 3 does not store them, so they are worked out from its turns.
    async fn first_passes_in_format_3(
        &self,
        parent: MatchId,
        fork: &MatchStatus,
        turns: TurnNumber,
    ) -> Result<Vec<PassGeneration>> {
        // A held fork gives out no turns, and may be waiting for the very players whose passes these are.
        if (fork.held || fork.turns_lost || fork.room.turns < turns)
            && let Ok(parent) = self.inspect(parent).await
            && let Ok(log) = self.turns_of(&parent, Some(turns)).await
        {
            return Ok(log.heritage.first_passes);
        }
        let wanted = turns.min(fork.room.turns);
        Ok(self.turns_of(fork, Some(wanted)).await?.heritage.first_passes)
    }

    pub(super) async fn inspect(&self, id: MatchId) -> Result<MatchStatus> {
        self.call_cell(self.cell_to_read(id), &Inspect(id)).await
    }

    /// The fork that the request would make of the match as it is now, and its turns.
    async fn plan_fork(&self, id: MatchId, request: &ForkRequest) -> Result<(NewMatch, Recorded)> {
        let parent = self.inspect(id).await?;
        // A bad request is refused before any turn is fetched.
        request.ensure_players_are_known(&parent)?;
        new_match(&request.settings(&parent, &Heritage::default())?, None)?;

        let mut log = self.turns_of(&parent, request.turns).await?;
        if request.names_nobody() {
            log.heritage.name_nobody().map_err(Error::bad_request)?;
        }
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
            // The archive may have the first turns of a cut-off, as from its group's live copy.
            _ if parent.turns_lost && parent.cut_off.is_none() => {
                return Err(Refusal::TurnsLost.into());
            }
            Phase::Loading => return Err(Error::conflict("the match is still loading")),
            Phase::Ended | Phase::CutOff => Some(self.download_for(parent).await?),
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
        let (old, new) = (players_at(parent, turns), players_at(fork, turns));
        let is_reseated = |seat: &Seat| old.get(seat.index()) != new.get(seat.index());
        let reseated: SeatSet = SeatSet::all(fork.spec.seats).iter().filter(is_reseated).collect();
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
