//! One sweep of the store. A match's objects have different dates, so an old one is deleted only if
//! nothing that remains of its match [needs](Name::needs) it.

use crate::{Archive, Cell, Name, Result, layout};
use futures_util::{StreamExt, stream};
use ironfield_protocol::{CellId, MatchId};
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
        let (mut matches, mut others) = (BTreeMap::<MatchId, Vec<Name>>::new(), Vec::new());
        let mut cut_off = BTreeSet::new();
        let listed = self.store.visit(section, owner, |path, name, unix_s| {
            let id = name.and_then(Name::match_id);
            cut_off.extend(name.and_then(Name::turns_kept).and(id));
            match id.zip(name) {
                _ if unix_s >= before_unix_s => {}
                Some((id, name)) => matches.entry(id).or_default().push(name),
                None => others.push(path),
            }
        });
        listed.await?;
        let matches = stream::iter(matches)
            .map(|(id, old)| self.sweep_match(cell, id, old, cut_off.contains(&id)));
        let others =
            stream::iter(others).map(async |path| self.store.delete(path).await.map(|()| 1));
        let mut outcome = Ok(0);
        let mut counts = pin!(
            matches
                .buffer_unordered(DELETES_AT_ONCE)
                .chain(others.buffer_unordered(DELETES_AT_ONCE))
        );
        while let Some(count) = counts.next().await {
            outcome = outcome.and_then(|so_far| Ok(so_far + count?));
        }
        outcome
    }

    /// Deletes those of a match's `old` objects that are not needed, and counts them.
    async fn sweep_match(
        &self,
        cell: &impl Cell,
        id: MatchId,
        mut old: Vec<Name>,
        is_cut_off: bool,
    ) -> Result<usize> {
        // The replicas are asked first, so a match that goes to the archive meanwhile is not missed.
        let has_companion = old.iter().any(|name| name.is_companion());
        let is_live = if has_companion { cell.is_live(id).await } else { Ok(false) };
        old.retain(|name| !name.is_companion() || matches!(is_live, Ok(false)));
        let mut deleted = 0;
        while !old.is_empty() {
            let endings = match has_companion || is_cut_off {
                true => self.endings(id).await?,
                false => Vec::new(),
            };
            let is_free = |name: &mut Name| !endings.iter().any(|it| it.needs(*name));
            let free = Vec::from_iter(old.extract_if(.., is_free));
            if free.is_empty() {
                break;
            }
            for name in free {
                self.store.delete(layout::path(self.store.cell, name)).await?;
                deleted += 1;
            }
        }
        is_live.map(|_| deleted)
    }

    /// The objects of a match's cut-offs, and the status of its result.
    async fn endings(&self, id: MatchId) -> Result<Vec<Name>> {
        let (mut names, has_result) =
            tokio::try_join!(self.store.cut_offs(id), self.has_result(id))?;
        names.extend(has_result.then_some(Name::Status(id)));
        self.store.ensure_in_place().await.map(|()| names)
    }
}
