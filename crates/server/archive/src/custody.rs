//! Holds the [`Custodian`] core, and carries out what it decides.

mod acceptance;
mod failures;
mod news;
mod renewal;
mod rounds;

use crate::cell::Cell;
use crate::record_file::RecordFile;
use crate::store::Store;
use crate::system;
use crate::system::blocking;
use anyhow::{Error, Result};
use failures::Failures;
use ironfield_core_archive::layout::Partition;
use ironfield_core_archive::{
    Asked, Comparers, Config, Custodian, FolderState, Hidden, Name, Probe, ProbeAnswer, Roster,
    Testimony, Turnout, Versions,
};
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_net::clock::{self, now};
use std::collections::BTreeSet;
use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::Notify;

/// Makes sure that this host's store is its cell's archive, and knows what may have been lost of that.
pub struct Custody {
    pub(crate) store: Arc<Store>,
    core: Mutex<Custodian>,
    record: Arc<RecordFile>,
    /// Held while the record is written, so that an older one never replaces a newer.
    saving: tokio::sync::Mutex<()>,
    /// Held while the others are asked for news, so that readers share one round of that.
    asked: tokio::sync::Mutex<Option<Asked>>,
    failures: Failures,
    /// Whether the bucket's record of the cell's founding may have been deleted.
    has_lost_founding: AtomicBool,
    round_is_due: Notify,
    pub(crate) patrol_is_due: Notify,
}

/// The locked core. Its decisions take effect before it is unlocked, so the store's standing is never behind it.
pub(crate) struct Core<'a>(MutexGuard<'a, Custodian>, &'a Custody);

impl Deref for Core<'_> {
    type Target = Custodian;

    fn deref(&self) -> &Custodian {
        &self.0
    }
}

impl DerefMut for Core<'_> {
    fn deref_mut(&mut self) -> &mut Custodian {
        &mut self.0
    }
}

impl Drop for Core<'_> {
    fn drop(&mut self) {
        let Core(core, custody) = self;
        let wakes = core.wakes();
        custody.store.standing().clone_from(core.identity.standing());
        if wakes.identity {
            custody.round_is_due.notify_one();
        }
        if wakes.monitor {
            custody.patrol_is_due.notify_one();
        }
    }
}

impl Custody {
    pub(crate) fn new(
        store: Arc<Store>,
        record: RecordFile,
        cluster: String,
        retention: Option<Duration>,
    ) -> Custody {
        let (place, endpoint) = (store.place_name.clone(), store.endpoint().into());
        let config =
            Config { me: store.host, cell: store.cell, cluster, place, endpoint, retention };
        let core = Custodian::new(config, record.recall(), system::random(), now());
        store.standing().clone_from(core.identity.standing());
        Custody {
            core: Mutex::new(core),
            store,
            record: Arc::new(record),
            saving: Default::default(),
            asked: Default::default(),
            failures: Failures::default(),
            has_lost_founding: false.into(),
            round_is_due: Notify::new(),
            patrol_is_due: Notify::new(),
        }
    }

