//! Moves the matches of a lost cell from their live copies into the archive and the feed, as [`Rescue`] directs.
//!
//! The store alone records how far that has come, and each step may be repeated. So all of the heir's hosts work at it,
//! in an order of their own, and none depends on another.

use crate::{Archive, Blob, Cell, Result, blocking, cause_of, checksum, layout};
use futures_util::{StreamExt, TryStreamExt, stream};
use ironfield_core_archive::{Listed, PieceName, Rescue, Rescued};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::format::Format;
use ironfield_protocol::replay::{Codec, Replay};
use ironfield_protocol::{CellId, GroupId, MatchId};
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const REVIEW_EVERY: Duration = Duration::from_millis(250);
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// Each host begins this much later than the one before it, so that a small cell is rescued by one.
const STAGGER: Duration = Duration::from_secs(2);

/// A cell that was only cut off may go on copying. It is looked at this often, until it has stopped.
const LOOKED_AT_AGAIN_AFTER: Duration = Duration::from_secs(120);

const PIECES_AT_ONCE: usize = 4;
const MATCHES_AT_ONCE: usize = 8;

impl Archive {
    /// Whether this match of a lost cell may yet get a status from its group's live copy.
    pub async fn awaits_rescue(&self, id: MatchId) -> Result<bool> {
        let has_copy = !self.store.pieces(id.cell(), id.group()).await?.is_empty();
        Ok(has_copy && !self.is_announced(Rescued::Group(id.cell(), id.group())).await?)
    }

    pub(crate) async fn keep_rescuing(&self, cell: &impl Cell) {
        let mut due = BTreeMap::<CellId, Option<Instant>>::new();
        loop {
            sleep(REVIEW_EVERY).await;
            // A host of format 3 would pass over the event about the whole cell.
            for retired in cell.inherited().into_iter().filter(|_| cell.format() >= Format(4)) {
                let at = due.entry(retired).or_insert_with(|| {
                    let earlier = cell.keepers().into_iter().filter(|it| it.id < cell.me());
                    Some(Instant::now() + STAGGER * earlier.count() as u32)
                });
                if at.is_none_or(|at| Instant::now() < at) || !self.store.is_confirmed() {
                    continue;
                }
                let outcome = match cell.inherited_losses().contains(&retired) {
                    true => self.rescue_cell(retired).await,
                    false => self.delete_copies(retired).await.map(|()| false),
                };
                *at = match outcome {
                    Ok(had_copies) => had_copies.then(|| Instant::now() + LOOKED_AT_AGAIN_AFTER),
                    Err(error) => {
                        let error = cause_of(&error);
                        tracing::warn!(cell = %retired, error, "cannot clear up a retired cell's live copies yet");
                        Some(Instant::now() + RETRY_AFTER)
                    }
                };
            }
        }
    }

    /// A cell that has archived every match may have been stopped just before it deleted their copies.
    async fn delete_copies(&self, retired: CellId) -> Result<()> {
        for group in self.store.copied_groups(retired).await? {
            self.store
                .delete_pieces(retired, group, &self.store.pieces(retired, group).await?)
                .await?;
        }
        Ok(())
    }

    /// Returns whether the cell had any live copy. It goes on past a group that fails, and fails afterwards.
    async fn rescue_cell(&self, lost: CellId) -> Result<bool> {
        let mut groups = self.store.copied_groups(lost).await?;
        fastrand::shuffle(&mut groups);
        self.store.ensure_in_place().await?;
        let mut outcome = Ok(());
        for &group in &groups {
            outcome = self.rescue_group(lost, group).await.and(outcome);
        }
        outcome?;
        // The batch expires, and must not then be written again.
        if !self.store.has(layout::rescued_path(lost)).await? {
            self.announce_rescue(Rescued::Cell(lost), Vec::new()).await?;
            self.store.put_empty(layout::rescued_path(lost)).await?;
        }
        Ok(!groups.is_empty())
    }

    async fn rescue_group(&self, lost: CellId, group: GroupId) -> Result<()> {
        // No rescue deletes a piece before the batch is stored. So if that is missing afterwards, these are all.
        let pieces = self.store.pieces(lost, group).await?;
        if !pieces.is_empty() && !self.is_announced(Rescued::Group(lost, group)).await? {
            let mut statuses = Vec::new();
            for round in Rescue::rounds(self.newest_list(lost, group, &pieces).await?) {
                statuses.extend(self.rescue(lost, group, &pieces, round).await?);
            }
            let matches = statuses.len();
            self.announce_rescue(Rescued::Group(lost, group), statuses).await?;
            tracing::info!(cell = %lost, %group, matches, "rescued a group of a lost cell");
        }
        self.store.delete_pieces(lost, group, &pieces).await
    }

    async fn newest_list(
        &self,
        lost: CellId,
        group: GroupId,
        pieces: &[PieceName],
    ) -> Result<Vec<Listed>> {
        for &name in pieces.iter().rev().filter(|it| it.list.is_some()) {
            if let Some(piece) = self.store.piece(lost, group, name).await? {
                return Ok(piece.list);
            }
        }
        Ok(Vec::new())
    }

    /// Stores some matches, and returns the status that the archive then has for each.
    async fn rescue(
        &self,
        lost: CellId,
        group: GroupId,
        pieces: &[PieceName],
        mut round: Rescue,
    ) -> Result<Vec<MatchStatus>> {
        let wanted = stream::iter(round.wanted(pieces)).map(|it| self.store.piece(lost, group, it));
        let mut wanted = pin!(wanted.buffered(PIECES_AT_ONCE));
        while let Some(piece) = wanted.try_next().await? {
            round = blocking(move || {
                piece.inspect(|piece| round.add(piece));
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

    async fn is_announced(&self, what: Rescued) -> Result<bool> {
        self.store.has(layout::path(self.store.cell, what.batch_name(self.store.cell))).await
    }

    async fn announce_rescue(&self, what: Rescued, matches: Vec<MatchStatus>) -> Result<()> {
        let heir = self.store.cell;
        let file = checksum::with_checksum(&serde_json::to_vec(&what.batch(heir, matches))?);
        self.store.put(what.batch_name(heir), file).await?;
        // That wakes this host's readers. The other hosts hear of the batch within seconds.
        self.look_at_feed().await
    }
}
