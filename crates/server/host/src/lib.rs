//! Runs a host's core, [`ironfield_core_host::Host`], on real sockets, a real disk and a real
//! clock.
//!
//! ```text
//! peers, edges <--peer connections--> replica thread <--> log thread      one sync for all groups
//!        HTTP API <--Handle--^     ^----------> job threads     segments, snapshots, archive, repair
//! ```
//!
//! The replica thread never waits for the disk or for another thread. No decision about turns is
//! made here: all of those are the core's, where the simulator can reach them.

mod archive;
mod census;
mod detached;
mod disk_stalls;
mod driver;
mod handle;
mod jobs;
mod listings;
mod log_thread;
mod mailbox;
mod marker;
mod monitor;
mod priority;
mod stats;
mod tuning;
mod workers;

pub use archive::{ArchiveJob, CopyJob, EvidenceJob, Question, Receipt};
pub use detached::Detached;
pub use handle::Handle;
pub use monitor::free_bytes;
pub use tuning::Tuning;

use ironfield_core_host::{Host, Marker, Restored};
use ironfield_server_membership::Membership;
use ironfield_server_net::{Faults, Keys, LocalHost, clock};
use ironfield_server_storage::wal::{Found, Wal};
use ironfield_server_storage::{DataDir, Disk, OpenError, Switches};
use marker::MarkerFile;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

/// What [`start`] needs to run a host.
pub struct Config {
    /// The core's settings. Their seed is replaced by a random one, and their founding by the
    /// membership's.
    pub replica: ironfield_core_host::Config,
    pub data: PathBuf,
    /// Where peers and edges connect.
    pub listener: std::net::TcpListener,
    pub membership: Membership,
    /// If keys are given, connections to peers and edges use mutual TLS.
    pub keys: Option<Keys>,
    pub faults: Faults,
    pub tuning: Tuning,
}

/// The reason why a host could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error("cannot start the host: {0}")]
    Io(#[from] io::Error),
}

/// Reads the data directory and starts the host's threads.
///
/// `archiver` is called on a background thread with each job for the archive, and may take its time.
pub fn start(
    config: Config,
    archiver: impl Fn(ArchiveJob) + Send + Sync + 'static,
) -> Result<Handle, StartError> {
    let Config { mut replica, data, listener, membership, keys, faults, tuning } = config;
    let me = membership.view().me().identity();
    (replica.cluster, replica.founding) = (me.cluster, me.founding);
    let dir = Arc::new(DataDir::open_speaking(&data, me, disk(&faults), replica.format_max)?);
    let (mut restored, wal) = restore(&dir)?;
    replica.seed = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
    let marker_path = marker::path(me.cluster, me.cell, replica.id);
    let (marker_file, marker) = open_marker(marker_path.clone(), &faults).unzip();
    restored.marker(marker.unwrap_or_else(|| marker::read_held(&marker_path)));
    let core = Host::new(replica, restored, clock::now());
    if let Some(unreadable) = core.halted() {
        return Err(OpenError::from(unreadable.clone()).into());
    }
    membership.versions().advance_to(core.format());

    let poll = mio::Poll::new()?;
    let waker = Arc::new(mio::Waker::new(poll.registry(), driver::WAKER)?);
    let (local_host, local_listener) = LocalHost::new(waker.clone());
    let (mailbox, inbox) = mailbox::Mailbox::new(waker);
    let monitor = monitor::spawn(data.clone(), &tuning, &mailbox)?;
    let board = stats::Board::new();
    let stalls = board.disk_stalls.clone();
    let (log, log_thread) = log_thread::spawn(
        wal,
        marker_file,
        dir.clone(),
        tuning.sync_batch,
        mailbox.clone(),
        stalls,
    )?;
    let (jobs, writer_thread) =
        jobs::Jobs::start(dir.segments(), &data, &tuning, &mailbox, Arc::new(archiver))?;
    let scrubbed = jobs.scrubbed.clone();
    let network = driver::Network {
        listener,
        local_host: local_host.clone(),
        local_listener,
        membership,
        keys,
        faults,
    };
    let helpers = driver::Helpers { inbox, log, jobs, board: board.clone() };
    let mut driver = driver::Driver::new(core, poll, network, helpers)?;

    let thread = std::thread::Builder::new().name("replica".into()).spawn(move || {
        if tuning.room_threads > 1 {
            driver.set_workers(workers::Pool::around_this_thread(tuning.room_threads));
        }
        priority::hasten();
        driver.run();
        // The directory stays locked until nothing more can be written to it.
        for thread in [monitor.stop(), log_thread, writer_thread] {
            thread.join().expect("the host's threads do not panic");
        }
        drop(dir);
    })?;
    Ok(Handle::new(mailbox, board, scrubbed, local_host, Some(thread)))
}

fn open_marker(path: PathBuf, faults: &Faults) -> Option<(MarkerFile, Option<Marker>)> {
    let opened = MarkerFile::open(path);
    match &opened {
        Ok((file, _)) => {
            let path = file.path().to_owned();
            // A real loss of power destroys the marker, so an imitated one must too.
            faults.on_power_loss(move || drop(marker::destroy(&path)));
        }
        Err(error) => tracing::warn!(
            %error,
            "cannot keep a restart marker, so after a crash this host needs both other replicas"
        ),
    }
    opened.ok()
}

fn disk(faults: &Faults) -> Disk {
    if !faults.is_listening() {
        return Disk::default();
    }
    let switches = faults.clone();
    let disk = Disk::with_faults(move || Switches {
        slow: switches.slow_disk(),
        full: switches.disk_full(),
    });
    let victim = disk.clone();
    faults.on_power_loss(move || {
        if let Err(error) = victim.cut_power() {
            tracing::error!(%error, "cannot cut the files back to what was synced");
        }
    });
    disk
}

fn restore(dir: &DataDir) -> io::Result<(Restored, Wal)> {
    let mut restored = Restored::default();
    restored.adopted(dir.format().unwrap_or_default());
    let wal = dir.recover()?.replay(|found| match found {
        Found::Batch { bytes, .. } | Found::Remains { bytes, .. } => restored.batch(bytes),
        Found::Summary { bytes, .. } => restored.summary(bytes),
        Found::Gap(_) => restored.gap(),
    })?;
    for id in dir.segments().take_stock()? {
        restored.segment(jobs::in_core(id));
    }
    Ok((restored, wal))
}