    pub(crate) fn core(&self) -> Core<'_> {
        Core(self.core.lock().expect("no holder panics"), self)
    }

    async fn save_record(&self) -> Result<()> {
        let _alone = self.saving.lock().await;
        let (file, reminders) = (self.record.clone(), *self.record.reminders());
        let Some(record) = self.core().identity.unsaved() else { return Ok(()) };
        let record = blocking(move || file.save(&record, reminders).map(|()| record)).await?;
        self.core().identity.on_saved(record);
        Ok(())
    }

    /// Notes that this host's disk may be a backup, or `is_old` for sure. Call it before the archive runs. It writes
    /// to the data directory, and so may block.
    pub fn doubt_folder(&self, is_old: bool) -> io::Result<()> {
        let reminders = *self.record.reminders();
        let Some(record) = self.core().identity.doubt_folder(is_old) else { return Ok(()) };
        // A host must start on a full disk too. Each round of asking tries again.
        if self.record.save(&record, reminders).is_err() {
            return self.record.remind(record.is_old());
        }
        self.core().identity.on_saved(record);
        Ok(())
    }

    /// Notes which `hosts` have told this run how far its disk had come, and whether that shows that it `is_old`.
    ///
    /// No later run would be shown that again, once the log has taken their word in. So call it before that is
    /// written. It then writes to the data directory, and so may block.
    pub fn note_disk_checked(&self, hosts: &BTreeSet<NodeId>, is_old: bool) -> io::Result<()> {
        let begins_restore = self.core().identity.on_disk_checked(hosts, is_old);
        if begins_restore { self.record.remind(true) } else { Ok(()) }
    }

    pub(crate) fn problem(&self, cell: &impl Cell) -> Option<String> {
        let (view, damaged) = (cell.view(), self.store.damaged().clone());
        self.core().problem(now(), &view, &damaged)
    }

    /// See [`Custodian::problem_with_given_up`].
    pub fn problem_with_given_up(&self, lost: &[NodeId]) -> Option<String> {
        self.core().problem_with_given_up(lost)
    }

    /// Has repair add the copies that a new object lacks.
    pub(crate) fn note_stored(&self, cell: &impl Cell, name: Name, holders: &[NodeId]) {
        if self.store.is_folder() {
            let (keepers, partition) = (cell.keepers(), Partition::of(self.store.cell, name));
            self.core().monitor.note_stored(now(), keepers, partition, holders);
        }
    }

    pub fn answer_probe(&self, probe: Probe) -> ProbeAnswer {
        self.core().answer_probe(probe, clock::own_unix().as_secs())
    }

    pub async fn testify(&self, cell: &impl Cell, about: NodeId) -> Testimony {
        let mut folder = None;
        // In the middle of a move, the objects are still in folders that nobody is looking at.
        if self.store.is_folder() || self.core().identity.is_recorded_as_folders() {
            let is_empty =
                self.store.partitions(cell.inherited()).await.ok().map(|it| it.is_empty());
            let is_in_place = self.store.is_in_place().await.unwrap_or(false);
            folder = Some(FolderState {
                is_in_place,
                is_empty,
                has_damage: !self.store.damaged().is_empty(),
            });
        }
        self.core().monitor.testify(about, folder)
    }

    /// See [`Turnout::weigh_silence`].
    pub fn weigh_silence(
        &self,
        cell: &impl Cell,
        turnout: &Turnout,
        lost: &[NodeId],
    ) -> Result<Option<NodeId>, Hidden> {
        let keepers = cell.keepers();
        turnout.weigh_silence(&self.core().identity, keepers, lost)
    }

    /// Whether this host has told its cell of any earlier founding that the archive shows.
    pub fn has_checked_founding(&self) -> bool {
        self.core().identity.has_checked_founding()
    }

    /// What to tell a host of format 1 that asks for this folder's versions of some matches.
    pub fn versions(&self) -> Versions {
        let is_in_use = self.store.reach_own().is_ok();
        self.core().identity.versions(is_in_use)
    }

    /// Whether a loss or a move may have left `host` with the only copy of an object.
    pub fn may_have_last_copies(&self, host: NodeId) -> bool {
        self.core().identity.may_have_last_copies(host)
    }

    pub fn roster(&self) -> Roster {
        self.core().identity.roster().clone()
    }

    pub fn comparers(&self) -> Comparers {
        self.core().identity.comparers().clone()
    }

    /// How long this host keeps replays. `None` is for ever.
    pub fn own_retention(&self) -> Option<Duration> {
        self.core().identity.own_retention()
    }

    /// This cell, and the retired ones whose objects it has taken over.
    pub fn cells(&self, cell: &impl Cell) -> Vec<CellId> {
        [vec![self.store.cell], cell.inherited()].concat()
    }

    pub(crate) fn date_of_new_object(&self) -> Result<u64> {
        // A bucket ignores the date, so writing to one does not wait for the other hosts.
        if self.store.is_folder() {
            self.core().latest_unix_s(now()).map_err(Error::msg)
        } else {
            Ok(0)
        }
    }

    /// A time that is not before the true one, if the cell's clocks have been compared.
    pub(crate) fn latest_unix_s(&self) -> u64 {
        self.core().latest_unix_s(now()).unwrap_or_else(|_| clock::unix_s())
    }

    fn watched_batches(&self) -> BTreeSet<Name> {
        let unix_s = self.latest_unix_s();
        self.core().watched_batches(now(), unix_s)
    }

    pub(crate) fn feed_swept_before(&self) -> u64 {
        self.core().feed_swept_before(now())
    }

    /// A match's objects have expired if they were archived before this time.
    pub(crate) fn match_cutoff(&self, cell: &impl Cell) -> Result<u64> {
        let keepers = cell.keepers();
        self.core().match_cutoff(now(), &keepers).map_err(Error::msg)
    }
}
