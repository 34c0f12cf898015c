//! One sweep of this host's store. A match's objects have different dates and may be in different folders, so an old
//! one is deleted only if nothing that remains of its match [needs](Name::needs) it.

use crate::bucket::cause_of;
use crate::store::Files;
use crate::{Archive, Cell, Name, Result, layout};
use anyhow::anyhow;
use futures_util::{StreamExt, stream};
use ironfield_protocol::{CellId, MatchId, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

/// A busy cell stores more objects in a second than a bucket deletes one after another.
const DELETES_AT_ONCE: usize = 8;

impl Archive {
    /// Deletes what `owner` put under `section` before that time, and counts the files. It goes on past any that
    /// cannot be deleted, and fails afterwards.
    pub(super) async fn sweep(
        &self,
        cell: &impl Cell,
        section: &str,
        owner: CellId,
        before_unix_s: u64,
    ) -> Result<usize> {
        let (files, spared) = (&self.store.files().await?, &self.spared(cell).await);
        let (mut matches, mut others) = (BTreeMap::<MatchId, Vec<Name>>::new(), Vec::new());
        let mut cut_off = BTreeSet::new();
        let listed = files.visit(section, owner, |path, name, unix_s| {
            let id = name.and_then(Name::match_id);
            cut_off.extend(name.and_then(Name::turns_kept).and(id));
            match id.zip(name) {
                _ if unix_s >= before_unix_s as i64 => {}
                Some((id, name)) => matches.entry(id).or_default().push(name),
                None => others.push(path),
            }
        });
        let mut outcome = listed.await.map(|()| 0);
        // A bucket charges for each listing, and that one has shown all of its cut-offs.
        let cut_off = (outcome.is_ok() && !self.store.is_folder()).then_some(&cut_off);
        let matches = stream::iter(matches).map(|(id, old)| {
            let may_be_cut_off = cut_off.is_none_or(|all| all.contains(&id));
            self.sweep_match(cell, files, (id, old), may_be_cut_off, spared)
        });
        let others =
            stream::iter(others).map(|path| async move { files.delete(&path).await.map(|()| 1) });
        let mut counts = pin!(
            matches
                .buffer_unordered(DELETES_AT_ONCE)
                .chain(others.buffer_unordered(DELETES_AT_ONCE))
        );
        while let Some(count) = counts.next().await {
            outcome = outcome.and_then(|so_far| Ok(so_far + count?));
        }
        outcome.map_err(|error| anyhow!(cause_of(&error)))
    }

    /// Deletes those of a match's `old` objects that are not needed, and counts them.
    async fn sweep_match(
        &self,
        cell: &impl Cell,
        files: &Files,
        (id, mut old): (MatchId, Vec<Name>),
        may_be_cut_off: bool,
        spared: &[NodeId],
    ) -> Result<usize> {
        // The replicas are asked first, so a match that goes to the archive meanwhile is not missed.
        let has_companion = old.iter().any(|name| name.is_companion());
        let is_live = if has_companion { cell.is_live(id).await } else { Ok(false) };
        old.retain(|name| !name.is_companion() || matches!(is_live, Ok(false)));
        let mut deleted = 0;
        while !old.is_empty() {
            let endings = match has_companion || may_be_cut_off {
                true => self.endings(cell, id, spared).await?,
                false => Vec::new(),
            };
            let is_free = |name: &mut Name| !endings.iter().any(|it| it.needs(*name));
            let free = Vec::from_iter(old.extract_if(.., is_free));
            if free.is_empty() {
                break;
            }
            for name in free {
                files.delete(&layout::path(self.store.cell, name).into()).await?;
                deleted += 1;
            }
        }
        is_live.map(|_| deleted)
    }

    /// Whether this is a snapshot, a fork's note or an attachment whose match may still be live or in the archive.
    pub(super) async fn may_accompany_match(&self, cell: &impl Cell, name: Name) -> bool {
        let Some(id) = name.match_id().filter(|_| name.is_companion()) else { return false };
        !matches!(cell.is_live(id).await, Ok(false)) || {
            let spared = self.spared(cell).await;
            !self.endings(cell, id, &spared).await.is_ok_and(|it| it.is_empty())
        }
    }
}
