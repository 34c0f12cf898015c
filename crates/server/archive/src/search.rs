//! Reads an object from whichever host has it.

use crate::{Archive, Blob, Cell, Name, checksum};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

pub enum Search {
    Found(Blob),
    /// No host supplied the object. `silent` counts those that could not say whether they have it,
    /// or that have only a damaged copy.
    Missing {
        silent: usize,
    },
}

impl Archive {
    /// Finds an undamaged copy of an object, looking on this host first. Of the other hosts, only
    /// the first that has one sends it.
    pub async fn find(&self, cell: &impl Cell, name: Name) -> Search {
        let mut silent = match self.store.get(name).await {
            Ok(Some(blob)) => return Search::Found(blob),
            here => usize::from(here.is_err() || self.store.damaged().contains(&name)),
        };
        let keepers = if self.store.is_folder() { cell.keepers() } else { Vec::new() };
        let others = keepers.into_iter().map(|keeper| keeper.id).filter(|&id| id != cell.me());
        let mut answers: FuturesUnordered<_> =
            others.map(|host| async move { (host, cell.checksum_of(host, name).await) }).collect();
        while let Some((host, answer)) = answers.next().await {
            if let Ok(None) = answer {
                continue;
            }
            if answer.is_ok()
                && let Ok(Some(blob)) = cell.get(host, name).await
                && checksum::verify(name, &blob).await.is_some()
            {
                return Search::Found(blob);
            }
            silent += 1;
        }
        Search::Missing { silent }
    }
}
