//! Keeps attachments that have no other copy while the archive does not take them.
//!
//! They wait in the data directories of two machines, under the names that they will have. Each of the two hosts
//! offers them to the archive until it has them, in this run or a later one.

use crate::attachments::Attached;
use crate::watchdog::Watchdog;
use crate::{Archive, Attachment, Blob, Cell, Home, Name, Result, checksum, files, layout};
use anyhow::{Context, ensure};
use futures_util::future::join_all;
use ironfield_protocol::NodeId;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::Semaphore;

const FOLDER: &str = "unarchived";
const THREADS: usize = 2;

const LOOK_EVERY: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_secs(8);

pub struct SetAside {
    data: PathBuf,
    disk: Watchdog,
    /// The files here that another machine has taken too.
    shared: Mutex<BTreeSet<Name>>,
    /// All the files that are known to be here.
    waiting: Mutex<BTreeSet<Name>>,
    /// Whether `waiting` has those of earlier runs.
    is_listed: AtomicBool,
}

impl SetAside {
    pub fn new(home: &Home) -> SetAside {
        let (shared, waiting, is_listed) = Default::default();
        SetAside {
            data: home.data.clone(),
            disk: Watchdog::new(THREADS),
            shared,
            waiting,
            is_listed,
        }
    }

    fn waiting(&self) -> MutexGuard<'_, BTreeSet<Name>> {
        self.waiting.lock().expect("no holder panics")
    }

    fn shared(&self) -> MutexGuard<'_, BTreeSet<Name>> {
        self.shared.lock().expect("no holder panics")
    }
}

impl Archive {
    /// Archives attachments that have no other copy, in one of these `slots`. They are set aside meanwhile, since a
    /// silent archive looks at first like a sound one.
    pub async fn attach_only_copies(
        &self,
        cell: &impl Cell,
        files: &[Attached],
        slots: &Semaphore,
    ) -> Result<()> {
        let mut attaching = pin!(async {
            let _slot = slots.acquire().await?;
            self.attach_in_order(files).await
        });
        let mut setting_aside = pin!(async {
            if let Err(error) = self.set_aside(cell, files).await {
                let (id, error) =
                    (files.first().and_then(|it| it.name.match_id()), format!("{error:#}"));
                tracing::warn!(
                    id = id.map(display),
                    error,
                    "cannot set a divergence's evidence aside"
                );
            }
        });
        tokio::select! {
            biased;
            () = &mut setting_aside => attaching.await,
            outcome = &mut attaching => {
                if outcome.is_err() {
                    setting_aside.await;
                }
                outcome
            }
        }
    }

    /// Whether this host's data directory has attachments that the archive may lack. It is `None` while that is unknown.
    pub fn has_set_aside(&self) -> Option<bool> {
        let is_listed = self.set_aside.is_listed.load(Ordering::Acquire);
        let has_some = !self.set_aside.waiting().is_empty();
        (has_some || is_listed).then_some(has_some)
    }

    /// The paths that those attachments will have in the store, or none if there are more than `most`.
    pub fn paths_set_aside(&self, most: usize) -> Vec<String> {
        let waiting = self.set_aside.waiting();
        let all = waiting.iter().filter(|_| waiting.len() <= most);
        all.map(|&name| layout::path(self.store.cell, name)).collect()
    }

    /// Whether the store has a sound object at each of these paths, which another host has set aside.
    pub async fn has_all(&self, paths: &[String]) -> bool {
        let is_stored = async |path: &String| {
            let name = layout::name_at(self.store.cell, path)?;
            self.store.checksum_of(name).await.ok()?.found()
        };
        self.store.is_confirmed()
            && join_all(paths.iter().map(is_stored)).await.iter().all(Option::is_some)
    }

    /// Has these attachments archived later, though this host stops. Another machine keeps them too, in case its disk is lost.
    async fn set_aside(&self, cell: &impl Cell, files: &[Attached]) -> Result<()> {
        if files.iter().all(|it| self.set_aside.shared().contains(&it.name)) {
            return Ok(());
        }
        let elsewhere = async {
            let mut result = Ok(());
            for host in other_machines(cell) {
                result = give(cell, host, files).await;
                if result.is_ok() {
                    return Ok(true);
                }
            }
            result.map(|()| false)
        };
        let (here, elsewhere) = tokio::join!(give(cell, cell.me(), files), elsewhere);
        if here.and(elsewhere)? {
            self.set_aside.shared().extend(files.iter().map(|it| it.name));
        }
        Ok(())
    }

