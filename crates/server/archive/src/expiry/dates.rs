//! The second opinion on an object's age. A listing has only the store's dates, and the store's clock may have been
//! behind. So an ending or a batch of the feed is deleted only once the date that the hosts gave it has passed too.

use crate::{Archive, Batch, Cell, Lookup, Name, Result, read_json};
use futures_util::future::join_all;
use ironfield_core_archive::{Heads, Stream};
use ironfield_core_search::Key;
use ironfield_protocol::api::{FeedEvent, MatchStatus};
use serde::de::DeserializeOwned;
use std::collections::BTreeSet;

impl Archive {
    /// Whether any of these objects of one match belongs to an ending that is not from before `cutoff`.
    pub(super) async fn has_ended_since(
        &self,
        cell: &impl Cell,
        names: &[Name],
        cutoff: u64,
    ) -> Result<bool> {
        let status_of = |&name: &Name| match name {
            Name::Replay(id) | Name::Status(id) => Some((id, Name::Status(id))),
            _ => name
                .match_id()
                .zip(name.turns_kept())
                .map(|(id, turns)| (id, Name::CutOffStatus(id, turns))),
        };
        for (id, status) in BTreeSet::from_iter(names.iter().filter_map(status_of)) {
            let is_young = match self.read_dated::<MatchStatus>(status).await? {
                Lookup::Found(status) => Key::of(&status).unix_s >= cutoff,
                // A replay is stored before its status.
                Lookup::Absent => cell.is_live(id).await?,
                Lookup::Unreadable => false,
            };
            if is_young {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the batch `last` may have been stored since `cutoff`, in which case a reader would wait for it if it were
    /// missing. If it was not, neither was any earlier batch of its stream.
    pub(super) async fn was_stored_since(
        &self,
        stream: Stream,
        last: u64,
        heads: &[Heads],
        cutoff: u64,
    ) -> Result<bool> {
        if heads.iter().filter_map(|it| it.0.get(&stream)).any(|head| head.newest <= last) {
            return Ok(true);
        }
        let read = async |number| {
            let name = Name::batch(self.store.cell, stream.1, stream.0, number);
            anyhow::Ok(self.read_dated::<Batch>(name).await?.found().unwrap_or_default())
        };
        // A head may have its date from a listing, so what the batch holds counts too.
        let own = read(last).await?;
        let ended = own.events.iter().chain(&own.cut_offs).map(|event| match event {
            FeedEvent::Result { status } | FeedEvent::CutOff { status } => Key::of(status).unix_s,
            FeedEvent::Divergence { .. } | FeedEvent::Sealed { .. } => 0,
        });
        let mut latest = ended.fold(own.previous_unix_s, u64::max);
        if let Some(&next) = self.store.batches(stream, last + 1, 1).await?.first() {
            latest = latest.max(read(next).await?.previous_unix_s);
        }
        Ok(latest >= cutoff)
    }

    /// The heads that have not expired, as each host that answers knows them. Their dates may differ from host to host.
    pub(super) async fn unexpired_heads_of_all(&self, cell: &impl Cell) -> Vec<Heads> {
        let none = Heads::default().digest();
        let reports = join_all(cell.keepers().into_iter().map(|it| cell.heads(it.id, none))).await;
        reports.into_iter().flatten().map(|report| report.heads).collect()
    }

    /// A damaged object has no date but the store's. It would stay for ever if that were not enough.
    async fn read_dated<T: DeserializeOwned + Send + 'static>(
        &self,
        name: Name,
    ) -> Result<Lookup<T>> {
        let lookup = match self.store.peek(name, 0).await? {
            Lookup::Found(file) => return Ok(Lookup::Found(read_json(file).await?)),
            Lookup::Absent => Lookup::Absent,
            Lookup::Unreadable => Lookup::Unreadable,
        };
        self.store.ensure_in_place().await.map(|()| lookup)
    }
}
