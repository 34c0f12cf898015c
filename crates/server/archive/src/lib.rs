//! The archive: a replicated object store for replays, last statuses, snapshots, attachments and the results feed.
//!
//! It is either an S3 bucket, which keeps its own copies, or a folder on each host. Folders keep
//! three copies of each object between them, by these means:
//!
//! - `ingest` stores new matches, as the `ironfield-core-archive` core directs.
//! - `monitor` notices when copies may have been lost, and knows whether they are safe.
//! - `anti_entropy` compares folders, and copies whatever too few machines or zones have.
//! - `scrub` reads every object back, replaces damaged ones, and looks for single lost copies.
//! - `expiry` deletes old objects, by a time that no single host's clock decides.
//!
//! With either kind, `identity` makes sure that every host uses the cell's own archive, and `gaps`
//! keeps the feed's readers from passing a batch that is missing before its time. `read_back` checks
//! every object once after a move. `heads` spares those readers a bucket's listings, and `page` reads for them.
//!
//! An object is written once: only a damaged copy is ever replaced. `matches` makes a match that is
//! offered twice agree with what is stored, and `cut_offs` ranks the prefixes of one that was cut off.
//!
//! `index` finds matches by player, label and date. `set_aside` keeps attachments through an outage.
//!
//! Hosts may also share one folder. They then find that every copy is already there.
//! This crate opens no socket to its peers: the process supplies them as a [`Cell`].

#![forbid(unsafe_code)]

mod anti_entropy;
mod attachments;
mod bookmarks;
mod bucket;
mod cell;
mod checksum;
mod cut_offs;
mod expiry;
mod find;
mod folder;
mod gaps;
mod heads;
mod identity;
pub mod import;
mod index;
mod ingest;
mod inventory;
mod layout;
mod lookup;
mod matches;
mod monitor;
mod pacer;
mod page;
mod read_back;
mod saved_heads;
mod saves;
mod scrub;
mod set_aside;
mod stamp;
mod store;
pub mod streaming;
mod watchdog;

pub use attachments::{Attached, Attachments};
pub use bookmarks::Bookmark;
pub use cell::Cell;
pub use checksum::{Checksum, read_json};
pub use cut_offs::Part;
pub use heads::Backlog;
pub use identity::{Comparers, Home, Inquiry, News, OldDisk, Roster, Versions, Whereabouts};
pub use index::indexers;
pub use inventory::{Difference, Summary};
pub use ironfield_core_archive::{
    Attachment, Batch, COPIES_NEEDED, Head, HeadsReport, Keeper, Name, PAGE_EVENTS, Positions,
    with_failure_domains,
};
pub use ironfield_server_storage::Blob;
pub use lookup::Lookup;
pub use monitor::{Epoch, Probe, ProbeAnswer, Reliance, Testimony};
pub use pacer::Pacer;
pub use saves::SnapshotFile;
pub use store::{Location, NextBatches, Store};

use anyhow::Result;
use std::time::Duration;

/// One host's part of its cell's archive.
pub struct Archive {
    store: Store,
    identity: identity::Identity,
    feed: heads::Knowledge,
    /// Limits the batches and statuses that all readers together fetch at once, since each may take a connection.
    pub small_reads: tokio::sync::Semaphore,
    index: index::Index,
    gaps: gaps::Gaps,
    bookmarks: bookmarks::Allowance,
    ingest: ingest::Queue,
    monitor: monitor::Monitor,
    clock: expiry::CellClock,
    obstacle: read_back::Obstacle,
    set_aside: set_aside::SetAside,
}

impl Archive {
    /// `retention` is how long this host would keep replays. `None` is for ever.
    pub fn new(mut store: Store, home: Home, retention: Option<Duration>) -> Archive {
        store.settle_in(&home);
        let set_aside = set_aside::SetAside::new(&home);
        let identity = identity::Identity::new(&store, home, retention);
        let (index, gaps, bookmarks, ingest, monitor, clock, obstacle) = Default::default();
        let feed = heads::Knowledge::new(&identity.home, identity.moves());
        let small_reads = tokio::sync::Semaphore::new(ironfield_core_archive::FETCHES_MAX);
        Archive {
            store,
            identity,
            feed,
            small_reads,
            index,
            gaps,
            bookmarks,
            ingest,
            monitor,
            clock,
            obstacle,
            set_aside,
        }
    }

    /// How long this host keeps replays. `None` is for ever.
    pub fn own_retention(&self) -> Option<Duration> {
        self.identity.own_retention()
    }

    /// What this host can read and write by itself.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// This cell, and the retired ones whose objects it has taken over.
    pub fn cells(&self, cell: &impl Cell) -> Vec<ironfield_protocol::CellId> {
        [vec![self.store.cell], cell.inherited()].concat()
    }

    /// Does all of the archive's background work, and never returns.
    pub async fn run(&self, cell: &impl Cell) {
        tokio::join!(
            self.keep_identifying(cell),
            self.keep_ingesting(cell),
            self.keep_looking_at_feed(cell),
            self.keep_saving_heads(),
            self.keep_indexing(cell),
            self.keep_monitoring(cell),
            self.keep_watching_folder(),
            self.keep_scrubbing(cell),
            self.keep_reading_back(cell),
            self.keep_expiring(cell),
            self.keep_offering_what_is_set_aside(),
        );
    }
}

/// Runs work that may wait for a disk on a thread where that is allowed.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> std::io::Result<T> + Send + 'static,
) -> std::io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

fn free_bytes(path: &std::path::Path) -> std::io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

fn random() -> u64 {
    getrandom::u64().expect("the system has randomness")
}
