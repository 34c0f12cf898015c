//! Moves the matches of one group from its live copy into the archive and the feed, as [`Rescue`] directs.

use crate::{Archive, Batch, Blob, Lookup, Name, Result, blocking, checksum, layout};
use crate::{read_json, streaming};
use anyhow::bail;
use futures_util::{StreamExt, TryStreamExt, stream};
use ironfield_core_archive::{Announcements, Ending, Listed, Pass, PieceName, Rescue};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec, Replay};
use ironfield_protocol::{CellId, GroupId, MatchId};
use std::collections::BTreeMap;
use std::pin::pin;

const PIECES_AT_ONCE: usize = 4;
const MATCHES_AT_ONCE: usize = 8;

impl Archive {
    /// Makes one pass over a group's copy. It deletes nothing if that has grown since these pieces were `watched`.
    pub(super) async fn rescue_group(
        &self,
        cell: CellId,
        group: GroupId,
        pass: Pass,
        watched: &[PieceName],
    ) -> Result<()> {
        // No rescue deletes a piece before its batches are stored. So if those are missing afterwards, these are all.
        let pieces = self.store.pieces(cell, group).await?;
        if pieces.is_empty() {
            return Ok(());
        }
        let (list, mut announced) = tokio::try_join!(
            self.newest_list(cell, group, &pieces),
            self.announcements(cell, group)
        )?;
        let due = stream::iter(list).map(|it| self.if_due(it, pass, &announced));
        let due: Vec<_> = due.buffered(MATCHES_AT_ONCE).try_collect().await?;
        let due = Vec::from_iter(due.into_iter().flatten());
        let copied = BTreeMap::from_iter(due.iter().map(|it| (it.status.id, it.turns)));
        let mut statuses = Vec::new();
        for round in Rescue::rounds(due) {
            statuses.extend(self.rescue(cell, group, &pieces, round).await?);
        }
        // In a living cell, a replica that has kept more turns than the copy announces them itself.
        let is_a_disks = |it: &MatchStatus| it.cut_off.is_some() && it.room.turns > copied[&it.id];
        statuses.retain(|it| cell != self.store.cell || !is_a_disks(it));
        let (heir, matches) = (self.store.cell, statuses.len());
        let batches = blocking(move || Ok(announced.add(heir, statuses))).await?;
        if !batches.is_empty() {
            self.announce_rescue(batches).await?;
            tracing::info!(%cell, %group, matches, "rescued matches from a group's live copy");
        }
        if pass == Pass::Last && pieces.iter().all(|it| watched.binary_search(it).is_ok()) {
            self.store.ensure_in_place().await?;
            self.store.delete_pieces(cell, group, &pieces).await?;
        }
        Ok(())
    }

    pub(super) async fn newest_list(
        &self,
        cell: CellId,
        group: GroupId,
        pieces: &[PieceName],
    ) -> Result<Vec<Listed>> {
        match pieces.last().filter(|it| it.list.is_some()) {
            Some(&name) => Ok(self.store.piece(cell, group, name).await?.list),
            None => Ok(Vec::new()),
        }
    }

    async fn announcements(&self, cell: CellId, group: GroupId) -> Result<Announcements> {
        let mut announced = Announcements::new(cell, group);
        while let Some(file) = self.read_sound(announced.next().batch_name(self.store.cell)).await?
        {
            announced.note(&read_json(file).await?);
        }
        Ok(announced)
    }

    async fn if_due(
        &self,
        listed: Listed,
        pass: Pass,
        announced: &Announcements,
    ) -> Result<Option<Listed>> {
        let id = listed.status.id;
        let is_due = match announced.ending_of(id) {
            None => true,
            Some(_) if pass == Pass::NewMatches => false,
            Some(_) if !announced.covers(&listed) => true,
            Some(Ending::Result) => false,
            // The match's own hosts may have stored its result, and been stopped before its event.
            told => told < Ending::among(&self.deciding_objects(id).await?),
        };
        Ok(is_due.then_some(listed))
    }

    /// Stores some matches, and returns the status that the archive then has for each.
    async fn rescue(
        &self,
        cell: CellId,
        group: GroupId,
        pieces: &[PieceName],
        mut round: Rescue,
    ) -> Result<Vec<MatchStatus>> {
        for id in round.with_gaps(pieces) {
            self.longest_prefix(id).await?.into_iter().for_each(|it| round.resume(it));
        }
        let wanted = stream::iter(round.wanted(pieces)).map(|it| self.store.piece(cell, group, it));
        let mut wanted = pin!(wanted.buffered(PIECES_AT_ONCE));
        while let Some(piece) = wanted.try_next().await? {
            round = blocking(move || {
                round.add(&piece);
                Ok(round)
            })
            .await?;
        }
        let pack = move || {
            let file = |(status, replay): (_, Option<Replay>)| {
                (status, replay.map(|it| Blob::Memory(it.write(Codec::Zstd).into()).into()))
            };
            Ok(Vec::from_iter(round.finish().map(file)))
        };
        let stored = stream::iter(blocking(pack).await?)
            .map(|(status, replay)| self.add_unannounced(status, replay));
        stored.buffered(MATCHES_AT_ONCE).try_collect().await
    }

    async fn longest_prefix(&self, id: MatchId) -> Result<Option<Replay>> {
        let stored = self.store.cut_offs(id).await?;
        let name = Ending::among(&stored).and_then(|it| it.replay(id, &stored));
        let Some(name) = name else { return Ok(None) };
        let Some(file) = self.read_sound(name).await? else { return Ok(None) };
        let file = streaming::whole(file).await?;
        Ok(Some(blocking(move || Ok(Replay::read(&file, BODY_BYTES_MAX))).await??))
    }

    /// Reads an object, which is `None` only if it is certainly absent.
    async fn read_sound(&self, name: Name) -> Result<Option<Blob>> {
        match self.store.get(name).await? {
            Lookup::Unreadable => {
                bail!("{} is damaged or out of reach", layout::path(self.store.cell, name))
            }
            other => Ok(other.found()),
        }
    }

    pub(super) async fn announce_rescue(&self, batches: Vec<(Name, Batch)>) -> Result<()> {
        for (name, batch) in batches {
            self.store.put(name, checksum::with_checksum(&serde_json::to_vec(&batch)?)).await?;
        }
        // That wakes this host's readers. The other hosts hear of the batches within seconds.
        self.look_at_feed().await
    }
}
