//! The pieces of groups' live copies. Unlike the archive's objects, they are deleted as soon as their matches are over.

use super::{Store, report_damage};
use crate::{Result, blocking, layout};
use anyhow::{Context, anyhow};
use bytes::Bytes;
use futures_util::TryStreamExt;
use ironfield_core_archive::{Piece, PieceName};
use ironfield_protocol::{CellId, GroupId};
use std::collections::BTreeSet;
use std::future::ready;

impl Store {
    /// The groups of `cell` that have a live copy.
    pub(crate) async fn copied_groups(&self, cell: CellId) -> Result<Vec<GroupId>> {
        let names = self.entries(format!("{}/{cell}", layout::LIVE)).await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// The pieces of all the copies of `cell`.
    pub(crate) async fn all_pieces(&self, cell: CellId) -> Result<BTreeSet<(GroupId, PieceName)>> {
        let folder = format!("{}/{cell}", layout::LIVE);
        let piece = |path: &str| {
            let (group, name) = path.strip_prefix(&folder)?.strip_prefix('/')?.split_once('/')?;
            Some((group.parse().ok()?, PieceName::parse(name)?))
        };
        let listing = self.list_after(folder.clone(), String::new())?;
        listing.try_filter_map(|(path, _)| ready(Ok(piece(&path)))).try_collect().await
    }

    /// The pieces of a group's live copy, in order.
    pub async fn pieces(&self, cell: CellId, group: GroupId) -> Result<Vec<PieceName>> {
        self.ensure_is_confirmed()?;
        let files = self.entries(layout::live_path(cell, group)).await?;
        let mut names = Vec::from_iter(files.iter().filter_map(|it| PieceName::parse(it)));
        names.sort_unstable();
        Ok(names)
    }

    /// Stores a piece of one of this cell's groups. Any other piece of that name is just as true.
    pub async fn put_piece(&self, group: GroupId, name: PieceName, file: Bytes) -> Result<()> {
        self.ensure_is_confirmed()?;
        let bytes = file.len() as u64;
        self.bucket()?.replace(&path(self.cell, group, name).into(), file).await?;
        metrics::counter!("ironfield_live_copy_bytes_total").increment(bytes);
        Ok(())
    }

    /// Deletes these pieces, one after another.
    pub async fn delete_pieces(
        &self,
        cell: CellId,
        group: GroupId,
        names: &[PieceName],
    ) -> Result<()> {
        for &name in names {
            self.delete(path(cell, group, name)).await?;
        }
        Ok(())
    }

    /// Reads a piece. It fails if that is damaged, or has gone since it was listed.
    pub(crate) async fn piece(
        &self,
        cell: CellId,
        group: GroupId,
        name: PieceName,
    ) -> Result<Piece> {
        let path = path(cell, group, name);
        let file = self.read_file(path.clone()).await?;
        let file = file.with_context(|| format!("{path} has just been deleted"))?;
        let piece = blocking(move || Ok(Piece::decode(group, name, &file))).await?;
        let piece = piece.map_err(|_| anyhow!("only a newer version can read {path}"))?;
        piece.ok_or_else(|| {
            report_damage(&path);
            anyhow!("{path} is damaged. Restore that object, or delete it to give up its turns")
        })
    }
}

fn path(cell: CellId, group: GroupId, name: PieceName) -> String {
    format!("{}/{name}", layout::live_path(cell, group))
}
