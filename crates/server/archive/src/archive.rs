//! Puts the archive's parts together, and runs them.

use crate::cell::Cell;
use crate::custody::Custody;
use crate::expiry::keep_expiring;
use crate::feed::Feed;
use crate::finder::Finder;
use crate::index::Index;
use crate::ingest::Ingest;
use crate::read_back::ReadBack;
use crate::record_file::RecordFile;
use crate::repair::Repair;
use crate::store::Store;
use anyhow::Result;
use ironfield_core_archive::Name;
use ironfield_server_storage::Blob;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// What ties a host to its cell's archive.
pub struct Home {
    pub cluster: String,
    /// The host's data directory.
    pub data: PathBuf,
    /// The free space that the host keeps for its matches, and that neither repair nor downloads may take.
    pub reserve_bytes: u64,
}

/// One host's part of its cell's archive.
pub struct Archive {
    store: Arc<Store>,
    pub custody: Arc<Custody>,
    pub finder: Finder,
    pub feed: Arc<Feed>,
    pub ingest: Ingest,
    pub index: Index,
    repair: Repair,
    read_back: ReadBack,
}

impl Archive {
    /// `retention` is how long this host would keep replays. `None` is for ever.
    /// It reads the data directory, and so may block.
    pub fn new(mut store: Store, home: Home, retention: Option<Duration>) -> Archive {
        store.settle_in(&home.cluster, &home.data, home.reserve_bytes);
        let (store, record) = (Arc::new(store), RecordFile::new(home.data));
        let custody = Arc::new(Custody::new(store.clone(), record, home.cluster, retention));
        let feed = Arc::new(Feed::new(&custody));
        Archive {
            finder: Finder::new(&custody),
            ingest: Ingest::new(&custody, &feed),
            index: Index::new(&custody, &feed),
            repair: Repair::new(&custody, &feed),
            read_back: ReadBack::new(&custody),
            store,
            custody,
            feed,
        }
    }

    /// What this host can read and write by itself.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Does all of the archive's background work, and never returns.
    pub async fn run(&self, cell: &impl Cell) {
        tokio::join!(
            self.custody.keep_identifying(cell),
            self.ingest.keep_ingesting(cell),
            self.feed.keep_looking(cell),
            self.index.keep_indexing(cell),
            self.repair.keep_patrolling(cell),
            self.repair.keep_watching_folder(),
            self.repair.keep_scrubbing(cell),
            self.read_back.keep_reading_back(cell),
            keep_expiring(&self.custody, cell),
        );
    }

    /// Why it may not be safe to take a host away, as the end of a sentence that begins "Host 1".
    pub fn problem(&self, cell: &impl Cell) -> Option<String> {
        self.custody.problem(cell).or_else(|| self.read_back.problem())
    }

    /// Stores a new object in this host's store.
    pub async fn take(&self, name: Name, blob: Blob, archived_unix_s: u64) -> Result<()> {
        self.store.put(name, blob.clone(), archived_unix_s).await?;
        self.index.note_arrival(name, blob).await;
        Ok(())
    }

    /// Stores a copy that repair has sent. New objects need no such room, since storing them frees their
    /// segments.
    pub async fn take_repair(&self, name: Name, blob: Blob, archived_unix_s: u64) -> Result<()> {
        self.store.ensure_room(blob.size()).await?;
        self.store.put_copy(name, blob.clone(), archived_unix_s).await?;
        self.index.note_arrival(name, blob).await;
        Ok(())
    }
}