    /// Keeps a file in this host's data directory until the archive has it.
    pub async fn keep_aside(&self, name: Name, file: Blob) -> Result<()> {
        ensure!(matches!(name, Name::Attachment(..)), "that is no attachment");
        checksum::verify(name, &file).await.context("an object was damaged on its way")?;
        // Matches need the disk's reserve, so these files stay well clear of it.
        let (size, kept_free) = (file.size(), self.store.reserve_bytes / 2 * 3);
        let (data, path) = (self.set_aside.data.clone(), self.path_aside(name));
        let keep = move || match crate::free_bytes(&data)? < kept_free + size {
            true if !path.exists() => Err(io::ErrorKind::StorageFull.into()),
            _ => files::write(&data, &path, &file),
        };
        self.set_aside.disk.run(size, keep).await?;
        self.set_aside.waiting().insert(name);
        Ok(())
    }

    pub(crate) async fn keep_offering_what_is_set_aside(&self) {
        loop {
            let has_failed = self.offer_what_is_set_aside().await.is_err();
            tokio::time::sleep(if has_failed { RETRY_AFTER } else { LOOK_EVERY }).await;
        }
    }

    async fn offer_what_is_set_aside(&self) -> Result<()> {
        let (disk, root) = (&self.set_aside.disk, self.set_aside.data.join(FOLDER));
        let found = disk.run(0, move || files_under(&root, Path::new(layout::REPLAYS))).await?;
        let found = found.iter().filter_map(|it| layout::name_at(self.store.cell, it.to_str()?));
        self.set_aside.waiting().extend(found);
        self.set_aside.is_listed.store(true, Ordering::Release);
        let mut names = Vec::from_iter(self.set_aside.waiting().clone());
        // A state's bytes go first, so that one which is listed can be downloaded.
        names.sort_by_key(|name| !matches!(name, Name::Attachment(.., Attachment::State(_))));
        for name in names {
            let [to_read, to_delete] = [(); 2].map(|()| self.path_aside(name));
            let file =
                disk.run(0, move || unless_missing(File::open(to_read).and_then(Blob::of_file)));
            if let Some(file) = file.await?
                && checksum::verify(name, &file).await.is_some()
            {
                self.ingest_one(name, file).await?;
            }
            disk.run(0, move || unless_missing(fs::remove_file(to_delete))).await?;
            self.set_aside.shared().remove(&name);
            self.set_aside.waiting().remove(&name);
        }
        Ok(())
    }

    fn path_aside(&self, name: Name) -> PathBuf {
        self.set_aside.data.join(FOLDER).join(layout::path(self.store.cell, name))
    }
}

/// The paths, relative to `root`, of the files at any depth in one of its directories.
fn files_under(root: &Path, directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in unless_missing(fs::read_dir(root.join(directory)))?.into_iter().flatten() {
        let entry = entry?;
        let path = directory.join(entry.file_name());
        files.extend(if entry.file_type()?.is_dir() {
            files_under(root, &path)?
        } else {
            vec![path]
        });
    }
    Ok(files)
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// The hosts that can keep a second copy, the best first.
fn other_machines(cell: &impl Cell) -> Vec<NodeId> {
    let mut hosts = cell.keepers();
    let own = hosts.iter().find(|it| it.id == cell.me()).cloned();
    let Some(own) = own else { return Vec::new() };
    hosts.retain(|it| it.machine != own.machine);
    hosts.sort_by_key(|it| (it.is_suspect, it.is_leaving, it.zone == own.zone, it.id < own.id));
    hosts.iter().map(|it| it.id).collect()
}

async fn give(cell: &impl Cell, host: NodeId, files: &[Attached]) -> Result<()> {
    for Attached { name, file } in files {
        cell.keep_aside(host, *name, file.clone()).await.with_context(|| format!("host {host}"))?;
    }
    Ok(())
}
