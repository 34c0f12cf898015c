//! A thread for two small periodic tasks that touch the disk, and so cannot run on the replica
//! thread. It watches the free space. It also saves a copy of the roster, so that a restarted host
//! still knows the hosts that joined after its configuration was written.

use crate::Tuning;
use crate::mailbox::{Alarm, DiskError, Mailbox};
use crossbeam_channel::{RecvTimeoutError, Sender};
use ironfield_protocol::NodeInfo;
use ironfield_protocol::format::Format;
use ironfield_server_net::Roster;
use ironfield_server_storage::DataDir;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

const EVERY: Duration = Duration::from_millis(500);
const ROSTER_FILE: &str = "roster";

/// A handle to the monitor's thread.
pub struct Monitor {
    running: Sender<()>,
    thread: JoinHandle<()>,
}

impl Monitor {
    /// Tells the thread to stop, and returns it to be joined.
    pub fn stop(self) -> JoinHandle<()> {
        drop(self.running);
        self.thread
    }
}

/// Adds the saved hosts to `roster`, and then starts the thread.
pub fn spawn(
    dir: Arc<DataDir>,
    root: PathBuf,
    roster: Roster,
    tuning: &Tuning,
    mailbox: &Mailbox,
) -> io::Result<Monitor> {
    let mut saved = dir.load(ROSTER_FILE)?.as_deref().map_or(Ok(Vec::new()), decode)?;
    roster.hear_of(saved.clone());
    let mut alarm = Alarm::new(DiskError::NearlyFull, mailbox.clone());
    let (reserve, free_gauge) =
        (tuning.disk_reserve_bytes, metrics::gauge!("ironfield_disk_free_bytes"));
    let (running, stopped) = crossbeam_channel::bounded(0);
    let thread = thread::Builder::new().name("housekeeping".into()).spawn(move || {
        let mut saved_version = 0;
        loop {
            if let Some(free) = free_bytes(&root) {
                free_gauge.set(free as f64);
                if free < reserve {
                    alarm.raise(format_args!("{free} bytes are free, of a reserve of {reserve}"));
                } else if free - reserve >= reserve / 8 {
                    alarm.clear();
                }
            }
            let version = roster.version();
            if version != saved_version {
                let hosts: Vec<_> =
                    roster.hosts().iter().filter_map(|host| roster.get(host.id)).collect();
                if hosts == saved || dir.save(ROSTER_FILE, &encode(&hosts)).is_ok() {
                    (saved, saved_version) = (hosts, version);
                }
            }
            if stopped.recv_timeout(EVERY) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        }
    })?;
    Ok(Monitor { running, thread })
}

fn free_bytes(root: &Path) -> Option<u64> {
    rustix::fs::statvfs(root).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

fn encode(hosts: &[NodeInfo]) -> Vec<u8> {
    // The oldest format is used, because any build may have to read this after a rollback. The
    // hosts in the file will repeat whatever that format leaves out.
    let mut bytes = Format::FIRST.tagged(hosts);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Decodes the saved roster. A damaged file counts as empty, which is harmless, since the hosts in
/// it will connect anyway.
fn decode(bytes: &[u8]) -> io::Result<Vec<NodeInfo>> {
    let intact =
        bytes.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body).to_le_bytes() == **sum);
    let Some((body, _)) = intact else { return Ok(Vec::new()) };
    let hosts = Format::NEWEST.read_tagged(body).map(|(_, hosts)| hosts);
    hosts.map_err(|why| io::Error::other(why.in_reading("the saved roster")))
}
