//! The archive: a cell's replays, last statuses, snapshots, attachments and results feed, in one object store.
//!
//! An object is written once, and is safe when the store has acknowledged it. The store keeps whatever copies there
//! are. Only the store can say that an object is absent, and only while it is known to be the cell's:
//!
//! - `store` makes the requests, and checks the store's mark before it calls anything absent.
//! - `identity` decides which store is the cell's, and notices one that was emptied, restored or replaced.
//! - `ingest` stores new matches, as the `ironfield-core-archive` core directs. `matches` makes a match that is offered
//!   twice agree with what is stored, and `find` ranks the prefixes of one that was cut off.
//! - `heads` finds where the feed's streams end, and `page` reads them. `gaps` keeps readers from passing a batch that
//!   is missing before its time.
//! - `expiry` deletes old objects, by a time that no single host's clock decides. `lifecycle` makes sure that the
//!   bucket deletes none by itself.
//! - `index` finds matches by player, label and date. `set_aside` keeps attachments through an outage.
//! - `rescue` archives the matches of a lost cell or a sealed group, from the live copies that it has left.
//!
//! This crate opens no socket to its peers: the process supplies them as a [`Cell`].

#![forbid(unsafe_code)]

mod attachments;
mod bookmarks;
mod bucket;
mod cell;
mod checksum;
mod expiry;
mod files;
mod find;
mod gaps;
mod heads;
mod identity;
pub mod import;
mod index;
mod ingest;
mod layout;
mod lifecycle;
mod lookup;
mod matches;
mod outline;
mod pacer;
mod page;
mod probes;
mod rescue;
mod runtime;
mod saved_heads;
mod saves;
mod set_aside;
mod store;
pub mod streaming;
mod traces;
mod watchdog;

pub use attachments::{Attached, Attachments};
pub use bookmarks::Bookmark;
pub use bucket::{Objects, cause_of};
pub use cell::Cell;
pub use checksum::{Checksum, read_json};
pub use find::Part;
pub use heads::Backlog;
pub use identity::{Home, Inquiry, News, Whereabouts};
pub use index::indexers;
pub use ironfield_core_archive::{
    Attachment, Batch, Ending, Head, HeadsReport, Keeper, Name, PAGE_EVENTS, Positions,
    StoppedGroups,
};
pub use ironfield_server_storage::{Blob, Source};
pub use lookup::Lookup;
pub use pacer::Pacer;
pub use probes::{Probe, ProbeAnswer, Testimony};
pub use runtime::{allow_blocking, on_blocking_thread, on_runtime};
pub use saves::SnapshotFile;
pub use store::{Location, Store};

use anyhow::Result;
use std::time::Duration;

/// One host's access to its cell's archive.
pub struct Archive {
    store: Store,
    identity: identity::Identity,
    feed: heads::Knowledge,
    /// Limits the batches and statuses that all readers together fetch at once, since each may take a connection.
    pub small_reads: tokio::sync::Semaphore,
    /// How much each batch took of the last page of the feed that was read here.
    batch_weight: std::sync::atomic::AtomicUsize,
    index: index::Index,
    gaps: gaps::Gaps,
    bookmarks: bookmarks::Allowance,
    ingest: ingest::Queue,
    probes: probes::Probes,
    clock: expiry::CellClock,
    set_aside: set_aside::SetAside,
    rescues: rescue::Rescues,
    /// The id of a lifecycle rule by which the bucket deletes the archive's objects.
    harmful_rule: std::sync::Mutex<Option<String>>,
    /// How long this host would keep replays. `None` is for ever.
    retention: Option<Duration>,
}

impl Archive {
    /// Reads the data directory, and so may block.
    pub fn new(mut store: Store, home: Home, retention: Option<Duration>) -> Archive {
        store.reserve_bytes = home.reserve_bytes;
        let identity = identity::Identity::new(&store, home, retention);
        Archive {
            feed: heads::Knowledge::new(&store, &identity.home, identity.moves()),
            set_aside: set_aside::SetAside::new(&identity.home),
            store,
            identity,
            small_reads: tokio::sync::Semaphore::new(ironfield_core_archive::FETCHES_MAX),
            batch_weight: Default::default(),
            index: Default::default(),
            gaps: Default::default(),
            bookmarks: Default::default(),
            ingest: Default::default(),
            probes: Default::default(),
            clock: Default::default(),
            rescues: Default::default(),
            harmful_rule: Default::default(),
            retention,
        }
    }

    /// How long this host would keep replays. `None` is for ever.
    pub fn own_retention(&self) -> Option<Duration> {
        self.retention
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    /// This cell, and the retired ones whose objects it has taken over.
    pub fn cells(&self, cell: &impl Cell) -> Vec<ironfield_protocol::CellId> {
        [vec![self.store.cell], cell.inherited()].concat()
    }

    /// What an operator must mend, as the end of a sentence that begins "Host 1".
    pub fn problem(&self) -> Option<String> {
        (self.identity.problem())
            .or_else(|| self.gap_problem())
            .or_else(|| self.index_problem())
            .or_else(|| self.rescue_problem())
            .or_else(|| self.lifecycle_problem())
            .or_else(|| self.store.witness_problem())
            .or_else(|| self.store.race_problem())
    }

    /// Why this host cannot use the store at present, if it cannot.
    pub fn outage(&self) -> Option<String> {
        self.identity.last_failure()
    }

    /// Does all of the archive's background work, and never returns.
    pub async fn run(&self, cell: &impl Cell) {
        tokio::join!(
            self.keep_identifying(cell),
            self.keep_ingesting(cell),
            self.keep_looking_at_feed(cell),
            self.keep_gathering_heads(cell),
            self.keep_saving_heads(),
            self.keep_reviewing_gaps(cell),
            self.keep_indexing(cell),
            self.keep_probing(cell),
            self.keep_rescuing(cell),
            self.keep_expiring(cell),
            self.store.keep_aborting_uploads(),
            self.keep_reading_lifecycle_rules(),
            self.keep_offering_what_is_set_aside(),
        );
    }
}

/// Runs work that may wait for a disk on a thread where that is allowed.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> std::io::Result<T> + Send + 'static,
) -> std::io::Result<T> {
    on_blocking_thread(work).await?
}

fn free_bytes(path: &std::path::Path) -> std::io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

fn random() -> u64 {
    fastrand::u64(..)
}
