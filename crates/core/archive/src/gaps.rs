//! Batches of the results feed that cannot be found, although it is not yet time for them to expire.
//!
//! No reader may pass one, since it may only be out of sight, as while an archive is being restored.
//! It is reported until it is back, or an operator has an empty batch put in its place.

use crate::layout;
use crate::lookup::Lookup;
use crate::name::Name;
use ironfield_protocol::CellId;
use std::collections::BTreeMap;

/// Why a reader may not pass a batch.
#[derive(Debug, PartialEq, Eq)]
pub enum HeldUp {
    Unreadable,
    Missing,
}

/// The missing batches that this host's readers have come upon, each with its date, unless it
/// is known only from a listing.
#[derive(Default)]
pub struct Gaps(BTreeMap<Name, Option<u64>>);

impl Gaps {
    pub fn all(&self) -> &BTreeMap<Name, Option<u64>> {
        &self.0
    }

    /// Forgets a gap that an operator has had filled, or that is no longer listed.
    pub fn forget(&mut self, name: Name) {
        self.0.remove(&name);
    }

    /// Weighs a look for a batch. If the reader may pass, returns whether a gap has closed.
    pub(crate) fn weigh<T>(
        &mut self,
        (name, date): (Name, Option<u64>),
        found: &Lookup<T>,
        swept_before: u64,
    ) -> Result<bool, HeldUp> {
        debug_assert!(matches!(name.as_written(), Name::Batch { .. }), "only the feed has gaps");
        match found {
            Lookup::Unreadable => Err(HeldUp::Unreadable),
            Lookup::Absent if date.is_none_or(|it| it >= swept_before) => {
                self.0.insert(name, date);
                Err(HeldUp::Missing)
            }
            Lookup::Found(_) | Lookup::Absent => Ok(self.0.remove(&name).is_some()),
        }
    }

    pub(crate) fn problem(&self, cell: CellId) -> Option<String> {
        let (count, path) = (self.0.len(), layout::path(cell, *self.0.keys().next()?));
        Some(format!(
            "cannot find batches of the results feed, so their readers wait: {count}, such as {path}, \
             and perhaps others just before them. Restore them, or run \
             `ironfield admin accept-archive` to give up the results of all of those"
        ))
    }
}
