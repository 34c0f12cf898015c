//! Archives a match at most once, however often and in whatever state it is offered.
//!
//! A match is offered again after a failover, and by each replica of a sealed group. Whatever the
//! archive already has of the match prevails, and only the missing objects and copies are added. So its
//! result may be repeated in the feed, but never changed. A cut-off is stored only if nothing that is
//! found outranks it.

use crate::attachments::enclose;
use crate::{Archive, Attachments, Blob, Cell, Lookup, Name, Result, blocking, read_json};
use anyhow::{bail, ensure};
use ironfield_core_archive::{Ended, status_json};
use ironfield_protocol::api::{MatchStatus, Phase, RoomStatus};
use ironfield_protocol::format::Format;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Header, stream};
use ironfield_protocol::{MatchId, NodeId, TurnNumber};

/// What the archive has of one match.
struct Stored {
    status: Lookup<Blob>,
    replay: Lookup<Blob>,
}

impl Stored {
    fn is_partly_unreadable(&self) -> bool {
        [&self.status, &self.replay].iter().any(|it| matches!(it, Lookup::Unreadable))
    }
}

impl Archive {
    /// Succeeds once losing any one machine can lose neither the replay nor the result.
    pub async fn add_match(
        &self,
        cell: &impl Cell,
        status: MatchStatus,
        replay: Option<Blob>,
    ) -> Result<()> {
        self.add_match_with(cell, status, replay, Attachments::new()).await
    }

    /// The same, with small attachments that are enclosed in the status. They are dropped if that has been stored
    /// already, or if the cell has yet to use format 2.
    pub async fn add_match_with(
        &self,
        cell: &impl Cell,
        status: MatchStatus,
        replay: Option<Blob>,
        attachments: Attachments,
    ) -> Result<()> {
        // Folders must take matches while a host is down. A host that is not heard here still
        // refuses to replace what it has.
        let others: Vec<_> = self.other_keepers(cell, |keeper| !keeper.is_suspect).collect();
        let stored = self.look_for(cell, &others, status.id).await;
        let may_go_on = self.store.is_folder() || !stored.is_partly_unreadable();
        ensure!(may_go_on, "cannot tell whether the bucket has the match already");
        let offered = Ended { status, status_file: None, replay };
        // A replay that has no status yet is left to the replica that knows the result.
        let mut best = match (&offered.status.cut_off, &stored.status) {
            (Some(_), Lookup::Absent | Lookup::Unreadable) => {
                self.longest(cell, &others, offered).await?
            }
            _ => reconcile(stored, Some(offered)).await?,
        };
        if !attachments.is_empty() && cell.format() >= Format(2) {
            best.status_file
                .get_or_insert_with(|| enclose(&attachments, &status_json(&best.status)));
        }
        self.ingest(best).await
    }

    /// A stored cut-off that is at least as long as the one that is `offered`, or else that one.
    async fn longest(
        &self,
        cell: &impl Cell,
        others: &[NodeId],
        offered: Ended<Blob>,
    ) -> Result<Ended<Blob>> {
        let longest = self.list_cut_offs(cell, offered.status.id).await.longest_whole();
        let Some(names) = longest.filter(|names| *names >= Name::of_match(&offered.status)) else {
            return Ok(offered);
        };
        match self.look_at(cell, others, names).await {
            stored @ Stored { status: Lookup::Found(_), replay: Lookup::Found(_) } => {
                reconcile(stored, Some(offered)).await
            }
            _ => Ok(offered),
        }
    }

    /// Returns whether the archive has any of this match, and if so makes it as safe as
    /// [`add_match`](Self::add_match) does. It fails unless every host but the `lost` can say.
    pub async fn complete_match(
        &self,
        cell: &impl Cell,
        id: MatchId,
        lost: &[NodeId],
    ) -> Result<bool> {
        let others: Vec<_> =
            self.other_keepers(cell, |keeper| !lost.contains(&keeper.id)).collect();
        match self.look_for(cell, &others, id).await {
            Stored { status: Lookup::Absent, replay: Lookup::Absent } => {
                ensure!(self.has_asked_all(cell, &others).await, "a host has yet to be asked");
                let listed = self.list_cut_offs(cell, id).await;
                let Some(names) = listed.latest() else {
                    ensure!(listed.has_heard_all_but(lost), "a host cannot list its cut-offs");
                    return Ok(false);
                };
                let stored = self.look_at(cell, &others, names).await;
                ensure!(matches!(stored.status, Lookup::Found(_)), "its cut-off is out of reach");
                self.ingest(reconcile(stored, None).await?).await.map(|()| true)
            }
            stored if stored.is_partly_unreadable() => {
                bail!("part of it is damaged or out of reach")
            }
            stored => self.ingest(reconcile(stored, None).await?).await.map(|()| true),
        }
    }

    async fn look_for(&self, cell: &impl Cell, others: &[NodeId], id: MatchId) -> Stored {
        if self.store.is_folder() {
            self.hear_news(cell).await;
        }
        self.look_at(cell, others, [Name::Replay(id), Name::Status(id)]).await
    }

    async fn look_at(&self, cell: &impl Cell, others: &[NodeId], names: [Name; 2]) -> Stored {
        let [replay, status] = names.map(|name| self.find_prevailing(cell, others, name));
        let (replay, status) = tokio::join!(replay, status);
        Stored { status, replay }
    }
}

/// The match to archive: all that is stored, and whatever of `offered` agrees with it.
async fn reconcile(stored: Stored, offered: Option<Ended<Blob>>) -> Result<Ended<Blob>> {
    let replicas = offered.as_ref().map(|it| it.status.replicas.clone()).unwrap_or_default();
    Ok(match (stored.status.found(), stored.replay.found(), offered) {
        (Some(file), replay, offered) => {
            let status = MatchStatus { replicas, ..read_json(file.clone()).await? };
            let agreeing = offered.filter(|offered| offered.status.room == status.room);
            let replay = replay.or(agreeing.and_then(|offered| offered.replay));
            Ended { status, status_file: Some(file), replay }
        }
        (None, Some(replay), offered) => {
            let outline = Outline::of(replay.clone()).await?;
            let status = match offered {
                Some(offered) if outline.describes(&offered).await? => {
                    MatchStatus { turns_lost: false, ..offered.status }
                }
                _ => outline.into_status(),
            };
            Ended { status, status_file: None, replay: Some(replay) }
        }
        (None, None, Some(offered)) => offered,
        (None, None, None) => bail!("there is nothing to archive"),
    })
}

/// What tells one version of a match from another, however its replay was packed.
#[derive(PartialEq)]
struct Outline {
    header: Header,
    turns: TurnNumber,
    /// It holds the hash of all the turns before it.
    last_turn: Vec<u8>,
}

impl Outline {
    async fn of(replay: Blob) -> Result<Outline> {
        let read = move || {
            let body = stream::unpack(replay.reader(), replay.size())?;
            let mut turns = stream::Turns::new(body, BODY_BYTES_MAX)?;
            let mut outline =
                Outline { header: turns.header().clone(), turns: 0, last_turn: vec![] };
            while let Some(turn) = turns.next_turn()? {
                outline.turns += 1;
                turn.bytes().clone_into(&mut outline.last_turn);
            }
            anyhow::Ok(outline)
        };
        blocking(move || Ok(read())).await?
    }

    async fn describes(&self, ended: &Ended<Blob>) -> Result<bool> {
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
            needs_version_2: false,
            postmortems: Vec::new(),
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
