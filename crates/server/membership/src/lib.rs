//! Who is in which cell. It is never on the path of a turn, a failover or a reconnect.
//!
//! A node keeps a [`Directory`]: every member of its own cell, and a few contacts in each other
//! cell. Peers named in its configuration, peers that greet it, etcd and its own copy on disk all
//! merge into that one value, so none of them needs to be up for the node to work.
//!
//! The registry says who belongs, not who is alive: a dead host stays a member until it is removed.

#![forbid(unsafe_code)]

mod cache;
mod directory;
mod etcd;
mod follow;

pub use directory::{Contacts, Directory, Entry};
pub use etcd::Etcd;

use ironfield_protocol::{CellId, NodeInfo};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use tokio::sync::watch;

/// A shared handle on one node's directory.
#[derive(Clone)]
pub struct Registry {
    directory: Arc<watch::Sender<Directory>>,
    etcd: Arc<OnceLock<Etcd>>,
}

impl Registry {
    /// `seeds` need only an id and addresses. Must be called inside a Tokio runtime.
    pub fn open(me: NodeInfo, seeds: Vec<NodeInfo>, cache: Option<PathBuf>) -> Registry {
        let mut directory = Directory::new(me);
        if let Some(saved) = cache.as_deref().and_then(cache::load) {
            directory.restore(saved);
        }
        seeds.into_iter().for_each(|seed| directory.seed(seed));
        let (sender, changes) = watch::channel(directory);
        if let Some(path) = cache {
            tokio::spawn(cache::keep(path, changes));
        }
        Registry { directory: Arc::new(sender), etcd: Arc::default() }
    }

    /// Publishes this node in etcd, and follows its cell there, for as long as the runtime lives.
    pub fn follow(&self, etcd: Etcd) {
        self.directory.send_modify(|directory| directory.awaits_etcd = true);
        tokio::spawn(follow::run(self.clone(), self.etcd.get_or_init(|| etcd).clone()));
    }

    /// Asks etcd, since the directory may be out of date. Without etcd the directory is all there is.
    pub async fn lists_cell_now(&self, cell: CellId) -> anyhow::Result<bool> {
        match self.etcd.get() {
            Some(etcd) => etcd.has(&format!("{}{cell}", follow::CELLS)).await,
            None => Ok(self.read(|directory| directory.cells().contains(&cell))),
        }
    }

    /// Whether etcd says that a cell is gone. If so it is forgotten here too, since a node that was
    /// down when the cell was retired has missed the news.
    pub async fn confirm_retired(&self, cell: CellId) -> bool {
        let is_retired = self.lists_cell_now(cell).await.is_ok_and(|is_listed| !is_listed);
        self.update(|directory| is_retired && directory.set_contacts(cell, None));
        is_retired
    }

    pub fn read<T>(&self, look: impl FnOnce(&Directory) -> T) -> T {
        look(&self.directory.borrow())
    }

    /// `change` says whether it changed anything.
    pub fn update(&self, change: impl FnOnce(&mut Directory) -> bool) -> bool {
        self.directory.send_if_modified(change)
    }

    pub fn subscribe(&self) -> watch::Receiver<Directory> {
        self.directory.subscribe()
    }
}
