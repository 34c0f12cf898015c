//! Archives a match at most once, however often and in whatever state it is offered.
//!
//! A match is offered again after a failover, and by each replica of a sealed group. Whatever the
//! archive already has of the match prevails, and only the missing objects are added. So its
//! result may be repeated in the feed, but never changed. A cut-off is stored only if nothing that is
//! found outranks it.

use crate::attachments::enclose;
use crate::outline::Outline;
use crate::{Archive, Attachments, Blob, Lookup, Name, Result, Source, checksum, read_json};
use anyhow::{Context, bail, ensure};
use ironfield_core_archive::{Ended, Ending, status_json};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{MatchStatus, Phase, RoomStatus};
use ironfield_protocol::replay::Header;

/// What the archive has of one match.
struct Stored {
    status: Lookup<Blob>,
    /// A sound replay has no outline if this version cannot parse it.
    replay: Lookup<Option<Outline>>,
}

impl Stored {
    fn is_partly_unreadable(&self) -> bool {
        matches!(self.status, Lookup::Unreadable) || matches!(self.replay, Lookup::Unreadable)
    }
}

impl Archive {
    /// Succeeds once the store has the replay, the status and the feed's event. The `attachments` must be small, and
    /// are enclosed in the status. They are dropped if that has been stored already.
    pub async fn add_match(
        &self,
        status: MatchStatus,
        replay: Option<Source>,
        attachments: Attachments,
    ) -> Result<()> {
        let mut best = self.best(status, replay).await?;
        if !attachments.is_empty() {
            best.status_file
                .get_or_insert_with(|| enclose(&attachments, &status_json(&best.status)).into());
        }
        self.ingest(best).await
    }

    /// Stores a match's replay and status, but no event. It returns the status that the archive then has.
    pub(crate) async fn add_unannounced(
        &self,
        status: MatchStatus,
        replay: Option<Source>,
    ) -> Result<MatchStatus> {
        let Ended { status, status_file, replay } = self.best(status, replay).await?;
        let [replay_name, status_name] = Name::of_match(&status);
        if let Some(replay) = replay {
            self.store.put(replay_name, replay).await?;
        }
        if status_file.is_none() {
            self.store.put(status_name, checksum::with_checksum(&status_json(&status))).await?;
        }
        Ok(status)
    }

    /// What to archive of a match that is offered, given what the store has of it.
    async fn best(&self, status: MatchStatus, replay: Option<Source>) -> Result<Ended<Source>> {
        self.store.ensure_is_confirmed()?;
        let stored = self.look_at([Name::Replay(status.id), Name::Status(status.id)]).await?;
        ensure!(!stored.is_partly_unreadable(), "what the archive has of the match is damaged");
        let offered = Ended { status, status_file: None, replay };
        // A replay that has no status yet is left to the replica that knows the result.
        match (&offered.status.cut_off, &stored.status) {
            (Some(_), Lookup::Absent) => self.longest(offered).await,
            _ => reconcile(stored, Some(offered)).await,
        }
    }

    /// A stored cut-off that is at least as long as the one that is `offered`, or else that one.
    async fn longest(&self, mut offered: Ended<Source>) -> Result<Ended<Source>> {
        self.qualify_cut_off(&mut offered.status).await?;
        let (id, listed) = (offered.status.id, self.store.cut_offs(offered.status.id).await?);
        let each = listed.iter().filter_map(|name| Some(Name::of_cut_off(id, name.turns_kept()?)));
        let longest = each.filter(|both| both.iter().all(|name| listed.contains(name))).max();
        let Some(names) = longest.filter(|names| *names >= Name::of_match(&offered.status)) else {
            return Ok(offered);
        };
        match self.look_at(names).await? {
            stored @ Stored { status: Lookup::Found(_), replay: Lookup::Found(_) } => {
                reconcile(stored, Some(offered)).await
            }
            _ => Ok(offered),
        }
    }

    /// Returns whether the archive has any of this match, and if so makes it as safe as
    /// [`add_match`](Self::add_match) does.
    pub async fn complete_match(&self, id: MatchId) -> Result<bool> {
        self.store.ensure_is_confirmed()?;
        let of_result = self.look_at([Name::Replay(id), Name::Status(id)]);
        let (mut stored, cut_offs) = tokio::try_join!(of_result, self.store.cut_offs(id))?;
        match (Ending::among(&cut_offs), &stored) {
            (Some(cut_off), Stored { status: Lookup::Absent, .. }) => {
                stored = self.look_at(cut_off.names(id)).await?;
                ensure!(matches!(stored.status, Lookup::Found(_)), "its cut-off is damaged");
            }
            (None, Stored { status: Lookup::Absent, replay: Lookup::Absent }) => {
                return self.store.ensure_in_place().await.map(|()| false);
            }
            _ => ensure!(!stored.is_partly_unreadable(), "part of it is damaged"),
        }
        self.ingest(reconcile(stored, None).await?).await.map(|()| true)
    }

    async fn look_at(&self, [replay, status]: [Name; 2]) -> Result<Stored> {
        let (replay, status) =
            tokio::try_join!(self.store.peek_at_replay(replay), self.store.peek(status, 0))?;
        Ok(Stored { status, replay })
    }
}

/// The match to archive: all that is stored, and whatever of `offered` agrees with it. A stored replay is not sent again.
async fn reconcile(stored: Stored, offered: Option<Ended<Source>>) -> Result<Ended<Source>> {
    Ok(match (stored.status.found(), stored.replay.found(), offered) {
        (Some(file), replay, offered) => {
            let status: MatchStatus = read_json(file.clone()).await?;
            let agreeing = offered.filter(|offered| offered.status.room == status.room);
            let replay = agreeing.filter(|_| replay.is_none()).and_then(|offered| offered.replay);
            Ended { status, status_file: Some(file.into()), replay }
        }
        (None, Some(outline), offered) => {
            let outline = outline.context("its replay is of a newer version")?;
            let status = match offered {
                Some(offered) if outline.describes(&offered).await? => {
                    MatchStatus { turns_lost: false, ..offered.status }
                }
                _ => outline.into_status(),
            };
            Ended { status, status_file: None, replay: None }
        }
        (None, None, Some(offered)) => offered,
        (None, None, None) => bail!("there is nothing to archive"),
    })
}

impl Outline {
    async fn describes(&self, ended: &Ended<Source>) -> Result<bool> {
        Ok(match ended.replay.clone() {
            Some(replay) => Outline::of(replay).await? == *self,
            None => ended.status.room.turns == self.turns,
        })
    }

    /// The status of a match of which only the replay is left. It has no seats and no result.
    fn into_status(self) -> MatchStatus {
        let Header { match_id: id, label, spec } = self.header;
        let (seats, snapshots, divergences, final_hashes) = Default::default();
        let room = RoomStatus {
            first_passes: Vec::new(),
            ledger: None,
            needs_version_2: false,
            postmortems: Vec::new(),
            flag_senders: Vec::new(),
            phase: Phase::Ended,
            turns: self.turns,
            seats,
            snapshots,
            divergences,
            end_reason: None,
            final_hashes,
            paused_by: None,
            pause_orders: 0,
            remarks: Default::default(),
        };
        let (leader, replicas, turns_lost, policy, result, cut_off) = Default::default();
        MatchStatus {
            id,
            label,
            spec,
            leader,
            replicas,
            turns_lost,
            room,
            policy,
            result,
            held: false,
            other_history: Vec::new(),
            suspended: false,
            parent: None,
            archived_snapshots: Vec::new(),
            cut_off,
        }
    }
}
